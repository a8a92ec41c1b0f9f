//! Moving the group towards the desired placement, one safe step at a time.
//!
//! Each step follows from the membership, the placement and the feeds as they are now, so whoever is primary
//! carries on where the last one stopped. A newcomer is fed until it is current, takes a seat under a joint
//! membership, and then the seat's old holder is dropped. That one is fed until every voter is current, and
//! has stored that. A group grows and shrinks in the same way, by all seats at once: four voters would not
//! outlast the loss of a rack that has two of them. For the same reason, several voters that work are replaced at once.

use std::time::Duration;

use detector::settings::replica::OVERDUE;
use state::Moment;
use wire::NodeId;

use super::Primary;
use super::feed::Feed;
use crate::APPLIED_AT_ONCE;
use crate::entry::Kind;
use crate::local::Local;
use crate::membership::{Member, Membership};

const SMALLEST_GROUP: usize = 3;
/// How long a successor may take to bring its image up to date, while clients are still served.
const LONGEST_NOTICE: Duration = Duration::from_millis(50);
/// How long epochs may then be refused while a successor takes the last of them.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(200);
/// A primary that must leave doubles that after every second failure, so that slow successors will do too.
const MAX_TIMEOUT_DOUBLINGS: u32 = 2;
/// The time between two tries, and how long a preferred node must have been current and prompt.
const STEADY: Duration = Duration::from_millis(1000);
/// Each try stalls clients, so one that is only for balance waits twice as long after each failure.
const MAX_DOUBLINGS: u32 = 6;
/// The hellos of a primary whose disk hangs have its backups try theirs. By then it has heard of one that is stuck.
const TO_TRY_DISKS: Duration = OVERDUE.saturating_mul(2);

#[derive(Default)]
pub(super) struct Succession {
    /// Before a handover: the entry that the successor should have applied by then, and when it begins anyway.
    notice: Option<(u64, Moment)>,
    under_way: Option<(Member, Moment)>,
    not_before: Moment,
    failures: u32,
    /// Where the daemon has found room for a primary whose machine is slow, and until when that holds.
    refuge: Option<(NodeId, Moment)>,
}

impl Succession {
    pub fn is_under_way(&self) -> bool {
        self.under_way.is_some()
    }

    /// If so, no backup should put anything off.
    pub fn is_near(&self) -> bool {
        self.notice.is_some() || self.is_under_way()
    }
}

fn is_to_be_resized(local: &Local) -> bool {
    let size = local.placement().map(|it| it.members.len());
    size.is_some_and(|size| size >= SMALLEST_GROUP && size != local.membership().voters.len())
}

fn loses_several(local: &Local) -> bool {
    local.membership().voters.iter().filter(|it| !local.wants(it.node)).count() > 1
}

impl Primary {
    /// Takes the next step. Returns a successor that has every entry, once all are committed.
    pub(super) fn reconcile(&mut self, now: Moment, local: &mut Local) -> Option<Member> {
        let (is_caretaker, notice) = (self.is_caretaker(), self.succession.notice.take());
        if !self.is_established(local) || local.log().membership_index() > local.consensus.committed() {
            return None;
        }
        if self.succession.is_under_way() && !is_caretaker {
            return self.pursue_handover(now, local);
        }
        if let Some(membership) =
            self.next_membership(local).or_else(|| self.roll_call.next_membership(local))
        {
            let index = local.propose(Kind::Membership, membership.encode());
            self.witnesses.require_for(local, index);
            return None;
        }
        if is_caretaker {
            return None;
        }
        let membership = local.membership();
        let is_complete = |voter: &Member| self.is_current(local, voter);
        if self.is_membership_everywhere(local) && membership.voters.iter().all(is_complete) {
            self.dismiss(local);
        }
        self.feeds.retain(|feed| feed.reachable || feed.belongs(local));

        let (successor, not_before) = self.choose_successor(now, local)?;
        if local.is_due(now, not_before.max(self.succession.not_before)) {
            let applied = self.feed(successor.id).map_or(0, |feed| feed.committed);
            let (goal, ends) = notice.unwrap_or((local.log().last().index + 1, now + LONGEST_NOTICE));
            let has_batch = notice.is_some() || applied + APPLIED_AT_ONCE < local.consensus.committed();
            if has_batch && applied < goal && !local.is_due(now, ends) {
                self.succession.notice = Some((goal, ends));
                return None;
            }
            let doublings = if self.must_leave(now, local) { self.succession.failures / 2 } else { 0 };
            let timeout = HANDOVER_TIMEOUT * (1 << doublings.min(MAX_TIMEOUT_DOUBLINGS));
            self.succession.under_way = Some((successor, now + timeout));
            return self.pursue_handover(now, local);
        }
        None
    }

