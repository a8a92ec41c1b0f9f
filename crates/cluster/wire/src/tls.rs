//! Frames over mutual TLS 1.3, without blocking.
//!
//! A node has one TCP port for many processes, so a connection opens with a few plain bytes, its
//! [`Route`]. The daemon reads those and passes the socket on; TLS ends in the process that uses it.
//! The first frame each way is a hello that states the newest protocol version and repeats the route.

use std::collections::VecDeque;
use std::io::{self, BufRead, IoSlice, Read, Write};
use std::net::SocketAddr;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use bytes::{Buf, Bytes};
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::net::sockopt;

pub use crate::frame::MAX_FRAME;
use crate::frame::{Oversized, PartialFrame};
use crate::quic::Introduction;
use crate::{Credentials, Identity, Protocol, Revoked, Role, ServiceId, Topic};

/// Hellos may grow to this size in later versions.
const MAX_HELLO: usize = 256;
/// How much is read from the socket, or encrypted ahead of it, at once.
const BATCH: usize = 64 << 10;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the peer closed the connection")]
    Closed,
    #[error("TLS failed: {0}")]
    Tls(#[from] rustls::Error),
    #[error("{0} may not connect here")]
    Forbidden(Identity),
    #[error("{peer} speaks protocol version {theirs} and this is version {own}: upgrade the older one")]
    Version { peer: Identity, theirs: u32, own: u32 },
    #[error("the peer's greeting is garbled")]
    Garbled,
    #[error("a frame of {0} bytes is too large")]
    Oversized(usize),
}

impl Error {
    /// Whether the peer was turned away, as opposed to lost.
    pub fn is_rejection(&self) -> bool {
        !matches!(self, Error::Io(_) | Error::Closed)
    }
}

/// Which process on a node a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    Daemon,
    Replica(ServiceId),
}

impl Route {
    pub const SIZE: usize = 16;
    const MAGIC: &[u8; 7] = b"UNDRSTY";

    pub fn encode(self) -> [u8; Self::SIZE] {
        let (kind, service) = match self {
            Route::Daemon => (0, 0),
            Route::Replica(service) => (1, service.0),
        };
        let mut bytes = [kind; Self::SIZE];
        bytes[..7].copy_from_slice(Self::MAGIC);
        bytes[8..].copy_from_slice(&service.to_le_bytes());
        bytes
    }

    pub fn decode(bytes: &[u8; Self::SIZE]) -> Option<Self> {
        match bytes.strip_prefix(Self::MAGIC)?.split_first()? {
            (0, _) => Some(Route::Daemon),
            (1, id) => Some(Route::Replica(ServiceId(u64::from_le_bytes(id.try_into().ok()?)))),
            _ => None,
        }
    }
}

/// Register it with mio once. After each event, call [`receive`](Self::receive) until it gives `None`,
/// and [`flush`](Self::flush). After an error, drop it.
pub struct Connection {
    socket: TcpStream,
    tls: rustls::Connection,
    route: Route,
    roles: &'static [Role],
    revoked: Revoked,
    /// Known once the peer's hello has arrived.
    peer: Option<Identity>,
    protocol: Option<Protocol>,
    /// The parts of frames that wait for that hello, which settles the protocol.
    early: Vec<Vec<Bytes>>,
    unsent_route: Bytes,
    /// Plain bytes, shared with the caller. They are encrypted only as the socket takes them.
    outgoing: VecDeque<Bytes>,
    /// Those of `early` too.
    outgoing_bytes: usize,
    ciphertext: Vec<u8>,
    unread: Range<usize>,
    frame: PartialFrame,
}

impl Connection {
    /// Starts connecting. Frames may be sent at once: they leave when `peer` has proved its name.
    pub fn connect(
        credentials: &Credentials,
        address: SocketAddr,
        peer: Identity,
        route: Route,
    ) -> Result<Self, Error> {
        let tls = rustls::ClientConnection::new(credentials.client_config(), peer.server_name())?;
        let mut connection =
            Self::new(credentials, TcpStream::connect(address)?, tls.into(), route, &Role::ALL)?;
        connection.unsent_route = Bytes::copy_from_slice(&route.encode());
        Ok(connection)
    }

    /// Takes an accepted socket whose route has been read. Only holders of `roles` get through.
    pub fn accept(
        credentials: &Credentials,
        socket: std::net::TcpStream,
        route: Route,
        roles: &'static [Role],
    ) -> Result<Self, Error> {
        socket.set_nonblocking(true)?;
        let tls = rustls::ServerConnection::new(credentials.server_config())?;
        Self::new(credentials, TcpStream::from_std(socket), tls.into(), route, roles)
    }

