//! The service's clock. It runs with the host's, and goes on across a restore.

use std::time::{Duration, Instant, SystemTime};

use platform::host_clock;
use sabotage::Bug;
use serde::{Deserialize, Serialize};
use state::Moment;

/// Some programs take a reading of zero to mean that there is none.
const AT_LAUNCH: Moment = Moment(60_000_000_000);

/// A longer time away would end every timeout at once. So
/// the rest passes only by the wall clock, as if someone had set that. `CLOCK_BOOTTIME` doesn't show it either.
const LONGEST_STEP: Duration = Duration::from_secs(30);

/// What a cut saves. No thread runs during a cut, so the program has seen no later time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Reading {
    now: Moment,
    boot_time: Duration,
}

#[derive(Clone, Copy)]
pub(crate) struct Clock {
    /// Added to the host's clock. The sum wraps.
    pub offset: u64,
    /// The time since 1970 at which the clock read zero.
    pub boot_time: Duration,
    /// One moment, as `std` and this clock name it.
    anchor: (Instant, Moment),
}

impl Clock {
    pub fn start(time_of_day: Duration) -> Self {
        Self::set_to(AT_LAUNCH, time_of_day.saturating_sub(AT_LAUNCH - Moment(0)))
    }

    /// The time that has passed is judged by the time of day. If that is behind the saved one, none has.
    /// Only the last `outage` of it was time away: an idle program runs on for minutes after a cut.
    pub fn resume(saved: Reading, time_of_day: Duration, outage: Duration) -> Self {
        if sabotage::is(Bug::ClockGoesBack) {
            return Self::set_to(Moment(saved.now.0.saturating_sub(10_000_000_000)), saved.boot_time);
        }
        let by_wall_clock = Moment(0) + time_of_day.saturating_sub(saved.boot_time);
        let now = saved.now.max(by_wall_clock);
        let skipped = (now - saved.now).min(outage).saturating_sub(LONGEST_STEP);
        Self::set_to(now.earlier_by(skipped), saved.boot_time + skipped)
    }

    /// How much further the wall clock has gone than the monotonic one.
    pub fn step_since(self, saved: Reading) -> Duration {
        self.boot_time.saturating_sub(saved.boot_time)
    }

    fn set_to(now: Moment, boot_time: Duration) -> Self {
        let anchor = (Instant::now(), now);
        Self { offset: now.0.wrapping_sub(host_clock()), boot_time, anchor }
    }

    pub fn now(self) -> Moment {
        Moment(host_clock().wrapping_add(self.offset))
    }

    pub fn time_of_day(self) -> Duration {
        self.boot_time + (self.now() - Moment(0))
    }

    /// The host's, with errors that include how far this clock is from that host's.
    pub fn synchronization(self) -> kernel::Synchronization {
        let Some((state, host)) = platform::clock_discipline() else { return Default::default() };
        let apart = self.time_of_day().abs_diff(wall_clock());
        let error = |micros: i64| Duration::from_micros(micros.unsigned_abs()) + apart;
        let (status, greatest_error, likely_error) =
            (host.status as u32, error(host.maxerror), error(host.esterror));
        kernel::Synchronization { state, status, greatest_error, likely_error }
    }

    /// The clock reads this no earlier than the instant.
    pub fn moment_of(self, instant: Instant) -> Moment {
        self.anchor.1 + instant.saturating_duration_since(self.anchor.0)
    }

    pub fn instant_of(self, moment: Moment) -> Instant {
        self.anchor.0 + (moment - self.anchor.1)
    }

    /// The time since a cut, however much of it the monotonic clock has skipped.
    pub fn since(self, saved: Reading) -> Duration {
        self.now() - saved.now + self.step_since(saved)
    }

    pub fn reading(self) -> Reading {
        Reading { now: self.now(), boot_time: self.boot_time }
    }

    /// What the host's clock reads at a moment that is no earlier than this clock's making.
    pub fn on_host(self, moment: Moment) -> u64 {
        // Far enough off to stand for never, and to leave room for sums.
        moment.0.min(1 << 62).wrapping_sub(self.offset)
    }
}

/// The time since 1970 by this machine.
pub fn wall_clock() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn the_clock_does_not_go_back_on_a_machine_that_is_behind() {
        let here = Clock::start(wall_clock()).reading();
        let ahead = Reading { now: here.now + HOUR, ..here };
        assert!(Clock::resume(ahead, wall_clock(), Duration::MAX).now() >= ahead.now);
    }

    #[test]
    fn a_long_time_away_passes_whole_only_by_the_wall_clock() {
        let here = Clock::start(wall_clock()).reading();
        let after =
            |away| Clock::resume(Reading { boot_time: here.boot_time - away, ..here }, wall_clock(), away);
        assert!(after(LONGEST_STEP / 2).now() >= here.now + LONGEST_STEP / 2);
        let late = after(2 * HOUR);
        assert!((here.now + LONGEST_STEP..here.now + 2 * LONGEST_STEP).contains(&late.now()));
        assert!((late.boot_time + (late.now() - Moment(0))).abs_diff(wall_clock()) < LONGEST_STEP);
    }
}
