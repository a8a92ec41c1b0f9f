//! Datagrams between replicas, for small messages that must not wait for a link.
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

use crate::Config;

/// Datagrams read at a time.
const BURST: usize = 64;
/// A repeat that comes later than this many others is let through, which does no harm.
const REMEMBERED: usize = 128;

/// Names a message that goes both ways. Chosen at random.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::process) struct Twin(u64);

pub(in crate::process) struct Shortcut {
    socket: tunnel::Socket,
    /// Starts each datagram, since ports pass from one service's replica to another's.
    route: [u8; Route::SIZE],
    pub(super) token: Token,
    pub(super) port: u16,
    pub(super) readable: bool,
    seen: VecDeque<Twin>,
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
            garbled: 0,
            seen: VecDeque::new(),
        })
    }

    /// Makes a session, so that an election has no handshake to wait for.
    pub(super) fn prepare(&mut self, now: Instant, to: SocketAddr) {
        self.socket.prepare(now, to);
    }

    /// Returns the name under which the message should also go on the link.
    pub(super) fn send(&mut self, now: Instant, to: SocketAddr, parts: &[Bytes]) -> Twin {
        let twin = Twin(rand::random());
        let mut datagram = postcard::to_stdvec(&(self.route, twin)).expect("plain data serializes");
        parts.iter().for_each(|part| datagram.extend_from_slice(part));
        self.socket.send(now, to, &datagram);
        twin
    }

    pub(super) fn flush(&mut self) {
        self.socket.flush();
    }

    pub(super) fn receive(&mut self, now: Instant) -> Vec<(NodeId, Twin, Bytes)> {
        let mut messages = Vec::new();
        let mut decode = |sender: &tunnel::Sender, datagram: &[u8]| {
            if let Some(Ok((twin, message))) =
                datagram.strip_prefix(&self.route).map(postcard::take_from_bytes)
                && let Some(node) = sender.identity.node()
            {
                messages.push((node, twin, Bytes::copy_from_slice(message)));
            } else {
                self.garbled += 1;
            }
        };
        self.readable = self.readable && (0..BURST).all(|_| self.socket.receive(now, &mut decode));
        messages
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
