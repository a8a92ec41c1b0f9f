//! Keeping sweeps and saves apart on machines that share the folder, and not its locks.
//!
//! Each first makes a folder of its own in `incoming`, and then looks for those of the other kind, so at least one of
//! the two sees the other. A backup gets its name by a rename out of that folder, and a chunk loses its own by a rename
//! into it. So whoever has removed the folder of another has stopped that one, however long it has been paused.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};

use crate::catalogue::remove;
use crate::folder::{Folder, INCOMING, names_in};

const SAVE: &str = "understudy.saving-";
const SWEEP: &str = "understudy.sweeping-";
/// By the file system's own clock. A save of another machine that is older is taken for dead, and fails if it is not.
const LONGEST_SAVE: Duration = Duration::from_secs(24 * 60 * 60);

pub struct Turn(PathBuf);

impl Turn {
    /// It stops every sweep.
    pub fn to_save(folder: &Folder) -> Result<Self> {
        let turn = Self::announce(folder, SAVE)?;
        all(folder, SWEEP)?.iter().try_for_each(|sweep| end(sweep)).context("can't stop a sweep")?;
        Ok(turn)
    }

    /// For one who has the lock alone, so that no save of this machine is alive. There is none beside another's save.
    pub fn to_sweep(folder: &Folder) -> Result<Option<Self>> {
        all(folder, &format!("{SAVE}{}-", folder.machine))?.iter().try_for_each(|dead| end(dead))?;
        let turn = Self::announce(folder, SWEEP)?;
        let began = |turn: &Path| fs::metadata(turn).and_then(|it| it.modified());
        for save in all(folder, SAVE)? {
            match (began(&save), began(&turn.0)) {
                (Ok(then), Ok(now)) if then + LONGEST_SAVE < now => end(&save)?,
                _ => return Ok(None),
            }
        }
        Ok(Some(turn))
    }

    fn announce(folder: &Folder, kind: &str) -> Result<Self> {
        let path =
            folder.path.join(INCOMING).join(format!("{kind}{}-{:x}", folder.machine, rand::random::<u64>()));
        fs::create_dir_all(&path).with_context(|| format!("can't write in {}", folder.path.display()))?;
        Ok(Self(path))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Says whether the sweep may go on.
    pub fn delete(&self, file: &Path) -> Result<bool> {
        let taken = self.0.join("taken");
        match fs::rename(file, &taken) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle) => {
                Ok(self.0.exists())
            }
            Err(error) => Err(error).with_context(|| format!("can't delete {}", file.display())),
            Ok(()) => remove(&taken).map(|()| true),
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        // Or else a later command does.
        let _ = end(&self.0);
    }
}

/// Two machines that are taken for one only make each other's saves fail.
pub fn this_machine() -> String {
    let marks = ["/etc/machine-id", "/proc/sys/kernel/hostname"].map(|it| fs::read(it).unwrap_or_default());
    blake3::hash(&marks.concat()).to_hex()[..16].to_owned()
}

fn all(folder: &Folder, prefix: &str) -> Result<Vec<PathBuf>> {
    let incoming = folder.path.join(INCOMING);
    names_in(&incoming, |name| name.starts_with(prefix).then(|| incoming.join(name)))
}

fn end(turn: &Path) -> io::Result<()> {
    loop {
        match fs::remove_dir_all(turn) {
            Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => {}
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            outcome => return outcome,
        }
    }
}
