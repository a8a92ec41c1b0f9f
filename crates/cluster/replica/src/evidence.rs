//! What a replica has learned about other disks than its own, which shows one that has gone back.
//!
//! It is kept on disk, and passed on in hellos and now and then with entries.

use serde::{Deserialize, Serialize};
use wire::{NodeId, Term};

use crate::Position;
use crate::entry::{Timeline, is_valid_position};
use crate::membership::{Member, Membership};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Evidence {
    /// For each node, the latest committed entry that its disk is known to have had.
    stored: Vec<Stored>,
    /// The latest position that was heard to be committed while this log ended before it, and who knew of it.
    committed: Option<(Position, String)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Stored {
    by: Member,
    timeline: u64,
    index: u64,
}

impl Stored {
    fn place(self) -> (u64, u64) {
        (self.timeline, self.index)
    }
}

impl Evidence {
    const MAX_NODES: usize = 2 * Membership::MAX_VOTERS;

    pub fn is_valid(&self) -> bool {
        self.stored.len() <= Self::MAX_NODES
            && self.committed.as_ref().is_none_or(|(_, name)| name.parse::<NodeId>().is_ok())
    }

    pub fn note_stored(&mut self, by: Member, term: Term, index: u64) {
        self.insert(Stored { by, timeline: term.timeline(), index });
    }

    fn insert(&mut self, stored: Stored) {
        match self.stored.iter_mut().find(|known| known.by.node == stored.by.node) {
            Some(known) if known.place() < stored.place() => *known = stored,
            Some(_) => {}
            None => self.stored.push(stored),
        }
        if self.stored.len() > Self::MAX_NODES {
            self.stored.sort_by_key(|known| known.place());
            self.stored.remove(0);
        }
    }

    pub fn note_committed(&mut self, position: Position, witness: &str) {
        if is_valid_position(position) && self.committed.as_ref().is_none_or(|(known, _)| position > *known) {
            self.committed = Some((position, witness.to_owned()));
        }
    }

    /// Clients have seen something that the primary of `term` lacks. No later log of that timeline is any better.
    pub fn note_fork(&mut self, term: Term, witness: &str) {
        self.note_committed(Position { term: Timeline::of(term).last_term(), index: 1 }, witness);
    }

    /// A recovery gives up whatever was known to be missing. Whoever still knows better will say so again.
    pub fn forget_committed(&mut self) {
        self.committed = None;
    }

    pub fn merge(&mut self, other: Self) {
        other.stored.into_iter().for_each(|stored| self.insert(stored));
        other.committed.into_iter().for_each(|(position, witness)| self.note_committed(position, &witness));
    }

    /// Whether the disk of `seat`, whose log now ends at `last`, once had more.
    pub fn shows_rolled_back(&self, seat: Member, last: Position) -> bool {
        let is_of_seat = |it: &&Stored| it.by.node == seat.node && it.by.id.store() == seat.id.store();
        self.stored.iter().find(is_of_seat).is_some_and(|it| (last.term.timeline(), last.index) < it.place())
    }

    /// Who knows that something after `last` was committed.
    pub fn knows_better(&self, last: Position) -> Option<String> {
        self.committed.as_ref().filter(|(known, _)| *known > last).map(|(_, witness)| witness.clone())
    }

    pub fn latest_term(&self) -> Term {
        self.committed.as_ref().map(|(known, _)| known.term).unwrap_or_default()
    }
}
