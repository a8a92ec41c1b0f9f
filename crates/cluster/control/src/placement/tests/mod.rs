//! Placement and its upkeep, on made-up fleets.

mod expiry;
mod failing_disks;
mod five;
mod kept;
mod large;
mod leaving;
mod stand_ins;

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use super::*;
use crate::events::EventTracker;
use crate::fleet::{Node, Reports, SpecDigest};
use crate::health::tests::{node, report};
use crate::status::ServiceStatus;
use crate::time::Time;
use crate::versions::Versions;

const GIB: u64 = 1 << 30;

/// A fleet whose replicas do as they are told within one step of a second.
struct World {
    fleet: Fleet,
    timers: Timers,
    now: Instant,
    copies_made: usize,
    /// What each busy service uses.
    millicores: BTreeMap<ServiceId, u64>,
    /// What each large one holds.
    memory: BTreeMap<ServiceId, u64>,
    /// What new services need.
    cpu: CpuFeatures,
    replicas: Replicas,
    /// A node that is up, but whose primaries fail over at once.
    unfit: Option<NodeId>,
    /// The nodes that their peers miss. Their last reports stay until they are taken for down.
    silent: BTreeSet<NodeId>,
    /// The nodes whose replicas can't save.
    failing: BTreeSet<NodeId>,
}

impl World {
    fn new(nodes: usize, racks: usize) -> Self {
        let address = "127.0.0.1:1".parse().unwrap();
        let mut fleet = Fleet::default();
        for number in 1..=nodes {
            let rack = format!("r{}", (number - 1) % racks + 1);
            let record = Node {
                rack,
                address,
                agent: address,
                memory: 64 * GIB,
                disk: Some(256 * GIB),
                cores: 8,
                cpu: ["sse2"].into_iter().collect(),
                hides_cpu: true,
                zmm_layout: None,
                unlisted_gateway: None,
                disk_hangs: false,
                disk_is_full: false,
                is_slow: false,
                is_stopping: false,
                expires: None,
                has_expired: false,
                kept: Default::default(),
                versions: Versions::of_this_build(),
            };
            fleet.nodes.insert(node(number), record);
            fleet.reports.insert(node(number), Reports::new());
        }
        let now = Instant::now();
        Self {
            fleet,
            timers: Timers::new(Timeouts::default(), now),
            now,
            copies_made: 0,
            millicores: BTreeMap::new(),
            memory: BTreeMap::new(),
            cpu: ["sse2"].into_iter().collect(),
            replicas: Replicas::Three,
            unfit: None,
            silent: BTreeSet::new(),
            failing: BTreeSet::new(),
        }
    }

    fn with_services(mut self, count: usize) -> Self {
        self.run(count, GIB).unwrap();
        self
    }

    fn run(&mut self, count: usize, reserve: u64) -> Result<(), Refusal> {
        let mut planner = Planner::new(&self.fleet);
        let ids = (self.fleet.services.len() as u64..).take(count).map(ServiceId);
        let placed: Vec<_> = ids
            .map(|id| Ok((id, planner.admit(id, self.replicas, reserve, &self.cpu)?)))
            .collect::<Result<_, _>>()?;
        for (id, placement) in placed {
            let cpu = self.cpu.clone();
            let (name, address) = (format!("s{}", id.0).parse().unwrap(), Ipv4Addr::UNSPECIFIED);
            self.fleet.services.insert(
                id,
                Service {
                    id,
                    name,
                    address,
                    spec: SpecDigest::default(),
                    reserve,
                    connect_to: Vec::new(),
                    labels: Default::default(),
                    archive: None,
                    standby: None,
                    former_standby: None,
                    is_withdrawn: false,
                    cpu,
                    asked_cpu: None,
                    started: false,
                    no_room: None,
                    stand_in: None,
                    intent: Default::default(),
                    history: Default::default(),
                    placement,
                },
            );
        }
        self.pass(1);
        Ok(())
    }

