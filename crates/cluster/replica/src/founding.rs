//! Starting a service's group: from nothing, or from the image of another group.

use std::time::Duration;

use state::Moment;
use wire::{NodeId, Term};

use crate::membership::{Member, Membership};
use crate::part::Part;
use crate::{Refusal, Replica, ReplicaId};

/// A replica that runs has answered a hello by then.
const ANSWER: Duration = Duration::from_secs(1);

/// The founder waits to hear from a majority of the members-to-be.
#[derive(Clone, Copy)]
pub(crate) struct Founding {
    /// Until then it waits for all of them. With a vacant seat it would need both others.
    goes_without_one: Moment,
}

impl Replica {
    /// Starts the group on the desired members, from this replica's image: an empty one, or one with the
    /// [mark of an import](crate::Mark::of_import). Only one member may be told to, and only while the service is pending.
    pub fn create(&mut self, now: Moment) -> Result<(), Refusal> {
        let local = &self.local;
        if local.term() > self.last().term || local.membership().members().any(|seat| !seat.id.is_vacant()) {
            return Err(Refusal::Exists);
        } else if !local.wants(local.config.node) || self.founders().len() < 2 {
            return Err(Refusal::TooFewNodes);
        }
        self.part = Part::Founding(Founding { goes_without_one: now + ANSWER });
        (self.regroup.next_hello, self.stirred) = (Some(now), true);
        Ok(())
    }

    fn founders(&self) -> Vec<NodeId> {
        let others = self.local.other_nodes().into_iter().filter(|node| self.local.wants(*node));
        [self.local.config.node].into_iter().chain(others).take(Membership::MAX_VOTERS).collect()
    }

    pub(crate) fn advance_founding(&mut self, now: Moment) {
        let Part::Founding(Founding { goes_without_one }) = self.part else { return };
        let (nodes, before) = (self.founders(), self.local.log().base().term);
        let present: Vec<_> = nodes.iter().filter_map(|node| self.state_of(now, *node)).collect();
        if present.iter().any(|(_, its)| its.term > before) {
            return self.part = Part::Seeking;
        } else if present.len() < nodes.len() && !self.local.is_due(now, goes_without_one) {
            return;
        }
        let membership = self.first_membership(now, &nodes);
        if 2 * present.len() > nodes.len() && membership.is_valid() {
            self.local.consensus.pledge(Term(before.0 + 1), self.local.config.id);
            self.local.consensus.seize();
            self.lead(now, &membership, None);
        }
    }

    fn first_membership(&self, now: Moment, nodes: &[NodeId]) -> Membership {
        let seat = |(seat, node): (usize, &NodeId)| Member {
            node: *node,
            id: self.state_of(now, *node).map_or(ReplicaId::vacant(seat), |(id, _)| id),
        };
        Membership {
            voters: nodes.iter().enumerate().map(seat).collect(),
            generation: self.local.placement().map_or(0, |desired| desired.generation),
            gateways: self.local.spare_witnesses.clone(),
            ..Membership::default()
        }
    }
}
