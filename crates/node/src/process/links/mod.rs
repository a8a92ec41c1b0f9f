//! A replica's connections to the other replicas of its service, one for each.
//!
//! Of two nodes, the one with the lesser name dials. A link is replaced as soon as heartbeats show that
//! its peer is back or has restarted: left to itself, TCP would back off for as long again as the
//! outage lasted. Frames sent while there is no link are dropped. A [`Watch`] finds the links that are
//! slow for reasons that heartbeats don't show, and small messages also take the [`Shortcut`].

mod head_start;
mod packing;
mod shortcut;
mod watch;

use std::collections::{BTreeMap, VecDeque};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use mio::{Registry, Token};
use replica::{Message, Urgency};
use serde::{Deserialize, Serialize};
use state::ContentHash;
use wire::tls::{self, Connection, Route};
use wire::{Credentials, NodeId, Role, ServiceId};

use self::head_start::HeadStart;
use self::packing::Packer;
pub(super) use self::shortcut::Shortcut;
use self::shortcut::Twin;
use self::watch::Watch;
use super::copies::CopyRequest;
use crate::channel::{Life, Verdict};
use crate::uplink::{Standing, Turns, Uplink};
use crate::{NodeAddress, Placement};

/// How long a dial has before the next replaces it. It doubles, in case the machines are just slow.
const FIRST_PATIENCE: Duration = Duration::from_millis(250);
const LONGEST_PATIENCE: Duration = Duration::from_secs(4);
/// Connections that have not said who they are. The oldest gives way, so strangers block nobody.
const MAX_ARRIVALS: usize = 32;
/// Far above what a primary sends unacknowledged. Only repeats to a stopped peer add up to it.
const MAX_BACKLOG: usize = 256 << 20;
/// A wait for a turn of at least this shows that others want the machine's link too, or that it is slow.
const TELLING_WAIT: Duration = Duration::from_millis(1);
const CONTENDED_FOR: Duration = Duration::from_secs(1);
/// Backlogs that differ by less than this are as good as equal.
const LEVEL_WITHIN: usize = 128 << 10;

/// Starts each frame. In `Message`, the rest of the frame is the payload.
#[derive(Serialize, Deserialize)]
pub(super) enum Heading {
    /// Opens a link, each way.
    Link(Greeting),
    /// Opens a connection for one copy.
    Copy(CopyRequest),
    Message,
    /// Replicas pass placements on, so that all know each other's addresses even if only one was told.
    Placement(Placement),
    /// How much of its copy the sender has received, in percent.
    Copied(u8),
    /// As `Message`, but compressed.
    Packed,
    /// A later epoch will need this large base file.
    Stock(ContentHash),
    Stocked(ContentHash),
    /// As `Message`, but it has also gone by the shortcut.
    Twin(Twin),
    /// Whether the sender is now writing a checkpoint.
    Checkpointing(bool),
    /// From the primary, as long as it holds: the service is heavy, and its replicas give way to others.
    Heavy,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Greeting {
    life: Life,
    placement: Placement,
    shortcut_port: u16,
}

impl Heading {
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("plain data serializes").into()
    }

    fn split(frame: Bytes) -> Result<(Self, Bytes)> {
        let (heading, rest) = postcard::take_from_bytes(&frame)?;
        Ok((heading, frame.slice(frame.len() - rest.len()..)))
    }
}

pub(super) enum Arrived {
    Message(NodeId, Bytes),
    Placement(Placement),
    Copied(NodeId, u8),
    Heavy,
    Stock(NodeId, ContentHash),
    Stocked(NodeId, ContentHash),
    CopyRequest(CopyRequest, Box<Connection>),
}

struct Link {
    connection: Connection,
    token: Token,
    /// Known once the peer has greeted.
    life: Option<Life>,
    readable: bool,
    turns: Turns,
    /// Set while its backlog waits for a turn on the machine's link.
    turn_at: Option<Instant>,
    /// Set for a while after it had to wait long for one.
    contended_until: Option<Instant>,
    packer: Packer,
    watch: Watch,
    head_start: HeadStart,
    /// What was last said about checkpoints, by this end and by the peer.
    told_checkpointing: bool,
    peer_is_checkpointing: bool,
}

