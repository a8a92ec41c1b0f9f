//! The time that a program has left to end in. It runs only while the program can.

use std::time::Duration;

use model::Intent;
use state::Moment;

use crate::RunTime;
use crate::denial::Owed;

/// A longer wait for a commit, or between two looks at the clock, is an outage, and not the program's doing.
pub(crate) const OUTAGE: Duration = Duration::from_secs(1);
const BETWEEN_LOOKS: Duration = Duration::from_millis(50);

pub(crate) struct Grace {
    left: Duration,
    counted_at: Moment,
    /// What is left when half is over, until that has been told.
    half: Option<Duration>,
    /// Whether the program wanted a core at the last look. Only the time for which it gets one then counts.
    wants_core: bool,
    run_time: RunTime,
    /// By its machine, which puts the end off without a bound.
    pub owed: Owed,
}

impl Grace {
    pub fn new(now: Moment, left: Duration) -> Self {
        let run_time = RunTime::new(now, BETWEEN_LOOKS);
        Self {
            left,
            counted_at: now,
            half: Some(left / 2),
            wants_core: false,
            run_time,
            owed: Owed::default(),
        }
    }

    /// After each count.
    pub fn watch(&mut self, wants_core: bool, run_time: impl FnOnce() -> Duration) {
        self.wants_core = wants_core;
        if wants_core {
            self.run_time.watch(self.counted_at, run_time);
        }
    }

    pub fn shorten_to(&mut self, most: Duration) {
        self.left = self.left.min(most);
    }

    /// True only once.
    pub fn has_just_passed_half(&mut self) -> bool {
        self.half.take_if(|half| self.left <= *half).is_some()
    }

    pub fn next_look(&self) -> Moment {
        self.counted_at + BETWEEN_LOOKS
    }

    /// Counts the time since the last look, unless the program was held, and says whether it is over.
    pub fn count(&mut self, now: Moment, was_held: bool) -> bool {
        let passed = now - std::mem::replace(&mut self.counted_at, now);
        if !was_held && passed < OUTAGE {
            let passed = self.owed.deduct_from(passed);
            let least = passed / Intent::MOST_STRETCH;
            let used = if self.wants_core { self.run_time.count(least, passed) } else { passed };
            self.left = self.left.saturating_sub(used);
        }
        self.left.is_zero()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_hold_nor_a_standstill_of_the_replica_counts() {
        let (start, mut looks) = (Moment(0), Vec::new());
        let mut grace = Grace::new(start, Duration::from_millis(500));
        for (at, was_held) in [(400, false), (900, true), (9000, false), (9099, false), (9100, false)] {
            looks.push(grace.count(start + Duration::from_millis(at), was_held));
        }
        assert_eq!(looks, [false, false, false, false, true]);
    }

    #[test]
    fn a_program_that_waits_for_a_core_has_longer_up_to_a_bound() {
        let seconds_with = |percent_of_a_core: u32| {
            let start = Moment(0);
            let mut grace = Grace::new(start, Duration::from_secs(10));
            let mut looks = (1..).map(|look| BETWEEN_LOOKS * look);
            let is_over = |&at: &Duration| {
                let is_over = grace.count(start + at, false);
                grace.watch(true, || Duration::from_secs(999) + at * percent_of_a_core / 100);
                is_over
            };
            looks.find(is_over).unwrap().as_secs_f64().round() as u64
        };
        for (percent, seconds) in [(400, 10..=10), (100, 10..=10), (25, 39..=40), (0, 98..=100)] {
            assert!(seconds.contains(&seconds_with(percent)), "{percent}%: {} s", seconds_with(percent));
        }
    }
}
