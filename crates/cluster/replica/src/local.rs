//! What a replica has in every role: its log, its disk, what it has been told, and its way out.

use std::collections::VecDeque;
use std::time::Duration;

use detector::settings::replica::OVERDUE;
use sabotage::Bug;
use state::Moment;
use wire::witness::Record;
use wire::{Durability, GatewayId, NodeId, Term};

use crate::consensus::{Consensus, RaftRole};
use crate::copy::Copying;
use crate::disk::{Disk, HardState};
use crate::entry::{Kind, Summary};
use crate::evidence::Evidence;
use crate::fence::Fence;
use crate::loading::Load;
use crate::log::Log;
use crate::membership::{Member, Membership, StoreIdentity};
use crate::message::{Body, Hello, ImageState, PeerState};
use crate::{
    APPLIED_AT_ONCE, Action, Config, Desired, Entry, Malformed, Marker, Message, Position, ReplicaId, Saved,
    Secret, SyncId,
};

/// Messages that wait for the disk. Their senders repeat them, so the oldest can go.
const MAX_WAITING: usize = 32;

/// A machine whose pulses have stopped.
#[derive(Clone, Copy)]
pub(crate) struct Late {
    pub node: NodeId,
    pub by: Duration,
    /// Whether its replica has been silent for as long.
    pub counts: bool,
}

pub(crate) struct Local {
    pub config: Config,
    pub consensus: Consensus,
    pub disk: Disk,
    /// What the image's settled state stands for.
    pub settled: Summary,
    pub load: Load,
    pub copying: Option<Copying>,
    /// An import left the image in a state that the log can't vouch for.
    pub spoiled: bool,
    /// It has committed what its primary's log lacks, and keeps that until an operator gives it up.
    pub forked: bool,
    pub store: StoreIdentity,
    pub evidence: Evidence,
    /// Whether it has the id of the process before it.
    pub is_resumed: bool,
    /// The last term that this replica led.
    pub authored: Option<Term>,
    /// The entry before that term's first.
    pub follows: Position,
    /// How far a quorum has stored that term. It is committed once it has the witness that it needs.
    pub reached: u64,
    /// Whether its predecessor chose to give it that term.
    pub handed_over: bool,
    /// See [`PeerState::electable`].
    pub electable: bool,
    /// See [`PeerState::cannot_save`].
    pub cannot_save: bool,
    /// Every lease that this replica has helped to grant.
    pub backed: Fence,
    /// When a primary last told of any that ran.
    pub leases_heard_at: Option<Moment>,

    pub desired: Option<Desired>,
    pub suspended: bool,
    pub resigning: bool,
    pub reluctant: bool,
    /// Its machine stops at any moment, so it must not lead again.
    pub is_leaving: bool,
    pub end_of_own_term: Option<Position>,
    pub hampered: bool,
    /// The placement's generation when it last ceased to be the primary, and when that was.
    pub demoted: Option<(u64, Moment)>,
    pub disk_hangs_since: Option<Moment>,
    pub backlogged: bool,
    pub lacks_files: bool,
    pub cannot_launch: bool,
    pub busy: Vec<NodeId>,
    pub suspected: Vec<NodeId>,
    /// Those of them whose machines are heard.
    pub stuck: Vec<NodeId>,
    /// The node of the primary that this replica follows or last followed, if it is late.
    pub late: Option<Late>,
    pub gateways: Vec<GatewayId>,
    /// Those of them that the group enrols though it doesn't use them.
    pub spare_witnesses: Vec<GatewayId>,
    pub forgotten_gateways: Vec<GatewayId>,
    /// Starts at random, so that no answer to an earlier process passes for one to this.
    pub last_question: u64,

    pub actions: VecDeque<Action>,
    waiting_for_disk: VecDeque<Action>,
    pub deadline: Option<Moment>,
}

