//! Base files by content hash. A node keeps each once, in its [`Pool`], and each service has a folder of hard
//! links to its own. A replica can read only that folder, and asks a [`BlobWriter`] for any change.
//!
//! A blob is not synced when it is added: a power cut can leave a short file under a good name. So it is trusted
//! only while its modification time is this boot's *stamp*, which it gets when it is written or checked, and loses
//! by any other write. Otherwise it is hashed again. That only decides whether it counts as being there: all `reading` is checked.
//! A blob that has wrong bytes is removed, and one that can't be read counts as missing. Whoever needs it fetches it again.

mod durability;
mod pool;
mod reading;
mod steps;
mod sums;
mod together;

use std::fmt::Debug;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use state::ContentHash;

pub use self::pool::{Pool, Portion, parse_hash};
pub use self::reading::{Blob, OpenBlobs};
use self::sums::{SMALL, Sums};
pub use self::together::failing_blobs;

/// A program waits while its system file is copied in, so only a file of up to this size is also hashed then.
const VERIFIED_WHEN_INGESTED: u64 = 8 << 20;

/// One folder of blobs.
#[derive(Clone, Debug)]
pub struct BlobStore {
    folder: Arc<Path>,
    stamp: SystemTime,
    writer: Arc<dyn BlobWriter>,
    /// Shared by all clones.
    has_missed: Arc<AtomicBool>,
}

/// Whoever may change a folder of blobs. The methods are those of [`BlobStore`].
pub trait BlobWriter: Debug + Send + Sync {
    fn ingest(&self, from: &mut dyn Read, expected: Option<ContentHash>) -> io::Result<(ContentHash, u64)>;
    fn ingest_file(&self, file: &File) -> io::Result<(ContentHash, u64)>;
    fn verify(&self, blob: ContentHash) -> io::Result<bool>;
    fn make_durable(&self, blobs: &[ContentHash]) -> io::Result<()>;

    fn give_up(&self, blobs: &[ContentHash], unless_offered_within: Duration)
    -> io::Result<Vec<ContentHash>>;

    /// Only a node has a store of system files.
    fn take_tree(&self) -> io::Result<ContentHash> {
        Err(ErrorKind::Unsupported.into())
    }

    fn take_system_file(&self, file: ContentHash) -> io::Result<()> {
        Err(missing(file))
    }
}

impl BlobStore {
    /// A whole pool, for a process that has it to itself.
    pub fn open(folder: &Path) -> io::Result<Self> {
        Ok(Pool::open(folder)?.whole().store())
    }

    pub fn written_by(folder: &Path, writer: Arc<dyn BlobWriter>) -> io::Result<Self> {
        Ok(Self { folder: folder.into(), stamp: stamp_of(&boot_id()?), writer, has_missed: Arc::default() })
    }

    /// Copies in a file that any user of the machine may read, unless one with its identity and times is known.
    /// Returns hash and length.
    pub fn ingest_file(&self, file: &File) -> io::Result<(ContentHash, u64)> {
        let (blob, len) = self.writer.ingest_file(file)?;
        // The copy may be an old one that has gone bad. Nobody else need have it, so it could not be fetched later.
        if len <= VERIFIED_WHEN_INGESTED && !self.verify(blob)? {
            return self.writer.ingest_file(file);
        }
        Ok((blob, len))
    }

    /// Has the machine's system files kept as they are now, and adds their manifest.
    pub fn take_tree(&self) -> io::Result<ContentHash> {
        self.writer.take_tree()
    }

    /// Adds a file that such a manifest names.
    pub fn take_system_file(&self, file: ContentHash, size: u64) -> io::Result<()> {
        let take = || if self.contains(file) { Ok(()) } else { self.writer.take_system_file(file) };
        take()?;
        if size <= VERIFIED_WHEN_INGESTED && !self.verify(file)? { take() } else { Ok(()) }
    }

