//! Finding the group after a restart, and carrying on when most of its voters have restarted.
//!
//! A replica with no place says hello to the nodes that it knows. If there is a primary, that takes it in.
//! If there can be none, and every voter's node has answered, the best log rallies them all into a new term.
//! All must answer, since one disk may be an old copy. A majority will do if an operator says that none is.

use std::collections::BTreeMap;
use std::time::Duration;

use state::Moment;
use wire::traffic::LONGEST_LEASE;
use wire::{Durability, NodeId, Term};

use crate::backup::Following;
use crate::election::CANDIDACY;
use crate::entry::Timeline;
use crate::membership::{Member, Membership};
use crate::message::{Body, Hello, PeerState};
use crate::{Holding, Position, Refusal, Replica, ReplicaId};

const HELLO_INTERVAL: Duration = Duration::from_millis(250);
/// Of a stream of messages for this replica's predecessor, one in this long is answered.
const CORRECTION_INTERVAL: Duration = Duration::from_millis(20);
const STATE_LASTS: Duration = Duration::from_millis(1500);
/// A voter that has been without a primary for this long no longer counts on nodes that are silent.
const HOPE: Duration = Duration::from_millis(700);
const RALLY_RETRY: Duration = Duration::from_millis(100);

pub(crate) struct Regroup {
    started: Moment,
    heard: BTreeMap<NodeId, (Moment, ReplicaId, PeerState)>,
    corrected: BTreeMap<NodeId, Moment>,
    pub next_hello: Option<Moment>,
    leaderless_since: Option<Moment>,
    rally: Option<Rally>,
    /// Whether an operator has vouched for the disks, since the service last had a primary.
    trusts_disks: bool,
}

struct Rally {
    term: Term,
    membership: Membership,
    /// The nodes that need not answer.
    absent: Vec<NodeId>,
    /// Whether each that has answered has a voter's disk.
    answers: BTreeMap<NodeId, bool>,
    next_try: Moment,
    ends: Moment,
}

impl Regroup {
    pub fn new(now: Moment) -> Self {
        Self {
            started: now,
            heard: BTreeMap::new(),
            corrected: BTreeMap::new(),
            next_hello: Some(now),
            leaderless_since: None,
            rally: None,
            trusts_disks: false,
        }
    }

    pub fn forget(&mut self, node: NodeId) {
        self.heard.remove(&node);
    }

    pub fn is_rallying(&self) -> bool {
        self.rally.is_some()
    }
}

impl Replica {
    /// Who runs on a node and what it has, if that was heard lately.
    pub(crate) fn state_of(&self, now: Moment, node: NodeId) -> Option<(ReplicaId, PeerState)> {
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
        if let Some(desired) = hello.desired {
            self.local.learn_desired(desired);
        }
        // Only its leader has an entry of a term before anyone follows it, so this is no late word of a candidate's.
        let PeerState { last, leads, .. } = hello.peer_state;
        let has_left = |following: &Following| {
            following.leader.id != from.id || (following.confirmed && !leads && last.term == following.term)
        };
        if let Some(primary) = &mut self.primary {
            primary.meet(now, &self.local, from);
        } else if self.following.as_ref().is_some_and(has_left) {
            self.note_gone(now, from.node);
        }
        if hello.wants_answer {
            self.local.greet(from.node, false);
        }
    }

    pub(crate) fn is_leaderless(&self, now: Moment) -> bool {
        self.primary.as_ref().map_or_else(|| self.trusted(now).is_none(), |primary| primary.is_isolated())
    }

