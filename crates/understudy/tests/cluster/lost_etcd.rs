//! An etcd that is wiped, or restored from a backup, harms no service, and can be brought up to date.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::process::Stdio;
use std::time::{Duration, Instant};
use std::{fs, thread};

use control::fleet::{Fleet, Reports, Scope};
use control::health::{Report, State};
use control::home::Home;
use control::kept_file::JsonFile;
use control::status::ServiceStatus;
use control::store::{self, keys};
use etcd_client::Txn;
use lab::dev::{Layout, Machine, Target};
use lab::load::Load;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use records::{Record, RecordState};
use wire::Role;

use crate::harness::{PATIENCE, TestCluster, assert_unharmed, await_value, light_load, machine};
use crate::oversize::with_etcd;

const ADVICE: &str = "understudy reclaim";
const PING: &[u8] = b"PING\r\n";

pub fn back_up(cluster: &TestCluster) {
    cluster.ok("dev fault pause etcd");
    (1..=3).for_each(|member| cluster.lab.save_disk(Machine::Etcd(member)).unwrap());
    cluster.ok("dev fault resume etcd");
}

pub fn restore(cluster: &TestCluster) {
    cluster.ok("dev fault kill etcd");
    (1..=3).for_each(|member| cluster.lab.roll_back_disk(Machine::Etcd(member)).unwrap());
    cluster.ok("dev fault restart etcd");
}

/// For a cluster with one service.
pub fn wipe_and_reclaim(cluster: &TestCluster) {
    cluster.ok("dev fault wipe etcd");
    reclaim(cluster);
}

pub fn reclaim(cluster: &TestCluster) {
    let reclaim = || String::from_utf8(cluster.command("reclaim").output().unwrap().stdout).unwrap();
    await_value(reclaim, |said| said.contains("is reclaimed"));
}

/// The records in force on a gateway's disk, as text.
pub fn routes_at(cluster: &TestCluster, gateway: u16) -> String {
    let file = files::Mirrored::at(cluster.lab.disk(Machine::Gateway(gateway)).join("records.json"));
    let mut records: Vec<Record> = file.once_bare_json().load().unwrap().unwrap_or_default();
    records.retain(|it| it.claim().is_in_force());
    serde_json::to_string(&records).unwrap()
}

#[track_caller]
fn assert_pong(client: &mut TcpStream) {
    let mut answer = [0; 7];
    client.read_exact(&mut answer).unwrap();
    assert_eq!(&answer, b"+PONG\r\n");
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

    await_value(|| cluster.fleet().ahead.values().flatten().count(), |nodes| *nodes >= 3);
    assert_eq!(cluster.ok("reclaim"), "kv is reclaimed\n");
    let limits = cluster.fleet().services.pop_first().unwrap().1.history.highest_limits;
    assert_eq!(limits.map(|(memory, _)| memory), Some(6 << 30));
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
fn the_line_that_made_a_service_restarts_nothing_after_it_is_reclaimed() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let features = Vec::from_iter(cluster.fleet().cpu_for(None).names().map(str::to_owned)).join(",");
    fs::write(cluster.scratch("file"), "contents").unwrap();
    let line = format!("app --cpu-features {features} --reserve 1M --copy file:/file -- sleep 600");
    fs::write(cluster.scratch("lines"), line).unwrap();
    cluster.ok("apply -f lines");
    cluster.ok("dev fault wipe etcd");
    await_value(|| cluster.command("undrain n1").status().unwrap(), |status| status.success());
    await_value(|| cluster.fleet().unrecorded().flatten().count(), |nodes| *nodes == 3);
    cluster.ok("reclaim");
    cluster.ok("apply -f lines");
    assert_eq!(cluster.ok("apply -f lines"), "0 started, 1 unchanged\n");
    assert!(!cluster.ok("logs app").contains("starts again"));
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
fn a_removed_service_does_not_keep_its_successors_address_at_gateways_with_empty_disks() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.ok("run kv --address 10.200.0.9 -- sleep 600");
    back_up(&cluster);
    cluster.ok("rm kv");
    cluster.run_redis("kv", "--address 10.200.0.9");
    let mut client = cluster.connect("kv", 6379);

    cluster.ok("dev fault kill gateways");
    restore(&cluster);
    await_value(|| cluster.lab.services().map_or(0, |all| all.len()), |count| *count == 2);
    await_value(|| cluster.fleet().unrecorded().flatten().count(), |nodes| *nodes == 3);
    cluster.ok("dev fault wipe gateways");
    client.set_read_timeout(Some(Duration::from_secs(4))).unwrap();
    client.write_all(PING).unwrap();
    assert_pong(&mut client);

    cluster.ok("rm kv");
    cluster.ok("reclaim");
    client.write_all(PING).unwrap();
    assert_pong(&mut client);
    let listed =
        || serde_json::to_string(&[cluster.fleet().services.pop_first().unwrap().1.record()]).unwrap();
    await_value(|| routes_at(&cluster, 1), |routes| *routes == listed());
}

