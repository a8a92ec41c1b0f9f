//! Stalls and wrong answers that are not mended. Each test hands only its verdict on one to [`known_bug`].

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::unix::fs::symlink;
use std::time::{Duration, Instant};
use std::{fs, thread};

use control::health::State;
use lab::dev::{Action, DiskFault, Layout, Target};
use lab::load::{Load, Plan, Protocol};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::excuses::{Excuse, Sign, in_time};
use crate::harness::{
    PROMISED_STALL, TestCluster, assert_unharmed, await_flow, await_value, light_load, machine, uninterrupted,
};
use crate::mapped_files::time_in_python;
use crate::moves::prepare;
use crate::sizes::Size;

const HEAP: u64 = 200 << 20;
const LONGEST_BACKLOG: Duration = Duration::from_secs(60);
/// Clients wait this long, so that a stall is reported with its length.
const SLOWEST: Duration = Duration::from_secs(300);

pub fn three_nodes() -> TestCluster {
    TestCluster::with(Layout { nodes: 3, ..Layout::default() })
}

/// The reference load's requests, without the connections that are there to be caught in other states.
fn requests() -> Plan {
    Plan { idle: 0, opening: 0, half_closed: 0, transfers: 0, patience: SLOWEST, ..Size::full().load() }
}

/// For a bug that keeps a primary busy. A failover would be another cause.
#[track_caller]
pub fn on_one_primary(
    cluster: &TestCluster,
    name: &str,
    judge: impl FnOnce() -> Result<(), String>,
) -> Result<(), String> {
    let before = cluster.status(name).term;
    judge().inspect_err(|seen| assert_eq!(cluster.status(name).term, before, "{seen}, across a failover"))
}

fn exchange(client: &mut TcpStream, letter: u8) -> io::Result<u8> {
    let mut answer = [0];
    client.write_all(&[letter])?;
    client.read_exact(&mut answer).map(|()| answer[0])
}

/// Returns once the server has closed its side too.
fn hang_up(mut client: TcpStream) -> Duration {
    let began = Instant::now();
    client.set_read_timeout(Some(SLOWEST)).unwrap();
    client.shutdown(Shutdown::Write).unwrap();
    assert_eq!(uninterrupted(|| client.read(&mut [0])).unwrap(), 0);
    began.elapsed()
}

/// Redis, filled and under the reference load.
fn busy_redis(cluster: &TestCluster) -> Load {
    let target = cluster.run_redis("kv", "--workdir /tmp");
    assert!(
        cluster
            .load(&[target], Plan { heap: Some(HEAP), rate: 1, patience: SLOWEST, ..Plan::default() })
            .finish()
            .unwrap()
            .ok
    );
    cluster.await_state("kv", State::Protected);
    let load = cluster.load(&[target], requests());
    await_flow(&load, 1);
    load
}

/// Returns a connection that the saving child has inherited.
fn start_saving(cluster: &TestCluster) -> TcpStream {
    const STARTED: &[u8] = b"+Background saving started\r\n";
    let (mut client, mut answer) = (cluster.connect("kv", 6379), [0; STARTED.len()]);
    client.write_all(b"BGSAVE\r\n").unwrap();
    client.read_exact(&mut answer).unwrap();
    assert_eq!(answer, STARTED);
    client
}

fn kill_the_primary(cluster: &TestCluster, name: &str) {
    let primary = cluster.await_state(name, State::Protected).primary.unwrap();
    cluster.ok(&format!("dev fault kill {primary}"));
}

