//! The times at which a service can't be expected to answer, as the load's caller tells of them.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// Each with its start and its end, in order. Only the last may have no end yet.
#[derive(Default)]
pub(super) struct Outages(Mutex<Vec<(Instant, Option<Instant>)>>);

impl Outages {
    pub fn begin(&self, now: Instant) {
        let mut outages = self.lock();
        if outages.last().is_none_or(|(_, end)| end.is_some()) {
            outages.push((now, None));
        }
    }

    pub fn end(&self, now: Instant) {
        if let Some((_, end)) = self.lock().last_mut() {
            end.get_or_insert(now);
        }
    }

    /// The longest stretch of a wait in which the service could have answered.
    pub fn longest_outside(&self, mut from: Instant, until: Instant) -> Duration {
        let mut longest = Duration::ZERO;
        for &(start, end) in self.lock().iter() {
            longest = longest.max(start.min(until).saturating_duration_since(from));
            from = from.max(end.unwrap_or(until));
        }
        longest.max(until.saturating_duration_since(from))
    }

    fn lock(&self) -> MutexGuard<'_, Vec<(Instant, Option<Instant>)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_counts_before_between_and_after_outages_but_not_in_them() {
        let (outages, zero) = (Outages::default(), Instant::now());
        let at = |second| zero + Duration::from_secs(second);
        let longest = |from, until| outages.longest_outside(at(from), at(until)).as_secs();
        outages.begin(at(10));
        outages.begin(at(15));
        outages.end(at(20));
        outages.end(at(22));
        outages.begin(at(25));
        assert_eq!([longest(1, 5), longest(3, 21), longest(11, 19), longest(9, 24)], [4, 7, 0, 4]);
        assert_eq!([longest(11, 99), longest(26, 99)], [5, 0]);
    }
}
