//! A replica's copy as far as its log goes, for reading while the service has no majority.

use anyhow::Result;
use bytes::Bytes;
use image::{BlobStore, Export, Image};
use replica::Replica;

use super::Service;

/// It stays as it is while the replica goes on, and any thread may read it.
pub(super) struct WholeLog {
    settled: Export,
    later: Vec<(u64, Bytes)>,
    blobs: BlobStore,
}

impl Service {
    pub(super) fn whole_log(&self, replica: &Replica) -> WholeLog {
        let later = replica.unsettled_epochs().collect();
        WholeLog { settled: self.image().export(0), later, blobs: self.blobs.clone() }
    }
}

impl WholeLog {
    pub fn keep_to_settled(&mut self) {
        self.later.clear();
    }

    /// An image that must only be read. It takes no memory of its own, unless there are later epochs to apply.
    pub fn into_view(self) -> Result<Image> {
        if self.later.is_empty() { Ok(self.settled.into_view()) } else { self.into_image() }
    }

    pub fn into_image(self) -> Result<Image> {
        let mut image = self.settled.into_image()?;
        image.use_blobs(self.blobs.clone());
        for (index, epoch) in self.later {
            // The replica has not acknowledged an epoch whose base files it still waits for.
            if !image::blobs_needed(&epoch)?.into_iter().all(|blob| self.blobs.contains(blob)) {
                break;
            }
            image.apply(index, &epoch)?;
        }
        Ok(image)
    }
}
