//! The kernel's one lock, which threads of several processes take, and the futex under it.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Relaxed, SeqCst};

use platform::LABELS;

const FREE: u32 = 0;
const HELD: u32 = 1;
const CONTENDED: u32 = 2;
/// Several times as long as most calls take, and less than it takes to sleep and be woken.
const SPINS: u32 = 300;

pub(crate) struct Lock(AtomicU32);

impl Lock {
    pub const fn new() -> Self {
        Self(AtomicU32::new(FREE))
    }

    /// Says whether it had to wait.
    pub fn take(&self, before_sleeping: impl FnOnce()) -> bool {
        for spins in 0..SPINS {
            if self.0.load(Relaxed) == FREE && self.0.compare_exchange(FREE, HELD, Acquire, Relaxed).is_ok() {
                return spins > 0;
            }
            std::hint::spin_loop();
        }
        before_sleeping();
        while self.0.swap(CONTENDED, Acquire) != FREE {
            futex_wait(&self.0, CONTENDED);
        }
        true
    }

    /// Says whether a sleeper was woken.
    pub fn release(&self) -> bool {
        let is_contended = self.0.swap(FREE, SeqCst) == CONTENDED;
        if is_contended {
            futex_wake(&self.0);
        }
        is_contended
    }

    /// Gives a sleeper that has just been woken the time to take the lock.
    pub fn stand_back(&self) {
        for _ in (0..20 * SPINS).take_while(|_| self.0.load(Relaxed) == FREE) {
            std::hint::spin_loop();
        }
    }
}

/// May return for no reason.
pub(crate) fn futex_wait(word: &AtomicU32, expected: u32) {
    futex(word, 0, expected);
}

pub(crate) fn futex_wake(word: &AtomicU32) {
    futex(word, 1, 1);
}

fn futex(word: &AtomicU32, operation: u32, value: u32) {
    // SAFETY: the stub has a function with these arguments there, and it only reads the word.
    let call: extern "C" fn(&AtomicU32, u32, u32) = unsafe { std::mem::transmute(LABELS.futex) };
    call(word, operation, value);
}
