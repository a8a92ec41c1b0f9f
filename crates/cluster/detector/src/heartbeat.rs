//! What nodes tell each other of the replicas that they share, and how often.

use std::collections::BTreeMap;

use model::{NodeId, ServiceId};
use serde::{Deserialize, Serialize};
use state::Moment;

use crate::echo::Stamp;
use crate::link::{Arrival, Quality};
use crate::peers::{Cause, Peer, Peers};
use crate::settings::heartbeats::{FEW_REPLICAS, QUIET_EPOCHS, SLOW_EVERY};
use crate::settings::link::PRESSURE_COUNTS_FOR;

/// One run of one replica process. Chosen at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Alive(Incarnation),
    /// Its machine is silent, or its process is stopped or stuck.
    Suspected,
    /// Its process has ended.
    Gone(Incarnation),
    /// Alive, and late with its answers because it is working or waiting for a core.
    Busy(Incarnation),
}

impl Verdict {
    /// Of a process that is alive, busy or not.
    pub fn incarnation(self) -> Option<Incarnation> {
        match self {
            Self::Alive(incarnation) | Self::Busy(incarnation) => Some(incarnation),
            Self::Suspected | Self::Gone(_) => None,
        }
    }
}

/// What a node says of one of its replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    pub verdict: Verdict,
    pub primary: bool,
    pub quiet: bool,
}

impl Health {
    pub fn is_quiet(replicas_on_node: usize, epochs_a_second: f64) -> bool {
        replicas_on_node > FEW_REPLICAS && epochs_a_second < QUIET_EPOCHS
    }

    pub(crate) fn is_urgent(self) -> bool {
        self.primary && !self.quiet
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    /// Counts the heartbeats to one node, so that it can tell how many are lost.
    serial: u8,
    stamp: Stamp,
    /// How the receiver's own heartbeats get to the sender.
    reception: Quality,
    link_is_full: bool,
    is_pressed: bool,
    replicas: Vec<(ServiceId, Health)>,
}

/// Which replicas a heartbeat speaks of. Each includes those before it.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Scope {
    Changed,
    /// Primaries that are not quiet, and all that is shared over a link in doubt.
    Urgent,
    All,
}

#[derive(Default)]
struct Hosted {
    /// `None` while its first process is starting.
    health: Option<Health>,
    /// Whether its peers have yet to be told of that.
    is_news: bool,
    peers: Vec<NodeId>,
}

/// One node's. At each [`INTERVAL`](crate::settings::heartbeats::INTERVAL), hand in all that has arrived, and
/// then `tick`.
pub struct Detector {
    replicas_per_heartbeat: usize,
    hosted: BTreeMap<ServiceId, Hosted>,
    placements_changed: bool,
    serials: BTreeMap<NodeId, u8>,
    ticks: u32,
    pressed_until: Option<Moment>,
    peers: Peers,
}

impl Detector {
    pub fn new(largest_message: usize) -> Self {
        let (hosted, placements_changed, serials, ticks, peers) = Default::default();
        // A service's id and its health take at most 18 bytes, and the rest twice that.
        Self {
            replicas_per_heartbeat: largest_message / 18 - 2,
            hosted,
            placements_changed,
            serials,
            ticks,
            pressed_until: None,
            peers,
        }
    }

    /// Says how a replica of this node is, and where its peers are.
    pub fn host(
        &mut self,
        service: ServiceId,
        health: Option<Health>,
        peers: impl Iterator<Item = NodeId> + Clone,
    ) {
        let hosted = self.hosted.entry(service).or_default();
        hosted.is_news |= std::mem::replace(&mut hosted.health, health) != health;
        if !peers.clone().eq(hosted.peers.iter().copied()) {
            (hosted.peers, self.placements_changed) = (peers.collect(), true);
        }
    }

