//! Making, naming, connecting and configuring sockets.

use std::net::Shutdown;

use abi::{Errno, GuestAddr, UserPtr};
use linux_raw_sys::net::*;
use model::Sysctl;
use tcp::Family;

use super::calls;
use crate::call::{Call, Outcome, fail, require};
use crate::file::{Body, Fd, OpenFlags};
use crate::net::{Inet, Kind, Name, Netlink, Socket, Unix, options};

calls![
    socket: "only unix, TCP, UDP, and netlink for routes and for unfiltered lists of sockets; IPv6 reaches only its own addresses and IPv4-mapped ones",
    socketpair, bind, listen, accept, accept4, connect, shutdown, getsockname, getpeername,
    getsockopt: "TCP_INFO ends with the bytes received",
    setsockopt: "hints about routing and packets are only remembered; multicast stays within the service; no filters",
];

/// The size of `sockaddr_storage`.
pub(super) const LONGEST_NAME: u32 = 128;
/// No option that we know is longer.
const LONGEST_OPTION: i32 = 64;

pub(super) fn read_name(cx: &mut Call, from: GuestAddr, len: u32) -> Result<Name, Errno> {
    require(len <= LONGEST_NAME, Errno::EINVAL)?;
    let mut name = Name::from_elem(0, len as usize);
    cx.once(|cx| cx.read_bytes(from, &mut name))?;
    Ok(name)
}

/// Writes as much of a name as the program has room for, and tells it the whole length.
pub(super) fn write_name(cx: &mut Call, to: GuestAddr, len: UserPtr<i32>, name: &[u8]) -> Result<(), Errno> {
    let room = usize::try_from(cx.read(len)?).map_err(|_| Errno::EINVAL)?;
    cx.write_bytes(to, &name[..room.min(name.len())])?;
    cx.write(len, &(name.len() as i32))
}

fn kind_and_flags(bits: u32) -> Result<(Kind, OpenFlags), Errno> {
    const KIND_MASK: u32 = 0xf;
    let flags = OpenFlags::for_anonymous_file(bits & !KIND_MASK)?;
    let kinds = [Kind::Stream, Kind::Datagram, Kind::Raw, Kind::SequencedPacket];
    Ok((
        kinds.into_iter().find(|&kind| kind as u32 == bits & KIND_MASK).ok_or(Errno::ESOCKTNOSUPPORT)?,
        flags,
    ))
}

fn socket(cx: &mut Call, family: u32, kind: u32, protocol: u32) -> Outcome {
    let (kind, flags) = kind_and_flags(kind)?;
    let socket = match family {
        AF_INET => Inet::create(cx.kernel, Family::V4, kind, protocol).map(Socket::Inet),
        AF_INET6 => Inet::create(cx.kernel, Family::V6, kind, protocol).map(Socket::Inet),
        AF_UNIX if protocol > AF_UNIX => return fail(Errno::EPROTONOSUPPORT),
        AF_UNIX => Ok(Socket::Unix(Unix::create(cx.kernel, kind))),
        AF_NETLINK => Netlink::create(cx.kernel, kind, protocol).map(Socket::Netlink),
        _ => Err(Errno::EAFNOSUPPORT),
    };
    // PAM tries the audit socket at every login, and does without it.
    if socket.is_err() && (family, protocol) != (AF_NETLINK, linux_raw_sys::netlink::NETLINK_AUDIT) {
        cx.kernel.tasks.note_unsupported(describe(family, kind as u32, protocol));
    }
    Ok(cx.install(Body::Socket(socket?), flags)?.into())
}

/// As in "a raw IPv6 socket (protocol 58)".
fn describe(family: u32, kind: u32, protocol: u32) -> String {
    let family = match family {
        AF_INET => "IPv4".into(),
        AF_INET6 => "IPv6".into(),
        AF_NETLINK => "netlink".into(),
        linux_raw_sys::net::AF_PACKET => "packet".into(),
        other => format!("family {other}"),
    };
    let kinds = ["stream", "datagram", "raw", "reliable-datagram", "sequenced-packet"];
    let kind = kinds.get((kind as usize).wrapping_sub(1)).unwrap_or(&"special");
    let purpose = match protocol {
        _ if !family.starts_with("IP") => "",
        1 | 58 => ", as for ping",
        132 => ", which is SCTP",
        _ => "",
    };
    format!("a {kind} {family} socket (protocol {protocol}{purpose})")
}

