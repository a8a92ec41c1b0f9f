//! The socket options that choose interfaces and multicast groups, or ask about datagrams.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use abi::Errno;
use linux_raw_sys::net::*;
use model::Sysctl;
use tcp::{Family, IpOptions, Link, Oversize, Protocol};

use super::options::{integer, note_ignored};
use super::transport::OptionName;
use super::{Inet, inet_address, interfaces};
use crate::Kernel;
use crate::call::{Call, require};

/// Like `net.ipv4.igmp_max_memberships`.
const MOST_GROUPS: usize = 20;

pub(super) fn change<T>(cx: &mut Call, socket: Inet, act: impl FnOnce(&Kernel, &mut IpOptions) -> T) -> T {
    let mut options = cx.kernel.net.stack.ip_options(socket.id).clone();
    let result = act(cx.kernel, &mut options);
    cx.kernel.net.stack.set_ip_options(cx.host.now(), socket.id, options);
    result
}

/// Zero names none.
fn link_numbered(kernel: &Kernel, index: i32) -> Result<Option<Link>, Errno> {
    (index != 0).then(|| interfaces::numbered(kernel, index).map(|it| it.link())).transpose()
}

fn link_with(kernel: &Kernel, address: Ipv4Addr) -> Result<Option<Link>, Errno> {
    let is_own = address.is_loopback() || address == kernel.net.stack.address();
    require(is_own || address.is_unspecified(), Errno::EADDRNOTAVAIL)?;
    Ok(is_own.then(|| Link::of(address.into())))
}

fn address_at(value: &[u8], offset: usize) -> Result<Ipv4Addr, Errno> {
    Ok(integer_at(value, offset)?.to_le_bytes().into())
}

fn integer_at(value: &[u8], offset: usize) -> Result<i32, Errno> {
    integer(value.get(offset..).unwrap_or_default())
}

/// `IP_MULTICAST_IF` takes an address, or an `ip_mreq` with one, or an `ip_mreqn`, whose index counts for more.
pub(super) fn multicast_interface(kernel: &Kernel, value: &[u8]) -> Result<i32, Errno> {
    let link = link_numbered(kernel, integer_at(value, 8).unwrap_or(0)).map_err(|_| Errno::EADDRNOTAVAIL)?;
    match interfaces::all(kernel).find(|it| Some(it.link()) == link) {
        Some(interface) => integer(&interface.address.octets()),
        None => integer_at(value, 4).or_else(|_| integer(value)),
    }
}

/// Passes on an option that is a number, if the stack has a use for it.
pub(super) fn apply(
    kernel: &Kernel,
    it: &mut IpOptions,
    option: OptionName,
    value: i32,
) -> Result<(), Errno> {
    match option {
        (SOL_SOCKET, SO_BINDTOIFINDEX) => it.link = link_numbered(kernel, value)?,
        (SOL_IP, IP_FREEBIND) | (SOL_IPV6, IPV6_FREEBIND) => it.binds_freely = value != 0,
        (SOL_IP, IP_TRANSPARENT) | (SOL_IPV6, IPV6_TRANSPARENT) => it.binds_freely |= value != 0,
        (SOL_IP, IP_UNICAST_IF) | (SOL_IPV6, IPV6_UNICAST_IF) => {
            link_numbered(kernel, i32::from_be(value)).map_err(|_| Errno::EADDRNOTAVAIL)?;
        }
        (SOL_IP, IP_RECVERR) => it.queues_v4_errors = value != 0,
        (SOL_IPV6, IPV6_RECVERR) => it.queues_v6_errors = value != 0,
        (SOL_IP, IP_MTU_DISCOVER) => {
            it.oversize = match value as u32 {
                _ if kernel.sysctl(Sysctl::SplitsEveryDatagram) != 0 => Oversize::Split,
                IP_PMTUDISC_DO => Oversize::RefusedByPath,
                IP_PMTUDISC_PROBE => Oversize::Probes,
                IP_PMTUDISC_INTERFACE => Oversize::RefusedByLink,
                _ => Oversize::Split,
            }
        }
        (SOL_IP, IP_TTL) | (SOL_IPV6, IPV6_UNICAST_HOPS) => it.hop_limit = value as u8,
        (SOL_IP, IP_TOS) | (SOL_IPV6, IPV6_TCLASS) => it.class = value as u8,
        (SOL_IP, IP_MULTICAST_TTL) | (SOL_IPV6, IPV6_MULTICAST_HOPS) => it.multicast_hop_limit = value as u8,
        (SOL_IP, IP_MULTICAST_LOOP) | (SOL_IPV6, IPV6_MULTICAST_LOOP) => it.multicast_loops = value != 0,
        (SOL_IP, IP_MULTICAST_ALL) | (SOL_IPV6, IPV6_MULTICAST_ALL) => it.hears_all_groups = value != 0,
        (SOL_IP, IP_MULTICAST_IF) => it.multicast_link = link_with(kernel, value.to_le_bytes().into())?,
        (SOL_IPV6, IPV6_MULTICAST_IF) => it.multicast_link = link_numbered(kernel, value)?,
        (SOL_SOCKET, SO_TIMESTAMP | SO_TIMESTAMPNS)
        | (SOL_IP, IP_PKTINFO | IP_RECVTTL | IP_RECVTOS | IP_RECVORIGDSTADDR)
        | (SOL_IPV6, IPV6_2292PKTINFO | IPV6_2292HOPLIMIT | IPV6_RECVORIGDSTADDR)
        | (SOL_IPV6, IPV6_RECVPKTINFO | IPV6_RECVHOPLIMIT | IPV6_RECVTCLASS) => {
            it.notes_arrivals |= value != 0
        }
        _ => {}
    }
    Ok(())
}

