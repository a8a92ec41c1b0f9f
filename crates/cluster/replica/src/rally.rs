//! Carrying on when most voters have restarted, so that no election can succeed.
//!
//! A disk counts only if it is the very one that took the seat, and is not known to have gone back. If all count,
//! one may be old unnoticed. If they have a record that a copy was away, each witness must be heard as well.
//! A majority needs more: the witnesses' word that nothing later has got out, or an operator's that no disk is old.
//! `docs/internals/restarts.md` says why that is enough.

use std::collections::BTreeSet;
use std::time::Duration;

use sabotage::Bug;
use state::Moment;
use wire::traffic::LONGEST_LEASE;
use wire::witness::{Gap, Purpose, TERMS_SKIPPED};
use wire::{Durability, GatewayId, NodeId, Term, Trust};

use crate::backup::Following;
use crate::election::CANDIDACY;
use crate::entry::is_valid_term;
use crate::inquiry::Inquiry;
use crate::membership::{Member, Membership};
use crate::message::{Body, Leases, PeerState};
use crate::part::Part;
use crate::regroup::Regroup;
use crate::{Holding, ORDER_LASTS, Position, Refusal, Replica};

const RETRY: Duration = Duration::from_millis(100);
/// What a rally is given once its leader has saved its own pledge.
const RALLY: Duration = CANDIDACY.saturating_mul(2);
/// Disks may be slower than that. Each [hasty rally](crate::regroup::Regroup::hasty_rallies) doubles the time for
/// pledges from those that are still heard, and the wait before the next goes without a disk.
pub(crate) const MOST_DOUBLINGS: u32 = 5;
/// A gateway that is silent may know of terms that two old disks have forgotten. If one of those were used again,
/// it could not tell the two histories apart.
const TERMS_SKIPPED_UNHEARD: u64 = 64;

/// Why the best log among those that rally has all that anyone was told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Proof {
    AllDisks,
    Gateways,
    Operator,
}

struct Plan {
    leader: NodeId,
    proof: Proof,
}

pub(crate) struct Rally {
    term: Term,
    proof: Proof,
    membership: Membership,
    /// Those whose disks count, until they have pledged.
    awaited: Vec<Member>,
    /// The question whose answers decide, if the gateways are the proof.
    pub inquiry: Option<Inquiry>,
    next_try: Moment,
    ends: Moment,
    /// When this replica's own pledge was last seen to wait for its disk.
    began: Moment,
}

impl Replica {
    /// Who runs on a seat's disk and what it has, if that disk counts.
    fn heir_of(&self, now: Moment, seat: &Member) -> Option<(Member, PeerState)> {
        let (id, its) = self.state_of(now, seat.node)?;
        let counts = its.store.was_of(seat.id) && !self.local.evidence.shows_rolled_back(*seat, its.last);
        (counts || sabotage::is(Bug::CountAnyDisk)).then_some((Member { node: seat.node, id }, its))
    }

    fn heirs(&self, now: Moment) -> impl Iterator<Item = (Member, PeerState)> {
        self.local.membership().members().filter_map(move |seat| self.heir_of(now, seat))
    }

    /// A vacant seat has acknowledged nothing.
    fn has_all_disks(&self, now: Moment) -> bool {
        self.local.membership().members().all(|seat| seat.id.is_vacant() || self.seems_sound(now, seat))
    }

    fn seems_sound(&self, now: Moment, seat: &Member) -> bool {
        self.heir_of(now, seat)
            .is_some_and(|(_, its)| !its.store.has_gone_back || sabotage::is(Bug::CountAnyDisk))
    }

    fn has_kept_its_vote(&self, now: Moment, seat: &Member) -> bool {
        self.heir_of(now, seat).is_some_and(|(heir, _)| heir == *seat)
    }

