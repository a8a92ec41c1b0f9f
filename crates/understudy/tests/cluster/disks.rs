//! One replica's disk is damaged, full, failing or slow: the service goes on, and the replica is repaired.

use std::fs::{self, OpenOptions};
use std::io::{self, BufRead, BufReader, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Instant;

use control::fleet::NodeState;
use control::health::State;
use control::status::ServiceStatus;
use lab::dev::{Action, DiskFault, Machine, Target};
use lab::load::{Load, Plan};
use rand::Rng;
use rustix::mount::{MountFlags, MountPropagationFlags, mount, mount_change};
use rustix::process::{Signal, kill_process};
use rustix::thread::{UnshareFlags, unshare_unsafe};
use wire::NodeId;

use crate::files::Log;
use crate::harness::{
    PROMISED_STALL, TestCluster, assert_unharmed, await_value, light_load, machine, seeded_random,
};
use crate::old_disks::have_gateways_forget;
use crate::power::{busy_load, three_nodes};

#[derive(Clone, Copy, Debug)]
enum Damage {
    FlippedLog,
    FlippedCheckpoint,
    FlippedBaseFiles,
    FlippedAssignment,
    TruncatedLog,
    TruncatedCheckpoint,
    RolledBack,
    UnreadableLog,
}

const DAMAGES: [Damage; 7] = [
    Damage::FlippedLog,
    Damage::FlippedCheckpoint,
    Damage::FlippedBaseFiles,
    Damage::FlippedAssignment,
    Damage::TruncatedLog,
    Damage::TruncatedCheckpoint,
    Damage::RolledBack,
];

/// A cluster whose one service, `jobs`, is under load.
struct Scene {
    load: Load,
    cluster: TestCluster,
}

impl Scene {
    fn new(durability: &str, plan: Plan) -> Self {
        Self::with_heap("16M", durability, plan)
    }

    fn with_heap(heap: &str, durability: &str, plan: Plan) -> Self {
        let cluster = three_nodes();
        let options = format!("--durability {durability}");
        let jobs = cluster.run_dispatch("jobs", &options, &format!("--heap {heap} --journal /tmp/journal"));
        Self { load: cluster.load(&[jobs], Plan { rate: 1000, saves: 0.02, ..plan }), cluster }
    }

    /// The primary's machine, then the backups', once all three are current.
    fn await_protected(&self) -> [Machine; 3] {
        self.load.wait_for_answers(200).unwrap();
        let status = self.cluster.await_state("jobs", State::Protected);
        [status.primary.unwrap(), status.backups[0], status.backups[1]].map(machine)
    }

    /// Waits until a node that has restarted has a current copy again.
    fn await_return(&self, node: Machine, restart: impl FnOnce()) {
        let returns = || self.log(node).matches("has its vote").count();
        let before = returns();
        restart();
        await_value(returns, |count| *count > before);
        self.await_protected();
    }

    fn log(&self, node: Machine) -> String {
        fs::read_to_string(self.cluster.lab.log(node)).unwrap()
    }

    fn replica_folder(&self, node: Machine) -> PathBuf {
        files(&self.cluster.lab.disk(node).join("replicas"), "").remove(0)
    }

    /// Cuts the power of `outage`, which includes the victim, and damages the victim's disk meanwhile.
    fn damage(&self, victim: Machine, damage: Damage, outage: Target) {
        println!("{damage:?} on {victim}");
        let (lab, replica) = (&self.cluster.lab, self.replica_folder(victim));
        let (store, checkpoint) = (replica.join("store"), replica.join("store/checkpoint"));
        match damage {
            Damage::FlippedCheckpoint | Damage::TruncatedCheckpoint => {
                await_value(|| checkpoint.exists(), |exists| *exists);
            }
            Damage::RolledBack => lab.save_disk(victim).unwrap(),
            _ => {}
        }
        self.load.wait_for_answers(500).unwrap();
        if outage == Target::Nodes {
            self.load.outage_begins();
        }
        lab.fault(Action::Kill, &[outage]).unwrap();
        let (segments, random) = (files(&store, "segment-"), &mut seeded_random());
        match damage {
            Damage::FlippedLog => segments.iter().for_each(|file| flip_bits(file, random)),
            Damage::FlippedCheckpoint => flip_bits(&checkpoint, random),
            Damage::FlippedBaseFiles => {
                files(&lab.disk(victim).join("blobs/blobs"), "")
                    .iter()
                    .for_each(|file| flip_bits(file, random));
            }
            Damage::FlippedAssignment => flip_bits(&replica.join("assignment"), random),
            Damage::TruncatedLog => segments.iter().for_each(|file| truncate(file)),
            Damage::TruncatedCheckpoint => truncate(&checkpoint),
            Damage::RolledBack => lab.roll_back_disk(victim).unwrap(),
            Damage::UnreadableLog => {
                let found = segments.iter().map(|file| fs::metadata(file).unwrap());
                let inode = found.max_by_key(fs::Metadata::len).unwrap().ino();
                fs::write(lab.disk_fault_file(victim), format!("unreadable {inode} 10")).unwrap();
            }
        }
        self.await_return(victim, || {
            lab.fault(Action::Restart, &[outage]).unwrap();
            self.load.outage_ends();
        });
        await_value(|| replica.join("store.damaged").exists(), |kept| !kept);
    }

    /// The repaired copy is worth having: the service goes on from its disk and one other.
    fn rely_on(self, repaired: Machine) {
        let other = self.await_protected().into_iter().find(|node| *node != repaired).unwrap();
        self.cluster.lab.fault(Action::Kill, &[other.into()]).unwrap();
        assert_unharmed(self.load);
    }
}

pub fn files(folder: &Path, prefix: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(Result::unwrap);
    entries
        .filter(|entry| entry.file_name().to_string_lossy().starts_with(prefix))
        .map(|it| it.path())
        .collect()
}

/// One in each stretch of 64 KiB, so that some are sure to land on what is in use.
pub fn flip_bits(path: &Path, random: &mut impl Rng) {
    let (bytes, file) = (fs::read(path).unwrap(), OpenOptions::new().write(true).open(path).unwrap());
    for start in (0..bytes.len()).step_by(64 << 10) {
        let at = random.random_range(start..bytes.len().min(start + (64 << 10)));
        file.write_all_at(&[bytes[at] ^ 1 << random.random_range(0..8)], at as u64).unwrap();
    }
}

/// The number, segment and place of each copy of a batch. It starts a block, with a header that ends in its own checksum.
fn batches_in(store: &Path) -> Vec<(u64, PathBuf, Range<u64>)> {
    let field = |bytes: &[u8], at: usize| u64::from_le_bytes(bytes[at..at + 8].try_into().unwrap());
    let (salt, mut batches) = (field(&fs::read(store.join("format")).unwrap(), 2), Vec::new());
    for segment in files(store, "segment-") {
        for (offset, block) in (0..).step_by(4096).zip(fs::read(&segment).unwrap().chunks_exact(4096)) {
            if xxhash_rust::xxh3::xxh3_64_with_seed(&block[..24], salt) == field(block, 24) {
                let end = offset + (32 + field(block, 8)).next_multiple_of(4096);
                batches.push((field(block, 0), segment.clone(), offset..end));
            }
        }
    }
    batches
}

/// Its other copy would mend it, and so would the block of parity that lies just before or after it.
pub fn damage_last_batch_but_one(store: &Path) {
    let batches = batches_in(store);
    let victim = batches.iter().map(|(number, ..)| *number).max().unwrap() - 1;
    for (_, segment, place) in batches.iter().filter(|(number, ..)| *number == victim) {
        let file = OpenOptions::new().write(true).open(segment).unwrap();
        let is_a_neighbours = |block: &u64| {
            let mut neighbours =
                batches.iter().filter(|(number, ..)| (1..=2).contains(&number.abs_diff(victim)));
            neighbours.any(|(_, other, place)| other == segment && place.contains(block))
        };
        let before = place.start.saturating_sub(4096)..place.start;
        let after = place.end..file.metadata().unwrap().len().min(place.end + 4096);
        // Of the batch itself only the header, since the body may be empty.
        for block in before.chain(after).step_by(4096).filter(|it| !is_a_neighbours(it)).chain([place.start])
        {
            file.write_all_at(b"damage", block + 16).unwrap();
        }
    }
}

fn truncate(path: &Path) {
    let file = OpenOptions::new().write(true).open(path).unwrap();
    file.set_len(file.metadata().unwrap().len() / 3).unwrap();
}

fn survive_every_damage(durability: &str) {
    let scene = Scene::new(durability, light_load());
    let mut victim = Machine::Clients;
    for (turn, damage) in DAMAGES.into_iter().enumerate() {
        victim = scene.await_protected()[turn % 3];
        scene.damage(victim, damage, victim.into());
    }
    let logs = [1, 2, 3].map(|number| scene.log(Machine::Node(number))).concat();
    let noticed = ["moved the replica's data to", "starting without"].map(|text| logs.matches(text).count());
    assert!(noticed[0] + noticed[1].min(1) >= 4, "damage went unnoticed");
    scene.rely_on(victim);
}

/// The primary has the best log as a rule, and is then the one that the others wait for.
#[test]
fn a_large_checkpoint_that_is_found_damaged_after_its_replica_has_joined_is_repaired() {
    let scene = Scene::with_heap("100M", "disk", light_load());
    let nodes = scene.await_protected();
    for store in nodes.map(|node| scene.replica_folder(node).join("store")) {
        let chain = || files(&store, "increment-").into_iter().chain([store.join("checkpoint")]);
        let size = || chain().filter_map(|it| fs::metadata(it).ok()).map(|it| it.len()).sum::<u64>();
        await_value(size, |bytes| *bytes > 80 << 20);
    }
    scene.damage(nodes[0], Damage::FlippedCheckpoint, Target::Nodes);
    assert!(nodes.iter().all(|node| scene.log(*node).contains("read its log")));
    assert!(scene.log(nodes[0]).contains("can't load the image"));
    scene.rely_on(nodes[0]);
}

#[test]
fn in_disk_mode_a_replica_with_damaged_files_is_repaired() {
    survive_every_damage("disk");
}

#[test]
fn in_memory_mode_a_replica_with_damaged_files_is_repaired() {
    survive_every_damage("memory");
}

/// Here the damaged disk is one of the three that the service must go on from.
#[test]
fn one_disk_may_be_damaged_in_a_power_cut_of_all() {
    let scene = Scene::new("disk", busy_load());
    for (turn, damage) in DAMAGES.into_iter().enumerate() {
        scene.damage(scene.await_protected()[turn % 3], damage, Target::Nodes);
    }
    assert_unharmed(scene.load);
}

/// Overwrites the first three blocks of the last write, and says so, if one copy has that many.
fn damage_a_run_of_the_last_write(store: &Path) -> bool {
    let last = batches_in(store).into_iter().max_by_key(|(number, _, place)| (*number, !place.start));
    let Some((_, segment, place)) = last.filter(|(.., place)| place.end - place.start >= 3 * 4096) else {
        return false;
    };
    OpenOptions::new()
        .write(true)
        .open(segment)
        .unwrap()
        .write_all_at(&[0x5a; 3 * 4096], place.start)
        .unwrap();
    true
}

/// Nothing else remembers that write, and nothing on the disks says that it was ever whole.
#[test]
fn a_run_of_damage_in_each_disks_last_write_loses_nothing_though_the_gateways_lose_power_too() {
    // It makes a large epoch. If that is lost, the request may run again, but not at the same time.
    const STAMP: &str = "EVAL \"local t = {} for i = 1, 20000 do t[i] = string.char(math.random(0, 255)) end \
        redis.call('APPEND', 'noise', table.concat(t)) \
        return redis.call('INCRBY', 'stamp', redis.call('TIME')[2])\" 0\r\n";
    let cluster = three_nodes();
    cluster.run_redis("kv", "--durability disk");
    let ask = |request: &str| {
        let (mut connection, mut answer) = (BufReader::new(cluster.connect("kv", 6379)), String::new());
        connection.get_mut().write_all(request.as_bytes()).unwrap();
        connection.read_line(&mut answer).unwrap();
        (answer, connection)
    };
    let round = || {
        let nodes = cluster.await_state("kv", State::Protected).members;
        let replicas = Vec::from_iter(nodes.iter().map(|node| cluster.supervisor("kv", *node)));
        let (stamp, _still_open) = ask(STAMP);
        replicas.into_iter().for_each(|it| kill_process(it, Signal::STOP).unwrap());
        cluster.lab.fault(Action::Kill, &[Target::Nodes]).unwrap();
        have_gateways_forget(&cluster);
        let store =
            |node| files(&cluster.lab.disk(machine(node)).join("replicas"), "").remove(0).join("store");
        let damaged = nodes.into_iter().filter(|node| damage_a_run_of_the_last_write(&store(*node))).count();
        cluster.lab.fault(Action::Restart, &[Target::Nodes, Target::Gateways]).unwrap();
        assert_eq!(ask("INCRBY stamp 0\r\n").0, stamp);
        damaged
    };
    // A small write may slip in before the power fails.
    await_value(round, |damaged| *damaged >= 2);
}

#[test]
fn one_disk_may_have_an_unreadable_sector_after_a_power_cut_of_all() {
    let scene = Scene::new("disk", busy_load());
    let victim = scene.await_protected()[0];
    scene.damage(victim, Damage::UnreadableLog, Target::Nodes);
    assert!(scene.log(victim).contains("part of it can't be read"));
    assert_unharmed(scene.load);
}

/// The first node would lead the rally, and the last only has to pledge.
#[test]
fn one_disk_may_be_full_after_a_power_cut_of_all() {
    cut_power_beside([(1, "full"), (3, "full")]);
}

#[test]
fn one_disk_may_fail_its_syncs_after_a_power_cut_of_all() {
    cut_power_beside([(1, "failing"), (3, "failing")]);
}

/// It may be the only one that has what an operator saw, if the others are old.
#[test]
fn a_disk_that_gives_no_reads_after_a_power_cut_does_not_pass_for_an_empty_one() {
    let cluster = three_nodes();
    let mut log = Log::start(&cluster, "--durability disk");
    log.each("append_plain", 0..1);
    cluster.await_state("log", State::Protected);
    let down = Machine::Node(3);
    cluster.lab.fault(Action::Kill, &[Target::Nodes]).unwrap();
    fs::write(cluster.lab.disk_fault_file(down), "down").unwrap();
    cluster.lab.fault(Action::Restart, &[Target::Nodes]).unwrap();
    let tries =
        || fs::read_to_string(cluster.lab.log(down)).unwrap().matches("restarting the replica").count();
    crate::harness::await_value(tries, |tries| *tries >= 8);
    assert_eq!(cluster.status("log").state, State::Holding);
    cluster.ok("recover log --trust-disks");
    log.each("check_plain", 0..1);
}

fn cut_power_beside(faults: [(u16, &str); 2]) {
    let cluster = three_nodes();
    let mut log = Log::start(&cluster, "--durability disk");
    for (megabyte, (node, fault)) in (0..).zip(faults) {
        let victim = Machine::Node(node);
        log.each("append_plain", megabyte..megabyte + 1);
        cluster.await_state("log", State::Protected);
        cluster.lab.fault(Action::Kill, &[Target::Nodes]).unwrap();
        fs::write(cluster.lab.disk_fault_file(victim), fault).unwrap();
        cluster.lab.fault(Action::Restart, &[Target::Nodes]).unwrap();
        log.each("check_plain", 0..megabyte + 1);
        cluster.await_state("log", State::Degraded);
        cluster.lab.set_disk_fault(victim, None).unwrap();
    }
    cluster.await_state("log", State::Protected);
}

fn survive_broken_disks(durability: &str) {
    let scene = Scene::new(durability, light_load());
    let mut victim = Machine::Clients;
    for (fault, complaint) in [(DiskFault::Full, "the disk is full"), (DiskFault::Failing, "the disk failed")]
    {
        for seat in [0, 1] {
            victim = scene.await_protected()[seat];
            let complaints = || scene.log(victim).matches(complaint).count();
            let before = complaints();
            scene.cluster.lab.set_disk_fault(victim, Some(fault)).unwrap();
            await_value(complaints, |count| *count > before);
            let says_why = |reason: &String| reason.contains(complaint);
            await_value(
                || scene.cluster.status("jobs"),
                |status| status.state == State::Degraded && status.reason.as_ref().is_some_and(says_why),
            );
            scene.load.wait_for_answers(500).unwrap();
            scene.await_return(victim, || scene.cluster.lab.set_disk_fault(victim, None).unwrap());
        }
    }
    scene.rely_on(victim);
}

#[test]
fn in_disk_mode_a_full_or_failing_disk_takes_its_replica_out_until_it_is_mended() {
    survive_broken_disks("disk");
}

#[test]
fn in_memory_mode_a_full_or_failing_disk_takes_its_replica_out_until_it_is_mended() {
    survive_broken_disks("memory");
}

/// Every disk is one that the service needs, and in `memory` mode so is every process.
#[test]
fn a_service_keeps_its_memory_and_connections_while_most_or_all_of_its_disks_are_broken() {
    for durability in ["memory", "disk"] {
        let scene = Scene::new(durability, busy_load());
        let term = scene.cluster.status("jobs").term;
        for (fault, count) in [(DiskFault::Full, 2), (DiskFault::Failing, 3)] {
            let victims = &scene.await_protected()[..count];
            let set =
                |fault| victims.iter().for_each(|it| scene.cluster.lab.set_disk_fault(*it, fault).unwrap());
            scene.load.outage_begins();
            set(Some(fault));
            let complaints = |status: &ServiceStatus| {
                status.reason.as_ref().map_or(0, |reason| reason.matches(", the disk ").count())
            };
            await_value(
                || scene.cluster.status("jobs"),
                |it| it.state == State::Holding && complaints(it) == count,
            );
            set(None);
            scene.load.outage_ends();
            scene.load.wait_for_answers(50).unwrap();
        }
        scene.await_protected();
        assert_eq!(scene.cluster.status("jobs").term, term);
        if durability == "disk" {
            // What was written again is really there.
            scene.load.outage_begins();
            scene.cluster.lab.fault(Action::Restart, &[Target::Nodes]).unwrap();
            scene.load.outage_ends();
        }
        assert_unharmed(scene.load);
    }
}

#[test]
fn recover_goes_on_from_files_that_were_set_aside_if_nothing_else_is_left() {
    let cluster = three_nodes();
    let target = cluster.run_redis("kv", "--durability disk");
    let redis = |command| cluster.ok(&format!("dev exec -- redis-cli -h {} {command}", target.address.ip()));
    drop(cluster.connect("kv", 6379));
    redis("set kept yes");
    let store = |node| files(&cluster.lab.disk(node).join("replicas"), "").remove(0).join("store");
    let before = cluster.await_state("kv", State::Protected);
    let (primary, backups) = (machine(before.primary.unwrap()), before.backups.iter().map(|it| machine(*it)));
    (0..20).for_each(|_| drop(redis("incr later")));

    // Both backups' logs are damaged shortly before their ends, and the primary's disk is lost.
    cluster.lab.fault(Action::Kill, &[Target::Nodes]).unwrap();
    backups.clone().for_each(|node| damage_last_batch_but_one(&store(node)));
    cluster.ok(&format!("dev fault wipe {primary}"));
    backups.for_each(|node| cluster.lab.fault(Action::Restart, &[node.into()]).unwrap());

    let shown = || String::from_utf8(cluster.command("recover kv").output().unwrap().stdout).unwrap();
    await_value(shown, |table| table.matches("set aside").count() == 2 && table.contains("nothing usable"));
    assert_eq!(cluster.status("kv").state, State::Holding);
    await_value(|| cluster.ok("status"), |table| table.contains("see `understudy recover`"));
    cluster.ok("recover kv --accept-loss");
    cluster.await_state("kv", State::Protected);
    assert_eq!(redis("get kept"), "yes\n");
}

#[test]
fn recover_goes_on_from_the_newest_files_though_only_an_older_copy_has_their_base_files() {
    let cluster = three_nodes();
    let target = cluster.run_redis("kv", "--durability disk");
    let redis = |command| cluster.ok(&format!("dev exec -- redis-cli -h {} {command}", target.address.ip()));
    drop(cluster.connect("kv", 6379));
    let before = cluster.await_state("kv", State::Protected);
    let [primary, newer, older] =
        [before.primary.unwrap(), before.backups[0], before.backups[1]].map(machine);
    // This answer shows that the older copy's disk has all that Redis has opened.
    cluster.lab.fault(Action::Pause, &[newer.into()]).unwrap();
    redis("ping");
    cluster.lab.fault(Action::Resume, &[newer.into()]).unwrap();
    cluster.lab.fault(Action::Kill, &[older.into()]).unwrap();
    redis("set kept yes");
    redis("-r 20 incr later");

    cluster.lab.fault(Action::Kill, &[primary.into(), newer.into()]).unwrap();
    let disk = cluster.lab.disk(newer);
    damage_last_batch_but_one(&files(&disk.join("replicas"), "").remove(0).join("store"));
    files(&disk.join("blobs/blobs"), "").iter().for_each(|file| flip_bits(file, &mut seeded_random()));
    cluster.lab.fault(Action::Restart, &[newer.into(), older.into()]).unwrap();

    let shown = || String::from_utf8(cluster.command("recover kv").output().unwrap().stdout).unwrap();
    await_value(shown, |table| table.contains("set aside") && table.matches("epoch").count() == 2);
    cluster.ok("recover kv --accept-loss");
    assert_eq!(redis("get kept"), "yes\n");
}

/// Each sync takes longer than the load allows for a stall, so no answer can have waited for one.
#[test]
fn no_answer_waits_for_one_slow_disk_even_the_primarys() {
    let slow = DiskFault::Slow((PROMISED_STALL.as_millis() + 500) as u32);
    for durability in ["disk", "memory"] {
        let scene = Scene::new(durability, light_load());
        for seat in [0, 1] {
            let victim = scene.await_protected()[seat];
            scene.cluster.lab.set_disk_fault(victim, Some(slow)).unwrap();
            scene.load.wait_for_answers(5000).unwrap();
            scene.cluster.lab.set_disk_fault(victim, None).unwrap();
            // The last slow sync must be over before another disk gets slow.
            scene.load.wait_for_answers(4000).unwrap();
        }
        assert_unharmed(scene.load);
    }
}

#[test]
fn a_primary_whose_disk_hangs_hands_over_and_counts_as_no_copy() {
    let scene = Scene::new("disk", light_load());
    let primary = scene.await_protected()[0];
    scene.cluster.lab.set_disk_fault(primary, Some(DiskFault::Slow(600_000))).unwrap();
    let is_left_out = |status: &ServiceStatus| {
        status.primary.is_some()
            && status.primary.iter().chain(&status.backups).all(|it| machine(*it) != primary)
    };
    await_value(|| scene.cluster.status("jobs"), is_left_out);
    assert_unharmed(scene.load);
}

#[test]
fn base_files_go_when_the_last_service_that_used_them_has_gone() {
    let scene = Scene::new("disk", light_load());
    let (cluster, contents) = (&scene.cluster, "only this service has it");
    let copies = || {
        let blobs =
            (1..=3).flat_map(|it| files(&cluster.lab.disk(Machine::Node(it)).join("blobs/blobs"), ""));
        let has_its_size = |blob: &PathBuf| blob.metadata().is_ok_and(|it| it.len() == contents.len() as u64);
        blobs.filter(has_its_size).count()
    };
    fs::write(cluster.scratch("input"), contents).unwrap();
    cluster.ok("run brief --copy input:/input -- sleep 600");
    assert_eq!(copies(), 3);
    cluster.ok("rm brief");
    await_value(copies, |count| *count == 0);

    let primary = scene.await_protected()[0];
    scene.await_return(primary, || cluster.lab.fault(Action::Restart, &[primary.into()]).unwrap());
    assert!(!scene.log(primary).contains("damaged or missing"));
    assert_unharmed(scene.load);
}

/// The lab's full disk refuses only the store's writes. A real one refuses the daemon's too.
#[test]
fn a_primary_whose_daemon_cannot_save_its_assignment_can_be_stopped_started_and_drained() {
    let cluster = TestCluster::with(lab::dev::Layout { nodes: 4, racks: 4, ..Default::default() });
    cluster.run_redis("kv", "");
    let primary = cluster.await_state("kv", State::Protected).primary.unwrap();
    let assignment =
        files(&cluster.lab.disk(machine(primary)).join("replicas"), "").remove(0).join("assignment");
    let jam = || fs::remove_file(&assignment).and_then(|()| fs::create_dir(&assignment)).unwrap();
    let ends = |command: &str| {
        let mut child = cluster.command(command).spawn().unwrap();
        assert!(await_value(|| child.try_wait().unwrap(), Option::is_some).unwrap().success(), "{command}");
    };
    jam();
    ends("stop kv");
    ends("start kv");
    fs::remove_dir(&assignment).unwrap();
    await_value(|| assignment.is_file(), |is_saved| *is_saved);

    jam();
    ends(&format!("drain {primary}"));
    assert_ne!(cluster.await_state("kv", State::Protected).primary, Some(primary));
}

fn with_small_disks(test: fn(&TestCluster)) {
    on_small_disks(TestCluster::with(lab::dev::Layout { nodes: 4, racks: 4, ..Default::default() }), test);
}

/// For a cluster of four nodes.
pub fn on_small_disks(cluster: TestCluster, test: fn(&TestCluster)) {
    let mount_one = |disk: &Path| mount("none", disk, "tmpfs", MountFlags::empty(), c"size=100M").unwrap();
    with_mounted_disks(&cluster, &[1, 2, 3, 4].map(Machine::Node), mount_one, test);
}

pub fn with_mounted_disks(
    cluster: &TestCluster,
    nodes: &[Machine],
    mount_one: impl Fn(&Path) + Sync,
    test: impl Fn(&TestCluster) + Sync,
) {
    let on_own_disks = || {
        // SAFETY: only `FILES` can invalidate descriptors that other threads hold, and it is not set.
        unsafe { unshare_unsafe(UnshareFlags::NEWNS) }.unwrap();
        mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC).unwrap();
        cluster.lab.fault(Action::Kill, &[Target::Nodes]).unwrap();
        nodes.iter().for_each(|node| mount_one(&cluster.lab.disk(*node)));
        cluster.lab.fault(Action::Restart, &[Target::Nodes]).unwrap();
        await_value(|| cluster.lab.nodes().unwrap(), |all| all.iter().all(|it| it.state == NodeState::Up));

        test(cluster);
    };
    // The nodes inherit that thread's mounts, and nothing else sees them.
    std::thread::scope(|scope| scope.spawn(on_own_disks).join().unwrap());
}

