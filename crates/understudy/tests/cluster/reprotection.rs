//! Lost and absent replicas: how they are replaced, and how they come back.

use std::fs;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use control::health::State;
use control::status::ServiceStatus;
use lab::dev::{Layout, Machine, Target};
use lab::load::Plan;
use node::ReplicaRole;
use rustix::mount::{MountFlags, mount};
use wire::NodeId;

use crate::disks::with_mounted_disks;
use crate::harness::{PROMISED_STALL, TestCluster, assert_unharmed, await_value, light_load, machine};

const PROMPT_BACKUP: Machine = Machine::Node(3);

fn impatient() -> Layout {
    Layout { impatient: true, ..Layout::default() }
}

fn is_protected_without(status: &ServiceStatus, node: NodeId) -> bool {
    status.state == State::Protected && !status.members.contains(&node)
}

#[test]
fn the_first_connections_outlive_all_three_of_the_first_machines() {
    let cluster = TestCluster::with(impatient());
    let targets = [cluster.run_redis("kv", "")];
    let load = cluster.load(&targets, Plan { idle: 4, transfers: 1, ..light_load() });
    let mut first = cluster.status("kv").members.to_vec();
    while !first.is_empty() {
        let primary = cluster.status("kv").primary;
        let victim = first.remove(first.iter().position(|node| Some(*node) == primary).unwrap_or(0));
        cluster.ok(&format!("dev fault kill {victim}"));
        await_value(|| cluster.status("kv"), |status| is_protected_without(status, victim));
    }
    assert_unharmed(load);
}

#[test]
fn services_fail_over_without_etcd_and_are_protected_again_when_it_returns() {
    let cluster = TestCluster::with(impatient());
    let targets = [cluster.run_redis("kv", ""), cluster.run_dispatch("depot", "", "--heap 8M")];
    let load = cluster.load(&targets, light_load());
    let before = cluster.status("kv");
    let lost = before.primary.unwrap();

    cluster.ok("dev fault kill etcd");
    load.wait_for_answers(200).unwrap();
    cluster.ok(&format!("dev fault kill {lost}"));
    // Long enough for every lease and grace to run out.
    load.wait_for_answers(8 * u64::from(light_load().rate)).unwrap();
    let without = cluster.await_state("kv", State::Degraded);
    assert!(without.term > before.term && without.members == before.members, "{without:?}");

    cluster.ok("dev fault restart etcd");
    await_value(|| cluster.services(), |all| all.iter().all(|status| is_protected_without(status, lost)));
    assert_unharmed(load);
}

#[test]
fn a_service_whose_primary_has_lost_etcd_is_still_protected_again() {
    let cluster = TestCluster::with(impatient());
    let load = cluster.load(&[cluster.run_redis("kv", "")], light_load());
    let before = cluster.await_state("kv", State::Protected);
    let (primary, lost) = (before.primary.unwrap(), before.backups[0]);
    cluster.lab.partition(&[machine(primary).into()], &[Target::Etcd]).unwrap();
    cluster.ok(&format!("dev fault kill {lost}"));
    await_value(|| cluster.status("kv"), |status| is_protected_without(status, lost));
    assert_unharmed(load);
}

#[test]
fn a_service_doubles_up_in_a_rack_says_so_and_spreads_out_again() {
    let cluster = TestCluster::with(impatient());
    let load = cluster.load(&[cluster.run_redis("kv", "")], light_load());
    cluster.ok("dev fault kill n3 n6");
    let crowded = await_value(|| cluster.status("kv"), |it| it.state == State::Protected && it.racks == 2);
    assert_eq!(crowded.reason.unwrap(), "in only 2 of 3 racks");

    cluster.ok("dev fault wipe n6");
    let is_spread =
        |it: &ServiceStatus| it.state == State::Protected && it.racks == 3 && it.leaving.is_empty();
    await_value(|| cluster.status("kv"), is_spread);
    assert_unharmed(load);
}

#[test]
fn a_replica_that_was_briefly_away_is_sent_only_what_changed() {
    const HEAP: u64 = 200 << 20;
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let target = cluster.run_dispatch("depot", "", &format!("--heap {HEAP}"));
    let load = cluster.load(&[target], Plan { rate: 100, ..light_load() });
    // Its heap was filled after `run` returned.
    let backup = cluster.await_state("depot", State::Protected).backups[0];
    await_value(|| cluster.bytes_received(machine(backup)), |bytes| *bytes > HEAP * 9 / 10);

    for (fault, cure) in [("pause", "resume"), ("isolate", "heal"), ("kill", "restart")] {
        load.wait_for_answers(100).unwrap();
        let before = if fault == "kill" { 0 } else { cluster.bytes_received(machine(backup)) };
        cluster.ok(&format!("dev fault {fault} {backup}"));
        load.wait_for_answers(400).unwrap();
        cluster.ok(&format!("dev fault {cure} {backup}"));
        cluster.await_state("depot", State::Protected);
        let sent = cluster.bytes_received(machine(backup)) - before;
        println!("after {fault}: {sent} bytes");
        assert!(sent < HEAP / 4, "{sent} bytes after {fault}");
    }
    assert_unharmed(load);
}

