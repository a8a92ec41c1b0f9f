//! `--archive`, and `restore` from the archive.

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::ops::RangeInclusive;
use std::process::{Child, Command};

use control::health::State;
use control::home::Home;
use control::https::Connection;
use control::time::Time;
use dispatch::protocol::{Answer, Operation, Request as Call, stamped_value};
use lab::dev::{Layout, Machine};
use lab::load::{Entry, Plan, Request, read_history};
use rand::Rng;
use serde_json::Value;
use wire::Role;

use super::restores::increment;
use crate::harness::{TestCluster, assert_unharmed, await_value, light_load, seeded_random};

/// A restored program may answer as many requests that it had read already, to nobody.
const IN_FLIGHT: u64 = 16;

fn with_archive(nodes: u16) -> TestCluster {
    TestCluster::with(Layout { nodes, archive: true, impatient: true, ..Layout::default() })
}

fn listing(cluster: &TestCluster, name: &str) -> Value {
    serde_json::from_str::<Value>(&cluster.ok(&format!("restore {name} --list --json"))).unwrap()[0].take()
}

fn time(text: &Value) -> Option<Time> {
    Some(humantime::parse_rfc3339(text.as_str()?).unwrap().into())
}

/// Returns the time of one that was taken after this was called.
#[track_caller]
pub fn await_point(cluster: &TestCluster, name: &str) -> Time {
    let (began, list) = (Time::now(), format!("restore {name} --list --json"));
    let latest = || {
        time(
            &serde_json::from_slice::<Value>(&cluster.command(&list).output().unwrap().stdout).ok()?[0]["to"],
        )
    };
    await_value(latest, |latest| *latest > Some(began)).unwrap()
}

fn ask(mut stream: &TcpStream, operation: Operation, key: u64) -> (Answer, Vec<u8>) {
    let (mut call, mut bytes) = (Vec::new(), Vec::new());
    Call::write(operation, key, &[], &mut call);
    stream.write_all(&call).unwrap();
    loop {
        if let Some((answer, payload)) = Answer::parse(&bytes) {
            return (answer, payload.into());
        }
        let mut more = [0; 512];
        let count = stream.read(&mut more).unwrap();
        assert!(count > 0, "it has closed the connection");
        bytes.extend(&more[..count]);
    }
}

/// `record` is what the clients of the original were told, by its sequence numbers. The moment is somewhere in `span`.
pub fn assert_is_as_of(copy: &TcpStream, span: RangeInclusive<Time>, record: &BTreeMap<u64, Entry>) {
    let (earliest, asked) = span.into_inner();
    let (first, _) = ask(copy, Operation::Count, 0);
    let reached = first.sequence.get() - 1;
    let link = |sequence| record.get(&sequence).and_then(|it| it.link.as_ref());
    let unsure = if link(reached).is_some_and(|it| it.hash == first.previous.get()) { 0 } else { IN_FLIGHT };
    let sure = reached.saturating_sub(unsure);
    assert!(link(sure).is_none_or(|it| it.wall_ns / 1_000_000 <= asked.0), "it is later than {asked}");
    let lacking = record.range(reached + 1..).map(|(_, it)| it.answered_us / 1000).min().unwrap();
    assert!(lacking + 10_000 >= earliest.0, "it lacks an answer of {}, for {asked}", Time(lacking));

    let mut stamps = BTreeMap::<u64, Vec<u64>>::new();
    for (&sequence, entry) in record {
        if let Request::Set { key, stamp } = entry.request {
            let possible = stamps.entry(key).or_insert(vec![0]);
            possible.retain(|_| sequence > sure);
            possible.extend((sequence <= reached + unsure).then_some(stamp));
        }
    }
    for (key, possible) in stamps {
        let (_, value) = ask(copy, Operation::Get, key);
        assert!(possible.iter().any(|stamp| value == stamped_value(key, *stamp)), "key {key} as of {asked}");
    }
}

