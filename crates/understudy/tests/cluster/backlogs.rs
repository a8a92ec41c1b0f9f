//! A program writes files far faster than its log grows, and than some disks take them. No replica ends of that.

use std::fs;

use control::health::State;
use lab::dev::{Action, DiskFault, Layout, Machine, Target};

use crate::files::Log;
use crate::harness::{TestCluster, await_value, machine};

/// More than a replica keeps in memory for its disk.
const MEGABYTES: u64 = 850;

fn three_nodes() -> TestCluster {
    TestCluster::with(Layout { nodes: 3, ..Layout::default() })
}

#[track_caller]
fn assert_no_replica_has_ended(cluster: &TestCluster) {
    for node in (1..=3).map(Machine::Node) {
        let log = fs::read_to_string(cluster.lab.log(node)).unwrap();
        assert_eq!(log.lines().find(|line| line.contains("restarting the replica")), None, "on {node}");
    }
}

#[test]
fn a_backup_whose_disk_is_full_falls_behind_and_catches_up_with_the_same_process() {
    let cluster = three_nodes();
    let mut log = Log::start(&cluster, "--durability memory");
    let status = cluster.await_state("log", State::Protected);
    let [full, other] = [0, 1].map(|seat| machine(status.backups[seat]));
    cluster.lab.set_disk_fault(full, Some(DiskFault::Full)).unwrap();
    log.each("append_plain", 0..MEGABYTES);
    assert_no_replica_has_ended(&cluster);
    await_value(|| cluster.status("log").state, |state| *state == State::Degraded);

    cluster.lab.set_disk_fault(full, None).unwrap();
    cluster.await_state("log", State::Protected);
    assert_no_replica_has_ended(&cluster);
    cluster.lab.fault(Action::Kill, &[Target::from(other)]).unwrap();
    log.each("append_plain", MEGABYTES..MEGABYTES + 1);
    log.each("check_plain", MEGABYTES - 20..MEGABYTES + 1);
}
