//! The way of a client's bytes stays open, and carries less than it should.

use std::thread;
use std::time::{Duration, Instant};

use control::health::State;
use lab::dev::{Lag, Layout, Machine};
use rustix::process::{Signal, kill_process};

use crate::excuses::{Excuse, Sign};
use crate::harness::{PROMISED_STALL, TestCluster, assert_unharmed};
use crate::sizes::{Size, at_both_sizes};

/// It runs for 1 ms in every 100 for a second, and then for half of the time.
fn the_only_gateway_gets_over_a_shortage_of_cpu(size: Size) {
    let cluster = TestCluster::with(Layout { nodes: 3, gateways: 1, ..Layout::default() });
    let load = cluster.load(&[cluster.run_dispatch("service", "", "--heap 4M")], size.load());
    size.await_flow(&load, 1);
    let processes = cluster.processes(Machine::Gateway(1), "understudy");
    for (stopped, running) in [vec![(99, 1); 10], vec![(5, 5); 400]].concat() {
        for (signal, millis) in [(Signal::STOP, stopped), (Signal::CONT, running)] {
            processes.iter().for_each(|process| kill_process(*process, signal).unwrap());
            thread::sleep(Duration::from_millis(millis));
        }
    }
    size.await_flow(&load, 1);
    assert_unharmed(load);
}
at_both_sizes!(the_only_gateway_gets_over_a_shortage_of_cpu);

fn a_service_goes_on_with_200_ms_between_its_nodes_and_one_packet_in_twenty_lost(size: Size) {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let load = cluster.load(&[cluster.run_dispatch("service", "", "--heap 20M")], size.load());
    cluster.await_state("service", State::Protected);
    let nodes = [1, 2, 3].map(Machine::Node);
    let lag = Lag { delay_ms: 100, jitter_ms: 0, duplicate_percent: 0 };
    let others = |node| Vec::from_iter(nodes.into_iter().filter(|other| *other != node));
    let (began, length) = (Instant::now(), Duration::from_secs(8));
    let lagging = nodes.map(|node| cluster.lab.lag(node, &others(node), lag).unwrap());
    let all = nodes.map(Into::into);
    cluster.lab.drop_packets(&all, &all, 5).unwrap();
    thread::sleep(length);
    cluster.lab.stop_dropping_packets(&all, &all).unwrap();
    drop(lagging);
    let (fault, longest) = (began..Instant::now(), length + PROMISED_STALL);
    let excuse = Excuse { fault, aftermath: length, longest, sign: Sign::BacklogFrom(began) };
    known_bug::may_show("long-lossy-path", excuse.verdict_on(load));
}
at_both_sizes!(a_service_goes_on_with_200_ms_between_its_nodes_and_one_packet_in_twenty_lost);
