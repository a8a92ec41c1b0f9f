//! The ICMP error with which a packet is refused, so that its sender need not wait for a timeout.

use std::net::SocketAddrV4;

use bytes::Bytes;
use smoltcp::phy::ChecksumCapabilities;
pub use smoltcp::wire::Icmpv4DstUnreachable as Reason;
use smoltcp::wire::{Icmpv4Message, Icmpv4Packet, IpProtocol, Ipv4Packet, Ipv4Repr};

use crate::packet::{Flow, Headers};

const ICMP_HEADER: usize = 8;
/// An IP header, and the ports and sequence number after it.
const QUOTED: usize = 28;

/// It seems to come from the packet's destination.
pub fn of(headers: &Headers, packet: &[u8], reason: Reason) -> Bytes {
    let quote = &packet[..packet.len().min(QUOTED)];
    let header = Ipv4Repr {
        src_addr: *headers.destination.ip(),
        dst_addr: *headers.source.ip(),
        next_header: IpProtocol::Icmp,
        payload_len: ICMP_HEADER + quote.len(),
        hop_limit: 64,
    };
    let mut ip = Ipv4Packet::new_unchecked([&vec![0; header.buffer_len() + ICMP_HEADER], quote].concat());
    header.emit(&mut ip, &ChecksumCapabilities::default());
    let mut icmp = Icmpv4Packet::new_unchecked(ip.payload_mut());
    icmp.set_msg_type(Icmpv4Message::DstUnreachable);
    icmp.set_msg_code(reason.into());
    icmp.fill_checksum();
    ip.into_inner().into()
}

/// If the packet says that there is no way to the peer of a service's connection, or to its name server: that flow.
pub fn unreachable_call(packet: &[u8]) -> Option<Flow> {
    let ip = Ipv4Packet::new_checked(packet).ok()?;
    let is_icmp = ip.next_header() == IpProtocol::Icmp && ip.frag_offset() == 0;
    let ([kind, reason, ..], quote) = ip.payload().split_first_chunk::<ICMP_HEADER>().filter(|_| is_icmp)?;
    let quoted = Ipv4Packet::new_unchecked(quote.get(..QUOTED)?);
    let [from_high, from_low, to_high, to_low] = *quote.get(quoted.header_len().into()..)?.first_chunk()?;
    let client = SocketAddrV4::new(quoted.dst_addr(), u16::from_be_bytes([to_high, to_low]));
    let has_no_way = Icmpv4Message::from(*kind) == Icmpv4Message::DstUnreachable
        && matches!(Reason::from(*reason), Reason::NetUnreachable | Reason::HostUnreachable);
    (has_no_way && (quoted.next_header() == IpProtocol::Tcp || client.port() == 53))
        .then_some(Flow { client, port: u16::from_be_bytes([from_high, from_low]) })
}

/// A resolver would wait ten seconds for a name server that there is no way to.
pub fn of_name_query(packet: &[u8]) -> Option<Bytes> {
    let (headers, ip) = (Headers::of(packet)?, Ipv4Packet::new_checked(packet).ok()?);
    let is_query = ip.next_header() == IpProtocol::Udp
        && ip.frag_offset() == 0
        && matches!(ip.payload(), [_, _, 0, 53, ..]);
    is_query.then(|| of(&headers, packet, Reason::NetUnreachable))
}
