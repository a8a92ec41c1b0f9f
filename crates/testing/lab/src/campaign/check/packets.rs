//! Reads captures of what the gateways let out.

use std::collections::BTreeMap;
use std::fs::File;
use std::net::Ipv4Addr;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use pcap_file::DataLink;
use pcap_file::pcap::PcapReader;
use smoltcp::wire::Ipv4Packet;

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
    let (sender, header) = match capture.header().datalink {
        DataLink::RAW => (0..0, 0),
        DataLink::ETHERNET => (6..12, 14),
        DataLink::LINUX_SLL2 => (12..18, 20),
        other => bail!("its link type is {other:?}: capture on a TUN or Ethernet device, or on `any`"),
    };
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
