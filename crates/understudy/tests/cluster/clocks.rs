//! A service's clocks and timers: through faults, and on machines whose wall clocks are wrong.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant, SystemTime};

use control::health::State;
use lab::dev::{Layout, Machine};
use wire::NodeId;

use crate::census;
use crate::harness::{PROMISED_STALL, TestCluster, await_value, machine};
use crate::moves::prepare;

const HOUR_MS: i64 = 3_600_000;
/// Far more than a failover can add, and far less than the machines' errors.
const NEAR: Duration = Duration::from_secs(1);

/// Redis, which closes a connection after ten idle minutes, with a key that lasts as long.
struct Scene {
    client: BufReader<TcpStream>,
    cluster: TestCluster,
}

impl Scene {
    fn new() -> Self {
        let cluster = TestCluster::with(Layout { nodes: 3, instrumented: true, ..Layout::default() });
        cluster.ok("run kv -- redis-server --protected-mode no --save '' --timeout 600");
        let mut scene = Self { client: BufReader::new(cluster.connect("kv", 6379)), cluster };
        assert_eq!(scene.ask("SET session open EX 600", 1), ["+OK"]);
        scene
    }

    fn ask(&mut self, command: &str, lines: usize) -> Vec<String> {
        write!(self.client.get_mut(), "{command}\r\n").unwrap();
        let answer = Vec::from_iter((&mut self.client).lines().take(lines).map(Result::unwrap));
        assert_eq!(answer.len(), lines, "it closed the connection");
        answer
    }

    fn set_errors(&self, nodes: &[NodeId], millis: i64) {
        nodes.iter().for_each(|node| self.cluster.lab.set_clock_error(machine(*node), millis).unwrap());
    }

    #[track_caller]
    fn assert_on_time(&mut self) {
        let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap();
        let (asked, time) = (now(), self.ask("TIME", 5));
        let told =
            Duration::from_secs(time[2].parse().unwrap()) + Duration::from_micros(time[4].parse().unwrap());
        assert!((asked - NEAR..now() + NEAR).contains(&told), "it is {asked:?}, and not {told:?}");
        assert_eq!(self.ask("EXISTS session", 1), [":1"]);
    }
}

#[test]
fn a_service_keeps_its_time_on_machines_whose_clocks_are_wrong() {
    let mut scene = Scene::new();
    for error in [HOUR_MS, HOUR_MS, -HOUR_MS] {
        let status = scene.cluster.await_state("kv", State::Protected);
        let primary = status.primary.unwrap();
        scene.set_errors(&status.backups, error);
        scene.cluster.ok(&format!("dev fault kill {primary}"));
        scene.assert_on_time();
        await_value(|| scene.cluster.status("kv").primary, |now| now.is_some_and(|now| now != primary));
        scene.cluster.ok(&format!("dev fault restart {primary}"));
    }
    let logs = scene.cluster.ok("logs kv");
    assert!(logs.contains("s ahead of the service's") && logs.contains("s behind the service's"), "{logs}");
}

/// No replica remembers the service's clock then. Each machine has its turn, since any may be the next primary.
#[test]
fn after_a_power_cut_two_right_clocks_outvote_a_wrong_one() {
    let mut scene = Scene::new();
    for wrong in 1..=3 {
        scene.cluster.await_state("kv", State::Protected);
        scene.cluster.ok("dev fault kill n1 n2 n3");
        for node in 1..=3 {
            scene
                .cluster
                .lab
                .set_clock_error(Machine::Node(node), HOUR_MS * i64::from(node == wrong))
                .unwrap();
        }
        scene.cluster.ok("dev fault restart n1 n2 n3");
        scene.assert_on_time();
    }
}

/// It moves by as much as the service's monotonic clock skips.
fn boot_time(cluster: &TestCluster, service: &str) -> u64 {
    let times = cluster.ok(&format!("exec {service} -- grep btime /proc/stat"));
    times.trim().strip_prefix("btime ").unwrap().parse().unwrap()
}