    fn pass(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.now += Duration::from_secs(1);
            self.obey();
            for service in self.decide() {
                let before = &self.fleet.services[&service.id].placement.members;
                self.copies_made +=
                    service.placement.members.iter().filter(|new| !before.contains(new)).count();
                self.fleet.services.insert(service.id, service);
            }
        }
    }

    fn decide(&mut self) -> Vec<Service> {
        self.timers.observe(&self.fleet, self.now);
        reconcile(&self.fleet, &self.timers)
    }

    fn obey(&mut self) {
        let mut reports: BTreeMap<_, _> =
            self.fleet.reports.keys().map(|node| (*node, Reports::new())).collect();
        for service in self.fleet.services.values() {
            let Placement { members, hand_to, .. } = service.placement;
            let is_heard = |node: &NodeId| self.fleet.is_alive(*node) && !self.silent.contains(node);
            let current: Vec<_> = members.into_iter().filter(is_heard).collect();
            let incumbent = self.fleet.health(service).primary();
            let stays = incumbent.filter(|node| Some(*node) != self.unfit);
            let heirs = members.into_iter().filter(|node| Some(*node) != self.unfit);
            let primary = hand_to.into_iter().chain(stays).chain(heirs).find(|n| current.contains(n));
            for node in current.iter().chain(&service.stand_in.map(|it| it.absent).filter(is_heard)) {
                let mut report = report(*node, 1, primary.unwrap(), &members, &current);
                report.replica.handed_over = primary == hand_to;
                report.replica.generation = service.placement.generation;
                report.replica.disk_error = self.failing.contains(node).then(|| "it fails".into());
                report.memory = self.memory.get(&service.id).copied().unwrap_or(0);
                report.millicores = self.millicores.get(&service.id).copied();
                report.absent = service.holders().filter(|it| self.silent.contains(it)).collect();
                reports.get_mut(node).unwrap().insert(service.id, report);
            }
        }
        for (node, mut last) in self.silent.iter().filter_map(|node| self.fleet.reports.remove_entry(node)) {
            last.values_mut().for_each(|report| report.replica.term.0 = 0);
            reports.insert(node, last);
        }
        self.fleet.reports = reports;
    }

    fn set_rack(&mut self, rack: &str, alive: bool) {
        for (id, _) in self.fleet.nodes.iter().filter(|(_, node)| node.rack == rack) {
            self.fleet.reports.remove(id);
            self.fleet.reports.extend(alive.then(|| (*id, Reports::new())));
        }
    }

    fn members(&self) -> [NodeId; 3] {
        *self.fleet.services[&ServiceId(0)].placement.members.as_array().unwrap()
    }

    fn all_are_protected_in(&self, racks: usize) -> bool {
        self.fleet.services.values().all(|service| {
            let copies = self.fleet.health(service).copies();
            copies.len() == 3 && self.fleet.racks_among(copies) == racks
        })
    }

    /// The least and the most of something, over the nodes.
    fn range(&self, measure: impl Fn(&Load) -> i32) -> (i32, i32) {
        let values: BTreeSet<_> = Planner::new(&self.fleet).loads.values().map(measure).collect();
        (*values.first().unwrap(), *values.last().unwrap())
    }
}

#[test]
fn newcomers_that_never_catch_up_do_not_pile_up() {
    let mut world = World::new(18, 3).with_services(1);
    let (id, [primary, backup, dead]) = (ServiceId(0), world.members());
    world.fleet.reports.remove(&dead);
    for _ in 0..400 {
        world.now += Duration::from_secs(1);
        let service = world.fleet.services[&id].clone();
        for (node, reports) in &mut world.fleet.reports {
            let mut report = match [primary, backup].contains(node) {
                true => report(*node, 1, primary, &[primary, backup, dead], &[primary, backup]),
                false => Default::default(),
            };
            report.replica.generation = service.placement.generation;
            *reports = service.is_held_by(*node).then_some((id, report)).into_iter().collect();
        }
        let decided = world.decide();
        world.fleet.services.extend(decided.into_iter().map(|service| (id, service)));
        let leaving = &world.fleet.services[&id].placement.leaving;
        assert!(
            leaving.len() <= 2 && (leaving.contains(&dead) || world.members().contains(&dead)),
            "{leaving:?}"
        );
    }
    assert!(world.fleet.services[&id].placement.generation > 8);
}

#[test]
fn a_node_whose_disk_hangs_gets_no_replica_until_that_has_passed() {
    let mut world = World::new(4, 4);
    world.fleet.nodes.get_mut(&node(4)).unwrap().disk_hangs = true;
    world = world.with_services(8);
    world.pass(200);
    assert_eq!((world.fleet.replicas_on(node(4)), world.copies_made), (0, 0));
    world.fleet.nodes.get_mut(&node(4)).unwrap().disk_hangs = false;
    world.pass(200);
    assert!(world.fleet.replicas_on(node(4)) > 0);
}

#[test]
fn a_newcomer_whose_disk_hangs_is_soon_given_up() {
    let mut world = World::new(4, 4).with_services(1);
    let (id, members @ [primary, backup, hung]) = (ServiceId(0), world.members());
    world.fleet.nodes.get_mut(&hung).unwrap().disk_hangs = true;
    for node in [primary, backup] {
        let report = report(node, 1, primary, &members, &[primary, backup]);
        world.fleet.reports.insert(node, [(id, report)].into());
    }
    world.fleet.reports.insert(hung, Reports::new());
    world.decide();
    world.now += Timeouts::default().grace;
    assert!(!world.decide()[0].placement.members.contains(&hung));
}

#[test]
fn status_shows_the_lost_copies_of_a_service_that_has_exited() {
    let mut world = World::new(3, 3).with_services(1);
    world.set_rack("r3", false);
    world.obey();
    for report in world.fleet.reports.values_mut().flat_map(|reports| reports.values_mut()) {
        report.replica.program =
            model::ProgramState::Exited(model::Exit { status: 0, reason: "was stopped".into() });
    }
    assert_eq!(ServiceStatus::all(&world.fleet)[0].reason.as_deref(), Some("was stopped; no word from n3"));
}

#[test]
fn status_says_how_to_be_rid_of_a_service_that_was_never_founded() {
    let mut world = World::new(3, 3).with_services(1);
    world
        .fleet
        .services
        .values_mut()
        .for_each(|service| (service.placement.generation, service.started) = (1, false));
    world.fleet.reports.values_mut().for_each(Reports::clear);
    assert!(ServiceStatus::all(&world.fleet)[0].reason.as_ref().unwrap().contains("understudy rm s0"));
}

