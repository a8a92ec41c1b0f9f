//! What nodes tell each other of the replicas that they share, and how often.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use model::{NodeId, ServiceId};
use serde::{Deserialize, Serialize};
use state::Moment;

use crate::compat::protocol6::{Shortage, Slowdown};
use crate::echo::Stamp;
use crate::link::{Arrival, Quality};
use crate::moves::{Moves, Note, Reading, Room, Waiting};
use crate::peers::{Cause, Peer, Peers};
use crate::settings::heartbeats::{FEW_REPLICAS, LARGE, QUIET_EPOCHS, SLOW_EVERY};
use crate::settings::link::PRESSURE_COUNTS_FOR;
use crate::settings::process::STARVED;
use crate::settings::pulses::{BRISK_EPOCHS, BRISK_PACKETS, GRACE, OUTLAST_BY};

/// One run of one replica process. Chosen at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Alive(Incarnation),
    /// Its machine is silent, or of no more use than if it were.
    Suspected,
    /// Its process has ended.
    Gone(Incarnation),
    /// Alive, and late with its answers because it is working or waiting for a core.
    Busy(Incarnation),
    /// Its machine's pulse is overdue by its [grace](Detector::grace). A backup suspects a primary that is silent for as long.
    Late(Incarnation),
    /// A primary that should have left its machine for want of cores. Until it has, it is still good to copy from.
    Starved(Incarnation),
    /// Its machine is heard, and says that the process is stopped, blocked or ending, or has worked for too long.
    Stuck,
}

impl Verdict {
    /// Whether it has a [`Cause`].
    pub fn is_suspicion(self) -> bool {
        matches!(self, Self::Suspected | Self::Stuck | Self::Starved(_))
    }

    /// Of a process that is alive, busy or not.
    pub fn incarnation(self) -> Option<Incarnation> {
        match self {
            Self::Alive(it) | Self::Busy(it) | Self::Late(it) | Self::Starved(it) => Some(it),
            Self::Suspected | Self::Stuck | Self::Gone(_) => None,
        }
    }
}

/// What a node says of one of its replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    pub verdict: Verdict,
    pub primary: bool,
    pub activity: Activity,
    pub shortage: Shortage,
}

/// Decides how closely a primary is watched.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Activity {
    Quiet,
    #[default]
    Usual,
    Brisk,
}

impl Activity {
    pub fn of(replicas_on_node: usize, epochs_a_second: f64, packets_a_second: f64) -> Self {
        match epochs_a_second {
            BRISK_EPOCHS.. => Self::Brisk,
            QUIET_EPOCHS.. if packets_a_second >= BRISK_PACKETS => Self::Brisk,
            ..QUIET_EPOCHS if replicas_on_node > FEW_REPLICAS => Self::Quiet,
            _ => Self::Usual,
        }
    }
}

impl Health {
    pub const fn new(verdict: Verdict, primary: bool) -> Self {
        Self { verdict, primary, activity: Activity::Usual, shortage: Shortage::None }
    }

    pub(crate) fn is_urgent(self) -> bool {
        self.primary && self.activity != Activity::Quiet
    }

    pub(crate) fn has_pulses(self) -> bool {
        self.primary && self.activity == Activity::Brisk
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
    cores: Option<Slowdown>,
    replicas: Vec<(ServiceId, Health)>,
    /// Whether to pad it to [`LARGE`](crate::settings::heartbeats::LARGE), so that a link which loses only large packets
    /// shows as lossy.
    #[serde(skip)]
    pub is_large: bool,
    /// It follows the rest, where release 0.3 takes it for padding.
    #[serde(skip)]
    postscript: Option<Postscript>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Postscript {
    /// The longest for which the sender has lately been held up, in milliseconds.
    pause: u8,
    room: Option<Room>,
    /// Each with the place of its replica in the heartbeat.
    notes: Vec<(usize, Note)>,
}

impl Heartbeat {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(&(self, &self.postscript)).expect("plain data serializes");
        bytes.resize(bytes.len().max(if self.is_large { LARGE } else { 0 }), 0);
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (heartbeat, rest) = postcard::take_from_bytes(bytes).ok()?;
        let postscript = if rest.is_empty() { None } else { postcard::from_bytes(rest).ok()? };
        Some(Self { postscript, ..heartbeat })
    }
}

/// Which replicas a heartbeat speaks of. Each includes those before it.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Scope {
    Changed,
    /// Primaries that are not quiet, and all that is shared over a link in doubt or has clients that wait.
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
    /// What each has last been told beyond that.
    notes: Vec<Option<Note>>,
}

