//! Moving a program that runs on to another tree of system files, as an import may.
//!
//! What it has made its own stays for good, so an export has that. What it has only opened is *outdated*, and stays
//! until it starts again. All else is the new tree's at once.

use std::collections::BTreeSet;

use linux_raw_sys::general::S_IFDIR;
use model::path_text;
use state::{ContentHash, RecordSink, Saved};

use super::files::{FileSource, Files};
use super::neighbours::{has_code, is_code, is_near_written, may_be_one_programs};
use super::view::{Entry, View};
use super::written::Written;
use super::{abridged, folders_above, shown};
use crate::Kernel;
use crate::call::Call;
use crate::fs::inode::Data;
use crate::fs::tree::{Tree, join};
use crate::fs::{Base, BaseEntry, BaseKind, Inode, InodeId, Kind, Regular, is_standard_directory};

/// The origin of a file whose contents are not to be had. No base has such a path.
const NOWHERE: &[u8] = b"/proc/lost";

/// The system files that a program has made its own without opening them.
#[derive(Default)]
pub struct Claimed {
    pub blobs: BTreeSet<ContentHash>,
    /// The paths of some that could not be read.
    pub lost: Vec<String>,
    folders: BTreeSet<InodeId>,
}

/// These are meant for a copy that was loaded for the purpose. `source` has the old base.
impl Kernel {
    /// Pins the files of `system` that the program has moved or linked, and those of any folder without code in which it has written.
    pub fn claim_system_files(&mut self, source: &mut dyn FileSource, system: &mut dyn Base) -> Claimed {
        let (files, mut claimed) = (&mut self.files_beside(source), Claimed::default());
        let mut is_of_system = |path: &[u8]| entry(system, path).is_some();
        let tree = &files.fs.tree;
        let mut tops =
            tree.inodes.keys_where(|inode| inode.links > 0 && origin(inode).is_some_and(&mut is_of_system));
        tops.retain(|id| origin(&tree.inodes[*id]).is_some_and(|path| !is_only_at(tree, *id, path)));

        let (mut written, mut remaining) = (Written::default(), vec![(b"/".to_vec(), InodeId::ROOT)]);
        while let Some((path, id)) = remaining.pop() {
            if may_be_one_programs(&path)
                && written.beneath(files, &path, id).is_some()
                && !has_code(files, &path)
            {
                tops.push(id);
                continue;
            }
            let folders =
                files.fs.tree.entries_from(id, 0).filter(|(_, it)| u32::from(it.file_type) == S_IFDIR);
            let folders = folders.map(|(_, it)| (join(&path, &it.name), it.inode));
            remaining.extend(folders.filter(|(path, _)| is_of_system(path)));
        }
        claimed.pin_all(files, tops);
        Claimed { lost: abridged(claimed.lost), ..claimed }
    }

    /// Follows [`Kernel::claim_system_files`]. Says how many files are outdated, and which links stay for good.
    pub fn change_tree(
        &mut self,
        source: &mut dyn FileSource,
        claimed: &Claimed,
        new: &mut dyn Base,
        differences: &BTreeSet<String>,
    ) -> (usize, Vec<String>) {
        let files = &mut self.files_beside(source);
        // Before anything changes, which would look like the program's doing.
        let written = &mut Written::default();
        let links = differences.iter().filter(|it| is_link_to_data(files, written, &path_text::to_bytes(it)));
        let links = BTreeSet::from_iter(links);
        let deleted = BTreeSet::from_iter(files.fs.whiteouts.values().cloned());
        // A folder must be empty before it can go.
        for text in differences.iter().rev().filter(|it| !deleted.contains(*it) && !links.contains(it)) {
            let path = &path_text::to_bytes(text);
            let Some((folder, _)) = place(&files.fs.tree, path) else { continue };
            match (files.fs.tree.known(path), entry(files.source.base(), path)) {
                _ if claimed.folders.contains(&folder) => {}
                (None, None) => renew(&mut files.fs.tree, new, path),
                (Some(id), Some(old))
                    if !claimed.folders.contains(&id) && is_untouched(files, id, path, &old) =>
                {
                    entry(new, path).inspect(|new| follow_rights(&mut files.fs.tree.inodes[id], &old, new));
                    if is_in_use(&files.fs.tree, id) && !stays_a_folder(&files.fs.tree, id, new, path) {
                        files.fs.outdated.insert(id, text.clone());
                    } else {
                        renew(&mut files.fs.tree, new, path);
                    }
                }
                _ => {}
            }
        }
        (files.fs.outdated.len(), abridged(links.iter().map(|it| shown(it.as_bytes())).collect()))
    }

