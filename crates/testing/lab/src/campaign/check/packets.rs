//! Reads captures of what the gateways let out, and of what clients sent.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use pcap_file::DataLink;
use pcap_file::pcap::PcapReader;
use smoltcp::wire::{IpProtocol, Ipv4Packet, TcpPacket};

use crate::campaign::Record;
use crate::campaign::record::{Micros, SECOND};

pub struct Packet {
    /// When it left its gateway.
    pub micros: Micros,
    /// When the packet before it left that gateway. A gateway admits one packet at a time, so however
    /// long it was held up between admitting this one and sending it, it admitted it after that.
    pub admitted_after: Micros,
    pub bytes: Vec<u8>,
}

/// By the service that sent them, each in order of time.
pub fn read_all(record: &Record) -> Result<BTreeMap<Ipv4Addr, Vec<Packet>>> {
    let mut all: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for path in record.files(Record::CAPTURES)? {
        let gateways = read_capture(&path).with_context(|| format!("can't read {}", path.display()))?;
        for mut packets in gateways.into_values() {
            packets.sort_by_key(|(micros, _)| *micros);
            let mut previous = 0;
            for (micros, bytes) in packets {
                let source = Ipv4Packet::new_unchecked(&bytes).src_addr();
                let admitted_after = std::mem::replace(&mut previous, micros);
                all.entry(source).or_default().push(Packet { micros, admitted_after, bytes });
            }
        }
    }
    all.values_mut().for_each(|packets| packets.sort_by_key(|packet| packet.micros));
    Ok(all)
}

type Gateway = Vec<u8>;
type Sighting = (Micros, Vec<u8>);

/// Gateways are told apart by their hardware addresses. A capture on a TUN device has none, and one gateway.
fn read_capture(path: &Path) -> Result<BTreeMap<Gateway, Vec<Sighting>>> {
    let mut capture = PcapReader::new(File::open(path)?)?;
    let (sender, header) = framing(capture.header().datalink)?;
    let mut gateways: BTreeMap<_, Vec<_>> = BTreeMap::new();
    while let Some(frame) = capture.next_raw_packet() {
        let frame = frame?;
        ensure!(frame.incl_len == frame.orig_len, "a packet is cut short: capture whole ones");
        let packet = frame.data.get(header..).and_then(|bytes| Ipv4Packet::new_checked(bytes).ok());
        let packet =
            packet.filter(|packet| packet.version() == 4).context("it has more than IPv4 packets")?;
        let micros = Micros::from(frame.ts_sec) * SECOND + Micros::from(frame.ts_frac);
        let bytes = frame.data[header..][..packet.total_len().into()].to_vec();
        gateways.entry(frame.data[sender.clone()].to_vec()).or_default().push((micros, bytes));
    }
    Ok(gateways)
}

/// Where the sender's hardware address is, and where the packet starts.
fn framing(link: DataLink) -> Result<(Range<usize>, usize)> {
    match link {
        DataLink::RAW => Ok((0..0, 0)),
        DataLink::ETHERNET => Ok((6..12, 14)),
        DataLink::LINUX_SLL2 => Ok((12..18, 20)),
        other => bail!("its link type is {other:?}: capture on a TUN or Ethernet device, or on `any`"),
    }
}

/// When a service's clients sent a gateway a SYN or data, by their ports.
#[derive(Default)]
pub struct Sendings(pub BTreeSet<(u16, Micros)>);

impl Sendings {
    /// By service.
    pub fn read_all(record: &Record) -> Result<BTreeMap<Ipv4Addr, Self>> {
        let mut all = BTreeMap::<_, Self>::new();
        let Ok(file) = File::open(record.0.join(Record::SURROUNDINGS)) else { return Ok(all) };
        let mut capture = PcapReader::new(file)?;
        let (_, header) = framing(capture.header().datalink)?;
        while let Some(frame) = capture.next_raw_packet() {
            let frame = frame?;
            // Only their headers were kept.
            let Some((ip, tcp)) = frame.data.get(header..header + 40).map(|bytes| bytes.split_at(20)) else {
                continue;
            };
            let (ip, tcp) = (Ipv4Packet::new_unchecked(ip), TcpPacket::new_unchecked(tcp));
            let has_data = ip.total_len() > u16::from(ip.header_len() + tcp.header_len());
            if ip.next_header() == IpProtocol::Tcp && (tcp.syn() || has_data) {
                let micros = Micros::from(frame.ts_sec) * SECOND + Micros::from(frame.ts_frac);
                all.entry(ip.dst_addr()).or_default().0.insert((tcp.src_port(), micros));
            }
        }
        Ok(all)
    }

    pub fn first_since(&self, port: u16, since: Micros) -> Option<Micros> {
        self.0.range((port, since)..=(port, Micros::MAX)).next().map(|(_, micros)| *micros)
    }
}
