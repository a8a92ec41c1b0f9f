//! How a primary and its program fare for cores, by the counters of the host's scheduler.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use hosting::run_queue::RunQueue;
use primary::Contention;
use rustix::process::Pid;

/// So many of the program's host threads stand for all.
const CARRIERS: usize = 4;

struct Thread {
    run_queue: RunQueue,
    last: (Duration, Duration),
}

impl Thread {
    fn new(run_queue: RunQueue) -> Self {
        Self { last: run_queue.times().unwrap_or_default(), run_queue }
    }

    /// Adds what has happened since the last call, and says whether the thread has run.
    fn add_to(&mut self, sum: &mut Contention) -> bool {
        let Some((running, queued)) = self.run_queue.times() else { return false };
        let before = std::mem::replace(&mut self.last, (running, queued));
        sum.running += running.saturating_sub(before.0);
        sum.queued += queued.saturating_sub(before.1);
        sum.longest_queued = sum.longest_queued.max(queued.saturating_sub(before.1));
        running > before.0
    }
}

pub(crate) struct ContentionMeter {
    taken_at: Instant,
    own: Thread,
    carriers: Vec<(Pid, Thread)>,
    /// The `cpu.stat` of the service's control group, if it has a limit, and what that last said.
    limit: Option<(File, Duration)>,
}

impl ContentionMeter {
    pub fn for_this_thread() -> Self {
        Self {
            taken_at: Instant::now(),
            own: Thread::new(RunQueue::of_this_thread()),
            carriers: Vec::new(),
            limit: None,
        }
    }

    pub fn watch_limit(&mut self, statistics: File) {
        self.limit = throttled(&statistics).map(|time| (statistics, time));
    }

    /// Since the last call. `carrier` is a process and a thread in it, which has lately run the program.
    pub fn take(&mut self, carrier: Option<(Pid, Pid)>, stolen: f64) -> Contention {
        let now = Instant::now();
        let span = now - std::mem::replace(&mut self.taken_at, now);
        let mut sum = Contention { span, stolen, ..Contention::default() };
        self.own.add_to(&mut sum);
        self.carriers.retain_mut(|(_, thread)| thread.add_to(&mut sum));
        if let Some((process, thread)) = carrier
            && self.carriers.len() < CARRIERS
            && self.carriers.iter().all(|(known, _)| *known != thread)
        {
            self.carriers.push((thread, Thread::new(RunQueue::of(process, thread))));
        }
        if let Some((statistics, last)) = &mut self.limit
            && let Some(time) = throttled(statistics)
        {
            sum.throttled = time.saturating_sub(std::mem::replace(last, time));
        }
        sum
    }
}

fn throttled(statistics: &File) -> Option<Duration> {
    let mut text = [0; 1024];
    let length = statistics.read_at(&mut text, 0).ok()?;
    str::from_utf8(&text[..length]).ok()?.lines().find_map(|line| match line.split_once(' ')? {
        // In control groups of version 1, and of version 2.
        ("throttled_time", nanos) => nanos.parse().ok().map(Duration::from_nanos),
        ("throttled_usec", micros) => micros.parse().ok().map(Duration::from_micros),
        _ => None,
    })
}
