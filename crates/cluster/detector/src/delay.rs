//! Whether round trips to another machine take longer than they used to.
//!
//! Only changes count: a machine that is far away, or that sends its heartbeats late, doesn't look slow.

use std::time::Duration;

use crate::link::Grade;
use crate::settings::link::{DRIFT, LATE, LATE_WHEN_PRESSED, SLOW, SLOW_IF_FELT};

/// A round trip by this machine's clock, less the time that the other machine took to answer.
#[derive(Clone, Copy)]
pub(crate) struct Transit {
    pub sent: Duration,
    pub arrived: Duration,
}

const LAST_FOUR: u32 = 0b1111;

#[derive(Default)]
pub(crate) struct Delay {
    /// The shortest of the recent ones, in seconds.
    usual_transit: Option<f64>,
    last_arrival: Duration,
    /// A bit for each heartbeat that was late, the latest's lowest.
    late: u32,
    /// Those of them that no pressure would excuse.
    very_late: u32,
    is_slow: bool,
}

impl Delay {
    pub fn note(&mut self, Transit { sent, arrived }: Transit) {
        let transit = arrived.as_secs_f64() - sent.as_secs_f64();
        let drift = DRIFT * arrived.saturating_sub(self.last_arrival).as_secs_f64();
        let usual = self.usual_transit.map_or(transit, |usual| transit.min(usual + drift));
        (self.usual_transit, self.last_arrival) = (Some(usual), arrived);
        for (bits, limit) in [(&mut self.late, LATE), (&mut self.very_late, LATE_WHEN_PRESSED)] {
            *bits = (*bits << 1) | u32::from(transit - usual >= limit.as_secs_f64());
        }
        self.judge();
    }

    /// One of the two machines is pressed.
    pub fn excuse(&mut self) {
        self.late = self.very_late;
        self.judge();
    }

    fn judge(&mut self) {
        self.is_slow = self.late.count_ones() >= if self.is_slow { SLOW.1 } else { SLOW.0 };
    }

    /// Forgets which heartbeats were late, but not what is usual: a delay that lasts must show again.
    pub fn forgive(&mut self) {
        (self.late, self.very_late, self.is_slow) = (0, 0, false);
    }

    pub fn is_late_now(&self) -> bool {
        self.late.trailing_ones() >= SLOW_IF_FELT
    }

    pub fn grade(&self) -> Grade {
        match self.late & LAST_FOUR {
            _ if self.is_slow => Grade::Bad,
            0 => Grade::Good,
            _ => Grade::Uneven,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter::repeat_n;

    use super::*;

    /// A heartbeat every 40 ms, each with its transit in milliseconds.
    fn after(transits: impl IntoIterator<Item = u64>) -> Grade {
        let mut delay = Delay::default();
        for (transit, heartbeat) in transits.into_iter().zip(0..) {
            let sent = Duration::from_millis(40 * heartbeat);
            delay.note(Transit { sent, arrived: sent + Duration::from_millis(transit) });
        }
        delay.grade()
    }

    #[test]
    fn distance_drift_and_brief_delays_are_not_slowness() {
        assert_eq!(after(repeat_n(150, 100)), Grade::Good);
        assert_eq!(after((0..10_000).map(|heartbeat| heartbeat / 50)), Grade::Good);
        assert_eq!(after([0, 160, 120, 80, 40, 0, 0, 0, 0]), Grade::Good);
    }

    #[test]
    fn new_delay_or_jitter_is_slowness() {
        assert_eq!(after([0].into_iter().chain(repeat_n(40, 16))), Grade::Bad);
        assert_eq!(after([0].into_iter().chain(repeat_n(1200, 16))), Grade::Bad);
        assert_eq!(after((0..32).map(|heartbeat| heartbeat * 7 % 30)), Grade::Bad);
    }

    #[test]
    fn a_machine_that_has_mended_is_soon_forgiven() {
        assert_eq!(after([0].into_iter().chain(repeat_n(600, 32))), Grade::Bad);
        assert_eq!(after([0].into_iter().chain(repeat_n(600, 32)).chain(repeat_n(0, 32))), Grade::Good);
    }
}
