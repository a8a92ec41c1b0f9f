//! Large segments at the TUN device, so that Linux routes and delivers up to 64 kB at the price of one packet.
//!
//! Each read and write starts with a note (`struct virtio_net_hdr`) that says how to cut up what follows.
//! Everywhere else packets fit the MTU, so a lost datagram in the tunnel loses one segment.

use bytes::Bytes;
use smoltcp::wire::{IpProtocol, Ipv4Packet, TcpPacket, TcpSeqNumber, UdpPacket};
use wire::traffic::MTU;

pub(super) const NOTE: usize = 10;
/// IP and TCP without options.
const HEADERS: usize = 40;
const IP_HEADER: usize = 20;
const UDP_HEADER: usize = 8;
const TCP_CHECKSUM_AT: u16 = 16;
const TCP_FLAGS_AT: usize = IP_HEADER + 13;
const ACK: u8 = 0x10;
const PUSH: u8 = 0x08;

const NEEDS_CHECKSUM: u8 = 1;
const WHOLE: u8 = 0;
const TCP_SEGMENTS: u8 = 1;
const UDP_DATAGRAMS: u8 = 5;
const ECN: u8 = 0x80;
/// Smaller segments aren't worth joining, and 64 kB of them would be more pieces than one write takes.
const LEAST_SEGMENT: usize = 256;

/// Hands over the packets that one read stands for, with their checksums.
pub(super) fn split(read: &[u8], mut deliver: impl FnMut(Bytes)) -> Option<()> {
    let ([flags, kind, _, _, size_low, size_high, ..], whole) = read.split_first_chunk::<NOTE>()?;
    if *kind == WHOLE {
        let mut packet = whole.to_vec();
        if flags & NEEDS_CHECKSUM != 0 {
            fill_checksum(&mut packet);
        }
        deliver(packet.into());
        return Some(());
    }
    cut(whole, kind & !ECN, usize::from(u16::from_le_bytes([*size_low, *size_high])).max(1), deliver)
}

/// The same for a TCP segment from a ring, where no note comes with it.
///
/// Linux may have joined several, or have had it from a virtual machine or container on the same host. In place of
/// its checksum it then has the sum of its pseudo-header.
pub(super) fn split_unnoted(frame: &mut [u8], mut deliver: impl FnMut(Bytes)) -> Option<()> {
    let length = match Ipv4Packet::new_unchecked(frame.get(..IP_HEADER)?).total_len() {
        // It is too long for that field.
        0 if frame.len() > u16::MAX.into() => {
            Ipv4Packet::new_unchecked(&mut *frame).set_total_len(u16::MAX);
            return cut_to_fit(frame, deliver);
        }
        length => length.into(),
    };
    let packet = frame.get_mut(..length)?;
    let ip = Ipv4Packet::new_checked(&*packet).ok().filter(|ip| ip.verify_checksum())?;
    let tcp = TcpPacket::new_checked(ip.payload()).ok()?;
    let lacks_checksum = tcp.checksum() == pseudo_header_sum(packet, ip.payload().len());
    if length > MTU.into() {
        let is_sound = lacks_checksum || tcp.verify_checksum(&ip.src_addr().into(), &ip.dst_addr().into());
        return is_sound.then(|| cut_to_fit(packet, deliver))?;
    }
    if lacks_checksum {
        fill_checksum(packet);
    }
    deliver(Bytes::copy_from_slice(packet));
    Some(())
}

fn cut_to_fit(whole: &[u8], deliver: impl FnMut(Bytes)) -> Option<()> {
    let tcp_header = TcpPacket::new_checked(whole.get(IP_HEADER..)?).ok()?.header_len();
    cut(whole, TCP_SEGMENTS, usize::from(MTU) - IP_HEADER - usize::from(tcp_header), deliver)
}

/// For a TCP segment of `length` bytes.
fn pseudo_header_sum(ip: &[u8], length: usize) -> u16 {
    let addresses = ip[12..IP_HEADER].chunks(2).map(|pair| usize::from(pair[0]) << 8 | usize::from(pair[1]));
    let sum = addresses.sum::<usize>() + usize::from(u8::from(IpProtocol::Tcp)) + length;
    ((sum - 1) % 0xffff + 1) as u16
}