impl Link {
    /// `least` is the smallest backlog of any link.
    fn flush(&mut self, now: Instant, least: usize, heavy: bool) -> Result<(), tls::Error> {
        let standing = Standing { heavy, behind: self.connection.backlog() > 2 * least + LEVEL_WITHIN };
        if self.connection.backlog() > 0 {
            self.watch.note_sending(now);
        }
        self.turn_at = self.turns.flush(&mut self.connection, now, standing)?;
        self.watch.look(now, &self.connection)?;
        self.contended_until.take_if(|until| now >= *until);
        if self.turn_at.is_some_and(|at| at >= now + TELLING_WAIT) {
            self.contended_until = Some(now + CONTENDED_FOR);
        }
        Ok(())
    }
}

struct Peer {
    address: SocketAddr,
    link: Option<Link>,
    /// From its last greeting.
    shortcut: Option<SocketAddr>,
    suspected: bool,
    /// Set while this end should dial, and has no greeted link.
    dial_at: Option<Instant>,
    patience: Duration,
}

pub(super) struct Links {
    own: NodeId,
    life: Life,
    route: Route,
    credentials: Credentials,
    uplink: Uplink,
    registry: Registry,
    shortcut: Shortcut,
    last_token: Token,
    placement: Placement,
    peers: BTreeMap<NodeId, Peer>,
    arrivals: VecDeque<Link>,
    /// Whether it gets fewer turns on the machine's link.
    pub heavy: bool,
    pub rejected: u64,
}

impl Links {
    /// Uses the tokens above the shortcut's.
    pub fn new(
        own: NodeId,
        life: Life,
        service: ServiceId,
        credentials: Credentials,
        uplink: Uplink,
        registry: Registry,
        shortcut: Shortcut,
    ) -> Self {
        let (placement, peers, arrivals) = Default::default();
        let route = Route::Replica(service);
        Self {
            own,
            life,
            route,
            credentials,
            uplink,
            registry,
            last_token: shortcut.token,
            shortcut,
            placement,
            peers,
            arrivals,
            heavy: false,
            rejected: 0,
        }
    }

    pub fn place(&mut self, now: Instant, placement: &Placement) {
        self.peers.retain(|node, _| placement.nodes().any(|it| it.node == *node));
        for &NodeAddress { node, address } in placement.nodes().filter(|it| it.node != self.own) {
            let dial_at = (self.own < node).then_some(now);
            let peer = Peer {
                address,
                link: None,
                shortcut: None,
                suspected: false,
                dial_at,
                patience: FIRST_PATIENCE,
            };
            self.peers.entry(node).or_insert(peer).address = address;
        }
        self.placement = placement.clone();
        self.send_to_all(Heading::Placement(placement.clone()));
    }

    pub fn address_of(&self, node: NodeId) -> Option<NodeAddress> {
        self.peers.get(&node).map(|peer| NodeAddress { node, address: peer.address })
    }

    /// Takes the heartbeats' verdict on a peer.
    pub fn judge(&mut self, now: Instant, node: NodeId, verdict: Verdict) {
        let life = if let Verdict::Alive(life) = verdict { Some(life) } else { None };
        let Some(peer) = self.peers.get_mut(&node) else { return };
        let was_suspected = std::mem::replace(&mut peer.suspected, life.is_none());
        let linked_life = peer.link.as_ref().and_then(|link| link.life);
        if life.is_some() && self.own < node && (was_suspected || linked_life != life) {
            (peer.link, peer.dial_at, peer.patience) = (None, Some(now), FIRST_PATIENCE);
        }
    }

    pub fn count_alive(&self) -> usize {
        self.peers.values().filter(|peer| !peer.suspected).count()
    }

    /// The life of the process at the other end of a node's link.
    pub fn life_of(&self, node: NodeId) -> Option<Life> {
        self.peers.get(&node)?.link.as_ref()?.life
    }

