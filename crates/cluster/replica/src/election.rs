//! Replacing a primary: by election when the backups lose trust in it, or at its own wish.
//!
//! There is no election timeout. A voter campaigns as soon as it trusts no primary, first with a
//! pre-vote, which only voters with the same doubts answer.

use std::time::Duration;

use sabotage::Bug;
use state::Moment;
use wire::Term;

use crate::backup::Following;
use crate::consensus::RaftRole;
use crate::fence::Fence;
use crate::local::Local;
use crate::membership::Member;
use crate::message::{Body, Handover, Leases};
use crate::part::Part;
use crate::{Position, Replica, ReplicaId};

/// Voters start this far apart, in an order that they agree on, so that votes rarely split.
const RANK_GAP: Duration = Duration::from_millis(20);
const FIRST_RETRY: Duration = Duration::from_millis(40);
const LAST_RETRY: Duration = Duration::from_millis(250);
/// How long a voter stands aside for a better candidate. With less than their round trip, both would stand.
const DEFERENCE: Duration = Duration::from_millis(700);
/// How long a candidate is given. Its vote and its voter's must each reach a disk in that time.
pub(crate) const CANDIDACY: Duration = Duration::from_millis(1200);
/// That doubles with each term that brings no primary, since the disks may be slower.
const MOST_DOUBLINGS: u32 = 4;
/// How long a primary that hands over gives its successor to ask for its vote. That doubles each time that the role
/// comes back to one that must go, since the successor must first save its own.
const SUCCESSION: Duration = Duration::from_millis(600);

pub(crate) struct Election {
    next_try: Option<Moment>,
    tries: u32,
    /// It stands aside only once, since the better candidate may be unable to win.
    has_deferred: bool,
    /// Until then a candidate keeps asking for votes in its term, and doesn't start another.
    candidacy_ends: Moment,
    /// What the last primary said about leases, and the one term that this is good for.
    handed_over: Option<(Term, Fence)>,
    /// The last term that this replica has voted in since it had a primary that committed, and how many came before that.
    unfinished: Option<(Term, u32)>,
    /// When it voted in that term, and how long after its vote before.
    voted: (Moment, Duration),
    /// When it last got a primary, and what that was then.
    finished: Option<(Moment, (Term, u32))>,
    /// Those who have answered its latest candidacy.
    answered: Vec<Member>,
    refused: Vec<Member>,
    /// How often it has handed over since it last followed another.
    handovers: u32,
    /// The last pre-vote that came while it still trusted its primary. Its own doubts are often only a moment away.
    early: Option<(Moment, Member, Term, Position)>,
    noise: u64,
}

impl Election {
    pub fn new(id: ReplicaId) -> Self {
        Self {
            next_try: None,
            tries: 0,
            has_deferred: false,
            candidacy_ends: Moment::default(),
            handed_over: None,
            unfinished: None,
            voted: Default::default(),
            finished: None,
            answered: Vec::new(),
            refused: Vec::new(),
            handovers: 0,
            early: None,
            noise: id.number(),
        }
    }

    fn start_over(&mut self, next_try: Option<Moment>) {
        (self.next_try, self.tries, self.has_deferred) = (next_try, 0, false);
    }

    /// Notes a vote in `term`, and says how long its candidate is given.
    pub fn candidacy(&mut self, now: Moment, term: Term) -> Duration {
        if self.unfinished.is_none_or(|(last, _)| last != term) {
            self.voted = (now, now - self.voted.0);
        }
        let before = self.unfinished.map_or(0, |(last, before)| before + u32::from(last != term));
        self.unfinished = Some((term, before.min(MOST_DOUBLINGS)));
        CANDIDACY * (1 << before.min(MOST_DOUBLINGS))
    }

    /// One that follows a long election at once waits for the same disks, and so starts with as much time.
    fn note_handover(&mut self, now: Moment) {
        let is_fresh = |at: Moment, before: u32| before > 0 && now < at + CANDIDACY * (2 << before);
        let finished = self.unfinished.map(|terms| (now, terms)).or(self.finished);
        self.unfinished = finished.filter(|(at, (_, before))| is_fresh(*at, *before)).map(|it| it.1);
    }

