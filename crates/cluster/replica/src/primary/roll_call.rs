//! Which gateways a group has as witnesses: those that it uses, and a few spares.
//!
//! A rally needs the word of each. So while a voter is away, and one more restart would call for a rally, the
//! primary calls the roll and drops those that stay silent. Safety does not rest on any of these choices.
//! It also puts on record that the voter is away, since nothing else would then show two old disks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use state::Moment;
use wire::{Durability, GatewayId, NodeId, ServiceId};

use super::witness::is_forgotten;
use crate::local::Local;
use crate::membership::{Dropped, Membership};

/// A group whose witnesses all die with one of its voters holds. So many are unlikely to share a rack.
pub(super) const SPARES: usize = 8;
const BETWEEN_CALLS: Duration = Duration::from_millis(200);
/// While no gateway is in doubt, the pause grows with each call, up to this for each on the roll and that in all. When a
/// large fleet loses a rack, thousands of primaries call at once, and for as long as their repairs take.
/// It doesn't grow while all that answer say that they welcome the next call.
const PAUSE_FOR_EACH: Duration = Duration::from_millis(300);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// A gateway is dropped once it has missed so many calls in a row.
const MOST_MISSED: u32 = 5;
/// A voter is away once it has been absent for so many calls. Machines that lose power together don't stop at one instant.
const CALLS_UNTIL_AWAY: u32 = 2;

#[derive(Default)]
pub(super) struct RollCall {
    /// Those that have spoken since the last call, or since the node's list changed. That list may be out of date.
    heard: Vec<GatewayId>,
    /// The voters that are not current or can't save. The primary may be one.
    absent: Vec<NodeId>,
    /// Those of them that are silent, or lack an epoch. The others lack only memberships, such as the one that has just
    /// struck them off the record, so a slow disk would go on and off it without end.
    behind: Vec<NodeId>,
    /// Whether a majority is current, be their disks ever so slow. Gateways must be enrolled even then.
    can_commit: bool,
    /// How many calls there have been since the absent ones changed.
    calls: u32,
    missed: BTreeMap<GatewayId, u32>,
    /// Those whose last answer said so.
    welcoming: BTreeSet<GatewayId>,
    next_call: Option<Moment>,
    /// Whether the membership is known to have the right ones.
    is_settled: bool,
    /// Those that were last called on the host's behalf, each with whether it has spoken since.
    canvassed: BTreeMap<GatewayId, bool>,
}

/// How many of a group's gateways have spoken since they were called, and how many have not.
#[derive(Clone, Copy, Debug, Default)]
pub struct Turnout {
    pub answered: usize,
    pub silent: usize,
}

/// Every replica of a service picks the same ones, and each service has its own.
pub(crate) fn spare_witnesses(service: ServiceId, listed: &[GatewayId]) -> Vec<GatewayId> {
    let mut spares = listed.to_vec();
    spares.sort_by_cached_key(|it| *blake3::hash(format!("{service} {it}").as_bytes()).as_bytes());
    spares.truncate(SPARES);
    spares.sort();
    spares
}

fn roll(local: &Local) -> impl Iterator<Item = &GatewayId> {
    local.membership().all_gateways().chain(&local.spare_witnesses)
}

impl RollCall {
    /// One that only answers a question which went to all is not in use.
    pub fn note_heard(&mut self, local: &Local, gateway: GatewayId, is_in_use: bool) {
        self.canvassed.entry(gateway).and_modify(|has_spoken| *has_spoken = true);
        if !self.heard.contains(&gateway) && (is_in_use || roll(local).any(|it| *it == gateway)) {
            self.heard.push(gateway);
            self.missed.remove(&gateway);
            self.is_settled = false;
        }
    }

    pub fn note_welcome(&mut self, local: &Local, gateway: GatewayId, welcomes: bool) {
        match welcomes && roll(local).any(|it| *it == gateway) {
            true => self.welcoming.insert(gateway),
            false => self.welcoming.remove(&gateway),
        };
    }

    /// Begins a count for [`Self::turnout`], which drops nobody. Returns whom to call.
    pub fn canvass(&mut self, local: &Local) -> Vec<GatewayId> {
        self.canvassed = roll(local).filter(|it| !is_forgotten(local, it)).map(|it| (*it, false)).collect();
        self.canvassed.keys().copied().collect()
    }

    pub fn turnout(&self) -> Turnout {
        let answered = self.canvassed.values().filter(|has_spoken| **has_spoken).count();
        Turnout { answered, silent: self.canvassed.len() - answered }
    }

