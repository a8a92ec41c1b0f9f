//! Telling a hang from a slow or crowded machine.
//!
//! A test has hung if it goes too long without a step of progress. Time in which it waited for a core
//! does not count. However many steps it takes, it may use only so much CPU time.

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use libtest_mimic::Trial;

use crate::programs::{PATIENCE, Running, sandbox};

const MOST_CPU_TIME: Duration = Duration::from_secs(120);
const BETWEEN_LOOKS: Duration = Duration::from_millis(200);

#[derive(Debug, PartialEq)]
pub enum Hang {
    NoProgress,
    TooMuchCpuTime,
}

/// Watches the thread that checks it, and all processes that descend from that thread.
pub struct HangGuard {
    patience: Duration,
    cpu_time_left: Duration,
    since_step: Duration,
    last_look: Instant,
    threads: HashMap<PathBuf, Scheduled>,
}

/// How long a thread has run, and has waited for a core.
#[derive(Clone, Copy, Default)]
struct Scheduled {
    ran: Duration,
    waited: Duration,
}

impl HangGuard {
    pub fn new() -> Self {
        Self::with_limits(PATIENCE, MOST_CPU_TIME)
    }

    fn with_limits(patience: Duration, cpu_time_left: Duration) -> Self {
        Self {
            patience,
            cpu_time_left,
            since_step: Duration::ZERO,
            last_look: Instant::now(),
            threads: HashMap::new(),
        }
    }

    /// Only what has been committed is a step: a livelock has cuts and restores too.
    pub fn note_step(&mut self) {
        self.since_step = Duration::ZERO;
    }

    pub fn check(&mut self) -> Result<(), Hang> {
        let passed = self.last_look.elapsed();
        if passed < BETWEEN_LOOKS {
            return Ok(());
        }
        self.last_look += passed;
        let before = std::mem::replace(&mut self.threads, threads_of_family());
        // Most waits end sooner than this, and must not be slowed by a look at their start.
        if before.is_empty() {
            return Ok(());
        }
        let (mut ran, mut waited) = (Duration::ZERO, Duration::ZERO);
        for (thread, now) in &self.threads {
            let before = before.get(thread).copied().unwrap_or_default();
            ran += now.ran.saturating_sub(before.ran);
            waited += now.waited.saturating_sub(before.waited);
        }
        // While one thread waits another may run, and that counts.
        self.since_step += passed.saturating_sub(waited).max(ran.min(passed));
        self.cpu_time_left = self.cpu_time_left.checked_sub(ran).ok_or(Hang::TooMuchCpuTime)?;
        if self.since_step < self.patience { Ok(()) } else { Err(Hang::NoProgress) }
    }
}

/// This thread, and those of its descendants. Any of them may end meanwhile.
fn threads_of_family() -> HashMap<PathBuf, Scheduled> {
    let (mut found, mut unread) = (HashMap::new(), vec![PathBuf::from("/proc/thread-self")]);
    while let Some(thread) = unread.pop() {
        let numbers = |file| {
            let text = fs::read_to_string(thread.join(file)).unwrap_or_default();
            Vec::from_iter(text.split_whitespace().map(|word| word.parse::<u64>().unwrap()))
        };
        let folders = numbers("children").into_iter().flat_map(|it| fs::read_dir(format!("/proc/{it}/task")));
        unread.extend(folders.flatten().flatten().map(|entry| entry.path()));
        let mut times = numbers("schedstat").into_iter().map(Duration::from_nanos);
        let [ran, waited] = [(); 2].map(|()| times.next().unwrap_or_default());
        found.insert(thread, Scheduled { ran, waited });
    }
    found
}

pub fn all() -> Vec<Trial> {
    crate::trials![
        a_program_that_sleeps_or_spins_for_good_has_hung,
        a_program_that_is_only_restored_again_and_again_has_hung,
        one_that_takes_steps_goes_on_until_its_cpu_time_is_used,
    ]
}

const SECOND: Duration = Duration::from_secs(1);

fn a_program_that_sleeps_or_spins_for_good_has_hung() {
    for script in ["sleep infinity", "while :; do :; done"] {
        let guard = HangGuard::with_limits(SECOND, MOST_CPU_TIME);
        assert_eq!(verdict_on(sandbox(&["--", "sh", "-c", script]), guard, false), Hang::NoProgress);
    }
}

fn a_program_that_is_only_restored_again_and_again_has_hung() {
    let command = sandbox(&["--restore-every", "1ms", "--", "sh", "-c", "while :; do :; done"]);
    assert_eq!(verdict_on(command, HangGuard::with_limits(SECOND, MOST_CPU_TIME), false), Hang::NoProgress);
}

fn one_that_takes_steps_goes_on_until_its_cpu_time_is_used() {
    let command = sandbox(&["--", "sh", "-c", "while :; do :; done"]);
    assert_eq!(
        verdict_on(command, HangGuard::with_limits(5 * SECOND, 6 * SECOND), true),
        Hang::TooMuchCpuTime
    );
}

fn verdict_on(mut endless: Command, mut guard: HangGuard, takes_steps: bool) -> Hang {
    Running::start(&mut endless).wait_for("a verdict", |_| {
        if takes_steps {
            guard.note_step();
        }
        guard.check().err()
    })
}
