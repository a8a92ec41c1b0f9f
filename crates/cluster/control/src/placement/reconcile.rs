//! The controller's one decision: given the fleet as it is, which placements should change now.
//!
//! It keeps no plan from one call to the next, so a controller may die at any step.

mod returns;

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use model::RecordState;
use wire::NodeId;

use super::handovers::Handovers;
use super::load::{Demand, Load};
use super::{Planner, Timers, others};
use crate::fleet::{FEWEST_COPIES, Fleet, Placement, Service, StandIn};
use crate::health::Health;

/// Of records, in one pass. Commands wait while they are signed and written, and the next pass follows at once.
pub const MOST_CHANGES: usize = 1200;
/// How many copies for repairs a node receives at once. That is enough for a lost rack in one wave. The rest wait here,
/// where they can be put in order of urgency, or dropped when their node returns.
const REPAIRS: Ration = Ration::Received(5);
const DRAINS: Ration = Ration::TakenPartIn(4);
/// Balance is never urgent, and leaves most of that for others.
const BALANCE: Ration = Ration::TakenPartIn(1);
/// Once a pass has looked through all nodes so often, only one service in so many looks for a better place, in turn.
const SEARCHES_FOR_BALANCE: usize = 1000;
const SERVICES_PER_FURTHER_SEARCH: u64 = 64;
/// Making room for one replica goes through all services. A pass goes through so many in all.
const SERVICES_SEARCHED_FOR_ROOM: usize = 20_000;
/// In replicas.
const NEARLY_AS_EMPTY: i32 = 2;

/// The services whose records should change, most urgent first.
pub fn reconcile(fleet: &Fleet, timers: &Timers) -> Vec<Service> {
    let (mut planner, mut cases) = (Planner::without_services(fleet), Vec::new());
    for service in fleet.services.values() {
        let health = fleet.health(service);
        planner.count_service(service, &health);
        // A change to an old record would sooner or later outrank the true one, and leave out its replicas.
        // One that is not live must stay as it is, until founding or recovery takes its next step.
        if !fleet.is_behind_on(service.id) && service.state() == RecordState::Live {
            cases.push((Cow::Borrowed(service), health));
        }
    }
    timers.doubted().for_each(|node| planner.doubt(node));
    cases.sort_by_cached_key(|(service, health)| exposure(fleet, service, health));
    // Without a majority a group can't change, and each replica that it has may hold the last good copy.
    let (mut cases, mut stuck): (Vec<_>, Vec<_>) =
        cases.into_iter().partition(|(_, health)| health.can_change());

    let open = || planner.loads.values().filter(|load| load.is_open());
    let mut pass = Pass {
        most_room: open().map(Load::room).max().unwrap_or(0),
        open_racks: open().map(|load| load.rack).collect(),
        planner,
        timers,
        copying: BTreeMap::new(),
        receiving: BTreeMap::new(),
        moves: 0,
        is_repairing: false,
        awaiting_returns: BTreeSet::new(),
        handovers: Handovers::new(timers),
    };
    let state_version = fleet.state_version();
    for (service, health) in &mut cases {
        record_progress(fleet, timers, service, health);
        pass.planner.review_stand_in(timers, service, health);
        if service.placement.state_version < state_version {
            service.to_mut().placement.state_version = state_version;
        }
        if !service.placement.leaving.is_empty() {
            pass.count_copy(service, Demand::of(service, health), |node| !health.is_vouched_for(node));
        }
    }
    for (service, health) in &mut stuck {
        pass.relieve_silent_primary(service, health);
    }
    cases.iter().chain(&stuck).for_each(|(service, health)| pass.handovers.count(service, health));
    for (service, health) in &mut cases {
        pass.handovers.vacate(&mut pass.planner, service, health);
    }
    let (mut urgent_moves_wait, mut homeless) = (false, Vec::new());
    for (index, (service, health)) in cases.iter_mut().enumerate() {
        if service.no_room.is_some() {
            service.to_mut().no_room = None;
        }
        pass.relieve_hung_primary(service, health);
        let Some(member) = pass.member_to_replace(service, health) else {
            urgent_moves_wait |= pass.try_stand_in(service, health) == Outcome::Busy;
            continue;
        };
        if pass.awaits_handovers(service, health, member) {
            urgent_moves_wait = true;
            continue;
        }
        let ration = if health.is_vouched_for(member) { DRAINS } else { REPAIRS };
        match pass.try_move(service, member, ration, |_| true) {
            Outcome::Moved => {}
            Outcome::Busy => urgent_moves_wait = true,
            Outcome::Nowhere => {
                homeless.push((index, member));
                if !health.waits_for_seat(member)
                    && let Some(members) = pass.planner.pass_over(service.placement.members, member, health)
                {
                    service.to_mut().placement.members = members;
                }
            }
        }
    }
    if !homeless.is_empty() {
        cases.iter().for_each(|(service, health)| pass.expect_room(service, health));
    }
    // Those beyond the most urgent are taken to fare as the last of these did.
    let (searches_for_room, mut no_room) = ((SERVICES_SEARCHED_FOR_ROOM / cases.len().max(1)).max(1), None);
    for (place, (index, member)) in homeless.into_iter().enumerate() {
        if place < searches_for_room {
            no_room = (!pass.await_room(&mut cases, index, member))
                .then(|| pass.why_nowhere(&cases[index].0, member));
        }
        urgent_moves_wait |= no_room.is_none();
        cases[index].0.to_mut().no_room.clone_from(&no_room);
    }
    let fair_share = pass.fair_share().filter(|_| !urgent_moves_wait);
    let is_under_repair =
        |(it, health): &(Cow<Service>, Health)| !it.placement.leaving.is_empty() && !health.has_all_copies();
    pass.is_repairing = timers.misses_a_node() || cases.iter().any(is_under_repair);
    let mut at_rest = Vec::from_iter(cases.iter_mut().filter(|(it, health)| is_at_rest(it, health)));
    at_rest.retain(|(it, _)| it.placement.members.iter().all(|node| !fleet.maintained.contains_key(node)));
    // Any replica evens out a count as well as another, and a small one is the cheapest to copy.
    at_rest.sort_by_cached_key(|(it, health)| (fleet.spread_of(it.placement.members), health.memory()));
    if fair_share.is_some() {
        pass.move_back(&mut at_rest);
    }
    at_rest.into_iter().for_each(|(service, health)| pass.balance(service, health, fair_share));

    cases
        .into_iter()
        .chain(stuck)
        .filter_map(|(service, _)| next_generation(&pass.planner, service))
        .collect()
}

