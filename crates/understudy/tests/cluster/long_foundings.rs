//! `recover`, `import` and `restore` get done though their copies take long, or one of the new disks fails.

use std::fs;

use control::health::State;
use control::status::ServiceStatus;
use lab::dev::{Action, DiskFault, Layout, Machine};

use crate::harness::{TestCluster, await_value};
use crate::old_disks::{Counter, await_hold, strike};
use crate::operating::Companion;
use crate::power::three_nodes;

#[test]
fn a_recovery_whose_copies_take_long_does_not_start_over() {
    let cluster = TestCluster::with(Layout { nodes: 3, link_mbit: Some(20), ..Layout::default() });
    cluster.run_redis("kv", "--durability memory");
    Counter::resume(&cluster, 0).count(5);
    // Two copies of it take about 16 s.
    cluster.ok("exec kv -- sh -c 'head -c 20M /dev/urandom > /tmp/large; sync'");
    cluster.await_state("kv", State::Protected);
    cluster.ok("dev fault restart nodes");
    await_hold(&cluster, "understudy recover");
    cluster.ok("recover kv --accept-loss");
    Counter::resume(&cluster, 5).count(1);
    let log = |number| fs::read_to_string(cluster.lab.log(Machine::Control(number))).unwrap();
    assert_eq!(String::from_iter((1..=3).map(log)).matches("found a successor").count(), 1);
}

#[test]
fn a_recovery_a_restore_and_an_import_do_without_a_disk_that_fails() {
    let cluster = three_nodes();
    let (_, [_, emptied, failing]) = Counter::start(&cluster);
    cluster.ok("backup kv --to vault");
    cluster.ok("export kv saved");
    let loads =
        || std::fs::read_to_string(cluster.lab.log(failing)).unwrap().matches("loaded service=kv").count();
    let before = loads();
    strike(&cluster, Action::Wipe, [emptied, failing]);
    await_hold(&cluster, "understudy recover");
    // A recovery waits for a replica that can't open its store, since that may have the best copy.
    await_value(loads, |now| *now > before);
    cluster.lab.set_disk_fault(failing, Some(DiskFault::Failing)).unwrap();
    let ways: [&[&str]; 3] = [
        &["recover kv --accept-loss"],
        &["restore kv --from vault --accept-loss"],
        &["rm kv", "import kv saved"],
    ];
    for commands in ways {
        commands.iter().for_each(|command| println!("{}", cluster.ok(command)));
        Counter::resume(&cluster, 5).count(1);
    }
    cluster.lab.set_disk_fault(failing, None).unwrap();
    cluster.await_state("kv", State::Protected);
}

#[test]
fn a_recovery_does_without_a_replica_that_cannot_make_its_store() {
    let cluster = three_nodes();
    let (_, [_, emptied, failing]) = Counter::start(&cluster);
    strike(&cluster, Action::Kill, [failing]);
    cluster.lab.set_disk_fault(failing, Some(DiskFault::Failing)).unwrap();
    strike(&cluster, Action::Wipe, [emptied, failing]);
    await_hold(&cluster, "the disk failed");
    cluster.ok("recover kv --accept-loss");
    Counter::resume(&cluster, 5).count(1);
    cluster.lab.set_disk_fault(failing, None).unwrap();
    cluster.await_state("kv", State::Protected);
}

#[test]
fn a_recovery_goes_on_from_the_only_copy_though_its_disk_takes_no_writes() {
    let cluster = three_nodes();
    let (_, nodes @ [source, one, other]) = Counter::start(&cluster);
    strike(&cluster, Action::Kill, nodes);
    strike(&cluster, Action::Wipe, [one, other]);
    strike(&cluster, Action::Restart, [source]);
    await_hold(&cluster, "were lost or rolled back");
    cluster.lab.set_disk_fault(source, Some(DiskFault::Failing)).unwrap();
    let _recovery = Companion(cluster.command("recover kv --accept-loss").spawn().unwrap());
    let names_disk =
        |it: &ServiceStatus| it.reason.as_ref().is_some_and(|it| it.contains("mend its disk, or take"));
    let status = await_value(|| cluster.status("kv"), |it| names_disk(it) || it.state == State::Degraded);
    known_bug::shows(
        "founding-starts-over",
        if names_disk(&status) { Err("it holds".into()) } else { Ok(()) },
    );
}

/// After a power cut, one disk is empty and another has this fault. Returns the latter's node.
fn leave_one_sound_copy(cluster: &TestCluster, fault: &str) -> Machine {
    let (_, nodes @ [source, emptied, failing]) = Counter::start(cluster);
    strike(cluster, Action::Kill, nodes);
    fs::write(cluster.lab.disk_fault_file(failing), fault).unwrap();
    strike(cluster, Action::Wipe, [emptied]);
    strike(cluster, Action::Restart, [source, failing]);
    failing
}

#[test]
fn a_recovery_goes_on_beside_a_copy_whose_disk_fails_its_syncs() {
    let cluster = three_nodes();
    leave_one_sound_copy(&cluster, "failing");
    await_hold(&cluster, "understudy recover");
    cluster.ok("recover kv --accept-loss");
    Counter::resume(&cluster, 5).count(1);
}

#[test]
fn a_recovery_goes_on_though_a_replica_cannot_open_its_store() {
    let cluster = three_nodes();
    let failing = leave_one_sound_copy(&cluster, "down");
    await_hold(&cluster, "the disk failed");
    let _recovery = Companion(cluster.command("recover kv --accept-loss").spawn().unwrap());
    let waiting = format!("recovery waits to hear what {failing} holds");
    let waits = |it: &ServiceStatus| it.reason.as_ref().is_some_and(|it| it.contains(&waiting));
    let status = await_value(|| cluster.status("kv"), |it| waits(it) || it.state == State::Degraded);
    known_bug::shows("founding-starts-over", if waits(&status) { Err("it holds".into()) } else { Ok(()) });
}
