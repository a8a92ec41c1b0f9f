//! Many services at once: the scale benchmark at a small size, and racks and machines at their worst.

use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, thread};

use control::fleet::{Fleet, NodeState};
use control::health::State;
use control::status::ServiceStatus;
use lab::dev::{Action, Layout, Machine, Target};
use lab::load::Plan;
use rand::Rng;

use crate::harness::{
    TestCluster, Turn, UNDERSTUDY, assert_unharmed, assert_went_well, await_value, light_load, machine,
    seeded_random,
};

/// The fourth rack has nothing but nodes.
fn four_racks() -> Layout {
    Layout { nodes: 8, racks: 4, ..Layout::default() }
}

fn trickle() -> Plan {
    Plan { rate: 20, connections: 1, ..light_load() }
}

fn await_all(cluster: &TestCluster, is_wanted: impl Fn(&ServiceStatus) -> bool) -> Vec<ServiceStatus> {
    await_value(|| cluster.services(), |all| all.iter().all(&is_wanted))
}

fn is_protected(status: &ServiceStatus) -> bool {
    status.state == State::Protected
}

/// The benchmark itself fails on a reset, a wrong answer, a stall of 3 s, or a service that stays unprotected.
#[test]
fn a_small_fleet_outlives_a_killed_rack_a_paused_rack_and_drains() {
    let (turn, folder) = (Turn::on(8), tempfile::tempdir().unwrap());
    let plot = folder.path().join("plot.svg");
    let output = Command::new(UNDERSTUDY)
        .env("TMPDIR", turn.folder().path())
        .args("bench scale --nodes 8 --racks 4 --services 24 --busiest 40 --drained 2".split(' '))
        .args("--events kill,pause,drain --calm 1s --impatient --json --plot".split(' '))
        .arg(&plot)
        .output()
        .unwrap();

    let summary: serde_json::Value = serde_json::from_str(&assert_went_well(output)).unwrap();
    let kill = &summary["phases"][1];
    assert_eq!(kill["name"], "kill");
    for figure in ["most_unprotected", "new_primaries", "moves", "copied_bytes"] {
        assert!(kill[figure].as_u64() > Some(0), "{figure} in {kill}");
    }
    assert!(std::fs::read_to_string(plot).unwrap().contains("rebuild traffic"));
}

#[test]
fn a_rack_that_flaps_keeps_its_seats_and_causes_copies_only_once() {
    // The test takes about as long as new nodes take to settle, and they would then even out their replicas.
    let cluster = TestCluster::with(Layout { control_flags: vec!["--settle=10m".into()], ..four_racks() });
    let load = cluster.load(&cluster.run_many(8, "--heap 4M"), trickle());
    let members = |all: Vec<ServiceStatus>| Vec::from_iter(all.iter().map(|status| status.members));
    let before = members(await_all(&cluster, is_protected));
    let log_of = |daemon| fs::read_to_string(cluster.lab.log(Machine::Control(daemon))).unwrap();
    let flap_and_count_moves = || {
        cluster.ok("dev fault kill r4");
        await_value(|| cluster.fleet().reports.len(), |alive| *alive == 6);
        cluster.ok("dev fault restart r4");
        // `status` also counts a node that has yet to report, and the controller doesn't.
        await_value(|| cluster.fleet().reports.len(), |alive| *alive == 8);
        assert_eq!(members(await_all(&cluster, |it| is_protected(it) && it.leaving.is_empty())), before);
        (1..=3).map(|daemon| log_of(daemon).matches("leaving={n").count()).sum::<usize>()
    };
    let [first, _, last] = [(); 3].map(|()| flap_and_count_moves());
    assert!(first > 0 && last == first, "{first} moves, and then {last}");
    assert_unharmed(load);
}

#[test]
fn a_stand_in_votes_and_gives_its_seat_back_to_a_replica_that_needs_no_new_copy() {
    const HEAP: u64 = 48 << 20;
    let cluster = TestCluster::with(Layout { nodes: 4, ..four_racks() });
    let load = cluster.load(&[cluster.run_dispatch("depot", "", &format!("--heap {HEAP}"))], trickle());
    load.wait_for_answers(10).unwrap();
    let before = cluster.await_state("depot", State::Protected);
    let (absent, others) = (before.backups[0], [before.primary.unwrap(), before.backups[1]]);
    let received = await_value(|| cluster.bytes_received(machine(absent)), |bytes| *bytes > HEAP);

    // It stays in touch with etcd, so only its peers' word can bring this about.
    cluster.lab.partition(&[machine(absent).into()], &others.map(|it| machine(it).into())).unwrap();
    await_value(|| cluster.fleet().services, |all| all.values().all(|it| it.stand_in.is_some()));
    await_value(
        || cluster.survey(),
        |fleet| {
            fleet
                .services
                .values()
                .map(|it| fleet.health(it))
                .all(|it| it.has_all_copies() && it.voters() == 3)
        },
    );
    cluster.ok(&format!("dev fault pause {}", others[1]));
    load.wait_for_answers(10).unwrap();
    cluster.ok(&format!("dev fault resume {}", others[1]));

    cluster.lab.heal_all().unwrap();
    await_all(&cluster, |it| is_protected(it) && it.leaving.is_empty() && it.members == before.members);
    let sent = cluster.bytes_received(machine(absent)) - received;
    assert!(sent < HEAP / 2, "{sent} bytes");
    assert_unharmed(load);
}

