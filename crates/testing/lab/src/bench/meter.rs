//! What a machine uses, read from the host's kernel and not from the daemons' own counters.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};
use std::{fmt, fs};

use anyhow::{Context, Result};
use rustix::process::Pid;
use serde::Serialize;

use super::mebibytes;
use crate::dev::{Lab, Machine};

/// All of a machine's processes count: its daemon, the replica and the program.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Usage {
    pub cores: f64,
    /// At its network device, so with headers and heartbeats.
    pub received_bytes_per_second: f64,
    pub memory_bytes: u64,
}

impl fmt::Display for Usage {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let (received, memory) = (self.received_bytes_per_second / 1e6, mebibytes(self.memory_bytes));
        write!(out, "{:.3} cores, {received:.2} MB/s received, {memory} MiB of memory", self.cores)
    }
}

pub struct Meter<'a> {
    lab: &'a Lab,
    machine: Machine,
    since: Instant,
    cpu_time: Duration,
    received: u64,
}

impl<'a> Meter<'a> {
    pub fn start(lab: &'a Lab, machine: Machine) -> Result<Self> {
        let (cpu_time, received) = (lab.cpu_time(machine)?, received_bytes(lab, machine)?);
        Ok(Self { lab, machine, since: Instant::now(), cpu_time, received })
    }

    pub fn read(&self) -> Result<Usage> {
        let now = Self::start(self.lab, self.machine)?;
        let span = now.since - self.since;
        Ok(Usage {
            cores: (now.cpu_time - self.cpu_time).div_duration_f64(span),
            received_bytes_per_second: (now.received - self.received) as f64 / span.as_secs_f64(),
            memory_bytes: memory(&self.lab.processes(self.machine)),
        })
    }
}

/// Of these processes' threads, as long as they live.
pub fn cpu_time(processes: &[Pid]) -> Duration {
    let threads = processes.iter().flat_map(|pid| fs::read_dir(format!("/proc/{pid}/task"))).flatten();
    let statistics = threads.flatten().flat_map(|thread| fs::read_to_string(thread.path().join("schedstat")));
    Duration::from_nanos(statistics.filter_map(|it| it.split(' ').next()?.parse::<u64>().ok()).sum())
}

fn received_bytes(lab: &Lab, machine: Machine) -> Result<u64> {
    Ok(lab.network(machine)?.devices()?.get("eth0").context("no eth0")?.received_bytes)
}

/// Private pages and page tables, and each memory file once, whether or not its pages are mapped.
pub fn memory(processes: &[u32]) -> u64 {
    let private: u64 = processes.iter().map(|pid| private_bytes(*pid)).sum();
    let descriptors = processes.iter().flat_map(|pid| fs::read_dir(format!("/proc/{pid}/fd"))).flatten();
    let memory_files: BTreeMap<_, _> = descriptors
        .flatten()
        .map(|descriptor| descriptor.path())
        .filter(|path| fs::read_link(path).is_ok_and(|file| file.to_string_lossy().starts_with("/memfd:")))
        .flat_map(fs::metadata)
        .map(|file| (file.ino(), file.blocks() * 512))
        .collect();
    private + memory_files.values().sum::<u64>()
}

fn private_bytes(pid: u32) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let sizes =
        status.lines().filter_map(|line| line.strip_prefix("RssAnon:").or(line.strip_prefix("VmPTE:")));
    sizes.filter_map(|size| size.trim().strip_suffix(" kB")?.parse::<u64>().ok()).sum::<u64>() << 10
}
