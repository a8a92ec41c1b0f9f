//! A disk in memory for one test, as slow as a real one that others use too.
//!
//! It is ext4 on a loop device, whose file a process of its own serves through FUSE. So direct writes, the page
//! cache and free space are a real file system's, every program pays for its syncs, and no program's control
//! group is charged for what is stored. See journal/decisions/disks-of-their-own.md.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};

/// Mounted on a new temporary folder, until this is dropped or this process dies.
pub struct MemoryDisk {
    server: Child,
    folder: PathBuf,
}

impl MemoryDisk {
    pub fn is_possible() -> bool {
        ["/dev/fuse", "/dev/loop-control"].iter().all(|device| Path::new(device).exists())
    }

    /// `server` is this crate's executable. It runs on the caller's cores.
    pub fn mount(server: &Path) -> Result<Self> {
        let started = Command::new(server).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut server =
            started.with_context(|| format!("build {} first: cargo build --workspace", server.display()))?;
        let mut folder = String::new();
        BufReader::new(server.stdout.take().expect("it is piped")).read_line(&mut folder)?;
        let disk = Self { server, folder: folder.trim_end().into() };
        ensure!(!folder.is_empty(), "can't mount a disk in memory");
        Ok(disk)
    }
}

impl AsRef<Path> for MemoryDisk {
    fn as_ref(&self) -> &Path {
        &self.folder
    }
}

impl Drop for MemoryDisk {
    fn drop(&mut self) {
        // Waiting closes its input first. If it fails, it says why itself.
        let _ = self.server.wait();
    }
}
