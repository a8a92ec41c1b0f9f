//! The same guarantees while some daemons are of release 0.4.

use wire::NodeId;

use super::*;
use crate::harness::{Turn, UNDERSTUDY};
use crate::operating::releases::Release;

/// Three nodes and two gateways of release 0.4, of which the named machines have been upgraded.
fn start_with_new(machines: &str) -> TestCluster {
    let mut cluster = TestCluster::made_by(&Release::V0_4.build(), Turn::wait(), &["--nodes", "3"]);
    run_recorder(&cluster, RECORDER);
    cluster.await_state("recorder", State::Protected);
    cluster.lab.install(UNDERSTUDY.as_ref()).unwrap();
    cluster.ok(&format!("dev fault restart control {machines}"));
    primary(&cluster);
    cluster.await_route_via(&[1, 2]);
    cluster
}

fn primary(cluster: &TestCluster) -> NodeId {
    cluster.await_state("recorder", State::Protected).primary.unwrap()
}

fn partition(cluster: &TestCluster, one: &str, other: &str) {
    cluster.lab.partition(&[one.parse().unwrap()], &[other.parse().unwrap()]).unwrap();
}

/// Their gateway is cut off until a newer request is confirmed and the primary has failed, and then replays them.
fn assert_a_replay_undoes_nothing(cluster: &TestCluster) {
    let failed = primary(cluster);
    let [old, new] = [1, 2].map(|gateway| greeted_through(cluster, gateway));
    partition(cluster, "g1", "nodes");
    say_and_give_up(old, "replayed-old");
    thread::sleep(TIMEOUT);
    let new_words = say(&new[..1], "replayed-new");
    assert!(ask(&new[0]).ends_with(&new_words));
    cluster.ok(&format!("dev fault pause {failed}"));
    cluster.lab.heal_all().unwrap();
    let seen = ask(&greeted_through(cluster, 1)[0]);
    assert!(seen.ends_with(&new_words), "{seen:?}");
    cluster.ok(&format!("dev fault resume {failed}"));
}

fn assert_requests_before_a_reset_outlast_a_failover(cluster: &TestCluster) {
    let (failed, clients) = (primary(cluster), greeted_through(cluster, 1));
    cluster.ok(&format!("dev fault pause {failed}"));
    let words = say_and_give_up(clients, "last");
    assert_seen_once(&seen(cluster), &words);
    cluster.ok(&format!("dev fault resume {failed}"));
}

#[test]
#[cfg_attr(feature = "no-history", ignore = "needs the earlier releases' commits")]
fn new_nodes_keep_the_order_of_what_old_gateways_bring() {
    let cluster = start_with_new("nodes");
    assert_two_frozen_gateways_undo_nothing(&cluster);
    assert_a_replay_undoes_nothing(&cluster);
    assert_requests_before_a_reset_outlast_a_failover(&cluster);
}

#[test]
#[cfg_attr(feature = "no-history", ignore = "needs the earlier releases' commits")]
fn old_nodes_keep_the_order_of_what_new_gateways_bring() {
    let cluster = start_with_new("gateways");
    assert_a_replay_undoes_nothing(&cluster);
    assert_requests_before_a_reset_outlast_a_failover(&cluster);
}

#[test]
#[cfg_attr(feature = "no-history", ignore = "needs the earlier releases' commits")]
fn a_new_primary_undoes_nothing_of_an_old_ones_and_each_hears_gateways_through_the_others_backup() {
    let cluster = start_with_new("gateways");
    let old = primary(&cluster).to_string();
    let new = Vec::from_iter(["n1", "n2", "n3"].into_iter().filter(|it| *it != old));
    for node in &new {
        cluster.ok(&format!("dev fault restart {node}"));
        primary(&cluster);
    }
    let assert_served_without = |nodes: &[&str]| {
        let client = greeted(&cluster, 1);
        nodes.iter().for_each(|node| partition(&cluster, "gateways", node));
        let words = say(&client, "relayed");
        assert!(ask(&client[0]).ends_with(&words));
        cluster.lab.heal_all().unwrap();
    };
    assert_served_without(&[&old]);
    assert_a_replay_undoes_nothing(&cluster);
    primary(&cluster);
    assert_served_without(&new);
}
