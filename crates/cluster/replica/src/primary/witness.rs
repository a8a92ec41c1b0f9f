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

use crate::local::Local;
use crate::membership::Membership;

const FIRST_RETRY: Duration = Duration::from_millis(20);
const LAST_RETRY: Duration = Duration::from_millis(200);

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
    /// Gateways that have spoken since the node's list last changed. That list may be out of date.
    heard: Vec<GatewayId>,
    /// The witnesses that the membership should have, once that is worked out.
    wanted: Option<Vec<GatewayId>>,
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
fn is_forgotten(local: &Local, gateway: &GatewayId) -> bool {
    !local.gateways.is_empty()
        && !local.gateways.contains(gateway)
        && local.forgotten_gateways.contains(gateway)
}

/// Those whose record will do. A membership whose gateways have all been forgotten has none to rally by.
fn fit_to_record(local: &Local) -> Vec<GatewayId> {
    let lists = local.consensus.possible_memberships().map(|it| &it.gateways);
    let living = lists.filter(|list| !list.iter().all(|it| is_forgotten(local, it)));
    let mut fit = living.clone().next().unwrap_or(&local.gateways).clone();
    fit.retain(|gateway| living.clone().all(|list| list.contains(gateway)));
    fit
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

    /// Which gateways to ask now, and whether through the backups too.
    pub fn request(&mut self, now: Moment, local: &mut Local) -> Option<(Vec<GatewayId>, bool)> {
        if self.unrecorded(local).is_none() {
            self.request = None;
            // What every voter has stored waits for no gateway. They are told all the same, in case two disks go back.
            let is_untold = self.last_witnessed > self.last_asked;
            self.last_asked = self.last_asked.max(self.last_witnessed);
            return is_untold.then(|| (fit_to_record(local), false));
        }
        let request = self.request.get_or_insert(Request { since: now, next_try: now });
        if !local.is_due(now, request.next_try) {
            return None;
        }
        request.next_try = now + (now - request.since).clamp(FIRST_RETRY, LAST_RETRY);
        local.wake_at(request.next_try);
        self.last_asked = local.reached;
        Some((fit_to_record(local), now > request.since))
    }

    /// Returns whether it is news, which counts once a quorum has repeated `round`.
    pub fn note_recorded(&mut self, local: &Local, gateway: GatewayId, index: u64, round: u64) -> bool {
        let is_news = self.unrecorded(local).is_some_and(|wanted| (wanted..=local.reached).contains(&index))
            && fit_to_record(local).contains(&gateway);
        if is_news {
            self.recorded.push_back((round, index));
            self.request = None;
        }
        is_news
    }

    pub fn note_heard(&mut self, gateway: GatewayId) {
        if self.wanted.as_ref().is_none_or(|wanted| !wanted.is_empty()) && !self.heard.contains(&gateway) {
            self.heard.push(gateway);
            self.wanted = None;
        }
    }

    pub fn review_gateways(&mut self) {
        (self.heard, self.wanted) = (Vec::new(), None);
    }

    pub fn wanted(&mut self, local: &Local) -> &Vec<GatewayId> {
        let (listed, enrolled) = (&local.gateways, &local.membership().gateways);
        let heard = self.heard.iter().filter(|_| !(listed.is_empty() && enrolled.is_empty()));
        let kept = enrolled.iter().chain(heard).filter(|it| !is_forgotten(local, it));
        self.wanted.get_or_insert_with(|| Membership::witnesses(listed.iter().chain(kept).copied()))
    }
}
