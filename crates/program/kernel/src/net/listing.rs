//! The tables of `/proc/net`.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use rustc_hash::FxHashMap;
use state::Rows as _;
use tcp::{Family, Protocol};

use super::transport::Transport;
use super::{Socket, interfaces};
use crate::Kernel;
use crate::file::Body;
use crate::fs::Listing;

/// An address is shown as words in the machine's byte order.
fn endpoint(address: SocketAddr) -> String {
    let bytes = match address.ip() {
        IpAddr::V4(ip) => ip.octets().to_vec(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    let words: String =
        bytes.as_chunks().0.iter().map(|word| format!("{:08X}", u32::from_le_bytes(*word))).collect();
    format!("{words}:{:04X}", address.port())
}

pub(crate) const HEADING_OF_SOCKETS: &str =
    "  sl  local_address rem_address   st tx_queue rx_queue tr tm->when retrnsmt   uid  timeout inode";

pub(crate) struct Listed {
    pub id: tcp::SocketId,
    pub info: tcp::Info,
    /// Its own address, and its peer's or none.
    pub ends: [SocketAddr; 2],
    pub inode: u64,
}

/// Those that have a port.
pub(crate) fn inet_sockets(
    kernel: &Kernel,
    protocol: Protocol,
    family: Family,
) -> impl Iterator<Item = Listed> {
    inet_sockets_from(kernel, tcp::SocketId(0), protocol, family)
}

fn inet_sockets_from(
    kernel: &Kernel,
    first: tcp::SocketId,
    protocol: Protocol,
    family: Family,
) -> impl Iterator<Item = Listed> {
    let inodes: FxHashMap<_, _> = (kernel.files.open.values())
        .filter_map(|file| match file.body {
            Body::Socket(Socket::Inet(inet)) if inet.id >= first => Some((inet.id, file.id.0)),
            _ => None,
        })
        .collect();
    let nowhere: IpAddr =
        if family == Family::V4 { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let listed = kernel
        .net
        .stack
        .sockets_from(first)
        .filter(move |(_, it)| (it.protocol, it.family) == (protocol, family) && it.local.port() != 0);
    listed.map(move |(id, info)| Listed {
        id,
        ends: [info.local, info.peer.unwrap_or((nowhere, 0).into())],
        inode: inodes.get(&id).copied().unwrap_or(0),
        info,
    })
}

pub(crate) fn sockets(kernel: &Kernel, out: &mut Listing, protocol: Protocol, family: Family) {
    out.heading(HEADING_OF_SOCKETS);
    let sockets = inet_sockets_from(kernel, out.first(), protocol, family).map(|it| (it.id, it));
    out.rows(sockets, |row, Listed { info, ends, inode, .. }| {
        let ([local, peer], state) = (ends.map(endpoint), info.state as u8);
        let queues = format!("{:08X}:{:08X}", info.unacknowledged, info.unread);
        format!(
            "{row:4}: {local} {peer} {state:02X} {queues} 00:00000000 00000000     0        0 {inode} 1 0\n"
        )
    });
}

/// Programs read this for the names. No traffic is counted, since that would change a record with each packet.
pub(crate) fn devices(kernel: &Kernel) -> String {
    let heading = "Inter-|   Receive                                                |  Transmit\n \
        face |bytes    packets errs drop fifo frame compressed multicast\
        |bytes    packets errs drop fifo colls carrier compressed\n";
    let rows = interfaces::all(kernel).map(|it| format!("{:>6}:{}\n", it.name, " 0".repeat(16)));
    [heading.to_owned()].into_iter().chain(rows).collect()
}

pub(crate) fn routes(kernel: &Kernel) -> String {
    let heading = "Iface\tDestination\tGateway \tFlags\tRefCnt\tUse\tMetric\tMask\t\tMTU\tWindow\tIRTT\n";
    let outside = interfaces::all(kernel).filter(|it| !it.is_loopback());
    let rows =
        outside.map(|it| format!("{}\t00000000\t00000000\t0001\t0\t0\t0\t00000000\t0\t0\t0\n", it.name));
    [heading.to_owned()].into_iter().chain(rows).collect()
}

pub(crate) fn unix_sockets(kernel: &Kernel, out: &mut Listing) {
    out.heading("Num       RefCount Protocol Flags    Type St Inode Path");
    let sockets = kernel.files.open.in_order_from(out.first()).filter_map(|(id, file)| match file.body {
        Body::Socket(Socket::Unix(socket)) => Some((id, (id, socket))),
        _ => None,
    });
    out.rows(sockets, |_, (file, socket)| {
        let flags = if socket.is_listening(kernel) { 0x10000 } else { 0 };
        let state = if socket.peer_name(kernel).is_ok() { 3 } else { 1 };
        let path = match &socket.local_name(kernel)[2..] {
            [] => String::new(),
            [0, name @ ..] => format!(" @{}", String::from_utf8_lossy(name).replace('\0', "@")),
            [path @ .., _] => format!(" {}", String::from_utf8_lossy(path)),
        };
        let kind = socket.kind() as u32;
        format!("{:016}: 00000002 00000000 {flags:08X} {kind:04X} {state:02X} {:5}{path}\n", 0, file.0)
    });
}

/// As in [`devices`], no traffic is counted.
pub(crate) fn statistics(kernel: &Kernel) -> String {
    let is_established = |it: &tcp::Info| matches!(it.state, tcp::State::Established | tcp::State::CloseWait);
    let sockets = kernel.net.stack.sockets();
    let established = sockets.filter(|(_, it)| it.protocol == Protocol::Tcp && is_established(it)).count();
    format!(
        "Ip: Forwarding DefaultTTL InReceives InHdrErrors InAddrErrors ForwDatagrams InUnknownProtos InDiscards \
         InDelivers OutRequests OutDiscards OutNoRoutes ReasmTimeout ReasmReqds ReasmOKs ReasmFails FragOKs \
         FragFails FragCreates\nIp: 2 64 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0\n\
         Tcp: RtoAlgorithm RtoMin RtoMax MaxConn ActiveOpens PassiveOpens AttemptFails EstabResets CurrEstab \
         InSegs OutSegs RetransSegs InErrs OutRsts\nTcp: 1 200 120000 -1 0 0 0 0 {established} 0 0 0 0 0\n\
         Udp: InDatagrams NoPorts InErrors OutDatagrams\nUdp: 0 0 0 0\n"
    )
}

/// `/proc/net/if_inet6`.
pub(crate) fn v6_addresses(kernel: &Kernel) -> String {
    let line = |it: interfaces::Interface| {
        let ((address, length), scope) = (it.v6_address(), if it.is_loopback() { 0x10 } else { 0x20 });
        format!("{:032x} {:02x} {length:02x} {scope:02x} 80 {:>8}\n", address.to_bits(), it.index, it.name)
    };
    interfaces::all(kernel).map(line).collect()
}
