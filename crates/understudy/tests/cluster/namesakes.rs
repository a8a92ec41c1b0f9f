//! No command takes a removed service for the one that has its name now.

use std::fs;

use control::fleet::Service;
use control::health::State;
use control::status::ServiceStatus;
use hosting::folder::Folder;
use lab::dev::{Layout, Machine};
use wire::NodeId;

use crate::harness::{PROMISED_STALL, TestCluster, await_value, machine};
use crate::lost_etcd::{back_up, restore, routes_at};

const DOUBT: &str = "can't tell which service app is";
const READ: &str = "cp app:/version read";

fn run(cluster: &TestCluster, version: &str) -> Service {
    fs::write(cluster.scratch("version"), version).unwrap();
    cluster.ok("run app --address 10.200.0.9 --copy version:/version -- sleep 600");
    cluster.fleet().services.into_values().next().unwrap()
}

/// The old service's nodes are off.
fn replaced() -> (TestCluster, Service, Service) {
    replaced_after(|_| {})
}

fn replaced_after(step: fn(&TestCluster)) -> (TestCluster, Service, Service) {
    let cluster = TestCluster::with(Layout { nodes: 6, ..Layout::default() });
    let old = run(&cluster, "old");
    step(&cluster);
    strike(&cluster, "kill", &old);
    await_value(|| cluster.fleet().reports.len(), |alive| *alive == 3);
    cluster.ok("rm app");
    let new = run(&cluster, "new");
    (cluster, old, new)
}

/// The old service's nodes are off, and all other machines have lost their disks, so the new one replaces nothing.
fn in_conflict() -> (TestCluster, Service, Service) {
    let cluster = TestCluster::with(Layout { nodes: 6, ..Layout::default() });
    let old = run(&cluster, "old");
    let others = Vec::from_iter(
        cluster.fleet().nodes.keys().filter(|it| !old.is_held_by(**it)).map(NodeId::to_string),
    );
    cluster.ok("dev fault kill nodes gateways control");
    cluster.ok(&format!("dev fault wipe etcd control gateways {}", others.join(" ")));
    await_value(|| cluster.command("reclaim").status().unwrap(), |status| status.success());
    await_value(|| cluster.fleet(), |it| (it.reports.len(), it.gateways.len()) == (3, 2));
    let new = run(&cluster, "new");
    (cluster, old, new)
}

fn await_copies(cluster: &TestCluster, count: usize) {
    let holders = || cluster.lab.nodes().unwrap_or_default().iter().filter(|it| it.memory_used > 0).count();
    await_value(holders, |holders| *holders == count);
}

fn await_deletion(cluster: &TestCluster, service: &Service) {
    let folders =
        service.placement.members.map(|node| Folder(cluster.lab.disk(machine(node))).replica(service.id));
    await_value(|| folders.iter().any(|it| it.exists()), |is_left| !is_left);
}

fn is_routed(cluster: &TestCluster, gateway: u16, service: &Service) -> bool {
    routes_at(cluster, gateway).contains(&format!("\"id\":{},", service.id.0))
}

fn strike(cluster: &TestCluster, fault: &str, service: &Service) {
    let machines = service.placement.members.map(|node| machine(node).to_string());
    cluster.ok(&format!("dev fault {fault} {}", machines.join(" ")));
}

#[track_caller]
fn assert_reads_the_new_one(cluster: &TestCluster, trusted: Option<NodeId>) {
    cluster.ok(&trusted.map_or(READ.to_owned(), |node| format!("{READ} --trust {node}")));
    assert_eq!(fs::read_to_string(cluster.scratch("read")).unwrap(), "new");
}

#[test]
fn without_etcd_a_removed_service_that_comes_back_is_not_read() {
    let (cluster, old, new) = replaced();
    cluster.ok("dev fault kill etcd");
    strike(&cluster, "restart", &old);
    await_copies(&cluster, 6);
    assert_reads_the_new_one(&cluster, None);
    strike(&cluster, "kill", &new);
    cluster.refused(READ, DOUBT);
}

