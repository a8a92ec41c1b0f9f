//! A replica's copy as far as its log goes, for reading while the service has no majority.

use std::fs::File;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread;

use anyhow::{Result, ensure};
use bytes::Bytes;
use hosting::frames::FrameWriter;
use image::{BlobStore, Export, Image};
use model::Surviving;
use replica::{Position, Replica};

use super::Service;

/// It stays as it is while the replica goes on, and any thread may read it.
pub(super) struct WholeLog {
    settled: Export,
    later: Vec<(u64, Bytes)>,
    blobs: BlobStore,
}

/// The right to a private image. The replica has memory for only one, so the next is made once this is dropped.
pub(super) type Turn = MutexGuard<'static, ()>;

impl Service {
    /// How far that goes, if a recovery could go on from it.
    pub fn surviving(&self, replica: &Replica) -> Option<Surviving> {
        let Position { term, index } = replica.last();
        let copy = Surviving { term, index, was_set_aside: false, keeps_failing: replica.keeps_failing() };
        (index > 0 && replica.mark().is_some()).then_some(copy)
    }

    /// Only begins it. If it fails later, the reader finds it cut off.
    pub(super) fn snapshot(&self, into: File, replica: &Replica) -> Result<()> {
        ensure!(self.surviving(replica).is_some(), "{} has no whole copy", self.node);
        let (copy, mut into) = (self.whole_log(replica), FrameWriter(into));
        let write = move || {
            let (_turn, image) = copy.into_view()?;
            image::snapshot::write_to(&mut into, image.export(0))?;
            anyhow::Ok(into.finish()?)
        };
        let write = || write().unwrap_or_else(|error| tracing::warn!("a snapshot ended early: {error:#}"));
        Ok(thread::Builder::new().name("snapshot".into()).spawn(write).map(drop)?)
    }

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
    pub fn into_view(self) -> Result<(Option<Turn>, Image)> {
        if self.later.is_empty() {
            return Ok((None, self.settled.into_view()));
        }
        static PRIVATE_IMAGE: Mutex<()> = Mutex::new(());
        let turn = PRIVATE_IMAGE.lock().unwrap_or_else(PoisonError::into_inner);
        let mut image = self.settled.into_image()?;
        image.use_blobs(self.blobs.clone());
        // An epoch whose base file is missing may well have been acknowledged: the file was here when it was logged.
        for (index, epoch) in self.later {
            image.apply(index, &epoch)?;
        }
        Ok((Some(turn), image))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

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
        let ((_, image), mut read) = (WholeLog { settled, later, blobs }.into_view().unwrap(), [0; 9]);
        assert_eq!(image.index(), 2);
        image.read(file, 0, &mut read).unwrap();
        assert_eq!(&read, b"confirmed");
    }

    #[test]
    fn there_is_one_private_image_at_a_time() {
        let folder = tempfile::tempdir().unwrap();
        let whole_log = || WholeLog {
            settled: Image::new().unwrap().export(0),
            later: vec![(1, Image::new().unwrap().cut(1).into())],
            blobs: BlobStore::open(folder.path()).unwrap(),
        };
        let (first, second, (made, is_made)) =
            (whole_log().into_view().unwrap(), whole_log(), mpsc::channel());
        std::thread::spawn(move || made.send(second.into_view().is_ok()));
        assert!(is_made.recv_timeout(Duration::from_millis(300)).is_err());
        drop(first);
        assert_eq!(is_made.recv_timeout(Duration::from_secs(30)), Ok(true));
    }
}
