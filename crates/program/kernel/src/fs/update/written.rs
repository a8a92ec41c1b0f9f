//! Where the program has written. Nothing records that: it shows in how the tree differs from the base.
//!
//! To write is to make, change, rename or delete a file or a link, or to open a file for writing. Commands of `exec`
//! and `cp` count as the program. Each answer is the path of one such file.

use std::collections::{BTreeMap, BTreeSet};

use super::files::Files;
use super::view::{Entry, View};
use crate::fs::tree::join;
use crate::fs::{InodeId, Kind};

/// Python writes this beside any code that it runs, and makes it again if it is missing.
pub(super) const PYTHONS_CACHE: &[u8] = b"__pycache__";

pub(super) fn is_pythons_cache(path: &[u8]) -> bool {
    path.split(|byte| *byte == b'/').any(|name| name == PYTHONS_CACHE)
}

/// Looks through each folder only once, however many changes and links concern it.
#[derive(Default)]
pub(super) struct Written {
    directly: BTreeMap<InodeId, Option<Vec<u8>>>,
    behind: BTreeMap<InodeId, Option<Vec<u8>>>,
}

impl Written {
    /// In a folder, or in any that is beneath it.
    pub fn beneath(&mut self, files: &mut Files, path: &[u8], folder: InodeId) -> Option<Vec<u8>> {
        find_in_folders(files, path, folder, |files, path, id| self.directly_in(files, path, id))
    }

    /// What would be out of reach if a link no longer led to `end`.
    pub fn at_end_of_link(&mut self, files: &mut Files, end: &[u8], id: InodeId) -> Option<Vec<u8>> {
        if files.is_folder(id) {
            self.behind(files, end, id)
        } else {
            files.is_own(id, end).then(|| end.to_vec())
        }
    }

    /// As [`Written::beneath`], through the links there too. Nothing tells by which way the program went.
    fn behind(&mut self, files: &mut Files, path: &[u8], folder: InodeId) -> Option<Vec<u8>> {
        let (mut remaining, mut seen) = (vec![(path.to_vec(), folder)], BTreeSet::new());
        while let Some((path, id)) = remaining.pop() {
            let found = match (files.kind(id), self.behind.get(&id)) {
                (_, Some(known)) => known.clone(),
                (Kind::Directory { .. }, _) if seen.insert(id) => {
                    remaining.extend(known_in(files, &path, id));
                    self.directly_in(files, &path, id)
                }
                (Kind::Symlink(_), _) => match View::default().resolve(files, &path) {
                    Ok((end, Entry::Present(id))) if files.is_folder(id) => {
                        remaining.push((end, id));
                        None
                    }
                    Ok((end, Entry::Present(id))) => files.is_own(id, &end).then_some(end),
                    _ => None,
                },
                _ => None,
            };
            if found.is_some() {
                self.behind.insert(folder, found.clone());
                return found;
            }
        }
        self.behind.extend(seen.into_iter().map(|id| (id, None)));
        None
    }

    pub fn directly_in(&mut self, files: &mut Files, path: &[u8], folder: InodeId) -> Option<Vec<u8>> {
        self.directly
            .entry(folder)
            .or_insert_with(|| written_in(files, path, folder).into_iter().next())
            .clone()
    }
}

/// The first answer of `look`, for a folder or any that is beneath it.
pub(super) fn find_in_folders<T>(
    files: &mut Files,
    path: &[u8],
    folder: InodeId,
    mut look: impl FnMut(&mut Files, &[u8], InodeId) -> Option<T>,
) -> Option<T> {
    let mut remaining = vec![(path.to_vec(), folder)];
    while let Some((path, id)) = remaining.pop() {
        if let found @ Some(_) = look(files, &path, id) {
            return found;
        }
        remaining.extend(known_in(files, &path, id).into_iter().filter(|(_, id)| files.is_folder(*id)));
    }
    None
}

/// All in one folder, without those beneath it.
pub(super) fn written_in(files: &mut Files, path: &[u8], folder: InodeId) -> Vec<Vec<u8>> {
    let known = known_in(files, path, folder).into_iter();
    let mut written =
        Vec::from_iter(known.filter(|(path, id)| is_put_there(files, path, *id)).map(|it| it.0));
    // A folder is read in full before any name is taken from it.
    if let Kind::Directory { origin: None } = files.kind(folder) {
        let names = files.source.base().list(path).unwrap_or_default().into_iter().map(|(name, _)| name);
        let deleted =
            names.filter(|name| name != PYTHONS_CACHE && files.fs.tree.known_child(folder, name).is_none());
        written.extend(deleted.map(|name| join(path, &name)));
    }
    written
}

/// One that is there, at any depth, and would go with the folder.
pub(super) fn own_file_beneath(files: &mut Files, path: &[u8], folder: InodeId) -> Option<Vec<u8>> {
    if is_put_there(files, path, folder) {
        return Some(path.to_vec());
    }
    find_in_folders(files, path, folder, |files, path, id| {
        known_in(files, path, id).into_iter().find(|(path, id)| is_put_there(files, path, *id)).map(|it| it.0)
    })
}

/// A folder that was made holds nothing by itself, unlike one that was moved.
fn is_put_there(files: &mut Files, path: &[u8], id: InodeId) -> bool {
    matches!(files.kind(id), Kind::Directory { origin: Some(origin) } if origin != path)
        || files.is_own(id, path)
}

/// What the program has never named is not in the tree, and is as the base has it.
pub(super) fn known_in(files: &Files, path: &[u8], folder: InodeId) -> Vec<(Vec<u8>, InodeId)> {
    let entries = files.fs.tree.entries_from(folder, 0).filter(|(_, entry)| entry.name != PYTHONS_CACHE);
    let mut known = Vec::from_iter(entries.map(|(_, entry)| (join(path, &entry.name), entry.inode)));
    known.sort();
    known
}
