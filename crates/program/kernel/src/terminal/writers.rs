//! A write to a terminal keeps other writers out until it ends, also while it waits for room. A stop lets them in.

use super::TerminalFile;
use crate::file::Ready;
use crate::wait::Channel;
use crate::{Kernel, Pid, Tid};

impl TerminalFile {
    pub(super) fn has_other_writer(self, kernel: &Kernel, own: Tid) -> bool {
        kernel.terminals.writers.iter().any(|(&tid, &side)| side == self && tid != own)
    }
}

impl Kernel {
    pub(crate) fn presume_terminal_writers(&mut self) {
        for (_, tid) in self.waits.in_order(self.tasks.threads.keys().copied()) {
            if let Some(&[(Channel::Terminal(side), _)]) = self.waits.channels_of(tid)
                && self.waits.progress_of(tid).is_some_and(|progress| progress.done > 0)
                && !self.is_stopped(tid)
                && !side.has_other_writer(self, tid)
            {
                self.terminals.writers.insert(tid, side);
            }
        }
    }

    pub(crate) fn end_terminal_write(&mut self, tid: Tid) {
        if let Some(side) = self.terminals.writers.remove(&tid) {
            self.notify(Channel::Terminal(side), Ready::WRITE);
        }
    }

    pub(crate) fn end_terminal_writes_of(&mut self, pid: Pid) {
        let writers = self.terminals.writers.keys().copied();
        for tid in Vec::from_iter(writers.filter(|&tid| self.tasks.process_of(tid) == pid)) {
            self.end_terminal_write(tid);
        }
    }
}
