//! The primary's machine fails while the backup that its successor needs is behind, far away, or hard to reach.

use std::fs;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use control::health::State;
use lab::dev::{DiskFault, Lag, Layout, Machine};
use lab::load::{Load, Plan};

use crate::excuses::{Excuse, Sign};
use crate::harness::{TestCluster, assert_unharmed, await_flow, await_value, light_load, reference_load};
use crate::sizes::{Size, at_both_sizes};

/// Three nodes, so that nothing can take a backup's place.
struct Scene {
    load: Load,
    primary: Machine,
    backups: [Machine; 2],
    cluster: TestCluster,
}

impl Scene {
    fn new(size: Size, heap: u64) -> Self {
        let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
        let target = cluster.run_dispatch("service", "", &format!("--heap {heap}"));
        let status = await_value(
            || cluster.status("service"),
            |now| now.state == State::Protected && now.memory > heap / 10 * 9,
        );
        let load = cluster.load(&[target], Plan { transfers: 0, ..size.load() });
        let machine = |node| Machine::of(node).unwrap();
        let backups = [status.backups[0], status.backups[1]].map(machine);
        Self { load, primary: machine(status.primary.unwrap()), backups, cluster }
    }

    fn strike(&self, fault: &str, machine: Machine) {
        self.cluster.ok(&format!("dev fault {fault} {machine}"));
    }

    /// Pauses the first backup for this many seconds of flow, and on a slow machine for as much longer as it takes
    /// for the log to leave it behind. What was on its way to it doesn't count.
    fn leave_behind(&self, size: Size, seconds: u64) {
        let ([late, other], limits) = (self.backups, replica::Limits::default());
        self.strike("pause", late);
        let before = self.cluster.bytes_received(other);
        self.cluster.await_state("service", State::Degraded);
        size.await_flow(&self.load, seconds);
        let enough = (limits.log + limits.window) / 8 * 9;
        await_value(|| self.cluster.bytes_received(other) - before, |fed| *fed > enough);
    }
}

/// Its disk is so slow that saving the whole image would take 5 s.
fn a_backup_that_must_copy_saves_only_what_it_missed(size: Size) {
    let scene = Scene::new(size, 400 << 20);
    let late = scene.backups[0];
    scene.leave_behind(size, 10);
    scene.cluster.lab.set_disk_fault(late, Some(DiskFault::Slow(50))).unwrap();
    scene.strike("kill", scene.primary);
    scene.strike("resume", late);
    size.await_flow(&scene.load, 2);
    assert_unharmed(scene.load);
    assert!(fs::read_to_string(scene.cluster.lab.log(late)).unwrap().contains("copied"));
}
at_both_sizes!(a_backup_that_must_copy_saves_only_what_it_missed);

fn a_primary_that_goes_deaf_while_a_backup_copies_from_it_is_replaced_in_time(size: Size) {
    let scene = Scene::new(size, 64 << 20);
    let (cluster, [late, other]) = (&scene.cluster, scene.backups);
    scene.leave_behind(size, 4);
    // The other backup refuses it a copy, so it turns to the primary, which leaves it waiting.
    for (machine, verdict) in [(other, "reject with tcp reset"), (scene.primary, "drop")] {
        let rule = format!("ip saddr {} tcp dport 7400 {verdict};", late.address());
        let chain = format!("add chain ip deaf in {{ type filter hook input priority 0; {rule} }}");
        nft(cluster, machine, &format!("add table ip deaf; {chain}"));
    }
    scene.strike("resume", late);
    let copying = format!("copying source={}", scene.primary);
    await_value(|| fs::read_to_string(cluster.lab.log(late)).unwrap().contains(&copying), |it| *it);
    nft(cluster, other, "delete table ip deaf");
    cluster.lab.drop_packets(&[late.into(), other.into()], &[scene.primary.into()], 100).unwrap();
    size.await_flow(&scene.load, 2);
    assert_unharmed(scene.load);
}
at_both_sizes!(a_primary_that_goes_deaf_while_a_backup_copies_from_it_is_replaced_in_time);

