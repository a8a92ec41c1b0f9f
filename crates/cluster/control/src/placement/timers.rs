//! How long nodes and replicas have been as they are, which is all that the controller remembers.
//!
//! A new controller starts with none of it, and so does one that lost sight of etcd. Forgetting only
//! delays a move: no node is blamed for a time during which nobody could have heard from it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use model::{Flight, Term};
use wire::{NodeId, ServiceId};

use super::countdowns::Countdowns;
use crate::fleet::Fleet;
use crate::health::Health;

/// A node that was lost this many times or more waits the longest before it is trusted again.
const MAX_DOUBLINGS: u32 = 6;
/// A node that could not keep a replica current is the emptiest afterwards, and would get the next one too.
const DOUBTED_FOR: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    /// How long after a node is seen to be down its replicas are given up. A node that is back
    /// sooner catches up by what changed, which costs far less than a copy.
    pub grace: Duration,
    /// How long a node must have been up, and have lost no primary by a failover or to slowness, before load is moved to it for
    /// balance alone. This doubles each time that the node is lost or slow, so a rack that flaps is left alone.
    pub settle: Duration,
    /// How long a replica on a live node may be neither current nor receiving a copy.
    pub lag: Duration,
    /// How long a planned handover may hold up other handovers, and a drain's copies.
    pub handover: Duration,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self {
            grace: Duration::from_secs(8),
            settle: Duration::from_secs(30),
            lag: Duration::from_secs(45),
            handover: Duration::from_secs(3),
        }
    }
}

impl Timeouts {
    /// How long a node takes to settle that has failed so often.
    fn settling(&self, failures: u32) -> Duration {
        self.settle * (1 << failures.saturating_sub(1).min(MAX_DOUBLINGS))
    }

    /// After how long its failures are forgotten.
    fn forgiveness(&self) -> Duration {
        2 * self.settling(u32::MAX)
    }
}

#[derive(Debug)]
pub struct Timers {
    timeouts: Timeouts,
    now: Instant,
    first_look: Option<Instant>,
    looks: u64,
    nodes: BTreeMap<NodeId, NodePeriod>,
    lagging_since: BTreeMap<(ServiceId, NodeId), Instant>,
    /// When a replica on each live node was last found to have lagged for too long.
    outlagged_at: BTreeMap<NodeId, Instant>,
    /// Each service's last known primary, which it keeps through an election.
    primaries: BTreeMap<ServiceId, (NodeId, Term)>,
    heirs: BTreeMap<ServiceId, Heir>,
    silences: BTreeMap<NodeId, Silences>,
    pub countdowns: Countdowns,
}

/// To whom a service is to be handed over.
#[derive(Clone, Copy, Debug)]
struct Heir {
    node: NodeId,
    since: Instant,
    /// Whether the service has been there since, and has left for that machine's slowness.
    has_fled: bool,
}

/// The times that a node has been missed by its peers, since it was last given up.
#[derive(Debug, Default)]
struct Silences {
    /// How many have ended, and when the last did, unless another has begun.
    count: u32,
    ended: Option<Instant>,
    /// Whether the latest began before the node had settled from the one before.
    came_soon: bool,
}

/// A stretch of time in which a node's state has not changed.
#[derive(Debug)]
struct NodePeriod {
    alive: bool,
    draining: bool,
    disk_hangs: bool,
    since: Instant,
    losses: u32,
    /// When a service last failed over or fled from it, or it said that it was slow. Whatever drove that one away would
    /// meet the next too.
    deposed: Option<Instant>,
    /// How often services have fled from it after it had settled again.
    flights: u32,
    /// When a service last fled from it or to it.
    last_flight: Option<Instant>,
}

impl Timers {
    pub fn new(timeouts: Timeouts, now: Instant) -> Self {
        let (first_look, nodes, lagging_since, primaries, heirs, silences, countdowns) = Default::default();
        Self {
            timeouts,
            now,
            first_look,
            looks: 0,
            nodes,
            lagging_since,
            outlagged_at: BTreeMap::new(),
            primaries,
            heirs,
            silences,
            countdowns,
        }
    }

