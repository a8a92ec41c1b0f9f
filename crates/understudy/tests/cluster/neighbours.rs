//! Programs that dirty far more than the link can carry are slowed, and harm nobody.

use std::collections::BTreeSet;
use std::io::Write;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use control::health::State;
use lab::dev::{Action, Layout, Machine};
use lab::load::Plan;
use rustix::thread::sched_getaffinity;
use socket2::SockRef;

use crate::harness::{TestCluster, assert_unharmed, await_flow, await_value, light_load, machine};

const OFFENDERS: usize = 3;
/// An offender's 8 MiB, the allowance of 32 MiB, and as much again for the process and its buffers.
const MEMORY_OF_A_REPLICA: u64 = 72 << 20;

fn peak_memory(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    peak.trim().trim_end_matches(" kB").parse::<u64>().unwrap() << 10
}

/// How many cores each of a service's processes may use, on three nodes.
fn cores_of(cluster: &TestCluster, name: &str) -> BTreeSet<u32> {
    let (lab, name) = (&cluster.lab, name.parse().unwrap());
    let processes = (1..=3)
        .map(Machine::Node)
        .flat_map(|node| lab.supervisor(node, name).into_iter().chain(lab.program_processes(node, name)));
    processes.map(|pid| sched_getaffinity(Some(pid)).unwrap().count()).collect()
}

#[test]
fn offenders_are_throttled_and_nothing_stalls_grows_or_fails_over() {
    let cluster = TestCluster::with(Layout { nodes: 3, link_mbit: Some(100), ..Layout::default() });
    let offenders: Vec<_> = (0..OFFENDERS).map(|number| format!("offender-{number}")).collect();
    let flags = "--heap 1M --dirty-rate 400M --dirty-pattern random --dirty-region 7M";
    let mut targets = vec![cluster.run_dispatch("neighbour", "", "--heap 1M")];
    targets.extend(offenders.iter().map(|name| cluster.run_dispatch(name, "", flags)));
    let terms = || cluster.services().iter().map(|service| service.term).collect::<Vec<_>>();
    let terms_before = terms();

    let load = cluster.load(&targets, Plan { rate: 20, connections: 2, ..light_load() });
    for name in &offenders {
        let blames_link = |why: &String| why.contains("link");
        await_value(|| cluster.status(name).throttled, |why| why.as_ref().is_some_and(blames_link));
    }
    assert!(cluster.ok("status").contains("throttled"));
    load.wait_for_answers(150).unwrap();
    await_value(|| cluster.status("neighbour").throttled, Option::is_none);
    assert_unharmed(load);

    assert_eq!(terms(), terms_before);
    for name in &offenders {
        cluster.await_state(name, State::Protected);
        for node in 1..=3 {
            let replica = cluster.lab.supervisor(Machine::Node(node), name.parse().unwrap()).unwrap();
            let peak = peak_memory(replica.as_raw_pid() as u32);
            assert!(peak < MEMORY_OF_A_REPLICA, "{name} on n{node} has held {peak} bytes");
        }
    }
}

#[test]
fn a_heavy_service_keeps_to_half_of_the_cores_only_while_a_light_one_has_clients() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let light = cluster.run_dispatch("light", "", "--heap 1M");
    cluster.run_dispatch("heavy", "", "--heap 1M --dirty-rate 100M --dirty-region 7M");
    let cores_of = |name| cores_of(&cluster, name);
    let all = sched_getaffinity(None).unwrap().count();

    let load = cluster.load(&[light], light_load());
    await_value(|| cores_of("heavy"), |cores| *cores == [all.div_ceil(2)].into());
    // Its primary may have a home.
    assert_eq!(&cores_of("light") - &[1].into(), [all].into());
    assert_unharmed(load);
    await_value(|| cores_of("heavy"), |cores| *cores == [all].into());
}

/// They come back with the same work, so giving way would keep it down for good.
#[test]
fn a_service_does_not_give_way_while_its_clients_give_up() {
    const ANSWERS_TOO_LATE: &str = "import contextlib, os, select, socket
listener, table = socket.create_server(('', 9)), bytearray(7 << 20)
while True:
    table[::4096] = os.urandom(len(table) // 4096)
    while select.select([listener], [], [], 0.03)[0]:
        with listener.accept()[0] as client:
            with contextlib.suppress(OSError): client.recv(1), client.recv(1)
            with contextlib.suppress(OSError): client.send(b'!')";
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let light = cluster.run_dispatch("light", "", "--heap 1M");
    cluster.ok(&format!("run heavy -- /usr/bin/python3 -c \"{ANSWERS_TOO_LATE}\""));
    let all = sched_getaffinity(None).unwrap().count();
    let gives_way = |cores: &BTreeSet<_>| *cores == [all.div_ceil(2)].into();

    let load = cluster.load(&[light], light_load());
    await_value(|| cores_of(&cluster, "heavy"), gives_way);
    let give_up = || {
        let mut client = cluster.connect("heavy", 9);
        client.write_all(b"?").unwrap();
        SockRef::from(&client).set_linger(Some(Duration::ZERO)).unwrap();
        drop(client);
        thread::sleep(Duration::from_millis(300));
        cores_of(&cluster, "heavy")
    };
    await_value(give_up, |cores| !cores.contains(&all.div_ceil(2)));
    await_value(|| cores_of(&cluster, "heavy"), gives_way);
    assert_unharmed(load);
}

#[test]
fn a_busy_primary_has_a_core_of_its_own_only_while_it_is_busy_and_its_program_may_have_any() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let (target, name) = (cluster.run_dispatch("jobs", "", "--heap 1M"), "jobs".parse().unwrap());
    let cores = || -> BTreeSet<_> {
        let node = machine(cluster.await_state("jobs", State::Protected).primary.unwrap());
        let processes =
            cluster.lab.supervisor(node, name).into_iter().chain(cluster.lab.program_processes(node, name));
        processes.filter_map(|pid| sched_getaffinity(Some(pid)).ok()).map(|cores| cores.count()).collect()
    };
    let all = sched_getaffinity(None).unwrap().count();

    let load = cluster.load(&[target], Plan { rate: 4000, ..light_load() });
    await_flow(&load, 1);
    await_value(cores, |cores| *cores == [1, all].into());
    let crowd = Arc::new(());
    for _ in 0..all - 1 {
        let crowd = Arc::downgrade(&crowd);
        thread::spawn(move || while crowd.strong_count() > 0 {});
    }
    // Long enough for the daemon to find the machine busy, and for the primary to act on that.
    await_flow(&load, 2);
    await_value(cores, |cores| *cores == [1, all].into());
    drop(crowd);
    assert_unharmed(load);
    await_value(cores, |cores| *cores == [all].into());
}

/// Throttling changes how its writes are found. `dispatch` aborts if one of its background writes is lost.
#[test]
fn a_throttled_program_is_whole_on_its_backups() {
    let cluster = TestCluster::with(Layout { nodes: 3, link_mbit: Some(100), ..Layout::default() });
    let flags = "--heap 1M --dirty-rate 400M --dirty-pattern random --dirty-region 2M";
    let target = cluster.run_dispatch("offender", "", flags);
    let load = cluster.load(&[target], Plan { rate: 20, connections: 2, ..light_load() });
    let primary = await_value(|| cluster.status("offender"), |status| status.throttled.is_some()).primary;
    load.wait_for_answers(60).unwrap();
    cluster.lab.fault(Action::Kill, &[machine(primary.unwrap()).into()]).unwrap();
    assert_unharmed(load);
}