#[test]
fn a_gateway_that_heard_nothing_of_a_move_keeps_the_route_when_the_old_record_is_removed() {
    let cluster = TestCluster::with(Layout { nodes: 4, gateways: 1, ..Layout::default() });
    cluster.run_redis("kv", "");
    let mut client = cluster.connect("kv", 6379);
    let (id, leaver) = (cluster.fleet().services.pop_first().unwrap().0, cluster.status("kv").backups[0]);
    let is_routed = || routes_at(&cluster, 1).contains("\"kv\"");
    await_value(is_routed, |routed| *routed);
    back_up(&cluster);
    cluster.ok("dev fault kill g1");
    cluster.ok(&format!("drain {leaver}"));
    cluster.ok("dev fault pause nodes");
    cluster.lab.partition(&[Target::Nodes], &[Target::Etcd]).unwrap();
    restore(&cluster);
    // As `rm` does, once it has waited for those nodes in vain.
    cluster.as_operator(async |cluster| cluster.remove(id).await);
    cluster.ok("dev fault restart g1");
    let began = Instant::now();
    await_value(is_routed, |routed| !routed || began.elapsed() > PATIENCE / 3);
    cluster.ok("dev fault resume nodes");

    client.set_read_timeout(Some(crate::harness::PROMISED_STALL)).unwrap();
    client.write_all(PING).unwrap();
    assert_pong(&mut client);
    await_value(is_routed, |routed| *routed);
    cluster.lab.heal_all().unwrap();
    await_value(|| cluster.fleet().unrecorded().flatten().count(), |nodes| *nodes == 3);
    cluster.ok("reclaim");
    client.write_all(PING).unwrap();
    assert_pong(&mut client);
    cluster.ok("rm kv");
    await_value(is_routed, |routed| !routed);
}