#[test]
fn random_moments_of_a_service_under_load_come_back_though_nodes_and_the_archive_have_failed() {
    let cluster = with_archive(4);
    let target = cluster.run_dispatch("svc", "--archive 1h", "--heap 16M");
    let history = cluster.scratch("history");
    let load = cluster.load(&[target], Plan { history: Some(history.clone()), ..light_load() });
    let mut times = vec![await_point(&cluster, "svc")];

    let crashed = cluster.status("svc").primary.unwrap();
    cluster.ok(&format!("dev fault kill {crashed}"));
    times.push(await_point(&cluster, "svc"));
    cluster.ok(&format!("dev fault restart {crashed}"));
    let drained =
        await_value(|| cluster.status("svc"), |it| it.state == State::Protected && it.leaving.is_empty());
    cluster.ok(&format!("drain {}", drained.primary.unwrap()));
    cluster.ok("dev fault restart a1");
    times.push(await_point(&cluster, "svc"));
    assert_unharmed(load);

    let entries = read_history(&history).unwrap().map(Result::unwrap);
    let record = BTreeMap::from_iter(entries.map(|it| (it.link.as_ref().unwrap().sequence, it)));
    for (number, point) in times.into_iter().enumerate() {
        let asked = Time(point.0 + seeded_random().random_range(0..5000));
        let asked = asked.min(Time(record.values().next_back().unwrap().answered_us / 1000 - 1)).max(point);
        cluster.ok(&format!("restore svc --at {asked} --as copy{number}"));
        assert_is_as_of(&cluster.connect(&format!("copy{number}"), 7000), asked..=asked, &record);
    }
    let bases = fs::read_dir(cluster.lab.disk(Machine::Archive(1)).join("histories/svc")).unwrap();
    assert_eq!(
        bases.filter(|it| it.as_ref().unwrap().path().extension() == Some("base".as_ref())).count(),
        1
    );
    let (spec, listing) = (cluster.ok("spec copy0"), listing(&cluster, "svc"));
    assert!(spec.contains("--connect-to none") && !spec.contains("--archive"), "{spec}");
    assert_eq!(listing["damaged"], serde_json::json!([]));
    cluster.refused("restore svc --at 1h --as early", &format!("from {}", listing["from"].as_str().unwrap()));
}

#[test]
fn a_service_goes_back_in_place_and_forward_again_and_outlives_its_removal() {
    let cluster = with_archive(3);
    cluster.run_redis("kv", "");
    cluster.refused("restore kv --list", "--archive");
    let point =
        format!("/v1/replicas/{}/point", cluster.fleet().service_named("kv".parse().unwrap()).unwrap().id);
    let own = Home::new(cluster.lab.folder(Machine::Archive(1))).unwrap().credentials(Role::Archive).unwrap();
    let refusal = cluster.as_operator(async |_| {
        let mut node =
            Connection::open(&own, (Machine::Node(1).address(), 7401).into(), Role::Node.dns_name()).await?;
        anyhow::ensure!(node.get::<Value>("/v1/holdings").await.is_err());
        Ok(node.get::<Value>(&point).await.unwrap_err().to_string())
    });
    assert_eq!(refusal, "kv has no --archive");

    let (stream, count) = (cluster.connect("kv", 6379), || increment(&cluster.connect("kv", 6379)).unwrap());
    assert_eq!(increment(&stream).unwrap(), 1);
    cluster.ok("update kv --archive 10m");
    let earlier = await_point(&cluster, "kv");
    assert_eq!([(); 3].map(|()| increment(&stream).unwrap()), [2, 3, 4]);
    cluster.refused(&format!("restore kv --at {earlier}"), "--accept-loss");
    let said = cluster.ok(&format!("restore kv --at {earlier} --accept-loss"));
    assert!(increment(&stream).is_err() && count() == 2);
    cluster.ok(said.lines().find_map(|line| line.strip_prefix("to undo this: understudy ")).expect(&said));
    assert_eq!(count(), 5);

    let address = cluster.status("kv").address;
    cluster.ok("rm kv");
    await_value(|| listing(&cluster, "kv")["marks"].as_array().unwrap().len(), |ends| *ends == 3);
    cluster.ok("restore kv");
    assert_eq!((count(), cluster.status("kv").address), (6, address));
}

#[test]
fn the_mark_of_a_crash_has_the_program_alive_though_later_points_had_it_waiting_for_its_restart() {
    let cluster = with_archive(3);
    cluster.run_redis("kv", "--archive 1h --restart always");
    assert_eq!(increment(&cluster.connect("kv", 6379)).unwrap(), 1);
    let mark_present = || {
        let fleet = cluster.fleet();
        let service = fleet.service_named("kv".parse().unwrap()).unwrap();
        cluster.as_operator(async |it| Ok(it.mark_present(&fleet, service).await))
    };
    let alive = await_value(mark_present, Option::is_some).unwrap();
    cluster.ok("kill -s KILL kv");
    let marks = || mark_present().map(|_| listing(&cluster, "kv")["marks"].as_array().unwrap().len());
    await_value(marks, |marks| *marks == Some(1));
    let first = time(&listing(&cluster, "kv")["marks"][0]["time"]).unwrap();
    assert!(first >= alive);
    cluster.ok(&format!("restore kv --at {first} --as before"));
    assert_eq!(increment(&cluster.connect("before", 6379)).unwrap(), 2);
}