    fn next_membership(&self, local: &Local) -> Option<Membership> {
        let membership = local.membership();
        let generation = local.placement().map_or(membership.generation, |desired| desired.generation);
        let next = if membership.is_joint() {
            // A primary that is losing its seat hands over, and leaves this step to its successor.
            membership.voters.contains(&local.me()).then_some(())?;
            Membership { outgoing: Vec::new(), generation, ..membership.clone() }
        } else {
            let newcomers = self.feeds.iter().filter(|feed| feed.is_current() && !feed.is_voter(local));
            let newcomers = Vec::from_iter(newcomers.filter_map(Feed::member));
            let seated = || newcomers.iter().find_map(|it| self.seat(local, *it));
            let voters = self.whole_placement(local, &newcomers).or_else(seated)?;
            Membership { voters, outgoing: membership.voters.clone(), generation, ..membership.clone() }
        };
        (next.is_valid() && next.is_quorum(|voter| self.is_current(local, voter))).then_some(next)
    }

    /// The voters with `newcomer` among them, if there is a seat for it.
    fn seat(&self, local: &Local, newcomer: Member) -> Option<Vec<Member>> {
        let mut voters = local.membership().voters.clone();
        if let Some(predecessor) = voters.iter_mut().find(|voter| voter.node == newcomer.node) {
            *predecessor = newcomer;
        } else if !local.wants(newcomer.node) {
            return None;
        } else {
            voters[self.first_to_go(local, newcomer)?] = newcomer;
        }
        Some(voters)
    }

    /// If it has another size or replaces several voters, once each of its nodes is ready.
    fn whole_placement(&self, local: &Local, newcomers: &[Member]) -> Option<Vec<Member>> {
        let (old, wanted) = (local.membership(), &local.placement()?.members);
        let shrinks = wanted.len() < old.voters.len();
        let staying = old.voters.iter().filter(|it| !shrinks || self.is_current(local, it));
        let ready = staying.chain(newcomers.iter().filter(|it| !old.has_node(it.node)));
        let voters = Vec::from_iter(ready.filter(|it| wanted.contains(&it.node)).copied());
        let is_due = is_to_be_resized(local) || wanted.len() == old.voters.len() && loses_several(local);
        (is_due && voters.len() == wanted.len()).then_some(voters)
    }

    /// The seat of a voter that the placement has no place for. A larger placement begins with
    /// those that are fit for the present seats, and its other newcomers may be in any voter's rack. So may a smaller
    /// one's, or one of several successors. That is no fair exchange for a voter that works.
    fn first_to_go(&self, local: &Local, newcomer: Member) -> Option<usize> {
        let seats = local.membership().voters.len();
        let added = local.placement().and_then(|it| it.members.get(seats..));
        if added.is_some_and(|added| added.contains(&newcomer.node)) {
            return None;
        }
        let may_be_unfair = is_to_be_resized(local) && added.is_none() || loses_several(local);
        let works = |it: &Member| self.saves(local, it);
        let may_go = |it: &Member| !(local.wants(it.node) || may_be_unfair && works(it));
        local.membership().voters.iter().position(may_go)
    }

    pub(crate) fn flee(&mut self, now: Moment, heir: NodeId) {
        (self.succession.refuge, self.succession.not_before) = (Some((heir, now + HANDOVER_TIMEOUT)), now);
    }

