//! Nodes whose certificates run out.

use super::*;
use crate::time::Time;

/// How many services the first node leads, before and after its certificate has expired.
fn primaries_if_the_others_last(seconds_longer: u64) -> [usize; 2] {
    let mut world = World::new(4, 4).with_services(8);
    let count = |world: &mut World| {
        world.pass(200);
        world.fleet.services.values().filter(|it| world.fleet.health(it).primary() == Some(node(1))).count()
    };
    let before = count(&mut world);
    for (name, it) in &mut world.fleet.nodes {
        it.has_expired = *name == node(1);
        it.expires = Some(Time(if it.has_expired { 0 } else { seconds_longer * 1000 }));
    }
    [before, count(&mut world)]
}

#[test]
fn primaries_leave_an_expired_node_unless_the_others_are_about_to_follow() {
    assert_eq!(primaries_if_the_others_last(100_000), [2, 0]);
    assert_eq!(primaries_if_the_others_last(2), [2, 2]);
}
