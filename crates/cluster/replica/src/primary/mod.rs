//! Leading a term: proposing epochs, committing what a quorum has stored, and releasing its output.

mod caretaker;
mod catch_up;
mod feed;
mod hedge;
mod keeping_up;
mod reconfiguration;
mod roll_call;
mod witness;

use std::time::Duration;

use budget::settings::copies::LONGEST_SPACING;
use detector::settings::replica::OVERDUE;
use sabotage::Bug;
use state::Moment;
use wire::traffic::{Inbound, InboundBody};
use wire::{Durability, GatewayId, NodeId};

use self::feed::Feed;
use self::hedge::Hedge;
use self::keeping_up::KeepingUp;
use self::reconfiguration::Succession;
use self::roll_call::RollCall;
pub use self::roll_call::Turnout;
pub(crate) use self::roll_call::spare_witnesses;
pub(crate) use self::witness::is_enrolled;
use self::witness::{Witnesses, fit_to_record, is_forgotten};
use crate::datagrams::Datagrams;
use crate::entry::{Kind, LastEpoch};
use crate::fence::Fence;
use crate::local::Local;
use crate::membership::Member;
use crate::message::{Ack, Body, LeaderState, Leases};
use crate::output::{self, Output};
use crate::{Action, Epoch, Holding, MemberStatus, Position, ReplicaId, Start};

/// A new primary sends this much of its log unasked. Learning that a backup lacks it would take a round trip.
const LIKELY_LAG: u64 = 2 << 20;
/// How often entries are sent with word of how far each disk has come.
const EVIDENCE_INTERVAL: Duration = Duration::from_millis(100);
/// A term's first epoch waits a fraction of a sync for the gateways' replay, which would else wait a whole one behind it.
const LONGEST_GATHERING: Duration = Duration::from_millis(50);

pub(crate) struct Primary {
    /// The term's first entry. Once it is committed, so is everything that earlier primaries released.
    opening: u64,
    running: bool,
    /// The index of its last epoch, or else of that entry.
    last_epoch: u64,
    /// Whether any of those has had packets.
    has_clients: bool,
    /// Set once it leads on without a program.
    caretaker_until: Option<Moment>,
    isolated: bool,
    /// Whether this replica's own disk helps a quorum.
    has_disk: bool,
    keeping_up: KeepingUp,
    /// How long that disk may take over the term's first entry.
    opening_takes: Duration,
    feeds: Vec<Feed>,
    output: Output,
    succession: Succession,
    /// Those that no epoch has yet.
    pub uncut: Datagrams,
    hedge: Hedge,
    witnesses: Witnesses,
    roll_call: RollCall,
    next_evidence: Moment,
}

impl Primary {
    pub fn new(now: Moment, local: &Local, leases: Fence, slowness: u32) -> Self {
        let opening = local.log().last().index;
        let mut primary = Self {
            opening,
            running: false,
            last_epoch: opening,
            has_clients: false,
            caretaker_until: None,
            isolated: false,
            has_disk: true,
            keeping_up: KeepingUp::new(true),
            opening_takes: OVERDUE * slowness,
            feeds: Vec::new(),
            output: Output::new(now, leases),
            succession: Succession::default(),
            uncut: Datagrams::default(),
            hedge: Hedge::new(opening),
            witnesses: Witnesses::default(),
            roll_call: RollCall::default(),
            next_evidence: now,
        };
        primary.witnesses.require_for(local, opening);
        primary.enlist(local, local.log().base_keeping(LIKELY_LAG, opening - 1).min(opening - 1) + 1);
        primary
    }

    pub fn is_running(&self) -> bool {
        self.running
    }

    fn has_epochs(&self) -> bool {
        self.last_epoch > self.opening
    }

    /// Whether it has committed in its term, and its image has all that came before.
    pub fn is_established(&self, local: &Local) -> bool {
        self.running || local.settled.position.index >= self.opening
    }

    /// Its own node may have lost word of a suspension with its disk, so the backups have a say too.
    fn is_suspended(&self, local: &Local) -> bool {
        let is_live = |voter: &Member| self.of(local, voter.id, true, |feed| feed.suspended == Some(false));
        local.suspended
            || self.feeds.iter().any(|feed| feed.suspended == Some(true))
                && !local.membership().is_quorum(is_live)
    }

