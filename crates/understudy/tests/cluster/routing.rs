//! Clients' routes follow the gateways that can serve, with `understudy route` and with BGP.

use std::fs;
use std::io::{Read, Write};
use std::net::UdpSocket;
use std::time::{Duration, Instant};

use lab::dev::{GatewayFault, Lag, Layout, Machine, Target};
use lab::load::Plan;
use routing::tools::Tool;

use crate::harness::{PROMISED_STALL, TestCluster, assert_unharmed, await_value, light_load, uninterrupted};

const FIRST: Machine = Machine::Gateway(1);

fn three_nodes(bgp: bool) -> TestCluster {
    TestCluster::with(Layout { nodes: 3, bgp, ..Layout::default() })
}

/// With so many connections that the route is sure to send some through each gateway.
fn spread_load() -> Plan {
    Plan { connections: 32, ..light_load() }
}

fn assert_routed_around(cluster: &TestCluster, faults: &[GatewayFault], plan: Plan) {
    let load = cluster.load(&[cluster.run_redis("kv", "")], plan);
    for &fault in faults {
        cluster.await_route_via(&[1, 2]);
        load.wait_for_answers(100).unwrap();
        cluster.lab.strike_gateway(FIRST, fault).unwrap();
        cluster.await_route_via(&[2]);
        load.wait_for_answers(200).unwrap();
        cluster.lab.mend_gateway(FIRST, fault).unwrap();
    }
    cluster.await_route_via(&[1, 2]);
    assert_unharmed(load);
}

#[test]
fn bgp_withdraws_a_gateway_that_is_stopped_killed_frozen_or_cut_off() {
    use GatewayFault::*;
    assert_routed_around(&three_nodes(true), &[Stop, Kill, Freeze, Cut], spread_load());
}

#[test]
fn a_gateway_that_loses_large_packets_gives_way() {
    let plan = Plan { transfers: 2, ..spread_load() };
    assert_routed_around(&three_nodes(false), &[GatewayFault::LargePackets], plan);
}

/// A queue begins with a silence, which takes the route away for a while. Then answers to probes come as often as ever.
#[test]
fn a_gateway_behind_a_queue_gives_way_for_as_long_as_that_lasts() {
    let cluster = three_nodes(false);
    let load = cluster.load(&[cluster.run_redis("kv", "")], spread_load());
    for delay_ms in [2400, 700] {
        cluster.await_route_via(&[1, 2]);
        let lag = Lag { delay_ms, jitter_ms: 0, duplicate_percent: 0 };
        let _queue = cluster.lab.lag(FIRST, &[1, 2, 3].map(Machine::Node), lag).unwrap();
        let end = Instant::now() + Duration::from_millis(delay_ms.into()) + PROMISED_STALL;
        cluster.await_route_via(&[2]);
        while Instant::now() < end {
            load.wait_for_answers(20).unwrap();
            let routes = cluster.ok("dev exec -- ip route show");
            assert!(!routes.contains(&format!("via {} ", FIRST.address())), "{delay_ms} ms: {routes}");
        }
    }
    cluster.await_route_via(&[1, 2]);
    assert_unharmed(load);
}

/// It still reaches its clients, and the primary that is then replaced.
#[test]
fn a_gateway_that_is_cut_off_with_its_rack_gives_way() {
    let cluster = three_nodes(false);
    let load = cluster.load(&[cluster.run_redis("kv", "")], spread_load());
    let primary = crate::harness::machine(cluster.status("kv").primary.unwrap());
    cluster.await_route_via(&[1, 2]);
    cluster.lab.cut_off_together([FIRST, primary]).unwrap();
    cluster.await_route_via(&[2]);
    load.wait_for_answers(200).unwrap();
    cluster.lab.heal_all().unwrap();
    cluster.await_route_via(&[1, 2]);
    assert_unharmed(load);
}

