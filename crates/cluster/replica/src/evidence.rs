//! What a replica has learned about other disks than its own, which shows one that has gone back.
//!
//! It is kept on disk, and passed on in hellos and now and then with entries.

use serde::{Deserialize, Serialize};
use wire::NodeId;

use crate::Position;
use crate::entry::is_valid_position;
use crate::membership::{Member, Membership};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Evidence {
    /// For each node, the latest committed entry that its disk is known to have had.
    stored: Vec<Stored>,
    /// The latest position that was heard to be committed while this log ended before it, and who knew of it.
    committed: Option<(Position, String)>,
    /// Who knows that clients have seen something that the group has gone on without. No later log is any better.
    fork: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Stored {
    by: Member,
    position: Position,
}

impl Evidence {
    const MAX_NODES: usize = 2 * Membership::MAX_VOTERS;

    pub fn is_valid(&self) -> bool {
        self.stored.len() <= Self::MAX_NODES
            && self
                .committed
                .iter()
                .map(|(_, name)| name)
                .chain(&self.fork)
                .all(|name| name.parse::<NodeId>().is_ok())
    }

    pub fn note_stored(&mut self, by: Member, position: Position) {
        let stored = Stored { by, position };
        match self.stored.iter_mut().find(|known| known.by.node == stored.by.node) {
            Some(known) if known.position < position => *known = stored,
            Some(_) => {}
            None => self.stored.push(stored),
        }
        if self.stored.len() > Self::MAX_NODES {
            self.stored.sort_by_key(|known| known.position);
            self.stored.remove(0);
        }
    }

    pub fn note_committed(&mut self, position: Position, witness: &str) {
        if is_valid_position(position) && self.committed.as_ref().is_none_or(|(known, _)| position > *known) {
            self.committed = Some((position, witness.to_owned()));
        }
    }

    pub fn note_fork(&mut self, witness: &str) {
        self.fork.get_or_insert_with(|| witness.to_owned());
    }

    pub fn merge(&mut self, other: Self) {
        other.stored.into_iter().for_each(|stored| self.note_stored(stored.by, stored.position));
        other.fork.iter().for_each(|witness| self.note_fork(witness));
        other.committed.into_iter().for_each(|(position, witness)| self.note_committed(position, &witness));
    }

    /// Whether the disk of `seat`, whose log now ends at `last`, once had more.
    pub fn shows_rolled_back(&self, seat: Member, last: Position) -> bool {
        let is_of_seat = |it: &&Stored| it.by.node == seat.node && it.by.id.store() == seat.id.store();
        self.stored.iter().find(is_of_seat).is_some_and(|it| last < it.position)
    }

    /// Who knows that something after `last` was committed.
    pub fn knows_better(&self, last: Position) -> Option<String> {
        let ahead = self.committed.as_ref().filter(|(known, _)| *known > last);
        self.fork.as_ref().or(ahead.map(|(_, witness)| witness)).cloned()
    }

    pub fn latest_commit(&self) -> Position {
        self.committed.as_ref().map(|(known, _)| *known).unwrap_or_default()
    }

    pub fn tells_of_later_term_than(&self, other: &Self) -> bool {
        (self.fork.is_some(), self.latest_commit().term) > (other.fork.is_some(), other.latest_commit().term)
    }
}