    pub fn is_isolated(&self) -> bool {
        self.isolated
    }

    pub fn awaits_witness(&self) -> bool {
        self.witnesses.is_asking()
    }

    /// Any one of these would end its wait for a witness.
    pub fn awaited_witnesses(&self, local: &Local) -> Vec<GatewayId> {
        fit_to_record(local, |id| self.stored_by(local, id) >= local.reached)
    }

    pub fn review_gateways(&mut self) {
        self.roll_call = RollCall::default();
    }

    pub fn takes_epochs(&self, local: &Local) -> bool {
        let uncommitted = local.log().bytes_between(local.consensus.committed(), local.log().last().index);
        self.running
            && !self.is_suspended(local)
            && !self.succession.is_under_way()
            && uncommitted + self.output.held_bytes() < local.config.limits.uncommitted
    }

    /// The only backup can't fall behind, since every commit waits for it.
    pub fn epoch_spacing(&self, local: &Local) -> Duration {
        if !self.has_epochs() {
            return (local.disk.last_sync_took / 8).min(LONGEST_GATHERING);
        }
        // As while a new server fills its heap. Nobody gains if that is over before it has all of its copies.
        if !self.has_clients && self.feeds.iter().any(|feed| feed.is_strained && local.wants(feed.node)) {
            return LONGEST_SPACING;
        }
        let is_alone = |feed: &Feed| reachable(&self.feeds).all(|node| node == feed.node);
        let wanted = |feed: &&Feed| local.wants(feed.node) && !is_alone(feed);
        let spacings = self.feeds.iter().map(|feed| (feed, feed.epoch_spacing(local)));
        let asked = spacings.filter(|(feed, spacing)| !spacing.is_zero() && wanted(feed));
        asked.map(|(_, spacing)| spacing).max().unwrap_or_default()
    }

    /// Whether the next commit takes an acknowledgement that is still to come, whatever this disk does.
    pub fn awaits_backups(&self, local: &Local) -> bool {
        let committed = local.consensus.committed();
        self.running
            && local.log().last().index > committed
            && self.feeds.iter().all(|feed| feed.stored <= committed)
    }

    pub fn propose(&mut self, local: &mut Local, epoch: Epoch) {
        assert!(self.running, "only a promoted replica has epochs");
        self.has_clients |= !epoch.output.is_empty();
        self.uncut.note_cut();
        if self.succession.is_near() {
            self.feeds.iter_mut().for_each(Feed::probe_soon);
        }
        let kind = match epoch {
            // With durability `memory`, only an epoch's author goes on from it.
            Epoch { is_reported: true, .. } if local.config.durability == Durability::Disk => {
                Kind::ReportedEpoch
            }
            Epoch { synced: true, .. } => Kind::SyncedEpoch,
            _ => Kind::Epoch,
        };
        let index = local.propose(kind, epoch.payload);
        self.last_epoch = index;
        if kind == Kind::ReportedEpoch {
            self.witnesses.require_for(local, index);
        }
        self.output.hold(index, epoch.output);
    }

    pub fn require_witness(&mut self, local: &Local) {
        if local.config.durability == Durability::Memory {
            self.witnesses.require_for(local, local.log().last().index);
        }
    }

    pub fn on_ack(&mut self, now: Moment, local: &Local, from: Member, ack: Ack) {
        if ack.received <= local.log().last().index && ack.round <= self.output.round() {
            self.feed_for(local, from).on_ack(now, ack);
        }
    }

