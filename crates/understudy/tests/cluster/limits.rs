//! What a service may have: room in the fleet, memory, processor time, restarts, and any number of files.

use std::fs;
use std::time::{Duration, Instant};

use control::health::State;
use lab::dev::{Layout, Machine};
use lab::load::Plan;
use rand::Rng;
use rustix::process::Pid;

use crate::harness::{
    PROMISED_STALL, TestCluster, assert_rightly_answered, assert_unharmed, await_value, light_load,
    seeded_random,
};
use crate::moves::{crash_and_drain, four_nodes};

#[test]
fn what_does_not_fit_is_refused_with_the_reason_and_changes_nothing() {
    let cluster =
        TestCluster::with(Layout { nodes: 4, racks: 4, node_memory: Some(1 << 30), ..Layout::default() });
    let load = cluster.load(&[cluster.run_redis("kv", "--reserve 600M")], light_load());
    let plan = || {
        let fleet = cluster.fleet();
        (fleet.services, fleet.draining)
    };
    let at_rest = |services: &std::collections::BTreeMap<_, control::fleet::Service>| {
        services.values().all(|service| service.started && service.placement.hand_to.is_none())
    };
    let before = await_value(plan, |(services, _)| at_rest(services));
    let [first, second, _] = *cluster.status("kv").members.as_array::<3>().unwrap();

    cluster.refused("run big --reserve 2G -- sleep 600", "short of memory: 4");
    cluster.refused("run big --reserve 600M -- sleep 600", "short of memory: 3");
    cluster.refused(&format!("drain {first} {second}"), "nowhere to go");
    cluster.refused(&format!("drain {first} n9"), "no node named n9");
    assert_eq!(plan(), before);

    cluster.ok("run small --reserve 400M -- sleep 600");
    assert_eq!(cluster.status("small").address.to_string(), "10.200.0.2");
    assert_unharmed(load);
}

#[test]
fn a_program_that_passes_its_memory_limit_fails_alone_and_does_not_fail_over() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let load = cluster.load(&[cluster.run_redis("kv", "")], light_load());
    let program = "import socket; socket.create_server(('', 9)).accept(); print(len(b'x' * (40 << 20)), flush=True); \
                   print(len(b'x' * (200 << 20)))";
    cluster.ok(&format!("run hog --memory 100M -- /usr/bin/python3 -c \"{program}\""));
    let before = cluster.status("hog");
    cluster.connect("hog", 9);

    let after = cluster.await_state("hog", State::Exited);
    assert_eq!((after.exit_status, after.term), (Some(137), before.term), "{after:?}");
    assert!(after.reason.as_ref().is_some_and(|reason| reason.contains("memory limit")), "{after:?}");
    assert!(cluster.ok("status").contains("memory limit"));
    let logs = cluster.ok("logs hog");
    assert!(
        logs.starts_with("41943040\nunderstudy: killed a process that passed the memory limit"),
        "{logs}"
    );
    assert_unharmed(load);
}

#[test]
fn the_limits_on_memory_and_disk_hold_after_a_crash_and_a_drain() {
    let cluster = TestCluster::with(four_nodes());
    cluster.ok("run box --memory 100M --disk 8M -- sleep infinity");
    let status =
        |line: String| cluster.command(&format!("exec box -- {line}")).output().unwrap().status.code();
    crash_and_drain(&cluster, "box", || {
        let write = |megabytes| status(format!("dd if=/dev/urandom of=/tmp/file bs=1M count={megabytes}"));
        assert_eq!([write(9), write(4)], [Some(1), Some(0)]);
        let fill = |megabytes| status(format!("/usr/bin/python3 -c 'b\"x\" * ({megabytes} << 20)'"));
        assert_eq!([fill(200), fill(20)], [Some(137), Some(0)]);
    });
}

