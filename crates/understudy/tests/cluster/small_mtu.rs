//! Machines whose network carries less than 1,500 bytes, and no IP fragments.

use lab::dev::{Layout, Machine};
use lab::load::Plan;
use routing::tools::Tool;

use crate::harness::{TestCluster, assert_unharmed, await_value, light_load};

const MACHINES: [Machine; 5] =
    [Machine::Node(1), Machine::Node(2), Machine::Node(3), Machine::Gateway(1), Machine::Gateway(2)];

fn drop_at(cluster: &TestCluster, machine: Machine, packets: &str) {
    let rules = format!(
        "table netdev small {{\nchain c {{\ntype filter hook ingress device eth0 priority 0;\n{packets} drop\n}}\n}}"
    );
    cluster.lab.network(machine).unwrap().run(Tool::Nft, &rules).unwrap();
}

fn assert_served_through_a_crash(cluster: &TestCluster) {
    let load = cluster.load(&[cluster.run_redis("kv", "")], Plan { transfers: 1, ..light_load() });
    cluster.await_route_via(&[1, 2]);
    load.wait_for_answers(200).unwrap();
    await_value(|| cluster.ok("gateways"), |table| table.matches(" fit ").count() == 2);
    cluster.ok(&format!("dev fault kill {}", cluster.status("kv").primary.unwrap()));
    load.wait_for_answers(200).unwrap();
    assert_unharmed(load);
}

#[test]
fn a_small_mtu_that_the_machines_know_of_needs_no_setting() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    for machine in MACHINES {
        cluster.lab.network(machine).unwrap().run(Tool::Ip, "link set eth0 mtu 1400").unwrap();
        drop_at(&cluster, machine, "ip frag-off & 0x3fff != 0");
    }
    assert_served_through_a_crash(&cluster);
}

#[test]
fn a_path_that_silently_drops_long_datagrams_is_served_with_the_setting_and_named_if_that_is_too_large() {
    let cluster = TestCluster::with(Layout { nodes: 3, mtu: Some(1400), ..Layout::default() });
    for machine in MACHINES {
        // Or a train of datagrams would pass a local link, and meet the filter, as one longer packet.
        cluster.lab.network(machine).unwrap().run(Tool::Ip, "link set eth0 gso_max_segs 1").unwrap();
        drop_at(&cluster, machine, "ip protocol udp meta length > 1400");
    }
    assert_served_through_a_crash(&cluster);

    drop_at(&cluster, Machine::Gateway(1), "udp dport 7410 meta length > 700");
    let is_named = |line: &str| line.starts_with("g1 warns") && line.contains("set `mtu`");
    let table = await_value(|| cluster.ok("gateways"), |table| table.lines().any(is_named));
    assert_eq!(table.matches("set `mtu`").count(), 1, "{table}");
}

#[test]
fn doctor_finds_the_mtu_of_a_path_that_the_routes_overstate() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let finding = || {
        let said = String::from_utf8(cluster.command("doctor").output().unwrap().stdout).unwrap();
        said.lines().find(|line| line.contains(" network ")).expect(&said).to_owned()
    };
    assert!(finding().starts_with("ok "), "{}", finding());
    drop_at(&cluster, Machine::Control(2), "ip protocol icmp meta length > 1420");
    await_value(finding, |it| it.starts_with("warn ") && it.contains("only 1420 bytes"));
}
