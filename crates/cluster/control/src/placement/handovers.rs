//! Planned handovers: off a node that is drained or in maintenance, and for balance.
//!
//! A new primary starts cold, and needs spare cores to work off what has gathered meanwhile. So a node takes part in
//! one handover at a time, and a drain copies nothing until its primaries have gone to backups that are there already.

use std::borrow::Cow;
use std::collections::BTreeSet;

use wire::NodeId;

use super::load::Load;
use super::{Planner, Timers};
use crate::fleet::Service;
use crate::health::Health;

pub struct Handovers<'a> {
    timers: &'a Timers,
    /// Both ends of those under way. One that is overdue holds up no other.
    engaged: BTreeSet<NodeId>,
    /// The nodes that have primaries yet to hand over.
    vacating: BTreeSet<NodeId>,
}

impl<'a> Handovers<'a> {
    pub fn new(timers: &'a Timers) -> Self {
        Self { timers, engaged: BTreeSet::new(), vacating: BTreeSet::new() }
    }

    /// Takes note of a service's handover, if one is under way. One to a newcomer begins only after its copy.
    pub fn count(&mut self, service: &Service, health: &Health) {
        let is_under_way = |heir: &NodeId| {
            !self.timers.is_handover_overdue(service.id)
                && (health.primary().is_none() || health.is_vouched_for(*heir))
        };
        if let Some(heir) = service.placement.hand_to.filter(is_under_way) {
            let source = self.timers.last_primary(service.id);
            self.engaged.extend(source.into_iter().chain([heir]));
            self.vacating.extend(source);
        }
    }

    /// Begins one, unless either end is taken up with another.
    pub fn begin(
        &mut self,
        planner: &mut Planner,
        service: &mut Cow<Service>,
        health: &Health,
        heir: NodeId,
    ) {
        let Some(primary) = health.primary() else { return };
        if self.engaged.contains(&primary) || self.engaged.contains(&heir) {
            return;
        }
        self.engaged.extend([primary, heir]);
        let counted = service.to_mut().placement.hand_to.replace(heir).unwrap_or(primary);
        for (node, sign) in [(counted, -1), (heir, 1)] {
            planner.loads.entry(node).and_modify(|load| load.count_primary(health.millicores(), sign));
        }
    }

    /// Has a primary leave a node that is drained, in maintenance or without a valid certificate, when its turn has come.
    pub fn vacate(&mut self, planner: &mut Planner, service: &mut Cow<Service>, health: &Health) {
        let (fleet, placement) = (planner.fleet, &service.placement);
        let Some(primary) = health.primary() else { return };
        let expired = fleet.nodes.get(&primary).filter(|it| it.has_expired);
        if expired.is_none() && !fleet.is_to_lead_nothing(primary) {
            return;
        }
        // A drain has another way: once a newcomer has taken the primary's seat, that tries each backup in turn.
        let is_only_way = !fleet.draining.contains(&primary);
        let may_change_heir = is_only_way && self.timers.is_handover_overdue(service.id);
        if placement.hand_to.is_some() && !may_change_heir || fleet.disk_hangs(primary) {
            return;
        }
        let (layout, millicores) = (planner.layout_in_use(service, health), health.millicores());
        let is_fit = |load: &&Load| {
            ![Some(primary), placement.hand_to].contains(&Some(load.id))
                && placement.members.contains(&load.id)
                && !(load.node.disk_hangs || load.node.is_stopping || fleet.maintained.contains_key(&load.id))
                && load.has(layout)
                && (fleet.is_to_lead_nothing(primary)
                    || !load.draining && expired.is_some_and(|it| load.node.outlasts(it)))
                && (is_only_way || !load.draining && load.has_cores_for(millicores))
        };
        let backups = health.copies().into_iter().filter_map(|node| planner.loads.get(&node));
        let rank = |it: &&Load| {
            (
                it.node.has_expired,
                it.draining,
                it.node.is_slow,
                it.cordoned,
                !it.stays_cool(millicores),
                it.primaries,
            )
        };
        if let Some(heir) = backups.filter(is_fit).min_by_key(rank).map(|load| load.id) {
            self.vacating.insert(primary);
            self.begin(planner, service, health, heir);
        }
    }

    /// Whether the copy that takes a service off a drained `member` should wait.
    pub fn come_before(&self, service: &Service, member: NodeId) -> bool {
        self.vacating.contains(&member) && !self.timers.is_handover_overdue(service.id)
    }
}