impl Local {
    pub fn new(mut config: Config, mut saved: Saved) -> Result<Self, Malformed> {
        let (hard_state, evidence) = HardState::read(&mut saved, config.node)?;
        let settled = Summary::read(&saved.mark)?;
        Entry::check_all(settled.position, &saved.entries)?;
        let committed = saved.entries.iter().map(Entry::committed_before).max().unwrap_or(0);
        let mut log = Log::after(&settled);
        saved.entries.into_iter().for_each(|entry| log.push(entry));
        let last = log.last();
        // With durability `memory`, acknowledgements never waited for the disk.
        let found = saved.marker.filter(|_| config.durability == Durability::Disk);
        let marker = found.filter(|it| it.vouches_for(hard_state.store, last));
        // A disk that its marker disproves is no longer the one that took the seats.
        let kept = if found == marker { hard_state.store } else { StoreIdentity::default() };
        let store = StoreIdentity { name: kept.name.or(config.id.store()), ..kept };
        let fresh_id = store.name.map_or(config.id, |name| config.id.on(name));
        config.id = marker.map_or(fresh_id, |marker| marker.id);
        let votes = [
            Some((hard_state.term, hard_state.vote)),
            marker.map(|it| (it.term, it.vote)),
            Some((last.term, None)),
        ];
        // Of two votes in one term, the marker's is the one that others may have heard.
        let latest = votes.into_iter().flatten().max_by_key(|(term, vote)| (*term, vote.is_some()));
        let (term, vote) = latest.unwrap_or_default();
        let mut consensus = Consensus::new(config.id, log, term, vote);
        consensus.commit_to(committed);
        let own =
            Marker { id: config.id, term, vote, stored: marker.map(|it| it.stored).unwrap_or_default() };
        let disk =
            Disk::new(&config, (hard_state, &evidence), last.index, own, found.is_none() && last.index == 0);
        Ok(Self {
            // No earlier id may come back once this replica has spoken.
            actions: [Action::SetMarker(disk.marker())].into(),
            disk,
            is_resumed: marker.is_some(),
            last_question: fresh_id.number(),
            config,
            consensus,
            settled,
            load: Load::Done,
            copying: None,
            spoiled: false,
            forked: false,
            store,
            evidence,
            authored: None,
            follows: Position::default(),
            reached: 0,
            handed_over: false,
            electable: false,
            cannot_save: false,
            backed: Fence::default(),
            leases_heard_at: None,
            desired: None,
            suspended: false,
            resigning: false,
            reluctant: false,
            is_leaving: false,
            end_of_own_term: hard_state.end_of_own_term,
            hampered: false,
            demoted: None,
            disk_hangs_since: None,
            backlogged: false,
            lacks_files: false,
            cannot_launch: false,
            busy: Vec::new(),
            suspected: Vec::new(),
            stuck: Vec::new(),
            late: None,
            gateways: Vec::new(),
            spare_witnesses: Vec::new(),
            forgotten_gateways: Vec::new(),
            waiting_for_disk: VecDeque::new(),
            deadline: None,
        })
    }

    pub fn me(&self) -> Member {
        Member { node: self.config.node, id: self.config.id }
    }

    pub fn log(&self) -> &Log {
        self.consensus.log()
    }

    pub fn membership(&self) -> &Membership {
        self.log().membership()
    }

    pub fn term(&self) -> Term {
        self.consensus.term()
    }

    pub fn is_voter(&self) -> bool {
        self.membership().has(self.config.id)
    }

    pub fn has_resigned_as_primary(&self) -> bool {
        self.resigning && self.authored.is_some()
    }

    pub fn suspect(&mut self, node: NodeId) {
        if !self.suspected.contains(&node) {
            self.suspected.push(node);
        }
    }

    pub fn suspects(&self, node: NodeId) -> bool {
        self.suspected.contains(&node) || self.late.is_some_and(|it| it.node == node && it.counts)
    }

    /// The desired placement, unless the membership was made for a later one.
    pub fn placement(&self) -> Option<&Desired> {
        self.desired.as_ref().filter(|desired| desired.generation >= self.membership().generation)
    }

    pub fn wants(&self, node: NodeId) -> bool {
        self.placement()
            .map_or_else(|| self.membership().has_node(node), |desired| desired.members.contains(&node))
    }

    pub fn preferred_primary(&self) -> Option<NodeId> {
        self.placement()?.preferred_primary
    }

    /// Whether a placement under which it has just lost the role would have that handed back. Whatever made it flee or
    /// had it deposed would do so again. Control soon takes such a wish back, unless it is busy or has no etcd.
    pub fn is_recalled(&self, now: Moment) -> bool {
        const SHUNNED_FOR: Duration = Duration::from_secs(10);
        let is_unchanged = |generation| self.placement().is_some_and(|it| it.generation == generation);
        self.demoted.is_some_and(|(generation, at)| is_unchanged(generation) && now < at + SHUNNED_FOR)
            && self.preferred_primary() == Some(self.config.node)
    }

    /// Whether this placement is news.
    pub fn learn_desired(&mut self, desired: Desired) -> bool {
        let is_news = self.desired.as_ref().is_none_or(|known| desired.generation > known.generation);
        if is_news {
            self.desired = Some(desired);
        }
        is_news
    }

