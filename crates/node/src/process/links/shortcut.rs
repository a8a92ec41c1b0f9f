//! Datagrams between replicas, for messages that must not wait for a link.
//!
//! A vote that is sent on a link waits behind its epochs, and for its retransmission timer. So it goes
//! both ways, and whichever arrives second is dropped. Where datagrams can't pass, the link still serves.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Instant;

use anyhow::Result;
use bytes::Bytes;
use mio::{Registry, Token};
use serde::{Deserialize, Serialize};
use wire::tls::Route;
use wire::{Credentials, NodeId, Role, ServiceId, tunnel};

use super::head_start::HEAD_START;
use crate::Config;

const PIECE: usize = tunnel::MAX_MESSAGE - Route::SIZE - size_of::<Piece>();
/// Datagrams read at a time.
const BURST: usize = 64;
/// A repeat that comes later than this many others is let through, which does no harm.
const REMEMBERED: usize = 256;

/// Names a message that goes both ways. Chosen at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Twin(u64);

/// Comes before the part of a message that one datagram holds.
#[derive(Debug, Serialize, Deserialize)]
pub struct Piece {
    twin: Twin,
    /// A message that this one must not overtake.
    after: Option<Twin>,
    offset: usize,
    is_last: bool,
}

pub(in crate::process) struct Shortcut {
    socket: tunnel::Socket,
    /// Starts each datagram, since ports pass from one service's replica to another's.
    route: [u8; Route::SIZE],
    pub(super) token: Token,
    pub(super) port: u16,
    pub(super) readable: bool,
    seen: VecDeque<Twin>,
    /// The first pieces of a long message.
    begun: Option<(Twin, Vec<u8>)>,
    garbled: u64,
}

impl Shortcut {
    pub fn bind(
        config: &Config,
        credentials: &Credentials,
        service: ServiceId,
        registry: &Registry,
        token: Token,
    ) -> Result<Self> {
        let mut socket = crate::process::ports::bind(config, credentials, &[Role::Node])?;
        socket.register(registry, token)?;
        let port = socket.port()?;
        Ok(Self {
            socket,
            route: Route::Replica(service).encode(),
            token,
            port,
            readable: false,
            begun: None,
            garbled: 0,
            seen: VecDeque::new(),
        })
    }

    /// Makes a session, so that an election has no handshake to wait for.
    pub(super) fn prepare(&mut self, now: Instant, to: SocketAddr) {
        self.socket.prepare(now, to);
    }

    /// Returns the name under which the message should also go on the link.
    pub(super) fn send(
        &mut self,
        now: Instant,
        to: SocketAddr,
        after: Option<Twin>,
        parts: &[Bytes],
    ) -> Twin {
        let (twin, message) = (Twin(rand::random()), parts.concat());
        for (offset, bytes) in (0..).step_by(PIECE).zip(message.chunks(PIECE)) {
            let piece = Piece { twin, after, offset, is_last: offset + bytes.len() == message.len() };
            let heading = postcard::to_stdvec(&piece).expect("plain data serializes");
            self.socket.send(now, to, &[&self.route[..], &heading, bytes].concat());
        }
        twin
    }

    pub(super) fn flush(&mut self) {
        self.socket.flush();
    }

    /// The messages that have not already come by a link.
    pub(super) fn receive(&mut self, now: Instant) -> Vec<(NodeId, Bytes)> {
        let mut pieces = Vec::new();
        let mut decode = |sender: &tunnel::Sender, datagram: &[u8]| {
            let decoded = datagram.strip_prefix(&self.route).map(postcard::take_from_bytes::<Piece>);
            match (sender.identity.node(), decoded) {
                (Some(node), Some(Ok((piece, bytes)))) => pieces.push((node, piece, bytes.to_vec())),
                _ => self.garbled += 1,
            }
        };
        self.readable = self.readable && (0..BURST).all(|_| self.socket.receive(now, &mut decode));
        pieces.into_iter().filter_map(|(node, piece, bytes)| Some((node, self.join(piece, bytes)?))).collect()
    }

    /// Nothing is sent again or put in order: after a loss, the link has the rest.
    fn join(&mut self, Piece { twin, after, offset, is_last }: Piece, bytes: Vec<u8>) -> Option<Bytes> {
        let mut message = match offset {
            0 => Vec::new(),
            1..HEAD_START => self.begun.take_if(|(its, so_far)| (*its, so_far.len()) == (twin, offset))?.1,
            _ => return None,
        };
        message.extend(bytes);
        if !is_last {
            self.begun = Some((twin, message));
            return None;
        }
        (after.is_none_or(|after| self.seen.contains(&after)) && self.is_first(twin)).then(|| message.into())
    }

    /// Whether this is the first of the two to arrive.
    pub(super) fn is_first(&mut self, twin: Twin) -> bool {
        if self.seen.contains(&twin) {
            return false;
        }
        self.seen.truncate(REMEMBERED - 1);
        self.seen.push_front(twin);
        true
    }

    pub fn rejected(&self) -> u64 {
        self.socket.rejected() + self.garbled
    }
}