    pub fn on_gateway(
        &mut self,
        now: Moment,
        local: &mut Local,
        gateway: GatewayId,
        via: Option<NodeId>,
        message: Inbound,
    ) {
        // A certificate alone must not be enough to stop a service.
        let is_listed = |local: &Local| local.gateways.contains(&gateway);
        if let InboundBody::Witness { record, .. } = &message.body {
            if is_listed(local) {
                local.hear_record(gateway, **record);
            }
            let Position { term, index } = record.committed;
            self.roll_call.note_heard(local, gateway, false);
            self.roll_call.note_welcome(local, gateway, message.source.welcomes_calls);
            if term == local.term()
                && self.witnesses.lacks_record(local, index)
                && fit_to_record(local, |id| self.stored_by(local, id) >= index).contains(&gateway)
            {
                self.output.begin_round();
                self.witnesses.note_recorded(index, self.output.round());
                self.feeds.iter_mut().for_each(Feed::probe_soon);
            }
            return;
        }
        // If there is such a term, its record has the proof.
        if message.term > local.term() {
            if is_listed(local) && local.overtaken().is_none() {
                output::ask_to_record(local, &[gateway], via.into_iter());
            }
            return;
        }
        let is_in_use = match &message.body {
            InboundBody::Claim(claimed) => !claimed.is_empty(),
            body => *body == InboundBody::Ask || body.has_packets(),
        };
        self.roll_call.note_heard(local, gateway, is_in_use);
        // Until then the gateway keeps what it sent, and will replay it when it learns of this term.
        if !self.serves(local) || !is_enrolled(local, gateway) && is_forgotten(local, &gateway) {
            return;
        }
        if message.body == InboundBody::Ask {
            self.feeds.iter_mut().for_each(Feed::probe_soon);
        }
        self.uncut.keep(now, gateway, &message);
        self.output.on_gateway(now, local, gateway, via, message);
    }

    pub fn inherit(&mut self, writers: Vec<(std::net::SocketAddrV4, state::Realm)>) {
        self.output.inherit(writers);
    }

    pub fn tell(&mut self, local: &mut Local, gateway: GatewayId, body: wire::traffic::OutboundBody) {
        self.output.tell(local, gateway, body);
    }

    /// A replica has spoken, and may not know of this primary.
    pub fn meet(&mut self, now: Moment, local: &Local, member: Member) {
        self.feed_for(local, member).on_greeting(now);
    }

    pub fn check_on(&mut self, node: NodeId) {
        self.feeds.iter_mut().filter(|feed| feed.node == node).for_each(Feed::check_soon);
    }

    pub fn wait_afresh(&mut self, now: Moment, is_excused: impl Fn(NodeId) -> bool) {
        self.feeds.iter_mut().filter(|feed| is_excused(feed.node)).for_each(|feed| feed.wait_afresh(now));
    }

    pub fn note_gone(&mut self, now: Moment, node: NodeId) {
        self.feeds.iter_mut().filter(|feed| feed.node == node).for_each(|feed| feed.note_gone(now));
    }

    pub fn leases(&self, now: Moment) -> Leases {
        self.output.leases(now)
    }

    pub fn lacks_gateways(&self, now: Moment) -> bool {
        self.output.is_cut_off(now)
    }

    pub fn has_output_on_its_way(&self) -> bool {
        self.output.is_on_its_way()
    }

    pub fn has_passed_fence(&self, now: Moment) -> bool {
        now >= self.output.fence_passes_at()
    }

    pub fn has_given_up(&self, gateway: GatewayId) -> bool {
        self.output.has_given_up(gateway)
    }

    pub fn leases_until(&self) -> Moment {
        self.output.leases_until()
    }

    /// Output that is still held goes with `self`.
    pub fn demote(self, local: &mut Local) {
        self.output.pass_on_leases(&mut local.backed);
        if self.running {
            local.actions.push_back(Action::Demote);
        }
    }

    /// Returns a successor when the time has come to hand over.
    pub fn advance(&mut self, now: Moment, local: &mut Local) -> Option<Member> {
        self.enlist(local, local.log().last().index + 1);
        // It may have been deposed, or its group may have gone on from old disks. Either way nothing more gets out.
        let is_overtaken = local.overtaken().is_some();
        if is_overtaken {
            local.settle(self.running);
        } else {
            self.commit(now, local);
        }
        self.judge(now, local);
        if !is_overtaken && self.is_established(local) {
            self.call_the_roll(now, local);
        }
        let successor = if is_overtaken { None } else { self.reconcile(now, local) };
        if self.serves(local) {
            let confirmed = self.confirmed_round(local, |feed| feed.lease_round);
            let has_majority =
                local.membership().is_quorum(|member| self.of(local, member.id, true, |feed| feed.reachable));
            self.output.advance(now, local, confirmed, has_majority, reachable(&self.feeds));
        }
        let floor = self.floor(local);
        local.compact(floor);
        if local.is_vote_saved() {
            self.feed_all(now, local, floor);
        }
        successor.filter(|_| self.output.held_bytes() == 0)
    }

