//! One node has a real file system, which comes late, is full, hangs, or has damaged its own records.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use control::health::State;
use control::status::ServiceStatus;
use hosting::folder::Folder;
use lab::dev::{Layout, Machine};

use crate::disks::{fill_disk, with_mounted_disks};
use crate::files::Log;
use crate::harness::{PROMISED_STALL, TestCluster, assert_went_well, await_value, machine};

const NODE: Machine = Machine::Node(3);
const BLOCK: u64 = 4096;

/// With faulty disks a reboot would lose files, and so make room.
fn three_nodes() -> TestCluster {
    TestCluster::with(Layout { nodes: 3, volatile_disks: false, ..Layout::default() })
}

fn run(program: &str, flags: &[&str], paths: &[&Path]) -> String {
    assert_went_well(Command::new(program).args(flags).args(paths).output().unwrap())
}

fn image_of(disk: &Path) -> PathBuf {
    disk.with_extension("ext4")
}

fn mount(disk: &Path) {
    run("mount", &["-o", "loop"], &[&image_of(disk), disk]);
}

fn make_and_mount(disk: &Path) {
    make_with_room_for(1, disk);
}

fn make_with_room_for(services: u64, disk: &Path) {
    File::create(image_of(disk)).unwrap().set_len(services * (200 << 20)).unwrap();
    run("mkfs.ext4", &["-q", "-m0", "-b4096", "-Ometadata_csum", "-Enodiscard"], &[&image_of(disk)]);
    mount(disk);
}

/// Gives `meanwhile` the node's folder during a power cut, after which the service must have all that it saved.
fn through_a_power_cut(meanwhile: impl Fn(&TestCluster, &Folder) + Sync, is_mended: bool) {
    with_mounted_disks(&three_nodes(), &[NODE], make_and_mount, |cluster| {
        let mut log = Log::start(cluster, "");
        log.each("append", 0..3);
        cluster.await_state("log", State::Protected);
        cluster.ok("dev fault kill nodes");
        meanwhile(cluster, &Folder(cluster.lab.disk(NODE)));
        cluster.ok("dev fault restart nodes");
        log.each("check", 0..3);
        if is_mended {
            assert_takes_new_base_files(cluster, &mut log);
        }
    });
}

fn assert_takes_new_base_files(cluster: &TestCluster, log: &mut Log) {
    cluster.await_state("log", State::Protected);
    // With another node gone, it must be able to take a new base file.
    cluster.ok("exec log -- sort /dev/null");
    let other = ["n1", "n2"].into_iter().find(|it| cluster.status("log").primary != it.parse().ok());
    cluster.ok(&format!("dev fault kill {}", other.unwrap()));
    log.each("append", 3..4);
}

#[derive(Clone, Copy)]
enum Part {
    Inode,
    Names,
}

fn flip_a_bit(Folder(disk): &Folder, path: &Path, part: Part) {
    let image = image_of(disk);
    await_value(|| Command::new("umount").arg(disk).status().unwrap(), |status| status.success());
    await_value(|| run("losetup", &["-j"], &[&image]), String::is_empty);
    flip_in_the_image(disk, path, part);
    mount(disk);
}

fn flip_in_the_image(disk: &Path, path: &Path, part: Part) {
    let image = image_of(disk);
    let inside = path.strip_prefix(disk).unwrap().display();
    let ask = |question: &str| run("debugfs", &["-R", &format!("{question} /{inside}")], &[&image]);
    let start = match part {
        Part::Names => ask("blocks").split(' ').next().unwrap().parse::<u64>().unwrap() * BLOCK,
        Part::Inode => {
            let answer = ask("imap");
            let (block, offset) =
                answer.split_once("at block ").unwrap().1.split_once(", offset 0x").unwrap();
            block.parse::<u64>().unwrap() * BLOCK + u64::from_str_radix(offset.trim(), 16).unwrap()
        }
    };
    let (file, mut byte) = (File::options().read(true).write(true).open(&image).unwrap(), [0]);
    file.read_exact_at(&mut byte, start + 9).unwrap();
    file.write_all_at(&[byte[0] ^ 1], start + 9).unwrap();
}