    pub fn observe(&mut self, fleet: &Fleet, now: Instant) {
        (self.now, self.first_look) = (now, self.first_look.or(Some(now)));
        self.looks += 1;
        self.countdowns.observe(fleet, now);
        // A node that has been down since etcd was lost is not listed.
        let members = fleet.services.values().flat_map(|service| &service.placement.members);
        for node in fleet.nodes.keys().chain(members.filter(|node| !fleet.nodes.contains_key(node))) {
            let (alive, draining) = (fleet.is_alive(*node), fleet.draining.contains(node));
            let disk_hangs = fleet.disk_hangs(*node);
            let period = self.nodes.entry(*node).or_insert(NodePeriod {
                alive,
                draining,
                disk_hangs,
                since: now,
                losses: 0,
                deposed: None,
                flights: 0,
                last_flight: None,
            });
            period.disk_hangs = disk_hangs;
            let lasted = now - period.since;
            if (period.alive, period.draining) != (alive, draining) {
                let was_lost = !period.alive && lasted >= self.timeouts.grace && !fleet.keeps_seats(*node);
                let losses = period.losses + u32::from(was_lost);
                *period = NodePeriod {
                    alive,
                    draining,
                    disk_hangs,
                    since: now,
                    losses,
                    deposed: None,
                    flights: 0,
                    last_flight: None,
                };
            } else if alive && lasted >= self.timeouts.forgiveness() {
                period.losses = 0;
            }
            if fleet.nodes.get(node).is_some_and(|it| it.is_slow) {
                period.deposed = Some(now);
            } else if period.deposed.is_some_and(|at| now - at >= self.timeouts.forgiveness()) {
                period.flights = 0;
            }
        }

        let earlier = std::mem::take(&mut self.lagging_since);
        self.primaries.retain(|service, _| fleet.services.contains_key(service));
        let earlier_heirs = std::mem::take(&mut self.heirs);
        let mut silent = BTreeSet::new();
        for service in fleet.services.values() {
            let health = fleet.health(service);
            silent.extend(health.absentees());
            if let Some(node) = service.placement.hand_to {
                let same = earlier_heirs.get(&service.id).filter(|earlier| earlier.node == node);
                self.heirs
                    .insert(service.id, same.copied().unwrap_or(Heir { node, since: now, has_fled: false }));
            }
            self.note_primary(service.id, &health);
            for member in service.placement.members.into_iter().chain(service.stand_in.map(|it| it.absent)) {
                let progressing =
                    health.member(member).is_some_and(|it| it.current || it.copied_percent.is_some());
                if (!progressing || health.has_disk_error(member))
                    && health.primary().is_some()
                    && fleet.is_alive(member)
                    && !health.is_forked(member)
                {
                    let replica = (service.id, member);
                    self.lagging_since.insert(replica, earlier.get(&replica).copied().unwrap_or(now));
                }
            }
        }
        self.note_silences(&silent);
        let overdue = self.lagging_since.iter().filter(|(_, since)| now - **since >= self.timeouts.lag);
        self.outlagged_at.extend(overdue.map(|((_, node), _)| (*node, now)));
        self.outlagged_at.retain(|_, at| now - *at < DOUBTED_FOR);
    }

    /// The nodes on which a replica has lately been given up for lagging, as behind a bad link.
    pub(super) fn doubted(&self) -> impl Iterator<Item = NodeId> {
        self.outlagged_at.keys().copied()
    }

    /// A primary may come and go between two reports. Then only its successor's word tells of it.
    fn note_primary(&mut self, service: ServiceId, health: &Health) {
        let Some(reign @ (primary, _)) = health.primary().map(|node| (node, health.term())) else { return };
        let Some((last, _)) = self.primaries.insert(service, reign).filter(|last| *last != reign) else {
            return;
        };
        let now = self.now;
        if let Some(Flight { from, .. }) = health.flight() {
            let is_anew = self.may_lead(from);
            self.nodes.entry(from).and_modify(|period| {
                (period.deposed, period.flights) = (Some(now), period.flights + u32::from(is_anew));
            });
            for end in [from, primary] {
                self.nodes.entry(end).and_modify(|period| period.last_flight = Some(now));
            }
            self.heirs.entry(service).and_modify(|heir| heir.has_fled |= heir.node == from);
        } else if last != primary && !health.was_handed_over() {
            self.nodes.entry(last).and_modify(|period| period.deposed = Some(now));
        }
    }

