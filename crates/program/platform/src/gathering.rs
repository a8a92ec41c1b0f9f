//! Keeping carriers that run one after another on one core, which is the supervisor's.
//!
//! Linux would wake each on an idle core, and move even a lone one whenever the supervisor interrupts it.
//! Where a carrier runs changes only its speed, so failures are ignored.

use std::sync::atomic::Ordering::Relaxed;

use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_getcpu, sched_setaffinity};

use crate::{CarrierId, Platform};

/// They follow a supervisor that has been elsewhere for so many of their runs in a row.
const RUNS_BEFORE_FOLLOWING: u32 = 256;
/// Whoever places the whole sandbox may overwrite a pin, so it is renewed after so many runs of all carriers.
const RUNS_OF_A_PIN: u64 = 8192;

/// A carrier is alone once no other has had a run between so many of its own.
const RUNS_ALONE: u32 = 4;

/// A core, and the period in which a carrier was put there.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Pin(usize, u64);

#[derive(Default)]
pub(crate) struct Gathering {
    core: Option<usize>,
    runs_elsewhere: u32,
    runs: u64,
    /// The last carrier to run, and how often it has in a row.
    streak: Option<(CarrierId, u32)>,
    /// The one that is gathered because it ran alone.
    lone: Option<CarrierId>,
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
        self.gathering.lone.take_if(|lone| *lone == id);
        self.pin(id);
    }

    fn pin(&mut self, id: CarrierId) {
        let pin = self.gathering.note_run(sched_getcpu());
        if let Some(thread) = self.host_thread(id)
            && thread.pin.replace(pin) != Some(pin)
        {
            let mut cores = CpuSet::new();
            cores.set(pin.0);
            _ = sched_setaffinity(Some(thread.id), &cores);
        }
    }

    /// For any carrier that has run. One that does so alone is gathered while the program is meant to fit one core.
    pub fn keep_gathered(&mut self, id: CarrierId) {
        let runs = self.gathering.streak.filter(|(last, _)| *last == id).map_or(1, |(_, runs)| runs.saturating_add(1));
        self.gathering.streak = Some((id, runs));
        let fits_one_core = self.status().to_kernel.is_short_of_cores.load(Relaxed) != 0;
        let is_alone = runs >= RUNS_ALONE;
        if let Some(former) = self.gathering.lone.take_if(|lone| !fits_one_core || is_alone && *lone != id) {
            self.release(former);
        }
        if self.host_thread(id).is_some_and(|thread| thread.pin.is_some()) {
            self.pin(id);
        } else if fits_one_core && is_alone {
            (self.gathering.lone, self.gathering.core) = (Some(id), None);
            self.pin(id);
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

/// Bars a thread from the caller's core while it is woken, if it has others. Linux often puts it there though they are idle.
pub(crate) fn off_our_core<T>(thread: i32, wake: impl FnOnce() -> T) -> T {
    let thread = Pid::from_raw(thread.max(0));
    let Some(cores) = thread.and_then(|_| sched_getaffinity(thread).ok()).filter(|it| it.count() > 1) else {
        return wake();
    };
    let mut others = cores;
    others.unset(sched_getcpu());
    _ = sched_setaffinity(thread, &others);
    let woken = wake();
    _ = sched_setaffinity(thread, &cores);
    woken
}
