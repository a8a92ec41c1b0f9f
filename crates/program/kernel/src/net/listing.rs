//! The tables of `/proc/net`.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use tcp::{Family, Protocol};

use super::{Socket, interfaces};
use crate::Kernel;
use crate::file::Body;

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

pub(crate) fn sockets(kernel: &Kernel, protocol: Protocol, family: Family) -> String {
    let inodes: BTreeMap<_, _> = (kernel.files.open.values())
        .filter_map(|file| {
            if let Body::Socket(Socket::Inet(inet)) = file.body { Some((inet.id, file.id.0)) } else { None }
        })
        .collect();
    let nowhere: IpAddr =
        if family == Family::V4 { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let listed = kernel
        .net
        .stack
        .sockets()
        .filter(|(_, it)| (it.protocol, it.family) == (protocol, family) && it.local.port() != 0);
    let rows = listed.enumerate().map(|(row, (id, it))| {
        let (local, peer) = (endpoint(it.local), endpoint(it.peer.unwrap_or((nowhere, 0).into())));
        let queues = format!("{:08X}:{:08X}", it.unacknowledged, it.unread);
        let (state, inode) = (it.state as u8, inodes.get(&id).unwrap_or(&0));
        format!(
            "{row:4}: {local} {peer} {state:02X} {queues} 00:00000000 00000000     0        0 {inode} 1 0\n"
        )
    });
    let heading =
        "  sl  local_address rem_address   st tx_queue rx_queue tr tm->when retrnsmt   uid  timeout inode\n";
    [heading.to_owned()].into_iter().chain(rows).collect()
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
