//! Two ways in which an aborted request follows a newer one on plain Linux, and so it may here.
//!
//! Each runs the same server and client twice: as a service, and as a plain process on the first node's machine, for
//! which the gateways' machines are plain routers. A busy host may spoil the timing, so each tries until it has shown.

use std::process::Command;

use rustix::process::Pid;

use super::*;
use crate::harness::PATIENCE;
use crate::operating::Companion;

/// Returns the addresses of the plain process and of the service.
fn run_on_both(cluster: &TestCluster, recorder: &str) -> (Companion, [Ipv4Addr; 2]) {
    run_recorder(cluster, recorder);
    let service = cluster.await_state("recorder", State::Protected).address;
    let spawn = || Ok(Command::new("/usr/bin/python3").args(["-BSc", recorder]).spawn()?);
    let process = cluster.lab.network(Machine::Node(1)).unwrap().within(spawn).unwrap();
    (Companion(process), [Machine::Node(1).address(), service])
}

fn connect(cluster: &TestCluster, server: Ipv4Addr, gateway: u16) -> Vec<TcpStream> {
    route_through(cluster, server, gateway, "");
    let stream =
        cluster.among_clients(|| await_value(|| TcpStream::connect((server, 7000)), Result::is_ok)).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    uninterrupted(|| stream.peek(&mut [0])).unwrap();
    vec![stream]
}

fn has_old_followed_new(seen: &[String]) -> bool {
    matches!(seen, [.., new, old] if new == "new-0" && old == "old-0")
}

#[test]
fn behind_a_lasting_queue_an_aborted_request_follows_a_newer_one_on_both() {
    let cluster = TestCluster::with(Layout { nodes: 3, gateways: 2, ..Layout::default() });
    let _lagging = delay_first_gateway(&cluster, 400);
    let (_process, servers) = run_on_both(&cluster, RECORDER);
    for server in servers {
        let attempt = || {
            let [old, reader, new] = [1, 1, 2].map(|gateway| connect(&cluster, server, gateway));
            say_and_give_up(old, "old");
            say(&new, "new");
            ask(&new[0]);
            ask(&reader[0])
        };
        await_value(attempt, |seen| has_old_followed_new(seen));
    }
}

#[test]
fn after_a_standstill_a_server_that_waits_in_an_aborted_request_ends_a_newer_one_first_on_both() {
    let cluster = TestCluster::with(Layout { nodes: 3, gateways: 1, ..Layout::default() });
    let waiting = THREADED_RECORDER.replace("zlib.compress(bytes(1 << 19))", "threading.Event().wait(0.05)");
    let (process, [plain, service]) = run_on_both(&cluster, &waiting);
    let set_paused = |server, is_paused| match (server == plain, is_paused) {
        (true, true) => kill_process(Pid::from_child(&process.0), Signal::STOP).unwrap(),
        (true, false) => kill_process(Pid::from_child(&process.0), Signal::CONT).unwrap(),
        (false, true) => drop(cluster.ok("dev fault pause nodes")),
        (false, false) => drop(cluster.ok("dev fault resume nodes")),
    };
    for server in [plain, service] {
        let attempt = || {
            let [old, new, reader] = [(); 3].map(|()| connect(&cluster, server, 1));
            set_paused(server, true);
            say_and_give_up(old, "old");
            thread::sleep(TIMEOUT);
            say(&new, "new");
            set_paused(server, false);
            ask(&new[0]);
            thread::sleep(2 * TIMEOUT);
            ask(&reader[0])
        };
        await_value(attempt, |seen| has_old_followed_new(seen));
    }
}
