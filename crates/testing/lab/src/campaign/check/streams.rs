//! Follows each TCP connection through the packets that a service sent. A client's own TCP would hide much
//! of this: it ignores a byte that comes again with another value, and an ACK that has gone back.

use std::collections::HashMap;
use std::fmt;
use std::net::SocketAddrV4;

use node::trace::packet_hash;
use smoltcp::wire::{IpProtocol, Ipv4Packet, TcpOption, TcpPacket, TcpSeqNumber};

use super::packets::Packet;
use super::testimony::{EpochId, Testimony};
use super::{Findings, Promise};
use crate::campaign::clients::FORGED_PORTS;
use crate::campaign::record::Micros;
use crate::load::Entry;

/// No window is as large, so a byte that far ahead is from another connection.
const FURTHEST_JUMP: usize = 64 << 20;

/// One connection, from its SYN-ACK on.
struct Stream {
    /// The number of the first byte.
    start: TcpSeqNumber,
    /// `None` is a byte that was lost before the gateway, and has not come again yet.
    bytes: Vec<Option<u8>>,
    began: Micros,
    has_fin: bool,
    is_aborted: bool,
    latest: Option<Knowledge>,
}

/// What a segment shows of the epoch that it is from.
#[derive(Clone, Copy)]
struct Knowledge {
    epoch: EpochId,
    ack: TcpSeqNumber,
    timestamp: Option<u32>,
}

type Breach = (Promise, String);

pub fn check(packets: &[Packet], history: &[Entry], testimony: &Testimony, findings: &mut Findings) {
    // A client uses its ports again, and a late segment may be for an earlier connection.
    let mut connections: HashMap<(u16, SocketAddrV4), Vec<Stream>> = HashMap::new();
    let mut given_up: HashMap<u16, Vec<&Entry>> = HashMap::new();
    history.iter().filter(|it| it.is_given_up).for_each(|it| given_up.entry(it.port).or_default().push(it));
    for packet in packets {
        let ip = Ipv4Packet::new_unchecked(&packet.bytes[..]);
        let segment =
            TcpPacket::new_checked(ip.payload()).ok().filter(|_| ip.next_header() == IpProtocol::Tcp);
        let Some(segment) = segment.filter(|it| !FORGED_PORTS.contains(&it.dst_port())) else { continue };
        let client = SocketAddrV4::new(ip.dst_addr(), segment.dst_port());
        let streams = connections.entry((segment.src_port(), client)).or_default();
        let epoch = match testimony.origins.get(&packet_hash(&packet.bytes)).map(Vec::as_slice) {
            Some([only]) => Some(only.epoch),
            _ => None,
        };
        // Its client has reset it, so a reset may answer what was still on its way.
        let mut last_requests = given_up.get(&client.port()).into_iter().flatten();
        let is_aborted = |stream: &&mut Stream| {
            last_requests.any(|it| it.intended_us <= packet.micros && stream.began <= it.answered_us)
        };
        streams.last_mut().filter(is_aborted).into_iter().for_each(|stream| stream.is_aborted = true);
        let known = streams.len();
        let outcome = follow(streams, &segment, epoch);
        streams[known..].iter_mut().for_each(|stream| stream.began = packet.micros);
        if let Err((promise, detail)) = outcome {
            findings.add(promise, packet.micros, format!("to {client}: {detail}"));
        }
    }
}

fn follow(
    streams: &mut Vec<Stream>,
    segment: &TcpPacket<&[u8]>,
    epoch: Option<EpochId>,
) -> Result<(), Breach> {
    let first = segment.seq_number() + usize::from(segment.syn());
    if segment.syn() && streams.iter().all(|stream| stream.start != first) {
        let is_in_use = streams.last().is_some_and(|stream| stream.is_open());
        streams.push(Stream {
            start: first,
            bytes: Vec::new(),
            began: 0,
            has_fin: false,
            is_aborted: false,
            latest: None,
        });
        return breach_if(is_in_use, Promise::NoReset, "a second SYN-ACK, with another sequence number");
    }
    let is_known = !streams.is_empty();
    let Some((stream, offset)) =
        streams.iter_mut().rev().find_map(|it| it.offset_of(first).map(|at| (it, at)))
    else {
        return breach_if(is_known && !segment.rst(), Promise::NoGap, "a segment that fits no connection");
    };
    if segment.rst() {
        return breach_if(stream.is_open(), Promise::NoReset, "a reset");
    }
    stream.has_fin |= segment.fin();
    stream.add_bytes(offset, segment.payload())?;
    // A SYN that is repeated acknowledges nothing, whatever its field holds.
    epoch.filter(|_| segment.ack() || !segment.syn()).map_or(Ok(()), |epoch| {
        stream.add_knowledge(Knowledge { epoch, ack: segment.ack_number(), timestamp: timestamp(segment) })
    })
}

