//! How long ago a gateway made a message, at most and at least.
//!
//! The gateway, or a backup that relays, may have stood still with it for any time. But a stamp was made after
//! whatever its message shows that the gateway knew, and that ties the gateway's clock to ours. And it was made
//! before it came here, so the quickest of the last messages ties the clocks from the other side.

use std::time::Duration;

use state::{Journey, Moment};
use wire::traffic::Stamp;

/// Two clocks' rates differ by no more than one part in this many.
const DRIFT: u32 = 50;

#[derive(Default)]
pub(crate) struct GatewayClock {
    /// A stamp, and a moment of ours before which it was not made.
    tie: Option<(Stamp, Moment)>,
    /// The stamp that came soonest and when it did, in the period before this one and in this one. Earlier ones are
    /// forgotten, or a clock that has once stood still would make every later message look old.
    quickest: [Option<(Stamp, Moment)>; 2],
    period_ends: Moment,
}

impl GatewayClock {
    /// The earliest that `stamp` can have been made, given that this was after `known`.
    pub fn earliest(&mut self, stamp: Stamp, known: Moment) -> Moment {
        let by_tie = self.tie.and_then(|tie| convert(stamp, tie, at_least, at_most));
        by_tie.filter(|earliest| *earliest >= known).unwrap_or_else(|| self.tie.insert((stamp, known)).1)
    }

    /// The least time that a message has taken, which has come `now` with `stamp`.
    pub fn least_delay(&mut self, now: Moment, stamp: Stamp) -> Duration {
        if now >= self.period_ends {
            (self.quickest, self.period_ends) = ([self.quickest[1], None], now + Journey::STALE_AFTER);
        }
        let delay_by =
            |tie: Option<_>| now - tie.and_then(|it| convert(stamp, it, at_most, at_least)).unwrap_or(now);
        let [by_earlier, by_latest] = self.quickest.map(delay_by);
        if by_latest.is_zero() {
            self.quickest[1] = Some((stamp, now));
        }
        by_earlier.max(by_latest)
    }
}

/// Puts `stamp` on our clock by a tie of the same session. Time since the tie is scaled by `later`, and time before it
/// by `earlier`.
fn convert(
    stamp: Stamp,
    (tied, at): (Stamp, Moment),
    later: fn(Duration) -> Duration,
    earlier: fn(Duration) -> Duration,
) -> Option<Moment> {
    let (made, tied_at) = (Moment(stamp.nanos), Moment(tied.nanos));
    (tied.session == stamp.session).then(|| (at + later(made - tied_at)).earlier_by(earlier(tied_at - made)))
}

/// The shortest that a span on a gateway's clock can be on ours.
fn at_least(span: Duration) -> Duration {
    span - span / DRIFT
}

/// The longest that a span on a gateway's clock can be on ours.
pub(crate) fn at_most(span: Duration) -> Duration {
    span.saturating_add(span / DRIFT)
}
