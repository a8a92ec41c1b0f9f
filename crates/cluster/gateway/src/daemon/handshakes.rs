//! The gateway's sessions with the nodes' daemons: one for each node, on a thread that forwards nothing.
//!
//! When a primary is sought, this also probes a few nodes, and a gateway that none answers fails its health check. One
//! that routers may choose also keeps a [`Survey`] and its [`Hearing`], by which they compare it with the others.

use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::sync::atomic::Ordering;
use std::sync::{Arc, PoisonError, RwLock};
use std::time::{Duration, Instant};

use mio::{Events, Token};
use rand::seq::IteratorRandom;
use routing::Reach;
use rustc_hash::FxHashMap;
use wire::tunnel::ticket::{Master, MasterId};
use wire::tunnel::{self, KEY_LIFETIME, SESSIONS_PER_PEER};
use wire::{Identity, Revoked};

use super::hearing::{self, Hearing};
use super::jam::Jam;
use super::survey::{self, Survey};
use super::trial::Trial;
use super::{Common, Inbox, Request};
use crate::Update;

const TUNNEL: Token = Token(1);
/// Datagrams read before the questions for the nodes get their turn.
const BURST: usize = 64;
/// How often nodes that it has no session with are tried: while it starts or probes, and otherwise.
const QUICK_ROUNDS: Duration = Duration::from_millis(50);
const SLOW_ROUNDS: Duration = Duration::from_secs(1);
/// When no more nodes have answered for this long, the rest are taken to be down.
const STRAGGLERS: Duration = Duration::from_millis(500);
/// After anything but a probe's answer, such as a handshake's first message.
const ATTENTIVE_FOR: Duration = Duration::from_millis(100);
const PROBES_IN_A_ROUND: usize = 4;
const LOST_NODES_TRIED: usize = 64;
/// Probes would else be most of what such a gateway adds to its queue.
const ROUNDS_APART_IF_CHOKED: u64 = 4;
/// After this many rounds with no answer, the gateway is cut off.
const SILENT_ROUNDS: u32 = 10;

/// A master is forgotten for good when it is dropped here, and only then may a session under it be.
#[derive(Default)]
pub(super) struct Masters(RwLock<Known>);

#[derive(Default)]
struct Known {
    by_id: FxHashMap<MasterId, Arc<Master>>,
    /// Oldest first.
    by_node: FxHashMap<Identity, VecDeque<MasterId>>,
}

impl Masters {
    pub fn get(&self, id: MasterId) -> Option<Arc<Master>> {
        self.0.read().unwrap_or_else(PoisonError::into_inner).by_id.get(&id).cloned()
    }

    pub fn latest(&self, node: Identity) -> Option<Arc<Master>> {
        let known = self.0.read().unwrap_or_else(PoisonError::into_inner);
        known.by_id.get(known.by_node.get(&node)?.back()?).cloned()
    }

    fn insert(&self, master: Master) {
        let Known { by_id, by_node } = &mut *self.0.write().unwrap_or_else(PoisonError::into_inner);
        let ids = by_node.entry(master.peer.identity).or_default();
        if ids.len() == SESSIONS_PER_PEER {
            ids.pop_front().map(|oldest| by_id.remove(&oldest));
        }
        ids.push_back(master.id);
        by_id.insert(master.id, Arc::new(master));
    }

    pub fn expire(&self, now: Instant, revoked: &Revoked) {
        let Known { by_id, by_node } = &mut *self.0.write().unwrap_or_else(PoisonError::into_inner);
        by_id.retain(|_, master| now < master.made + KEY_LIFETIME && !revoked.contains(master.peer.identity));
        by_node.retain(|_, ids| ids.back().is_some_and(|latest| by_id.contains_key(latest)));
    }
}

pub(super) struct Handshakes {
    tunnel: tunnel::Socket,
    inbox: Inbox<(SocketAddr, Vec<u8>)>,
    common: Arc<Common>,
    /// The daemons in the table, once there is one.
    nodes: Option<BTreeSet<SocketAddr>>,
    /// Of removed services only. Nothing waits for them.
    former_nodes: BTreeSet<SocketAddr>,
    last_progress: Instant,
    next_round: Instant,
    has_met_nodes: bool,
    /// While it probes: in how many rounds no node has answered.
    silent_rounds: Option<u32>,
    garbled: u64,
    /// Whether each datagram wakes it, and until when.
    is_attentive: bool,
    attentive_until: Instant,
    /// Each with its next round. A gateway that serves only its own machine has no survey, and needs neither.
    survey: Option<(Survey, Instant)>,
    hearing: (Hearing, Instant),
    /// It has the hearing's rounds.
    trial: Trial,
    /// Counts those too. Each probe has this number, so its answer shows how many rounds it has taken.
    round: NonZeroU64,
    jam: Jam,
    choke: Jam,
}

