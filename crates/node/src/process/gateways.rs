//! A replica's own tunnel to the gateways.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::Instant;

use anyhow::{Context, Result};
use mio::{Registry, Token};
use wire::traffic::{Inbound, Outbound};
use wire::{Credentials, GatewayId, Role, tunnel};

use crate::{Config, GatewayAddress};

/// Datagrams read before the program and the links get their turn.
const BURST: usize = 256;

pub(super) struct Gateways {
    socket: tunnel::Socket,
    addresses: BTreeMap<GatewayId, SocketAddr>,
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
        // From a random place, so that a new process seldom inherits the port that an old one had.
        let ports = config.replica_ports.clone();
        let ports = ports.clone().cycle().skip(rand::random_range(0..ports.len().max(1))).take(ports.len());
        let bind = |port| {
            tunnel::Socket::bind(
                SocketAddr::new(config.listen.ip(), port),
                credentials.clone(),
                &[Role::Gateway],
            )
        };
        let taken = |bound: &io::Result<_>| {
            bound.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::AddrInUse)
        };
        let mut socket =
            ports.map(bind).find(|bound| !taken(bound)).context("every port for replicas is taken")??;
        socket.register(registry, token)?;
        Ok(Self { socket, addresses: BTreeMap::new(), readable: true, garbled: 0, buffer: Vec::new() })
    }

    /// Also makes sessions with them, so that a takeover has no handshakes to wait for.
    pub fn set(&mut self, now: Instant, gateways: &[GatewayAddress]) {
        self.addresses = gateways.iter().map(|it| (it.gateway, it.address)).collect();
        self.addresses.values().for_each(|address| self.socket.prepare(now, *address));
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
