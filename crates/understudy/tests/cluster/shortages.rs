//! The way of a client's bytes stays open, and carries less than it should, or has no memory for a while.

use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, thread};

use control::health::State;
use lab::dev::{Lag, Layout, Machine};
use rustix::process::{Pid, Signal, kill_process};

use crate::excuses::{Excuse, Sign};
use crate::harness::{PROMISED_STALL, TestCluster, assert_unharmed, await_value, light_load};
use crate::sizes::{Size, at_both_sizes};

/// It runs for 1 ms in every 100 for a second, and then for half of the time.
fn the_only_gateway_gets_over_a_shortage_of_cpu(size: Size) {
    let cluster = TestCluster::with(Layout { nodes: 3, gateways: 1, ..Layout::default() });
    let load = cluster.load(&[cluster.run_dispatch("service", "", "--heap 4M")], size.load());
    size.await_flow(&load, 1);
    let processes = cluster.processes(Machine::Gateway(1), "understudy");
    for (stopped, running) in [vec![(99, 1); 10], vec![(5, 5); 400]].concat() {
        for (signal, millis) in [(Signal::STOP, stopped), (Signal::CONT, running)] {
            processes.iter().for_each(|process| kill_process(*process, signal).unwrap());
            thread::sleep(Duration::from_millis(millis));
        }
    }
    size.await_flow(&load, 1);
    assert_unharmed(load);
}
at_both_sizes!(the_only_gateway_gets_over_a_shortage_of_cpu);

fn a_service_goes_on_with_200_ms_between_its_nodes_and_one_packet_in_twenty_lost(size: Size) {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let load = cluster.load(&[cluster.run_dispatch("service", "", "--heap 20M")], size.load());
    cluster.await_state("service", State::Protected);
    let nodes = [1, 2, 3].map(Machine::Node);
    let lag = Lag { delay_ms: 100, jitter_ms: 0, duplicate_percent: 0 };
    let others = |node| Vec::from_iter(nodes.into_iter().filter(|other| *other != node));
    let (began, length) = (Instant::now(), Duration::from_secs(8));
    let lagging = nodes.map(|node| cluster.lab.lag(node, &others(node), lag).unwrap());
    let all = nodes.map(Into::into);
    cluster.lab.drop_packets(&all, &all, 5).unwrap();
    thread::sleep(length);
    cluster.lab.stop_dropping_packets(&all, &all).unwrap();
    drop(lagging);
    let (fault, longest) = (began..Instant::now(), length + PROMISED_STALL);
    let excuse = Excuse { fault, aftermath: length, longest, sign: Sign::BacklogFrom(began) };
    known_bug::may_show("long-lossy-path", excuse.verdict_on(load));
}
at_both_sizes!(a_service_goes_on_with_200_ms_between_its_nodes_and_one_packet_in_twenty_lost);

#[test]
fn a_backup_that_reaches_nobody_does_not_make_status_say_that_there_is_no_majority() {
    let cluster = TestCluster::with(Layout { nodes: 3, gateways: 1, ..Layout::default() });
    cluster.ok("run box -- sleep infinity");
    let status = cluster.await_state("box", State::Protected);
    let [alone, other, primary] = [status.backups[0], status.backups[1], status.primary.unwrap()]
        .map(|node| Machine::of(node).unwrap().into());
    cluster.lab.drop_packets(&[alone], &[other, primary], 100).unwrap();
    cluster.lab.drop_packets(&[other, primary], &[alone], 100).unwrap();
    let its_word =
        || cluster.fleet().reports.get(&status.backups[0])?.values().next()?.replica.holding.clone();
    await_value(its_word, |word| word.as_ref().is_some_and(|it| it.contains("no majority")));
    let reason = cluster.await_state("box", State::Degraded).reason.unwrap();
    assert!(reason.contains(status.backups[0].as_str()) && !reason.contains("no majority"), "{reason}");
}

#[test]
fn all_replicas_keep_their_memory_through_a_shortage_of_the_hosts() {
    let cluster = TestCluster::with(Layout { nodes: 3, gateways: 1, ..Layout::default() });
    let load = cluster.load(&[cluster.run_redis("kv", "--durability memory")], light_load());
    let nodes = cluster.await_state("kv", State::Protected).members;
    let replicas = || Vec::from_iter(nodes.iter().map(|node| cluster.supervisor("kv", *node)));
    let before = replicas();
    let Some(groups) = before.iter().map(memory_group).collect::<Option<Vec<_>>>() else {
        return eprintln!(
            "skipped: only memory groups of version 1 can have Linux refuse memory and kill nobody"
        );
    };

    load.outage_begins();
    let famines = Vec::from_iter(groups.into_iter().map(Famine::begin));
    for _ in 0..150 {
        famines.iter().for_each(Famine::take_what_is_free);
        thread::sleep(Duration::from_millis(10));
    }
    await_value(|| famines.iter().filter(|it| it.has_struck()).count(), |count| *count >= 2);
    drop(famines);
    cluster.await_state("kv", State::Protected);
    load.outage_ends();
    assert_eq!(replicas(), before);
    assert_unharmed(load);
}

/// The replica's own, if that is of version 1.
fn memory_group(replica: &Pid) -> Option<PathBuf> {
    let groups = fs::read_to_string(format!("/proc/{replica}/cgroup")).unwrap();
    let (_, path) = groups.lines().find_map(|line| line.split_once(":memory:"))?;
    let group = PathBuf::from(format!("/sys/fs/cgroup/memory{path}"));
    (path.contains("understudy-jails") && group.exists()).then_some(group)
}

struct Famine {
    group: PathBuf,
    usual_limit: String,
}

impl Famine {
    fn begin(group: PathBuf) -> Self {
        fs::write(group.join("memory.oom_control"), "1").unwrap();
        Self { usual_limit: fs::read_to_string(group.join("memory.limit_in_bytes")).unwrap(), group }
    }

    fn figure(&self, file: &str) -> u64 {
        fs::read_to_string(self.group.join(file)).expect("the replica has ended").trim().parse().unwrap()
    }

    fn take_what_is_free(&self) {
        let mut limit = self.figure("memory.usage_in_bytes");
        // Linux frees what it can, and then refuses.
        while fs::write(self.group.join("memory.limit_in_bytes"), limit.to_string()).is_ok() && limit > 0 {
            limit = self.figure("memory.usage_in_bytes").saturating_sub(4096);
        }
    }

    fn has_struck(&self) -> bool {
        self.take_what_is_free();
        self.figure("memory.failcnt") > 0
    }
}

impl Drop for Famine {
    fn drop(&mut self) {
        // The group is gone if its replica has ended.
        _ = fs::write(self.group.join("memory.limit_in_bytes"), &self.usual_limit);
    }
}