    /// The gateways that together know of all that was seen beyond this log. Empty if none can vouch for it.
    fn witnesses(&self, now: Moment) -> Vec<GatewayId> {
        // A restart forgets that the last entry is committed, and that may be the one that dropped a gateway.
        let log = self.local.log();
        let told =
            log.membership().members().filter_map(|seat| Some(self.word_of(now, seat.node)?.1.committed));
        let committed = told.filter(|it| log.contains(*it)).map(|it| it.index);
        let mut witnesses = Vec::new();
        for membership in log.memberships_from(committed.fold(self.local.consensus.committed(), u64::max)) {
            if membership.gateways.is_empty() {
                return Vec::new();
            }
            let does_without = membership.present().any(|seat| self.has_kept_its_vote(now, seat));
            witnesses.extend(&membership.gateways);
            witnesses.extend(membership.dropped.gateways.iter().filter(|_| !does_without));
        }
        // One that only the node lists may have taken over from all that an old disk knows of.
        let is_new = |spare: &&GatewayId| log.membership().all_gateways().all(|it| it != *spare);
        witnesses.extend(self.local.spare_witnesses.iter().filter(is_new));
        witnesses.sort();
        witnesses.dedup();
        witnesses
    }

    /// Those whose word is all that a rally needs.
    fn needed_witnesses(&self, now: Moment) -> Vec<GatewayId> {
        match self.plan_if_vouched(now, self.regroup.trust(now)) {
            Ok(Some(Plan { proof: Proof::Gateways, .. })) => self.witnesses(now),
            _ => Vec::new(),
        }
    }

    /// The voters that were away by the log's record, if the others could have gone on and then all forgotten it.
    fn left_behind(&self, now: Moment) -> Vec<NodeId> {
        let membership = self.local.membership();
        let is_away = |node: &NodeId| membership.dropped.absent.contains(node);
        // If most were away, then commits waited for some of those, and nothing tells for which.
        let were_most_away = !membership.is_quorum(|seat| !is_away(&seat.node));
        let may_be_old =
            |seat: &Member| (were_most_away || !is_away(&seat.node)) && !self.has_kept_its_vote(now, seat);
        membership.nodes().into_iter().filter(|it| is_away(it) && membership.is_quorum(may_be_old)).collect()
    }

    /// Those that a rally of all disks has yet to hear, if a copy was left behind. Any answer will do: a gateway that
    /// has restarted can't vouch, but it objects by what it has saved.
    pub(crate) fn silent_witnesses(&self) -> Vec<GatewayId> {
        let local = &self.local;
        let enrolled = local.consensus.possible_memberships().flat_map(Membership::all_gateways);
        let is_forgotten =
            |it: &&GatewayId| local.forgotten_gateways.contains(it) && !local.gateways.contains(it);
        let has_answered =
            |it: &&GatewayId| self.regroup.inquiry.as_ref().is_some_and(|inquiry| inquiry.has_answer(it));
        let silent =
            enrolled.chain(&local.spare_witnesses).filter(|it| !is_forgotten(it) && !has_answered(it));
        Vec::from_iter(BTreeSet::from_iter(silent.copied()))
    }

    pub(crate) fn awaited_witnesses(&self, now: Moment) -> Vec<GatewayId> {
        self.regroup.inquiry.as_ref().map_or_else(Vec::new, |it| it.awaited(&self.needed_witnesses(now)))
    }

    /// What every voter has stored may have reached no gateway. So one voter must have forgotten nothing, or else
    /// each must be heard, and have nothing of that kind beyond `best`, whether its disk counts or not.
    fn has_what_all_stored(&self, now: Moment, best: Position) -> bool {
        let is_unchanged = |seat: &Member| self.has_kept_its_vote(now, seat);
        let agrees = |seat: &Member| {
            seat.id.is_vacant() || self.word_of(now, seat.node).is_some_and(|(_, its)| its.reported <= best)
        };
        self.local.membership().sets().all(|set| set.iter().any(is_unchanged) || set.iter().all(agrees))
    }

