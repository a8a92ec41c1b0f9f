//! Power cuts that take a majority of a service's replicas, or all of them, with their unsynced writes.

use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::thread;
use std::time::Duration;

use control::health::State;
use control::status::ServiceStatus;
use lab::dev::{Action, DiskFault, Layout, Machine, Target};
use lab::load::{Load, Plan, Protocol, Report};
use rand::prelude::*;

use crate::harness::{
    TestCluster, Turn, UNDERSTUDY, assert_unharmed, await_value, light_load, machine, seeded_random,
    uninterrupted,
};

pub const SITE: [Target; 3] = [Target::Nodes, Target::Etcd, Target::Control];
const NODES: [Machine; 3] = [Machine::Node(1), Machine::Node(2), Machine::Node(3)];

/// With no spare node, so that what a service goes on from is what its own disks kept. Base files are
/// collected often, so that a test would miss one that was wrongly taken for garbage.
pub fn three_nodes() -> TestCluster {
    let node_flags = vec!["--blob-grace=5s".into()];
    TestCluster::with(Layout { nodes: 3, node_flags, ..Layout::default() })
}

pub fn busy_load() -> Plan {
    Plan { rate: 1000, idle: 2, ..light_load() }
}

/// `dispatch` with a journal, and Redis with an append-only file that it syncs before every answer.
fn run_savers(cluster: &TestCluster, durability: &str) -> [lab::load::Target; 2] {
    let options = format!("--durability {durability}");
    let redis = "redis-server --protected-mode no --save '' --dir /tmp --appendonly yes --appendfsync always";
    cluster.ok(&format!("run kv {options} -- {redis}"));
    let jobs = cluster.run_dispatch("jobs", &options, "--heap 16M --journal /tmp/journal");
    [jobs, cluster.target("kv", Protocol::Redis, 6379)]
}

fn cut_power(cluster: &TestCluster, targets: &[Target]) {
    cluster.lab.fault(Action::Restart, targets).unwrap();
}

/// For a cut that takes a majority: the stall is counted from when the machines are back.
pub fn cut_power_under(load: &Load, cluster: &TestCluster, targets: &[Target]) {
    load.outage_begins();
    cut_power(cluster, targets);
    load.outage_ends();
}

/// Of a load whose connections `recover` has ended.
#[track_caller]
fn assert_unharmed_until_reset(load: Load) -> Report {
    let report = load.finish().unwrap();
    assert!(report.total.wrong_answers + report.total.long_stalls == 0, "{report}");
    report
}

/// Waits for a report from after a restart, which is the only kind that can give this reason.
#[track_caller]
fn await_holding(cluster: &TestCluster, name: &str, why: &str) {
    let look = || cluster.command(&format!("status {name}")).output().unwrap().stdout;
    await_value(|| String::from_utf8(look()).unwrap(), |status| status.contains(why));
    assert_eq!(cluster.status(name).state, State::Holding);
}

/// A series of outages can make a client's own TCP hold its requests back: see journal/bugs/client-limits-itself.md.
fn set_clients_tcp(cluster: &TestCluster, name: &str, value: &str) -> std::io::Result<()> {
    cluster.among_clients(|| std::fs::write(format!("/proc/sys/net/ipv4/tcp_{name}"), value))
}

fn survives_power_cuts(cluster: &TestCluster, cuts: u32, may_cut_gateways: bool) {
    set_clients_tcp(cluster, "congestion_control", "reno").unwrap();
    let plan = Plan { saves: 0.02, opening: 1, half_closed: 1, ..busy_load() };
    let load = cluster.load(&run_savers(cluster, "disk"), plan);
    let mut random = seeded_random();
    for cut in 1..=cuts {
        // A quarter of the cuts strike while the site is still coming back from the last.
        if cut % 4 != 0 {
            load.wait_for_answers(random.random_range(1..1000)).unwrap();
        }
        thread::sleep(random.random_range(Duration::ZERO..Duration::from_millis(500)));
        let gateways = (random.random::<bool>() && may_cut_gateways).then_some(Target::Gateways);
        cut_power_under(&load, cluster, &Vec::from_iter(SITE.into_iter().chain(gateways)));
    }
    assert_unharmed(load);
    for name in ["jobs", "kv"] {
        cluster.await_state(name, State::Protected);
    }
}

