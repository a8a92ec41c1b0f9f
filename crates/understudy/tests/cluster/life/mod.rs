//! A service's life: changing it, looking inside it, and backing it up.

mod canaries;
mod daemons;
mod dying_programs;
mod exports;
mod false_alarms;
mod false_starts;
mod following;
mod freeing;
mod health;
mod identity;
mod inside;
mod joining;
mod last_saves;
mod moving_in;
mod out_of_touch;
mod overlapping;
mod own_files;
mod reloads;
pub mod restores;
pub mod rewinds;
mod rollouts;
mod slips;
mod stopping;
mod unasked;
mod updates;

use std::process::{Output, Stdio};
use std::thread;
use std::time::Duration;

use control::health::State;
use lab::dev::Layout;
use rand::Rng;

use crate::harness::{TestCluster, await_value, seeded_random};

fn three_nodes() -> TestCluster {
    TestCluster::with(Layout { nodes: 3, ..Layout::default() })
}

/// Kills a service's primary during `work`, which is given the means, and then has the service protected again.
fn with_a_failover<T>(cluster: &TestCluster, name: &str, work: impl FnOnce(&dyn Fn()) -> T) -> T {
    let before = cluster.await_state(name, State::Protected);
    let primary = before.primary.unwrap();
    let outcome = work(&|| drop(cluster.ok(&format!("dev fault kill {primary}"))));
    await_value(|| cluster.status(name).term, |term| *term > before.term);
    cluster.ok(&format!("dev fault restart {primary}"));
    cluster.await_state(name, State::Protected);
    outcome
}

/// Runs a command with a failover at some moment of its first tenth of a second.
fn output_through_a_failover(cluster: &TestCluster, name: &str, arguments: &str) -> Output {
    with_a_failover(cluster, name, |kill| {
        let command =
            cluster.command(arguments).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        thread::sleep(Duration::from_millis(seeded_random().random_range(0..100)));
        kill();
        command.wait_with_output().unwrap()
    })
}

/// The same, for one that must succeed.
#[track_caller]
fn through_a_failover(cluster: &TestCluster, name: &str, arguments: &str) -> String {
    let Output { status, stdout, stderr } = output_through_a_failover(cluster, name, arguments);
    assert!(status.success(), "`{arguments}` failed: {}", String::from_utf8_lossy(&stderr));
    String::from_utf8(stdout).unwrap()
}
