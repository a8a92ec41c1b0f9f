//! Stopping, watching and retiring machines.

use control::health::State;
use control::status::NodeState;

use super::{history, stop};
use crate::harness::{TestCluster, assert_unharmed, await_value, light_load, machine};

#[test]
fn a_node_that_is_stopped_hands_over_and_one_that_is_killed_fails_over() {
    let cluster = TestCluster::start();
    let load = cluster.load(&[cluster.run_redis("kv", "")], light_load());
    let changes =
        || Vec::from_iter(history(&cluster, "kv").into_iter().filter(|kind| kind.ends_with("over")));
    let is_busy = |line: &str| line.starts_with("kv ") && line.contains("protected") && line.contains(" ms");
    await_value(|| cluster.ok("top"), |table| table.lines().any(is_busy));

    let first = cluster.status("kv").primary.unwrap();
    stop(&cluster, machine(first));
    assert_eq!(await_value(changes, |changes| !changes.is_empty()), ["handover"]);
    cluster.ok(&format!("dev fault restart {first}"));

    let second = cluster.await_state("kv", State::Protected).primary.unwrap();
    cluster.ok(&format!("dev fault kill {second}"));
    assert_eq!(await_value(changes, |changes| changes.len() > 1), ["handover", "failover"]);
    assert_unharmed(load);
}

#[test]
fn only_machines_that_are_gone_and_not_needed_are_forgotten() {
    let cluster = TestCluster::start();
    let target = cluster.run_redis("kv", "");
    let node = cluster.status("kv").backups[0];
    cluster.refused(&format!("forget node {node}"), "understudy drain");
    cluster.ok(&format!("drain {node}"));
    cluster.refused(&format!("forget node {node}"), "stop it first");
    cluster.refused("forget gateway g2", "stop it first");
    cluster.refused("forget gateway g3", "g1,g2");

    cluster.ok(&format!("dev fault kill {node} g2"));
    await_value(|| cluster.fleet().is_alive(node), |is_alive| !is_alive);
    assert_eq!(cluster.node(node).state, NodeState::Down);
    cluster.ok(&format!("forget node {node}"));
    cluster.ok("forget gateway g2");
    let fleet = cluster.fleet();
    assert_eq!((fleet.nodes.len(), fleet.gateways.len(), fleet.draining.len()), (5, 1, 0));
    await_value(
        || history(&cluster, node.as_str()),
        |kinds| kinds.last().is_some_and(|it| it == "forgotten"),
    );
    cluster.await_route_via(&[1]);
    assert_unharmed(cluster.load(&[target], light_load()));
}