/// What a gateway had when it died, only the client can send again. So its timer is capped, as the guide says.
#[test]
fn in_disk_mode_a_power_cut_of_the_whole_site_is_only_a_stall() {
    let cluster = three_nodes();
    set_clients_tcp(&cluster, "retries2", "255").unwrap();
    // Linux has it from 6.15.
    let _ = set_clients_tcp(&cluster, "rto_max_ms", "1500");
    survives_power_cuts(&cluster, 20, true);
}

#[test]
fn power_cuts_that_the_gateways_survive_cost_no_wait_for_a_clients_own_timer() {
    survives_power_cuts(&three_nodes(), 12, false);
}

#[test]
fn a_service_answers_in_time_once_all_its_machines_are_back() {
    let cluster = three_nodes();
    let load = cluster.load(&[cluster.run_dispatch("jobs", "--durability disk", "--heap 200M")], busy_load());
    await_value(|| cluster.status("jobs"), |it| it.state == State::Protected && it.memory > 180 << 20);
    load.wait_for_answers(500).unwrap();
    load.outage_begins();
    cluster.lab.fault(Action::Kill, &[Target::Nodes]).unwrap();
    load.outage_ends();
    cluster.lab.fault(Action::Restart, &[Target::Nodes]).unwrap();
    assert_unharmed(load);
}

/// One backup is spared, and so is behind at any moment. That is no absence.
#[test]
fn a_power_cut_under_load_ends_by_itself_though_a_gateway_is_dead() {
    let cluster = three_nodes();
    let target = cluster.run_redis("kv", "--durability disk");
    cluster.lab.fault(Action::Kill, &[Machine::Gateway(2).into()]).unwrap();
    cluster.await_route_via(&[1]);
    cluster.await_state("kv", State::Protected);
    let load = cluster.load(&[target], busy_load());
    load.wait_for_answers(1000).unwrap();
    cut_power_under(&load, &cluster, &[Target::Nodes]);
    assert_unharmed(load);
}

/// This also shows that the local cluster's power cuts are real ones.
#[test]
fn a_write_that_no_disk_has_synced_is_not_answered_and_is_on_no_disk_after_a_cut() {
    let _turn = Turn::on_the_real_disk(4);
    let cluster = three_nodes();
    cluster.run_redis("kv", "--durability disk");
    let mut client = cluster.connect("kv", 6379);
    let mut random = seeded_random();
    let [synced, unsynced] = [(); 2].map(|()| format!("{:032x}", random.random::<u128>()));
    let disks_with = |text: &str| {
        // An epoch is compressed, which may take a few bytes out of the text.
        let pieces = Vec::from_iter((0..=text.len() - 12).map(|at| &text[at..at + 12])).join("\n");
        let holds = |node: &&Machine| {
            let mut grep = std::process::Command::new("grep");
            grep.args(["-rqF", &pieces]).arg(cluster.lab.disk(**node)).status().unwrap().success()
        };
        NODES.iter().filter(holds).count()
    };
    client.write_all(format!("RPUSH list {synced}\r\n").as_bytes()).unwrap();
    expect(&mut client, ":1\r\n");

    NODES.iter().for_each(|node| cluster.lab.set_disk_fault(*node, Some(DiskFault::Slow(600_000))).unwrap());
    client.write_all(format!("RPUSH list {unsynced}\r\n").as_bytes()).unwrap();
    cluster.await_state("kv", State::Holding);
    cluster.lab.fault(Action::Kill, &SITE).unwrap();
    let disks_with_synced = disks_with(&synced);
    assert_eq!(disks_with(&unsynced), 0);
    assert_silent(&mut client);

    NODES.iter().for_each(|node| cluster.lab.set_disk_fault(*node, None).unwrap());
    cut_power(&cluster, &SITE);
    expect(&mut client, ":2\r\n");
    assert!(disks_with_synced >= 2, "{synced} was on {disks_with_synced} disks");
}

