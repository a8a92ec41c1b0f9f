//! Datagrams between replicas, for messages that must not wait for a link.
//!
//! A vote that is sent on a link waits behind its epochs, and for its retransmission timer. So it goes
//! both ways, and whichever arrives second is dropped. Where datagrams can't pass, the link still serves.

use std::net::SocketAddr;
use std::time::Instant;

use anyhow::Result;
use bytes::Bytes;
use hosting::Config;
use mio::{Registry, Token};
use wire::tls::Route;
use wire::{Credentials, NodeId, Role, ServiceId, tunnel};

use super::pieces::{Piece, Pieces, Twin};

const PIECE: usize = tunnel::MAX_MESSAGE - Route::SIZE - size_of::<Piece>();
/// Datagrams read at a time.
const BURST: usize = 64;

pub(crate) struct Shortcut {
    socket: tunnel::Socket,
    /// Starts each datagram, since ports pass from one service's replica to another's.
    route: [u8; Route::SIZE],
    pub(super) token: Token,
    pub(super) port: u16,
    pub(super) readable: bool,
    pieces: Pieces,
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
        let mut socket = crate::ports::bind(config, Role::Node, |at| {
            tunnel::Socket::bind(at, credentials.clone(), &[Role::Node])
        })?;
        socket.register(registry, token)?;
        let port = socket.port()?;
        Ok(Self {
            socket,
            route: Route::Replica(service).encode(),
            token,
            port,
            readable: false,
            garbled: 0,
            pieces: Pieces::default(),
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
        for (number, bytes) in (0..).zip(message.chunks(PIECE)) {
            let piece = Piece { twin, after, number, count: message.len().div_ceil(PIECE) as u32 };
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
        let mut decode = |sender: &tunnel::Sender, datagram: &[u8]| {
            let decoded = datagram.strip_prefix(&self.route).map(postcard::take_from_bytes::<Piece>);
            match (sender.identity.node(), decoded) {
                (Some(node), Some(Ok((piece, bytes)))) => self.pieces.add(now, node, piece, bytes),
                _ => self.garbled += 1,
            }
        };
        self.readable = self.readable && (0..BURST).all(|_| self.socket.receive(now, &mut decode));
        std::iter::from_fn(|| self.pieces.take()).collect()
    }

    /// Whether this is the first of the two to arrive.
    pub(super) fn is_first(&mut self, twin: Twin) -> bool {
        self.pieces.is_first(twin)
    }

    pub(super) fn give_up_on(&mut self, now: Instant, node: NodeId) -> bool {
        self.pieces.give_up_on(now, node)
    }

    pub fn rejected(&self) -> u64 {
        self.socket.rejected() + self.garbled
    }
}
