//! The connections whose stale bytes TCP keeps back, while it asks their clients whether they still mean them.
//!
//! A client may answer, give up, and send a newer request by a quicker path. So an answer counts only if nothing at all
//! has overtaken it. To give it that chance, other input is delayed while a probe is out. No order depends on that.

use std::collections::BTreeMap;

use sabotage::Bug;
use state::Journey;
use wire::packet::{Flow, Headers, TcpSeqNumber};

use crate::time::{LONG_AGO, Nanos, nanos};

/// TCP repeats a probe much sooner, and any answer that can still be of use is here by then.
const FORGOTTEN_AFTER: Nanos = nanos(Journey::STALE_AFTER);
const MAX_FLOWS: usize = 1 << 16;

struct KeptBack {
    end: TcpSeqNumber,
    until: Nanos,
    is_probed: bool,
    /// The first probe since its client last sent anything. One that has vanished must not delay others for long.
    unanswered_since: Option<Nanos>,
}

pub(crate) struct Probes {
    flows: BTreeMap<Flow, KeptBack>,
    /// How many of those are probed, and until when the last answer is awaited.
    out: usize,
    until: Nanos,
}

impl Probes {
    pub fn new() -> Self {
        Self { flows: BTreeMap::new(), out: 0, until: LONG_AGO }
    }

    pub fn are_out(&self, now: Nanos) -> bool {
        self.out > 0 && now < self.until && !sabotage::is(Bug::BelieveOvertakenAnswer)
    }

    /// Whether it may end a probe, and so must not be delayed.
    pub fn may_be_answer(&self, headers: &Headers) -> bool {
        let kept = headers.tcp.zip(self.flows.get(&headers.inbound_flow()));
        kept.is_some_and(
            |(segment, kept)| if segment.reset { kept.is_probed } else { segment.start == segment.end },
        )
    }

    /// A segment goes to TCP.
    pub fn note_input(&mut self, now: Nanos, headers: &Headers, journey: &Journey) {
        let (Some(segment), flow) = (headers.tcp, headers.inbound_flow()) else { return };
        if let Some(kept) = self.flows.get_mut(&flow).filter(|_| !journey.is_repeat) {
            kept.unanswered_since = None;
        }
        if journey.is_stale && segment.is_input() && self.flows.len() < MAX_FLOWS {
            let new = KeptBack { end: segment.end, until: now, is_probed: false, unanswered_since: None };
            let kept = self.flows.entry(flow).or_insert(new);
            kept.until = now + FORGOTTEN_AFTER;
            if kept.end.0.wrapping_sub(segment.end.0) < 0 {
                kept.end = segment.end;
            }
        } else if let Some(kept) =
            self.flows.get_mut(&flow).filter(|_| segment.reset || !journey.is_overtaken)
        {
            self.out -= usize::from(std::mem::take(&mut kept.is_probed));
        }
    }

    /// An epoch's output. A segment that doesn't acknowledge stale bytes shows that TCP has kept them back.
    pub fn note_output(&mut self, now: Nanos, packets: &[impl AsRef<[u8]>]) {
        if self.flows.is_empty() {
            return;
        }
        for headers in packets.iter().filter_map(|it| Headers::of(it.as_ref())) {
            let flow = headers.outbound_flow();
            let Some((segment, kept)) = headers.tcp.zip(self.flows.get_mut(&flow)) else { continue };
            if !segment.reset && segment.ack.is_some_and(|ack| ack.0.wrapping_sub(kept.end.0) < 0) {
                let awaited_until = *kept.unanswered_since.get_or_insert(now) + FORGOTTEN_AFTER;
                self.until = self.until.max(awaited_until);
                (kept.until, kept.is_probed) = (now + FORGOTTEN_AFTER, now < awaited_until);
            } else {
                self.flows.remove(&flow);
            }
        }
        self.flows.retain(|_, it| now < it.until);
        self.out = self.flows.values().filter(|it| it.is_probed).count();
    }
}

/// By how much input is delayed. It changes no faster than time passes, so that requests keep at least half of their
/// distance. A server that gets two together may take the newer one first.
#[derive(Default)]
pub(crate) struct Delay {
    length: Nanos,
    as_of: Nanos,
}

impl Delay {
    pub fn is_zero(&self) -> bool {
        self.length == 0
    }

    pub fn approach(&mut self, now: Nanos, wanted: Nanos) {
        let passed = (now - self.as_of).max(0);
        (self.length, self.as_of) =
            (wanted.clamp(self.length - passed, self.length + passed), self.as_of + passed);
    }

    /// When input with this turn in the queue may go in.
    pub fn due(&self, turn: Nanos, wanted: Nanos) -> Nanos {
        match turn + self.length - self.as_of {
            ..=0 => self.as_of,
            wait => (turn + wanted).max(self.as_of + (wait + 1) / 2),
        }
    }
}
