//! Semaphore sets, and what is undone in them when a process ends.

use serde::{Deserialize, Serialize};
use state::Table;

use super::IpcId;
use crate::file::Ready;
use crate::{Kernel, Pid};

pub(crate) const LARGEST_VALUE: i32 = 32767;

/// Marks the wait of an operation that changes no value.
pub(crate) const ONLY_LOOKS: Ready = Ready::PRIORITY;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Semaphore {
    pub value: u16,
    pub last_user: Pid,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Set {
    pub size: u16,
    /// Seconds since 1970.
    pub operated: u64,
}

state::saved! {
    #[derive(Default)]
    pub(crate) struct Semaphores {
        pub sets: Table<IpcId, Set, 25>,
        pub members: Table<(IpcId, u16), Semaphore, 26>,
        /// What to add to which member.
        pub undo: Table<(Pid, IpcId), std::collections::BTreeMap<u16, i32>, 27>,
    }
}

impl Semaphores {
    /// Setting a value outright, or removing its set, cancels what was to be undone in it.
    pub fn cancel_undo(&mut self, id: IpcId, members: std::ops::Range<u16>) {
        for key in self.undo.keys().copied().filter(|key| key.1 == id).collect::<Vec<_>>() {
            self.undo[key].retain(|member, _| !members.contains(member));
            if self.undo[key].is_empty() {
                self.undo.remove(&key);
            }
        }
    }
}

impl Kernel {
    /// Has a set's waiters try again. Those that only wait for zero go first, before another can end it.
    pub(crate) fn announce_semaphores(&mut self, id: IpcId) {
        let channel = self.system_v.resources[id].channel;
        for tid in Vec::from_iter(self.waits.waiters(channel, ONLY_LOOKS.bits())) {
            self.wake(tid, true);
            self.scheduler.put_first(tid);
        }
        self.notify(channel, Ready::all());
    }

    pub(crate) fn undo_semaphores(&mut self, pid: Pid) {
        for ((_, id), changes) in
            self.system_v.semaphores.undo.remove_range((pid, IpcId(0))..=(pid, IpcId(i32::MAX)))
        {
            for (member, change) in changes {
                let semaphore = &mut self.system_v.semaphores.members[(id, member)];
                let value = i32::from(semaphore.value).saturating_add(change).clamp(0, LARGEST_VALUE) as u16;
                *semaphore = Semaphore { value, last_user: pid };
            }
            self.announce_semaphores(id);
        }
    }
}
