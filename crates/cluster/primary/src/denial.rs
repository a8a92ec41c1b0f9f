//! Time in which the program wanted a core and had none. That is ours, and counts for no verdict, check or grace.
//!
//! The host's scheduler tells of a wait only once it is over. So it is owed to the program, and made up for afterwards.

use std::time::Duration;

use state::Moment;

use crate::{Contention, Primary, Sandbox};

/// Under its own `--cpus`, a program has at most so many times as long for a verdict. One that spins is found in the end.
const MOST_STRETCH_BY_LIMIT: u32 = 3;
/// What was denied longer ago says nothing of the present.
const MOST_OWED: Duration = Duration::from_secs(10);
const BETWEEN_READINGS: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Owed(Duration);

impl Owed {
    pub fn add(&mut self, denied: Duration) {
        self.0 = (self.0 + denied).min(MOST_OWED);
    }

    pub fn amount(self) -> Duration {
        self.0
    }

    /// What counts of the time that has `passed`.
    pub fn deduct_from(&mut self, passed: Duration) -> Duration {
        let excused = passed.min(self.0);
        self.0 -= excused;
        passed - excused
    }
}

impl<S: Sandbox> Primary<S> {
    /// Whether the host is to call [`Self::note_contention`] in this turn, though no window is over.
    pub fn wants_contention(&self, now: Moment) -> bool {
        now >= self.contention_at + BETWEEN_READINGS
            && (self.ledger.health.deadline().is_some() || self.life().stop().is_some())
    }

    /// `contention` is since the last call.
    pub fn note_contention(&mut self, now: Moment, contention: Contention) {
        self.contention_at = now;
        let denied = contention.denied();
        if contention.is_at_own_limit() {
            let most = contention.span - contention.span / MOST_STRETCH_BY_LIMIT;
            return self.ledger.health.note_denied(denied.min(most), false);
        }
        self.ledger.health.note_denied(denied, denied >= contention.span.mul_f64(0.75) && !denied.is_zero());
        // A grace allows for the program's own limit by its CPU time.
        if let Some(grace) = self.ledger.life.stop_mut().and_then(|stop| stop.grace.as_mut()) {
            grace.owed.add(denied);
        }
    }
}
