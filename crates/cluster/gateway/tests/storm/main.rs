//! Thousands of services with impatient clients, whose gateways' paths have deep queues. There is no I/O.

mod client;
mod fleet;
mod packet;
mod primary;

use std::time::Duration;

use fleet::Fleet;

/// A request, its answer and the ACK of that, each second.
const USUAL_DATAGRAMS: u32 = 3;

/// The paths can carry `room` times their usual datagrams.
fn calm_fleet(gateways: usize, services_each: u32, room: u32) -> Fleet {
    let mut fleet = Fleet::new(gateways, services_each as usize, room * USUAL_DATAGRAMS * services_each);
    fleet.run(5);
    assert_eq!(fleet.run(1).answers, gateways * services_each as usize);
    fleet
}

/// A rack is lost, and for 3 s the paths carry a twentieth. Returns how long after that all are served promptly again.
fn seconds_to_recover(mut fleet: Fleet) -> Option<u32> {
    let capacity = fleet.capacity;
    fleet.lose_rack();
    fleet.capacity = capacity / 20;
    assert!(fleet.run(3).longest_queue > Duration::from_secs(2));
    fleet.capacity = capacity;
    (0..20).find(|_| fleet.run(1).longest_wait < Duration::from_millis(100))
}

#[test]
fn the_jam_of_an_only_gateway_ends_though_its_clients_keep_trying() {
    let seconds = seconds_to_recover(calm_fleet(1, 1000, 3));
    assert!(seconds.is_some_and(|it| it <= 15), "{seconds:?}");
}

#[test]
fn the_jam_of_all_gateways_ends_though_every_primary_searches_at_each() {
    let seconds = seconds_to_recover(calm_fleet(4, 500, 8));
    assert!(seconds.is_some_and(|it| it <= 15), "{seconds:?}");
}

#[test]
fn a_rack_of_a_large_fleet_fails_over_as_quickly_as_that_of_a_small_one() {
    let [small, large] = [8, 2000].map(|services| {
        let mut fleet = calm_fleet(2, services, 100);
        fleet.lose_rack();
        fleet.run(2).longest_wait
    });
    assert!(
        small > Duration::from_millis(500) && large <= small + Duration::from_millis(20),
        "{small:?} {large:?}"
    );
}
