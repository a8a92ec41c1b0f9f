//! `run`, when its first node fails before the others have joined it.

use std::process::Child;
use std::thread;
use std::time::Duration;

use control::health::State;
use lab::dev::{Layout, Machine};
use rustix::process::{Signal, kill_process};
use wire::NodeId;

use crate::harness::{TestCluster, await_value, machine};

/// The nodes are cut off from each other, and the first has taken the order.
fn begin(nodes: u16) -> (TestCluster, Child, NodeId) {
    begin_with(nodes, "")
}

fn begin_with(nodes: u16, options: &str) -> (TestCluster, Child, NodeId) {
    let cluster = TestCluster::with(Layout { nodes, ..Layout::default() });
    for (one, other) in (1..=nodes).flat_map(|one| (1..one).map(move |other| (one, other))) {
        cluster.lab.partition(&[Machine::Node(one).into()], &[Machine::Node(other).into()]).unwrap();
    }
    let run = cluster.command(&format!("run app {options} -- sleep 600")).spawn().unwrap();
    let founder = || {
        let fleet = cluster.fleet();
        let service = fleet.services.values().next()?;
        let founder = service.placement.members[0];
        fleet.reports.get(&founder)?.get(&service.id)?.replica.holding.is_some().then_some(founder)
    };
    let founder = await_value(founder, Option::is_some).unwrap();
    (cluster, run, founder)
}

fn assert_succeeds(cluster: &TestCluster, mut run: Child) {
    cluster.lab.heal_all().unwrap();
    assert!(await_value(|| run.try_wait().unwrap(), Option::is_some).unwrap().success());
    cluster.await_state("app", State::Protected);
}

#[test]
fn run_starts_over_when_its_first_replicas_process_fails() {
    let (cluster, run, founder) = begin(3);
    kill_process(cluster.supervisor("app", founder), Signal::KILL).unwrap();
    assert_succeeds(&cluster, run);
}

#[test]
fn run_starts_over_at_its_address_though_a_gateway_is_down() {
    let (cluster, run, founder) = begin_with(3, "--address 10.200.0.9");
    cluster.ok("dev fault kill g1");
    kill_process(cluster.supervisor("app", founder), Signal::KILL).unwrap();
    assert_succeeds(&cluster, run);
}

/// A removal that was asked for meanwhile could arrive after the service has served.
#[test]
fn run_keeps_a_service_whose_first_node_is_silent_and_should_start_over_elsewhere() {
    let (cluster, mut run, founder) = begin(4);
    let ids = || Vec::from_iter(cluster.fleet().services.into_keys());
    let first = ids();
    cluster.ok(&format!("dev fault pause {}", machine(founder)));
    cluster.lab.heal_all().unwrap();
    await_value(|| cluster.fleet().is_alive(founder), |is_alive| !is_alive);
    // For longer than the command takes to give up on a first node that answers.
    thread::sleep(Duration::from_secs(10));
    assert_eq!(ids(), first);
    assert!(cluster.status("app").reason.unwrap().contains("understudy rm app"));
    known_bug::shows("import-cut-short", run.try_wait().unwrap().map(drop).ok_or("`run` still waits".into()));
    cluster.ok(&format!("dev fault resume {}", machine(founder)));
    assert_succeeds(&cluster, run);
    assert_eq!(ids(), first);
}

#[test]
fn status_says_that_the_first_node_has_rebooted_if_the_command_has_ended_too() {
    let (cluster, mut run, founder) = begin(3);
    run.kill().and_then(|()| run.wait()).unwrap();
    cluster.ok(&format!("dev fault restart {}", machine(founder)));
    cluster.lab.heal_all().unwrap();
    await_value(|| cluster.status("app").reason.unwrap_or_default(), |why| why.contains("understudy rm app"));
}