#[test]
fn a_cpu_limit_holds_on_whichever_machine_runs_the_program() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let load = cluster.load(&[cluster.run_redis("kv", "")], light_load());
    cluster.ok("run spinner --cpus 0.2 -- sh -c 'while :; do :; done'");
    let busy_share = |node| {
        let spinning = cluster.program_processes("spinner", node);
        let ticks = |pid: &Pid| {
            let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
            stat.rsplit(')')
                .next()
                .unwrap()
                .split_whitespace()
                .skip(11)
                .take(2)
                .flat_map(str::parse::<u64>)
                .sum::<u64>()
        };
        let used = || Duration::from_millis(10 * spinning.iter().map(ticks).sum::<u64>());
        let (began, before) = (Instant::now(), used());
        let spent = await_value(|| used() - before, |spent| *spent >= Duration::from_millis(400));
        spent.div_duration_f64(began.elapsed())
    };
    let first = cluster.status("spinner").primary.unwrap();
    let on_first = busy_share(first);
    cluster.ok(&format!("dev fault restart {first}"));
    let on_second = busy_share(cluster.await_state("spinner", State::Protected).primary.unwrap());
    assert!(on_first < 0.25 && on_second < 0.25, "{on_first} and {on_second} cores");
    assert_unharmed(load);
}

#[test]
fn a_cpu_limit_does_not_slow_the_loading_of_an_image() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let jobs = cluster.run_dispatch("jobs", "", "--heap 120M");
    let load = cluster.load(&[jobs], Plan { connections: 2, rate: 10, ..light_load() });
    load.wait_for_answers(10).unwrap();
    cluster.await_state("jobs", State::Protected);
    cluster.ok("update jobs --cpus 0.05");
    load.wait_for_answers(10).unwrap();
    let log = |number| fs::read_to_string(cluster.lab.log(Machine::Node(number))).unwrap();
    let promotions = || [1, 2, 3].map(log).concat().matches("promoted").count();
    cluster.ok("dev fault kill n1 n2 n3");
    let before = promotions();
    cluster.ok("dev fault restart n1 n2 n3");
    let back = Instant::now();
    await_value(promotions, |count| *count > before);
    // From here on the time is the program's, which the limit is meant to stretch.
    assert!(back.elapsed() < PROMISED_STALL, "it ran again after {:?}", back.elapsed());
    println!("it ran again after {:?}", back.elapsed());
    assert_rightly_answered(load);
}

#[test]
fn a_program_is_not_charged_for_the_time_that_its_cpu_limit_holds_it_back() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.ok("run box --cpus 0.2 -- sleep infinity");
    let timed =
        cluster.ok("exec box -- bash -c 'TIMEFORMAT=%P; { time while ((SECONDS < 3)); do :; done; } 2>&1'");
    let percent: f64 = timed.trim().parse().unwrap();
    assert!(percent < 25.0, "it was charged {percent}% of a core");
}

#[test]
fn each_restart_policy_restarts_what_it_says_even_after_a_failover() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let ending = [("never", 1), ("on-failure", 0)];
    let returning = [("on-failure", 1), ("always", 0)];
    for (policy, status) in ending.into_iter().chain(returning) {
        let wait = "import socket; socket.create_server(('', 9)).accept()";
        cluster.ok(&format!(
            "run {policy}-{status} --restart {policy} -- /usr/bin/python3 -c \"{wait}; exit({status})\""
        ));
    }
    let end = |name: &str| drop(cluster.connect(name, 9));
    for (policy, status) in ending {
        let name = format!("{policy}-{status}");
        end(&name);
        assert_eq!(cluster.await_state(&name, State::Exited).exit_status, Some(status));
    }
    for (policy, status) in returning {
        let name = format!("{policy}-{status}");
        end(&name);
        let first =
            await_value(|| cluster.status(&name), |it| it.restarts == 1 && it.state == State::Protected);
        cluster.ok(&format!("dev fault restart {}", first.primary.unwrap()));
        end(&name);
        await_value(|| cluster.status(&name), |it| it.restarts == 2 && it.state == State::Protected);
    }
}

#[test]
fn a_list_of_files_too_long_for_etcd_reaches_every_replica() {
    let cluster = TestCluster::start();
    let tree = cluster.scratch("tree");
    fs::create_dir(&tree).unwrap();
    fs::write(tree.join("greeting"), "hello\n").unwrap();
    // Links are the cheapest way to a long list that doesn't compress.
    let mut random = seeded_random();
    for number in 0..control::LARGEST_VALUE / 3000 {
        let target: String = (0..4000).map(|_| random.random_range('a'..='z')).collect();
        std::os::unix::fs::symlink(target, tree.join(number.to_string())).unwrap();
    }
    cluster.ok("run many --copy tree:/tree -- sleep 600");
    let first = cluster.status("many").members;
    cluster.ok(&format!("drain {} {} {}", first[0], first[1], first[2]));
    cluster.await_state("many", State::Protected);
    assert!(cluster.ok("cp many:/tree/greeting -").contains("hello\n"));
}
