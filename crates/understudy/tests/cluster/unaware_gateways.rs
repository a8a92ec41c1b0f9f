//! A gateway that was out of touch sends no client to a program that has been replaced meanwhile, or to none.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use control::health::State;
use control::store::keys;
use lab::dev::{Layout, Machine, Target};

use crate::harness::{PATIENCE, PROMISED_STALL, TestCluster, await_value, machine, uninterrupted};
use crate::lost_etcd::{back_up, restore, routes_at};
use crate::old_disks::{Counter, await_hold};
use crate::oversize::with_etcd;

const FIRST: Target = Target::Machine(Machine::Gateway(1));

#[test]
fn an_address_is_not_given_out_again_until_every_gateway_has_heard_that_it_is_free() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let run = |name, host| format!("run {name} --address 10.200.0.{host} -- sleep 600");
    for (name, host) in [("marker", 6), ("early", 7), ("old", 8), ("older", 9)] {
        cluster.ok(&run(name, host));
    }
    cluster.ok("rm early");
    // A gateway saves a removal before it tells etcd so. Once etcd has its word of a later one, it has that too.
    cluster.ok("rm marker");
    cluster.ok(&run("successor", 6));
    await_value(|| routes_at(&cluster, 1), |it| it.contains("older") && !it.contains("early"));
    cluster.lab.partition(&[FIRST], &[Target::Etcd]).unwrap();
    cluster.ok("rm old");
    cluster.refused(&run("new", 8), "gateway g1 has not heard");
    cluster.ok(&run("late", 7));
    cluster.lab.heal_all().unwrap();
    await_value(|| routes_at(&cluster, 1), |it| it.contains("late"));
    cluster.ok(&run("new", 8));

    cluster.ok("dev fault kill g1");
    cluster.ok("rm older");
    cluster.ok("forget gateway g1");
    cluster.ok(&run("newer", 9));
}

#[test]
fn an_address_is_not_given_out_again_until_every_gateway_has_saved_that_it_is_free() {
    let cluster = TestCluster::with(Layout { nodes: 3, gateways: 1, ..Layout::default() });
    let run = |name, host| format!("run {name} --address 10.200.0.{host} -- sleep 600");
    cluster.ok(&run("old", 7));
    await_value(|| routes_at(&cluster, 1), |it| it.contains("old"));
    // No file can take the place of a folder.
    let file = cluster.lab.disk(Machine::Gateway(1)).join("records.json");
    await_value(|| fs::remove_file(&file).and_then(|()| fs::create_dir(&file)), Result::is_ok).unwrap();
    cluster.ok("rm old");
    cluster.refused(&run("new", 7), "can't save that");
    cluster.ok(&run("other", 8));
    fs::remove_dir(&file).unwrap();
    await_value(|| routes_at(&cluster, 1), |it| it.contains("other"));
    cluster.ok(&run("new", 7));
}

#[test]
fn a_gateway_that_returns_with_the_old_majority_takes_new_clients_to_the_recovered_service() {
    let cluster = TestCluster::with(Layout { nodes: 5, ..Layout::default() });
    let (mut counter, [primary, backup, _]) = Counter::start(&cluster);
    counter.count_without(&cluster, backup, 5);
    let old = [primary, backup].map(Target::from);
    let nodes = (1..=5).map(Machine::Node).filter(|it| ![primary, backup].contains(it));
    let near = Vec::from_iter(nodes.chain([Machine::Clients]).map(Target::from));
    let far = [Target::Etcd, Target::Control, Machine::Gateway(2).into()];
    for (one, other) in [(&[FIRST][..], &far[..]), (&[FIRST], &near), (&old, &far), (&old, &near)] {
        cluster.lab.partition(one, other).unwrap();
    }
    await_hold(&cluster, "understudy recover");
    cluster.ok("forget gateway g1");
    cluster.ok("recover kv --accept-loss");
    cluster.await_state("kv", State::Protected);
    Counter::resume(&cluster, 10).count(5);

    cluster.ok("dev fault kill g2");
    cluster.lab.stop_dropping_packets(&[FIRST], &near).unwrap();
    cluster.lab.stop_dropping_packets(&near, &[FIRST]).unwrap();
    cluster.await_route_via(&[1]);
    std::thread::scope(|scope| {
        let client = scope.spawn(|| Counter::resume(&cluster, 15).count(5));
        let successor = format!("\"id\":{},", cluster.fleet().services.pop_first().unwrap().0.0);
        await_value(|| routes_at(&cluster, 1), |routes| routes.contains(&successor) || client.is_finished());
        // No primary answers through a gateway that was forgotten, until that has had itself listed again.
        cluster.lab.heal_all().unwrap();
    });
}

