//! Socket options: those that every family has, and those that are only remembered.

use std::collections::BTreeMap;
use std::time::Duration;

use abi::{Errno, TimeVal};
use linux_raw_sys::net::*;
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, IntoBytes};

use super::cork::{SOL_UDP, UDP_CORK};
use super::transport::{Kind, OptionName};
use super::{OpenSocket, Socket};
use crate::Kernel;
use crate::call::{Call, require};
use crate::file::Ready;

/// Like `net.core.wmem_default`.
pub(super) const DEFAULT_BUFFER: u32 = 212_992;
const SMALLEST_BUFFER: u32 = 4608;

/// Options that are kept as plain numbers, by level and with their defaults. Some ask for reports on
/// datagrams, and one corks them. The rest are hints about a network card or a route, and change nothing here.
#[rustfmt::skip]
const REMEMBERED: [(u32, &[(u32, i32)]); 6] = [
    (SOL_SOCKET, &[
        (SO_DEBUG, 0), (SO_REUSEADDR, 0), (SO_REUSEPORT, 0), (SO_DONTROUTE, 0), (SO_BROADCAST, 0),
        (SO_KEEPALIVE, 0), (SO_OOBINLINE, 0), (SO_NO_CHECK, 0), (SO_PRIORITY, 0), (SO_MARK, 0),
        (SO_PASSCRED, 0), (SO_PASSSEC, 0), (SO_RCVLOWAT, 1), (SO_TIMESTAMP, 0), (SO_TIMESTAMPNS, 0),
        (SO_BUSY_POLL, 0), (SO_INCOMING_CPU, -1), (SO_MAX_PACING_RATE, -1), (SO_LINGER, 0),
        (SO_SNDBUF, DEFAULT_BUFFER as i32), (SO_RCVBUF, DEFAULT_BUFFER as i32),
    ]),
    (SOL_IP, &[
        (IP_TOS, 0), (IP_TTL, 64), (IP_MTU_DISCOVER, 1), (IP_RECVERR, 0), (IP_PKTINFO, 0), (IP_RECVTOS, 0),
        (IP_RECVTTL, 0), (IP_FREEBIND, 0), (IP_BIND_ADDRESS_NO_PORT, 0), (IP_MULTICAST_TTL, 1),
        (IP_MULTICAST_LOOP, 1), (IP_MULTICAST_ALL, 1), (IP_MULTICAST_IF, 0),
    ]),
    (SOL_IPV6, &[
        (IPV6_TCLASS, 0), (IPV6_UNICAST_HOPS, 64), (IPV6_MTU_DISCOVER, 1), (IPV6_RECVERR, 0),
        (IPV6_RECVPKTINFO, 0), (IPV6_RECVTCLASS, 0), (IPV6_RECVHOPLIMIT, 0), (IPV6_DONTFRAG, 0),
        (IPV6_FLOWINFO_SEND, 0), (IPV6_MULTICAST_HOPS, 1), (IPV6_MULTICAST_LOOP, 1), (IPV6_MULTICAST_ALL, 1),
        (IPV6_MULTICAST_IF, 0),
    ]),
    (SOL_TCP, &[
        (TCP_QUICKACK, 1), (TCP_SYNCNT, 6), (TCP_LINGER2, 60),
        (TCP_WINDOW_CLAMP, 0), (TCP_NOTSENT_LOWAT, 0), (TCP_FASTOPEN, 0), (TCP_FASTOPEN_CONNECT, 0),
    ]),
    (SOL_UDP, &[(UDP_CORK.1, 0)]),
    (SOL_NETLINK, &[(linux_raw_sys::netlink::NETLINK_EXT_ACK, 0), (linux_raw_sys::netlink::NETLINK_CAP_ACK, 0)]),
];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Settings {
    receive_timeout: Option<Duration>,
    send_timeout: Option<Duration>,
    remembered: BTreeMap<OptionName, i32>,
}

impl Settings {
    /// What a connection takes from its listener: all on TCP, and else only its wish for credentials.
    pub fn inherited_by(&self, accepted: Socket) -> Self {
        if let Socket::Inet(_) = accepted {
            return self.clone();
        }
        let mut remembered = self.remembered.clone();
        remembered.retain(|option, _| matches!(*option, (SOL_SOCKET, SO_PASSCRED | SO_PASSSEC)));
        Self { remembered, ..Self::default() }
    }

    pub fn is_on(&self, option: OptionName) -> bool {
        self.remembered.get(&option).is_some_and(|&value| value != 0)
    }

    pub fn timeout(&self, way: Ready) -> Option<Duration> {
        if way == Ready::READ { self.receive_timeout } else { self.send_timeout }
    }
}

pub(super) fn integer(value: &[u8]) -> Result<i32, Errno> {
    value.first_chunk().map(|bytes| i32::from_le_bytes(*bytes)).ok_or(Errno::EINVAL)
}

/// socket(7): Linux doubles the size that is asked for.
pub(super) fn buffer_size(value: &[u8]) -> Result<u32, Errno> {
    Ok((integer(value)? as u32).saturating_mul(2).clamp(SMALLEST_BUFFER, tcp::MAX_BUFFER))
}

/// Zero means no limit, and less than zero means no waiting.
fn timeout(value: &[u8]) -> Result<Option<Duration>, Errno> {
    let (time, _) = TimeVal::read_from_prefix(value).map_err(|_| Errno::EINVAL)?;
    require((0..1_000_000).contains(&time.micros), Errno::EDOM)?;
    Ok(time.to_duration().map_or(Some(Duration::ZERO), |span| (!span.is_zero()).then_some(span)))
}

