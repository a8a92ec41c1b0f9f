//! Services with five replicas.

use super::*;

fn of_five(nodes: usize, racks: usize) -> World {
    World { replicas: Replicas::Five, ..World::new(nodes, racks) }
}

/// How many of `members` each of their racks has, the fullest first.
fn by_rack(world: &World, members: Members) -> Vec<usize> {
    let mut counts = BTreeMap::<_, usize>::new();
    members.iter().for_each(|node| *counts.entry(&world.fleet.nodes[node].rack).or_default() += 1);
    let mut counts = Vec::from_iter(counts.into_values());
    counts.sort_by(|one, other| other.cmp(one));
    counts
}

#[track_caller]
fn assert_all_are_dealt(world: &World, expected: &[usize]) {
    for Service { placement, .. } in world.fleet.services.values() {
        assert_eq!(by_rack(world, placement.members), expected);
        assert!(placement.members.iter().all(|node| world.fleet.is_alive(*node)));
    }
}

#[test]
fn five_replicas_use_as_many_racks_as_there_are() {
    for (racks, expected) in [(3, &[2, 2, 1][..]), (4, &[2, 1, 1, 1]), (8, &[1; 5])] {
        assert_all_are_dealt(&of_five(24, racks).with_services(30), expected);
    }
}

#[test]
fn no_rack_keeps_a_majority_once_a_lost_one_is_back() {
    let mut world = of_five(12, 3).with_services(6);
    let rack = [1, 4, 7, 10].map(node);
    world.fleet.reports.retain(|node, _| !rack.contains(node));
    world.pass(60);
    assert_all_are_dealt(&world, &[3, 2]);
    world.fleet.reports.extend(rack.map(|node| (node, Reports::new())));
    world.pass(200);
    assert_all_are_dealt(&world, &[2, 2, 1]);
}

#[test]
fn five_replicas_are_refused_on_four_nodes() {
    let refusal = of_five(4, 3).run(1, GIB).unwrap_err();
    assert!(refusal.to_string().contains("no room for five replicas"), "{refusal}");
    let world = World::new(4, 3).with_services(1);
    let grown = Planner::new(&world.fleet).resize(&world.fleet.services[&ServiceId(0)], Replicas::Five);
    assert!(matches!(grown, Err(Refusal::NoRoom(Replicas::Five, ..))), "{grown:?}");
}

#[test]
fn a_service_that_goes_back_to_three_keeps_its_primary_and_three_racks() {
    let world = of_five(9, 3).with_services(9);
    for service in world.fleet.services.values() {
        let Placement { members, leaving, .. } =
            Planner::new(&world.fleet).resize(service, Replicas::Three).unwrap();
        assert_eq!((by_rack(&world, members), leaving.len()), (vec![1; 3], 2));
        assert!(members.contains(&world.fleet.health(service).primary().unwrap()));
    }
}

#[test]
fn the_first_three_of_five_stay_in_three_racks_when_one_is_replaced_from_another() {
    let world = World::new(6, 3).with_services(1);
    let (mut planner, mut service) =
        (Planner::new(&world.fleet), world.fleet.services[&ServiceId(0)].clone());
    service.placement = planner.resize(&service, Replicas::Five).unwrap();
    let (members, rack) = (service.placement.members, |node: &NodeId| &world.fleet.nodes[node].rack);
    let free = (1..=6).map(node).find(|it| !members.contains(it)).unwrap();
    for leaver in members {
        let mut service = service.clone();
        planner.replace(&mut service, leaver, free);
        let first = &service.placement.members[..3];
        assert_eq!(BTreeSet::from_iter(first.iter().map(rack)).len(), 3);
        assert!(members[..3].iter().all(|voter| *voter == leaver || first.contains(voter)));
    }
}

#[test]
fn a_drain_ends_once_its_seat_is_taken_though_a_growth_cannot() {
    let mut world = World::new(6, 3).with_services(1);
    let (id, [primary, backup, drained]) = (ServiceId(0), world.members());
    let (mut planner, mut service) = (Planner::new(&world.fleet), world.fleet.services[&id].clone());
    service.placement = planner.resize(&service, Replicas::Five).unwrap();
    let free = (1..=6).map(node).find(|it| !service.is_held_by(*it)).unwrap();
    planner.replace(&mut service, drained, free);
    let Placement { members, generation, .. } = service.placement;
    let (successor, waiting, dead) = (members[2], members[3], members[4]);
    world.fleet.services.insert(id, service);
    world.fleet.draining.insert(drained);
    world.fleet.reports.remove(&dead);

    // The third voter, whether that is current, and whether all voters have the membership.
    let mut is_kept = |third: NodeId, is_current: bool, is_everywhere: bool| {
        let current =
            Vec::from_iter([primary, backup, waiting].into_iter().chain(is_current.then_some(third)));
        for node in [primary, backup, third, waiting] {
            let mut report = report(node, 1, primary, &[primary, backup, third, waiting, dead], &current);
            report.replica.members.iter_mut().skip(3).for_each(|it| it.voter = false);
            (report.replica.generation, report.replica.changing) = (generation, !is_everywhere);
            world.fleet.reports.insert(node, [(id, report)].into());
        }
        world.decide().first().is_none_or(|it| it.is_held_by(drained))
    };
    assert!(
        is_kept(drained, true, true) && is_kept(successor, false, true) && is_kept(successor, true, false)
    );
    assert!(!is_kept(successor, true, true));
    let reason = ServiceStatus::all(&world.fleet).remove(0).reason.unwrap();
    assert!(reason.contains(&format!("{waiting} has its copy, and waits for a seat")), "{reason}");
}

#[test]
fn a_dead_voter_gives_way_to_the_ready_newcomer_of_a_growth_that_has_lost_the_other() {
    let mut world = World::new(5, 3).with_services(1);
    let (id, [primary, backup, dead]) = (ServiceId(0), world.members());
    let mut service = world.fleet.services[&id].clone();
    service.placement = Planner::new(&world.fleet).resize(&service, Replicas::Five).unwrap();
    let Placement { members, generation, .. } = service.placement;
    let (waiting, lost) = (members[3], members[4]);
    world.fleet.services.insert(id, service);
    let current = [primary, backup, waiting];
    for node in current {
        let mut report = report(node, 1, primary, &[primary, backup, dead, waiting, lost], &current);
        report.replica.members.iter_mut().skip(3).for_each(|it| it.voter = false);
        report.replica.generation = generation;
        world.fleet.reports.insert(node, [(id, report)].into());
    }
    [dead, lost].iter().for_each(|node| _ = world.fleet.reports.remove(node));
    world.decide();
    world.now += Duration::from_secs(600);
    let gets_seat = world.decide().first().is_some_and(|it| it.placement.members[..3].contains(&waiting));
    known_bug::shows("four-voters", if gets_seat { Ok(()) } else { Err(format!("{waiting} gets no seat")) });
}
