//! Deleting a folder that a replica has had the run of, and so may have any depth, and files of any length.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use super::disk::{FREED_AT_ONCE, gently};

/// Deletes a folder and all that is in it, slowly enough not to hold up other stores on the same disk.
pub fn delete_gently(folder: &Path) -> io::Result<()> {
    delete_with(folder, |file| shorten(&OpenOptions::new().write(true).open(file)?, FREED_AT_ONCE, || false))
}

pub fn delete_at_once(folder: &Path) -> io::Result<()> {
    delete_with(folder, |_| Ok(()))
}

/// Folders from further down are moved to the top, so no path grows long and no stack deep.
fn delete_with(top: &Path, prepare: impl Fn(&Path) -> io::Result<()>) -> io::Result<()> {
    let delete_files = |folder: &Path| {
        let mut folders = Vec::new();
        for entry in fs::read_dir(folder)? {
            let (entry, about) = entry.and_then(|entry| Ok((entry.path(), entry.metadata()?)))?;
            if about.is_dir() {
                folders.push(entry);
                continue;
            } else if about.is_file() && about.nlink() == 1 {
                prepare(&entry)?;
            }
            fs::remove_file(entry)?;
        }
        io::Result::Ok(folders)
    };
    let mut waiting = delete_files(top)?;
    while let Some(folder) = waiting.pop() {
        for inner in delete_files(&folder)? {
            let moved = top.join(format!("{:x}", rand::random::<u64>()));
            fs::rename(inner, &moved)?;
            waiting.push(moved);
        }
        fs::remove_dir(folder)?;
    }
    fs::remove_dir(top)
}

/// Frees a file's blocks beyond `len` in steps: all other writes wait while the disk discards them.
/// Once it `is_hurried`, the next step is the last.
pub(super) fn shorten(file: &File, len: u64, is_hurried: impl Fn() -> bool) -> io::Result<()> {
    let about = file.metadata()?;
    let Some(excess) = about.len().checked_sub(len).filter(|excess| *excess > 0) else { return Ok(()) };
    // Holes cost nothing to free.
    let steps = excess.min(about.blocks().saturating_mul(512)).div_ceil(FREED_AT_ONCE).max(1);
    let early_steps = (1..steps).rev().take_while(|_| !is_hurried());
    early_steps.chain([0]).try_for_each(|step| gently(|| file.set_len(len + excess / steps * step)))
}

#[cfg(test)]
mod tests {
    use rustix::fs::{Mode, OFlags};

    use super::*;

    #[test]
    fn a_file_is_shortened_in_steps_until_there_is_a_hurry() {
        let (mut file, seen) = (tempfile::tempfile().unwrap(), std::cell::RefCell::new(Vec::new()));
        io::Write::write_all(&mut file, &vec![1; 10 * FREED_AT_ONCE as usize]).unwrap();
        let steps_left = || file.metadata().unwrap().len() / FREED_AT_ONCE;
        let is_hurried = || {
            seen.borrow_mut().push(steps_left());
            steps_left() == 8
        };
        shorten(&file, FREED_AT_ONCE, is_hurried).unwrap();
        assert_eq!((seen.take(), steps_left()), (vec![10, 9, 8], 1));
    }

    #[test]
    fn a_folder_is_deleted_however_deep_it_is_and_however_long_its_files() {
        for delete in [delete_gently, delete_at_once] {
            let scratch = tempfile::tempdir_in("/dev/shm").unwrap();
            let top = scratch.path().join("replica");
            fs::create_dir(&top).unwrap();
            File::create(top.join("hole")).unwrap().set_len(1 << 62).unwrap();
            let mut folder = File::open(&top).unwrap().into();
            for _ in 0..30_000 {
                rustix::fs::mkdirat(&folder, "in", Mode::RWXU).unwrap();
                folder = rustix::fs::openat(&folder, "in", OFlags::DIRECTORY, Mode::empty()).unwrap();
            }
            drop::<std::os::fd::OwnedFd>(folder);
            delete(&top).unwrap();
            assert!(!top.exists());
        }
    }
}