    pub(crate) fn advance_regroup(&mut self, now: Moment) {
        let term = self.local.term();
        // A primary goes on cutting epochs while it is isolated, so what it said may have been overtaken.
        let is_outdone = |rally: &Rally| {
            let states = rally.membership.members().filter_map(|member| self.state_of(now, member.node));
            states.map(|(_, it)| it.last).any(|last| last > self.last())
        };
        if self.regroup.rally.as_ref().is_some_and(|it| it.term != term || now >= it.ends || is_outdone(it)) {
            self.regroup.rally = None;
        }
        self.regroup.leaderless_since =
            self.is_leaderless(now).then(|| self.regroup.leaderless_since.unwrap_or(now));
        self.regroup.trusts_disks &= self.trusted(now).is_none_or(|following| !following.confirmed)
            && self.primary.as_ref().is_none_or(|primary| primary.is_isolated());
        self.local.electable = self.is_electable(now);
        self.say_hello(now);
        if self.regroup.rally.is_none()
            && self.is_leaderless(now)
            && self.local.is_vote_saved()
            && self.rightful_leader(now, self.regroup.trusts_disks) == Ok(Some(self.local.config.node))
        {
            self.start_rally(now);
        }

        let (Some(rally), local) = (&mut self.regroup.rally, &mut self.local) else { return };
        if now >= rally.next_try {
            rally.next_try = now + RALLY_RETRY;
            for member in
                rally.membership.members().filter(|member| !rally.answers.contains_key(&member.node))
            {
                local.send(*member, Body::Rally { term: rally.term, last: local.log().last() });
            }
        }
        local.wake_at(rally.next_try);
    }

