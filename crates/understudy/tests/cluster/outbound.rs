//! Services as clients: of a database, a name server and one another.

use std::collections::BTreeSet;
use std::net::{TcpListener, UdpSocket};
use std::process::Command;
use std::sync::mpsc::{self, Receiver};
use std::{fs, thread};

use lab::dev::{Layout, Machine, Target};

use crate::harness::{PROMISED_STALL, TestCluster, await_value, uninterrupted};
use crate::moves::{crash_and_drain, four_nodes, source};

/// Serves a UDP port of the clients' machine until the test ends, and passes on what arrives.
fn listen(cluster: &TestCluster, port: u16, answer: fn(&[u8]) -> Option<Vec<u8>>) -> Receiver<Vec<u8>> {
    let clients = cluster.lab.network(Machine::Clients).unwrap();
    let socket = clients.within(|| Ok(UdpSocket::bind((Machine::Clients.address(), port))?)).unwrap();
    let (arrivals, arrived) = mpsc::channel();
    let mut buffer = [0; 512];
    thread::spawn(move || {
        while let Ok((length, from)) = uninterrupted(|| socket.recv_from(&mut buffer))
            && arrivals.send(buffer[..length].to_vec()).is_ok()
        {
            answer(&buffer[..length]).map(|answer| socket.send_to(&answer, from));
        }
    });
    arrived
}

/// DNS: every name has the address of the clients' machine, and no other record.
fn resolve(query: &[u8]) -> Option<Vec<u8>> {
    let (id, question) = (&query[..2], &query[12..]);
    let wants_address = question.ends_with(&[0, 1, 0, 1]);
    let header = [0x81, 0x80, 0, 1, 0, wants_address.into(), 0, 0, 0, 0];
    let record =
        [&[0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 0, 0, 4][..], &Machine::Clients.address().octets()].concat();
    Some([id, &header, question, if wants_address { &record } else { &[] }].concat())
}

/// Runs `caller.py` against a Redis, and moves these services meanwhile.
fn each_write_arrives_once(cluster: &TestCluster, database_name: &str, database: &str, moved: &[&str]) {
    let (queries, datagrams) = (listen(cluster, 53, resolve), listen(cluster, 7001, |_| None));
    let resolver = format!("nameserver {}\noptions timeout:1 attempts:5\n", Machine::Clients.address());
    fs::write(cluster.scratch("resolv.conf"), resolver).unwrap();
    let redis = |command| format!("dev exec -- redis-cli -h {database} {command}");
    await_value(|| cluster.command(&redis("ping")).output().unwrap(), |ping| ping.stdout == b"PONG\n");
    cluster.ok(&format!(
        "run caller --copy resolv.conf:/etc/resolv.conf --copy '{}:/caller.py' -- python3 /caller.py {database_name} listener.test",
        source("caller.py").display()
    ));

    let written = || cluster.ok(&redis("llen tokens")).trim().parse::<usize>().unwrap();
    for name in moved {
        crash_and_drain(cluster, name, || {
            let wanted = written() + 10;
            await_value(written, |count| *count >= wanted);
        });
    }
    let remembered = std::io::read_to_string(cluster.connect("caller", 7000)).unwrap();
    assert_eq!(cluster.ok(&redis("lrange tokens 0 -1")).trim(), remembered);

    // A datagram may be lost with a primary, but none may come from a past that was undone.
    let remembered: BTreeSet<_> = remembered.lines().map(str::as_bytes).collect();
    let datagrams: Vec<_> = datagrams.try_iter().collect();
    let distinct: BTreeSet<_> = datagrams.iter().map(Vec::as_slice).collect();
    println!("{} writes, {} datagrams, {} distinct", remembered.len(), datagrams.len(), distinct.len());
    assert!(distinct.is_subset(&remembered));
    // A takeover repeats none. Only those that a gateway is slow to confirm are sent again.
    assert!(datagrams.len() - distinct.len() <= distinct.len() / 10);
    assert!(distinct.len() > remembered.len() / 2 && queries.try_iter().count() >= remembered.len());
}

