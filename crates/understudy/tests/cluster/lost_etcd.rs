//! An etcd that is wiped, or restored from a backup, harms no service, and can be brought up to date.

use std::fs;

use control::health::State;
use control::status::ServiceStatus;
use lab::dev::{Layout, Machine, Target};

use crate::harness::{TestCluster, assert_unharmed, await_value, light_load, machine};

const ADVICE: &str = "understudy reclaim";

fn back_up(cluster: &TestCluster) {
    cluster.ok("dev fault pause etcd");
    (1..=3).for_each(|member| cluster.lab.save_disk(Machine::Etcd(member)).unwrap());
    cluster.ok("dev fault resume etcd");
}

fn restore(cluster: &TestCluster) {
    cluster.ok("dev fault kill etcd");
    (1..=3).for_each(|member| cluster.lab.roll_back_disk(Machine::Etcd(member)).unwrap());
    cluster.ok("dev fault restart etcd");
}

#[track_caller]
fn await_advice(cluster: &TestCluster, name: &str) -> ServiceStatus {
    let is_advised = |it: &ServiceStatus| it.reason.as_ref().is_some_and(|reason| reason.contains(ADVICE));
    let look = || cluster.lab.status_of(name).ok();
    await_value(look, |it| it.as_ref().is_some_and(|it| it.state == State::Protected && is_advised(it)))
        .unwrap()
}

#[test]
fn a_restored_etcd_leaves_a_service_that_has_moved_and_changed_alone_until_it_is_reclaimed() {
    let cluster = TestCluster::start();
    let load = cluster.load(&[cluster.run_redis("kv", "")], light_load());
    back_up(&cluster);
    let first = cluster.status("kv").members.map(|node| node.to_string()).join(" ");
    cluster.ok(&format!("drain {first}"));
    cluster.ok("update kv --memory 5G");
    cluster.ok("update kv --memory 6G");
    let moved = cluster.status("kv").members;

    restore(&cluster);
    assert_eq!(await_advice(&cluster, "kv").members, moved);
    for command in ["stop kv", "update kv --memory 7G", "rm kv"] {
        cluster.refused(command, ADVICE);
    }
    load.wait_for_answers(200).unwrap();

    assert_eq!(cluster.ok("reclaim"), "kv is reclaimed\n");
    assert_eq!(cluster.ok("update kv --memory 6G"), "kv has those options already\n");
    cluster.ok(&format!("drain {}", moved[0]));
    await_value(|| cluster.status("kv"), |it| it.state == State::Protected && it.reason.is_none());
    assert_unharmed(load);
    cluster.ok("stop kv");
    assert_eq!(cluster.status("kv").state, State::Exited);
}

#[test]
fn a_service_that_etcd_has_forgotten_keeps_its_name_and_address_and_is_reclaimed() {
    let cluster = TestCluster::with(Layout { nodes: 4, ..Layout::default() });
    let load = cluster.load(&[cluster.run_redis("old", "")], light_load());
    let before = cluster.status("old");
    cluster.ok("dev fault kill control");
    cluster.ok("dev fault wipe etcd control");
    await_value(|| cluster.lab.nodes().map_or(0, |nodes| nodes.len()), |count| *count == 4);
    await_value(|| cluster.command("undrain n1").status().unwrap(), |status| status.success());
    await_value(|| cluster.fleet().reports.len(), |count| *count == 4);

    cluster.ok("run new -- sleep 600");
    assert_ne!(cluster.status("new").address, before.address);
    await_advice(&cluster, "old");
    cluster.refused(&format!("run other --address {} -- sleep 600", before.address), "old has it");
    cluster.refused("run old -- sleep 600", ADVICE);
    cluster.ok("export old old.export");

    assert_eq!(cluster.ok("reclaim"), "old is reclaimed\n");
    cluster.ok(&format!("drain {}", before.members[0]));
    cluster.await_state("old", State::Protected);
    assert_unharmed(load);
    cluster.ok("rm old");
    cluster.ok(&format!("import old old.export --address {}", before.address));
    cluster.connect("old", 6379);
}