    /// A backup that has its place and no doubts is silent, and so is a primary with a majority.
    fn say_hello(&mut self, now: Moment) {
        let local = &self.local;
        let unplaced = self.primary.is_none() && !(local.is_voter() && local.wants(local.config.node));
        let doubtful = self.following.as_ref().is_some_and(|following| following.expected_by.is_some());
        if !(unplaced || doubtful || self.founding.is_some() || self.is_leaderless(now)) {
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

    fn is_electable(&self, now: Moment) -> bool {
        let is_hopeful = self.regroup.leaderless_since.is_none_or(|since| now < since + HOPE);
        let last = self.last();
        let may_vote = |voter: &Member| {
            self.state_of(now, voter.node).map_or(is_hopeful, |(id, its)| id == voter.id && its.last <= last)
        };
        self.local.is_voter() && self.local.could_lead() && self.local.membership().is_quorum(may_vote)
    }

    /// Which node may rally the others. `None` if an ordinary election may yet succeed.
    fn rightful_leader(&self, now: Moment, trusts_disks: bool) -> Result<Option<NodeId>, Holding> {
        let membership = self.local.membership();
        if membership.voters.is_empty() {
            return Err(Holding::NoGroup);
        }
        let absent = self.absent_voters(now);
        let has_voters_disk =
            |member: &Member| self.state_of(now, member.node).is_some_and(|(_, it)| it.was_voter);
        let are_enough = absent.is_empty() || (trusts_disks && membership.is_quorum(has_voters_disk));
        if !are_enough {
            let is_stranger =
                |member: &Member| self.state_of(now, member.node).is_some_and(|(id, _)| id != member.id);
            let may_vote = |member: &Member| {
                let is_lost = absent.contains(&member.node) && self.local.suspects(member.node);
                !is_stranger(member) && !is_lost
            };
            let is_hopeless = membership.members().any(is_stranger) && !membership.is_quorum(may_vote);
            return if is_hopeless { Err(Holding::AwaitingReturn(absent)) } else { Ok(None) };
        }

        let states: BTreeMap<_, _> = membership
            .nodes()
            .into_iter()
            .filter_map(|node| Some((node, self.state_of(now, node)?.1)))
            .collect();
        if states.values().any(|peer_state| peer_state.electable) {
            return Ok(None);
        }
        check_disks(membership, |node| states.get(&node).is_some_and(|it| it.was_voter))?;
        let best = states.values().map(|peer_state| peer_state.last).max().unwrap_or_default();
        let latest = states.values().map(|peer_state| peer_state.term).max().unwrap_or_default();
        // Epochs that were acknowledged from memory may be on no disk. Their author alone has them for sure.
        let complete =
            |peer_state: &PeerState| self.local.config.durability == Durability::Disk || peer_state.author;
        let mut fit = states
            .iter()
            .filter(|(_, peer_state)| peer_state.last == best && complete(peer_state))
            .peekable();
        if fit.peek().is_none() || Timeline::of(best.term) != Timeline::of(latest) {
            return Err(Holding::MemoryLost);
        }
        Ok(fit.find(|(_, peer_state)| peer_state.whole).map(|(node, _)| *node))
    }

    fn absent_voters(&self, now: Moment) -> Vec<NodeId> {
        let mut nodes = self.local.membership().nodes();
        nodes.retain(|node| self.state_of(now, *node).is_none());
        nodes
    }

    /// Why neither an election nor a rally can succeed, if that is known.
    pub(crate) fn obstacle(&self, now: Moment) -> Option<Holding> {
        match &self.founding {
            Some(founding) if founding.is_recovery() => Some(Holding::Recovering),
            _ => self.rightful_leader(now, self.regroup.trusts_disks).err(),
        }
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

    /// Takes an operator's word that no disk that answers is an old copy, so that a majority may rally.
    /// Each of them should be told, since which has the best log may yet change.
    pub fn trust_disks(&mut self, now: Moment) -> Result<(), Refusal> {
        match self.rightful_leader(now, true) {
            _ if !self.is_leaderless(now) => Err(Refusal::NotHolding),
            Ok(Some(_)) => {
                (self.regroup.trusts_disks, self.stirred) = (true, true);
                Ok(())
            }
            Err(Holding::MemoryLost) => Err(Refusal::MemoryLost),
            Ok(None) | Err(_) => Err(Refusal::NoMajority),
        }
    }

    fn start_rally(&mut self, now: Moment) {
        let peer_state = |member: &Member| self.state_of(now, member.node);
        let membership =
            self.local.membership().renamed(|member| peer_state(member).map_or(member.id, |(id, _)| id));
        let latest =
            membership.members().filter_map(peer_state).map(|(_, it)| it.term).max().unwrap_or_default();
        let absent = self.absent_voters(now);
        if !membership.is_valid() || !membership.has(self.local.config.id) {
            return;
        }
        let term = Term(latest.0 + 1);
        self.pledge(now, term, self.local.me());
        let answers = BTreeMap::from([(self.local.config.node, self.local.was_voter)]);
        self.regroup.rally =
            Some(Rally { term, membership, absent, answers, next_try: now, ends: now + 2 * CANDIDACY });
    }

    pub(crate) fn pledge(&mut self, now: Moment, term: Term, candidate: Member) {
        self.local.consensus.pledge(term, candidate.id);
        self.shed_old_roles();
        // This replica's predecessor may have backed a lease just before it ended.
        self.local.note_leases(now, self.regroup.started + LONGEST_LEASE - now);
    }

    pub(crate) fn on_rally(&mut self, now: Moment, from: Member, term: Term, last: Position) {
        if term > self.local.term() && last >= self.local.log().last() {
            self.pledge(now, term, from);
            self.following = Some(Following::awaiting(from, term, now + CANDIDACY));
        }
        if (self.local.term(), self.local.consensus.vote()) == (term, Some(from.id)) {
            let (was_voter, leases) = (self.local.was_voter, self.local.leases_until - now);
            self.local.send(from, Body::Rallied { term, was_voter, leases });
        }
    }

    pub(crate) fn on_rallied(
        &mut self,
        now: Moment,
        from: Member,
        term: Term,
        was_voter: bool,
        leases: Duration,
    ) {
        let is_open = term == self.local.term() && self.following.is_none() && self.local.could_lead();
        let Some(rally) = self.regroup.rally.as_mut().filter(|rally| is_open && rally.term == term) else {
            return;
        };
        if rally.membership.members().any(|member| *member == from) {
            rally.answers.insert(from.node, was_voter);
            self.local.note_leases(now, leases);
        }
        let is_won = |rally: &mut Rally| {
            let has_voters_disk = |node| rally.answers.get(&node) == Some(&true);
            rally
                .membership
                .nodes()
                .iter()
                .all(|node| rally.answers.contains_key(node) || rally.absent.contains(node))
                && check_disks(&rally.membership, has_voters_disk).is_ok()
                && (rally.absent.is_empty()
                    || rally.membership.is_quorum(|member| has_voters_disk(member.node)))
        };
        if let Some(rally) = self.regroup.rally.take_if(is_won) {
            self.local.consensus.seize();
            self.lead(now, &rally.membership, None);
        }
    }
}

/// What was committed is on two disks of each set, so one of them may be lost, and no more.
fn check_disks(membership: &Membership, has_voters_disk: impl Fn(NodeId) -> bool) -> Result<(), Holding> {
    for set in membership.sets() {
        let lost: Vec<_> =
            set.iter().map(|member| member.node).filter(|node| !has_voters_disk(*node)).collect();
        if lost.len() > 1 {
            return Err(Holding::DisksLost(lost));
        }
    }
    Ok(())
}
