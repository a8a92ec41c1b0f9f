//! The socket options that are kept as plain numbers.

use abi::Errno;
use linux_raw_sys::net::*;
use linux_raw_sys::netlink::{NETLINK_CAP_ACK, NETLINK_EXT_ACK};

use self::Values::{Any, Byte, Switch, UpTo};
use super::cork::{SOL_UDP, UDP_CORK};
use super::datagrams::UDP_SEGMENT;
use super::options::DEFAULT_BUFFER;
use super::transport::OptionName;
use crate::call::require;

const UDP_NO_CHECK6_TX: u32 = 101;
const UDP_NO_CHECK6_RX: u32 = 102;
const UDP_GRO: u32 = 104;

/// What an option may be, and is at first.
#[derive(Clone, Copy)]
pub(super) enum Values {
    Switch(bool),
    /// Or -1, for the default.
    Byte(u8),
    /// The most, and the first.
    UpTo(i32, i32),
    Any(i32),
}

impl Values {
    pub fn of(option: OptionName) -> Result<Values, Errno> {
        Ok(match option {
            (
                SOL_SOCKET,
                SO_DEBUG | SO_REUSEADDR | SO_REUSEPORT | SO_DONTROUTE | SO_BROADCAST | SO_KEEPALIVE,
            )
            | (SOL_SOCKET, SO_OOBINLINE | SO_NO_CHECK | SO_PASSCRED | SO_PASSSEC | SO_LINGER)
            | (SOL_SOCKET, SO_TIMESTAMP | SO_TIMESTAMPNS)
            | (SOL_IP, IP_RECVERR | IP_PKTINFO | IP_RECVTOS | IP_RECVTTL | IP_RECVOPTS | IP_RETOPTS)
            | (SOL_IP, IP_FREEBIND | IP_BIND_ADDRESS_NO_PORT | IP_TRANSPARENT | IP_RECVORIGDSTADDR)
            | (SOL_IP, IP_PASSSEC | IP_CHECKSUM | IP_RECVFRAGSIZE)
            | (
                SOL_IPV6,
                IPV6_2292PKTINFO | IPV6_2292HOPLIMIT | IPV6_2292HOPOPTS | IPV6_2292DSTOPTS | IPV6_2292RTHDR,
            )
            | (
                SOL_IPV6,
                IPV6_RECVHOPOPTS | IPV6_RECVRTHDR | IPV6_RECVDSTOPTS | IPV6_RECVPATHMTU | IPV6_FLOWINFO,
            )
            | (
                SOL_IPV6,
                IPV6_TRANSPARENT | IPV6_RECVORIGDSTADDR | IPV6_RECVFRAGSIZE | IPV6_ROUTER_ALERT_ISOLATE,
            )
            | (SOL_UDP, UDP_NO_CHECK6_TX | UDP_NO_CHECK6_RX | UDP_GRO)
            | (SOL_IPV6, IPV6_RECVERR | IPV6_RECVPKTINFO | IPV6_RECVTCLASS | IPV6_RECVHOPLIMIT)
            | (SOL_IPV6, IPV6_FREEBIND | IPV6_DONTFRAG | IPV6_FLOWINFO_SEND)
            | (SOL_TCP, TCP_FASTOPEN_CONNECT | TCP_THIN_LINEAR_TIMEOUTS | TCP_THIN_DUPACK)
            | (SOL_NETLINK, NETLINK_EXT_ACK | NETLINK_CAP_ACK)
            | UDP_CORK => Switch(false),
            (SOL_IP, IP_MULTICAST_LOOP | IP_MULTICAST_ALL)
            | (SOL_IPV6, IPV6_MULTICAST_LOOP | IPV6_MULTICAST_ALL | IPV6_AUTOFLOWLABEL)
            | (SOL_TCP, TCP_QUICKACK) => Switch(true),
            (SOL_IP, IP_TTL) | (SOL_IPV6, IPV6_UNICAST_HOPS) => Byte(64),
            (SOL_IP, IP_MULTICAST_TTL) | (SOL_IPV6, IPV6_MULTICAST_HOPS) => Byte(1),
            (SOL_IP, IP_MINTTL) | (SOL_IPV6, IPV6_TCLASS | IPV6_MINHOPCOUNT) => Byte(0),
            (SOL_SOCKET, SO_PRIORITY | SO_MARK | SO_BUSY_POLL | SO_BINDTOIFINDEX)
            | (SOL_IP, IP_TOS | IP_MULTICAST_IF | IP_UNICAST_IF | IP_LOCAL_PORT_RANGE)
            | (SOL_IPV6, IPV6_MULTICAST_IF | IPV6_UNICAST_IF | IPV6_MTU | IPV6_ADDR_PREFERENCES)
            | (SOL_TCP, TCP_WINDOW_CLAMP | TCP_NOTSENT_LOWAT | TCP_FASTOPEN) => Any(0),
            (SOL_SOCKET, SO_RCVLOWAT) => Any(1),
            (SOL_IP, IP_MTU_DISCOVER) | (SOL_IPV6, IPV6_MTU_DISCOVER) => UpTo(IP_PMTUDISC_OMIT as i32, 1),
            (SOL_IP, IP_RECVERR_RFC4884) | (SOL_IPV6, IPV6_RECVERR_RFC4884) => UpTo(1, 0),
            UDP_SEGMENT => UpTo(u16::MAX.into(), 0),
            (SOL_SOCKET, SO_INCOMING_CPU | SO_MAX_PACING_RATE) => Any(-1),
            (SOL_SOCKET, SO_SNDBUF | SO_RCVBUF) => Any(DEFAULT_BUFFER as i32),
            (SOL_TCP, TCP_SYNCNT) => Any(6),
            (SOL_TCP, TCP_LINGER2) => Any(60),
            _ => return Err(Errno::ENOPROTOOPT),
        })
    }

