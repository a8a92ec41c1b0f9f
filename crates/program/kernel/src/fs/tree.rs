//! Inodes and their names, each a record of its own, filled in from the base as they are needed.
//!
//! A directory of the base is read in full before any name is removed from it. After that the base
//! is never asked about it again, so nothing has to record that a name is gone.

use std::collections::HashMap;
use std::io;

use abi::Errno;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use state::{Single, Table};

use super::inode::Data;
use super::{Base, Inode, InodeId, Kind};

/// A newer entry has a lower cookie, so that a listing ends even while it is being added to.
const FIRST_COOKIE: u64 = 1 << 62;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Entry {
    pub name: Vec<u8>,
    pub inode: InodeId,
}

state::saved! {
    #[derive(Default)]
    pub(crate) struct Tree {
        pub inodes: Table<InodeId, Inode, 32>,
        /// By directory and cookie, which is the entry's position in a listing.
        entries: Table<(InodeId, u64), Entry, 33>,
        last_number: Single<u64, 34>,
    }
    derived {
        cookies: FxHashMap<InodeId, HashMap<Vec<u8>, u64>>,
    }
}

impl Tree {
    pub fn rebuild_index(&mut self) {
        for (&(directory, cookie), entry) in self.entries.iter() {
            self.cookies.entry(directory).or_default().insert(entry.name.clone(), cookie);
        }
    }

    /// The inodes or the names, whichever there are more of.
    pub fn population(&self) -> u64 {
        self.inodes.len().max(self.entries.len()) as u64
    }

    pub(super) fn add(&mut self, inode: Inode) -> InodeId {
        let id = InodeId(self.fresh_number());
        self.inodes.insert(id, inode);
        id
    }

    /// What a name leads to, among the entries that are already in the tree.
    pub(super) fn known_child(&self, directory: InodeId, name: &[u8]) -> Option<InodeId> {
        let cookie = *self.cookies.get(&directory)?.get(name)?;
        Some(self.entries[(directory, cookie)].inode)
    }

    pub(super) fn child(
        &mut self,
        base: &mut dyn Base,
        directory: InodeId,
        name: &[u8],
    ) -> Result<Option<InodeId>, Errno> {
        let known = self.known_child(directory, name);
        let (None, Kind::Directory { origin: Some(origin) }) = (known, &self.inodes[directory].kind) else {
            return Ok(known);
        };
        let path = join(origin, name);
        let entry = base.entry(&path).map_err(base_failure)?;
        Ok(entry.map(|entry| self.add_named(directory, name, Inode::from_base(path, entry))))
    }

    /// Brings in whatever the base still has for a directory.
    pub(super) fn complete(&mut self, base: &mut dyn Base, directory: InodeId) -> Result<(), Errno> {
        let Kind::Directory { origin: Some(origin) } = &self.inodes[directory].kind else { return Ok(()) };
        let origin = origin.clone();
        for (name, entry) in base.list(&origin).map_err(base_failure)?.into_iter().rev() {
            if self.known_child(directory, &name).is_none() {
                self.add_named(directory, &name, Inode::from_base(join(&origin, &name), entry));
            }
        }
        self.inodes[directory].kind = Kind::EMPTY_DIRECTORY;
        Ok(())
    }

    pub(super) fn is_preparing(&self, base: &mut dyn Base, file: InodeId) -> bool {
        matches!(&self.inodes[file].regular().data, Data::Unpinned(path) if base.is_preparing(path))
    }

    /// Fixes the contents of a regular file of the base, unless they are fixed already.
    pub(super) fn pin(&mut self, base: &mut dyn Base, file: InodeId) -> Result<(), Errno> {
        let Data::Unpinned(path) = &self.inodes[file].regular().data else { return Ok(()) };
        let blob = base.pin(path).map_err(base_failure)?;
        let regular = self.inodes[file].regular_mut();
        (regular.data, regular.size, regular.allocated) = (Data::Blob(blob.hash), blob.size, blob.size);
        Ok(())
    }

