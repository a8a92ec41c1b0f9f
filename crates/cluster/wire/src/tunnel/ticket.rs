//! Sessions between a replica and a gateway, which need no handshake.
//!
//! A node's daemon and a gateway share a [`Master`] secret, from their one handshake. From it the daemon derives a
//! [`Ticket`] for each replica process. Each datagram names the master and the ticket's [`Holder`], so the gateway
//! can derive the same keys, and knows which service the sender may speak for.
//!
//! | bytes | |
//! |---|---|
//! | 1 | 128 plus the service's lane |
//! | 8 | the master's id |
//! | 8 + 4 | the service, and the number that the daemon gave the process |
//! | 4 | counter |
//! | | sealed messages (each a length and bytes), and zeros |
//!
//! **A ticket must become a [`Session`] only once at each end,** since a second would use the same nonces.

use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Instant;

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

use super::sending::LONGEST_TRAIN;
use super::window::ReplayWindow;
use super::{MAX_DATAGRAM, Receiver, Sender, TAG, UNKNOWN, halves, unpack};
use crate::protocol::Translation;
use crate::{Protocol, Role, ServiceId, Topic};

/// A first byte from this on marks a datagram of such a session.
pub const FIRST_LANE: u8 = 128;
pub const MAX_MESSAGE: usize = MAX_DATAGRAM - HEADER - TAG - size_of::<u16>();
/// A session keeps this much memory for its next train.
const SHORT_TRAIN: usize = 8 * MAX_DATAGRAM;
const NAME: usize = 21;
const HEADER: usize = NAME + size_of::<u32>();

/// Both ends know it by the id that the gateway chose for their session.
pub type MasterId = u64;

/// One of 128 groups of services, by which a gateway shares them among its threads.
pub fn lane(service: Ipv4Addr) -> u8 {
    service.octets()[3] % FIRST_LANE
}

pub struct Master {
    pub id: MasterId,
    pub peer: Sender,
    pub made: Instant,
    /// Of the protocol that its two ends speak.
    pub version: u32,
    pub(super) secret: [u8; 32],
}

/// One replica process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holder {
    pub service: ServiceId,
    pub lane: u8,
    /// A daemon gives no two processes the same.
    pub number: u32,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Ticket {
    pub master: MasterId,
    holder: Holder,
    version: u32,
    secret: [u8; 32],
}

impl fmt::Debug for Ticket {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "a ticket for {:?}", self.holder)
    }
}

fn name(master: MasterId, Holder { service, lane, number }: Holder) -> [u8; NAME] {
    let mut name = [FIRST_LANE | lane; NAME];
    name[1..9].copy_from_slice(&master.to_le_bytes());
    name[9..17].copy_from_slice(&service.0.to_le_bytes());
    name[17..].copy_from_slice(&number.to_le_bytes());
    name
}

/// The ticket that a datagram claims to be sealed under.
pub fn named_by(datagram: &[u8]) -> Option<(MasterId, Holder)> {
    let (first, rest) = datagram.split_first().filter(|_| datagram.len() >= HEADER + TAG)?;
    let (master, rest) = rest.split_first_chunk()?;
    let (service, rest) = rest.split_first_chunk()?;
    let (service, number) =
        (ServiceId(u64::from_le_bytes(*service)), u32::from_le_bytes(*rest.first_chunk()?));
    Some((u64::from_le_bytes(*master), Holder { service, lane: first.checked_sub(FIRST_LANE)?, number }))
}

/// What a gateway answers when it doesn't know a master, because it has restarted. Anyone on the path can forge it.
pub fn unknown(master: MasterId) -> Vec<u8> {
    [&[UNKNOWN][..], &master.to_le_bytes()].concat()
}

pub fn read_unknown(datagram: &[u8]) -> Option<MasterId> {
    Some(u64::from_le_bytes(datagram.strip_prefix(&[UNKNOWN])?.try_into().ok()?))
}

impl Master {
    pub fn ticket(&self, holder: Holder) -> Ticket {
        let secret = *blake3::keyed_hash(&self.secret, &name(self.id, holder)).as_bytes();
        Ticket { master: self.id, holder, version: self.version, secret }
    }
}

pub struct Session {
    name: [u8; NAME],
    sealing: LessSafeKey,
    opening: LessSafeKey,
    sent: u32,
    joins_halves: bool,
    window: ReplayWindow,
    /// With the topics of what is sent and of what is received.
    translation: Option<(Translation, Topic, Topic)>,
    /// Datagrams yet to be sealed. All but the last have the greatest length, and the last has no tag yet.
    queued: Vec<u8>,
}

