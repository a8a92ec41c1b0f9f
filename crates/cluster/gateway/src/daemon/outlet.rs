//! A thread's two ways out of its machine: the rings where they may be used, and otherwise Linux.

use std::hash::BuildHasher;
use std::net::{SocketAddr, SocketAddrV4};
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use smoltcp::phy::ChecksumCapabilities;
use smoltcp::wire::{IPV4_HEADER_LEN, IpProtocol, Ipv4Packet, Ipv4Repr, UDP_HEADER_LEN, UdpPacket};
use state::Moment;
use wire::packet::Headers;
use wire::tunnel::{MAX_DATAGRAM, Port, Receiver};
use xdp::{Party, Rings};

use super::device::Queue;
use super::offload::Train;
use super::shard::now;
use crate::Counters;

pub(super) const LONGEST_FOR_NODES: u16 = (IPV4_HEADER_LEN + UDP_HEADER_LEN + MAX_DATAGRAM) as u16;
/// From this many segments on, one write to the TUN device costs less than a frame for each.
const LONG_TRAIN: usize = 4;
/// Such a train may wait in Linux for this long, and a frame would overtake it.
const QUEUED_FOR: Duration = Duration::from_millis(100);
const BUCKETS: usize = 256;

pub(super) struct Outlet {
    pub device: Queue,
    pub port: Port,
    pub rings: Option<Rings>,
    own: SocketAddr,
    /// By a hash of the connection: until when it keeps to the TUN device. And the latest of those.
    transfers: (Box<[Moment; BUCKETS]>, Moment),
    identification: u16,
    counters: Counters,
}

impl Outlet {
    pub fn new(device: Queue, (port, own): (Port, SocketAddr), rings: Option<Rings>) -> Self {
        let transfers = (Box::new([Moment(0); BUCKETS]), Moment(0));
        Self {
            device,
            port,
            rings,
            own,
            transfers,
            identification: rand::random(),
            counters: Counters::default(),
        }
    }

    pub fn counters(&self) -> Counters {
        let of_rings = |rings: &Rings| Counters {
            unleased: rings.lost.expired,
            shed: rings.lost.refused + rings.dropped(),
            ..Counters::default()
        };
        self.counters + self.rings.as_ref().map(of_rings).unwrap_or_default()
    }

    /// `headers` are those of the train's first packet. It was admitted at `admitted`, and may leave before `until`.
    pub fn send_to_client(&mut self, train: &Train, headers: &Headers, admitted: Moment, until: Moment) {
        let client = Party::Client(*headers.destination.ip());
        if let Some(segment) = headers.tcp
            && !self.is_transfer(train, headers, admitted)
            && let (Some(rings), [first, others @ ..]) = (&mut self.rings, train.packets())
            // A handshake's answer and a reset may be for an address that someone has forged.
            && (!segment.syn && !segment.reset || rings.knows(client))
        {
            let mut send = |packet| rings.send(client, [packet, &[]], until, now);
            if send(first) {
                self.counters.shed += others.iter().filter(|packet| !send(packet)).count() as u64;
                self.counters.xdp_out += train.packets().len() as u64;
                return;
            }
        }
        self.flush();
        if now() < until {
            self.device.write(train);
        } else {
            self.counters.unleased += train.packets().len() as u64;
        }
    }

    fn is_transfer(&mut self, train: &Train, headers: &Headers, now: Moment) -> bool {
        let (ends, latest) = &mut self.transfers;
        let bucket = || FxBuildHasher.hash_one(headers.destination) as usize % BUCKETS;
        if train.packets().len() >= LONG_TRAIN {
            *latest = now + QUEUED_FOR;
            ends[bucket()] = *latest;
        }
        now < *latest && now < ends[bucket()]
    }

    /// Takes what [`Port::send`] does.
    pub fn send_to_replica(&mut self, receiver: Receiver, datagrams: &[u8]) {
        if let (Some(rings), SocketAddr::V4(from), SocketAddr::V4(to)) =
            (&mut self.rings, self.own, receiver.address)
            && datagrams.len() <= MAX_DATAGRAM
            && self.port.fits(datagrams.len(), receiver.address)
            && !from.ip().is_unspecified()
        {
            self.identification = self.identification.wrapping_add(1);
            let headers = datagram_headers(from, to, self.identification, datagrams.len());
            if rings.send(Party::Node(*to.ip()), [&headers, datagrams], Moment(u64::MAX), now) {
                return;
            }
        }
        self.flush();
        self.port.send(receiver, datagrams);
    }

    /// After this, nothing that it has been given can still leave, other than from Linux's own queues.
    pub fn flush(&mut self) {
        self.rings.iter_mut().for_each(|rings| rings.flush(now));
    }
}

/// It needs no checksum beside its seal. Routers may split it, since no error would reach the rings.
fn datagram_headers(
    from: SocketAddrV4,
    to: SocketAddrV4,
    identification: u16,
    length: usize,
) -> [u8; IPV4_HEADER_LEN + UDP_HEADER_LEN] {
    let (mut headers, payload_len) = ([0; _], UDP_HEADER_LEN + length);
    let (src_addr, dst_addr, mut ip) = (*from.ip(), *to.ip(), Ipv4Packet::new_unchecked(&mut headers[..]));
    Ipv4Repr { src_addr, dst_addr, next_header: IpProtocol::Udp, payload_len, hop_limit: 64 }
        .emit(&mut ip, &ChecksumCapabilities::ignored());
    ip.set_dont_frag(false);
    ip.set_ident(identification);
    ip.fill_checksum();
    let mut udp = UdpPacket::new_unchecked(&mut headers[IPV4_HEADER_LEN..]);
    udp.set_src_port(from.port());
    udp.set_dst_port(to.port());
    udp.set_len(payload_len as u16);
    headers
}
