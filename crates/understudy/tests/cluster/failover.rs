//! The primary's machine fails under the reference load, with connections in every state.

use std::io::{Read, Write};
use std::thread;
use std::time::Duration;

use control::health::State;
use lab::dev::Layout;
use lab::load::{Plan, Protocol};

use crate::harness::{PROMISED_STALL, TestCluster, Turn, assert_unharmed, await_value};
use crate::sizes::{Size, at_both_sizes};

const LONG_PAUSE: Duration = Duration::from_secs(10);

/// Each fault strikes the successor of the last one's victim, and the load also sees each victim return.
fn survives_each_fault(size: Size, turn: Turn, protocol: Protocol, heap: u64) {
    let cluster = TestCluster::in_turn(turn, Layout { nodes: 3, ..Layout::default() });
    let target = match protocol {
        Protocol::Redis => cluster.run_redis("service", ""),
        Protocol::Dispatch => cluster.run_dispatch("service", "", &format!("--heap {heap}")),
    };
    let filling = Plan { heap: Some(heap), rate: 1, patience: Duration::from_secs(600), ..Plan::default() };
    assert!(cluster.load(&[target], filling).finish().unwrap().ok);
    await_value(
        || cluster.status("service"),
        |now| now.state == State::Protected && now.memory > heap / 10 * 9,
    );

    let load = cluster.load(&[target], size.load());
    for (fault, cure) in [("kill", "restart"), ("pause", "resume"), ("isolate", "heal")] {
        size.await_flow(&load, 1);
        let before = cluster.await_state("service", State::Protected);
        let victim = before.primary.unwrap();
        cluster.ok(&format!("dev fault {fault} {victim}"));
        if fault == "pause" {
            thread::sleep(LONG_PAUSE);
        }
        size.await_flow(&load, 2);
        let after = cluster.await_state("service", State::Degraded);
        assert!(after.term > before.term && after.primary != Some(victim), "{after:?}");
        cluster.ok(&format!("dev fault {cure} {victim}"));
    }
    cluster.await_state("service", State::Protected);
    assert_unharmed(load);
}

fn redis_with_200_mb_survives_a_kill_a_pause_and_isolation(size: Size) {
    survives_each_fault(size, Turn::wait(), Protocol::Redis, 200 << 20);
}
at_both_sizes!(redis_with_200_mb_survives_a_kill_a_pause_and_isolation);

fn dispatch_with_200_mb_survives_a_kill_a_pause_and_isolation(size: Size) {
    survives_each_fault(size, Turn::wait(), Protocol::Dispatch, 200 << 20);
}
at_both_sizes!(dispatch_with_200_mb_survives_a_kill_a_pause_and_isolation);

#[test]
#[cfg_attr(feature = "few-cores", ignore = "needs four cores")]
fn redis_with_2_gb_survives_a_kill_a_pause_and_isolation() {
    survives_each_fault(Size::full(), Turn::for_gigabytes(), Protocol::Redis, 2 << 30);
}

#[test]
#[cfg_attr(feature = "few-cores", ignore = "needs four cores")]
fn dispatch_with_2_gb_survives_a_kill_a_pause_and_isolation() {
    survives_each_fault(Size::full(), Turn::for_gigabytes(), Protocol::Dispatch, 2 << 30);
}

/// The client sends nothing, so neither it nor its gateway goes looking for the new primary.
#[test]
fn a_client_that_only_listens_hears_from_the_new_primary() {
    let cluster = TestCluster::start();
    let program = "import socket, time; client = socket.create_server(('', 9)).accept()[0]; client.recv(1); \
                   [(client.send(bytes([tick])), time.sleep(0.5)) for tick in range(12)]; time.sleep(600)";
    cluster.ok(&format!("run ticker -- /usr/bin/python3 -c \"{program}\""));
    let mut client = cluster.connect("ticker", 9);
    let primary = cluster.status("ticker").primary.unwrap();
    client.write_all(b"!").unwrap();
    client.set_read_timeout(Some(PROMISED_STALL)).unwrap();
    for tick in 0..12 {
        let mut heard = [0];
        client.read_exact(&mut heard).unwrap();
        assert_eq!(heard, [tick]);
        if tick == 2 {
            cluster.ok(&format!("dev fault kill {primary} g1"));
        }
    }
}
