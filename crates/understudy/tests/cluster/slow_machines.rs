//! A primary's machine stays alive, and keeps its clients waiting.

use std::io::{Read, Write};
use std::process::{Child, Command};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use control::health::State;
use hosting::family;
use hosting::topology::list_of;
use lab::dev::{Layout, Machine};
use lab::load::Plan;
use rustix::process::{Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use wire::NodeId;

use crate::harness::{PATIENCE, TestCluster, assert_unharmed, await_flow, await_value, light_load, machine};
use crate::lagging::nft;

/// The fault lasts for as long as what `strike` returns.
fn is_left_in_time<T>(rate: u32, strike: impl FnOnce(&TestCluster, NodeId) -> T) {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let target = cluster.run_dispatch("jobs", "", "--heap 4M --mode workers");
    let load = cluster.load(&[target], Plan { rate, ..light_load() });
    await_flow(&load, 1);
    let before = cluster.await_state("jobs", State::Protected).primary;
    let _fault = strike(&cluster, before.unwrap());
    await_value(|| cluster.status("jobs").primary, |now| now.is_some() && *now != before);
    await_flow(&load, 1);
    assert_unharmed(load);
}

#[test]
fn a_primary_whose_programs_processes_are_stopped_is_replaced() {
    is_left_in_time(200, |cluster, node| {
        let processes = cluster.program_processes("jobs", node);
        processes.into_iter().for_each(|process| kill_process(process, Signal::STOP).unwrap());
    });
}

#[test]
fn a_primary_whose_large_packets_are_lost_is_replaced() {
    is_left_in_time(200, |cluster, node| {
        let rule = format!(
            "type filter hook input priority 0;\nip saddr {} meta length > 1000 drop",
            machine(node).address()
        );
        for other in (1..=3).map(Machine::Node).filter(|other| *other != machine(node)) {
            nft(cluster, other, &format!("table ip large {{\nchain input {{\n{rule}\n}}\n}}"));
        }
    });
}

#[test]
fn a_primary_that_shares_its_only_core_with_twenty_busy_loops_is_replaced() {
    is_left_beside_busy_loops(0);
}

#[test]
fn a_primary_beside_twenty_busy_loops_is_replaced_though_no_other_core_is_ever_idle() {
    is_left_beside_busy_loops(1);
}

fn is_left_beside_busy_loops(on_each_other_core: usize) {
    is_left_in_time(1000, |cluster, node| {
        let (core, mut crowded, mut rest) = (sched_getcpu(), CpuSet::new(), sched_getaffinity(None).unwrap());
        crowded.set(core);
        rest.unset(core);
        for each in (1..=3).map(Machine::Node) {
            let members = cluster.processes(each, "understudy").into_iter().flat_map(family::members);
            for thread in members.flat_map(|member| member.threads) {
                // It may have ended.
                let _ = sched_setaffinity(Some(thread), if each == machine(node) { &crowded } else { &rest });
            }
        }
        let others = list_of(&rest).repeat(on_each_other_core);
        Vec::from_iter(others.into_iter().chain([core; 20]).map(BusyLoop::on))
    });
}

/// Clients keep the program busy on any machine, so that they are sure to wait on a slow one.
#[test]
fn a_busy_primary_hands_over_from_a_machine_that_often_stands_still_and_events_say_why() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.run_redis("kv", "");
    let slow = cluster.await_state("kv", State::Protected).primary.unwrap();
    let status = while_clients_wait(&cluster, &[slow], || {
        await_value(|| cluster.status("kv"), |it| it.primary.is_some_and(|node| node != slow))
    });
    let cause = format!("{slow} was short of cores");
    assert_eq!(status.left.map(|it| it.to_string()), Some(cause.clone()));
    await_value(|| cluster.ok("events"), |events| events.contains(&cause));
    await_value(|| cluster.fleet().nodes[&slow].is_slow, |is_slow| *is_slow);
}

#[test]
fn no_primary_flees_to_a_node_in_maintenance_until_that_has_ended() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.run_redis("kv", "");
    let before = cluster.await_state("kv", State::Protected);
    let (away, slow) = (before.backups[0], [before.backups[1], before.primary.unwrap()]);
    cluster.ok(&format!("maintain {away}"));
    let log = |node| fs::read_to_string(cluster.lab.log(machine(node))).unwrap();
    await_value(|| log(away).contains("takes no primary from a slow machine"), |has_heard| *has_heard);
    while_clients_wait(&cluster, &slow, || {
        thread::sleep(Duration::from_secs(3));
        assert!(slow.iter().all(|node| !log(*node).contains(&format!("handing over to {away}"))));
        cluster.ok(&format!("maintain {away} --done"));
        await_value(|| cluster.status("kv").primary, |primary| *primary == Some(away));
    });
}

/// For Redis as `kv`, of whose nodes these stand still half of the time.
fn while_clients_wait<T>(cluster: &TestCluster, slow: &[NodeId], watch: impl FnOnce() -> T) -> T {
    let (clients, has_moved) = ([(); 32].map(|()| cluster.connect("kv", 6379)), &AtomicBool::new(false));
    slow.iter().for_each(|node| _ = cluster.ok(&format!("dev fault slow {node} --share 50")));
    let began = Instant::now();
    thread::scope(|scope| {
        for mut client in clients {
            scope.spawn(move || {
                while !has_moved.load(Ordering::Relaxed) && began.elapsed() < PATIENCE {
                    let mut answer = [0; 4];
                    client.write_all(b"EVAL 'for _ = 1, 2e6 do end return 7' 0\r\n").unwrap();
                    client.read_exact(&mut answer).unwrap();
                    assert_eq!(&answer, b":7\r\n");
                }
            });
        }
        let outcome = watch();
        has_moved.store(true, Ordering::Relaxed);
        outcome
    })
}

struct BusyLoop(Child);

impl BusyLoop {
    /// In a session of its own, since Linux may share out time by session first.
    fn on(core: usize) -> Self {
        let words = ["taskset", "-c", &core.to_string(), "sh", "-c", "while kill -0 $PPID; do :; done"];
        Self(Command::new("setsid").args(words).spawn().unwrap())
    }
}

impl Drop for BusyLoop {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}
