//! Every deadline of a primary, by name.
//!
//! Each is read from the state that it belongs to, so none can be left set or be forgotten. A deadline only wakes the
//! host: the next turn does whatever is due by then, whichever timer has brought it.

use state::Moment;

use crate::grace::Grace;
use crate::{Life, Primary, Sandbox};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timer {
    /// The budget wants a cut, or input.
    Pacing,
    /// Input waits: for the gateways' replay, for the program, or for the answers to TCP's probes.
    Ingress,
    /// The epoch that [follows the last output](crate::follow_up).
    FollowUp,
    /// A quiet service gets an epoch for the [scrub](crate::scrub).
    Scrub,
    /// The program has exited, and starts again.
    Restart,
    /// A stop counts down the program's grace period, or a removal its wait for clients.
    Grace,
    /// A check, or a look at the program's clients.
    Health,
    /// A window of [clients' waits](crate::Felt) ends, in which some request may still be waiting.
    Waits,
    /// Keep-alives for the [connections of an import](crate::orphans).
    Orphans,
}

impl Timer {
    pub const ALL: [Self; 9] = [
        Self::Pacing,
        Self::Ingress,
        Self::FollowUp,
        Self::Scrub,
        Self::Restart,
        Self::Grace,
        Self::Health,
        Self::Waits,
        Self::Orphans,
    ];
}

impl<S: Sandbox> Primary<S> {
    #[inline]
    pub fn deadline(&self, timer: Timer) -> Option<Moment> {
        // A service that holds must get no pile of epochs for a follow-up or the scrub, which would stop its program.
        let is_quiet = self.uncommitted.is_empty();
        match timer {
            // While the threads stop for a cut, it is the sandbox that says when.
            Timer::Pacing if self.plan.cuts && !self.sandbox.is_preparing_cut() => Some(self.planned_at),
            Timer::Pacing => self.plan.review_at,
            Timer::Ingress if self.ingress.is_idle() => None,
            Timer::Ingress => self.ingress.deadline(self.planned_at),
            Timer::FollowUp if is_quiet && !self.wants_follow_up && self.life().is_reported_running() => {
                self.follow_up.due()
            }
            Timer::Scrub if is_quiet && !self.ledger.changed => {
                Some(self.scrub.due(self.sandbox.scrub_cost()?))
            }
            Timer::Orphans if is_quiet && !self.ledger.changed => self.ledger.orphans.due(),
            Timer::FollowUp | Timer::Scrub | Timer::Orphans => None,
            Timer::Restart => match *self.life() {
                Life::AwaitingRestart { at, .. } => Some(at),
                _ => None,
            },
            // No turn looks at a stop meanwhile, so this would stay in the past.
            Timer::Grace if self.ingress.awaits_replay() => None,
            Timer::Grace => match self.life() {
                Life::Closing { farewell, .. } => Some(farewell.next_look()),
                Life::Stopped(stop) if !stop.saved.intent.is_removal => None,
                Life::Stopping(stop) | Life::Stopped(stop) if stop.setup.is_some() => {
                    stop.grace.as_ref().map(Grace::next_look)
                }
                _ => None,
            },
            Timer::Waits => self.waits.deadline(),
            Timer::Health => {
                self.ledger.health.deadline().filter(|_| self.sandbox.has_program() && !self.is_paused)
            }
        }
    }

    pub(crate) fn has_expired(&self, timer: Timer, now: Moment) -> bool {
        self.deadline(timer).is_some_and(|at| at <= now)
    }

    pub(crate) fn next_deadline(&self) -> Option<Moment> {
        Timer::ALL.into_iter().filter_map(|timer| self.deadline(timer)).min()
    }
}