    /// Takes a socket that the daemon accepted.
    pub fn accept(&mut self, socket: TcpStream) {
        let accepted = Connection::accept(&self.credentials, socket, self.route, &[Role::Node]);
        let Ok(link) = accepted.and_then(|connection| self.register(connection)) else { return };
        self.arrivals.push_back(link);
        if self.arrivals.len() > MAX_ARRIVALS {
            self.arrivals.pop_front();
            self.rejected += 1;
        }
    }

    fn register(&mut self, mut connection: Connection) -> Result<Link, tls::Error> {
        self.last_token.0 += 1;
        connection.register(&self.registry, self.last_token)?;
        Ok(Link {
            watch: Watch::new(Instant::now(), &connection)?,
            connection,
            token: self.last_token,
            life: None,
            readable: true,
            turns: Turns::new(self.uplink),
            turn_at: None,
            contended_until: None,
            packer: Packer::default(),
            head_start: HeadStart::default(),
            told_checkpointing: false,
            peer_is_checkpointing: false,
        })
    }

    pub fn deadline(&self) -> Option<Instant> {
        let dials = self.peers.values().filter_map(|peer| peer.dial_at);
        dials.chain(self.peer_links().flat_map(|link| [link.turn_at, link.watch.next_look]).flatten()).min()
    }

    /// Whether messages have lately had to wait for the machine's link.
    pub fn is_contended(&self) -> bool {
        self.peer_links().any(|link| link.turn_at.or(link.contended_until).is_some())
    }

    /// What the network adds to a commit, however small the epoch.
    pub fn delay(&self) -> Duration {
        let heard = self.peers.values().filter(|peer| !peer.suspected);
        heard.filter_map(|peer| Some(peer.link.as_ref()?.watch.delay())).min().unwrap_or_default()
    }

    fn peer_links(&self) -> impl Iterator<Item = &Link> {
        self.peers.values().filter_map(|peer| peer.link.as_ref())
    }

    pub fn dial(&mut self, now: Instant) {
        while let Some((&node, peer)) =
            self.peers.iter().find(|(_, peer)| peer.dial_at.is_some_and(|at| at <= now))
        {
            let dialled = Connection::connect(&self.credentials, peer.address, node.into(), self.route);
            let link =
                dialled.and_then(|connection| self.register(connection)).ok().map(|link| self.greet(link));
            let peer = self.peers.get_mut(&node).expect("it was just found");
            (peer.link, peer.dial_at) = (link, Some(now + peer.patience));
            peer.patience = (peer.patience * 2).min(LONGEST_PATIENCE);
        }
    }

    fn greet(&self, mut link: Link) -> Link {
        let (life, placement, shortcut_port) = (self.life, self.placement.clone(), self.shortcut.port);
        link.connection.send(Heading::Link(Greeting { life, placement, shortcut_port }).encode());
        link
    }

    pub fn mark_readable(&mut self, token: Token) {
        self.shortcut.readable |= token == self.shortcut.token;
        let links = self.peers.values_mut().filter_map(|peer| peer.link.as_mut()).chain(&mut self.arrivals);
        links.filter(|link| link.token == token).for_each(|link| link.readable = true);
    }

    /// Whether [`receive`](Self::receive) may have more.
    pub fn is_readable(&self) -> bool {
        self.shortcut.readable || self.peer_links().chain(&self.arrivals).any(|link| link.readable)
    }

    fn link(&mut self, node: NodeId) -> Option<&mut Link> {
        self.peers.get_mut(&node)?.link.as_mut()
    }

    pub fn send(&mut self, to: NodeId, heading: Heading) {
        self.link(to).into_iter().for_each(|link| link.connection.send(heading.encode()));
    }

    pub fn send_to_all(&mut self, heading: Heading) {
        for link in self.peers.values_mut().filter_map(|peer| peer.link.as_mut()) {
            link.connection.send(heading.encode());
        }
    }

