//! Losing a gateway costs no connection, whether it is one of a pair or on the client's own machine.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::Duration;

use control::health::State;
use control::home::{default_port, second_port};
use lab::dev::{self, Layout, Machine};
use lab::load::{Load, Plan, Target};
use rustix::process::{Pid, Signal, kill_process};
use socket2::{Domain, Socket, Type};
use wire::Role;

use crate::harness::{PATIENCE, PROMISED_STALL, TestCluster, assert_unharmed, await_value, light_load};
use crate::moves::four_nodes;
use crate::sizes::{Size, at_both_sizes};

fn run_both(cluster: &TestCluster) -> [Target; 2] {
    [cluster.run_redis("kv", ""), cluster.run_dispatch("depot", "", "")]
}

fn start_own_gateway(cluster: &TestCluster, machine: Machine) {
    start_gateway(cluster, machine, "--local");
}

fn start_gateway(cluster: &TestCluster, machine: Machine, options: &str) {
    let (name, network) = (format!("own-{machine}"), cluster.lab.network(machine).unwrap());
    if !cluster.scratch(&name).exists() {
        cluster.ok(&format!("issue gateway {name} --address {} --out {name}", machine.address()));
    }
    let mut gateway = cluster.command(&format!("gateway {options}"));
    cluster.lab.spawn(machine, gateway.env("UNDERSTUDY_HOME", cluster.scratch(&name))).unwrap();
    let health = second_port(SocketAddr::new(machine.address().into(), default_port(Role::Gateway)));
    await_value(|| network.within(|| Ok(TcpStream::connect(health)?)), Result::is_ok).unwrap();
}

fn kill_own_gateway(cluster: &TestCluster, machine: Machine) {
    let is_gateway = |pid: &Pid| {
        fs::read_to_string(format!("/proc/{pid}/cmdline"))
            .is_ok_and(|it| it.contains("--local") || it.contains("--clients"))
    };
    let gateway = cluster.processes(machine, "understudy").into_iter().find(is_gateway).unwrap();
    kill_process(gateway, Signal::KILL).unwrap();
    await_value(|| cluster.lab.processes(machine).len(), |count| *count == 1);
}

/// Linux's usual one holds a core for 200 ms when the device comes up, and with it any node's heartbeats there.
#[test]
fn a_gateways_device_has_no_queueing_discipline() {
    let (cluster, gateway) =
        (TestCluster::with(Layout { nodes: 3, ..Layout::default() }), Machine::Gateway(1));
    let show = |words: &str| {
        let run = || Ok(Command::new("sh").args(["-c", words]).output()?.stdout);
        String::from_utf8(cluster.lab.network(gateway).unwrap().within(run).unwrap()).unwrap()
    };
    let device = show("ip -oneline link show type tun");
    assert!(device.contains("qdisc noqueue"), "{device}");
    assert!(!fs::read_to_string(cluster.lab.log(gateway)).unwrap().contains("queueing"));
}

#[test]
fn a_flood_of_datagrams_crowds_no_segment_out_of_a_gateways_device() {
    let cluster =
        TestCluster::with(Layout { nodes: 3, gateways: 1, gateway_threads: 2, ..Layout::default() });
    let (service, network) =
        (cluster.run_redis("kv", "").address, cluster.lab.network(Machine::Gateway(1)).unwrap());
    let dropped = || {
        let output = Command::new("ip").args(["-json", "-stats", "link", "show", "type", "tun"]).output()?;
        let devices: Vec<serde_json::Value> = serde_json::from_slice(&output.stdout)?;
        anyhow::Ok(devices.iter().find_map(|it| it["stats64"]["tx"]["dropped"].as_u64()).unwrap())
    };
    cluster.ok("dev fault pause g1");
    let flood_and_connect = || {
        let flood = UdpSocket::bind("0.0.0.0:0")?;
        (0..20_000).try_for_each(|_| flood.send_to(b"junk", service).map(drop))?;
        let (before, client) = (dropped()?, Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None)?);
        assert_eq!(client.connect(&service.into()).unwrap_err().raw_os_error(), Some(libc::EINPROGRESS));
        Ok((before, dropped()?))
    };
    let (before, after) = network.within(flood_and_connect).unwrap();
    assert!(before > 0 && after == before, "{before}, and then {after}");
    cluster.ok("dev fault resume g1");
    assert_eq!(cluster.ok(&format!("dev exec -- redis-cli -h {} ping", service.ip())), "PONG\n");
}

