//! A TCP keep-alive. It changes nothing at its receiver, which answers with where its connection stands.

use std::net::Ipv4Addr;

use bytes::Bytes;
use smoltcp::phy::ChecksumCapabilities;
use smoltcp::wire::{IpProtocol, Ipv4Packet, Ipv4Repr, TCP_HEADER_LEN, TcpPacket, TcpSeqNumber};

use crate::packet::Flow;
use crate::traffic::Position;

/// It seems to come from the service at `address`.
pub fn to(flow: Flow, address: Ipv4Addr, position: Position) -> Bytes {
    let header = Ipv4Repr {
        src_addr: address,
        dst_addr: *flow.client.ip(),
        next_header: IpProtocol::Tcp,
        payload_len: TCP_HEADER_LEN,
        hop_limit: 64,
    };
    let mut ip = Ipv4Packet::new_unchecked(vec![0; header.buffer_len() + TCP_HEADER_LEN]);
    header.emit(&mut ip, &ChecksumCapabilities::default());
    let mut tcp = TcpPacket::new_unchecked(ip.payload_mut());
    tcp.set_src_port(flow.port);
    tcp.set_dst_port(flow.client.port());
    tcp.set_seq_number(TcpSeqNumber(position.service.wrapping_sub(1) as i32));
    tcp.set_ack_number(TcpSeqNumber(position.client as i32));
    tcp.set_header_len(TCP_HEADER_LEN as u8);
    tcp.set_ack(true);
    tcp.set_window_len(1);
    tcp.fill_checksum(&header.src_addr.into(), &header.dst_addr.into());
    ip.into_inner().into()
}
