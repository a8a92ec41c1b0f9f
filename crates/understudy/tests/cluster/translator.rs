//! An IPv6 client, behind the translator that the manual sets up.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::Command;

use crate::harness::{PATIENCE, TestCluster, await_value};
use crate::moves::{Steady, crash_and_drain, four_nodes};
use crate::operating::Companion;

const MANUAL: &str = include_str!("../../../../docs/operate/routing.md");
/// The client's address, and a way to the lab's gateways, which serve only one address.
const LAB: &str = "ip address add 2001:db8:1::2/128 dev lo nodad
nft 'add table ip t; add chain ip t p { type nat hook postrouting priority 100; }; add rule ip t p ip saddr 192.168.255.2 masquerade'";

#[test]
fn an_ipv6_client_keeps_its_connection_through_a_crash_and_a_drain() {
    let cluster = TestCluster::with(four_nodes());
    let service = cluster.run_redis("kv", "").address.ip();
    drop(cluster.connect("kv", 6379));

    let section = MANUAL.split("\n## ").find(|it| it.starts_with("IPv6 clients")).unwrap();
    let mut steps = Vec::from_iter(section.lines().filter_map(|line| line.strip_prefix("    ")));
    assert_eq!(steps.pop(), Some("tayga"));
    let script = steps
        .join("\n")
        .replace("/etc/tayga.conf", "tayga.conf")
        .replace("tayga --", "tayga -c tayga.conf --");
    let shell = |script: &str| {
        let mut shell = Command::new("sh");
        shell.args(["-ec", script]).current_dir(cluster.lab.scratch());
        cluster.among_clients(|| shell.spawn().unwrap())
    };
    assert!(
        shell(&format!("sysctl net.ipv6.conf.all.disable_ipv6=0\n{script}\n{LAB}")).wait().unwrap().success()
    );
    let _translator = Companion(shell("exec tayga -c tayga.conf --nodetach"));

    let connect = || cluster.among_clients(|| TcpStream::connect(format!("[2001:db8:64::{service}]:6379")));
    let mut client = BufReader::new(await_value(connect, Result::is_ok).unwrap());
    client.get_ref().set_read_timeout(Some(PATIENCE)).unwrap();
    // Long enough for several packets each way.
    let text = "x".repeat(5000);
    let steady = Steady::start(move |count| {
        client.get_mut().write_all(format!("INCR n\r\nECHO {text}\r\n").as_bytes()).unwrap();
        let answers = Vec::from_iter(client.by_ref().lines().take(3).map(Result::unwrap));
        assert!(answers == [format!(":{}", count + 1), "$5000".to_owned(), text.clone()], "at {count}");
    });
    crash_and_drain(&cluster, "kv", || steady.await_more());
    steady.assert_unharmed();
}
