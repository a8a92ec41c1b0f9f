//! Spacing epochs out, for a backup that works and yet falls ever further behind.
//!
//! The primary goes at the pace of its faster backup, which would leave the service with two copies for
//! good. Longer epochs merge the changes to the same bytes, and a program that fills them has to wait.
//! That costs clients time, so it is not done for a backup that has stopped, is gaining, or is beyond help.

use std::time::Duration;

use state::Moment;

/// A backup is behind if, at the end of a period, it lacks what there was at its start.
const PERIOD: Duration = Duration::from_millis(500);
const SHORTEST: Duration = Duration::from_millis(1);
const LONGEST: Duration = Duration::from_millis(64);
/// A backup that doesn't gain in this many periods of the longest epochs is left to itself for a while,
/// which is enough for control to replace it.
const LAST_CHANCES: u32 = 3;
const RESPITE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Stride {
    /// The least time between two epochs.
    pub spacing: Duration,
    period_ends: Moment,
    /// When the period began: the log's end, and how far the backup had stored it.
    goal: u64,
    stored: u64,
    chances_used: u32,
}

impl Stride {
    /// The log ends at `last`, and the backup has come to `stored`.
    pub fn review(&mut self, now: Moment, last: u64, stored: u64) {
        if now < self.period_ends {
            return;
        }
        let (made, taken) = (last - self.goal, stored - self.stored);
        let mut period = PERIOD;
        if taken == 0 {
            self.spacing /= 2;
        } else if stored >= self.goal {
            self.chances_used = 0;
            // A far backup always lags, and its count is a little off in every period.
            if taken + made / 64 >= made || last - stored <= made / 8 {
                self.spacing = self.spacing * 7 / 8;
            } else if last - stored > made / 2 {
                self.spacing = (self.spacing * 5 / 4).min(LONGEST);
            }
        } else if taken <= made + made / 4 {
            self.chances_used += u32::from(self.spacing == LONGEST);
            self.spacing = (self.spacing * 2).clamp(SHORTEST, LONGEST);
        }
        if self.chances_used == LAST_CHANCES {
            (self.spacing, self.chances_used, period) = (Duration::ZERO, 0, RESPITE);
        }
        if self.spacing < SHORTEST / 4 {
            self.spacing = Duration::ZERO;
        }
        (self.period_ends, self.goal, self.stored) = (now + period, last, stored);
    }
}