/// The other backup is too slow to be the copy's source, and every commit waits for it.
fn a_primary_that_goes_deaf_during_a_copy_beside_a_slow_disk_is_replaced_in_time(size: Size) {
    let scene = Scene::new(size, 64 << 20);
    let (cluster, [late, other]) = (&scene.cluster, scene.backups);
    scene.strike("pause", late);
    cluster.await_state("service", State::Degraded);
    cluster.ok("exec service -- dd if=/dev/urandom of=/tmp/large bs=1M count=40");
    cluster.lab.set_disk_fault(other, Some(DiskFault::Slow(120))).unwrap();
    size.await_flow(&scene.load, 2);
    scene.strike("resume", late);
    await_value(|| fs::read_to_string(cluster.lab.log(late)).unwrap().contains("copying source="), |it| *it);
    cluster.lab.drop_packets(&[late.into(), other.into()], &[scene.primary.into()], 100).unwrap();
    size.await_flow(&scene.load, 2);
    assert_unharmed(scene.load);
}
at_both_sizes!(a_primary_that_goes_deaf_during_a_copy_beside_a_slow_disk_is_replaced_in_time);

fn a_backup_whose_packets_turn_200_ms_late_stays_fit_for_a_failover(size: Size) {
    let scene = Scene::new(size, 16 << 20);
    let [slow, other] = scene.backups;
    let lag = Lag { delay_ms: 200, jitter_ms: 0, duplicate_percent: 0 };
    let _lagging = scene.cluster.lab.lag(slow, &[scene.primary, other], lag).unwrap();
    size.await_flow(&scene.load, 2);
    scene.cluster.await_state("service", State::Protected);
    scene.strike("kill", scene.primary);
    size.await_flow(&scene.load, 3);
    assert_unharmed(scene.load);
}
at_both_sizes!(a_backup_whose_packets_turn_200_ms_late_stays_fit_for_a_failover);

/// Nothing commits until that copy has ended.
fn die_as_a_copy_begins<T>(size: Size, delay_ms: u32, judge: fn(Load, Excuse) -> T) -> T {
    let scene = Scene::new(size, 200 << 20);
    let (cluster, [late, other]) = (&scene.cluster, scene.backups);
    scene.leave_behind(size, 4);
    let lag = Lag { delay_ms, jitter_ms: 0, duplicate_percent: 0 };
    let _lagging = cluster.lab.lag(late, &[scene.primary, other], lag).unwrap();
    scene.strike("resume", late);
    await_value(|| fs::read_to_string(cluster.lab.log(late)).unwrap().contains("copying source="), |it| *it);
    let began = Instant::now();
    scene.strike("kill", scene.primary);
    size.await_flow(&scene.load, 3);
    // The copy, the election and then a backlog.
    let (fault, sign) = (began..Instant::now(), Sign::BacklogFrom(began + Duration::from_secs(1)));
    let longest = Duration::from_secs(6);
    judge(scene.load, Excuse { fault, aftermath: longest, longest, sign })
}

fn a_primary_may_die_just_as_a_backup_200_ms_away_begins_to_copy(size: Size) {
    let judge = |load, excuse: Excuse| excuse.verdict_on(load);
    known_bug::may_show("far-backup-that-copies", die_as_a_copy_begins(size, 200, judge));
}
at_both_sizes!(a_primary_may_die_just_as_a_backup_200_ms_away_begins_to_copy);

fn a_primary_may_die_just_as_a_far_backup_begins_to_copy(size: Size) {
    die_as_a_copy_begins(size, 150, |load, _| assert_unharmed(load));
}
at_both_sizes!(a_primary_may_die_just_as_a_far_backup_begins_to_copy);

/// Heartbeats and new connections pass, as they do when an old connection has backed off after loss.
fn a_connection_between_the_backups_that_carries_nothing_delays_no_failover(size: Size) {
    let scene = Scene::new(size, 16 << 20);
    let [one, other] = scene.backups;
    deafen_connections(&scene.cluster, one, other);
    deafen_connections(&scene.cluster, other, one);
    scene.strike("kill", scene.primary);
    size.await_flow(&scene.load, 2);
    assert_unharmed(scene.load);
    let flows = [one, other].map(|machine| nft(&scene.cluster, machine, "list set ip deaf flows"));
    assert!(flows.iter().all(|flows| flows.contains("elements")), "nothing was dropped: {flows:?}");
}
at_both_sizes!(a_connection_between_the_backups_that_carries_nothing_delays_no_failover);

