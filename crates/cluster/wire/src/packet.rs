//! The little that routing and replay need to know about a client's or a service's packet.

use std::net::{Ipv4Addr, SocketAddrV4};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
pub use smoltcp::wire::TcpSeqNumber;
use smoltcp::wire::{IPV4_HEADER_LEN, IpProtocol, Ipv4Packet, TcpPacket, UDP_HEADER_LEN, UdpPacket};
use state::{Fragment, Fragments, Joined, Moment};

use crate::traffic::MTU;

/// One of a service's connections, or a series of datagrams. The client is the other end, whoever began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Flow {
    pub client: SocketAddrV4,
    /// The service's.
    pub port: u16,
}

#[derive(Clone, Copy, Debug)]
pub struct Headers {
    /// Ports are zero in protocols that have none, and in any fragment but the first of a datagram.
    pub source: SocketAddrV4,
    pub destination: SocketAddrV4,
    pub tcp: Option<Segment>,
}

#[derive(Clone, Copy, Debug)]
pub struct Segment {
    pub start: TcpSeqNumber,
    /// Past the data, and past a SYN or FIN.
    pub end: TcpSeqNumber,
    pub ack: Option<TcpSeqNumber>,
    pub syn: bool,
    pub fin: bool,
    pub reset: bool,
}

impl Segment {
    /// Whether it is the first SYN of a handshake.
    pub fn opens(&self) -> bool {
        self.syn && self.ack.is_none()
    }

    /// Whether it changes what a program reads: it has bytes, or their end.
    pub fn is_input(&self) -> bool {
        (self.has_data() || self.fin) && !self.reset
    }

    pub fn has_data(&self) -> bool {
        self.end.0.wrapping_sub(self.start.0) > i32::from(self.syn) + i32::from(self.fin)
    }
}

/// Whether a service's packet is the reset of a request that its program has given up, and may since have replaced.
pub fn takes_back(headers: &Headers, packet: &[u8]) -> bool {
    // Of the IP header and TCP's, which our stack makes with no options.
    const WINDOW: std::ops::Range<usize> = 34..36;
    headers.tcp.is_some_and(|it| it.reset) && packet.get(WINDOW) == Some(&state::TAKES_BACK.to_be_bytes())
}

/// Or a fragment of one.
pub fn is_datagram(packet: &[u8]) -> bool {
    Ipv4Packet::new_checked(packet).is_ok_and(|ip| ip.next_header() == IpProtocol::Udp)
}

pub fn is_later_fragment(packet: &[u8]) -> bool {
    Ipv4Packet::new_checked(packet).is_ok_and(|ip| ip.frag_offset() != 0)
}

/// What all fragments of one datagram have in common. `None` for a whole packet.
pub fn fragment_name(packet: &[u8]) -> Option<(Ipv4Addr, u16)> {
    let ip = Ipv4Packet::new_checked(packet).ok().filter(|ip| ip.next_header() == IpProtocol::Udp)?;
    (ip.more_frags() || ip.frag_offset() != 0).then(|| (ip.src_addr().octets().into(), ip.ident()))
}

/// Nothing can be told of a segment in fragments, so it is judged, kept and replayed only as a whole.
pub fn is_piece_of_segment(packet: &[u8]) -> bool {
    Ipv4Packet::new_checked(packet)
        .is_ok_and(|ip| ip.next_header() == IpProtocol::Tcp && (ip.more_frags() || ip.frag_offset() != 0))
}

/// Takes [such a piece](is_piece_of_segment). If it was the last one missing, returns the whole packet, and when its oldest
/// piece came. No segment that a service has allowed is longer than the tunnel's MTU.
pub fn join_segment(fragments: &mut Fragments, came: Moment, piece: &[u8]) -> Option<(Bytes, Moment)> {
    let ip = Ipv4Packet::new_checked(piece).ok().filter(Ipv4Packet::verify_checksum)?;
    let fragment = Fragment {
        name: (ip.src_addr(), IpProtocol::Tcp.into(), ip.ident()),
        offset: ip.frag_offset().into(),
        is_last: !ip.more_frags(),
        bytes: ip.payload(),
    };
    let Joined { body, came } = fragments.join(came, fragment, usize::from(MTU) - IPV4_HEADER_LEN).ok()??;
    let mut whole = Ipv4Packet::new_unchecked([&piece[..IPV4_HEADER_LEN], &body].concat());
    whole.set_header_len(IPV4_HEADER_LEN as u8);
    whole.set_total_len((IPV4_HEADER_LEN + body.len()) as u16);
    whole.set_more_frags(false);
    whole.set_frag_offset(0);
    whole.fill_checksum();
    Some((whole.into_inner().into(), came))
}

/// The sender of a datagram or a ping, which a service may always answer. An ICMP error is neither: the service itself
/// can draw that.
pub fn answerable(packet: &[u8]) -> Option<SocketAddrV4> {
    let ip = Ipv4Packet::new_checked(packet).ok().filter(|ip| ip.frag_offset() == 0)?;
    let port = match (ip.next_header(), ip.payload()) {
        (IpProtocol::Udp, [high, low, ..]) => u16::from_be_bytes([*high, *low]),
        (IpProtocol::Icmp, [kind, ..]) if smoltcp::wire::Icmpv4Message::EchoRequest == (*kind).into() => 0,
        _ => return None,
    };
    Some(SocketAddrV4::new(ip.src_addr().octets().into(), port))
}

impl Headers {
    /// `None` for anything but a whole IPv4 packet.
    pub fn of(packet: &[u8]) -> Option<Self> {
        let ip = Ipv4Packet::new_checked(packet).ok().filter(|ip| ip.version() == 4)?;
        let between = |ports: (u16, u16), tcp| Self {
            source: SocketAddrV4::new(Ipv4Addr::from(ip.src_addr().octets()), ports.0),
            destination: SocketAddrV4::new(Ipv4Addr::from(ip.dst_addr().octets()), ports.1),
            tcp,
        };
        let whole = !ip.more_frags() && ip.frag_offset() == 0;
        Some(match ip.next_header() {
            IpProtocol::Tcp if whole => {
                let tcp = TcpPacket::new_checked(ip.payload()).ok()?;
                let segment = Segment {
                    start: tcp.seq_number(),
                    end: tcp.seq_number() + tcp.segment_len(),
                    ack: tcp.ack().then(|| tcp.ack_number()),
                    syn: tcp.syn(),
                    fin: tcp.fin(),
                    reset: tcp.rst(),
                };
                between((tcp.src_port(), tcp.dst_port()), Some(segment))
            }
            IpProtocol::Udp if whole => {
                let udp = UdpPacket::new_checked(ip.payload()).ok()?;
                between((udp.src_port(), udp.dst_port()), None)
            }
            IpProtocol::Udp if ip.frag_offset() == 0 && ip.payload().len() >= UDP_HEADER_LEN => {
                let udp = UdpPacket::new_unchecked(ip.payload());
                between((udp.src_port(), udp.dst_port()), None)
            }
            _ => between((0, 0), None),
        })
    }

    /// The flow of a client's packet.
    pub fn inbound_flow(&self) -> Flow {
        Flow { client: self.source, port: self.destination.port() }
    }

    /// The flow of a service's packet.
    pub fn outbound_flow(&self) -> Flow {
        Flow { client: self.destination, port: self.source.port() }
    }

    /// Whether its loss would keep someone waiting. A bare ACK or a reset is sent and forgotten.
    pub fn matters(&self) -> bool {
        self.tcp.is_none_or(|segment| segment.start != segment.end && !segment.reset)
    }
}
