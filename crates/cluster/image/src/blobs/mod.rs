//! Base files by content hash. A node keeps each once, in its [`Pool`], and each service has a folder of hard
//! links to its own. A replica can read only that folder, and asks a [`BlobWriter`] for any change.
//!
//! A blob is not synced when it is added: a power cut can leave a short file under a good name. So it is trusted
//! only while its modification time is this boot's *stamp*, which it gets when it is written or checked, and loses
//! by any other write. Otherwise it is hashed again.

mod pool;

use std::fmt::Debug;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use state::ContentHash;

pub use self::pool::{Pool, Portion};

/// One folder of blobs.
#[derive(Clone, Debug)]
pub struct BlobStore {
    folder: Arc<Path>,
    stamp: SystemTime,
    writer: Arc<dyn BlobWriter>,
}

/// Whoever may change a folder of blobs. The methods are those of [`BlobStore`].
pub trait BlobWriter: Debug + Send + Sync {
    fn ingest(&self, from: &mut dyn Read, expected: Option<ContentHash>) -> io::Result<(ContentHash, u64)>;
    fn ingest_file(&self, file: &File) -> io::Result<(ContentHash, u64)>;
    fn verify(&self, blob: ContentHash) -> io::Result<bool>;
    fn make_durable(&self, blob: ContentHash) -> io::Result<()>;
}

impl BlobStore {
    /// A whole pool, for a process that has it to itself.
    pub fn open(folder: &Path) -> io::Result<Self> {
        Ok(Pool::open(folder)?.whole().store())
    }

    pub fn written_by(folder: &Path, writer: Arc<dyn BlobWriter>) -> io::Result<Self> {
        Ok(Self { folder: folder.into(), stamp: stamp_of(&boot_id()?), writer })
    }

    /// Copies in a file that any user of the machine may read, unless one with its identity and times is known.
    /// Returns hash and length.
    pub fn ingest_file(&self, file: &File) -> io::Result<(ContentHash, u64)> {
        self.writer.ingest_file(file)
    }

    /// Copies a stream in. Fails with `InvalidData` if it doesn't have the expected hash.
    pub fn ingest(
        &self,
        mut from: impl Read,
        expected: Option<ContentHash>,
    ) -> io::Result<(ContentHash, u64)> {
        self.writer.ingest(&mut from, expected)
    }

    /// Whether the blob is there and intact. The first time after the machine starts, this reads it all.
    pub fn contains(&self, blob: ContentHash) -> bool {
        self.is_stamped(blob).is_ok_and(|stamped| stamped || self.writer.verify(blob).unwrap_or(false))
    }

    /// Read-only, and fit for executable mappings.
    pub fn open_blob(&self, blob: ContentHash) -> io::Result<File> {
        if !self.contains(blob) {
            return Err(io::Error::new(
                ErrorKind::NotFound,
                format!("base file {blob} is missing or damaged"),
            ));
        }
        File::open(self.path(blob))
    }

    pub fn make_durable(&self, blob: ContentHash) -> io::Result<()> {
        self.writer.make_durable(blob)
    }

    /// Reads the blob to see whether it is there and intact. A damaged one is removed.
    pub fn verify(&self, blob: ContentHash) -> io::Result<bool> {
        let is_sound = || Ok(self.is_stamped(blob)? && has_hash(&File::open(self.path(blob))?, blob)?);
        match unless_missing(is_sound())? {
            Some(false) => self.writer.verify(blob),
            found => Ok(found.is_some()),
        }
    }

    fn is_stamped(&self, blob: ContentHash) -> io::Result<bool> {
        Ok(fs::metadata(self.path(blob))?.modified()? == self.stamp)
    }

    fn path(&self, blob: ContentHash) -> PathBuf {
        self.folder.join(blob.to_string())
    }
}

fn has_hash(file: &File, blob: ContentHash) -> io::Result<bool> {
    Ok(blake3::Hasher::new().update_reader(file)?.finalize() == blob.0)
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
