//! TCP and UDP as plain data, with no I/O.

#![forbid(unsafe_code)]
#![allow(unused_variables, clippy::todo)]

mod error;
mod options;

use std::net::{Ipv4Addr, Shutdown, SocketAddr};
use std::time::Duration;

pub use error::{Error, Result};
pub use options::{MAX_BUFFER, Options};
use serde::{Deserialize, Serialize};
use state::{Moment, Single};

state::id! {
    /// Never used twice. Calls take only ids that `open` or `accept` gave, and that are not yet closed.
    pub struct SocketId(u64);
}

/// Names the packets of one call of [`Stack::transmit`]. Later calls give greater marks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark(pub u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Config {
    pub address: Ipv4Addr,
    /// The largest IP packet that `transmit` makes.
    pub mtu: u16,
    /// Random bytes, from which sequence numbers and ports derive.
    pub secret: [u8; 32],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Protocol {
    Tcp,
    Udp,
}

/// A `V6` socket takes and gives `SocketAddr::V6`, and reaches `::1` and IPv4-mapped addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Family {
    V4,
    V6,
}

bitflags::bitflags! {
    /// The bits have the values of `POLLIN`, `POLLOUT`, `POLLERR`, `POLLHUP` and `POLLRDHUP`.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Ready: u16 {
        const READ = 0x1;
        const WRITE = 0x4;
        const ERROR = 0x8;
        const HANGUP = 0x10;
        const READ_HANGUP = 0x2000;
    }
}

/// What a read gave. No bytes from a TCP socket, into a buffer with room, is the end of the stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Received {
    pub copied: usize,
    /// A datagram's whole length, which may be more than was copied.
    pub length: usize,
    /// A datagram's sender.
    pub from: Option<SocketAddr>,
}

/// Numbered as in `tcp_info` and `/proc/net/tcp`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    Established = 1,
    SynSent,
    SynReceived,
    FinWait1,
    FinWait2,
    TimeWait,
    Closed,
    CloseWait,
    LastAck,
    Listen,
    Closing,
}

/// A socket as `getsockopt`, `ioctl` and `/proc/net` describe it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Info {
    pub protocol: Protocol,
    pub family: Family,
    pub state: State,
    pub local: SocketAddr,
    pub peer: Option<SocketAddr>,
    /// `FIONREAD`: bytes to read, or the length of the next datagram.
    pub unread: usize,
    /// `SIOCOUTQ`: bytes written and not yet acknowledged.
    pub unacknowledged: usize,
    pub segment_size: u16,
    pub round_trip: Duration,
}

state::saved! {
    pub struct Stack {
        config: Single<Config, 96>,
    }
}

/// The program's side. No call blocks: on `WouldBlock`, wait for an event and call again.
impl Stack {
    pub fn new(config: Config) -> Self {
        Self { config: Single::new(config) }
    }
    pub fn address(&self) -> Ipv4Addr {
        self.config.address
    }
    pub fn open(&mut self, protocol: Protocol, family: Family) -> SocketId {
        todo!()
    }
    /// Gives up the id. The connection goes on alone until it has ended in order.
    pub fn close(&mut self, now: Moment, id: SocketId) {
        todo!()
    }
    /// After `close`: whether written data is still unacknowledged. A `HANGUP` event tells when that ends.
    pub fn lingers(&self, id: SocketId) -> bool {
        todo!()
    }
    pub fn bind(&mut self, id: SocketId, address: SocketAddr) -> Result<()> {
        todo!()
    }
    pub fn listen(&mut self, id: SocketId, backlog: u32) -> Result<()> {
        todo!()
    }
    pub fn accept(&mut self, now: Moment, id: SocketId) -> Result<(SocketId, SocketAddr)> {
        todo!()
    }
    /// As Linux's non-blocking `connect`: for TCP, `InProgress` first, `Already` while it lasts, then
    /// `Ok` or the failure once, then `IsConnected`. A blocking `connect` waits for `WRITE` and calls again.
    pub fn connect(&mut self, now: Moment, id: SocketId, to: SocketAddr) -> Result<()> {
        todo!()
    }
    /// `connect` with `AF_UNSPEC`.
    pub fn disconnect(&mut self, now: Moment, id: SocketId) {
        todo!()
    }
    /// Takes as many bytes as fit, or one whole datagram. TCP ignores `to`.
    pub fn send(&mut self, now: Moment, id: SocketId, bytes: &[u8], to: Option<SocketAddr>) -> Result<usize> {
        todo!()
    }
    /// The most that `send` would take now, so that the caller need not gather more.
    pub fn send_room(&self, id: SocketId) -> usize {
        todo!()
    }
    pub fn recv(&mut self, now: Moment, id: SocketId, into: &mut [u8]) -> Result<Received> {
        todo!()
    }
    /// As `recv`, but leaves the data in place.
    pub fn peek(&mut self, id: SocketId, into: &mut [u8]) -> Result<Received> {
        todo!()
    }
    pub fn shutdown(&mut self, now: Moment, id: SocketId, how: Shutdown) -> Result<()> {
        todo!()
    }
    pub fn local_address(&self, id: SocketId) -> SocketAddr {
        todo!()
    }
    pub fn peer_address(&self, id: SocketId) -> Result<SocketAddr> {
        todo!()
    }
    pub fn options(&self, id: SocketId) -> &Options {
        todo!()
    }
    pub fn set_options(&mut self, now: Moment, id: SocketId, options: Options) {
        todo!()
    }
    /// `SO_ERROR`.
    pub fn take_error(&mut self, id: SocketId) -> Option<Error> {
        todo!()
    }
    pub fn info(&self, id: SocketId) -> Info {
        todo!()
    }
    /// Every socket, with those that no descriptor refers to.
    pub fn sockets(&self) -> impl Iterator<Item = (SocketId, Info)> + '_ {
        std::iter::empty()
    }
    /// What `poll` would say.
    pub fn readiness(&self, id: SocketId) -> Ready {
        todo!()
    }
    /// The next socket with news, for wake-ups and edge-triggered polling. Any call that takes `now` may
    /// make events, for any socket, closed ones too. They are not saved: take them all before saving.
    pub fn next_event(&mut self) -> Option<(SocketId, Ready)> {
        None
    }
}

/// The network's side.
impl Stack {
    /// Takes one IP packet. One that is malformed is dropped and counted.
    pub fn receive(&mut self, now: Moment, packet: &[u8]) {}
    /// Whether output waits, so that an epoch should be cut.
    pub fn wants_to_transmit(&self) -> bool {
        false
    }
    /// Makes every IP packet that is due. Call it at a cut, just before saving, and hold the packets.
    pub fn transmit(&mut self, now: Moment, emit: &mut dyn FnMut(&[u8])) -> Mark {
        Mark(0)
    }
    /// The packets of `mark`, and of every earlier one, have left. Their timers start now.
    pub fn released(&mut self, mark: Mark, now: Moment) {}
    /// When `advance` next has something to do.
    pub fn next_deadline(&self) -> Option<Moment> {
        None
    }
    /// Runs the timers that are due.
    pub fn advance(&mut self, now: Moment) {}
    /// After loading on a new primary: sends again whatever a peer may have missed.
    pub fn resume_after_takeover(&mut self, now: Moment) {}
    /// Resets every connection with the outside. Listeners stay.
    pub fn abort_all(&mut self, now: Moment) {}
}
