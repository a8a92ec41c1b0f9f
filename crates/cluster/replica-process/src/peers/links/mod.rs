//! A replica's [`quic`] links to the other replicas of its service, one for each.
//!
//! Of two nodes, the one with the lesser name dials, and the two greet each other over TLS. A link outlasts
//! short outages. It is replaced when its peer has restarted, or answers a dial and not the link. Its frames are
//! then lost. A replica that has missed a move learns of it from the first newcomer that calls.

mod flow;
mod handshake;
mod header;
mod link;
mod packing;
mod peer;
mod pump;
mod sockets;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use bytes::Bytes;
use hosting::channel::{Incarnation, Verdict};
use hosting::uplink::Uplink;
use mio::{Registry, Token, Waker};
use model::{NodeAddress, Placement};
use replica::Message;
use state::Moment;
use wire::quic::{self, Lane};
use wire::tls::{self, Connection, Route};
use wire::{Credentials, NodeId, Role, ServiceId};

use self::flow::Share;
use self::handshake::Handshake;
pub(crate) use self::header::Arrived;
use self::header::Greeting;
pub use self::header::Header;
use self::link::Link;
use self::peer::Peer;
use self::sockets::Side;
pub(crate) use self::sockets::Sockets;
use super::copies::CopyRequest;

/// Connections that have not said who they are. The oldest gives way, so strangers block nobody.
const MAX_ARRIVALS: usize = 32;

/// Who this end is.
pub(crate) struct Own {
    pub node: NodeId,
    pub incarnation: Incarnation,
    pub service: ServiceId,
    pub credentials: Credentials,
    pub uplink: Uplink,
}

pub(crate) struct Links {
    own: Own,
    sockets: Sockets,
    registry: Registry,
    waker: Arc<Waker>,
    last_token: Token,
    placement: Placement,
    peers: BTreeMap<NodeId, Peer>,
    arrivals: VecDeque<Handshake>,
    /// Whether it gets fewer turns on the machine's link.
    pub heavy: bool,
    pub rejected: u64,
}

impl Links {
    /// Uses the tokens above the sockets'.
    pub fn new(own: Own, sockets: Sockets, registry: &Registry, waker: Arc<Waker>) -> Result<Self> {
        let (placement, peers, arrivals) = Default::default();
        Ok(Self {
            own,
            registry: registry.try_clone()?,
            waker,
            last_token: Token(sockets.token.0 + 1),
            sockets,
            placement,
            peers,
            arrivals,
            heavy: false,
            rejected: 0,
        })
    }

    pub fn place(&mut self, now: Instant, placement: &Placement) {
        let has_left = |node: &NodeId, _: &mut Peer| placement.nodes().all(|it| it.node != *node);
        self.peers.extract_if(.., has_left).for_each(|(_, mut peer)| peer.hang_up(now, &mut self.sockets));
        for &NodeAddress { node, address } in placement.nodes().filter(|it| it.node != self.own.node) {
            self.peers.entry(node).or_insert(Peer::new(now, address, self.own.node < node)).address = address;
        }
        self.placement = placement.clone();
        self.send_to_all(Header::Placement(placement.clone()));
    }

    /// No handshake gives those a link again.
    pub fn shut_out_revoked(&mut self, now: Instant) {
        for (&node, peer) in &mut self.peers {
            if self.own.credentials.revoked().contains(node.into()) {
                peer.hang_up(now, &mut self.sockets);
            }
        }
    }

    /// Whether what a peer has passed on is later than the placement here, and more than that peer's word.
    pub fn is_news(&mut self, from: NodeId, placement: &Placement) -> bool {
        if placement.generation <= self.placement.generation {
            return false;
        }
        let is_traced = self.own.credentials.can_trace(self.own.service, placement);
        self.rejected += u64::from(!is_traced);
        if !is_traced && self.rejected.is_power_of_two() {
            tracing::warn!("{from} passed on a placement that no control daemon has signed");
        }
        is_traced
    }

