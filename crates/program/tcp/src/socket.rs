//! A socket as the program sees it: its addresses, options and pending error.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Arrival, Error, Options, Result};

state::id! {
    /// Never used twice. Calls take only ids that `open` or `accept` gave, and that are not yet closed.
    pub struct SocketId(u64);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
    /// The bits have the values of `POLLIN`, `POLLPRI`, `POLLOUT`, `POLLERR`, `POLLHUP` and `POLLRDHUP`.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Ready: u16 {
        const READ = 0x1;
        const URGENT = 0x2;
        const WRITE = 0x4;
        const ERROR = 0x8;
        const HANGUP = 0x10;
        const READ_HANGUP = 0x2000;
        /// Only ever news: the peer has announced an urgent byte, which may be yet to come.
        const MARKED = 0x8000;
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
    pub arrival: Option<Arrival>,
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

impl State {
    pub(crate) fn is_opening(self) -> bool {
        matches!(self, State::SynSent | State::SynReceived)
    }

    /// Our FIN is queued or sent, and not yet acknowledged.
    pub(crate) fn is_finishing(self) -> bool {
        matches!(self, State::FinWait1 | State::Closing | State::LastAck)
    }

    pub(crate) fn peer_has_finished(self) -> bool {
        matches!(self, State::CloseWait | State::Closing | State::LastAck)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Owner {
    Program,
    /// Half open, or waiting for `accept`.
    Listener(SocketId),
    /// Closed by the program, and still ending its connection.
    Nobody,
}

/// What the program has done with a TCP socket. It outlasts the connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Role {
    Unused,
    Listening {
        backlog: u32,
    },
    /// `connect` has not yet reported how it went.
    Connecting,
    Connected,
}

/// Addresses here are canonical: an IPv4-mapped address is kept as IPv4, whatever the family.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Socket {
    pub protocol: Protocol,
    pub family: Family,
    pub owner: Owner,
    pub role: Role,
    /// What `bind` asked for, to which the socket returns when it is disconnected.
    pub requested: SocketAddr,
    pub local: SocketAddr,
    /// False while unbound, and for an accepted connection, which borrows its listener's port.
    pub holds_port: bool,
    pub peer: Option<SocketAddr>,
    pub read_shut: bool,
    pub write_shut: bool,
    pub error: Option<Error>,
    pub options: Options,
}

impl Socket {
    pub fn new(protocol: Protocol, family: Family) -> Self {
        let any = match family {
            Family::V4 => SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0)),
            Family::V6 => SocketAddr::from((Ipv6Addr::UNSPECIFIED, 0)),
        };
        Self {
            protocol,
            family,
            owner: Owner::Program,
            role: Role::Unused,
            requested: any,
            local: any,
            holds_port: false,
            peer: None,
            read_shut: false,
            write_shut: false,
            error: None,
            options: Options::default(),
        }
    }

    pub fn is_listening(&self) -> bool {
        matches!(self.role, Role::Listening { .. })
    }

    pub fn is_v6_only(&self) -> bool {
        self.family == Family::V6 && self.options.v6_only
    }

    /// Whether the local address stands for `ip`.
    pub fn covers(&self, ip: IpAddr) -> bool {
        match self.local.ip() {
            IpAddr::V4(Ipv4Addr::UNSPECIFIED) => ip.is_ipv4(),
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => ip.is_ipv6() || !self.options.v6_only,
            own => own == ip,
        }
    }

    /// An address that the program gave, in canonical form.
    pub fn canonical(&self, address: SocketAddr) -> Result<SocketAddr> {
        if self.family == Family::V4 && address.is_ipv6() {
            return Err(Error::FamilyNotSupported);
        }
        Ok(SocketAddr::new(address.ip().to_canonical(), address.port()))
    }

    /// A canonical address in the form that the program expects.
    pub fn shown(&self, address: SocketAddr) -> SocketAddr {
        match (self.family, address) {
            (Family::V6, SocketAddr::V4(v4)) => SocketAddr::from((v4.ip().to_ipv6_mapped(), v4.port())),
            _ => address,
        }
    }
}
