//! The time by which points are dated and ended services expire.
//!
//! A point that is dated too late misdates all that follow it, and a deletion can't be taken back. So this machine's
//! clock counts only as far as a control daemon's has borne it out.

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
    /// The last at which a control daemon had the same time.
    agreed: Option<Reading>,
}

impl Clock {
    /// Says whether they agree.
    pub fn compare(&mut self, own: Reading, control_daemons: Time) -> bool {
        let agree = are_close(own.time, control_daemons);
        self.agreed = agree.then_some(own).or(self.agreed);
        agree
    }

    /// If either clock has jumped, it counts on from when they agreed.
    pub fn time(&self, own: Reading) -> Result<Time> {
        let agreed = self.agreed.context("its clock is more than a minute from the control daemon's")?;
        let counted = Time(agreed.time.0 + own.uptime.saturating_sub(agreed.uptime).as_millis() as u64);
        Ok(if are_close(own.time, counted) { own.time } else { counted })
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
    fn a_jump_counts_only_once_both_clocks_have_made_it() {
        for jumped in [4 * HOUR, 6 * HOUR] {
            let mut clock = Clock::default();
            clock.compare(reading(5 * HOUR, 0), Time(5 * HOUR));
            for (own, other) in [(jumped, 5 * HOUR), (5 * HOUR, jumped)] {
                assert!(!clock.compare(reading(own + 9, 9), Time(other + 9)));
                assert_eq!(clock.time(reading(own + 10, 10)).unwrap(), Time(5 * HOUR + 10));
            }
            assert!(clock.compare(reading(jumped + 20, 20), Time(jumped)));
            assert_eq!(clock.time(reading(jumped + 30, 30)).unwrap(), Time(jumped + 30));
        }
    }
}
