//! What the control plane does: it places the service, and deletes a replica that has left by the controller's rule.

use std::time::Duration;

use rand::seq::IteratorRandom;
use replica::{Desired, Holding, Input};
use wire::{GatewayId, NodeId};

use crate::Mix;
use crate::machine::{Happening, MACHINES};
use crate::network::HOSTS;
use crate::world::{Event, World};

pub const REVIEW_INTERVAL: Duration = Duration::from_millis(100);

impl World {
    pub fn members(&self) -> Vec<usize> {
        self.desired.members.iter().filter_map(|node| self.index_of(*node)).collect()
    }

    fn is_holder(&self, index: usize) -> bool {
        let node = &self.machines[index].node;
        self.desired.members.contains(node) || self.leaving.contains(node)
    }

    pub fn place(&mut self, members: Vec<NodeId>, preferred_primary: Option<NodeId>) {
        if !self.etcd_is_down {
            self.leaving.extend(&self.desired.members);
            self.leaving.retain(|node| !members.contains(node));
            self.desired = Desired { generation: self.desired.generation + 1, members, preferred_primary };
            self.spread_placement();
        }
    }

    pub fn spread_placement(&mut self) {
        for host in 0..HOSTS {
            let delay = self.up_to(Duration::from_millis(100));
            self.after(delay, Event::Placement(host));
        }
    }

    pub fn learn_placement(&mut self, host: usize) {
        if self.etcd_is_down {
            return;
        }
        if let Some(gateway) = host.checked_sub(MACHINES) {
            return self.set_table(gateway, (0..MACHINES).filter(|index| self.is_holder(*index)).collect());
        }
        if !self.machines[host].is_on {
            return;
        }
        let gateways = Vec::from_iter(self.edges.iter().filter(|edge| edge.is_listed).map(|edge| edge.id));
        self.known_gateways.extend(&gateways);
        let forgotten =
            Vec::from_iter(self.known_gateways.iter().copied().filter(|it| !gateways.contains(it)));
        if std::mem::replace(&mut self.machines[host].gateways, gateways.clone()) != gateways {
            self.happen(host, Happening::Input(Input::Gateways(gateways)));
        }
        self.set_forgotten_gateways(host, forgotten);
        self.machines[host].desired = Some(self.desired.clone());
        match (self.is_holder(host), self.machines[host].is_assigned) {
            (false, true) => self.delete_replica(host),
            (true, false) => self.spawn(host),
            _ => self.happen(host, Happening::Input(Input::Desired(self.desired.clone()))),
        }
    }

    pub fn set_forgotten_gateways(&mut self, host: usize, forgotten: Vec<GatewayId>) {
        if std::mem::replace(&mut self.machines[host].forgotten_gateways, forgotten.clone()) != forgotten {
            self.happen(host, Happening::Input(Input::ForgottenGateways(forgotten)));
        }
    }

    pub fn drain(&mut self, index: usize) {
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

    /// As `reconcile` in the controller: finds machines for a recovery, and lets go of replicas that have left.
    pub fn review_placement(&mut self) {
        self.after(REVIEW_INTERVAL, Event::Review);
        let mut statuses = self.machines.iter().filter_map(|machine| machine.status());
        if statuses.any(|status| status.holding == Some(Holding::Recovering)) {
            let lost = Vec::from_iter(self.members().into_iter().filter(|it| self.gone.contains(it)));
            lost.into_iter().for_each(|member| self.drain(member));
        }
        let Some(status) = self.primary().and_then(|index| self.machines[index].status()) else { return };
        let has_moved = |index: usize| {
            let machine = &self.machines[index];
            status.members.iter().any(|it| it.node == machine.node && it.voter && it.current)
                && machine
                    .status()
                    .is_some_and(|own| own.generation >= self.desired.generation && own.term == status.term)
        };
        let is_fed = |node: &NodeId| status.members.iter().any(|member| member.node == *node);
        if !self.etcd_is_down
            && !status.is_changing
            && self.members().into_iter().all(has_moved)
            && !self.leaving.iter().all(is_fed)
        {
            self.leaving.retain(is_fed);
            self.place(self.desired.members.clone(), self.desired.preferred_primary);
        }
    }

    fn delete_replica(&mut self, index: usize) {
        self.trace(format_args!("n{index} deletes its replica"));
        self.end_process(index, 0);
        let machine = &mut self.machines[index];
        (machine.disk.contents, machine.marker) = Default::default();
        (machine.is_assigned, machine.was_wiped) = (false, false);
        let copies = self.machines.iter().filter(|it| it.disk.contents.saved.meta.is_some()).count();
        self.oracle.require(copies + self.ruin.count >= 3, "a replica left fewer than three copies behind");
    }
}
