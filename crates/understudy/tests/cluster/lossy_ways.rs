//! A primary's machine loses packets of full size, which neither heartbeats nor grants are.

use control::health::State;
use lab::dev::{Layout, Machine};
use lab::load::Plan;

use crate::harness::{TestCluster, assert_unharmed, await_flow, light_load, machine};
use crate::lagging::nft;

const LARGE: &str = "meta length > 1400";
const GATEWAYS: [Machine; 2] = [Machine::Gateway(1), Machine::Gateway(2)];

fn lose(cluster: &TestCluster, from: Machine, at: Machine, which: &str) {
    let rule =
        format!("type filter hook prerouting priority -500;\nip saddr {} {which} drop", from.address());
    nft(cluster, at, &format!("table ip lossy {{\nchain input {{\n{rule}\n}}\n}}"));
}

fn is_served_through(strike: impl FnOnce(&TestCluster, Machine)) {
    let cluster = TestCluster::with(Layout { nodes: 3, gateways: 2, ..Layout::default() });
    let target = cluster.run_dispatch("jobs", "", "--heap 4M");
    let load = cluster.load(&[target], Plan { rate: 1000, transfers: 1, ..light_load() });
    await_flow(&load, 1);
    strike(&cluster, machine(cluster.await_state("jobs", State::Protected).primary.unwrap()));
    await_flow(&load, 2);
    assert_unharmed(load);
}

#[test]
fn large_requests_reach_a_primary_that_gets_no_packet_of_full_size() {
    is_served_through(|cluster, primary| {
        let others = (1..=3).map(Machine::Node).filter(|it| *it != primary);
        others.chain(GATEWAYS).for_each(|from| lose(cluster, from, primary, LARGE));
    });
}

#[test]
fn large_answers_leave_a_primary_whose_packets_of_full_size_reach_no_gateway() {
    is_served_through(|cluster, primary| {
        GATEWAYS.into_iter().for_each(|at| lose(cluster, primary, at, LARGE))
    });
}
