//! Telling an event loop from a thread that only computes.
//!
//! Both run for long without blocking. But the first keeps reading from the network or writing to it, and a cut had
//! better wait until it has got through its batch.

use std::sync::atomic::Ordering::Relaxed;

use kernel::Tid;

use crate::link::status;
use crate::scheduler::Scheduler;

#[derive(Default)]
pub(crate) struct Talkers {
    /// Those that have done so in their present turns.
    threads: Vec<Tid>,
    calls: u64,
}

impl Talkers {
    pub fn note_call(&mut self, tid: Tid) {
        if !self.threads.contains(&tid) {
            self.threads.push(tid);
        }
        self.calls += 1;
        status().from_kernel.talk.store(self.calls, Relaxed);
    }

    pub fn forget_stopped(&mut self, scheduler: &Scheduler) {
        let runs = |tid| scheduler.own_thread() == Some(tid) || scheduler.others().any(|it| it.1 == tid);
        self.threads.retain(|tid| runs(*tid));
        if self.threads.is_empty() {
            status().from_kernel.talk.store(0, Relaxed);
        }
    }
}