#[test]
fn a_suspension_that_only_a_gateway_remembers_is_lifted() {
    let cluster = TestCluster::with(Layout { nodes: 3, gateways: 1, ..Layout::default() });
    cluster.run_redis("kv", "");
    let record = || cluster.fleet().services.pop_first().unwrap().1;
    let mut suspended = await_value(record, |it| it.started).record().next(RecordState::Suspended);
    // As if etcd had gone back to before a `recover` that was interrupted.
    let control =
        Home::new(cluster.lab.folder(Machine::Control(1))).unwrap().credentials(Role::Control).unwrap();
    let known_as = (suspended.name, suspended.address);
    suspended.placement.signature = control.sign_placement(suspended.id, known_as, &suspended.placement).ok();
    cluster.ok("dev fault kill g1");
    let file = cluster.lab.disk(Machine::Gateway(1)).join("records.json");
    fs::write(file, serde_json::to_vec(&[&suspended]).unwrap()).unwrap();
    cluster.ok("dev fault restart g1");
    await_value(record, |it| {
        it.state() == RecordState::Live && it.placement.generation > suspended.generation()
    });
    let mut client = cluster.connect("kv", 6379);
    client.write_all(PING).unwrap();
    assert_pong(&mut client);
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
    cluster.ok("run app --address 10.200.0.9 -- sleep 600");
    assert!(knows_g2());

    cluster.ok("dev fault kill g2");
    cluster.ok("forget gateway g2 --unlisted");
    await_value(knows_g2, |knows| !knows);
    await_value(|| cluster.command("run next -- sleep 600").status().unwrap(), |status| status.success());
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

#[test]
fn a_change_does_not_take_a_service_that_etcd_has_just_lost_for_removed() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.ok("run app -- sleep 600");
    let earlier = cluster.fleet();
    cluster.ok("dev fault wipe etcd");
    await_advice(&cluster, "app");
    let services = Vec::from_iter(earlier.services.values());
    let removal = cluster.as_operator(async |it| Ok(it.retire(&earlier, &services, None).await));
    assert!(removal.unwrap_err().to_string().contains(ADVICE));
    let removal = cluster.as_operator(async |it| Ok(it.remove(services[0].id).await));
    assert!(removal.unwrap_err().to_string().contains(ADVICE));
}

#[test]
fn an_update_outlasts_a_pause_of_etcd() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.ok("run app -- sleep 600");
    cluster.ok("dev fault pause etcd");
    let update = cluster
        .command("update app --allow-restart --env VERSION=new")
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    // Time for it to turn to the nodes instead.
    thread::sleep(Duration::from_secs(4));
    cluster.ok("dev fault resume etcd");
    let update = update.wait_with_output().unwrap();
    assert!(update.status.success(), "{update:?}");
}

#[test]
fn a_change_waits_for_the_nodes_that_may_be_ahead_of_a_restored_etcd() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.ok("run app -- sleep 600");
    back_up(&cluster);
    cluster.ok("update app --allow-restart --env VERSION=new");
    cluster.ok("dev fault kill nodes");
    restore(&cluster);
    await_value(|| cluster.command("undrain n1").status().unwrap(), |status| status.success());
    await_value(|| cluster.fleet().reports.len(), |alive| *alive == 0);

    let stop = cluster.command("stop app").stderr(Stdio::piped()).spawn().unwrap();
    // Time to record it, if it were going to.
    thread::sleep(Duration::from_secs(4));
    cluster.ok("dev fault restart nodes");
    let stop = stop.wait_with_output().unwrap();
    assert!(!stop.status.success(), "{stop:?}");
    await_advice(&cluster, "app");
    await_value(|| cluster.fleet().ahead.values().flatten().count(), |nodes| *nodes == 3);
    cluster.ok("reclaim");
    cluster.ok("restart app");
    assert_eq!(cluster.ok("exec app -- printenv VERSION"), "new\n");
}

#[test]
fn a_replica_with_a_damaged_assignment_is_not_deleted_on_a_restored_etcds_word() {
    let cluster = TestCluster::with(Layout { nodes: 4, ..Layout::default() });
    cluster.ok("run app -- sleep 600");
    let first = cluster.status("app").members;
    back_up(&cluster);
    cluster.ok(&format!("drain {}", first[2]));
    let members = cluster.await_state("app", State::Protected).members;
    let newcomer = members.into_iter().find(|node| !first.contains(node)).unwrap();
    cluster.ok(&format!("dev fault kill {newcomer}"));
    let replicas = cluster.lab.disk(machine(newcomer)).join("replicas");
    let folder = fs::read_dir(replicas).unwrap().next().unwrap().unwrap().path();
    fs::write(folder.join("assignment"), "damaged").unwrap();
    restore(&cluster);
    cluster.ok(&format!("dev fault restart {newcomer}"));
    await_value(|| cluster.command("undrain n1").status().unwrap(), |status| status.success());

    // Time for a control daemon to have an opinion, and for the node to ask for it.
    thread::sleep(Duration::from_secs(16));
    assert_eq!(fs::read(folder.join("assignment")).ok(), Some(b"damaged".to_vec()));
    cluster.ok("reclaim");
    cluster.await_state("app", State::Protected);
}

