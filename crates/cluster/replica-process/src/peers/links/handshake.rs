//! A TLS connection by way of a node's fixed port, until its first frame says what it is for.

use std::net::SocketAddr;

use anyhow::{Context, Result};
use mio::{Registry, Token};
use wire::NodeId;
use wire::quic::Introduction;
use wire::tls::Connection;

use super::Header;
use super::sockets::Side;

pub(super) struct Handshake {
    connection: Connection,
    pub token: Token,
    /// Whether its socket has had an event since it was last read.
    pub is_ready: bool,
    /// The socket whose port this end has named.
    pub side: Side,
}

impl Handshake {
    pub fn begin(mut connection: Connection, registry: &Registry, token: Token) -> Result<Self> {
        connection.register(registry, token)?;
        Ok(Self { connection, token, is_ready: true, side: Side::Usual })
    }

    pub fn send(&mut self, header: Header) -> Result<()> {
        self.connection.send(header.encode());
        Ok(self.connection.flush()?)
    }

    /// Who is at the other end, and its first frame.
    pub fn receive(&mut self) -> Result<Option<(NodeId, Header)>> {
        self.is_ready = false;
        let frame = self.connection.receive()?;
        self.connection.flush()?;
        let Some(frame) = frame else { return Ok(None) };
        let node = self.connection.peer().and_then(|peer| peer.node()).context("only nodes are admitted")?;
        Ok(Some((node, Header::split(frame)?.0)))
    }

    /// Whether the other machine's kernel has answered.
    pub fn is_connected(&self) -> bool {
        rustix::net::getpeername(&self.connection).is_ok()
    }

    pub fn introduce(&self, address: SocketAddr) -> Result<Introduction> {
        self.connection.introduce(address).context("the peer is not known yet")
    }

    pub fn into_connection(mut self, registry: &Registry) -> Result<Connection> {
        self.connection.deregister(registry)?;
        Ok(self.connection)
    }
}