#[test]
fn without_etcd_neither_of_two_services_in_conflict_is_read() {
    let (cluster, old, new) = in_conflict();
    // Without etcd, commands ask only the nodes that it has listed.
    strike(&cluster, "restart", &old);
    await_value(|| cluster.fleet().nodes.len(), |nodes| *nodes == 6);
    strike(&cluster, "kill", &old);
    cluster.ok("dev fault kill etcd");
    assert_reads_the_new_one(&cluster, None);
    strike(&cluster, "restart", &old);
    await_value(|| cluster.lab.services().map_or(0, |all| all.len()), |count| *count == 2);
    cluster.refused(READ, DOUBT);
    assert_reads_the_new_one(&cluster, Some(new.placement.members[0]));
    strike(&cluster, "kill", &new);
    cluster.refused(READ, DOUBT);
}

#[test]
fn a_removed_service_whose_tombstone_is_lost_is_not_read_and_its_copies_go() {
    let (cluster, old, _) = replaced();
    cluster.ok("dev fault wipe etcd");
    await_value(|| cluster.lab.services().map_or(0, |all| all.len()), |count| *count == 1);
    await_value(|| cluster.fleet().unrecorded().flatten().count(), |nodes| *nodes == 3);
    cluster.ok("reclaim");
    strike(&cluster, "restart", &old);
    assert_reads_the_new_one(&cluster, None);
    await_deletion(&cluster, &old);
    assert_reads_the_new_one(&cluster, None);
}

#[test]
fn a_conflict_changes_nothing_until_one_command_settles_it() {
    let (cluster, old, new) = in_conflict();
    await_value(|| [1, 2].map(|it| is_routed(&cluster, it, &new)), |routed| *routed == [true; 2]);
    strike(&cluster, "restart", &old);
    await_value(|| cluster.fleet().ahead.get(&old.id).map_or(0, |it| it.len()), |nodes| *nodes == 3);
    cluster.refused(READ, DOUBT);
    cluster.refused("rm app", "none is removed");
    cluster.refused("reclaim", "--keep");
    cluster.refused(&format!("reclaim --keep {} --keep {}", old.id, new.id), "only one of them");
    assert!(
        cluster
            .services()
            .iter()
            .all(|it| it.reason.as_ref().is_some_and(|it| it.contains("reclaim --keep")))
    );
    assert!([1, 2].iter().all(|it| is_routed(&cluster, *it, &new)));

    cluster.ok(&format!("reclaim --keep {}", old.id));
    await_deletion(&cluster, &new);
    await_value(|| [1, 2].map(|it| is_routed(&cluster, it, &old)), |routed| *routed == [true; 2]);
    await_value(|| cluster.status("app"), |it| it.state == State::Protected && it.reason.is_none());
    cluster.ok(READ);
    assert_eq!(fs::read_to_string(cluster.scratch("read")).unwrap(), "old");
}

#[test]
fn a_replica_that_has_just_restarted_never_passes_for_an_empty_one() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let app = run(&cluster, "old");
    strike(&cluster, "kill", &app);
    strike(&cluster, "restart", &app);
    let copies = || {
        let fleet = cluster.survey();
        assert!(!app.holders().any(|node| fleet.lacks_copy(node, app.id)), "{:?}", fleet.reports);
        fleet.health(&app).copies().len()
    };
    await_value(copies, |copies| *copies == 3);
}

#[test]
fn a_new_gateway_keeps_clients_from_a_removed_service_that_only_other_nodes_know_to_be_so() {
    let cluster = TestCluster::with(Layout { nodes: 5, gateways: 1, ..Layout::default() });
    let old = run(&cluster, "old");
    strike(&cluster, "kill", &old);
    cluster.as_operator(async |cluster| cluster.remove(old.id).await);
    let roster = |node| {
        fs::read_to_string(Folder(cluster.lab.disk(Machine::Node(node))).roster().path()).unwrap_or_default()
    };
    await_value(|| (1..=5).filter(|node| roster(*node).contains("removed")).count(), |nodes| *nodes == 2);
    cluster.ok("dev fault kill g1");
    cluster.ok("dev fault wipe etcd");
    strike(&cluster, "restart", &old);
    await_value(|| cluster.command("undrain n1").status().unwrap(), |status| status.success());
    await_value(|| cluster.fleet().reports.len(), |alive| *alive == 5);
    cluster.ok("dev fault wipe g1");
    await_value(|| cluster.lab.disk(Machine::Gateway(1)).join("records.json").exists(), |is_saved| *is_saved);
    assert!(!is_routed(&cluster, 1, &old));
    cluster.refused(READ, DOUBT);
    cluster.ok(&format!("reclaim --keep {}", old.id));
    await_value(|| is_routed(&cluster, 1, &old), |routed| *routed);
}