fn has_level(socket: Socket, level: u32) -> bool {
    match (level, socket.family_and_protocol().0) {
        (SOL_SOCKET, _) | (SOL_IP, AF_INET | AF_INET6) | (SOL_IPV6, AF_INET6) | (SOL_NETLINK, AF_NETLINK) => {
            true
        }
        (SOL_TCP, AF_INET | AF_INET6) => socket.kind() == Kind::Stream,
        (SOL_UDP, AF_INET | AF_INET6) => socket.kind() == Kind::Datagram,
        _ => false,
    }
}

fn default_of((level, name): OptionName) -> Result<i32, Errno> {
    let at_level = REMEMBERED.iter().filter(|(known, _)| *known == level).flat_map(|(_, options)| *options);
    at_level.copied().find(|(known, _)| *known == name).map(|(_, default)| default).ok_or(Errno::ENOPROTOOPT)
}

/// `SO_RCVLOWAT`: how many bytes of a stream a blocking read waits for.
pub(super) fn low_water(kernel: &Kernel, open: OpenSocket) -> usize {
    if let Socket::Inet(inet) = open.socket {
        return kernel.net.stack.options(inet.id).receive_low_water as usize;
    }
    let set =
        kernel.net.settings.get(&open.file).and_then(|it| it.remembered.get(&(SOL_SOCKET, SO_RCVLOWAT)));
    // Less than zero means the most.
    set.map_or(1, |bytes| *bytes as u32 as usize)
}

pub(crate) fn get(kernel: &mut Kernel, open: OpenSocket, option: OptionName) -> Result<Vec<u8>, Errno> {
    require(has_level(open.socket, option.0), Errno::EOPNOTSUPP)?;
    if let Some(value) = open.socket.option(kernel, option) {
        return Ok(value);
    }
    let settings = kernel.net.settings.get(&open.file).cloned().unwrap_or_default();
    let time = |timeout: Option<Duration>| TimeVal::from(timeout.unwrap_or_default()).as_bytes().to_vec();
    let value = match option {
        (SOL_SOCKET, SO_RCVTIMEO_OLD | SO_RCVTIMEO_NEW) => return Ok(time(settings.receive_timeout)),
        (SOL_SOCKET, SO_SNDTIMEO_OLD | SO_SNDTIMEO_NEW) => return Ok(time(settings.send_timeout)),
        (SOL_SOCKET, SO_PEERCRED) => return Ok([0, -1, -1].as_bytes().to_vec()),
        (SOL_SOCKET, SO_BINDTODEVICE) | (SOL_IP, IP_OPTIONS) => return Ok(Vec::new()),
        (SOL_SOCKET, SO_TYPE) => open.socket.kind() as i32,
        (SOL_SOCKET, SO_DOMAIN) => open.socket.family_and_protocol().0 as i32,
        (SOL_SOCKET, SO_PROTOCOL) => open.socket.family_and_protocol().1 as i32,
        (SOL_SOCKET, SO_ERROR | SO_ACCEPTCONN) => 0,
        (SOL_SOCKET, SO_SNDLOWAT) => 1,
        _ => settings.remembered.get(&option).copied().map_or_else(|| default_of(option), Ok)?,
    };
    Ok(value.as_bytes().to_vec())
}

pub(crate) fn set(cx: &mut Call, open: OpenSocket, option: OptionName, value: &[u8]) -> Result<(), Errno> {
    if !has_level(open.socket, option.0) {
        return Err(if matches!(open.socket, Socket::Unix(_)) {
            Errno::EOPNOTSUPP
        } else {
            Errno::ENOPROTOOPT
        });
    }
    match open.socket.set_option(cx, option, value) {
        Err(Errno::ENOPROTOOPT) => {}
        result => return result,
    }
    let mut settings = cx.kernel.net.settings.get(&open.file).cloned().unwrap_or_default();
    match option {
        (SOL_SOCKET, SO_RCVTIMEO_OLD | SO_RCVTIMEO_NEW) => settings.receive_timeout = timeout(value)?,
        (SOL_SOCKET, SO_SNDTIMEO_OLD | SO_SNDTIMEO_NEW) => settings.send_timeout = timeout(value)?,
        // There is only one way out.
        (SOL_SOCKET, SO_BINDTODEVICE) => {}
        (SOL_SOCKET, SO_SNDBUF | SO_RCVBUF) => {
            settings.remembered.insert(option, buffer_size(value)? as i32);
        }
        (SOL_IP, IP_ADD_MEMBERSHIP | MCAST_JOIN_GROUP)
        | (SOL_IPV6, IPV6_ADD_MEMBERSHIP | MCAST_JOIN_GROUP) => {
            cx.kernel.tasks.note_unsupported("setsockopt to join a multicast group".into());
            return Err(Errno::ENODEV);
        }
        _ => {
            default_of(option)?;
            // ip(7): a single byte will do.
            let value =
                if let (SOL_IP, [byte]) = (option.0, value) { (*byte).into() } else { integer(value)? };
            settings.remembered.insert(option, value);
        }
    }
    cx.kernel.net.settings.insert(open.file, settings);
    if option == UDP_CORK {
        // udp(7) has no error for this.
        let _ = open.send_if_complete(cx, super::Flags::empty());
    }
    Ok(())
}
