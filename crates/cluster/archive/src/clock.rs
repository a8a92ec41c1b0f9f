//! The time by which points are dated and ended services expire.
//!
//! A point that is dated too late misdates all that follow it. So the daemon counts the time since its machine's clock
//! first agreed with a control daemon's, and follows no jump. If both clocks jump, they may have been set right, or this
//! machine may have been paused. Nothing then tells which time is true.

use std::time::Duration;

use anyhow::{Context, Result};
use control::time::Time;
use rustix::time::{ClockId, clock_gettime};

/// Far more than an answer is ever delayed.
const TOLERANCE: Duration = Duration::from_secs(60);

/// This machine's two clocks, at one moment.
#[derive(Clone, Copy)]
pub struct Reading {
    time: Time,
    /// Nothing sets this one.
    uptime: Duration,
}

impl Reading {
    pub fn now() -> Self {
        let uptime = clock_gettime(ClockId::Boottime).try_into().expect("it is not negative");
        Self { time: Time::now(), uptime }
    }
}

#[derive(Default)]
pub struct Clock {
    /// The last at which a control daemon had the same time, and that was the counted one.
    agreed: Option<Reading>,
    /// Whether neither clock bears the count out.
    pub is_in_doubt: bool,
}

impl Clock {
    /// Says whether they agree.
    pub fn compare(&mut self, own: Reading, control_daemons: Time) -> bool {
        let agree = are_close(own.time, control_daemons);
        let is_counted = |time| self.counted(own).is_none_or(|counted| are_close(time, counted));
        let (is_own_counted, is_other_counted) = (is_counted(own.time), is_counted(control_daemons));
        self.is_in_doubt = !is_own_counted && !is_other_counted;
        self.agreed = (agree && is_own_counted).then_some(own).or(self.agreed);
        agree
    }

    /// If a clock has jumped, it counts on from when they agreed.
    pub fn time(&self, own: Reading) -> Result<Time> {
        let counted =
            self.counted(own).context("its clock is more than a minute from the control daemon's")?;
        Ok(if are_close(own.time, counted) { own.time } else { counted })
    }

    fn counted(&self, own: Reading) -> Option<Time> {
        self.agreed.map(|it| Time(it.time.0 + own.uptime.saturating_sub(it.uptime).as_millis() as u64))
    }
}

fn are_close(one: Time, other: Time) -> bool {
    one.since(other).max(other.since(one)) <= TOLERANCE
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 3_600_000;

    fn reading(time: u64, uptime: u64) -> Reading {
        Reading { time: Time(time), uptime: Duration::from_millis(uptime) }
    }

    #[test]
    fn a_clock_that_is_wrong_from_the_start_gives_no_time() {
        let mut clock = Clock::default();
        assert!(!clock.compare(reading(6 * HOUR, 0), Time(5 * HOUR)));
        assert!(clock.time(reading(6 * HOUR, 0)).is_err());
        assert!(clock.compare(reading(5 * HOUR + 100, 100), Time(5 * HOUR)));
        assert_eq!(clock.time(reading(5 * HOUR + 207, 200)).unwrap(), Time(5 * HOUR + 207));
    }

    #[test]
    fn no_jump_is_followed_and_one_of_both_clocks_leaves_the_time_in_doubt_until_they_are_back() {
        for jumped in [4 * HOUR, 6 * HOUR] {
            let mut clock = Clock::default();
            clock.compare(reading(5 * HOUR, 0), Time(5 * HOUR));
            for (own, other) in [(jumped, 5 * HOUR), (5 * HOUR, jumped)] {
                assert!(!clock.compare(reading(own + 9, 9), Time(other + 9)));
                assert_eq!(clock.time(reading(own + 10, 10)).unwrap(), Time(5 * HOUR + 10));
                assert!(!clock.is_in_doubt);
            }
            assert!(clock.compare(reading(jumped + 20, 20), Time(jumped)) && clock.is_in_doubt);
            assert_eq!(clock.time(reading(jumped + 30, 30)).unwrap(), Time(5 * HOUR + 30));
            assert!(clock.compare(reading(5 * HOUR + 40, 40), Time(5 * HOUR)) && !clock.is_in_doubt);
        }
    }
}