#[test]
#[cfg_attr(feature = "few-cores", ignore = "needs four cores")]
fn redis_keeps_up_beside_a_lost_machine_and_a_disk_that_is_400_ms_slow() {
    let cluster = three_nodes();
    let load = busy_redis(&cluster);
    let status = cluster.await_state("kv", State::Protected);
    let (slow, began) = (machine(status.backups[0]), Instant::now());
    cluster.lab.set_disk_fault(slow, Some(DiskFault::Slow(400))).unwrap();
    await_flow(&load, 1);
    cluster.lab.fault(Action::Kill, &[machine(status.primary.unwrap()).into()]).unwrap();
    // Not a count of answers, which may hardly come until the disk is mended. To wait that long is not excused.
    thread::sleep(Duration::from_secs(8));
    cluster.lab.set_disk_fault(slow, None).unwrap();
    let (fault, longest) = (began..Instant::now(), Duration::from_secs(7));
    let excuse = Excuse { fault, aftermath: longest, longest, sign: Sign::BacklogFrom(began) };
    known_bug::may_show("slow-disk-window", excuse.verdict_on(load));
}

#[test]
#[cfg_attr(feature = "few-cores", ignore = "needs four cores")]
fn a_forking_server_takes_and_ends_a_thousand_connections_in_time() {
    let cluster = three_nodes();
    prepare(&cluster, "cc -w -o echo $PROGRAMS/forking_echo.c");
    cluster.ok("run echo --copy echo:/echo -- /echo");
    let address = cluster.connect("echo", 7000).peer_addr().unwrap();
    let most_files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most_files, maximum: most_files }).unwrap();

    let join = move || {
        let (began, mut client) = (Instant::now(), TcpStream::connect(address).unwrap());
        client.set_read_timeout(Some(SLOWEST)).unwrap();
        assert_eq!(exchange(&mut client, b'!').unwrap(), b'!');
        (client, began.elapsed())
    };
    let verdict = on_one_primary(&cluster, "echo", || {
        let joining = cluster.among_clients(|| Vec::from_iter((0..1000).map(|_| thread::spawn(join))));
        let (crowd, starts): (Vec<_>, Vec<_>) = joining.into_iter().map(|it| it.join().unwrap()).unzip();
        let leaving = Vec::from_iter(crowd.into_iter().map(|client| thread::spawn(|| hang_up(client))));
        let end = leaving.into_iter().map(|it| it.join().unwrap()).max().unwrap();
        let start = starts.into_iter().max().unwrap();
        let what = format!("a first answer ({start:.1?}) or a close ({end:.1?})");
        in_time(&what, start.max(end), Duration::from_secs(30))
    });
    known_bug::may_show("forking-flood", verdict);
}

/// In 6 s the clients ask what the reference load does in a minute, which spares the test that minute.
#[test]
#[cfg_attr(feature = "few-cores", ignore = "needs four cores")]
fn the_backlog_of_a_power_cut_is_served_in_time() {
    let cluster = three_nodes();
    let load = cluster.load(&[cluster.run_dispatch("jobs", "", &format!("--heap {HEAP}"))], requests());
    await_value(|| cluster.status("jobs"), |it| it.state == State::Protected && it.memory > HEAP / 10 * 9);
    let began = Instant::now();
    load.outage_begins();
    cluster.lab.fault(Action::Kill, &[Target::Nodes]).unwrap();
    let backlog = load.requests()[0] + 60 * u64::from(requests().rate);
    load.set_rate(10 * requests().rate);
    await_value(|| load.requests()[0], |asked| *asked >= backlog);
    load.set_rate(0);
    cluster.lab.fault(Action::Restart, &[Target::Nodes]).unwrap();
    load.outage_ends();
    let excuse = Excuse::for_backlog_since(began, LONGEST_BACKLOG);
    known_bug::may_show("backlog-after-outage", excuse.verdict_on(load));
}

#[test]
#[cfg_attr(feature = "few-cores", ignore = "needs four cores")]
fn a_busy_service_catches_up_in_time_after_a_crash_on_full_cores() {
    let cluster = three_nodes();
    let load = cluster.load(&[cluster.run_dispatch("jobs", "", "")], requests());
    await_flow(&load, 1);
    let began = Instant::now();
    let until = began + Duration::from_secs(6);
    thread::scope(|scope| {
        (0..32).for_each(|_| _ = scope.spawn(|| while Instant::now() < until {}));
        kill_the_primary(&cluster, "jobs");
    });
    let excuse = Excuse::for_backlog_since(began, LONGEST_BACKLOG);
    known_bug::may_show("backlog-after-outage", excuse.verdict_on(load));
}

