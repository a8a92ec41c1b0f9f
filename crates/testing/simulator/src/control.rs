//! What the control plane does: it places the service, and the real `reconcile` sees each move through.

use std::time::{Duration, Instant};

use control::fleet::{Fleet, Node, Placement, Reports, Service};
use control::placement::{Timeouts, Timers, reconcile};
use control::versions::Versions;
use model::{MemberReport, NodeAddress, ProgramState, ReplicaRole};
use rand::Rng;
use rand::seq::IteratorRandom;
use records::{Record, RecordState};
use replica::{Holding, Input, Role};
use state::Moment;
use wire::{GatewayId, NodeId};

use crate::edge::address;
use crate::etcd::desired_by;
use crate::machine::{Happening, MACHINES, Machine};
use crate::world::World;
use crate::{Mix, Replicas};

pub const REVIEW_INTERVAL: Duration = Duration::from_millis(100);

/// What the controller keeps from one review to the next.
pub struct Controller {
    fleet: Fleet,
    timers: Timers,
    /// Stands for the beginning of the run. Only differences from it matter.
    zero: Instant,
}

impl Controller {
    pub fn new() -> Self {
        let node = |index| Node {
            rack: format!("r{index}"),
            address: address(index, 1),
            agent: address(index, 3),
            memory: 1 << 40,
            disk: None,
            cores: 1,
            cpu: Default::default(),
            hides_cpu: true,
            zmm_layout: None,
            versions: Versions::of_this_build(),
            unlisted_gateway: None,
            disk_hangs: false,
            disk_is_full: false,
            is_slow: false,
            is_stopping: false,
            expires: None,
            has_expired: false,
            kept: Default::default(),
        };
        let (nodes, zero) = ((0..MACHINES).map(|it| (Machine::name(it), node(it))).collect(), Instant::now());
        Self {
            fleet: Fleet { nodes, ..Fleet::default() },
            timers: Timers::new(Timeouts::default(), zero),
            zero,
        }
    }

    /// No node is blamed for a time in which nobody could have heard from it.
    pub fn lose_sight(&mut self, now: Moment) {
        self.timers = Timers::new(Timeouts::default(), self.zero + (now - Moment(0)));
    }

    pub fn undrain_all(&mut self) {
        self.fleet.draining.clear();
    }

    pub fn is_draining(&self, node: NodeId) -> bool {
        self.fleet.draining.contains(&node)
    }
}

/// As the service's record in etcd has it.
fn service_of(record: &Record) -> Service {
    Service {
        id: record.id,
        name: record.name,
        address: record.address,
        spec: Default::default(),
        reserve: 0,
        connect_to: Vec::new(),
        labels: Default::default(),
        archive: None,
        standby: None,
        former_standby: None,
        is_withdrawn: false,
        cpu: Default::default(),
        asked_cpu: None,
        started: true,
        no_room: None,
        stand_in: None,
        placement: Placement::of(record.placement.clone()).expect("it has three or five members"),
        intent: Default::default(),
        history: Default::default(),
    }
}

impl Machine {
    /// What its node tells etcd of its replica, as far as placement depends on it.
    fn report(&self) -> Option<control::health::Report> {
        let (process, status) = self.process.as_ref().zip(self.status())?;
        let member = |it: &replica::MemberStatus| MemberReport {
            node: it.node,
            voter: it.voter,
            current: it.current,
            copied_percent: it.copying.then_some(0),
        };
        let replica = model::Report {
            generation: status.generation,
            role: match status.role {
                Role::Waiting => ReplicaRole::Waiting,
                Role::Learner => ReplicaRole::Learner,
                Role::Backup => ReplicaRole::Backup,
                Role::Primary => ReplicaRole::Primary,
            },
            term: status.term,
            primary: status.primary,
            members: status.members.iter().map(member).collect(),
            program: if process.has_copy() {
                ProgramState::Running { restarts: 0 }
            } else {
                ProgramState::Starting
            },
            holding: status.holding.as_ref().map(Holding::to_string),
            handed_over: status.handed_over,
            forked: status.holding == Some(Holding::Forked),
            changing: status.is_changing,
            disk_error: self.disk.is_full.then(|| "the disk is full".into()),
            ..model::Report::default()
        };
        Some(control::health::Report { replica, ..Default::default() })
    }
}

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

    /// Outside the mix of repairs this moves a replica at once, also where `reconcile` would wait for a better moment.
    pub fn drain(&mut self, index: usize) {
        if self.options.mix == Mix::Repairs {
            return self.controller.fleet.draining = [self.machines[index].node].into();
        }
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

    /// Outside the mix of repairs, every node is cordoned and the operator insists on any preferred primary, so that
    /// a fault lasts until its repair. All that is left to `reconcile` there is to let go of replicas that have left.
    pub fn review_placement(&mut self, record: &Record) {
        let is_free = self.options.mix == Mix::Repairs;
        if !is_free && record.placement.leaving.is_empty() {
            return;
        }
        let in_touch = (0..MACHINES).filter(|it| self.is_in_touch(*it)).map(|it| &self.machines[it]);
        let reports =
            in_touch.map(|it| (it.node, Reports::from_iter(it.report().map(|it| (record.id, it))))).collect();
        let Controller { fleet, timers, zero } = &mut self.controller;
        (fleet.reports, fleet.services) = (reports, [(record.id, service_of(record))].into());
        for machine in &self.machines {
            let kept = machine.disk.kept.iter().map(|_| (record.id, 0)).collect();
            fleet.nodes.entry(machine.node).and_modify(|node| node.kept = kept);
        }
        if !is_free {
            fleet.cordoned = fleet.nodes.keys().copied().collect();
        }
        timers.observe(fleet, *zero + (self.now - Moment(0)));
        let Some(mut next) = reconcile(fleet, timers).pop().map(|it| it.record()) else { return };
        if !is_free {
            next.placement.preferred_primary = record.placement.preferred_primary;
        }
        let gist = |it: &Record| {
            (desired_by(it).members, it.placement.leaving.clone(), it.placement.preferred_primary)
        };
        if gist(&next) != gist(record) {
            self.summary.moves +=
                u64::from(next.placement.members.iter().any(|it| !record.placement.members.contains(it)));
            self.write(next);
        }
    }

    pub fn delete_replica(&mut self, index: usize, lives_on: bool) {
        self.trace(format_args!("n{index} deletes its replica"));
        self.end_process(index, 0);
        let machine = &mut self.machines[index];
        // It may be rolled back while it is kept.
        let kept =
            if machine.incarnation.is_multiple_of(3) { &machine.disk.backup } else { &machine.disk.contents };
        machine.disk.kept =
            kept.committed().filter(|_| lives_on && !self.controller.is_draining(machine.node));
        (machine.disk.contents, machine.marker) = Default::default();
        (machine.is_assigned, machine.was_wiped) = (false, machine.was_wiped && !lives_on);
        let copies = self.machines.iter().filter(|it| it.disk.contents.saved.meta.is_some()).count();
        self.oracle.require(
            !lives_on || copies + self.ruin.count >= 3,
            "a replica left fewer than three copies behind",
        );
    }
}
