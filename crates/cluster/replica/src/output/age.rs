//! How long ago a gateway made a message, at most.
//!
//! The gateway, or a backup that relays, may have stood still with it for any time. But a stamp was made after
//! whatever its message shows that the gateway knew, and that ties the gateway's clock to ours.

use std::time::Duration;

use state::Moment;
use wire::traffic::Stamp;

/// Two clocks' rates differ by no more than one part in this many.
const DRIFT: u32 = 50;

#[derive(Default)]
pub(super) struct GatewayClock {
    /// A stamp, and a moment of ours before which it was not made.
    tie: Option<(Stamp, Moment)>,
}

impl GatewayClock {
    /// The earliest that `stamp` can have been made, given that this was after `known`.
    pub fn earliest(&mut self, stamp: Stamp, known: Moment) -> Moment {
        let by_tie = self.tie.filter(|(tied, _)| tied.session == stamp.session).map(|(tied, at)| {
            let (later, earlier) =
                (Moment(stamp.nanos) - Moment(tied.nanos), Moment(tied.nanos) - Moment(stamp.nanos));
            Moment(
                (at + (later - later / DRIFT) - Moment(0)).saturating_sub(at_most(earlier)).as_nanos() as u64
            )
        });
        by_tie.filter(|earliest| *earliest >= known).unwrap_or_else(|| self.tie.insert((stamp, known)).1)
    }
}

/// The longest that a span on a gateway's clock can be on ours.
pub(super) fn at_most(span: Duration) -> Duration {
    span.saturating_add(span / DRIFT)
}
