//! Folders that only their owner can enter.

use std::fs::{DirBuilder, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

use tempfile::TempDir;

/// Makes those above it too, and syncs each new name. One that is there keeps its mode.
pub fn create_private_folder(folder: &Path) -> io::Result<()> {
    if folder.is_dir() {
        return Ok(());
    }
    let folder = std::path::absolute(folder)?;
    let new = folder.ancestors().take_while(|it| !it.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
    folder.ancestors().skip(1).take(new).try_for_each(|above| match sync_folder(above) {
        // One may be allowed to write in a folder, and not to open it.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
        outcome => outcome,
    })
}

pub fn sync_folder(folder: &Path) -> io::Result<()> {
    match File::open(folder)?.sync_all() {
        // Some network file systems have nothing to sync for a folder.
        Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(()),
        outcome => outcome,
    }
}

/// `tempfile`'s own are as open as the umask lets them be, though its files are private.
/// It may have to hold an image, so it avoids a `/tmp` in memory, unless `TMPDIR` says otherwise.
pub fn temporary_folder() -> io::Result<TempDir> {
    const TMPFS: rustix::fs::FsWord = 0x0102_1994;
    let usual = std::env::temp_dir();
    let avoids =
        std::env::var_os("TMPDIR").is_none() && rustix::fs::statfs(&usual).is_ok_and(|it| it.f_type == TMPFS);
    let on_a_disk = avoids.then(|| temporary_folder_in(Path::new("/var/tmp")).ok()).flatten();
    on_a_disk.map_or_else(|| temporary_folder_in(&usual), Ok)
}

pub fn temporary_folder_in(parent: &Path) -> io::Result<TempDir> {
    tempfile::Builder::new()
        .prefix("understudy-")
        .permissions(Permissions::from_mode(0o700))
        .tempdir_in(parent)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_other_user_can_enter_a_temporary_folder() {
        let folder = temporary_folder().unwrap();
        assert_eq!(folder.path().metadata().unwrap().permissions().mode() & 0o777, 0o700);
    }
}
