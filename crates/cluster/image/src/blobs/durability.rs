//! Getting blobs onto the disk itself, and seeing that they stay there.
//!
//! Linux reports a failed write-back once, and then keeps the pages as if they had been written. So only the first
//! sync of a blob proves anything. After any other, the blob is read back past the cache, and written again if need be.

use std::collections::HashSet;
use std::fs::{self, File, OpenOptions};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};

use rustix::io::Errno;
use state::ContentHash;

use super::pool::{Pool, Portion, parse_hash};
use super::sums::Sums;
use super::{failing_blobs, missing, unless_missing};
use crate::store::{BLOCK, bypass_cache};

impl Portion {
    pub(super) fn sync(&self, blobs: &[ContentHash]) -> io::Result<()> {
        let store = self.store();
        if let Some(blob) = blobs.iter().find(|blob| !store.contains(**blob)) {
            return Err(missing(*blob));
        }
        let is_synced = |blob| self.pool.synced_note(blob).exists() && self.has_the_pools(blob);
        let unsynced = Vec::from_iter(blobs.iter().copied().filter(|blob| !is_synced(*blob)));
        failing_blobs(&unsynced, |blob| self.sync_one(blob).map(|()| true))?;
        // A note says nothing of this portion's link.
        let above = self.pool.0.portions.ancestors().take(2);
        above.chain([self.folder()]).try_for_each(|folder| File::open(folder)?.sync_all())
    }

    fn sync_one(&self, blob: ContentHash) -> io::Result<()> {
        let file = File::open(self.path(blob))?;
        let inode = file.metadata()?.ino();
        let is_first_try = self.pool.never_synced().remove(&blob) == Some(inode);
        (self.pool.0.flush)(&file)?;
        if !is_first_try && !self.is_on_disk(blob, |_| {})? {
            self.write_again(blob)?;
        }
        if self.has_the_pools(blob) {
            // Without the note it is only synced again.
            let _ = File::create(self.pool.synced_note(blob));
        }
        Ok(())
    }

    /// Whether this portion's link is to the file that the pool has now.
    pub(super) fn has_the_pools(&self, blob: ContentHash) -> bool {
        let inode = |portion: &Self| fs::metadata(portion.path(blob)).ok().map(|found| found.ino());
        inode(self).is_some_and(|own| inode(&self.pool.whole()) == Some(own))
    }

    fn sums_on_disk(&self, blob: ContentHash, pace: impl FnMut(usize)) -> io::Result<Option<Sums>> {
        let file = File::open(self.path(blob))?;
        bypass_cache(&file)?;
        Sums::of_blob(Uncached { file, has_ended: false, pace }, blob)
    }

    fn has_wrong_bytes_on_disk(&self, blob: ContentHash) -> bool {
        matches!(self.sums_on_disk(blob, |_| {}), Ok(None))
    }

    fn is_on_disk(&self, blob: ContentHash, pace: impl FnMut(usize)) -> io::Result<bool> {
        match self.sums_on_disk(blob, pace) {
            Err(error) if crate::is_unreadable(&error) => Ok(false),
            sums => Ok(sums?.is_some()),
        }
    }

    /// From the cache, if that has the right bytes.
    fn write_again(&self, blob: ContentHash) -> io::Result<()> {
        if !self.check(blob)? {
            return Err(missing(blob));
        }
        let (file, mut offset) = (OpenOptions::new().read(true).write(true).open(self.path(blob))?, 0);
        let written = Sums::of_stream(&file, |bytes| {
            file.write_all_at(bytes, offset).map(|()| offset += bytes.len() as u64)
        });
        self.check(blob)?;
        written.and_then(|_| (self.pool.0.flush)(&file))?;
        self.is_on_disk(blob, |_| {})?.then_some(()).ok_or(Errno::IO.into())
    }
}

impl Pool {
    /// Reads every blob that a user has from the disk, and removes those that are damaged beyond mending. `pace` is
    /// told of each read. Returns the damaged ones.
    pub fn scrub(&self, mut pace: impl FnMut(usize)) -> io::Result<Vec<ContentHash>> {
        let (mut seen, mut damaged) = (HashSet::new(), Vec::new());
        for user in fs::read_dir(&self.0.portions)? {
            let portion = Portion { pool: self.clone(), folder: user?.path().into() };
            for entry in unless_missing(fs::read_dir(portion.folder()))?.into_iter().flatten().flatten() {
                let Some(blob) = entry.file_name().to_str().and_then(parse_hash) else { continue };
                if entry.metadata().is_ok_and(|found| seen.insert(found.ino()))
                    && portion.is_on_disk(blob, &mut pace).is_ok_and(|is_intact| !is_intact)
                {
                    // A disk that only gives errors may do so on every node, and may be back for the next pass.
                    if portion.write_again(blob).is_err() && portion.has_wrong_bytes_on_disk(blob) {
                        portion.condemn(blob)?;
                    }
                    damaged.push(blob);
                }
            }
        }
        Ok(damaged)
    }
}

/// A file that can be read only from the start of a block, and so not again after its last bytes.
struct Uncached<Pace> {
    file: File,
    has_ended: bool,
    pace: Pace,
}

impl<Pace: FnMut(usize)> Read for Uncached<Pace> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let count = if self.has_ended { 0 } else { self.file.read(into)? };
        self.has_ended |= !count.is_multiple_of(BLOCK);
        (self.pace)(count);
        Ok(count)
    }
}
