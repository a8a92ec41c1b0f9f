//! Repairs that begin while it is still unknown whether a silent machine will return.
//!
//! Its replica gets a *stand-in*, which is a newcomer like any other: it votes only once its copy is current. But the absent
//! replica is kept until it would have been given up anyway. If it returns by then it has its seat back, and is sent only
//! what has changed.

use std::borrow::Cow;

use wire::NodeId;

use super::{Planner, Timers};
use crate::fleet::{Service, StandIn};
use crate::health::Health;

impl Planner<'_> {
    /// A node whose daemon was told to stop is expected back, as in an upgrade.
    pub(super) fn member_to_stand_in_for(
        &self,
        timers: &Timers,
        service: &Service,
        health: &Health,
    ) -> Option<NodeId> {
        let is_expected_back = |node: &NodeId| {
            self.fleet.keeps_seats(*node)
                || self.fleet.nodes.get(node).is_some_and(|it| it.is_stopping)
                || timers.flaps(*node)
        };
        let is_missed =
            |node: &NodeId| service.placement.members.contains(node) && !health.is_vouched_for(*node);
        let member = health.absentees().find(|node| is_missed(node) && !is_expected_back(node))?;
        (service.stand_in.is_none() && !health.has_all_copies()).then_some(member)
    }

    /// Its lease may not have run out yet, and it looks empty. A copy that would go there waits.
    pub(super) fn note_absent(&mut self, node: NodeId) {
        self.loads.entry(node).and_modify(|load| load.is_absent = true);
    }

    /// Gives the seat back, or leaves it to the stand-in for good, once it is clear which.
    pub(super) fn review_stand_in(&mut self, timers: &Timers, service: &mut Cow<Service>, health: &Health) {
        let Some(StandIn { node, absent }) = service.stand_in else { return };
        let placement = &service.placement;
        let stays = timers.is_lost(service.id, absent)
            || !self.fleet.nodes.contains_key(&absent)
            || service.holders().any(|node| self.is_unwanted(service, node));
        if stays || !placement.members.contains(&node) || !placement.leaving.contains(&absent) {
            service.to_mut().stand_in = None;
        } else if health.has_returned(absent, placement.generation) {
            service.to_mut().stand_in = None;
            self.replace(service.to_mut(), node, absent);
        }
    }
}
