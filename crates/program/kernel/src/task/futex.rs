//! Futexes, and what becomes of those that a thread holds when it ends.

use abi::{Errno, GuestAddr};
use smallvec::SmallVec;
use state::ObjectId;

use super::Tid;
use crate::call::{Call, require};
use crate::file::Body;
use crate::fs::InodeId;
use crate::memory::Backing;
use crate::wait::Channel;
use crate::{Kernel, SpaceId};

pub(crate) const ANY_WAITER: u32 = u32::MAX;

// The parts of a word that names its owner, as robust and priority-inheriting futexes do.
pub(crate) const WAITERS: u32 = 1 << 31;
pub(crate) const OWNER_DIED: u32 = 1 << 30;
pub(crate) const OWNER_MASK: u32 = OWNER_DIED - 1;

/// Linux's `ROBUST_LIST_LIMIT`: the list is the program's, and may be a loop.
const LONGEST_ROBUST_LIST: usize = 2048;

abi::user_struct! {
    struct RobustList {
        first: GuestAddr,
        /// From an entry to its futex.
        offset: u64,
        pending: GuestAddr,
    }
}

abi::on_i386! {
    RobustList { word(first), long(offset), word(pending) };
}

/// Stands for the object that a file of the base gets once it is changed. Real ones count up from zero.
fn future_object(file: InodeId) -> ObjectId {
    ObjectId(!file.0)
}

impl Kernel {
    /// A futex is named by where its word is kept, so processes that share the word share the futex.
    pub(crate) fn shared_futex(&self, space: SpaceId, word: GuestAddr) -> Channel {
        let area = self.memory.area_at(space, word).filter(|area| area.is_shared());
        let body = || Some(self.files.open.get(&area?.view?.file)?.body);
        match area.map(|area| area.locate(space, word)) {
            Some((Backing::Object(object), offset)) => Channel::Futex(object, offset),
            Some((_, offset)) if let Some(Body::Regular(file)) = body() => {
                Channel::Futex(future_object(file.0), offset)
            }
            _ => Channel::Futex(space.object(), word.0),
        }
    }

    /// A file of the base has got this object.
    pub(crate) fn move_futexes(&mut self, file: InodeId, object: ObjectId) {
        for (_, tid) in self.waits.in_order(self.tasks.threads.keys().copied()) {
            if let Some(&[(Channel::Futex(old, offset), _)]) = self.waits.channels_of(tid)
                && old == future_object(file)
            {
                self.waits.requeue(tid, Channel::Futex(object, offset));
            }
        }
    }
}

impl Call<'_> {
    pub fn futex_channel(&self, word: GuestAddr) -> Result<Channel, Errno> {
        require(word.0.is_multiple_of(4), Errno::EINVAL)?;
        Ok(self.kernel.shared_futex(self.space, word))
    }

    /// Those of a stopped process would keep a wake-up from others. They look at the word again when it continues.
    pub fn futex_waiters(&self, channel: Channel, bits: u32) -> impl Iterator<Item = Tid> + '_ {
        self.kernel.waits.waiters(channel, bits).filter(|&tid| !self.kernel.is_stopped(tid))
    }

    /// Wakes up to `count` waiters whose bitset meets `bits`, and returns how many.
    pub fn wake_futex(&mut self, channel: Channel, count: usize, bits: u32) -> u64 {
        let waiters: SmallVec<[Tid; 4]> = self.futex_waiters(channel, bits).take(count).collect();
        waiters.into_iter().filter(|&tid| self.kernel.wake(tid, true)).count() as u64
    }

    /// Changes a word atomically, and returns what it was.
    pub fn update_word(&mut self, word: GuestAddr, change: impl Fn(u32) -> u32) -> Result<u32, Errno> {
        // Running threads can keep changing the word, but must not keep the kernel here.
        for _ in 0..10_000 {
            let old = self.read(word.cast())?;
            if self.guest().exchange(word, old, change(old))? == old {
                return Ok(old);
            }
        }
        Err(Errno::EAGAIN)
    }

    /// Tells those who wait for this thread, or for a robust lock that it holds, that it is gone.
    /// There is no one to report a bad pointer to.
    pub fn release_futexes(&mut self) {
        let thread = self.thread_mut();
        let (list, word) =
            (std::mem::take(&mut thread.robust_list), std::mem::take(&mut thread.clear_on_exit));
        if !list.is_null() {
            let _ = self.abandon_robust_list(list);
        }
        self.bequeath_locks();
        if !word.is_null()
            && self.write(word.cast(), &0u32).is_ok()
            && let Ok(channel) = self.futex_channel(word)
        {
            self.wake_futex(channel, 1, ANY_WAITER);
        }
    }

    fn abandon_robust_list(&mut self, head: GuestAddr) -> Result<(), Errno> {
        // The thread may be in no call.
        self.dialect = self.kernel.registers(self.tid).dialect();
        // The low bit of a link marks a priority-inheriting lock.
        let target = |link: GuestAddr| GuestAddr(link.0 & !1);
        let list: RobustList = self.read(head.cast())?;
        let mut entry = target(list.first);
        for _ in 0..LONGEST_ROBUST_LIST {
            if entry == head {
                break;
            }
            let next = target(self.read(entry.cast())?);
            self.abandon(entry + list.offset)?;
            entry = next;
        }
        if list.pending.is_null() { Ok(()) } else { self.abandon(target(list.pending) + list.offset) }
    }

    fn abandon(&mut self, word: GuestAddr) -> Result<(), Errno> {
        let (channel, tid) = (self.futex_channel(word)?, self.tid.0 as u32);
        self.update_word(word, |old| if old & OWNER_MASK == tid { old & WAITERS | OWNER_DIED } else { old })?;
        self.wake_futex(channel, 1, ANY_WAITER);
        Ok(())
    }
}
