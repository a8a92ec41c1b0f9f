//! The disk beneath a rig: how fast it is, and how often the nodes flush it.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::bench::median;
use crate::dev::build_library;

const PROBES: usize = 50;
const CALM_FOR: Duration = Duration::from_secs(5);
const LONGEST_UNREST: Duration = Duration::from_secs(20);
const PAGE: usize = 4096;
const LARGE_WRITES: usize = 256;
const LARGE_WRITE: usize = 1 << 20;

pub struct Disk {
    folder: PathBuf,
}

impl Disk {
    pub fn new(folder: &Path, least_flush: Duration) -> Result<Self> {
        build_library(include_str!("flushes.c"), &folder.join("flushes.so"))?;
        fs::write(folder.join("flushes"), [0, least_flush.as_nanos() as u64].map(u64::to_ne_bytes).concat())?;
        Ok(Self { folder: folder.into() })
    }

    pub fn set_least_flush(&self, least: Duration) -> Result<()> {
        let file = File::options().write(true).open(self.folder.join("flushes"))?;
        Ok(file.write_all_at(&(least.as_nanos() as u64).to_ne_bytes(), size_of::<u64>() as u64)?)
    }

    /// Counts and slows the flushes of a command, and of all that it starts.
    pub fn watch(&self, command: &mut Command) {
        command
            .env("LD_PRELOAD", self.folder.join("flushes.so"))
            .env("UNDERSTUDY_FLUSHES", self.folder.join("flushes"));
    }

    pub fn free_bytes(&self) -> Result<u64> {
        let about = rustix::fs::statvfs(&self.folder)?;
        Ok(about.f_bavail * about.f_frsize)
    }

    pub fn flushes(&self) -> Result<u64> {
        let mut count = [0; 8];
        File::open(self.folder.join("flushes"))?.read_exact_at(&mut count, 0)?;
        Ok(u64::from_ne_bytes(count))
    }

    /// The median time to append a page and flush it, on the real disk.
    pub fn flush_ms(&self) -> Result<f64> {
        let mut file = tempfile::tempfile_in(&self.folder)?;
        let probe = |_| {
            let start = Instant::now();
            file.write_all(&[1; PAGE]).and_then(|()| file.sync_data())?;
            Ok(start.elapsed().as_secs_f64() * 1e3)
        };
        Ok(median((0..PROBES).map(probe).collect::<Result<Vec<_>>>()?.into_iter()))
    }

    /// After gigabytes of writes, some disks are slow for seconds. That is the fill's cost, and not the load's.
    pub fn await_calm(&self, usual_flush_ms: f64) -> Result<()> {
        let (start, mut calm_since) = (Instant::now(), Instant::now());
        while calm_since.elapsed() < CALM_FOR && start.elapsed() < LONGEST_UNREST {
            if self.flush_ms()? > 2.0 * usual_flush_ms + 0.1 {
                calm_since = Instant::now();
            }
            std::thread::sleep(CALM_FOR / 20);
        }
        Ok(())
    }

    pub fn bytes_per_second(&self) -> Result<f64> {
        let (mut file, mut bytes) = (tempfile::tempfile_in(&self.folder)?, vec![0; LARGE_WRITE]);
        rand::fill(&mut bytes[..]);
        let start = Instant::now();
        (0..LARGE_WRITES).try_for_each(|_| file.write_all(&bytes))?;
        file.sync_data()?;
        Ok((LARGE_WRITES * LARGE_WRITE) as f64 / start.elapsed().as_secs_f64())
    }
}
