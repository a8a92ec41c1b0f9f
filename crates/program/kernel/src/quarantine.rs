//! Stopping a process that makes the sandbox fail wherever it runs, so that the others can serve.
//!
//! Nothing is lost by it: the process keeps its memory, its connections and what they have brought.

use abi::Signal;
use tcp::{Protocol, State};

use crate::file::{Body, Descriptors, FileId};
use crate::net::Socket;
use crate::task::{Life, Pid, Tid};
use crate::{Host, Kernel, SpaceId, Stream};

impl Kernel {
    /// Leaves alone the first process, and one that is alone in taking some clients. A service without it would
    /// only seem to be well.
    pub fn quarantine(&mut self, host: &mut dyn Host, space: SpaceId) {
        let Some(tid) = self.user_of(space) else { return };
        let pid = self.tasks.threads[tid].pid;
        let is_held_elsewhere = |file: FileId| {
            let mut others = self.tasks.threads.iter().filter(|(_, thread)| {
                thread.pid != pid && self.tasks.processes[thread.pid].life == Life::Running
            });
            others.any(|(&other, _)| self.files_of(other).any(|its| its == file))
        };
        if pid == self.first_process()
            || self.tasks.processes[pid].life != Life::Running
            || !self.files_of(tid).filter(|&file| self.takes_clients(file)).all(is_held_elsewhere)
        {
            return;
        }
        self.stop_process(pid, Signal::SIGSTOP);
        self.tasks.quarantined.insert(pid, ());
        let number = pid.0;
        let text = format!(
            "understudy: stopped process {number}, since the sandbox fails whenever it runs. Its clients wait. \
             With `understudy exec`, `kill -KILL {number}` ends it, and `kill -CONT {number}` tries again\n"
        );
        host.write_console(Stream::Error, text.as_bytes());
    }

    /// The first process that is still stopped so.
    pub fn quarantined(&self) -> Option<i32> {
        let is_stopped =
            |pid: &&Pid| self.tasks.processes.get(pid).is_some_and(|it| it.life == Life::Stopped);
        self.tasks.quarantined.iter().map(|(pid, ())| pid).find(is_stopped).map(|pid| pid.0)
    }

    pub(crate) fn files_of(&self, tid: Tid) -> impl Iterator<Item = FileId> + '_ {
        self.files.descriptors.list(self.tasks.threads[tid].files, Descriptors::ALL).map(|(_, it)| it.file)
    }

    pub(crate) fn listens(&self, file: FileId) -> bool {
        matches!(self.files.open[file].body, Body::Socket(Socket::Inet(socket))
            if socket.protocol == Protocol::Tcp && self.net.stack.info(socket.id).state == State::Listen)
    }

    pub(crate) fn takes_clients(&self, file: FileId) -> bool {
        self.listens(file)
            || matches!(self.files.open[file].body, Body::Socket(Socket::Inet(socket))
                if socket.protocol == Protocol::Udp && self.net.stack.peer_address(socket.id).is_err())
    }
}
