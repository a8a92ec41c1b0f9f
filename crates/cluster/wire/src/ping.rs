//! The echo request with which a primary asks where a silent host can be heard.

use bytes::Bytes;
use smoltcp::phy::ChecksumCapabilities;
use smoltcp::wire::{Icmpv4Packet, Icmpv4Repr, IpProtocol, Ipv4Packet, Ipv4Repr};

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
