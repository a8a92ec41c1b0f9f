//! When backups depose a primary whose link is bad. It could not hand over in time, since that takes the same link.
//!
//! Each backup judges by another backup's link, and an election takes a majority of them. So a fault on the
//! observer's side, or one that all machines share, moves nothing.

use std::collections::BTreeMap;

use model::{NodeId, ServiceId};
use state::Moment;

use crate::compat::protocol6::{self, Shortage, Slowdown};
use crate::link::{Grade, Quality};
use crate::settings::link::{LASTING_LOSS, LOSS_REMEMBERED_FOR, SETTLING_IN};
use crate::{Cause, Peer};

/// What a machine does to a replica's clients, or would do.
#[derive(Clone, Copy)]
pub(crate) struct Machine {
    pub link: Quality,
    /// Whether its link has just turned slow, and its clients feel that.
    pub is_choked: bool,
    /// Whether the word on its link is as new.
    pub is_just_heard: bool,
    pub cores: Option<Slowdown>,
    pub shortage: Shortage,
}

impl Machine {
    pub fn is_worse_than(self, other: Self) -> Option<Cause> {
        if self.link.loss == Grade::Bad {
            (other.link.loss == Grade::Good).then_some(Cause::Lossy)
        } else if !other.link.is_good() {
            None
        } else if self.link.delay == Grade::Bad || self.is_choked && other.is_just_heard {
            Some(Cause::Slow)
        } else {
            protocol6::is_much_slower(self.shortage, self.cores, other.cores?).then_some(Cause::Starved)
        }
    }
}

/// The services that are leaving a slow machine, or have just left one.
#[derive(Default)]
pub(crate) struct Evacuations {
    slow: BTreeMap<ServiceId, Evacuation>,
    lossy: BTreeMap<ServiceId, Losses>,
}

#[derive(Default)]
struct Losses {
    /// Since when they have been seen without a break, and on which node.
    since: Option<(NodeId, Moment)>,
    /// The node that was last suspected for them, and when.
    blamed: Option<(NodeId, Moment)>,
    seen: Moment,
}

struct Evacuation {
    from: NodeId,
    /// Since when the cause has been seen without a break, and when it last was.
    since: Option<Moment>,
    seen: Moment,
}

impl Evacuations {
    /// Gives the cause back if the primary should leave for it. A service that fills its machine's link or cores will
    /// fill the next one's too, and must not be chased around. So one that has brought its slowness along stays.
    pub fn review(
        &mut self,
        now: Moment,
        peer: Peer,
        cause: Option<Cause>,
        is_overloaded: bool,
    ) -> Option<Cause> {
        let (service, node) = peer;
        if cause != Some(Cause::Lossy) {
            self.lossy.entry(service).and_modify(|it| it.since = None);
        }
        if matches!(cause, None | Some(Cause::Lossy)) {
            self.slow.entry(service).and_modify(|it| it.since = None);
            return cause.filter(|_| self.is_loss_proven(now, peer, is_overloaded));
        }
        let evacuation =
            self.slow.entry(service).or_insert(Evacuation { from: node, since: None, seen: now });
        evacuation.seen = now;
        let has_lasted = now >= *evacuation.since.get_or_insert(now) + protocol6::LASTING;
        cause.filter(|cause| evacuation.from == node && (has_lasted || *cause == Cause::Slow))
    }

    /// In an overloaded fleet all links lose packets, and one of two is often the better for a moment. That is likely
    /// if this machine is overloaded too, or if the service has just left another machine for the same.
    fn is_loss_proven(&mut self, now: Moment, (service, node): Peer, is_overloaded: bool) -> bool {
        let losses = self.lossy.entry(service).or_default();
        losses.since.take_if(|(on, _)| *on != node);
        losses.seen = now;
        let since = losses.since.get_or_insert((node, now)).1;
        let is_proven = match losses.blamed.filter(|(_, at)| now < *at + LOSS_REMEMBERED_FOR) {
            Some((blamed, at)) if blamed == node && at >= since => true,
            Some((blamed, _)) if blamed != node => now >= since + LASTING_LOSS,
            _ => !is_overloaded || now >= since + LASTING_LOSS,
        };
        losses.blamed = if is_proven { Some((node, now)) } else { losses.blamed };
        is_proven
    }

    pub fn forget_old(&mut self, now: Moment) {
        self.lossy.retain(|_, losses| now < losses.seen + LOSS_REMEMBERED_FOR);
        self.slow.retain(|_, evacuation| now < evacuation.seen + SETTLING_IN);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn loss_that_follows_a_service_to_its_next_machine_must_last() {
        let mut evacuations = Evacuations::default();
        let mut is_blamed = |millis, node: &str, cause| {
            let now = Moment(0) + Duration::from_millis(millis);
            evacuations.forget_old(now);
            evacuations.review(now, (ServiceId(1), node.parse().unwrap()), cause, false).is_some()
        };
        let lossy = Some(Cause::Lossy);
        assert!(is_blamed(0, "n1", lossy) && is_blamed(40, "n1", lossy));
        assert!(
            !is_blamed(2000, "n2", lossy) && !is_blamed(2500, "n2", None) && !is_blamed(3100, "n2", lossy)
        );
        assert!(is_blamed(4100, "n2", lossy) && is_blamed(4140, "n2", lossy));
        assert!(is_blamed(15_000, "n1", lossy));
    }
}
