//! The ICMP error with which a packet is refused, so that its sender need not wait for a timeout.

use bytes::Bytes;
use smoltcp::phy::ChecksumCapabilities;
pub use smoltcp::wire::Icmpv4DstUnreachable as Reason;
use smoltcp::wire::{Icmpv4Message, Icmpv4Packet, IpProtocol, Ipv4Packet, Ipv4Repr};

use crate::packet::Headers;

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

/// A resolver would wait ten seconds for a name server that there is no way to.
pub fn of_name_query(packet: &[u8]) -> Option<Bytes> {
    let (headers, ip) = (Headers::of(packet)?, Ipv4Packet::new_checked(packet).ok()?);
    let is_query = ip.next_header() == IpProtocol::Udp
        && ip.frag_offset() == 0
        && matches!(ip.payload(), [_, _, 0, 53, ..]);
    is_query.then(|| of(&headers, packet, Reason::NetUnreachable))
}
