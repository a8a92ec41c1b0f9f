//! Replacing a file so that a power cut leaves either the old contents or the new.

use std::ffi::OsStr;
use std::fs::Permissions;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::NamedTempFile;

use crate::folders::{create_private_folder, sync_folder};

/// The mode of a file that only its owner may read.
pub const PRIVATE: u32 = 0o600;

/// For what people or other programs read, and so can have no checksum. It is private.
pub fn replace(path: &Path, contents: &[u8]) -> io::Result<()> {
    let (folder, name) = split(path)?;
    replace_all(folder, &[(name, contents)], PRIVATE)
}

/// None is put in place until all are on the disk, so a disk that fills up leaves all as they were.
pub fn replace_all(folder: &Path, files: &[(impl AsRef<OsStr>, &[u8])], mode: u32) -> io::Result<()> {
    create_private_folder(folder)?;
    let mut drafts = Vec::new();
    for (name, contents) in files {
        // A node keeps a file from a replica by how its name begins.
        let mut draft = NamedTempFile::with_prefix_in(name, folder)?;
        draft.write_all(contents)?;
        if mode != PRIVATE {
            draft.as_file().set_permissions(Permissions::from_mode(mode))?;
        }
        draft.as_file().sync_all()?;
        drafts.push((draft, folder.join(name.as_ref())));
    }
    for (draft, path) in drafts {
        draft.persist(path)?;
    }
    sync_folder(folder)
}

pub(crate) fn split(path: &Path) -> io::Result<(&Path, &OsStr)> {
    path.parent().zip(path.file_name()).ok_or_else(|| ErrorKind::InvalidFilename.into())
}
