//! What backups store, and what clients see meanwhile.

use std::path::Path;
use std::time::{Duration, Instant};
use std::{fmt, fs, io, thread};

use anyhow::Result;
use serde::Serialize;

use super::{Machine, Test, p99_ms};
use crate::bench::greatest;
use crate::bench::service::checked;
use crate::load::Plan;

/// For so long before a backup, and again after it, the usual p99 is measured.
const BESIDE: Duration = Duration::from_secs(10);

#[derive(Serialize)]
struct Backups {
    test: Test,
    rate: u32,
    first: Backup,
    /// Straight after it, with no client in between.
    quiet: Backup,
    under_load: Backup,
    /// The worst service's: before that one, while it ran, and after it.
    p99_ms: [f64; 3],
    failovers: usize,
}

#[derive(Serialize)]
struct Backup {
    stored_bytes: u64,
    seconds: f64,
}

impl Machine<'_> {
    pub(super) fn back_up(&self) -> Result<()> {
        let services = self.rig.await_protection()?;
        let folder = tempfile::tempdir_in(self.arguments.backup_to.as_deref().unwrap_or(self.rig.scratch()))?;
        fs::write(folder.path().join("key"), rand::random::<u128>().to_string())?;
        let back_up = || {
            let (before, began) = (size_of(folder.path())?, Instant::now());
            self.rig.order(&format!("backup --all --to {0} --key {0}/key", folder.path().display()))?;
            let seconds = began.elapsed().as_secs_f64();
            anyhow::Ok(Backup { stored_bytes: size_of(folder.path())? - before, seconds })
        };
        let (first, quiet) = (back_up()?, back_up()?);

        let load = self.load(&self.targets, &Plan { keep_waits: true, ..self.plan(self.rate()) })?;
        thread::sleep(BESIDE);
        let (began, under_load, ended) = (Instant::now(), back_up()?, Instant::now());
        thread::sleep(BESIDE);
        let report = checked(load)?;
        self.arguments.rig.print(&Backups {
            test: Test::Backup,
            rate: self.rate(),
            first,
            quiet,
            under_load,
            p99_ms: [began - BESIDE..began, began..ended, ended..ended + BESIDE]
                .map(|span| greatest(report.services.iter().map(|it| p99_ms(&it.waits, span.clone())))),
            failovers: self.failovers_since(&services)?,
        })
    }
}

/// Of all the files beneath it.
fn size_of(path: &Path) -> io::Result<u64> {
    match path.is_dir() {
        true => fs::read_dir(path)?.map(|entry| size_of(&entry?.path())).sum(),
        false => Ok(path.metadata()?.len()),
    }
}

impl fmt::Display for Backup {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:.2} MB in {:.1} s", self.stored_bytes as f64 / 1e6, self.seconds)
    }
}

impl fmt::Display for Backups {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { rate, first, quiet, under_load, p99_ms: [before, meanwhile, after], failovers, .. } = self;
        let percent = 100.0 * quiet.stored_bytes as f64 / first.stored_bytes as f64;
        writeln!(out, "backup: the first stored {first}, and a second {quiet}, which is {percent:.3}%")?;
        writeln!(out, "  at {rate}/s each, a third stored {under_load}, with {failovers} failovers")?;
        write!(
            out,
            "  worst p99 {before:.2} ms before it, {meanwhile:.2} ms meanwhile, and {after:.2} ms after it"
        )
    }
}