    /// One term may fail by chance. After more, the disks may be slow: this says by how much to stretch their time.
    pub fn slowness(&self) -> Option<u32> {
        self.unfinished.filter(|(_, before)| *before > 1).map(|(_, before)| 1 << before)
    }

    /// How long to leave another's election alone for the sake of slow disks. Terms that fail quickly show none.
    pub fn patience(&self) -> Duration {
        self.slowness().map_or(Duration::ZERO, |times| CANDIDACY.min(self.voted.1) * times)
    }

    /// Grows with each try, and varies, so that two voters don't stay in step.
    pub fn pause(&mut self) -> Duration {
        self.noise = self.noise.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        let longest = (FIRST_RETRY * (1 + self.tries.min(8))).min(LAST_RETRY);
        longest / 2 + longest * (self.noise >> 56) as u32 / 512
    }
}

impl Replica {
    pub(crate) fn advance_election(&mut self, now: Moment) {
        if self.has_primary(now) {
            // One that is deposed while it saves its first entry has shown only that the disks need more time.
            let has_led = self.local.consensus.committed_position().term == self.local.term();
            let just_finished = self.election.unfinished.take_if(|_| has_led).map(|terms| (now, terms));
            self.election.finished = just_finished.or(self.election.finished);
            self.election.handovers *= u32::from(self.part.primary().is_some());
        }
        if self.trusted(now).is_none()
            && let Some((_, from, term, last)) =
                self.election.early.take().filter(|(at, ..)| now < *at + FIRST_RETRY)
        {
            self.on_request_vote(now, from, true, term, last);
        }
        let has_waited = self.local.is_due(now, self.backoff.until());
        if self.part.primary().is_some() || self.trusted(now).is_some() || !has_waited || !self.may_campaign()
        {
            return self.election.start_over(None);
        }
        let next_try = self.election.next_try.unwrap_or_else(|| now + RANK_GAP * self.own_rank());
        self.election.next_try = Some(next_try);
        if !self.local.is_vote_saved() || !self.local.is_due(now, next_try) {
            return;
        }
        if !self.is_candidate(now) {
            self.local.consensus.campaign(true);
        }
        self.request_votes();
        let next_try = now + self.election.pause();
        (self.election.next_try, self.election.tries) = (Some(next_try), self.election.tries + 1);
        self.local.wake_at(next_try);
    }

    fn may_campaign(&self) -> bool {
        self.local.could_lead()
            && !self.local.lacks_files
            && !self.local.cannot_launch
            && self.local.is_voter()
            && !self.local.forked
            && self.part.rally().is_none()
    }

    fn is_candidate(&self, now: Moment) -> bool {
        self.local.consensus.role() == RaftRole::Candidate && now < self.election.candidacy_ends
    }

    pub(crate) fn is_about_to_lead(&self, now: Moment) -> bool {
        self.is_candidate(now) || self.part.primary().is_some_and(|primary| !primary.is_caretaker())
    }

    /// How many voters should try before this one. The preferred primary goes first, the last one last.
    fn rank(&self, member: Member) -> u32 {
        let deposed = self.part.following().map(|following| following.leader.node);
        let order = |member: &Member| {
            let lost = Some(member.node) == deposed || self.local.suspects(member.node);
            (lost, Some(member.node) != self.local.preferred_primary(), member.id)
        };
        self.local.membership().members().filter(|other| order(other) < order(&member)).count() as u32
    }

    /// The others don't know that it is reluctant, so it stands after the last of them would have.
    fn own_rank(&self) -> u32 {
        let behind = if self.local.reluctant { self.local.membership().members().count() as u32 } else { 0 };
        self.rank(self.local.me()) + behind
    }

    fn request_votes(&mut self) {
        let local = &mut self.local;
        let pre_vote = local.consensus.role() == RaftRole::PreCandidate;
        let (term, mut last) = (Term(local.term().0 + u64::from(pre_vote)), local.log().last());
        if sabotage::is(Bug::PromoteStale) {
            last = Position { term, index: last.index + 1 };
        }
        let others: Vec<_> =
            local.membership().members().filter(|member| member.id != local.config.id).copied().collect();
        // If the others can do without it, a disk that hangs must not spend their votes.
        let can_spare_it = local.membership().is_quorum(|it| others.contains(it) && !local.suspects(it.node));
        let send = if can_spare_it { Local::send } else { Local::canvass };
        others.into_iter().for_each(|voter| send(local, voter, Body::RequestVote { pre_vote, term, last }));
    }

