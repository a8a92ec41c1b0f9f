//! What the control plane does: it places the service, and deletes a replica that has left by the controller's rule.

use std::time::Duration;

use model::NodeAddress;
use rand::Rng;
use rand::seq::IteratorRandom;
use records::RecordState;
use replica::Input;
use wire::{GatewayId, NodeId};

use crate::edge::address;
use crate::machine::{Happening, MACHINES};
use crate::world::World;
use crate::{Mix, Replicas};

pub const REVIEW_INTERVAL: Duration = Duration::from_millis(100);

impl World {
    pub fn members(&self) -> Vec<usize> {
        self.desired.members.iter().filter_map(|node| self.index_of(*node)).collect()
    }

    pub fn place(&mut self, members: Vec<NodeId>, preferred_primary: Option<NodeId>) {
        let Some(record) = self.changeable().filter(|it| it.state() == RecordState::Live) else { return };
        let confirms =
            |it: &usize| self.is_in_touch(*it) && self.records_of(*it).get(record.id) == Some(&record);
        let holders = record.placement.nodes().filter_map(|it| self.index_of(it.node));
        if self.etcd_has_forgotten && holders.filter(confirms).count() < self.majority() {
            return;
        }
        let mut next = record.next(RecordState::Live);
        next.placement.leaving =
            record.placement.nodes().filter(|it| !members.contains(&it.node)).copied().collect();
        (next.placement.members, next.placement.preferred_primary) =
            (self.addresses(members), preferred_primary);
        self.write(next);
    }

    pub fn addresses(&self, nodes: impl IntoIterator<Item = NodeId>) -> Vec<NodeAddress> {
        nodes
            .into_iter()
            .filter_map(|node| Some(NodeAddress { node, address: address(self.index_of(node)?, 1) }))
            .collect()
    }

    pub fn set_forgotten_gateways(&mut self, host: usize, forgotten: Vec<GatewayId>) {
        if std::mem::replace(&mut self.machines[host].forgotten_gateways, forgotten.clone()) != forgotten {
            self.in_each_group(|it| {
                it.happen(host, Happening::Input(Input::ForgottenGateways(forgotten.clone())))
            });
        }
    }

    pub fn drain(&mut self, index: usize) {
        if self.options.replicas == Replicas::Changing && (self.size() == MACHINES || self.random.random()) {
            return self.resize(index);
        }
        let (source, mut members) = (self.machines[index].node, self.desired.members.clone());
        let is_free =
            |other: &usize| !members.contains(&self.machines[*other].node) && !self.gone.contains(other);
        let Some(spare) = (0..MACHINES).filter(is_free).choose(&mut self.random) else { return };
        // A node that is used again has an empty disk, where an old membership expects a voter's.
        let returning = self.last_drained.filter(|it| self.options.mix != Mix::Usual && is_free(it));
        let target = self.machines[returning.unwrap_or(spare)].node;
        self.last_drained = Some(index);
        members.iter_mut().filter(|node| **node == source).for_each(|node| *node = target);
        let preferred = self.desired.preferred_primary.map(|node| if node == source { target } else { node });
        self.place(members, preferred);
    }

    /// As `reconcile` in the controller: lets go of replicas that have left.
    pub fn review_placement(&mut self) {
        let Some(status) = self.primary().and_then(|index| self.machines[index].status()) else { return };
        let has_moved = |index: usize| {
            let machine = &self.machines[index];
            status.members.iter().any(|it| it.node == machine.node && it.voter && it.current)
                && machine
                    .status()
                    .is_some_and(|own| own.generation >= self.desired.generation && own.term == status.term)
        };
        let is_fed = |node: &NodeId| status.members.iter().any(|member| member.node == *node);
        if !status.is_changing
            && self.members().into_iter().all(has_moved)
            && !self.leaving.iter().all(is_fed)
        {
            let mut next = self.etcd.record.as_ref().expect("it is under review").next(RecordState::Live);
            next.placement.leaving.retain(|it| is_fed(&it.node));
            self.write(next);
        }
    }

    pub fn delete_replica(&mut self, index: usize, lives_on: bool) {
        self.trace(format_args!("n{index} deletes its replica"));
        self.end_process(index, 0);
        let machine = &mut self.machines[index];
        (machine.disk.contents, machine.marker) = Default::default();
        (machine.is_assigned, machine.was_wiped) = (false, machine.was_wiped && !lives_on);
        let copies = self.machines.iter().filter(|it| it.disk.contents.saved.meta.is_some()).count();
        self.oracle.require(
            !lives_on || copies + self.ruin.count >= 3,
            "a replica left fewer than three copies behind",
        );
    }
}