fn either_gateway_of_a_pair_may_be_killed_or_paused(size: Size) {
    let cluster = TestCluster::with(Layout { gateway_threads: 2, ..Layout::default() });
    let load = cluster.load(&run_both(&cluster), size.load());
    for (fault, cure) in [("kill", "restart"), ("pause", "resume")] {
        for (victim, survivor) in [(1, 2), (2, 1)] {
            cluster.await_route_via(&[1, 2]);
            size.await_flow(&load, 1);
            cluster.ok(&format!("dev fault {fault} g{victim}"));
            cluster.await_route_via(&[survivor]);
            size.await_flow(&load, 3);
            cluster.ok(&format!("dev fault {cure} g{victim}"));
        }
    }
    assert_unharmed(load);
}
at_both_sizes!(either_gateway_of_a_pair_may_be_killed_or_paused);

#[test]
fn a_gateway_that_reaches_no_node_is_not_healthy() {
    let cluster = TestCluster::start();
    // So many that the route is sure to send some through each gateway.
    let load = cluster.load(&[cluster.run_redis("kv", "")], Plan { connections: 64, ..light_load() });
    cluster.lab.partition(&[Machine::Gateway(1).into()], &[dev::Target::Nodes]).unwrap();
    cluster.await_route_via(&[2]);
    load.wait_for_answers(200).unwrap();
    cluster.lab.heal_all().unwrap();
    cluster.await_route_via(&[1, 2]);
    load.wait_for_answers(200).unwrap();
    assert_unharmed(load);
}

#[test]
fn a_gateway_that_flaps_changes_no_primary_and_moves_nothing() {
    let cluster = TestCluster::start();
    let load = cluster.load(&cluster.run_many(4, "--heap 4M"), light_load());
    let places = || Vec::from_iter(cluster.services().into_iter().map(|it| (it.term, it.members)));
    await_value(|| cluster.services(), |all| all.iter().all(|it| it.state == State::Protected));
    let before = places();
    for (fault, cure) in [("kill", "restart"), ("pause", "resume")].repeat(3) {
        cluster.ok(&format!("dev fault {fault} g1"));
        cluster.await_route_via(&[2]);
        cluster.ok(&format!("dev fault {cure} g1"));
        cluster.await_route_via(&[1, 2]);
    }
    load.wait_for_answers(200).unwrap();
    assert_eq!(places(), before);
    assert_unharmed(load);
}

fn a_gateway_on_the_clients_own_machine_outlasts_a_failover_and_its_own_crash(size: Size) {
    // This machine has no route to the shared gateways.
    const CLIENT: Machine = Machine::Control(3);
    let cluster = TestCluster::start();
    let targets = run_both(&cluster);
    let network = cluster.lab.network(CLIENT).unwrap();
    start_own_gateway(&cluster, CLIENT);
    let load = network.within(|| Load::start(&targets, &size.load())).unwrap();

    for name in ["kv", "depot"] {
        size.await_flow(&load, 1);
        let primary = cluster.await_state(name, State::Protected).primary.unwrap();
        cluster.ok(&format!("dev fault kill {primary}"));
        size.await_flow(&load, 2);
        cluster.ok(&format!("dev fault restart {primary}"));
        await_value(|| cluster.services(), |all| all.iter().all(|it| it.state == State::Protected));
    }
    kill_own_gateway(&cluster, CLIENT);
    start_own_gateway(&cluster, CLIENT);
    size.await_flow(&load, 2);
    assert_unharmed(load);
}
at_both_sizes!(a_gateway_on_the_clients_own_machine_outlasts_a_failover_and_its_own_crash);