#[test]
fn after_a_recovery_that_etcd_has_lost_reclaim_advises_keeping_only_the_successor() {
    let cluster = TestCluster::with(Layout { nodes: 5, gateways: 1, ..Layout::default() });
    let old = run(&cluster, "new");
    back_up(&cluster);
    // So the old nodes are ahead of the backup too.
    cluster.ok("update app --memory 5G");
    let revisions = || {
        Vec::from_iter(
            cluster.survey().reports.values().filter_map(|it| Some(it.get(&old.id)?.held?.revision)),
        )
    };
    await_value(revisions, |revisions| *revisions == [1; 3]);
    let away = Vec::from_iter(cluster.status("app").backups.iter().map(NodeId::to_string)).join(" ");
    cluster.ok(&format!("dev fault kill {away}"));
    cluster.await_state("app", State::Holding);
    await_value(|| cluster.command("recover app --accept-loss").status().unwrap(), |it| it.success());
    let new = cluster.fleet().services.pop_first().unwrap().0;
    restore(&cluster);
    cluster.ok(&format!("dev fault restart {away}"));
    await_value(
        || cluster.fleet().ahead,
        |it| it.contains_key(&old.id) && it.get(&new).is_some_and(|it| it.len() > 1),
    );

    let advice = String::from_utf8(cluster.command("reclaim").output().unwrap().stderr).unwrap();
    let [keeps_old, keeps_new] = [old.id, new].map(|id| format!("reclaim --keep {id}"));
    assert!(advice.contains(&keeps_new) && !advice.contains(&keeps_old), "{advice}");
    cluster.ok(&keeps_new);
    await_deletion(&cluster, &old);
    assert_reads_the_new_one(&cluster, None);
}

#[test]
fn reclaim_takes_the_service_that_has_replaced_its_namesake() {
    let (cluster, old, new) = replaced();
    cluster.ok("dev fault wipe etcd");
    strike(&cluster, "restart", &old);
    await_copies(&cluster, 6);
    await_value(|| cluster.fleet().unrecorded().flatten().count(), |nodes| *nodes == 6);
    assert_eq!(cluster.ok("reclaim"), "app is reclaimed\n");
    assert!(cluster.fleet().services.into_keys().eq([new.id]));
    await_deletion(&cluster, &old);
}

#[test]
fn a_removed_service_with_no_copy_leaves_no_doubt() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    run(&cluster, "old");
    back_up(&cluster);
    cluster.ok("rm app");
    run(&cluster, "new");
    restore(&cluster);
    await_value(|| cluster.lab.services().map_or(0, |all| all.len()), |count| *count == 2);
    await_value(|| cluster.command(READ).status().unwrap(), |status| status.success());
    assert_eq!(fs::read_to_string(cluster.scratch("read")).unwrap(), "new");
}

#[test]
fn reclaim_does_not_guess_between_two_services_with_one_name() {
    let (cluster, old, new) = in_conflict();
    cluster.ok("dev fault wipe etcd");
    strike(&cluster, "restart", &old);
    await_value(|| cluster.lab.services().map_or(0, |all| all.len()), |count| *count == 2);
    await_value(|| cluster.fleet().unrecorded().flatten().count(), |nodes| *nodes == 6);
    cluster.refused("reclaim", "one of them was removed");
    assert!(cluster.fleet().services.is_empty());
    cluster.refused(&format!("reclaim --trust {}", new.placement.members[0]), &old.id.to_string());
    assert!(cluster.fleet().services.into_keys().eq([new.id]));
}

#[test]
fn a_backup_of_etcd_does_not_make_a_machine_forget_the_later_service() {
    let (cluster, old, new) = replaced_after(back_up);
    strike(&cluster, "kill", &new);
    restore(&cluster);
    strike(&cluster, "restart", &old);
    let is_back = |all: &[ServiceStatus]| all.iter().any(|it| it.state == State::Protected);
    await_value(|| cluster.lab.services().unwrap_or_default(), |all| is_back(all));
    cluster.refused(READ, DOUBT);
}

