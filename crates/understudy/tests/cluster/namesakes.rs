//! No command takes a removed service for the one that has its name now.

use std::fs;

use control::fleet::Service;
use control::health::State;
use hosting::folder::Folder;
use lab::dev::Layout;
use wire::NodeId;

use crate::harness::{TestCluster, await_value, machine};
use crate::lost_etcd::{back_up, restore};

const DOUBT: &str = "can't tell which service app is";
const READ: &str = "cp app:/version read";

fn run(cluster: &TestCluster, version: &str) -> Service {
    fs::write(cluster.scratch("version"), version).unwrap();
    cluster.ok("run app --copy version:/version -- sleep 600");
    cluster.fleet().services.into_values().next().unwrap()
}

/// The old service's nodes are off.
fn replaced() -> (TestCluster, Service, Service) {
    let cluster = TestCluster::with(Layout { nodes: 6, ..Layout::default() });
    let old = run(&cluster, "old");
    strike(&cluster, "kill", &old);
    await_value(|| cluster.fleet().reports.len(), |alive| *alive == 3);
    cluster.ok("rm app");
    let new = run(&cluster, "new");
    (cluster, old, new)
}

fn strike(cluster: &TestCluster, fault: &str, service: &Service) {
    let machines = service.placement.members.map(|node| machine(node).to_string());
    cluster.ok(&format!("dev fault {fault} {}", machines.join(" ")));
}

#[track_caller]
fn assert_reads_the_new_one(cluster: &TestCluster, trusted: Option<NodeId>) {
    cluster.ok(&trusted.map_or(READ.to_owned(), |node| format!("{READ} --trust {node}")));
    assert_eq!(fs::read_to_string(cluster.scratch("read")).unwrap(), "new");
}

#[test]
fn without_etcd_a_removed_service_that_comes_back_is_not_read() {
    let (cluster, old, new) = replaced();
    cluster.ok("dev fault kill etcd");
    assert_reads_the_new_one(&cluster, None);
    strike(&cluster, "restart", &old);
    await_value(|| cluster.lab.services().map_or(0, |all| all.len()), |count| *count == 2);
    cluster.refused(READ, DOUBT);
    assert_reads_the_new_one(&cluster, Some(new.placement.members[0]));
    strike(&cluster, "kill", &new);
    cluster.refused(READ, DOUBT);
}

#[test]
fn a_removed_service_whose_tombstone_is_lost_is_not_read_nor_its_successor_removed() {
    let (cluster, old, _) = replaced();
    cluster.ok("dev fault wipe etcd");
    await_value(|| cluster.lab.services().map_or(0, |all| all.len()), |count| *count == 1);
    await_value(|| cluster.fleet().unrecorded().flatten().count(), |nodes| *nodes == 3);
    cluster.ok("reclaim");
    strike(&cluster, "restart", &old);
    await_value(|| cluster.fleet().ahead.get(&old.id).map_or(0, |it| it.len()), |nodes| *nodes == 3);
    cluster.refused(READ, DOUBT);
    cluster.refused("rm app", "none is removed");

    strike(&cluster, "kill", &old);
    for node in old.placement.members {
        fs::remove_dir_all(Folder(cluster.lab.disk(machine(node))).replica(old.id)).unwrap();
    }
    strike(&cluster, "restart", &old);
    await_value(|| cluster.fleet().ahead.len(), |services| *services == 0);
    cluster.await_state("app", State::Protected);
    assert_reads_the_new_one(&cluster, None);
}

#[test]
fn a_removed_service_with_no_copy_leaves_no_doubt() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    run(&cluster, "old");
    back_up(&cluster);
    cluster.ok("rm app");
    run(&cluster, "new");
    restore(&cluster);
    await_value(|| cluster.lab.services().map_or(0, |all| all.len()), |count| *count == 2);
    await_value(|| cluster.command(READ).status().unwrap(), |status| status.success());
    assert_eq!(fs::read_to_string(cluster.scratch("read")).unwrap(), "new");
}
