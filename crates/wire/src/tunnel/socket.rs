//! A tunnel on a non-blocking UDP socket.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Instant;

use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use rustix::net::sockopt;

use super::{MAX_DATAGRAM, Sender, Tunnel};
use crate::{Credentials, Role};

/// Room for the burst that one commit releases, or that arrives during one pause.
const SOCKET_BUFFER: usize = 8 << 20;

pub struct Socket {
    socket: UdpSocket,
    tunnel: Tunnel,
}

impl Socket {
    pub fn bind(address: SocketAddr, credentials: Credentials, roles: &'static [Role]) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        // Forcing takes privilege. Without it, the machine's own limit has to do.
        sockopt::set_socket_recv_buffer_size_force(&socket, SOCKET_BUFFER)
            .or_else(|_| sockopt::set_socket_recv_buffer_size(&socket, SOCKET_BUFFER))?;
        sockopt::set_socket_send_buffer_size_force(&socket, SOCKET_BUFFER)
            .or_else(|_| sockopt::set_socket_send_buffer_size(&socket, SOCKET_BUFFER))?;
        Ok(Self { socket, tunnel: Tunnel::new(credentials, roles).map_err(io::Error::other)? })
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE)
    }

    /// See [`Tunnel::rejected`].
    pub fn rejected(&self) -> u64 {
        self.tunnel.rejected()
    }

    /// See [`Tunnel::prepare`].
    pub fn prepare(&mut self, now: Instant, to: SocketAddr) {
        self.tunnel.prepare(now, to);
    }

    /// Queues a message for the next [`flush`](Self::flush).
    pub fn send(&mut self, now: Instant, to: SocketAddr, message: &[u8]) {
        self.tunnel.send(now, to, message);
    }

    /// Sends what is queued. Call it after receiving too: handshakes need answers.
    pub fn flush(&mut self) {
        while let Some((to, datagram)) = self.tunnel.poll_transmit() {
            // A full buffer or a missing route is packet loss, which every user of the tunnel expects.
            let _ = self.socket.send_to(&datagram, to);
        }
    }

    /// Reads one datagram and delivers its messages. Returns `false` when there was none to read.
    pub fn receive(&mut self, now: Instant, deliver: impl FnMut(&Sender, &[u8])) -> bool {
        let mut datagram = [0; MAX_DATAGRAM + 1];
        let Ok((length, from)) = self.socket.recv_from(&mut datagram) else { return false };
        self.tunnel.handle(now, from, &datagram[..length], deliver);
        true
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