#[test]
fn a_move_takes_no_time_from_a_service_that_has_long_been_idle() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.ok("run idle -- sleep 600");
    let started_at = || boot_time(&cluster, "idle");
    let (before, primary) = (started_at(), cluster.status("idle").primary.unwrap());
    // Longer than the monotonic clock may jump after an outage. So small a service is not cut meanwhile.
    std::thread::sleep(Duration::from_secs(40));
    cluster.ok(&format!("dev fault kill {primary}"));
    assert_eq!(started_at(), before);
}

#[test]
fn a_brief_power_cut_takes_no_time_from_services_that_have_long_been_idle() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let names = ["a", "b", "c"];
    names.iter().for_each(|name| _ = cluster.ok(&format!("run {name} -- sleep 600")));
    let before = names.map(|name| boot_time(&cluster, name));
    std::thread::sleep(Duration::from_secs(35));
    cluster.ok("dev fault restart n1 n2 n3");
    names.iter().for_each(|name| _ = cluster.await_state(name, State::Protected));
    assert_eq!(names.map(|name| boot_time(&cluster, name)), before);
}

/// Two of five replicas stay up and in touch, and the program runs on, but it could answer nobody.
#[test]
fn a_hold_before_a_brief_power_cut_is_part_of_the_outage() {
    let cluster = TestCluster::with(Layout { nodes: 5, ..Layout::default() });
    let names = ["a", "b", "c", "d", "e"];
    names.iter().for_each(|name| _ = cluster.ok(&format!("run {name} --replicas 5 -- sleep 600")));
    let before = names.map(|name| boot_time(&cluster, name));
    cluster.ok("dev fault kill n3 n4 n5");
    std::thread::sleep(Duration::from_secs(35));
    cluster.ok("dev fault restart nodes");
    for (name, before) in names.into_iter().zip(before) {
        cluster.await_state(name, State::Protected);
        assert!(boot_time(&cluster, name) >= before + 5, "{name} has counted over 30 s");
    }
}

/// The answer takes 10 s, and the primary dies after 7.
fn slow_answer_through_a_crash(arguments: &str) -> Result<(), String> {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    prepare(&cluster, "cc -o slow $PROGRAMS/slow_answer.c");
    cluster.ok(&format!("run slow --copy slow:/slow -- /slow {arguments}"));
    let mut client = cluster.connect("slow", 7000);
    cluster.await_state("slow", State::Protected);
    client.write_all(b"?").unwrap();
    client.read_exact(&mut [0]).unwrap();
    let began = Instant::now();
    std::thread::sleep(Duration::from_secs(7));
    cluster.ok(&format!("dev fault kill {}", cluster.status("slow").primary.unwrap()));
    client.read_exact(&mut [0]).unwrap();
    let late = began.elapsed().saturating_sub(Duration::from_secs(10));
    println!("the answer was {late:?} late");
    (late <= PROMISED_STALL).then_some(()).ok_or(format!("the answer was {late:?} late"))
}

#[test]
fn a_timer_that_is_set_after_the_last_output_does_not_start_over_at_a_crash() {
    slow_answer_through_a_crash("").unwrap();
}

#[test]
fn a_wait_in_many_short_sleeps_does_not_start_over_at_a_crash() {
    known_bug::shows("timer-starts-over", slow_answer_through_a_crash("steps"));
}

/// Redis wakes ten times a second.
#[test]
fn a_service_that_only_ticks_has_no_epochs_once_its_client_is_quiet() {
    let mut scene = Scene::new();
    let is_silent_after_a_request = || {
        assert_eq!(scene.ask("PING", 1), ["+PONG"]);
        std::thread::sleep(Duration::from_secs(2));
        let began = census::now();
        std::thread::sleep(Duration::from_secs(3));
        census::epochs_by_copies(&scene.cluster.lab, began..census::now()).is_empty()
    };
    // A move or the scrub may have an epoch at any time.
    assert!(std::iter::repeat_with(is_silent_after_a_request).take(3).any(|is_silent| is_silent));
    assert!(!census::epochs_by_copies(&scene.cluster.lab, 0..census::now()).is_empty(), "nothing is traced");
}