#[test]
fn a_replica_that_has_left_is_kept_until_every_member_knows_of_the_move() {
    let misses: [fn(&mut model::Report); 2] = [|it| it.generation -= 1, |it| it.changing = true];
    for miss in misses {
        let mut world = World::new(4, 4).with_services(1);
        let (id, leaver) = (ServiceId(0), world.members()[1]);
        world.fleet.draining.insert(leaver);
        world.pass(1);
        world.obey();
        let is_let_go = |world: &mut World| world.decide().iter().any(|it| it.placement.leaving.is_empty());
        assert!(is_let_go(&mut world));
        let primary = world.fleet.health(&world.fleet.services[&id]).primary().unwrap();
        miss(&mut world.fleet.reports.get_mut(&primary).unwrap().get_mut(&id).unwrap().replica);
        assert!(!is_let_go(&mut world));
    }
}

#[test]
fn a_deposed_primarys_word_deletes_no_replica() {
    let mut world = World::new(4, 4).with_services(1);
    let id = ServiceId(0);
    world.fleet.draining.insert(world.members()[1]);
    world.pass(1);
    world.obey();
    let (backup, _) = world.fleet.health(&world.fleet.services[&id]).followers().next().unwrap();
    let report = &mut world.fleet.reports.get_mut(&backup).unwrap().get_mut(&id).unwrap().replica;
    (report.term.0, report.primary) = (2, None);
    assert!(world.decide().iter().all(|it| !it.placement.leaving.is_empty()));
}

#[test]
fn a_lone_copy_gets_new_machines_only_for_a_successor() {
    let mut world = World::new(5, 5).with_services(1);
    let (id, members @ [survivor, ..]) = (ServiceId(0), world.members());
    members[1..].iter().for_each(|lost| _ = world.fleet.reports.remove(lost));
    world.pass(20);
    assert_eq!(world.members(), members);
    let fleet = &world.fleet;
    let successor = Planner::new(fleet)
        .place_anew(&fleet.services[&id], Members::Three(members), |node| !fleet.is_alive(node));
    assert!(successor.members.iter().all(|member| fleet.is_alive(*member)));
    assert_eq!((successor.members[0], successor.addresses.len()), (survivor, 3));
}

#[test]
fn a_fleet_is_spread_evenly_and_heals_and_evens_out_after_a_lost_rack() {
    let mut world = World::new(300, 8).with_services(2400);
    assert!(world.all_are_protected_in(3));
    assert_eq!(world.range(|load| load.primaries), (8, 8));
    let (fewest, most) = world.range(|load| load.replicas);
    assert!(fewest >= 22 && most <= 26, "{fewest} to {most} replicas a node");
    let everyone: Vec<_> = world.fleet.nodes.keys().copied().collect();
    let (partners, _) =
        world.range(|load| everyone.iter().filter(|n| load.shared_with(&[**n]) > 0).count() as i32);
    assert!(partners >= 12, "a node shares its services with only {partners} others");

    world.set_rack("r1", false);
    world.pass(20);
    assert!(world.all_are_protected_in(3));

    let repairs = std::mem::take(&mut world.copies_made);
    world.set_rack("r1", true);
    world.pass(80);
    assert!(world.copies_made < repairs * 5 / 4, "{} moves undo {repairs} repairs", world.copies_made);
    assert!(world.all_are_protected_in(3));
    let (replicas, primaries) = (world.range(|load| load.replicas), world.range(|load| load.primaries));
    assert!(replicas.0 >= 23 && replicas.1 <= 25, "{replicas:?}");
    assert!(primaries.0 >= 6 && primaries.1 <= 10, "{primaries:?}");
    assert_eq!(world.decide(), [], "balancing comes to an end");
}

#[test]
fn a_service_doubles_up_in_a_rack_only_until_a_third_has_room() {
    let mut world = World::new(6, 3).with_services(1);
    world.set_rack("r2", false);
    world.pass(15);
    assert!(world.all_are_protected_in(2));
    world.set_rack("r2", true);
    world.pass(35);
    assert!(world.all_are_protected_in(3));
}

#[test]
fn a_rack_that_flaps_causes_no_storm() {
    let flap = |down, up| {
        let mut world = World::new(12, 4).with_services(24);
        world.pass(60);
        world.copies_made = 0;
        let mut copies = Vec::new();
        for _ in 0..6 {
            world.set_rack("r1", false);
            world.pass(down);
            world.set_rack("r1", true);
            world.pass(up);
            copies.push(std::mem::take(&mut world.copies_made));
        }
        copies
    };
    assert_eq!(flap(6, 8), [0; 6]);
    assert_eq!(flap(20, 50)[2..], [0; 4]);
}

#[test]
fn a_node_that_primaries_have_failed_over_from_gets_none_back_until_it_has_settled_again() {
    let mut world = World::new(12, 4).with_services(96);
    world.pass(60);
    let primaries = |world: &World| Planner::new(&world.fleet).loads[&node(1)].primaries;
    world.unfit = Some(node(1));
    for _ in 0..25 {
        world.pass(1);
        assert_eq!(primaries(&world), 0);
    }
    world.unfit = None;
    world.pass(20);
    assert!(primaries(&world) >= 7);
}

