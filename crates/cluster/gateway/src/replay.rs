//! Clients' segments that the service has not acknowledged, kept for a new primary.
//!
//! A client would send them again itself, but after waits that double, and so too late.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddrV4;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};
use state::Moment;
use wire::packet::{Headers, Segment, TcpSeqNumber};

/// Longer than a client's longest wait, after which it brings a fresh copy.
pub(crate) const KEPT_FOR: Duration = Duration::from_secs(150);
/// A packet of an age in this range may have been lost in the tunnel. It is sent again before the client's own
/// timer fires, since the client takes the delay for the length of a round trip.
const OVERDUE: Range<Duration> = Duration::from_millis(120)..Duration::from_secs(6);
/// The longest time between two such tries.
const LAST_RETRY: Duration = Duration::from_millis(300);
const MAX_OVERDUE: usize = 256;
/// A bare ACK is kept until the primary has had something this much younger, by whatever way.
const ACKS_KEPT_FOR: Duration = Duration::from_secs(1);
const MAX_ACKS: usize = 4096;
const OVERHEAD: usize = 160;

/// The client's end, and the service's port.
pub(crate) type Flow = (SocketAddrV4, u16);

#[derive(Default)]
pub(crate) struct Replay {
    /// By order of arrival.
    packets: BTreeMap<u64, (Moment, Flow, Bytes)>,
    flows: FxHashMap<Flow, VecDeque<(u64, Segment)>>,
    /// Flows in which the client has sent a kept segment again, since their last output.
    repeating: FxHashSet<Flow>,
    /// Each flow's latest bare ACK. Nothing answers one, and yet a service that misses it may wait for long.
    acks: FxHashMap<Flow, (Moment, Segment, Bytes)>,
    acks_swept: Moment,
    next_review: Option<Moment>,
    arrivals: u64,
    bytes: usize,
}

impl Replay {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn packets(&self) -> impl Iterator<Item = &Bytes> {
        let acks = self.acks.values().map(|(.., packet)| packet);
        self.packets.values().map(|(.., packet)| packet).chain(acks)
    }

    pub fn has_acks(&self) -> bool {
        !self.acks.is_empty()
    }

    /// The primary has had a message that was sent at `sent`.
    pub fn note_delivered(&mut self, sent: Moment) {
        if sent >= self.acks_swept + ACKS_KEPT_FOR {
            self.acks.retain(|_, (since, ..)| sent < *since + ACKS_KEPT_FOR);
            self.acks_swept = sent;
        }
    }

    /// If the client has sent a segment again since the last call: the end of those that are overdue.
    pub fn take_repeated(&mut self, now: Moment, flow: Flow) -> Option<TcpSeqNumber> {
        if !self.repeating.remove(&flow) {
            return None;
        }
        let is_overdue = |arrival: &u64| now - self.packets[arrival].0 >= OVERDUE.start;
        let overdue = self.flows.get(&flow)?.iter().take_while(|(arrival, _)| is_overdue(arrival));
        overdue.map(|(_, segment)| segment.end).reduce(TcpSeqNumber::max)
    }

    /// Returns whether someone waits for the packet to get through. Of a bare ACK that shows only when it comes twice.
    /// A datagram is never kept, since a second copy would have a second effect.
    pub fn note_inbound(&mut self, now: Moment, headers: &Headers, packet: &Bytes) -> bool {
        let Some(segment) = headers.tcp else { return true };
        let flow = (headers.source, headers.destination.port());
        if segment.reset || segment.syn {
            self.forget(flow, |_| true);
            self.acks.remove(&flow);
        }
        if !headers.matters() {
            if self.acks.len() == MAX_ACKS {
                self.acks.clear();
            }
            let before = self.acks.insert(flow, (now, segment, packet.clone()));
            return before.is_some_and(|(_, before, _)| before.ack == segment.ack);
        }
        let does_not_follow = |kept: &&VecDeque<(u64, Segment)>| {
            kept.back().is_some_and(|(_, latest)| segment.start != latest.end)
        };
        let kept = self.flows.get(&flow).filter(does_not_follow);
        if kept.is_some_and(|kept| kept.iter().any(|(_, kept)| kept.start == segment.start)) {
            self.repeating.insert(flow);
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
        self.next_review = recent().next().map(|(oldest, ..)| match now - *oldest {
            age if age < OVERDUE.start => *oldest + OVERDUE.start,
            age => now + age.min(LAST_RETRY),
        });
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
                self.repeating.remove(&flow);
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
            self.repeating.remove(&flow);
        }
    }
}