#[test]
fn a_copy_whose_source_is_lost_goes_on_from_another() {
    with_a_prompt_backup(|cluster| lose_a_copys_source(cluster, false));
}

#[test]
fn a_copy_whose_source_is_cut_off_from_all_for_a_while_goes_on() {
    with_a_prompt_backup(|cluster| lose_a_copys_source(cluster, true));
}

/// A backup whose latest flush took 100 ms is rightly passed over as a source. On the disk that all tests share, any may.
fn with_a_prompt_backup(test: impl Fn(&TestCluster) + Sync) {
    let cluster = TestCluster::with(Layout { nodes: 3, rebuild_rate: Some(20_000_000), ..Layout::default() });
    let in_memory = |disk: &Path| mount("none", disk, "tmpfs", MountFlags::empty(), c"size=2G").unwrap();
    with_mounted_disks(&cluster, &[PROMPT_BACKUP], in_memory, test);
}

fn lose_a_copys_source(cluster: &TestCluster, comes_back: bool) {
    const HEAP: u64 = 96 << 20;
    let target = cluster.run_dispatch("depot", "", &format!("--heap {HEAP}"));
    let status = await_value(
        || cluster.status("depot"),
        |now| now.state == State::Protected && now.memory > HEAP / 10 * 9,
    );
    let load = cluster.load(&[target], Plan { rate: 100, ..light_load() });
    let empty = machine(status.backups[0]);
    assert_eq!(machine(status.backups[1]), PROMPT_BACKUP);
    let log = || fs::read_to_string(cluster.lab.log(empty)).unwrap();
    let since_it_began = |log: &str| log.rsplit("copying source=").next().unwrap().to_owned();
    // The primary would send the copy itself if the other backup were behind. These answers all wait for that one.
    cluster.ok(&format!("dev fault kill {empty}"));
    load.wait_for_answers(200).unwrap();
    cluster.ok(&format!("dev fault wipe {empty}"));
    await_value(|| cluster.bytes_received(empty), |bytes| *bytes > HEAP / 2);
    let (source, seen) = (since_it_began(&log())[..2].to_owned(), log().len());
    assert_eq!(source, status.backups[1].to_string());

    let await_copy = || await_value(log, |log| since_it_began(&log[seen..]).contains(" copied "));
    if comes_back {
        // With one disk empty, that leaves no majority.
        load.outage_begins();
        cluster.ok(&format!("dev fault isolate {source}"));
        await_value(log, |log| log[seen..].contains(&format!("node={source} verdict=Suspected")));
        cluster.ok(&format!("dev fault heal {source}"));
        load.outage_ends();
        await_copy();
    } else {
        // Only these two are parted, so the others remain a majority that can order a copy.
        let ends = [source.parse::<Machine>().unwrap(), empty].map(|it| [Target::from(it)]);
        cluster.lab.partition(&ends[0], &ends[1]).unwrap();
        assert_ne!(since_it_began(&await_copy())[..2], source);
        cluster.lab.heal_all().unwrap();
    }
    let received = cluster.bytes_received(empty);
    assert!(received < HEAP / 10 * 14, "{received} bytes");
    cluster.await_state("depot", State::Protected);
    assert_unharmed(load);
}