#[test]
fn a_node_gets_no_primary_back_while_it_is_slow_and_ever_later_if_they_keep_fleeing_it() {
    let mut world = World::new(6, 3).with_services(24);
    world.pass(60);
    let primaries = |world: &World| Planner::new(&world.fleet).loads[&node(1)].primaries;
    let mut seconds_without_after = |slow_for| {
        world.unfit = Some(node(1));
        world.obey();
        for report in world.fleet.reports.values_mut().flat_map(|reports| reports.values_mut()) {
            report.replica.handed_over = true;
            report.replica.flight = Some(model::Flight { from: node(1), lack: model::Lack::Cores });
        }
        world.decide();
        world.unfit = None;
        let is_back = |second: &u32| {
            world.fleet.nodes.get_mut(&node(1)).unwrap().is_slow = *second <= slow_for;
            world.pass(1);
            primaries(&world) > 0
        };
        let seconds = (1..1000).find(is_back).unwrap();
        world.pass(10);
        seconds
    };
    assert_eq!([300, 0, 0].map(&mut seconds_without_after), [330, 60, 120]);
}

#[test]
fn nodes_that_are_at_ease_keep_the_primaries_that_have_fled_to_them_for_an_hour() {
    let mut world = World::new(6, 3).with_services(24);
    world.millicores = world.fleet.services.keys().map(|id| (*id, 300)).collect();
    world.pass(60);
    world.unfit = Some(node(1));
    world.obey();
    for report in world.fleet.reports.values_mut().flat_map(|reports| reports.values_mut()) {
        report.replica.handed_over = true;
        report.replica.flight = Some(model::Flight { from: node(1), lack: model::Lack::Cores });
    }
    world.decide();
    world.unfit = None;
    let primaries = |world: &World| {
        Vec::from_iter(world.fleet.services.values().map(|it| world.fleet.health(it).primary()))
    };
    let after_flight = primaries(&world);
    world.pass(3600);
    assert_eq!(primaries(&world), after_flight);
    world.pass(300);
    assert!(primaries(&world).contains(&Some(node(1))));
}

#[test]
fn a_handover_is_not_ordered_again_when_the_primary_has_fled_from_its_heir_between_two_reports() {
    let mut world = World::new(3, 3).with_services(1);
    world.pass(60);
    let id = ServiceId(0);
    let primary = world.fleet.health(&world.fleet.services[&id]).primary().unwrap();
    let heir = world.members().into_iter().find(|it| *it != primary).unwrap();
    let flee = |world: &mut World| {
        for report in world.fleet.reports.values_mut().flat_map(|reports| reports.values_mut()) {
            report.replica.term.0 += 2;
            report.replica.flight = Some(model::Flight { from: heir, lack: model::Lack::Link });
        }
        Vec::from_iter(world.decide().iter().map(|it| it.placement.hand_to))
    };
    flee(&mut world);
    world.fleet.services.get_mut(&id).unwrap().placement.hand_to = Some(heir);
    assert!(world.decide().is_empty(), "an earlier flight says nothing of this handover");
    assert_eq!(flee(&mut world), [None]);
    assert!(!world.timers.may_lead(heir));
}

#[test]
fn even_a_new_controller_evens_out_primaries_while_repairs_wait_for_their_turn() {
    let mut world = World::new(8, 8).with_services(128);
    world.pass(60);
    world.set_rack("r1", false);
    world.timers = Timers::new(Timeouts::default(), world.now);
    world.obey();
    world.decide();
    world.now += Timeouts::default().grace;
    let decided = world.decide();
    assert!(decided.iter().filter(|it| !it.placement.leaving.is_empty()).count() < 40, "no repair waits");
    assert!(decided.iter().any(|it| it.placement.leaving.is_empty() && it.placement.hand_to.is_some()));
}

#[test]
fn during_repairs_only_nodes_that_are_short_of_cores_hand_primaries_over() {
    let handovers_during_repairs = |millicores| {
        let mut world = World::new(40, 8).with_services(320);
        world.pass(60);
        world.millicores = world.fleet.services.keys().map(|id| (*id, millicores)).collect();
        world.silence("r1");
        world.obey();
        let handovers = world.decide().iter().filter(|it| it.placement.hand_to.is_some()).count();
        let (_, most) = world.range(|load| load.primaries);
        world.set_rack("r1", false);
        world.pass(60);
        let (_, in_the_end) = world.range(|load| load.primaries);
        println!("{handovers} handovers at once; the most primaries went from {most} to {in_the_end}");
        assert!(in_the_end < most);
        handovers
    };
    assert_eq!(handovers_during_repairs(100), 0);
    assert!(handovers_during_repairs(420) > 0);
}

#[test]
fn a_new_service_leaves_a_lone_slow_copy_of_system_files_only_for_a_node_that_has_none() {
    let moves_while_copying = |seats: &[usize]| {
        let mut world = World::new(4, 4).with_services(4);
        let members = world.members();
        let spare = (1..=4).map(node).find(|it| !members.contains(it)).unwrap();
        for slow in seats.iter().map(|seat| members.get(*seat).unwrap_or(&spare)) {
            let reports = world.fleet.reports.get_mut(slow).unwrap();
            reports.values_mut().for_each(|it| it.replica.system_files_percent = Some(10));
        }
        let placed =
            Planner::new(&world.fleet).place_without_stragglers(&world.fleet.services[&ServiceId(0)]);
        placed.map(|it| it.members.iter().position(|node| *node == spare).unwrap())
    };
    assert_eq!([&[0][..], &[2]].map(moves_while_copying), [Some(0), Some(2)]);
    assert_eq!([&[][..], &[1, 2], &[0, 1, 2], &[2, 3]].map(moves_while_copying), [None; 4]);
}

