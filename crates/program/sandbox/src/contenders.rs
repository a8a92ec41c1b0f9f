//! Threads that wait for a lock, and may keep losing it.
//!
//! A thread that unlocks goes on with its turn. If it is busy, it has the lock again before the one that it woke
//! gets to run, time after time. So a contender that has waited long takes the CPU from its waker, as on Linux.

use std::time::Duration;

use kernel::Tid;
use rustc_hash::FxHashMap;
use state::Moment;

/// Long enough that threads which merely share a busy lock pay for no switches.
const LONG_WAIT: Duration = Duration::from_millis(10);

/// Since when each has made no call but to sleep on a futex.
#[derive(Default)]
pub(crate) struct Contenders(FxHashMap<Tid, Moment>);

impl Contenders {
    pub fn note_call(&mut self, tid: Tid, now: Moment, sleeps_on_futex: bool) {
        if sleeps_on_futex {
            self.0.entry(tid).or_insert(now);
        } else {
            self.forget(tid);
        }
    }

    pub fn is_overdue(&self, tid: Tid, now: Moment) -> bool {
        self.0.get(&tid).is_some_and(|since| now >= *since + LONG_WAIT)
    }

    pub fn forget(&mut self, tid: Tid) {
        self.0.remove(&tid);
    }
}
