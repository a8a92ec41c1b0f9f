//! Futexes, and what becomes of those that a thread holds when it ends.

use abi::{Errno, GuestAddr};
use smallvec::SmallVec;

use super::Tid;
use crate::call::{Call, require};
use crate::memory::Backing;
use crate::wait::Channel;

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

impl Call<'_> {
    /// A futex is named by where its word is kept, so processes that share the word share the futex.
    pub fn futex_channel(&self, word: GuestAddr) -> Result<Channel, Errno> {
        require(word.0.is_multiple_of(4), Errno::EINVAL)?;
        let area = self.kernel.memory.area_at(self.space, word).filter(|area| area.is_shared());
        Ok(match area.map(|area| area.locate(self.space, word)) {
            Some((Backing::Object(object), offset)) => Channel::Futex(object, offset),
            _ => Channel::Futex(self.space.object(), word.0),
        })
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
