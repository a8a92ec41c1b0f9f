//! A longer interval, for a backup that works and yet falls ever further behind.
//!
//! The primary goes at the pace of its faster backup, which would leave the service with two copies for
//! good. Longer epochs merge the changes to the same bytes, and a program that fills them has to wait.
//! That costs clients time, so it is not done for a backup that has stopped, is gaining, or is beyond help.

use std::time::Duration;

use state::Moment;

use crate::settings::lag::{
    GAINING, KEEPING_UP, LAST_CHANCES, LEFT_ALONE_FOR, LONGEST, PERIOD, SHORTEST, SLIGHT, SLIPPING,
    WHILE_BEHIND, WHILE_KEEPING_UP, WHILE_SLIPPING, WHILE_STOPPED,
};

/// One backup's progress.
#[derive(Default)]
pub struct Lag {
    interval: Duration,
    period_ends: Moment,
    /// When the period began: the log's end, and how far the backup had stored it.
    goal: u64,
    stored: u64,
    chances_used: u32,
}

impl Lag {
    /// The least time between two epochs that this backup needs. Usually none.
    pub fn interval(&self) -> Duration {
        self.interval
    }

    /// The log ends at `last`, and the backup has come to `stored`.
    pub fn review(&mut self, now: Moment, last: u64, stored: u64) {
        if now < self.period_ends {
            return;
        }
        let [made, taken, lacking] = [last - self.goal, stored.saturating_sub(self.stored), last - stored];
        let [made, taken, lacking] = [made, taken, lacking].map(|entries| entries as f64);
        let mut period = PERIOD;
        if taken == 0.0 {
            self.scale(WHILE_STOPPED);
        } else if stored >= self.goal {
            self.chances_used = 0;
            if taken >= made * KEEPING_UP || lacking <= made * SLIGHT {
                self.scale(WHILE_KEEPING_UP);
            } else if lacking > made * SLIPPING {
                self.scale(WHILE_SLIPPING);
            }
        } else if taken <= made * GAINING {
            self.chances_used += u32::from(self.interval == LONGEST);
            self.interval = self.interval.mul_f64(WHILE_BEHIND).clamp(SHORTEST, LONGEST);
        }
        if self.chances_used == LAST_CHANCES {
            (self.interval, self.chances_used, period) = (Duration::ZERO, 0, LEFT_ALONE_FOR);
        }
        (self.period_ends, self.goal, self.stored) = (now + period, last, stored);
    }

    fn scale(&mut self, factor: f64) {
        let scaled = self.interval.mul_f64(factor).min(LONGEST);
        self.interval = if scaled < SHORTEST / 4 { Duration::ZERO } else { scaled };
    }
}
