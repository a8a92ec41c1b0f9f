//! What the service and its clients say over TCP, and the mark by which the oracle knows a packet's epoch.

use std::net::{Ipv4Addr, SocketAddrV4};

use bytes::Bytes;
use smoltcp::wire::{IpProtocol, Ipv4Packet, TcpPacket};
use tcp::{Config, Stack};

use crate::clients::MOST_CLIENTS;
use crate::oracle::EpochId;
use crate::requests::RequestId;

pub const SERVICE: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(10, 200, 0, 1), 80);
/// A request is its id. An answer is that, and as many random bytes, so that no two histories look alike.
pub const REQUEST: usize = size_of::<u32>();
pub const ANSWER: usize = 2 * REQUEST;
/// What a message that nobody has asked for has in place of an id.
pub const PUSH: RequestId = RequestId(u32::MAX);
/// No stack and no gateway sends a hop limit as high as this.
const MARKED: u8 = 128;

pub fn client_address(client: usize) -> Ipv4Addr {
    Ipv4Addr::new(10, 1, 0, client as u8)
}

pub fn client_at(address: Ipv4Addr) -> Option<usize> {
    (0..MOST_CLIENTS).find(|client| client_address(*client) == address)
}

pub fn new_stack(address: Ipv4Addr, secret: [u8; 32]) -> Stack {
    Stack::new(Config { address, mtu: wire::traffic::MTU, secret })
}

/// The epoch travels in two fields of the IP header that neither gateways nor TCP act on.
pub fn marked(packet: &[u8], EpochId(epoch): EpochId) -> Bytes {
    let mut ip = Ipv4Packet::new_unchecked(packet.to_vec());
    ip.set_ident(epoch as u16);
    ip.set_hop_limit(MARKED + (epoch >> 16) as u8);
    ip.fill_checksum();
    ip.into_inner().into()
}

/// `None` for a packet that a gateway or a replica has made: a keep-alive or a ping.
pub fn epoch_of(packet: &[u8]) -> Option<EpochId> {
    let ip = Ipv4Packet::new_checked(packet).ok()?;
    Some(EpochId(u32::from(ip.hop_limit().checked_sub(MARKED)?) << 16 | u32::from(ip.ident())))
}

/// Empty for anything but TCP.
pub fn payload(packet: &[u8]) -> &[u8] {
    let ip = Ipv4Packet::new_checked(packet).ok().filter(|ip| ip.next_header() == IpProtocol::Tcp);
    ip.and_then(|ip| TcpPacket::new_checked(ip.payload()).ok()).map_or(&[], |tcp| tcp.payload())
}

pub fn requests_in(packet: &[u8]) -> impl Iterator<Item = RequestId> {
    payload(packet).as_chunks().0.iter().map(|id| RequestId(u32::from_le_bytes(*id)))
}
