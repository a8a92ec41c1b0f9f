//! A leader that can't start the program stays a while without it, for a replica that only a leader can help.
//!
//! One that has rebooted has no vote until it is fed and seated. It may be the only one that can run the program, and
//! a leader that steps down at once would never get that far.

use state::Moment;

use super::Primary;
use super::feed::Feed;
use crate::Action;
use crate::local::Local;

impl Primary {
    /// With no epoch of its own, it can go back to where it was before its promotion.
    pub fn could_be_caretaker(&self, local: &Local) -> bool {
        self.running && !self.has_epochs() && self.is_needed_by_a_replica(local)
    }

    pub fn become_caretaker(&mut self, local: &mut Local, until: Moment) {
        (self.running, self.caretaker_until) = (false, Some(until));
        local.actions.push_back(Action::Demote);
    }

    pub fn is_caretaker(&self) -> bool {
        self.caretaker_until.is_some()
    }

    pub fn is_done_as_caretaker(&self, now: Moment, local: &mut Local) -> bool {
        self.caretaker_until
            .is_some_and(|until| local.is_due(now, until) || !self.is_needed_by_a_replica(local))
    }

    fn is_needed_by_a_replica(&self, local: &Local) -> bool {
        let seated_at = local.log().membership_index();
        let could_stand = |feed: &Feed| feed.is_voter(local) && feed.is_current() && feed.stored >= seated_at;
        let is_waiting = |feed: &Feed| feed.reachable && local.wants(feed.node) && !could_stand(feed);
        // One that never catches up must not keep another from its turn.
        (local.membership().is_joint() || self.feeds.iter().any(is_waiting)) && !self.has_equal(local)
    }
}
