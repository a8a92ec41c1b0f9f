//! Finding the group after a restart.
//!
//! A replica with no place says hello to the nodes that it knows. If there is a primary, that takes it in.
//! If there can be none, the hellos say who may rally the others.

use std::collections::BTreeMap;
use std::time::Duration;

use state::Moment;
use wire::{NodeId, Term, Trust};

use crate::backup::Following;
use crate::election::CANDIDACY;
use crate::inquiry::Inquiry;
use crate::membership::Member;
use crate::message::{Hello, PeerState};
use crate::part::Part;
use crate::rally::MOST_DOUBLINGS;
use crate::{Holding, Position, Replica, ReplicaId};

const HELLO_INTERVAL: Duration = Duration::from_millis(250);
/// Of a stream of messages for this replica's predecessor, one in this long is answered.
const CORRECTION_INTERVAL: Duration = Duration::from_millis(20);
const STATE_LASTS: Duration = Duration::from_millis(1500);
/// A voter that has been without a primary for this long no longer counts on nodes that are silent.
const HOPE: Duration = Duration::from_millis(700);

pub(crate) struct Regroup {
    pub started: Moment,
    heard: BTreeMap<NodeId, (Moment, ReplicaId, PeerState)>,
    corrected: BTreeMap<NodeId, Moment>,
    pub next_hello: Option<Moment>,
    leaderless_since: Option<Moment>,
    /// Unlike that, it does not start anew with each candidate that this replica waits for.
    without_primary_since: Option<Moment>,
    /// Runs while no election can succeed.
    pub inquiry: Option<Inquiry>,
    /// An operator vouches for the disks until then, or until there is a primary.
    pub trusted_until: Option<(Trust, Moment)>,
    /// The term of this replica's last rally, if that came to nothing, and how many terms it was to skip.
    pub skipped_to: Option<(Term, u64)>,
    /// How many of its rallies, since it last had a primary, have run out of time for the pledge of one that was still
    /// heard, or have gone without a disk that then came back.
    pub hasty_rallies: u32,
    /// When all disks last counted.
    pub had_all_disks: Moment,
    /// When each node last said that no sync of its disk was overdue.
    could_save: BTreeMap<NodeId, Moment>,
    /// Those that its last rally went without only because they were saving.
    pub passed_over: Vec<NodeId>,
}

impl Regroup {
    pub fn new(now: Moment) -> Self {
        Self {
            started: now,
            heard: BTreeMap::new(),
            corrected: BTreeMap::new(),
            next_hello: Some(now),
            leaderless_since: None,
            without_primary_since: None,
            inquiry: None,
            trusted_until: None,
            skipped_to: None,
            hasty_rallies: 0,
            had_all_disks: now,
            could_save: BTreeMap::new(),
            passed_over: Vec::new(),
        }
    }

    pub fn forget(&mut self, node: NodeId) {
        self.heard.remove(&node);
    }

    /// A primary's log grows between its hellos. Its rally says where that has ended.
    pub fn note_rally(&mut self, from: Member, term: Term, last: Position) {
        let heard = self.heard.get_mut(&from.node).filter(|(_, id, its)| *id == from.id && its.term <= term);
        if let Some((.., its)) = heard {
            (its.term, its.last) = (term, last);
        }
    }

    /// It may still be suspected, and must have its time before anyone rallies without it.
    pub fn note_new_leader(&mut self) {
        (self.leaderless_since, self.without_primary_since) = (None, None);
    }

    /// From when a rally may start that not all disks take part in. It must not cut short a slow election.
    /// Two slow disks may take turns at `saving`, so each has that time from when it last counted.
    pub fn goes_without_a_disk(&self, patience: Duration, saving: &[NodeId]) -> Moment {
        let counted = saving.iter().filter_map(|node| self.could_save.get(node).copied());
        counted.fold(self.had_all_disks, Moment::max)
            + patience.max(CANDIDACY * ((1 << self.hasty_rallies) - 1))
    }

