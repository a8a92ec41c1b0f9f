//! A replica's own tunnel to the gateways.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Instant;

use anyhow::Result;
use hosting::Config;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use model::GatewayAddress;
use wire::traffic::{Inbound, Outbound};
use wire::{Credentials, GatewayId, Role, tunnel};

/// Datagrams read before the program and the links get their turn.
const BURST: usize = 256;

pub(super) struct Gateways {
    socket: tunnel::Socket,
    addresses: BTreeMap<GatewayId, SocketAddr>,
    token: Token,
    wakes: bool,
    pub readable: bool,
    garbled: u64,
    buffer: Vec<u8>,
}

impl Gateways {
    pub fn bind(
        config: &Config,
        credentials: &Credentials,
        registry: &Registry,
        token: Token,
    ) -> Result<Self> {
        let mut socket = super::ports::bind(config, credentials, &[Role::Gateway])?;
        socket.register(registry, token)?;
        Ok(Self {
            socket,
            addresses: BTreeMap::new(),
            token,
            wakes: true,
            readable: true,
            garbled: 0,
            buffer: Vec::new(),
        })
    }

    /// Also makes sessions with them, so that a takeover has no handshakes to wait for.
    pub fn set(&mut self, now: Instant, gateways: &[GatewayAddress]) {
        self.addresses = gateways.iter().map(|it| (it.gateway, it.address)).collect();
        self.addresses.values().for_each(|address| self.socket.prepare(now, *address));
    }

    /// While not `wanted`, datagrams gather in the socket, and their senders have nobody to wake.
    pub fn wake_for_input(&mut self, registry: &Registry, wanted: bool) -> io::Result<()> {
        self.readable |= !wanted;
        if std::mem::replace(&mut self.wakes, wanted) == wanted {
            return Ok(());
        }
        let interest = if wanted { Interest::READABLE } else { Interest::PRIORITY };
        registry.reregister(&mut SourceFd(&self.socket.as_fd().as_raw_fd()), self.token, interest)
    }

    pub fn rejected(&self) -> u64 {
        self.socket.rejected() + self.garbled
    }

    pub fn send(&mut self, now: Instant, to: GatewayId, message: &Outbound) {
        if let Some(&address) = self.addresses.get(&to) {
            message.encode(&mut self.buffer);
            self.socket.send(now, address, &self.buffer);
        }
    }

    pub fn flush(&mut self) {
        self.socket.flush();
    }

    pub fn receive(&mut self, now: Instant) -> Vec<(GatewayId, Inbound)> {
        let mut messages = Vec::new();
        let mut decode =
            |sender: &tunnel::Sender, bytes: &[u8]| match (sender.identity.gateway(), Inbound::decode(bytes))
            {
                (Some(gateway), Some(message)) => messages.push((gateway, message)),
                _ => self.garbled += 1,
            };
        self.readable = self.readable && (0..BURST).all(|_| self.socket.receive(now, &mut decode));
        messages
    }
}