#[test]
fn a_new_service_names_and_leaves_a_member_that_alone_still_fetches_the_programs_files() {
    let mut world = World::new(4, 4).with_services(1);
    let (id, slow) = (ServiceId(0), world.members()[2]);
    let report = world.fleet.reports.get_mut(&slow).unwrap().get_mut(&id).unwrap();
    report.replica.first_files = Some(model::FirstFiles::Coming);
    let service = &world.fleet.services[&id];
    let reason = ServiceStatus::of(&world.fleet, service).reason.unwrap();
    assert_eq!(reason, format!("{slow} is fetching the program's files"));
    assert!(!Planner::new(&world.fleet).place_without_stragglers(service).unwrap().members.contains(&slow));
}

#[test]
fn a_large_repair_goes_to_a_node_that_has_its_cores_and_gets_no_small_ones_beside_it() {
    for slow in 2..=8 {
        let mut world = World::new(8, 8).with_services(40);
        world.pass(60);
        let lost = Vec::from_iter(world.fleet.services.values().filter(|it| it.is_held_by(node(1))).cloned());
        world.memory = lost.iter().map(|it| (it.id, GIB / 5)).collect();
        world.memory.insert(lost[0].id, 2 * GIB);
        world.fleet.nodes.get_mut(&node(slow)).unwrap().is_slow = true;
        world.fleet.reports.remove(&node(1));
        while world.fleet.services[&lost[0].id].placement.members.contains(&node(1)) {
            world.pass(1);
        }
        let receiver = |before: &Service| {
            world.fleet.services[&before.id].placement.members.into_iter().find(|it| !before.is_held_by(*it))
        };
        let beside = lost[1..].iter().filter(|it| receiver(it) == receiver(&lost[0])).count();
        assert!(
            receiver(&lost[0]) != Some(node(slow)) && beside == 0,
            "{beside} beside it, with n{slow} slow"
        );
    }
}

#[test]
fn a_node_that_joins_is_filled_with_small_replicas() {
    let mut world = World::new(12, 12);
    world.fleet.draining.insert(node(1));
    world = world.with_services(48);
    world.memory = (0..12).map(|id| (ServiceId(id), GIB / 2)).collect();
    world.pass(60);
    world.fleet.draining.clear();
    world.pass(120);
    let moved = world.fleet.services.values().filter(|it| it.placement.members.contains(&node(1)));
    let large = Vec::from_iter(moved.map(|it| world.memory.contains_key(&it.id)));
    assert!(large.len() >= 10 && !large.contains(&true), "{large:?}");
}

#[test]
fn a_service_without_a_majority_is_left_as_it_is() {
    let mut world = World::new(6, 3).with_services(1);
    let members = world.members();
    world.fleet.reports.retain(|node, _| !members[1..].contains(node));
    world.pass(120);
    assert_eq!(world.members(), members);
}

#[test]
fn a_backup_that_has_lost_only_etcd_is_kept() {
    let mut world = World::new(6, 3).with_services(1);
    let backup = world.members()[2];
    world.fleet.reports.remove(&backup);
    world.decide();
    world.now += Duration::from_secs(600);
    assert_eq!(world.decide(), []);
}

#[test]
fn a_leaving_replica_is_kept_until_its_replacement_is_current() {
    let mut world = World::new(6, 3).with_services(1);
    let drained = world.members()[0];
    world.fleet.draining.insert(drained);
    world.pass(1);
    world.obey();
    let moved = world.decide().remove(0);
    assert_eq!(moved.placement.leaving, [drained].into());
    assert!(world.fleet.health(&moved).primary().is_some_and(|heir| moved.placement.members.contains(&heir)));
    world.fleet.services.insert(moved.id, moved);
    assert_eq!(world.decide(), []);
    world.pass(1);
    assert!(!world.fleet.services[&ServiceId(0)].is_held_by(drained));
}

#[test]
fn repairs_go_before_drains_and_are_rationed() {
    let mut world = World::new(5, 5).with_services(80);
    world.fleet.reports.remove(&node(1));
    world.pass(10);
    world.fleet.draining.insert(node(2));
    world.now += Duration::from_secs(1);
    let moves = world.decide();
    let copies = Vec::from_iter(moves.iter().filter(|it| !it.placement.leaving.is_empty()));
    assert!(!copies.is_empty() && copies.iter().all(|it| it.placement.leaving.contains(&node(1))));
    for receiver in (2..=5).map(node) {
        let is_new_there =
            |it: &&&Service| it.is_held_by(receiver) && !world.fleet.services[&it.id].is_held_by(receiver);
        assert!(copies.iter().filter(is_new_there).count() <= 5);
    }
}

#[test]
fn a_drain_with_nowhere_to_go_is_refused() {
    let mut world = World::new(4, 3).with_services(4);
    assert_eq!(Planner::new(&world.fleet).check_drain(&[node(1)]), Ok(()));
    world.fleet.draining.insert(node(1));
    let refusal = Planner::new(&world.fleet).check_drain(&[node(2)]).unwrap_err().to_string();
    assert!(refusal.contains("nowhere to go") && refusal.contains("drained: 1"), "{refusal}");
}

