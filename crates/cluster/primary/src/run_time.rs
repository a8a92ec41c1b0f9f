//! How much of the passing time is the program's own, by its CPU time. That is costly to read, and is told late.

use std::time::Duration;

use state::Moment;

pub(crate) struct RunTime {
    every: Duration,
    /// When it was last read, what it was then, and how much of it is yet to be counted.
    read_at: Moment,
    total: Duration,
    uncounted: Duration,
}

impl RunTime {
    pub fn new(now: Moment, every: Duration) -> Self {
        Self { every, read_at: now, total: Duration::ZERO, uncounted: Duration::ZERO }
    }

    /// Reads it, if that is due.
    pub fn watch(&mut self, now: Moment, total: impl FnOnce() -> Duration) {
        if self.read_at + self.every <= now {
            let before = std::mem::replace(&mut self.total, total());
            self.read_at = now;
            // Several threads that run at once use no more time than one.
            self.uncounted = (self.uncounted + self.total.saturating_sub(before)).min(3 * self.every);
        }
    }

    /// The program's part of the time that has `passed`, which is at `least` so much.
    pub fn count(&mut self, least: Duration, passed: Duration) -> Duration {
        let used = self.uncounted.clamp(least, passed);
        self.uncounted = self.uncounted.saturating_sub(used);
        used
    }
}
