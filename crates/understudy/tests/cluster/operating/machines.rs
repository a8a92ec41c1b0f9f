//! Stopping, watching and retiring machines.

use std::thread;
use std::time::Duration;

use control::fleet::NodeState;
use control::health::State;
use lab::dev::{DiskFault, Layout};

use super::{history, stop};
use crate::harness::{PROMISED_STALL, TestCluster, assert_unharmed, await_value, light_load, machine};
use crate::old_disks::Counter;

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
fn a_node_that_is_stopped_stays_until_a_slow_disk_has_saved_its_successors_term() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let load = cluster.load(&[cluster.run_redis("kv", "--durability memory")], light_load());
    let status = cluster.await_state("kv", State::Protected);
    cluster.lab.set_disk_fault(machine(status.backups[0]), Some(DiskFault::Slow(3000))).unwrap();
    let primary = status.primary.unwrap();
    thread::scope(|scope| {
        scope.spawn(|| stop(&cluster, machine(primary)));
        await_value(|| cluster.fleet().nodes[&primary].is_stopping, |is_stopping| *is_stopping);
        cluster.refused("run other -- sleep 600", "down: 1");
    });
    load.wait_for_answers(1000).unwrap();
    assert_unharmed(load);
}

#[test]
fn a_node_that_is_stopped_outstays_the_time_for_handovers_while_its_successor_needs_it() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let load = cluster.load(&[cluster.run_dispatch("jobs", "--durability memory", "")], light_load());
    let status = cluster.await_state("jobs", State::Protected);
    let stuck = machine(status.backups[1]);
    cluster.lab.set_disk_fault(stuck, Some(DiskFault::Slow(600_000))).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| stop(&cluster, machine(status.primary.unwrap())));
        thread::sleep(Duration::from_secs(12) + PROMISED_STALL);
        cluster.lab.set_disk_fault(stuck, None).unwrap();
    });
    assert_unharmed(load);
}

#[test]
fn a_node_that_is_stopped_stays_for_a_backup_that_sleeps_in_a_sync() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let load = cluster.load(&[cluster.run_dispatch("jobs", "", "")], light_load());
    let status = cluster.await_state("jobs", State::Protected);
    let (leaver, stuck) = (machine(status.primary.unwrap()), machine(status.backups[1]));
    cluster.lab.set_disk_fault(stuck, Some(DiskFault::Slow(600_000))).unwrap();
    cluster.await_state("jobs", State::Degraded);
    thread::scope(|scope| {
        let stopping = scope.spawn(|| stop(&cluster, leaver));
        // Longer than it takes to find that backup stuck, and then to linger.
        let has_stayed =
            load.wait_for_answers(8 * u64::from(light_load().rate)).is_ok() && !stopping.is_finished();
        cluster.lab.set_disk_fault(stuck, None).unwrap();
        assert!(has_stayed);
    });
    assert_unharmed(load);
}

#[test]
fn a_node_that_stays_for_its_successor_does_not_leave_when_a_backup_is_silent_for_a_moment() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.run_dispatch("jobs", "--durability memory", "");
    let status = cluster.await_state("jobs", State::Protected);
    let (leaver, stuck) = (status.primary.unwrap(), machine(status.backups[1]));
    cluster.lab.set_disk_fault(stuck, Some(DiskFault::Slow(600_000))).unwrap();
    thread::scope(|scope| {
        let stopping = scope.spawn(|| stop(&cluster, machine(leaver)));
        await_value(|| cluster.status("jobs").primary, |primary| primary.is_some_and(|it| it != leaver));
        thread::sleep(Duration::from_secs(2));
        cluster.ok(&format!("dev fault isolate {stuck}"));
        thread::sleep(Duration::from_millis(1500));
        cluster.ok(&format!("dev fault heal {stuck}"));
        thread::sleep(Duration::from_secs(3));
        let has_stayed = !stopping.is_finished();
        cluster.lab.set_disk_fault(stuck, None).unwrap();
        assert!(has_stayed);
    });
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

#[test]
fn a_service_in_memory_keeps_its_connections_when_most_or_all_of_its_nodes_are_stopped_together() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.run_redis("kv", "--durability memory");
    let mut counter = Counter::resume(&cluster, 0);
    for stopped in [2, 3] {
        counter.count(20);
        let status = cluster.await_state("kv", State::Protected);
        let nodes = [status.primary.unwrap(), status.backups[0], status.backups[1]];
        // It can't take over meanwhile.
        nodes[stopped..].iter().for_each(|node| drop(cluster.ok(&format!("dev fault pause {node}"))));
        thread::scope(|scope| {
            nodes[..stopped].iter().for_each(|node| drop(scope.spawn(|| stop(&cluster, machine(*node)))));
        });
        for (place, node) in nodes.iter().enumerate() {
            cluster.ok(&format!("dev fault {} {node}", if place < stopped { "restart" } else { "resume" }));
        }
    }
    counter.count(1);
}

#[test]
fn a_maintenance_is_not_done_while_the_node_is_still_stopping() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.ok("run app -- sleep 600");
    let node = cluster.status("app").backups[0];
    cluster.ok(&format!("maintain {node}"));
    thread::scope(|scope| {
        let stopped = scope.spawn(|| stop(&cluster, machine(node)));
        await_value(
            || cluster.fleet().nodes[&node].is_stopping || stopped.is_finished(),
            |has_begun| *has_begun,
        );
        let done = scope.spawn(|| cluster.ok(&format!("maintain {node} --done")));
        stopped.join().unwrap();
        assert!(!done.is_finished());
        cluster.ok(&format!("dev fault restart {node}"));
    });
}