impl Handshakes {
    pub fn new(
        mut tunnel: tunnel::Socket,
        inbox: Inbox<(SocketAddr, Vec<u8>)>,
        common: Arc<Common>,
        is_shared: bool,
    ) -> io::Result<Self> {
        tunnel.register(inbox.poll.registry(), TUNNEL)?;
        let now = Instant::now();
        Ok(Self {
            tunnel,
            inbox,
            common,
            nodes: None,
            former_nodes: BTreeSet::new(),
            last_progress: now,
            next_round: now,
            has_met_nodes: false,
            silent_rounds: Some(SILENT_ROUNDS),
            garbled: 0,
            is_attentive: true,
            attentive_until: now,
            survey: is_shared.then(|| (Survey::default(), now)),
            hearing: (Hearing::default(), now),
            trial: Trial::default(),
            round: NonZeroU64::MIN,
            jam: Jam::slowing(),
            choke: Jam::choking(),
        })
    }

    pub fn run(mut self) -> anyhow::Result<Infallible> {
        let mut events = Events::with_capacity(4);
        loop {
            let now = Instant::now();
            self.take_requests(now);
            // Daemons have nothing to say to a gateway.
            let received =
                (0..BURST).take_while(|_| self.tunnel.receive(now, |_, _| self.garbled += 1)).count();
            // Before the node hears that the session is made, and its replicas begin to use it.
            while let Some(master) = self.tunnel.poll_master() {
                self.common.masters.insert(master);
                self.last_progress = Instant::now();
            }
            self.common.rejected_handshakes.store(self.tunnel.rejected() + self.garbled, Ordering::Relaxed);
            if self.tunnel.take_heard() {
                self.silent_rounds = None;
                self.common.reaches_nodes.store(self.has_met_nodes, Ordering::Relaxed);
            }
            for (to, message) in self.inbox.packets.try_iter() {
                self.tunnel.send(now, to, &message);
                self.survey.iter_mut().for_each(|(survey, _)| survey.doubt(to));
                self.silent_rounds.get_or_insert(0);
                self.next_round = self.next_round.min(now + QUICK_ROUNDS);
            }
            if now >= self.next_round {
                self.greet_nodes(now);
            }
            if received > self.keep_survey(now) || !self.is_at_ease() || self.survey.is_none() {
                self.attentive_until = now + ATTENTIVE_FOR;
            }
            self.set_attentive(now < self.attentive_until)?;
            self.tunnel.flush();
            let has_rounds = self.survey.is_some()
                || self.trial.is_busy()
                || self.common.is_jammed.load(Ordering::Relaxed);
            let next = if has_rounds { self.next_round.min(self.hearing.1) } else { self.next_round };
            let timeout =
                if received == BURST { Duration::ZERO } else { next.saturating_duration_since(now) };
            match shortage::outlast(|| self.inbox.poll.poll(&mut events, Some(timeout))) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error.into()),
                _ => {}
            }
        }
    }

    fn take_requests(&mut self, now: Instant) {
        for request in self.inbox.requests.try_iter() {
            if let Request::Try(nodes) = request {
                if let Some((survey, _)) = &mut self.survey {
                    nodes.iter().for_each(|node| survey.doubt(*node));
                }
                self.trial.want(nodes);
                continue;
            }
            let Request::Table(services, _) = request else { continue };
            let nodes_of = |is_removed| {
                let some = services.iter().filter(|it| it.is_removed() == is_removed);
                BTreeSet::from_iter(some.flat_map(|it| it.nodes.values().copied()))
            };
            let nodes = nodes_of(false);
            self.former_nodes = &nodes_of(true) - &nodes;
            if self.nodes.as_ref().is_none_or(|known| !nodes.is_subset(known)) {
                (self.last_progress, self.next_round, self.attentive_until) = (now, now, now + ATTENTIVE_FOR);
            }
            self.nodes = Some(nodes);
            if let Some((survey, _)) = &mut self.survey {
                let served = services.iter().filter(|it| it.passes_packets());
                survey.follow(served.map(|it| it.nodes.values().copied().collect()).collect());
            }
        }
    }

    /// Probes' answers can wait for the next round, and waking for each would be most of this thread's work.
    fn set_attentive(&mut self, is_attentive: bool) -> io::Result<()> {
        match (std::mem::replace(&mut self.is_attentive, is_attentive), is_attentive) {
            (false, true) => shortage::outlast(|| self.tunnel.register(self.inbox.poll.registry(), TUNNEL)),
            (true, false) => self.tunnel.deregister(self.inbox.poll.registry()),
            _ => Ok(()),
        }
    }

    fn is_at_ease(&self) -> bool {
        self.has_met_nodes && self.silent_rounds.is_none()
    }

    /// Returns how many probes have been answered.
    fn keep_survey(&mut self, now: Instant) -> usize {
        let (mut answers, (hearing, next_listening)) = (0, &mut self.hearing);
        while let Some((node, round)) = self.tunnel.poll_full_answer() {
            let rounds = round.map_or(0, |it| self.round.get().saturating_sub(it.get()));
            let took = hearing::ROUND * u32::try_from(rounds).unwrap_or(u32::MAX);
            if let Some((survey, _)) = &mut self.survey {
                survey.note_answer(node, took);
                hearing.note_answer(node);
            }
            if took < survey::LATE {
                self.trial.note_answer(node);
            }
            self.jam.note_answer(node, took);
            self.choke.note_answer(node, took);
            answers += 1;
        }
        if now >= *next_listening {
            (*next_listening, self.round) = (now + hearing::ROUND, self.round.saturating_add(1));
            self.common.is_jammed.store(self.jam.next_round(), Ordering::Relaxed);
            let is_choked = self.choke.next_round();
            self.common.is_choked.store(is_choked, Ordering::Relaxed);
            let mut verdicts = self.trial.next_round();
            let mut probed = BTreeSet::from_iter(self.trial.nodes());
            if let Some((survey, next_round)) = &mut self.survey {
                probed.extend(hearing.next_round(survey.groups()));
                if now >= *next_round {
                    *next_round = (*next_round).max(now - hearing::ROUND) + survey::ROUND;
                    probed.extend(survey.next_round());
                    verdicts.extend(self.trial.settle(|node| survey.has_lost(node)));
                }
            }
            for shard in self.common.shards.iter().filter(|_| !verdicts.is_empty()) {
                shard.request(Request::Update(Update::Tried(super::shard::now(), verdicts.clone())));
            }
            if !is_choked || self.round.get().is_multiple_of(ROUNDS_APART_IF_CHOKED) {
                probed.into_iter().for_each(|node| self.tunnel.probe_in_full(node, self.round));
            }
        }
        let reach = self.survey.as_mut().map_or([Reach::All; 2], |(survey, _)| {
            let (surveyed, heard) = (survey.reach(), hearing.reach());
            [0, 1].map(|it| surveyed[it].max(heard[it]))
        });
        self.common.standing.set_reach(if self.has_met_nodes { reach } else { [Reach::NoNode; 2] });
        answers
    }

    fn greet_nodes(&mut self, now: Instant) {
        self.common.masters.expire(now, self.common.credentials.revoked());
        if let Some(nodes) = &self.nodes {
            nodes.iter().chain(&self.former_nodes).for_each(|node| self.tunnel.prepare(now, *node));
            self.has_met_nodes |=
                nodes.iter().all(|node| self.tunnel.is_open(*node)) || now > self.last_progress + STRAGGLERS;
            self.silent_rounds = self.silent_rounds.filter(|_| !nodes.is_empty());
            if let Some(rounds) = &mut self.silent_rounds {
                *rounds = rounds.saturating_add(1);
                let some = nodes.iter().choose_multiple(&mut rand::rng(), PROBES_IN_A_ROUND);
                some.into_iter().for_each(|node| self.tunnel.probe(*node));
            }
            // One that answers these, and no full probe, lies behind a path with a smaller MTU.
            let lost =
                nodes.iter().filter(|node| self.survey.as_ref().is_some_and(|(it, _)| it.has_lost(node)));
            lost.clone().take(LOST_NODES_TRIED).for_each(|node| self.tunnel.probe(*node));
            let is_cramped = lost.into_iter().any(|node| self.tunnel.loses_full_datagrams(now, *node));
            self.common.standing.set_cramped(is_cramped);
        }
        let is_cut_off = self.silent_rounds.is_some_and(|rounds| rounds > SILENT_ROUNDS);
        self.common.reaches_nodes.store(self.has_met_nodes && !is_cut_off, Ordering::Relaxed);
        self.next_round = now + if self.is_at_ease() { SLOW_ROUNDS } else { QUICK_ROUNDS };
    }
}