    pub fn host_only(&mut self, is_hosted: impl Fn(ServiceId) -> bool) {
        let count = self.hosted.len();
        self.hosted.retain(|service, _| is_hosted(*service));
        self.placements_changed |= self.hosted.len() != count;
    }

    /// This machine has bulk to move, or too few cores for its services.
    pub fn note_pressure(&mut self, now: Moment) {
        self.pressed_until = Some(now + PRESSURE_COUNTS_FOR);
    }

    /// `arrived` is when it reached this machine, if that is known.
    pub fn hear(&mut self, from: NodeId, arrived: Option<Moment>, heartbeat: Heartbeat) {
        self.watch_peers();
        if heartbeat.link_is_full {
            self.peers.note_full_link();
        }
        let transit = self.peers.note_stamp(from, heartbeat.stamp, arrived);
        self.peers
            .note_arrival(from, Arrival { serial: heartbeat.serial, transit, outward: heartbeat.reception });
        if heartbeat.is_pressed || self.pressed_until.is_some() {
            self.peers.note_pressure(from);
        }
        heartbeat.replicas.into_iter().for_each(|(service, health)| self.peers.hear((service, from), health));
    }

    /// Returns the heartbeats to send. `link_is_full` is whether this machine is sending all that it can.
    pub fn tick(&mut self, now: Moment, link_is_full: bool) -> Vec<(NodeId, Heartbeat)> {
        self.watch_peers();
        self.peers.tick(now);
        self.pressed_until.take_if(|until| now >= *until);
        self.ticks = (self.ticks + 1) % SLOW_EVERY;
        self.heartbeats(now, if self.ticks == 1 { Scope::All } else { Scope::Urgent }, link_is_full)
    }

    /// Heartbeats for what should not wait for the next tick.
    pub fn news(&mut self, now: Moment, link_is_full: bool) -> Vec<(NodeId, Heartbeat)> {
        self.heartbeats(now, Scope::Changed, link_is_full)
    }

    /// Takes the verdicts that have changed.
    pub fn changes(&mut self) -> Vec<(Peer, Verdict)> {
        std::mem::take(&mut self.peers.changes)
    }

    /// Why it was last suspected.
    pub fn cause(&self, peer: Peer) -> Option<Cause> {
        self.peers.cause(peer)
    }

    fn watch_peers(&mut self) {
        if std::mem::take(&mut self.placements_changed) {
            let peers =
                self.hosted.iter().flat_map(|(service, it)| it.peers.iter().map(|node| (*service, *node)));
            self.peers.watch_only(peers);
        }
    }

    fn heartbeats(&mut self, now: Moment, scope: Scope, link_is_full: bool) -> Vec<(NodeId, Heartbeat)> {
        if link_is_full {
            self.peers.note_full_link();
        }
        let mut shared = BTreeMap::<NodeId, Vec<_>>::new();
        for (service, hosted) in &mut self.hosted {
            let is_news = std::mem::take(&mut hosted.is_news);
            for peer in &hosted.peers {
                let due = hosted.health.filter(|health| {
                    let is_urgent = health.is_urgent() || self.peers.has_doubts_about(*peer);
                    is_news || scope >= if is_urgent { Scope::Urgent } else { Scope::All }
                });
                shared.entry(*peer).or_default().extend(due.map(|health| (*service, health)));
            }
        }
        self.serials.retain(|node, _| shared.contains_key(node));
        let (mut heartbeats, is_pressed) = (Vec::new(), self.pressed_until.is_some());
        for (node, replicas) in shared {
            let (reception, serial) = (self.peers.reception_of(node), self.serials.entry(node).or_default());
            for replicas in replicas.chunks(self.replicas_per_heartbeat).map(<[_]>::to_vec) {
                *serial = serial.wrapping_add(1);
                let stamp = self.peers.stamp(now, node);
                heartbeats.push((
                    node,
                    Heartbeat { serial: *serial, stamp, reception, link_is_full, is_pressed, replicas },
                ));
            }
        }
        heartbeats
    }
}