fn cut(whole: &[u8], kind: u8, size: usize, mut deliver: impl FnMut(Bytes)) -> Option<()> {
    let ip = Ipv4Packet::new_checked(whole).ok().filter(|ip| ip.version() == 4)?;
    let transport = match (kind, ip.next_header()) {
        (TCP_SEGMENTS, IpProtocol::Tcp) => TcpPacket::new_checked(ip.payload()).ok()?.header_len().into(),
        (UDP_DATAGRAMS, IpProtocol::Udp) => UDP_HEADER,
        _ => return None,
    };
    let (headers, payload) = whole.split_at_checked(usize::from(ip.header_len()) + transport)?;
    for (index, piece) in payload.chunks(size).enumerate() {
        let mut packet = Ipv4Packet::new_unchecked([headers, piece].concat());
        packet.set_total_len(u16::try_from(headers.len() + piece.len()).ok()?);
        packet.set_ident(ip.ident().wrapping_add(index as u16));
        packet.fill_checksum();
        if ip.next_header() == IpProtocol::Udp {
            UdpPacket::new_unchecked(packet.payload_mut()).set_len((UDP_HEADER + piece.len()) as u16);
        } else {
            let (mut tcp, offset) = (TcpPacket::new_unchecked(packet.payload_mut()), index * size);
            let is_last = offset + piece.len() == payload.len();
            tcp.set_seq_number(tcp.seq_number() + offset);
            tcp.set_fin(tcp.fin() && is_last);
            tcp.set_psh(tcp.psh() && is_last);
            let urgent = usize::from(tcp.urgent_at()).saturating_sub(offset);
            tcp.set_urg(tcp.urg() && urgent > 0);
            tcp.set_urgent_at(urgent as u16);
        }
        let mut packet = packet.into_inner();
        fill_checksum(&mut packet);
        deliver(packet.into());
    }
    Some(())
}

fn fill_checksum(packet: &mut [u8]) -> Option<()> {
    let mut ip = Ipv4Packet::new_checked(packet).ok().filter(|ip| ip.version() == 4)?;
    let (from, to) = (ip.src_addr().into(), ip.dst_addr().into());
    match ip.next_header() {
        IpProtocol::Tcp => TcpPacket::new_checked(ip.payload_mut()).ok()?.fill_checksum(&from, &to),
        IpProtocol::Udp => UdpPacket::new_checked(ip.payload_mut()).ok()?.fill_checksum(&from, &to),
        _ => {}
    }
    Some(())
}

/// One packet, or segments that follow each other in one connection and can be written as one.
#[derive(Default)]
pub(super) struct Train {
    packets: Vec<Bytes>,
    /// The length of each one's headers, and of all their data.
    headers: usize,
    payload: usize,
}

/// The sequence number of a segment that has only data, behind TCP options that make its headers so long.
fn plain_sequence(packet: &[u8], headers: usize) -> Option<TcpSeqNumber> {
    let ip = Ipv4Packet::new_checked(packet).ok().filter(|ip| ip.next_header() == IpProtocol::Tcp)?;
    let tcp = TcpPacket::new_checked(ip.payload()).ok()?;
    let is_whole = !ip.more_frags() && ip.frag_offset() == 0 && usize::from(ip.total_len()) == packet.len();
    let is_usual = usize::from(ip.header_len()) == IP_HEADER && tcp.payload().len() + headers == packet.len();
    let has_only_data = is_usual && packet[TCP_FLAGS_AT] & !PUSH == ACK && packet.len() > headers;
    (is_whole && has_only_data).then(|| tcp.seq_number())
}

impl Train {
    pub fn start(&mut self, packet: Bytes) {
        self.packets.clear();
        let tcp_header = packet.get(TCP_FLAGS_AT - 1).map_or(0, |it| usize::from(it >> 4) * 4);
        (self.headers, self.payload) = (HEADERS.max(IP_HEADER + tcp_header), 0);
        self.push(packet);
    }

    pub fn push(&mut self, packet: Bytes) {
        self.payload += packet.len().saturating_sub(self.headers);
        self.packets.push(packet);
    }

    pub fn packets(&self) -> &[Bytes] {
        &self.packets
    }

    pub fn headers(&self) -> usize {
        self.headers
    }

    /// Whether cutting the longer train up again would give this packet back.
    pub fn takes(&self, next: &[u8]) -> bool {
        let (Some(first), Some(last)) = (self.packets.first(), self.packets.last()) else { return false };
        let fits = (self.headers + LEAST_SEGMENT..=last.len()).contains(&first.len())
            && next.len() <= first.len()
            && self.payload + next.len() <= u16::MAX.into();
        // The addresses and ports, the acknowledgement, the window, and the options.
        let is_alike = || {
            [12..24, 28..32, 34..36, HEADERS..self.headers]
                .into_iter()
                .all(|field| first[field.clone()] == next[field])
        };
        fits && last[TCP_FLAGS_AT] == ACK
            && plain_sequence(first, self.headers)
                .is_some_and(|start| plain_sequence(next, self.headers) == Some(start + self.payload))
            && is_alike()
    }