    pub fn call_gateways(&mut self, local: &mut Local) {
        let called = self.roll_call.canvass(local);
        output::ask_to_record(local, &called, reachable(&self.feeds));
    }

    pub fn turnout(&self) -> Turnout {
        self.roll_call.turnout()
    }

    fn call_the_roll(&mut self, now: Moment, local: &mut Local) {
        self.keeping_up.lasts_until().into_iter().for_each(|end| local.wake_at(end));
        let absent = local.membership().members().filter(|voter| !self.saves(local, voter));
        let is_behind = |voter: &&Member| {
            self.stored_by(local, voter.id) < self.last_epoch
                || !self.of(local, voter.id, true, |it| it.reachable)
        };
        let behind = absent.clone().filter(is_behind).map(|voter| voter.node).collect();
        let absent = absent.map(|voter| voter.node).collect();
        let can_commit = local.membership().is_quorum(|voter| self.is_current(local, voter));
        let called = self.roll_call.advance(now, local, [absent, behind], can_commit);
        for (called, through_backups) in called.iter().zip([false, true]).filter(|it| !it.0.is_empty()) {
            output::ask_to_record(local, called, reachable(&self.feeds).filter(|_| through_backups));
        }
    }

    /// Whether another voter has the whole log, and would stand for election.
    pub fn has_equal(&self, local: &Local) -> bool {
        let is_fit = |feed: &&Feed| feed.is_voter(local) && feed.is_current() && !feed.backs_off;
        self.feeds.iter().filter(is_fit).any(|feed| feed.stored == local.log().last().index)
    }

    pub fn serves(&self, local: &Local) -> bool {
        self.running && !self.is_suspended(local) && local.overtaken().is_none()
    }

    fn confirmed_round(&self, local: &Local, round: fn(&Feed) -> u64) -> u64 {
        local.membership().quorum_reached(|member| self.of(local, member.id, u64::MAX, round))
    }

    fn stored_by(&self, local: &Local, id: ReplicaId) -> u64 {
        self.of(local, id, local.disk.stored(local.log().last().index), |feed| feed.stored)
    }

    fn stored_by_all(&self, local: &Local) -> u64 {
        let voters = local.membership().members().filter(|voter| !voter.id.is_vacant());
        voters.map(|voter| self.stored_by(local, voter.id)).min().unwrap_or(0)
    }

    /// Until then some voter may rally an earlier membership, and need its replicas for that.
    pub fn is_membership_everywhere(&self, local: &Local) -> bool {
        !local.membership().is_joint() && self.stored_by_all(local) >= local.log().membership_index()
    }

    fn commit(&mut self, now: Moment, local: &mut Local) {
        local.reached =
            local.reached.max(local.consensus.reached(|id| self.stored_by(local, id)).unwrap_or(0));
        if self.witnesses.is_needed() {
            let confirmed = self.confirmed_round(local, |feed| feed.round);
            let limit = self.witnesses.limit(self.stored_by_all(local), confirmed);
            let committed = local.reached.min(limit);
            local.consensus.commit_stored(|_| committed);
        } else {
            local.consensus.commit_to(local.reached);
        }
        if let Some((gateways, through_backups)) = self.witnesses.request(now, local) {
            let backups = reachable(&self.feeds).filter(|_| through_backups);
            output::ask_to_record(local, &gateways, backups);
        }
        local.settle(self.running);
        let is_opened = local.consensus.committed() >= self.opening || sabotage::is(Bug::PromoteStale);
        let is_ready = is_opened && !local.has_unsettled() && !self.is_caretaker();
        if !self.running && is_ready && !self.is_suspended(local) {
            self.running = true;
            let start = match local.settled.last_epoch {
                LastEpoch::None => Start::Fresh,
                LastEpoch::Own(_) => Start::Resume,
                LastEpoch::Inherited => Start::Recovered,
            };
            local.actions.push_back(Action::Promote { term: local.term(), start });
        }
    }

