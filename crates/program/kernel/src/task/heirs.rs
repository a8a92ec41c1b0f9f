//! The waiters for priority-inheriting futexes, to whom such a lock passes when its owner ends.
//!
//! Linux knows the owner of each such lock that has waiters, with or without a robust list. Here only the word names
//! it, so a thread that ends looks at the words that others wait for.

use abi::GuestAddr;
use linux_raw_sys::general::{FUTEX_CMD_MASK, FUTEX_LOCK_PI, FUTEX_LOCK_PI2};
use syscalls::x86_64::Sysno;

use super::{OWNER_MASK, Tid, WAITERS};
use crate::Kernel;
use crate::call::Call;
use crate::wait::Channel;

impl Kernel {
    /// The word of a thread's unfinished `FUTEX_LOCK_PI`.
    fn wanted_word(&self, tid: Tid) -> Option<GuestAddr> {
        let registers = self.waits.progress_of(tid).map(|_| self.registers(tid))?;
        let [word, operation, ..] = registers.call_arguments();
        let locks = matches!(operation as u32 & FUTEX_CMD_MASK as u32, FUTEX_LOCK_PI | FUTEX_LOCK_PI2);
        (locks && registers.call_number() as i32 == Sysno::futex.id()).then_some(GuestAddr(word))
    }

    pub(crate) fn rebuild_heirs(&mut self) {
        self.waits.heirs =
            self.tasks.threads.keys().copied().filter(|&tid| self.wanted_word(tid).is_some()).collect();
    }

    /// Whether a thread waits for this lock, or has been woken to take it.
    pub(crate) fn has_heir(&self, lock: Channel) -> bool {
        self.waits
            .heirs
            .iter()
            .any(|&tid| matches!(self.waits.channels_of(tid), Some([(it, _)]) if *it == lock))
    }
}

impl Call<'_> {
    /// The thread ends, or becomes another program. Those who wait for its locks get its id as their note.
    pub(super) fn bequeath_locks(&mut self) {
        let mut heirs = std::mem::take(&mut self.kernel.waits.heirs);
        heirs.retain(|&tid| self.kernel.wanted_word(tid).is_some());
        let waits = &self.kernel.waits;
        let asleep = waits.in_order(heirs.iter().copied()).into_iter().map(|(_, tid)| tid);
        for heir in Vec::from_iter(asleep.chain(heirs.iter().copied().filter(|&tid| !waits.is_asleep(tid)))) {
            let Some(word) = self.kernel.wanted_word(heir) else { continue };
            let Ok(word) = Call::new(self.kernel, self.host, heir).read(word.cast::<u32>()) else { continue };
            if word & OWNER_MASK == self.tid.0 as u32 {
                self.kernel.wake_with_note(heir, self.tid.0 as u64);
            } else if word & WAITERS == 0 || word & OWNER_MASK == 0 {
                // No unlock would come to the kernel, and this thread may be the one that was woken to see to that.
                self.kernel.wake(heir, true);
            }
        }
        self.kernel.waits.heirs = heirs;
    }
}