fn next_generation(Planner { fleet, loads, .. }: &Planner, service: Cow<Service>) -> Option<Service> {
    let Placement { addresses, members, leaving, .. } = &service.placement;
    let is_located = |node| {
        addresses.get(&node).is_some_and(|it| loads.get(&node).is_none_or(|own| own.node.address == *it))
    };
    if matches!(service, Cow::Borrowed(_))
        && addresses.len() == members.len() + leaving.len()
        && service.holders().all(is_located)
    {
        return None;
    }
    let mut service = service.into_owned();
    // A node that has been down since etcd was lost is not listed.
    let mut addresses = service.placement.addresses.clone();
    addresses.retain(|node, _| service.is_held_by(*node));
    addresses.extend(fleet.addresses(service.holders()));
    service.placement.addresses = addresses;
    (service != fleet.services[&service.id]).then(|| {
        service.placement.generation += 1;
        service
    })
}

/// Sorts first the services that the next failure is likeliest to stop: few copies, in few racks, and
/// then the large ones, whose copies would otherwise go on alone long after the rest are done.
fn exposure(fleet: &Fleet, service: &Service, health: &Health) -> impl Ord + use<> {
    let copies = health.copies();
    let margin = copies.len().saturating_sub(service.placement.members.len() / 2);
    (margin, fleet.racks_among(copies), Reverse(health.memory()), service.id)
}

