//! Limits of the host's kernel that all namespaces share, and that hundreds of nodes pass.

use std::fs;

use anyhow::{Result, ensure};

/// Three replicas with two threads each, the program's carriers, and a keeper in each daemon.
const THREADS_PER_SERVICE: u64 = 20;
const THREADS_PER_NODE: u64 = 20;

pub fn check_room(nodes: u16, services: u32) -> Result<()> {
    let nodes = u64::from(nodes);
    require("kernel.pid_max", u64::from(services) * THREADS_PER_SERVICE + nodes * THREADS_PER_NODE)
}

fn require(setting: &str, least: u64) -> Result<()> {
    // A container may not be shown its host's setting.
    let Ok(text) = fs::read_to_string(format!("/proc/sys/{}", setting.replace('.', "/"))) else {
        return Ok(());
    };
    let value: u64 = text.trim().parse()?;
    ensure!(
        value >= least,
        "{setting} is {value}, too low for this size: run `sysctl -w {setting}={}`, or give fewer --nodes",
        least.next_power_of_two()
    );
    Ok(())
}
