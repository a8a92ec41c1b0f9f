//! How the base of one spec differs from that of the next.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use image::BlobStore;
use kernel::fs::{Base, BaseKind};
use model::{CopiedContent, CopiedFile, ProgramSpec, path_text};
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
    let [old_links, new_links] = [old, new].map(|spec| BTreeSet::from_iter(&spec.hard_links));
    let copied = BTreeSet::from_iter(new.copies.iter().filter(|it| !it.is_from_image).map(|it| &it.path));
    let of_images = old.copies.iter().chain(&new.copies).filter(|it| it.is_from_image).map(|it| &it.path);
    let (copied, of_images) = (&copied, BTreeSet::from_iter(of_images));
    // A copy that lies over one of an image's names has no part in that link.
    let relinked = old_links.symmetric_difference(&new_links).flat_map(|paths| {
        let is_of_image = paths.iter().any(|it| of_images.contains(it));
        paths.iter().filter(move |it| !(is_of_image && copied.contains(it)))
    });
    let relinked = BTreeSet::from_iter(relinked.map(String::as_str));
    let jars = Vec::from_iter(
        new.copies.iter().map(|it| it.path.as_str()).filter(|it| operations::is_jar(it.as_bytes())),
    );
    let [mut old, mut new] = [old, new].map(|spec| BaseFiles::new(spec, blobs.clone()).beginning_with(first));
    // Each build of an image gives all its files new times.
    fn essence(file: &CopiedFile) -> (&CopiedContent, u32, u32, u32) {
        (&file.content, file.mode, file.uid, file.gid)
    }
    let (mut changed, mut retimed) = (BTreeSet::new(), Vec::new());
    // Of files that only get other names. With another time too, they would count as changed data.
    let mut old_times = BTreeMap::new();
    for path in paths {
        if in_the_way.contains(path)
            || old.manifest.get(path).map(essence) != new.manifest.get(path).map(essence)
        {
            changed.insert(path.to_owned());
        } else if let (Some(old), Some(new)) = (old.manifest.get(path), new.manifest.get(path))
            && matches!(new.content, CopiedContent::File { .. })
        {
            if relinked.contains(path) {
                old_times.insert(path.to_owned(), old.modified);
            } else {
                retimed.push(Retimed { path: path.to_owned(), from: old.modified, to: new.modified });
            }
        }
    }
    changed.extend(old_times.keys().cloned());
    let of_system = &system_changes(&mut old, &mut new)? - &changed;
    changed.extend(of_system.iter().cloned());
    let text = |paths: Vec<Vec<u8>>| paths.iter().map(|path| path_text::from_bytes(path)).collect();
    let hard_links = new.hard_links().into_iter().map(text).collect();
    let mut update = FileUpdate { of_system, hard_links, ..FileUpdate::default() };
    for path in changed {
        let bytes = path_text::to_bytes(&path);
        let (existed, file) = (old.entry(&bytes)?.is_some(), file_at(&mut new, &bytes)?);
        let change = Change { path, existed, file };
        if operations::blobs_of(std::slice::from_ref(&change)).next().is_some()
            && update.left_in_store(&change).is_none()
        {
            new.pin(&bytes)?;
        }
        update.changes.push(change);
    }
    let own = update.changes.iter().filter(|change| !update.of_system.contains(&change.path));
    let dated = jars_dated_by(&Vec::from_iter(own.cloned()), &jars, &mut new)?;
    for Change { path, file, .. } in update.changes.iter_mut().filter(|it| !dated.contains(&it.path)) {
        if let Some((file, time)) = file.as_mut().zip(old_times.get(path)) {
            file.modified = *time;
        }
    }
    retimed.retain(|file| file.from != file.to || dated.contains(&file.path));
    Ok(FileUpdate { retimed, dated, ..update })
}

/// Where the trees differ, and no copy hides that. Without two trees nothing is known, and what the program has seen stays.
pub(crate) fn system_changes(old: &mut BaseFiles, new: &mut BaseFiles) -> io::Result<BTreeSet<String>> {
    let differences = match (&mut old.tree, &mut new.tree) {
        (Some(from), Some(to)) if from.hash != to.hash => from.manifest()?.differences(to.manifest()?)?,
        _ => Vec::new(),
    };
    let is_in_sight = |path: &String| {
        let mut above = path.match_indices('/').filter_map(|(end, _)| new.manifest.get(&path[..end]));
        new.manifest.get(path).is_none() && above.all(|copy| copy.content == CopiedContent::Directory)
    };
    Ok(differences.iter().map(|path| path_text::from_bytes(path)).filter(is_in_sight).collect())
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
            base.identify(path).map(|blob| Content::File { hash: blob.hash, size: blob.size })?
        }
        BaseKind::Symlink { target } => Content::Symlink { target: path_text::from_bytes(&target) },
    };
    Ok(Some(File {
        mode: entry.permissions,
        uid: entry.uid,
        gid: entry.gid,
        modified: entry.modified,
        content,
    }))
}
