//! A new timeline is on trial until its first entry commits. Nobody has had an answer from it, so it can be given up.
//!
//! It must be, once it stops getting on. It outranks every term of the old group, which may yet come back and serve,
//! and would wipe that out at any later time, with no order. Its replicas go back as if they had never heard of it.
//!
//! A follower may do so though its founder has just committed. So that first waits for the gateways to record the entry,
//! after which the old group can only hold. And messages of a trial may come long after it has been given up.

use state::Moment;
use wire::Term;

use crate::disk::HardState;
use crate::entry::Timeline;
use crate::evidence::Evidence;
use crate::membership::Member;
use crate::message::{Ack, Body, LeaderState};
use crate::{Action, Entry, ORDER_LASTS, Position, Replica, ReplicaId};

pub(crate) struct Trial {
    term: Term,
    /// The index of its first entry.
    opening: u64,
    /// On its founder, which gives it up then, unless a quorum works on it.
    ends: Option<Moment>,
    before: Before,
}

/// All that entering a timeline changes.
struct Before {
    term: Term,
    vote: Option<ReplicaId>,
    last: Position,
    evidence: Evidence,
    authored: Option<Term>,
    reached: u64,
    forked: bool,
}

impl Replica {
    /// Call it just before entering `term`.
    pub(crate) fn begin_trial(&mut self, term: Term, opening: u64, ends: Option<Moment>) {
        let local = &self.local;
        let before = self.trial.take().map(|earlier| earlier.before).unwrap_or_else(|| Before {
            term: local.term(),
            vote: local.consensus.vote(),
            last: local.log().last(),
            evidence: local.evidence.clone(),
            authored: local.authored,
            reached: local.reached,
            forked: local.forked,
        });
        self.trial = Some(Trial { term, opening, ends, before });
    }

    /// Call it just before following a leader.
    pub(crate) fn note_leader_for_trial(&mut self, now: Moment, leader_state: LeaderState) {
        let LeaderState { term, opening, .. } = leader_state;
        if self.is_founder_on_trial() && Timeline::of(term) > Timeline::of(self.local.term()) {
            self.give_up_trial(now);
        }
        if !is_on_trial(leader_state) {
            self.pass_trial();
        } else if Timeline::of(term) > Timeline::of(self.local.term()) {
            self.begin_trial(term, opening, None);
        }
    }

    /// A trial yields to a group that has a majority, so no member of one leaves it for a trial.
    pub(crate) fn declines_trial(&self, now: Moment, from: Member, leader_state: LeaderState) -> bool {
        Timeline::of(leader_state.term) > Timeline::of(self.local.term())
            && is_on_trial(leader_state)
            && self.has_primary(now)
            && self.local.overtaken().is_none()
            && self.following.as_ref().is_none_or(|it| it.leader.node != from.node)
    }

    /// It also yields to a better copy. A founder that lacks what is committed here has given up, or is about to.
    pub(crate) fn is_set_back_by_trial(&self, copy: Position) -> bool {
        let committed = self.local.consensus.committed_position();
        self.trial.as_ref().is_some_and(|trial| committed.index >= trial.opening)
            && Timeline::of(committed.term) >= Timeline::of(copy.term)
            && !self.local.spoiled
    }

    /// Only a refusal tells of a timeline that has passed. Any other answer in a later one is to a trial that this
    /// replica founded, and would bring that term back.
    pub(crate) fn is_late_for_trial(&self, ack: Ack) -> bool {
        let is_refusal = ack == Ack { term: ack.term, ..Ack::default() };
        Timeline::of(ack.term) > Timeline::of(self.local.term()) && (!is_refusal || ack.term <= self.given_up)
    }

    fn pass_trial(&mut self) {
        if self.trial.take().is_some_and(|trial| trial.ends.is_some()) {
            self.founding = None;
        }
    }

    pub(crate) fn is_founder_on_trial(&self) -> bool {
        self.trial.as_ref().is_some_and(|trial| trial.ends.is_some())
    }

    /// Where the log ends, without the entry that is on trial.
    pub(crate) fn last_before_trial(&self) -> Position {
        self.trial
            .as_ref()
            .filter(|trial| trial.ends.is_some())
            .map_or(self.last(), |trial| trial.before.last)
    }