    /// A disk that doesn't count may have been fed beyond `best`. It then has all that those have which do, and may
    /// lead them, though it adds nothing to their majority.
    fn leader_beyond(&self, now: Moment, best: Position) -> Option<NodeId> {
        let heard = |seat: &Member| Some((*seat, self.state_of(now, seat.node)?.1));
        let (seat, its) =
            self.local.membership().members().filter_map(heard).max_by_key(|(_, its)| its.last)?;
        let is_fit = its.whole
            && its.last > best
            && !self.local.evidence.shows_rolled_back(seat, its.last)
            && self.local.config.durability == Durability::Disk;
        (is_fit && self.has_what_all_stored(now, its.last)).then_some(seat.node)
    }

    fn may_yet_elect(&self, now: Moment, absent: &[NodeId]) -> bool {
        let membership = self.local.membership();
        let is_stranger = |seat: &Member| self.state_of(now, seat.node).is_some_and(|(id, _)| id != seat.id);
        // One that is heard, and yet absent, can't save a vote.
        let is_beyond_hope = |node| self.local.suspects(node) || self.word_of(now, node).is_some();
        let is_lost = |seat: &Member| absent.contains(&seat.node) && is_beyond_hope(seat.node);
        !membership.members().any(is_stranger) || membership.is_quorum(|it| !is_stranger(it) && !is_lost(it))
    }

    /// Who may rally the others. `None` if an ordinary election may yet succeed.
    fn plan(&self, now: Moment, trust: Option<Trust>) -> Result<Option<Plan>, Holding> {
        let plan = self.plan_if_vouched(now, trust)?;
        let is_vouched =
            || self.regroup.inquiry.as_ref().is_some_and(|it| it.is_vouched(&self.witnesses(now)));
        match plan {
            Some(Plan { proof: Proof::Gateways, .. }) if !is_vouched() => Err(self.lacking_disks(now)),
            Some(Plan { proof: Proof::AllDisks, .. }) if trust.is_none() => {
                let away = self.left_behind(now);
                let may_go_on = away.is_empty() || self.silent_witnesses().is_empty();
                if may_go_on { Ok(plan) } else { Err(Holding::AwaitingWitnesses(away)) }
            }
            _ => Ok(plan),
        }
    }

    fn lacking_disks(&self, now: Moment) -> Holding {
        let (absent, mut lost) = (self.absent_voters(now), Vec::new());
        let membership = self.local.membership();
        lost.extend(membership.members().filter(|seat| !self.seems_sound(now, seat)).map(|seat| seat.node));
        lost.sort();
        lost.dedup();
        if absent.is_empty() { Holding::DisksLost(lost) } else { Holding::AwaitingReturn(absent) }
    }

    fn plan_if_vouched(&self, now: Moment, trust: Option<Trust>) -> Result<Option<Plan>, Holding> {
        let trusts_disks = trust == Some(Trust::NotRolledBack);
        let (local, membership) = (&self.local, self.local.membership());
        if membership.voters.is_empty() {
            return Err(Holding::NoGroup);
        }
        let absent = self.absent_voters(now);
        let has_majority = membership.is_quorum(|seat| self.heir_of(now, seat).is_some());
        let may_go_without = has_majority && (trusts_disks || self.has_all_disks(now));
        let states = || membership.members().filter_map(|seat| Some(self.state_of(now, seat.node)?.1));
        let is_early = !absent.is_empty() && !may_go_without && self.may_yet_elect(now, &absent);
        if is_early || (has_majority || absent.is_empty()) && states().any(|its| its.electable) {
            return Ok(None);
        }
        let lacking = || self.lacking_disks(now);
        if !has_majority {
            return Err(lacking());
        }

        let best = self.heirs(now).map(|(_, its)| its.last).max().unwrap_or_default();
        // Epochs that were acknowledged from memory may be on no disk. Their author alone has them for sure.
        let is_on_disks = local.config.durability == Durability::Disk
            || trust == Some(Trust::Synced) && self.has_all_disks(now);
        let is_fit = |its: &PeerState| its.last == best && (is_on_disks || its.author);
        let fit = || self.heirs(now).filter(|(_, its)| is_fit(its));
        if fit().next().is_none() {
            return Err(if may_go_without || absent.is_empty() { Holding::MemoryLost } else { lacking() });
        }
        if let Some(witness) = local.evidence.knows_better(best) {
            return Err(Holding::AnswersLost(witness));
        }
        let leader = fit().filter(|(_, its)| its.whole).map(|(heir, _)| heir.node).min();
        if self.has_all_disks(now) || trusts_disks {
            let proof = if self.has_all_disks(now) { Proof::AllDisks } else { Proof::Operator };
            return Ok(leader.map(|leader| Plan { leader, proof }));
        }
        let leader = if self.has_what_all_stored(now, best) { leader } else { self.leader_beyond(now, best) };
        Ok(Some(Plan { leader: leader.ok_or_else(lacking)?, proof: Proof::Gateways }))
    }