/// Has `machine` drop, for good, the first flow between links' ports that comes from `peer`: the one that they
/// have now, since the sender can't know of a fault before it has sent something.
fn deafen_connections(cluster: &TestCluster, machine: Machine, peer: Machine) {
    let (from, flow) =
        (format!("ip saddr {} udp dport 12000-16000", peer.address()), "udp sport . udp dport");
    let set = "add set ip deaf flows { type inet_service . inet_service; flags dynamic; size 1; }";
    let rules = format!("{from} add @flows {{ {flow} }}; {from} {flow} @flows drop;");
    let chain = format!("add chain ip deaf in {{ type filter hook input priority 0; {rules} }}");
    nft(cluster, machine, &format!("add table ip deaf; {set}; {chain}"));
}

pub fn nft(cluster: &TestCluster, machine: Machine, script: &str) -> String {
    let run = || Ok(Command::new("nft").arg(script).output()?);
    let output = cluster.lab.network(machine).unwrap().within(run).unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// With one backup gone, a failover is no way out.
#[test]
fn a_primary_whose_packets_overtake_each_other_goes_on_serving_transfers() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let target = cluster.run_dispatch("service", "", "");
    let load = cluster.load(&[target], Plan { rate: 1000, ..reference_load() });
    let status = cluster.await_state("service", State::Protected);
    let [primary, backup] =
        [status.primary.unwrap(), status.backups[0]].map(|node| Machine::of(node).unwrap());
    cluster.ok(&format!("dev fault kill {}", status.backups[1]));
    await_flow(&load, 1);
    let lag = Lag { delay_ms: 0, jitter_ms: 30, duplicate_percent: 30 };
    let _lagging = cluster.lab.lag(primary, &[backup], lag).unwrap();
    await_flow(&load, 2);
    assert_unharmed(load);
}

#[test]
fn a_whole_copy_whose_packets_overtake_each_other_goes_over_the_link() {
    let cluster = TestCluster::with(Layout { nodes: 4, racks: 4, ..Layout::default() });
    let target = cluster.run_dispatch("service", "", "--heap 48M");
    let load = cluster.load(&[target], Plan { rate: 100, ..crate::harness::light_load() });
    load.wait_for_answers(1).unwrap();
    let status = cluster.await_state("service", State::Protected);
    let members = status.members.into_iter().map(|node| Machine::of(node).unwrap());
    let members = Vec::from_iter(members);
    let newcomer = (1..=4).map(Machine::Node).find(|it| !members.contains(it)).unwrap();
    let lag = Lag { delay_ms: 0, jitter_ms: 10, duplicate_percent: 0 };
    let _lagging = Vec::from_iter(members.iter().map(|it| cluster.lab.lag(*it, &[newcomer], lag).unwrap()));
    cluster.ok(&format!("drain {}", status.backups[0]));
    let log = std::fs::read_to_string(cluster.lab.log(newcomer)).unwrap();
    assert!(log.contains("the copy goes over the link"));
    assert_unharmed(load);
}

/// The end that dials hears the other all along, so no heartbeat tells it that the way is open again.
#[test]
fn a_link_is_dialled_soon_after_a_long_one_way_partition() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let load = cluster.load(&[cluster.run_dispatch("service", "", "")], light_load());
    cluster.await_state("service", State::Protected);
    cluster.ok("dev fault kill n3");
    cluster.await_state("service", State::Degraded);
    let [from, to] = [1, 2].map(|number| [Machine::Node(number).into()]);
    load.outage_begins();
    cluster.lab.drop_packets(&from, &to, 100).unwrap();
    thread::sleep(Duration::from_millis(5400));
    cluster.lab.stop_dropping_packets(&from, &to).unwrap();
    load.outage_ends();
    assert_unharmed(load);
}
