//! A read has failed while a folder was being loaded. That is damage only if it fails again, and the disk gives
//! other reads before and after. A disk that is down or late says nothing of what it holds.

use std::fs;
use std::io;
use std::path::Path;
use std::time::Duration;

use super::disk::{BLOCK, blocks_for, bypass_cache, writes_of};
use super::recovery::FORMAT_NAME;
use super::{Options, StoreError};

/// A disk that fails at random passes a single read.
const READS_IN_A_ROW: usize = 32;

pub fn judge<T>(
    folder: &Path,
    options: &Options,
    between_tries: Duration,
    mut load: impl FnMut() -> Result<T, StoreError>,
) -> Result<T, StoreError> {
    let mut has_failed = false;
    loop {
        match load() {
            Err(StoreError::Unread(cause)) if !gives_reads(folder, options) => {
                return Err(StoreError::Disk(cause));
            }
            Err(StoreError::Unread(cause)) if has_failed => return Err(StoreError::Corrupt(cause)),
            Err(StoreError::Unread(_)) => has_failed = true,
            outcome => return outcome,
        }
        std::thread::sleep(between_tries);
    }
}

/// Whether any of the folder's files can be read from the disk itself.
fn gives_reads(folder: &Path, options: &Options) -> bool {
    let read = |path: &Path| -> io::Result<bool> {
        let (mut device, mut buffer) = (writes_of(&options.device), Vec::new());
        if !fs::symlink_metadata(path)?.is_file() {
            return Ok(false);
        }
        let file = device.open(path)?;
        bypass_cache(&file)?;
        (0..READS_IN_A_ROW).try_for_each(|_| device.read_at(&file, 0, blocks_for(&mut buffer, BLOCK)))?;
        Ok(true)
    };
    // The listing may be what is damaged.
    let listed = fs::read_dir(folder).into_iter().flatten().map_while(Result::ok).map(|it| it.path());
    [folder.join(FORMAT_NAME)].into_iter().chain(listed).any(|path| read(&path).unwrap_or(false))
}
