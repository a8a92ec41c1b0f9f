//! The control plane at work: drains, re-protection, and what `status` says meanwhile.

use std::process::Stdio;

use control::fleet::NodeState;
use control::health::State;
use lab::dev::Layout;

use crate::harness::{TestCluster, assert_unharmed, await_value, light_load};

#[test]
fn a_drain_empties_a_node_unless_there_is_nowhere_to_go() {
    let cluster = TestCluster::with(Layout { nodes: 4, ..Layout::default() });
    let targets = [cluster.run_redis("kv", ""), cluster.run_dispatch("depot", "", "--heap 8M")];
    let load = cluster.load(&targets, light_load());
    let drained = cluster.status("kv").primary.unwrap();

    cluster.ok(&format!("drain {drained}"));
    assert_eq!((cluster.node(drained).state, cluster.node(drained).replicas), (NodeState::Drained, 0));
    let status = cluster.await_state("kv", State::Protected);
    assert!(status.primary != Some(drained) && !status.backups.contains(&drained), "{status:?}");

    let next = status.primary.unwrap();
    cluster.refused(&format!("drain {next}"), "nowhere to go");
    assert_eq!(cluster.node(next).state, NodeState::Up);
    cluster.ok(&format!("undrain {drained}"));
    cluster.ok(&format!("drain {next}"));
    assert_unharmed(load);
}

#[test]
fn a_lost_replica_is_replaced_and_deleted_when_its_node_returns() {
    let cluster = TestCluster::start();
    let load = cluster.load(&[cluster.run_redis("kv", "")], light_load());
    let lost = cluster.status("kv").primary.unwrap();

    cluster.ok(&format!("dev fault kill {lost}"));
    let at_once = cluster.status("kv");
    assert!(at_once.state != State::Protected && at_once.primary != Some(lost), "{at_once:?}");
    assert_eq!(cluster.node(lost).state, NodeState::Down);
    assert_eq!(cluster.await_state("kv", State::Protected).racks, 3);

    cluster.ok(&format!("dev fault restart {lost}"));
    await_value(|| cluster.node(lost), |node| (node.state, node.replicas) == (NodeState::Up, 0));
    assert_unharmed(load);
}

#[test]
fn machines_restart_and_status_answers_without_the_control_plane() {
    let cluster = TestCluster::start();
    let load = cluster.load(&[cluster.run_redis("kv", "")], light_load());
    let backups = cluster.status("kv").backups;

    cluster.ok("dev fault kill etcd control");
    cluster.ok(&format!("dev fault restart g1 {}", backups[0]));
    cluster.await_state("kv", State::Protected);
    cluster.ok("dev fault restart g2");
    assert_unharmed(load);

    cluster.ok(&format!("dev fault pause {} {}", backups[0], backups[1]));
    let status = cluster.status("kv");
    assert_eq!(status.state, State::Holding);
    assert!(status.reason.unwrap().contains(&format!("no word from {}", backups[1])));
}

#[test]
fn a_wiped_etcd_removes_no_replica_and_no_route() {
    let cluster = TestCluster::start();
    let load = cluster.load(&[cluster.run_redis("kv", "")], light_load());
    let primary = cluster.status("kv").primary.unwrap();

    cluster.ok("dev fault wipe etcd");
    await_value(
        || cluster.command(&format!("undrain {primary}")).output().unwrap(),
        |it| it.status.success(),
    );
    assert_eq!(cluster.node(primary).replicas, 1);
    assert_unharmed(load);
}

#[test]
fn status_never_shows_fewer_than_three_copies_during_drains() {
    let cluster = TestCluster::start();
    let targets = ["a", "b"].map(|name| cluster.run_dispatch(name, "", "--heap 8M"));
    let load = cluster.load(&targets, light_load());
    for _ in 0..5 {
        let node = cluster.status("a").primary.unwrap();
        let mut drain = cluster.command(&format!("drain {node}")).stdout(Stdio::null()).spawn().unwrap();
        let look = || {
            for status in cluster.services() {
                assert_eq!(status.state, State::Protected, "{status:?}");
            }
            drain.try_wait().unwrap()
        };
        assert!(await_value(look, Option::is_some).unwrap().success());
        cluster.ok(&format!("undrain {node}"));
    }
    assert_unharmed(load);
}
