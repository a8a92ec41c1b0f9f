//! The load generator against honest servers, and against servers that a go-between makes misbehave.

mod meddler;

use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use dispatch::{Mode, Pattern, Settings};
use lab::load::{Impatience, Load, Plan, Protocol, Report, Target, ViolationKind, check_saved, read_history};

use crate::meddler::{Fault, meddle};

const PATIENCE: Duration = Duration::from_secs(60);

fn listen() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

fn dispatch(mode: Mode, journal: Option<&Path>) -> Target {
    let (listener, address) = listen();
    let settings = Settings {
        heap: 1 << 20,
        dirty_rate: 0,
        dirty_pattern: Pattern::Sparse,
        dirty_region: 0,
        journal: journal.map(Into::into),
        access_log: "/dev/null".into(),
        mode,
        workers: 2,
    };
    thread::spawn(move || dispatch::run(&listener, &settings));
    Target { protocol: Protocol::Dispatch, address, rate: None }
}

struct Redis {
    process: Child,
    target: Target,
}

impl Redis {
    fn start() -> Self {
        // An address of its own, since Redis can't be asked to choose a free port.
        let [a, b] = rand::random();
        let address = SocketAddr::from(([127, 77, a, b], 6379 + rand::random_range(1..1000)));
        let process = Command::new("redis-server")
            .args(["--save", "", "--protected-mode", "no", "--bind", &address.ip().to_string()])
            .args(["--port", &address.port().to_string()])
            .stdout(Stdio::null())
            .spawn()
            .unwrap();
        Self { process, target: Target { protocol: Protocol::Redis, address, rate: None } }
    }
}

