//! Packet captures, and how far each connection has come in them.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::os::fd::OwnedFd;

use lab::dev::{Lab, Machine};
use rustix::net::{self, AddressFamily, RecvFlags, SocketType, eth, sockopt};
use wire::packet::{Headers, Segment};

/// The kernel keeps the packets until they are taken, so no reader can fall behind.
const BUFFER: usize = 1 << 29;
/// More than the kernel adds to a packet's length when it counts the buffer's use.
const OVERHEAD: usize = 2048;

pub struct Packet {
    pub headers: Headers,
    pub length: usize,
}

/// Every IPv4 packet on any device of one machine, in both directions.
pub struct Capture(OwnedFd);

impl Capture {
    pub fn start(lab: &Lab, machine: Machine) -> Self {
        let open = || Ok(net::socket(AddressFamily::PACKET, SocketType::DGRAM, Some(eth::ALL))?);
        let socket = lab.network(machine).unwrap().within(open).unwrap();
        sockopt::set_socket_recv_buffer_size_force(&socket, BUFFER).unwrap();
        Self(socket)
    }

    /// All packets since the last call.
    pub fn take(&self) -> Vec<Packet> {
        let (mut packets, mut buffer, mut used) = (Vec::new(), vec![0; 1 << 17], 0);
        while let Ok((length, _)) = net::recv(&self.0, &mut buffer, RecvFlags::DONTWAIT) {
            used += length + OVERHEAD;
            packets.extend(Headers::of(&buffer[..length]).map(|headers| Packet { headers, length }));
        }
        assert!(used < BUFFER, "the capture may have lost packets");
        packets
    }
}

/// The segments that a service sent, each with its client.
pub fn sent_by(service: SocketAddrV4, packets: &[Packet]) -> impl Iterator<Item = (SocketAddrV4, Segment)> {
    let own = packets.iter().filter(move |packet| packet.headers.source == service);
    own.filter_map(|packet| Some((packet.headers.destination, packet.headers.tcp?)))
}

/// The segments that were sent to a service, each with its client.
pub fn sent_to(service: SocketAddrV4, packets: &[Packet]) -> impl Iterator<Item = (SocketAddrV4, Segment)> {
    let own = packets.iter().filter(move |packet| packet.headers.destination == service);
    own.filter_map(|packet| Some((packet.headers.source, packet.headers.tcp?)))
}

/// For each client, the segment that reaches furthest.
pub fn furthest(segments: impl Iterator<Item = (SocketAddrV4, Segment)>) -> BTreeMap<SocketAddrV4, Segment> {
    let mut furthest = BTreeMap::new();
    for (client, segment) in segments {
        let known = furthest.entry(client).or_insert(segment);
        if segment.end > known.end {
            *known = segment;
        }
    }
    furthest
}

pub fn endpoint(target: lab::load::Target) -> SocketAddrV4 {
    target.address.to_string().parse().unwrap()
}
