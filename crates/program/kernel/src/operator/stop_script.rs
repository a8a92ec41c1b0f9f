//! Starting the command that an operator has named for a stop. It writes to the program's log.

use abi::{Errno, Signal};
use operations::Command;

use crate::file::Fd;
use crate::task::Credentials;
use crate::{ExitStatus, Host, Kernel, Pid, fs, launch};

impl Kernel {
    pub(super) fn begin_stop_with_script(
        &mut self,
        host: &mut dyn Host,
        command: Command,
        otherwise: Option<Vec<String>>,
        signal: Signal,
    ) {
        if self.is_stopping() {
            return;
        }
        let started = self.start_script(host, &command, &command.arguments).or_else(|errno| {
            otherwise.map_or(Err(errno), |arguments| self.start_script(host, &command, &arguments))
        });
        match started {
            Ok(script) => self.begin_stop_behind(script, signal),
            Err(errno) => {
                self.operator.note_failed_stop_script(format!("could not be started: {errno}"));
                self.begin_stop(host, signal);
            }
        }
    }

    fn start_script(
        &mut self,
        host: &mut dyn Host,
        command: &Command,
        arguments: &[String],
    ) -> Result<Pid, Errno> {
        let credentials =
            Credentials { groups: command.groups.clone(), ..Credentials::of(command.uid, command.gid) };
        let mut cx = self.create_outsider(host, credentials);
        let bytes = |texts: &[String]| Vec::from_iter(texts.iter().map(|text| text.clone().into_bytes()));
        let started = (fs::Walk::new(&mut cx, Fd::WORKING_DIRECTORY).find(command.workdir.as_bytes(), 0))
            .and_then(|directory| cx.change_working_directory(directory))
            .and_then(|()| launch::open_console(&mut cx))
            .and_then(|()| launch::execute(&mut cx, &bytes(arguments), &bytes(&command.environment)));
        if started.is_err() {
            cx.end_process(ExitStatus::Exited(127));
        }
        started.map(|()| cx.pid)
    }
}