/// A service under load, whose nodes are then kept from etcd, as are `gateways`.
fn unheard_service(cluster: &TestCluster, gateways: &[u16]) -> (Load, Ipv4Addr) {
    let load = cluster.load(&[cluster.run_redis("old", "")], light_load());
    let old = cluster.status("old");
    let unheard = old.members.map(machine).into_iter().chain(gateways.iter().copied().map(Machine::Gateway));
    cluster.lab.partition(&Vec::from_iter(unheard.map(Target::from)), &[Target::Etcd]).unwrap();
    (load, old.address)
}

fn wipe_the_control_plane(cluster: &TestCluster, gateways_heard: usize) {
    cluster.ok("dev fault wipe etcd control");
    await_value(|| cluster.command("reclaim").status().unwrap(), |status| status.success());
    await_value(|| cluster.fleet(), |it| (it.reports.len(), it.gateways.len()) == (3, gateways_heard));
}

fn assert_kept_apart(cluster: &TestCluster, (load, taken): (Load, Ipv4Addr)) {
    assert_ne!(cluster.status("new").address, taken);
    cluster.lab.heal_all().unwrap();
    load.wait_for_answers(400).unwrap();
    assert_unharmed(load);
}

#[test]
fn run_avoids_the_address_of_a_service_that_only_gateways_report() {
    let cluster = TestCluster::start();
    let old = unheard_service(&cluster, &[]);
    wipe_the_control_plane(&cluster, 2);
    old.0.wait_for_answers(200).unwrap();
    cluster.refused(&format!("run other --address {} -- sleep 600", old.1), "a gateway routes it");
    cluster.ok("run new -- sleep 600");
    assert_kept_apart(&cluster, old);
}

#[test]
fn run_avoids_the_name_of_a_service_that_only_gateways_report() {
    let cluster = TestCluster::start();
    let old = unheard_service(&cluster, &[]);
    wipe_the_control_plane(&cluster, 2);
    cluster.refused("run old -- sleep 600", "already exists");
    assert_unharmed(old.0);
}

#[test]
fn a_service_does_not_pass_for_removed_in_the_first_moments_of_a_wiped_etcd() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.ok("run app -- sleep 600");
    cluster.ok("dev fault pause nodes");
    cluster.ok("dev fault wipe etcd");
    let is_heard = |answer: &anyhow::Result<Fleet>| answer.as_ref().is_ok_and(|it| it.services.is_empty());
    let ask = || cluster.as_operator(async |it| Ok(it.fleet(Scope::Service("app".parse()?)).await));
    thread::scope(|scope| {
        let first_answer = scope.spawn(|| await_value(ask, is_heard).unwrap());
        // The nodes are a moment behind the control daemons.
        thread::sleep(Duration::from_secs(2));
        cluster.ok("dev fault resume nodes");
        assert_eq!(first_answer.join().unwrap().unrecorded().count(), 1);
    });
}

/// `run` must wait for g1, and then go on.
fn assert_run_needs_g1(cluster: &TestCluster, old: (Load, Ipv4Addr)) {
    cluster.refused("run new -- sleep 600", "until gateway g1 is in touch");
    cluster.lab.heal_all().unwrap();
    await_value(|| cluster.command("run new -- sleep 600").status().unwrap(), |status| status.success());
    assert_kept_apart(cluster, old);
}

#[test]
fn run_avoids_the_address_of_a_service_that_nobody_reports() {
    let cluster = TestCluster::start();
    let old = unheard_service(&cluster, &[1, 2]);
    wipe_the_control_plane(&cluster, 0);
    assert_run_needs_g1(&cluster, old);
}

