//! A tunnel on a non-blocking UDP socket.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::{Duration, Instant, SystemTime};

use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use nix::sys::socket::sockopt::ReceiveTimestampns;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt};
use nix::sys::time::TimeSpec;
use rustix::net::sockopt;

use super::halves::{Joiner, is_half};
use super::ticket::Master;
use super::{MAX_DATAGRAM, Sender, Tunnel, sending};
use crate::{Credentials, Role};

/// Room for the burst that one commit releases, or that arrives during one pause.
const SOCKET_BUFFER: usize = 8 << 20;

pub struct Socket {
    socket: UdpSocket,
    tunnel: Tunnel,
    mtu: Option<u16>,
    joiner: Joiner,
}

impl Socket {
    pub fn bind(address: SocketAddr, credentials: Credentials, roles: &'static [Role]) -> io::Result<Self> {
        Self::new(std::net::UdpSocket::bind(address)?, credentials, roles)
    }

    pub fn new(
        socket: std::net::UdpSocket,
        credentials: Credentials,
        roles: &'static [Role],
    ) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        enlarge_buffers(&socket)?;
        let socket = UdpSocket::from_std(socket);
        let tunnel = Tunnel::new(credentials, roles).map_err(io::Error::other)?;
        Ok(Self { socket, tunnel, mtu: None, joiner: Joiner::default() })
    }

    /// That of the machines' network, if it is less than their routes say.
    pub fn with_mtu(self, mtu: Option<u16>) -> Self {
        Self { mtu, ..self }
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE)
    }

    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut self.socket)
    }

    /// See [`Tunnel::rejected`].
    pub fn rejected(&self) -> u64 {
        self.tunnel.rejected()
    }

    /// See [`Tunnel::prepare`].
    pub fn prepare(&mut self, now: Instant, to: SocketAddr) {
        self.tunnel.prepare(now, to);
    }

    /// See [`Tunnel::renew`].
    pub fn renew(&mut self, now: Instant, to: SocketAddr) {
        self.tunnel.renew(now, to);
    }

    /// See [`Tunnel::probe`].
    pub fn probe(&mut self, to: SocketAddr) {
        self.tunnel.probe(to);
    }

    /// See [`Tunnel::probe_in_full`].
    pub fn probe_in_full(&mut self, to: SocketAddr, number: NonZeroU64) {
        self.tunnel.probe_in_full(to, number);
    }

    /// See [`Tunnel::poll_full_answer`].
    pub fn poll_full_answer(&mut self) -> Option<(SocketAddr, Option<NonZeroU64>)> {
        self.tunnel.poll_full_answer()
    }

    /// See [`Tunnel::loses_full_datagrams`].
    pub fn loses_full_datagrams(&self, now: Instant, to: SocketAddr) -> bool {
        self.tunnel.loses_full_datagrams(now, to)
    }

    /// See [`Tunnel::take_heard`].
    pub fn take_heard(&mut self) -> bool {
        self.tunnel.take_heard()
    }

    /// See [`Tunnel::is_open`].
    pub fn is_open(&self, to: SocketAddr) -> bool {
        self.tunnel.is_open(to)
    }

    /// See [`Tunnel::poll_master`].
    pub fn poll_master(&mut self) -> Option<Master> {
        self.tunnel.poll_master()
    }

    /// Queues a message for the next [`flush`](Self::flush).
    pub fn send(&mut self, now: Instant, to: SocketAddr, message: &[u8]) {
        self.tunnel.send(now, to, message);
    }

    /// Sends what is queued. Call it after receiving too: handshakes need answers.
    pub fn flush(&mut self) {
        while let Some((to, datagram)) = self.tunnel.poll_transmit() {
            sending::send(self.socket.as_fd(), self.mtu, self.tunnel.receiver(to), &datagram);
        }
    }

    /// Reads one datagram and delivers its messages. Returns `false` when there was none to read.
    pub fn receive(&mut self, now: Instant, deliver: impl FnMut(&Sender, &[u8])) -> bool {
        let mut datagram = [0; MAX_DATAGRAM + 1];
        let Ok((length, from)) = self.socket.recv_from(&mut datagram) else { return false };
        self.handle(now, from, &datagram[..length], deliver);
        true
    }

    fn handle(
        &mut self,
        now: Instant,
        from: SocketAddr,
        datagram: &[u8],
        deliver: impl FnMut(&Sender, &[u8]),
    ) {
        if !is_half(datagram) {
            self.tunnel.handle(now, from, datagram, deliver);
        } else if let Some(whole) = self.joiner.join(from, datagram) {
            self.tunnel.handle(now, from, &whole, deliver);
        }
    }

    /// Has Linux note when each datagram arrives, for [`receive_timed`](Self::receive_timed).
    pub fn time_arrivals(&self) -> io::Result<()> {
        Ok(setsockopt(&self.socket, ReceiveTimestampns, &true)?)
    }

    /// Like [`receive`](Self::receive), and also tells how long each message has waited to be read.
    /// That is by the wall clock, so it is `None`, or too long, if that has jumped.
    pub fn receive_timed(
        &mut self,
        now: Instant,
        mut deliver: impl FnMut(&Sender, &[u8], Option<Duration>),
    ) -> bool {
        let (mut datagram, mut notes) = ([0; MAX_DATAGRAM + 1], nix::cmsg_space!(TimeSpec));
        let (socket, parts) = (self.socket.as_raw_fd(), &mut [IoSliceMut::new(&mut datagram)]);
        let Ok(read) = recvmsg::<SockaddrStorage>(socket, parts, Some(&mut notes), MsgFlags::empty()) else {
            return false;
        };
        let waited = read.cmsgs().into_iter().flatten().find_map(|note| match note {
            ControlMessageOwned::ScmTimestampns(time) => {
                (SystemTime::UNIX_EPOCH + Duration::from(time)).elapsed().ok()
            }
            _ => None,
        });
        let length = read.bytes;
        if let Some(from) = read.address.as_ref().and_then(internet_address) {
            self.handle(now, from, &datagram[..length], |sender, message| deliver(sender, message, waited));
        }
        true
    }
}

/// Forcing takes privilege. Without it, the machine's own limit has to do.
pub(super) fn enlarge_buffers(socket: &impl AsFd) -> io::Result<()> {
    sockopt::set_socket_recv_buffer_size_force(socket, SOCKET_BUFFER)
        .or_else(|_| sockopt::set_socket_recv_buffer_size(socket, SOCKET_BUFFER))?;
    Ok(sockopt::set_socket_send_buffer_size_force(socket, SOCKET_BUFFER)
        .or_else(|_| sockopt::set_socket_send_buffer_size(socket, SOCKET_BUFFER))?)
}

pub(super) fn internet_address(address: &SockaddrStorage) -> Option<SocketAddr> {
    let v6 = || address.as_sockaddr_in6().map(|&v6| v6.into());
    address.as_sockaddr_in().map(|&v4| v4.into()).or_else(v6)
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
