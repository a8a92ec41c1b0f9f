//! What an operator sees and does, besides running services.

mod browser;
mod fixtures;
mod machines;
mod mistakes;
mod prometheus;
pub mod releases;
mod scripting;
mod secrets;
mod seeing;
mod upgrade;
mod why;

use std::process::Child;

use control::events::Event;
use lab::dev::Machine;
use rustix::process::{Signal, kill_process};

use crate::harness::{TestCluster, await_value};

/// Options with which any program is unhealthy at once.
const SICK: &str = "--health tcp:1 --health-start-period 0 --health-retries 1";

/// A process that doesn't outlive its test.
pub struct Companion(pub Child);

impl Drop for Companion {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// The kinds of the events of one service or node, in order.
fn history(cluster: &TestCluster, subject: &str) -> Vec<String> {
    let kind = |line| serde_json::from_str::<Event>(line).unwrap().kind.to_string();
    cluster.ok(&format!("events --json {subject}")).lines().map(kind).collect()
}

/// Stops a daemon as systemd does, and waits for all of its processes to end.
fn stop(cluster: &TestCluster, machine: Machine) {
    for pid in cluster.processes(machine, "understudy") {
        // A replica may have ended with its daemon already.
        assert!(matches!(kill_process(pid, Signal::TERM), Ok(()) | Err(rustix::io::Errno::SRCH)));
    }
    await_value(|| cluster.lab.processes(machine), Vec::is_empty);
}
