//! Where the program has written. Nothing records that: it shows in how the tree differs from the base.
//!
//! To write is to make, change, rename or delete a file or a link, or to open a file for writing. Commands of `exec`
//! and `cp` count as the program. Each answer is the path of one such file.

use std::collections::{BTreeMap, BTreeSet};

use super::files::Files;
use super::folders_above;
use super::sorts::{has_code, is_code, is_named_as_settings, is_of_distribution, is_plain_log};
use super::view::{Entry, View};
use crate::fs::tree::join;
use crate::fs::{BaseKind, InodeId, Kind, is_standard_directory};

/// Python writes this beside any code that it runs, and makes it again if it is missing.
pub(super) const PYTHONS_CACHE: &[u8] = b"__pycache__";

/// Linux may empty these at any boot, so no program keeps its data there.
const SCRATCH_FOLDERS: &[&[u8]] = &[b"/dev", b"/run", b"/tmp", b"/var/cache", b"/var/run"];

pub(super) fn is_pythons_cache(path: &[u8]) -> bool {
    path.split(|byte| *byte == b'/').any(|name| name == PYTHONS_CACHE)
}

/// Whether the files of one folder may all belong together, unlike those of `/tmp` or `/etc/ssl`.
pub(super) fn may_be_database(folder: &[u8]) -> bool {
    !(is_shared(folder)
        || folder.starts_with(b"/etc/")
        || str::from_utf8(folder).is_ok_and(is_standard_directory))
}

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
    databases: BTreeMap<InodeId, Option<Vec<u8>>>,
    trees: BTreeMap<InodeId, Option<Vec<u8>>>,
    /// Outside of [`SCRATCH_FOLDERS`], once that has been looked for.
    lasting: Option<Option<Vec<u8>>>,
    /// Files that don't count.
    disregarded: BTreeSet<Vec<u8>>,
    disregards_logs: bool,
}

impl Written {
    pub fn but_for(disregarded: BTreeSet<Vec<u8>>) -> Self {
        Self { disregarded, ..Self::default() }
    }

    pub fn but_for_logs() -> Self {
        Self { disregards_logs: true, ..Self::default() }
    }

    /// For a file that may be a table: at any depth of a folder that it lies in, though that has code, or else in any
    /// other tree. Tables in `/opt/app` may have their log in `/var/lib/app`.
    pub fn possible_log_of(&mut self, files: &mut Files, path: &[u8]) -> Option<Vec<u8>> {
        let near = folders_above(path).filter(|it| may_be_database(it)).find_map(|folder| {
            let id = files.find(folder).filter(|id| files.is_folder(*id))?;
            if !self.trees.contains_key(&id) {
                let found = self.beneath(files, folder, id);
                self.trees.insert(id, found);
            }
            self.trees[&id].clone()
        });
        // An undo of a run that has answered nobody goes back to the tables with which other trees were written.
        if near.is_some() || self.disregards_logs || is_of_distribution(path) {
            return near;
        }
        if self.lasting.is_none() {
            self.lasting = Some(self.beneath_but_for(files, b"/", InodeId::ROOT, SCRATCH_FOLDERS));
        }
        self.lasting.clone()?
    }

    /// In a folder that `path` lies in, at any depth: a database's tables may be in folders beside its log.
    pub fn around(&mut self, files: &mut Files, path: &[u8]) -> Option<Vec<u8>> {
        let folders = folders_above(path).enumerate().filter(|(depth, it)| *depth == 0 || !is_shared(it));
        folders.into_iter().find_map(|(_, folder)| {
            let id = files.find(folder).filter(|id| files.is_folder(*id))?;
            let found = self.directly_in(files, folder, id);
            if found.is_some() || is_named_as_settings(path) {
                found
            } else {
                self.in_database(files, folder, id)
            }
        })
    }

    /// At any depth of a folder that has no code. All of that counts as one database: its tables may be in one
    /// folder, and its log in the next.
    pub fn in_database(&mut self, files: &mut Files, path: &[u8], folder: InodeId) -> Option<Vec<u8>> {
        if may_be_database(path) && !self.databases.contains_key(&folder) {
            let found = self.beneath(files, path, folder).filter(|_| !has_code(files, path, usize::MAX));
            self.databases.insert(folder, found);
        }
        self.databases.get(&folder)?.clone()
    }

    /// In a folder, or in any that is beneath it.
    pub fn beneath(&mut self, files: &mut Files, path: &[u8], folder: InodeId) -> Option<Vec<u8>> {
        self.beneath_but_for(files, path, folder, &[])
    }

    fn beneath_but_for(
        &mut self,
        files: &mut Files,
        path: &[u8],
        folder: InodeId,
        skipped: &[&[u8]],
    ) -> Option<Vec<u8>> {
        let mut remaining = vec![(path.to_vec(), folder)];
        while let Some((path, id)) = remaining.pop() {
            if skipped.contains(&&path[..]) {
                continue;
            } else if let found @ Some(_) = self.directly_in(files, &path, id) {
                return found;
            }
            remaining.extend(known_in(files, &path, id).into_iter().filter(|(_, id)| files.is_folder(*id)));
        }
        None
    }

    /// What would be out of reach, or parted from the rest, if a link no longer led to `end`.
    pub fn at_end_of_link(&mut self, files: &mut Files, end: &[u8], id: InodeId) -> Option<Vec<u8>> {
        if files.is_folder(id) {
            self.behind(files, end, id).or_else(|| self.around(files, &[end, b"/."].concat()))
        } else if files.is_own(id, end) {
            Some(end.to_vec())
        } else {
            let own = self.around(files, end)?;
            (files.bytes(id).is_ok() && !is_code(files, &View::default(), end)).then_some(own)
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

    fn directly_in(&mut self, files: &mut Files, path: &[u8], folder: InodeId) -> Option<Vec<u8>> {
        let counts = |files: &mut Files, path: &[u8], id| {
            !(self.disregarded.contains(path) || self.disregards_logs && is_plain_log(files, path, id))
        };
        let look = || made_in(files, path, folder, counts).or_else(|| deleted_from(files, path, folder));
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

fn made_in(
    files: &mut Files,
    folder_path: &[u8],
    folder: InodeId,
    counts: impl Fn(&mut Files, &[u8], InodeId) -> bool,
) -> Option<Vec<u8>> {
    known_in(files, folder_path, folder).into_iter().find_map(|(path, id)| match files.kind(id) {
        Kind::Directory { .. } if is_shared(folder_path) => None,
        Kind::Directory { origin: Some(origin) } => (*origin != path).then_some(path),
        Kind::Directory { origin: None } => match files.kind_in_base(&path) {
            Some(BaseKind::Directory) => None,
            _ => any_file(files, path, id),
        },
        _ => (files.is_own(id, &path) && counts(files, &path, id)).then_some(path),
    })
}

/// One that is there, at any depth, and would go with the folder.
pub(super) fn own_file_beneath(files: &mut Files, path: &[u8], folder: InodeId) -> Option<Vec<u8>> {
    let mut remaining = vec![(path.to_vec(), folder)];
    while let Some((path, id)) = remaining.pop() {
        let is_moved = matches!(files.kind(id), Kind::Directory { origin: Some(origin) } if *origin != path);
        if is_moved || files.is_own(id, &path) {
            return Some(path);
        }
        remaining.extend(known_in(files, &path, id));
    }
    None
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
