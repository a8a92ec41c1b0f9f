//! Raft's rules for terms, votes, matching logs and commit, as the `raft` crate has them.
//!
//! The crate sees only the indexes and terms of entries, and is never ticked. What to send and when is
//! decided outside, where bytes, disks and failure detection are known.

use raft::eraftpb::{self, ConfChangeSingle, ConfChangeType, MessageType};
use raft::{Changer, GetEntriesContext, ProgressTracker, Raft, RaftState, StateRole, Storage, StorageError};
use wire::Term;

use crate::entry::{Kind, encode};
use crate::log::Log;
use crate::roster::{Member, Roster};
use crate::{Entry, Position, ReplicaId};

pub(crate) struct Consensus {
    raft: Raft<Log>,
}

impl Consensus {
    pub fn new(me: ReplicaId, log: Log, term: Term, vote: Option<ReplicaId>) -> Self {
        let config = raft::Config { id: me.number(), pre_vote: true, ..raft::Config::default() };
        let silence = slog::Logger::root(slog::Discard, slog::o!());
        let mut raft = Raft::new(&config, log, &silence).expect("the configuration is valid");
        raft.become_follower(term.0, raft::INVALID_ID);
        raft.vote = vote.map_or(raft::INVALID_ID, ReplicaId::number);
        let mut consensus = Self { raft };
        consensus.adopt_roster();
        consensus
    }

    pub fn log(&self) -> &Log {
        self.raft.store()
    }

    pub fn term(&self) -> Term {
        Term(self.raft.term)
    }

    pub fn vote(&self) -> Option<ReplicaId> {
        ReplicaId::from_number(self.raft.vote)
    }

    pub fn committed(&self) -> u64 {
        self.raft.raft_log.committed
    }

    pub fn role(&self) -> StateRole {
        self.raft.state
    }

    /// Stops leading or campaigning. Terms never go back.
    pub fn step_down(&mut self, term: Term) {
        self.raft.become_follower(term.0.max(self.raft.term), raft::INVALID_ID);
    }

    pub fn follow(&mut self, term: Term, leader: ReplicaId) {
        if (self.raft.term, self.raft.leader_id) != (term.0, leader.number()) {
            self.raft.become_follower(term.0, leader.number());
        }
    }

    /// Gives the vote of a new term outside an ordinary election.
    pub fn pledge(&mut self, term: Term, candidate: ReplicaId) {
        assert!(term > self.term(), "a term has one vote");
        self.step_down(term);
        self.raft.vote = candidate.number();
    }

    pub fn campaign(&mut self, trial: bool) {
        self.raft.campaign(if trial { raft::CAMPAIGN_PRE_ELECTION } else { raft::CAMPAIGN_ELECTION });
        self.raft.msgs.clear();
    }

    /// Weighs a request for a vote, and returns the answer's term and verdict.
    pub fn consider(&mut self, from: ReplicaId, trial: bool, term: Term, last: Position) -> (Term, bool) {
        let kind = if trial { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote };
        let request =
            eraftpb::Message { index: last.index, log_term: last.term.0, ..message(kind, from, term) };
        self.step(request).map_or((self.term(), false), |answer| (Term(answer.term), !answer.reject))
    }

    /// Counts a vote. If that makes this replica the leader, [`open_term`](Self::open_term) must follow.
    pub fn count(&mut self, from: ReplicaId, trial: bool, term: Term, granted: bool) {
        let kind =
            if trial { MessageType::MsgRequestPreVoteResponse } else { MessageType::MsgRequestVoteResponse };
        self.step(eraftpb::Message { reject: !granted, ..message(kind, from, term) });
    }

    /// Leads the term that this replica pledged to itself. [`open_term`](Self::open_term) must follow.
    pub fn seize(&mut self, roster: &Roster) {
        assert_eq!(self.raft.vote, self.raft.id);
        *self.raft.mut_prs() = tracker(roster);
        self.raft.state = StateRole::Candidate;
        self.raft.become_leader();
    }

    /// Fills the entry that Raft begins each term with.
    pub fn open_term(&mut self, roster: &Roster) -> &Entry {
        self.fill_proposal(Kind::Roster, encode(roster))
    }

    pub fn propose(&mut self, kind: Kind, content: Vec<u8>) -> &Entry {
        assert!(self.raft.state == StateRole::Leader && self.raft.append_entry(&mut [Default::default()]));
        self.fill_proposal(kind, content)
    }

