//! Datagrams for a client that has asked for them once, from a service that may connect to few places.

use std::fs;
use std::net::UdpSocket;
use std::time::Duration;

use lab::dev::{Layout, Machine};

use crate::harness::{PROMISED_STALL, TestCluster, await_value, uninterrupted};

const FEED: &str = "import socket, time
own = socket.socket(type=socket.SOCK_DGRAM)
own.bind(('', 7000))
_, subscriber = own.recvfrom(1)
while True:
    own.sendto(b'news', subscriber)
    time.sleep(0.05)";

const FEEDS: &str = "import socket, time
own = socket.socket(type=socket.SOCK_DGRAM)
own.bind(('', 7000))
own.settimeout(0.05)
subscribers = set()
while True:
    try: subscribers.add(own.recvfrom(1)[1])
    except OSError: [own.sendto(b'news' * 1000, it) for it in subscribers]";

#[test]
fn subscribers_behind_two_gateways_all_hear_before_and_after_a_drain() {
    let cluster = TestCluster::with(Layout { nodes: 4, ..Layout::default() });
    fs::write(cluster.scratch("feeds.py"), FEEDS).unwrap();
    cluster.ok("run feeds --connect-to none --copy feeds.py:/feeds.py -- python3 /feeds.py");
    cluster.await_route_via(&[1, 2]);
    let address = cluster.status("feeds").address;
    let hears = |socket: &UdpSocket| uninterrupted(|| socket.recv(&mut [0; 4])).is_ok();
    let sockets = [(); 12].map(|()| {
        let socket = cluster.among_clients(|| UdpSocket::bind((Machine::Clients.address(), 0)).unwrap());
        socket.connect((address, 7000)).unwrap();
        socket.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
        await_value(|| socket.send(b"?").is_ok() && hears(&socket), |it| *it);
        socket
    });
    let all_hear = || {
        for socket in &sockets {
            socket.set_nonblocking(true).unwrap();
            while hears(socket) {}
            socket.set_nonblocking(false).unwrap();
            await_value(|| hears(socket), |it| *it);
        }
    };
    all_hear();
    cluster.ok(&format!("drain {}", cluster.status("feeds").primary.unwrap()));
    all_hear();
}

#[test]
fn datagrams_leave_a_gateway_that_has_lost_their_host_though_it_answers_no_ping() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    fs::write(cluster.scratch("feed.py"), FEED).unwrap();
    cluster.ok("run feed --copy feed.py:/feed.py -- python3 /feed.py");
    cluster.ok("dev fault kill g2");
    cluster.await_route_via(&[1]);
    cluster.among_clients(|| fs::write("/proc/sys/net/ipv4/icmp_echo_ignore_all", "1").unwrap());
    let socket = cluster.among_clients(|| UdpSocket::bind((Machine::Clients.address(), 0)).unwrap());
    socket.connect((cluster.status("feed").address, 7000)).unwrap();
    let hears = |time| {
        socket.set_read_timeout(Some(time)).unwrap();
        uninterrupted(|| socket.recv(&mut [0; 4])).is_ok()
    };
    await_value(|| socket.send(b"?").is_ok() && hears(Duration::from_millis(200)), |it| *it);
    cluster.ok("dev fault restart g2");
    cluster.await_route_via(&[1, 2]);
    cluster.lab.partition(&[Machine::Gateway(1).into()], &[Machine::Clients.into()]).unwrap();
    cluster.await_route_via(&[2]);
    while hears(Duration::from_millis(1)) {}
    let verdict = hears(PROMISED_STALL).then_some(()).ok_or("all went one way".into());
    known_bug::may_show("calls-through-a-withdrawn-gateway", verdict);
}

#[test]
fn a_subscriber_goes_on_hearing_after_its_gateway_has_restarted() {
    let cluster = TestCluster::with(Layout { nodes: 3, gateways: 1, ..Layout::default() });
    fs::write(cluster.scratch("feed.py"), FEED).unwrap();
    let hears = |socket: &UdpSocket, time| {
        socket.set_read_timeout(Some(time)).unwrap();
        uninterrupted(|| socket.recv(&mut [0; 4])).is_ok()
    };
    let ask = |socket: &UdpSocket| {
        await_value(|| socket.send(b"?").is_ok() && hears(socket, Duration::from_millis(200)), |it| *it);
    };
    let subscribe = |name: &str, allowed: &str| {
        cluster.ok(&format!("run {name} --connect-to {allowed} --copy feed.py:/feed.py -- python3 /feed.py"));
        let socket = cluster.among_clients(|| UdpSocket::bind((Machine::Clients.address(), 0)).unwrap());
        socket.connect((cluster.status(name).address, 7000)).unwrap();
        ask(&socket);
        socket
    };
    let named = subscribe("open", &Machine::Clients.address().to_string());
    let unnamed = subscribe("closed", "none");

    cluster.ok("dev fault kill g1");
    for socket in [&named, &unnamed] {
        while hears(socket, Duration::from_millis(200)) {}
    }
    cluster.ok("dev fault restart g1");
    await_value(|| hears(&named, Duration::from_millis(200)), |it| *it);
    assert!(hears(&unnamed, PROMISED_STALL), "it heard nothing more");

    // Only the image can tell a new primary of this subscriber.
    cluster.ok(&format!("dev fault kill {}", cluster.status("closed").primary.unwrap()));
    while hears(&unnamed, Duration::from_millis(30)) {}
    assert!((0..10).all(|_| hears(&unnamed, PROMISED_STALL)), "it was forgotten in a failover");
}
