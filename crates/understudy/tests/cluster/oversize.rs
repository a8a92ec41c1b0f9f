//! What is too large, or too much, for the control plane stops no service and no repair.

use control::fleet::NodeState;
use control::health::State;
use control::home::ClusterConfig;
use control::status::ServiceStatus;
use control::store::{self, Store, keys};
use etcd_client::{Client, Txn};
use lab::dev::{Layout, Machine};

use crate::harness::{TestCluster, assert_unharmed, await_value, light_load};
use crate::security::credentials_of;

pub fn with_etcd<T: Send>(
    cluster: &TestCluster,
    work: impl AsyncFnOnce(Client) -> anyhow::Result<T> + Send,
) -> T {
    let ClusterConfig { etcd, .. } = cluster.lab.home().cluster().unwrap();
    let store = Store::new(&etcd, &credentials_of(cluster, Machine::Control(1)));
    cluster.as_operator(async |_| work(store.client(etcd[0]).await?).await)
}

#[test]
fn a_long_list_of_gateways_ends_no_replica() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let load = cluster.load(&[cluster.run_redis("kv", "")], light_load());
    let members = cluster.status("kv").members;
    let processes = members.map(|node| cluster.supervisor("kv", node));
    with_etcd(&cluster, async |mut etcd| {
        for hundred in 0..10 {
            let list = |number| {
                store::put(&keys::GATEWAYS.key(format!("g{:062}", 100 * hundred + number)), &"127.0.0.1:9")
            };
            etcd.txn(Txn::new().and_then(Vec::from_iter((0..100).map(list)))).await?;
        }
        Ok(())
    });
    for node in 1..=3 {
        let listed =
            || std::fs::read_to_string(cluster.lab.disk(Machine::Node(node)).join("gateways")).unwrap();
        await_value(|| listed().matches("127.0.0.1:9").count(), |count| *count == 1000);
    }
    cluster.ok("run late -- sleep 600");
    assert_eq!(members.map(|node| cluster.supervisor("kv", node)), processes);
    assert_unharmed(load);
}

#[test]
fn a_very_long_path_is_refused_or_fails_the_start() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.ok("run app -- sleep 600");
    let path = "/long".repeat(20_000);
    cluster.refused(&format!("update app --allow-restart --workdir {path}"), "at most 4095 bytes");
    cluster.refused(&format!("update app --allow-restart -- {path}"), "can't run /long");
    cluster.refused(&format!("run other -- {path}"), "could not start");
    cluster.await_state("app", State::Protected);
}

#[test]
fn an_etcd_that_was_full_takes_writes_again() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let mut restart = cluster.command("dev fault restart etcd");
    assert!(restart.env("ETCD_QUOTA_BACKEND_BYTES", "8000000").status().unwrap().success());
    await_value(|| cluster.command("undrain n1").status().unwrap(), |status| status.success());
    // None may mend it before it has been seen to be full, and each must then do so from its start.
    cluster.ok("dev fault kill control");
    let fill =
        || with_etcd(&cluster, async |mut etcd| Ok(etcd.put("history", vec![1; 1 << 20], None).await.err()));
    await_value(fill, |error| error.as_ref().is_some_and(|it| it.to_string().contains("space exceeded")));

    cluster.ok("dev fault restart control");
    await_value(|| cluster.command("undrain n1").status().unwrap(), |status| status.success());
    await_value(|| cluster.command("run app -- sleep 600").status().unwrap(), |status| status.success());
}

fn destinations(count: usize) -> String {
    String::from_iter((0..count).map(|it| format!(" --connect-to 198.18.{}.{}:443", it / 250, it % 250 + 1)))
}

#[test]
fn the_longest_lists_of_destinations_start_and_move_and_a_longer_one_is_refused() {
    const SERVICES: usize = 7;
    let cluster = TestCluster::with(Layout { nodes: 4, racks: 4, ..Layout::default() });
    let write = |count| {
        let lines = (0..SERVICES).map(|it| format!("s{it}{} -- sleep 600\n", destinations(count)));
        std::fs::write(cluster.scratch("fleet"), String::from_iter(lines)).unwrap();
    };
    write(wire::Destination::MOST + 1);
    cluster.refused("apply -f fleet", "at most 10000");
    assert!(cluster.services().is_empty());
    write(wire::Destination::MOST);
    cluster.ok("apply -f fleet");

    // A node without etcd hears of each new placement only from its replica's peers.
    let before = cluster.await_state("s0", State::Protected);
    let [deaf, drained] = [0, 1].map(|it| before.backups[it]);
    let is_on_both = |it: &ServiceStatus| it.members.contains(&deaf) && it.members.contains(&drained);
    let shared =
        Vec::from_iter(cluster.services().into_iter().filter(is_on_both).map(|it| it.name.to_string()));
    let processes = || Vec::from_iter(shared.iter().map(|name| cluster.supervisor(name, deaf)));
    let first_processes = processes();
    cluster
        .lab
        .partition(&[crate::harness::machine(deaf).to_string().parse().unwrap()], &["etcd".parse().unwrap()])
        .unwrap();
    let mut drain = cluster.command(&format!("drain {drained}")).spawn().unwrap();
    // A drain moves a few at a time, in an order of its own, and none beside a node that is taken for down.
    let has_moved = |name: &String| !cluster.status(name).members.contains(&drained);
    await_value(|| shared.iter().any(has_moved) || cluster.node(deaf).state == NodeState::Down, |it| *it);
    cluster.lab.heal_all().unwrap();
    assert!(drain.wait().unwrap().success());
    assert_eq!(processes(), first_processes);
    for daemon in (1..=3).map(Machine::Control) {
        let log = std::fs::read_to_string(cluster.lab.folder(daemon).join("log")).unwrap();
        assert!(!log.contains("too large"), "{log}");
    }
}
