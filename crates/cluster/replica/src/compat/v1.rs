//! Opening what state version 1 stored.
//!
//! There a recovery went on in the old group. It began a *timeline*, whose number was the upper part of its terms, and
//! which was *on trial* until its first entry had committed. A trial ended with the process, so it has ended now.

use serde::Deserialize;
use wire::{NodeId, Term};

use crate::disk::HardState;
use crate::entry::decode_with_tail;
use crate::evidence::Evidence;
use crate::membership::{Member, StoreIdentity};
use crate::{Entry, Marker, Position, ReplicaId, Saved};

const TERM_BITS: u32 = 24;

#[derive(Default, Deserialize)]
struct OldEvidence {
    /// With a timeline and an index.
    stored: Vec<(Member, u64, u64)>,
    committed: Option<(Position, String)>,
}

fn first_term_beside(term: Term) -> Term {
    Term(term.0 >> TERM_BITS << TERM_BITS | 1)
}

/// Whether a timeline began between two entries in a row. No election or rally skips as many terms.
pub(crate) fn begins_timeline(previous: Term, term: Term) -> bool {
    previous != Term::default() && term.0.saturating_sub(previous.0) >= 1 << (TERM_BITS - 1)
}

/// An import began the second timeline, and had no trial.
fn is_of_recovery(term: Term) -> bool {
    term.0 >> TERM_BITS > 1 && term == first_term_beside(term)
}

/// A trial's founder voted for itself, and its followers for a vacant seat.
fn is_vote_of_trial(HardState { term, vote, store, .. }: HardState, last: Position) -> bool {
    is_of_recovery(term) && term > last.term && vote.is_some_and(|it| store.was_of(it) || it.is_vacant())
}

/// Drops a trial's first entry from the end of the log. The disk has it until another takes its place, and may get a
/// ballot of the new kind before that.
pub(crate) fn drop_entry_of_trial(saved: &mut Saved, was_on_trial: impl Fn(Term, Position) -> bool) {
    let base = Position { term: saved.mark.term, index: saved.mark.index };
    let previous = saved.entries.iter().rev().nth(1).map_or(base, Entry::position);
    saved.entries.pop_if(|last| {
        is_of_recovery(last.term) && previous.term != last.term && was_on_trial(last.term, previous)
    });
}

/// Reads the ballot, and takes out of `saved` what a trial has left there.
pub(crate) fn open_version_1(saved: &mut Saved, node: NodeId) -> Option<(HardState, Evidence)> {
    let ((term, vote, _), (name, old)): ((Term, Option<ReplicaId>, bool), (_, OldEvidence)) =
        decode_with_tail(saved.meta.as_deref()?)?;
    let (mut ballot, found_last) = (
        HardState { term, vote, store: StoreIdentity { name, has_gone_back: false }, end_of_own_term: None },
        saved.last(),
    );
    drop_entry_of_trial(saved, |its_term, previous| term < its_term || is_vote_of_trial(ballot, previous));

    let last = saved.last();
    let was_on_trial = is_vote_of_trial(ballot, last);
    // The vote from before the trial is forgotten, as after a reboot. A marker that disproves the disk still does.
    let is_void = |it: &Marker| {
        was_on_trial || is_vote_of_trial(HardState { term: it.term, vote: it.vote, ..ballot }, last)
    };
    saved.marker.take_if(|it| it.vouches_for(ballot.store, found_last) && (is_void(it) || it.stored > last));
    if was_on_trial {
        (ballot.term, ballot.vote) = (last.term, None);
    }

    let mut evidence = Evidence::default();
    for (by, timeline, index) in old.stored {
        // The term was not kept. That of an earlier entry here is no greater.
        let known = saved.entries.iter().map(Entry::position).take_while(|it| it.index <= index).last();
        let term = known.map(|it| it.term).or((saved.mark.index <= index).then_some(saved.mark.term));
        let term = term.filter(|it| it.0 >> TERM_BITS == timeline).unwrap_or(Term(timeline << TERM_BITS | 1));
        evidence.note_stored(by, Position { term, index });
    }
    old.committed.into_iter().for_each(|(position, witness)| evidence.note_committed(position, &witness));
    // It has heard of a timeline that its log lacks, and must never lead from that log.
    if first_term_beside(ballot.term) > last.term && last.index > 0 {
        evidence.note_committed(Position { term: first_term_beside(ballot.term), index: 1 }, node.as_str());
    }
    Some((ballot, evidence))
}
