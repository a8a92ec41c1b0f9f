//! What the service and its clients say over TCP, and the mark by which the oracle knows a packet's epoch.

use std::fmt;
use std::net::{Ipv4Addr, SocketAddrV4};

use bytes::Bytes;
use smoltcp::wire::{IPV4_HEADER_LEN, IpProtocol, Ipv4Packet, TcpPacket};
use state::Journey;
use tcp::{Config, Stack};
use wire::packet::{Headers, is_piece_of_segment};

use crate::clients::MOST_CLIENTS;
use crate::oracle::EpochId;
use crate::requests::RequestId;

pub const SERVICE: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(10, 200, 0, 1), 80);
/// A request is its id. An answer is that, and as many random bytes, so that no two histories look alike.
pub const REQUEST: usize = size_of::<u32>();
pub const ANSWER: usize = 2 * REQUEST;
/// What a message that nobody has asked for has in place of an id.
pub const PUSH: RequestId = RequestId(u32::MAX);
/// In a request's bytes: it is complete only at the end of its stream.
pub const UNTIL_END: u32 = 1 << 30;
/// No stack and no gateway sends a hop limit as high as this.
const MARKED: u8 = 128;

pub fn client_address(client: usize) -> Ipv4Addr {
    Ipv4Addr::new(10, 1, 0, client as u8)
}

pub fn client_at(address: Ipv4Addr) -> Option<usize> {
    (0..MOST_CLIENTS).find(|client| client_address(*client) == address)
}

pub fn new_stack(address: Ipv4Addr, secret: [u8; 32]) -> Stack {
    let mut stack = Stack::new(Config { address, mtu: wire::traffic::MTU, secret });
    // Some clients have none.
    if address == *SERVICE.ip() || !secret[0].is_multiple_of(4) {
        stack.allow_timestamps();
    }
    stack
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
    let is_segment = |ip: &Ipv4Packet<_>| ip.next_header() == IpProtocol::Tcp && !is_piece_of_segment(packet);
    let ip = Ipv4Packet::new_checked(packet).ok().filter(is_segment);
    ip.and_then(|ip| TcpPacket::new_checked(ip.payload()).ok()).map_or(&[], |tcp| tcp.payload())
}

/// Those that its bytes complete.
pub fn requests_in(packet: &[u8]) -> impl Iterator<Item = RequestId> {
    let ids = payload(packet).as_chunks().0.iter().map(|id| RequestId(u32::from_le_bytes(*id)));
    ids.filter(|it| it.0 & UNTIL_END == 0 || *it == PUSH)
}

/// The packet in two fragments.
pub fn split(packet: &[u8], name: u16) -> [Bytes; 2] {
    let (header, body) = packet.split_at(IPV4_HEADER_LEN);
    let (first, last) = body.split_at(16);
    [(0, first), (first.len(), last)].map(|(offset, piece)| {
        let mut ip = Ipv4Packet::new_unchecked([header, piece].concat());
        ip.set_total_len((header.len() + piece.len()) as u16);
        ip.set_ident(name);
        ip.set_more_frags(offset == 0);
        ip.set_frag_offset(offset as u16);
        ip.fill_checksum();
        ip.into_inner().into()
    })
}

/// A packet in a few words, for a trace.
pub struct Shown<'a>(pub &'a [u8]);

impl fmt::Display for Shown<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Some((headers, segment)) = Headers::of(self.0).and_then(|it| Some((it, it.tcp?))) else {
            return write!(out, "no segment");
        };
        let flags = [(segment.syn, " SYN"), (segment.fin, " FIN"), (segment.reset, " RST")];
        write!(out, "{} > {}", headers.source, headers.destination)?;
        flags.iter().filter(|it| it.0).try_for_each(|it| out.write_str(it.1))?;
        segment.ack.iter().try_for_each(|ack| write!(out, " ack {ack}"))?;
        let step = if headers.source == SERVICE { ANSWER / REQUEST } else { 1 };
        requests_in(self.0).step_by(step).try_for_each(|it| write!(out, " #{}", it.0))
    }
}

pub struct ShownJourney(pub Journey);

impl fmt::Display for ShownJourney {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Journey { waited, doubt, elapsed, is_repeat, is_stale, is_overtaken, .. } = self.0;
        let [waited, doubt, elapsed] = [waited, doubt, elapsed].map(|it| it.as_millis());
        write!(out, "waited {waited}, doubt {doubt}, elapsed {elapsed}")?;
        let flags = [(is_repeat, ", repeat"), (is_stale, ", stale"), (is_overtaken, ", overtaken")];
        flags.iter().filter(|it| it.0).try_for_each(|it| out.write_str(it.1))
    }
}