    pub(crate) fn on_request_vote(
        &mut self,
        now: Moment,
        from: Member,
        pre_vote: bool,
        term: Term,
        last: Position,
    ) {
        if pre_vote && !self.shares_doubts(now, from, term) {
            self.election.early = self.trusted(now).map(|_| (now, from, term, last));
            return;
        }
        // If their requests have crossed, only the order that both know may decide, or each stands aside for the other.
        let has_asked = self.local.consensus.role() == RaftRole::PreCandidate;
        let my_rank = if has_asked { self.rank(self.local.me()) } else { self.own_rank() };
        let last = if pre_vote && self.is_outrun(now, last) { last.max(self.last()) } else { last };
        let (answer_term, granted) = self.local.consensus.consider(from.id, pre_vote, term, last);
        self.shed_old_roles();
        let leases = self.local.backed.leases(now);
        self.local.send(from, Body::Vote { pre_vote, term: answer_term, granted, leases });

        let own_last = self.local.log().last();
        if granted && !pre_vote {
            if self.part.following().is_none_or(|following| !following.confirmed) {
                self.part = Part::Following(Following::awaiting(
                    from,
                    term,
                    now + self.election.candidacy(now, term),
                ));
            }
        } else if !pre_vote && last < own_last {
            // Even if it stood aside for this candidate: a primary that is only slow has sent more since then.
            self.election.next_try = Some(now);
        } else if !self.election.has_deferred && self.part.primary().is_none() {
            // This answer may complete its majority. After one term in vain, the order is not worth another split vote.
            let was_first = !has_asked && self.election.unfinished.is_some();
            if granted && (last > own_last || was_first || self.rank(from) < my_rank) {
                self.local.consensus.step_down(self.local.term());
                // Its answer, or another voter's, may have to wait for a slow disk.
                let deference = DEFERENCE.max(self.election.patience());
                (self.election.next_try, self.election.has_deferred) = (Some(now + deference), true);
            } else if last < own_last {
                self.election.next_try = Some(now);
            }
        }
    }

    /// A suspected primary that goes on feeding its backups makes each one's word of its log stale before it arrives.
    /// A new term stops that, and the real votes are then given by the logs as they are.
    fn is_outrun(&self, now: Moment, last: Position) -> bool {
        let still_feeds =
            |it: &Following| it.confirmed && it.term == last.term && now < it.last_heard + FIRST_RETRY;
        self.election.tries > 2 && self.part.following().is_some_and(still_feeds)
    }

    /// Whether this replica, too, sees no primary and no election under way.
    fn shares_doubts(&mut self, now: Moment, doubter: Member, term: Term) -> bool {
        if let Some(primary) = self.part.primary_mut() {
            primary.meet(now, &self.local, doubter);
            return false;
        }
        if let Some(following) = self.part.following_mut() {
            if following.leader.node == doubter.node && term > following.term {
                following.gone.report(now);
            }
            following.doubt(now);
        }
        self.trusted(now).is_none() && !self.is_candidate(now) && self.part.rally().is_none()
    }

    pub(crate) fn on_vote(
        &mut self,
        now: Moment,
        from: Member,
        pre_vote: bool,
        term: Term,
        granted: bool,
        leases: Leases,
    ) {
        let before = self.local.consensus.role();
        // Trust may have returned, or a copy begun, since the votes were asked for.
        let stale_pre_vote = pre_vote && (term.0 != self.local.term().0 + 1 || self.trusted(now).is_some());
        if granted && (stale_pre_vote || !self.may_campaign()) {
            return;
        }
        if granted && !pre_vote {
            self.local.backed.note(now, &leases);
        }
        if !pre_vote && term == self.local.term() && !self.election.answered.contains(&from) {
            self.election.answered.push(from);
            self.election.refused.extend((!granted).then_some(from));
        }
        self.local.consensus.count(from.id, pre_vote, term, granted);
        self.shed_old_roles();
        match (before, self.local.consensus.role()) {
            (RaftRole::PreCandidate, RaftRole::Candidate) => self.stand(now),
            (RaftRole::Candidate, RaftRole::Leader) => {
                let handed_over = self.election.handed_over.take().filter(|(good_for, _)| *good_for == term);
                self.lead(now, &self.local.membership().clone(), handed_over.map(|(_, leases)| leases));
            }
            (RaftRole::Candidate, RaftRole::Candidate)
                if !granted && !pre_vote && term == self.local.term() && self.is_split(now) =>
            {
                // The vote is split. Both start afresh, at different times.
                self.election.candidacy_ends = now;
                self.election.next_try = Some(now + self.election.pause());
            }
            _ => {}
        }
    }