#[test]
fn bgp_prefers_the_better_gateway_and_keeps_the_last_however_bad() {
    let cluster = three_nodes(true);
    let load = cluster.load(&[cluster.run_redis("kv", "")], spread_load());
    let primary = crate::harness::machine(cluster.status("kv").primary.unwrap());
    let backups = Vec::from_iter((1..=3).map(Machine::Node).filter(|it| *it != primary).map(Target::from));
    cluster.await_route_via(&[1, 2]);
    cluster.lab.partition(&[FIRST.into()], &backups).unwrap();
    await_value(|| cluster.ok("gateways"), |table| table.contains("out of reach of most services"));
    cluster.await_route_via(&[2]);
    cluster.ok("dev fault kill g2");
    cluster.await_route_via(&[1]);
    load.wait_for_answers(200).unwrap();
    assert_unharmed(load);
}

#[test]
fn bfd_comes_from_lawful_ports_and_a_gateway_without_it_says_so_and_gives_way() {
    let cluster = three_nodes(true);
    cluster.run_redis("kv", "");
    let router = cluster.lab.network(Machine::Clients).unwrap();
    let refuse = |packets: &str| {
        let chain =
            format!("chain c {{\ntype filter hook input priority 0;\nudp dport 3784 {packets} drop\n}}");
        router.run(
            Tool::Nft,
            &format!("table ip strict\nflush table ip strict\ntable ip strict {{\n{chain}\n}}"),
        )
    };
    refuse(&format!("ip saddr {}", FIRST.address())).unwrap();
    let table = await_value(|| cluster.ok("gateways"), |table| table.contains("g1 warns: BFD is down"));
    assert!(!table.contains("g2 warns"), "{table}");
    cluster.await_route_via(&[2]);
    assert!(cluster.ok("status").contains("at g1, BFD is down"));

    refuse("udp sport < 49152").unwrap();
    cluster.await_route_via(&[1, 2]);
    await_value(|| cluster.ok("gateways"), |table| !table.contains("warns"));

    // BIRD may have drawn a lawful port by chance.
    let bind =
        |machine, port| cluster.lab.network(machine)?.within(|| Ok(UdpSocket::bind(("0.0.0.0", port))?));
    let (listener, low) = (bind(Machine::Node(1), 3784).unwrap(), bind(FIRST, 2000).unwrap());
    listener.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    low.send_to(b"hello", (Machine::Node(1).address(), 3784)).unwrap();
    assert!(uninterrupted(|| listener.recv_from(&mut [0; 9])).unwrap().1.port() >= 49152);
}

fn each_block_has_one_gateway_and_goes_to_another_when_that_fails(bgp: bool) {
    let cluster = TestCluster::with(Layout { nodes: 3, bgp, blocks: true, ..Layout::default() });
    let targets =
        [1, 5, 9].map(|host| cluster.run_redis(&format!("kv{host}"), &format!("--address 10.200.0.{host}")));
    let load = cluster.load(&targets, light_load());
    let hops = || {
        [0, 4, 8].map(|block| {
            let route = cluster.ok(&format!("dev exec -- ip route show 10.200.0.{block}/30"));
            Vec::from_iter(
                (1..=2).filter(|it| route.contains(&format!("via {} ", Machine::Gateway(*it).address()))),
            )
        })
    };
    cluster.await_route_via(&[1, 2]);
    let before = await_value(hops, |hops| hops.iter().all(|it| it.len() == 1));
    let (active, standby) = (before[0][0], 3 - before[0][0]);
    cluster.lab.strike_gateway(Machine::Gateway(active), GatewayFault::Freeze).unwrap();
    await_value(hops, |hops| hops.iter().all(|it| *it == [standby]));
    load.wait_for_answers(200).unwrap();
    cluster.lab.mend_gateway(Machine::Gateway(active), GatewayFault::Freeze).unwrap();
    await_value(hops, |hops| hops[0] == [active]);
    assert_unharmed(load);
}

#[test]
fn route_sends_each_block_through_one_gateway() {
    each_block_has_one_gateway_and_goes_to_another_when_that_fails(false);
}

#[test]
fn bgp_sends_each_block_through_one_gateway() {
    each_block_has_one_gateway_and_goes_to_another_when_that_fails(true);
}