    fn new(
        credentials: &Credentials,
        socket: TcpStream,
        mut tls: rustls::Connection,
        route: Route,
        roles: &'static [Role],
    ) -> Result<Self, Error> {
        socket.set_nodelay(true)?;
        tls.set_buffer_limit(Some(BATCH));
        let mut connection = Self {
            socket,
            tls,
            route,
            roles,
            revoked: credentials.revoked().clone(),
            peer: None,
            protocol: None,
            early: Vec::new(),
            unsent_route: Bytes::new(),
            outgoing: VecDeque::new(),
            outgoing_bytes: 0,
            ciphertext: Vec::new(),
            unread: 0..0,
            frame: PartialFrame::default(),
        };
        connection.queue(&[[&Protocol::newest().version.to_le_bytes()[..], &route.encode()].concat().into()]);
        Ok(connection)
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut self.socket)
    }

    /// Who is at the other end, once both sides have been admitted.
    pub fn peer(&self) -> Option<Identity> {
        self.peer
    }

    /// What the two ends speak, once both have been admitted.
    pub fn protocol(&self) -> Option<Protocol> {
        self.protocol
    }

    /// For a [`quic`](crate::quic) link to the same peer, whose socket is at `address`.
    pub fn introduce(&self, address: SocketAddr) -> Option<Introduction> {
        let mtu =
            if address.is_ipv4() { sockopt::ip_mtu(&self.socket) } else { sockopt::ipv6_mtu(&self.socket) };
        let mtu = mtu.map_or(0, |mtu| mtu.try_into().unwrap_or(u16::MAX));
        Some(Introduction { address, peer: self.peer?, route: self.route, protocol: self.protocol?, mtu })
    }

    /// Bytes that are queued and not yet encrypted.
    pub fn backlog(&self) -> usize {
        self.outgoing_bytes
    }

    /// Queues a frame of at most [`MAX_FRAME`] bytes.
    pub fn send(&mut self, frame: Bytes) {
        self.send_parts(&[frame]);
    }

    /// Queues one frame made of several parts, and copies none of them.
    pub fn send_parts(&mut self, parts: &[Bytes]) {
        match self.protocol.map(|protocol| protocol.translation) {
            None => {
                self.outgoing_bytes += parts.iter().map(Bytes::len).sum::<usize>();
                self.early.push(parts.to_vec());
            }
            Some(None) => self.queue(parts),
            Some(Some(translation)) => {
                if let Some(frame) = (translation.write)(Topic::Frame(self.route), &parts.concat()) {
                    self.queue(&[frame.into()]);
                }
            }
        }
    }

    fn queue(&mut self, parts: &[Bytes]) {
        let length: usize = parts.iter().map(Bytes::len).sum();
        assert!(length <= MAX_FRAME, "a frame of {length} bytes is too large to send");
        self.outgoing.push_back(Bytes::copy_from_slice(&(length as u32).to_le_bytes()));
        self.outgoing.extend(parts.iter().filter(|part| !part.is_empty()).cloned());
        self.outgoing_bytes += size_of::<u32>() + length;
    }

    /// Writes as much as the socket takes.
    pub fn flush(&mut self) -> Result<(), Error> {
        self.flush_at_most(usize::MAX).map(drop)
    }

    /// As [`flush`](Self::flush), but takes at most `limit` bytes from the backlog. Returns how many it took.
    pub fn flush_at_most(&mut self, limit: usize) -> Result<usize, Error> {
        self.require_unrevoked()?;
        let mut left = limit;
        match self.write_all(&mut left) {
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => Err(error.into()),
            _ => Ok(limit - left),
        }
    }

    fn write_all(&mut self, left: &mut usize) -> io::Result<()> {
        while !self.unsent_route.is_empty() {
            let written = self.socket.write(&self.unsent_route)?;
            self.unsent_route.advance(written);
        }
        loop {
            while self.tls.wants_write() {
                self.tls.write_tls(&mut self.socket)?;
            }
            if *left == 0 || self.outgoing.is_empty() || self.tls.is_handshaking() {
                return Ok(());
            }
            *left -= self.encrypt_batch(*left)?;
        }
    }

    fn encrypt_batch(&mut self, mut limit: usize) -> io::Result<usize> {
        let mut slices = [IoSlice::new(&[]); 32];
        for (slice, part) in slices.iter_mut().zip(&self.outgoing) {
            *slice = IoSlice::new(&part[..part.len().min(limit)]);
            limit -= slice.len();
        }
        let total = self.tls.writer().write_vectored(&slices[..self.outgoing.len().min(32)])?;
        let mut taken = total;
        self.outgoing_bytes -= taken;
        while let Some(part) = self.outgoing.front_mut() {
            if taken < part.len() {
                part.advance(taken);
                break;
            }
            taken -= part.len();
            self.outgoing.pop_front();
        }
        Ok(total)
    }

    /// The next whole frame, or `None` when the socket has no more for now.
    pub fn receive(&mut self) -> Result<Option<Bytes>, Error> {
        self.require_unrevoked()?;
        loop {
            let limit = if self.peer.is_some() { MAX_FRAME } else { MAX_HELLO };
            match self.next_frame(limit)? {
                Some(hello) if self.peer.is_none() => self.admit(&hello)?,
                Some(frame) => match self.protocol.and_then(|protocol| protocol.translation) {
                    None => return Ok(Some(frame)),
                    Some(translation) => {
                        if let Some(frame) = (translation.read)(Topic::Frame(self.route), &frame) {
                            return Ok(Some(frame.into()));
                        }
                    }
                },
                None if self.decrypt_more()? => {}
                None => return Ok(None),
            }
        }
    }

    fn require_unrevoked(&self) -> Result<(), Error> {
        self.peer
            .filter(|peer| self.revoked.contains(*peer))
            .map_or(Ok(()), |peer| Err(Error::Forbidden(peer)))
    }

    fn next_frame(&mut self, limit: usize) -> Result<Option<Bytes>, Error> {
        let mut plaintext = self.tls.reader();
        loop {
            let mut rest = match plaintext.fill_buf() {
                Ok([]) => return Err(Error::Closed),
                Ok(available) => available,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(None),
                Err(error) => return Err(error.into()),
            };
            let available = rest.len();
            let frame =
                self.frame.feed(&mut rest, limit).map_err(|Oversized(length)| Error::Oversized(length))?;
            let taken = available - rest.len();
            plaintext.consume(taken);
            if frame.is_some() {
                return Ok(frame);
            }
        }
    }

    fn decrypt_more(&mut self) -> Result<bool, Error> {
        if self.unread.is_empty() {
            // The buffer grows only for a connection that fills it.
            if self.unread.end == self.ciphertext.len() {
                self.ciphertext.resize((self.ciphertext.len() * 2).clamp(4096, BATCH), 0);
            }
            match self.socket.read(&mut self.ciphertext) {
                Ok(0) => return Err(Error::Closed),
                Ok(count) => self.unread = 0..count,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
                Err(error) => return Err(error.into()),
            }
        }
        self.unread.start += self.tls.read_tls(&mut &self.ciphertext[self.unread.clone()])?;
        if let Err(error) = self.tls.process_new_packets() {
            // The alert tells the peer why, if it gets there.
            let _ = self.tls.write_tls(&mut self.socket);
            return Err(error.into());
        }
        Ok(true)
    }

    fn admit(&mut self, hello: &[u8]) -> Result<(), Error> {
        let certificate = self.tls.peer_certificates().and_then(<[_]>::first);
        let peer = certificate.and_then(Identity::of).ok_or(Error::Garbled)?;
        if !self.roles.contains(&peer.role()) || self.revoked.contains(peer) {
            return Err(Error::Forbidden(peer));
        }
        let (version, route) = hello.split_first_chunk().ok_or(Error::Garbled)?;
        let theirs = u32::from_le_bytes(*version);
        let Some(protocol) = Protocol::agreed_with(theirs) else {
            self.flush()?;
            return Err(Error::Version { peer, theirs, own: Protocol::newest().version });
        };
        if !route.starts_with(&self.route.encode()) {
            return Err(Error::Garbled);
        }
        (self.peer, self.protocol) = (Some(peer), Some(protocol));
        for parts in std::mem::take(&mut self.early) {
            self.outgoing_bytes -= parts.iter().map(Bytes::len).sum::<usize>();
            self.send_parts(&parts);
        }
        Ok(())
    }

    /// For a thread of its own, before anything has been asked: waits until the peer has been admitted.
    pub fn greet_blocking(&mut self, patience: Duration) -> Result<Protocol, Error> {
        loop {
            match (self.receive()?, self.protocol) {
                (Some(_), _) => return Err(Error::Garbled),
                (None, Some(protocol)) => return Ok(protocol),
                (None, None) => self.flush_and_wait(patience)?,
            }
        }
    }

    /// For a thread of its own: sends what is queued, and waits for a frame. Fails after `patience` of silence.
    pub fn receive_blocking(&mut self, patience: Duration) -> Result<Bytes, Error> {
        loop {
            if let Some(frame) = self.receive()? {
                return Ok(frame);
            }
            self.flush_and_wait(patience)?;
        }
    }

    fn flush_and_wait(&mut self, patience: Duration) -> Result<(), Error> {
        self.flush()?;
        let writing = if self.is_blocked() { PollFlags::OUT } else { PollFlags::empty() };
        Ok(self.wait(PollFlags::IN | writing, patience)?)
    }

    /// For a thread of its own, once the peer is known: waits until the socket has taken everything.
    pub fn flush_blocking(&mut self, patience: Duration) -> Result<(), Error> {
        self.flush()?;
        while self.is_blocked() {
            self.wait(PollFlags::OUT, patience)?;
            self.flush()?;
        }
        Ok(())
    }

    /// Whether the last flush stopped because the socket was full.
    pub fn is_blocked(&self) -> bool {
        self.tls.wants_write() || !self.unsent_route.is_empty()
    }

    fn wait(&self, flags: PollFlags, patience: Duration) -> io::Result<()> {
        let timeout = Timespec::try_from(patience).ok();
        match rustix::event::poll(&mut [PollFd::new(&self.socket, flags)], timeout.as_ref()) {
            Ok(0) => Err(io::ErrorKind::TimedOut.into()),
            Ok(_) | Err(rustix::io::Errno::INTR) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }
}

impl AsFd for Connection {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
