//! A replica's copy of a service: pages, records, epochs and their place on disk.
#![allow(unused_variables, clippy::todo)]

use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::path::Path;

use state::{ContentHash, Kind, ObjectId, RecordKey, RecordSink, RecordSource};

pub const PAGE: u64 = 4096;
/// Objects get their place in the memfd in aligned pieces of this size.
pub const GRANULE: u64 = 2 << 20;
/// Offsets in an object are below this.
pub const OBJECT_LIMIT: u64 = 1 << 47;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the image has no object {0:?}")]
    NoObject(ObjectId),
    #[error(transparent)]
    Io(#[from] io::Error),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Encoding {
    WholePages,
    #[default]
    Deltas,
}

/// Where part of an object is in the memfd: from the offset asked for to the end of its granule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub file_offset: u64,
    pub len: u64,
}

/// Access that the program has lost, in every host mapping of the object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Revocation {
    /// Write-protect these pages again.
    Protect { object: ObjectId, range: Range<u64> },
    /// These whole granules have left their place in the memfd: unmap them, and ask for a new extent.
    Unmap { object: ObjectId, range: Range<u64> },
}

/// Objects and records. `Send`. It is a primary's from its first change until `roll_back`.
pub struct Image;

impl Image {
    /// An empty image at index 0.
    pub fn new() -> io::Result<Self> {
        todo!()
    }
    /// The index of the last epoch that was cut, applied or imported.
    pub fn index(&self) -> u64 {
        todo!()
    }
    /// The index of the last epoch known to be committed.
    pub fn settled_index(&self) -> u64 {
        todo!()
    }
    pub fn contains(&self, object: ObjectId) -> bool {
        todo!()
    }
    /// Bytes in pages that were written, counting a page that clones share once.
    pub fn touched_bytes(&self) -> u64 {
        todo!()
    }
    /// The same for one object, counting every page that it shares.
    pub fn object_bytes(&self, object: ObjectId) -> u64 {
        todo!()
    }
    /// At most how large the next epoch is, so far.
    pub fn dirty_bytes(&self) -> u64 {
        todo!()
    }
    pub fn blobs(&self) -> impl Iterator<Item = ContentHash> + '_ {
        std::iter::empty()
    }
    pub fn need_blob(&mut self, blob: ContentHash) {
        todo!()
    }

    pub fn create(&mut self, object: ObjectId) -> Result<(), Error> {
        todo!()
    }
    /// Threads that can write `parent` must be stopped until the revocations are carried out.
    pub fn clone_object(&mut self, parent: ObjectId, child: ObjectId) -> Result<(), Error> {
        todo!()
    }
    pub fn drop_object(&mut self, object: ObjectId) -> Result<(), Error> {
        todo!()
    }
    /// Any byte range; its end may be past `OBJECT_LIMIT`. The program may be running.
    pub fn zero(&mut self, object: ObjectId, range: Range<u64>) -> Result<(), Error> {
        todo!()
    }
    /// Whole pages; what is left of `from` reads as zeros. Writers must be stopped, as for a clone.
    pub fn move_range(&mut self, object: ObjectId, from: Range<u64>, to: u64) -> Result<(), Error> {
        todo!()
    }
    pub fn read(&self, object: ObjectId, offset: u64, into: &mut [u8]) -> Result<(), Error> {
        todo!()
    }
    /// Makes the pages present in the memfd, but does not open them: the program's mapping of every
    /// page that is not open must be write-protected, present or not.
    pub fn write(&mut self, object: ObjectId, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        todo!()
    }

    /// The memfd, whose size is sealed.
    pub fn memfd(&self) -> BorrowedFd<'_> {
        todo!()
    }
    /// Holds until a `Revocation::Unmap` names it (when `zero`, `move_range` or `drop_object` covers
    /// the whole granule), or until `roll_back`.
    pub fn extent(&mut self, object: ObjectId, offset: u64) -> Result<Extent, Error> {
        todo!()
    }
    /// Makes the pages that overlap `range` present in the memfd, for reading.
    pub fn populate(&mut self, object: ObjectId, range: Range<u64>) -> Result<(), Error> {
        todo!()
    }
    /// Makes the pages present, and lets the program write them until a revocation names them.
    pub fn open_pages(&mut self, object: ObjectId, range: Range<u64>) -> Result<(), Error> {
        todo!()
    }
    /// Call after `cut`, `clone_object`, `zero`, `move_range` and `drop_object`, and carry them out
    /// before anything else touches the image, and before stopped threads resume.
    pub fn take_revocations(&mut self) -> Vec<Revocation> {
        todo!()
    }

    pub fn set_encoding(&mut self, encoding: Encoding) {
        todo!()
    }
    /// Ends the open epoch, with the program stopped. `index` must be above `self.index()`.
    pub fn cut(&mut self, index: u64) -> Vec<u8> {
        todo!()
    }
    /// Every epoch up to `index` (any log index) is committed.
    pub fn settle(&mut self, index: u64) {
        todo!()
    }
    /// Returns to the last settled state, abandoning unsettled epochs or an unfinished import.
    /// The program's processes must be gone.
    pub fn roll_back(&mut self) {
        todo!()
    }

    /// Applies a committed epoch, whole or not at all. It must be the one that follows `self.index()`.
    pub fn apply(&mut self, index: u64, epoch: &[u8]) -> Result<(), Error> {
        todo!()
    }

    /// A copy-on-write view of the SETTLED state, as what changed after `since`: 0, or at most the
    /// receiver's `index()`. Works on a primary or backup at any moment; later changes and `roll_back`
    /// don't affect it. To converge, export again since the last export's index.
    pub fn export(&self, since: u64) -> Export {
        todo!()
    }
    /// Takes an export's chunks in order, and returns the index reached after the last. A first chunk
    /// abandons any unfinished import; so do an error and `roll_back`, leaving the image as it was.
    pub fn import(&mut self, chunk: &[u8]) -> Result<Option<u64>, Error> {
        todo!()
    }
    /// Whether an import is unfinished.
    pub fn is_torn(&self) -> bool {
        todo!()
    }
}