#[test]
fn run_does_not_take_the_gateways_in_a_backup_for_present() {
    let cluster = TestCluster::start();
    back_up(&cluster);
    let old = unheard_service(&cluster, &[1, 2]);
    cluster.ok("dev fault kill control");
    restore(&cluster);
    cluster.ok("dev fault restart control");
    await_value(|| cluster.command("reclaim").status().unwrap(), |status| status.success());
    assert_run_needs_g1(&cluster, old);
}

/// etcd is lost while only g1 knows of a service, and only g2 is in touch.
fn assert_a_gateway_that_never_knew_is_not_enough(lose_etcd: fn(&TestCluster)) {
    let cluster = TestCluster::start();
    back_up(&cluster);
    cluster.ok("dev fault kill g2");
    cluster.await_route_via(&[1]);
    let (load, taken) = unheard_service(&cluster, &[1]);
    cluster.ok("dev fault kill control");
    lose_etcd(&cluster);
    cluster.ok("dev fault restart control");
    assert_unharmed(load);
    cluster.ok("dev fault restart g2");
    await_value(|| cluster.command("reclaim").status().unwrap(), |status| status.success());
    await_value(|| cluster.fleet(), |it| it.reports.len() >= 3 && !it.gateways.is_empty());
    cluster.refused("run new -- sleep 600", "until gateway g1 is in touch");

    cluster.lab.heal_all().unwrap();
    await_value(|| cluster.command("run new -- sleep 600").status().unwrap(), |status| status.success());
    assert_ne!(cluster.status("new").address, taken);
}

#[test]
fn after_a_wipe_run_waits_for_each_gateway_that_the_nodes_remember() {
    assert_a_gateway_that_never_knew_is_not_enough(|cluster| drop(cluster.ok("dev fault wipe etcd")));
}

#[test]
fn after_a_restore_run_waits_for_each_gateway_while_three_nodes_are_silent() {
    assert_a_gateway_that_never_knew_is_not_enough(restore);
}

#[test]
fn a_dead_gateway_and_new_control_daemons_do_not_stop_run() {
    let cluster = TestCluster::with(Layout { nodes: 4, ..Layout::default() });
    cluster.ok("dev fault kill g1 n4 control");
    cluster.ok("dev fault restart control");
    cluster.ok("run app -- sleep 600");
}

#[test]
fn run_avoids_the_address_of_a_service_that_only_other_nodes_remember() {
    let cluster = TestCluster::start();
    let (load, taken) = unheard_service(&cluster, &[]);
    assert_unharmed(load);
    let has_saved = |node| cluster.lab.disk(Machine::Node(node)).join("roster").exists();
    await_value(|| (1..=6).all(has_saved), |saved| *saved);
    cluster.ok("dev fault kill g1 g2 nodes");
    let old = cluster.fleet().services.pop_first().unwrap().1;
    let others = (1..=6).map(Machine::Node).filter(|it| old.holders().all(|node| machine(node) != *it));
    others.for_each(|node| drop(cluster.ok(&format!("dev fault restart {node}"))));
    wipe_the_control_plane(&cluster, 0);
    cluster.ok("dev fault wipe g1 g2");
    await_value(|| cluster.command("run new -- sleep 600").status().unwrap(), |status| status.success());
    assert_ne!(cluster.status("new").address, taken);

    let take_it = format!("run heir --address {taken} -- sleep 600");
    cluster.refused(&take_it, &format!("understudy forget address {taken}"));
    cluster.ok(&format!("forget address {taken}"));
    cluster.ok(&take_it);
}

