//! Evening out the replicas by the moves that cost least: those back to a node that has kept its copy.
//!
//! A service moves back only where balance would move one anyway, so none goes to and fro.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::BTreeMap;

use wire::{NodeId, ServiceId};

use super::{DRAINS, Outcome, Pass};
use crate::fleet::Service;
use crate::health::Health;

impl Pass<'_> {
    /// Takes those that it has moved off the list.
    pub(super) fn move_back(&mut self, at_rest: &mut Vec<&mut (Cow<Service>, Health)>) {
        let mut keepers = BTreeMap::<ServiceId, Vec<NodeId>>::new();
        let loads = self.planner.loads.values().filter(|it| it.is_open() && !it.is_doubted);
        for load in loads.filter(|it| self.timers.has_settled(it.id)) {
            load.node.kept.keys().for_each(|service| keepers.entry(*service).or_default().push(load.id));
        }
        if keepers.is_empty() {
            return;
        }
        // The largest save the most, and there may not be room for all.
        at_rest.reverse();
        at_rest.retain_mut(|(service, health)| {
            let mut keepers = keepers.get(&service.id).into_iter().flatten();
            !keepers.any(|keeper| self.try_move_back(service, health, *keeper))
        });
        at_rest.reverse();
    }

    /// Says whether it has moved, or should wait to.
    fn try_move_back(&mut self, service: &mut Cow<Service>, health: &Health, keeper: NodeId) -> bool {
        let (fleet, members, loads) = (self.planner.fleet, service.placement.members, &self.planner.loads);
        let spread_without =
            |member| fleet.spread_of(members.into_iter().map(|it| if it == member { keeper } else { it }));
        let gains = |member: &NodeId| {
            let evens_out = loads.get(member).is_some_and(|it| it.replicas >= loads[&keeper].replicas + 2);
            let (before, after) = (fleet.spread_of(members), spread_without(*member));
            after > before || after == before && evens_out
        };
        let giver = members.into_iter().filter(gains).max_by_key(|member| {
            let replicas = loads.get(member).map(|load| load.replicas);
            (spread_without(*member), replicas, Reverse(health.primary() == Some(*member)))
        });
        let Some(giver) = giver else { return false };
        let outcome = self.try_move(service, giver, DRAINS, |load| load.id == keeper);
        if outcome == Outcome::Busy {
            self.awaiting_returns.insert(keeper);
        }
        outcome != Outcome::Nowhere
    }
}
