//! What lets a replica keep its vote when only its process restarts.
//!
//! A disk can't show that it is not an old copy of itself. So the host also keeps a marker, in the memory of
//! its machine, which has each vote and acknowledgement before it leaves. A process that finds on its disk
//! all that the marker names has forgotten nothing, and is the same voter as the last one.
//! One that finds less has proof that its disk is old.

use sabotage::Bug;
use wire::Term;

use crate::membership::StoreIdentity;
use crate::{Position, ReplicaId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Marker {
    pub(crate) id: ReplicaId,
    pub(crate) term: Term,
    pub(crate) vote: Option<ReplicaId>,
    /// Nothing after this has been acknowledged, or counted towards a commit.
    pub(crate) stored: Position,
}

impl Marker {
    pub const WORDS: usize = 5;

    /// All zeros stand for no marker.
    pub fn to_words(marker: Option<Self>) -> [u64; Self::WORDS] {
        marker.map_or_else(Default::default, |Self { id, term, vote, stored }| {
            [id.number(), term.0, vote.map_or(0, ReplicaId::number), stored.term.0, stored.index]
        })
    }

    pub fn from_words([id, term, vote, stored_term, index]: [u64; Self::WORDS]) -> Option<Self> {
        let (id, vote) = (ReplicaId::from_number(id)?, ReplicaId::from_number(vote));
        Some(Self { id, term: Term(term), vote, stored: Position { term: Term(stored_term), index } })
    }

    /// A log that goes as far as `stored`, or into a later term, has all that was committed with this voter's help.
    pub(crate) fn vouches_for(&self, store: StoreIdentity, last: Position) -> bool {
        (store.was_of(self.id) && last >= self.stored) || sabotage::is(Bug::KeepVoteOnOldDisk)
    }
}
