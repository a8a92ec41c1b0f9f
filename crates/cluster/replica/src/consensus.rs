//! Raft's rules for terms, votes, matching logs and commit, with pre-vote and joint consensus.
//!
//! Nothing here knows a clock or a payload. What to send and when is decided outside, where bytes, disks
//! and failure detection are known.

use wire::Term;

use crate::entry::Kind;
use crate::log::Log;
use crate::membership::Membership;
use crate::{Entry, Position, ReplicaId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RaftRole {
    Follower,
    /// It asks whether it could win the next term, and so changes nobody's.
    PreCandidate,
    Candidate,
    Leader,
}

pub(crate) struct Consensus {
    me: ReplicaId,
    log: Log,
    term: Term,
    vote: Option<ReplicaId>,
    committed: u64,
    role: RaftRole,
    /// A term that has a leader needs no more votes, each of which would cost a write to disk.
    knows_leader: bool,
    /// Who has granted this campaign a vote, or refused it.
    answers: Vec<(ReplicaId, bool)>,
}

/// The entries don't follow anything in the log.
pub(crate) struct Gap;

impl Consensus {
    pub fn new(me: ReplicaId, log: Log, term: Term, vote: Option<ReplicaId>) -> Self {
        let (committed, role) = (log.base().index, RaftRole::Follower);
        Self { me, log, term, vote, committed, role, knows_leader: false, answers: Vec::new() }
    }

    pub fn log(&self) -> &Log {
        &self.log
    }

    pub fn term(&self) -> Term {
        self.term
    }

    pub fn vote(&self) -> Option<ReplicaId> {
        self.vote
    }

    pub fn committed(&self) -> u64 {
        self.committed
    }

    pub fn committed_position(&self) -> Position {
        Position {
            term: self.log.term(self.committed).expect("the log begins at a commit"),
            index: self.committed,
        }
    }

    /// The memberships that may be in force, for all that this replica knows.
    pub fn possible_memberships(&self) -> impl Iterator<Item = &Membership> + Clone {
        self.log.memberships_from(self.committed)
    }

    pub fn role(&self) -> RaftRole {
        self.role
    }

    /// Stops leading or campaigning. Terms never go back, and a vote lasts as long as its term.
    pub fn step_down(&mut self, term: Term) {
        if term > self.term {
            (self.term, self.vote) = (term, None);
        }
        (self.role, self.knows_leader) = (RaftRole::Follower, false);
    }

    pub fn follow(&mut self, term: Term) {
        self.step_down(term);
        self.knows_leader = true;
    }

    pub fn may_pledge(&self, term: Term) -> bool {
        term > self.term || (term == self.term && self.vote.is_none() && !self.knows_leader)
    }

    /// Gives a term's vote outside an ordinary election.
    pub fn pledge(&mut self, term: Term, candidate: ReplicaId) {
        assert!(self.may_pledge(term), "a term has one vote");
        self.step_down(term);
        self.vote = Some(candidate);
    }

    /// Every quorum has two voters or more, so this never wins by itself.
    pub fn campaign(&mut self, pre_vote: bool) {
        if !pre_vote {
            self.pledge(Term(self.term.0 + 1), self.me);
        }
        self.role = if pre_vote { RaftRole::PreCandidate } else { RaftRole::Candidate };
        (self.knows_leader, self.answers) = (false, vec![(self.me, true)]);
    }

    /// Weighs a request for a vote, and returns the answer's term and verdict.
    pub fn consider(&mut self, from: ReplicaId, pre_vote: bool, term: Term, last: Position) -> (Term, bool) {
        if term > self.term && !pre_vote {
            self.step_down(term);
        }
        let is_free = self.vote.map_or(!self.knows_leader, |vote| vote == from);
        let granted = (term > self.term || (term == self.term && is_free)) && last >= self.log.last();
        if granted && !pre_vote {
            self.vote = Some(from);
        }
        (if granted { term } else { self.term }, granted)
    }

    /// Counts a vote. If that makes this replica the leader, [`open_term`](Self::open_term) must follow.
    pub fn count(&mut self, from: ReplicaId, pre_vote: bool, term: Term, granted: bool) {
        // A pre-vote that is granted bears the term that was asked for, which nobody has entered.
        if term > self.term && !(pre_vote && granted) {
            return self.step_down(term);
        }
        let asker = if pre_vote { RaftRole::PreCandidate } else { RaftRole::Candidate };
        if term < self.term || self.role != asker || self.answers.iter().any(|(voter, _)| *voter == from) {
            return;
        }
        self.answers.push((from, granted));
        let membership = self.log.membership();
        if membership.is_quorum(|voter| self.answers.contains(&(voter.id, true))) {
            if pre_vote { self.campaign(false) } else { self.role = RaftRole::Leader }
        } else if !membership.is_quorum(|voter| !self.answers.contains(&(voter.id, false))) {
            self.step_down(self.term);
        }
    }

    /// Leads the term that this replica pledged to itself. [`open_term`](Self::open_term) must follow.
    pub fn seize(&mut self) {
        assert_eq!(self.vote, Some(self.me));
        self.role = RaftRole::Leader;
    }

    /// Each term begins with a membership, since only an entry of its own can commit those of earlier terms.
    pub fn open_term(&mut self, membership: &Membership) -> &Entry {
        self.propose(Kind::Membership, membership.encode())
    }

    pub fn propose(&mut self, kind: Kind, content: Vec<u8>) -> &Entry {
        assert_eq!(self.role, RaftRole::Leader);
        let at = Position { term: self.term, index: self.log.last().index + 1 };
        self.log.push(Entry::new(at, kind, content, self.committed));
        self.log.get(at.index).expect("it was just pushed")
    }

    /// Takes a leader's entries if they fit, and returns the first index that changed.
    pub fn append(&mut self, previous: Position, entries: Vec<Entry>) -> Result<Option<u64>, Gap> {
        assert!(previous.index >= self.committed, "committed entries are never replaced");
        if !self.log.contains(previous) {
            return Err(Gap);
        }
        // A late or repeated append must not cut off what has followed it.
        let known = entries.iter().take_while(|entry| self.log.contains(entry.position())).count();
        let Some(first_new) = entries.get(known).map(|entry| entry.index) else { return Ok(None) };
        self.log.drop_after(first_new - 1);
        entries.into_iter().skip(known).for_each(|entry| self.log.push(entry));
        Ok(Some(first_new))
    }

    /// On a leader: what a quorum has stored. An earlier term's entry could still be replaced though
    /// a quorum has it, so it counts only with one of this term.
    pub fn reached(&self, stored: impl Fn(ReplicaId) -> u64) -> Option<u64> {
        let reached = self.log.membership().quorum_reached(|voter| stored(voter.id));
        (self.log.term(reached) == Some(self.term)).then_some(reached)
    }

    pub fn commit_stored(&mut self, stored: impl Fn(ReplicaId) -> u64) {
        self.commit_to(self.reached(stored).unwrap_or(0));
    }

    /// On a follower: `index` must be known to match the leader's log.
    pub fn commit_to(&mut self, index: u64) {
        assert!(index <= self.log.last().index, "only what is in the log commits");
        self.committed = self.committed.max(index);
    }

    /// Only for entries of a term that this replica has led, and that it never counted towards a commit.
    pub fn take_back_after(&mut self, index: u64) {
        assert!(index >= self.committed && self.role != RaftRole::Leader, "it may have been relied on");
        self.log.drop_after(index);
    }

    pub fn compact(&mut self, through: u64) {
        self.log.drop_through(through.min(self.committed));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::Summary;
    use crate::membership::Member;

    fn id(number: u64) -> ReplicaId {
        ReplicaId::new(number)
    }

    fn at(term: u64, index: u64) -> Position {
        Position { term: Term(term), index }
    }

    fn epochs(places: &[Position]) -> Vec<Entry> {
        places.iter().map(|place| Entry::new(*place, Kind::Epoch, Vec::new(), 0)).collect()
    }

    /// Replica 1, with three entries of term 1, of which the first is committed.
    fn follower(voters: &[u64], outgoing: &[u64]) -> Consensus {
        let member = |number: &u64| Member { node: format!("n{number}").parse().unwrap(), id: id(*number) };
        let [voters, outgoing] = [voters, outgoing].map(|set| set.iter().map(member).collect());
        let membership = Membership { voters, outgoing, ..Membership::default() };
        let log = Log::after(&Summary { position: at(1, 1), membership, ..Summary::default() });
        let mut consensus = Consensus::new(id(1), log, Term(1), None);
        assert!(consensus.append(at(1, 1), epochs(&[at(1, 2), at(1, 3)])).is_ok());
        consensus
    }

    #[test]
    fn a_term_has_one_vote_and_it_goes_to_no_shorter_log() {
        let mut voter = follower(&[1, 2, 3], &[]);
        assert_eq!(voter.consider(id(2), false, Term(2), at(1, 2)), (Term(2), false));
        assert_eq!(voter.consider(id(3), false, Term(2), at(1, 3)), (Term(2), true));
        voter.step_down(Term(2));
        assert_eq!(voter.consider(id(2), false, Term(2), at(1, 9)), (Term(2), false));
        assert_eq!(voter.consider(id(3), false, Term(1), at(1, 9)), (Term(2), false));
    }

    #[test]
    fn a_pre_vote_changes_no_term_and_counts_for_no_real_one() {
        let mut replica = follower(&[1, 2, 3], &[]);
        assert_eq!(replica.consider(id(2), true, Term(5), at(1, 3)), (Term(5), true));
        assert_eq!((replica.term(), replica.vote()), (Term(1), None));
        replica.campaign(true);
        replica.count(id(2), true, Term(2), true);
        replica.count(id(3), true, Term(2), true);
        assert_eq!((replica.term(), replica.role()), (Term(2), RaftRole::Candidate));
    }

    #[test]
    fn a_joint_membership_needs_a_majority_of_each_set() {
        let mut candidate = follower(&[1, 2, 4], &[1, 2, 3]);
        candidate.campaign(false);
        (0..2).for_each(|_| candidate.count(id(4), false, Term(2), true));
        candidate.count(id(3), false, Term(1), true);
        assert_eq!(candidate.role(), RaftRole::Candidate);
        candidate.count(id(3), false, Term(2), true);
        assert_eq!(candidate.role(), RaftRole::Leader);
    }

    #[test]
    fn an_earlier_terms_entries_commit_only_with_one_of_this_term() {
        let mut leader = follower(&[1, 2, 3], &[]);
        leader.campaign(false);
        leader.count(id(2), false, Term(2), true);
        leader.open_term(&leader.log().membership().clone());
        leader.commit_stored(|_| 3);
        leader.commit_stored(|voter| if voter == id(1) { 4 } else { 0 });
        assert_eq!(leader.committed(), 1);
        leader.commit_stored(|voter| if voter == id(1) { 0 } else { 4 });
        assert_eq!(leader.committed(), 4);
    }

    #[test]
    fn only_a_conflict_shortens_the_log() {
        let mut follower = follower(&[1, 2, 3], &[]);
        assert_eq!(follower.append(at(1, 1), epochs(&[at(1, 2)])).ok(), Some(None));
        assert!(follower.append(at(2, 3), epochs(&[at(2, 4)])).is_err());
        assert_eq!(follower.log().last(), at(1, 3));
        assert_eq!(follower.append(at(1, 1), epochs(&[at(2, 2)])).ok(), Some(Some(2)));
        assert_eq!(follower.log().last(), at(2, 2));
    }
}
