//! A read has failed while a folder was being loaded. That is damage only if it fails again, and the disk gives
//! other reads before and after. A disk that is down or late says nothing of what it holds.
//!
//! A start can't wait between its tries, and the page file can't wait for ever. So their verdicts are not final. They
//! leave a note in the folder, which is worth another load once all of it has been read.

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom};
use std::path::Path;
use std::time::Duration;

use super::disk::{BLOCK, blocks_for, bypass_cache, writes_of};
use super::recovery::FORMAT_NAME;
use super::{Options, StoreError};

/// A disk that fails at random passes a single read.
const READS_IN_A_ROW: usize = 32;
/// The note, and its name once the whole folder has been read.
const UNREAD: &str = "unread";
const READ_SINCE: &str = "read-since";
const READ_AT_ONCE: usize = 1 << 20;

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
pub(super) fn gives_reads(folder: &Path, options: &Options) -> bool {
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

/// [`judge`] for a start. After a power cut, the others may be waiting to hear what this replica has.
pub fn judge_at_once<T>(
    folder: &Path,
    options: &Options,
    mut load: impl FnMut() -> Result<T, StoreError>,
) -> Result<T, StoreError> {
    [UNREAD, READ_SINCE].into_iter().for_each(|note| _ = fs::remove_file(folder.join(note)));
    let mut is_unread = false;
    let verdict = judge(folder, options, Duration::ZERO, || {
        load().inspect_err(|error| is_unread = matches!(error, StoreError::Unread(_)))
    });
    if is_unread && matches!(verdict, Err(StoreError::Corrupt(_))) {
        leave_note(folder);
    }
    verdict
}

/// If that fails, only a recovery reads the folder again.
pub(super) fn leave_note(folder: &Path) {
    let _ = File::create(folder.join(UNREAD));
}

/// Whether the folder was given up for failed reads alone, and all of it has been read since.
pub fn is_readable_again(folder: &Path) -> bool {
    folder.join(READ_SINCE).exists()
}

/// Waits until the folder [`is_readable_again`], if it ever can be. `pause` comes before the first read and after each
/// that fails, and says whether to go on.
pub fn await_readable(folder: &Path, options: &Options, pause: impl Fn() -> bool) {
    let read_all = || {
        let mut device = writes_of(&options.device);
        let list = || fs::read_dir(folder)?.map(|it| Ok(it?.path())).collect::<io::Result<Vec<_>>>();
        let mut buffer = Vec::new();
        for path in persist(&pause, || device.open(folder).and_then(|_| list()))? {
            let mut file = persist(&pause, || device.open(&path))?;
            let size = persist(&pause, || bypass_cache(&file).and_then(|()| file.metadata()))?.len();
            for offset in (0..size).step_by(READ_AT_ONCE) {
                persist(&pause, || {
                    file.seek(SeekFrom::Start(offset))?;
                    device.read(&file, blocks_for(&mut buffer, READ_AT_ONCE))
                })?;
            }
        }
        persist(&pause, || fs::rename(folder.join(UNREAD), folder.join(READ_SINCE)))
    };
    if folder.join(UNREAD).exists() && pause() {
        read_all();
    }
}

fn persist<T>(pause: impl Fn() -> bool, mut attempt: impl FnMut() -> io::Result<T>) -> Option<T> {
    loop {
        match attempt() {
            Ok(outcome) => return Some(outcome),
            Err(_) => pause().then_some(())?,
        }
    }
}