#[test]
fn clients_on_two_machines_with_one_private_address_are_told_apart() {
    const MACHINES: [Machine; 2] = [Machine::Control(2), Machine::Control(3)];
    const PRIVATE: [u8; 4] = [192, 168, 7, 7];
    let cluster = TestCluster::with(four_nodes());
    let service = cluster.run_redis("kv", "").address;
    let publisher = cluster.connect("kv", 6379);
    for machine in MACHINES {
        let add_address =
            || Ok(Command::new("ip").args(["address", "add", "192.168.7.7/32", "dev", "lo"]).status()?);
        assert!(cluster.lab.network(machine).unwrap().within(add_address).unwrap().success());
        start_own_gateway(&cluster, machine);
    }
    let connect = |machine, port| {
        let new_socket = || Ok(Socket::new(Domain::IPV4, Type::STREAM, None)?);
        let socket = cluster.lab.network(machine).unwrap().within(new_socket).unwrap();
        socket.bind(&SocketAddr::from((PRIVATE, port)).into())?;
        socket.connect_timeout(&service.into(), PATIENCE)?;
        socket.set_read_timeout(Some(PROMISED_STALL))?;
        io::Result::Ok(TcpStream::from(socket))
    };
    let exchange = |mut stream: &TcpStream, request: &str, answer: &str| {
        stream.write_all(request.as_bytes()).unwrap();
        let mut heard = vec![0; answer.len()];
        stream.read_exact(&mut heard).unwrap();
        assert_eq!(String::from_utf8_lossy(&heard), answer);
    };
    // Subscribers only listen, so no packet of theirs shows a new primary the way.
    let subscribers = [(MACHINES[0], 5000), (MACHINES[1], 5001)].map(|(at, port)| connect(at, port).unwrap());
    let greeting = "*3\r\n$9\r\nsubscribe\r\n$4\r\nnews\r\n:1\r\n";
    subscribers.iter().for_each(|it| exchange(it, "SUBSCRIBE news\r\n", greeting));
    let publish = || exchange(&publisher, "PUBLISH news x\r\n", ":2\r\n");
    let hear = || {
        subscribers.iter().for_each(|it| exchange(it, "", "*3\r\n$7\r\nmessage\r\n$4\r\nnews\r\n$1\r\nx\r\n"))
    };

    // Others talk until the gateways have forgotten the subscribers' last ACKs, which they would replay.
    let talkers = [(MACHINES[0], 5002), (MACHINES[1], 5003)].map(|(at, port)| connect(at, port).unwrap());
    for _ in 0..25 {
        talkers.iter().for_each(|it| exchange(it, "PING\r\n", "+PONG\r\n"));
        thread::sleep(Duration::from_millis(100));
    }
    cluster.ok(&format!("drain {}", cluster.status("kv").primary.unwrap()));
    publish();
    hear();

    // Meanwhile the other machine is the only one with that address, and answers with resets.
    kill_own_gateway(&cluster, MACHINES[0]);
    publish();
    thread::sleep(Duration::from_secs(1));
    start_own_gateway(&cluster, MACHINES[0]);
    hear();

    assert_eq!(connect(MACHINES[1], 5000).unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
    assert!(fs::read_to_string(cluster.lab.log(MACHINES[1])).unwrap().contains("same address and port"));
    publish();
    hear();
}

#[test]
fn a_container_that_only_listens_is_reached_after_its_machines_gateway_has_restarted() {
    restart_the_gateway_of_a_container(|_| {});
}

#[test]
fn a_container_that_only_listens_is_reached_though_that_gateways_disk_took_no_writes() {
    restart_the_gateway_of_a_container(|data| fs::create_dir(data.join("containers.new")).unwrap());
}

fn restart_the_gateway_of_a_container(spoil_data_folder: fn(&Path)) {
    const MACHINE: Machine = Machine::Control(3);
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let service = cluster.run_redis("kv", "").address;
    let mut producer = cluster.connect("kv", 6379);
    // Sockets there may use the address, and yet it is none of the gateway's own.
    cluster.ok(&format!("dev exec --on {MACHINE} -- ip route add local 192.168.7.0/24 dev lo"));
    start_own_gateway(&cluster, MACHINE);
    spoil_data_folder(&cluster.scratch(&format!("own-{MACHINE}/data")));
    let new_socket = || Ok(Socket::new(Domain::IPV4, Type::STREAM, None)?);
    let mut worker = cluster.lab.network(MACHINE).unwrap().within(new_socket).unwrap();
    worker.bind(&SocketAddr::from(([192, 168, 7, 7], 5000)).into()).unwrap();
    worker.connect_timeout(&service.into(), PATIENCE).unwrap();
    worker.set_read_timeout(Some(PATIENCE)).unwrap();
    worker.write_all(b"PING\r\nBLPOP jobs 0\r\n").unwrap();
    worker.read_exact(&mut [0; b"+PONG\r\n".len()]).unwrap();

    // Long enough for the worker's last ACK, and then for the primary to give the gateway up.
    thread::sleep(Duration::from_secs(1));
    kill_own_gateway(&cluster, MACHINE);
    producer.write_all(b"RPUSH jobs x\r\n").unwrap();
    producer.read_exact(&mut [0; b":1\r\n".len()]).unwrap();
    thread::sleep(Duration::from_secs(1));
    start_own_gateway(&cluster, MACHINE);
    worker.read_exact(&mut [0; b"*2\r\n$4\r\njobs\r\n$1\r\nx\r\n".len()]).unwrap();
}

const TWINS: [Machine; 2] = [Machine::Control(2), Machine::Control(3)];

/// A socket on each of two machines, with the same address and port, and each behind a gateway with a realm of its own.
fn twin_sockets(cluster: &TestCluster) -> [Socket; 2] {
    TWINS.map(|machine| {
        // Sockets there may use the address, and yet it is none of the gateway's own.
        cluster.ok(&format!("dev exec --on {machine} -- ip route add local 192.168.7.0/24 dev lo"));
        start_gateway(cluster, machine, &in_own_realm(machine));
        let new_socket = || Ok(Socket::new(Domain::IPV4, Type::STREAM, None)?);
        let socket = cluster.lab.network(machine).unwrap().within(new_socket).unwrap();
        socket.bind(&SocketAddr::from(([192, 168, 7, 7], 5000)).into()).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        socket
    })
}

fn in_own_realm(machine: Machine) -> String {
    format!("--clients 192.168.7.0/24 --realm {machine}")
}

fn ping_redis(mut stream: &Socket) {
    stream.write_all(b"PING\r\n").unwrap();
    stream.read_exact(&mut [0; b"+PONG\r\n".len()]).unwrap();
}

#[test]
fn containers_with_one_address_behind_shared_gateways_are_told_apart() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let service = cluster.run_redis("kv", "").address;
    cluster.connect("kv", 6379);
    let [first, second] = twin_sockets(&cluster);
    first.connect_timeout(&service.into(), PATIENCE).unwrap();
    ping_redis(&first);
    let refusal = second.connect_timeout(&service.into(), PATIENCE).unwrap_err();
    assert_eq!(refusal.kind(), io::ErrorKind::ConnectionRefused);
    ping_redis(&first);
}

