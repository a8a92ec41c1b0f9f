//! An ordinary thread that runs all that it can while the detector wants a trial, and counts the time that it gets.
//!
//! It counts by its own looks at the clock. So it misses what other threads, a quota, a freezer or a hypervisor take,
//! whether or not the host's counters show that.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};
use std::{io, thread};

/// Longer than an interrupt takes, and shorter than most turns of another thread.
const UNBROKEN: Duration = Duration::from_micros(20);

#[derive(Default)]
struct Shared {
    is_wanted: AtomicBool,
    nanoseconds: AtomicU64,
}

#[derive(Clone)]
pub(super) struct Trial {
    shared: Arc<Shared>,
    thread: thread::Thread,
}

impl Trial {
    pub fn new() -> io::Result<Self> {
        let shared = Arc::<Shared>::default();
        let own = shared.clone();
        let spin = move || {
            loop {
                thread::park();
                let mut last = Instant::now();
                while own.is_wanted.load(Relaxed) {
                    let before = std::mem::replace(&mut last, Instant::now());
                    own.nanoseconds.fetch_add((last - before).min(UNBROKEN).as_nanos() as u64, Relaxed);
                }
            }
        };
        Ok(Self { shared, thread: thread::Builder::new().name("trial".into()).spawn(spin)?.thread().clone() })
    }

    pub fn want(&self, is_wanted: bool) {
        if !self.shared.is_wanted.swap(is_wanted, Relaxed) && is_wanted {
            self.thread.unpark();
        }
    }

    /// The time that it has had since the last call.
    pub fn take(&self) -> Duration {
        Duration::from_nanos(self.shared.nanoseconds.swap(0, Relaxed))
    }
}