#[test]
fn run_avoids_the_address_of_a_service_of_which_no_machine_in_touch_has_a_trace() {
    let cluster = TestCluster::start();
    cluster.ok("run old -- sleep 600");
    let old = cluster.status("old");
    cluster.ok("dev fault kill g1 g2 nodes control");
    let others = (1..=6).map(Machine::Node).filter(|it| !old.members.map(machine).contains(it));
    let others = Vec::from_iter(others.map(|node| node.to_string())).join(" ");
    cluster.ok(&format!("dev fault wipe etcd control g1 g2 {others}"));
    let assert_run_waits_for_reclaim = || {
        await_value(|| cluster.lab.nodes().map_or(0, |nodes| nodes.len()), |count| *count == 3);
        await_value(|| cluster.fleet(), |it| (it.reports.len(), it.gateways.len()) == (3, 2));
        cluster.refused("run new -- sleep 600", ADVICE);
        cluster.ok("reclaim");
        cluster.ok("run new -- sleep 600");
        assert_ne!(cluster.status("new").address, old.address);
    };
    assert_run_waits_for_reclaim();

    // Nor has the operator's, from here on.
    cluster.ok(&format!("dev fault kill g1 g2 control {others}"));
    cluster.ok(&format!("dev fault wipe etcd control g1 g2 {others}"));
    fs::remove_file(cluster.lab.home().cache_folder().join("placements.json")).unwrap();
    assert_run_waits_for_reclaim();
}

#[test]
fn the_removal_of_an_old_record_takes_no_later_replica_or_route_that_lacks_a_record() {
    let cluster = TestCluster::with(Layout { nodes: 4, gateways: 1, ..Layout::default() });
    cluster.ok("run app -- sleep 600");
    let (first, gateway) = (cluster.status("app").members, Machine::Gateway(1));
    await_value(|| routes_at(&cluster, 1), |routes| routes.contains("\"app\""));
    back_up(&cluster);
    // The gateway hears of the move only from the nodes.
    cluster.lab.partition(&[gateway.into()], &[Target::Etcd]).unwrap();
    cluster.ok(&format!("drain {}", first[0]));
    let newcomer = cluster.status("app").members.into_iter().find(|node| !first.contains(node)).unwrap();
    await_value(|| routes_at(&cluster, 1), |routes| routes.contains(&format!("\"{newcomer}\"")));
    cluster.ok("dev fault kill nodes");
    let replicas = cluster.lab.disk(machine(newcomer)).join("replicas");
    let assignment = fs::read_dir(replicas).unwrap().next().unwrap().unwrap().path().join("assignment");
    fs::write(&assignment, "damaged").unwrap();
    cluster.lab.heal_all().unwrap();
    restore(&cluster);
    await_value(|| cluster.command("rm app --force").status().unwrap(), |status| status.success());

    cluster.ok(&format!("dev fault restart {newcomer}"));
    await_value(|| cluster.fleet().is_alive(newcomer), |alive| *alive);
    // Time to drop both, if they were going to.
    thread::sleep(Duration::from_secs(1));
    assert_eq!((assignment.exists(), routes_at(&cluster, 1).contains("\"app\"")), (true, true));
}

#[test]
fn a_service_that_has_moved_out_of_touch_outlives_the_removal_of_its_old_record() {
    let cluster = TestCluster::start();
    let load = cluster.load(&[cluster.run_redis("kv", "")], light_load());
    back_up(&cluster);
    let first = cluster.status("kv").members.map(|node| node.to_string()).join(" ");
    cluster.ok(&format!("drain {first}"));
    let moved = cluster.status("kv").members.map(|node| Target::from(machine(node)));
    cluster.lab.partition(&moved, &[Target::Etcd]).unwrap();
    restore(&cluster);
    // It looks just like one that was removed after the backup.
    await_value(|| cluster.command("rm kv").status().unwrap(), |status| status.success());
    load.wait_for_answers(200).unwrap();

    cluster.lab.heal_all().unwrap();
    await_value(|| cluster.fleet().unrecorded().flatten().count(), |nodes| *nodes == 3);
    assert_eq!(cluster.ok("reclaim"), "kv is reclaimed\n");
    cluster.await_state("kv", State::Protected);
    assert_unharmed(load);
    cluster.ok("rm kv");
    await_value(|| cluster.fleet(), |fleet| fleet.reports.values().all(|held| held.is_empty()));
}