    /// Why neither an election nor a rally can succeed, if that is known.
    pub(crate) fn obstacle(&self, now: Moment) -> Option<Holding> {
        self.plan(now, self.regroup.trust(now)).err()
    }

    /// Takes an operator's word, for [`ORDER_LASTS`], so that the replicas may rally.
    /// Each of them should be told, since which has the best log may yet change.
    pub fn trust_disks(&mut self, now: Moment, trust: Trust) -> Result<(), Refusal> {
        if let Some(witness) = self.local.overtaken().filter(|_| !self.is_leaderless(now)) {
            return Err(Refusal::AnswersLost(witness));
        }
        match self.plan(now, Some(trust)) {
            // The command repeats its order until the program runs again, which may take long.
            _ if !self.is_leaderless(now) => self.regroup.trusted_until.map(drop).ok_or(Refusal::NotHolding),
            Ok(Some(_)) => {
                (self.regroup.trusted_until, self.stirred) = (Some((trust, now + ORDER_LASTS)), true);
                Ok(())
            }
            Err(Holding::MemoryLost) => Err(Refusal::MemoryLost),
            Err(Holding::AnswersLost(witness)) => Err(Refusal::AnswersLost(witness)),
            Ok(None) | Err(_) => Err(Refusal::NoMajority),
        }
    }

    pub(crate) fn advance_rally(&mut self, now: Moment) {
        self.allow_for_slow_disks(now);
        if self.part.rally().is_some_and(|rally| !self.is_still_open(now, rally)) {
            self.part = Part::Seeking;
        }
        let plan = self.is_leaderless(now).then(|| self.plan(now, self.regroup.trust(now)));
        if matches!(plan, None | Some(Ok(None) | Err(Holding::NoGroup))) {
            self.regroup.inquiry = None;
        } else {
            let witnesses = self.needed_witnesses(now);
            let ask = || Inquiry::new(now, &mut self.local, Purpose::Look);
            self.regroup.inquiry.get_or_insert_with(ask).advance(now, &mut self.local, &witnesses);
        }
        if let Some(Ok(Some(Plan { leader, proof }))) = plan
            && leader == self.local.config.node
            && self.part.rally().is_none() && !self.local.is_leaving
            && self.local.is_vote_saved()
            && self.regroup.inquiry.as_ref().is_some_and(|inquiry| inquiry.is_done(now, &self.local))
            // A candidate that is still suspected has its time too, or the two would outbid each other at once.
            && self.part.following().is_none_or(|it| !it.is_for_a_running_candidate(now))
            // One that has just won may only have yet to hear from those that it still suspects.
            && !(self.is_hopeful(now) && self.part.primary().is_some_and(|primary| !primary.is_running()))
            // After a power cut the last machine is often only a moment late.
            && (proof != Proof::Gateways || !self.is_hopeful(now) || self.absent_voters(now).is_empty())
            // One that is absent only while it saves each pledge would be outbid each time.
            && (proof == Proof::AllDisks
                || now >= self.regroup.goes_without_a_disk(self.election.patience(), &self.saving_voters(now)))
        {
            self.start_rally(now, proof);
        }
        self.pursue_rally(now);
    }

