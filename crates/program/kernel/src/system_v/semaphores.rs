//! Semaphore sets, and what is undone in them when a process ends.
//!
//! As on Linux, whoever changes a value carries out the operations that sleep for it, so only those that have
//! succeeded are woken. Each sleeps on the channel of the member that holds it up.

use std::collections::BTreeMap;

use abi::Errno;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use state::{Table, Weighed, WeighedMap};

use super::{IpcId, NO_WAIT};
use crate::file::Ready;
use crate::wait::Channel;
use crate::{Kernel, Pid, Tid};

pub(crate) const LARGEST_VALUE: i32 = 32767;
const UNDO: u16 = 0x1000;

/// What a blocked operation waits for, as the events of its wait.
pub(crate) const FOR_INCREASE: Ready = Ready::READ;
pub(crate) const FOR_ZERO: Ready = Ready::WRITE;
/// Beside those: its call changes no value.
const ONLY_LOOKS: Ready = Ready::PRIORITY;
/// Or its call has changed the same member before, so any value may be the one that it needs.
const FOR_ANY_CHANGE: Ready = Ready::READ_HANG_UP;

/// The note of a call that has been carried out while it slept.
pub(crate) const IS_DONE: u64 = 1;

abi::user_struct! {
    /// `struct sembuf`.
    #[derive(Serialize, Deserialize)]
    pub(crate) struct Operation {
        pub member: u16,
        pub change: i16,
        flags: u16,
    }
}

abi::on_i386! { Operation; }

/// The new values of the members that a call names.
type Values = SmallVec<[(u16, u16); 2]>;

/// Why operations can't be carried out.
pub(crate) enum Obstacle {
    Fails(Errno),
    /// They wait for these events of a member.
    Waits(u16, Ready),
}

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
        pub undo: Weighed<(Pid, IpcId), BTreeMap<u16, i32>, 27>,
        /// The operations of the calls that have slept.
        pub wanted: WeighedMap<Tid, Vec<Operation>, 93>,
    }
}

impl Semaphores {
    /// The members must exist.
    pub fn try_out(&self, id: IpcId, operations: &[Operation]) -> Result<Values, Obstacle> {
        let mut values = Values::new();
        for &Operation { member, change, flags } in operations {
            let place = values.binary_search_by_key(&member, |&(member, _)| member);
            let old = place.map_or_else(|_| self.members[(id, member)].value, |place| values[place].1);
            let value = i32::from(old) + i32::from(change);
            if value > LARGEST_VALUE {
                return Err(Obstacle::Fails(Errno::ERANGE));
            }
            if value < 0 || change == 0 && value != 0 {
                if u32::from(flags) & NO_WAIT != 0 {
                    return Err(Obstacle::Fails(Errno::EAGAIN));
                }
                let mut events = if change == 0 { FOR_ZERO } else { FOR_INCREASE };
                events.set(ONLY_LOOKS, operations.iter().all(|operation| operation.change == 0));
                events.set(FOR_ANY_CHANGE, place.is_ok());
                return Err(Obstacle::Waits(member, events));
            }
            match place {
                Ok(place) => values[place].1 = value as u16,
                Err(place) => values.insert(place, (member, value as u16)),
            }
        }
        Ok(values)
    }

    /// Whether the process would have more members to undo.
    pub fn adds_undo(&self, (id, pid): (IpcId, Pid), operations: &[Operation]) -> bool {
        let is_new = |member| self.undo.get(&(pid, id)).is_none_or(|undo| !undo.contains_key(member));
        operations.iter().any(|operation| operation.flags & UNDO != 0 && is_new(&operation.member))
    }

    /// For values that [`try_out`](Self::try_out) has just given. Returns the members that have changed.
    pub fn carry_out(
        &mut self,
        (id, pid): (IpcId, Pid),
        operations: &[Operation],
        values: Values,
    ) -> SmallVec<[u16; 8]> {
        for operation in operations.iter().filter(|operation| operation.flags & UNDO != 0) {
            let mut undo = self.undo.remove(&(pid, id)).unwrap_or_default();
            let total = undo.entry(operation.member).or_default();
            *total = total.saturating_sub(operation.change.into());
            self.undo.insert((pid, id), undo);
        }
        let changes = |&(member, value): &(u16, u16)| {
            std::mem::replace(&mut self.members[(id, member)], Semaphore { value, last_user: pid }).value
                != value
        };
        values.into_iter().filter(changes).map(|(member, _)| member).collect()
    }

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
    /// Carries out the sleeping calls that a change of these members lets go on, and those that they let.
    pub(crate) fn announce_semaphores(&mut self, id: IpcId, changed: impl IntoIterator<Item = u16>) {
        let mut changed = SmallVec::<[u16; 8]>::from_iter(changed);
        // Those that only wait for zero go first, before another can end it.
        let mut looked = 0;
        while let Some(&last) = changed.last() {
            let (member, only_looks) = changed.get(looked).map_or((last, false), |&member| (member, true));
            match self.first_to_go_on(id, member, only_looks) {
                Some(tid) => changed.extend(self.serve_sleeper(id, tid)),
                None if only_looks => looked += 1,
                None => (looked, _) = (looked - 1, changed.pop()),
            }
        }
        // State version 1 has its sleepers wait on the whole set.
        self.notify(self.system_v.resources[id].channel, FOR_INCREASE | FOR_ZERO);
    }

    /// The first sleeper that this member holds up no longer.
    fn first_to_go_on(&self, id: IpcId, member: u16, only_looks: bool) -> Option<Tid> {
        let semaphores = &self.system_v.semaphores;
        let events = match (semaphores.members[(id, member)].value, only_looks) {
            (0, true) => ONLY_LOOKS,
            (_, true) => return None,
            (0, false) => FOR_ZERO | FOR_ANY_CHANGE,
            (_, false) => FOR_INCREASE | FOR_ANY_CHANGE,
        };
        self.waits.waiters(Channel::SystemV(id, member), events.bits()).find(|tid| {
            let outcome = semaphores.wanted.get(tid).map(|operations| semaphores.try_out(id, operations));
            !self.is_stopped(*tid) && !matches!(outcome, Some(Err(Obstacle::Waits(it, _))) if it == member)
        })
    }

    /// Wakes it, and returns the members that it has changed. One that fails, or must wait for another, finds that out.
    fn serve_sleeper(&mut self, id: IpcId, tid: Tid) -> SmallVec<[u16; 8]> {
        let semaphores = &mut self.system_v.semaphores;
        let operations = semaphores.wanted.get(&tid);
        let Some(Ok(values)) = operations.map(|operations| semaphores.try_out(id, operations)) else {
            self.wake(tid, true);
            return SmallVec::new();
        };
        let operations = semaphores.wanted.remove(&tid).unwrap_or_default();
        let changed = semaphores.carry_out((id, self.tasks.threads[tid].pid), &operations, values);
        self.wake_with_note(tid, IS_DONE);
        changed
    }

    pub(crate) fn undo_semaphores(&mut self, pid: Pid) {
        for ((_, id), changes) in
            self.system_v.semaphores.undo.remove_range((pid, IpcId(0))..=(pid, IpcId(i32::MAX)))
        {
            for (&member, &change) in &changes {
                let semaphore = &mut self.system_v.semaphores.members[(id, member)];
                let value = i32::from(semaphore.value).saturating_add(change).clamp(0, LARGEST_VALUE) as u16;
                *semaphore = Semaphore { value, last_user: pid };
            }
            self.announce_semaphores(id, changes.into_keys());
        }
    }
}