impl RecordSink for Image {
    fn put(&mut self, key: RecordKey, value: &[u8]) {
        todo!()
    }
    fn delete(&mut self, key: RecordKey) {
        todo!()
    }
}

impl RecordSource for Image {
    fn records(&self, kind: Kind) -> Box<dyn Iterator<Item = (RecordKey, &[u8])> + '_> {
        todo!()
    }
}

/// The blobs that an epoch adds to the image's needs. Checks the epoch's checksum and form.
pub fn blobs_needed(epoch: &[u8]) -> Result<Vec<ContentHash>, Error> {
    todo!()
}

/// An iterator of chunks of about 256 KiB. `Send`: any thread may drain it while the image goes on.
pub struct Export;

impl Export {
    /// The index that the receiver will reach.
    pub fn index(&self) -> u64 {
        todo!()
    }
    pub fn blobs(&self) -> Vec<ContentHash> {
        todo!()
    }
    pub fn compressed(self) -> Self {
        todo!()
    }
    pub fn is_finished(&self) -> bool {
        todo!()
    }
}

impl Iterator for Export {
    type Item = Vec<u8>;
    fn next(&mut self) -> Option<Vec<u8>> {
        todo!()
    }
}

/// Exports as files.
pub mod snapshot {
    use super::*;
    pub fn write(path: &Path, export: Export) -> Result<(), Error> {
        todo!()
    }
    /// Loads a full snapshot, and then each increment.
    pub fn load(chain: &[impl AsRef<Path>]) -> Result<Image, Error> {
        todo!()
    }
}

/// Base files by content hash, in a folder that the processes of a node share.
#[derive(Clone, Debug)]
pub struct BlobStore;