fn damaging(part: Part, path: fn(&Folder) -> PathBuf) {
    through_a_power_cut(|_, folder| flip_a_bit(folder, &path(folder), part), true);
}

fn store(folder: &Folder) -> PathBuf {
    folder.store(folder.services().unwrap()[0])
}

fn portion(folder: &Folder) -> PathBuf {
    first_in(&folder.blobs().join("portions"))
}

fn first_in(folder: &Path) -> PathBuf {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).min().unwrap()
}

#[test]
fn a_store_that_can_not_be_listed_is_copied_anew() {
    damaging(Part::Names, store);
}

#[test]
fn a_store_with_a_damaged_inode_is_copied_anew() {
    damaging(Part::Inode, |folder| first_in(&store(folder)));
}

#[test]
fn base_files_that_can_not_be_listed_are_fetched_anew() {
    damaging(Part::Names, portion);
}

#[test]
fn a_base_file_with_a_damaged_inode_is_fetched_anew() {
    damaging(Part::Inode, |folder| first_in(&portion(folder)));
}

#[test]
fn a_node_with_no_free_block_starts_after_a_power_cut() {
    let fill = |cluster: &TestCluster, Folder(disk): &Folder| {
        fill_disk(cluster, "n3".parse().unwrap());
        // Writing back frees blocks that were only reserved.
        run("sync", &["-f"], &[disk]);
        (0..).find(|number| fs::create_dir(disk.join(format!("filler-{number}"))).is_err());
    };
    through_a_power_cut(fill, false);
}

#[test]
fn a_node_whose_volume_is_mounted_late_does_not_go_on_saving_beneath_it() {
    with_mounted_disks(&three_nodes(), &[], make_and_mount, |cluster| {
        let mut log = Log::start(cluster, "");
        log.each("append", 0..3);
        make_and_mount(&cluster.lab.disk(NODE));
        await_value(|| cluster.lab.is_running(NODE), |is_running| !is_running);
        log.each("append", 3..6);
        cluster.ok("dev fault restart n3");
        cluster.await_state("log", State::Protected);
        assert!(store(&Folder(cluster.lab.disk(NODE))).exists());
        log.each("check", 0..6);
    });
}

#[test]
fn a_replicas_folder_is_made_anew_if_the_inode_of_its_store_or_assignment_is_damaged() {
    damaging(Part::Inode, store);
    damaging(Part::Inode, |folder| store(folder).with_file_name("assignment"));
}

#[test]
fn base_files_whose_folder_has_a_damaged_inode_are_fetched_anew() {
    damaging(Part::Inode, portion);
}

#[test]
fn new_base_files_are_taken_though_a_shared_folder_was_damaged() {
    damaging(Part::Names, |folder| folder.blobs().join("incoming"));
    damaging(Part::Names, |folder| folder.blobs().join("blobs"));
}

#[test]
fn a_running_replica_gets_new_base_files_after_the_folder_above_its_own_is_made_anew() {
    let with_room_for_two = |disk: &Path| make_with_room_for(2, disk);
    with_mounted_disks(&three_nodes(), &[NODE], with_room_for_two, |cluster| {
        let mut log = Log::start(cluster, "");
        log.each("append", 0..3);
        let (disk, loops) =
            (cluster.lab.disk(NODE), run("losetup", &["-j"], &[&image_of(&cluster.lab.disk(NODE))]));
        let frozen = Frozen::new(disk.clone());
        flip_in_the_image(&disk, &Folder(disk.clone()).blobs().join("portions"), Part::Names);
        run("dd", &[&format!("if={}", loops.split(':').next().unwrap()), "iflag=nocache", "count=0"], &[]);
        drop(frozen);
        cluster.ok("run other -- sleep 600");
        assert_takes_new_base_files(cluster, &mut log);
    });
}

/// A file system on which every write waits, until this is dropped.
struct Frozen(PathBuf);

