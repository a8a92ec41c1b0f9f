//! The store's page file, which holds the contents of the service's files.
//!
//! A checkpoint only names places in it. Those are kept from being used again until the next checkpoint has
//! replaced it. Whatever was written to other places is forgotten at a restart, and made again from the log.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use super::StoreError;
use super::disk::{Disk, DiskFile, Writes, gently};
use crate::files::{Medium, PageFile};

const NAME: &str = "pages";

pub fn load(folder: &Path, mut device: Box<dyn Writes>) -> Result<Arc<PageFile>, StoreError> {
    let path = folder.join(NAME);
    let loaded = match device.open(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => PageFile::load(None, device),
        file => file.and_then(|file| PageFile::load(Some(file), device)),
    };
    loaded.map_err(|error| StoreError::of_reading(&path, error))
}

/// The file is made when it is first written: many services never need one.
pub struct OnDisk {
    disk: Arc<Disk>,
    file: Option<DiskFile>,
}

impl OnDisk {
    pub fn new(disk: &Arc<Disk>) -> Self {
        Self { disk: Arc::clone(disk), file: None }
    }

    fn file(&mut self) -> io::Result<&mut DiskFile> {
        let create = || self.disk.persist(|| self.disk.create(NAME));
        let file = self.file.take().map_or_else(create, Ok)?;
        Ok(self.file.insert(file))
    }
}

impl Medium for OnDisk {
    fn reader(&mut self) -> io::Result<File> {
        self.file()?;
        self.disk.retries.until_done(|| File::open(self.disk.path(NAME)))
    }

    fn save(&mut self, runs: &[(u64, &[u8])]) -> io::Result<()> {
        let (disk, file) = (Arc::clone(&self.disk), self.file()?);
        disk.persist(|| file.save_runs(runs))
    }

    fn read_back(&mut self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        gently(|| self.file()?.read_back(offset, into.len()).map(|bytes| into.copy_from_slice(bytes)))
    }

    fn punch(&mut self, bytes: Range<u64>) {
        let _ = gently(|| self.file().map(|file| file.punch(bytes)));
    }

    fn note_unread(&mut self) {
        super::unread::leave_note(&self.disk.path(""));
    }
}
