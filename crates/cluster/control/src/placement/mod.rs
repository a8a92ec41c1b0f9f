//! Which nodes should hold each service. Pure functions of a [`Fleet`]: no I/O, and no clock.
//!
//! [`Planner`] places new services and vets drains; [`reconcile()`] decides what should move.

mod choice;
mod countdowns;
mod handovers;
mod headroom;
mod layout;
mod load;
mod maintenance;
mod reconcile;
mod resizing;
mod room;
mod stand_ins;
mod stragglers;
#[cfg(test)]
mod tests;
mod timers;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt;

use bytesize::ByteSize;
use indexmap::IndexMap;
use model::Replicas;
use model::bounds::MOST_FIGURE;
use rustc_hash::FxBuildHasher;
use state::StateVersion;
use wire::{NodeId, ServiceId, ServiceName};

use crate::fleet::{CpuFeatures, FEWEST_COPIES, Fleet, Members, Node, Placement, Service};
use crate::health::Health;
use crate::sites::Size;
pub use countdowns::TIME_TO_KILL;
pub use headroom::Headroom;
pub use load::REPLICA_OVERHEAD;
use load::{Demand, Load};
pub use maintenance::{check_maintenance, review_maintenance};
pub use reconcile::{MOST_CHANGES, reconcile};
pub use stragglers::stragglers;
pub use timers::{Timeouts, Timers};

/// On one node. Their reports are one value in etcd, and so many fit there.
pub const MOST_REPLICAS: usize = 1000;

/// Why something can't be placed.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Refusal {
    #[error(
        "there is no room for {count} replicas of {1} each ({2}): add or undrain nodes, or lower --reserve", count = .0.in_words()
    )]
    NoRoom(Replicas, ByteSize, Obstacles),
    #[error("the other racks could no longer take over if rack {0} were lost: add nodes, or lower --reserve")]
    NoSpareRack(String),
    #[error(
        "the replica of {0} has nowhere to go ({1}): add or undrain a node first, or use `understudy maintain` for a short absence"
    )]
    NowhereToGo(ServiceName, Obstacles),
}

/// What rules a node out for a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Obstacle {
    Member,
    Down,
    Draining,
    Cordoned,
    HungDisk,
    Expired,
    Full,
    Memory,
    Disk,
    LesserCpu,
    RicherCpu,
    Version,
}

/// How many nodes each obstacle rules out.
#[derive(Debug, PartialEq)]
pub struct Obstacles {
    nodes: usize,
    counts: BTreeMap<Obstacle, usize>,
    /// The CPU features that are needed, and that not every node has.
    scarce_features: Vec<String>,
}

impl fmt::Display for Obstacles {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "nodes: {}", self.nodes)?;
        self.counts.iter().try_for_each(|(obstacle, count)| {
            let words = match obstacle {
                Obstacle::Member => "already holding one",
                Obstacle::Down => "down",
                Obstacle::Draining => "drained",
                Obstacle::Cordoned => "cordoned or in maintenance",
                Obstacle::HungDisk => "with a disk that hangs",
                Obstacle::Expired => "with an expired certificate",
                Obstacle::Full => &format!("at the limit of {MOST_REPLICAS} replicas"),
                Obstacle::Memory => "short of memory",
                Obstacle::Disk => "short of disk",
                Obstacle::LesserCpu => &format!("lacking CPU features ({})", self.scarce_features.join(", ")),
                Obstacle::RicherCpu => "unable to hide their other CPU features",
                Obstacle::Version => "of a release that can't read its state",
            };
            write!(out, "; {words}: {count}")
        })
    }
}

/// One more replica, looking for a node.
#[derive(Clone, Copy)]
struct Need<'a> {
    service: ServiceId,
    demand: Demand,
    cpu: &'a CpuFeatures,
    /// Where it must save the AVX-512 registers, if `cpu` doesn't say.
    zmm_layout: Option<&'a str>,
    state_version: StateVersion,
    /// The members that it joins.
    beside: &'a [NodeId],
    /// The member that it replaces.
    instead_of: Option<NodeId>,
}

