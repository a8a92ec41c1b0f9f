//! When the next restore of `--restore-every` is due.
//!
//! A restored program first has to fault its memory in, and must get further than that. No length of time is
//! sure to be enough on a slow or crowded machine. So a program that is still faulting when its time is up
//! goes on until it has had as many faults as an ordinary machine serves in that time.

use std::time::{Duration, Instant};

const SHORTEST: Duration = Duration::from_millis(2);
const FAULTS_IN_A_MILLISECOND: u128 = 2;
/// Fewer take a program nowhere, and more need not be waited for.
const FEWEST_FAULTS: u128 = 32;
const MOST_FAULTS: u128 = 128;

pub struct Life {
    began: Instant,
    length: Duration,
    /// The age of the next look. Each is half as much again, so that a pause in the faults counts by the machine's pace.
    next_look: Duration,
    faults_seen: u64,
}

impl Life {
    pub fn new(began: Instant, length: Duration) -> Self {
        let length = length.max(SHORTEST);
        Self { began, length, next_look: length / 3 * 2, faults_seen: 0 }
    }

    /// When to ask [`Life::is_over`].
    pub fn next_look(&self) -> Option<Instant> {
        self.began.checked_add(self.next_look)
    }

    pub fn is_over(&mut self, now: Instant, faults: u64, is_asleep: bool) -> bool {
        let age = now - self.began;
        if age < self.next_look {
            return false;
        }
        let owed = (self.length.as_millis() * FAULTS_IN_A_MILLISECOND).clamp(FEWEST_FAULTS, MOST_FAULTS);
        let has_settled = std::mem::replace(&mut self.faults_seen, faults) == faults && faults > 0;
        self.next_look = if age < self.length { self.length } else { age + age / 2 };
        age >= self.length && (is_asleep || has_settled || u128::from(faults) >= owed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds that a life of 30 lasts, given the faults so far at each age.
    fn lasts(faults_by: impl Fn(u64) -> u64, is_asleep: bool) -> u64 {
        let began = Instant::now();
        let mut life = Life::new(began, Duration::from_millis(30));
        let is_over =
            |&age: &u64| life.is_over(began + Duration::from_millis(age), faults_by(age), is_asleep);
        (0..10_000).find(is_over).expect("it never ended")
    }

    #[test]
    fn on_an_ordinary_machine_a_life_is_as_long_as_was_asked() {
        assert_eq!(lasts(|age| 2 * age, false), 30);
        assert_eq!(lasts(|age| age.min(10), false), 30);
        assert_eq!(lasts(|_| 0, true), 30);
    }

    #[test]
    fn on_a_slow_machine_a_program_gets_as_far() {
        assert!((600..900).contains(&lasts(|age| age / 10, false)));
        assert!((330..500).contains(&lasts(|age| 2 * age.saturating_sub(300), false)));
    }
}