impl Session {
    /// `own` is the role of this end, where a replica counts as its node.
    pub fn new(ticket: &Ticket, own: Role) -> Self {
        let other = if own == Role::Gateway { Role::Node } else { Role::Gateway };
        let key = |sender: Role| {
            let key = blake3::keyed_hash(&ticket.secret, sender.as_str().as_bytes());
            LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key.as_bytes()).expect("the length is right"))
        };
        let topics = (Topic::Tunnelled { from: own, to: other }, Topic::Tunnelled { from: other, to: own });
        let translation = Protocol::agreed_with(ticket.version).and_then(|protocol| protocol.translation);
        Self {
            name: name(ticket.master, ticket.holder),
            sealing: key(own),
            opening: key(other),
            sent: 0,
            joins_halves: ticket.version >= halves::SINCE,
            window: ReplayWindow::default(),
            translation: translation.map(|translation| (translation, topics.0, topics.1)),
            queued: Vec::new(),
        }
    }

    /// Its other end, which is at that address.
    pub fn receiver(&self, address: SocketAddr) -> Receiver {
        Receiver { address, joins_halves: self.joins_halves }
    }

    pub fn has_queued(&self) -> bool {
        !self.queued.is_empty()
    }

    /// Whether one call could send no more than is queued.
    pub fn has_full_train(&self) -> bool {
        self.queued.len() > LONGEST_TRAIN - MAX_DATAGRAM
    }

    /// One that is empty or longer than [`MAX_MESSAGE`] is dropped.
    pub fn queue(&mut self, message: &[u8]) {
        let translated =
            self.translation.map(|(it, topic, _)| (it.write)(topic, message).unwrap_or_default());
        let message = translated.as_deref().unwrap_or(message);
        if !(1..=MAX_MESSAGE).contains(&message.len()) {
            return;
        }
        let used = self.queued.len() % MAX_DATAGRAM;
        if used == 0 || used + size_of::<u16>() + message.len() + TAG > MAX_DATAGRAM {
            // Datagrams of one length can pass through Linux as one.
            let start = self.queued.len().next_multiple_of(MAX_DATAGRAM);
            let room =
                (start + 1).next_multiple_of(if start < SHORT_TRAIN { MAX_DATAGRAM } else { LONGEST_TRAIN });
            self.queued.reserve(room - self.queued.len());
            self.queued.resize(start + HEADER, 0);
        }
        self.queued.extend((message.len() as u16).to_le_bytes());
        self.queued.extend_from_slice(message);
    }

    /// Hands over what is queued, as datagrams end to end. All but the last are [`MAX_DATAGRAM`] long.
    pub fn seal(&mut self, send: impl FnOnce(&[u8])) {
        let datagrams = &mut self.queued;
        // No link could send that many in a master's life.
        if datagrams.is_empty() || self.sent.checked_add(datagrams.len() as u32).is_none() {
            return datagrams.clear();
        }
        datagrams.extend([0; TAG]);
        for datagram in datagrams.chunks_mut(MAX_DATAGRAM) {
            let (header, rest) = datagram.split_at_mut(HEADER);
            let (batch, tag) = rest.split_at_mut(rest.len() - TAG);
            header[..NAME].copy_from_slice(&self.name);
            header[NAME..].copy_from_slice(&self.sent.to_le_bytes());
            let sealed = self.sealing.seal_in_place_separate_tag(nonce(self.sent), Aad::empty(), batch);
            tag.copy_from_slice(sealed.expect("a batch is short").as_ref());
            self.sent += 1;
        }
        send(datagrams);
        datagrams.clear();
        if datagrams.capacity() > SHORT_TRAIN {
            *datagrams = Vec::new();
        }
    }

    /// Hands over a datagram's messages, if it is genuine and new. It is decrypted in place.
    pub fn open(&mut self, datagram: &mut [u8], mut deliver: impl FnMut(&[u8])) -> Option<()> {
        let (header, sealed) = datagram.split_first_chunk_mut::<HEADER>()?;
        let counter = u32::from_le_bytes(header.strip_prefix(&self.name)?.try_into().ok()?);
        let batch = self.opening.open_in_place(nonce(counter), Aad::empty(), sealed).ok()?;
        self.window.admit(counter.into()).then_some(())?;
        for message in unpack(batch).take_while(|message| message.is_none_or(|it| !it.is_empty())) {
            match self.translation {
                None => deliver(message?),
                Some((it, _, topic)) => (it.read)(topic, message?).iter().for_each(|it| deliver(it)),
            }
        }
        Some(())
    }
}

fn nonce(counter: u32) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..4].copy_from_slice(&counter.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}
