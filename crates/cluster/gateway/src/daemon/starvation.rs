//! Whether a forwarding thread is falling behind for want of a core.
//!
//! Its clients would then be better off at another gateway. One that is behind with a core of its own is only busy,
//! and the others would be too if they got its share.

use std::time::Duration;

use state::Moment;

/// More than an idle queue seems to have.
const LAG: Duration = Duration::from_millis(150);
const WATCHED_FOR: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Starvation {
    /// When the thread was found to lag, and the CPU time that it had had by then.
    lagging: Option<(Moment, Duration)>,
}

impl Starvation {
    /// `lag` is the age of the thread's queues.
    pub fn is_starved(&mut self, now: Moment, lag: Duration, cpu_time: impl Fn() -> Duration) -> bool {
        if lag < LAG {
            self.lagging = None;
            return false;
        }
        self.lagging.get_or_insert_with(|| (now, cpu_time()));
        let watched = self.lagging.take_if(|(since, _)| now >= *since + WATCHED_FOR);
        watched.is_some_and(|(since, before)| cpu_time().saturating_sub(before) < (now - since) / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_lags_is_starved_only_if_it_gets_little_time() {
        let is_starved = |lag, percent: u64| {
            let (mut starvation, lag) = (Starvation::default(), Duration::from_millis(lag));
            (0..100).any(|step| {
                starvation.is_starved(Moment(step * 10_000_000), lag, || {
                    Duration::from_micros(step * 100 * percent)
                })
            })
        };
        assert_eq!([is_starved(500, 5), is_starved(500, 90), is_starved(60, 5)], [true, false, false]);
    }
}
