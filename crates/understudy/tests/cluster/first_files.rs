//! Only the founder is sent a new service's files, and it may fail at any moment.

use std::fs;

use lab::dev::{Action, Layout, Machine};
use rand::RngCore;

use crate::harness::{TestCluster, await_value, seeded_random};

/// `run` must succeed though `strike` comes as the founder launches the program.
fn run_through(nodes: u16, strike: impl FnOnce(&TestCluster, Machine)) {
    let cluster = TestCluster::with(Layout { nodes, link_mbit: Some(40), ..Layout::default() });
    // Two copies of it take over a second.
    let mut table = vec![0; 3 << 20];
    seeded_random().fill_bytes(&mut table);
    fs::write(cluster.scratch("table"), &table).unwrap();
    let has_launched = |node: &Machine| fs::read_to_string(cluster.lab.log(*node)).unwrap().contains("Fresh");
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.run_redis("kv", "--copy table:/table"));
        let founder = await_value(|| (1..=nodes).map(Machine::Node).find(has_launched), Option::is_some);
        strike(&cluster, founder.unwrap());
    });
    cluster.ok("cp kv:/table back");
    assert!(fs::read(cluster.scratch("back")).unwrap() == table);
}

#[test]
fn a_service_starts_though_its_founder_dies_as_it_goes_live() {
    run_through(4, |cluster, founder| cluster.lab.fault(Action::Kill, &[founder.into()]).unwrap());
}

#[test]
fn a_service_starts_though_the_power_fails_as_it_goes_live() {
    run_through(3, |cluster, _| _ = cluster.ok("dev fault restart nodes"));
}