impl Stream {
    /// A stray SYN may start a handshake that no client wants. If one did want it, its load reports the reset.
    fn is_open(&self) -> bool {
        !self.bytes.is_empty() && !self.has_fin && !self.is_aborted
    }

    fn offset_of(&self, number: TcpSeqNumber) -> Option<usize> {
        let end = self.start.0.wrapping_add(self.bytes.len() as i32);
        let offset = self.bytes.len() as i64 + i64::from(number.0.wrapping_sub(end));
        // A keep-alive probe has the number of the byte before.
        (-1..(self.bytes.len() + FURTHEST_JUMP) as i64).contains(&offset).then_some(offset.max(0) as usize)
    }

    fn add_bytes(&mut self, offset: usize, bytes: &[u8]) -> Result<(), Breach> {
        if bytes.is_empty() {
            return Ok(());
        }
        self.bytes.resize(self.bytes.len().max(offset + bytes.len()), None);
        let changed = self.bytes[offset..]
            .iter_mut()
            .zip(bytes)
            .position(|(old, new)| *old.get_or_insert(*new) != *new);
        changed.map_or(Ok(()), |at| {
            Err((Promise::NoGap, format!("byte {} came again with another value", offset + at)))
        })
    }

    /// Packets may overtake each other, so they are compared in the order of their epochs.
    fn add_knowledge(&mut self, new: Knowledge) -> Result<(), Breach> {
        let old = *self.latest.get_or_insert(new);
        if new.epoch < old.epoch || (new.epoch == old.epoch && new.ack < old.ack) {
            return Ok(());
        }
        self.latest = Some(new);
        let between = format_args!("between {:?} and {:?}", old.epoch, new.epoch);
        breach_if(
            new.ack < old.ack,
            Promise::NoForgottenAnswer,
            format_args!("the ACK went back {between}"),
        )?;
        let stamps = old.timestamp.zip(new.timestamp).filter(|_| new.epoch > old.epoch);
        let went_back = stamps.is_some_and(|(old, new)| (new.wrapping_sub(old) as i32) < 0);
        breach_if(went_back, Promise::ClocksGoForward, format_args!("the timestamp went back {between}"))
    }
}

fn timestamp(segment: &TcpPacket<&[u8]>) -> Option<u32> {
    let mut options = segment.options();
    loop {
        match TcpOption::parse(options).ok()? {
            (_, TcpOption::TimeStamp { tsval, .. }) => return Some(tsval),
            (rest, _) => options = rest,
        }
    }
}

fn breach_if(is_broken: bool, promise: Promise, detail: impl fmt::Display) -> Result<(), Breach> {
    if is_broken { Err((promise, detail.to_string())) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_ack_may_not_go_back_but_a_repeated_syn_has_none() {
        let (mut streams, far) = (Vec::new(), i32::MIN + 9);
        let mut is_sound = |index, ack: Option<i32>| {
            let mut segment = TcpPacket::new_unchecked([0; 20]);
            segment.set_header_len(20);
            segment.set_syn(ack.is_none());
            segment.set_ack(ack.is_some());
            segment.set_seq_number(TcpSeqNumber(ack.is_some().into()));
            segment.set_ack_number(TcpSeqNumber(ack.unwrap_or(0)));
            let epoch = EpochId { term: wire::Term(1), index };
            follow(&mut streams, &TcpPacket::new_unchecked(segment.as_ref()), Some(epoch)).is_ok()
        };
        assert!(is_sound(1, None) && is_sound(1, None) && is_sound(2, Some(far)));
        assert!(!is_sound(3, Some(far - 1)));
    }
}
