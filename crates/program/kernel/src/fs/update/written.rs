//! Where the program has written. Nothing records that: it shows in how the tree differs from the base.
//!
//! To write is to make, change, rename or delete a file or a link. Commands of `exec` and `cp` count as the program.
//! Each answer is the path of one such file.

use std::collections::{BTreeMap, BTreeSet};

use super::files::Files;
use super::folders_above;
use super::view::{Entry, View};
use crate::fs::tree::join;
use crate::fs::{BaseKind, InodeId, Kind};

/// Python writes this beside any code that it runs, and makes it again if it is missing.
const PYTHONS_CACHE: &[u8] = b"__pycache__";

/// The folders in one of these have nothing to do with it, or with each other.
fn is_shared(folder: &[u8]) -> bool {
    ["/", "/dev", "/etc", "/home", "/opt", "/run", "/usr", "/var", "/var/cache", "/var/lib", "/var/log"]
        .map(str::as_bytes)
        .contains(&folder)
}

/// Looks through each folder only once, however many changes and links concern it.
#[derive(Default)]
pub(super) struct Written {
    directly: BTreeMap<InodeId, Option<Vec<u8>>>,
    behind: BTreeMap<InodeId, Option<Vec<u8>>>,
}

impl Written {
    /// In a folder that `path` lies in, at any depth: a database's tables may be in folders beside its log.
    pub fn around(&mut self, files: &mut Files, path: &[u8]) -> Option<Vec<u8>> {
        let folders = folders_above(path).enumerate().filter(|(depth, it)| *depth == 0 || !is_shared(it));
        folders.into_iter().find_map(|(_, folder)| {
            let id = files.find(folder).filter(|id| files.is_folder(*id))?;
            self.directly_in(files, folder, id)
        })
    }

    /// In a folder, or in any that is beneath it.
    pub fn beneath(&mut self, files: &mut Files, path: &[u8], folder: InodeId) -> Option<Vec<u8>> {
        let mut remaining = vec![(path.to_vec(), folder)];
        while let Some((path, id)) = remaining.pop() {
            if let found @ Some(_) = self.directly_in(files, &path, id) {
                return found;
            }
            remaining.extend(known_in(files, &path, id).into_iter().filter(|(_, id)| files.is_folder(*id)));
        }
        None
    }

    /// As [`Written::beneath`], through the links there too. Nothing tells by which way the program went.
    pub fn behind(&mut self, files: &mut Files, path: &[u8], folder: InodeId) -> Option<Vec<u8>> {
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

    fn directly_in(&mut self, files: &mut Files, path: &[u8], folder: InodeId) -> Option<Vec<u8>> {
        let look = || made_in(files, path, folder).or_else(|| deleted_from(files, path, folder));
        self.directly.entry(folder).or_insert_with(look).clone()
    }
}

/// What the program has never named is not in the tree, and is as the base has it.
fn known_in(files: &Files, path: &[u8], folder: InodeId) -> Vec<(Vec<u8>, InodeId)> {
    let entries = files.fs.tree.entries_from(folder, 0).filter(|(_, entry)| entry.name != PYTHONS_CACHE);
    let mut known = Vec::from_iter(entries.map(|(_, entry)| (join(path, &entry.name), entry.inode)));
    known.sort();
    known
}

fn made_in(files: &mut Files, folder_path: &[u8], folder: InodeId) -> Option<Vec<u8>> {
    known_in(files, folder_path, folder).into_iter().find_map(|(path, id)| match files.kind(id) {
        Kind::Directory { .. } if is_shared(folder_path) => None,
        Kind::Directory { origin: Some(origin) } => (*origin != path).then_some(path),
        Kind::Directory { origin: None } => match files.kind_in_base(&path) {
            Some(BaseKind::Directory) => None,
            _ => any_file(files, path, id),
        },
        _ => files.is_own(id, &path).then_some(path),
    })
}

/// Of a folder that the base lacks. An empty one holds nothing that could be lost.
fn any_file(files: &Files, path: Vec<u8>, folder: InodeId) -> Option<Vec<u8>> {
    let mut remaining = vec![(path, folder)];
    while let Some((path, id)) = remaining.pop() {
        match files.kind(id) {
            Kind::Directory { origin: None } => remaining.extend(known_in(files, &path, id)),
            Kind::Directory { .. } | Kind::Regular(_) | Kind::Symlink(_) => return Some(path),
            _ => {}
        }
    }
    None
}

fn deleted_from(files: &mut Files, path: &[u8], folder: InodeId) -> Option<Vec<u8>> {
    // A folder is read in full before any name is taken from it.
    let Kind::Directory { origin: None } = files.kind(folder) else { return None };
    let names = files.source.base().list(path).ok()?;
    let (name, _) = names.iter().find(|(name, _)| files.fs.tree.known_child(folder, name).is_none())?;
    Some(join(path, name))
}
