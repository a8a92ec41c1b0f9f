//! How the gateways' clocks stood to each other, as the last primary knew them.
//!
//! A new primary would take a queue that is there already for the length of its path, and date all that comes through
//! it too late. But any one gateway that is prompt tells it where the others' clocks must stand.

use std::collections::BTreeMap;

use super::{DRIFT, Nanos};

pub(super) struct OldTies {
    /// How far each gateway's clock was at least ahead of that primary's, by the gateway's session.
    offsets: BTreeMap<u64, Nanos>,
    /// When that was so, by that primary's clock.
    saved: Nanos,
    /// Its clock is at least so far ahead of ours.
    lead: Option<Nanos>,
}

impl OldTies {
    pub fn new(offsets: BTreeMap<u64, Nanos>, saved: Nanos) -> Self {
        // The record is in memory that a program may have spoilt.
        let bounded = |it: Nanos| it.clamp(i64::MIN.into(), i64::MAX.into());
        let offsets = offsets.into_iter().map(|(session, offset)| (session, bounded(offset))).collect();
        Self { offsets, saved: bounded(saved), lead: None }
    }

    /// A gateway's clock is at least `offset` ahead of ours. Returns whether that tells more of the others.
    pub fn note(&mut self, session: u64, offset: Nanos) -> bool {
        let lead = self.offsets.get(&session).map(|old| offset - old).max(self.lead);
        std::mem::replace(&mut self.lead, lead) != lead
    }

    /// How far a gateway's clock must then be ahead of ours.
    pub fn offset(&self, now: Nanos, session: u64) -> Option<Nanos> {
        let lead = self.lead?;
        Some(self.offsets.get(&session)? + lead - (now + lead - self.saved).max(0) / DRIFT)
    }
}
