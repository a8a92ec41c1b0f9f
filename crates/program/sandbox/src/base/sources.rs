//! Where on this machine the latest base files came from. No other node has one until its epoch has reached it.

use std::collections::{BTreeSet, VecDeque};
use std::io::ErrorKind;

use image::BlobStore;
use state::ContentHash;

use super::system::SystemFolders;

const MOST: usize = 4096;

#[derive(Default)]
pub struct Sources(VecDeque<(ContentHash, Vec<u8>)>);

impl Sources {
    pub(super) fn note(&mut self, blob: ContentHash, path: &[u8]) {
        self.0.truncate(MOST - 1);
        self.0.push_front((blob, path.to_vec()));
    }

    pub fn take_over(&mut self, later: &mut Self) {
        later.0.drain(..).rev().for_each(|(blob, path)| self.note(blob, &path));
    }

    /// Copies in those of the `lost` that the machine still has as they were, and forgets those that it hasn't.
    pub fn take_again(&mut self, lost: &BTreeSet<ContentHash>, blobs: &BlobStore) {
        let system = SystemFolders::new("/");
        self.0.retain(|(blob, path)| {
            !lost.contains(blob)
                || !system
                    .open(path)
                    .and_then(|file| blobs.ingest(file, Some(*blob)))
                    .is_err_and(|error| matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData))
        });
    }
}