    pub fn initial(self) -> i32 {
        match self {
            Switch(is_on) => is_on.into(),
            Byte(value) => value.into(),
            UpTo(_, value) | Any(value) => value,
        }
    }

    /// What reads back after `value` has been set.
    pub fn admit(self, value: i32) -> Result<i32, Errno> {
        match self {
            Switch(_) => Ok((value != 0).into()),
            Byte(_) if value == -1 => Ok(self.initial()),
            Byte(_) => require((0..=255).contains(&value), Errno::EINVAL).map(|()| value),
            UpTo(most, _) => require((0..=most).contains(&value), Errno::EINVAL).map(|()| value),
            Any(_) => Ok(value),
        }
    }
}

/// The name of an option that is only remembered, though a program could tell that from its effect on Linux.
pub(super) fn name_if_ignored(option: OptionName) -> Option<&'static str> {
    Some(match option {
        (SOL_SOCKET, SO_DONTROUTE) => "SO_DONTROUTE",
        (SOL_SOCKET, SO_MARK) => "SO_MARK",
        (SOL_SOCKET, SO_MAX_PACING_RATE) => "SO_MAX_PACING_RATE",
        (SOL_IP, IP_MINTTL) => "IP_MINTTL",
        (SOL_IPV6, IPV6_MINHOPCOUNT) => "IPV6_MINHOPCOUNT",
        (SOL_IP, IP_RECVOPTS | IP_RETOPTS) => "IP_RECVOPTS",
        (SOL_IP, IP_TRANSPARENT) | (SOL_IPV6, IPV6_TRANSPARENT) => "IP_TRANSPARENT",
        (SOL_IP, IP_UNICAST_IF) | (SOL_IPV6, IPV6_UNICAST_IF) => "IP_UNICAST_IF",
        (SOL_IP, IP_LOCAL_PORT_RANGE) => "IP_LOCAL_PORT_RANGE",
        (SOL_IP, IP_CHECKSUM) => "IP_CHECKSUM",
        (SOL_IP, IP_RECVFRAGSIZE) => "IP_RECVFRAGSIZE",
        (SOL_TCP, TCP_SYNCNT) => "TCP_SYNCNT",
        (SOL_TCP, TCP_LINGER2) => "TCP_LINGER2",
        (SOL_TCP, TCP_WINDOW_CLAMP) => "TCP_WINDOW_CLAMP",
        (SOL_TCP, TCP_NOTSENT_LOWAT) => "TCP_NOTSENT_LOWAT",
        _ => return None,
    })
}