impl Drop for Redis {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

fn small_plan() -> Plan {
    Plan { connections: 4, heap: Some(1 << 20), ..Plan::default() }
}

fn run(targets: &[Target], plan: &Plan) -> Report {
    let load = Load::start(targets, plan).unwrap();
    load.wait_for_answers(2000).unwrap();
    load.finish().unwrap()
}

#[track_caller]
fn assert_caught(report: &Report, kind: ViolationKind, words: &str) {
    let mut violations = report.services[0].violations.iter();
    assert!(
        !report.ok && violations.any(|found| found.kind == kind && found.detail.contains(words)),
        "{report}"
    );
}

#[test]
fn honest_servers_pass_with_every_kind_of_connection_and_again_in_a_closed_loop() {
    let redis = Redis::start();
    let modes = [Mode::Pool, Mode::Threads, Mode::Workers, Mode::Select];
    let targets = Vec::from_iter(modes.map(|mode| dispatch(mode, None)).into_iter().chain([redis.target]));
    let history = tempfile::NamedTempFile::new().unwrap();
    for closed_loop in [None, Some(4)] {
        let history = history.path();
        let sides = Plan { idle: 20, opening: 2, half_closed: 2, transfers: 2, ..Plan::default() };
        let report = run(&targets, &Plan { closed_loop, history: Some(history.into()), ..sides });
        assert!(report.ok, "{report}");
        assert_eq!(read_history(history).unwrap().map(Result::unwrap).count() as u64, report.total.checked);
        let used =
            |connection| read_history(history).unwrap().any(|entry| entry.unwrap().connection == connection);
        assert!((64..64 + 26).all(used));
    }
}

fn run_with(fault: Fault, server: Target, plan: &Plan) -> Report {
    let armed = Box::leak(Box::new(AtomicBool::new(false)));
    let load = Load::start(&[meddle(server, fault, armed)], plan).unwrap();
    armed.store(true, Ordering::Relaxed);
    let began = Instant::now();
    while armed.load(Ordering::Relaxed) {
        assert!(began.elapsed() < PATIENCE);
        thread::sleep(Duration::from_millis(1));
    }
    load.finish().unwrap()
}

#[test]
fn one_lost_update_to_a_key_that_is_not_used_again_is_caught() {
    let plan = Plan { zipf: 0.0, heap: Some(16 << 20), ..small_plan() };
    let report = run_with(Fault::LoseWrite, Redis::start().target, &plan);
    assert_caught(&report, ViolationKind::WrongAnswer, "lost update");
}

#[test]
fn one_repeated_write_is_caught() {
    let redis = Redis::start();
    for server in [redis.target, dispatch(Mode::Pool, None)] {
        assert_caught(
            &run_with(Fault::RepeatWrite, server, &small_plan()),
            ViolationKind::WrongAnswer,
            "repeated effect",
        );
    }
}

#[test]
fn a_repeated_read_leaves_a_gap_in_the_chain() {
    let report = run_with(Fault::RepeatRead, dispatch(Mode::Pool, None), &small_plan());
    assert_caught(&report, ViolationKind::WrongAnswer, "gap");
}

#[test]
fn an_answer_from_a_second_copy_is_a_fork_even_if_its_value_is_right() {
    let fault = Fault::AskOther(dispatch(Mode::Pool, None).address);
    let report = run_with(fault, dispatch(Mode::Pool, None), &Plan { writes: 0.0, ..small_plan() });
    assert_caught(&report, ViolationKind::WrongAnswer, "forked");
}

#[test]
fn a_reset_is_caught() {
    let report = run_with(Fault::Reset, dispatch(Mode::Pool, None), &small_plan());
    assert_caught(&report, ViolationKind::Reset, "Main connection");
}

#[test]
fn a_connection_that_falls_silent_is_a_stall_and_is_unanswered() {
    let plan =
        Plan { patience: Duration::from_secs(2), max_stall: Some(Duration::from_secs(1)), ..small_plan() };
    let report = run_with(Fault::Hang, dispatch(Mode::Pool, None), &plan);
    assert_caught(&report, ViolationKind::Unanswered, "still waits");
    assert_caught(&report, ViolationKind::LongStall, "stalled");
    assert!(report.total.longest_stall_ms >= 2000.0);
}

#[test]
fn an_impatient_client_leaves_a_silent_connection_and_its_wait_still_counts() {
    let (redis, timeout) = (Redis::start(), Duration::from_millis(300));
    let plan = Plan { connections: 1, impatience: Impatience { timeout: Some(timeout) }, ..small_plan() };
    for server in [redis.target, dispatch(Mode::Pool, None)] {
        let armed = Box::leak(Box::new(AtomicBool::new(false)));
        let load = Load::start(&[meddle(server, Fault::Hang, armed)], &plan).unwrap();
        armed.store(true, Ordering::Relaxed);
        load.wait_for_answers(500).unwrap();
        let report = load.finish().unwrap();
        let least = timeout.as_millis() as f64;
        assert!(report.ok && report.total.given_up > 0, "{report}");
        assert!(
            report.total.latency.max_ms >= least * 0.99 && report.total.longest_wait_ms >= least,
            "{report}"
        );
    }
}

#[test]
fn requests_that_wait_ever_longer_are_a_stall_though_answers_keep_coming() {
    let plan = Plan {
        connections: 1,
        rate: 200,
        max_stall: Some(Duration::from_secs(1)),
        writes: 0.0,
        ..small_plan()
    };
    let armed = Box::leak(Box::new(AtomicBool::new(false)));
    let load = Load::start(&[meddle(dispatch(Mode::Pool, None), Fault::Dawdle, armed)], &plan).unwrap();
    armed.store(true, Ordering::Relaxed);
    load.wait_for_answers(8).unwrap();
    let report = load.finish().unwrap();
    assert_caught(&report, ViolationKind::LongStall, "a request waited");
    assert!(report.total.longest_wait_ms > 1000.0, "{report}");
}

#[test]
fn confirmed_records_are_found_until_they_are_lost() {
    let [journal, history] = [(); 2].map(|()| tempfile::NamedTempFile::new().unwrap());
    let plan = Plan { saves: 0.02, history: Some(history.path().into()), ..small_plan() };
    let check = || check_saved(history.path(), plan.patience).map_err(|error| format!("{error:#}"));

    assert!(run(&[dispatch(Mode::Pool, Some(journal.path()))], &plan).ok);
    assert!(check().unwrap() > 0);
    journal.as_file().set_len(journal.as_file().metadata().unwrap().len() - 1).unwrap();
    assert!(check().unwrap_err().contains("1 of"));

    let redis = Redis::start();
    assert!(run(&[redis.target], &plan).ok);
    assert!(check().unwrap() > 0);
    let mut stream = TcpStream::connect(redis.target.address).unwrap();
    stream.write_all(b"FLUSHALL\r\n").unwrap();
    stream.peek(&mut [0]).unwrap();
    Load::start(&[redis.target], &Plan { writes: 0.0, ..small_plan() }).unwrap().finish().unwrap();
    assert!(check().unwrap_err().contains("was confirmed"));
}