/// Joins or leaves a group. Fails with `ENOPROTOOPT` if the option is not for that.
pub(super) fn set_membership(
    cx: &mut Call,
    socket: Inet,
    option: OptionName,
    value: &[u8],
) -> Result<(), Errno> {
    let (group, link): (IpAddr, _) = match option {
        (SOL_IP, IP_ADD_MEMBERSHIP | IP_DROP_MEMBERSHIP) => {
            let by_address = link_with(cx.kernel, address_at(value, 4)?).map_err(|_| Errno::ENODEV);
            let by_index = link_numbered(cx.kernel, integer_at(value, 8).unwrap_or(0))?;
            (address_at(value, 0)?.into(), if by_index.is_some() { by_index } else { by_address? })
        }
        (
            SOL_IP,
            IP_ADD_SOURCE_MEMBERSHIP | IP_DROP_SOURCE_MEMBERSHIP | IP_BLOCK_SOURCE | IP_UNBLOCK_SOURCE,
        ) => {
            address_at(value, 8)?;
            (
                address_at(value, 0)?.into(),
                link_with(cx.kernel, address_at(value, 4)?).map_err(|_| Errno::ENODEV)?,
            )
        }
        (SOL_IPV6, IPV6_ADD_MEMBERSHIP | IPV6_DROP_MEMBERSHIP) => {
            let group = Ipv6Addr::from(*value.first_chunk::<16>().ok_or(Errno::EINVAL)?);
            (group.to_canonical(), link_numbered(cx.kernel, integer_at(value, 16)?)?)
        }
        (level @ (SOL_IP | SOL_IPV6), MCAST_JOIN_GROUP..=MCAST_LEAVE_SOURCE_GROUP) => {
            let family = if level == SOL_IP { Family::V4 } else { Family::V6 };
            let group =
                inet_address::from_name(family, value.get(cx.dialect.word_size()..).unwrap_or_default())?;
            (group.ip().to_canonical(), link_numbered(cx.kernel, integer(value)?)?)
        }
        _ => return Err(Errno::ENOPROTOOPT),
    };
    require(socket.protocol == Protocol::Udp, Errno::EPROTO)?;
    require(group.is_multicast(), Errno::EINVAL)?;
    let (joins, names_a_source) = match option {
        (SOL_IP, IP_ADD_MEMBERSHIP) | (SOL_IPV6, IPV6_ADD_MEMBERSHIP) | (_, MCAST_JOIN_GROUP) => {
            (true, false)
        }
        (SOL_IP, IP_DROP_MEMBERSHIP) | (SOL_IPV6, IPV6_DROP_MEMBERSHIP) | (_, MCAST_LEAVE_GROUP) => {
            (false, false)
        }
        (_, name) => (matches!(name, IP_ADD_SOURCE_MEMBERSHIP | MCAST_JOIN_SOURCE_GROUP), true),
    };
    // A group hears only this service's own sockets, and all of those.
    if names_a_source {
        note_ignored(cx.kernel, "of a multicast group's sources");
    }
    change(cx, socket, |_, IpOptions { groups, .. }| {
        let membership = (group, link.unwrap_or(Link::Outside));
        if names_a_source && groups.contains(&membership) {
            return Ok(());
        }
        if joins {
            require(!groups.contains(&membership), Errno::EADDRINUSE)?;
            require(groups.len() < MOST_GROUPS, Errno::ENOBUFS)?;
            groups.push(membership);
        } else {
            let is_meant = |it: &(IpAddr, Link)| it.0 == group && link.is_none_or(|link| link == it.1);
            groups.remove(groups.iter().position(is_meant).ok_or(Errno::EADDRNOTAVAIL)?);
        }
        Ok(())
    })
}
