//! A new replica's use of the copy that its node had given up: it spares the next copy what has not changed since.
//!
//! That store is never opened as the replica's own. Its name, term, vote and log are not believed, and nobody is told of
//! them. Only its committed pages are read, once, in the place of the first part of a copy.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use image::store::{self, Recovered};
use image::{BlobStore, Export};
use replica::Mark;

use crate::damage::{entry, epoch_in, mark_of};
use crate::folder::EARLIER;

/// It is deleted when this is dropped, which takes a while.
pub struct Earlier(PathBuf);

fn in_use(store: &Path) -> PathBuf {
    store.with_file_name(EARLIER).with_extension("read")
}

impl Earlier {
    /// The one beside a replica's `store`. No later process finds it again, so it can't end more than one.
    pub fn take(store: &Path) -> Option<Self> {
        fs::rename(store.with_file_name(EARLIER), in_use(store)).ok().map(|()| Self(in_use(store)))
    }

    /// One that the last process had no time to delete.
    pub fn left_over(store: &Path) -> Option<Self> {
        in_use(store).exists().then(|| Self(in_use(store)))
    }

    /// Any damage is an error.
    pub fn read(&self, blobs: BlobStore) -> Result<(Mark, Export)> {
        let Recovered { mut image, mark, entries, .. } = store::read_if_sound(&self.0, epoch_in)?;
        let log = Vec::from_iter(entries.into_iter().map(entry));
        let (committed, mark) = mark_of(mark).committed_part(&log);
        image.use_blobs(blobs);
        for (index, epoch) in committed.iter().filter_map(|entry| Some((entry.index, entry.epoch()?))) {
            image.apply(index, &epoch)?;
        }
        Ok((mark, image.export(0)))
    }

    pub fn delete_later(self) {
        let _ = std::thread::Builder::new().name("delete".into()).spawn(move || drop(self));
    }
}

impl Drop for Earlier {
    fn drop(&mut self) {
        if let Err(error) = store::delete_gently(&self.0) {
            tracing::warn!("can't delete {}: {error}", self.0.display());
        }
    }
}