    fn allow_for_slow_disks(&mut self, now: Moment) {
        let is_heard = |heir: &Member| self.word_of(now, heir.node).is_some_and(|(id, _)| id == heir.id);
        let awaits_disks = |rally: &Rally| !rally.awaited.is_empty() && rally.awaited.iter().all(is_heard);
        let awaits_disks = self.part.rally().is_some_and(awaits_disks);
        let has_all_disks = self.has_all_disks(now);
        let is_trusted = self.regroup.trust(now) == Some(Trust::NotRolledBack);
        let Regroup { hasty_rallies, had_all_disks, .. } = &mut self.regroup;
        if has_all_disks {
            *had_all_disks = now;
        }
        let Some(rally) = self.part.rally_mut().filter(|it| it.proof != Proof::Operator || is_trusted) else {
            return;
        };
        if !self.local.is_vote_saved() {
            (rally.began, rally.ends) = (now, now + (rally.ends - rally.began));
        } else if awaits_disks && now + CANDIDACY < rally.began + RALLY * (1 << *hasty_rallies) {
            rally.ends = rally.ends.max(now + CANDIDACY);
        }
        if awaits_disks && now >= rally.ends || has_all_disks && rally.proof != Proof::AllDisks {
            self.regroup.note_hasty_rally();
        }
    }

    fn is_still_open(&self, now: Moment, rally: &Rally) -> bool {
        // A primary goes on cutting epochs while it is isolated, so what it said may have been overtaken.
        let is_outdone = self.heirs(now).any(|(_, its)| its.last > self.last())
            || self.local.evidence.knows_better(self.last()).is_some();
        let has_better_proof = rally.proof != Proof::AllDisks && self.has_all_disks(now);
        // One that has gone on to a later term can never pledge, and nor can one that has restarted.
        let is_in_vain = rally.awaited.iter().any(|heir| {
            self.state_of(now, heir.node).is_some_and(|(id, its)| its.term > rally.term || id != heir.id)
        });
        rally.term == self.local.term() && now < rally.ends && !is_outdone && !has_better_proof && !is_in_vain
    }

    fn start_rally(&mut self, now: Moment, proof: Proof) {
        let me = self.local.me();
        let heir = |seat: &Member| match self.heir_of(now, seat) {
            Some((heir, _)) => heir.id,
            None if seat.node == me.node => me.id,
            None => seat.id,
        };
        let membership = self.local.membership().renamed(heir);
        let awaited = self.heirs(now).map(|(heir, _)| heir).filter(|heir| *heir != me).collect();
        let Some(term) = self.term_for(now, proof).filter(|_| membership.is_valid() && membership.has(me.id))
        else {
            return;
        };
        self.regroup.skipped_to = Some((term, self.terms_to_skip(proof)));
        self.regroup.passed_over = self.saving_voters(now);
        self.pledge(now, term, me);
        // Two that rally at once need the same pledges, and must not start again in step.
        let ends = now + RALLY + self.election.pause();
        let rally =
            Rally { term, proof, membership, awaited, inquiry: None, next_try: now, ends, began: now };
        self.part = Part::Rallying(rally);
    }

    /// An old disk has forgotten its votes. If another is missing, nobody here may know what terms they led to.
    fn terms_to_skip(&self, proof: Proof) -> u64 {
        match (proof, &self.regroup.inquiry) {
            (Proof::AllDisks, Some(inquiry)) if inquiry.has_all_answers(&self.local) => 1,
            (Proof::AllDisks, _) => TERMS_SKIPPED_UNHEARD,
            _ => TERMS_SKIPPED,
        }
    }

