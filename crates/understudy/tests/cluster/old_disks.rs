//! Disks that come back old or empty while the third copy lags: the service remembers every answer, or holds.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::process::Stdio;
use std::time::{Duration, Instant};
use std::{fs, thread};

use control::fleet::NodeState;
use control::health::State;
use control::kept_file::JsonFile;
use control::status::ServiceStatus;
use lab::dev::{Action, DiskFault, Layout, Machine, Target};
use sabotage::stops::Point;
use wire::ServiceId;
use wire::witness::Record;

use crate::harness::{PROMISED_STALL, TestCluster, await_value, machine, strike_at};
use crate::power::three_nodes;

/// One connection to the service `kv`, which counts.
pub struct Counter {
    connection: BufReader<TcpStream>,
    count: u64,
}

impl Counter {
    /// Also returns the primary's machine, and then the backups'.
    pub fn start(cluster: &TestCluster) -> (Self, [Machine; 3]) {
        cluster.run_redis("kv", "--durability disk");
        let mut counter = Self::resume(cluster, 0);
        counter.count(5);
        let status = cluster.await_state("kv", State::Protected);
        (counter, [status.primary.unwrap(), status.backups[0], status.backups[1]].map(machine))
    }

    /// On a new connection, for a service that has counted so far.
    pub fn resume(cluster: &TestCluster, count: u64) -> Self {
        Self { connection: BufReader::new(cluster.connect("kv", 6379)), count }
    }

    /// Each answer must be the next number.
    #[track_caller]
    pub fn count(&mut self, times: u64) {
        for _ in 0..times {
            let mut answer = String::new();
            self.connection.get_mut().write_all(b"INCR count\r\n").unwrap();
            self.connection.read_line(&mut answer).unwrap();
            self.count += 1;
            assert_eq!(answer, format!(":{}\r\n", self.count));
        }
    }

    /// Counts while one backup is paused, so that the other is sure to have stored it all.
    pub fn count_without(&mut self, cluster: &TestCluster, paused: Machine, times: u64) {
        strike(cluster, Action::Pause, [paused]);
        self.count(times);
        strike(cluster, Action::Resume, [paused]);
        cluster.await_state("kv", State::Protected);
    }
}

pub fn strike<const N: usize>(cluster: &TestCluster, action: Action, machines: [Machine; N]) {
    cluster.lab.fault(action, &machines.map(Target::from)).unwrap();
}

/// Turns them off, as if they had not got to save how far services have come.
pub fn have_gateways_forget(cluster: &TestCluster) {
    cluster.lab.fault(Action::Kill, &[Target::Gateways]).unwrap();
    let files = [1, 2].map(|it| cluster.lab.disk(Machine::Gateway(it)).join("positions"));
    files.iter().filter(|file| file.exists()).for_each(|file| fs::remove_file(file).unwrap());
}

#[track_caller]
pub fn await_hold(cluster: &TestCluster, why: &str) {
    let says_why = |it: &ServiceStatus| it.reason.as_ref().is_some_and(|reason| reason.contains(why));
    await_value(|| cluster.status("kv"), |it| it.state == State::Holding && says_why(it));
}

/// For longer than any rally takes.
#[track_caller]
fn assert_keeps_holding(cluster: &TestCluster) {
    let end = Instant::now() + Duration::from_secs(4);
    while Instant::now() < end {
        assert_eq!(cluster.status("kv").state, State::Holding);
        thread::sleep(Duration::from_millis(100));
    }
}

/// The primary and one backup have counted to 25 and are off. Their saved disks are at 11, and the third machine at 10.
fn leave_one_behind(cluster: &TestCluster) -> [Machine; 3] {
    let (mut counter, [primary, backup, lagging]) = Counter::start(cluster);
    counter.count_without(cluster, backup, 5);
    strike(cluster, Action::Kill, [lagging]);
    counter.count(1);
    [primary, backup].into_iter().for_each(|node| cluster.lab.save_disk(node).unwrap());
    counter.count(14);
    strike(cluster, Action::Kill, [primary, backup]);
    [primary, backup, lagging]
}