#[test]
fn services_that_find_no_room_stay_degraded_say_why_and_fill_no_node() {
    // Each node has room for three. Room is kept for the loss of one rack, and not for a drain on top of that.
    let layout =
        Layout { nodes: 5, racks: 5, node_memory: Some(350 << 20), impatient: true, ..Layout::default() };
    let cluster = TestCluster::with(layout);
    let lines = (0..4).map(|number| format!("s{number} --reserve 100M -- sleep 600\n"));
    fs::write(cluster.scratch("fleet"), String::from_iter(lines)).unwrap();
    cluster.ok("apply -f fleet");
    cluster.ok("drain n5");
    cluster.ok("dev fault kill n4");

    let lacks_room = |status: &ServiceStatus| {
        let reason = status.reason.as_deref().unwrap_or_default();
        status.state == State::Degraded && reason.contains("no room for another replica")
    };
    let is_settled = |all: &Vec<ServiceStatus>| {
        all.iter().any(lacks_room) && all.iter().all(|status| is_protected(status) || lacks_room(status))
    };
    let short = await_value(|| cluster.services(), is_settled);
    let mut reasons = short.iter().filter(|it| lacks_room(it)).flat_map(|it| &it.reason);
    assert!(reasons.any(|reason| reason.contains("short of memory")));
    let nodes = cluster.lab.nodes().unwrap();
    assert!(nodes.iter().all(|node| node.state == NodeState::Down || node.replicas <= 3), "{nodes:?}");

    cluster.ok("undrain n5");
    await_all(&cluster, |status| is_protected(status) && status.reason.is_none());
}

#[test]
fn a_file_that_many_services_share_is_stored_once_on_each_node_and_not_sent_for_each() {
    const SIZE: u64 = 32 << 20;
    const SERVICES: usize = 24;
    // A thin link makes the fetches overlap.
    let cluster = TestCluster::with(Layout { link_mbit: Some(1000), ..four_racks() });
    fs::write(
        cluster.scratch("shared"),
        Vec::from_iter(seeded_random().random_iter::<u8>().take(SIZE as usize)),
    )
    .unwrap();
    let lines = (0..SERVICES).map(|number| format!("s{number} --copy shared:/shared -- sleep 600\n"));
    fs::write(cluster.scratch("fleet"), String::from_iter(lines)).unwrap();
    cluster.ok("drain n8");
    cluster.ok("apply -f fleet");
    // These copies all begin at once, each from another node.
    cluster.ok("undrain n8");
    cluster.ok("drain n4 n7");

    for node in cluster.lab.layout().resolve(Target::Nodes).unwrap() {
        let usage =
            Command::new("du").args(["-s", "-B1"]).arg(cluster.lab.folder(node)).output().unwrap().stdout;
        let stored: u64 = String::from_utf8(usage).unwrap().split('\t').next().unwrap().parse().unwrap();
        let received = cluster.bytes_received(node);
        assert!((SIZE..2 * SIZE).contains(&stored), "{node} stores {stored} bytes");
        assert!(received < 2 * SIZE, "{node} received {received} bytes");
    }
}

#[test]
fn etcds_leader_wakes_from_a_pause_and_no_node_is_taken_for_down() {
    let cluster = TestCluster::with(Layout { nodes: 12, ..four_racks() });
    let leader = cluster.lab.etcds_leader().unwrap();
    cluster.ok(&format!("dev fault pause {leader}"));
    // Long enough for the sleeper to think that every lease has run out.
    thread::sleep(Duration::from_secs(7));
    let alive = |fleet: Fleet| fleet.reports.len();
    await_value(|| alive(cluster.fleet()), |alive| *alive == 12);
    cluster.ok(&format!("dev fault resume {leader}"));
    let woke = Instant::now();
    while woke.elapsed() < Duration::from_secs(4) {
        assert_eq!(alive(cluster.fleet()), 12);
    }
}

/// Rack after rack freezes for longer than a primary may usually be silent, as if starved of processors.
#[test]
fn a_fleet_that_keeps_stumbling_stops_failing_over_and_still_replaces_a_dead_machine() {
    const STUMBLE: Duration = Duration::from_millis(350);
    let cluster = TestCluster::with(four_racks());
    let load = cluster.load(&cluster.run_many(16, "--heap 4M"), trickle());
    let stumble_and_count_terms = || {
        for rack in (1..=4).map(|rack| [rack, rack + 4].map(|node| Machine::Node(node).into())) {
            cluster.lab.fault(Action::Pause, &rack).unwrap();
            thread::sleep(STUMBLE);
            cluster.lab.fault(Action::Resume, &rack).unwrap();
        }
        await_all(&cluster, is_protected).iter().map(|status| status.term.0).sum::<u64>()
    };
    let [_, learned, _, _, last] = [(); 5].map(|()| stumble_and_count_terms());
    assert_eq!(last, learned);

    cluster.ok("dev fault kill r4");
    assert_unharmed(load);
}
