//! Losing a gateway costs no connection, whether it is one of a pair or on the client's own machine.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::thread;
use std::time::Duration;

use control::health::State;
use control::home::{default_port, second_port};
use lab::dev::Machine;
use lab::load::{Load, Target};
use rustix::process::{Pid, Signal, kill_process};
use wire::Role;

use crate::harness::{TestCluster, assert_unharmed, await_flow, await_value, reference_load};

fn run_both(cluster: &TestCluster) -> [Target; 2] {
    [cluster.run_redis("kv", ""), cluster.run_dispatch("depot", "", "")]
}

#[test]
fn either_gateway_of_a_pair_may_be_killed_or_paused() {
    let cluster = TestCluster::start();
    let load = cluster.load(&run_both(&cluster), reference_load());
    for (fault, cure) in [("kill", "restart"), ("pause", "resume")] {
        for (victim, survivor) in [(1, 2), (2, 1)] {
            cluster.await_route_via(&[1, 2]);
            await_flow(&load, 1);
            cluster.ok(&format!("dev fault {fault} g{victim}"));
            cluster.await_route_via(&[survivor]);
            await_flow(&load, 3);
            cluster.ok(&format!("dev fault {cure} g{victim}"));
        }
    }
    assert_unharmed(load);
}

#[test]
fn a_gateway_on_the_clients_own_machine_outlasts_a_failover_and_its_own_crash() {
    // This machine has no route to the shared gateways.
    const CLIENT: Machine = Machine::Control(3);
    let cluster = TestCluster::start();
    let targets = run_both(&cluster);
    let network = cluster.lab.network(CLIENT).unwrap();
    cluster.ok(&format!("issue gateway own --address {} --out own", CLIENT.address()));
    let start_gateway = || {
        let mut gateway = cluster.command("gateway --local");
        cluster.lab.spawn(CLIENT, gateway.env("UNDERSTUDY_HOME", cluster.scratch("own"))).unwrap();
        let health = second_port(SocketAddr::new(CLIENT.address().into(), default_port(Role::Gateway)));
        await_value(|| network.within(|| Ok(TcpStream::connect(health)?)), Result::is_ok).unwrap();
    };
    start_gateway();
    let load = network.within(|| Load::start(&targets, &reference_load())).unwrap();

    for name in ["kv", "depot"] {
        await_flow(&load, 1);
        let primary = cluster.await_state(name, State::Protected).primary.unwrap();
        cluster.ok(&format!("dev fault kill {primary}"));
        await_flow(&load, 2);
        cluster.ok(&format!("dev fault restart {primary}"));
        await_value(|| cluster.services(), |all| all.iter().all(|it| it.state == State::Protected));
    }
    let is_gateway =
        |pid: &Pid| fs::read_to_string(format!("/proc/{pid}/cmdline")).is_ok_and(|it| it.contains("--local"));
    let gateway = cluster.processes(CLIENT, "understudy").into_iter().find(is_gateway).unwrap();
    kill_process(gateway, Signal::KILL).unwrap();
    await_value(|| cluster.lab.processes(CLIENT).len(), |count| *count == 1);
    start_gateway();
    await_flow(&load, 2);
    assert_unharmed(load);
}

#[test]
fn probes_of_idle_connections_find_the_gateway_that_is_left() {
    // Redis drops a client that misses three probes, a second apart.
    const UNTIL_DROPPED: Duration = Duration::from_secs(5);
    let cluster = TestCluster::start();
    cluster.ok("run kv -- redis-server --protected-mode no --tcp-keepalive 1");
    let ping = |mut stream: &TcpStream| {
        stream.write_all(b"PING\r\n").unwrap();
        stream.read_exact(&mut [0; b"+PONG\r\n".len()]).unwrap();
    };
    let idle: Vec<_> = (0..16).map(|_| cluster.connect("kv", 6379)).inspect(|stream| ping(stream)).collect();
    thread::sleep(UNTIL_DROPPED / 10);
    cluster.ok("dev fault kill g1");
    thread::sleep(UNTIL_DROPPED);
    idle.iter().for_each(ping);
}

#[test]
fn clients_do_not_take_an_outage_for_the_length_of_a_round_trip() {
    const OUTAGE: Duration = Duration::from_secs(2);
    const REQUESTS: usize = 12;
    let cluster = TestCluster::start();
    cluster.run_redis("kv", "");
    let service = cluster.await_state("kv", State::Protected);
    let backups = service.members.iter().filter(|node| Some(**node) != service.primary);
    let backups: String = backups.map(|node| format!(" {node}")).collect();
    let clients: Vec<_> = (0..16).map(|_| cluster.connect("kv", 6379)).collect();
    clients.iter().for_each(|client| client.set_nodelay(true).unwrap());
    // Too large for Linux to send them all again in one segment.
    let request = format!("SET key {}\r\n", "x".repeat(1000));
    let ask = || clients.iter().for_each(|mut client| client.write_all(request.as_bytes()).unwrap());
    let hear =
        || clients.iter().for_each(|mut client| client.read_exact(&mut [0; b"+OK\r\n".len()]).unwrap());

    cluster.ok(&format!("dev fault pause{backups}"));
    for _ in 0..REQUESTS {
        ask();
        thread::sleep(Duration::from_millis(10));
    }
    thread::sleep(OUTAGE);
    cluster.ok(&format!("dev fault resume{backups}"));
    (0..REQUESTS).for_each(|_| hear());

    // Linux shows each round trip as `rtt:MEAN/DEVIATION`, in milliseconds. The timeout follows from those.
    let sockets = cluster.ok("dev exec -- ss --tcp --info dport = 6379");
    let mean = |word: &str| word.strip_prefix("rtt:")?.split_once('/')?.0.parse::<f64>().ok();
    let means: Vec<_> = sockets.split_whitespace().filter_map(mean).collect();
    let misled = means.iter().filter(|mean| **mean > OUTAGE.as_millis() as f64 / 8.0).count();
    assert!(means.len() == clients.len() && misled < clients.len() / 2, "{sockets}");
}
