//! Noticing that a count has stopped growing.

use std::time::{Duration, Instant};

const LULL: Duration = Duration::from_secs(3);

pub struct Lull {
    /// Less growth than this is none.
    step: u64,
    level: u64,
    since: Instant,
    pub has_come: bool,
}

impl Lull {
    pub fn new(step: u64) -> Self {
        Self { step, level: 0, since: Instant::now(), has_come: false }
    }

    /// Says whether it has come just now.
    pub fn note(&mut self, now: Instant, count: u64) -> bool {
        if count >= self.level + self.step {
            (self.level, self.since) = (count, now);
        }
        !std::mem::replace(&mut self.has_come, now >= self.since + LULL) && self.has_come
    }
}
