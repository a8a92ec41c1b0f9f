//! Why an operation on an image was refused.

use std::io;
use std::path::PathBuf;

use rustix::io::Errno;
use state::ObjectId;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the image has no object {0:?}")]
    NoObject(ObjectId),
    #[error("the image already has an object {0:?}")]
    ObjectExists(ObjectId),
    #[error("the range is misaligned, or passes the largest offset of an object")]
    BadRange,
    #[error("the image has no room to map another granule")]
    Full,
    #[error("the data is damaged: {0}")]
    Damaged(&'static str),
    /// The node's fault, and never the program's.
    #[error("the disk under the service's files has failed: {0}")]
    Disk(String),
    /// Nothing is known to be lost, and the same read may succeed later.
    #[error("{0}")]
    Unread(String),
    #[error("the data has format version {0}, which this build can't read")]
    Version(u8),
    #[error("the data leads from epoch {from} to {to}, but the image is at {at}")]
    OutOfOrder { from: u64, to: u64, at: u64 },
    #[error("the image has changes of its own, or an unfinished import")]
    Unsettled,
    #[error("snapshot {}: {cause}", path.display())]
    Snapshot { path: PathBuf, cause: Box<Error> },
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Error {
    /// Repeats `work` while that fails with [`Error::Unread`], and `tries_again` agrees. It is told the cause.
    pub(crate) fn retrying_reads(
        mut tries_again: impl FnMut(&str) -> bool,
        mut work: impl FnMut() -> Result<(), Self>,
    ) -> Result<(), Self> {
        loop {
            match work() {
                Err(Self::Unread(cause)) if tries_again(&cause) => {}
                outcome => return outcome,
            }
        }
    }
}

/// Whether an error from a read may mean that the data is lost. Want of memory or of descriptors says nothing of it.
pub fn is_unreadable(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN))
}