    /// Notes how far each voter's disk has the committed log, for the backups to remember.
    fn note_progress(&self, local: &mut Local) {
        let (term, committed) = (local.term(), local.consensus.committed());
        let stored = |voter: &Member| (*voter, self.stored_by(local, voter.id).min(committed));
        for (voter, index) in Vec::from_iter(local.membership().members().map(stored)) {
            if index >= self.opening && local.config.durability == Durability::Disk {
                local.evidence.note_stored(voter, Position { term, index });
            }
        }
    }

    fn judge(&mut self, now: Moment, local: &Local) {
        self.feeds.iter_mut().for_each(|feed| feed.judge(now, local));
        let last = local.log().last().index;
        self.keeping_up.review(now, local.disk.stored(last), last);
        let sync_takes = if self.running { OVERDUE } else { self.opening_takes };
        self.has_disk = local.disk.stored(last) == last || !local.disk.is_stuck(now, sync_takes);
        // A disk that is stuck is waited for, unless a voter's heir is there, which only a rally could then seat.
        let is_heir_of = |feed: &Feed, seat: &Member| feed.node == seat.node && feed.id != Some(seat.id);
        let is_heir = |feed: &Feed| local.membership().members().any(|seat| is_heir_of(feed, seat));
        let has_heir = self.feeds.iter().any(|feed| feed.is_current() && is_heir(feed));
        let helps = |feed: &Feed| feed.reachable && !(feed.cannot_save && has_heir);
        let isolated =
            !local.membership().is_quorum(|member| self.of(local, member.id, self.has_disk, helps));
        if isolated != self.isolated {
            self.isolated = isolated;
            self.feeds.iter_mut().for_each(Feed::probe_soon);
        }
    }

    /// The index up to which no member needs the log, or has the right to.
    fn floor(&self, local: &Local) -> u64 {
        let limits = local.config.limits;
        let floor = |feed: &Feed| {
            local.floor_for(
                feed.committed,
                if feed.is_expected { limits.log_for_catch_up } else { limits.log },
            )
        };
        self.feeds
            .iter()
            .filter(|feed| feed.belongs(local))
            .map(floor)
            .fold(local.consensus.committed(), u64::min)
    }

    fn feed_all(&mut self, now: Moment, local: &mut Local, floor: u64) {
        let leader_state = LeaderState {
            term: local.term(),
            opening: self.opening,
            committed: local.consensus.committed(),
            floor,
            round: self.output.round(),
            leases: self.output.leases(now).abridged(),
            isolated: self.isolated,
        };
        // Copies come from a backup where they can, to spare the primary's link. A slow one could not spare its own.
        let base = local.log().base();
        let can_give = |feed: &&Feed| feed.is_current() && feed.is_prompt && feed.committed >= base.index;
        let source = self.feeds.iter().find(can_give).map_or(local.config.node, |feed| feed.node);
        let hurry = !self.running
            || self.succession.is_near()
            || local.membership().is_joint()
            || self.witnesses.is_needed();
        if now >= self.next_evidence {
            self.next_evidence = now + EVIDENCE_INTERVAL;
            self.note_progress(local);
            self.feeds.iter_mut().for_each(|feed| feed.evidence_due = true);
        }
        let spared = self.hedge.spared(now, local, &self.feeds, hurry);
        for feed in &mut self.feeds {
            feed.spared = Some(feed.node) == spared;
            feed.send(now, local, &leader_state, source);
        }
    }

    /// Makes a feed for each node that has a vote or should have one, starting at entry `next`.
    fn enlist(&mut self, local: &Local, next: u64) {
        let seated = local.membership().members().map(|member| (member.node, Some(member.id)));
        let wanted =
            local.placement().into_iter().flat_map(|desired| &desired.members).map(|node| (*node, None));
        for (node, id) in seated.chain(wanted) {
            if node != local.config.node && self.feeds.iter().all(|feed| feed.node != node) {
                self.feeds.push(Feed::new(node, id, next));
            }
        }
    }