#[test]
#[cfg_attr(feature = "few-cores", ignore = "needs four cores")]
fn a_connection_that_a_saving_child_holds_ends_in_time() {
    let cluster = three_nodes();
    let load = busy_redis(&cluster);
    let verdict = in_time("the close", hang_up(start_saving(&cluster)), Duration::from_secs(30));
    // The child has ended, so its file is there, and new. Otherwise it was not the child that held the close.
    if verdict.is_err() {
        let age = cluster.ok("exec kv -- sh -c 'echo $(($(date +%s) - $(stat -c %Y /tmp/dump.rdb)))'");
        assert!(
            age.trim().parse::<u64>().unwrap() <= 2 * PROMISED_STALL.as_secs(),
            "it was saved {age} s ago"
        );
    }
    assert_unharmed(load);
    known_bug::may_show("close-behind-a-child", verdict);
}

#[test]
#[cfg_attr(feature = "few-cores", ignore = "needs four cores")]
fn redis_answers_in_time_after_a_failover_in_the_middle_of_a_save() {
    let cluster = three_nodes();
    let load = busy_redis(&cluster);
    let _client = start_saving(&cluster);
    kill_the_primary(&cluster, "kv");
    await_flow(&load, 5);
    assert_unharmed(load);
}

#[test]
#[cfg_attr(feature = "few-cores", ignore = "needs four cores")]
fn a_java_server_that_has_just_started_keeps_up() {
    let cluster = three_nodes();
    prepare(&cluster, "mkdir store; javac -d store $PROGRAMS/../../crates/testing/lab/src/bench/Store.java");
    cluster.ok("run store --copy store:/srv --workdir /srv -- java -XX:+UseG1GC -Xmx2g Store threads 4096");
    let target = cluster.target("store", Protocol::Redis, 6379);
    let load = cluster.load(&[target], Plan { heap: Some(3 * HEAP), ..requests() });
    await_flow(&load, 8);
    assert_unharmed(load);
}

#[test]
fn a_new_load_starts_in_time_after_both_backups_were_paused() {
    let cluster = three_nodes();
    let target = cluster.run_dispatch("jobs", "", "");
    for _ in 0..3 {
        let backups = cluster.await_state("jobs", State::Protected).backups;
        let began = Instant::now();
        let load = cluster.load(&[target], Plan { patience: SLOWEST, ..light_load() });
        assert!(began.elapsed() <= PROMISED_STALL, "the start of a load took {:.1?}", began.elapsed());
        load.outage_begins();
        cluster.ok(&format!("dev fault pause {} {}", backups[0], backups[1]));
        cluster.await_state("jobs", State::Holding);
        cluster.ok(&format!("dev fault resume {}", backups[0]));
        load.outage_ends();
        assert_unharmed(load);
        cluster.ok(&format!("dev fault resume {}", backups[1]));
    }
}

/// Each of its clients gets a process that runs `reckless.c`.
fn run_reckless(cluster: &TestCluster) {
    prepare(cluster, "cc -w -o reckless $PROGRAMS/reckless.c");
    cluster.ok("run reckless --copy reckless:/reckless -- /bin/busybox nc -ll -p 7000 -e /reckless");
}

#[test]
fn an_input_that_fails_the_sandbox_everywhere_holds_up_no_other_client() {
    let cluster = three_nodes();
    run_reckless(&cluster);
    assert_eq!(verdict_beside_a_fatal_input(&cluster), Ok(()));
    assert!(cluster.ok("logs reckless").contains("stopped process"));
}

#[test]
fn an_input_that_fails_the_sandbox_everywhere_holds_up_no_other_client_of_the_same_process() {
    let cluster = three_nodes();
    prepare(&cluster, "cc -w -o reckless $PROGRAMS/reckless.c");
    cluster.ok("run reckless --copy reckless:/reckless -- sh -c '/reckless alone; exit'");
    let verdict = verdict_beside_a_fatal_input(&cluster);
    assert!(!cluster.ok("logs reckless").contains("stopped process"));
    if verdict.is_err() {
        await_value(|| cluster.ok("status reckless"), |said| said.contains("to run the program have failed"));
    }
    known_bug::may_show("fatal-input", verdict);
}

