//! Keeping carriers that run one after another on one core, which is the supervisor's.
//!
//! Linux would wake each on an idle core. Where a carrier runs changes only its speed, so failures are ignored.

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

use crate::{CarrierId, Platform};

/// They follow a supervisor that has been elsewhere for so many of their runs in a row.
const RUNS_BEFORE_FOLLOWING: u32 = 256;
/// Whoever places the whole sandbox may overwrite a pin, so it is renewed after so many runs of all carriers.
const RUNS_OF_A_PIN: u64 = 8192;

/// A core, and the period in which a carrier was put there.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Pin(usize, u64);

#[derive(Default)]
pub(crate) struct Gathering {
    core: Option<usize>,
    runs_elsewhere: u32,
    runs: u64,
}

impl Gathering {
    fn note_run(&mut self, here: usize) -> Pin {
        self.runs += 1;
        self.runs_elsewhere = if self.core == Some(here) { 0 } else { self.runs_elsewhere + 1 };
        if self.runs_elsewhere >= RUNS_BEFORE_FOLLOWING {
            (self.core, self.runs_elsewhere) = (None, 0);
        }
        Pin(*self.core.get_or_insert(here), self.runs / RUNS_OF_A_PIN)
    }
}

impl Platform {
    pub fn gather(&mut self, id: CarrierId) {
        let pin = self.gathering.note_run(sched_getcpu());
        if let Some(thread) = self.host_thread(id)
            && thread.pin.replace(pin) != Some(pin)
        {
            let mut cores = CpuSet::new();
            cores.set(pin.0);
            _ = sched_setaffinity(Some(thread.id), &cores);
        }
    }

    /// For any carrier that has run.
    pub fn keep_gathered(&mut self, id: CarrierId) {
        if self.host_thread(id).is_some_and(|thread| thread.pin.is_some()) {
            self.gather(id);
        }
    }

    /// Gives a carrier all of its process's cores again.
    pub fn release(&mut self, id: CarrierId) {
        let cores = self.process(id.process()).ok().and_then(|it| sched_getaffinity(Some(it.pid)).ok());
        if let Some((thread, cores)) = self.host_thread(id).zip(cores) {
            thread.pin = None;
            _ = sched_setaffinity(Some(thread.id), &cores);
        }
    }
}
