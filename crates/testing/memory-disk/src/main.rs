//! Mounts a disk in memory, prints where, and serves it until standard input ends.

mod costs;
mod device;
mod later;

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::process::Command;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fuser::{Config, Session};

use crate::device::Device;

/// How long a file that is still open may keep the disk. After that, it fails.
const LAST_USE: Duration = Duration::from_secs(1);

fn main() -> Result<()> {
    become_hardware()?;
    let folder = tempfile::Builder::new().prefix("understudy-").tempdir()?;
    let (folder, image) = (folder.path(), &folder.path().join("image"));
    File::create(image)?;
    let session = Session::new(Device::new()?, image, &Config::default()).context("can't mount FUSE")?;
    let (end, ended) = mpsc::channel();
    thread::spawn(move || end.send(session.run()));

    let served = lend(image, folder);
    run(r#"umount --lazy --no-canonicalize "$1""#, &[image])?;
    // This also unmounts both in the namespaces that have copied them.
    std::fs::remove_dir_all(folder)?;
    _ = ended.recv_timeout(LAST_USE);
    served
}

/// A disk gets no signal from a terminal, doesn't queue for a core, and needs no write to itself to get memory.
fn become_hardware() -> Result<()> {
    rustix::process::setsid()?;
    // A host that refuses either only makes the disk slower.
    _ = rustix::process::configure_io_flusher_behavior(true);
    // SAFETY: it only reads the parameter, which outlives the call.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO, &libc::sched_param { sched_priority: 1 }) };
    Ok(())
}

fn lend(image: &Path, folder: &Path) -> Result<()> {
    // Like the file system that was measured, it has no journal.
    run(
        r#"mkfs.ext4 -q -m0 -b4096 -O^has_journal,^resize_inode,sparse_super2 -Enum_backup_sb=0 "$1""#,
        &[image],
    )?;
    run(r#"mount -text4 -oloop,discard,noinit_itable,errors=continue "$@""#, &[image, folder])?;
    // Or the loop device would pass on one request at a time.
    let lent = run(r#"losetup --direct-io=on "$(findmnt -no SOURCE "$1")""#, &[folder]).and_then(|()| {
        writeln!(io::stdout(), "{}", folder.display())?;
        Ok(io::copy(&mut io::stdin(), &mut io::sink())?)
    });
    run(r#"umount --lazy "$1""#, &[folder])?;
    lent.map(drop)
}

/// Only other processes may wait for the disk. If this one were killed while it did, it could never end.
fn run(command: &str, paths: &[&Path]) -> Result<()> {
    let script = format!("PATH=$PATH:/usr/sbin:/sbin; {command}");
    let output = Command::new("sh").args(["-c", &script, "sh"]).args(paths).output()?;
    ensure!(output.status.success(), "{command}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
