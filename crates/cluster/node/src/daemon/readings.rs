//! Measures this machine's room, while the detector wants to know it.
//!
//! The host's counters tell the idle time. They miss much of the time that is withheld: by a hypervisor that doesn't
//! say so, by a freezer, or by work of a higher priority. So a real-time thread takes short sleeps, on each core in
//! turn, and adds up how late it wakes. What a hypervisor owns up to is taken from the counters, which have all cores.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};
use std::{io, thread};

use detector::Reading;
use detector::settings::moves::{READING, READINGS};
use hosting::run_queue::RunQueue;
use hosting::shared_times::SharedTimes;
use hosting::topology::{list_of, set_of};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::heartbeat::come_first;
use super::idle_cores::{Ticks, Usual};
use super::trial::Trial;

const NAP: Duration = Duration::from_millis(2);
/// Waking an idle core of a virtual machine can take this long.
const ON_TIME: Duration = Duration::from_micros(500);

#[derive(Default)]
struct Wanted {
    readings: AtomicBool,
    trial: AtomicBool,
}

pub(super) struct Readings {
    wanted: Arc<Wanted>,
    reader: thread::Thread,
    taken: Receiver<Reading>,
}

impl Readings {
    pub fn start(usual: Arc<Usual>, shared: SharedTimes) -> io::Result<Self> {
        let (wanted, (give, taken)) = (Arc::<Wanted>::default(), mpsc::sync_channel(READINGS.end));
        let (told, trial) = (wanted.clone(), Trial::new()?);
        let read = move || {
            come_first();
            loop {
                thread::park();
                read_while(&told, &usual, &trial, |reading| {
                    shared.set_still_share(reading.withheld.into());
                    // If there is no room, the heartbeats' thread is held up, and will need only later ones.
                    let _ = give.try_send(reading);
                });
                trial.want(false);
                shared.set_still_share(0.0);
            }
        };
        let reader = thread::Builder::new().name("readings".into()).spawn(read)?.thread().clone();
        Ok(Self { wanted, reader, taken })
    }

    pub fn want(&self, readings: bool, trial: bool) {
        self.wanted.trial.store(trial, Ordering::Relaxed);
        if !self.wanted.readings.swap(readings, Ordering::Relaxed) && readings {
            self.reader.unpark();
        }
    }

    /// Those since the last call. It never waits.
    pub fn take(&self) -> impl Iterator<Item = Reading> {
        self.taken.try_iter()
    }
}

/// Those of the main thread, since this one's own change.
fn machines_cores() -> CpuSet {
    sched_getaffinity(Some(rustix::process::getpid())).unwrap_or_default()
}

fn read_while(wanted: &Wanted, usual: &Usual, trial: &Trial, give: impl Fn(Reading)) {
    let (mut began, mut before) = (Instant::now(), Ticks::table());
    let mut run_queue = RunQueue::of_this_thread();
    run_queue.take_waited();
    for turn in (0usize..).take_while(|_| wanted.readings.load(Ordering::Relaxed)) {
        let cores = machines_cores();
        let listed = list_of(&cores);
        let own_core = set_of(turn.checked_rem(listed.len()).map(|it| listed[it]).as_slice());
        // If that core has just been taken away, any other will do.
        let _ = sched_setaffinity(None, &own_core);
        let (mut woke, mut withheld, mut tried_since) = (began, Duration::ZERO, None);
        trial.take();
        while woke < began + READING {
            let is_trying = wanted.trial.load(Ordering::Relaxed);
            trial.want(is_trying);
            tried_since = is_trying.then(|| tried_since.unwrap_or(woke));
            thread::sleep(NAP);
            let asleep = std::mem::replace(&mut woke, Instant::now());
            withheld += stop_within(woke - asleep);
        }
        let (span, table) = (woke - began, Ticks::table());
        let ticks = Ticks::between(&before, &table, &cores);
        let (idle, withheld) = (ticks.idle_time().div_duration_f32(span), withheld.div_duration_f32(span));
        let taken = run_queue.take_waited().div_duration_f32(span) + ticks.stolen_share();
        // A thread that has just woken is ahead of its share.
        let tried = tried_since.map(|since| woke - since).filter(|tried| *tried >= READING / 2);
        let share = tried.map(|tried| trial.take().div_duration_f32(tried).min(1.0));
        let stolen_here = Ticks::between(&before, &table, &own_core).stolen_time().div_duration_f32(span);
        let (usually_idle, withheld) =
            (usual.idle_cores(), with_stolen(withheld, stolen_here, ticks.stolen_share()));
        give(usable(Reading { idle, usually_idle, withheld, cores: listed.len(), share }, taken));
        (began, before) = (woke, table);
    }
}

/// What one core has lost differs widely from moment to moment, so all cores' stolen share stands in for its own.
fn with_stolen(withheld_here: f32, stolen_here: f32, stolen_of_all: f32) -> f32 {
    ((withheld_here - stolen_here).max(0.0) + stolen_of_all).min(1.0)
}

/// A stop that ends a nap late has on average begun in the middle of it.
fn stop_within(nap: Duration) -> Duration {
    if nap > NAP + ON_TIME { nap - NAP / 2 } else { Duration::ZERO }
}

/// `taken` is the share of the time that other threads or the host have had. In the rest of what was withheld the machine
/// was frozen, which the host counts as idle time.
fn usable(counted: Reading, taken: f32) -> Reading {
    let frozen = (counted.withheld - taken).max(0.0) * counted.cores as f32;
    let [idle, usually_idle] = [counted.idle, counted.usually_idle].map(|it| (it - frozen).max(0.0));
    Reading { idle, usually_idle, ..counted }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stolen_time_counts_alike_whichever_core_is_tried_and_adds_to_what_else_is_withheld() {
        let cores = [(0.0, 0.0), (1.0, 1.0), (0.0, 0.5), (0.75, 0.25)];
        assert_eq!(
            cores.map(|(withheld, stolen)| with_stolen(withheld, stolen, 0.25)),
            [0.25, 0.25, 0.25, 0.75]
        );
    }

    #[test]
    fn a_full_machine_has_no_idle_cores_for_being_frozen_and_a_robbed_one_keeps_those_that_it_has() {
        let counted = Reading { idle: 1.0, usually_idle: 1.25, withheld: 0.5, cores: 2, share: None };
        let readings = [0.0, 0.5].map(|taken| usable(counted, taken));
        assert_eq!(readings.map(|it| (it.idle, it.usually_idle)), [(0.0, 0.25), (1.0, 1.25)]);
    }
}