    fn term_for(&self, now: Moment, proof: Proof) -> Option<Term> {
        let states = self.local.membership().members().filter_map(|seat| self.state_of(now, seat.node));
        let latest = states.map(|(_, its)| its.term).fold(self.local.term(), Term::max);
        let skip = self.terms_to_skip(proof);
        let has_skipped = self.regroup.skipped_to.is_some_and(|(to, by)| to == latest && by >= skip);
        let step = if has_skipped { 1 } else { skip };
        if proof == Proof::AllDisks {
            return Some(Term(latest.0 + step));
        }
        let backed = self.regroup.inquiry.iter().flat_map(Inquiry::backed);
        let term = backed
            .map(|it| it.next_for(self.local.config.id.number()))
            .fold(Term(latest.0 + step), Term::max);
        is_valid_term(term).then_some(term)
    }

    fn pursue_rally(&mut self, now: Moment) {
        let witnesses = self.part.rally().map_or_else(Vec::new, |_| self.witnesses(now));
        let (Some(rally), local) = (self.part.rally_mut(), &mut self.local) else { return };
        let (term, last) = (rally.term, local.log().last());
        if now >= rally.next_try {
            rally.next_try = now + RETRY;
            rally.awaited.iter().for_each(|heir| local.canvass(*heir, Body::Rally { term, last }));
        }
        local.wake_at(rally.next_try.min(rally.ends));
        if !rally.awaited.is_empty() || !local.could_lead() || !local.is_vote_saved() {
            return;
        }
        if rally.proof == Proof::Gateways {
            // The missing voter may be a living primary. It has no majority now, but may still have leases.
            if rally.inquiry.is_none() && !local.is_due(now, local.backed.passes_at()) {
                return;
            }
            let (service, candidate) = (local.config.service, local.config.id.number());
            let secret = local.membership().secret.unwrap_or(local.config.secret);
            let candidacy = secret.candidacy(service, term, candidate);
            let ask = || Inquiry::new(now, local, Purpose::Rally { candidacy, last });
            let inquiry = rally.inquiry.get_or_insert_with(ask);
            if !inquiry.is_vouched(&witnesses) {
                return inquiry.advance(now, local, &witnesses);
            }
        }
        let mut membership = std::mem::take(&mut rally.membership);
        if rally.proof != Proof::Gateways {
            membership.add_gap(Gap { after: last, before: term });
        }
        self.regroup.skipped_to = None;
        self.local.consensus.seize();
        self.lead(now, &membership, None);
    }

    fn pledge(&mut self, now: Moment, term: Term, candidate: Member) {
        self.local.consensus.pledge(term, candidate.id);
        self.shed_old_roles();
        // This replica's predecessor may have backed a lease just before it ended.
        self.local.backed.note_unknown(now, self.regroup.started + LONGEST_LEASE - now);
    }

    pub(crate) fn on_rally(&mut self, now: Moment, from: Member, term: Term, last: Position) {
        self.regroup.note_rally(from, term, last);
        // Word of the term may have come ahead of the rally.
        if self.local.consensus.may_pledge(term) && last >= self.last() {
            self.pledge(now, term, from);
            self.part = Part::Following(Following::awaiting(from, term, now + CANDIDACY));
        }
        // Each may be the best of its own membership, or the sender's pledge was needed. A later term settles it.
        let is_better = (last, from.id) > (self.last(), self.local.config.id);
        if self.part.rally().is_some_and(|it| it.term == term && (is_better || it.awaited.contains(&from))) {
            self.part = Part::Seeking;
        }
        if (self.local.term(), self.local.consensus.vote()) == (term, Some(from.id)) {
            self.local.send(from, Body::Rallied { term, leases: self.local.backed.leases(now) });
        }
    }

    pub(crate) fn on_rallied(&mut self, now: Moment, from: Member, term: Term, leases: Leases) {
        if let Some(rally) = self.part.rally_mut().filter(|it| it.term == term && it.awaited.contains(&from))
        {
            rally.awaited.retain(|heir| *heir != from);
            self.local.backed.note(now, &leases);
        }
    }
}