#[test]
fn one_node_of_a_removed_service_is_enough_to_keep_rm_from_its_successor() {
    let (cluster, old, new) = in_conflict();
    cluster.ok("dev fault wipe etcd");
    await_value(|| cluster.lab.services().map_or(0, |all| all.len()), |count| *count == 1);
    await_value(|| cluster.fleet().unrecorded().flatten().count(), |nodes| *nodes == 3);
    cluster.ok("reclaim");
    cluster.ok(&format!("dev fault restart {}", old.placement.members[0]));
    await_value(|| cluster.fleet().ahead.contains_key(&old.id), |is_back| *is_back);
    cluster.refused("rm app", "none is removed");

    cluster.ok("dev fault kill etcd");
    strike(&cluster, "restart", &old);
    let [first, second, _] = *new.placement.members.as_array::<3>().unwrap();
    cluster.ok(&format!("dev fault wipe {first} {second}"));
    let is_in_doubt =
        || String::from_utf8_lossy(&cluster.command(READ).output().unwrap().stderr).contains(DOUBT);
    await_value(|| cluster.lab.services().map_or(0, |all| all.len()), |count| *count == 2);
    await_value(is_in_doubt, |is_in_doubt| *is_in_doubt);
}

/// Whether a new gateway's first route is to the new service, which a restored etcd lacks.
fn is_routed_at_g1(before_the_restore: &str) -> bool {
    let (cluster, old, new) = replaced_after(back_up);
    cluster.ok(before_the_restore);
    restore(&cluster);
    strike(&cluster, "restart", &old);
    let are_both_up =
        |all: &[ServiceStatus]| all.iter().filter(|it| it.state == State::Protected).count() == 2;
    await_value(|| cluster.lab.services().unwrap_or_default(), |all| are_both_up(all));
    cluster.ok("dev fault wipe g1");
    await_value(|| routes_at(&cluster, 1), |routes| routes != "[]");
    is_routed(&cluster, 1, &new)
}

#[test]
fn a_new_gateway_routes_as_all_others_do_whatever_a_restored_etcd_lists() {
    assert!(is_routed_at_g1("gateways"));
}

#[test]
fn a_gateway_that_has_lost_its_disk_before_etcd_is_restored_does_so_too() {
    assert!(is_routed_at_g1("dev fault kill g1"));
}

#[test]
fn a_gateway_that_was_away_for_a_removal_does_not_lead_the_others_back() {
    let (cluster, old, new) = replaced_after(|cluster| {
        cluster.ok("dev fault kill g1");
        cluster.ok("forget gateway g1");
    });
    cluster.ok("dev fault wipe etcd");
    await_value(|| cluster.fleet().unrecorded().flatten().count(), |nodes| *nodes == 3);
    cluster.ok("reclaim");
    strike(&cluster, "restart", &old);
    cluster.ok("dev fault restart g1");
    await_value(|| cluster.fleet(), |it| it.reports.len() == 6 && it.gateways.len() == 2);
    std::thread::sleep(PROMISED_STALL);
    assert!(is_routed(&cluster, 2, &new) && !is_routed(&cluster, 2, &old));
    await_value(|| is_routed(&cluster, 1, &new), |routed| *routed);
}

#[test]
fn a_wiped_gateway_routes_to_the_later_service_though_no_other_gateway_is_up() {
    assert!(is_routed_at_g1("dev fault kill g1 g2"));
}

#[test]
fn reclaim_does_not_take_a_namesake_of_a_service_whose_nodes_are_away() {
    let (cluster, old, new) = replaced();
    strike(&cluster, "kill", &new);
    cluster.ok("dev fault wipe etcd");
    strike(&cluster, "restart", &old);
    await_value(|| cluster.lab.services().map_or(0, |all| all.len()), |count| *count == 1);
    await_value(|| cluster.fleet().unrecorded().flatten().count(), |nodes| *nodes == 3);
    cluster.refused("reclaim", "one of them was removed");
}

#[test]
fn rm_does_not_delete_a_service_whose_address_a_removed_one_had() {
    let (cluster, old, _) = in_conflict();
    cluster.ok("rm app");
    cluster.ok("run other --address 10.200.0.9 -- sleep 600");
    strike(&cluster, "restart", &old);
    await_value(|| cluster.fleet().ahead.contains_key(&old.id), |is_back| *is_back);
    cluster.refused("rm other", "none is removed");
}
