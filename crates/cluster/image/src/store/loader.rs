//! Loading a checkpoint's image, which for a large one may be left until the log is in use.

use std::sync::Arc;

use super::chain::{self, Chain};
use super::disk::Disk;
use super::replay::Committed;
use super::{StoreError, Wake, pages};
use crate::{Error, Image};

/// A restart can't wait for gigabytes to be read. Pages of files beyond these are checked as they are used.
const CHECKED_AT_ONCE: usize = 4096;

/// What is left of opening a store. Until it has [had](super::Store::take_loaded) the image, a store takes only entries
/// and metadata.
pub struct Loader(Box<dyn FnOnce(Image) -> Result<Loaded, StoreError> + Send>);

pub struct Loaded {
    pub image: Image,
    pub(super) chain: Option<Chain>,
}

impl Loader {
    pub(super) fn new(
        disk: Arc<Disk>,
        mut checkpoint: chain::Found,
        committed: Committed,
        wake: Wake,
    ) -> Self {
        Self(Box::new(move |mut image| {
            let chain = checkpoint.load(&disk, &mut image)?;
            open_pages(&disk, &image, &wake)?;
            committed.apply(&disk, &mut image)?;
            Ok(Loaded { image, chain })
        }))
    }

    /// For any thread, with the empty image that was recovered. An error is no verdict on the files: opening them
    /// at once gives that.
    pub fn load(self, image: Image) -> Result<Loaded, StoreError> {
        self.0(image)
    }
}

/// For when the checkpoint has its places in the page file. The log may need many more.
pub(super) fn open_pages(disk: &Arc<Disk>, image: &Image, wake: &Wake) -> Result<(), StoreError> {
    match image.settled_files().check_first(CHECKED_AT_ONCE) {
        // The page file finds out for itself whether that lasts.
        Ok(()) | Err(Error::Unread(_)) => {}
        Err(error) => return Err(chain::unreadable(disk, "", error)),
    }
    let wake = Arc::clone(wake);
    disk.pages.open(pages::OnDisk::new(disk), move || wake());
    Ok(())
}
