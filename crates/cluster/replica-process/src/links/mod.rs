//! A replica's connections to the other replicas of its service, one for each.
//!
//! Of two nodes, the one with the lesser name dials. A link is replaced as soon as heartbeats show that
//! its peer is back or has restarted: left to itself, TCP would back off for as long again as the
//! outage lasted. Frames sent while there is no link are dropped. A [`Watch`](watch::Watch) finds the links that are
//! slow for reasons that heartbeats don't show, and small messages also take the [`Shortcut`].

mod head_start;
mod heading;
mod packing;
mod peer;
mod pieces;
mod shortcut;
mod watch;

use std::collections::{BTreeMap, VecDeque};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hosting::channel::{Life, Verdict};
use hosting::uplink::Uplink;
use mio::{Registry, Token};
use model::{NodeAddress, Placement};
use replica::{Message, Urgency};
use wire::tls::{self, Connection, Route};
use wire::{Credentials, NodeId, Role, ServiceId};

pub(super) use self::heading::Arrived;
use self::heading::Greeting;
pub use self::heading::Heading;
use self::peer::{Link, Peer, Way};
pub use self::pieces::Piece;
pub(super) use self::shortcut::Shortcut;

/// How long a dial has before the next replaces it. It doubles, in case the machines are just slow.
const FIRST_PATIENCE: Duration = Duration::from_millis(250);
const LONGEST_PATIENCE: Duration = Duration::from_secs(4);
/// Even a slow machine's kernel answers at once. If it doesn't, the way is cut, and may be mended at any moment.
const PATIENCE_WITH_SILENCE: Duration = Duration::from_secs(1);
/// Connections that have not said who they are. The oldest gives way, so strangers block nobody.
const MAX_ARRIVALS: usize = 32;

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
            self.peers.entry(node).or_insert(Peer::new(address, dial_at)).address = address;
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
        Ok(Link::new(connection, self.last_token, self.uplink)?)
    }

    pub fn deadline(&self) -> Option<Instant> {
        let dials = self.peers.values().filter_map(|peer| peer.dial_at);
        dials.chain(self.peer_links().flat_map(|link| [link.turn_at, link.watch.deadline()]).flatten()).min()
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
            if !peer.link.as_ref().is_some_and(Link::is_connected) {
                peer.patience = peer.patience.min(PATIENCE_WITH_SILENCE);
            }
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
        let went_ahead = twin.is_some() && urgency == Urgency::InOrder;
        let Some(link) = peer.link.as_mut().filter(|link| link.has_room(went_ahead)) else {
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
        for (node, message) in self.shortcut.receive(now) {
            let Some(peer) = self.peers.get_mut(&node) else { continue };
            peer.link.iter_mut().for_each(|link| link.note_winner(&message, Way::Shortcut));
            arrived.push(Arrived::Message(node, message));
        }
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
            link.readable = false;
            self.arrivals.push_back(link);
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
                link.life = Some(greeting.life);
                let link = self.greet(link);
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