fn socketpair(cx: &mut Call, family: u32, kind: u32, protocol: u32, ends: UserPtr<[i32; 2]>) -> Outcome {
    let (kind, flags) = kind_and_flags(kind)?;
    require(!matches!(family, AF_INET | AF_INET6 | AF_NETLINK), Errno::EOPNOTSUPP)?;
    require(family == AF_UNIX, Errno::EAFNOSUPPORT)?;
    require(protocol <= AF_UNIX, Errno::EPROTONOSUPPORT)?;
    let pair = Unix::create_pair(cx, kind).map(|end| (Body::Socket(Socket::Unix(end)), flags));
    cx.install_pair(ends, pair)?;
    Ok(0)
}

fn bind(cx: &mut Call, fd: Fd, name: GuestAddr, len: u32) -> Outcome {
    let socket = cx.socket(fd)?.socket;
    let name = read_name(cx, name, len)?;
    socket.bind(cx, &name)?;
    Ok(0)
}

fn listen(cx: &mut Call, fd: Fd, backlog: u32) -> Outcome {
    cx.socket(fd)?.socket.listen(cx, backlog.min(cx.kernel.sysctl(Sysctl::LongestBacklog) as u32))?;
    Ok(0)
}

fn accept(cx: &mut Call, fd: Fd, peer: GuestAddr, len: UserPtr<i32>) -> Outcome {
    accept4(cx, fd, peer, len, 0)
}

fn accept4(cx: &mut Call, fd: Fd, peer: GuestAddr, len: UserPtr<i32>, flags: u32) -> Outcome {
    let (accepted, name) = cx.socket(fd)?.accept(cx, OpenFlags::for_anonymous_file(flags)?)?;
    if !peer.is_null()
        && let Err(errno) = write_name(cx, peer, len, &name)
    {
        cx.close(accepted)?;
        return fail(errno);
    }
    Ok(accepted.into())
}

fn connect(cx: &mut Call, fd: Fd, name: GuestAddr, len: u32) -> Outcome {
    let socket = cx.socket(fd)?;
    let name = read_name(cx, name, len)?;
    socket.connect(cx, &name)?;
    Ok(0)
}

fn shutdown(cx: &mut Call, fd: Fd, how: u32) -> Outcome {
    let socket = cx.socket(fd)?.socket;
    let how = match how {
        SHUT_RD => Shutdown::Read,
        SHUT_WR => Shutdown::Write,
        SHUT_RDWR => Shutdown::Both,
        _ => return fail(Errno::EINVAL),
    };
    socket.shutdown(cx, how)?;
    Ok(0)
}

fn getsockname(cx: &mut Call, fd: Fd, to: GuestAddr, len: UserPtr<i32>) -> Outcome {
    write_name(cx, to, len, &cx.socket(fd)?.socket.local_name(cx.kernel))?;
    Ok(0)
}

fn getpeername(cx: &mut Call, fd: Fd, to: GuestAddr, len: UserPtr<i32>) -> Outcome {
    write_name(cx, to, len, &cx.socket(fd)?.socket.peer_name(cx.kernel)?)?;
    Ok(0)
}

fn getsockopt(cx: &mut Call, fd: Fd, level: u32, name: u32, to: GuestAddr, len: UserPtr<i32>) -> Outcome {
    let socket = cx.socket(fd)?;
    let room = usize::try_from(cx.read(len)?).map_err(|_| Errno::EINVAL)?;
    let mut value = options::get(cx, socket, (level, name))?;
    value.truncate(room);
    cx.write_bytes(to, &value)?;
    cx.write(len, &(value.len() as i32))?;
    Ok(0)
}

fn setsockopt(cx: &mut Call, fd: Fd, level: u32, name: u32, from: UserPtr<u8>, len: i32) -> Outcome {
    let socket = cx.socket(fd)?;
    let value = cx.read_array(from, len.min(LONGEST_OPTION).try_into().map_err(|_| Errno::EINVAL)?)?;
    cx.kernel.keep_terms(socket.file);
    options::set(cx, socket, (level, name), &value)?;
    Ok(0)
}
