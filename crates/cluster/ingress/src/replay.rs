//! The wait for the gateways' replay, after a hold or a change of primary.
//!
//! Input then goes in as it came to the gateways, so that none of it is overtaken. That saves probes, and the requests
//! of clients that can no longer answer one. No order depends on this wait.
//!
//! After a brief hold, the oldest input goes in once the gateways that were in use have answered: so much as can't
//! overtake what any other may still bring. So a dead gateway delays only the requests that have waited least.
//!
//! An answer also shows a round trip. A gateway whose dates need one is asked by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sabotage::Bug;
use wire::GatewayId;
use wire::traffic::{OutboundBody, SHORTEST_LEASE};

use crate::time::{LONG_AGO, Nanos, moment, nanos, span};

/// A silent gateway is waited for as long again as the hold has lasted, within these bounds.
const SHORTEST_WAIT: Nanos = nanos(Duration::from_millis(50));
/// One that [carries connections](crate::carriers) gets this long, for which its lease would hold all output if it were busy.
const WAIT_FOR_CARRIER: Nanos = nanos(SHORTEST_LEASE);
pub(crate) const LONGEST_WAIT: Nanos = nanos(Duration::from_millis(500));
const ASK_EVERY: Nanos = nanos(Duration::from_millis(20));
/// A hold is brief if it is shorter than this, and so is the time since the last epoch.
pub(crate) const BRIEF: Nanos = nanos(Duration::from_secs(1));
/// After such a hold, a gateway that has said nothing has this much longer than those that have answered.
const STRAGGLING: Nanos = nanos(Duration::from_millis(3));
/// The wait ends once this much has gathered.
const MAX_BYTES: usize = 64 << 20;

struct Question {
    /// It is when the gateway was first asked, so an answer shows a round trip.
    number: u64,
    until: Nanos,
    is_prolonged: bool,
}

pub(crate) struct ReplayWait {
    awaited: BTreeMap<GatewayId, Question>,
    /// How long the hold before it has lasted.
    pause: Nanos,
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
    pub bytes: usize,
}

impl ReplayWait {
    /// It awaits nobody yet.
    pub fn new(now: Nanos, pause: Nanos, deaf_since: Option<Nanos>) -> Self {
        Self {
            awaited: BTreeMap::new(),
            pause,
            deaf_since,
            heard: None,
            opens: None,
            is_open: false,
            was_open: false,
            has_asked: false,
            next_ask: now,
            unasked: Vec::new(),
            bytes: 0,
        }
    }

    /// The furthest gateway's answer takes as long as `reach`.
    pub fn ask(&mut self, now: Nanos, gateway: GatewayId, reach: Nanos, is_carrier: bool) {
        // This wait outlasts most leases, and so would hide that bug from the checks.
        let is_carrier = is_carrier && !sabotage::is(Bug::IgnoreOldLeases);
        let wait = reach + if is_carrier { WAIT_FOR_CARRIER } else { SHORTEST_WAIT };
        let until = now + self.pause.max(wait).min(LONGEST_WAIT);
        self.awaited.insert(gateway, Question { number: moment(now).0, until, is_prolonged: false });
        (self.next_ask, self.opens) = (self.next_ask.min(now), None);
        if self.is_open {
            self.close();
        }
    }

    /// It has brought a request that can't be dated without its answer. It may just have woken, and so gets a whole wait.
    pub fn prolong(&mut self, now: Nanos, gateway: GatewayId, reach: Nanos) {
        if let Some(question) = self.awaited.get_mut(&gateway).filter(|it| !it.is_prolonged) {
            question.until = question.until.max(now + (reach + WAIT_FOR_CARRIER).min(LONGEST_WAIT));
            question.is_prolonged = true;
        }
    }

    pub fn awaited(&self) -> impl DoubleEndedIterator<Item = GatewayId> {
        self.awaited.keys().copied()
    }

    pub fn awaits(&self, gateway: GatewayId) -> bool {
        self.awaited.contains_key(&gateway)
    }

    fn until(&self) -> Nanos {
        self.awaited.values().map(|it| it.until).fold(LONG_AGO, Nanos::max)
    }

    pub fn deadline(&self) -> Nanos {
        self.next_ask.min(self.opens.unwrap_or(self.next_ask)).min(self.until())
    }

    pub fn next_question(&mut self, now: Nanos) -> Option<(GatewayId, OutboundBody)> {
        if now >= self.next_ask {
            // If this process is late with its first question, that is not the gateways' fault.
            if !std::mem::replace(&mut self.has_asked, true) {
                self.awaited.values_mut().for_each(|it| it.until += now - self.next_ask);
            }
            (self.next_ask, self.unasked) = (now + ASK_EVERY, self.awaited().rev().collect());
        }
        let within = self.deaf_since.map(|since| span(now - since));
        let mut unasked = std::iter::from_fn(|| self.unasked.pop());
        unasked
            .find_map(|it| Some((it, OutboundBody::Replay { number: self.awaited.get(&it)?.number, within })))
    }

    pub fn note_message(&mut self, gateway: GatewayId) {
        self.heard.iter_mut().for_each(|heard| _ = heard.insert(gateway));
        // Its input is to be merged with what still waits.
        if self.is_open && self.awaits(gateway) {
            self.close();
        }
    }

    pub fn note_answer(&mut self, gateway: GatewayId, number: u64) {
        if self.awaited.get(&gateway).is_some_and(|it| it.number == number) {
            self.awaited.remove(&gateway);
        }
    }

    /// Each gateway that had a lease from an earlier primary has spoken, or has let that run out.
    pub fn note_fence_passed(&mut self, now: Nanos) {
        if let Some(heard) = self.heard.as_ref().filter(|_| !self.is_open) {
            let have_answered = !heard.is_empty() && !heard.iter().any(|it| self.awaits(*it));
            self.opens = have_answered.then_some(self.opens.unwrap_or(now + STRAGGLING));
        }
    }

    pub fn is_over(&self, now: Nanos) -> bool {
        now >= self.until() || self.bytes > MAX_BYTES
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