    /// A node has one replica at a time: whichever spoke last.
    fn feed_for(&mut self, local: &Local, member: Member) -> &mut Feed {
        self.feeds.retain(|feed| feed.node != member.node || feed.id == Some(member.id));
        let position = self.feeds.iter().position(|feed| feed.node == member.node).unwrap_or_else(|| {
            self.feeds.push(Feed::new(member.node, Some(member.id), local.log().last().index + 1));
            self.feeds.len() - 1
        });
        &mut self.feeds[position]
    }

    fn feed(&self, id: ReplicaId) -> Option<&Feed> {
        self.feeds.iter().find(|feed| feed.id == Some(id))
    }

    /// Something about a voter: `own` for this replica, and the default for one that is no more.
    fn of<T: Default>(&self, local: &Local, id: ReplicaId, own: T, other: impl Fn(&Feed) -> T) -> T {
        if id == local.config.id { own } else { self.feed(id).map(other).unwrap_or_default() }
    }

    fn is_current(&self, local: &Local, member: &Member) -> bool {
        self.of(local, member.id, true, Feed::is_current)
    }

    /// Whether a rally could count on its disk. That may be this replica's own, which commits don't wait for.
    fn saves(&self, local: &Local, member: &Member) -> bool {
        self.of(local, member.id, self.keeping_up.is_so && !local.cannot_save, Feed::saves)
    }

    fn dismiss(&mut self, local: &mut Local) {
        let (generation, index) = (local.membership().generation, local.log().membership_index());
        let generation = local.placement().map_or(generation, |desired| desired.generation);
        let leavers: Vec<_> = self.feeds.extract_if(.., |feed| !feed.belongs(local)).collect();
        for member in leavers.iter().filter_map(Feed::member) {
            local.send(member, Body::Dismiss { term: local.term(), generation, index });
        }
    }

    /// How far all current voters know the log to be committed.
    pub fn known_committed(&self, local: &Local) -> u64 {
        let voters = self.feeds.iter().filter(|feed| feed.is_current() && feed.is_voter(local));
        voters.map(|feed| feed.committed).fold(local.consensus.committed(), u64::min)
    }

    pub fn fed_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.feeds.iter().map(|feed| feed.node)
    }

    pub fn unreachable(&self) -> Vec<NodeId> {
        let mut nodes: Vec<_> = self
            .feeds
            .iter()
            .filter(|feed| !feed.reachable || feed.cannot_save)
            .map(|feed| feed.node)
            .collect();
        nodes.sort();
        nodes
    }

    pub fn lag(&self, local: &Local) -> u64 {
        self.feeds.iter().map(|feed| local.log().last().index - feed.stored).max().unwrap_or(0)
    }

    pub fn holding(&self, now: Moment, local: &Local) -> Option<Holding> {
        if let Some(witness) = local.overtaken() {
            return Some(Holding::AnswersLost(witness));
        } else if self.witnesses.is_overdue(now) {
            return Some(Holding::NoWitness);
        } else if self.is_suspended(local) && self.is_established(local) {
            return Some(Holding::Suspended);
        } else if !self.running {
            return Some(Holding::Electing);
        }
        let keeps_up = |member: &Member| self.of(local, member.id, self.has_disk, Feed::is_current);
        (!local.membership().is_quorum(keeps_up)).then_some(Holding::CatchingUp)
    }

    pub fn members(&self, local: &Local) -> Vec<MemberStatus> {
        let me = MemberStatus { node: local.config.node, voter: true, current: true, copying: false };
        let mut members: Vec<_> = self.feeds.iter().map(|feed| feed.status(local)).chain([me]).collect();
        members.sort_by_key(|member| member.node);
        members
    }
}

/// The backups that can relay.
fn reachable(feeds: &[Feed]) -> impl Iterator<Item = NodeId> + Clone {
    feeds.iter().filter(|feed| feed.reachable).map(|feed| feed.node)
}