    fn fill_proposal(&mut self, kind: Kind, content: Vec<u8>) -> &Entry {
        let at = Position { term: self.term(), index: self.raft.raft_log.last_index() };
        self.keep([Entry::new(at, kind, content, self.committed())]);
        self.log().get(at.index).expect("it was just kept")
    }

    /// Takes a leader's entries if they fit, and returns the first index that changed.
    /// `previous` must not be below the committed index.
    pub fn append(&mut self, previous: Position, entries: Vec<Entry>) -> Result<Option<u64>, Gap> {
        let outline =
            |entry: &Entry| eraftpb::Entry { index: entry.index, term: entry.term.0, ..Default::default() };
        let outlines: Vec<_> = entries.iter().map(outline).collect();
        let (first_new, _) =
            self.raft.raft_log.maybe_append(previous.index, previous.term.0, 0, &outlines).ok_or(Gap)?;
        if first_new == 0 {
            return Ok(None);
        }
        self.keep(entries.into_iter().skip_while(|entry| entry.index < first_new));
        Ok(Some(first_new))
    }

    /// Puts whole entries in place of the outlines that Raft has just accepted.
    fn keep(&mut self, entries: impl IntoIterator<Item = Entry>) {
        let log = &mut self.raft.raft_log;
        let unchanged = log.unstable.offset - 1;
        let roster_dropped = log.store.roster_index() > unchanged;
        log.store.drop_after(unchanged);
        entries.into_iter().for_each(|entry| log.store.push(entry));
        let last = log.store.last();
        log.stable_entries(last.index, last.term.0);
        // A replica's id dies with its memory, so for Raft's purposes memory is stable storage.
        log.persisted = last.index;
        if roster_dropped || log.store.roster_index() > unchanged {
            self.adopt_roster();
        }
    }

    /// On a leader: commits what a quorum has stored.
    pub fn commit_stored(&mut self, stored: impl Fn(ReplicaId) -> u64) {
        for (id, progress) in self.raft.mut_prs().iter_mut() {
            progress.matched = ReplicaId::from_number(*id).map_or(0, &stored);
        }
        self.raft.maybe_commit();
    }

    /// On a follower: `index` must be known to match the leader's log.
    pub fn commit_to(&mut self, index: u64) {
        self.raft.raft_log.commit_to(index);
    }

    pub fn compact(&mut self, through: u64) {
        let through = through.min(self.committed());
        self.raft.mut_store().drop_through(through);
    }

    fn adopt_roster(&mut self) {
        *self.raft.mut_prs() = tracker(self.log().roster());
    }

    fn step(&mut self, message: eraftpb::Message) -> Option<eraftpb::Message> {
        self.raft.step(message).expect("only proposals are refused");
        self.raft.msgs.drain(..).next()
    }
}

/// The entries don't follow anything in the log.
pub(crate) struct Gap;

fn message(kind: MessageType, from: ReplicaId, term: Term) -> eraftpb::Message {
    eraftpb::Message { msg_type: kind, from: from.number(), term: term.0, ..Default::default() }
}

fn tracker(roster: &Roster) -> ProgressTracker {
    let change = |change_type, member: &Member| ConfChangeSingle {
        change_type,
        node_id: member.id.number(),
        ..Default::default()
    };
    let mut tracker = ProgressTracker::new(1);
    for member in if roster.is_joint() { &roster.outgoing } else { &roster.voters } {
        let added = Changer::new(&tracker).simple(&[change(ConfChangeType::AddNode, member)]);
        let (configuration, progress) = added.expect("one voter may always be added");
        tracker.apply_conf(configuration, progress, 1);
    }
    if roster.is_joint() {
        let removals = roster.outgoing.iter().map(|member| change(ConfChangeType::RemoveNode, member));
        let additions = roster.voters.iter().map(|member| change(ConfChangeType::AddNode, member));
        let joined =
            Changer::new(&tracker).enter_joint(false, &removals.chain(additions).collect::<Vec<_>>());
        let (configuration, progress) = joined.expect("both sets have voters");
        tracker.apply_conf(configuration, progress, 1);
    }
    tracker
}

impl Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::default())
    }

    /// Raft reads entries only to send them, and this is its signal that someone else will.
    fn entries(
        &self,
        _low: u64,
        _high: u64,
        _max_size: impl Into<Option<u64>>,
        _context: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        Err(StorageError::LogTemporarilyUnavailable.into())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(Log::term(self, index).ok_or(StorageError::Compacted)?.0)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index)
    }

    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
