//! The folder that `understudy backup` writes, and `restore` reads.
//!
//! ```text
//! format               its version, and what shows whether a key is the right one
//! services/NAME/TIME   one backup: the service's particulars and cluster, and the chunk that leads to all its others
//! latest               each service's last backup by each cluster when a round ended, which shows if a copy of the folder lacks any
//! chunks/HA/HASH       a piece of any number of backups
//! incoming/            what is being written, and a folder for each save or sweep that is under way
//! lock                 shared by all who read or write, so that no chunk is swept from under them
//! ```
//!
//! A file gets its name only once it is whole and on the disk, and a backup only after all its chunks. So a command
//! may end at any moment.

mod catalogue;
mod chunks;
mod folder;
mod sealed_files;
mod sealing;
mod streams;
mod sweeping;
#[cfg(test)]
mod tests;
mod turns;

use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result};
use image::BlobStore;
use image::bundle::{self, Header};
use image::snapshot::Seams;
use model::ServiceName;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use crate::catalogue::{format_time, parse_time};
use crate::folder::Folder;
pub use crate::folder::names_in;
pub use crate::sealed_files::{SealedFiles, Unnamed};
pub use crate::sealing::Key;
use crate::streams::{Saving, Stream};
use crate::turns::Turn;

/// A folder of backups, while it is open.
#[derive(Clone)]
pub struct Vault(Arc<Folder>);

/// One export, and what the caller has said `about` it.
#[derive(Clone, Serialize, Deserialize)]
struct Backup<About> {
    name: ServiceName,
    /// It names the backup, and orders it among the service's others.
    time: SystemTime,
    /// What the clock showed. That is earlier if some other backup's clock was ahead.
    #[serde(default)]
    dated: Option<SystemTime>,
    about: About,
    /// The export's header and base files.
    head: Stream,
    /// Its snapshot, apart from what differs each time.
    state: Stream,
    seams: Stream,
}

pub struct Saved {
    pub time: SystemTime,
    pub dated: SystemTime,
    pub size: u64,
    /// How much the folder has grown by.
    pub stored: u64,
}

impl Vault {
    pub fn open(path: &Path, key: Option<&Key>) -> Result<Self> {
        let folder = Folder::open(path, key).with_context(|| format!("can't use {}", path.display()))?;
        Ok(Self(folder.into()))
    }

    pub fn open_or_create(path: &Path, key: Option<&Key>) -> Result<Self> {
        Folder::create(path, key).with_context(|| format!("can't write in {}", path.display()))?;
        Self::open(path, key)
    }

    /// The `export` has been begun, so its instant lies before the time that it is given here.
    pub fn save(&self, name: ServiceName, about: impl Serialize, export: &mut dyn Read) -> Result<Saved> {
        let (dated, turn) = (catalogue::now()?, Turn::to_save(&self.0)?);
        let (time, saving) = (self.next_time(name, dated)?, Saving::new(&self.0)?);
        let [mut head, mut state, mut seams] = [(); 3].map(|()| saving.stream());
        seams.write_all(&postcard::to_stdvec(&bundle::take_apart(export, &mut head, &mut state)?)?)?;
        let (head, state, seams) = (head.finish()?, state.finish()?, seams.finish()?);
        let (size, in_chunks) = (head.length + state.length, saving.finish()?);
        let (time, in_catalogue) =
            self.add(&turn, Backup { name, time, dated: Some(dated), about, head, state, seams })?;
        Ok(Saved { time, dated, size, stored: in_chunks + in_catalogue })
    }

    /// Reads all of a backup, and fails unless it is just what was written. Its base files go into `blobs`.
    pub fn check<About: DeserializeOwned>(
        &self,
        name: ServiceName,
        time: SystemTime,
        blobs: &BlobStore,
    ) -> Result<(About, Header, Snapshot)> {
        let Backup { about, head, state, seams, .. } = self.backup(name, time)?;
        let (header, mut bytes) = (bundle::read_head(&mut head.read(&self.0), blobs)?, Vec::new());
        seams.read(&self.0).read_to_end(&mut bytes)?;
        let mut snapshot =
            Snapshot { vault: self.clone(), state, seams: postcard::from_bytes(&bytes)?, length: 0 };
        snapshot.length = io::copy(&mut snapshot.read(), &mut io::sink())?;
        Ok((about, header, snapshot))
    }
}

/// That of a backup which has been checked.
pub struct Snapshot {
    vault: Vault,
    state: Stream,
    seams: Seams,
    pub length: u64,
}

impl Snapshot {
    pub fn read(&self) -> Box<dyn Read + Send> {
        Box::new(image::snapshot::rejoin(self.state.read(&self.vault.0), self.seams.clone()))
    }
}
