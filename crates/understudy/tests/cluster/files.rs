//! Files that are larger than the service's memory, through faults of machines and of their disks.
//!
//! `UNDERSTUDY_TEST_MEGABYTES=5120` gives the first two their full size, which takes 25 GB of disk.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::process::Stdio;
use std::time::{Duration, Instant};

use control::health::State;
use lab::dev::{DiskFault, Layout};
use sabotage::Bug;

use crate::harness::{PROMISED_STALL, TestCluster, await_value, machine};

const LARGEST_REPLICA: u64 = 512 << 20;

fn megabytes() -> u64 {
    std::env::var("UNDERSTUDY_TEST_MEGABYTES").map_or(300, |size| size.parse().unwrap())
}

/// A connection to `log_server.py`.
pub struct Log {
    server: BufReader<TcpStream>,
    longest_wait: Duration,
}

impl Log {
    pub fn start(cluster: &TestCluster, options: &str) -> Self {
        let program = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/programs/log_server.py");
        cluster
            .ok(&format!("run log {options} --copy {program}:/server.py -- /usr/bin/python3 -BS /server.py"));
        Self { server: BufReader::new(cluster.connect("log", 7000)), longest_wait: Duration::ZERO }
    }

    pub fn ask(&mut self, command: &str) -> String {
        let (began, mut answer) = (Instant::now(), String::new());
        self.server.get_mut().write_all(format!("{command}\n").as_bytes()).unwrap();
        self.server.read_line(&mut answer).unwrap();
        self.longest_wait = self.longest_wait.max(began.elapsed());
        answer.trim_end().to_owned()
    }

    #[track_caller]
    pub fn each(&mut self, command: &str, megabytes: Range<u64>) {
        let began = Instant::now();
        megabytes
            .clone()
            .for_each(|number| assert_eq!(self.ask(&format!("{command} {number}")), "True", "{number}"));
        println!(
            "{command} {megabytes:?}: {:.1?}, longest wait so far {:.1?}",
            began.elapsed(),
            self.longest_wait
        );
    }
}

/// No replica has ever had more resident.
#[track_caller]
fn assert_small(cluster: &TestCluster) {
    let status = cluster.status("log");
    for node in status.primary.into_iter().chain(status.backups) {
        let about =
            fs::read_to_string(format!("/proc/{}/status", cluster.supervisor("log", node).as_raw_pid()));
        let about = about.unwrap();
        let peak = about.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap();
        let peak = peak.parse::<u64>().unwrap() << 10;
        println!("{node} has held at most {} MB", peak >> 20);
        assert!(peak < LARGEST_REPLICA);
    }
}

#[test]
fn a_log_that_is_larger_than_memory_survives_a_crash_and_a_drain() {
    let (cluster, size) =
        (TestCluster::with(Layout { nodes: 5, racks: 5, ..Layout::default() }), megabytes());
    let mut log = Log::start(&cluster, "--memory 256M");
    log.each("append", 0..size / 3);
    assert_small(&cluster);
    let crashed = cluster.status("log").primary.unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.ok(&format!("dev fault kill {crashed}")));
        log.each("append", size / 3..size / 3 * 2);
    });
    let status = await_value(
        || cluster.status("log"),
        |it| it.state == State::Protected && it.primary != Some(crashed),
    );
    assert_small(&cluster);
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.ok(&format!("drain {}", status.primary.unwrap())));
        log.each("append", size / 3 * 2..size);
    });
    log.each("check", 0..size);
    assert!(log.longest_wait < PROMISED_STALL);
    assert_small(&cluster);
    let status = await_value(|| cluster.status("log"), |it| it.disk > (size << 20) / 8 * 7);
    assert!(status.memory < (100 << 20) + (size << 20) / 32);
}

#[test]
fn one_byte_written_to_a_large_copied_file_ships_a_page() {
    let (cluster, size) = (TestCluster::with(Layout { nodes: 3, ..Layout::default() }), megabytes() / 5 * 3);
    fs::File::create(cluster.scratch("large")).unwrap().set_len(size << 20).unwrap();
    let mut log = Log::start(&cluster, "--memory 64M --copy large:/large");
    assert_eq!(log.ask("poke /server.py 1"), "True");
    let status = cluster.await_state("log", State::Protected);
    let received = || status.backups.iter().map(|node| cluster.bytes_received(machine(*node))).max().unwrap();
    let (before, began) = (received(), Instant::now());
    assert_eq!(log.ask(&format!("poke /large {}", size << 19)), "True");
    println!("it took {:.1?}, and {} bytes", began.elapsed(), received() - before);
    assert!(received() - before < 100_000);

    cluster.ok(&format!("dev fault kill {}", status.primary.unwrap()));
    log.longest_wait = Duration::ZERO;
    assert_eq!(log.ask(&format!("poke /large {}", (size << 19) + 1)), "True");
    assert!(log.longest_wait < PROMISED_STALL, "{:?}", log.longest_wait);
    cluster.ok("cp log:/large copied");
    let copied = fs::read(cluster.scratch("copied")).unwrap();
    let changed = Vec::from_iter((0..).zip(&copied).filter(|(_, byte)| **byte != 0).map(|(at, _)| at));
    assert_eq!((copied.len() as u64, changed), (size << 20, vec![size << 19, (size << 19) + 1]));
}

