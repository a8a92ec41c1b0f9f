//! Segments that have run out of [tries](crate::tries), until their client acknowledges them.
//!
//! TCP would send them again, but not once its connection is reset. So each reset takes them along, ahead of itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use state::Moment;
use wire::packet::{Flow, Headers};
use wire::traffic::Position;

use crate::Packet;
use crate::packet::place_in_stream;
use crate::search::{GIVE_UP, MAX_BYTES, cost};

/// For TCP's next try or its reset to come, and then for that to find its way.
const KEPT_FOR: Duration = GIVE_UP.saturating_mul(2);
/// After that, the program may long have given them up, and written something newer on another connection.
const AFTER_A_RESET: Duration = Duration::from_secs(3);

struct Kept<P> {
    /// By start and end, so that TCP's repeats take no more room.
    segments: BTreeMap<(u32, u32), P>,
    last_added: Moment,
    /// When a reset first found them.
    first_reset: Option<Moment>,
}

pub(crate) struct Spent<P> {
    flows: BTreeMap<Flow, Kept<P>>,
    by_age: BTreeSet<(Moment, Flow)>,
    bytes: usize,
}

impl<P: Packet> Spent<P> {
    pub fn new() -> Self {
        Self { flows: BTreeMap::new(), by_age: BTreeSet::new(), bytes: 0 }
    }

    /// Anything but a piece of a stream is dropped.
    pub fn keep(&mut self, now: Moment, packet: P) {
        let Some((flow, start, end)) = place_in_stream(&packet).filter(|(_, start, end)| start != end) else {
            return;
        };
        let kept = self.flows.entry(flow).or_insert(Kept {
            segments: BTreeMap::new(),
            last_added: now,
            first_reset: None,
        });
        self.by_age.remove(&(std::mem::replace(&mut kept.last_added, now), flow));
        self.by_age.insert((now, flow));
        self.bytes += cost(&packet);
        let replaced = kept.segments.insert((start, end), packet);
        self.bytes -= replaced.as_ref().map_or(0, cost);
        self.trim(now);
    }

    /// For each sending of a reset.
    pub fn ahead_of_reset(&mut self, now: Moment, flow: Flow) -> Vec<P> {
        self.flows.get_mut(&flow).into_iter().for_each(|kept| _ = kept.first_reset.get_or_insert(now));
        self.flows.get(&flow).into_iter().flat_map(|kept| kept.segments.values().cloned()).collect()
    }

    /// The program has made another reset, perhaps only in answer to a keep-alive.
    pub fn note_new_reset(&mut self, now: Moment, flow: Flow) {
        let first = self.flows.get_mut(&flow).map(|kept| *kept.first_reset.get_or_insert(now));
        if first.is_some_and(|at| now >= at + AFTER_A_RESET) {
            self.forget(flow);
        }
    }

    pub fn first(&self, flow: Flow) -> Option<&P> {
        self.flows.get(&flow)?.segments.values().next()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut P> {
        self.flows.values_mut().flat_map(|kept| kept.segments.values_mut())
    }

    /// Drops what a client's segment acknowledges.
    pub fn heard(&mut self, headers: &Headers) {
        let flow = headers.inbound_flow();
        let Some(kept) = self.flows.get_mut(&flow) else { return };
        let ack = headers.tcp.and_then(|it| it.ack);
        let Some((ack, position)) = ack.zip(Position::of_inbound(headers)) else { return };
        kept.segments.retain(|&(_, end), packet| {
            let has_arrived = ack.0.wrapping_sub(end as i32) >= 0
                && Position::of_outbound(packet.headers()).is_some_and(|it| it.is_near(position));
            self.bytes -= if has_arrived { cost(packet) } else { 0 };
            !has_arrived
        });
        if kept.segments.is_empty() {
            self.forget(flow);
        }
    }

    pub fn forget(&mut self, flow: Flow) {
        if let Some(kept) = self.flows.remove(&flow) {
            self.by_age.remove(&(kept.last_added, flow));
            self.bytes -= kept.segments.values().map(cost).sum::<usize>();
        }
    }

    pub fn trim(&mut self, now: Moment) {
        while let Some(&(last_added, flow)) = self.by_age.first()
            && (self.bytes > MAX_BYTES || now >= last_added + KEPT_FOR)
        {
            self.forget(flow);
        }
    }
}