fn start_second_archive(cluster: &TestCluster, seconds_slow: u32) -> Child {
    let source = "#define _GNU_SOURCE\n#include <sys/syscall.h>\n#include <time.h>\n#include <unistd.h>\n\
        int clock_gettime(clockid_t clock, struct timespec *now) {\
            int outcome = syscall(SYS_clock_gettime, clock, now);\
            if (clock == CLOCK_REALTIME) now->tv_sec -= SLOW;\
            return outcome; }";
    fs::write(cluster.scratch("slow.c"), source).unwrap();
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", &format!("-DSLOW={seconds_slow}"), "-o", "slow.so", "slow.c"]);
    assert!(compiler.current_dir(cluster.scratch("")).status().unwrap().success());
    cluster.ok("issue archive a2 --address 10.100.0.1 --out a2");
    let mut archive = Command::new(cluster.command("").get_program());
    archive
        .args(["archive", "--home"])
        .arg(cluster.scratch("a2"))
        .env("LD_PRELOAD", cluster.scratch("slow.so"));
    cluster.among_clients(|| archive.spawn().unwrap())
}

struct EndedOnDrop(Child);

impl Drop for EndedOnDrop {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn either_of_two_archives_makes_up_for_the_others_damage_and_counts_back_on_its_own_clock() {
    let cluster = with_archive(3);
    let _second = EndedOnDrop(start_second_archive(&cluster, 45));
    await_value(|| cluster.fleet().archives.len(), |count| *count == 2);
    cluster.run_redis("kv", "--archive 1h");
    assert_eq!(increment(&cluster.connect("kv", 6379)).unwrap(), 1);
    cluster.ok("rm kv");
    // By this machine's clock, the slow archive has points of that time.
    let listings: Value = serde_json::from_str(&cluster.ok("restore kv --list --json")).unwrap();
    let slow_point = time(&listings[1]["to"]).unwrap();
    let age = Time::now().since(slow_point).as_millis() - 1000;
    cluster.refused(&format!("restore kv --at {age}ms --as early"), "has no point of kv in the 10 s up to");

    // An archive that is asked for a damaged point lists it no more.
    let folders = [cluster.lab.disk(Machine::Archive(1)), cluster.scratch("a2/data")];
    for (number, folder) in folders.iter().enumerate() {
        let files = fs::read_dir(folder.join("histories/kv")).unwrap().map(|it| it.unwrap().path());
        let base = files.into_iter().find(|it| it.extension() == Some("base".as_ref())).unwrap();
        let sound = fs::read(&base).unwrap();
        fs::write(&base, &sound[..sound.len() / 2]).unwrap();
        cluster.ok(&format!("restore kv --as copy{number}"));
        assert_eq!(increment(&cluster.connect(&format!("copy{number}"), 6379)).unwrap(), 2);
        fs::write(&base, sound).unwrap();
    }
}

#[test]
fn a_service_whose_epochs_are_longer_than_a_failover_gets_points() {
    let cluster = with_archive(3);
    cluster.ok("run slow --archive 1h --epoch 3s -- sleep 600");
    let point = await_point(&cluster, "slow");
    // One that had waited for its epochs would stand for only half as long.
    cluster.ok(&format!("restore slow --at {} --as copy", Time(point.0 + 8000)));
}

#[test]
fn a_point_waits_for_none_of_two_lost_machines_among_five() {
    let cluster = TestCluster::with(Layout { nodes: 5, archive: true, ..Layout::default() });
    cluster.ok("run kv --archive 1h --replicas 5 -- sleep 600");
    await_point(&cluster, "kv");
    cluster.status("kv").backups[..2].iter().for_each(|it| _ = cluster.ok(&format!("dev fault kill {it}")));
    await_point(&cluster, "kv");
    let last_lag = || {
        let files = fs::read_dir(cluster.lab.disk(Machine::Archive(1)).join("histories/kv")).unwrap();
        let names = files.map(|it| it.unwrap().file_name().into_string().unwrap());
        names.filter(|it| it.ends_with(".step")).max()?.rsplit('.').nth(2)?.parse::<u32>().ok()
    };
    // To give up on a machine takes so many milliseconds.
    await_value(last_lag, |lag| lag.is_some_and(|it| it < 1500));
}