#[test]
fn an_old_disk_beside_an_empty_one_holds_the_service_though_no_gateway_remembers() {
    let cluster = three_nodes();
    let [old, empty, lagging] = leave_one_behind(&cluster);
    have_gateways_forget(&cluster);
    cluster.lab.roll_back_disk(old).unwrap();
    cluster.lab.fault(Action::Restart, &[Target::Gateways]).unwrap();
    strike(&cluster, Action::Wipe, [empty]);
    strike(&cluster, Action::Restart, [old, lagging]);
    await_hold(&cluster, &format!("the disks of {empty} were lost"));
    assert_keeps_holding(&cluster);
}

#[test]
fn two_old_disks_hold_the_service_once_a_gateway_has_known_better_until_the_loss_is_accepted() {
    let cluster = three_nodes();
    let nodes @ [one, other, _] = leave_one_behind(&cluster);
    [one, other].into_iter().for_each(|node| cluster.lab.roll_back_disk(node).unwrap());
    strike(&cluster, Action::Restart, nodes);
    await_hold(&cluster, "knows of later answers");
    cluster.lab.fault(Action::Restart, &[Target::Gateways]).unwrap();
    assert_keeps_holding(&cluster);
    cluster.refused("recover kv --trust-disks", "knows of later answers");
    cluster.ok("recover kv --accept-loss");
    Counter::resume(&cluster, 11).count(1);
}

#[test]
fn an_update_that_trusted_disks_have_forgotten_restarts_nothing_unasked() {
    let cluster = three_nodes();
    for version in ["1", "2"] {
        fs::write(cluster.scratch(version), version).unwrap();
    }
    cluster.ok("run app --copy 1:/version -- sleep 600");
    let status = cluster.await_state("app", State::Protected);
    let [primary, backup, dead] =
        [status.primary.unwrap(), status.backups[0], status.backups[1]].map(machine);
    strike(&cluster, Action::Kill, [dead]);
    cluster.ok("exec app -- true");
    [primary, backup].into_iter().for_each(|node| cluster.lab.save_disk(node).unwrap());
    cluster.ok("update app --allow-restart --copy 2:/version");
    strike(&cluster, Action::Kill, [primary, backup]);
    have_gateways_forget(&cluster);
    [primary, backup].into_iter().for_each(|node| cluster.lab.roll_back_disk(node).unwrap());
    cluster.lab.fault(Action::Restart, &[Target::Gateways]).unwrap();
    strike(&cluster, Action::Restart, [primary, backup]);
    await_value(
        || {
            cluster.command("recover app --trust-disks").status().unwrap().success()
                || cluster.status("app").state == State::Degraded
        },
        |it| *it,
    );
    await_value(
        || cluster.fleet(),
        |fleet| fleet.services.values().all(|it| fleet.health(it).owes_restart()),
    );

    fs::write(cluster.scratch("fleet"), "app --copy 2:/version -- sleep 600").unwrap();
    cluster.refused("apply -f fleet", "--allow-restart");
    assert_eq!(cluster.ok("exec app -- cat /version"), "1");
    cluster.refused("update app --memory 5G", "update app --undo");
    cluster.ok("update app --allow-restart --undo");
    cluster.ok("apply -f fleet --allow-restart");
    assert_eq!(cluster.ok("exec app -- cat /version"), "2");
}

#[test]
fn two_old_disks_hold_the_service_though_the_gateways_have_restarted_too() {
    let cluster = three_nodes();
    let saved = || {
        let of = |gateway| {
            let file = files::Mirrored::at(cluster.lab.disk(Machine::Gateway(gateway)).join("positions"));
            file.load::<BTreeMap<ServiceId, Record>>().ok()??.into_values().map(|it| it.committed).next()
        };
        of(1).max(of(2))
    };
    let (mut counter, nodes @ [primary, backup, lagging]) = Counter::start(&cluster);
    strike(&cluster, Action::Kill, [lagging]);
    counter.count(1);
    [primary, backup].into_iter().for_each(|node| cluster.lab.save_disk(node).unwrap());
    counter.count(14);
    // Each gateway may be saving an earlier position just now, and a save is sure to be synced once the next is seen.
    for _ in 0..5 {
        let last = saved();
        let count_on = || {
            counter.count(1);
            saved()
        };
        await_value(count_on, |it| *it > last);
    }
    strike(&cluster, Action::Kill, [primary, backup]);
    cluster.lab.fault(Action::Restart, &[Target::Gateways]).unwrap();
    [primary, backup].into_iter().for_each(|node| cluster.lab.roll_back_disk(node).unwrap());
    strike(&cluster, Action::Restart, nodes);
    await_hold(&cluster, "knows of later answers");
}