    pub fn address_of(&self, node: NodeId) -> Option<NodeAddress> {
        self.peers.get(&node).map(|peer| NodeAddress { node, address: peer.address })
    }

    /// Takes the heartbeats' verdict on a peer.
    pub fn judge(&mut self, now: Instant, node: NodeId, verdict: Verdict) {
        let Some(peer) = self.peers.get_mut(&node) else { return };
        peer.suspected = verdict.incarnation().is_none();
        let known_incarnation = std::mem::replace(&mut peer.known_incarnation, verdict.incarnation());
        match verdict.incarnation() {
            // A process that is busy now and then must get to finish its handshake.
            Some(incarnation) if known_incarnation == Some(incarnation) => {}
            Some(incarnation) => peer.note_alive(now, incarnation, &mut self.sockets),
            // An election may follow, and an idle link doesn't show whether it still works. Nor has its window
            // opened for what a new primary begins with: the end of its log, and its clients' backlog.
            None => {
                self.send_to_all(Header::Placement(self.placement.clone()));
                let others = self.peers.values_mut().filter(|peer| !peer.suspected);
                others.filter_map(|peer| peer.link.as_mut()).for_each(Link::hurry);
            }
        }
    }

    pub fn alive(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().filter(|(_, peer)| !peer.suspected).map(|(node, _)| *node)
    }

    /// The incarnation of the process at the other end of a node's link.
    pub fn incarnation_of(&self, node: NodeId) -> Option<Incarnation> {
        Some(self.peers.get(&node)?.link.as_ref()?.incarnation)
    }

    /// Tells a node's link from any that replaces it.
    pub fn made_at(&self, node: NodeId) -> Option<Instant> {
        Some(self.peers.get(&node)?.link.as_ref()?.made_at)
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.peers.values().filter_map(Peer::deadline).min()
    }

    /// Whether messages have lately had to wait for the machine's link.
    pub fn is_contended(&self) -> bool {
        self.links().any(Link::is_contended)
    }

    /// What the network adds to a commit, however small the epoch.
    pub fn round_trip(&self) -> Duration {
        self.live_links().filter_map(Link::round_trip).min().unwrap_or_default()
    }

    /// What it adds beyond that, by losing packets on the way to every backup.
    pub fn repair(&self) -> Duration {
        self.live_links().filter_map(Link::repair).min().unwrap_or_default()
    }

    fn links(&self) -> impl Iterator<Item = &Link> {
        self.peers.values().filter_map(|peer| peer.link.as_ref())
    }

    fn live_links(&self) -> impl Iterator<Item = &Link> {
        self.peers.values().filter(|peer| !peer.suspected).filter_map(|peer| peer.link.as_ref())
    }

    pub fn send(&mut self, to: NodeId, header: Header) {
        self.send_parts(to, Lane::Urgent, vec![header.encode()]);
    }

    pub fn send_parts(&mut self, to: NodeId, lane: Lane, parts: Vec<Bytes>) {
        if let Some(peer) = self.peers.get_mut(&to) {
            peer.send(lane, parts);
        }
    }

    /// See [`quic::Link::hurry`].
    pub fn hurry(&mut self, to: NodeId) {
        self.peers.get_mut(&to).and_then(|peer| peer.link.as_mut()).into_iter().for_each(Link::hurry);
    }

    pub fn send_to_all(&mut self, header: Header) {
        self.peers.values_mut().for_each(|peer| peer.send(Lane::Urgent, vec![header.encode()]));
    }

    pub fn send_message(&mut self, to: NodeId, message: &Message) {
        let Some(peer) = self.peers.get_mut(&to) else { return };
        let mut parts = message.encode();
        match peer.link.as_mut().and_then(|link| link.pack(&parts)) {
            Some(packed) => parts = vec![Header::Packed.encode(), packed],
            None => parts.insert(0, Header::Message.encode()),
        }
        peer.send(if message.is_append() { Lane::Bulk } else { Lane::Urgent }, parts);
    }