    pub fn note_hasty_rally(&mut self) {
        self.hasty_rallies = MOST_DOUBLINGS.min(self.hasty_rallies + 1);
    }

    fn note_saved(&mut self, now: Moment, node: NodeId) {
        self.could_save.insert(node, now);
        if self.passed_over.contains(&node) {
            self.passed_over.clear();
            self.note_hasty_rally();
        }
    }

    pub fn trust(&self, now: Moment) -> Option<Trust> {
        self.trusted_until.filter(|(_, until)| now < *until).map(|(trust, _)| trust)
    }

    /// Every node that has been heard from.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.heard.keys().copied()
    }
}

impl Replica {
    /// Who runs on a node and what it has. One that can neither vote nor pledge is as good as absent.
    pub(crate) fn state_of(&self, now: Moment, node: NodeId) -> Option<(ReplicaId, PeerState)> {
        self.word_of(now, node).filter(|(_, its)| !its.cannot_save || node == self.local.config.node)
    }

    /// What was lately heard from a node.
    pub(crate) fn word_of(&self, now: Moment, node: NodeId) -> Option<(ReplicaId, PeerState)> {
        if node == self.local.config.node {
            return Some((self.local.config.id, self.local.peer_state()));
        }
        let (at, id, peer_state) = self.regroup.heard.get(&node)?;
        (now < *at + STATE_LASTS).then_some((*id, *peer_state))
    }

    pub(crate) fn answer_for_predecessor(&mut self, now: Moment, node: NodeId) {
        if self.regroup.corrected.get(&node).is_none_or(|at| now >= *at + CORRECTION_INTERVAL) {
            self.regroup.corrected.insert(node, now);
            self.local.greet(node, false);
        }
    }

    pub(crate) fn on_hello(&mut self, now: Moment, from: Member, hello: Hello) {
        self.regroup.heard.insert(from.node, (now, from.id, hello.peer_state));
        if !hello.peer_state.cannot_save {
            self.regroup.note_saved(now, from.node);
        }
        self.local.take_evidence(hello.evidence);
        self.local.hear_of_commit(hello.peer_state.committed, from.node.as_str());
        if let Some(desired) = hello.desired {
            self.local.learn_desired(desired);
        }
        // Only its leader has an entry of a term before anyone follows it, so this is no late word of a candidate's.
        let PeerState { last, leads, .. } = hello.peer_state;
        let has_left = |following: &Following| {
            following.leader.id != from.id || (following.confirmed && !leads && last.term == following.term)
        };
        if let Some(primary) = self.part.primary_mut() {
            primary.meet(now, &self.local, from);
        } else if self.part.following().is_some_and(has_left) {
            self.note_gone(now, from.node);
        }
        if leads && hello.peer_state.cannot_save {
            self.local.disk.try_out();
        }
        if hello.wants_answer {
            self.local.greet(from.node, false);
        }
    }

    pub(crate) fn is_leaderless(&self, now: Moment) -> bool {
        self.part.primary().map_or_else(|| self.trusted(now).is_none(), |primary| primary.is_isolated())
    }

    /// Whether it follows or is a primary that has a majority.
    pub(crate) fn has_primary(&self, now: Moment) -> bool {
        self.trusted(now).is_some_and(|following| following.confirmed)
            || self.part.primary().is_some_and(|primary| !primary.is_isolated())
    }

    pub(crate) fn advance_regroup(&mut self, now: Moment) {
        self.regroup.leaderless_since =
            self.is_leaderless(now).then(|| self.regroup.leaderless_since.unwrap_or(now));
        self.regroup.without_primary_since =
            (!self.has_primary(now)).then(|| self.regroup.without_primary_since.unwrap_or(now));
        if self.has_primary(now) {
            self.regroup.trusted_until.iter_mut().for_each(|(_, until)| *until = now.min(*until));
            self.regroup.hasty_rallies = 0;
            self.regroup.passed_over.clear();
        }
        self.local.review_store();
        self.local.electable = self.is_electable(now);
        self.say_hello(now);
        self.save_evidence(now);
    }