    /// The entries of a complete directory from a cookie on, each with its cookie.
    pub(super) fn entries_from(
        &self,
        directory: InodeId,
        cookie: u64,
    ) -> impl Iterator<Item = (u64, &Entry)> {
        self.entries
            .range((directory, cookie)..=(directory, u64::MAX))
            .map(|(&(_, cookie), entry)| (cookie, entry))
    }

    pub(super) fn add_named(&mut self, directory: InodeId, name: &[u8], inode: Inode) -> InodeId {
        let id = self.add(inode);
        self.attach(directory, name, id);
        id
    }

    /// Gives an inode a name that is free.
    pub(super) fn attach(&mut self, directory: InodeId, name: &[u8], id: InodeId) {
        let cookie = FIRST_COOKIE - self.fresh_number();
        self.entries.insert((directory, cookie), Entry { name: name.to_vec(), inode: id });
        self.cookies.entry(directory).or_default().insert(name.to_vec(), cookie);
        self.remember_name(id, directory, name);
        self.count_link(directory, id, 1);
    }

    /// Has an inode remember one of its names, if the one that it remembers is gone.
    pub(super) fn remember_name(&mut self, id: InodeId, directory: InodeId, name: &[u8]) {
        if !self.is_at_home(id) {
            (self.inodes[id].parent, self.inodes[id].name) = (directory, name.to_vec());
        }
    }

    /// Takes a name from a complete directory. The inode stays, even with no links.
    pub(super) fn detach(&mut self, directory: InodeId, name: &[u8]) {
        let Some(names) = self.cookies.get_mut(&directory) else { return };
        let Some(cookie) = names.remove(name) else { return };
        if names.is_empty() {
            self.cookies.remove(&directory);
        }
        if let Some(entry) = self.entries.remove(&(directory, cookie)) {
            self.count_link(directory, entry.inode, -1);
        }
    }

    /// A directory is also linked by its own `.`, and links its parent by `..`.
    fn count_link(&mut self, directory: InodeId, id: InodeId, change: i32) {
        let counted: &[InodeId] = if self.inodes[id].is_directory() { &[id, id, directory] } else { &[id] };
        for &id in counted {
            self.inodes[id].links = self.inodes[id].links.saturating_add_signed(change);
        }
    }

    /// Whether the name that an inode remembers still leads to it.
    pub(super) fn is_at_home(&self, id: InodeId) -> bool {
        let Inode { parent, name, .. } = &self.inodes[id];
        id == InodeId::ROOT || self.known_child(*parent, name) == Some(id)
    }

    /// An inode and the directories above it, as far as they still exist.
    pub(super) fn ancestry(&self, id: InodeId) -> impl Iterator<Item = InodeId> + '_ {
        std::iter::successors(Some(id), |&id| {
            Some(self.inodes[id].parent)
                .filter(|parent| id != InodeId::ROOT && self.inodes.contains_key(parent))
        })
    }

    /// An inode's last known path, as seen from `root`.
    pub(super) fn path(&self, id: InodeId, root: InodeId) -> Vec<u8> {
        let below_root: Vec<_> =
            self.ancestry(id).take_while(|&id| id != root && id != InodeId::ROOT).collect();
        below_root.iter().rev().fold(b"/".to_vec(), |mut path, &id| {
            push_name(&mut path, &self.inodes[id].name);
            path
        })
    }

    fn fresh_number(&mut self) -> u64 {
        *self.last_number += 1;
        *self.last_number
    }
}

pub(super) fn join(directory: &[u8], name: &[u8]) -> Vec<u8> {
    let mut path = directory.to_vec();
    push_name(&mut path, name);
    path
}

fn push_name(path: &mut Vec<u8>, name: &[u8]) {
    if path.last().is_some_and(|last| *last != b'/') {
        path.push(b'/');
    }
    path.extend_from_slice(name);
}

/// The program never gets to see `EIO`: see [`Base`].
fn base_failure(error: io::Error) -> Errno {
    if error.kind() == io::ErrorKind::NotFound { Errno::ENOENT } else { Errno::EIO }
}
