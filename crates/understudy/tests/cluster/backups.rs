//! The loss of one backup costs nothing, and the loss of both lets nothing out.

use std::net::TcpStream;
use std::time::{Duration, Instant};

use control::health::State;
use lab::dev::{Layout, Machine};
use lab::load::{Plan, Target};

use crate::capture::{Capture, endpoint, furthest, sent_by, sent_to};
use crate::harness::{
    PROMISED_STALL, TestCluster, UNSAFE, assert_unharmed, at_full_load, await_flow, reference_load,
};

/// With three nodes, nothing can take a lost backup's place.
fn three_nodes() -> TestCluster {
    TestCluster::with(Layout { nodes: 3, ..Layout::default() })
}

fn goes_on_without_either_backup(cluster: &TestCluster, target: Target) {
    let load = cluster.load(&[target], reference_load());
    let before = cluster.await_state("service", State::Protected);
    for (fault, cure) in [("kill", "restart"), ("pause", "resume")] {
        for backup in &before.backups {
            cluster.ok(&format!("dev fault {fault} {backup}"));
            cluster.await_state("service", State::Degraded);
            await_flow(&load, 2);
            cluster.ok(&format!("dev fault {cure} {backup}"));
            cluster.await_state("service", State::Protected);
        }
    }
    assert_unharmed(load);
}

fn is_silent_without_both_backups(cluster: &TestCluster, target: Target) {
    let service = endpoint(target);
    for first_back in 0..2 {
        let backups = cluster.await_state("service", State::Protected).backups;
        let (one, other) = (backups[first_back], backups[1 - first_back]);
        let capture = Capture::start(&cluster.lab, Machine::Clients);
        let load = cluster.load(&[target], Plan { max_stall: None, ..reference_load() });
        await_flow(&load, 1);

        cluster.ok(&format!("dev fault pause {one} {other}"));
        // What was committed just before may still be on its way, but it can't know of anything later.
        let asked = furthest(sent_to(service, &capture.take()));
        cluster.await_state("service", State::Holding);
        for (client, segment) in sent_by(service, &capture.take()) {
            let limit = asked.get(&client).map(|segment| segment.end);
            assert!(limit.is_some() && segment.ack <= limit, "{UNSAFE} {client} got {segment:?}");
        }
        let knock = || Ok(TcpStream::connect_timeout(&target.address, Duration::from_secs(3))?);
        cluster.lab.network(Machine::Clients).unwrap().within(knock).unwrap_err();
        let held = capture.take();
        assert!(sent_to(service, &held).count() > 64, "the clients did not keep trying");
        assert_eq!(sent_by(service, &held).count(), 0, "{UNSAFE} output was released");

        cluster.ok(&format!("dev fault resume {one}"));
        let resumed = Instant::now();
        load.wait_for_answers(1).unwrap();
        println!("answers came again after {:?}", resumed.elapsed());
        assert!(resumed.elapsed() < PROMISED_STALL);
        assert_unharmed(load);
        cluster.ok(&format!("dev fault resume {other}"));
    }
}

#[test]
fn redis_goes_on_with_either_backup_killed_or_paused() {
    at_full_load(|| {
        let cluster = three_nodes();
        goes_on_without_either_backup(&cluster, cluster.run_redis("service", ""));
    });
}

#[test]
fn dispatch_goes_on_with_either_backup_killed_or_paused() {
    at_full_load(|| {
        let cluster = three_nodes();
        goes_on_without_either_backup(&cluster, cluster.run_dispatch("service", "", ""));
    });
}

#[test]
fn redis_sends_not_even_an_ack_while_both_backups_are_paused() {
    at_full_load(|| {
        let cluster = three_nodes();
        is_silent_without_both_backups(&cluster, cluster.run_redis("service", ""));
    });
}

#[test]
fn dispatch_sends_not_even_an_ack_while_both_backups_are_paused() {
    at_full_load(|| {
        let cluster = three_nodes();
        is_silent_without_both_backups(&cluster, cluster.run_dispatch("service", "", ""));
    });
}