#[test]
fn a_recovery_does_not_yield_to_a_majority_whose_program_keeps_failing() {
    let cluster = three_nodes();
    prepare(&cluster, "cc -w -o reckless $PROGRAMS/reckless.c");
    cluster.ok("run reckless --copy reckless:/reckless -- sh -c '/reckless alone; exit'");
    let _clients = send_a_fatal_input(&cluster);
    let recover = || cluster.command("recover reckless --accept-loss").output().unwrap();
    await_value(recover, |it| String::from_utf8_lossy(&it.stdout).contains("from the copy on"));
    cluster.ok("restart reckless");
    let [mut client, _other] = [(); 2].map(|()| cluster.connect("reckless", 7000));
    assert_eq!(exchange(&mut client, b'!').unwrap(), b'!');
}

#[test]
fn a_recovery_drops_the_unread_input_of_a_program_that_keeps_failing() {
    let cluster = three_nodes();
    prepare(&cluster, "cc -w -o reckless $PROGRAMS/reckless.c");
    cluster
        .ok("run reckless --copy reckless:/reckless -- sh -c '/reckless late; echo it read on; sleep 600'");
    let mut clients = [(); 2].map(|()| cluster.connect("reckless", 7000));
    let before = cluster.await_state("reckless", State::Protected).term;
    clients[0].write_all(b"f").unwrap();
    await_value(|| cluster.status("reckless").term, |term| term.0 >= before.0 + 5);
    let recover = || cluster.command("recover reckless --accept-loss").output().unwrap();
    await_value(recover, |it| String::from_utf8_lossy(&it.stdout).contains("from the copy on"));
    await_value(
        || cluster.ok("logs reckless"),
        |it| it.contains("dropped unread") && it.contains("it read on"),
    );
}

#[test]
fn status_names_a_servers_only_worker_for_as_long_as_it_is_stopped() {
    let cluster = three_nodes();
    prepare(&cluster, "cc -w -o reckless $PROGRAMS/reckless.c");
    cluster.ok("run reckless --copy reckless:/reckless -- /reckless worker");
    let _clients = send_a_fatal_input(&cluster);
    let stopped = || {
        let reason = cluster.status("reckless").reason?;
        Some(reason.split_once("process ")?.1.split_once(" is stopped")?.0.to_owned())
    };
    let worker = await_value(stopped, Option::is_some).unwrap();
    kill_the_primary(&cluster, "reckless");
    cluster.ok("exec reckless -- true");
    await_value(stopped, |it| it.as_ref() == Some(&worker));
    cluster.ok(&format!("exec reckless -- sh -c 'kill -KILL {worker}'"));
    await_value(stopped, Option::is_none);
}

/// Returns the client that sent it and another, after the third failure.
fn send_a_fatal_input(cluster: &TestCluster) -> [TcpStream; 2] {
    let [mut culprit, mut other] = [(); 2].map(|()| cluster.connect("reckless", 7000));
    [&mut culprit, &mut other].into_iter().for_each(|it| assert_eq!(exchange(it, b'!').unwrap(), b'!'));
    let before = cluster.await_state("reckless", State::Protected).term;
    culprit.write_all(b"f").unwrap();
    await_value(|| cluster.status("reckless").term, |term| term.0 >= before.0 + 3);
    [culprit, other]
}

/// Whether another client is served in time after the third failure, and stays so.
fn verdict_beside_a_fatal_input(cluster: &TestCluster) -> Result<(), String> {
    let [_culprit, mut other] = send_a_fatal_input(cluster);
    other.set_read_timeout(Some(PROMISED_STALL)).unwrap();
    let (began, mut longest) = (Instant::now(), Duration::ZERO);
    while began.elapsed() < 3 * PROMISED_STALL {
        let asked = Instant::now();
        match exchange(&mut other, b'!') {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Err("no answer came".into()),
            answer => assert_eq!(answer.unwrap(), b'!'),
        }
        longest = longest.max(asked.elapsed());
    }
    println!("longest wait: {longest:.1?}");
    Ok(())
}

