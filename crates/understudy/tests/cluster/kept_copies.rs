//! Copies that a node has given up, and keeps for a while.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use control::health::State;
use lab::dev::Layout;
use lab::load::{Load, Plan};
use wire::NodeId;

use crate::disks::on_small_disks;
use crate::harness::{TestCluster, assert_unharmed, await_value, light_load, machine};

const HEAP: u64 = 48 << 20;

/// With one node to spare.
fn four_nodes() -> TestCluster {
    TestCluster::with(Layout { nodes: 4, racks: 4, impatient: true, ..Layout::default() })
}

/// Turns a node off until its replica has been replaced, and returns by which.
fn lose(cluster: &TestCluster, node: NodeId) -> NodeId {
    let before = cluster.status("depot").members;
    cluster.ok(&format!("dev fault kill {node}"));
    let after = await_value(
        || cluster.status("depot"),
        |it| it.state == State::Protected && !it.members.contains(&node) && it.leaving.is_empty(),
    );
    after.members.into_iter().find(|it| !before.contains(it)).unwrap()
}

fn bring_back(cluster: &TestCluster, node: NodeId) {
    cluster.ok(&format!("dev fault restart {node}"));
    await_value(|| cluster.node(node), |it| it.kept == 1 && it.replicas == 0);
}

fn kept_folders(cluster: &TestCluster, node: NodeId) -> Vec<PathBuf> {
    let all = fs::read_dir(cluster.lab.disk(machine(node)).join("given-up")).unwrap();
    all.map(|entry| entry.unwrap().path()).collect()
}

/// Returns the load, the node that keeps a copy, and the one that has taken its place.
fn with_a_kept_copy(cluster: &TestCluster) -> (Load, NodeId, NodeId) {
    let target = cluster.run_dispatch("depot", "", &format!("--heap {HEAP}"));
    let load = cluster.load(&[target], Plan { rate: 100, ..light_load() });
    load.wait_for_answers(200).unwrap();
    let keeper = cluster.await_state("depot", State::Protected).backups[0];
    let successor = lose(cluster, keeper);
    bring_back(cluster, keeper);
    (load, keeper, successor)
}

/// Has the keeper's image answer, as far as the machine lets it stay the primary.
fn answer_from(cluster: &TestCluster, keeper: NodeId, load: Load) {
    let status = await_value(|| cluster.status("depot"), |it| it.state == State::Protected);
    for node in status.members.into_iter().filter(|it| *it != keeper) {
        cluster.ok(&format!("cordon {node}"));
    }
    if let Some(primary) = status.primary.filter(|it| *it != keeper) {
        cluster.ok(&format!("maintain {primary}"));
    }
    load.wait_for_answers(100).unwrap();
    println!("{keeper} had the copy, and {:?} is the primary", cluster.status("depot").primary);
    assert_unharmed(load);
}

#[test]
fn a_node_that_has_kept_its_copy_is_sent_only_what_has_changed() {
    let cluster = four_nodes();
    let (load, keeper, successor) = with_a_kept_copy(&cluster);
    assert!(cluster.ok("nodes").contains(" 1 ("));
    assert_eq!(lose(&cluster, successor), keeper);
    let received = cluster.bytes_received(machine(keeper));
    assert!(received < HEAP / 2, "{received} bytes");
    await_value(|| cluster.node(keeper).kept, |kept| *kept == 0);
    answer_from(&cluster, keeper, load);
}

#[test]
fn a_kept_copy_that_is_damaged_is_copied_whole() {
    let cluster = four_nodes();
    let (load, keeper, successor) = with_a_kept_copy(&cluster);
    for entry in fs::read_dir(kept_folders(&cluster, keeper)[0].join("store")).unwrap() {
        let file = fs::OpenOptions::new().write(true).open(entry.unwrap().path()).unwrap();
        for offset in (1 << 16..file.metadata().unwrap().len()).step_by(1 << 20) {
            file.write_all_at(b"damage", offset).unwrap();
        }
    }
    assert_eq!(lose(&cluster, successor), keeper);
    assert!(cluster.bytes_received(machine(keeper)) > HEAP * 9 / 10);
    answer_from(&cluster, keeper, load);
}

#[test]
fn a_kept_copy_that_is_deleted_for_room_frees_its_base_files_too() {
    const FILE: u64 = 30 << 20;
    on_small_disks(four_nodes(), |cluster| {
        fs::write(cluster.scratch("large"), vec![7; FILE as usize]).unwrap();
        cluster.ok("run depot --copy large:/large -- sleep 600");
        let keeper = cluster.await_state("depot", State::Protected).backups[0];
        lose(cluster, keeper);
        bring_back(cluster, keeper);

        let disk = cluster.lab.disk(machine(keeper));
        let free = || rustix::fs::statvfs(&disk).map(|it| it.f_bavail * it.f_frsize).unwrap();
        fs::write(disk.join("filler"), vec![7; (free() - (5 << 20)) as usize]).unwrap();
        await_value(free, |bytes| *bytes > FILE);
        await_value(|| cluster.node(keeper).kept, |kept| *kept == 0);
    });
}

#[test]
fn a_drain_deletes_a_kept_copy_and_so_does_a_removal_that_its_node_has_missed() {
    let cluster = four_nodes();
    cluster.ok("run depot -- sleep 600");
    let first = cluster.await_state("depot", State::Protected).backups[0];
    let second = lose(&cluster, first);
    bring_back(&cluster, first);
    cluster.ok(&format!("drain {first}"));
    await_value(|| kept_folders(&cluster, first), Vec::is_empty);
    cluster.ok(&format!("undrain {first}"));

    lose(&cluster, second);
    bring_back(&cluster, second);
    cluster.ok(&format!("dev fault kill {second}"));
    cluster.ok("rm depot");
    assert_eq!(kept_folders(&cluster, second).len(), 1);
    cluster.ok(&format!("dev fault restart {second}"));
    await_value(|| kept_folders(&cluster, second), Vec::is_empty);
}