impl BlobStore {
    pub fn open(folder: &Path) -> io::Result<Self> {
        todo!()
    }
    /// Copies a host file in, unless a file with its identity and times is known. Returns hash and length.
    pub fn ingest_file(&self, file: &File) -> io::Result<(ContentHash, u64)> {
        todo!()
    }
    /// Copies a stream in. Fails with `InvalidData` if it doesn't have the expected hash.
    pub fn ingest(&self, from: impl Read, expected: Option<ContentHash>) -> io::Result<(ContentHash, u64)> {
        todo!()
    }
    pub fn contains(&self, blob: ContentHash) -> bool {
        todo!()
    }
    /// Read-only, and fit for executable mappings.
    pub fn open_blob(&self, blob: ContentHash) -> io::Result<File> {
        todo!()
    }
    pub fn make_durable(&self, blob: ContentHash) -> io::Result<()> {
        todo!()
    }
    /// Whether the blob is there and intact. A damaged one is removed.
    pub fn verify(&self, blob: ContentHash) -> io::Result<bool> {
        todo!()
    }
}

/// A replica's folder: log, metadata and checkpoints, written by threads of its own. No call but `open` blocks.
pub mod store {
    use super::*;
    use bytes::Bytes;

    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct Entry {
        pub index: u64,
        pub term: u64,
        pub bytes: Bytes,
    }

    /// The place in the log that a checkpoint stands for, and whatever else the caller keeps with it.
    #[derive(Clone, Debug, Default, PartialEq, Eq)]
    pub struct Mark {
        pub index: u64,
        pub term: u64,
        pub note: Vec<u8>,
    }

    #[derive(Clone, Debug, Default)]
    pub struct Options {
        /// Made durable before entries and checkpoints that need them.
        pub blobs: Option<BlobStore>,
        /// Turns on the faulty disk: unsynced writes die with the process, and this file switches faults.
        pub fault_file: Option<std::path::PathBuf>,
    }

    pub struct Recovered {
        /// The last `set_meta`.
        pub meta: Option<Vec<u8>>,
        /// The checkpoint: an empty image and a zero mark if there is none.
        pub image: Image,
        pub mark: Mark,
        /// The entries after the mark, not applied.
        pub entries: Vec<Entry>,
    }

    #[derive(Clone, Debug, thiserror::Error)]
    pub enum StoreError {
        #[error("saved data is damaged: {0}")]
        Corrupt(String),
        #[error("the disk failed: {0}")]
        Disk(String),
    }

    /// Names a call of `sync`. Later ones are greater.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
    pub struct Ticket(pub u64);

    pub struct Store;

    impl Store {
        /// Creates the folder if need be. `wake` is called, on another thread, when `durable` has news.
        pub fn open(
            folder: &Path,
            options: Options,
            wake: impl Fn() + Send + Sync + 'static,
        ) -> Result<(Self, Recovered), StoreError> {
            todo!()
        }
        /// Replaces any entries from `entry.index` on.
        pub fn append(&mut self, entry: Entry) {
            todo!()
        }
        pub fn set_meta(&mut self, meta: &[u8]) {
            todo!()
        }
        /// Later syncs also wait until this blob is durable.
        pub fn need_blob(&mut self, blob: ContentHash) {
            todo!()
        }
        /// Asks for everything so far to be made durable. Without it, writes go out lazily.
        pub fn sync(&mut self) -> Ticket {
            todo!()
        }
        /// The latest sync that is done. After one error, always that error.
        pub fn durable(&self) -> Result<Ticket, StoreError> {
            todo!()
        }
        /// Bytes handed over and not yet written.
        pub fn backlog(&self) -> u64 {
            todo!()
        }
        /// Whether the log has grown enough for `checkpoint`. Cheap: ask after every apply or settle.
        pub fn wants_checkpoint(&self) -> bool {
            todo!()
        }
        /// Saves the image's settled state, which is that of `mark`, in the background, then frees the log before it.
        pub fn checkpoint(&mut self, mark: Mark, image: &Image) {
            todo!()
        }
        /// Replaces checkpoint and log by an imported image. Later syncs wait for it.
        pub fn install(&mut self, mark: Mark, image: &Image) {
            todo!()
        }
    }
}