#[test]
fn a_stray_write_to_the_kernel_is_not_committed() {
    let mut cluster = three_nodes();
    let has_keys = fs::read_to_string("/proc/cpuinfo").unwrap().contains(" ospke");
    // Without protection keys, the scrub may come upon the write first.
    cluster.is_sabotaged = !has_keys;
    run_reckless(&cluster);
    let mut client = cluster.connect("reckless", 7000);
    assert_eq!(exchange(&mut client, b's').unwrap(), b's');
    kill_the_primary(&cluster, "reckless");
    let verdict = match char::from(exchange(&mut client, b'r').unwrap()) {
        'k' => Ok(()),
        '?' => Err("a link gave '?' for 'k'".into()),
        other => panic!("nobody wrote {other:?}"),
    };
    if has_keys {
        return assert_eq!(verdict, Ok(()));
    }
    known_bug::may_show("stray-write", verdict);
}

#[test]
fn writes_all_over_a_mapped_file_with_many_holes_end_in_time() {
    let cluster = three_nodes();
    cluster.ok("run box -- sleep infinity");
    let write = "import mmap, os, time; file = os.open('/tmp/table', os.O_CREAT | os.O_RDWR); \
                 [os.posix_fallocate(file, page << 13, 4096) for page in range(60000)]; table = mmap.mmap(file, 0); \
                 began = time.monotonic(); table[::8192] = b'x' * 60000; print(time.monotonic() - began); \
                 assert table[::4096] == (b'x' + bytes(1)) * 59999 + b'x'";
    let judge = || in_time("writing it", time_in_python(&cluster, write), LONGEST_BACKLOG);
    known_bug::may_show("too-many-windows", on_one_primary(&cluster, "box", judge));
}

/// Such pages are as cold after a `write` as after a failover.
#[test]
fn first_reads_all_over_a_large_mapped_file_end_in_time() {
    let cluster = three_nodes();
    cluster.ok("run box -- sleep infinity");
    let read = "import mmap, os, random, time; file = os.open('/tmp/table', os.O_CREAT | os.O_RDWR); \
                [os.write(file, (b'x' + bytes(4095)) * 100) for _ in range(1500)]; table = mmap.mmap(file, 0); \
                pages = random.Random(1).sample(range(150000), 150000); began = time.monotonic(); \
                assert all(table[page << 12] == 120 for page in pages if time.monotonic() < began + 4); \
                print(time.monotonic() - began)";
    // It gives up after 4 s, and no one page is slow.
    let judge =
        || in_time("reading it", time_in_python(&cluster, read), Duration::from_secs(4) + PROMISED_STALL);
    known_bug::may_show("cold-mapped-file", on_one_primary(&cluster, "box", judge));
}

#[test]
fn a_copy_of_very_many_files_does_not_hold_up_clients() {
    let cluster = three_nodes();
    for folder in (0..400).map(|number| cluster.scratch(&format!("tree/{number}"))) {
        fs::create_dir_all(&folder).unwrap();
        (0..1000).for_each(|name| symlink("elsewhere", folder.join(name.to_string())).unwrap());
    }
    let load = cluster.load(&[cluster.run_redis("kv", "")], Plan { patience: SLOWEST, ..light_load() });
    let (began, term) = (Instant::now(), cluster.status("kv").term);
    cluster.ok("cp tree kv:/tree");
    // The copy is one step of one primary.
    let (fault, sign) = (began..Instant::now(), Sign::Seen(cluster.status("kv").term == term));
    let excuse = Excuse { fault, aftermath: PROMISED_STALL, longest: Duration::from_secs(20), sign };
    known_bug::may_show("copy-of-many-files", excuse.verdict_on(load));
}