    /// The other nodes that have a replica, or should.
    pub fn other_nodes(&self) -> Vec<NodeId> {
        let mut nodes = self.membership().nodes();
        nodes.extend(self.desired.iter().flat_map(|desired| &desired.members));
        nodes.retain(|node| *node != self.config.node);
        nodes.sort();
        nodes.dedup();
        nodes
    }

    pub fn image_state(&self) -> ImageState {
        match self.copying {
            Some(_) => ImageState::Copying,
            None if self.spoiled => ImageState::Spoiled,
            None => ImageState::Whole,
        }
    }

    /// Whether the image is exactly what `settled` says.
    pub fn is_whole(&self) -> bool {
        self.copying.is_none() && !self.spoiled && !self.lacks_image()
    }

    /// A log that lacks a commit may have an overtaken membership, whose voters would elect it.
    pub fn could_lead(&self) -> bool {
        self.is_whole()
            && !self.is_leaving
            && (self.evidence.latest_commit().term <= self.log().last().term
                || sabotage::is(Bug::PromoteStale))
    }

    pub fn take_evidence(&mut self, evidence: Evidence) {
        self.evidence.merge(evidence);
        self.store.has_gone_back |= self.evidence.shows_rolled_back(self.me(), self.log().last());
    }

    /// A quorum has seated this replica, so it has all that any primary has committed.
    pub fn review_store(&mut self) {
        if self.store.has_gone_back && self.log().membership_index() <= self.consensus.committed() {
            self.store.has_gone_back = !self.is_voter();
        }
    }

    pub fn peer_state(&self) -> PeerState {
        let last = self.log().last();
        PeerState {
            term: self.term(),
            last,
            committed: self.consensus.committed_position(),
            reported: self.log().reported(),
            store: self.store,
            whole: self.is_whole(),
            author: self.authored == Some(last.term) || self.end_of_own_term == Some(last),
            electable: self.electable,
            cannot_save: self.cannot_save,
            leads: self.consensus.role() == RaftRole::Leader,
        }
    }

    /// Who knows that a later term than this replica's has committed something.
    pub fn overtaken(&self) -> Option<String> {
        self.evidence.knows_better(Position { term: self.term(), index: u64::MAX })
    }

    pub fn hear_of_commit(&mut self, position: Position, witness: &str) {
        if position > self.log().last() {
            self.evidence.note_committed(position, witness);
        }
    }

    /// One that is not committed may yet be replaced.
    pub fn sure_secret(&self) -> Option<Secret> {
        self.consensus.possible_memberships().next()?.secret
    }

    /// Returns whether it is believed.
    pub fn hear_record(&mut self, gateway: GatewayId, record: Record) -> bool {
        let (service, last) = (self.config.service, self.log().last());
        let is_left_out = self.membership().gaps.iter().any(|gap| gap.contains(record.committed));
        if self.sure_secret().is_some_and(|secret| !secret.bears_out(service, &record, last, is_left_out)) {
            return false;
        }
        self.hear_of_commit(record.committed, gateway.as_str());
        if is_left_out || record.contradiction.is_some() {
            self.evidence.note_fork(gateway.as_str());
        }
        true
    }

    pub fn propose(&mut self, kind: Kind, content: Vec<u8>) -> u64 {
        let entry = self.consensus.propose(kind, content);
        self.disk.note_entry(entry);
        entry.index
    }

    /// Whether committed entries have yet to reach the image.
    pub fn has_unsettled(&self) -> bool {
        self.is_whole() && self.settled.position.index < self.consensus.committed()
    }

    /// Whether the log holds all that it may of entries which the image can't take.
    pub fn is_overfull(&self) -> bool {
        let (settled, last) = (self.settled.position.index, self.log().last().index);
        self.backlogged && self.log().bytes_between(settled, last) >= self.config.limits.log
            || self.has_outrun_load()
    }

    /// Brings the image a step closer to what is committed. A running primary's image has those epochs already.
    pub fn settle(&mut self, running: bool) {
        let (first, committed) = (self.settled.position.index + 1, self.consensus.committed());
        if !self.has_unsettled() || (self.backlogged && !running) {
            return;
        }
        let mut applied = 0;
        for index in first..=committed {
            let entry = self.consensus.log().get(index).expect("entries are kept until they are settled");
            self.settled.include(entry);
            if !running && let Some(epoch) = entry.epoch() {
                self.actions.push_back(Action::Apply { index, epoch });
                applied += 1;
                if applied == APPLIED_AT_ONCE {
                    break;
                }
            }
        }
        if running {
            self.actions.push_back(Action::Settle(committed));
        }
    }

