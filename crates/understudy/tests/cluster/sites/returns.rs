//! The site that has a standby: it returns from a power cut, or is taken over while it runs.

use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use control::health::State;
use lab::dev::{Action, Machine, Target};
use lab::load::Plan;

use super::{FOR_GOOD, Sites, await_copy};
use crate::harness::{TestCluster, assert_rightly_answered, await_value, light_load, machine};
use crate::lost_etcd;

const NODES_AND_GATEWAYS: [Target; 2] = [Target::Nodes, Target::Gateways];

fn ask(server: &TcpStream, command: &str) -> String {
    let (mut server, mut answer) = (BufReader::new(server), String::new());
    server.get_mut().write_all(format!("{command}\r\n").as_bytes()).unwrap();
    server.read_line(&mut answer).unwrap();
    answer.trim_end().to_owned()
}

/// When a site's clients got a new connection to any of `servers` during `work`. Each took a released packet.
fn answers_during(site: &TestCluster, servers: &[SocketAddr], work: impl FnOnce()) -> Vec<Instant> {
    let is_done = AtomicBool::new(false);
    let probe = || {
        let mut answers = Vec::new();
        for server in servers.iter().cycle().take_while(|_| !is_done.load(Ordering::Relaxed)) {
            answers.extend(
                TcpStream::connect_timeout(server, Duration::from_millis(200)).map(|_| Instant::now()),
            );
            thread::sleep(Duration::from_millis(10));
        }
        answers
    };
    thread::scope(|scope| {
        let prober = scope.spawn(|| site.among_clients(probe));
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
        is_done.store(true, Ordering::Relaxed);
        outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        prober.join().unwrap()
    })
}

fn redis(site: &TestCluster, name: &str) -> SocketAddr {
    SocketAddr::new(site.status(name).address.into(), 6379)
}

/// Until it has a majority, and only its standby holds it back.
#[track_caller]
fn await_hold(site: &TestCluster, name: &str, why: &str) {
    let look =
        || String::from_utf8(site.command(&format!("status {name}")).output().unwrap().stdout).unwrap();
    await_value(look, |status| status.contains(why) && status.contains("it has a majority"));
}

fn is_announced(site: &TestCluster, server: SocketAddr) -> bool {
    !site.ok(&format!("dev exec --on g1 -- ip route show table all exact {}", server.ip())).is_empty()
}

#[test]
fn a_site_that_returns_after_a_takeover_answers_nobody_until_that_is_undone() {
    let sites @ Sites { east, west } = &Sites::joined();
    let names = ["kv", "left"];
    [east, west].iter().for_each(|site| _ = site.ok("network add 172.20.5.0/24"));
    east.run_redis("kv", "--standby west --address 172.20.5.1");
    east.run_redis("left", "--standby west --address 172.20.5.2");
    let (servers, client) = (names.map(|name| redis(east, name)), east.connect("kv", 6379));
    names.iter().for_each(|name| await_copy(west, "east", name));
    assert!(is_announced(east, servers[0]));
    east.ok("backup kv --to backups");
    sites.cut();
    assert_eq!(ask(&client, "INCR only-at-east"), ":1");
    east.ok("update left --standby none");
    lost_etcd::back_up(east);
    east.lab.fault(Action::Kill, &[Target::All]).unwrap();
    west.ok(&format!("takeover kv left --from east {FOR_GOOD}"));
    assert_eq!(ask(&west.connect("kv", 6379), "EXISTS only-at-east"), ":0");

    let answers = answers_during(east, &servers, || {
        east.lab.fault(Action::Restart, &[Target::All]).unwrap();
        names.iter().for_each(|name| await_hold(east, name, "waits for west"));
        sites.link();
        names.iter().for_each(|name| await_hold(east, name, "taken over by west"));
        await_value(|| servers.map(|it| is_announced(east, it)), |announced| *announced == [false; 2]);
        for command in [
            "start kv",
            "restart kv",
            "update kv --standby none",
            "resume kv --site-is-off",
            "restore kv --from backups --accept-loss",
        ] {
            east.refused(command, "taken over by west");
        }
        east.refused("export left left.export", "may lack its last answers");
        assert!(!east.scratch("left.export").exists());
        east.ok("export left left.export --accept-loss");
        east.ok("rm left");
        east.refused("run left --standby west -- sleep 1000", "west has taken over");

        // Only the nodes remember it now.
        sites.cut();
        lost_etcd::restore(east);
        east.lab.fault(Action::Restart, &[Target::All]).unwrap();
        await_hold(east, "kv", "taken over by west");
        lost_etcd::reclaim(east);
        await_hold(east, "kv", "taken over by west");
        sites.link();
        west.ok("rm kv");
    });
    assert_eq!(answers.len(), 0);

    // This one misses the undoing, and must not suspend the others when it returns.
    let absent = [Machine::Node(3).into()];
    east.lab.fault(Action::Kill, &absent).unwrap();
    west.ok("takeover kv --from east --undo");
    await_value(|| is_announced(east, servers[0]), |is_so| *is_so);
    assert_eq!(ask(&client, "INCR only-at-east"), ":2");
    sites.cut();
    east.lab.fault(Action::Restart, &absent).unwrap();
    assert!(!east.await_state("kv", State::Protected).taken_over);
    assert_eq!(ask(&client, "INCR only-at-east"), ":3");
}

