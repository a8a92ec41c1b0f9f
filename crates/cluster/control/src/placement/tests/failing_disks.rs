//! Disks that are known to fail get nothing that has another place.

use super::*;

fn with_a_failing_rack(services: usize) -> World {
    let mut world = World::new(6, 3).with_services(services);
    world.failing = [node(3), node(6)].into();
    world
}

#[test]
fn a_repair_takes_a_sound_disk_over_a_rack_of_its_own_and_balance_leaves_it_there() {
    let mut world = with_a_failing_rack(1);
    // Nothing is known of the rack's other disk until it has been tried.
    world.pass(100);
    for _ in 0..400 {
        assert!(world.members().iter().all(|it| !world.failing.contains(it)), "{:?}", world.members());
        world.pass(1);
    }
    world.failing.clear();
    world.pass(300);
    assert!(world.all_are_protected_in(3));
}

#[test]
fn no_new_service_goes_to_a_node_on_which_another_cannot_save() {
    let mut world = with_a_failing_rack(2);
    world.pass(1);
    world.run(4, GIB).unwrap();
    assert_eq!([3, 6].map(|number| world.fleet.replicas_on(node(number))), [1, 1]);
}