#[test]
fn a_firewall_that_drops_invalid_packets_freezes_no_connection() {
    let cluster = three_nodes(false);
    let firewall = "table inet firewall { chain forward { type filter hook forward priority 0; ct state invalid drop; }; }";
    for gateway in ["g1", "g2"] {
        cluster.ok(&format!("dev exec --on {gateway} -- nft '{firewall}'"));
    }
    cluster.run_redis("kv", "");
    let clients = Vec::from_iter((0..24).map(|_| cluster.connect("kv", 6379)));
    // More than a window, so that a gateway which has missed it no longer knows the connection.
    let word = "x".repeat(60_000);
    let (request, answer) = (format!("ECHO {word}\r\n"), format!("${}\r\n{word}\r\n", word.len()));
    let echo = |times| {
        for mut client in clients.iter().cycle().take(times * clients.len()) {
            let mut heard = vec![0; answer.len()];
            client.write_all(request.as_bytes()).and_then(|()| client.read_exact(&mut heard)).unwrap();
            assert!(heard == answer.as_bytes());
        }
    };
    echo(1);
    cluster.lab.strike_gateway(FIRST, GatewayFault::Freeze).unwrap();
    cluster.await_route_via(&[2]);
    echo(20);
    cluster.lab.mend_gateway(FIRST, GatewayFault::Freeze).unwrap();
    cluster.await_route_via(&[1, 2]);
    echo(2);
}

#[test]
fn wrong_peers_and_gateways_are_refused_with_the_cause() {
    let cluster = three_nodes(true);
    let understudy = crate::harness::UNDERSTUDY;
    for (arguments, cause) in [
        ("announce 10.100.1.2 --as 65001 --peer 10.100.0.1,65000", "not this machine's address"),
        ("announce 10.100.16.1 --as 65001 --peer 10.100.16.1,65000", "name its router"),
        ("announce 10.100.16.1 --as 65001 --peer 192.0.2.254,65000", "none of this machine's links"),
        ("announce 10.100.16.1 --as 65001 --peer 10.100.0.1", "its AS"),
        ("route 10.200.0.0/16 --via 192.0.2.4", "this machine's own links"),
        ("route 10.0.0.0/8 --via 10.100.1.1", "a gateway's own address"),
    ] {
        cluster.refused(&format!("dev exec --on n1 -- {understudy} {arguments}"), cause);
    }
    // Only the router can tell that this is wrong.
    cluster.processes(FIRST, "bird").into_iter().for_each(|bird| {
        rustix::process::kill_process(bird, rustix::process::Signal::KILL).unwrap();
    });
    await_value(|| cluster.lab.processes(FIRST).len(), |count| *count == 1);
    let mut announce = cluster.command("announce 10.100.1.1 --as 65002 --peer 10.100.0.1,65000");
    cluster.lab.spawn(FIRST, announce.env("TMPDIR", cluster.scratch(""))).unwrap();
    await_value(|| fs::read_to_string(cluster.lab.log(FIRST)).unwrap(), |log| log.contains("Bad peer AS"));
}

#[test]
fn routes_that_linux_drops_come_back_and_a_gateway_that_cannot_forward_gives_way() {
    let cluster = three_nodes(false);
    cluster.run_redis("kv", "");
    for (machine, device) in [(Machine::Clients, "eth0"), (FIRST, "understudy0")] {
        let network = cluster.lab.network(machine).unwrap();
        let routes = || network.within(|| routing::tools::routed(&["root", "10.200.0.0/16"])).unwrap();
        for fault in
            [format!("link set {device} down\nlink set {device} up"), "route del 10.200.0.0/16".into()]
        {
            cluster.await_route_via(&[1, 2]);
            let before = routes();
            assert!(!before.is_empty());
            network.within(|| routing::tools::Tool::Ip.run(&fault)).unwrap();
            await_value(routes, |now| now.is_superset(&before));
        }
    }
    for (setting, gateways) in [(0, &[2][..]), (1, &[1, 2])] {
        cluster.ok(&format!("dev exec --on g1 -- sysctl net.ipv4.ip_forward={setting}"));
        cluster.await_route_via(gateways);
        cluster.connect("kv", 6379);
    }
}