/// The load on every node, which each decision adds to, so that a series of decisions spreads out.
pub struct Planner<'a> {
    fleet: &'a Fleet,
    loads: IndexMap<NodeId, Load<'a>, FxBuildHasher>,
    /// How often it has looked through all nodes.
    searches: Cell<usize>,
}

impl<'a> Planner<'a> {
    pub fn new(fleet: &'a Fleet) -> Self {
        let mut planner = Self::without_services(fleet);
        fleet.services.values().for_each(|service| planner.count_service(service, &fleet.health(service)));
        planner
    }

    fn without_services(fleet: &'a Fleet) -> Self {
        let mut racks = BTreeMap::new();
        let load = |(&id, node): (&NodeId, &'a Node)| {
            let next = racks.len();
            (id, Load::new(fleet, id, node, *racks.entry(&node.rack).or_insert(next)))
        };
        Self { fleet, loads: fleet.nodes.iter().map(load).collect(), searches: Cell::new(0) }
    }

    fn count_service(&mut self, service: &Service, health: &Health) {
        let primary = service.placement.hand_to.or(health.primary());
        self.count(&service.placement, primary, Demand::of(service, health), 1);
        service.stand_in.inspect(|it| self.note_absent(it.absent));
        health.failing_disks().for_each(|node| self.doubt(node));
    }

    fn doubt(&mut self, node: NodeId) {
        self.loads.entry(node).and_modify(|load| load.is_doubted = true);
    }

    /// Places a new service. The first member is to be its primary.
    pub fn admit(
        &mut self,
        service: ServiceId,
        replicas: Replicas,
        reserve: u64,
        cpu: &CpuFeatures,
    ) -> Result<Placement, Refusal> {
        self.admit_of_size(service, replicas, (reserve, None), cpu)
    }

    /// One that has a size comes from a site that is lost. It may have the room that is kept for a lost rack.
    pub fn admit_of_size(
        &mut self,
        service: ServiceId,
        replicas: Replicas,
        (reserve, size): (u64, Option<Size>),
        cpu: &CpuFeatures,
    ) -> Result<Placement, Refusal> {
        let Size { memory, files } = size.unwrap_or_default();
        let demand = Demand::for_use(reserve, memory.min(MOST_FIGURE), files.min(MOST_FIGURE));
        let state_version = self.fleet.state_version();
        let need =
            Need { service, demand, cpu, zmm_layout: None, state_version, beside: &[], instead_of: None };
        let no_room = || Refusal::NoRoom(replicas, ByteSize(demand.memory), self.obstacles(need));
        let primary = self
            .candidates(need)
            .min_by_key(|load| (load.is_doubted, load.is_hot(), load.primaries, load.replicas))
            .ok_or_else(no_room)?
            .id;
        let mut members = match replicas {
            Replicas::Three => Members::Three([primary; _]),
            Replicas::Five => Members::Five([primary; _]),
        };
        for chosen in 1..members.len() {
            members[chosen] =
                self.choose(Need { beside: &members[..chosen], ..need }, |_| true).ok_or_else(no_room)?;
        }
        if size.is_none() {
            self.keep_room_for_a_lost_rack(demand.memory, members.len())?;
        }

        let addresses = self.fleet.addresses(members.into_iter());
        let placement = Placement {
            generation: 1,
            members,
            leaving: [].into(),
            hand_to: Some(primary),
            state_version,
            addresses,
            standing: Default::default(),
            signature: None,
        };
        self.count(&placement, Some(primary), demand, 1);
        Ok(placement)
    }

