//! Nodes that have kept the copies which they gave up.

use super::*;

/// The services that each node of a rack holds.
fn held_in(world: &World, rack: &str) -> BTreeMap<NodeId, BTreeSet<ServiceId>> {
    let held = |node| world.fleet.services.values().filter(move |it| it.is_held_by(node)).map(|it| it.id);
    let nodes = world.fleet.nodes.iter().filter(|(_, node)| node.rack == rack);
    nodes.map(|(id, _)| (*id, held(*id).collect())).collect()
}

/// Takes a rack away until its services are protected again. Its nodes return with their copies.
fn reboot(world: &mut World, rack: &str) -> BTreeMap<NodeId, BTreeSet<ServiceId>> {
    let before = held_in(world, rack);
    world.set_rack(rack, false);
    world.pass(60);
    assert!(held_in(world, rack).values().all(BTreeSet::is_empty));
    world.set_rack(rack, true);
    for (node, services) in &before {
        world.fleet.nodes.get_mut(node).unwrap().kept = services.iter().map(|it| (*it, GIB)).collect();
    }
    before
}

#[test]
fn a_rack_that_returns_gets_back_the_services_that_it_has_kept_and_then_all_rests() {
    for (nodes, racks, services) in [(4, 4, 4), (12, 3, 40), (40, 8, 320)] {
        let mut world = World::new(nodes, racks).with_services(services);
        world.pass(60);
        let before = reboot(&mut world, "r2");
        world.pass(200);
        let after = held_in(&world, "r2");
        let strangers: usize = after.iter().map(|(node, now)| now.difference(&before[node]).count()).sum();
        let (least, most) = world.range(|load| load.replicas);
        // A few may find all of their members at the mean by their turn, and the last places go to others.
        assert!(
            strangers * 20 < before.values().map(BTreeSet::len).sum() && most - least <= 2,
            "{nodes} nodes: {strangers}, {least} to {most}"
        );
        assert!(world.all_are_protected_in(3));
        let copies = world.copies_made;
        world.pass(100);
        assert_eq!(world.copies_made, copies);
    }
}

#[test]
fn a_lost_copy_is_repaired_on_a_node_that_has_kept_one_unless_that_costs_a_rack() {
    let target = |shares_a_rack: bool| {
        let mut world = World::new(12, 4).with_services(1);
        let [first, second, lost] = world.members();
        let rack_of = |node| world.fleet.nodes[&node].rack.clone();
        let is_apt = |node: &NodeId| {
            !world.members().contains(node)
                && [first, second].map(rack_of).contains(&rack_of(*node)) == shares_a_rack
        };
        let keeper = world.fleet.nodes.keys().copied().rfind(is_apt).unwrap();
        world.fleet.nodes.get_mut(&keeper).unwrap().kept.insert(ServiceId(0), GIB);
        world.fleet.reports.remove(&lost);
        world.pass(20);
        world.members().contains(&keeper)
    };
    assert_eq!([false, true].map(target), [true, false]);
}

#[test]
fn a_node_counts_as_drained_only_once_it_keeps_nothing() {
    let mut world = World::new(4, 4);
    world.fleet.draining.insert(node(1));
    let state = |world: &World| crate::status::NodeStatus::all(&world.fleet)[0].state;
    assert_eq!(state(&world), crate::fleet::NodeState::Drained);
    world.fleet.nodes.get_mut(&node(1)).unwrap().kept.insert(ServiceId(0), GIB);
    assert_eq!(state(&world), crate::fleet::NodeState::Draining);
}

#[test]
fn a_node_whose_replica_never_caught_up_is_the_last_choice_though_it_has_kept_that() {
    let mut world = World::new(6, 6).with_services(1);
    let (id, [primary, lost, lagging]) = (ServiceId(0), world.members());
    while world.members().contains(&lagging) {
        world.now += Duration::from_secs(1);
        world.obey();
        let seats = &mut world.fleet.reports.get_mut(&primary).unwrap().get_mut(&id).unwrap().replica.members;
        seats.iter_mut().for_each(|seat| seat.current = seat.node != lagging);
        let decided = world.decide();
        world.fleet.services.extend(decided.into_iter().map(|service| (id, service)));
    }
    world.pass(5);
    world.fleet.nodes.get_mut(&lagging).unwrap().kept.insert(id, GIB);
    world.fleet.reports.remove(&lost);
    world.pass(20);
    assert!(!world.members().contains(&lost) && !world.members().contains(&lagging));
}
