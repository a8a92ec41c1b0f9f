//! `recover --accept-loss` with one copy left: it works, and does only what it was told.

use std::io::{ErrorKind, Read};
use std::net::TcpStream;
use std::process::{Child, Stdio};
use std::time::Duration;
use std::{fs, thread};

use control::health::State;
use futures::future::join_all;
use hosting::folder::Folder;
use lab::dev::{Action, Layout, Machine, Target};
use model::RecordState;

use crate::harness::{TestCluster, await_value, machine, uninterrupted};
use crate::lost_etcd;
use crate::old_disks::{Counter, await_hold, strike};
use crate::power::three_nodes;

#[test]
fn a_service_that_has_lost_two_machines_for_good_goes_on_with_new_ones() {
    let cluster = TestCluster::with(Layout { nodes: 5, ..Layout::default() });
    let (mut counter, [primary, backup, _]) = Counter::start(&cluster);
    counter.count_without(&cluster, backup, 5);
    strike(&cluster, Action::Kill, [primary, backup]);
    await_hold(&cluster, "understudy recover");
    let report = |command| serde_json::from_str::<serde_json::Value>(&cluster.ok(command)).unwrap();
    assert_eq!(report("recover --all --json")[0]["name"], "kv");
    let report = report("recover kv --json");
    let copies = report["copies"].as_array().unwrap().iter().filter(|it| it["copy"]["index"].is_u64());
    assert_eq!(Vec::from_iter(copies.map(|it| &it["node"])), [&report["best"]], "{report}");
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
fn an_etcd_that_is_restored_to_the_middle_of_a_recovery_does_not_undo_it() {
    restore_etcd_to_a_recovery(|cluster, mut command, wiped| {
        strike(cluster, Action::Wipe, [wiped]);
        assert!(command.wait().unwrap().success());
    });
}

#[test]
fn an_etcd_that_is_restored_to_a_recovery_that_was_called_off_takes_the_next() {
    restore_etcd_to_a_recovery(|cluster, mut command, wiped| {
        command.kill().and_then(|()| command.wait()).unwrap();
        await_value(|| cluster.fleet().services.len(), |services| *services == 1);
        strike(cluster, Action::Wipe, [wiped]);
        cluster.ok("recover kv --accept-loss");
    });
}

/// `finish` gets the command that waits for a second machine, and that machine.
fn restore_etcd_to_a_recovery(finish: impl FnOnce(&TestCluster, Child, Machine)) {
    let cluster = three_nodes();
    let (_, [_, wiped, away]) = Counter::start(&cluster);
    strike(&cluster, Action::Kill, [wiped, away]);
    cluster.await_state("kv", State::Holding);
    let command = cluster.command("recover kv --accept-loss").stdout(Stdio::null()).spawn().unwrap();
    await_hold(&cluster, "recovery needs a second machine");
    lost_etcd::back_up(&cluster);
    finish(&cluster, command, wiped);
    let (mut counter, successor) =
        (Counter::resume(&cluster, 5), cluster.fleet().services.into_keys().next());
    counter.count(5);

    lost_etcd::restore(&cluster);
    strike(&cluster, Action::Restart, [away]);
    let reclaim = || {
        counter.count(1);
        cluster.command("reclaim").output().unwrap();
        Vec::from_iter(cluster.fleet().services.into_keys())
    };
    await_value(reclaim, |ids| ids == successor.as_slice());
    cluster.await_state("kv", State::Protected);
    counter.count(1);
}

#[test]
fn an_order_to_recover_is_refused_beside_a_majority_that_only_the_gateways_reach() {
    assert_recovery_is_refused(|_, _| {});
}

#[test]
fn an_order_to_recover_is_refused_beside_an_idle_primary_that_they_reach_only_through_its_backup() {
    assert_recovery_is_refused(|cluster, primary| {
        cluster.lab.partition(&[primary.into()], &[Target::Gateways]).unwrap()
    });
}

#[test]
fn a_recovery_is_called_off_when_a_majority_that_only_the_gateways_reach_wakes_from_a_pause() {
    let (cluster, mut counter, majority) = cut_off_a_majority();
    strike(&cluster, Action::Pause, majority);
    thread::scope(|scope| {
        let command =
            scope.spawn(|| cluster.refused("recover kv --accept-loss", "still hears from a primary"));
        let reason = || cluster.status("kv").reason.unwrap_or_default();
        await_value(reason, |it| it.contains("(100%") || command.is_finished());
        strike(&cluster, Action::Resume, majority);
    });
    counter.count(1);
}

/// A gateway that lies looks the same.
#[test]
fn the_one_gateway_that_claims_a_lease_is_named_and_puts_off_a_recovery_only_until_it_is_revoked() {
    let (cluster, _, majority) = cut_off_a_majority();
    cluster.lab.partition(&majority.map(Target::from), &[Machine::Gateway(1).into()]).unwrap();
    cluster.refused("recover kv --accept-loss", "g2 still hears from a primary");
    cluster.ok("revoke gateway g2");
    cluster.ok("recover kv --accept-loss");
    cluster.await_state("kv", State::Protected);
}

/// The primary and one backup are cut off from all but the gateways.
fn cut_off_a_majority() -> (TestCluster, Counter, [Machine; 2]) {
    let cluster = TestCluster::with(Layout { nodes: 5, ..Layout::default() });
    let (counter, [primary, backup, _]) = Counter::start(&cluster);
    let nodes = (1..=5).map(Machine::Node).filter(|it| ![primary, backup].contains(it));
    let others = nodes.chain([Machine::Clients]).map(Target::from).chain([Target::Etcd, Target::Control]);
    cluster.lab.partition(&[primary.into(), backup.into()], &Vec::from_iter(others)).unwrap();
    await_value(|| cluster.fleet().reports.len(), |alive| *alive == 3);
    (cluster, counter, [primary, backup])
}

fn assert_recovery_is_refused(then: fn(&TestCluster, Machine)) {
    let (cluster, mut counter, [primary, _]) = cut_off_a_majority();
    then(&cluster, primary);
    // Its last lease is long over, so only the order's own questions can show that it lives.
    thread::sleep(Duration::from_secs(3));
    cluster.refused("recover kv --accept-loss", "still hears from a primary");
    counter.count(1);
}

/// The old disk and the one that was away both have the old service, as live.
#[test]
fn the_old_majority_answers_nobody_after_a_recovery_though_all_that_knew_of_it_have_restarted() {
    let cluster = three_nodes();
    let (mut counter, [founder, partner, late]) = Counter::start(&cluster);
    let before = cluster.fleet();
    let old = before.services.values().next().unwrap();
    strike(&cluster, Action::Kill, [late]);
    counter.count(1);
    strike(&cluster, Action::Kill, [founder, partner]);
    cluster.lab.save_disk(partner).unwrap();
    strike(&cluster, Action::Restart, [founder, partner]);
    await_hold(&cluster, "back to compare logs");
    cluster.ok("recover kv --accept-loss");
    Counter::resume(&cluster, 6).count(5);

    let control_plane = [Target::Etcd, Target::Control];
    cluster.lab.fault(Action::Kill, &control_plane).unwrap();
    cluster.lab.fault(Action::Kill, &[Target::Gateways, founder.into(), partner.into()]).unwrap();
    crate::old_disks::have_gateways_forget(&cluster);
    cluster.lab.roll_back_disk(partner).unwrap();
    cluster.lab.fault(Action::Restart, &[Target::Gateways, partner.into(), late.into()]).unwrap();
    cluster.await_route_via(&[1, 2]);
    // An operator even vouches for their disks.
    let trust = || {
        let nodes = old.holders().filter(|node| machine(*node) != founder);
        cluster.as_operator(async |it| {
            Ok(join_all(nodes.map(|node| it.trust_disks(&before, old, node, wire::Trust::NotRolledBack)))
                .await)
        })
    };
    await_value(trust, |answers| answers.iter().any(Result::is_ok));
    for _ in 0..8 {
        trust();
        let connect = || TcpStream::connect_timeout(&(old.address, 6379).into(), Duration::from_millis(500));
        assert!(cluster.among_clients(connect).is_err());
    }

    cluster.lab.fault(Action::Restart, &control_plane).unwrap();
    strike(&cluster, Action::Restart, [founder]);
    await_value(|| cluster.command("recover kv --accept-loss").output().unwrap(), |it| it.status.success());
    Counter::resume(&cluster, 11).count(1);
}

/// Two copies are back from a power cut, and the gateways can't vouch for them.
fn hold_with_two_copies() -> (TestCluster, Counter) {
    let cluster = three_nodes();
    let (mut counter, [primary, backup, lost]) = Counter::start(&cluster);
    counter.count_without(&cluster, lost, 1);
    cut_power_for_good_at(&cluster, lost, [primary, backup]);
    await_hold(&cluster, "back to compare logs");
    (cluster, counter)
}

fn cut_power_for_good_at(cluster: &TestCluster, lost: Machine, [one, other]: [Machine; 2]) {
    strike(cluster, Action::Kill, [lost, one, other]);
    cluster.lab.fault(Action::Restart, &[Target::Gateways, one.into(), other.into()]).unwrap();
}

#[test]
fn a_recovery_waits_for_a_gateway_that_can_not_save_it() {
    let (cluster, _) = hold_with_two_copies();
    // No file can take the place of a folder.
    let file = cluster.lab.disk(Machine::Gateway(2)).join("records.json");
    await_value(|| fs::remove_file(&file).and_then(|()| fs::create_dir(&file)), Result::is_ok).unwrap();
    let mut command = cluster.command("recover kv --accept-loss").stdout(Stdio::null()).spawn().unwrap();
    await_hold(&cluster, "waits for gateway g2 to save");
    fs::remove_dir(&file).unwrap();
    assert!(command.wait().unwrap().success());
    Counter::resume(&cluster, 6).count(1);
}

#[test]
fn a_recovery_waits_for_a_dead_gateway_until_that_is_forgotten() {
    let (cluster, _) = hold_with_two_copies();
    cluster.ok("dev fault kill g2");
    let mut command = cluster.command("recover kv --accept-loss").stdout(Stdio::null()).spawn().unwrap();
    await_hold(&cluster, "`understudy forget gateway g2`");
    cluster.ok("forget gateway g2");
    assert!(command.wait().unwrap().success());
    Counter::resume(&cluster, 6).count(1);
}

#[test]
fn a_successor_waits_for_its_source_until_that_is_forgotten_and_needs_no_command_then() {
    let (cluster, _) = hold_with_two_copies();
    let old = cluster.fleet().services.into_values().next().unwrap();
    let nodes = Vec::from_iter(cluster.survey().reports.into_keys().map(machine));
    cluster.lab.partition(&[nodes[0].into()], &[nodes[1].into()]).unwrap();
    let mut command = cluster.command("recover kv --accept-loss").stdout(Stdio::null()).spawn().unwrap();
    let founder = || {
        let reports = cluster.fleet().reports;
        let mut all = reports.iter().flat_map(|(node, its)| its.values().map(|it| (*node, &it.replica)));
        all.find(|(_, it)| it.service != old.id && it.term.0 > 0).map(|(node, it)| (node, it.service))
    };
    let (source, successor) = await_value(founder, Option::is_some).unwrap();
    let file = Folder(cluster.lab.disk(machine(source))).assignment(successor);
    fs::remove_file(&file).and_then(|()| fs::create_dir(&file)).unwrap();
    cluster.lab.heal_all().unwrap();
    await_value(|| cluster.fleet(), |it| it.services.contains_key(&successor));
    await_hold(&cluster, &format!("`understudy forget node {source}`"));
    command.kill().and_then(|()| command.wait()).unwrap();

    strike(&cluster, Action::Kill, [machine(source)]);
    let state = || cluster.fleet().services[&successor].state();
    await_value(|| cluster.fleet().is_alive(source), |is_alive| !is_alive);
    assert_eq!(state(), RecordState::Suspended);
    cluster.ok(&format!("forget node {source}"));
    await_value(state, |it| *it == RecordState::Live);
}

#[test]
fn a_recovery_needs_no_dead_gateway_if_every_holder_has_stopped_and_the_service_keeps_its_past() {
    let cluster = three_nodes();
    cluster.run_redis("kv", "--durability memory");
    cluster.ok("restart kv");
    cluster.ok("dev fault kill g2");
    cluster.await_route_via(&[1]);
    for round in 0..2 {
        let mut idle = cluster.connect("kv", 6379);
        Counter::resume(&cluster, round).count(1);
        cluster.ok("exec kv -- sh -c 'echo > /tmp/file; sync /tmp/file'");
        let before = cluster.status("kv");
        cluster.lab.fault(Action::Restart, &[Target::Nodes]).unwrap();
        await_hold(&cluster, "may be forgotten");
        cluster.ok("recover kv --accept-loss");
        assert!(cluster.await_state("kv", State::Protected).term > before.term);
        assert_eq!(uninterrupted(|| idle.read(&mut [0])).unwrap_err().kind(), ErrorKind::ConnectionReset);
    }
    // The restart is not carried out again, and the next one is.
    Counter::resume(&cluster, 2).count(1);
    cluster.ok("restart kv");
    assert_eq!(cluster.ok("logs kv").matches("the program starts again").count(), 2);
    await_value(|| cluster.fleet(), |it| it.reports.values().all(|replicas| replicas.len() == 1));
    assert!(!cluster.ok("events").contains("removed"));
}

#[test]
fn all_services_that_hold_go_on_from_their_disks_by_one_command() {
    let cluster = three_nodes();
    let (mut counter, [primary, backup, lost]) = Counter::start(&cluster);
    cluster.ok("run other -- sleep 600");
    cluster.ok("run forgetful --durability memory -- sleep 600");
    assert_eq!(cluster.ok("recover --all"), "No service is holding.\n");
    cut_power_for_good_at(&cluster, lost, [primary, backup]);
    let listing = || cluster.ok("recover --all");
    await_value(listing, |it| {
        it.matches("understudy recover`").count() >= 3 && it.matches("no word").count() == 3
    });
    for name in ["kv", "other"] {
        await_value(|| cluster.ok(&format!("recover {name}")), |it| it.matches(", epoch ").count() == 2);
    }
    cluster.refused("recover --all --trust-disks", "1 of 3 services still hold");
    let states = ["kv", "other", "forgetful"].map(|name| cluster.status(name).state);
    assert_eq!(states, [State::Degraded, State::Degraded, State::Holding]);
    counter.count(1);
}
