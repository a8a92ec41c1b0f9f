//! Which process stands for the program: it gets an operator's signals, and its end is the program's.
//!
//! That is the process which the pid file names, if there is one. Otherwise it is the first, until that exits with 0,
//! as one does that goes into the background. Then it is the *daemons*: all that have no parent left.

use abi::{SigInfo, Signal};
use linux_raw_sys::general::{SI_QUEUE, SI_TKILL, SI_USER};
use serde::{Deserialize, Serialize};
use state::{Kind, LoadError, RecordSource, Saved, Table};

use super::{ExitStatus, Pid, Tid};
use crate::dump::crash::Crashes;
use crate::fs::{FileSource, Timestamp};
use crate::signal::DEFAULT_HANDLER;
use crate::{Host, Kernel};

const LONGEST_FIRST_LINE: u64 = 64;
const SUCCESS: ExitStatus = ExitStatus::Exited(0);

state::saved! {
    #[derive(Default)]
    pub(super) struct Main {
        /// This and the next two have one row at most.
        first: Table<u8, Pid, 249>,
        pid_file: Table<u8, PidFile, 57>,
        ending: Table<u8, Ending, 58>,
        /// Those that the program itself has told to end, as a server does its workers before it exits.
        dismissed: Table<Pid, (), 126>,
        /// It has a row while there is no program, and yet none has ended.
        staged: Table<u8, (), 145>,
    }
}

#[derive(Debug, Serialize, Deserialize)]
struct PidFile {
    path: Vec<u8>,
    /// The time of the one that an earlier run has left. Its id may be in use again, as after an import.
    stale: Option<Timestamp>,
    /// The living process that it last named. A daemon removes the file before it ends.
    named: Option<Pid>,
}

/// How the program has ended, unless a weightier end is yet to come.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Ending {
    status: ExitStatus,
    weight: Weight,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Weight {
    /// It counts if it is the last.
    Latest,
    /// A helper that exits later does not make up for it.
    Crash,
    Final,
}

/// What a process was to the program, just before its end.
pub(super) struct Part {
    pid: Pid,
    is_named: bool,
    is_daemon: bool,
    has_children: bool,
    takes_clients: bool,
}

impl Main {
    pub fn begin(&mut self, first: Pid) {
        self.first.insert(0, first);
        self.pid_file.remove(&0);
        self.ending.remove(&0);
    }

    pub fn status(&self) -> Option<ExitStatus> {
        Some(self.ending.get(&0)?.status)
    }

    pub fn dismiss(&mut self, pid: Pid) {
        self.dismissed.insert(pid, ());
    }

    fn named(&self) -> Option<Pid> {
        self.pid_file.get(&0)?.named
    }
}

/// Whether a saved program has ended or is sure to, or has a process that is crashing. It loads only a few rows.
pub fn is_ending(records: &dyn RecordSource) -> Result<bool, LoadError> {
    const THREADS: Kind = Kind(9);
    let main = Main::load(records)?;
    Ok(main.staged.is_empty() && records.records(THREADS).next().is_none()
        || main.ending.get(&0).is_some_and(|it| it.weight == Weight::Final)
        || Crashes::load(records)?.has_any())
}

impl ExitStatus {
    /// Not the signals by which one process ends another that it needs no more.
    pub(crate) fn is_crash(self) -> bool {
        use Signal as S;
        let crashes =
            [S::SIGILL, S::SIGTRAP, S::SIGABRT, S::SIGBUS, S::SIGFPE, S::SIGSEGV, S::SIGSYS, S::SIGXCPU];
        self == Self::OutOfMemory || matches!(self, Self::Killed(signal) if crashes.contains(&signal))
    }
}

impl Kernel {
    /// The one that this run began with. Another may be the one that matters.
    pub(crate) fn first_process(&self) -> Pid {
        self.tasks.main.first.get(&0).copied().unwrap_or(Pid::FIRST)
    }

    pub(crate) fn is_staged(&self) -> bool {
        !self.tasks.main.staged.is_empty()
    }

    pub(crate) fn set_staged(&mut self, is_staged: bool) {
        match is_staged {
            true => _ = self.tasks.main.staged.insert(0, ()),
            false => _ = self.tasks.main.staged.remove(&0),
        }
    }

    /// Sends a signal from outside.
    pub fn signal_program(&mut self, host: &mut dyn Host, signal: Signal) {
        self.main_processes(host).into_iter().for_each(|pid| self.signal_from_outside(pid, signal));
    }

    pub(crate) fn main_processes_that_expect(
        &mut self,
        source: &mut (impl FileSource + ?Sized),
        signal: Signal,
    ) -> Vec<Pid> {
        self.read_pid_file(source);
        let mut main = self.known_main_processes();
        main.retain(|&pid| self.tasks.leader(pid).is_some() && self.expects(pid, signal));
        main
    }

    pub(crate) fn signal_from_outside(&mut self, pid: Pid, signal: Signal) {
        self.signal_process(pid, SigInfo::from_process(signal, SI_USER as i32, 0, 0, 0));
    }

    pub(super) fn main_processes(&mut self, host: &mut dyn Host) -> Vec<Pid> {
        self.read_pid_file(host);
        self.known_main_processes()
    }

    /// As far as the pid file has been read.
    pub(crate) fn known_main_processes(&self) -> Vec<Pid> {
        match (self.tasks.main.named(), self.tasks.system.first_exit) {
            (Some(named), _) => vec![named],
            (None, None) => vec![self.first_process()],
            (None, Some(_)) => {
                self.tasks.children_of(Pid::INIT).filter(|pid| !self.is_outsider(*pid)).collect()
            }
        }
    }