#[test]
fn in_memory_mode_a_power_cut_leaves_the_service_holding_and_recovery_keeps_what_was_synced() {
    let cluster = three_nodes();
    let targets = run_savers(&cluster, "memory");
    let history = cluster.scratch("history");
    let patience = Duration::from_secs(20);
    let plan = Plan { saves: 0.02, history: Some(history.clone()), patience, ..busy_load() };
    let load = cluster.load(&targets, plan);
    let mut old_client = cluster.connect("kv", 6379);
    old_client.write_all(b"PING\r\n").unwrap();
    expect(&mut old_client, "+PONG\r\n");
    load.wait_for_answers(seeded_random().random_range(2000..4000)).unwrap();
    load.outage_begins();
    cut_power(&cluster, &SITE);

    old_client.write_all(b"PING\r\n").unwrap();
    for name in ["jobs", "kv"] {
        await_holding(&cluster, name, "may be forgotten: see `understudy recover`");
        let shown = cluster.ok(&format!("recover {name}"));
        assert_eq!(shown.matches(", epoch ").count(), 3, "{shown}");
        assert!(shown.contains("Nothing has been changed"), "{shown}");
        assert_eq!(cluster.status(name).state, State::Holding);
    }
    assert_silent(&mut old_client);
    let answers = load.answers();
    for name in ["jobs", "kv"] {
        cluster.ok(&format!("recover {name} --accept-loss"));
        cluster.await_state(name, State::Protected);
        cluster.refused(&format!("recover {name} --accept-loss"), "needs no recovery");
        assert!(cluster.ok(&format!("logs {name}")).contains("recovered from a copy"));
    }

    assert_eq!(uninterrupted(|| old_client.read(&mut [0])).unwrap_err().kind(), ErrorKind::ConnectionReset);
    assert_eq!(load.answers(), answers, "an old connection went on");
    let report = assert_unharmed_until_reset(load);
    assert!(report.total.resets >= 16, "{report}");
    assert_nothing_saved_is_lost(&cluster);

    // The files have it too, and not only the programs' memory.
    let saves = fs::read_to_string(history).unwrap().matches("\"save\"").count();
    cluster.ok("cp jobs:/tmp/journal journal");
    assert!(saves > 0 && fs::read_to_string(cluster.scratch("journal")).unwrap().lines().count() >= saves);
    assert_unharmed(cluster.load(&targets, light_load()));
}

#[test]
fn in_disk_mode_any_two_replicas_can_restart_together() {
    let cluster = three_nodes();
    let load = cluster.load(&run_savers(&cluster, "disk"), Plan { saves: 0.02, ..busy_load() });
    for spare_the_primary in [true, false, true, false] {
        cluster.await_state("kv", State::Protected);
        let status = cluster.await_state("jobs", State::Protected);
        let other = if spare_the_primary { status.backups[1] } else { status.primary.unwrap() };
        cut_power_under(&load, &cluster, &[status.backups[0], other].map(|node| machine(node).into()));
        load.wait_for_answers(1500).unwrap();
    }
    assert_unharmed(load);
}

