//! Starting a service's program.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use abi::Errno;
use serde::{Deserialize, Serialize};

use crate::call::Call;
use crate::exec::Program;
use crate::file::{Body, Console, OpenFlags};
use crate::task::Credentials;
use crate::{ExitStatus, Host, Kernel, Stream, fs};

const DEFAULT_PATH: &[u8] = b"/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Launch {
    /// The program, which is looked for along `PATH` if it has no slash, and its arguments.
    pub command: Vec<Vec<u8>>,
    /// Each `KEY=VALUE`.
    pub environment: Vec<Vec<u8>>,
    pub workdir: Vec<u8>,
    /// Folders that are made for it, if they are missing.
    pub volumes: Vec<Vec<u8>>,
    pub fifos: Vec<model::Fifo>,
    pub hostname: String,
    pub mac_address: Option<model::MacAddress>,
    pub sysctls: BTreeMap<String, String>,
    pub address: Ipv4Addr,
    /// The largest IP packet that may be sent.
    pub mtu: u16,
    pub uid: u32,
    pub gid: u32,
    pub groups: Vec<u32>,
    /// The absolute path at which the program writes the id of its main process.
    pub pid_file: Option<Vec<u8>>,
    /// Without one, it gets what the last run had.
    pub stdin: Option<model::Stdin>,
    /// Whether its processes' ids go on from the last run's, so that an old pid file names none of them.
    pub takes_new_ids: bool,
    /// Whether only the files are readied. Operators' commands can then be run until a stop, as beside a program.
    pub is_staged: bool,
}

#[derive(Debug, thiserror::Error, Serialize, Deserialize)]
pub enum LaunchError {
    #[error("can't work in {0}: {1}")]
    Workdir(String, Errno),
    #[error("can't run {0}: {1} (a program outside the system folders needs --copy)")]
    Program(String, Errno),
    #[error("can't run {0}: it is neither a script nor built for Linux on x86-64 or i386")]
    Format(String),
    #[error(
        "can't run {0}: it is neither a script nor built for x86-64, and this service can't run 32-bit programs, \
         since not all of its nodes could. Run it anew with --cpu-features ia32, which keeps it to those that can"
    )]
    FormatWithoutI386(String),
}

impl Kernel {
    pub fn start(host: &mut dyn Host, launch: &Launch) -> Result<Kernel, LaunchError> {
        let mut kernel = Kernel::default();
        host.fill_random(&mut kernel.tasks.system.boot_id);
        host.fill_random(&mut *kernel.fs.tree.hash_key);
        kernel.fs.tree.has_only_base_times.insert(0, true);
        kernel.refuse_local_segments();
        kernel.choose_input(model::Stdin::default());
        crate::net::start(&mut kernel, host, launch);
        kernel.restart(host, launch)?;
        Ok(kernel)
    }

    /// Starts the program again after it has exited, with the files that it left.
    pub fn restart(&mut self, host: &mut dyn Host, launch: &Launch) -> Result<(), LaunchError> {
        let is_renamed = !self.tasks.system.hostname.is_empty()
            && self.tasks.system.hostname != launch.hostname.as_bytes();
        self.tasks.system.hostname = launch.hostname.clone().into_bytes();
        crate::net::interfaces::set_hardware_address(self, launch.mac_address);
        self.reset_sysctls(crate::compat::is_upgraded(host));
        for (name, value) in &launch.sysctls {
            // The command has checked them. One that is refused all the same shows in `status`.
            if let Ok(setting) = self.check_sysctl(name, value) {
                self.set_sysctl(name, setting);
            }
        }
        launch.stdin.inspect(|&stdin| self.choose_input(stdin));
        self.forget_sessions_pids();
        self.fs.tree.has_memory_device.insert(0, true);
        let credentials =
            Credentials { groups: launch.groups.clone(), ..Credentials::of(launch.uid, launch.gid) };
        let mut cx = self.create_first_process(host, credentials, launch.takes_new_ids);
        let launched = run_first_program(&mut cx, launch, is_renamed);
        if launched.is_err() {
            cx.end_process(ExitStatus::Exited(127));
        } else if launch.is_staged {
            cx.end_process(ExitStatus::Exited(0));
            self.set_staged(true);
        }
        launched
    }
}

/// For an error that viewers may see. A whole command line, with its passwords, may have been given as one word.
pub(crate) fn first_word(name: &str) -> String {
    name.split_once(char::is_whitespace).map_or(name.to_owned(), |(first, _)| format!("\"{first} ...\""))
}

fn run_first_program(cx: &mut Call, launch: &Launch, is_renamed: bool) -> Result<(), LaunchError> {
    let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
    fs::start(cx, launch).map_err(|errno| LaunchError::Workdir(text(&launch.workdir), errno))?;
    if is_renamed {
        // The program may have put anything in the place of /etc/hosts.
        let _ = fs::change_own_name(cx, launch.address, launch.address, &launch.hostname);
    }
    if launch.is_staged {
        return Ok(());
    }
    cx.kernel.await_pid_file(cx.host, launch.pid_file.as_deref());

    let name = launch.command.first().map_or(&[][..], Vec::as_slice);
    let lacks_i386 = cx.host.machine().vdso_of_i386.is_none();
    let text = |name| first_word(&text(name));
    let failed = |errno| match errno {
        Errno::ENOEXEC if lacks_i386 => LaunchError::FormatWithoutI386(text(name)),
        Errno::ENOEXEC => LaunchError::Format(text(name)),
        _ => LaunchError::Program(text(name), errno),
    };
    open_console(cx).and_then(|()| execute(cx, &launch.command, &launch.environment)).map_err(failed)
}

/// As the standard streams of a process that has no descriptor yet.
pub(crate) fn open_console(cx: &mut Call) -> Result<(), Errno> {
    cx.install_input()?;
    for stream in [Stream::Output, Stream::Error] {
        cx.install(Body::Console(Console::Output(stream)), OpenFlags::WRITE_ONLY)?;
    }
    Ok(())
}

/// Runs a command as a shell would find it.
pub(crate) fn execute(cx: &mut Call, command: &[Vec<u8>], environment: &[Vec<u8>]) -> Result<(), Errno> {
    let mut reason = Errno::ENOENT;
    for path in candidates(command.first().map_or(&[], Vec::as_slice), environment) {
        match cx.execute(Program {
            directory: linux_raw_sys::general::AT_FDCWD,
            path,
            flags: 0,
            arguments: command.to_vec(),
            environment: environment.to_vec(),
            may_wait: false,
        }) {
            Ok(()) => return Ok(()),
            Err(Errno::ENOENT | Errno::ENOTDIR) => {}
            Err(errno) => reason = errno,
        }
    }
    Err(reason)
}

/// The paths that a shell would try for a command.
pub(crate) fn candidates(name: &[u8], environment: &[Vec<u8>]) -> Vec<Vec<u8>> {
    if name.is_empty() || name.contains(&b'/') {
        return vec![name.to_vec()];
    }
    let path =
        environment.iter().rev().find_map(|entry| entry.strip_prefix(b"PATH=")).unwrap_or(DEFAULT_PATH);
    path.split(|&byte| byte == b':').map(|directory| [directory, name].join(&b'/')).collect()
}
