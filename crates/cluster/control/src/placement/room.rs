//! Making room for a replica that has nowhere to go.
//!
//! Replicas are placed one at a time, so a fleet's last free places may all be on nodes that already hold the
//! service which needs one. Another service's replica can go there, and leave a place that will do.

use wire::{NodeId, ServiceId};

use super::load::Load;
use super::{Need, Planner, others};
use crate::fleet::Service;

/// A move that is only for the sake of another.
pub struct EnablingMove {
    pub service: ServiceId,
    pub from: NodeId,
    pub to: NodeId,
}

impl Planner<'_> {
    /// Finds one of the `movable` services that can leave enough room behind, and lose no rack by it.
    pub(super) fn make_room<'s>(
        &self,
        need: Need,
        movable: impl Iterator<Item = &'s Service>,
    ) -> Option<EnablingMove> {
        // In a fleet that is simply full, this spares the search.
        let most_room = self.loads.values().filter(|load| load.is_open()).map(Load::room).max()?;
        let enabling_move = |other: &Service, from: NodeId| {
            let beside = others(&other.placement, from);
            let moving = self.need(other, &beside, from);
            if moving.demand.memory > most_room
                || !self.loads.get(&from)?.fits_without(moving.demand.memory, need)
            {
                return None;
            }
            let spread_with = |node| self.fleet.spread_of(beside.iter().copied().chain([node]));
            let to =
                self.choose(moving, |load| !load.is_doubted && spread_with(load.id) >= spread_with(from))?;
            Some(EnablingMove { service: other.id, from, to })
        };
        let mut movable = movable.filter(|other| other.id != need.service);
        movable
            .find_map(|other| other.placement.members.into_iter().find_map(|from| enabling_move(other, from)))
    }
}
