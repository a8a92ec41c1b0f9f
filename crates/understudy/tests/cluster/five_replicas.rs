//! `--replicas 5`: any two machines may fail, and a commit needs three.

use control::health::State;
use lab::dev::{DiskFault, Layout, Machine};

use crate::backups::assert_silent;
use crate::capture::Capture;
use crate::harness::{TestCluster, assert_unharmed, await_value, machine};
use crate::operating::Companion;
use crate::sizes::Size;

#[test]
fn any_two_machines_may_die_at_once_and_two_copies_release_nothing() {
    let cluster = TestCluster::with(Layout { nodes: 5, ..Layout::default() });
    let target = cluster.run_redis("service", "--replicas 5");
    let capture = Capture::start(&cluster.lab, Machine::Clients);
    let load = cluster.load(&[target], Size::Small.load());
    for includes_the_primary in [true, false] {
        let before = cluster.await_state("service", State::Protected);
        let first = before.primary.filter(|_| includes_the_primary).unwrap_or(before.backups[3]);
        let pair = format!("{first} {}", before.backups[0]);
        cluster.ok(&format!("dev fault kill {pair}"));
        cluster.await_state("service", State::Degraded);
        Size::Small.await_flow(&load, 1);
        cluster.ok(&format!("dev fault restart {pair}"));
    }

    let backups = cluster.await_state("service", State::Protected).backups;
    load.outage_begins();
    cluster.ok(&format!("dev fault pause {} {} {}", backups[0], backups[1], backups[2]));
    assert_silent(&cluster, &capture, target);
    cluster.ok(&format!("dev fault resume {}", backups[1]));
    load.outage_ends();
    assert_unharmed(load);
}

#[test]
fn the_number_changes_under_load_and_five_are_drained_and_come_back_from_a_power_cut() {
    let cluster = TestCluster::start();
    let load = cluster.load(&[cluster.run_redis("kv", "")], Size::Small.load());
    cluster.refused("update kv --replicas 4", "give 3");
    cluster.ok("update kv --replicas 5");
    let grown = cluster.status("kv");
    assert_eq!((grown.state, grown.backups.len(), grown.reason), (State::Protected, 4, None));

    let drained = grown.primary.unwrap();
    cluster.ok(&format!("drain {drained}"));
    assert_eq!(cluster.await_state("kv", State::Protected).backups.len(), 4);
    load.outage_begins();
    cluster.ok("dev fault kill n1 n2 n3 n4 n5 n6");
    cluster.ok("dev fault restart n1 n2 n3 n4 n5 n6");
    load.outage_ends();
    cluster.await_state("kv", State::Protected);
    await_value(
        || cluster.fleet(),
        |fleet| fleet.services.values().all(|it| fleet.health(it).has_all_copies()),
    );

    cluster.ok("update kv --undo");
    let shrunk = cluster.await_state("kv", State::Protected);
    assert_eq!((shrunk.members.len(), shrunk.backups.len(), shrunk.racks), (3, 2, 3));
    cluster.ok(&format!("dev fault kill {}", shrunk.primary.unwrap()));
    assert_unharmed(load);
}

#[test]
fn a_change_of_the_number_says_what_it_waits_for() {
    let cluster = TestCluster::start();
    cluster.ok("run app -- sleep 600");
    let output = cluster.command("update app --replicas 5").output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && said.contains("app waits for its replicas"), "{said}");
}

/// The lost one is the best heir to the drained seat, since they share a rack.
#[test]
fn a_drain_ends_though_a_newcomer_is_lost_and_no_node_is_free() {
    let cluster = TestCluster::start();
    cluster.ok("run app -- sleep 600");
    let (before, nodes) = (cluster.status("app"), cluster.fleet().nodes);
    let drained = before.backups[0];
    let mut others = Vec::from_iter(nodes.keys().copied().filter(|it| !before.members.contains(it)));
    others.sort_by_key(|it| nodes[it].rack != nodes[&drained].rack);
    let (lost, spare) = (others[0], others[1]);
    let await_member = |node| await_value(|| cluster.status("app").members, |all| all.contains(&node));
    cluster.ok(&format!("cordon {spare}"));
    cluster.lab.set_disk_fault(machine(lost), Some(DiskFault::Failing)).unwrap();
    let _growth = Companion(cluster.command("update app --replicas 5").spawn().unwrap());
    await_member(lost);
    cluster.ok(&format!("uncordon {spare}"));
    let mut drain = Companion(cluster.command(&format!("drain {drained}")).spawn().unwrap());
    await_member(spare);
    cluster.ok(&format!("dev fault kill {lost}"));
    assert!(await_value(|| drain.0.try_wait().unwrap(), Option::is_some).unwrap().success());

    cluster.lab.set_disk_fault(machine(lost), None).unwrap();
    cluster.ok(&format!("dev fault restart {lost}"));
    let grown = cluster.await_state("app", State::Protected);
    assert_eq!((grown.backups.len(), grown.racks), (4, 3));
}
