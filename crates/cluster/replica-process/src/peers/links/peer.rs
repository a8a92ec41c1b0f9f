//! One other replica: when it is dialled, when its link is given up, and what its frames mean.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use hosting::channel::Incarnation;
use wire::NodeId;
use wire::quic::{self, Lane};

use super::handshake::Handshake;
use super::header::{Arrived, Header};
use super::link::Link;
use super::packing;
use super::sockets::{Side, Sockets};

/// How long a dial has before the next replaces it. It doubles, in case the machines are just slow.
const FIRST_DIAL_TIMEOUT: Duration = Duration::from_millis(250);
const LONGEST_DIAL_TIMEOUT: Duration = Duration::from_secs(4);
/// Even a slow machine's kernel answers at once. If it doesn't, the way is cut, and may be mended at any moment.
const UNANSWERED_DIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// After this long a silence, what waits for a link is no longer worth keeping.
const LONGEST_SILENCE: Duration = Duration::from_secs(60);
/// Frames that wait for a link. Replicas repeat what matters, so the rest are dropped.
const MAX_EARLY: usize = 32;

pub(super) struct Peer {
    pub address: SocketAddr,
    pub link: Option<Link>,
    /// A dial that has not been answered.
    pub handshake: Option<Handshake>,
    pub suspected: bool,
    /// The process that heartbeats last called alive, busy or not, unless they have since called it anything else.
    pub known_incarnation: Option<Incarnation>,
    /// Whether this end is the one that dials for a link. The other only shows its placement to a peer that stays away.
    pub dials: bool,
    /// When the last dial has had its time.
    dial_ends: Instant,
    dial_timeout: Duration,
    early: Vec<(Lane, Vec<Bytes>)>,
}

impl Peer {
    pub fn new(now: Instant, address: SocketAddr, dials: bool) -> Self {
        Self {
            address,
            link: None,
            handshake: None,
            suspected: false,
            known_incarnation: None,
            dials,
            dial_ends: if dials { now } else { now + UNANSWERED_DIAL_TIMEOUT },
            dial_timeout: FIRST_DIAL_TIMEOUT,
            early: Vec::new(),
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.dial_at().into_iter().chain(self.link.as_ref().and_then(Link::deadline)).min()
    }

    pub fn is_due_a_dial(&self, now: Instant) -> bool {
        self.dial_at().is_some_and(|at| at <= now)
    }

    /// When to dial, unless the link shows before then that it works.
    fn dial_at(&self) -> Option<Instant> {
        let not_before = (self.dials || (self.suspected && self.link.is_none())).then_some(self.dial_ends)?;
        let Some(link) = self.link.as_ref().filter(|link| link.is_established()) else {
            return Some(not_before);
        };
        Some(not_before.max(link.overdue_at()?))
    }

    pub fn note_dialled(&mut self, now: Instant, handshake: Option<Handshake>) {
        if self.handshake.as_ref().is_some_and(|last| !last.is_connected()) || handshake.is_none() {
            self.dial_timeout = self.dial_timeout.min(UNANSWERED_DIAL_TIMEOUT);
        }
        self.early.clear();
        (self.handshake, self.dial_ends) = (handshake, now + self.dial_timeout);
        self.dial_timeout = (self.dial_timeout * 2).min(LONGEST_DIAL_TIMEOUT);
    }

    pub fn note_greeted(&mut self, now: Instant, mut link: Link, sockets: &mut Sockets) {
        self.early.drain(..).for_each(|(lane, parts)| link.send(lane, &parts));
        self.hang_up(now, sockets);
        (self.link, self.dial_ends) = (Some(link), now + self.dial_timeout);
    }

    /// Heartbeats say that this process runs there now.
    pub fn note_alive(&mut self, now: Instant, incarnation: Incarnation, sockets: &mut Sockets) {
        if self.dials && self.link.as_ref().is_none_or(|link| link.incarnation != incarnation) {
            self.hang_up(now, sockets);
            (self.dial_ends, self.dial_timeout) = (now, FIRST_DIAL_TIMEOUT);
        }
    }

    pub fn check_silence(&self, now: Instant) -> Result<()> {
        let since = self.link.as_ref().and_then(Link::silent_since);
        ensure!(since.is_none_or(|since| now < since + LONGEST_SILENCE), quic::Error::SILENT);
        Ok(())
    }

    /// Ends the link, so that both ends start afresh.
    pub fn hang_up(&mut self, now: Instant, sockets: &mut Sockets) {
        self.link.take().into_iter().for_each(|link| link.close(now, sockets));
    }

    /// A new link goes out from another port than the one that it replaces.
    pub fn next_side(&self) -> Side {
        self.link.as_ref().map_or(Side::Usual, |link| link.side.other())
    }

    pub fn send(&mut self, lane: Lane, parts: Vec<Bytes>) {
        match &mut self.link {
            Some(link) => link.send(lane, &parts),
            None if self.dials && self.early.len() < MAX_EARLY => self.early.push((lane, parts)),
            None => {}
        }
    }

    pub fn receive(&mut self, now: Instant, node: NodeId, arrived: &mut Vec<Arrived>) -> Result<()> {
        let Some(link) = &mut self.link else { return Ok(()) };
        for frame in link.receive(now)? {
            match Header::split(frame)? {
                (Header::Message, message) => arrived.push(Arrived::Message(node, message)),
                (Header::Packed, packed) => arrived.push(Arrived::Message(node, packing::unpack(&packed)?)),
                (Header::Stock(blob), _) => arrived.push(Arrived::Stock(node, blob)),
                (Header::Stocked { blob, has_it }, _) => arrived.push(Arrived::Stocked(node, blob, has_it)),
                (Header::Placement(placement), _) => arrived.push(Arrived::Placement(node, placement)),
                (Header::Checkpointing(is_writing), _) => link.peer_is_checkpointing = is_writing,
                (Header::Copied(percent), _) => arrived.push(Arrived::Copied(node, percent)),
                (Header::Differs(region), _) => arrived.push(Arrived::Differs(node, region)),
                (Header::FarCopy(id, step), frame) => arrived.push(Arrived::FarCopy(node, id, step, frame)),
                (Header::AskTime(asked), _) => arrived.push(Arrived::AskTime(node, asked)),
                (Header::Time(asked, time), _) => arrived.push(Arrived::Time(node, asked, time)),
                (Header::SlowFlush(millis), _) => link.peers_flush = Duration::from_millis(millis.into()),
                (Header::Clearance(clearance), _) => arrived.push(Arrived::Clearance(clearance)),
                (Header::Heavy, _) => arrived.push(Arrived::Heavy),
                (Header::Link(_) | Header::Copy(_) | Header::CopyUnlessBusy(..), _) => {
                    bail!("{node} sent an opening frame on its link")
                }
            }
        }
        if link.is_established() && link.overdue_at().is_none_or(|at| now < at) {
            (self.handshake, self.dial_ends, self.dial_timeout) = (None, now, FIRST_DIAL_TIMEOUT);
        }
        Ok(())
    }
}
