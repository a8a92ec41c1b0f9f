//! A replica whose program keeps failing under it waits ever longer before it stands for election again.
//!
//! Each replica counts only its own failures. So a fault of one machine moves the service to another at once,
//! and an input that fails on all of them leaves the service holding, with its state, between rare tries.

use std::time::Duration;

use state::Moment;

const FIRST_WAIT: Duration = Duration::from_millis(250);
const LONGEST_WAIT: Duration = Duration::from_secs(32);
/// A primary that has lasted this long has made progress, whatever ends it.
const PROGRESS: Duration = Duration::from_secs(5);

/// After this many failures in a row, any other replica that could take over has had the time to.
const PERSISTENT: u32 = 3;

#[derive(Default)]
pub(crate) struct Backoff {
    failures: u32,
    /// When the running program was first heard of.
    running_since: Option<Moment>,
    until: Moment,
    is_resolved: bool,
}

impl Backoff {
    /// The time of a restore is no progress, so this is for a program that has cut an epoch.
    pub fn note_running(&mut self, now: Moment) {
        self.running_since.get_or_insert(now);
    }

    pub fn note_promoted(&mut self) {
        self.running_since = None;
    }

    pub fn note_failure(&mut self, now: Moment) {
        let has_lasted = self.running_since.take().is_some_and(|since| now >= since + PROGRESS);
        if has_lasted || now >= self.until + 4 * LONGEST_WAIT {
            self.failures = 0;
        }
        self.until = now + FIRST_WAIT.saturating_mul(2u32.saturating_pow(self.failures)).min(LONGEST_WAIT);
        (self.failures, self.is_resolved) = (self.failures + 1, false);
    }

    /// The failures in a row, unless the program has got on since.
    pub fn unresolved_failures(&self, now: Moment) -> Option<u32> {
        let has_lasted = self.running_since.is_some_and(|since| now >= since + PROGRESS);
        (self.failures > 0 && !has_lasted && !self.is_resolved).then_some(self.failures)
    }

    /// For a backup whose primary has lasted since `since`, and so has got the program on.
    pub fn note_primary_since(&mut self, now: Moment, since: Moment) {
        self.is_resolved |= now >= since + PROGRESS;
    }

    pub fn is_persistent(&self) -> bool {
        self.failures > PERSISTENT
    }

    pub fn until(&self) -> Moment {
        self.until
    }

    /// The failures in a row that it is waiting after, if it is.
    pub fn failures(&self, now: Moment) -> Option<u32> {
        (now < self.until).then_some(self.failures)
    }
}
