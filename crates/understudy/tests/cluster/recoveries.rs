//! `recover --accept-loss` with one copy left: it works, and does only what it was told.

use std::process::Stdio;
use std::time::Duration;
use std::{fs, thread};

use control::health::State;
use lab::dev::{Action, Layout, Machine, Target};

use crate::harness::{TestCluster, await_value};
use crate::old_disks::{Counter, await_hold, strike};
use crate::power::three_nodes;

#[test]
fn a_service_that_has_lost_two_machines_for_good_goes_on_with_new_ones() {
    let cluster = TestCluster::with(Layout { nodes: 5, ..Layout::default() });
    let (mut counter, [primary, backup, _]) = Counter::start(&cluster);
    counter.count_without(&cluster, backup, 5);
    strike(&cluster, Action::Kill, [primary, backup]);
    await_hold(&cluster, "understudy recover");
    cluster.ok("recover kv --accept-loss");
    cluster.await_state("kv", State::Protected);
    Counter::resume(&cluster, 10).count(1);
}

#[test]
fn an_order_to_recover_yields_to_a_better_copy_that_returns() {
    let cluster = three_nodes();
    let (mut counter, [primary, backup, stale]) = Counter::start(&cluster);
    strike(&cluster, Action::Kill, [stale]);
    counter.count(20);
    strike(&cluster, Action::Kill, [primary, backup]);
    strike(&cluster, Action::Restart, [stale]);
    await_hold(&cluster, "back to compare logs");
    let command = cluster.command("recover kv --accept-loss").stdout(Stdio::piped()).spawn().unwrap();
    await_hold(&cluster, "recovery needs a second machine");
    strike(&cluster, Action::Restart, [primary, backup]);
    counter.count(1);
    let said = String::from_utf8(command.wait_with_output().unwrap().stdout).unwrap();
    assert!(said.contains("goes on from a better copy"), "{said}");
}

/// The machine that returns has no better copy, so only the end of the order keeps the connection.
#[test]
fn an_order_to_recover_ends_with_its_command() {
    let cluster = three_nodes();
    let (mut counter, [_, one, other]) = Counter::start(&cluster);
    strike(&cluster, Action::Kill, [one, other]);
    cluster.await_state("kv", State::Holding);
    let mut command = cluster.command("recover kv --accept-loss").stdout(Stdio::null()).spawn().unwrap();
    await_hold(&cluster, "recovery needs a second machine");
    command.kill().and_then(|()| command.wait()).unwrap();
    await_value(|| cluster.status("kv").reason.unwrap_or_default(), |why| !why.contains("recovery needs"));
    strike(&cluster, Action::Restart, [one, other]);
    counter.count(1);
}

#[test]
fn an_order_to_recover_waits_beside_a_majority_that_only_the_gateways_reach() {
    assert_recovery_waits(|_, _| {});
}

#[test]
fn an_order_to_recover_waits_beside_an_idle_primary_that_they_reach_only_through_its_backup() {
    assert_recovery_waits(|cluster, primary| {
        cluster.lab.partition(&[primary.into()], &[Target::Gateways]).unwrap()
    });
}

/// The primary and one backup are cut off from all but the gateways.
fn assert_recovery_waits(then: fn(&TestCluster, Machine)) {
    let cluster = TestCluster::with(Layout { nodes: 5, ..Layout::default() });
    let (mut counter, [primary, backup, _]) = Counter::start(&cluster);
    let nodes = (1..=5).map(Machine::Node).filter(|it| ![primary, backup].contains(it));
    let others = nodes.chain([Machine::Clients]).map(Target::from).chain([Target::Etcd, Target::Control]);
    cluster.lab.partition(&[primary.into(), backup.into()], &Vec::from_iter(others)).unwrap();
    await_value(|| cluster.fleet().reports.len(), |alive| *alive == 3);
    then(&cluster, primary);
    let mut command = cluster.command("recover kv --accept-loss").stdout(Stdio::null()).spawn().unwrap();
    await_hold(&cluster, "still hears from a primary");
    // For longer than a gateway's bare word counts. Only the order's own questions keep an idle service's lease.
    thread::sleep(Duration::from_secs(15));
    counter.count(1);
    assert!(command.try_wait().unwrap().is_none());
    command.kill().and_then(|()| command.wait()).unwrap();
}

/// The old disk is what a follower has that has gone back as its founder committed.
#[test]
fn gateways_that_have_restarted_keep_the_old_group_from_going_on_without_a_recoverys_founder() {
    let cluster = three_nodes();
    let (mut counter, [founder, partner, late]) = Counter::start(&cluster);
    strike(&cluster, Action::Kill, [late]);
    counter.count(1);
    strike(&cluster, Action::Kill, [founder, partner]);
    cluster.lab.save_disk(partner).unwrap();
    strike(&cluster, Action::Restart, [founder, partner]);
    await_hold(&cluster, "back to compare logs");
    cluster.ok("recover kv --accept-loss");
    Counter::resume(&cluster, 6).count(5);

    cluster.lab.fault(Action::Kill, &[Target::Gateways, founder.into(), partner.into()]).unwrap();
    cluster.lab.roll_back_disk(partner).unwrap();
    cluster.lab.fault(Action::Restart, &[Target::Gateways, partner.into(), late.into()]).unwrap();
    await_hold(&cluster, "knows of later answers");
    cluster.refused("recover kv --trust-disks", "knows of later answers");
    cluster.ok("recover kv --accept-loss");
    Counter::resume(&cluster, 6).count(1);
}

#[test]
fn a_recovery_waits_for_a_gateway_that_can_not_save_it() {
    let cluster = three_nodes();
    let (_, nodes @ [one, other, _]) = Counter::start(&cluster);
    // No file can take the place of a folder.
    let file = cluster.lab.disk(Machine::Gateway(2)).join("recoveries.json");
    fs::create_dir(&file).unwrap();
    strike(&cluster, Action::Kill, nodes);
    strike(&cluster, Action::Restart, [one, other]);
    await_hold(&cluster, "back to compare logs");
    let mut command = cluster.command("recover kv --accept-loss").stdout(Stdio::null()).spawn().unwrap();
    await_hold(&cluster, "waits for g2, which has fallen silent or can't write");
    fs::remove_dir(&file).unwrap();
    assert!(command.wait().unwrap().success());
    Counter::resume(&cluster, 5).count(1);
}
