//! Takes a whole copy from the less busy of a service's two survivors.
//!
//! A lost rack's copies all begin within a second, so any news of who is busy would be stale. Instead each node has
//! one time up to which it has promised its budget, and a source takes a copy on only if that is near enough.
//! The receiver asks the backup, then the primary, and then the backup again with no condition.

use std::time::{Duration, Instant};

use budget::settings::copies::{LESS_BUSY_BY, LONGEST_PROMISE};
use hosting::shared_times::SharedInstant;

/// A copy's part of what its node has promised. What is left of it is given back when it is dropped.
pub(super) struct Promise {
    until: SharedInstant,
    left: Duration,
}

impl Promise {
    /// Promises `length` more, unless more than `patience` is promised already. It then says how much that is.
    pub fn make(
        until: SharedInstant,
        now: Instant,
        length: Duration,
        patience: Option<Duration>,
    ) -> Result<Self, Duration> {
        let wait = std::cell::Cell::new(Duration::ZERO);
        let is_refused = || patience.is_some_and(|patience| wait.get() > patience);
        until.update(|until| {
            wait.set(until.saturating_duration_since(now).min(LONGEST_PROMISE));
            now + wait.get() + if is_refused() { Duration::ZERO } else { length }
        });
        if is_refused() { Err(wait.get()) } else { Ok(Self { until, left: length }) }
    }

    pub fn note_kept(&mut self, part: Duration) {
        self.left = self.left.saturating_sub(part);
    }
}

impl Drop for Promise {
    fn drop(&mut self) {
        let now = Instant::now();
        self.until.update(|until| now + until.saturating_duration_since(now).saturating_sub(self.left));
    }
}

/// How far a receiver has come in finding a source.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Search {
    #[default]
    First,
    /// The first has declined, with this much to send.
    Second(Duration),
    Last,
}

impl Search {
    /// The most that the next source may have promised. One that declines in vain would cost two more dials.
    pub fn patience(self) -> Option<Duration> {
        match self {
            Self::First => Some(LESS_BUSY_BY),
            Self::Second(wait) => Some(wait.saturating_sub(LESS_BUSY_BY)),
            Self::Last => None,
        }
    }

    pub fn after_decline(self, wait: Duration) -> Self {
        if self == Self::First { Self::Second(wait) } else { Self::Last }
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use hosting::shared_times::SharedTimes;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn node() -> SharedInstant {
        SharedTimes::open(SharedTimes::create().unwrap().as_fd()).unwrap().copies_promised_until()
    }

    #[test]
    fn copies_that_begin_together_are_shared_between_the_sources_and_the_backup_has_the_most() {
        let (nodes, now, mut promises) = ([node(), node()], Instant::now(), Vec::new());
        let sources = [20, 20, 2, 2, 2, 20].map(|seconds| {
            let mut search = Search::First;
            let takes = |source: &usize| {
                Promise::make(nodes[*source], now, seconds * SECOND, search.patience())
                    .map(|promise| promises.push(promise))
                    .map_err(|wait| search = search.after_decline(wait))
                    .is_ok()
            };
            [0, 1, 0].into_iter().find(takes).unwrap()
        });
        assert_eq!(sources, [0, 1, 0, 1, 0, 1]);
    }

    #[test]
    fn a_copy_that_ends_early_frees_its_source() {
        let (node, now) = (node(), Instant::now());
        let make = || Promise::make(node, now, 100 * SECOND, Search::First.patience());
        let first = make().unwrap();
        assert_eq!(make().err(), Some(100 * SECOND));
        drop(first);
        assert!(Promise::make(node, Instant::now(), SECOND, Search::First.patience()).is_ok());
    }
}