#[test]
fn disks_that_record_an_absence_wait_for_a_dead_gateway_until_it_is_forgotten() {
    let cluster = three_nodes();
    let (mut counter, nodes @ [primary, _, away]) = Counter::start(&cluster);
    strike(&cluster, Action::Kill, [away, Machine::Gateway(2)]);
    let log = || fs::read_to_string(cluster.lab.log(primary)).unwrap();
    await_value(log, |it| it.contains("does without g2"));
    counter.count(5);
    strike(&cluster, Action::Restart, nodes);
    await_hold(&cluster, &format!("{away} had been away"));
    await_hold(&cluster, "--trust-disks` (gateways awaited as witnesses: g2)");
    assert_keeps_holding(&cluster);
    cluster.ok("forget gateway g2");
    counter.count(1);
}

#[test]
fn an_old_disk_beside_a_dead_machine_is_not_trusted_and_waits_for_that_machine() {
    let cluster = three_nodes();
    let [dead, old, lagging] = leave_one_behind(&cluster);
    cluster.lab.roll_back_disk(old).unwrap();
    strike(&cluster, Action::Restart, [old, lagging]);
    await_hold(&cluster, "knows of later answers");
    cluster.refused("recover kv --trust-disks", "knows of later answers");
    strike(&cluster, Action::Restart, [dead]);
    Counter::resume(&cluster, 25).count(1);
}

#[test]
fn a_reboot_beside_a_dead_machine_needs_no_word_of_a_forgotten_gateway() {
    let cluster = three_nodes();
    cluster.ok("dev fault kill g2");
    cluster.await_route_via(&[1]);
    let (mut counter, [_, rebooted, dead]) = Counter::start(&cluster);
    cluster.ok("forget gateway g2");
    strike(&cluster, Action::Kill, [dead]);
    cluster.await_state("kv", State::Degraded);
    counter.count(5);
    strike(&cluster, Action::Restart, [rebooted]);
    counter.count(1);
}

/// The backup that missed the first drain and the old disk would rally with the replica that the second puts on
/// the node that had left.
#[test]
fn one_old_disk_and_two_drains_lose_nothing() {
    let cluster = TestCluster::with(Layout { nodes: 4, ..Layout::default() });
    let (mut counter, members @ [old, drained, lagging]) = Counter::start(&cluster);
    let newcomer = (1..=4).map(Machine::Node).find(|node| !members.contains(node)).unwrap();
    let has_replica =
        |node| fs::read_dir(cluster.lab.disk(node).join("replicas")).is_ok_and(|it| it.count() > 0);
    let drain = |node| cluster.command(&format!("drain {node}")).stdout(Stdio::null()).spawn().unwrap();
    let wait_at_most = |span, is_done: &dyn Fn() -> bool| {
        let end = Instant::now() + span;
        await_value(|| is_done() || Instant::now() >= end, |done| *done);
    };
    cluster.lab.save_disk(old).unwrap();
    cluster.await_state("kv", State::Protected);

    // It counts as current, and yet a move can end before it has stored any of that.
    cluster.lab.set_disk_fault(lagging, Some(DiskFault::Slow(900))).unwrap();
    let mut commands = vec![drain(drained)];
    wait_at_most(Duration::from_secs(3), &|| !has_replica(drained));
    strike(&cluster, Action::Kill, [lagging]);
    cluster.lab.set_disk_fault(lagging, None).unwrap();
    counter.count(20);
    cluster.ok(&format!("undrain {drained}"));
    strike(&cluster, Action::Kill, [old]);
    strike(&cluster, Action::Pause, [newcomer]);
    commands.push(drain(newcomer));
    wait_at_most(Duration::from_secs(2), &|| has_replica(drained));

    have_gateways_forget(&cluster);
    cluster.lab.roll_back_disk(old).unwrap();
    cluster.lab.fault(Action::Restart, &[Target::Gateways, old.into(), lagging.into()]).unwrap();
    wait_at_most(Duration::from_secs(4), &|| cluster.status("kv").state != State::Holding);
    strike(&cluster, Action::Resume, [newcomer]);
    // The old disk may have been noticed. Then the others need an operator's word, as the gateways have restarted.
    let trust = || cluster.command("recover kv --trust-disks").output().unwrap();
    await_value(
        || cluster.status("kv").state != State::Holding || trust().status.success(),
        |serves| *serves,
    );
    Counter::resume(&cluster, 25).count(1);
    commands.iter_mut().for_each(|command| _ = command.kill().and_then(|()| command.wait()));
}