    /// Tells the peers that don't know it yet whether this replica is writing a checkpoint.
    pub fn announce_checkpointing(&mut self, is_writing: bool) {
        for link in self.peers.values_mut().filter_map(|peer| peer.link.as_mut()) {
            if std::mem::replace(&mut link.told_checkpointing, is_writing) != is_writing {
                link.send(Lane::Urgent, &[Header::Checkpointing(is_writing).encode()]);
            }
        }
    }

    pub fn announce_clearance(&mut self, clearance: model::Clearance) {
        for link in self.peers.values_mut().filter_map(|peer| peer.link.as_mut()) {
            if std::mem::replace(&mut link.told_clearance, clearance) != clearance {
                link.send(Lane::Urgent, &[Header::Clearance(clearance).encode()]);
            }
        }
    }

    /// Tells the peers that don't know it yet how slow this replica's disk is.
    pub fn announce_flush_time(&mut self, flush: Duration) {
        for link in self.peers.values_mut().filter_map(|peer| peer.link.as_mut()) {
            if std::mem::replace(&mut link.told_flush, flush) != flush {
                link.send(Lane::Urgent, &[Header::SlowFlush(flush.as_millis() as u16).encode()]);
            }
        }
    }

    /// That of the last disk that a commit needs.
    pub fn slow_flush(&self, own: Duration, majority: usize) -> Duration {
        let all = || self.live_links().map(|link| link.peers_flush).chain([own]);
        let is_enough = |time: &Duration| all().filter(|other| other <= time).count() >= majority;
        all().filter(is_enough).min().unwrap_or_default()
    }

    pub fn ask_new_links_the_time(&mut self, now: Moment) {
        for link in self.peers.values_mut().filter_map(|peer| peer.link.as_mut()) {
            if !std::mem::replace(&mut link.has_asked_time, true) {
                link.send(Lane::Urgent, &[Header::AskTime(now).encode()]);
            }
        }
    }

    pub fn is_a_peer_checkpointing(&self) -> bool {
        self.live_links().any(|link| link.peer_is_checkpointing)
    }

    /// This node's place among the service's nodes, by name.
    pub fn rank(&self) -> usize {
        self.peers.range(..self.own.node).count()
    }

    /// Sends the frames that are queued. Acknowledgements wait for [`finish_turn`](Self::finish_turn), since
    /// there may yet be a frame for them to go with.
    pub fn flush(&mut self, now: Instant) {
        self.transmit(now, true);
    }

    /// Does all that is due.
    pub fn finish_turn(&mut self, now: Instant) {
        while let Some((&node, _)) = self.peers.iter().find(|(_, peer)| peer.is_due_a_dial(now)) {
            self.dial(now, node);
        }
        self.transmit(now, false);
    }

    fn transmit(&mut self, now: Instant, only_frames: bool) {
        let share = Share { least: self.links().map(Link::backlog).min().unwrap_or(0), heavy: self.heavy };
        for link in self.peers.values_mut().filter_map(|peer| peer.link.as_mut()) {
            link.lend_if_rushed(share, &self.sockets, &self.waker);
        }
        // Links take their turns by rounds, so that each has as much to send as the others.
        let mut has_more = true;
        while std::mem::take(&mut has_more) {
            for peer in self.peers.values_mut() {
                match peer.link.as_mut().map_or(Ok(false), |link| link.take_turns(now)) {
                    Ok(is_eager) => has_more |= is_eager,
                    Err(cause) => {
                        peer.hang_up(now, &mut self.sockets);
                        self.rejected += u64::from(is_rejection(&cause.into()));
                    }
                }
            }
        }
        for link in self.peers.values_mut().filter_map(|peer| peer.link.as_mut()) {
            link.transmit(now, &self.sockets, only_frames);
        }
        for peer in self.peers.values_mut().filter(|peer| peer.link.is_some()) {
            if let Err(cause) = peer.check_silence(now) {
                peer.hang_up(now, &mut self.sockets);
                self.rejected += u64::from(is_rejection(&cause));
            }
        }
    }

