//! System files so large that pinning one would keep a service's clients waiting.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::sync::{Arc, Weak};

use image::BlobStore;
use state::ContentHash;

/// A smaller file is copied, sent and synced in a few tens of milliseconds.
const LARGE: u64 = 8 << 20;

/// A file that the program wants to open. It waits until this is dropped.
pub struct LargeFile {
    origin: Arc<Origin>,
    pub size: u64,
}

pub(super) enum Origin {
    Tree(ContentHash),
    Machine(File),
}

impl LargeFile {
    pub fn copy_into(&self, blobs: &BlobStore) -> io::Result<ContentHash> {
        match *self.origin {
            Origin::Tree(hash) => blobs.take_system_file(hash, self.size).map(|()| hash),
            Origin::Machine(ref file) => Ok(blobs.ingest_file(file)?.0),
        }
    }
}

pub(super) struct LargeFiles {
    prepare: Box<dyn Fn(LargeFile)>,
    wanted: HashMap<Vec<u8>, Weak<Origin>>,
}

impl LargeFiles {
    pub fn new(prepare: Box<dyn Fn(LargeFile)>) -> Self {
        Self { prepare, wanted: HashMap::new() }
    }

    /// A file that can't be found needs no preparing: pinning it will say what is wrong.
    pub fn is_preparing(&mut self, path: &[u8], find: impl FnOnce() -> Option<(Origin, u64)>) -> bool {
        if let Some(wanted) = self.wanted.get(path) {
            return wanted.strong_count() > 0;
        }
        let Some((origin, size @ LARGE..)) = find() else { return false };
        let origin = Arc::new(origin);
        self.wanted.insert(path.to_vec(), Arc::downgrade(&origin));
        (self.prepare)(LargeFile { origin, size });
        true
    }
}