    /// Returns whom to call now: directly, and through the backups too.
    pub fn advance(
        &mut self,
        now: Moment,
        local: &mut Local,
        [absent, behind]: [Vec<NodeId>; 2],
        can_commit: bool,
    ) -> [Vec<GatewayId>; 2] {
        self.can_commit = can_commit;
        if behind != self.behind {
            (self.behind, self.is_settled) = (behind, false);
        }
        if absent != self.absent {
            (self.absent, self.calls, self.is_settled) = (absent, 0, false);
            self.next_call = self.next_call.min(Some(now + BETWEEN_CALLS));
        }
        if self.absent.is_empty() || !self.can_commit || roll(local).next().is_none() {
            (self.next_call, self.calls) = (None, 0);
            self.missed.clear();
            return Default::default();
        }
        if !local.is_due(now, *self.next_call.get_or_insert(now + BETWEEN_CALLS)) {
            return Default::default();
        }
        (self.calls, self.is_settled) = (self.calls.saturating_add(1), false);
        let heard = std::mem::take(&mut self.heard);
        let quiet = BTreeSet::from_iter(roll(local).filter(|it| !heard.contains(it)).copied());
        quiet.iter().for_each(|it| *self.missed.entry(*it).or_default() += 1);
        let has_doubts = quiet.iter().any(|it| self.missed[it] <= MOST_MISSED + 1);
        let longest = (PAUSE_FOR_EACH * BTreeSet::from_iter(roll(local)).len() as u32).min(LONGEST_PAUSE);
        let mut answering = roll(local).filter(|it| self.missed.get(it).is_none_or(|it| *it <= 1)).peekable();
        let is_welcome = answering.peek().is_some() && answering.all(|it| self.welcoming.contains(it));
        drop(answering);
        let pause =
            if has_doubts || is_welcome { BETWEEN_CALLS } else { (BETWEEN_CALLS * self.calls).min(longest) };
        local.wake_at(*self.next_call.insert(now + pause));
        quiet.into_iter().partition(|it| self.missed[it] == 1).into()
    }

    /// With durability `memory` no rally goes by the disks, and a membership would wait for them.
    fn away(&self, local: &Local) -> Vec<NodeId> {
        let is_due = self.calls >= CALLS_UNTIL_AWAY && local.config.durability == Durability::Disk;
        let recorded = &local.membership().dropped.absent;
        self.absent
            .iter()
            .copied()
            .filter(|it| is_due && self.behind.contains(it) || recorded.contains(it))
            .collect()
    }

    /// The membership with the witnesses that it should have, if those are others.
    pub fn next_membership(&mut self, local: &Local) -> Option<Membership> {
        let old = local.membership();
        if self.is_settled || !self.can_commit || (local.gateways.is_empty() && old.gateways.is_empty()) {
            return None;
        }
        // A service in memory would wait for a membership that most of its disks can't take.
        let spares_disks = local.config.durability == Durability::Memory
            && !old.is_quorum(|voter| !self.absent.contains(&voter.node));
        // If none answers, the fault may be this machine's, and none could witness the drop.
        let can_drop = !spares_disks
            && self.heard.iter().any(|it| old.gateways.contains(it) && !is_forgotten(local, it));
        let is_silent = |it: &GatewayId| can_drop && self.missed.get(it).is_some_and(|it| *it > MOST_MISSED);
        let spares = local.spare_witnesses.iter().filter(|_| self.absent.is_empty());
        let kept = old.gateways.iter().filter(|it| !is_silent(it)).chain(&self.heard).chain(spares);
        let gateways = BTreeSet::from_iter(kept.filter(|it| !is_forgotten(local, it)).copied());

        let is_dropped = |it: &&GatewayId| !(gateways.contains(it) || is_forgotten(local, it));
        let dropped = old
            .all_gateways()
            .chain(local.spare_witnesses.iter().filter(|it| is_silent(it)))
            .filter(is_dropped);
        let dropped = Vec::from_iter(BTreeSet::from_iter(dropped.copied()));
        let dropped = match dropped.is_empty() || self.absent.is_empty() {
            _ if spares_disks => Dropped { gateways: dropped, absent: old.dropped.absent.clone() },
            true => Dropped { gateways: Vec::new(), absent: self.away(local) },
            false => Dropped { gateways: dropped, absent: self.absent.clone() },
        };
        let next = Membership { gateways: Vec::from_iter(gateways), dropped, ..old.clone() };
        self.is_settled = next == *old || next.gateways.is_empty();
        (!self.is_settled).then_some(next)
    }
}