    pub fn mark_readable(&mut self, token: Token) {
        self.sockets.mark_readable(token);
        let dialled = self.peers.values_mut().filter_map(|peer| peer.handshake.as_mut());
        dialled
            .chain(&mut self.arrivals)
            .for_each(|handshake| handshake.is_ready |= handshake.token == token);
    }

    /// Whether [`receive`](Self::receive) may have more.
    pub fn is_readable(&self) -> bool {
        let dialled = self.peers.values().filter_map(|peer| peer.handshake.as_ref());
        self.sockets.is_readable()
            || self.links().any(Link::has_frames)
            || dialled.chain(&self.arrivals).any(|handshake| handshake.is_ready)
    }

    pub fn receive(&mut self, now: Instant) -> Vec<Arrived> {
        let mut arrived = Vec::new();
        self.advance_handshakes(now, &mut arrived);
        self.sockets.receive(|datagrams| {
            // A machine with several addresses may send from another than it is called at.
            let from = datagrams.from;
            let links = self.peers.values_mut().filter_map(|peer| peer.link.as_mut());
            match links.filter(|it| it.address().port() == from.port()).max_by_key(|it| it.address() == from)
            {
                Some(link) => link.handle(now, datagrams),
                None => self.rejected += datagrams.count() as u64,
            }
        });
        for (&node, peer) in &mut self.peers {
            if let Err(cause) = peer.receive(now, node, &mut arrived) {
                peer.hang_up(now, &mut self.sockets);
                self.rejected += u64::from(is_rejection(&cause));
            }
        }
        arrived
    }

    /// Takes a socket that the daemon accepted.
    pub fn accept(&mut self, socket: TcpStream) {
        let accepted = Connection::accept(&self.own.credentials, socket, self.route(), &[Role::Node]);
        let Ok(handshake) = self.begin_handshake(accepted) else { return };
        self.arrivals.push_back(handshake);
        if self.arrivals.len() > MAX_ARRIVALS {
            self.arrivals.pop_front();
            self.rejected += 1;
        }
    }

    fn dial(&mut self, now: Instant, node: NodeId) {
        let (address, side) = (self.peers[&node].address, self.peers[&node].next_side());
        let dialled = Connection::connect(&self.own.credentials, address, node.into(), self.route());
        let handshake = self.begin_handshake(dialled).and_then(|mut handshake| {
            match self.peers[&node].dials {
                true => self.greet(&mut handshake, side)?,
                false => handshake.send(Header::Placement(self.placement.clone()))?,
            }
            Ok(handshake)
        });
        let peer = self.peers.get_mut(&node).expect("it was just found");
        peer.note_dialled(now, handshake.ok());
    }

    fn route(&self) -> Route {
        Route::Replica(self.own.service)
    }

    fn begin_handshake(&mut self, connection: Result<Connection, tls::Error>) -> Result<Handshake> {
        self.last_token.0 += 1;
        Handshake::begin(connection?, &self.registry, self.last_token)
    }

    fn greet(&self, handshake: &mut Handshake, side: Side) -> Result<()> {
        handshake.side = side;
        let greeting = Greeting {
            incarnation: self.own.incarnation,
            placement: self.placement.clone(),
            port: self.sockets.port(side)?,
        };
        handshake.send(Header::Link(greeting))
    }

    fn advance_handshakes(&mut self, now: Instant, arrived: &mut Vec<Arrived>) {
        while let Some(place) = self.arrivals.iter().position(|handshake| handshake.is_ready) {
            let handshake = self.arrivals.remove(place).expect("it was just found");
            if let Err(cause) = self.hear_caller(now, handshake, arrived) {
                self.rejected += u64::from(is_rejection(&cause));
            }
        }
        let take_ready =
            |(&node, peer): (&NodeId, &mut Peer)| Some((node, peer.handshake.take_if(|it| it.is_ready)?));
        while let Some((node, handshake)) = self.peers.iter_mut().find_map(take_ready) {
            if let Err(cause) = self.hear_callee(now, node, handshake, arrived) {
                self.rejected += u64::from(is_rejection(&cause));
            }
        }
    }