    pub(super) fn is_left_to_daemons(&self) -> bool {
        self.tasks.main.named().is_none() && self.tasks.system.first_exit.is_some()
    }

    /// A signal is on its way to a living process.
    pub(crate) fn note_signal(&mut self, pid: Pid, info: &SigInfo) {
        let (signal, sender) = (info.signal(), Pid(info.fields[0] as i32));
        self.note_signal_in_stop(pid, signal);
        if [SI_USER as i32, SI_TKILL, SI_QUEUE].contains(&info.code)
            && sender != pid
            && self.tasks.processes.contains_key(&sender)
            && !self.is_outsider(sender)
            && !self.signals.is_ignored(pid, signal)
            && ([Signal::SIGTERM, Signal::SIGINT, Signal::SIGQUIT].contains(&signal)
                || self.signals.action(pid, signal).handler == DEFAULT_HANDLER
                    && !self.is_blocked(pid, signal))
        {
            self.tasks.main.dismiss(pid);
        }
    }

    /// For a program that is about to start.
    pub(crate) fn await_pid_file(&mut self, host: &mut dyn Host, path: Option<&[u8]>) {
        self.set_pid_file(path);
        if let Some((_, written)) = path.and_then(|path| self.head_of_file(host, path, 0)) {
            self.tasks.main.pid_file[0].stale = Some(written);
        }
    }

    /// For a program that may have written it already.
    pub fn set_pid_file(&mut self, path: Option<&[u8]>) {
        let pid_file = &mut self.tasks.main.pid_file;
        if pid_file.get(&0).map(|known| &known.path[..]) != path {
            pid_file.remove(&0);
            path.map(|path| pid_file.insert(0, PidFile { path: path.to_vec(), stale: None, named: None }));
        }
    }

    /// A file of this name is about to be removed.
    pub(crate) fn note_removal(&mut self, host: &mut dyn Host, name: &[u8]) {
        if self.tasks.main.pid_file.get(&0).is_some_and(|file| file.path.ends_with(name)) {
            self.read_pid_file(host);
        }
    }

    fn read_pid_file(&mut self, source: &mut (impl FileSource + ?Sized)) {
        let Some(PidFile { path, stale, named }) = self.tasks.main.pid_file.get(&0) else { return };
        let (path, stale, named) = (path.clone(), *stale, *named);
        if let Some((text, written)) = self.head_of_file(source, &path, LONGEST_FIRST_LINE)
            && stale != Some(written)
            && let Some(Ok(number)) = String::from_utf8_lossy(&text).split_whitespace().next().map(str::parse)
            && named != Some(Pid(number))
            && self.tasks.threads_of(Pid(number)).next().is_some()
            && !self.is_outsider(Pid(number))
        {
            self.tasks.main.pid_file[0].named = Some(Pid(number));
        }
    }

    /// Of the process whose last thread this is.
    pub(super) fn part_of(&mut self, host: &mut dyn Host, tid: Tid, status: ExitStatus) -> Part {
        self.read_pid_file(host);
        let pid = self.tasks.threads[tid].pid;
        let is_daemon = self.tasks.processes[pid].parent == Pid::INIT && !self.is_outsider(pid);
        // Any tool that gives up on a name server exits with a UDP socket open.
        let serves = |file| self.listens(file) || status.is_crash() && self.takes_clients(file);
        Part {
            pid,
            is_named: self.tasks.main.named() == Some(pid),
            is_daemon,
            has_children: self.tasks.children_of(pid).any(|child| self.tasks.leader(child).is_some()),
            takes_clients: is_daemon && self.files_of(tid).any(serves),
        }
    }

    pub(super) fn note_end(&mut self, part: Part, status: ExitStatus) {
        let Part { pid, is_named, is_daemon, has_children, takes_clients } = part;
        // A later process may be given its id.
        let is_first = pid == self.first_process() && self.tasks.system.first_exit.is_none();
        if is_first {
            self.tasks.system.first_exit = Some(status);
        }
        if is_named {
            self.tasks.main.pid_file[0].named = None;
        }
        let (has_failed, is_left_to_daemons) = (status != SUCCESS, self.tasks.system.first_exit.is_some());
        let was_dismissed = self.tasks.main.dismissed.remove(&pid).is_some() && !status.is_crash()
            || !takes_clients && matches!(status, ExitStatus::Killed(Signal::SIGHUP | Signal::SIGPIPE));
        let weight = match () {
            () if was_dismissed && !is_first && !is_named => return,
            () if self.tasks.main.named().is_some() || !is_named && !is_daemon => return,
            // After a success, a parent may have more to do, and a child may be about to take its place.
            () if is_named && (has_failed || is_daemon && !has_children && is_left_to_daemons) => {
                Weight::Final
            }
            () if is_first && has_failed => Weight::Final,
            () if has_failed && takes_clients && is_left_to_daemons && !self.takes_any_clients() => {
                Weight::Final
            }
            () if status.is_crash() && is_left_to_daemons || has_failed && takes_clients => Weight::Crash,
            () => Weight::Latest,
        };
        let earlier = self.tasks.main.ending.get(&0).map(|ending| ending.weight);
        if earlier.is_none_or(|earlier| earlier <= weight && earlier < Weight::Final) {
            self.tasks.main.ending.insert(0, Ending { status, weight });
        }
        if weight == Weight::Final && !self.tasks.stop.is_under_way() {
            self.kill_all();
        }
    }

    fn takes_any_clients(&self) -> bool {
        self.files.open.iter().any(|(file, _)| self.takes_clients(*file))
    }
}