#[test]
fn a_backup_that_missed_a_drain_goes_on_with_the_newcomer_alone() {
    let cluster = TestCluster::with(Layout { nodes: 4, ..Layout::default() });
    let (mut counter, members @ [primary, drained, absent]) = Counter::start(&cluster);
    strike(&cluster, Action::Pause, [absent]);
    strike(&cluster, Action::Isolate, [absent]);
    let mut drain = cluster.command(&format!("drain {drained}")).stdout(Stdio::null()).spawn().unwrap();
    let has_newcomer = |it: &ServiceStatus| it.backups.iter().any(|node| !members.contains(&machine(*node)));
    await_value(|| cluster.status("kv"), has_newcomer);
    counter.count(20);
    _ = drain.kill().and_then(|()| drain.wait());

    cluster.lab.fault(Action::Kill, &[Target::Etcd, primary.into(), drained.into()]).unwrap();
    strike(&cluster, Action::Heal, [absent]);
    strike(&cluster, Action::Resume, [absent]);
    counter.connection.get_ref().set_read_timeout(Some(PROMISED_STALL)).unwrap();
    counter.count(1);
}

#[test]
fn a_copy_that_the_service_went_on_without_is_not_exported() {
    let cluster = three_nodes();
    let (mut counter, [forked, old, lagging]) = Counter::start(&cluster);
    strike(&cluster, Action::Kill, [lagging]);
    cluster.lab.save_disk(old).unwrap();
    counter.count(300);
    strike(&cluster, Action::Kill, [forked, old]);
    have_gateways_forget(&cluster);
    cluster.lab.roll_back_disk(old).unwrap();
    cluster.lab.fault(Action::Restart, &[Target::Gateways, old.into(), lagging.into()]).unwrap();
    await_hold(&cluster, "back to compare logs");
    cluster.ok("recover kv --trust-disks");
    strike(&cluster, Action::Restart, [forked]);
    let is_known = |why: &String| why.contains("went on without");
    await_value(|| cluster.status("kv").reason.unwrap_or_default(), is_known);
    let said = cluster.ok("export kv kv.export");
    assert!(!said.contains(&format!("from {forked}")), "{said}");
}

/// After the export's first commit, no gateway is left to record a later one.
#[test]
fn an_export_that_has_no_witness_says_so() {
    let cluster = three_nodes();
    let (_counter, [.., dead]) = Counter::start(&cluster);
    strike(&cluster, Action::Kill, [dead]);
    await_value(|| cluster.lab.nodes().unwrap(), |nodes| nodes.iter().any(|it| it.state != NodeState::Up));
    let mut export = cluster.command("export kv kv.export --accept-loss");
    export.stdout(Stdio::null()).stderr(Stdio::piped());
    let export = strike_at(Point::InstantChosen, export, || {
        cluster.lab.fault(Action::Pause, &[Target::Gateways]).unwrap();
    });
    let said = String::from_utf8(export.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("changes that no client was told of"), "{said}");
}