#[test]
fn a_client_without_its_gateway_keeps_its_port_against_another_realm() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let service = cluster.run_redis("kv", "").address;
    cluster.connect("kv", 6379);
    let [first, second] = twin_sockets(&cluster);
    first.connect_timeout(&service.into(), PATIENCE).unwrap();
    ping_redis(&first);
    kill_own_gateway(&cluster, TWINS[0]);
    // Within one realm it would have the port by then.
    second.connect_timeout(&service.into(), Duration::from_secs(4)).unwrap_err();
    drop(second);
    start_gateway(&cluster, TWINS[0], &in_own_realm(TWINS[0]));
    ping_redis(&first);
}

#[test]
fn a_client_that_only_listens_is_found_through_another_gateway_of_its_named_realm() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    for gateway in [1, 2] {
        let settings = cluster.lab.folder(Machine::Gateway(gateway)).join("machine.toml");
        let declared = fs::read_to_string(&settings).unwrap();
        let (before, after) = declared.split_once("unique_clients = true").unwrap();
        fs::write(settings, [before, "realm = 'site'", after].concat()).unwrap();
    }
    cluster.ok("dev fault restart g1 g2");
    cluster.run_redis("kv", "");
    for gateway in ["g1", "g2"] {
        cluster.await_route_via(&[1, 2]);
        let mut worker = cluster.connect("kv", 6379);
        write!(worker, "PING\r\nBLPOP jobs 0\r\n").unwrap();
        worker.read_exact(&mut [0; b"+PONG\r\n".len()]).unwrap();
        cluster.ok(&format!("dev fault kill {gateway}"));
        cluster.ok("exec kv -- redis-cli rpush jobs x");
        worker.set_read_timeout(Some(PROMISED_STALL)).unwrap();
        worker.read_exact(&mut [0; b"*2\r\n$4\r\njobs\r\n$1\r\nx\r\n".len()]).unwrap();
        cluster.ok(&format!("dev fault restart {gateway}"));
    }
}

#[test]
fn a_connect_waits_while_every_gateway_restarts() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let service = cluster.run_redis("kv", "").address;
    cluster.connect("kv", 6379);
    thread::scope(|scope| {
        let faults = scope.spawn(|| {
            for _ in 0..3 {
                cluster.ok("dev fault kill g1 g2");
                cluster.ok("dev fault restart g1 g2");
            }
        });
        cluster.among_clients(|| {
            while !faults.is_finished() {
                let refusal = TcpStream::connect_timeout(&service, Duration::from_millis(1)).err();
                assert!(
                    refusal.as_ref().is_none_or(|it| it.kind() == io::ErrorKind::TimedOut),
                    "{refusal:?}"
                );
            }
        });
    });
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
