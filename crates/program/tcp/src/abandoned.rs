//! Requests that a gateway has kept while the service went on without them.
//!
//! Their peer may have given up unheard, and have had a newer request confirmed, which the old one would now undo.
//! So such bytes wait until their peer has answered a probe, and their gateway brings them again. After an outage
//! for everybody nothing can have overtaken them, and a crowd is spared that round trip.

use std::time::Duration;

use state::Moment;

/// All gateways find a primary within this time of the first.
const TIME_TO_RETURN: Duration = Duration::from_secs(1);
/// No peer gives up sooner, and a gateway dates a packet better than this.
const LEAST_PATIENCE: Duration = Duration::from_millis(100);

/// When packets have come without delay. They come in runs, with no gap as long as [`TIME_TO_RETURN`].
#[derive(Clone, Copy, Default)]
pub(crate) struct Traffic {
    earlier_run_ended: Moment,
    run_began: Moment,
    latest: Moment,
}

impl Traffic {
    pub fn until(latest: Moment) -> Self {
        Self { earlier_run_ended: latest, run_began: latest, latest }
    }

    pub fn note(&mut self, now: Moment) {
        if now >= self.latest + TIME_TO_RETURN {
            (self.earlier_run_ended, self.run_began) = (self.latest, now);
        }
        self.latest = now;
    }

    /// Whether a newer request may have come since a peer fell silent. A run that has just begun may end an outage.
    pub fn has_gone_on(&self, now: Moment, silent_since: Moment) -> bool {
        let is_new_run = now < self.run_began + TIME_TO_RETURN;
        (if is_new_run { self.earlier_run_ended } else { self.latest }) >= silent_since + LEAST_PATIENCE
    }
}
