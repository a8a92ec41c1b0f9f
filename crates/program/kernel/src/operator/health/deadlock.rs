//! Threads that wait for each other's mutexes. From outside they look like ones that wait for work.

use std::collections::BTreeMap;

use abi::GuestAddr;
use zerocopy::IntoBytes;

use crate::alarm::Alarm;
use crate::wait::Channel;
use crate::{Host, Kernel, Tid};

/// The first word of a glibc mutex that has waiters. The third is its owner's id.
const CONTENDED: i32 = 2;

impl Kernel {
    pub(super) fn has_deadlock(&mut self, host: &mut dyn Host) -> bool {
        let locking = Vec::from_iter(self.tasks.threads.iter().filter_map(|(&tid, thread)| {
            let &[(Channel::Futex(object, word), _)] = self.waits.channels_of(tid)? else { return None };
            // Calls of either size have the value that they expect in this register.
            let expects_lock = self.registers(tid).rdx as i32 == CONTENDED && object == thread.space.object();
            let is_endless = self.waits.is_asleep(tid) && self.alarms.get(Alarm::Wake(tid)).is_none();
            (expects_lock && is_endless && !self.is_outsider(thread.pid)).then_some((tid, thread.space, word))
        }));
        let (mut owners, mut awaited) = (BTreeMap::new(), BTreeMap::new());
        for (tid, space, word) in locking {
            let owner = owners.entry((space, word)).or_insert_with(|| {
                let mut mutex = [0; 3];
                self.read_memory(host, space, GuestAddr(word), mutex.as_mut_bytes()).ok()?;
                (mutex[0] == CONTENDED).then_some(Tid(mutex[2]))
            });
            awaited.extend(owner.map(|owner| (tid, owner)));
        }
        awaited.iter().any(|(tid, first)| {
            let chain = std::iter::successors(Some(first), |tid| awaited.get(tid));
            chain.take(awaited.len()).any(|other| other == tid)
        })
    }
}
