//! Segments and IPv4 packets, to and from bytes.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use serde::{Deserialize, Serialize};
use smoltcp::phy::ChecksumCapabilities;
use smoltcp::wire::{IpProtocol, Ipv4Packet, Ipv4Repr, TcpPacket, TcpRepr, TcpSeqNumber, TcpTimestampRepr};

pub(crate) use smoltcp::wire::TcpControl as Control;

pub(crate) const IP_HEADER: usize = 20;
/// IP and TCP headers without options.
pub(crate) const HEADERS: u16 = 40;
/// What timestamps add to those.
pub(crate) const TIMESTAMPS: u16 = 12;
/// Some peers take zero for none.
pub(crate) const OWN_TIMESTAMP: u32 = 1;
/// Peers take no time from an echo of this.
pub(crate) const NO_ECHO: u32 = 0;
/// Kinds of option.
const NO_OPERATION: u8 = 1;
const TIMESTAMPS_KIND: u8 = 8;

/// Input that can't be parsed, or that no honest sender makes.
#[derive(Debug)]
pub(crate) struct Malformed;

impl From<smoltcp::wire::Error> for Malformed {
    fn from(_: smoltcp::wire::Error) -> Self {
        Malformed
    }
}

/// The two ends of a connection, seen from here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Route {
    pub local: SocketAddr,
    pub peer: SocketAddr,
}

impl Route {
    pub fn reversed(self) -> Route {
        Route { local: self.peer, peer: self.local }
    }

    /// Whether both ends are in this stack.
    pub fn is_internal(self) -> bool {
        self.peer.ip().is_loopback() || self.local.ip().is_loopback() || self.peer.ip() == self.local.ip()
    }

    /// The local and the peer's address of a route that is not internal.
    pub fn ipv4(self) -> (Ipv4Addr, Ipv4Addr) {
        match (self.local.ip(), self.peer.ip()) {
            (IpAddr::V4(local), IpAddr::V4(peer)) => (local, peer),
            _ => unreachable!("IPv6 routes are internal"),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Timestamps {
    pub value: u32,
    pub echo: u32,
}

impl Timestamps {
    pub fn echoing(echo: u32) -> Self {
        Self { value: OWN_TIMESTAMP, echo }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Segment<'a> {
    pub control: Control,
    pub seq: u32,
    pub ack: Option<u32>,
    pub window: u16,
    pub max_segment: Option<u16>,
    pub window_shift: Option<u8>,
    pub sack_permitted: bool,
    pub sacks: [Option<(u32, u32)>; 3],
    pub timestamps: Option<Timestamps>,
    /// How far from `seq` the urgent byte ends.
    pub urgent: Option<u16>,
    pub payload: &'a [u8],
}

impl<'a> Segment<'a> {
    pub fn bare(control: Control, seq: u32, ack: Option<u32>) -> Self {
        Self {
            control,
            seq,
            ack,
            window: 0,
            max_segment: None,
            window_shift: None,
            sack_permitted: false,
            sacks: [None; 3],
            timestamps: None,
            urgent: None,
            payload: &[],
        }
    }

    /// How many sequence numbers it takes.
    pub fn length(&self) -> usize {
        self.payload.len() + self.control.len()
    }

    /// The answer when there is no connection for it.
    pub fn refusal(&self) -> Segment<'static> {
        match self.ack {
            Some(ack) => Segment::bare(Control::Rst, ack, None),
            None => Segment::bare(Control::Rst, 0, Some(self.seq.wrapping_add(self.length() as u32))),
        }
    }

    pub fn parse(from: Ipv4Addr, to: Ipv4Addr, bytes: &'a [u8]) -> Result<(Route, Self), Malformed> {
        let checksums = ChecksumCapabilities::default();
        let header = TcpPacket::new_checked(bytes)?;
        let tcp = TcpRepr::parse(&header, &from.into(), &to.into(), &checksums)?;
        let route = Route { local: (to, tcp.dst_port).into(), peer: (from, tcp.src_port).into() };
        let segment = Self {
            control: tcp.control,
            seq: tcp.seq_number.0 as u32,
            ack: tcp.ack_number.map(|ack| ack.0 as u32),
            window: tcp.window_len,
            max_segment: tcp.max_seg_size,
            window_shift: tcp.window_scale,
            sack_permitted: tcp.sack_permitted,
            sacks: tcp.sack_ranges,
            timestamps: tcp.timestamp.map(|it| Timestamps { value: it.tsval, echo: it.tsecr }),
            urgent: header.urg().then(|| header.urgent_at()),
            payload: tcp.payload,
        };
        Ok((route, segment))
    }

    /// Replaces the contents of `packet`.
    pub fn write(&self, route: Route, packet: &mut Vec<u8>) {
        let tcp = TcpRepr {
            src_port: route.local.port(),
            dst_port: route.peer.port(),
            control: self.control,
            seq_number: TcpSeqNumber(self.seq as i32),
            ack_number: self.ack.map(|ack| TcpSeqNumber(ack as i32)),
            window_len: self.window,
            window_scale: self.window_shift,
            max_seg_size: self.max_segment,
            sack_permitted: self.sack_permitted,
            sack_ranges: self.sacks,
            timestamp: self.timestamps.map(|it| TcpTimestampRepr::new(it.value, it.echo)),
            payload: self.payload,
        };
        let (from, to) = route.ipv4();
        let body = start_packet(packet, from, to, IpProtocol::Tcp, tcp.buffer_len());
        let mut header = TcpPacket::new_unchecked(body);
        tcp.emit(&mut header, &from.into(), &to.into(), &ChecksumCapabilities::ignored());
        // Linux's fast path wants the padding first (RFC 7323, appendix A).
        if let options @ [TIMESTAMPS_KIND, _, _, _, _, _, _, _, _, _, _, _] = header.options_mut() {
            options.rotate_right(2);
            options[..2].fill(NO_OPERATION);
        }
        if let Some(pointer) = self.urgent {
            header.set_urg(true);
            header.set_urgent_at(pointer);
        }
        header.fill_checksum(&from.into(), &to.into());
    }

    /// For an answer to it, if it has some.
    pub fn own_timestamps(&self) -> Option<Timestamps> {
        self.timestamps.and(Some(Timestamps::echoing(NO_ECHO)))
    }

    pub fn is_reset(&self) -> bool {
        self.control == Control::Rst
    }
}

/// Replaces the contents of `packet` with an IP header, and returns the zeroed body after it.
pub(crate) fn start_packet(
    packet: &mut Vec<u8>,
    from: Ipv4Addr,
    to: Ipv4Addr,
    protocol: IpProtocol,
    length: usize,
) -> &mut [u8] {
    packet.clear();
    packet.resize(IP_HEADER + length, 0);
    let ip =
        Ipv4Repr { src_addr: from, dst_addr: to, next_header: protocol, payload_len: length, hop_limit: 64 };
    ip.emit(&mut Ipv4Packet::new_unchecked(&mut packet[..]), &ChecksumCapabilities::default());
    &mut packet[IP_HEADER..]
}
