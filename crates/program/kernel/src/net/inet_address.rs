//! `sockaddr_in` and `sockaddr_in6`.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use abi::Errno;
use linux_raw_sys::net::{AF_INET, AF_INET6, AF_UNSPEC};
use tcp::{Family, Protocol};
use zerocopy::big_endian::U16;
use zerocopy::{FromBytes, IntoBytes};

use super::transport::{Name, family_of};
use super::{Inet, interfaces};
use crate::call::require;

abi::user_struct! {
    struct V4 {
        family: u16,
        port: U16,
        address: [u8; 4],
        padding: [u8; 8],
    }

    /// Without the scope at its end, which a program may leave out.
    struct V6 {
        family: u16,
        port: U16,
        flow: u32,
        address: [u8; 16],
    }
}

pub(super) fn from_name(family: Family, name: &[u8]) -> Result<SocketAddr, Errno> {
    let (expected, address) = match family {
        Family::V4 => {
            (AF_INET, V4::read_from_prefix(name).ok().map(|(v4, _)| (v4.address, v4.port.get()).into()))
        }
        Family::V6 => {
            (AF_INET6, V6::read_from_prefix(name).ok().map(|(v6, _)| (v6.address, v6.port.get()).into()))
        }
    };
    let address = address.ok_or(Errno::EINVAL)?;
    require(family_of(name)? == expected, Errno::EAFNOSUPPORT)?;
    Ok(address)
}

/// An IPv4 address whose family was left zero. Linux takes some of them, for old programs' sake.
fn without_family(family: Family, name: &[u8]) -> Option<SocketAddr> {
    let (v4, _) = V4::read_from_prefix(name).ok()?;
    (family == Family::V4 && u32::from(v4.family) == AF_UNSPEC).then(|| (v4.address, v4.port.get()).into())
}

/// As `from_name`, for `bind`.
pub(super) fn local(family: Family, name: &[u8]) -> Result<SocketAddr, Errno> {
    let any = without_family(family, name).filter(|address| address.ip().is_unspecified());
    any.map_or_else(|| from_name(family, name), Ok)
}

/// As `from_name`, but an IPv6 UDP socket may also be pointed at a plain IPv4 address.
pub(super) fn destination(socket: &Inet, name: &[u8]) -> Result<SocketAddr, Errno> {
    if let Some(address) = without_family(socket.family, name) {
        return Ok(address);
    }
    if (socket.family, socket.protocol, family_of(name)?) == (Family::V6, Protocol::Udp, AF_INET)
        && let SocketAddr::V4(address) = from_name(Family::V4, name)?
    {
        return Ok((address.ip().to_ipv6_mapped(), address.port()).into());
    }
    from_name(socket.family, name)
}

pub(super) fn to_name(address: SocketAddr) -> Name {
    match address {
        SocketAddr::V4(address) => v4_name(*address.ip(), address.port()),
        SocketAddr::V6(address) => v6_name(*address.ip(), address.port()),
    }
}

pub(super) fn v4_name(address: Ipv4Addr, port: u16) -> Name {
    V4 { family: AF_INET as u16, port: port.into(), address: address.octets(), padding: [0; 8] }
        .as_bytes()
        .into()
}

fn v6_name(address: Ipv6Addr, port: u16) -> Name {
    let name = V6 { family: AF_INET6 as u16, port: port.into(), flow: 0, address: address.octets() };
    let is_on_a_link = address.is_unicast_link_local() || address.segments()[0] & 0xff0f == 0xff02;
    let scope = if is_on_a_link { interfaces::OUTSIDE } else { 0 };
    name.as_bytes().iter().copied().chain(scope.to_le_bytes()).collect()
}
