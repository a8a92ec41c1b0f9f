//! Replicas and daemons that have no place in the cluster.

use std::fs;

use control::health::State;
use control::home::Home;
use lab::dev::{Layout, Machine};

use crate::harness::{TestCluster, await_value, machine};

#[test]
fn a_replaced_replica_is_deleted_though_its_assignment_is_damaged() {
    let cluster = TestCluster::with(Layout { nodes: 4, ..Layout::default() });
    cluster.ok("run app -- sleep 600");
    let away = cluster.status("app").backups[0];
    cluster.ok(&format!("dev fault kill {away}"));
    cluster.ok(&format!("drain {away}"));
    let replicas =
        || Vec::from_iter(fs::read_dir(cluster.lab.disk(machine(away)).join("replicas")).unwrap().flatten());
    fs::write(replicas()[0].path().join("assignment"), "damaged").unwrap();
    cluster.ok(&format!("dev fault restart {away}"));
    await_value(replicas, Vec::is_empty);
    cluster.await_state("app", State::Protected);
}

#[test]
fn a_removed_services_replica_is_deleted_though_its_assignment_is_damaged() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.ok("run app -- sleep 600");
    let away = cluster.status("app").backups[0];
    cluster.ok(&format!("dev fault kill {away}"));
    cluster.ok("rm app --force");
    let replicas =
        || Vec::from_iter(fs::read_dir(cluster.lab.disk(machine(away)).join("replicas")).unwrap().flatten());
    fs::write(replicas()[0].path().join("assignment"), "damaged").unwrap();
    cluster.ok(&format!("dev fault restart {away}"));
    await_value(replicas, Vec::is_empty);
}

#[test]
fn a_second_daemon_with_a_nodes_name_takes_no_part() {
    let cluster = TestCluster::with(Layout { nodes: 4, ..Layout::default() });
    let (first, second) = (Machine::Node(1), Machine::Node(4));
    cluster.ok("dev fault kill n4");
    let credentials = |machine| Home::new(cluster.lab.folder(machine)).unwrap().credentials_folder();
    for file in fs::read_dir(credentials(first)).unwrap().flatten().filter(|it| it.path().is_file()) {
        fs::copy(file.path(), credentials(second).join(file.file_name())).unwrap();
    }
    cluster.ok("dev fault wipe n4");
    let address = || cluster.node("n1".parse().unwrap()).address.ip();
    let is_told = || fs::read_to_string(cluster.lab.log(second)).unwrap().contains("takes no part");
    await_value(|| is_told() || address() != first.address(), |is_decided| *is_decided);
    assert_eq!(address(), first.address());
}