#[test]
fn room_is_kept_for_a_lost_rack() {
    let mut world = World::new(6, 3);
    assert!(matches!(world.run(1, 65 * GIB), Err(Refusal::NoRoom(..))));
    assert_eq!(world.run(5, 16 * GIB), Ok(()));
    assert!(matches!(world.run(1, 16 * GIB), Err(Refusal::NoSpareRack(_))));
}

#[test]
fn a_primary_counts_with_the_copies_that_it_cannot_drop() {
    let mut world = World::new(3, 3).with_services(1);
    let service = world.fleet.services.values().next().unwrap().clone();
    world.memory.insert(service.id, 4 * GIB);
    world.pass(1);
    let primary = world.fleet.health(&service).primary().unwrap();
    for (duplicates, on_primary) in [(GIB, 5 * GIB), (4 * GIB, 8 * GIB)] {
        world.fleet.reports.get_mut(&primary).unwrap().get_mut(&service.id).unwrap().duplicates = duplicates;
        for load in Planner::new(&world.fleet).loads.values() {
            assert_eq!(load.memory - REPLICA_OVERHEAD, if load.id == primary { on_primary } else { 5 * GIB });
        }
    }
}

#[test]
fn survivors_that_lack_room_are_not_overfilled() {
    let mut world = World::new(6, 3);
    world.run(2, 40 * GIB).unwrap();
    world.set_rack("r1", false);
    world.pass(60);
    assert_eq!(world.copies_made, 0);
    assert!(world.fleet.services.values().all(|it| it.no_room.as_ref().unwrap().contains("short of memory")));
    world.set_rack("r1", true);
    world.pass(1);
    assert!(world.fleet.services.values().all(|it| it.no_room.is_none()));
}

#[test]
fn replicas_go_only_where_the_cpu_can_run_them() {
    let mut world = World::new(6, 3);
    for (id, record) in &mut world.fleet.nodes {
        record.cpu = if *id <= node(3) { ["avx", "avx512f", "sse2"] } else { ["avx", "sha_ni", "sse2"] }
            .into_iter()
            .collect();
    }
    assert_eq!(world.fleet.cpu_for(None), ["avx", "sse2"].into_iter().collect());
    world.cpu = world.fleet.cpu_for(Some(&["avx512f".to_owned(), "sse2".to_owned()]));
    world.run(6, GIB).unwrap();
    assert!(world.fleet.services.values().flat_map(Service::holders).all(|holder| holder <= node(3)));
    assert!(
        Planner::new(&world.fleet)
            .check_drain(&[node(1)])
            .unwrap_err()
            .to_string()
            .contains("CPU features (avx512f): 3")
    );
}

#[test]
fn a_service_that_asks_for_32_bit_programs_keeps_its_instructions_and_to_the_nodes_that_run_them() {
    let (without, with) = (["avx", "sse2"], ["avx", "ia32", "sse2"]);
    for hides_cpu in [true, false] {
        let mut world = World::new(4, 4);
        for (&id, record) in &mut world.fleet.nodes {
            let names = if id == node(4) { &without[..] } else { &with };
            (record.cpu, record.hides_cpu) = (names.iter().copied().collect(), hides_cpu);
        }
        assert_eq!(world.fleet.cpu_for(None), without.into_iter().collect());
        world.cpu = world.fleet.cpu_for(Some(&["ia32".to_owned()]));
        assert_eq!(world.cpu, with.into_iter().collect());
        world.run(4, GIB).unwrap();
        assert!(world.fleet.services.values().flat_map(Service::holders).all(|holder| holder <= node(3)));
        let refusal = Planner::new(&world.fleet).check_drain(&[node(1)]).unwrap_err().to_string();
        assert!(refusal.contains("ia32"), "{refusal}");
    }
}

#[test]
fn a_service_that_began_with_protection_keys_never_moves_to_a_node_without() {
    let (plain, keyed) = (["sse2"], ["ospke", "sse2"]);
    for hides_cpu in [true, false] {
        let mut world = World::new(4, 4);
        for record in world.fleet.nodes.values_mut() {
            (record.cpu, record.hides_cpu) = (keyed.into_iter().collect(), hides_cpu);
            assert!(record.can_show(&plain.into_iter().collect()), "a service without them may come here");
        }
        world.cpu = world.fleet.cpu_for(None);
        assert_eq!(world.cpu, keyed.into_iter().collect());
        assert_eq!(world.fleet.cpu_for(Some(&["sse2".to_owned()])), world.cpu);

        world.fleet.nodes.get_mut(&node(4)).unwrap().cpu = plain.into_iter().collect();
        assert_eq!(world.fleet.cpu_for(None), plain.into_iter().collect());
        world.run(4, GIB).unwrap();
        assert!(world.fleet.services.values().flat_map(Service::holders).all(|holder| holder <= node(3)));
        let refusal = Planner::new(&world.fleet).check_drain(&[node(1)]).unwrap_err().to_string();
        assert!(refusal.contains("ospke"), "{refusal}");
    }
}