    pub fn save_files(&mut self, sink: &mut dyn RecordSink) {
        self.fs.save_changes(sink);
    }
}

impl Claimed {
    fn pin_all(&mut self, Files { fs, source, .. }: &mut Files, mut remaining: Vec<InodeId>) {
        let tree = &mut fs.tree;
        while let Some(id) = remaining.pop() {
            if tree.inodes[id].is_directory() {
                if tree.complete(source.base(), id).is_err() {
                    self.lost.push(shown(&tree.path(id, InodeId::ROOT)));
                }
                if self.folders.insert(id) {
                    remaining.extend(tree.entries_from(id, 0).map(|(_, entry)| entry.inode));
                }
            } else if origin(&tree.inodes[id]).is_some_and(|path| entry(source.base(), path).is_some()) {
                match (tree.pin(source.base(), id), &mut tree.inodes[id].regular_mut().data) {
                    (Ok(()), Data::Blob(blob)) => _ = self.blobs.insert(*blob),
                    // It must not show what another tree has at its old path.
                    (_, data) => {
                        *data = Data::Unpinned(NOWHERE.to_vec());
                        self.lost.push(shown(&tree.path(id, InodeId::ROOT)));
                    }
                }
            }
        }
    }
}

/// No process runs. Only code changes where the program has written.
pub(in crate::fs) fn renew_outdated(cx: &mut Call) {
    Files::of(cx, |files| {
        let (mut written, mut due) = (Written::default(), Vec::new());
        for (id, path) in
            Vec::from_iter(files.fs.outdated.iter().map(|(id, it)| (*id, path_text::to_bytes(it))))
        {
            if !files.is_outdated(id, &path) {
                files.fs.outdated.remove(&id);
            } else if files.is_folder(id)
                || is_code(files, &path)
                || !is_near_written(files, &mut written, &path)
            {
                due.push((path, id));
            }
        }
        due.sort();
        for (path, id) in due.iter().rev() {
            files.fs.outdated.remove(id);
            renew(&mut files.fs.tree, files.source.base(), path);
        }
    })
}

impl Files<'_> {
    /// Whether it is still just what an earlier tree had at this path.
    pub(super) fn is_outdated(&self, id: InodeId, path: &[u8]) -> bool {
        self.fs.outdated.get(&id).is_some_and(|it| path_text::to_bytes(it) == path)
            && is_only_at(&self.fs.tree, id, path)
            && matches!(
                self.kind(id),
                Kind::Directory { .. } | Kind::Regular(Regular { data: Data::Blob(_), .. })
            )
    }
}

/// Has a path show what the base has there, unless it is a folder with something in it.
fn renew(tree: &mut Tree, base: &mut dyn Base, path: &[u8]) {
    let Some((folder, name)) = place(tree, path) else { return };
    let new = entry(base, path).map(|entry| Inode::from_base(path.to_vec(), entry));
    match (tree.known_child(folder, name), &new) {
        (Some(id), _)
            if stays_a_folder(tree, id, base, path) || tree.entries_from(id, 0).next().is_some() =>
        {
            return;
        }
        (Some(id), Some(new @ Inode { kind: Kind::Regular(_), .. }))
            if matches!(tree.inodes[id].kind, Kind::Regular(_)) =>
        {
            (tree.inodes[id].kind, tree.inodes[id].modified) = (new.kind.clone(), new.modified);
            return;
        }
        // The inode stays, since a watch may name it.
        (Some(_), _) => tree.detach(folder, name),
        (None, _) => {}
    }
    // Any other folder still asks the base.
    if let (Some(new), None) = (new, origin(&tree.inodes[folder])) {
        tree.add_named(folder, name, new);
    }
}

