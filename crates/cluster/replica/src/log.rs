//! The entries that a replica keeps in memory.

use std::collections::VecDeque;

use wire::Term;

use crate::entry::Summary;
use crate::membership::Membership;
use crate::{Entry, Position};

/// What keeping an entry costs beyond its bytes, so that a bound on bytes also bounds tiny entries.
const OVERHEAD: u64 = 128;

pub(crate) struct Log {
    /// The last entry that is no longer kept.
    base: Position,
    base_total: u64,
    /// Each with the running total of sizes, so that any range is measured at once.
    entries: VecDeque<(Entry, u64)>,
    /// By index. The first is the one in force at `base`.
    memberships: Vec<(u64, Membership)>,
    /// No kept entry after this one [is reported](Entry::is_reported).
    reported: Position,
}

impl Log {
    pub fn after(summary: &Summary) -> Self {
        let memberships = vec![(summary.position.index, summary.membership.clone())];
        let base = summary.position;
        Self { base, base_total: 0, entries: VecDeque::new(), memberships, reported: base }
    }

    pub fn base(&self) -> Position {
        self.base
    }

    pub fn last(&self) -> Position {
        self.entries.back().map_or(self.base, |(entry, _)| entry.position())
    }

    pub fn reported(&self) -> Position {
        self.reported
    }

    pub fn get(&self, index: u64) -> Option<&Entry> {
        self.slot(index).map(|(entry, _)| entry)
    }

    pub fn term(&self, index: u64) -> Option<Term> {
        if index == self.base.index { Some(self.base.term) } else { self.get(index).map(|entry| entry.term) }
    }

    pub fn contains(&self, position: Position) -> bool {
        self.term(position.index) == Some(position.term)
    }

    pub fn membership(&self) -> &Membership {
        &self.latest_membership().1
    }

    /// The membership in force at `index`, and all later ones.
    pub fn memberships_from(&self, index: u64) -> impl Iterator<Item = &Membership> + Clone {
        let in_force = self.memberships.partition_point(|(at, _)| *at <= index).saturating_sub(1);
        self.memberships[in_force..].iter().map(|(_, membership)| membership)
    }

    pub fn membership_index(&self) -> u64 {
        self.latest_membership().0
    }

    /// The size of the kept entries after one index, up to and including another.
    pub fn bytes_between(&self, after: u64, through: u64) -> u64 {
        self.total(through).saturating_sub(self.total(after))
    }

    /// The lowest base that leaves at most `bytes` up to `through`.
    pub fn base_keeping(&self, bytes: u64, through: u64) -> u64 {
        let excess = self.total(through).saturating_sub(bytes);
        if excess <= self.base_total {
            return self.base.index;
        }
        self.base.index + 1 + self.entries.partition_point(|(_, total)| *total < excess) as u64
    }

    pub fn push(&mut self, entry: Entry) {
        assert_eq!(entry.index, self.last().index + 1, "the log has no holes");
        self.memberships.extend(entry.membership().map(|membership| (entry.index, membership)));
        if entry.is_reported() {
            self.reported = entry.position();
        }
        let total = self.total(entry.index - 1) + entry.bytes.len() as u64 + OVERHEAD;
        self.entries.push_back((entry, total));
    }

    pub fn drop_after(&mut self, index: u64) {
        self.entries.truncate((index - self.base.index) as usize);
        self.memberships.retain(|(at, _)| *at <= index);
        self.reported = self.reported.min(self.last());
    }

    pub fn drop_through(&mut self, index: u64) {
        while let Some((entry, total)) = self.entries.pop_front_if(|(entry, _)| entry.index <= index) {
            (self.base, self.base_total) = (entry.position(), total);
        }
        let in_force = self.memberships.partition_point(|(at, _)| *at <= self.base.index) - 1;
        self.memberships.drain(..in_force);
    }

    fn slot(&self, index: u64) -> Option<&(Entry, u64)> {
        self.entries.get(index.checked_sub(self.base.index + 1)? as usize)
    }

    fn total(&self, through: u64) -> u64 {
        self.slot(through.min(self.last().index)).map_or(self.base_total, |(_, total)| *total)
    }

    fn latest_membership(&self) -> &(u64, Membership) {
        self.memberships.last().expect("the base has a membership")
    }
}
