//! The folder in which a round leaves its evidence. `docs/internals/campaign.md` says how to make one by hand.

use std::fs::{self, File};
use std::io::BufReader;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result};
use control::status::ServiceStatus;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Strike;
use super::host::Host;
use crate::dev::Machine;
use crate::load::{Report, ServiceReport};

/// Microseconds, since 1970 or between two moments.
pub type Micros = u64;
pub const SECOND: Micros = 1_000_000;

pub fn now() -> Micros {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as Micros
}

pub fn seconds(span: Micros) -> f64 {
    span as f64 / SECOND as f64
}

/// What was done to the cluster, and how it stood at the end.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Run {
    /// Those that the clients' route uses.
    pub gateways: Vec<Machine>,
    pub strikes: Vec<Strike>,
    /// What `status` said after the last fault had been undone, and the cluster had had time to mend.
    pub services: Vec<ServiceStatus>,
    /// Nodes whose drain never ended.
    pub stuck_drains: Vec<Machine>,
    /// Commands that failed, and drains that were refused.
    pub refusals: Vec<Refusal>,
    /// When no member of etcd answered a read.
    pub etcd_silences: Vec<Range<Micros>>,
    /// How far apart the machines' true clocks may have been.
    pub clock_error_micros: Micros,
    /// Packets that the capture missed.
    pub missed_packets: u64,
    pub host: Host,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refusal {
    /// From the asking to the error.
    pub strike: Strike,
    pub error: String,
}

#[derive(Clone, Debug)]
pub struct Record(pub PathBuf);

impl Record {
    /// Each `understudy load --json`.
    pub const LOADS: &str = "loads";
    /// Each `understudy load --history`.
    pub const HISTORIES: &str = "histories";
    /// From `understudy node --commit-traces`.
    pub const TRACES: &str = "traces";
    /// What the gateways let out, as pcap files.
    pub const CAPTURES: &str = "captures";
    pub const LOGS: &str = "logs";
    /// A capture of what clients sent. Without it, no stall is put down to a client's timer.
    pub const SURROUNDINGS: &str = "surroundings.pcap";
    const RUN: &str = "run.json";

    pub fn create(folder: &Path) -> Result<Self> {
        for part in [Self::LOADS, Self::HISTORIES, Self::TRACES, Self::CAPTURES, Self::LOGS] {
            fs::create_dir_all(folder.join(part))?;
        }
        Ok(Self(std::path::absolute(folder)?))
    }

    pub fn path(&self, part: &str, name: &str) -> PathBuf {
        self.0.join(part).join(name)
    }

    pub fn files(&self, part: &str) -> Result<Vec<PathBuf>> {
        let folder = self.0.join(part);
        let entries = fs::read_dir(&folder).with_context(|| format!("can't read {}", folder.display()))?;
        let mut files = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
        files.sort();
        Ok(files)
    }

    pub fn save_run(&self, run: &Run) -> Result<()> {
        Ok(fs::write(self.0.join(Self::RUN), serde_json::to_vec_pretty(run)?)?)
    }

    pub fn run(&self) -> Result<Run> {
        read_json(&self.0.join(Self::RUN))
    }

    pub fn loads(&self) -> Result<Vec<ServiceReport>> {
        let reports = self.files(Self::LOADS)?.into_iter().map(|path| read_json::<Report>(&path));
        Ok(reports.collect::<Result<Vec<_>>>()?.into_iter().flat_map(|report| report.services).collect())
    }
}

fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let read = || -> Result<T> { Ok(serde_json::from_reader(BufReader::new(File::open(path)?))?) };
    read().with_context(|| format!("can't read {}", path.display()))
}
