//! Clients' segments that the service has not acknowledged, kept for a new primary.
//!
//! A client would send them again itself, but after waits that double, and so too late.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddrV4;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use state::Moment;
use wire::packet::{Headers, Segment};

/// Longer than a client's longest wait, after which it brings a fresh copy.
pub(crate) const KEPT_FOR: Duration = Duration::from_secs(150);
/// A packet of an age in this range may have been lost in the tunnel, and is sent again at this interval.
const OVERDUE: Range<Duration> = Duration::from_millis(300)..Duration::from_secs(6);
const MAX_OVERDUE: usize = 256;
const OVERHEAD: usize = 160;

/// The client's end, and the service's port.
type Flow = (SocketAddrV4, u16);

#[derive(Default)]
pub(crate) struct Replay {
    /// By order of arrival.
    packets: BTreeMap<u64, (Moment, Flow, Bytes)>,
    flows: FxHashMap<Flow, VecDeque<(u64, Segment)>>,
    next_review: Option<Moment>,
    arrivals: u64,
    bytes: usize,
}

impl Replay {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn packets(&self) -> impl Iterator<Item = &Bytes> {
        self.packets.values().map(|(.., packet)| packet)
    }

    /// Returns whether the packet is kept. A datagram never is, since a second copy would have a second effect.
    pub fn note_inbound(&mut self, now: Moment, headers: &Headers, packet: &Bytes) -> bool {
        let Some(segment) = headers.tcp else { return false };
        let flow = (headers.source, headers.destination.port());
        if segment.reset || segment.syn {
            self.forget(flow, |_| true);
        }
        if !headers.matters() {
            return false;
        }
        let latest = self.flows.get(&flow).and_then(VecDeque::back);
        if latest.is_some_and(|(_, latest)| segment.start != latest.end) {
            self.forget(flow, |kept| (kept.start, kept.end) == (segment.start, segment.end));
        }
        self.next_review.get_or_insert(now + OVERDUE.start);
        self.arrivals += 1;
        self.flows.entry(flow).or_default().push_back((self.arrivals, segment));
        self.packets.insert(self.arrivals, (now, flow, packet.clone()));
        self.bytes += packet.len() + OVERHEAD;
        true
    }

    pub fn note_outbound(&mut self, headers: &Headers) {
        if let Some(segment) = headers.tcp {
            let flow = (headers.destination, headers.source.port());
            self.forget(flow, |kept| segment.reset || segment.ack.is_some_and(|ack| kept.end <= ack));
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.next_review.into_iter().chain(self.next_expiry()).min()
    }

    pub fn take_overdue(&mut self, now: Moment) -> Vec<Bytes> {
        if self.next_review.take_if(|due| now >= *due).is_none() {
            return Vec::new();
        }
        let recent = || self.packets.values().skip_while(|(since, ..)| now - *since >= OVERDUE.end);
        self.next_review = recent().next().map(|_| now + OVERDUE.start);
        let overdue = recent().take_while(|(since, ..)| OVERDUE.contains(&(now - *since)));
        overdue.take(MAX_OVERDUE).map(|(.., packet)| packet.clone()).collect()
    }

    fn next_expiry(&self) -> Option<Moment> {
        self.packets.first_key_value().map(|(_, (since, ..))| *since + KEPT_FOR)
    }

    /// Drops the oldest packets, until none has expired and the rest fit `bytes`.
    pub fn trim(&mut self, now: Moment, bytes: usize) {
        while self.next_expiry().is_some_and(|expiry| now >= expiry || self.bytes > bytes) {
            let (_, (_, flow, packet)) = self.packets.pop_first().expect("it has an expiry");
            self.bytes -= packet.len() + OVERHEAD;
            let kept = self.flows.get_mut(&flow).expect("each packet is in its flow");
            kept.pop_front();
            if kept.is_empty() {
                self.flows.remove(&flow);
            }
        }
    }

    fn forget(&mut self, flow: Flow, is_done: impl Fn(&Segment) -> bool) {
        let Some(kept) = self.flows.get_mut(&flow) else { return };
        kept.retain(|(arrival, segment)| {
            let done = is_done(segment);
            if done && let Some((.., packet)) = self.packets.remove(arrival) {
                self.bytes -= packet.len() + OVERHEAD;
            }
            !done
        });
        if kept.is_empty() {
            self.flows.remove(&flow);
        }
    }
}