#[test]
fn a_restored_etcd_takes_no_change_or_removal_that_its_silent_nodes_would_ignore() {
    let cluster = TestCluster::with(Layout { nodes: 4, ..Layout::default() });
    cluster.ok("run app -- sh -c 'trap : TERM; while :; do sleep 1; done'");
    back_up(&cluster);
    cluster.ok(&format!("drain {}", cluster.status("app").backups[0]));
    let mut stop = cluster.command("stop app --grace 1h").spawn().unwrap();
    let has_heard = |it: &&Report| it.held.is_some_and(|held| held.revision == 1);
    await_value(
        || cluster.survey().reports.values().flat_map(Reports::values).filter(has_heard).count(),
        |it| *it == 3,
    );
    stop.kill().and_then(|()| stop.wait()).unwrap();
    cluster.lab.partition(&[1, 2, 3, 4].map(|node| Machine::Node(node).into()), &[Target::Etcd]).unwrap();
    restore(&cluster);
    await_value(|| cluster.command("undrain n1").status().unwrap(), |status| status.success());
    cluster.refused("restart app --grace 0", "etcd did not show");
    await_value(|| cluster.fleet().reports.len(), |alive| *alive == 0);
    cluster.refused("rm app --force", ADVICE);
}

#[test]
fn the_controller_uses_no_generation_again_on_reports_out_of_a_backup() {
    assert_no_generation_is_used_again(false);
}

#[test]
fn a_controller_that_was_away_since_the_backup_uses_no_generation_again() {
    assert_no_generation_is_used_again(true);
}

fn assert_no_generation_is_used_again(is_controller_away: bool) {
    let cluster = TestCluster::with(Layout { nodes: 4, ..Layout::default() });
    cluster.ok("run app -- sleep 600");
    let record = |mut fleet: Fleet| fleet.services.pop_first().unwrap().1;
    let is_protected = |it: &Fleet| it.services.values().all(|app| it.health(app).copies().len() == 3);
    let saved = record(await_value(|| cluster.fleet(), |it| is_protected(it) && record(it.clone()).started));
    let controller = cluster.fleet().controller.unwrap();
    let (away, present): (Vec<_>, Vec<_>) =
        ["c1", "c2", "c3"].into_iter().partition(|it| is_controller_away && *it == controller);
    // The backup has a drain on which the controller has yet to act.
    cluster.ok(&format!("dev fault pause {}", present.join(" ")));
    away.iter().for_each(|daemon| drop(cluster.ok(&format!("dev fault isolate {daemon}"))));
    let drain = store::put(&keys::DRAINS.key(saved.placement.members[2]), &());
    with_etcd(&cluster, async |mut etcd| Ok(etcd.txn(Txn::new().and_then([drain])).await?));
    back_up(&cluster);
    cluster.ok(&format!("dev fault resume {}", present.join(" ")));
    await_value(|| cluster.fleet().replicas_on(saved.placement.members[2]), |count| *count == 0);

    cluster.ok("dev fault kill nodes");
    if is_controller_away {
        cluster.ok(&format!("dev fault kill {}", present.join(" ")));
    }
    restore(&cluster);
    away.iter().for_each(|daemon| drop(cluster.ok(&format!("dev fault heal {daemon}"))));
    await_value(|| cluster.command("reclaim").status().unwrap(), |status| status.success());
    let after = record(await_value(|| cluster.fleet(), |fleet| fleet.reports.is_empty()));
    assert_eq!(after.placement, saved.placement);
}