#[test]
fn a_site_that_can_be_reached_stops_before_its_standby_answers_and_stays_so_without_etcd() {
    let Sites { east, west } = &Sites::joined();
    east.run_redis("kv", "--standby west");
    let server = [redis(east, "kv")];
    await_copy(west, "east", "kv");
    east.lab.fault(Action::Kill, &[Target::Etcd, Target::Control]).unwrap();
    let mut at_west = Vec::new();
    let at_east = answers_during(east, &server, || {
        at_west = answers_during(west, &server, || {
            let said = west.ok(&format!("takeover kv --from east {FOR_GOOD}"));
            assert!(said.contains("of its nodes have stopped"), "{said}");
            await_hold(east, "kv", "taken over by west");
            east.lab.fault(Action::Restart, &NODES_AND_GATEWAYS).unwrap();
            await_hold(east, "kv", "taken over by west");
        });
    });
    assert!(at_east.last().unwrap() < at_west.first().unwrap(), "{at_east:?} {at_west:?}");
}

#[test]
fn a_site_waits_for_its_standby_only_after_losing_all_replicas_and_keeps_its_connections() {
    let sites @ Sites { east, west } = &Sites::joined();
    east.run_redis("alone", "");
    east.run_redis("restored", "--standby west");
    let load = east.load(&[east.run_redis("kv", "")], Plan { max_stall: None, ..light_load() });
    let flows = || load.wait_for_answers(50).unwrap();
    sites.cut();
    east.ok("update kv --standby west");
    east.ok("backup restored --to backups");
    east.ok("restore restored --from backups --accept-loss");
    // In the end no replica has heard from west, and none has been running since the start.
    let status = east.await_state("kv", State::Protected);
    for node in status.primary.into_iter().chain(status.backups) {
        east.lab.fault(Action::Restart, &[machine(node).into()]).unwrap();
        flows();
        ["kv", "restored", "alone"].iter().for_each(|name| _ = east.await_state(name, State::Protected));
    }

    let answers = |work: &dyn Fn()| answers_during(east, &[redis(east, "kv")], work);
    east.lab.fault(Action::Restart, &NODES_AND_GATEWAYS).unwrap();
    let held = answers(&|| {
        ["kv", "restored"].iter().for_each(|name| await_hold(east, name, "waits for west"));
        assert_eq!(ask(&east.connect("alone", 6379), "PING"), "+PONG");
        east.refused("resume --all", "--site-is-off");
    });
    assert_eq!(held.len(), 0);
    assert_eq!(east.ok("resume --all --site-is-off").matches("is resumed").count(), 2);
    flows();

    sites.link();
    await_copy(west, "east", "kv");
    east.lab.fault(Action::Kill, &[Target::Etcd, Target::Control, Target::Nodes]).unwrap();
    west.lab.fault(Action::Restart, &[Machine::Archive(1).into()]).unwrap();
    east.lab.fault(Action::Restart, &[Target::Nodes]).unwrap();
    flows();

    east.lab.fault(Action::Restart, &[Target::Etcd, Target::Control]).unwrap();
    ["kv", "restored"].iter().for_each(|name| _ = east.ok(&format!("update {name} --standby none")));
    let is_bound = |node| {
        let folder = hosting::folder::Folder(east.lab.disk(Machine::Node(node)));
        let load = |service| hosting::folder::load::<model::Assignment>(&folder.assignment(service)).unwrap();
        folder.services().unwrap().into_iter().any(|service| load(service).bond().is_some())
    };
    await_value(|| [1, 2, 3].map(is_bound), |bound| *bound == [false; 3]);
    sites.cut();
    west.refused(&format!("takeover kv --from east {FOR_GOOD}"), "standby");
    east.lab.fault(Action::Restart, &[Target::Nodes]).unwrap();
    assert_rightly_answered(load);
}