    /// One whose disk or link is slower than another's would take long over the election.
    pub(crate) fn successors(&self, local: &Local) -> Vec<NodeId> {
        let is_fit = |it: &&Feed| it.is_voter(local) && local.wants(it.node) && it.saves() && !it.backs_off;
        let fit = || self.feeds.iter().filter(is_fit).filter(|_| !local.membership().is_joint());
        let has_prompt_one = fit().any(|feed| feed.is_prompt);
        fit().filter(|feed| feed.is_prompt || !has_prompt_one).map(|feed| feed.node).collect()
    }

    pub(crate) fn must_leave(&self, now: Moment, local: &Local) -> bool {
        let has_seat = local.membership().voters.contains(&local.me());
        local.resigning || local.hampered || !has_seat || self.does_without_hung_disk(now, local)
    }

    /// A new term needs saved votes, which a service in memory does not. So the others' disks must have committed
    /// what this one lacks, and still work.
    fn does_without_hung_disk(&self, now: Moment, local: &Local) -> bool {
        local.disk_hangs_since.is_some_and(|since| now >= since + TO_TRY_DISKS)
            && local.disk.stored(local.log().last().index) < local.consensus.committed()
            && local.membership().is_quorum(|voter| self.of(local, voter.id, false, Feed::saves))
    }

    /// Who should be primary instead of this replica, and from when. A machine that is slower than the other
    /// backup's would take long over the handover, and then be deposed for its slowness.
    fn choose_successor(&self, now: Moment, local: &Local) -> Option<(Member, Moment)> {
        let membership = local.membership();
        let is_preferred = |member: &Member| Some(member.node) == local.preferred_primary();
        let fit_since = |voter: &Member| self.feed(voter.id).filter(|feed| !feed.backs_off)?.current_since;
        let slow_at = |voter: &Member| self.feed(voter.id)?.slow_at.filter(|at| now < *at + STEADY);
        let fit = membership.voters.iter().filter_map(|voter| Some((*voter, fit_since(voter)?)));
        let mut heirs: Vec<_> = fit.collect();
        let refuge = self.succession.refuge.filter(|(_, until)| now < *until && !membership.is_joint());
        if let Some((heir, _)) = heirs.iter().find(|(voter, _)| refuge.is_some_and(|it| it.0 == voter.node)) {
            return Some((*heir, now));
        }
        if !self.must_leave(now, local) {
            let (heir, since) =
                heirs.iter().find(|(voter, _)| is_preferred(voter) && !membership.is_joint())?;
            let slower_at = slow_at(heir).filter(|_| heirs.iter().any(|(other, _)| slow_at(other).is_none()));
            return Some((*heir, slower_at.unwrap_or(*since).max(*since) + STEADY));
        }
        // A newcomer was slow only while it caught up. Passing it over would cost clients a second handover.
        let is_new = |since: Moment| {
            now < since + 2 * STEADY
                && !(local.resigning || local.hampered || local.disk_hangs_since.is_some())
        };
        if let Some((heir, _)) = heirs.iter().find(|(voter, since)| is_preferred(voter) && is_new(*since))
            && let Some(slow_at) = slow_at(heir)
        {
            return Some((*heir, slow_at + STEADY));
        }
        heirs.sort_by_key(|(voter, since)| {
            (slow_at(voter).is_some(), !is_preferred(voter), !local.wants(voter.node), *since)
        });
        // One whose disk or link is too slow for a handover must not keep this primary here.
        let (heir, _) = heirs[(self.succession.failures as usize).checked_rem(heirs.len())?];
        Some((heir, Moment::default()))
    }

    fn pursue_handover(&mut self, now: Moment, local: &mut Local) -> Option<Member> {
        let (successor, ends) = self.succession.under_way?;
        if local.is_due(now, ends) {
            let failures = self.succession.failures;
            let doublings = if self.must_leave(now, local) { 0 } else { failures.min(MAX_DOUBLINGS) };
            let not_before = now + STEADY * (1 << doublings);
            self.succession = Succession { not_before, failures: failures + 1, ..Succession::default() };
            local.wake_at(self.succession.not_before);
            return None;
        }
        let last = local.log().last().index;
        let is_ready = self.feed(successor.id).is_some_and(|feed| feed.is_current() && feed.stored == last);
        (is_ready && local.consensus.committed() == last).then_some(successor)
    }
}