    /// Word of a commit gets a sync of its own only if no log in sight has that commit. A vote may be about to need the disk.
    fn save_evidence(&mut self, now: Moment) {
        let evidence = &self.local.evidence;
        let has_it =
            |node| self.word_of(now, node).is_some_and(|(_, its)| evidence.knows_better(its.last).is_none());
        if self.local.disk.lacks_latest_term_of(evidence) && !self.regroup.nodes().any(has_it) {
            self.local.disk.want_evidence();
        }
    }

    /// A backup that has its place and no doubts is silent, and so is a primary with a majority and a disk.
    fn say_hello(&mut self, now: Moment) {
        let local = &self.local;
        let unplaced = self.part.primary().is_none() && !(local.is_voter() && local.wants(local.config.node));
        let doubtful = self.part.following().is_some_and(|following| following.expected_by.is_some());
        let overtaken = self.part.primary().is_some() && local.overtaken().is_some();
        let hung = self.part.primary().is_some() && local.disk_hangs_since.is_some();
        let leaving = self.part.primary().is_none() && local.has_resigned_as_primary();
        if !(unplaced
            || doubtful
            || overtaken
            || hung
            || leaving
            || matches!(self.part, Part::Founding(_))
            || self.is_leaderless(now))
        {
            self.regroup.next_hello = None;
            return;
        }
        // Most doubts pass within the first interval.
        let due = *self.regroup.next_hello.get_or_insert(now + HELLO_INTERVAL);
        if self.local.is_due(now, due) {
            let nodes = self.peers();
            nodes.iter().for_each(|node| self.local.greet(*node, true));
            self.regroup.next_hello = Some(now + HELLO_INTERVAL);
            self.local.wake_at(now + HELLO_INTERVAL);
        }
    }

    /// After a restart the first hellos go out before there is any link.
    pub(crate) fn repeat_hello(&mut self, now: Moment, node: NodeId) {
        if self.is_leaderless(now) && self.peers().contains(&node) {
            self.local.greet(node, true);
        }
    }

    pub(crate) fn is_hopeful(&self, now: Moment) -> bool {
        self.regroup.leaderless_since.is_none_or(|since| now < since + HOPE)
    }

    fn is_electable(&self, now: Moment) -> bool {
        let (is_hopeful, last) = (self.is_hopeful(now), self.last());
        let is_recent = self.regroup.without_primary_since.is_none_or(|since| now < since + HOPE);
        let may_vote = |voter: &Member| match self.state_of(now, voter.node) {
            Some((id, its)) => id == voter.id && its.last <= last,
            None => is_hopeful && (is_recent || !self.local.suspects(voter.node)),
        };
        self.local.is_voter() && self.local.could_lead() && self.local.membership().is_quorum(may_vote)
    }

    pub(crate) fn absent_voters(&self, now: Moment) -> Vec<NodeId> {
        let mut nodes = self.local.membership().nodes();
        nodes.retain(|node| self.state_of(now, *node).is_none());
        nodes
    }

    /// Those of the absent voters that are heard, and wait for their disks.
    pub(crate) fn saving_voters(&self, now: Moment) -> Vec<NodeId> {
        let mut nodes = self.absent_voters(now);
        nodes.retain(|node| self.word_of(now, *node).is_some());
        nodes
    }

    pub(crate) fn why_no_primary(&self, now: Moment) -> Holding {
        let mut lost = self.absent_voters(now);
        lost.retain(|node| self.local.suspects(*node) || !self.local.is_voter());
        let present = |member: &Member| {
            !lost.contains(&member.node)
                && self.state_of(now, member.node).is_none_or(|(id, _)| id == member.id)
        };
        if lost.is_empty() || self.local.membership().is_quorum(present) {
            Holding::Electing
        } else {
            Holding::Unreachable(lost)
        }
    }
}
