//! Finding out how much of a core an ordinary thread would get on this machine, by trying.
//!
//! The host's counters leave out too much: priorities, the limits of control groups, and what a hypervisor withholds.

use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::{Duration, Instant};
use std::{io, thread};

use detector::Slowdown;
use detector::settings::cores::{TRIAL, TRIAL_EVERY};
use rustix::time::{ClockId, clock_gettime};

pub(super) struct CoreTrials {
    requests: SyncSender<()>,
    results: Receiver<Slowdown>,
    /// Nothing while one is under way.
    next: Option<Instant>,
}

impl CoreTrials {
    pub fn start() -> io::Result<Self> {
        let ((requests, asked), (found, results)) = (mpsc::sync_channel(1), mpsc::sync_channel(1));
        let serve =
            move || asked.iter().try_for_each(|()| found.send(Slowdown::of((0..TRIAL.1).map(|_| spin()))));
        thread::Builder::new().name("core-trials".into()).spawn(serve)?;
        Ok(Self { requests, results, next: Some(Instant::now()) })
    }

    /// Never waits. Gives the result of a trial that has ended since the last call.
    pub fn poll(&mut self, now: Instant, is_wanted: impl FnOnce() -> bool) -> Option<Slowdown> {
        if self.next.take_if(|next| now >= *next && is_wanted()).is_some() {
            // There is room, since the last has been answered.
            let _ = self.requests.try_send(());
        }
        self.results.try_recv().ok().inspect(|_| self.next = Some(now + TRIAL_EVERY))
    }
}

/// Gives the processor time that it got, and how long that took.
fn spin() -> (Duration, Duration) {
    let worked = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let (began, before) = (Instant::now(), worked());
    loop {
        let (ran, took) = (worked().saturating_sub(before), began.elapsed());
        if ran >= TRIAL.0 || took >= TRIAL.0 * Slowdown::GREATEST {
            return (ran, took);
        }
    }
}
