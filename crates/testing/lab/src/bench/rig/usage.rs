//! What a rig's cores did, by kind of process, as the host's kernel counts.

use std::collections::BTreeMap;
use std::time::Instant;
use std::{fmt, fs};

use anyhow::{Context, Result};
use serde::Serialize;

use super::{ALONE, Rig, Status};
use crate::bench::meter::memory;

/// The unit of the times in `/proc`.
const TICKS_A_SECOND: f64 = 100.0;
const MOST_MACHINES_OF_A_KIND: u16 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
enum Kind {
    Programs,
    Primaries,
    Backups,
    Daemons,
    Gateways,
    /// With the control daemons.
    Etcd,
}

#[derive(Clone, Copy, Default)]
struct Spent {
    seconds: f64,
    switches: f64,
}

/// The counters at one moment.
pub struct Reading {
    at: Instant,
    idle_seconds: f64,
    kinds: BTreeMap<Kind, Spent>,
    flushes: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Usage {
    /// All the time in which the measured cores were not idle, in cores.
    pub cores: f64,
    /// What is missing from these went to the host's own threads, or to strangers on the same cores.
    cores_by_kind: BTreeMap<Kind, f64>,
    switches_per_second: BTreeMap<Kind, f64>,
    pub flushes_per_second: f64,
    memory_bytes: u64,
}

impl Rig {
    pub fn read_counters(&self, services: &[Status]) -> Result<Reading> {
        let mut kinds = BTreeMap::<Kind, Spent>::new();
        for (machine, kind) in self.machines() {
            let group = self.cgroup.child(&machine);
            // The group also counts processes that have ended, and those are the programs'.
            kinds.entry(kind).or_default().seconds += group.cpu_time()?.as_secs_f64();
            let processes = BTreeMap::from_iter(group.processes().into_iter().filter_map(Process::read));
            for (pid, process) in &processes {
                let own = if machine.starts_with('n') {
                    process.kind(&machine, &processes, services)
                } else {
                    kind
                };
                kinds.entry(kind).or_default().seconds -= process.seconds;
                let spent = kinds.entry(own).or_default();
                spent.seconds += process.seconds;
                spent.switches += switches(*pid);
            }
        }
        Ok(Reading {
            at: Instant::now(),
            idle_seconds: self.idle_seconds()?,
            kinds,
            flushes: self.disk.flushes()?,
        })
    }

    pub fn usage_between(&self, first: &Reading, last: &Reading) -> Usage {
        let span = (last.at - first.at).as_secs_f64();
        let rates = |of: fn(&Spent) -> f64| {
            let rate = |kind, spent| (of(spent) - first.kinds.get(kind).map_or(0.0, of)) / span;
            last.kinds.iter().map(|(kind, spent)| (*kind, rate(kind, spent))).collect()
        };
        Usage {
            cores: self.cores.0.len() as f64 - (last.idle_seconds - first.idle_seconds) / span,
            cores_by_kind: rates(|spent| spent.seconds),
            switches_per_second: rates(|spent| spent.switches),
            flushes_per_second: (last.flushes - first.flushes) as f64 / span,
            memory_bytes: memory(&self.cgroup.processes()),
        }
    }

    /// The control groups that are in use, each with what it mostly holds.
    fn machines(&self) -> Vec<(String, Kind)> {
        let kinds = [('n', Kind::Programs), ('g', Kind::Gateways), ('e', Kind::Etcd), ('c', Kind::Etcd)];
        let numbered =
            |(letter, kind)| (1..=MOST_MACHINES_OF_A_KIND).map(move |it| (format!("{letter}{it}"), kind));
        let all = kinds.into_iter().flat_map(numbered).chain([(ALONE.to_owned(), Kind::Programs)]);
        all.filter(|(machine, _)| self.cgroup.child(machine).is_populated()).collect()
    }

    /// Linux only samples what a busy core does, but times an idle one exactly.
    fn idle_seconds(&self) -> Result<f64> {
        let (table, mut ticks) = (fs::read_to_string("/proc/stat")?, 0.0);
        for core in &self.cores.0 {
            let row = table.lines().find_map(|line| line.strip_prefix(&format!("cpu{core} ")));
            let row: Vec<f64> = row.context("no such core")?.split(' ').flat_map(str::parse).collect();
            let [_, _, _, idle, waiting_for_disk, ..] = row[..] else { anyhow::bail!("/proc/stat is short") };
            ticks += idle + waiting_for_disk;
        }
        Ok(ticks / TICKS_A_SECOND)
    }
}

struct Process {
    parent: u32,
    seconds: f64,
    words: Vec<String>,
}

impl Process {
    fn read(pid: u32) -> Option<(u32, Self)> {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        let fields = Vec::from_iter(stat.rsplit_once(") ")?.1.split(' '));
        let (parent, user, system) = (fields.get(1)?, fields.get(11)?, fields.get(12)?);
        let seconds = (user.parse::<f64>().ok()? + system.parse::<f64>().ok()?) / TICKS_A_SECOND;
        let words = String::from_utf8_lossy(&fs::read(format!("/proc/{pid}/cmdline")).ok()?).into_owned();
        let words = words.split_terminator('\0').map(String::from).collect();
        Some((pid, Self { parent: parent.parse().ok()?, seconds, words }))
    }

    /// A node's daemon starts a replica for each service, with its name last, and they start the programs.
    fn kind(&self, node: &str, all: &BTreeMap<u32, Self>, services: &[Status]) -> Kind {
        let Some(parent) = all.get(&self.parent) else { return Kind::Daemons };
        match services.iter().find(|service| self.words.last() == Some(&service.name)) {
            Some(service) if !all.contains_key(&parent.parent) => match &service.primary {
                Some(primary) if primary == node => Kind::Primaries,
                _ => Kind::Backups,
            },
            _ => Kind::Programs,
        }
    }
}

/// How often the threads that it now has have left a core.
fn switches(pid: u32) -> f64 {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let count = |status: String| {
        let counts = status.lines().filter_map(|line| line.split_once("voluntary_ctxt_switches:"));
        counts.filter_map(|(_, count)| count.trim().parse::<f64>().ok()).sum::<f64>()
    };
    threads.flat_map(|thread| fs::read_to_string(thread.path().join("status"))).map(count).sum()
}

impl Usage {
    /// Those of the rig's own processes.
    pub fn own_cores(&self) -> f64 {
        self.cores_by_kind.values().sum()
    }

    /// As a table, with the cost of each of so many requests a second.
    pub fn table(&self, rate: f64) -> impl fmt::Display {
        fmt::from_fn(move |out| {
            let row = |out: &mut fmt::Formatter, name: &str, cores: f64| {
                write!(out, "  {name:10}{cores:6.2} cores{:8.1} µs a request", cores / rate * 1e6)
            };
            for (kind, cores) in &self.cores_by_kind {
                row(out, &format!("{kind:?}").to_lowercase(), *cores)?;
                writeln!(out, "{:7.2} switches", self.switches_per_second[kind] / rate)?;
            }
            row(out, "others", self.cores - self.own_cores())?;
            writeln!(out, "   (the host's threads, and strangers on these cores)")?;
            write!(
                out,
                "  {:.0} flushes a second, {} MiB of memory",
                self.flushes_per_second,
                self.memory_bytes >> 20
            )
        })
    }
}