#[test]
fn in_memory_mode_two_replicas_can_restart_only_if_the_primary_remembers() {
    let cluster = three_nodes();
    let jobs = cluster.run_dispatch("jobs", "--durability memory", "--heap 16M --journal /tmp/journal");
    let history = Some(cluster.scratch("history"));
    let load = cluster.load(&[jobs], Plan { saves: 0.02, history, ..busy_load() });
    let backups = cluster.await_state("jobs", State::Protected).backups;
    cut_power_under(&load, &cluster, &[backups[0], backups[1]].map(|node| machine(node).into()));
    load.wait_for_answers(2000).unwrap();

    // The survivor may lack epochs that the other two had committed between them.
    let status = cluster.await_state("jobs", State::Protected);
    load.outage_begins();
    cut_power(&cluster, &[status.primary.unwrap(), status.backups[0]].map(|node| machine(node).into()));
    await_holding(&cluster, "jobs", "may be forgotten");
    let answers = load.answers();
    cluster.ok("recover jobs --accept-loss");
    cluster.await_state("jobs", State::Protected);
    assert_eq!(load.answers(), answers, "an old connection went on");
    assert_unharmed_until_reset(load);
    assert_nothing_saved_is_lost(&cluster);
}

#[test]
fn after_a_power_cut_two_copies_wait_for_the_third_unless_told_to_go_on() {
    let cluster = three_nodes();
    let jobs = cluster.run_dispatch("jobs", "--durability disk", "--heap 16M --journal /tmp/journal");
    let history = Some(cluster.scratch("history"));
    let load = cluster.load(&[jobs], Plan { saves: 0.02, history, ..busy_load() });
    load.wait_for_answers(1000).unwrap();
    load.outage_begins();
    cluster.lab.fault(Action::Kill, &[Target::Nodes]).unwrap();
    // Gateways that had stayed up would vouch for the two.
    cut_power(&cluster, &[NODES[0].into(), NODES[1].into(), Target::Gateways]);
    await_holding(&cluster, "jobs", "need n3 back");

    let shown = cluster.ok("recover jobs --accept-loss");
    assert!(shown.contains("unknown, and perhaps the newest"), "{shown}");
    cluster.await_state("jobs", State::Degraded);
    assert_unharmed_until_reset(load);
    assert_nothing_saved_is_lost(&cluster);

    // The third copy is from a history that was given up, and must not bring it back.
    let load = cluster.load(&[jobs], light_load());
    cut_power(&cluster, &[NODES[2].into()]);
    cluster.await_state("jobs", State::Protected);
    cluster.lab.fault(Action::Kill, &[NODES[0].into()]).unwrap();
    assert_unharmed(load);
}

#[test]
fn an_exited_service_keeps_its_status_its_log_and_its_files_through_a_power_cut() {
    let cluster = three_nodes();
    let wait_for_a_client = "import socket; socket.create_server((str(), 9)).accept()";
    let program = format!("echo result > /tmp/out; python3 -c \"{wait_for_a_client}\"; echo done; exit 4");
    cluster.ok(&format!("run job --durability disk -- sh -c '{program}'"));
    let _client = cluster.connect("job", 9);
    let term = cluster.await_state("job", State::Exited).term;
    cut_power(&cluster, &SITE);
    // A new term holds until its primary has restored the program.
    let has_resumed = |status: &ServiceStatus| status.term > term && status.state != State::Holding;
    let status = await_value(|| cluster.status("job"), has_resumed);
    assert_eq!((status.state, status.exit_status), (State::Exited, Some(4)));
    assert!(cluster.ok("logs job").starts_with("done\n"));
    cluster.ok("cp job:/tmp/out out");
    assert_eq!(fs::read_to_string(cluster.scratch("out")).unwrap(), "result\n");
}

#[track_caller]
fn expect(client: &mut TcpStream, answer: &str) {
    let mut bytes = vec![0; answer.len()];
    client.read_exact(&mut bytes).unwrap();
    assert_eq!(String::from_utf8_lossy(&bytes), answer);
}

#[track_caller]
fn assert_silent(client: &mut TcpStream) {
    client.set_nonblocking(true).unwrap();
    assert_eq!(
        uninterrupted(|| client.read(&mut [0])).map_err(|error| error.kind()),
        Err(ErrorKind::WouldBlock)
    );
    client.set_nonblocking(false).unwrap();
}

#[track_caller]
fn assert_nothing_saved_is_lost(cluster: &TestCluster) {
    print!("{}", cluster.ok(&format!("dev exec -- '{UNDERSTUDY}' load --check-saved history")));
}