/// Takes note of what the service's primary has finished.
fn record_progress(fleet: &Fleet, timers: &Timers, service: &mut Cow<Service>, health: &Health) {
    if service.started && service.placement.hand_to.is_none() && service.placement.leaving.is_empty() {
        return;
    }
    let service = service.to_mut();
    service.started |= health.is_serving();
    let has_fled = timers.has_fled_from_heir(service.id);
    let (placement, absent) = (&mut service.placement, service.stand_in.map(|it| it.absent));
    placement.hand_to.take_if(|heir| {
        health.primary() == Some(*heir)
            || has_fled
            || !fleet.is_alive(*heir)
            || fleet.maintained.contains_key(heir)
    });
    let seated = seated_members(&placement.members, health);
    if all_are_current(&seated, health) && health.have_all_moved(&seated, placement.generation) {
        placement.leaving.retain(|node| health.member(*node).is_some() || absent == Some(*node));
    }
    // Otherwise newcomers that can't catch up would pile up, each with a replica.
    let generation = placement.generation;
    placement.leaving.retain(|node| !health.has_left_with_nothing(*node, generation));
}

/// All of them, but for the newcomers of a growth. Those have no vote until all are current, which may be never.
fn seated_members(members: &[NodeId], health: &Health) -> Vec<NodeId> {
    let votes = |node: &NodeId| health.member(*node).is_some_and(|it| it.voter);
    let seated = Vec::from_iter(members.iter().copied().filter(votes));
    if seated.len() == health.voters().max(FEWEST_COPIES) { seated } else { members.to_vec() }
}

fn all_are_current(members: &[NodeId], health: &Health) -> bool {
    let copies = health.copies();
    members.iter().all(|member| copies.contains(member))
}

fn is_at_rest(service: &Service, health: &Health) -> bool {
    let placement = &service.placement;
    placement.leaving.is_empty() && placement.hand_to.is_none() && all_are_current(&placement.members, health)
}

/// How many copies a node may have under way, for another to begin.
#[derive(Clone, Copy)]
enum Ration {
    Received(usize),
    /// As the receiver, or as a possible sender.
    TakenPartIn(usize),
}

#[derive(PartialEq)]
enum Outcome {
    Moved,
    /// There is somewhere to go, once other copies have finished.
    Busy,
    Nowhere,
}

struct Pass<'a> {
    planner: Planner<'a>,
    timers: &'a Timers,
    /// As the pass began. They spare the searches that can find nothing.
    most_room: u64,
    open_racks: BTreeSet<usize>,
    /// How many copies each node takes part in.
    copying: BTreeMap<NodeId, usize>,
    /// And how many of those it receives.
    receiving: BTreeMap<NodeId, usize>,
    moves: usize,
    /// Whether lost copies are being replaced, or are about to be.
    is_repairing: bool,
    /// The nodes that keep their room for services whose copies they have kept.
    awaiting_returns: BTreeSet<NodeId>,
    handovers: Handovers<'a>,
}