impl Frozen {
    fn new(disk: PathBuf) -> Self {
        run("fsfreeze", &["--freeze"], &[&disk]);
        Self(disk)
    }
}

impl Drop for Frozen {
    fn drop(&mut self) {
        let _ = Command::new("fsfreeze").arg("--unfreeze").arg(&self.0).status();
    }
}

#[test]
fn the_drain_of_a_node_whose_disk_hangs_ends_once_its_services_have_left() {
    drain_a_node_whose_disk_hangs(false);
}

#[test]
fn the_drain_of_a_node_whose_disk_hangs_ends_though_it_has_an_idle_primary() {
    drain_a_node_whose_disk_hangs(true);
}

fn drain_a_node_whose_disk_hangs(is_primary: bool) {
    let cluster =
        TestCluster::with(Layout { nodes: 4, racks: 4, volatile_disks: false, ..Layout::default() });
    with_mounted_disks(&cluster, &[1, 2, 3, 4].map(Machine::Node), make_and_mount, |cluster| {
        let mut log = Log::start(cluster, "");
        log.each("append", 0..3);
        let status = cluster.await_state("log", State::Protected);
        let node = if is_primary { status.primary.unwrap() } else { status.backups[0] };
        let frozen = Frozen::new(cluster.lab.disk(machine(node)));
        let appended = if is_primary { 3 } else { 6 };
        log.each("append", 3..appended);
        let mut drain = cluster.command(&format!("drain {node}")).spawn().unwrap();
        // Sooner or later even an idle primary has something to save.
        let end = Instant::now() + Duration::from_secs(45);
        let has_left = |it: &ServiceStatus| {
            it.primary.is_some_and(|it| it != node) && it.backups.len() == 2 && !it.backups.contains(&node)
        };
        await_value(|| cluster.status("log"), has_left);
        assert!(Instant::now() < end, "the move waits for the disk");
        let mut ends_soon = || {
            let end = end.min(Instant::now() + PROMISED_STALL);
            await_value(|| drain.try_wait().unwrap(), |it| it.is_some() || Instant::now() > end)
        };
        let mut ended = ends_soon();
        // Its replica may have left before the hang is known.
        if !is_primary {
            known_bug::may_show("hung-disk", ended.map(drop).ok_or("the drain waited for the disk".into()));
        }
        if !is_primary || ended.is_none() {
            await_value(|| cluster.fleet().disk_hangs(node), |is_known| *is_known);
            ended = ends_soon();
        }
        assert!(!is_primary || Instant::now() < end, "the drain of a primary took too long");
        assert!(ended.expect("the drain waits for a disk that is known to hang").success());
        let backups = cluster.await_state("log", State::Protected).backups;
        assert!(backups.len() == 2 && !backups.contains(&node));
        drop(frozen);
        await_value(|| cluster.fleet(), |fleet| !fleet.disk_hangs(node) && fleet.replicas_on(node) == 0);
        log.each("check", 0..appended);
    });
}

#[test]
fn a_copy_into_a_service_does_not_wait_for_a_backup_whose_disk_hangs() {
    let cluster = TestCluster::with(Layout { nodes: 3, volatile_disks: false, ..Layout::default() });
    with_mounted_disks(&cluster, &[1, 2, 3].map(Machine::Node), make_and_mount, |cluster| {
        let _log = Log::start(cluster, "");
        let frozen =
            Frozen::new(cluster.lab.disk(machine(cluster.await_state("log", State::Protected).backups[0])));
        fs::write(cluster.scratch("note"), "news").unwrap();
        let mut copy = cluster.command("cp note log:/note").spawn().unwrap();
        let end = Instant::now() + PROMISED_STALL;
        let ended = await_value(|| copy.try_wait().unwrap(), |it| it.is_some() || Instant::now() > end);
        drop(frozen);
        assert!(await_value(|| copy.try_wait().unwrap(), Option::is_some).unwrap().success());
        assert!(ended.is_some(), "the copy waited for the disk");
    });
}