#[test]
fn a_gateway_without_etcd_brings_back_no_removed_route_over_a_new_service() {
    let cluster = TestCluster::with(Layout { nodes: 7, gateways: 1, ..Layout::default() });
    cluster.run_redis("old", "--address 10.200.0.9");
    let mut client = cluster.connect("old", 6379);
    let (id, leaver) = (cluster.fleet().services.pop_first().unwrap().0, cluster.status("old").backups[0]);
    let is_routed = |name: &str| routes_at(&cluster, 1).contains(&format!("\"{name}\""));
    await_value(|| is_routed("old"), |routed| *routed);
    back_up(&cluster);
    cluster.ok("dev fault kill g1");
    cluster.ok(&format!("drain {leaver}"));
    let members = cluster.status("old").members;
    let (names, nodes) = (members.map(|it| it.to_string()).join(" "), members.map(|it| machine(it).into()));
    cluster.ok(&format!("dev fault pause {names}"));
    cluster.lab.partition(&nodes, &[Target::Etcd]).unwrap();
    restore(&cluster);
    cluster.as_operator(async |cluster| cluster.remove(id).await);
    cluster.ok("dev fault restart g1");
    await_value(|| is_routed("old"), |routed| !routed);
    await_value(|| cluster.fleet().reports.len(), |alive| *alive == 4);

    cluster.lab.partition(&[FIRST], &[Target::Etcd]).unwrap();
    cluster.ok("run new --address 10.200.0.9 -- sleep 600");
    cluster.ok(&format!("dev fault resume {names}"));
    client.set_read_timeout(Some(Duration::from_secs(3))).unwrap();
    match client.write_all(b"PING\r\n") {
        // The gateway's keep-alive can have the new service reset it first.
        Err(error) => assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset),
        Ok(()) => {
            assert!(uninterrupted(|| client.read(&mut [0])).is_err(), "the removed service has answered")
        }
    }
    cluster.lab.heal_all().unwrap();
    await_value(|| is_routed("new"), |routed| *routed);
}

/// Cuts the first gateway off from etcd, and runs a service that it can't take from the replicas: it holds a tombstone at
/// that address, which etcd has lost, and so the new record doesn't replace.
fn run_unknown_to_the_first(cluster: &TestCluster) -> SocketAddr {
    cluster.ok("run gone --address 10.200.0.9 -- sleep 600");
    let id = cluster.fleet().service_named("gone".parse().unwrap()).unwrap().id;
    cluster.ok("rm gone");
    let is_awaited =
        || with_etcd(cluster, async |mut etcd| Ok(etcd.get(keys::VACATED.key(id), None).await?.count()));
    await_value(is_awaited, |keys| *keys == 0);
    cluster.lab.partition(&[FIRST], &[Target::Etcd]).unwrap();
    with_etcd(cluster, async |mut etcd| Ok(etcd.delete(keys::ROSTER.key(id), None).await?));
    cluster.run_redis("new", "--address 10.200.0.9").address
}

#[test]
fn a_gateway_without_etcd_leaves_the_route_once_it_loses_a_new_services_clients() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.await_route_via(&[1, 2]);
    let address = run_unknown_to_the_first(&cluster);
    let connect = || TcpStream::connect_timeout(&address, PATIENCE / 9).is_ok();
    assert!(cluster.among_clients(|| (0..20).all(|_| connect())));
    cluster.lab.heal_all().unwrap();
    cluster.await_route_via(&[1, 2]);
}

#[test]
fn a_gateway_that_lacks_one_service_takes_over_for_the_others() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let (mut counter, _) = Counter::start(&cluster);
    cluster.await_route_via(&[1, 2]);
    let address = run_unknown_to_the_first(&cluster);
    let is_lost = || TcpStream::connect_timeout(&address, Duration::from_millis(200)).is_err();
    let has_left =
        || !cluster.ok("dev exec -- ip route").contains(&format!("via {} ", Machine::Gateway(1).address()));
    await_value(|| cluster.among_clients(is_lost) && has_left(), |it| *it);
    cluster.ok("dev fault kill g2");
    cluster.await_route_via(&[1]);
    counter.count(5);
}

#[test]
fn a_new_service_is_reached_through_an_only_gateway_that_has_no_etcd() {
    let cluster = TestCluster::with(Layout { nodes: 3, gateways: 1, ..Layout::default() });
    // No address is given out until the gateway has answered the roll call.
    let key = keys::SAVED.key(records::Machine::Gateway("g1".parse().unwrap()));
    let written = |key: &str| {
        with_etcd(&cluster, async |mut etcd| {
            Ok(etcd.get(key, None).await?.kvs().first().map(|it| it.mod_revision()))
        })
    };
    await_value(|| (written(&key), written(keys::ECHO)), |(answer, call)| call.is_some() && answer > call);
    cluster.lab.partition(&[FIRST], &[Target::Etcd]).unwrap();
    let address = cluster.run_redis("kv", "").address;
    let tried = cluster.among_clients(|| TcpStream::connect_timeout(&address, PROMISED_STALL));
    cluster.lab.heal_all().unwrap();
    Counter::resume(&cluster, 0).count(1);
    tried.unwrap();
}