    /// Places a new id for `service`, on `members`. Those that are unfit are replaced, where there is room.
    pub fn place_anew(
        &self,
        service: &Service,
        mut members: Members,
        is_unfit: impl Fn(NodeId) -> bool,
    ) -> Placement {
        for seat in 0..members.len() {
            let member = members[seat];
            if is_unfit(member) {
                let beside = Vec::from_iter(members.into_iter().filter(|other| *other != member));
                let need = self.need(service, &beside, member);
                members[seat] = self.choose(need, |load| !is_unfit(load.id)).unwrap_or(member);
            }
        }
        // A node that has been down since etcd was lost is not listed.
        let mut addresses = service.placement.addresses.clone();
        addresses.retain(|node, _| members.contains(node));
        addresses.extend(self.fleet.addresses(members.into_iter()));
        let (leaving, hand_to) = ([].into(), Some(members[0]));
        Placement { generation: 1, members, leaving, hand_to, addresses, ..service.placement.clone() }
    }

    /// Takes note of such a placement, so that the next goes elsewhere.
    pub fn expect(&mut self, service: &Service, placement: &Placement) {
        self.count(placement, placement.hand_to, Demand::of(service, &self.fleet.health(service)), 1);
    }

    /// Tries every move that draining `nodes` needs, together with those of the drains under way.
    pub fn check_drain(mut self, nodes: &[NodeId]) -> Result<(), Refusal> {
        self.loads.values_mut().for_each(|load| load.draining |= nodes.contains(&load.id));
        let mut moved = self.fleet.services.clone();
        moved.values_mut().for_each(|service| self.finish_moves(service));
        for service in self.fleet.services.values() {
            let is_asked_for = service.placement.members.iter().any(|node| nodes.contains(node));
            for member in service.placement.members {
                if self.loads.get(&member).is_none_or(|load| !load.draining) {
                    continue;
                }
                let beside = others(&moved[&service.id].placement, member);
                let need = self.need(service, &beside, member);
                let mut target = self.choose(need, |_| true);
                if target.is_none()
                    && let Some(way) = self.make_room(need, moved.values())
                {
                    moved.entry(way.service).and_modify(|other| self.move_at_once(other, way.from, way.to));
                    target = Some(way.from);
                }
                match target {
                    Some(to) => {
                        _ = moved.entry(service.id).and_modify(|it| self.move_at_once(it, member, to))
                    }
                    None if is_asked_for => {
                        return Err(Refusal::NowhereToGo(service.name, self.obstacles(need)));
                    }
                    None => {}
                }
            }
        }
        Ok(())
    }

    fn move_at_once(&mut self, service: &mut Service, old: NodeId, new: NodeId) {
        self.replace(service, old, new);
        self.finish_moves(service);
    }

    /// Takes a service's leaving replicas for gone.
    fn finish_moves(&mut self, service: &mut Service) {
        let demand = Demand::of(service, &self.fleet.health(service));
        for left in std::mem::take(&mut service.placement.leaving) {
            self.loads.entry(left).and_modify(|load| load.count_demand(demand, -1));
        }
    }

    /// Whether a node is drained, or of a release that can't read the service's state.
    fn is_unwanted(&self, service: &Service, node: NodeId) -> bool {
        self.loads
            .get(&node)
            .is_some_and(|it| it.draining || !it.node.versions.reads(service.placement.state_version))
    }