    /// Whether one more refusal would sink this candidacy.
    fn is_split(&self, now: Moment) -> bool {
        let is_replaced = |it: &Member| self.word_of(now, it.node).is_some_and(|(id, _)| id != it.id);
        let is_lost = |it: &&Member| {
            self.election.refused.contains(it) || self.local.suspects(it.node) || is_replaced(it)
        };
        self.local.membership().sets().any(|set| set.iter().filter(is_lost).count() >= set.len() / 2)
            && !self.awaits_slow_voter(now)
    }

    /// After terms in vain, one refusal does not end a candidacy while a third voter is saving its answer.
    fn awaits_slow_voter(&self, now: Moment) -> bool {
        let is_heard = |voter: &Member| self.word_of(now, voter.node).is_some_and(|(id, _)| id == voter.id);
        let mut thirds = self
            .local
            .membership()
            .members()
            .filter(|it| **it != self.local.me() && !self.election.answered.contains(it));
        self.election.slowness().is_some() && thirds.any(is_heard)
    }

    /// Raft has begun a term with this replica's vote for itself.
    fn stand(&mut self, now: Moment) {
        self.election.answered.clear();
        self.election.refused.clear();
        self.part = Part::Seeking;
        self.election.candidacy_ends = now + self.election.candidacy(now, self.local.term());
        self.election.start_over(Some(now + 2 * FIRST_RETRY));
        self.request_votes();
    }

    /// The primary steps down for good before its successor hears of it, so the leases that it lists are all.
    pub(crate) fn hand_over(&mut self, now: Moment, successor: Member) {
        let Some(primary) = self.part.primary() else { return };
        let term = self.local.term();
        // Nobody serves meanwhile, and balance is not worth that.
        let must_go = primary.must_leave(now, &self.local) || !self.local.wants(self.local.config.node);
        let handover = Handover { term, leases: primary.leases(now), desired: self.local.desired.clone() };
        self.local.send(successor, Body::Handover(Box::new(handover)));
        for (gateway, message) in self.part.primary_mut().into_iter().flat_map(|it| it.uncut.take(now)) {
            self.local.send(successor, Body::FromGateway { gateway, message });
        }
        self.local.consensus.step_down(term);
        self.shed_old_roles();
        let earlier = if must_go { self.election.handovers } else { 0 };
        self.election.note_handover(now);
        let succession = SUCCESSION * (1 << earlier);
        self.election.handovers = MOST_DOUBLINGS.min(earlier + u32::from(must_go));
        self.part = Part::Following(Following::awaiting(successor, term, now + succession));
    }

    /// Its log and its vote are as good as before, so it goes on as a backup.
    pub(crate) fn abdicate(&mut self, now: Moment) {
        if self.part.primary().is_some() {
            self.backoff.note_failure(now);
            self.step_aside();
        }
    }

    /// For a former primary whose last epochs no disk can take. It drops those that no quorum was known to have, as a
    /// restart would from a log that had yet to get them, and keeps its vote. Returns the index that the log ends with.
    ///
    /// No later term has begun here, so nobody else has counted on them. It waits for a quorum to be heard, since the
    /// disk keeps them until the next term's first entry replaces them.
    pub fn take_back_uncommitted(&mut self, now: Moment) -> Option<u64> {
        let (term, last) = (self.local.term(), self.last());
        let index = self.local.reached.max(self.local.consensus.committed());
        let is_heard = |voter: &Member| self.state_of(now, voter.node).is_some_and(|(id, _)| id == voter.id);
        let is_free =
            self.part.primary().is_none() && self.part.following().is_none() && self.local.is_whole();
        let is_own = self.local.authored == Some(term) && self.local.log().term(index) == Some(term);
        if !(is_free && is_own && index < last.index && self.local.membership().is_quorum(is_heard)) {
            return None;
        }
        self.local.consensus.take_back_after(index);
        self.local.disk.note_dropped_after(Position { term, index });
        self.stirred = true;
        Some(index)
    }