    /// An answer would depose the old group for good, for the sake of a timeline that may come to nothing.
    pub(crate) fn is_withheld_by_trial(&self, body: &Body) -> bool {
        let term = match body {
            Body::Append { leader_state, .. }
            | Body::Probe(leader_state)
            | Body::Copy { leader_state, .. } => leader_state.term,
            Body::RequestVote { term, .. } => *term,
            _ => return false,
        };
        self.trial.as_ref().is_some_and(|trial| term < trial.term)
    }

    /// Comes before any input is taken, and before anything is sent: this replica may have stood still for long.
    pub(crate) fn review_trial(&mut self, now: Moment) {
        let (Some(trial), local) = (&self.trial, &self.local) else { return };
        let has_failed = match trial.ends {
            Some(ends) => now >= ends.min(self.order_ends()) || self.primary.is_none(),
            None => self.trusted(now).is_none(),
        };
        if local.is_in_committed_timeline() || local.term() != trial.term {
            self.pass_trial();
        } else if has_failed && self.last() < trial.before.last {
            self.local.actions.push_back(Action::Restart);
        } else if has_failed {
            self.give_up_trial(now);
        }
    }

    /// Call it when a copy has replaced the log. If that was longer, the disk is an old one until the founder has sent
    /// the rest, and must be known for that in case the trial ends first.
    pub(crate) fn note_copy_for_trial(&mut self) {
        if let Some(had) = self.trial.as_ref().map(|trial| trial.before.last).filter(|had| self.last() < *had)
        {
            self.local.evidence.note_stored(self.local.me(), had.term, had.index);
            self.local.disk.want_evidence();
        }
    }

    /// A copy may take long, for as long as the order stands.
    pub(crate) fn prolong_trial(&mut self, now: Moment) {
        let works = self.local.is_vote_saved()
            && self.primary.as_ref().is_some_and(|it| !it.is_isolated() && !it.awaits_witness());
        if let Some(ends) = self.trial.as_mut().and_then(|trial| trial.ends.as_mut()) {
            *ends = if works { now + ORDER_LASTS } else { *ends };
            let ends = *ends;
            self.local.wake_at(ends.min(self.order_ends()));
        }
    }

    pub(crate) fn give_up_trial(&mut self, now: Moment) {
        let Some(Trial { term, ends, before, .. }) = self.trial.take() else { return };
        self.abort_copy();
        let log = self.local.log();
        let index = log.last().index - u64::from(log.last().term == term);
        let last = Position { term: log.term(index).expect("only what is committed leaves the log"), index };
        // A follower may have the founder's log by now.
        let (earlier, vote) =
            if last.term > before.term { (last.term, None) } else { (before.term, before.vote) };
        self.local.consensus.go_back(earlier, vote, index);
        self.shed_old_roles();
        let local = &mut self.local;
        local.disk.note_dropped_after(last);
        local.drop_waiting_messages();
        local.evidence.merge(before.evidence);
        (local.timeline, local.forked) = (Timeline::of(last.term), before.forked);
        (local.authored, local.reached) = (before.authored, before.reached);
        if ends.is_some() {
            self.given_up = term;
            self.wait_to_recover_again(now, Timeline::of(term));
        }
        (self.regroup.next_hello, self.stirred) = (Some(now), true);
    }
}

fn is_on_trial(LeaderState { term, opening, committed, .. }: LeaderState) -> bool {
    committed < opening && term == Timeline::of(term).first_term()
}

/// Whether this store entered its term on trial, as founder or follower, and its log has nothing of it.
pub(crate) fn is_of_trial(hard_state: HardState, last: Position) -> bool {
    let HardState { term, vote, store } = hard_state;
    is_of_recovery(term)
        && Timeline::of(term) > Timeline::of(last.term)
        && vote.is_some_and(|it| store.was_of(it) || it.is_vacant())
}

/// Whether a log that a new process finds ends with the first entry of a recovery that was on trial, or given up.
pub(crate) fn ends_on_trial(base: Position, entries: &[Entry], hard_state: HardState) -> bool {
    let Some(entry) = entries.last().filter(|entry| is_of_recovery(entry.term)) else { return false };
    let previous = entries.iter().rev().nth(1).map_or(base, Entry::position);
    previous.term != entry.term && (hard_state.term < entry.term || is_of_trial(hard_state, previous))
}

/// An import begins the second timeline, and has no old group to harm.
fn is_of_recovery(term: Term) -> bool {
    Timeline::of(term) > Timeline(1) && term == Timeline::of(term).first_term()
}
