//! How long a new primary waits for the leases of the last, and what becomes of output while no lease can be had.

use std::time::Duration;

use wire::traffic::SHORTEST_LEASE;

use super::{SECOND, STEP, prepared_worlds};
use crate::faults::{Damage, Fault};
use crate::machine::MACHINES;
use crate::world::World;

/// From the loss of the primary's process, which is noticed at once, to the first release of the next term.
fn failovers_after(prepare: fn(&mut World)) -> Vec<Duration> {
    let time = |mut world: World| {
        world.repair(Damage::Down(2));
        world.await_protection().unwrap();
        world.run_for(2 * SECOND).unwrap();
        prepare(&mut world);
        world.time_failover(Fault::KillProcess(world.primary().unwrap()))
    };
    prepared_worlds(|world| world.setup.think_time = 5 * STEP, Fault::PowerCut(2)).map(time).collect()
}

#[test]
fn a_lease_ends_when_its_holder_shows_the_new_term() {
    let times = failovers_after(|_| {});
    assert!(times.iter().all(|it| *it < SHORTEST_LEASE / 2), "{times:?}");
}

#[test]
fn a_holder_that_is_silent_is_waited_out() {
    let times = failovers_after(|world| drop(world.strike([Fault::Pause(MACHINES + 1)])));
    assert!(times.iter().all(|it| *it > SHORTEST_LEASE * 3 / 4), "{times:?}");
}

/// The wait for its replay outlasts the shortest lease, so only a long one shows the fence by itself.
#[test]
fn a_holder_with_a_long_lease_is_waited_out() {
    let times = failovers_after(|world| {
        world.strike([Fault::Queue(1, 350 * STEP)]);
        world.run_for(4 * SECOND).unwrap();
        world.strike([Fault::Pause(MACHINES + 1)]);
    });
    assert!(times.iter().all(|it| *it > 750 * STEP), "{times:?}");
}

#[test]
fn a_dead_gateway_that_holds_no_lease_is_not_waited_for() {
    let times = failovers_after(|world| {
        world.strike([Fault::KillGateway(1)]);
        world.run_for(2 * SECOND).unwrap();
    });
    assert!(times.iter().all(|it| *it < SHORTEST_LEASE / 2), "{times:?}");
}

#[test]
fn released_output_keeps_its_tries_while_no_gateway_can_get_a_lease() {
    for mut world in prepared_worlds(|world| world.setup.reported_share = 0.0, Fault::PowerCut(2)) {
        // The program's own timer backs off meanwhile.
        let gateways = world.strike([MACHINES, MACHINES + 1].map(Fault::Pause));
        world.run_for(8 * SECOND).unwrap();
        let backup = world.strike([Fault::Pause(1 - world.primary().unwrap())]);
        world.run_for(SECOND).unwrap();
        gateways.into_iter().for_each(|pause| world.repair(pause));
        world.run_for(10 * SECOND).unwrap();
        backup.into_iter().for_each(|pause| world.repair(pause));
        world.expect_service("the majority's return").unwrap();
    }
}
