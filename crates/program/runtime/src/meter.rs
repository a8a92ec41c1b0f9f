//! How much of a turn a carrier really had a core for.
//!
//! Turns are timed by the monotonic clock, which goes on while the host freezes, throttles or preempts the carrier.
//! The carrier's own CPU clock does not, but costs a host call. So that is read only now and then, as a bound.

use std::time::Duration;

use platform::LABELS;
use state::Moment;

/// No more than this is ever charged ahead of the host's count, and later turns make up for it.
const BETWEEN_READINGS: Duration = Duration::from_micros(250);
/// A thread that reads its clock twice sees it move, as on Linux.
const LEAST_CHARGE: Duration = Duration::from_nanos(1);

/// Zeros are right for a new carrier.
#[derive(Clone, Copy, Default)]
pub(crate) struct Meter {
    read_at: Moment,
    /// The CPU time that has been charged, or was spent between turns.
    accounted: Duration,
    /// What the last reading showed to have been charged in excess, less what has been made up for since.
    excess: Duration,
}

impl Meter {
    /// What to charge for a part of a turn that has lasted `span` and ends `now`.
    pub fn measure(&mut self, span: Duration, now: Moment, cpu_time: impl FnOnce() -> Duration) -> Duration {
        if now < self.read_at + BETWEEN_READINGS {
            let presumed = span.min(span.saturating_sub(self.excess).max(LEAST_CHARGE));
            self.excess -= span - presumed;
            self.accounted += presumed;
            return presumed;
        }
        let used = cpu_time();
        let ran = span.min(used.saturating_sub(self.accounted).max(LEAST_CHARGE));
        let accounted = used.max(self.accounted + ran);
        *self = Self { read_at: now, accounted, excess: accounted - used };
        ran
    }
}

/// Of the calling carrier. No carrier can read another's.
pub(crate) fn own_cpu_time() -> Duration {
    // SAFETY: the stub has a function with this argument there.
    let read: extern "C" fn(&mut [u64; 2]) = unsafe { std::mem::transmute(LABELS.cpu_time) };
    let mut time = [0; 2];
    read(&mut time);
    Duration::new(time[0], time[1] as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn micros(count: u64) -> Duration {
        Duration::from_micros(count)
    }

    /// Each turn is how long it lasts and what the carrier has used since the last. Gives the charges, and the readings.
    fn charges(turns: impl Iterator<Item = (u64, u64)>) -> (Vec<Duration>, usize) {
        let (mut meter, mut now, mut used, mut readings) = (Meter::default(), Moment(0), Duration::ZERO, 0);
        let charges = Vec::from_iter(turns.map(|(span, busy)| {
            (now, used) = (now + micros(span.max(busy)), used + micros(busy));
            meter.measure(micros(span), now, || {
                readings += 1;
                used
            })
        }));
        (charges, readings)
    }

    #[test]
    fn brief_turns_share_a_reading_and_still_add_up_to_what_was_used() {
        let (charges, readings) = charges(std::iter::repeat_n((10, 4), 10_000));
        assert!(charges.iter().sum::<Duration>().abs_diff(micros(40_000)) <= BETWEEN_READINGS);
        assert_eq!(readings, 400);
    }

    #[test]
    fn work_between_turns_does_not_pay_for_a_later_freeze() {
        let (charges, _) = charges(std::iter::repeat_n((10, 100), 100_000).chain([(6_000_000, 10)]));
        assert!(charges[100_000] <= BETWEEN_READINGS);
    }
}