    fn note_silences(&mut self, silent: &BTreeSet<NodeId>) {
        let mut silences = std::mem::take(&mut self.silences);
        silences.retain(|node, it| {
            !self.is_gone(*node) && it.ended.is_none_or(|at| self.now - at < self.timeouts.forgiveness())
        });
        silent.iter().for_each(|node| _ = silences.entry(*node).or_default());
        for (node, it) in &mut silences {
            match (silent.contains(node), it.ended) {
                (true, Some(at)) => {
                    (it.came_soon, it.ended) = (self.now - at < self.timeouts.settling(it.count), None)
                }
                (false, None) => (it.count, it.ended) = (it.count + 1, Some(self.now)),
                _ => {}
            }
        }
        self.silences = silences;
    }

    pub(super) fn is_silent(&self, node: NodeId) -> bool {
        self.silences.get(&node).is_some_and(|it| it.ended.is_none())
    }

    /// Whether one is silent, and has not been given up yet.
    pub(super) fn misses_a_node(&self) -> bool {
        self.silences.keys().any(|node| self.is_silent(*node) && !self.is_gone(*node))
    }

    pub(super) fn flaps(&self, node: NodeId) -> bool {
        self.silences.get(&node).is_some_and(|it| it.came_soon)
    }

    /// True for each service at one look in so many.
    pub(super) fn is_turn_of(&self, service: ServiceId, one_in: u64) -> bool {
        service.0.wrapping_add(self.looks).is_multiple_of(one_in)
    }

    pub(super) fn is_gone(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|it| !it.alive && self.now - it.since >= self.timeouts.grace)
    }

    pub(super) fn last_primary(&self, service: ServiceId) -> Option<NodeId> {
        self.primaries.get(&service).map(|(node, _)| *node)
    }

    pub(super) fn is_handover_overdue(&self, service: ServiceId) -> bool {
        self.heirs.get(&service).is_some_and(|heir| self.now - heir.since >= self.timeouts.handover)
    }

    pub(super) fn has_fled_from_heir(&self, service: ServiceId) -> bool {
        self.heirs.get(&service).is_some_and(|heir| heir.has_fled)
    }

    /// Whether it is time to give up on a service's replica on `node`.
    pub(super) fn is_lost(&self, service: ServiceId, node: NodeId) -> bool {
        let hangs = self.nodes.get(&node).is_some_and(|period| period.disk_hangs);
        let patience = if hangs { self.timeouts.grace } else { self.timeouts.lag };
        let stuck = |since: &Instant| self.now - *since >= patience;
        self.is_gone(node) || self.lagging_since.get(&(service, node)).is_some_and(stuck)
    }

    /// Whether it may be handed a primary for balance. A new controller trusts the nodes that it finds up with that much:
    /// the last one may have gone with a rack, whose primaries have landed unevenly.
    pub(super) fn may_lead(&self, node: NodeId) -> bool {
        let is_as_found =
            |it: &NodePeriod| it.alive && Some(it.since) == self.first_look && it.deposed.is_none();
        self.nodes.get(&node).is_some_and(|it| !it.disk_hangs && (self.has_settled(node) || is_as_found(it)))
    }

    /// Whether its count of primaries comes of what clients have felt. To even that out would undo it.
    pub(super) fn has_seen_a_flight(&self, node: NodeId) -> bool {
        let last = self.nodes.get(&node).and_then(|period| period.last_flight);
        last.is_some_and(|at| self.now - at < self.timeouts.forgiveness())
    }

    pub(super) fn has_settled(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|period| {
            let since = period.deposed.unwrap_or(period.since);
            period.alive && self.now - since >= self.timeouts.settling(period.losses.max(period.flights))
        })
    }
}
