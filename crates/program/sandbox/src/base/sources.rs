//! Where on this machine the latest base files came from. No other node has one until its epoch has reached it.

use std::collections::{BTreeSet, VecDeque};
use std::io::ErrorKind;

use image::BlobStore;
use state::ContentHash;
use trees::SystemFolders;

use super::tree::Tree;

const MOST: usize = 4096;

/// Each with the tree that has it, if the service has one, and its path.
#[derive(Default)]
pub struct Sources(VecDeque<(ContentHash, Option<ContentHash>, Vec<u8>)>);

impl Sources {
    pub(super) fn note(&mut self, blob: ContentHash, tree: Option<ContentHash>, path: &[u8]) {
        self.0.truncate(MOST - 1);
        self.0.push_front((blob, tree, path.to_vec()));
    }

    pub fn take_over(&mut self, later: &mut Self) {
        later.0.drain(..).rev().for_each(|(blob, tree, path)| self.note(blob, tree, &path));
    }

    /// Copies in those of the `lost` that the machine still has as they were, and forgets those that it hasn't.
    pub fn take_again(&mut self, lost: &BTreeSet<ContentHash>, blobs: &BlobStore) {
        let system = SystemFolders::new("/");
        self.0.retain(|(blob, tree, path)| {
            let take = || match tree {
                Some(tree) => Tree::new(*tree, blobs)
                    .pin(path)?
                    .filter(|it| it.hash == *blob)
                    .map(drop)
                    .ok_or(ErrorKind::NotFound.into()),
                None => system.open(path).and_then(|file| blobs.ingest(file, Some(*blob))).map(drop),
            };
            !lost.contains(blob)
                || !take()
                    .is_err_and(|error| matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData))
        });
    }
}