#[test]
fn a_service_with_avx512_never_moves_to_a_processor_that_saves_its_registers_elsewhere() {
    let mut world = World::new(7, 3);
    let set_layouts = |world: &mut World, last: usize| {
        for (id, record) in &mut world.fleet.nodes {
            record.cpu = ["avx512f", "sse2"].into_iter().collect();
            record.zmm_layout =
                Some(if *id <= node(last) { "zmm16_at_1664" } else { "zmm16_at_1408" }.into());
        }
    };
    set_layouts(&mut world, 7);
    world.cpu = world.fleet.cpu_for(None);
    assert_eq!(world.cpu, ["avx512f", "sse2", "zmm16_at_1664"].into_iter().collect());

    set_layouts(&mut world, 4);
    assert_eq!(world.fleet.cpu_for(None), ["sse2"].into_iter().collect());
    assert_eq!(world.fleet.cpu_for(Some(&["avx512f".to_owned(), "sse2".to_owned()])), world.cpu);
    world.run(7, GIB).unwrap();
    assert!(world.fleet.services.values().flat_map(Service::holders).all(|holder| holder <= node(4)));
}

#[test]
fn a_service_of_the_first_release_keeps_to_the_layout_of_its_nodes() {
    let mut world = World::new(8, 8);
    world.cpu = ["avx512f", "sse2"].into_iter().collect();
    world.fleet.nodes.values_mut().for_each(|record| record.cpu = world.cpu.clone());
    world.run(1, GIB).unwrap();
    let members = world.members();
    for (id, record) in &mut world.fleet.nodes {
        record.zmm_layout = Some(if members.contains(id) { "zmm16_at_1664" } else { "zmm16_at_1408" }.into());
    }
    assert!(Planner::new(&world.fleet).check_drain(&members[..1]).is_err());
    let spare = world.fleet.nodes.iter_mut().find(|(id, _)| !members.contains(id)).unwrap().1;
    spare.zmm_layout = Some("zmm16_at_1664".into());
    assert!(Planner::new(&world.fleet).check_drain(&members[..1]).is_ok());
}

/// Services of release 0.1, placed when no node told its layout. The first `intels` nodes have one, and the rest another.
fn spread_over_two_makers(nodes: usize, intels: usize, services: usize) -> World {
    let mut world = World::new(nodes, 3);
    world.cpu = ["avx512f", "sse2"].into_iter().collect();
    world.fleet.nodes.values_mut().for_each(|record| record.cpu = world.cpu.clone());
    world.run(services, GIB).unwrap();
    for (id, record) in &mut world.fleet.nodes {
        record.zmm_layout = Some(if *id <= node(intels) { "zmm16_at_1664" } else { "zmm16_at_1408" }.into());
    }
    world
}

/// Checks at each step that no program has changed maker. Gives the fewest members that any could go on at.
fn fewest_heirs_after(world: &mut World, seconds: u64) -> usize {
    let layout_on = |fleet: &Fleet, node| fleet.nodes[&node].zmm_layout.clone();
    let in_use = |fleet: &Fleet| {
        Vec::from_iter(
            fleet.services.values().map(|it| layout_on(fleet, fleet.health(it).primary().unwrap())),
        )
    };
    let before = in_use(&world.fleet);
    for _ in 0..seconds {
        world.pass(1);
        assert_eq!(in_use(&world.fleet), before);
    }
    let heirs = |(service, layout): (&Service, _)| {
        service.placement.members.iter().filter(|it| layout_on(&world.fleet, **it) == layout).count()
    };
    world.fleet.services.values().zip(before).map(heirs).min().unwrap()
}

#[test]
fn services_of_the_first_release_gather_on_the_maker_of_their_primary() {
    for (nodes, intels, heirs) in [(12, 6, 3), (12, 3, 3), (9, 4, 3), (6, 2, 2), (4, 1, 1)] {
        let mut world = spread_over_two_makers(nodes, intels, 24);
        assert_eq!(fewest_heirs_after(&mut world, 600), heirs, "{intels} of {nodes}");
        let copies_made = world.copies_made;
        fewest_heirs_after(&mut world, 100);
        assert_eq!(world.copies_made, copies_made, "{intels} of {nodes} never came to rest");
        let is_settled = |it: &Service| it.no_room.is_none() && it.placement.leaving.is_empty();
        assert!(world.fleet.services.values().all(is_settled));
    }
}

#[test]
fn a_drain_hands_no_program_to_the_other_maker() {
    let mut world = spread_over_two_makers(8, 4, 24);
    world.fleet.draining.insert(node(1));
    assert_eq!(fewest_heirs_after(&mut world, 600), 3);
    assert_eq!(world.fleet.replicas_on(node(1)), 0);
    assert!(Planner::new(&spread_over_two_makers(5, 1, 5).fleet).check_drain(&[node(1)]).is_err());
}

#[test]
fn a_service_from_before_nodes_told_their_layout_stays_on_one_that_cannot_hide_features() {
    let mut record = World::new(1, 1).fleet.nodes.into_values().next().unwrap();
    let cpu: CpuFeatures = ["avx512f", "sse2"].into_iter().collect();
    (record.cpu, record.hides_cpu, record.zmm_layout) = (cpu.clone(), false, Some("zmm16_at_1408".into()));
    assert!(record.can_show(&cpu) && record.can_show(&cpu.names().chain(["zmm16_at_1408"]).collect()));
}

