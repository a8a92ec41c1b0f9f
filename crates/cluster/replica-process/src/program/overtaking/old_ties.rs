//! How the gateways' clocks stood to each other, as the last primary knew them.
//!
//! A new primary would take a queue that is there already for the length of its path, and date all that comes through
//! it too late. But any one gateway that is prompt tells it where the others' clocks must stand. So does the
//! [last primary's clock](super::primary_clock).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{DRIFT, MAX_CLOCKS, Nanos};

/// By the clock of the primary that has saved it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct OldTie {
    /// The gateway's clock was at least so far ahead.
    offset: Nanos,
    /// When that was so.
    at: Nanos,
}

pub(super) struct OldTies {
    /// By the gateway's session.
    ties: BTreeMap<u64, OldTie>,
    /// When the last primary has saved them, by its clock.
    saved: Nanos,
    /// Its clock is at least so far ahead of ours.
    lead: Option<Nanos>,
}

impl OldTies {
    /// `offsets` are those that the last primary has found itself, and `unheard` those that it has only passed on.
    pub fn new(offsets: &BTreeMap<u64, Nanos>, saved: Nanos, unheard: Vec<(u64, OldTie)>) -> Self {
        // The record is in memory that a program may have spoilt.
        let bounded = |it: Nanos| it.clamp(i64::MIN.into(), i64::MAX.into());
        let heard = offsets.iter().map(|(&session, &offset)| (session, OldTie { offset, at: saved }));
        let all = unheard.into_iter().chain(heard);
        let ties = all.map(|(id, it)| (id, OldTie { offset: bounded(it.offset), at: bounded(it.at) }));
        Self { ties: ties.collect(), saved: bounded(saved), lead: None }
    }

    /// A gateway's clock is at least `offset` ahead of ours. Returns whether that tells more of the others.
    pub fn note(&mut self, session: u64, offset: Nanos) -> bool {
        let by = |old: &OldTie| offset - old.offset - (self.saved - old.at).max(0) / DRIFT;
        self.note_lead(self.ties.get(&session).map(by))
    }

    /// The same, for the last primary's clock.
    pub fn note_lead(&mut self, lead: Option<Nanos>) -> bool {
        let lead = lead.max(self.lead);
        std::mem::replace(&mut self.lead, lead) != lead
    }

    /// How far a gateway's clock must then be ahead of ours.
    pub fn offset(&self, now: Nanos, session: u64) -> Option<Nanos> {
        let (lead, old) = (self.lead?, self.ties.get(&session)?);
        Some(old.offset + lead - (now + lead - old.at).max(0) / DRIFT)
    }

    /// The youngest of those ties, by our clock. A term may be over before anything has come through a queue.
    pub fn pass_on(&self, is_wanted: impl Fn(&u64) -> bool) -> Vec<(u64, OldTie)> {
        let Some(lead) = self.lead else { return Vec::new() };
        let wanted = self.ties.iter().filter(|(session, _)| is_wanted(session));
        let ours = |old: &OldTie| OldTie { offset: old.offset + lead, at: old.at - lead };
        let mut ties = Vec::from_iter(wanted.map(|(session, old)| (*session, ours(old))));
        ties.sort_by_key(|(_, tie)| -tie.at);
        ties.truncate(MAX_CLOCKS);
        ties
    }
}