    pub(crate) fn on_program_failed(&mut self, now: Moment) {
        let Some(primary) = self.part.primary_mut() else { return };
        self.backoff.note_failure(now);
        if self.backoff.is_persistent() && primary.could_be_caretaker(&self.local) {
            primary.become_caretaker(&mut self.local, self.backoff.until());
        } else {
            self.step_aside();
        }
    }

    pub(crate) fn step_aside(&mut self) {
        self.local.consensus.step_down(self.local.term());
        self.shed_old_roles();
        self.peers().into_iter().for_each(|node| self.local.greet(node, true));
    }

    pub(crate) fn on_handover(&mut self, now: Moment, from: Member, handover: Handover) {
        if let Some(desired) = handover.desired {
            self.local.learn_desired(desired);
        }
        let from_leader = |following: &Following| following.leader == from && following.term == handover.term;
        if self.part.following().is_some_and(from_leader) && self.may_campaign() {
            self.commit_heard();
            self.local.consensus.campaign(false);
            self.election.note_handover(now);
            let mut fence = Fence::default();
            fence.note(now, &handover.leases);
            self.election.handed_over = Some((self.local.term(), fence));
            self.stand(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use wire::{Durability, ServiceId};

    use super::*;
    use crate::message::Hello;
    use crate::{Config, Desired, Input, Limits, Saved, Secret};

    const NOW: Moment = Moment(0);

    fn member(index: u64) -> Member {
        Member { node: format!("n{index}").parse().unwrap(), id: ReplicaId::new(index) }
    }

    fn hear(replica: &mut Replica, from: Member) {
        let (peer_state, evidence) = (replica.local.peer_state(), replica.local.evidence.clone());
        replica.on_hello(NOW, from, Hello { peer_state, desired: None, evidence, wants_answer: false });
    }

    /// The first of five voters. It has just heard from each, and these have refused it their votes.
    fn refused_by(others: &[u64]) -> Replica {
        let (Member { node, id }, service, secret) = (member(0), ServiceId(1), Secret([0; 32]));
        let config =
            Config { service, node, id, secret, durability: Durability::Disk, limits: Limits::default() };
        let mut replica = Replica::new(NOW, config, Saved::default()).unwrap();
        let members = (0..5).map(|it| member(it).node).collect();
        replica.handle(NOW, Input::Desired(Desired { generation: 1, members, preferred_primary: None }));
        replica.create(NOW).unwrap();
        (1..5).for_each(|it| hear(&mut replica, member(it)));
        while replica.poll(NOW).is_some() {}
        replica.election.refused = others.iter().copied().map(member).collect();
        replica.election.answered = replica.election.refused.clone();
        replica
    }

    #[test]
    fn a_voter_that_was_replaced_counts_as_lost_when_a_vote_is_split() {
        let mut replica = refused_by(&[1]);
        assert!(!replica.is_split(NOW));
        hear(&mut replica, Member { id: ReplicaId::new(9), ..member(2) });
        assert!(replica.is_split(NOW));
    }

    #[test]
    fn after_terms_in_vain_a_split_vote_waits_only_for_voters_that_have_yet_to_answer() {
        let mut replica = refused_by(&[1, 2]);
        (1..=3).for_each(|term| _ = replica.election.candidacy(NOW, Term(term)));
        assert!(!replica.is_split(NOW));
        replica.election.answered.extend([member(3), member(4)]);
        assert!(replica.is_split(NOW));
    }

    #[test]
    fn votes_that_split_quickly_are_not_taken_for_slow_disks() {
        let [quick, slow] = [50, 4000].map(|millis| {
            let mut election = Election::new(ReplicaId::new(1));
            for term in 1..=3 {
                election.candidacy(Moment::default() + Duration::from_millis(term * millis), Term(term));
            }
            election.patience()
        });
        assert!(quick < DEFERENCE && slow > Duration::from_secs(4));
    }
}
