//! Inodes and their names, filled in from the base as they are needed.
//!
//! A directory of the base is read in full before any name is removed from it. After that the base
//! is never asked about it again, so nothing has to record that a name is gone.
//!
//! A name's position in a listing, its *cookie*, comes from its hash. So one table serves both listing and
//! looking up, and a restore has no index to build.

use std::hash::Hasher;
use std::io;

use abi::Errno;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use state::{Buckets, Single, Table};

use super::inode::Data;
use super::{Base, Inode, InodeId, Kind, Timestamp};

/// Set in every cookie, which keeps them clear of the positions of `.` and `..`.
pub(super) const COOKIE_MARK: u64 = 1 << 62;
/// Names with the same hash take the first free cookie among this many.
const COOKIES_FOR_A_HASH: u64 = 256;

/// What an inode and a name take of memory, with their shares of records, beyond the bytes of their strings.
const INODE_FOOTPRINT: u64 = size_of::<(InodeId, Inode)>() as u64 + 96;
const NAME_FOOTPRINT: u64 = 160;
pub(super) const FILE_FOOTPRINT: u64 = INODE_FOOTPRINT + NAME_FOOTPRINT;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Entry {
    #[serde(with = "serde_bytes")]
    pub name: Vec<u8>,
    pub inode: InodeId,
    /// The `S_IF*` bits, so that a listing fetches no inodes.
    pub file_type: u16,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Totals {
    last_inode: u64,
    inodes: u64,
    footprint: u64,
}

pub(crate) type Attributes = std::collections::BTreeMap<Vec<u8>, Vec<u8>>;

state::saved! {
    #[derive(Default)]
    pub(crate) struct Tree {
        pub inodes: Buckets<InodeId, Inode, 32>,
        /// By directory and cookie.
        entries: Buckets<(InodeId, u64), Entry, 33>,
        attributes: Buckets<InodeId, Attributes, 35>,
        totals: Single<Totals, 34>,
        /// Clients often choose names, and must not be able to choose ones that collide.
        pub hash_key: Single<[u8; 16], 63>,
        /// It has a row unless release 0.1 began it, which let a program set the time of an unpinned file.
        pub has_only_base_times: Table<u8, bool, 53>,
        /// It has a row once a later release than the first has started the program. Until then, that has seen
        /// `/dev/shm` on the same device as all else.
        pub has_memory_device: Table<u8, bool, 124>,
    }
    derived {
        /// See [`operations::Event::BlobLetGo`].
        has_let_go_of_blob: bool,
    }
}

fn inode_footprint(inode: &Inode) -> u64 {
    INODE_FOOTPRINT + if let Kind::Symlink(target) = &inode.kind { 2 * target.len() as u64 } else { 0 }
}

/// What a new file would take. Only a symbolic link has a `target`.
pub(super) fn file_footprint(name: &[u8], target: &[u8]) -> u64 {
    INODE_FOOTPRINT + 2 * target.len() as u64 + name_footprint(name)
}

/// A name is in its entry, in the inode that remembers it, and in the records of both.
fn name_footprint(name: &[u8]) -> u64 {
    NAME_FOOTPRINT + 4 * name.len() as u64
}

fn attributes_footprint(attributes: &Attributes) -> u64 {
    const MAP: usize = 640;
    const EACH: usize = 128;
    let bytes = attributes.iter().map(|(name, value)| EACH + 2 * (name.len() + value.len()));
    (MAP + bytes.sum::<usize>()) as u64
}

impl Tree {
    pub fn inode_count(&self) -> u64 {
        self.totals.inodes
    }

    pub(super) fn newest_inode(&self) -> InodeId {
        InodeId(self.totals.last_inode)
    }

    /// The memory that all rows would take, were they all loaded.
    pub fn full_footprint(&self) -> u64 {
        self.totals.footprint
    }

    pub(super) fn add(&mut self, inode: Inode) -> InodeId {
        let totals = &mut *self.totals;
        totals.last_inode += 1;
        totals.inodes += 1;
        totals.footprint += inode_footprint(&inode);
        let id = InodeId(totals.last_inode);
        self.inodes.insert(id, inode);
        id
    }

    /// Forgets an inode that has no names.
    pub(super) fn remove(&mut self, id: InodeId) {
        self.set_attributes(id, Attributes::new());
        if let Some(inode) = self.inodes.remove(&id) {
            self.has_let_go_of_blob |= matches!(&inode.kind, Kind::Regular(file) if file.shows_blob());
            self.totals.inodes -= 1;
            self.totals.footprint -= inode_footprint(&inode);
        }
    }

    /// For a regular file that is about to be cut short.
    pub(super) fn note_truncation(&mut self, id: InodeId) {
        self.has_let_go_of_blob |= self.inodes[id].regular().shows_blob();
    }

    pub fn take_letting_go(&mut self) -> bool {
        std::mem::take(&mut self.has_let_go_of_blob)
    }

    /// An inode's extended attributes.
    pub fn attributes(&self, id: InodeId) -> Attributes {
        self.attributes.get(&id).cloned().unwrap_or_default()
    }

    pub fn set_attributes(&mut self, id: InodeId, attributes: Attributes) {
        let old = if attributes.is_empty() {
            self.attributes.remove(&id)
        } else {
            self.totals.footprint += attributes_footprint(&attributes);
            self.attributes.insert(id, attributes)
        };
        old.inspect(|old| self.totals.footprint -= attributes_footprint(old));
    }

    fn first_cookie(&self, name: &[u8]) -> u64 {
        let mut hasher = SipHasher13::new_with_key(&self.hash_key);
        hasher.write(name);
        COOKIE_MARK | ((hasher.finish() % (COOKIE_MARK / 2)) & !(COOKIES_FOR_A_HASH - 1))
    }

    fn find(&self, directory: InodeId, name: &[u8]) -> Option<((InodeId, u64), &Entry)> {
        let first = self.first_cookie(name);
        let mut alike = self.entries.between((directory, first), (directory, first + COOKIES_FOR_A_HASH - 1));
        alike.find(|(_, entry)| entry.name == name)
    }

    /// What a name leads to, among the entries that are already in the tree.
    pub(super) fn known_child(&self, directory: InodeId, name: &[u8]) -> Option<InodeId> {
        self.find(directory, name).map(|(_, entry)| entry.inode)
    }

    /// What is at a path, if the program has ever named it. It follows no link.
    pub(super) fn known(&self, path: &[u8]) -> Option<InodeId> {
        let mut names = path.split(|byte| *byte == b'/').filter(|name| !name.is_empty());
        names.try_fold(InodeId::ROOT, |id, name| self.known_child(id, name))
    }

    pub(super) fn child(
        &mut self,
        base: &mut dyn Base,
        directory: InodeId,
        name: &[u8],
    ) -> Result<Option<InodeId>, Errno> {
        if let known @ Some(_) = self.known_child(directory, name) {
            return Ok(known);
        }
        let Kind::Directory { origin: Some(origin) } = &self.inodes[directory].kind else { return Ok(None) };
        let path = join(origin, name);
        let entry = base.entry(&path).map_err(base_failure)?;
        Ok(entry.map(|entry| self.add_named(directory, name, Inode::from_base(path, entry))))
    }

    /// Brings in whatever the base still has for a directory.
    pub(super) fn complete(&mut self, base: &mut dyn Base, directory: InodeId) -> Result<(), Errno> {
        let Kind::Directory { origin: Some(origin) } = &self.inodes[directory].kind else { return Ok(()) };
        let origin = origin.clone();
        for (name, entry) in base.list(&origin).map_err(base_failure)? {
            if self.known_child(directory, &name).is_none() {
                self.add_named(directory, &name, Inode::from_base(join(&origin, &name), entry));
            }
        }
        self.inodes[directory].kind = Kind::EMPTY_DIRECTORY;
        Ok(())
    }

    /// What [`complete`](Self::complete) would add to the footprint.
    pub(super) fn footprint_to_come(&self, base: &mut dyn Base, directory: InodeId) -> Result<u64, Errno> {
        let Kind::Directory { origin: Some(origin) } = &self.inodes[directory].kind else { return Ok(0) };
        let entries = base.list(origin).map_err(base_failure)?.into_iter();
        let unknown = entries.filter(|(name, _)| self.known_child(directory, name).is_none());
        let each = unknown
            .map(|(name, it)| name_footprint(&name) + inode_footprint(&Inode::from_base(Vec::new(), it)));
        Ok(each.sum())
    }

    pub fn is_preparing(&self, base: &mut dyn Base, file: InodeId) -> bool {
        matches!(&self.inodes[file].regular().data, Data::Unpinned(path) if base.is_preparing(path))
    }

    /// Fixes the contents of a regular file of the base, and the time of their last change, unless they are fixed already.
    pub fn pin(&mut self, base: &mut dyn Base, file: InodeId) -> Result<(), Errno> {
        let Data::Unpinned(path) = &self.inodes[file].regular().data else { return Ok(()) };
        let blob = base.pin(path).map_err(base_failure)?;
        let entry = base.entry(path).map_err(base_failure)?;
        let inode = &mut self.inodes[file];
        let may_have_own_time = self.has_only_base_times.is_empty() && inode.changed != inode.modified;
        // The program may have seen another machine's file by this name. It must be able to tell, as after an upgrade.
        if let Some(modified) = entry.map(|entry| Timestamp::from_nanos(entry.modified))
            && !(may_have_own_time && inode.regular().size == blob.size)
        {
            (inode.modified, inode.changed) = (modified, inode.changed.max(modified));
        }
        let regular = inode.regular_mut();
        (regular.data, regular.size) = (Data::Blob(blob.hash), blob.size);
        Ok(())
    }

    /// The entries of a complete directory from a cookie on, each with its cookie.
    pub(super) fn entries_from(
        &self,
        directory: InodeId,
        cookie: u64,
    ) -> impl Iterator<Item = (u64, &Entry)> {
        self.entries
            .between((directory, cookie), (directory, u64::MAX))
            .map(|((_, cookie), entry)| (cookie, entry))
    }

    pub(super) fn add_named(&mut self, directory: InodeId, name: &[u8], inode: Inode) -> InodeId {
        let id = self.add(inode);
        self.attach(directory, name, id);
        id
    }

    /// Gives an inode a name that is free.
    pub(super) fn attach(&mut self, directory: InodeId, name: &[u8], id: InodeId) {
        let mut cookie = self.first_cookie(name);
        while self.entries.contains_key(&(directory, cookie)) {
            cookie += 1;
        }
        let file_type = self.inodes[id].kind.file_type() as u16;
        self.entries.insert((directory, cookie), Entry { name: name.to_vec(), inode: id, file_type });
        self.totals.footprint += name_footprint(name);
        self.remember_name(id, directory, name);
        self.count_link(directory, id, 1);
    }

    /// Has an inode remember one of its names, if the one that it remembers is gone.
    pub(super) fn remember_name(&mut self, id: InodeId, directory: InodeId, name: &[u8]) {
        if !self.is_at_home(id) {
            (self.inodes[id].parent, self.inodes[id].name) = (directory, name.to_vec());
        }
    }

    /// Takes a name from a complete directory, or to give it to another. The inode stays, even with no links.
    pub(super) fn detach(&mut self, directory: InodeId, name: &[u8]) {
        let key = self.find(directory, name).map(|(key, _)| key);
        if let Some(entry) = key.and_then(|key| self.entries.remove(&key)) {
            self.totals.footprint -= name_footprint(name);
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

    /// Whether this is the directory `/dev/shm`.
    pub(super) fn is_shared_memory(&self, id: InodeId) -> bool {
        let up = |id, name: &[u8]| self.inodes.get(&id).filter(|it| it.name == name).map(|it| it.parent);
        up(id, b"shm").and_then(|it| up(it, b"dev")) == Some(InodeId::ROOT) && self.inodes[id].is_directory()
    }

    /// `/dev/shm`, if it is that or an inode beneath.
    pub(super) fn shared_memory_above(&self, id: InodeId) -> Option<InodeId> {
        self.ancestry(id).find(|it| self.shows_memory_devices() && self.is_shared_memory(*it))
    }

    pub(super) fn shows_memory_devices(&self) -> bool {
        !(self.has_memory_device.is_empty() && self.has_only_base_times.is_empty())
    }

    /// For a file that has no name in the directory which it remembers. Its device is told from its ancestors, and
    /// that directory may go.
    pub(super) fn keep_device(&mut self, id: InodeId) {
        if let Some(top) = self.shared_memory_above(id) {
            self.inodes[id].parent = top;
        }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fs::{BaseEntry, BaseKind, Blob};

    const FILE: BaseEntry =
        BaseEntry { kind: BaseKind::File { size: 1 }, permissions: 0o644, uid: 0, gid: 0, modified: 100 };

    struct OneFile;

    impl Base for OneFile {
        fn entry(&mut self, _: &[u8]) -> io::Result<Option<BaseEntry>> {
            Ok(Some(FILE))
        }

        fn list(&mut self, _: &[u8]) -> io::Result<Vec<(Vec<u8>, BaseEntry)>> {
            Ok(Vec::new())
        }

        fn pin(&mut self, _: &[u8]) -> io::Result<Blob> {
            Ok(Blob { hash: state::ContentHash([0; 32]), size: 1 })
        }
    }

    #[test]
    fn a_time_that_the_first_release_set_on_an_unopened_file_is_kept() {
        let mut tree = Tree::default();
        let time_after_opening = |tree: &mut Tree, modified, changed| {
            let [modified, changed] = [modified, changed].map(Timestamp::from_nanos);
            let id = tree.add(Inode { modified, changed, ..Inode::from_base(b"/file".to_vec(), FILE) });
            tree.pin(&mut OneFile, id).unwrap();
            tree.inodes[id].modified.nanos
        };
        assert_eq!(time_after_opening(&mut tree, 7, 200), 7);
        assert_eq!(time_after_opening(&mut tree, 7, 7), 100);
        tree.has_only_base_times.insert(0, true);
        assert_eq!(time_after_opening(&mut tree, 7, 200), 100);
    }
}