#[test]
fn a_node_that_cannot_hide_features_gets_only_services_that_may_use_them_all() {
    let mut world = World::new(7, 3);
    for (_, record) in world.fleet.nodes.range_mut(..=node(4)) {
        (record.cpu, record.hides_cpu) = (["sse2", "sse4a"].into_iter().collect(), false);
    }
    assert!(world.fleet.cpu_for(None).has("sse4a"), "most nodes can show nothing else");
    world.run(6, GIB).unwrap();
    assert!(world.fleet.services.values().flat_map(Service::holders).all(|holder| holder > node(4)));
}

#[test]
fn a_drain_that_needs_every_last_place_is_done_however_the_replicas_lie() {
    let pairs = || (1..=5).flat_map(|one| (1..one).map(move |other| [one, other]));
    let spreads =
        Vec::from_iter(pairs().map(|lacking| (1..=5).filter(move |it| !lacking.contains(it)).map(node)));
    for choice in 0..spreads.len().pow(4) {
        let mut world = World::new(5, 5).with_services(4);
        world.fleet.nodes.values_mut().for_each(|node| node.memory = 3 * GIB + GIB / 2);
        for (digit, service) in (0..).zip(world.fleet.services.values_mut()) {
            let spread = spreads[choice / spreads.len().pow(digit) % spreads.len()].clone();
            service.placement.members = Vec::from_iter(spread).try_into().unwrap();
            service.placement.hand_to = None;
        }
        world.obey();
        let most = |world: &World| world.range(|load| (load.memory / GIB) as i32).1;
        if most(&world) > 3 {
            continue;
        }
        assert_eq!(Planner::new(&world.fleet).check_drain(&[node(5)]), Ok(()), "{choice}");
        world.fleet.draining.insert(node(5));
        for _ in 0..15 {
            world.pass(1);
            assert!(
                most(&world) <= 3 && world.fleet.services.values().all(|it| it.no_room.is_none()),
                "{choice}"
            );
        }
        assert!(
            world.fleet.services.values().all(|it| it.holders().all(|holder| holder != node(5))),
            "{choice}"
        );
        assert!(world.all_are_protected_in(3) && world.copies_made <= 6, "{choice}: {}", world.copies_made);
    }
}

#[test]
fn hot_services_that_meet_are_parted_and_then_left_alone() {
    // In the second case every node that they have a replica on is hot too.
    for heated_nodes in [1, 9] {
        let mut world = World::new(24, 4).with_services(96);
        world.pass(120);
        let is_heated = |service: &&Service| {
            (1..=heated_nodes).any(|it| world.fleet.health(service).primary() == Some(node(it)))
        };
        world.millicores = world.fleet.services.values().filter(is_heated).map(|it| (it.id, 1800)).collect();
        let hot_nodes =
            |world: &World| Planner::new(&world.fleet).loads.values().filter(|load| load.is_hot()).count();
        world.obey();
        assert!(hot_nodes(&world) >= heated_nodes);
        world.pass(300);
        assert_eq!(hot_nodes(&world), 0);
        let settled = world.fleet.services.clone();
        world.pass(120);
        assert!(world.fleet.services == settled, "services are still moving");
    }
}

#[test]
fn the_fleet_says_whether_it_could_lose_a_rack() {
    let shortfall = |world: &World| Headroom::of(&world.fleet).unwrap().shortfall.unwrap_or_default();
    let mut world = World::new(8, 4).with_services(16);
    assert_eq!(shortfall(&world), "");
    world.millicores = world.fleet.services.keys().map(|id| (*id, 2800)).collect();
    world.obey();
    assert_eq!(shortfall(&world), "the services use 56.0 cores, and 48 would be left");
    assert!(shortfall(&World::new(4, 2).with_services(4)).contains("would have no majority"));
}

#[test]
fn a_node_that_joins_is_not_announced_as_down() {
    let mut fleet = World::new(1, 1).fleet;
    let (mut tracker, reports) = (EventTracker::begin(&Fleet::default()), std::mem::take(&mut fleet.reports));
    assert!(tracker.observe(&fleet, Time::default()).is_empty());
    fleet.reports = reports;
    assert_eq!(tracker.observe(&fleet, Time::default()).len(), 1);
    fleet.reports.clear();
    assert_eq!(tracker.observe(&fleet, Time::default()).len(), 1);
}

#[test]
fn a_service_is_said_to_hold_only_once_that_has_outlasted_an_election() {
    let mut world = World::new(3, 3).with_services(1);
    let mut tracker = EventTracker::begin(&world.fleet);
    for report in world.fleet.reports.values_mut().flat_map(Reports::values_mut) {
        (report.replica.role, report.replica.primary) = (model::ReplicaRole::Backup, None);
    }
    let told = [0, 200, 1000, 1600, 1800].map(|millis| tracker.observe(&world.fleet, Time(millis)).len());
    assert_eq!(told, [0, 0, 0, 1, 0]);
}

#[test]
fn a_node_is_given_no_more_replicas_than_it_can_report() {
    let mut world = World::new(3, 3);
    for node in world.fleet.nodes.values_mut() {
        (node.memory, node.disk) = (1024 * GIB, None);
    }
    world.run(MOST_REPLICAS, 0).unwrap();
    let refusal = world.run(1, 0).unwrap_err().to_string();
    assert!(refusal.contains("at the limit of 1000 replicas: 3"), "{refusal}");
}