pub fn fill_disk(cluster: &TestCluster, node: NodeId) {
    let path = cluster.lab.disk(machine(node)).join("filler");
    let mut filler = OpenOptions::new().create(true).append(true).open(path).unwrap();
    assert_eq!(io::copy(&mut io::repeat(0), &mut filler).unwrap_err().kind(), io::ErrorKind::StorageFull);
}

#[test]
fn a_primary_whose_file_system_is_full_makes_way_for_a_new_base_file_and_can_be_drained() {
    with_small_disks(|cluster| {
        let mut log = Log::start(cluster, "");
        log.each("append", 0..1);
        let full = cluster.await_state("log", State::Protected).primary.unwrap();
        fill_disk(cluster, full);
        let first_byte = fs::read("/usr/bin/sort").unwrap()[0];
        assert_eq!(log.ask("read_byte /usr/bin/sort 0"), first_byte.to_string());
        await_value(|| cluster.status("log").primary, |primary| primary.is_some_and(|it| it != full));

        fill_disk(cluster, full);
        let mut drain = cluster.command(&format!("drain {full}")).spawn().unwrap();
        assert!(await_value(|| drain.try_wait().unwrap(), Option::is_some).unwrap().success());
        assert!(!cluster.await_state("log", State::Protected).members.contains(&full));
        log.each("check", 0..1);
    });
}