#[test]
fn a_removed_service_that_comes_back_with_a_backup_does_not_take_its_successors_place() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.ok("run kv --address 10.200.0.9 -- sleep 600");
    back_up(&cluster);
    cluster.ok("rm kv");
    let load = cluster.load(&[cluster.run_redis("kv", "--address 10.200.0.9")], light_load());

    restore(&cluster);
    await_value(|| cluster.lab.services().map_or(0, |all| all.len()), |count| *count == 2);
    await_value(|| cluster.fleet().unrecorded().flatten().count(), |nodes| *nodes == 3);
    cluster.refused("reclaim", "understudy rm kv");
    cluster.ok("rm kv");
    cluster.ok("reclaim");
    assert!(matches!(&cluster.services()[..], [kv] if kv.state == State::Protected));
    assert_unharmed(load);
}

#[test]
fn nodes_keep_a_gateway_that_a_wiped_etcd_lacks_until_it_is_forgotten() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let knows_g2 = || {
        fs::read_to_string(cluster.lab.disk(Machine::Node(1)).join("gateways"))
            .is_ok_and(|it| it.contains("\"g2\""))
    };
    await_value(knows_g2, |knows| *knows);
    cluster.lab.partition(&[Machine::Gateway(2).into()], &[Target::Etcd]).unwrap();
    cluster.ok("dev fault wipe etcd");
    await_value(|| cluster.command("undrain n1").status().unwrap(), |status| status.success());
    await_value(|| cluster.fleet(), |fleet| fleet.gateways.len() == 1 && fleet.reports.len() == 3);
    // By the time that it has a replica, it has seen the list.
    cluster.ok("run app -- sleep 600");
    assert!(knows_g2());

    cluster.ok("dev fault kill g2");
    cluster.ok("forget gateway g2 --unlisted");
    await_value(knows_g2, |knows| !knows);
}

#[test]
fn stop_fails_if_a_restored_etcd_hears_from_none_of_the_nodes_that_are_ahead_of_it() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.ok("run app -- sleep 600");
    back_up(&cluster);
    cluster.ok("update app --memory 5G");
    let nodes = [1, 2, 3].map(|node| Machine::Node(node).into());
    cluster.lab.partition(&nodes, &[Target::Etcd]).unwrap();
    restore(&cluster);
    await_value(|| cluster.command("undrain n1").status().unwrap(), |status| status.success());
    cluster.refused("stop app", "etcd did not show");
}

/// Loses the whole control plane while a service's nodes, and perhaps the gateways, can't reach etcd.
fn run_beside_an_unheard_service(with_gateways: bool) -> Result<(), String> {
    let cluster = TestCluster::start();
    let load = cluster.load(&[cluster.run_redis("old", "")], light_load());
    let old = cluster.status("old");
    let gateways = [1, 2].map(Machine::Gateway).into_iter().filter(|_| !with_gateways);
    let unheard = Vec::from_iter(old.members.map(machine).into_iter().chain(gateways).map(Target::from));
    cluster.lab.partition(&unheard, &[Target::Etcd]).unwrap();
    cluster.ok("dev fault wipe etcd control");
    await_value(|| cluster.command("reclaim").status().unwrap(), |status| status.success());
    let heard = (3, if with_gateways { 2 } else { 0 });
    await_value(|| cluster.fleet(), |fleet| (fleet.reports.len(), fleet.gateways.len()) == heard);
    load.wait_for_answers(200).unwrap();

    cluster.ok("run new -- sleep 600");
    let address = cluster.status("new").address;
    cluster.lab.heal_all().unwrap();
    load.wait_for_answers(400).unwrap();
    assert_unharmed(load);
    if address == old.address { Err(format!("both have {address}")) } else { Ok(()) }
}

#[test]
fn run_avoids_the_address_of_a_service_that_only_gateways_report() {
    run_beside_an_unheard_service(true).unwrap();
}

#[test]
fn run_avoids_the_address_of_a_service_that_nobody_reports() {
    known_bug::shows("address-of-an-unheard-service", run_beside_an_unheard_service(false));
}