    /// The note and the headers that go before the payloads of two packets or more.
    pub fn head(&self) -> Vec<u8> {
        let (first, last) = (&self.packets[0], &self.packets[self.packets.len() - 1]);
        let mut ip = Ipv4Packet::new_unchecked(first[..self.headers].to_vec());
        ip.set_total_len((self.headers + self.payload) as u16);
        ip.fill_checksum();
        let mut headers = ip.into_inner();
        headers[TCP_FLAGS_AT] = last[TCP_FLAGS_AT];
        // Linux completes the checksum from the sum of the pseudo-header.
        let sum = pseudo_header_sum(&headers, self.headers - IP_HEADER + self.payload);
        TcpPacket::new_unchecked(&mut headers[IP_HEADER..]).set_checksum(sum);
        let fields =
            [self.headers as u16, (first.len() - self.headers) as u16, IP_HEADER as u16, TCP_CHECKSUM_AT];
        [&[NEEDS_CHECKSUM, TCP_SEGMENTS], fields.map(u16::to_le_bytes).as_flattened(), &headers].concat()
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn segment(index: u16, flags: u8, size: usize) -> Bytes {
        let (length, sequence) = ((HEADERS + size) as u16, (u32::from(index) * 1000).wrapping_sub(1500));
        let ip =
            [&[0x45, 0][..], &length.to_be_bytes(), &index.to_be_bytes(), &[0x40, 0, 64, 6, 0, 0], &[10; 8]];
        let tcp = [&[0, 80, 0, 81][..], &sequence.to_be_bytes(), &[7; 4], &[0x50, flags, 9, 9, 0, 0, 0, 0]];
        let mut packet = [ip.concat(), tcp.concat(), vec![index as u8; size]].concat();
        Ipv4Packet::new_unchecked(&mut packet).fill_checksum();
        fill_checksum(&mut packet);
        packet.into()
    }

    fn written(train: &Train) -> Vec<u8> {
        train.packets().iter().fold(train.head(), |all, packet| [&all, &packet[train.headers()..]].concat())
    }

    #[test]
    fn a_train_is_cut_into_the_packets_that_it_was_made_of() {
        let mut train = Train::default();
        train.start(segment(0, ACK, 1000));
        for next in
            [segment(2, ACK, 1000), segment(1, ACK | 1, 1000), segment(1, ACK, 1001), segment(1, ACK, 0)]
        {
            assert!(!train.takes(&next));
        }
        for next in [segment(1, ACK, 1000), segment(2, ACK | PUSH, 300)] {
            assert!(train.takes(&next));
            train.push(next);
        }
        let mut cut = Vec::new();
        split(&written(&train), |packet| cut.push(packet));
        assert_eq!(cut, train.packets());
    }

    #[test]
    fn segments_with_timestamps_form_a_train_if_those_are_the_same() {
        let stamped = |index, echo| {
            let mut packet = segment(index, ACK, 1012).to_vec();
            packet[HEADERS..][..12].copy_from_slice(&[1, 1, 8, 10, 0, 0, 0, 1, 0, 0, 0, echo]);
            packet[TCP_FLAGS_AT - 1] = 0x80;
            fill_checksum(&mut packet);
            Bytes::from(packet)
        };
        let (mut train, mut cut) = (Train::default(), Vec::new());
        train.start(stamped(0, 7));
        assert!(!train.takes(&stamped(1, 8)) && !train.takes(&segment(1, ACK, 1000)));
        assert!(train.takes(&stamped(1, 7)));
        train.push(stamped(1, 7));
        split(&written(&train), |packet| cut.push(packet));
        assert_eq!(cut, train.packets());
    }

    fn from_ring(frame: &[u8]) -> Vec<Bytes> {
        let mut packets = Vec::new();
        split_unnoted(&mut frame.to_vec(), |packet| packets.push(packet));
        packets
    }

    #[test]
    fn a_segment_from_a_ring_gets_the_checksum_that_it_lacks_and_keeps_one_that_is_wrong() {
        let is_sound = |packet: &Bytes| {
            let mut filled = packet.to_vec();
            fill_checksum(&mut filled).is_some() && filled == *packet
        };
        for (size, pieces) in [(0, 1), (1308, 1), (1309, 2), (60_000, 46)] {
            let whole = segment(2, ACK, size);
            let mut lacking = whole.to_vec();
            let sum = pseudo_header_sum(&whole, whole.len() - IP_HEADER);
            TcpPacket::new_unchecked(&mut lacking[IP_HEADER..]).set_checksum(sum);
            for frame in [[&whole[..], b"padding"].concat(), lacking] {
                let packets = from_ring(&frame);
                assert!(
                    packets.len() == pieces
                        && packets.iter().all(|it| is_sound(it) && it.len() <= MTU.into())
                );
                assert_eq!(packets.iter().map(|it| it.len() - HEADERS).sum::<usize>(), size);
            }
            let mut damaged = whole.to_vec();
            damaged[IP_HEADER + 4] ^= 1;
            assert!(!from_ring(&damaged).iter().any(is_sound));
        }
    }

    #[test]
    fn damaged_packets_cause_no_panic_in_either_direction() {
        let (mut random, mut train) = (StdRng::seed_from_u64(1), Train::default());
        let mut damage = |bytes: &[u8]| {
            let mut bytes = bytes.to_vec();
            (0..2).for_each(|_| bytes[random.random_range(0..NOTE + HEADERS)] = random.random());
            bytes.truncate(if random.random_ratio(1, 8) { random.random_range(0..60) } else { usize::MAX });
            Bytes::from(bytes)
        };
        let [first, second] = [0, 1].map(|index| segment(index, ACK, 1000));
        let long = segment(0, ACK, 3000);
        for _ in 0..50_000 {
            for (one, other) in [(damage(&first), second.clone()), (first.clone(), damage(&second))] {
                from_ring(&damage(&long));
                train.start(one);
                if train.takes(&other) {
                    train.push(other);
                    split(&damage(&written(&train)), drop);
                }
            }
        }
    }
}