#[test]
fn a_node_whose_file_system_is_full_gets_no_new_service_until_it_has_room() {
    with_small_disks(|cluster| {
        let full = "n1".parse().unwrap();
        fill_disk(cluster, full);
        await_value(|| cluster.fleet().nodes[&full].disk_is_full, |is_full| *is_full);
        cluster.ok("run first -- sleep 600");
        assert!(!cluster.status("first").members.contains(&full));
        cluster.ok("rm first");

        fs::remove_file(cluster.lab.disk(machine(full)).join("filler")).unwrap();
        await_value(|| cluster.fleet().nodes[&full].disk_is_full, |is_full| !is_full);
        cluster.ok("run second -- sleep 600");
        assert!(cluster.status("second").members.contains(&full));
    });
}

#[test]
fn a_file_can_be_copied_in_while_the_primarys_file_system_is_full() {
    with_small_disks(|cluster| {
        let mut log = Log::start(cluster, "");
        log.each("append", 0..1);
        fill_disk(cluster, cluster.await_state("log", State::Protected).primary.unwrap());
        let (mut copy, began) =
            (cluster.command("cp /usr/bin/sort log:/sort").spawn().unwrap(), Instant::now());
        let is_over = |ended: &Option<_>| ended.is_some() || began.elapsed() > 3 * PROMISED_STALL;
        let ended = await_value(|| copy.try_wait().unwrap(), is_over);
        copy.kill().unwrap();
        copy.wait().unwrap();
        log.each("check", 0..1);
        assert!(ended.is_some_and(|status| status.success()), "{ended:?}");
        cluster.ok("exec log -- cmp /sort /usr/bin/sort");
    });
}
