//! Gateways take their clients' packets through AF_XDP, but only where Linux would do no more than pass them on.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use lab::dev::{GatewayFault, Layout, Machine};
use lab::load::Plan;

use crate::harness::{TestCluster, UNDERSTUDY, assert_unharmed, await_value, light_load};

const FIRST: Machine = Machine::Gateway(1);

/// `null` while it is not healthy.
fn health(cluster: &TestCluster) -> serde_json::Value {
    let ask = || {
        let (mut stream, mut answer) = (TcpStream::connect((FIRST.address(), 7411)).ok()?, String::new());
        stream.write_all(b"GET /health HTTP/1.0\r\n\r\n").ok()?;
        stream.read_to_string(&mut answer).ok()?;
        serde_json::from_str(answer.split_once("\r\n\r\n")?.1).ok()
    };
    cluster.among_clients(ask).unwrap_or_default()
}

fn await_rings(cluster: &TestCluster, mut work: impl FnMut()) {
    let counts = || ["xdp_in", "xdp_out"].map(|it| health(cluster)[it].as_u64().unwrap_or(0));
    let before = counts();
    let after_work = || {
        work();
        counts()
    };
    await_value(after_work, |now| now[0] > before[0] + 20 && now[1] > before[1] + 20);
}

#[test]
fn a_killed_gateway_leaves_its_card_to_linux_and_its_successor_attaches_again() {
    let cluster = TestCluster::with(Layout { nodes: 3, gateway_threads: 2, ..Layout::default() });
    let targets = [1, 2].map(|it| cluster.run_redis(&format!("kv{it}"), &format!("--address 10.200.0.{it}")));
    let load = cluster.load(&targets, Plan { connections: 32, transfers: 1, ..light_load() });
    let has_program = || cluster.ok("dev exec --on g1 -- ip link show eth0").contains("xdp");
    await_rings(&cluster, || {});
    assert!(has_program());
    await_value(|| cluster.ok("gateways"), |table| table.contains("AF_XDP on eth0"));

    // The machine outlasts its only process, and answers for itself while that is frozen.
    let machine = cluster.lab.network(FIRST).unwrap();
    cluster.lab.strike_gateway(FIRST, GatewayFault::Freeze).unwrap();
    cluster.among_clients(|| TcpStream::connect((FIRST.address(), 7411))).unwrap();
    cluster.lab.strike_gateway(FIRST, GatewayFault::Kill).unwrap();
    let link =
        || machine.within(|| Ok(routing::tools::command("ip").args(["link", "show", "eth0"]).output()?));
    let link = || String::from_utf8(link().unwrap().stdout).unwrap();
    await_value(link, |it| it.contains("eth0") && !it.contains("xdp"));

    let mut again = std::process::Command::new("setpriv");
    // With no more rights than its unit gives it.
    again.args(["--bounding-set=-all,+net_admin,+bpf,+net_raw,+ipc_lock", UNDERSTUDY]);
    again.arg("gateway").env("UNDERSTUDY_HOME", cluster.lab.folder(FIRST));
    cluster.lab.adopt(machine.within(|| Ok(again.spawn()?.id())).unwrap()).unwrap();
    await_rings(&cluster, || {});
    assert_unharmed(load);
}

#[test]
fn what_a_gateways_machine_is_told_to_do_with_packets_holds_for_open_connections() {
    let cluster = TestCluster::with(Layout { nodes: 3, gateways: 1, ..Layout::default() });
    cluster.run_redis("kv", "");
    let client = cluster.connect("kv", 6379);
    let ask = || (&client).write_all(b"PING\r\n").unwrap();
    let is_answered = |millis| {
        client.set_read_timeout(Some(Duration::from_millis(millis))).unwrap();
        let mut answer = [0; 7];
        (&client).read_exact(&mut answer).is_ok_and(|()| answer == *b"+PONG\r\n")
    };
    let talk = || {
        for _ in 0..25 {
            ask();
            assert!(is_answered(3000));
        }
    };
    let on_gateway = |command: &str| cluster.ok(&format!("dev exec --on g1 -- {command}"));
    let clients = Machine::Clients.address();
    let wall =
        "nft 'table inet wall { chain through { type filter hook forward priority 0; policy drop; }; }'";
    for (block, unblock, cause) in [
        (wall, "nft delete table inet wall", "the firewall's table wall"),
        (
            "tc qdisc add dev eth0 root tbf rate 1gbit burst 1m latency 1s",
            "tc qdisc del dev eth0 root",
            "tbf",
        ),
        ("ip rule add iif eth0 to 10.200.0.0/16 blackhole", "ip rule del iif eth0", "rules for routing"),
        ("sysctl net.ipv4.ip_forward=0", "sysctl net.ipv4.ip_forward=1", "not plainly routed"),
    ] {
        await_rings(&cluster, talk);
        on_gateway(block);
        await_value(|| health(&cluster)["path"].to_string(), |path| path.contains(cause));
        ask();
        let passes = is_answered(if cause == "tbf" { 3000 } else { 100 });
        assert_eq!(passes, cause == "tbf", "{cause}");
        on_gateway(unblock);
        assert!(passes || is_answered(3000));
    }

    // Only Linux can find a neighbour that it has forgotten.
    await_rings(&cluster, talk);
    on_gateway(&format!("ip neighbour del {clients} dev eth0"));
    let neighbour = || {
        talk();
        on_gateway(&format!("ip neighbour show {clients}"))
    };
    await_value(neighbour, |it| it.contains("lladdr"));
    await_rings(&cluster, talk);
}
