//! Witnesses for what no gateway lets out: a membership, and an epoch that an operator may learn of.
//!
//! A rally of a majority goes by the gateways' word that nothing later got out. So such an entry commits only
//! when every voter has stored it, or when a quorum has and a gateway has recorded that.

use std::collections::VecDeque;
use std::time::Duration;

use detector::settings::replica::OVERDUE;
use sabotage::Bug;
use state::Moment;
use wire::GatewayId;

use super::roll_call::SPARES;
use crate::ReplicaId;
use crate::local::Local;
use crate::membership::Membership;

const FIRST_RETRY: Duration = Duration::from_millis(20);
const LATER_RETRY: Duration = Duration::from_millis(200);
/// Beyond that the pause is a quarter of the wait so far, up to this. Gateways that are only behind have thousands to answer.
const LAST_RETRY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Witnesses {
    /// The entries that have none yet.
    waiting: VecDeque<u64>,
    /// The last that has got one, and the last entry that gateways have been asked to record.
    last_witnessed: u64,
    last_asked: u64,
    request: Option<Request>,
    /// What gateways have recorded, each with the round that a quorum must repeat for it to count. A rally asks
    /// only after its voters have left this term, so it will see any record that was made before they repeated that.
    recorded: VecDeque<(u64, u64)>,
}

struct Request {
    since: Moment,
    next_try: Moment,
}

/// Whether `gateway` is sure to be asked by any rally that relies on gateways.
pub(crate) fn is_enrolled(local: &Local, gateway: GatewayId) -> bool {
    local.consensus.possible_memberships().all(|it| it.gateways.is_empty() || it.gateways.contains(&gateway))
}

/// That the node's list lacks a gateway shows nothing: the list may be older than the membership.
pub(super) fn is_forgotten(local: &Local, gateway: &GatewayId) -> bool {
    !local.gateways.is_empty()
        && !local.gateways.contains(gateway)
        && local.forgotten_gateways.contains(gateway)
}

/// Those whose record of an entry will do. A membership whose gateways have all been forgotten has none to rally by.
pub(super) fn fit_to_record(local: &Local, has_entry: impl Fn(ReplicaId) -> bool) -> Vec<GatewayId> {
    let is_living = |it: &&Membership| !it.gateways.iter().all(|it| is_forgotten(local, it));
    let fit_in = |it: &Membership| {
        let is_kept =
            it.present().all(|voter| has_entry(voter.id)) || sabotage::is(Bug::DroppedGatewayRecordsAlone);
        Vec::from_iter(it.gateways.iter().chain(it.dropped.gateways.iter().filter(|_| is_kept)).copied())
    };
    let lists = local.consensus.possible_memberships().filter(is_living).map(fit_in);
    let both = |one: Vec<_>, other: Vec<_>| one.into_iter().filter(|it| other.contains(it)).collect();
    lists.reduce(both).unwrap_or_else(|| local.gateways.clone())
}

impl Witnesses {
    pub fn require_for(&mut self, local: &Local, index: u64) {
        let can_vouch = local.consensus.possible_memberships().any(|it| !it.gateways.is_empty());
        if can_vouch && !sabotage::is(Bug::CommitUnwitnessed) {
            self.waiting.push_back(index);
        }
    }

    pub fn is_needed(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn is_asking(&self) -> bool {
        self.request.is_some()
    }

    pub fn is_overdue(&self, now: Moment) -> bool {
        self.request.as_ref().is_some_and(|request| now >= request.since + OVERDUE)
    }

    /// The last entry that may commit. `confirmed` is the round that a quorum has repeated.
    pub fn limit(&mut self, stored_by_all: u64, confirmed: u64) -> u64 {
        let counting = std::iter::from_fn(|| self.recorded.pop_front_if(|(round, _)| *round <= confirmed));
        let witnessed = counting.map(|(_, index)| index).fold(stored_by_all, u64::max);
        while let Some(index) = self.waiting.pop_front_if(|index| *index <= witnessed) {
            self.last_witnessed = index;
        }
        self.waiting.front().map_or(u64::MAX, |index| index - 1)
    }

    /// The first entry that a quorum has stored, and that no gateway has recorded.
    fn unrecorded(&self, local: &Local) -> Option<u64> {
        let recorded = self.recorded.back().map_or(0, |(_, index)| *index);
        self.waiting.iter().copied().find(|index| *index > recorded).filter(|index| *index <= local.reached)
    }

    /// Which gateways to ask now, and whether through the backups too. At first a few will do.
    pub fn request(&mut self, now: Moment, local: &mut Local) -> Option<(Vec<GatewayId>, bool)> {
        let some = |local: &Local, most| fit_to_record(local, |_| true).into_iter().take(most).collect();
        if self.unrecorded(local).is_none() {
            self.request = None;
            // What every voter has stored waits for no gateway. They are told all the same, in case two disks go back.
            let is_untold = self.last_witnessed > self.last_asked;
            self.last_asked = self.last_asked.max(self.last_witnessed);
            return is_untold.then(|| (some(local, SPARES), false));
        }
        let request = self.request.get_or_insert(Request { since: now, next_try: now });
        if !local.is_due(now, request.next_try) {
            return None;
        }
        let waited = now - request.since;
        request.next_try = now + waited.clamp(FIRST_RETRY, (waited / 4).clamp(LATER_RETRY, LAST_RETRY));
        local.wake_at(request.next_try);
        self.last_asked = local.reached;
        let is_retry = now > request.since;
        Some((some(local, if is_retry { usize::MAX } else { SPARES }), is_retry))
    }

    /// Whether a record of `index` would be news.
    pub fn lacks_record(&self, local: &Local, index: u64) -> bool {
        self.unrecorded(local).is_some_and(|wanted| (wanted..=local.reached).contains(&index))
    }

    /// It counts once a quorum has repeated `round`.
    pub fn note_recorded(&mut self, index: u64, round: u64) {
        self.recorded.push_back((round, index));
        self.request = None;
    }
}