/// One node's. At each [`INTERVAL`](crate::settings::heartbeats::INTERVAL), hand in all that has arrived, and
/// then `tick`. While it [has pulses](Self::has_pulses), do the same with `pulse` at each
/// [`PULSE`](crate::settings::pulses::PULSE) in between, and with `look_for_pulses` at the [time for that](Self::next_look).
pub struct Detector {
    replicas_per_heartbeat: usize,
    hosted: BTreeMap<ServiceId, Hosted>,
    placements_changed: bool,
    serials: BTreeMap<NodeId, u8>,
    /// For how many more ticks each node gets pulses. One that still expects them would take their end for a pause, and
    /// remember that for minutes. The word of their end may be lost, and a node that has lost its seat gets none.
    pulsed: BTreeMap<NodeId, u32>,
    ticks: u32,
    pressed_until: Option<Moment>,
    moves: Moves,
    flights: Vec<Peer>,
    peers: Peers,
}

impl Detector {
    pub fn new(largest_message: usize) -> Self {
        let (hosted, placements_changed, serials, ticks, peers) = Default::default();
        // A service's id, its health and a short note take at most 22 bytes. The rest, with the long notes, takes that of nine.
        Self {
            replicas_per_heartbeat: largest_message / 22 - 9,
            hosted,
            placements_changed,
            serials,
            pulsed: BTreeMap::new(),
            ticks,
            pressed_until: None,
            moves: Moves::default(),
            flights: Vec::new(),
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
        self.moves.note_role(service, health.is_some_and(|it| it.primary));
        if !peers.clone().eq(hosted.peers.iter().copied()) {
            (hosted.peers, self.placements_changed) = (peers.collect(), true);
        }
    }

    pub fn host_only(&mut self, is_hosted: impl Fn(ServiceId) -> bool) {
        let count = self.hosted.len();
        self.hosted.retain(|service, _| is_hosted(*service));
        self.moves.host_only(is_hosted);
        self.placements_changed |= self.hosted.len() != count;
    }

    /// This machine has bulk to move, or too few cores for its services.
    pub fn note_pressure(&mut self, now: Moment) {
        self.pressed_until = Some(now + PRESSURE_COUNTS_FOR);
    }

    /// Follows [`host`](Self::host): what that replica last said of its clients, and when.
    pub fn note_waiting(&mut self, service: ServiceId, word: Option<&(Moment, Waiting)>) {
        let is_starved = |it: &&Hosted| it.health.is_some_and(|it| it.shortage == Shortage::Total);
        match self.hosted.get(&service).filter(is_starved) {
            Some(hosted) => self.moves.note_starved(service, STARVED, hosted.peers.clone()),
            None => self.moves.note_waiting(service, word),
        }
    }

    /// Whether a primary here, or one that could come here, has clients that wait. If so, it should also be asked for
    /// its [`news`](Self::news) at each pulse.
    pub fn wants_readings(&self) -> bool {
        self.moves.wants_readings()
    }

    /// Whether an ordinary thread should run all that it can, so that the readings tell its share.
    pub fn wants_trial(&self) -> bool {
        self.moves.wants_trial()
    }

    pub fn note_reading(&mut self, reading: Reading) {
        self.moves.note_reading(reading);
        // Its packets then wait for a core, which is for its primaries to judge, and is no fault of its link.
        if self.moves.is_robbed() {
            self.note_pressure(self.moves.now);
        }
    }

    /// While it is drained, in maintenance or stopping, no primary comes here for want of cores.
    pub fn set_to_lead_nothing(&mut self, is_so: bool) {
        self.moves.welcomes_none = is_so;
    }

    /// The caller's thread has woken so much later than it should have.
    pub fn note_own_pause(&mut self, now: Moment, pause: Duration) {
        self.peers.timeouts.pauses.note_own(now, pause);
    }

    /// Comes before [`host`](Self::host), so that the age of each replica's word is known.
    pub fn set_time(&mut self, now: Moment) {
        self.moves.set_time(now);
    }

    /// Whether it sends or expects any.
    pub fn has_pulses(&self) -> bool {
        !self.pulsed.is_empty() || self.peers.pulsing().next().is_some()
    }

    pub fn hear_pulse(&mut self, from: NodeId, arrived: Option<Moment>) {
        self.peers.pulses.hear(from, arrived);
    }

    /// By how much a node's pulse may be overdue.
    pub fn grace(&self, node: NodeId) -> Duration {
        self.peers.pulses.grace(node).unwrap_or(GRACE)
    }

    /// When a node will be late, if that is before the next pulse is due.
    pub fn next_look(&self) -> Option<Moment> {
        self.peers.pulses.next_look()
    }

    pub fn look_for_pulses(&mut self, now: Moment) {
        self.peers.count_pulses(now);
    }

    /// Returns the nodes to send one to.
    pub fn pulse(&mut self, now: Moment) -> BTreeSet<NodeId> {
        self.look_for_pulses(now);
        self.pulsed.keys().copied().collect()
    }

    /// `arrived` is when it reached this machine, if that is known.
    pub fn hear(&mut self, from: NodeId, arrived: Option<Moment>, heartbeat: Heartbeat) {
        arrived.into_iter().for_each(|at| self.moves.set_time(at));
        self.watch_peers();
        self.hear_pulse(from, arrived);
        self.peers.note_cores(from, heartbeat.cores, heartbeat.postscript.is_some());
        if heartbeat.link_is_full {
            self.peers.note_full_link();
        }
        let transit = self.peers.note_stamp(from, heartbeat.stamp, arrived);
        self.peers
            .note_arrival(from, Arrival { serial: heartbeat.serial, transit, outward: heartbeat.reception });
        if heartbeat.is_pressed || self.pressed_until.is_some() {
            self.peers.note_pressure(from);
        }
        if let Some(Postscript { pause, .. }) = heartbeat.postscript {
            self.peers.timeouts.pauses.hear(from, Duration::from_millis(pause.into()));
        }
        self.moves.hear_room(from, heartbeat.postscript.as_ref().and_then(|it| it.room));
        for (place, (service, health)) in heartbeat.replicas.into_iter().enumerate() {
            let note = match &heartbeat.postscript {
                Some(postscript) => postscript.notes.iter().find(|it| it.0 == place).map(|it| it.1),
                None => (health.primary && health.shortage != Shortage::None).then_some(Note::Starves),
            };
            if health.primary {
                self.moves.note_successor(service);
            }
            self.hear_note((service, from), note);
            self.peers.hear((service, from), health);
        }
    }

    fn hear_note(&mut self, peer: Peer, note: Option<Note>) {
        self.peers.note_wait_for_network(peer, note == Some(Note::WaitsForNetwork));
        let is_shared = self.hosted.get(&peer.0).is_some_and(|it| it.peers.contains(&peer.1));
        if let Some(note) = note.filter(|_| is_shared) {
            self.moves.hear_note(peer, note);
            let is_welcome = self.moves.note_for(peer) == Some(Note::Welcomes);
            self.flights.extend(is_welcome.then_some(peer));
        }
    }

    /// Returns the heartbeats to send. `link_is_full` is whether this machine is sending all that it can.
    pub fn tick(&mut self, now: Moment, link_is_full: bool) -> Vec<(NodeId, Heartbeat)> {
        self.watch_peers();
        self.peers.tick(now);
        self.pressed_until.take_if(|until| now >= *until);
        self.peers.is_overloaded = self.pressed_until.is_some() || !self.moves.keeps_up();
        self.pulsed.values_mut().for_each(|ticks| *ticks -= 1);
        self.pulsed.retain(|_, ticks| *ticks > 0);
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

    /// Takes the primaries of this node that should hand over now, each with its heir.
    pub fn handovers(&mut self) -> Vec<Peer> {
        std::mem::take(&mut self.moves.handovers)
    }

    /// Takes the primaries that are about to come here for want of cores.
    pub fn flights(&mut self) -> Vec<Peer> {
        std::mem::take(&mut self.flights)
    }

    /// Whether a primary has left this machine for want of cores, and it has had no room since.
    pub fn is_slow(&self) -> bool {
        self.moves.is_slow()
    }

    /// Why it was last suspected.
    pub fn cause(&self, peer: Peer) -> Option<Cause> {
        self.peers.cause(peer)
    }

    /// The peers that have been silent for [long](crate::settings::timeout::ABSENT).
    pub fn absent(&self) -> Vec<Peer> {
        self.peers.absent()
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
        self.moves.set_time(now);
        self.moves.review();
        let (moves, mut shared) = (&self.moves, BTreeMap::<NodeId, Vec<_>>::new());
        let (room, most_starved) = (moves.room(), moves.most_starved());
        let cores = most_starved.map(|(_, denied)| Slowdown::by(denied)).or(room.map(Slowdown::of));
        for (service, hosted) in &mut self.hosted {
            let notes = || hosted.peers.iter().map(|peer| moves.note_for((*service, *peer)));
            let mut is_news = std::mem::take(&mut hosted.is_news);
            if !notes().eq(hosted.notes.iter().copied()) {
                is_news |= notes().chain(hosted.notes.iter().copied()).any(|it| it.is_some());
                hosted.notes = notes().collect();
            }
            let told = hosted.health.map(|mut health| {
                if let Some(it) = health.verdict.incarnation().filter(|_| moves.is_overdue(*service)) {
                    health.verdict = Verdict::Starved(it);
                }
                if health.shortage == Shortage::None && most_starved.is_some_and(|it| it.0 == *service) {
                    health.shortage = Shortage::Partial;
                }
                health
            });
            if hosted.health.is_some_and(Health::has_pulses) {
                self.pulsed.extend(hosted.peers.iter().map(|peer| (*peer, OUTLAST_BY)));
            }
            for peer in &hosted.peers {
                let due = told.filter(|health| {
                    let is_urgent = health.is_urgent()
                        || self.peers.has_doubts_about(*peer)
                        || moves.has_waiting_clients(*service);
                    is_news || scope >= if is_urgent { Scope::Urgent } else { Scope::All }
                });
                shared.entry(*peer).or_default().extend(due.map(|health| (*service, health)));
            }
        }
        self.serials.retain(|node, _| shared.contains_key(node));
        let (mut heartbeats, is_pressed) = (Vec::new(), self.pressed_until.is_some());
        let pause = u8::try_from(self.peers.timeouts.pauses.own().as_millis()).unwrap_or(u8::MAX);
        for (node, replicas) in shared {
            let (reception, serial) = (self.peers.reception_of(node), self.serials.entry(node).or_default());
            for replicas in replicas.chunks(self.replicas_per_heartbeat).map(<[_]>::to_vec) {
                *serial = serial.wrapping_add(1);
                let stamp = self.peers.stamp(now, node);
                let has_clients =
                    || replicas.iter().any(|(_, it)| it.is_urgent()) || self.peers.has_urgent_primary(node);
                let is_large = serial.is_multiple_of(2) && has_clients();
                let notes = (0..).zip(&replicas);
                let notes = notes.filter_map(|(place, it)| Some((place, moves.note_for((it.0, node))?)));
                let postscript = Some(Postscript { pause, room, notes: notes.collect() });
                heartbeats.push((
                    node,
                    Heartbeat {
                        serial: *serial,
                        stamp,
                        reception,
                        link_is_full,
                        is_pressed,
                        cores,
                        replicas,
                        is_large,
                        postscript,
                    },
                ));
            }
        }
        heartbeats
    }
}
