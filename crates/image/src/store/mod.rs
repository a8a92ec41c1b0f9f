//! A replica's folder: log, metadata and checkpoints, written by threads of its own. No call but `open` blocks.
#![allow(unused_variables, clippy::todo)]

use crate::{BlobStore, Image};
use bytes::Bytes;
use state::ContentHash;
use std::path::Path;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub index: u64,
    pub term: u64,
    pub bytes: Bytes,
}

/// The place in the log that a checkpoint stands for, and whatever else the caller keeps with it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Mark {
    pub index: u64,
    pub term: u64,
    pub note: Vec<u8>,
}

#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Made durable before entries and checkpoints that need them.
    pub blobs: Option<BlobStore>,
    /// Turns on the faulty disk: unsynced writes die with the process, and this file switches faults.
    pub fault_file: Option<std::path::PathBuf>,
}

pub struct Recovered {
    /// The last `set_meta`.
    pub meta: Option<Vec<u8>>,
    /// The checkpoint: an empty image and a zero mark if there is none.
    pub image: Image,
    pub mark: Mark,
    /// The entries after the mark, not applied.
    pub entries: Vec<Entry>,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    #[error("saved data is damaged: {0}")]
    Corrupt(String),
    #[error("the disk failed: {0}")]
    Disk(String),
}

/// Names a call of `sync`. Later ones are greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

pub struct Store;

impl Store {
    /// Creates the folder if need be. `wake` is called, on another thread, when `durable` has news.
    pub fn open(
        folder: &Path,
        options: Options,
        wake: impl Fn() + Send + Sync + 'static,
    ) -> Result<(Self, Recovered), StoreError> {
        todo!()
    }
    /// Replaces any entries from `entry.index` on.
    pub fn append(&mut self, entry: Entry) {
        todo!()
    }
    pub fn set_meta(&mut self, meta: &[u8]) {
        todo!()
    }
    /// Later syncs also wait until this blob is durable.
    pub fn need_blob(&mut self, blob: ContentHash) {
        todo!()
    }
    /// Asks for everything so far to be made durable. Without it, writes go out lazily.
    pub fn sync(&mut self) -> Ticket {
        todo!()
    }
    /// The latest sync that is done. After one error, always that error.
    pub fn durable(&self) -> Result<Ticket, StoreError> {
        todo!()
    }
    /// Bytes handed over and not yet written.
    pub fn backlog(&self) -> u64 {
        todo!()
    }
    /// Whether the log has grown enough for `checkpoint`. Cheap: ask after every apply or settle.
    pub fn wants_checkpoint(&self) -> bool {
        todo!()
    }
    /// Saves the image's settled state, which is that of `mark`, in the background, then frees the log before it.
    pub fn checkpoint(&mut self, mark: Mark, image: &Image) {
        todo!()
    }
    /// Replaces checkpoint and log by an imported image. Later syncs wait for it.
    pub fn install(&mut self, mark: Mark, image: &Image) {
        todo!()
    }
}
