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
        // An epoch whose base file is missing may well have been acknowledged: the file was here when it was logged.
        for (index, epoch) in self.later {
            image.apply(index, &epoch)?;
        }
        Ok(image)
    }
}

#[cfg(test)]
mod tests {
    use state::{ContentHash, ObjectId};

    use super::*;

    #[test]
    fn a_base_file_that_is_lost_hides_nothing_that_was_written_after_it() {
        let folder = tempfile::tempdir().unwrap();
        let (mut primary, file) = (Image::new().unwrap(), ObjectId(7));
        primary.need_blob(ContentHash([1; 32]));
        let mut later = vec![(1, primary.cut(1).into())];
        primary.create_file(file, None).unwrap();
        primary.write(file, 0, b"confirmed").unwrap();
        later.push((2, primary.cut(2).into()));

        let (settled, blobs) = (Image::new().unwrap().export(0), BlobStore::open(folder.path()).unwrap());
        let (image, mut read) = (WholeLog { settled, later, blobs }.into_view().unwrap(), [0; 9]);
        assert_eq!(image.index(), 2);
        image.read(file, 0, &mut read).unwrap();
        assert_eq!(&read, b"confirmed");
    }
}
