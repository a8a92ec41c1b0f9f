//! The only ways to a blob's bytes. Every read is checked, since a disk can go bad at any time.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, PoisonError};

use state::ContentHash;

use super::BlobStore;
use super::sums::{PIECE, Sums};

/// Bounds the descriptors that a program can make its supervisor hold.
const MOST_OPEN: usize = 64;

/// An open blob. A read gives the right bytes, or an error.
#[derive(Debug)]
pub struct Blob {
    pub(super) hash: ContentHash,
    pub(super) file: File,
    pub(super) sums: Sums,
    pub(super) store: BlobStore,
    pub(super) position: u64,
}

impl Blob {
    pub fn size(&self) -> u64 {
        self.sums.len
    }

    pub fn starting_at(self, position: u64) -> Self {
        Self { position, ..self }
    }

    /// Stops short only at the blob's end.
    pub fn read_at(&self, into: &mut [u8], offset: u64) -> io::Result<usize> {
        let count = self.size().saturating_sub(offset).min(into.len() as u64) as usize;
        if count == 0 {
            return Ok(0);
        }
        let start = offset - offset % PIECE as u64;
        let end = (offset + count as u64).next_multiple_of(PIECE as u64).min(self.size());
        if (start, end) == (offset, offset + count as u64) {
            return self.read_pieces(&mut into[..count], start).map(|()| count);
        }
        let mut pieces = vec![0; (end - start) as usize];
        self.read_pieces(&mut pieces, start)?;
        into[..count].copy_from_slice(&pieces[(offset - start) as usize..][..count]);
        Ok(count)
    }

    fn read_pieces(&self, into: &mut [u8], offset: u64) -> io::Result<()> {
        let cause = match self.file.read_exact_at(into, offset) {
            Ok(()) if self.sums.vouch_for(offset, into) => return Ok(()),
            Ok(()) => "it is not what was written".to_owned(),
            Err(error) => error.to_string(),
        };
        // Hashing a large blob takes long, and the caller may have clients waiting for its failure.
        let (store, hash) = (self.store.clone(), self.hash);
        let _ = std::thread::Builder::new().name("verify".into()).spawn(move || store.have_verified(hash));
        Err(io::Error::new(
            ErrorKind::InvalidData,
            format!("base file {hash} is damaged at {offset}: {cause}"),
        ))
    }
}

impl Read for Blob {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.read_at(into, self.position).inspect(|count| self.position += *count as u64)
    }
}

/// A store's blobs, of which those lately used are kept open.
pub struct OpenBlobs {
    pub store: BlobStore,
    open: Mutex<HashMap<ContentHash, Arc<Blob>>>,
}

impl OpenBlobs {
    pub fn new(store: BlobStore) -> Self {
        Self { store, open: Mutex::default() }
    }

    pub fn size(&self, blob: ContentHash) -> io::Result<u64> {
        self.with(blob, |blob| Ok(blob.size()))
    }

    /// Fills `into`. Bytes past the blob's end are zeros.
    pub fn read(&self, blob: ContentHash, offset: u64, into: &mut [u8]) -> io::Result<()> {
        let count = self.with(blob, |blob| blob.read_at(into, offset))?;
        into[count..].fill(0);
        Ok(())
    }

    fn with<T>(&self, hash: ContentHash, mut work: impl FnMut(&Blob) -> io::Result<T>) -> io::Result<T> {
        let open = || self.open.lock().unwrap_or_else(PoisonError::into_inner);
        let known = open().get(&hash).cloned();
        // If that fails, it may be a damaged file that has since been replaced.
        if let Some(Ok(outcome)) = known.map(|blob| work(&blob)) {
            return Ok(outcome);
        }
        open().remove(&hash);
        let blob = self.store.open_blob(hash)?;
        let outcome = work(&blob)?;
        let mut open = open();
        if open.len() >= MOST_OPEN {
            open.clear();
        }
        open.insert(hash, Arc::new(blob));
        Ok(outcome)
    }
}
