//! The control messages that a UDP socket can ask to get with each datagram.
//!
//! The stack keeps only a datagram's sender. The address that it came to follows from that; the hop limit
//! and the class are the defaults, and the time is that of the read.

use std::net::{IpAddr, Ipv6Addr};

use abi::{TimeSpec, TimeVal};
use linux_raw_sys::net::*;
use tcp::Protocol;
use zerocopy::IntoBytes;

use super::transport::OptionName;
use super::{OpenSocket, Socket, inet_address, interfaces};
use crate::call::Call;

const HOP_LIMIT: i32 = 64;

/// Each message's level and type, and its data.
pub(super) fn for_datagram(cx: &Call, open: OpenSocket, sender: &[u8]) -> Option<Vec<(OptionName, Vec<u8>)>> {
    let Socket::Inet(socket) = open.socket else { return None };
    let settings = cx.kernel.net.settings.get(&open.file).filter(|_| socket.protocol == Protocol::Udp)?;
    let sender = inet_address::from_name(socket.family, sender).ok()?.ip().to_canonical();
    let interface = interfaces::all(cx.kernel).find(|it| it.is_loopback() == sender.is_loopback())?;
    let (index, address) = (interface.index.as_bytes(), interface.address);

    let time = cx.wall_time();
    let mut offered = vec![
        (SO_TIMESTAMP, (SOL_SOCKET, SCM_TIMESTAMP), TimeVal::from(time).as_bytes().to_vec()),
        (SO_TIMESTAMPNS, (SOL_SOCKET, SCM_TIMESTAMPNS), TimeSpec::from(time).as_bytes().to_vec()),
    ];
    let as_v6 = if sender.is_ipv4() { address.to_ipv6_mapped() } else { Ipv6Addr::LOCALHOST };
    offered.push((IPV6_RECVPKTINFO, (SOL_IPV6, IPV6_PKTINFO), [&as_v6.octets(), index].concat()));
    offered.extend(match sender {
        IpAddr::V4(_) => vec![
            (IP_PKTINFO, (SOL_IP, IP_PKTINFO), [index, &address.octets(), &address.octets()].concat()),
            (IP_RECVTTL, (SOL_IP, IP_TTL), HOP_LIMIT.as_bytes().to_vec()),
            (IP_RECVTOS, (SOL_IP, IP_TOS), vec![0]),
        ],
        IpAddr::V6(_) => vec![
            (IPV6_RECVHOPLIMIT, (SOL_IPV6, IPV6_HOPLIMIT), HOP_LIMIT.as_bytes().to_vec()),
            (IPV6_RECVTCLASS, (SOL_IPV6, IPV6_TCLASS), 0i32.as_bytes().to_vec()),
        ],
    });
    let wanted = offered.into_iter().filter(|&(option, (level, _), _)| settings.is_on((level, option)));
    Some(wanted.map(|(_, name, data)| (name, data)).collect())
}
