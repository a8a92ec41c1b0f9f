//! Moving a cluster to a release with newer versions of state and protocol. The test build plays that release.

use std::fs;

use control::fleet::NodeState;
use control::health::State;
use control::status::{NodeStatus, ServiceStatus};
use lab::dev::{Layout, Machine};
use state::{Format, StateVersion};

use super::stop;
use crate::harness::{TestCluster, assert_unharmed, await_value, light_load, machine};

fn start_release(cluster: &TestCluster, daemon: Machine, releases_ahead: u32) {
    let mut restart = cluster.command(&format!("dev fault restart {daemon}"));
    assert!(restart.env("UNDERSTUDY_RELEASES_AHEAD", releases_ahead.to_string()).status().unwrap().success());
}

fn log(cluster: &TestCluster, machine: Machine) -> String {
    fs::read_to_string(cluster.lab.log(machine)).unwrap()
}

fn fail_over(cluster: &TestCluster, releases_ahead: impl Fn(Machine) -> u32) {
    let before = cluster.await_state("kv", State::Protected);
    let primary = machine(before.primary.unwrap());
    start_release(cluster, primary, releases_ahead(primary));
    await_value(|| cluster.status("kv"), |now| now.term > before.term && now.state == State::Protected);
}

#[test]
fn a_cluster_moves_node_by_node_to_newer_formats_and_never_back() {
    let cluster = TestCluster::with(Layout { nodes: 4, racks: 4, ..Layout::default() });
    let load = cluster.load(&[cluster.run_redis("kv", "")], light_load());
    let old = Format::newest().version;
    let new = StateVersion(old.0 + 1);
    let replace_release = |node: Machine, ahead| {
        cluster.ok(&format!("drain {node}"));
        stop(&cluster, node);
        start_release(&cluster, node, ahead);
        let name = node.to_string().parse().unwrap();
        let is_back =
            |it: &NodeStatus| it.state == NodeState::Drained && it.versions.newest_state.0 == old.0 + ahead;
        await_value(|| cluster.node(name), is_back);
        cluster.ok(&format!("undrain {node}"));
    };

    (1..=3).for_each(|number| start_release(&cluster, Machine::Control(number), 1));
    // One gateway is of each release for as long as the nodes are.
    start_release(&cluster, Machine::Gateway(1), 1);
    (1..=3).for_each(|number| replace_release(Machine::Node(number), 1));
    // Meanwhile the new release takes over from the old, and the old from the new.
    for is_to_be_old in [false, true] {
        // Each election is about an even chance for n4.
        let mut elections = 0..40;
        while (cluster.await_state("kv", State::Protected).primary.unwrap().as_str() == "n4") != is_to_be_old
        {
            elections.next().expect("n4 never wins, or never loses");
            fail_over(&cluster, |node| u32::from(node != Machine::Node(4)));
        }
        load.wait_for_answers(50).unwrap();
    }
    assert_eq!(cluster.status("kv").state_version, old);

    replace_release(Machine::Node(4), 1);
    cluster.await_route_via(&[1, 2]);
    start_release(&cluster, Machine::Gateway(2), 1);
    let logs = || String::from_iter((1..=4).map(|number| log(&cluster, Machine::Node(number))));
    await_value(|| logs().contains("upgraded the saved state"), |has| *has);
    assert_eq!(cluster.status("kv").state_version, new);
    load.wait_for_answers(50).unwrap();
    fail_over(&cluster, |_| 1);

    let gone_back = cluster.status("kv").backups[0];
    start_release(&cluster, machine(gone_back), 0);
    let is_clear = |it: &ServiceStatus| it.leaving.is_empty() && !it.members.contains(&gone_back);
    let member = await_value(|| cluster.status("kv"), is_clear).members[0];
    cluster.refused(&format!("drain {member}"), "can't read its state");
    assert_unharmed(load);
}

#[test]
fn a_node_that_skips_a_release_is_turned_away_by_name() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let node = Machine::Node(3);
    start_release(&cluster, node, 2);
    await_value(|| cluster.lab.is_running(node), |is_running| !is_running);
    let log = log(&cluster, node);
    assert!(log.contains("n3 is turned away") && log.contains("one release at a time"), "{log}");
    assert!(cluster.fleet().nodes.values().all(|node| node.versions.reads(Format::newest().version)));
}
