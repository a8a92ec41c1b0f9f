//! What the replicas write to the disk, against what their logs hold, and the room that they take there.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fmt, fs, thread};

use anyhow::Result;
use control::client::Cluster;
use control::home::{default_port, second_port};
use node::{Assignment, Folder};
use serde::Serialize;
use wire::Role;

use super::{Rig, Setup};
use crate::dev::{Lab, Machine};

const SECTOR: u64 = 512;
const BETWEEN_LOOKS: Duration = Duration::from_millis(500);
/// A replica's files may take this much, whatever its image.
const FIXED_ROOM: u64 = 128 << 20;

#[derive(Clone, Debug, Serialize)]
pub struct Writes {
    /// By the nodes' processes, with the blocks of the file system's own that they changed.
    written_bytes_per_second: f64,
    /// By everyone, with the file system's journal. None if the folder is on no single device.
    device_bytes_per_second: Option<f64>,
    /// The epochs, once for each replica.
    log_bytes_per_second: f64,
    /// Of all replicas together, at the end.
    files_over_image: f64,
    /// The most that any replica's files were seen to take, less the fixed room, over its image.
    worst_files_over_image: f64,
}

struct Reading {
    at: Instant,
    written: BTreeMap<u32, u64>,
    device: Option<u64>,
    /// By node and service. Only a primary counts them.
    epoch_bytes: BTreeMap<(Machine, String), u64>,
    /// By the folder of the replica's store.
    images: BTreeMap<PathBuf, u64>,
}

impl Rig {
    /// Waits for so long. None unless the rig is protected.
    pub fn watch_writes(&self, duration: Duration) -> Result<Option<Writes>> {
        let end = Instant::now() + duration;
        if self.setup != Setup::Protected {
            thread::sleep(duration);
            return Ok(None);
        }
        let (first, mut most) = (self.read_writes()?, BTreeMap::new());
        while let Some(left) = end.checked_duration_since(Instant::now()) {
            for store in first.images.keys() {
                let room = most.entry(store).or_insert(0);
                *room = room_of(store).max(*room);
            }
            thread::sleep(left.min(BETWEEN_LOOKS));
        }
        let last = self.read_writes()?;
        let rate = |bytes: u64| bytes as f64 / (last.at - first.at).as_secs_f64();
        let copies = last.images.len() as f64 / self.services()?.len() as f64;
        let excess = |(store, image): (&PathBuf, &u64)| {
            Some(most.get(store)?.saturating_sub(FIXED_ROOM) as f64 / *image as f64)
        };
        let room: u64 = last.images.keys().map(|store| room_of(store)).sum();
        Ok(Some(Writes {
            written_bytes_per_second: rate(growth(&first.written, &last.written)),
            device_bytes_per_second: last.device.zip(first.device).map(|(last, first)| rate(last - first)),
            log_bytes_per_second: rate(growth(&first.epoch_bytes, &last.epoch_bytes)) * copies,
            files_over_image: room as f64 / last.images.values().sum::<u64>() as f64,
            worst_files_over_image: last.images.iter().filter_map(excess).fold(0.0, f64::max),
        }))
    }

    fn read_writes(&self) -> Result<Reading> {
        let (lab, cluster) = (Lab::open(&self.home)?, Cluster::open(&self.home)?);
        let (written, epoch_bytes, images) = Default::default();
        let device = written_to_device_of(self.scratch());
        let mut reading = Reading { at: Instant::now(), written, device, epoch_bytes, images };
        let is_node = |machine: &Machine| matches!(machine, Machine::Node(_)) && lab.is_running(*machine);
        for node in lab.layout().machines().into_iter().filter(is_node) {
            let written = lab.processes(node).into_iter().filter_map(|pid| Some((pid, written_by(pid)?)));
            reading.written.extend(written);
            let agent = second_port((node.address(), default_port(Role::Node)).into());
            let metrics = self.clients.block_on(cluster.metrics_of(node.to_string().parse()?, agent))?;
            let shipped = by_service(&metrics, "understudy_epoch_bytes_total");
            reading.epoch_bytes.extend(shipped.map(|(service, bytes)| ((node, service.to_owned()), bytes)));

            let folder = Folder(lab.disk(node));
            for service in folder.services()? {
                let name = node::folder::load::<Assignment>(&folder.assignment(service))?.name.to_string();
                let sizes = ["understudy_replica_memory_bytes", "understudy_replica_file_bytes"];
                let own = sizes.iter().flat_map(|it| by_service(&metrics, it)).filter(|(it, _)| *it == name);
                if let size @ 1.. = own.map(|(_, bytes)| bytes).sum() {
                    reading.images.insert(folder.store(service), size);
                }
            }
        }
        Ok(reading)
    }
}

/// Of counters that began at zero if they are new.
fn growth<Key: Ord>(first: &BTreeMap<Key, u64>, last: &BTreeMap<Key, u64>) -> u64 {
    last.iter().map(|(key, count)| count.saturating_sub(first.get(key).copied().unwrap_or(0))).sum()
}

fn room_of(folder: &Path) -> u64 {
    let files = fs::read_dir(folder).into_iter().flatten().flatten();
    files.flat_map(|file| file.metadata()).map(|about| about.blocks() * SECTOR).sum()
}

fn written_by(pid: u32) -> Option<u64> {
    let counters = fs::read_to_string(format!("/proc/{pid}/io")).ok()?;
    counters.lines().find_map(|line| line.strip_prefix("write_bytes: "))?.parse().ok()
}

fn written_to_device_of(folder: &Path) -> Option<u64> {
    let device = folder.metadata().ok()?.dev();
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    let counters = fs::read_to_string(format!("/sys/dev/block/{major}:{minor}/stat")).ok()?;
    Some(counters.split_whitespace().nth(6)?.parse::<u64>().ok()? * SECTOR)
}

/// The values of a metric, by service.
fn by_service<'a>(metrics: &'a str, name: &'a str) -> impl Iterator<Item = (&'a str, u64)> {
    metrics.lines().filter_map(move |line| {
        let (service, value) = line.strip_prefix(name)?.strip_prefix("{service=\"")?.split_once("\"} ")?;
        Some((service, value.parse().ok()?))
    })
}

impl fmt::Display for Writes {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let [written, logs] = [self.written_bytes_per_second, self.log_bytes_per_second].map(|it| it / 1e6);
        write!(
            out,
            "  the nodes write {written:.1} MB/s, {:.2} times the logs' own {logs:.1}",
            written / logs
        )?;
        self.device_bytes_per_second
            .iter()
            .try_for_each(|all| write!(out, "; the disk takes {:.1}", all / 1e6))?;
        write!(
            out,
            "\n  files take {:.2} times the images; a replica's took at most {} MiB and {:.2} times its own",
            self.files_over_image,
            FIXED_ROOM >> 20,
            self.worst_files_over_image
        )
    }
}
