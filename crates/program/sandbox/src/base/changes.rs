//! How the base of one spec differs from that of the next.

use std::collections::BTreeSet;
use std::io;

use image::BlobStore;
use kernel::fs::{Base, BaseKind};
use model::{CopiedContent, CopiedFile, ProgramSpec};
use operations::{Change, Content, File};
use state::ContentHash;

use super::BaseFiles;

/// In order of path. A file of the machine's that a copy no longer hides is put in `blobs`.
/// `settings` are the service's [own](crate::Sandbox::settings).
pub fn changes(
    old: &ProgramSpec,
    new: &ProgramSpec,
    settings: Option<ContentHash>,
    blobs: &BlobStore,
) -> io::Result<Vec<Change>> {
    let paths = BTreeSet::from_iter(old.copies.iter().chain(&new.copies).map(|file| file.path.as_str()));
    let [mut old, mut new] =
        [old, new].map(|spec| BaseFiles::new(spec, blobs.clone()).with_settings(settings));
    // Each build of an image gives all its files new times.
    fn essence(file: &CopiedFile) -> (&CopiedContent, u32, u32, u32) {
        (&file.content, file.mode, file.uid, file.gid)
    }
    let mut changes = Vec::new();
    for path in paths {
        if old.manifest.get(path).map(essence) != new.manifest.get(path).map(essence) {
            let existed = old.entry(path.as_bytes())?.is_some();
            changes.push(Change {
                path: path.to_owned(),
                existed,
                file: file_at(&mut new, path.as_bytes())?,
            });
        }
    }
    Ok(changes)
}

fn file_at(base: &mut BaseFiles, path: &[u8]) -> io::Result<Option<File>> {
    let Some(entry) = base.entry(path)? else { return Ok(None) };
    let content = match entry.kind {
        BaseKind::Directory => Content::Directory,
        BaseKind::File { .. } => {
            base.pin(path).map(|blob| Content::File { hash: blob.hash, size: blob.size })?
        }
        BaseKind::Symlink { target } => Content::Symlink { target: String::from_utf8_lossy(&target).into() },
    };
    Ok(Some(File {
        mode: entry.permissions,
        uid: entry.uid,
        gid: entry.gid,
        modified: entry.modified,
        content,
    }))
}
