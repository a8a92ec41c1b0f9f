//! The packets with which a primary asks where a silent host or client can be heard.

use bytes::Bytes;
use smoltcp::phy::ChecksumCapabilities;
use smoltcp::wire::{Icmpv4Packet, Icmpv4Repr, IpProtocol, Ipv4Packet, Ipv4Repr, TcpPacket};

use crate::packet::Headers;

/// It goes between the same addresses, and carries nothing.
pub fn beside(headers: &Headers) -> Bytes {
    let request = Icmpv4Repr::EchoRequest { ident: 0, seq_no: 0, data: &[] };
    let header = Ipv4Repr {
        src_addr: *headers.source.ip(),
        dst_addr: *headers.destination.ip(),
        next_header: IpProtocol::Icmp,
        payload_len: request.buffer_len(),
        hop_limit: 64,
    };
    let mut ip = Ipv4Packet::new_unchecked(vec![0; header.buffer_len() + request.buffer_len()]);
    header.emit(&mut ip, &ChecksumCapabilities::default());
    request.emit(&mut Icmpv4Packet::new_unchecked(ip.payload_mut()), &ChecksumCapabilities::default());
    ip.into_inner().into()
}

/// A segment's headers alone, numbered as the byte before it. To its client that is a keep-alive.
pub fn in_place_of(segment: &[u8]) -> Option<Bytes> {
    let whole = Ipv4Packet::new_checked(segment).ok()?;
    let length = whole.header_len() + TcpPacket::new_checked(whole.payload()).ok()?.header_len();
    let mut ip = Ipv4Packet::new_unchecked(segment[..length.into()].to_vec());
    ip.set_total_len(length.into());
    ip.fill_checksum();
    let mut tcp = TcpPacket::new_unchecked(ip.payload_mut());
    tcp.set_seq_number(tcp.seq_number() - 1);
    tcp.clear_flags();
    tcp.set_ack(true);
    tcp.fill_checksum(&whole.src_addr().into(), &whole.dst_addr().into());
    Some(ip.into_inner().into())
}