#[test]
fn a_tombstone_with_only_a_name_still_removes_a_service_from_machines_that_were_away() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.ok("run app -- sleep 600");
    let (id, away) = (cluster.fleet().services.pop_first().unwrap().0, cluster.status("app").backups[0]);
    let is_routed = || routes_at(&cluster, 2).contains("\"app\"");
    await_value(is_routed, |routed| *routed);
    cluster.ok(&format!("dev fault kill {away} g2"));
    cluster.ok("rm app");
    cluster.ok("dev fault kill control");
    let tombstone = store::put(&keys::REMOVED.key(id), &"app");
    with_etcd(&cluster, async |mut etcd| Ok(etcd.txn(Txn::new().and_then([tombstone])).await?));

    cluster.ok(&format!("dev fault restart control {away} g2"));
    let replicas = cluster.lab.disk(machine(away)).join("replicas");
    await_value(|| (fs::read_dir(&replicas).unwrap().count(), is_routed()), |left| *left == (0, false));
    cluster.ok("run app -- sleep 600");
}

#[test]
fn a_removal_that_was_under_way_goes_on_after_reclaim() {
    let cluster = TestCluster::start();
    cluster.ok("run kv -- redis-server --protected-mode no");
    let _client = cluster.connect("kv", 6379);
    cluster.ok("dev fault kill gateways");
    let said = cluster.command("rm kv").output().unwrap();
    let said = String::from_utf8([said.stdout, said.stderr].concat()).unwrap();
    assert!(said.contains("will be removed"), "{said}");

    cluster.ok("dev fault wipe etcd");
    cluster.ok("dev fault restart gateways");
    reclaim(&cluster);
    await_value(|| cluster.fleet().services.len(), |count| *count == 0);
}

#[test]
fn a_service_that_is_kept_outlives_a_removal_that_was_under_way() {
    let cluster = TestCluster::start();
    cluster.ok("run kv -- redis-server --protected-mode no");
    cluster.ok("exec kv -- sh -c 'echo written > /file'");
    let (id, _client) = (cluster.fleet().services.pop_first().unwrap().0, cluster.connect("kv", 6379));
    cluster.ok("dev fault kill gateways");
    let said = cluster.ok("rm kv");
    assert!(said.contains("will be removed"), "{said}");

    cluster.ok("dev fault wipe etcd");
    let keep = || cluster.command(&format!("reclaim --keep {id}")).output().unwrap();
    await_value(keep, |it| it.status.success());
    cluster.ok("dev fault restart gateways");
    cluster.ok("start kv");
    assert_eq!(cluster.ok("exec kv -- cat /file"), "written\n");
    assert_eq!(cluster.fleet().services[&id].history.remove_by, None);
}

#[test]
fn rm_fails_if_etcd_is_wiped_while_it_waits() {
    assert_rm_fails_after(|cluster| drop(cluster.ok("dev fault wipe etcd")));
}

#[test]
fn rm_fails_if_etcd_is_restored_while_it_waits() {
    assert_rm_fails_after(restore);
}

fn assert_rm_fails_after(loss: impl FnOnce(&TestCluster)) {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.ok("run app -- sh -c 'trap \"\" TERM; while :; do sleep 600; done'");
    back_up(&cluster);
    let rm = cluster.command("rm app --grace 10m").stderr(Stdio::piped()).spawn().unwrap();
    await_value(|| cluster.fleet().services.pop_first().unwrap().1.history.remove_by, Option::is_some);
    cluster.ok("dev fault kill nodes");
    // It would give up on an etcd that is slow to come back.
    let pid = Pid::from_raw(rm.id().try_into().unwrap());
    kill(pid, Signal::SIGSTOP).unwrap();
    loss(&cluster);
    await_value(|| cluster.command("network ls").output().unwrap(), |it| it.status.success());
    kill(pid, Signal::SIGCONT).unwrap();
    let rm = rm.wait_with_output().unwrap();
    assert!(!rm.status.success() && String::from_utf8_lossy(&rm.stderr).contains(ADVICE), "{rm:?}");
}