#[test]
fn an_outside_database_sees_each_write_once_through_a_crash_and_a_drain() {
    let cluster = TestCluster::with(four_nodes());
    let mut redis = Command::new("redis-server");
    cluster.lab.spawn(Machine::Clients, redis.args(["--protected-mode", "no", "--save", ""])).unwrap();
    each_write_arrives_once(&cluster, "database.test", &Machine::Clients.address().to_string(), &["caller"]);
}

#[test]
fn a_call_from_one_service_to_another_outlasts_the_moves_of_both() {
    // Each service has its own thread of a gateway.
    let cluster = TestCluster::with(Layout { gateway_threads: 2, ..four_nodes() });
    let database = cluster.run_redis("kv", "").address.ip().to_string();
    each_write_arrives_once(&cluster, &database, &database, &["caller", "kv"]);
}

#[test]
fn a_service_connects_only_to_where_it_may_and_by_default_to_no_daemon() {
    const TRIES: &str = "import socket, sys
for place in sys.argv[1:]:
    host, port = place.split(':')
    print(socket.socket().connect_ex((host, int(port))) == 0, end=' ')
print('done')";
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let listen = || TcpListener::bind((Machine::Clients.address(), 0)).unwrap();
    let listeners = cluster.among_clients(|| [listen(), listen()]);
    let [first, second] = listeners.each_ref().map(|it| it.local_addr().unwrap());
    let health = format!("{}:7411", Machine::Gateway(1).address());
    fs::write(cluster.scratch("tries.py"), TRIES).unwrap();
    let cases = [
        ("usual", String::new(), "True True False"),
        ("picky", format!("--connect-to {second} --connect-to {health}"), "False True True"),
        ("mute", "--connect-to none".into(), "False False False"),
    ];
    for (name, options, expected) in cases {
        let command = format!("python3 /tries.py {first} {second} {health}");
        cluster.ok(&format!("run {name} {options} --copy tries.py:/tries.py -- {command}"));
        let said = await_value(|| cluster.ok(&format!("logs {name}")), |said| said.contains("done"));
        assert_eq!(said.lines().next().unwrap(), format!("{expected} done"), "{name}");
    }
}

#[test]
fn a_narrower_connect_to_holds_at_a_gateway_without_etcd() {
    let cluster = TestCluster::with(Layout { nodes: 3, gateways: 1, ..Layout::default() });
    let listener = cluster.among_clients(|| TcpListener::bind((Machine::Clients.address(), 0)).unwrap());
    let place = listener.local_addr().unwrap();
    let call = format!("exec app -- bash -c ': </dev/tcp/{}/{}'", place.ip(), place.port());
    let datagrams = listen(&cluster, 7001, |_| None);
    cluster.ok("run app -- sleep 600");
    cluster.ok(&call);
    cluster.lab.partition(&[Target::Gateways], &[Target::Etcd]).unwrap();
    cluster.ok("update app --connect-to none");
    let connects = || cluster.command(&call).output().unwrap().status.success();
    assert!(!connects());
    cluster.ok(&format!("exec app -- bash -c 'echo >/dev/udp/{}/7001'", place.ip()));
    assert!(datagrams.recv_timeout(PROMISED_STALL).is_err(), "a datagram left");

    cluster.lab.heal_all().unwrap();
    assert!(!connects());
    cluster.ok("update app --undo");
    await_value(connects, |connects| *connects);
}

#[test]
fn a_long_datagram_that_forbids_splitting_is_refused_unless_the_operator_overrides_that() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let script = format!(
        "from socket import *\ns = socket(type=SOCK_DGRAM); s.setsockopt(IPPROTO_IP, 10, 2)\n\
         try: print(s.sendto(bytes(1400), (\"{}\", 9)))\nexcept OSError as error: print(error.strerror)",
        Machine::Clients.address()
    );
    for (name, options, said) in
        [("plain", "", "Message too long\n"), ("old", "--sysctl net.ipv4.ip_no_pmtu_disc=1", "1400\n")]
    {
        cluster.ok(&format!("run {name} {options} -- sleep infinity"));
        assert_eq!(cluster.ok(&format!("exec {name} -- python3 -c '{script}'")), said);
    }
}
