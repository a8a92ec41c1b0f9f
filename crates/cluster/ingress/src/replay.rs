//! The wait for the gateways' replay, after a hold or a change of primary.
//!
//! Input then goes in as it came to the gateways, so that none of it is overtaken. That saves probes, and the requests
//! of clients that can no longer answer one. No order depends on this wait.
//!
//! After a brief hold, the oldest input goes in once the gateways that were in use have answered: so much as can't
//! overtake what any other may still bring. So a dead gateway delays only the requests that have waited least.

use std::collections::BTreeSet;
use std::time::Duration;

use wire::GatewayId;
use wire::traffic::OutboundBody;

use crate::time::{Nanos, moment, nanos, span};

/// A silent gateway is waited for as long again as the hold has lasted, within these bounds.
const SHORTEST_WAIT: Nanos = nanos(Duration::from_millis(50));
pub(crate) const LONGEST_WAIT: Nanos = nanos(Duration::from_millis(500));
const ASK_EVERY: Nanos = nanos(Duration::from_millis(20));
/// A hold is brief if it is shorter than this, and so is the time since the last epoch.
pub(crate) const BRIEF: Nanos = nanos(Duration::from_secs(1));
/// After such a hold, a gateway that has said nothing has this much longer than those that have answered.
const STRAGGLING: Nanos = nanos(Duration::from_millis(3));
/// The wait ends once this much has gathered.
const MAX_BYTES: usize = 64 << 20;

pub(crate) struct ReplayWait {
    /// Its number is when it began, so an answer shows a round trip.
    pub number: u64,
    awaited: BTreeSet<GatewayId>,
    /// If it follows no hold: when the last input before it came. The replay reaches only so far back.
    deaf_since: Option<Nanos>,
    /// If the hold was brief: the gateways that have spoken since.
    pub heard: Option<BTreeSet<GatewayId>>,
    /// When input is to go on, though some are still awaited.
    opens: Option<Nanos>,
    pub is_open: bool,
    /// Whether it has been open, and has closed again.
    pub was_open: bool,
    has_asked: bool,
    next_ask: Nanos,
    unasked: Vec<GatewayId>,
    until: Nanos,
    pub bytes: usize,
}

impl ReplayWait {
    /// It follows a `pause`, and the furthest gateway's answer takes as long as `reach`.
    pub fn new(
        now: Nanos,
        awaited: BTreeSet<GatewayId>,
        pause: Nanos,
        reach: Nanos,
        deaf_since: Option<Nanos>,
    ) -> Self {
        Self {
            number: moment(now).0,
            awaited,
            deaf_since,
            heard: None,
            opens: None,
            is_open: false,
            was_open: false,
            has_asked: false,
            next_ask: now,
            unasked: Vec::new(),
            until: now + pause.max(reach + SHORTEST_WAIT).min(LONGEST_WAIT),
            bytes: 0,
        }
    }

    pub fn deadline(&self) -> Nanos {
        self.next_ask.min(self.opens.unwrap_or(self.until)).min(self.until)
    }

    pub fn next_question(&mut self, now: Nanos) -> Option<(GatewayId, OutboundBody)> {
        if now >= self.next_ask {
            // If this process is late with its first question, that is not the gateways' fault.
            if !std::mem::replace(&mut self.has_asked, true) {
                self.until += now - self.next_ask;
            }
            (self.next_ask, self.unasked) = (now + ASK_EVERY, self.awaited.iter().rev().copied().collect());
        }
        let within = self.deaf_since.map(|since| span(now - since));
        self.unasked.pop().map(|gateway| (gateway, OutboundBody::Replay { number: self.number, within }))
    }

    pub fn note_message(&mut self, gateway: GatewayId) {
        self.heard.iter_mut().for_each(|heard| _ = heard.insert(gateway));
        // Its input is to be merged with what still waits.
        if self.is_open && self.awaited.contains(&gateway) {
            self.close();
        }
    }

    pub fn note_answer(&mut self, gateway: GatewayId) {
        self.awaited.remove(&gateway);
    }

    /// Each gateway that had a lease from an earlier primary has spoken, or has let that run out.
    pub fn note_fence_passed(&mut self, now: Nanos) {
        if let Some(heard) = self.heard.as_ref().filter(|_| !self.is_open) {
            let have_answered = !heard.is_empty() && heard.is_disjoint(&self.awaited);
            self.opens = have_answered.then_some(self.opens.unwrap_or(now + STRAGGLING));
        }
    }

    pub fn is_over(&self, now: Nanos) -> bool {
        self.awaited.is_empty() || now >= self.until || self.bytes > MAX_BYTES
    }

    /// The rest of the input waits for all gateways.
    pub fn close(&mut self) {
        (self.is_open, self.was_open, self.heard) = (false, true, None);
    }

    /// Returns true when what has gathered is to begin going in.
    pub fn open(&mut self, now: Nanos) -> bool {
        let is_due = self.opens.take_if(|at| now >= *at).is_some() || self.is_over(now);
        is_due && !std::mem::replace(&mut self.is_open, true)
    }
}
