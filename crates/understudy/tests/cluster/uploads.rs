//! A service's nodes fail or change while a command sends them files.

use std::fs;
use std::time::{Duration, Instant};

use control::health::State;
use lab::dev::{Action, Layout, Machine};
use rand::RngCore;

use crate::harness::{TestCluster, await_value, machine, seeded_random};
use crate::old_disks::strike;

/// An upload of it that takes no bytes is given up after 55 s.
const TABLE_BYTES: usize = 40 << 20;
/// How much of an upload gets through before the rules of [`Scene::hinder`] apply.
const LET_THROUGH: u64 = 1_000_000;

struct Scene {
    table: Vec<u8>,
    primary: Machine,
    backups: [Machine; 2],
    cluster: TestCluster,
}

impl Scene {
    fn new(nodes: u16) -> Self {
        let (cluster, mut table) =
            (TestCluster::with(Layout { nodes, ..Layout::default() }), vec![0; TABLE_BYTES]);
        seeded_random().fill_bytes(&mut table);
        fs::write(cluster.scratch("table"), &table).unwrap();
        cluster.run_redis("kv", "");
        let status = cluster.await_state("kv", State::Protected);
        let backups = [status.backups[0], status.backups[1]].map(machine);
        Self { table, primary: machine(status.primary.unwrap()), backups, cluster }
    }

    /// Applies nftables' `verdicts` to the rest of each of the operator's uploads to `node`.
    fn hinder(&self, node: Machine, verdicts: &[&str]) {
        let upload = format!("ip daddr {} ct original bytes > {LET_THROUGH}", node.address());
        let rules = String::from_iter(verdicts.iter().map(|verdict| format!("{upload} {verdict}; ")));
        let chain = format!("chain out {{ type filter hook output priority 0; {rules}}}");
        self.cluster.ok(&format!("dev exec -- nft 'table ip {node} {{ {chain}; }}'"));
    }

    /// Runs a command that copies the table. `meanwhile` is called once so many uploads to `node` have got stuck.
    fn copy(&self, command: &str, (node, uploads): (Machine, u64), meanwhile: impl FnOnce()) {
        let cluster = &self.cluster;
        let stuck_at = cluster.bytes_received(node) + uploads * LET_THROUGH - LET_THROUGH / 2;
        let since = std::thread::scope(|scope| {
            scope.spawn(|| cluster.ok(command));
            await_value(|| cluster.bytes_received(node), |bytes| *bytes > stuck_at);
            meanwhile();
            Instant::now()
        });
        let took = since.elapsed();
        println!("it ended {took:?} later");
        assert!(took < Duration::from_secs(30));
        cluster.ok("cp kv:/table back");
        assert!(fs::read(cluster.scratch("back")).unwrap() == self.table);
    }
}

#[test]
fn a_copy_does_not_wait_for_a_primary_that_has_died() {
    let scene @ Scene { primary, .. } = &Scene::new(3);
    scene.hinder(*primary, &["drop"]);
    scene.copy("cp table kv:/table", (*primary, 1), || strike(&scene.cluster, Action::Kill, [*primary]));
}

#[test]
fn a_copy_does_not_wait_for_a_primary_that_died_while_it_was_sent_the_files_again() {
    let scene @ Scene { primary, .. } = &Scene::new(3);
    scene.hinder(*primary, &["limit rate 1/hour burst 1 packets reject with tcp reset", "drop"]);
    scene.copy("cp table kv:/table", (*primary, 2), || strike(&scene.cluster, Action::Kill, [*primary]));
}

#[test]
fn an_update_sends_its_files_to_the_nodes_that_replace_two_drained_ones() {
    let scene @ Scene { backups, .. } = &Scene::new(5);
    backups.iter().for_each(|node| scene.hinder(*node, &["drop"]));
    scene.copy("update kv --allow-restart --copy table:/table", (backups[0], 1), || {
        backups.iter().for_each(|node| _ = scene.cluster.ok(&format!("drain {node}")));
    });
}