    pub fn send_message(&mut self, now: Instant, to: NodeId, message: &Message) {
        let Some(peer) = self.peers.get_mut(&to) else { return };
        let (mut parts, urgency) = (message.encode(), message.urgency());
        let twin = peer.send_ahead(now, &mut self.shortcut, urgency, &parts);
        let Some(link) = peer.link.as_mut().filter(|link| link.connection.backlog() < MAX_BACKLOG) else {
            return;
        };
        match link.contended_until.filter(|_| twin.is_none()).and_then(|_| link.packer.pack(&parts)) {
            Some(packed) => parts = vec![Heading::Packed.encode(), packed],
            None => parts.insert(0, twin.map_or(Heading::Message, Heading::Twin).encode()),
        }
        if urgency == Urgency::InOrder {
            link.connection.send_bulk(parts);
        } else {
            link.connection.send_parts(&parts);
        }
    }

    /// Tells the peers that don't know it yet whether this replica is writing a checkpoint.
    pub fn announce_checkpointing(&mut self, is_writing: bool) {
        for link in self.peers.values_mut().filter_map(|peer| peer.link.as_mut()) {
            if std::mem::replace(&mut link.told_checkpointing, is_writing) != is_writing {
                link.connection.send(Heading::Checkpointing(is_writing).encode());
            }
        }
    }

    pub fn is_a_peer_checkpointing(&self) -> bool {
        let heard = self.peers.values().filter(|peer| !peer.suspected);
        heard.filter_map(|peer| peer.link.as_ref()).any(|link| link.peer_is_checkpointing)
    }

    /// This node's place among the service's nodes, by name.
    pub fn rank(&self) -> usize {
        self.peers.range(..self.own).count()
    }

    pub fn rejected(&self) -> u64 {
        self.rejected + self.shortcut.rejected()
    }

    pub fn flush(&mut self, now: Instant) {
        self.shortcut.flush();
        self.arrivals.retain_mut(|link| link.connection.flush().is_ok());
        let heavy = self.heavy;
        let least = self.peer_links().map(|link| link.connection.backlog()).min().unwrap_or(0);
        let flush = |(&node, peer): (&NodeId, &mut Peer)| {
            Some((node, peer.link.as_mut()?.flush(now, least, heavy).err()?))
        };
        while let Some((node, error)) = self.peers.iter_mut().find_map(flush) {
            self.hang_up(now, node, &error.into());
        }
    }

    /// Ends a link, so that both ends start afresh.
    fn hang_up(&mut self, now: Instant, node: NodeId, cause: &anyhow::Error) {
        let Some(peer) = self.peers.get_mut(&node) else { return };
        if peer.link.take().is_some() && self.own < node {
            peer.dial_at.get_or_insert(now);
        }
        self.note_failure(cause);
    }

    fn note_failure(&mut self, cause: &anyhow::Error) {
        let cause_in_tls = cause.downcast_ref::<tls::Error>();
        self.rejected += u64::from(cause_in_tls.is_none_or(tls::Error::is_rejection));
        if let Some(tls::Error::Version { .. }) = cause_in_tls {
            tracing::warn!("{cause}");
        } else {
            tracing::debug!("a link ended: {cause:#}");
        }
    }

    /// Adds what has arrived to `arrived`: at most one frame from each connection.
    pub fn receive(&mut self, now: Instant, arrived: &mut Vec<Arrived>) {
        let early = self.shortcut.receive(now).into_iter().filter(|(node, _)| self.peers.contains_key(node));
        arrived.extend(early.map(|(node, message)| Arrived::Message(node, message)));
        while let Some(place) = self.arrivals.iter().position(|link| link.readable) {
            let link = self.arrivals.remove(place).expect("it was just found");
            if let Err(cause) = self.receive_opening(link, arrived) {
                self.note_failure(&cause);
            }
        }
        let mut failed = Vec::new();
        for (&node, peer) in &mut self.peers {
            failed.extend(
                peer.receive(now, node, &mut self.shortcut, arrived).err().map(|cause| (node, cause)),
            );
        }
        failed.into_iter().for_each(|(node, cause)| self.hang_up(now, node, &cause));
    }

