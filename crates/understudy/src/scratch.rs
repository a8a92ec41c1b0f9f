//! Temporary folders that go with the command, however it ends. They may hold secrets, or gigabytes of an image.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use tempfile::TempDir;

/// Waits for the end of its input. Only the command has the other end, so that comes even after `SIGKILL`.
const SWEEP: &str = r#"trap '' HUP INT TERM; read -r _; exec rm -rf -- "$1""#;

pub struct ScratchFolder {
    folder: TempDir,
    sweeper: Child,
}

impl ScratchFolder {
    pub fn new() -> Result<Self> {
        let folder = files::temporary_folder()
            .context("can't make a temporary folder: set TMPDIR to one that has room")?;
        let sweeper = Command::new("/bin/sh")
            .args(["-c", SWEEP, "understudy-sweeper"])
            .arg(folder.path())
            .env("PATH", "/usr/bin:/bin")
            // Signals for the command's group, as from a terminal or `timeout`, must miss it.
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .context("can't start /bin/sh, which removes temporary files if this command is interrupted")?;
        Ok(Self { folder, sweeper })
    }

    pub fn path(&self) -> &Path {
        self.folder.path()
    }
}

impl Drop for ScratchFolder {
    fn drop(&mut self) {
        // This closes its input first.
        let _ = self.sweeper.wait();
    }
}
