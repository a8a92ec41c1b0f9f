//! A mapping that takes the place of others in turns, because they are many or it is copied from its file.
//!
//! On Linux that is one step, so other threads may go on using the addresses. Here they can't be touched for a
//! while. So a thread of the space that faults or makes a call meanwhile is held back, and does it again afterwards.

use super::Memory;
use crate::call::Call;
use crate::{Kernel, Tid};

impl Memory {
    pub fn is_replacing(&self, tid: Tid) -> bool {
        self.replacers.contains_key(&tid)
    }
}

impl Kernel {
    pub(crate) fn awaits_replacement(&self, tid: Tid) -> bool {
        self.memory.replacers.iter().any(|(&other, &space)| other != tid && space == self.space_of(tid))
    }
}

impl Call<'_> {
    /// It lasts until the call ends.
    pub fn begin_replacing(&mut self) {
        self.kernel.memory.replacers.insert(self.tid, self.space);
    }

    pub fn end_replacing(&mut self) {
        if self.kernel.memory.replacers.is_empty() {
            return;
        }
        if let Some(space) = self.kernel.memory.replacers.remove(&self.tid) {
            let Kernel { tasks, scheduler, .. } = &mut *self.kernel;
            let others =
                tasks.threads.iter().filter(|&(&tid, thread)| thread.space == space && tid != self.tid);
            others.for_each(|(&tid, _)| scheduler.make_ready(tid));
        }
    }
}