    fn receive_opening(&mut self, mut link: Link, arrived: &mut Vec<Arrived>) -> Result<()> {
        let Some(frame) = link.connection.receive()? else {
            self.arrivals.push_back(Link { readable: false, ..link });
            return Ok(());
        };
        let from = link.connection.peer().and_then(|peer| peer.node()).context("only nodes are admitted")?;
        // A newcomer that this replica has not heard of yet is admitted when it dials again.
        ensure!(self.peers.contains_key(&from), "{from} has no replica of this service");
        match Heading::split(frame)? {
            (Heading::Copy(request), _) => {
                link.connection.deregister(&self.registry)?;
                arrived.push(Arrived::CopyRequest(request, Box::new(link.connection)));
            }
            (Heading::Link(greeting), _) => {
                let link = self.greet(Link { life: Some(greeting.life), ..link });
                let peer = self.peers.get_mut(&from).expect("it was just found");
                peer.link = Some(link);
                peer.shortcut = Some(SocketAddr::new(peer.address.ip(), greeting.shortcut_port));
                arrived.push(Arrived::Placement(greeting.placement));
            }
            _ => bail!("{from} did not greet"),
        }
        Ok(())
    }
}

impl Peer {
    /// Sends a message by the shortcut, if the link might keep it waiting.
    fn send_ahead(
        &mut self,
        now: Instant,
        shortcut: &mut Shortcut,
        urgency: Urgency,
        parts: &[Bytes],
    ) -> Option<Twin> {
        let to = self.shortcut?;
        match (urgency, &mut self.link) {
            (Urgency::Rare, _) => Some(shortcut.send(now, to, None, parts)),
            // With no link at all, a backup should seem out of reach: it can't be sent any epoch.
            (Urgency::Relayed, _) | (_, None) => None,
            (Urgency::Frequent, Some(link)) => {
                link.watch.is_held_up().then(|| shortcut.send(now, to, None, parts))
            }
            (Urgency::InOrder, Some(Link { watch, head_start, .. })) => {
                (head_start.covers(now, parts.iter().map(Bytes::len).sum()) && watch.is_held_up())
                    .then_some(())?;
                Some(*head_start.last.insert(shortcut.send(now, to, head_start.last, parts)))
            }
        }
    }

    fn receive(
        &mut self,
        now: Instant,
        node: NodeId,
        shortcut: &mut Shortcut,
        arrived: &mut Vec<Arrived>,
    ) -> Result<()> {
        let Some(link) = self.link.as_mut().filter(|link| link.readable) else { return Ok(()) };
        let Some(frame) = link.connection.receive()? else {
            link.readable = false;
            return Ok(());
        };
        match Heading::split(frame)? {
            (Heading::Message, message) => arrived.push(Arrived::Message(node, message)),
            (Heading::Stock(blob), _) => arrived.push(Arrived::Stock(node, blob)),
            (Heading::Stocked(blob), _) => arrived.push(Arrived::Stocked(node, blob)),
            (Heading::Packed, packed) => arrived.push(Arrived::Message(node, packing::unpack(&packed)?)),
            (Heading::Placement(placement), _) => arrived.push(Arrived::Placement(placement)),
            (Heading::Twin(twin), message) => {
                arrived.extend(shortcut.is_first(twin).then_some(Arrived::Message(node, message)));
            }
            (Heading::Checkpointing(is_writing), _) => link.peer_is_checkpointing = is_writing,
            (Heading::Link(Greeting { life, placement, shortcut_port }), _) => {
                ensure!(link.life.replace(life).is_none(), "{node} greeted twice");
                (self.dial_at, self.patience) = (None, FIRST_PATIENCE);
                shortcut
                    .prepare(now, *self.shortcut.insert(SocketAddr::new(self.address.ip(), shortcut_port)));
                arrived.push(Arrived::Placement(placement));
            }
            (Heading::Copied(percent), _) => arrived.push(Arrived::Copied(node, percent)),
            (Heading::Heavy, _) => arrived.push(Arrived::Heavy),
            (Heading::Copy(_), _) => bail!("{node} asked for a copy on its link"),
        }
        Ok(())
    }
}
