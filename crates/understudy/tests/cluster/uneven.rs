//! The local cluster's lasting faults, and clients that give up.

use std::io::{Read, Write};
use std::time::{Duration, Instant};

use control::health::State;
use lab::dev::Machine;
use lab::load::{Impatience, Plan};

use crate::harness::{TestCluster, assert_unharmed, await_value, light_load};

#[test]
fn delayed_machines_answer_late_until_they_are_healed() {
    let cluster = TestCluster::start();
    cluster.run_redis("kv", "");
    let mut client = cluster.connect("kv", 6379);
    let mut round_trip = || {
        let (asked, mut answer) = (Instant::now(), [0; 7]);
        client.write_all(b"PING\r\n").and_then(|()| client.read_exact(&mut answer)).unwrap();
        assert_eq!(&answer, b"+PONG\r\n");
        asked.elapsed()
    };
    // A request and its answer each leave a gateway once.
    let both_ways = Duration::from_millis(2 * 60);
    cluster.ok("dev fault delay gateways --by 60 --repeat 50");
    (0..10).for_each(|_| assert!(round_trip() >= both_ways));
    cluster.ok("dev fault heal gateways");
    await_value(round_trip, |took| *took < both_ways / 2);
    cluster.refused("dev fault pause n1 --by 60", "only `slow` and `delay`");
}

#[test]
fn a_slow_machine_loses_its_share_and_can_still_be_paused_and_restarted() {
    let (cluster, node) = (TestCluster::start(), Machine::Node(1));
    let mut spinner = std::process::Command::new("sh");
    cluster.lab.spawn(node, spinner.args(["-c", "while :; do :; done"])).unwrap();
    let cores_used = || {
        let (began, before) = (Instant::now(), cluster.lab.cpu_time(node).unwrap());
        std::thread::sleep(Duration::from_millis(300));
        (cluster.lab.cpu_time(node).unwrap() - before).div_duration_f64(began.elapsed())
    };
    cluster.ok("dev fault slow n1 n2 --share 90");
    await_value(cores_used, |used| (0.01..0.15).contains(used));
    cluster.ok("dev fault pause n1");
    assert!(cores_used() < 0.005);
    cluster.ok("dev fault resume n1");
    cluster.ok("dev fault heal n1");
    await_value(cores_used, |used| *used > 0.3);

    cluster.ok("dev fault kill n2");
    cluster.refused("dev fault slow n2", "n2 is not running");
    cluster.ok("dev fault restart n2");
}

#[test]
fn impatient_clients_are_answered_rightly_after_a_hold_that_makes_them_reconnect() {
    let cluster = TestCluster::start();
    let impatience = Impatience { timeout: Some(Duration::from_millis(300)) };
    let load = cluster.load(&[cluster.run_redis("kv", "")], Plan { impatience, ..light_load() });
    let backups =
        Vec::from_iter(cluster.await_state("kv", State::Protected).backups.iter().map(|it| it.to_string()));
    load.outage_begins();
    cluster.ok(&format!("dev fault pause {}", backups.join(" ")));
    let asked = load.requests()[0];
    await_value(|| load.requests()[0], |requests| *requests > asked + u64::from(light_load().rate));
    cluster.ok(&format!("dev fault resume {}", backups.join(" ")));
    load.outage_ends();
    load.wait_for_answers(300).unwrap();
    assert!(assert_unharmed(load).total.given_up > 0);
}