    /// How far the log may be dropped for the sake of someone who has it up to `has`, and is owed `bytes`.
    pub fn floor_for(&self, has: u64, bytes: u64) -> u64 {
        has.max(self.log().base_keeping(bytes, self.consensus.committed()))
    }

    pub fn compact(&mut self, floor: u64) {
        let for_disk = self.floor_for(self.disk.written().unwrap_or(u64::MAX), self.config.limits.log);
        self.consensus.compact(floor.min(for_disk).min(self.settled.position.index));
    }

    /// Returns whether that is news.
    pub fn judge_disk(&mut self, now: Moment) -> bool {
        let is_stuck = self.disk.is_stuck(now, OVERDUE) || self.disk.has_only_failed();
        std::mem::replace(&mut self.cannot_save, is_stuck) != is_stuck
    }

    pub fn write_to_disk(&mut self, now: Moment) {
        let meta = (self.hard_state(), &self.evidence);
        let image = Some(&self.settled).filter(|_| self.is_whole());
        self.disk.write(now, meta, self.consensus.log(), image, &mut self.actions);
        if let Some(since) = self.disk.waits_since() {
            self.is_due(now, since + OVERDUE);
        }
        if self.is_vote_saved() {
            for mut action in self.waiting_for_disk.drain(..) {
                // The receiver counts them from the message's arrival, and they have run on while it waited.
                if let Action::Send { message, .. } = &mut action
                    && let Body::Vote { leases, .. } | Body::Rallied { leases, .. } = &mut message.body
                {
                    *leases = self.backed.leases(now);
                }
                self.actions.push_back(action);
            }
        }
    }

    /// The marker goes ahead of every message that rests on this sync.
    pub fn note_synced(&mut self, now: Moment, id: SyncId) {
        self.disk.note_synced(now, id);
        self.actions.extend(self.disk.marker().map(|marker| Action::SetMarker(Some(marker))));
    }

    /// Nothing that rests on this replica's term, its vote or its store's name leaves before this holds.
    pub fn is_vote_saved(&self) -> bool {
        self.disk.holds(self.hard_state())
    }

    fn hard_state(&self) -> HardState {
        HardState {
            term: self.term(),
            vote: self.consensus.vote(),
            store: self.store,
            end_of_own_term: self.end_of_own_term,
        }
    }

    pub fn send(&mut self, to: Member, body: Body) {
        let action = self.addressed(to.node, Some(to.id), body);
        if self.is_vote_saved() {
            return self.actions.push_back(action);
        }
        if self.waiting_for_disk.len() == MAX_WAITING {
            self.waiting_for_disk.pop_front();
        }
        self.waiting_for_disk.push_back(action);
    }

    /// Asks for a vote while this replica's own is being saved, so that the two syncs overlap. Nothing of the term
    /// leaves before that is done, and the marker keeps this voter from standing in it again with a shorter log.
    pub fn canvass(&mut self, voter: Member, request: Body) {
        if !self.is_vote_saved() {
            self.disk.mark_ahead(self.hard_state());
            self.actions.push_back(Action::SetMarker(self.disk.marker()));
        }
        self.actions.push_back(self.addressed(voter.node, Some(voter.id), request));
    }

    /// For whichever replica runs there. Such messages promise nothing, so they don't wait for the disk.
    pub fn send_to_node(&mut self, node: NodeId, body: Body) {
        self.actions.push_back(self.addressed(node, None, body));
    }

    pub fn greet(&mut self, node: NodeId, wants_answer: bool) {
        let (desired, evidence) = (self.desired.clone(), self.evidence.clone());
        let hello = Hello { peer_state: self.peer_state(), desired, evidence, wants_answer };
        self.send_to_node(node, Body::Hello(Box::new(hello)));
    }

    fn addressed(&self, node: NodeId, to: Option<ReplicaId>, body: Body) -> Action {
        let committed = self.consensus.committed_position().max(self.evidence.latest_commit());
        Action::Send { to: node, message: Message { from: self.config.id, to, committed, body } }
    }

    /// Whether `moment` has come. If not, the replica wakes for it.
    pub fn is_due(&mut self, now: Moment, moment: Moment) -> bool {
        if now < moment {
            self.wake_at(moment);
        }
        now >= moment
    }

    pub fn wake_at(&mut self, moment: Moment) {
        self.deadline = Some(self.deadline.map_or(moment, |deadline| deadline.min(moment)));
    }
}