    fn hear_caller(
        &mut self,
        now: Instant,
        mut handshake: Handshake,
        arrived: &mut Vec<Arrived>,
    ) -> Result<()> {
        let Some((node, header)) = handshake.receive()? else {
            self.arrivals.push_back(handshake);
            return Ok(());
        };
        // A newcomer that this replica has not heard of yet is admitted when it dials again, if its placement is signed.
        if !self.peers.contains_key(&node) {
            if let Header::Link(Greeting { placement, .. }) | Header::Placement(placement) = header {
                arrived.push(Arrived::Placement(node, placement));
            }
            bail!("{node} has no replica of this service");
        }
        match header {
            Header::Placement(placement) => arrived.push(Arrived::Placement(node, placement)),
            Header::Copy(request) => arrived.push(self.copy_request(request, None, handshake)?),
            Header::CopyUnlessBusy(request, patience) => {
                arrived.push(self.copy_request(request, Some(patience), handshake)?)
            }
            Header::Link(greeting) => {
                self.greet(&mut handshake, Side::Usual)?;
                arrived.extend(self.link(now, node, &handshake, greeting, quic::Link::accept)?);
            }
            _ => bail!("{node} did not greet"),
        }
        Ok(())
    }

    fn copy_request(
        &self,
        request: CopyRequest,
        patience: Option<Duration>,
        handshake: Handshake,
    ) -> Result<Arrived> {
        Ok(Arrived::CopyRequest(request, patience, Box::new(handshake.into_connection(&self.registry)?)))
    }

    fn hear_callee(
        &mut self,
        now: Instant,
        node: NodeId,
        mut handshake: Handshake,
        arrived: &mut Vec<Arrived>,
    ) -> Result<()> {
        match handshake.receive()? {
            None => self.peers.get_mut(&node).expect("it was just found").handshake = Some(handshake),
            Some((_, Header::Link(greeting))) => {
                let connect =
                    |credentials: &_, introduction| quic::Link::connect(now, credentials, introduction);
                arrived.extend(self.link(now, node, &handshake, greeting, connect)?);
            }
            Some(_) => bail!("{node} did not greet"),
        }
        Ok(())
    }

    /// Begins the link that a handshake has arranged, and returns the greeting's news.
    fn link(
        &mut self,
        now: Instant,
        node: NodeId,
        handshake: &Handshake,
        greeting: Greeting,
        open: impl FnOnce(&Credentials, quic::Introduction) -> Result<quic::Link, quic::Error>,
    ) -> Result<[Arrived; 2]> {
        let peer = self.peers.get_mut(&node).expect("it was just found");
        let mut introduction = handshake.introduce(SocketAddr::new(peer.address.ip(), greeting.port))?;
        introduction.mtu = introduction.mtu.min(self.sockets.mtu.unwrap_or(u16::MAX));
        let quic = open(&self.own.credentials, introduction)?;
        peer.note_greeted(
            now,
            Link::new(now, quic, handshake.side, greeting.incarnation, self.own.uplink),
            &mut self.sockets,
        );
        Ok([Arrived::Placement(node, greeting.placement), Arrived::Linked(node)])
    }
}

/// Logs why a link or a handshake has ended, and says whether the other end was turned away, and not just lost.
fn is_rejection(cause: &anyhow::Error) -> bool {
    let cause_in_tls = cause.downcast_ref::<tls::Error>();
    if let Some(tls::Error::Version { .. }) = cause_in_tls {
        tracing::warn!("{cause}");
    } else {
        tracing::debug!("a link ended: {cause:#}");
    }
    cause_in_tls.is_none_or(tls::Error::is_rejection)
        && cause.downcast_ref().is_none_or(quic::Error::is_rejection)
}
