//! A service keeps an address that its clients already know, outside the services' network.

use lab::dev::Layout;

use crate::harness::{TestCluster, assert_unharmed, await_value, light_load};

#[test]
fn a_service_in_a_further_network_outlasts_its_primary_its_gateways_and_etcd() {
    let cluster = TestCluster::with(Layout { nodes: 3, gateway_threads: 2, ..Layout::default() });
    cluster.refused("run kv --address 172.20.5.17 -- sleep 600", "understudy network add");
    cluster.ok("network add 172.20.5.17/32");
    let target = cluster.run_redis("kv", "--address 172.20.5.17");
    let route =
        |machine: &str| cluster.ok(&format!("dev exec --on {machine} -- ip route show root 172.20.0.0/16"));
    await_value(|| route("clients"), |route| route.starts_with("172.20.5.17 "));
    let load = cluster.load(&[target], light_load());

    // Another thread of each gateway has this one.
    cluster.run_redis("other", "--address 10.200.0.2");
    cluster.connect("other", 6379);
    assert_eq!(cluster.ok("exec other -- redis-cli -h 172.20.5.17 ping"), "PONG\n");
    assert_eq!(cluster.ok("exec kv -- redis-cli -h 10.200.0.2 ping"), "PONG\n");

    cluster.ok(&format!("dev fault kill etcd {}", cluster.status("kv").primary.unwrap()));
    for gateway in ["g1", "g2"] {
        load.wait_for_answers(200).unwrap();
        cluster.ok(&format!("dev fault restart {gateway}"));
        cluster.await_route_via(&[1, 2]);
    }
    assert_unharmed(load);
}

#[test]
fn networks_that_clash_are_refused_and_an_address_is_routed_only_while_a_service_has_it() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    (0..2).for_each(|_| drop(cluster.ok("network add 172.20.5.0/24")));
    for (command, cause) in [
        ("network add 172.20.0.0/16", "overlaps 172.20.5.0/24"),
        ("network add 10.200.3.0/24", "overlaps 10.200.0.0/16"),
        ("network add 10.100.16.0/24", "node n1 has 10.100.16.1"),
        ("network add 172.20.6.7/24", "172.20.6.7/32"),
        ("network add 224.0.0.9", "no router"),
        ("network rm 172.20.6.0/24", "no network"),
        ("network rm 10.200.0.0/16", "stays"),
        ("run edge --address 172.20.5.255 -- sleep 600", "one of the hosts"),
    ] {
        cluster.refused(command, cause);
    }
    let routes = || {
        ["clients", "g1", "g2"]
            .map(|it| cluster.ok(&format!("dev exec --on {it} -- ip route show root 172.20.0.0/16")))
    };
    cluster.ok("run old --address 172.20.5.17 -- sleep 600");
    await_value(routes, |routes| routes.iter().all(|it| it.starts_with("172.20.5.17 ")));
    assert!(
        cluster.ok("network ls --json").replace([' ', '\n'], "").contains(r#""172.20.5.0/24","services":1"#)
    );
    cluster.refused("network rm 172.20.5.0/24", "understudy rm old");
    cluster.ok("rm old");
    await_value(routes, |routes| routes.iter().all(String::is_empty));
    cluster.ok("network rm 172.20.5.0/24");
    assert!(!cluster.ok("network ls").contains("172.20"));
}
