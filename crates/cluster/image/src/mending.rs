//! Folders whose names, or whose entries' inodes, the file system has damaged.
//!
//! Such a name can be neither used, removed nor replaced. Only its whole folder can be renamed, to `NAME.damaged-X`.
//! That name is all the record there is of the work, so whoever comes next can finish it.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use crate::is_unreadable;

const DAMAGED: &str = "damaged-";

static TURN: Mutex<()> = Mutex::new(());

/// Makes such a folder anew, with all of it that can be moved. The rest stays beside it, under a longer name.
/// After an error, the folder may lack entries until [`finish_mending`] has succeeded.
pub fn mend_folder(folder: &Path) -> io::Result<()> {
    let turn = TURN.lock();
    let looks = fs::read_dir(folder).and_then(|mut all| {
        all.try_for_each(|entry| entry?.metadata().err().filter(is_unreadable).map_or(Ok(()), Err))
    });
    if looks.is_err_and(|error| is_unreadable(&error)) {
        fs::rename(folder, random_name_beside(folder))?;
    }
    drop(turn);
    finish_mending(folder)
}

/// Moves in whatever a crash, a full disk or a passing error has left in the folder's earlier selves.
pub fn finish_mending(folder: &Path) -> io::Result<()> {
    let _turn = TURN.lock();
    for old in damaged_beside(folder)? {
        create_private(folder)?;
        unless_damaged(move_entries(&old, folder))?;
        // It stays if anything is left in it.
        let _ = fs::remove_dir(old);
    }
    Ok(())
}

/// The folders that once had this one's name.
pub fn damaged_beside(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let (Some(parent), Some(name)) = (folder.parent(), folder.file_name()) else { return Ok(Vec::new()) };
    let prefix = format!("{}.{DAMAGED}", name.display());
    let entries = match fs::read_dir(parent) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        entries => entries?.collect::<io::Result<_>>()?,
    };
    let earlier = entries.iter().filter(|it| it.file_name().to_string_lossy().starts_with(&prefix));
    Ok(earlier.map(fs::DirEntry::path).collect())
}

/// The name that a folder had, if it has been renamed for being damaged. Any other is left as it is.
pub fn name_before_mending(name: &str) -> &str {
    name.split_once('.').filter(|(_, rest)| rest.starts_with(DAMAGED)).map_or(name, |(name, _)| name)
}

/// A name that has been taken since is left to its new holder. A folder of that name may be the only copy of
/// something, and goes beside it.
fn move_entries(old: &Path, new: &Path) -> io::Result<()> {
    let move_entry = |entry: fs::DirEntry| {
        let (is_folder, place) = (entry.metadata()?.is_dir(), new.join(entry.file_name()));
        match place.try_exists()? {
            false => fs::rename(entry.path(), place)?,
            true if is_folder => fs::rename(entry.path(), random_name_beside(&place))?,
            true => fs::remove_file(entry.path())?,
        }
        File::open(new)?.sync_all()
    };
    fs::read_dir(old)?.try_for_each(|entry| unless_damaged(move_entry(entry?)))
}

fn random_name_beside(folder: &Path) -> PathBuf {
    folder.with_extension(format!("{DAMAGED}{:x}", rand::random::<u64>()))
}

pub(crate) fn unless_damaged(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if is_unreadable(&error) { Ok(()) } else { Err(error) })
}

pub fn create_private(folder: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)
}
