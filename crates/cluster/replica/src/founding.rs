//! Starting a group on request: the service's first, or a new one from the best copy that is left.

use state::Moment;
use wire::traffic::LONGEST_LEASE;
use wire::{NodeId, Term};

use crate::entry::Timeline;
use crate::membership::{Member, Membership};
use crate::{Refusal, Replica, ReplicaId};

/// The founder waits to hear from a majority of the members-to-be.
#[derive(Clone, Copy)]
pub(crate) enum Founding {
    Creation,
    /// The time of day keeps this timeline above any that the founder hasn't heard of.
    Recovery {
        at_least: Timeline,
    },
}

impl Founding {
    pub fn is_recovery(self) -> bool {
        matches!(self, Self::Recovery { .. })
    }
}

impl Replica {
    /// Starts the service's group, on the desired members. Call it once ever, on one of them.
    pub fn create(&mut self, now: Moment) -> Result<(), Refusal> {
        if self.local.term() != Term::default() {
            return Err(Refusal::Exists);
        } else if !self.local.wants(self.local.config.node) {
            return Err(Refusal::TooFewNodes);
        }
        self.found(now, Founding::Creation)
    }

    /// Forces a new group from this copy, accepting that answers may be forgotten.
    pub fn recover(&mut self, now: Moment, unix_seconds: u64) -> Result<(), Refusal> {
        let is_better = |node: &NodeId| {
            self.state_of(now, *node).is_some_and(|(_, other)| other.whole && other.last > self.last())
        };
        if !self.is_leaderless(now) {
            return Err(Refusal::NotHolding);
        } else if let Some(node) = self.peers().into_iter().find(is_better) {
            return Err(Refusal::BetterCopy(node));
        } else if self.local.spoiled {
            return Err(Refusal::NotWhole);
        }
        let at_least = Timeline::of_time(unix_seconds);
        self.found(now, Founding::Recovery { at_least })
    }

    fn found(&mut self, now: Moment, founding: Founding) -> Result<(), Refusal> {
        if self.founders().len() < 2 {
            return Err(Refusal::TooFewNodes);
        }
        (self.founding, self.regroup.next_hello, self.stirred) = (Some(founding), Some(now), true);
        Ok(())
    }

    /// This node, and as many of the wanted ones as make a group of the wanted size.
    fn founders(&self) -> Vec<NodeId> {
        let mut wanted = self.local.other_nodes();
        wanted.retain(|node| self.local.wants(*node));
        let size = wanted.len() + usize::from(self.local.wants(self.local.config.node));
        [self.local.config.node].into_iter().chain(wanted).take(size.min(Membership::MAX_VOTERS)).collect()
    }

    pub(crate) fn advance_founding(&mut self, now: Moment) {
        let Some(founding) = self.founding else { return };
        let nodes = self.founders();
        let present: Vec<_> = nodes.iter().filter_map(|node| self.state_of(now, *node)).collect();
        let latest = present.iter().map(|(_, peer_state)| peer_state.term).max().unwrap_or_default();
        let (timeline, overtaken) = match founding {
            Founding::Creation => (Timeline(0), latest != Term::default()),
            Founding::Recovery { at_least } => {
                let has_primary = self.trusted(now).is_some_and(|following| following.confirmed)
                    || self.primary.as_ref().is_some_and(|primary| !primary.is_isolated());
                (at_least.max(Timeline(Timeline::of(latest).0 + 1)), has_primary || self.local.spoiled)
            }
        };
        let seat = |(seat, node): (usize, &NodeId)| Member {
            node: *node,
            id: self.state_of(now, *node).map_or(ReplicaId::vacant(seat), |(id, _)| id),
        };
        let generation =
            self.local.placement().map_or(self.local.membership().generation, |desired| desired.generation);
        let membership = Membership {
            voters: nodes.iter().enumerate().map(seat).collect(),
            outgoing: Vec::new(),
            generation,
        };
        if overtaken {
            self.founding = None;
        } else if 2 * present.len() > nodes.len() && membership.is_valid() {
            self.founding = None;
            self.abort_copy();
            self.local.consensus.pledge(timeline.first_term(), self.local.config.id);
            self.shed_old_roles();
            if founding.is_recovery() {
                self.local.note_leases(now, LONGEST_LEASE);
            }
            self.local.timeline = timeline;
            self.local.consensus.seize();
            self.lead(now, &membership, None);
        }
    }
}
