//! The loss of one backup costs nothing, and the loss of both lets nothing out.

use std::net::TcpStream;
use std::time::Duration;

use control::health::State;
use lab::dev::{Layout, Machine};
use lab::load::Target;

use crate::capture::{Capture, endpoint, furthest, sent_by, sent_to};
use crate::harness::{TestCluster, assert_unharmed};
use crate::sizes::{Size, at_both_sizes};

/// With three nodes, nothing can take a lost backup's place.
fn three_nodes() -> TestCluster {
    TestCluster::with(Layout { nodes: 3, ..Layout::default() })
}

fn goes_on_without_either_backup(size: Size, cluster: &TestCluster, target: Target) {
    let load = cluster.load(&[target], size.load());
    let before = cluster.await_state("service", State::Protected);
    for (fault, cure) in [("kill", "restart"), ("pause", "resume")] {
        for backup in &before.backups {
            cluster.ok(&format!("dev fault {fault} {backup}"));
            cluster.await_state("service", State::Degraded);
            size.await_flow(&load, 2);
            cluster.ok(&format!("dev fault {cure} {backup}"));
            cluster.await_state("service", State::Protected);
        }
    }
    assert_unharmed(load);
}

/// For a service under load whose majority has just been paused.
pub fn assert_silent(cluster: &TestCluster, capture: &Capture, target: Target) {
    let service = endpoint(target);
    // What was committed just before may still be on its way, but it can't know of anything later.
    let asked = furthest(sent_to(service, &capture.take()));
    cluster.await_state("service", State::Holding);
    for (client, segment) in sent_by(service, &capture.take()) {
        let limit = asked.get(&client).map(|segment| segment.end);
        assert!(limit.is_some() && segment.ack <= limit, "{client} got {segment:?}");
    }
    let knock = || Ok(TcpStream::connect_timeout(&target.address, Duration::from_secs(3))?);
    cluster.lab.network(Machine::Clients).unwrap().within(knock).unwrap_err();
    let held = capture.take();
    assert!(sent_to(service, &held).count() > 64, "the clients did not keep trying");
    assert_eq!(sent_by(service, &held).count(), 0, "output was released");
}

fn is_silent_without_both_backups(size: Size, cluster: &TestCluster, target: Target) {
    for first_back in 0..2 {
        let backups = cluster.await_state("service", State::Protected).backups;
        let (one, other) = (backups[first_back], backups[1 - first_back]);
        let capture = Capture::start(&cluster.lab, Machine::Clients);
        let load = cluster.load(&[target], size.load());
        size.await_flow(&load, 1);

        load.outage_begins();
        cluster.ok(&format!("dev fault pause {one} {other}"));
        assert_silent(cluster, &capture, target);

        cluster.ok(&format!("dev fault resume {one}"));
        load.outage_ends();
        assert_unharmed(load);
        cluster.ok(&format!("dev fault resume {other}"));
    }
}

fn redis_goes_on_with_either_backup_killed_or_paused(size: Size) {
    let cluster = three_nodes();
    goes_on_without_either_backup(size, &cluster, cluster.run_redis("service", ""));
}
at_both_sizes!(redis_goes_on_with_either_backup_killed_or_paused);

fn dispatch_goes_on_with_either_backup_killed_or_paused(size: Size) {
    let cluster = three_nodes();
    goes_on_without_either_backup(size, &cluster, cluster.run_dispatch("service", "", ""));
}
at_both_sizes!(dispatch_goes_on_with_either_backup_killed_or_paused);

fn redis_sends_not_even_an_ack_while_both_backups_are_paused(size: Size) {
    let cluster = three_nodes();
    is_silent_without_both_backups(size, &cluster, cluster.run_redis("service", ""));
}
at_both_sizes!(redis_sends_not_even_an_ack_while_both_backups_are_paused);

fn dispatch_sends_not_even_an_ack_while_both_backups_are_paused(size: Size) {
    let cluster = three_nodes();
    is_silent_without_both_backups(size, &cluster, cluster.run_dispatch("service", "", ""));
}
at_both_sizes!(dispatch_sends_not_even_an_ack_while_both_backups_are_paused);