    fn candidates(&self, need: Need) -> impl Iterator<Item = &Load<'a>> {
        self.loads.values().filter(move |load| load.obstacle(need).is_none())
    }

    fn obstacles(&self, need: Need) -> Obstacles {
        let mut counts = BTreeMap::new();
        for obstacle in self.loads.values().filter_map(|load| load.obstacle(need)) {
            *counts.entry(obstacle).or_default() += 1;
        }
        let is_scarce = |name: &&str| self.loads.values().any(|load| !load.node.has(name));
        let scarce_features = need.cpu.names().filter(is_scarce).map(String::from).collect();
        Obstacles { nodes: self.loads.len(), counts, scarce_features }
    }

    fn need<'n>(&self, service: &'n Service, beside: &'n [NodeId], instead_of: NodeId) -> Need<'n>
    where
        'a: 'n,
    {
        let health = self.fleet.health(service);
        Need {
            service: service.id,
            demand: Demand::of(service, &health),
            cpu: &service.cpu,
            zmm_layout: self.layout_for_newcomer(service, &health, beside, instead_of),
            state_version: service.placement.state_version,
            beside,
            instead_of: Some(instead_of),
        }
    }

    /// Refuses a service that would leave no room to rebuild a lost rack's replicas. A fleet that could
    /// not have three copies without that rack has nothing to keep room for.
    fn keep_room_for_a_lost_rack(&self, memory: u64, replicas: usize) -> Result<(), Refusal> {
        let used = self.loads.values().map(|load| load.memory).fold(0, u64::saturating_add);
        let wanted = used.saturating_add(memory.saturating_mul(replicas as u64));
        let mut racks = BTreeMap::<&str, (usize, u64)>::new();
        for load in self.loads.values().filter(|load| load.is_open()) {
            let (nodes, room) = racks.entry(&load.node.rack).or_default();
            *nodes += 1;
            *room += load.node.memory;
        }
        let (all_nodes, all_room) = racks.values().fold((0, 0), |sum, rack| (sum.0 + rack.0, sum.1 + rack.1));
        match racks
            .iter()
            .find(|(_, (nodes, room))| all_nodes - nodes >= FEWEST_COPIES && all_room - room < wanted)
        {
            Some((rack, _)) => Err(Refusal::NoSpareRack(rack.to_string())),
            None => Ok(()),
        }
    }

    /// Puts `new` in the place of `old`, and picks a successor if `old` is the primary.
    fn replace(&mut self, service: &mut Service, old: NodeId, new: NodeId) {
        let health = self.fleet.health(service);
        let demand = Demand::of(service, &health);
        let layout = self.layout_in_use(service, &health);
        let placement = &mut service.placement;
        let mut primary = placement.hand_to.or(health.primary());
        self.count(placement, primary, demand, -1);
        placement.members = placement.members.map(|member| if member == old { new } else { member });
        self.keep_first_three_apart(&mut placement.members, new);
        placement.leaving.remove(&new);
        placement.leaving.insert(old);
        if primary == Some(old) {
            let is_cool = |load: &Load| load.stays_cool(health.millicores());
            primary = (self.least_busy(&placement.members, |load| load.has(layout) && is_cool(load)))
                .or_else(|| self.least_busy(&placement.members, |load| load.has(layout)));
            placement.hand_to = primary;
        }
        self.count(placement, primary, demand, 1);
    }

    /// The member with the fewest primaries.
    fn least_busy(&self, members: &[NodeId], allowed: impl Fn(&Load) -> bool) -> Option<NodeId> {
        let loads = members.iter().filter_map(|member| self.loads.get(member));
        loads
            .filter(|load| load.is_open() && allowed(load))
            .min_by_key(|load| load.primaries)
            .map(|load| load.id)
    }

    /// Adds a service to its nodes' loads, or with a `sign` of -1 takes it off.
    fn count(&mut self, placement: &Placement, primary: Option<NodeId>, demand: Demand, sign: i32) {
        for member in placement.members {
            if let Some(load) = self.loads.get_mut(&member) {
                load.count_member(&placement.members, primary == Some(member), sign);
                load.count_cpu(demand.millicores, primary == Some(member), sign);
                let own = if primary == Some(member) { demand.primarys_memory } else { 0 };
                load.count_demand(Demand { memory: demand.memory + own, ..demand }, sign);
            }
        }
        for holder in &placement.leaving {
            self.loads.entry(*holder).and_modify(|load| load.count_demand(demand, sign));
        }
    }
}

fn others(placement: &Placement, member: NodeId) -> Vec<NodeId> {
    placement.members.into_iter().filter(|other| *other != member).collect()
}
