//! QUIC packets that are larger than a datagram.
//!
//! Sealing, numbering and acknowledging a packet costs more than its 1,400 bytes do. So a link shows QUIC a path
//! with room for about 16 kB, and cuts each such packet into *fragments* that the network takes. QUIC's own probe for a
//! larger MTU finds out whether they get through. A packet is lost with any of its fragments, so a path that loses
//! more than a few goes back to small packets: see [`Congestion`](super::congestion).
//!
//! A fragment's header is not authenticated. A forged one spoils a packet, which is then lost like any other.

use std::collections::VecDeque;

use bytes::BytesMut;

/// The fragment's number, three bytes of the packet's, the fragment's offset, and the packet's length.
const HEADER: usize = 8;
/// Set in the first byte of every QUIC packet, and in no fragment's number.
const QUIC_BIT: u8 = 0x40;
/// A larger packet would save little more, and its probe would hold up a thin path.
const PACKET: usize = 16 << 10;
const LARGEST_DATAGRAM: u16 = 9000;
/// What every path must take.
pub(super) const SMALL_PACKET: u16 = 1200;
pub(super) const LARGEST_PACKET: u16 = 2 * LARGEST_DATAGRAM;
/// Of IPv6 and UDP.
const OUTER_HEADERS: u16 = 48;
/// A packet that more than this many have overtaken is lost. A path that reorders so much gets small packets.
const MOST_OVERTAKEN: u32 = 128;

pub(super) fn is_fragment(datagram: &[u8]) -> bool {
    datagram.first().is_some_and(|first| first & QUIC_BIT == 0)
}

pub(super) struct Fragmenter {
    /// The size of all fragments but the last of a run.
    pub datagram: u16,
    next_packet: u32,
    run: Vec<u8>,
}

impl Fragmenter {
    /// `mtu` is of IP packets.
    pub fn new(mtu: u16) -> Self {
        let datagram = mtu.saturating_sub(OUTER_HEADERS).clamp(SMALL_PACKET, LARGEST_DATAGRAM);
        Self { datagram, next_packet: 0, run: Vec::new() }
    }

    /// It fills its fragments.
    pub fn large_packet(&self) -> u16 {
        ((PACKET / self.payload()).max(2) * self.payload()) as u16
    }

    fn payload(&self) -> usize {
        usize::from(self.datagram) - HEADER
    }

    /// The fragments of a run of packets, as a run of datagrams.
    pub fn cut(&mut self, packets: &[u8], packet_size: usize) -> &[u8] {
        self.run.clear();
        for packet in packets.chunks(packet_size) {
            self.next_packet = self.next_packet.wrapping_add(1);
            self.run.resize(self.run.len().next_multiple_of(self.datagram.into()), 0);
            for (number, payload) in packet.chunks(self.payload()).enumerate() {
                self.run.extend((self.next_packet << u8::BITS | number as u32).to_le_bytes());
                self.run.extend(((number * self.payload()) as u16).to_le_bytes());
                self.run.extend((packet.len() as u16).to_le_bytes());
                self.run.extend_from_slice(payload);
            }
        }
        &self.run
    }
}

struct Partial {
    /// In the upper three bytes, so that differences wrap as they should.
    packet: u32,
    length: usize,
    /// A bit for each fragment that has come, and their bytes.
    fragments: u64,
    received: usize,
    bytes: BytesMut,
}

/// Packets of which some fragments have come, oldest first.
#[derive(Default)]
pub(super) struct Reassembly(VecDeque<Partial>);

impl Reassembly {
    /// Returns the packet that this fragment completes.
    pub fn add(&mut self, fragment: &[u8]) -> Option<BytesMut> {
        let (header, payload) = fragment.split_first_chunk::<HEADER>()?;
        let header = u64::from_le_bytes(*header);
        let (bit, packet) = (1u64.checked_shl((header as u8).into())?, header as u32 & !0xff);
        let [offset, length] = [header >> 32, header >> 48].map(|field| usize::from(field as u16));
        let end = length.min(offset + payload.len());
        if offset >= end || length > LARGEST_PACKET.into() {
            return None;
        }
        let place = self.place_of(packet, length);
        let partial = self.0.get_mut(place).filter(|it| it.length == length && it.fragments & bit == 0)?;
        let payload = &payload[..end - offset];
        if offset == partial.bytes.len() {
            partial.bytes.extend_from_slice(payload);
        } else {
            partial.bytes.resize(end.max(partial.bytes.len()), 0);
            partial.bytes[offset..end].copy_from_slice(payload);
        }
        partial.fragments |= bit;
        partial.received += payload.len();
        (partial.received >= length).then(|| self.0.remove(place))?.map(|whole| whole.bytes)
    }

    fn place_of(&mut self, packet: u32, length: usize) -> usize {
        self.0.iter().rposition(|partial| partial.packet == packet).unwrap_or_else(|| {
            let distance = |other: u32| packet.wrapping_sub(other).cast_signed().unsigned_abs() >> u8::BITS;
            self.0.retain(|partial| distance(partial.packet) <= MOST_OVERTAKEN);
            let bytes = BytesMut::with_capacity(length);
            self.0.push_back(Partial { packet, length, fragments: 0, received: 0, bytes });
            self.0.len() - 1
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;
    use rand::{Rng, RngCore, SeedableRng};

    use super::*;

    #[test]
    fn packets_come_back_whole_from_fragments_in_any_order_and_repeated() {
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        for mtu in [0, 1500, 9000, u16::MAX].repeat(50) {
            let mut fragmenter = Fragmenter { next_packet: (1 << 24) - 3, ..Fragmenter::new(mtu) };
            let (size, datagram) = (random.random_range(1..=fragmenter.large_packet()), fragmenter.datagram);
            let mut packets = vec![0; random.random_range(1..=4 * usize::from(size))];
            random.fill_bytes(&mut packets);
            let mut fragments = Vec::from_iter(fragmenter.cut(&packets, size.into()).chunks(datagram.into()));
            assert!(fragments.iter().all(|fragment| is_fragment(fragment)));
            fragments.extend_from_within(..);
            fragments.shuffle(&mut random);

            let mut reassembly = Reassembly::default();
            let whole = Vec::from_iter(fragments.into_iter().filter_map(|fragment| reassembly.add(fragment)));
            assert!(packets.chunks(size.into()).all(|sent| whole.iter().any(|packet| packet == sent)));
            assert!(whole.iter().all(|packet| packets.chunks(size.into()).any(|sent| packet == sent)));
        }
    }

    #[test]
    fn noise_takes_bounded_memory() {
        let (mut random, mut reassembly) = (rand::rngs::StdRng::seed_from_u64(1), Reassembly::default());
        for _ in 0..100_000 {
            let mut fragment = vec![0; random.random_range(4..1500)];
            random.fill_bytes(&mut fragment);
            (fragment[2], fragment[3]) = (fragment[2] % 2, 0);
            reassembly.add(&fragment);
            assert!(reassembly.0.len() <= 2 * MOST_OVERTAKEN as usize + 1);
        }
        assert!(reassembly.0.iter().all(|partial| partial.bytes.capacity() <= LARGEST_PACKET.into()));
    }
}