    /// Copies a stream in. Fails with `InvalidData` if it doesn't have the expected hash.
    pub fn ingest(
        &self,
        mut from: impl Read,
        expected: Option<ContentHash>,
    ) -> io::Result<(ContentHash, u64)> {
        self.writer.ingest(&mut from, expected)
    }

    /// Whether the blob is there, and not known to be damaged. The first time after the machine starts, this reads it all.
    pub fn contains(&self, blob: ContentHash) -> bool {
        self.is_stamped(blob).is_ok_and(|stamped| stamped || self.writer.verify(blob).unwrap_or(false))
    }

    pub fn open_blob(&self, blob: ContentHash) -> io::Result<Blob> {
        let open = || {
            let file =
                self.contains(blob).then(|| File::open(self.path(blob))).ok_or_else(|| missing(blob))??;
            let kept = || Sums::load(&self.path(blob), blob);
            // Verifying a large blob puts its checksums beside it, if there is room.
            let sums = match file.metadata()?.len() > SMALL {
                true => kept().or_else(|| self.writer.verify(blob).ok().and_then(|_| kept())),
                false => None,
            };
            let Some(sums) = sums.map_or_else(|| Sums::of_blob(&file, blob), |kept| Ok(Some(kept)))? else {
                return self.writer.verify(blob).and(Err(missing(blob)));
            };
            Ok(Blob { hash: blob, file, sums, store: self.clone(), position: 0 })
        };
        open().inspect_err(|_| self.note_miss())
    }

    /// Fails with `NotFound` if one of them is missing or damaged.
    pub fn make_durable(&self, blobs: &[ContentHash]) -> io::Result<()> {
        self.writer.make_durable(blobs).inspect_err(|_| self.note_miss())
    }

    /// Takes blobs from this user. Returns those that stay, since somebody is likely to be about to bring them again.
    pub fn give_up(
        &self,
        blobs: &[ContentHash],
        unless_offered_within: Duration,
    ) -> io::Result<Vec<ContentHash>> {
        self.writer.give_up(blobs, unless_offered_within)
    }

    /// Reads the blob to see whether it is there and intact. A damaged one is removed.
    pub fn verify(&self, blob: ContentHash) -> io::Result<bool> {
        let is_sound = || {
            let file = File::open(self.path(blob))?;
            let is_ready = self.is_stamped(blob)?
                && (file.metadata()?.len() <= SMALL || Sums::load(&self.path(blob), blob).is_some());
            Ok(is_ready && Sums::of_blob(file, blob)?.is_some())
        };
        match unless_missing(is_sound()) {
            Ok(Some(true)) => Ok(true),
            Ok(None) => Ok(false),
            Ok(Some(false)) | Err(_) => self.writer.verify(blob),
        }
    }

    /// Whether this store or a clone of it may have found a blob missing or damaged since the last call.
    pub fn take_miss(&self) -> bool {
        self.has_missed.load(Ordering::Relaxed) && self.has_missed.swap(false, Ordering::Relaxed)
    }

    fn note_miss(&self) {
        self.has_missed.store(true, Ordering::Relaxed);
    }

    /// For a blob of which a read has failed.
    fn have_verified(&self, blob: ContentHash) {
        let _ = self.writer.verify(blob);
        self.note_miss();
    }

    fn is_stamped(&self, blob: ContentHash) -> io::Result<bool> {
        Ok(fs::metadata(self.path(blob))?.modified()? == self.stamp)
    }

    fn path(&self, blob: ContentHash) -> PathBuf {
        self.folder.join(blob.to_string())
    }
}

fn missing(blob: ContentHash) -> io::Error {
    io::Error::new(ErrorKind::NotFound, format!("base file {blob} is missing or damaged"))
}

fn boot_id() -> io::Result<String> {
    Ok(fs::read_to_string("/proc/sys/kernel/random/boot_id")?.trim().to_owned())
}

/// A whole second before 2004, which any file system can store and no write can give.
fn stamp_of(boot_id: &str) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(crate::checksum::of(boot_id.as_bytes()) % (1 << 30))
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