#[test]
fn a_full_limit_gives_the_program_an_error_after_a_warning() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let mut log = Log::start(&cluster, "--disk 10300K --durability memory");
    log.each("append", 0..9);
    await_value(|| cluster.ok("events log"), |events| events.contains("low-disk"));
    log.each("append", 9..10);
    assert_eq!(log.ask("append 10"), "No space left on device");
    log.each("check", 0..10);
}

#[test]
fn the_primarys_full_or_damaged_disk_is_hidden_from_the_program() {
    let cluster = TestCluster::with(Layout { nodes: 3, volatile_disks: true, ..Layout::default() });
    let mut log = Log::start(&cluster, "");
    let first = cluster.status("log").primary.unwrap();
    cluster.lab.set_disk_fault(machine(first), Some(DiskFault::Full)).unwrap();
    log.each("append", 0..80);
    cluster.lab.set_disk_fault(machine(first), None).unwrap();

    let second = cluster.await_state("log", State::Protected).primary.unwrap();
    let replicas = fs::read_dir(cluster.lab.disk(machine(second)).join("replicas")).unwrap();
    let pages = replicas.last().unwrap().unwrap().path().join("store/pages");
    fs::OpenOptions::new().write(true).open(pages).unwrap().write_all(&vec![7; 8 << 20]).unwrap();
    log.each("check", 0..80);
    assert!(log.longest_wait < PROMISED_STALL);
    assert_ne!(cluster.await_state("log", State::Protected).primary, Some(second));
}

#[test]
fn a_primary_whose_slow_disk_holds_up_the_programs_writes_hands_over() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let mut log = Log::start(&cluster, "");
    let first = cluster.await_state("log", State::Protected).primary.unwrap();
    cluster.lab.set_disk_fault(machine(first), Some(DiskFault::Slow(10_000))).unwrap();
    log.each("append", 0..150);
    assert!(log.longest_wait < PROMISED_STALL);
    assert_ne!(cluster.status("log").primary, Some(first));
    cluster.lab.set_disk_fault(machine(first), None).unwrap();
    log.each("check", 0..150);
}

#[test]
fn a_file_page_lost_from_the_cache_is_caught_before_the_program_reads_it() {
    let cluster = TestCluster::sabotaged(Bug::LoseFilePage);
    let mut log = Log::start(&cluster, "");
    let primary = cluster.status("log").primary.unwrap();
    // Every replica has the bug, so the service may stop at any time. It must give no wrong answer.
    log.server
        .get_mut()
        .write_all(String::from_iter((0..60).map(|it| format!("append {it}\n"))).as_bytes())
        .unwrap();
    log.server.get_mut().write_all(b"check 0\n").unwrap();
    let read_log = || fs::read_to_string(cluster.lab.log(machine(primary))).unwrap();
    await_value(|| read_log().contains("it is not what was written"), |is_caught| *is_caught);
    log.server.get_ref().set_read_timeout(Some(Duration::from_secs(1))).unwrap();
    assert!(log.server.lines().map_while(Result::ok).all(|answer| answer == "True"));
}

#[test]
fn many_copies_out_at_once_take_no_copy_of_the_heap() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.run_dispatch("log", "--memory 256M", "--heap 100M");
    drop(cluster.connect("log", 7000));
    cluster.ok("exec log -- sh -c 'echo in memory > /dev/shm/note'");
    let before = cluster.await_state("log", State::Protected);
    std::thread::scope(|scope| {
        for copy in (0..24).map(|number| format!("note-{number}")) {
            let cluster = &cluster;
            scope.spawn(move || {
                cluster.ok(&format!("cp log:/dev/shm/note {copy}"));
                assert_eq!(fs::read_to_string(cluster.scratch(&copy)).unwrap(), "in memory\n");
            });
        }
    });
    assert_small(&cluster);
    assert_eq!(cluster.status("log").term, before.term);
}

#[test]
fn a_copy_out_is_streamed_and_fails_if_its_replica_ends() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.ok("run log --disk 16M -- sleep 600");
    cluster.ok("exec log -- truncate -s 1G /tmp/hole");
    let primary = cluster.await_state("log", State::Protected).primary.unwrap();
    let mut copy = cluster.command("cp log:/tmp/hole -").stdout(Stdio::piped()).spawn().unwrap();
    let mut archive = copy.stdout.take().unwrap();
    archive.read_exact(&mut [0; 512]).unwrap();
    // No other replica can go on from the time that was sent.
    cluster.ok("exec log -- touch -d @1 /tmp/hole");
    // An archive that the node had stored would not need the replica any more.
    rustix::process::kill_process(cluster.supervisor("log", primary), rustix::process::Signal::KILL).unwrap();
    assert!(std::io::copy(&mut archive, &mut std::io::sink()).unwrap() < 1 << 29);
    assert!(!copy.wait().unwrap().success());
}