impl Pass<'_> {
    /// A primary that has lost only etcd serves on, but nothing can be known of its group, and so nothing
    /// moved. Its backups pass this wish on to it.
    fn relieve_silent_primary(&self, service: &mut Cow<Service>, health: &Health) {
        // Nor does it hear of an operator's change, which can't wait.
        let is_due =
            |primary| self.timers.is_lost(service.id, primary) || health.revision() < service.intent.revision;
        let is_silent = |primary| !self.planner.fleet.is_alive(primary) && is_due(primary);
        let followers = health.followers().filter(|(_, primary)| is_silent(*primary));
        let heirs: Vec<_> = followers
            .filter(|(backup, primary)| self.planner.can_follow(service, *backup, *primary))
            .map(|(backup, _)| backup)
            .filter(|it| service.placement.members.contains(it))
            .collect();
        if !heirs.is_empty() && service.placement.hand_to.is_none_or(|heir| !heirs.contains(&heir)) {
            service.to_mut().placement.hand_to = Some(heirs[0]);
        }
    }

    /// Nor does one whose daemon waits for its disk hear of a drain, or of an operator's change. The election needs
    /// both backups' disks, so they must have saved that news.
    fn relieve_hung_primary(&self, service: &mut Cow<Service>, health: &Health) {
        let fleet = self.planner.fleet;
        let Some(primary) = health.primary().filter(|it| fleet.disk_hangs(*it)) else { return };
        let latest = (service.placement.generation, service.intent.revision);
        let has_saved = |node: &NodeId| {
            let held = fleet.reports.get(node).and_then(|reports| reports.get(&service.id)?.held);
            held.is_some_and(|it| (it.generation, it.revision) == latest) && !fleet.disk_hangs(*node)
        };
        let members = service.placement.members;
        let heirs = Vec::from_iter(health.copies().into_iter().filter(has_saved));
        let is_due = !members.contains(&primary) || health.revision() < service.intent.revision;
        // It could never take in a newcomer that is meant to succeed it.
        let has_heir = service.placement.hand_to.is_some_and(|heir| heirs.contains(&heir));
        if is_due && members.is_majority(heirs.len()) && !has_heir {
            let is_fit = |it: &NodeId| members.contains(it) && self.planner.can_follow(service, *it, primary);
            service.to_mut().placement.hand_to = heirs.into_iter().find(is_fit).or(service.placement.hand_to);
        }
    }

    /// A member that is lost; or else, unless a move is already under way, one that is being drained, or
    /// whose release or processor could not take over.
    fn member_to_replace(&self, service: &Service, health: &Health) -> Option<NodeId> {
        let members = service.placement.members;
        let fleet = self.planner.fleet;
        // A node that has lost only etcd is still a good backup, and its primary knows it.
        let is_lost = |node: &NodeId| {
            self.timers.is_lost(service.id, *node)
                && !health.is_vouched_for(*node)
                && !fleet.keeps_seats(*node)
        };
        let is_unwanted = |node: &NodeId| self.planner.is_unwanted(service, *node);
        let layout = self.planner.layout_to_gather_on(service, health, &members);
        let is_foreign = |node: &NodeId| {
            layout.is_some() && self.planner.loads.get(node).is_some_and(|load| !load.has(layout))
        };
        let may_leave = |node: &NodeId| service.placement.leaving.is_empty() || !health.is_vouched_for(*node);
        let leavers = members.into_iter().filter(is_unwanted).chain(members.into_iter().filter(is_foreign));
        members.into_iter().find(is_lost).or(leavers.into_iter().find(may_leave))
    }

    fn try_stand_in(&mut self, service: &mut Cow<Service>, health: &Health) -> Outcome {
        let Some(absent) = self.planner.member_to_stand_in_for(self.timers, service, health) else {
            return Outcome::Nowhere;
        };
        // Nothing shows yet whether a silent machine's whole rack is lost, and a guess must not cost the service a rack.
        let (before, timers) = (service.placement.members, self.timers);
        let racks =
            BTreeSet::from_iter(before.iter().filter_map(|it| Some(self.planner.loads.get(it)?.rack)));
        if self.open_racks.is_subset(&racks) {
            return Outcome::Nowhere;
        }
        let is_fit =
            |load: &Load| !racks.contains(&load.rack) && !timers.is_silent(load.id) && !load.is_doubted;
        let outcome = self.try_move(service, absent, REPAIRS, is_fit);
        if let Some(node) = service.placement.members.into_iter().find(|node| !before.contains(node)) {
            service.to_mut().stand_in = Some(StandIn { node, absent });
            self.planner.note_absent(absent);
        }
        outcome
    }

    /// A service that is short of a copy waits for nothing.
    fn awaits_handovers(&self, service: &Service, health: &Health, member: NodeId) -> bool {
        self.planner.fleet.draining.contains(&member)
            && health.is_vouched_for(member)
            && self.handovers.come_before(service, member)
    }

    /// The most replicas that a node may have without giving any to another. `None` if no node could take one.
    fn fair_share(&self) -> Option<i32> {
        let open = || self.planner.loads.values().filter(|load| load.is_open());
        let lightest =
            open().filter(|load| self.timers.has_settled(load.id)).map(|load| load.replicas).min()?;
        let mean = open().map(|load| load.replicas).sum::<i32>() / open().count() as i32;
        Some(mean.max(lightest + 1))
    }

    /// Makes at most one change for the better: to more racks, off a full node, off a hot one, or towards even load.
    /// With no `fair_share` it copies nothing. During repairs and after flights, a node that is at ease keeps its primaries.
    fn balance(&mut self, service: &mut Cow<Service>, health: &Health, fair_share: Option<i32>) {
        let (mut members, timers) = (service.placement.members, self.timers);
        // The fullest node gives first, and among equals a backup, whose move no client notices.
        let replicas_on = |node| self.planner.loads.get(&node).map_or(0, |load| load.replicas);
        members.sort_by_cached_key(|node| (Reverse(replicas_on(*node)), health.primary() == Some(*node)));
        let may_search = self.planner.searches.get() < SEARCHES_FOR_BALANCE
            || timers.is_turn_of(service.id, SERVICES_PER_FURTHER_SEARCH);
        let fair_share =
            fair_share.filter(|_| may_search && members.iter().all(|node| self.is_free(*node, BALANCE)));
        if let Some(fair_share) = fair_share
            && members
                .into_iter()
                .any(|member| self.try_balancing_move(service, health, member, fair_share) == Outcome::Moved)
        {
            return;
        }
        let Some(primary) = health.primary() else { return };
        let millicores = health.millicores();
        let layout = self.planner.layout_in_use(service, health);
        let is_fit =
            |load: &Load| load.stays_cool(millicores) && load.has(layout) && timers.may_lead(load.id);
        let heir = self.planner.least_busy(&members, is_fit).filter(|heir| *heir != primary);
        let loads = &self.planner.loads;
        let Some(source) = loads.get(&primary) else { return };
        let follows_a_flight = heir.into_iter().chain([primary]).any(|node| timers.has_seen_a_flight(node));
        if (self.is_repairing || follows_a_flight) && source.is_at_ease() {
            return;
        }
        // Moving a service that does little would cool nothing.
        let is_a_cause_of_heat =
            source.is_hot() && millicores * source.primaries.max(1) as u64 * 2 >= source.millicores;
        match heir {
            Some(heir) if is_a_cause_of_heat || source.primaries >= loads[&heir].primaries + 2 => {
                self.handovers.begin(&mut self.planner, service, health, heir);
            }
            // No backup's node has the cores, so the replica goes to one that has.
            None if is_a_cause_of_heat && fair_share.is_some() => {
                let (fleet, beside) = (self.planner.fleet, others(&service.placement, primary));
                let keeps_racks = |load: &Load| {
                    fleet.spread_of(beside.iter().copied().chain([load.id])) >= fleet.spread_of(members)
                };
                self.try_move(service, primary, BALANCE, |load| {
                    is_fit(load) && !load.is_doubted && timers.has_settled(load.id) && keeps_racks(load)
                });
            }
            _ => {}
        }
    }

    fn try_balancing_move(
        &mut self,
        service: &mut Cow<Service>,
        health: &Health,
        member: NodeId,
        fair_share: i32,
    ) -> Outcome {
        let Some(source) = self.planner.loads.get(&member) else { return Outcome::Nowhere };
        let (timers, members) = (self.timers, service.placement.members);
        let millicores = if health.primary() == Some(member) { health.millicores() } else { 0 };
        let (replicas, overfull) = (source.replicas, source.is_overfull());
        let fellows = members.iter().filter(|it| **it != member).filter_map(|it| self.planner.loads.get(it));
        let racks_beside = Vec::from_iter(fellows.map(|load| load.rack));
        let rack_mates = |load: &Load| racks_beside.iter().filter(|rack| **rack == load.rack).count();
        let mates = rack_mates(source);
        if mates == 0 && !overfull && replicas <= fair_share {
            return Outcome::Nowhere;
        }
        let beside = others(&service.placement, member);
        let awaiting_returns = self.awaiting_returns.clone();
        let is_better = |target: &Load| {
            let evens_out = overfull || target.replicas + 2 <= replicas && target.stays_cool(millicores);
            (rack_mates(target) < mates || (rack_mates(target) == mates && evens_out))
                && !target.is_doubted
                && timers.has_settled(target.id)
                && !awaiting_returns.contains(&target.id)
        };
        // It waits for the emptiest nodes. A replica that went to a fuller one would soon move again.
        let Some(ideal) = self.planner.choose(self.planner.need(service, &beside, member), is_better) else {
            return Outcome::Nowhere;
        };
        let most = self.planner.loads[&ideal].replicas + NEARLY_AS_EMPTY;
        self.try_move(service, member, BALANCE, |load| is_better(load) && load.replicas <= most)
    }

    fn try_move(
        &mut self,
        service: &mut Cow<Service>,
        member: NodeId,
        ration: Ration,
        allowed: impl Fn(&Load) -> bool,
    ) -> Outcome {
        if self.moves == MOST_CHANGES {
            return Outcome::Busy;
        }
        let beside = others(&service.placement, member);
        let need = self.planner.need(service, &beside, member);
        if need.demand.memory > self.most_room {
            return Outcome::Nowhere;
        }
        let Some(ideal) = self.planner.choose(need, &allowed) else { return Outcome::Nowhere };

        // A busy node is worth waiting for if the idle ones are doubted, or would cost the service a rack.
        let spread_with = |node| self.planner.fleet.spread_of(beside.iter().copied().chain([node]));
        let worth = |node| (self.planner.loads[&node].is_doubted, spread_with(node));
        let is_free = |node: &NodeId| self.is_free(*node, ration);
        let target = Some(ideal)
            .filter(is_free)
            .or_else(|| self.planner.choose(need, |load| allowed(load) && is_free(&load.id)));
        let may_all_send = || {
            matches!(ration, Ration::Received(_))
                || !service.placement.leaving.is_empty()
                || beside.iter().all(is_free)
        };
        match target {
            Some(target) if worth(target) == worth(ideal) && may_all_send() => {
                let demand = need.demand;
                self.planner.replace(service.to_mut(), member, target);
                self.count_copy(service, demand, |node| node == target);
                self.moves += 1;
                Outcome::Moved
            }
            _ => Outcome::Busy,
        }
    }

    /// Counts on the room that a service's leaving replicas will give back.
    fn expect_room(&mut self, service: &Service, health: &Health) {
        let memory = Demand::of(service, health).memory;
        // The planner still counts those that have only just left.
        let leaving =
            &service.placement.leaving | &self.planner.fleet.services[&service.id].placement.leaving;
        for leaving in &leaving {
            self.planner.loads.entry(*leaving).and_modify(|load| load.leaving_memory += memory);
        }
    }

    /// Whether there will be a place for a member's successor. If need be, it starts a move to make one.
    fn await_room(&mut self, cases: &mut [(Cow<Service>, Health)], index: usize, member: NodeId) -> bool {
        let beside = others(&cases[index].0.placement, member);
        let need = self.planner.need(&cases[index].0, &beside, member);
        if self.planner.loads.values().any(|load| load.fits_without(load.leaving_memory, need)) {
            return true;
        }
        let soon_at_rest =
            cases.iter().filter(|(it, health)| is_at_rest(it, health) || !it.placement.leaving.is_empty());
        let Some(way) = self.planner.make_room(need, soon_at_rest.map(|(service, _)| service.as_ref()))
        else {
            return false;
        };
        let (other, health) =
            cases.iter_mut().find(|(it, _)| it.id == way.service).expect("it was among them");
        if is_at_rest(other, health)
            && self.try_move(other, way.from, DRAINS, |load| load.id == way.to) == Outcome::Moved
        {
            let memory = Demand::of(other, health).memory;
            self.planner.loads.entry(way.from).and_modify(|load| load.leaving_memory += memory);
        }
        true
    }

    fn why_nowhere(&self, service: &Service, member: NodeId) -> String {
        let beside = others(&service.placement, member);
        self.planner.obstacles(self.planner.need(service, &beside, member)).to_string()
    }

    fn is_free(&self, node: NodeId, ration: Ration) -> bool {
        let (counts, most) = match ration {
            Ration::Received(most) => (&self.receiving, most),
            Ration::TakenPartIn(most) => (&self.copying, most),
        };
        counts.get(&node).is_none_or(|copies| *copies < most)
            && self.planner.loads.get(&node).is_none_or(|load| !load.is_absent)
    }

    fn count_copy(&mut self, service: &Service, demand: Demand, receives: impl Fn(NodeId) -> bool) {
        for member in service.placement.members.iter() {
            if let Some(load) = self.planner.loads.get_mut(member).filter(|_| receives(*member)) {
                load.incoming += demand.copied;
            }
            *self.copying.entry(*member).or_default() += 1;
            *self.receiving.entry(*member).or_default() += usize::from(receives(*member));
        }
    }
}
