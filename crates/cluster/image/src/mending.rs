//! Folders whose names, or whose entries' inodes, the file system has damaged.
//!
//! Such a name can be neither used, removed nor replaced. Only its whole folder can be renamed.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Mutex;

use crate::is_unreadable;

/// Makes such a folder anew, with all of it that can be moved. The rest stays beside it, under a longer name.
pub fn mend_folder(folder: &Path) -> io::Result<()> {
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock();
    let looks = fs::read_dir(folder).and_then(|mut all| {
        all.try_for_each(|entry| entry?.metadata().err().filter(is_unreadable).map_or(Ok(()), Err))
    });
    if !looks.is_err_and(|error| is_unreadable(&error)) {
        return Ok(());
    }
    let old = folder.with_extension(format!("damaged-{:x}", rand::random::<u64>()));
    fs::rename(folder, &old)?;
    create_private(folder)?;
    let mut entries = fs::read_dir(&old).into_iter().flatten().flatten();
    entries.try_for_each(|entry| unless_damaged(fs::rename(entry.path(), folder.join(entry.file_name()))))
}

pub(crate) fn unless_damaged(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if is_unreadable(&error) { Ok(()) } else { Err(error) })
}

pub fn create_private(folder: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)
}
