//! The two UDP sockets of a replica's links.
//!
//! A network may lose one flow and carry the others, as when one of its equal paths has failed. A link that
//! is dialled again then needs another port, and a jailed process can't bind one. So there is a spare.

use std::io;

use anyhow::Result;
use hosting::Config;
use mio::{Registry, Token};
use wire::Role;
use wire::quic::{Datagrams, Socket};

/// Reads of a socket before the program and the gateways get their turn.
const BURST: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Side {
    Usual,
    Spare,
}

impl Side {
    pub fn other(self) -> Self {
        if self == Self::Usual { Self::Spare } else { Self::Usual }
    }
}

pub(crate) struct Sockets {
    sockets: [Socket; 2],
    pub(super) token: Token,
    readable: [bool; 2],
    pub(super) mtu: Option<u16>,
}

impl Sockets {
    /// Uses `token` and the next.
    pub fn bind(config: &Config, registry: &Registry, token: Token) -> Result<Self> {
        let bind = || crate::ports::bind(config, Role::Node, Socket::bind);
        let mut sockets = [bind()?, bind()?];
        for (number, socket) in sockets.iter_mut().enumerate() {
            socket.register(registry, Token(token.0 + number))?;
        }
        Ok(Self { sockets, token, readable: [false; 2], mtu: config.mtu })
    }

    pub(super) fn port(&self, side: Side) -> io::Result<u16> {
        self.sockets[side as usize].port()
    }

    pub(super) fn get(&self, side: Side) -> &Socket {
        &self.sockets[side as usize]
    }

    pub(super) fn mark_readable(&mut self, token: Token) {
        self.readable.get_mut(token.0.wrapping_sub(self.token.0)).into_iter().for_each(|it| *it = true);
    }

    pub(super) fn is_readable(&self) -> bool {
        self.readable.contains(&true)
    }

    pub(super) fn receive(&mut self, mut deliver: impl FnMut(Datagrams)) {
        for (socket, readable) in self.sockets.iter_mut().zip(&mut self.readable) {
            *readable = *readable && (0..BURST).all(|_| socket.receive(&mut deliver));
        }
    }
}