/// A path's folder and name, if the program knows that folder, and has not moved it there.
fn place<'a>(tree: &Tree, path: &'a [u8]) -> Option<(InodeId, &'a [u8])> {
    let above = folders_above(path).next()?;
    let folder = tree.known(above).filter(|id| tree.inodes[*id].is_directory())?;
    let name = path.rsplit(|byte| *byte == b'/').next()?;
    origin(&tree.inodes[folder]).is_none_or(|origin| origin == above).then_some((folder, name))
}

/// A base's failure is reported by its owner.
fn entry(base: &mut dyn Base, path: &[u8]) -> Option<BaseEntry> {
    base.entry(path).ok().flatten()
}

/// The path by which it still depends on the base.
fn origin(inode: &Inode) -> Option<&[u8]> {
    match &inode.kind {
        Kind::Directory { origin } => origin.as_deref(),
        Kind::Regular(Regular { data: Data::Unpinned(origin), .. }) => Some(origin),
        _ => None,
    }
}

fn is_only_at(tree: &Tree, id: InodeId, path: &[u8]) -> bool {
    tree.known(path) == Some(id) && (tree.inodes[id].is_directory() || tree.inodes[id].links == 1)
}

fn is_untouched(files: &mut Files, id: InodeId, path: &[u8], old: &BaseEntry) -> bool {
    match files.kind(id) {
        Kind::Directory { origin } => {
            old.kind == BaseKind::Directory && origin.as_deref().is_none_or(|it| it == path)
        }
        Kind::Regular(_) | Kind::Symlink(_) => {
            is_only_at(&files.fs.tree, id, path) && !files.is_own(id, path)
        }
        _ => false,
    }
}

/// Whether it is a system link by which the program may have come to what it has written.
fn is_link_to_data(files: &mut Files, written: &mut Written, path: &[u8]) -> bool {
    let link = files.fs.tree.known(path).filter(|id| matches!(files.kind(*id), Kind::Symlink(_)));
    if link.is_none_or(|id| files.is_own(id, path)) {
        return false;
    }
    let Ok((end, Entry::Present(id))) = View::default().resolve(files, path) else { return false };
    written.at_end_of_link(files, &end, id).is_some()
        || !is_code(files, &end) && is_near_written(files, written, &end)
}

fn is_in_use(tree: &Tree, id: InodeId) -> bool {
    let inode = &tree.inodes[id];
    match inode.kind {
        Kind::Directory { .. } => inode.holds > 0 || tree.entries_from(id, 0).next().is_some(),
        Kind::Regular(_) => origin(inode).is_none(),
        _ => false,
    }
}

fn stays_a_folder(tree: &Tree, id: InodeId, base: &mut dyn Base, path: &[u8]) -> bool {
    tree.inodes[id].is_directory()
        && (entry(base, path).is_some_and(|it| it.kind == BaseKind::Directory)
            || str::from_utf8(path).is_ok_and(is_standard_directory))
}

/// Unless the program has given it others.
fn follow_rights(inode: &mut Inode, old: &BaseEntry, new: &BaseEntry) {
    let is_same_kind = std::mem::discriminant(&old.kind) == std::mem::discriminant(&new.kind);
    if is_same_kind && (inode.permissions, inode.uid, inode.gid) == (old.permissions, old.uid, old.gid) {
        (inode.permissions, inode.uid, inode.gid) = (new.permissions, new.uid, new.gid);
    }
}