#[test]
fn rebuilds_that_crowd_a_thin_link_keep_to_their_budget_and_depose_nobody() {
    const SERVICES: usize = 6;
    const HEAP: u64 = 32 << 20;
    const RATE: u64 = 10_000_000;
    /// What each copy may send before the rate applies.
    const FREE: u64 = 5 << 20;
    let layout = Layout { nodes: 4, racks: 4, link_mbit: Some(200), rebuild_rate: Some(RATE), ..impatient() };
    let cluster = TestCluster::with(layout);
    // With this node out of the way at first, every rebuild has to go to it.
    cluster.ok("drain n4");
    let load = cluster
        .load(&cluster.run_many(SERVICES, &format!("--heap {HEAP}")), Plan { rate: 50, ..light_load() });
    await_value(|| cluster.services(), |all| all.iter().all(|it| it.state == State::Protected));
    let lost: NodeId = "n1".parse().unwrap();
    cluster.ok("dev fault kill n1");
    load.wait_for_answers(50).unwrap();
    let terms = |all: Vec<ServiceStatus>| Vec::from_iter(all.iter().map(|status| status.term));
    let failed_over =
        await_value(|| cluster.services(), |all| all.iter().all(|it| it.state == State::Degraded));

    let began = Instant::now();
    cluster.ok("undrain n4");
    let after = await_value(|| cluster.services(), |all| all.iter().all(|it| is_protected_without(it, lost)));
    let (took, received) = (began.elapsed(), cluster.bytes_received(Machine::Node(4)));
    println!("{SERVICES} rebuilds took {took:?}, and {received} bytes");
    assert!(took.as_secs_f64() > ((HEAP - FREE) * SERVICES as u64 / RATE) as f64, "{took:?}");

    // The controller may hand one over, to even out the primaries. That is not an election.
    let handovers: usize = (1..=3)
        .map(Machine::Control)
        .map(|it| fs::read_to_string(cluster.lab.log(it)).unwrap().matches("hand_to=Some").count())
        .sum();
    let new_terms: u64 =
        terms(after).iter().zip(terms(failed_over)).map(|(after, before)| after.0 - before.0).sum();
    assert!(new_terms <= handovers as u64, "{new_terms} new terms, for {handovers} handovers");
    assert_unharmed(load);
}

#[derive(Clone, Copy, PartialEq)]
enum Disk {
    Empty,
    Old,
}

/// If the node that returns voted, it and the stale backup would be a majority that lacks the last answers.
fn a_returning_node_waits(disk: Disk, durability: &str) {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let target = cluster.run_dispatch("depot", &format!("--durability {durability}"), "--heap 8M");
    let load = cluster.load(&[target], light_load());
    let before = cluster.await_state("depot", State::Protected);
    let (primary, stale, returning) = (before.primary.unwrap(), before.backups[0], before.backups[1]);
    cluster.lab.save_disk(machine(returning)).unwrap();
    load.wait_for_answers(50).unwrap();
    cluster.ok(&format!("dev fault isolate {stale}"));
    load.wait_for_answers(200).unwrap();

    load.outage_begins();
    cluster.ok(&format!("dev fault pause {primary}"));
    match disk {
        Disk::Empty => drop(cluster.ok(&format!("dev fault wipe {returning}"))),
        Disk::Old => cluster.lab.restart_from_old_disk(machine(returning)).unwrap(),
    }
    cluster.ok(&format!("dev fault heal {stale}"));
    let report_of = |node| cluster.survey().reports.get(&node)?.values().next().map(|it| it.replica.clone());
    await_value(|| report_of(returning), |report| report.as_ref().is_some_and(|it| it.holding.is_some()));
    let (answers, since) = (load.answers(), Instant::now());
    while since.elapsed() < 2 * PROMISED_STALL {
        assert!(report_of(returning).is_none_or(|report| report.role == ReplicaRole::Waiting));
        assert!(report_of(stale).is_none_or(|it| it.role == ReplicaRole::Backup && it.term == before.term));
        thread::sleep(Duration::from_millis(100));
    }
    assert_eq!((load.answers(), cluster.status("depot").state), (answers, State::Holding));

    cluster.ok(&format!("dev fault resume {primary}"));
    load.outage_ends();
    cluster.await_state("depot", State::Protected);
    assert_unharmed(load);
}

#[test]
fn a_node_that_returns_empty_neither_votes_nor_answers() {
    a_returning_node_waits(Disk::Empty, "disk");
}

#[test]
fn a_node_that_returns_with_an_old_disk_neither_votes_nor_answers() {
    a_returning_node_waits(Disk::Old, "disk");
}

#[test]
fn a_node_that_returns_without_its_memory_neither_votes_nor_answers() {
    a_returning_node_waits(Disk::Old, "memory");
}

/// Its round trips are short enough for a lease, and a connection takes several of them.
#[test]
fn a_node_gets_through_to_an_etcd_whose_handshakes_are_slow() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.ok("dev fault kill n3");
    await_value(|| cluster.fleet().reports.len(), |alive| *alive == 2);
    let lag = lab::dev::Lag { delay_ms: 600, jitter_ms: 0, duplicate_percent: 0 };
    let slow = |member| cluster.lab.lag(Machine::Etcd(member), &[Machine::Node(3)], lag).unwrap();
    let _lagging = [1, 2, 3].map(slow);
    cluster.ok("dev fault restart n3");
    await_value(|| cluster.fleet().reports.len(), |alive| *alive == 3);
}
