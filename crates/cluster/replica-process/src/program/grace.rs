//! The time that a program has left to end in. It runs only while the program can.

use std::time::{Duration, Instant};

/// A longer wait for a commit, or between two looks at the clock, is an outage, and not the program's doing.
pub(super) const OUTAGE: Duration = Duration::from_secs(1);
const BETWEEN_LOOKS: Duration = Duration::from_millis(50);

pub(super) struct Grace {
    left: Duration,
    counted_at: Instant,
    /// What is left when half is over, until that has been told.
    half: Option<Duration>,
}

impl Grace {
    pub fn new(now: Instant, left: Duration) -> Self {
        Self { left, counted_at: now, half: Some(left / 2) }
    }

    pub fn shorten_to(&mut self, most: Duration) {
        self.left = self.left.min(most);
    }

    /// True only once.
    pub fn has_just_passed_half(&mut self) -> bool {
        self.half.take_if(|half| self.left <= *half).is_some()
    }

    pub fn next_look(&self) -> Instant {
        self.counted_at + BETWEEN_LOOKS
    }

    /// Counts the time since the last look, unless the program was held, and says whether it is over.
    pub fn count(&mut self, now: Instant, was_held: bool) -> bool {
        let passed = now.saturating_duration_since(std::mem::replace(&mut self.counted_at, now));
        if !was_held && passed < OUTAGE {
            self.left = self.left.saturating_sub(passed);
        }
        self.left.is_zero()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_hold_nor_a_standstill_of_the_replica_counts() {
        let (start, mut looks) = (Instant::now(), Vec::new());
        let mut grace = Grace::new(start, Duration::from_millis(500));
        for (at, was_held) in [(400, false), (900, true), (9000, false), (9099, false), (9100, false)] {
            looks.push(grace.count(start + Duration::from_millis(at), was_held));
        }
        assert_eq!(looks, [false, false, false, false, true]);
    }
}
