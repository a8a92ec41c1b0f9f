//! System files so large that pinning one would keep a service's clients waiting.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::sync::{Arc, Weak};

/// A smaller file is copied, sent and synced in a few tens of milliseconds.
const LARGE: u64 = 8 << 20;

/// A file that the program wants to open. It waits until this is dropped.
pub struct LargeFile {
    pub file: Arc<File>,
    pub size: u64,
}

pub(super) struct LargeFiles {
    prepare: Box<dyn Fn(LargeFile)>,
    wanted: HashMap<Vec<u8>, Weak<File>>,
}

impl LargeFiles {
    pub fn new(prepare: Box<dyn Fn(LargeFile)>) -> Self {
        Self { prepare, wanted: HashMap::new() }
    }

    /// A file that can't be opened needs no preparing: pinning it will say what is wrong.
    pub fn is_preparing(&mut self, path: &[u8], open: impl FnOnce() -> io::Result<File>) -> bool {
        if let Some(wanted) = self.wanted.get(path) {
            return wanted.strong_count() > 0;
        }
        let sized = open().and_then(|file| Ok((file.metadata()?.len(), Arc::new(file))));
        let Ok((size @ LARGE.., file)) = sized else { return false };
        self.wanted.insert(path.to_vec(), Arc::downgrade(&file));
        (self.prepare)(LargeFile { file, size });
        true
    }
}
