//! How the base of one spec differs from that of the next.

use std::collections::BTreeSet;
use std::io;

use image::BlobStore;
use kernel::fs::{Base, BaseKind};
use model::{CopiedContent, CopiedFile, ProgramSpec};
use operations::{Change, Content, File, FileUpdate, Retimed};

use super::class_data::jars_dated_by;
use super::{BaseFiles, FirstFiles};

/// A file of the machine's that a copy no longer hides is put in `blobs`.
pub fn changes(
    old: &ProgramSpec,
    new: &ProgramSpec,
    first: FirstFiles,
    blobs: &BlobStore,
) -> io::Result<FileUpdate> {
    let mut paths = BTreeSet::from_iter(old.copies.iter().chain(&new.copies).map(|file| file.path.as_str()));
    let in_the_way = folders_in_the_way(old, new);
    paths.extend(&in_the_way);
    let jars = Vec::from_iter(new.copies.iter().map(|it| it.path.as_str()).filter(|it| it.ends_with(".jar")));
    let [mut old, mut new] = [old, new].map(|spec| BaseFiles::new(spec, blobs.clone()).beginning_with(first));
    // Each build of an image gives all its files new times.
    fn essence(file: &CopiedFile) -> (&CopiedContent, u32, u32, u32) {
        (&file.content, file.mode, file.uid, file.gid)
    }
    let (mut changes, mut retimed) = (Vec::new(), Vec::new());
    for path in paths {
        if in_the_way.contains(path)
            || old.manifest.get(path).map(essence) != new.manifest.get(path).map(essence)
        {
            let existed = old.entry(path.as_bytes())?.is_some();
            changes.push(Change {
                path: path.to_owned(),
                existed,
                file: file_at(&mut new, path.as_bytes())?,
            });
        } else if let (Some(old), Some(new)) = (old.manifest.get(path), new.manifest.get(path))
            && matches!(new.content, CopiedContent::File { .. })
        {
            retimed.push(Retimed { path: path.to_owned(), from: old.modified, to: new.modified });
        }
    }
    let dated = jars_dated_by(&changes, &jars, &mut new)?;
    retimed.retain(|file| file.from != file.to || dated.contains(&file.path));
    Ok(FileUpdate { changes, retimed, dated, overrides: Default::default() })
}

/// The old folders beneath what is now a link or a file. They must go, though they may have no entries of their own.
fn folders_in_the_way<'a>(old: &'a ProgramSpec, new: &ProgramSpec) -> BTreeSet<&'a str> {
    let leaves = new.copies.iter().filter(|file| file.content != CopiedContent::Directory);
    let leaves = BTreeSet::from_iter(leaves.map(|file| file.path.as_str()));
    let above = |file: &'a CopiedFile| {
        let folders = file.path.match_indices('/').map(|(end, _)| &file.path[..end]);
        folders.skip_while(|folder| !leaves.contains(folder)).skip(1)
    };
    old.copies.iter().flat_map(above).collect()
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
