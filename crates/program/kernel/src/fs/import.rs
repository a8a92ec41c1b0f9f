//! Changing a service's files from outside, as `understudy cp` and `understudy update` do.
//!
//! Contents arrive as blobs, so a change of any size is a few records, and happens within one epoch.
//! The memory that it takes is reckoned beforehand, so that it never stops halfway.

use std::collections::{BTreeMap, BTreeSet};

use abi::Errno;
use linux_raw_sys::general::IN_CLOSE_WRITE;
use operations::{Change, Content, File, Listing, MAX_LISTED};

use super::inode::{Data, Timestamp};
use super::names::put_new;
use super::start::{HOSTS, add_own_name, own_name_alone};
use super::tree::{file_footprint, join};
use super::{BaseEntry, BaseKind, Follow, Inode, InodeId, Kind, Node, Target, Walk};
use super::{databases, detours, is_standard_directory, remove, report};
use crate::call::{Call, require};
use crate::file::Fd;

const LARGEST_LISTING: u64 = 256 << 20;
const LONGEST_KEPT_NAME: usize = 256;

/// Checks everything before it changes anything.
pub(crate) fn copy_in(
    cx: &mut Call,
    listing: Listing,
    name: Option<&str>,
    destination: &str,
) -> Result<(), String> {
    let changes = read(cx, listing)?;
    // One that takes the place of a file of the base is counted too, which the first round brings in.
    require_room(cx, changes.iter().map(footprint).sum())?;
    let is_folder = |file: &File| file.content == Content::Directory;
    let top_is_folder = changes.first().and_then(|top| top.file.as_ref()).is_some_and(is_folder);
    let (directory, name) =
        find_top(cx, destination, name, top_is_folder).map_err(|errno| format!("{destination}: {errno}"))?;
    for is_for_real in [false, true] {
        // Where each folder of the listing is, if it exists.
        let mut folders = BTreeMap::new();
        for Change { path, file, .. } in &changes {
            let Some(file) = file else { continue };
            let (above, last) = path.rsplit_once('/').unwrap_or(("", path));
            let (directory, name) = match folders.get(above) {
                _ if path.is_empty() => (Some(directory), &name[..]),
                Some(&directory) if is_name(last) => (directory, last.as_bytes()),
                _ => return Err("the list of files is damaged".to_owned()),
            };
            let failed = |errno| format!("{}: {errno}", [destination, path].join("/").trim_end_matches('/'));
            let id = match directory {
                Some(directory) => copy_one(cx, directory, name, file, is_for_real).map_err(failed)?,
                None => None,
            };
            if is_folder(file) {
                folders.insert(path.as_str(), id);
            }
        }
    }
    Ok(())
}

/// The directory and the name that the top of a copy is to have.
fn find_top(
    cx: &mut Call,
    destination: &str,
    name: Option<&str>,
    is_folder: bool,
) -> Result<(InodeId, Vec<u8>), Errno> {
    let target = Walk::new(cx, Fd::WORKING_DIRECTORY).target(destination.as_bytes(), Follow::Yes)?;
    let (directory, name) = match target.node {
        Some(node) if node.is_directory(cx.kernel) => (node, name.unwrap_or(".").into()),
        None if target.ends_in_slash && !is_folder => return Err(Errno::ENOENT),
        _ => (target.directory, target.name),
    };
    let Node::Inode(directory) = directory else { return Err(Errno::EROFS) };
    require(name == b"." || str::from_utf8(&name).is_ok_and(is_name), Errno::EINVAL)?;
    Ok((directory, name))
}

/// A folder that is there already stays as it is.
fn copy_one(
    cx: &mut Call,
    directory: InodeId,
    name: &[u8],
    file: &File,
    is_for_real: bool,
) -> Result<Option<InodeId>, Errno> {
    let present = if name == b"." { Some(directory) } else { child(cx, directory, name)? };
    let is_folder = file.content == Content::Directory;
    match present.map(|id| cx.kernel.fs.tree.inodes[id].is_directory()) {
        Some(true) if is_folder => Ok(present),
        Some(true) => Err(Errno::EISDIR),
        Some(false) if is_folder => Err(Errno::ENOTDIR),
        _ if is_for_real => put(cx, directory, name, file).map(Some),
        _ => Ok(None),
    }
}

/// Returns the paths of some of the files that were left as the program had them.
pub(crate) fn rebase(cx: &mut Call, listing: Listing) -> Result<Vec<String>, String> {
    let changes = read(cx, listing)?;
    let needed = footprint_of_rebase(cx, &changes).map_err(|errno| errno.to_string())?;
    require_room(cx, needed)?;
    fix_moved_files(cx, needed)?;
    // Before any file is put in, which would look like the program's own.
    let in_use = databases::in_use(cx, &changes);
    detours::check(cx, &changes, &in_use)?;
    let is_folder = |(change, _): &(&Change, bool)| {
        change.file.as_ref().is_some_and(|it| it.content == Content::Directory)
    };
    // A folder must be empty before it can go, or make way for a file.
    let (folders, others): (Vec<_>, Vec<_>) = changes.iter().zip(in_use).partition(is_folder);
    let mut kept = Vec::new();
    // Java's class-data archives name their jars' times, and one that is brought can't be remade.
    let brings_archive = changes.iter().any(|it| it.file.is_some() && it.path.ends_with(".jsa"));
    let whiteouts =
        BTreeMap::from_iter(cx.kernel.fs.whiteouts.iter().map(|(key, path)| (path.clone(), *key)));
    for (change, is_in_use) in folders.into_iter().chain(others.into_iter().rev()) {
        let was_deleted = whiteouts.get(&change.path).and_then(|key| cx.kernel.fs.whiteouts.remove(key));
        let keeps_time = brings_archive && change.path.ends_with(".jar");
        if rebase_one(cx, change, change.existed || was_deleted.is_some(), is_in_use, keeps_time).is_err()
            && kept.len() < MAX_LISTED
        {
            kept.push(shortened(&change.path).to_owned());
        }
    }
    Ok(kept)
}

pub(super) fn shortened(path: &str) -> &str {
    &path[..path.floor_char_boundary(LONGEST_KEPT_NAME)]
}

/// That of the new files, and of all that the old base has beside any changed one.
fn footprint_of_rebase(cx: &mut Call, changes: &[Change]) -> Result<u64, Errno> {
    let mut needed = changes.iter().filter(|it| !it.existed).map(footprint).sum();
    let above = BTreeSet::from_iter(changes.iter().map(|it| it.path.rsplit_once('/').unwrap_or_default().0));
    for path in above {
        if let Some(id) = find(cx, path) {
            needed += cx.kernel.fs.tree.footprint_to_come(cx.host.base(), id)?;
        }
    }
    Ok(needed)
}

fn footprint(Change { path, file, .. }: &Change) -> u64 {
    let name = path.rsplit('/').next().unwrap_or_default().as_bytes();
    file.as_ref().map_or(0, |file| match &file.content {
        Content::Symlink { target } => file_footprint(name, target.as_bytes()),
        _ => file_footprint(name, b""),
    })
}

fn require_room(cx: &Call, bytes: u64) -> Result<(), String> {
    match bytes.saturating_sub(cx.room_for_names()).div_ceil(1 << 20) {
        0 => Ok(()),
        lack => Err(format!("it lacks {lack} MiB for the names of these files: raise its --memory")),
    }
}

/// Fails if what the program did is in the way.
fn rebase_one(
    cx: &mut Call,
    change: &Change,
    existed: bool,
    is_in_use: bool,
    keeps_time: bool,
) -> Result<(), Errno> {
    let Change { path, file, .. } = change;
    let stay_deleted = |cx: &mut Call| {
        if file.is_none() {
            let key = cx.kernel.fresh_id();
            cx.kernel.fs.whiteouts.insert(key, path.clone());
        }
        Ok(())
    };
    let mut names = path.split('/').filter(|name| is_name(name)).map(str::as_bytes);
    let Some(name) = names.next_back() else { return Ok(()) };
    let mut directory = InodeId::ROOT;
    for name in names {
        directory = match child(cx, directory, name)? {
            Some(id) => id,
            None if existed => return stay_deleted(cx),
            None if is_in_use => {
                cx.kernel.fs.tree.complete(cx.host.base(), directory)?;
                return Err(Errno::EEXIST);
            }
            None => put_new(cx, directory, name, Kind::EMPTY_DIRECTORY, 0o755)?,
        };
    }
    // The old base may be asked once more, for the last time: the new one would bring its own names.
    cx.kernel.fs.tree.complete(cx.host.base(), directory)?;
    let Some(id) = child(cx, directory, name)? else {
        return match file {
            Some(_) if !existed && is_in_use => Err(Errno::EEXIST),
            Some(file) if !existed => put(cx, directory, name, file).map(drop),
            _ => stay_deleted(cx),
        };
    };
    let is_folder = cx.kernel.fs.tree.inodes[id].is_directory();
    let own_name = (path.as_bytes() == HOSTS).then(|| own_name_alone(cx, id)).flatten();
    match file {
        Some(file @ File { content: Content::Directory, .. })
            if is_folder && is_as_in_base(cx, id, path.as_bytes()) =>
        {
            let File { mode, uid, gid, .. } = with_own_rights(cx, id, path.as_bytes(), file);
            let inode = &mut cx.kernel.fs.tree.inodes[id];
            (inode.permissions, inode.uid, inode.gid) = (mode & 0o7777, uid, gid);
        }
        Some(File { content: Content::Directory, .. }) if is_folder => {}
        None if is_folder && is_standard_directory(path) => cx.kernel.fs.tree.complete(cx.host.base(), id)?,
        _ if is_in_use => {
            // It must stop naming the base, which is about to be another.
            match cx.kernel.fs.tree.inodes[id].kind {
                Kind::Directory { .. } => cx.kernel.fs.tree.complete(cx.host.base(), id)?,
                Kind::Regular(_) => cx.kernel.fs.tree.pin(cx.host.base(), id)?,
                _ => {}
            }
            return Err(Errno::EEXIST);
        }
        _ if own_name.is_none() && !(existed && is_as_in_base(cx, id, path.as_bytes())) => {
            return Err(Errno::EEXIST);
        }
        Some(file) => {
            let mut file = with_own_rights(cx, id, path.as_bytes(), file);
            if !keeps_time {
                file.modified = distinct_time(cx, id, path.as_bytes(), file.modified);
            }
            put(cx, directory, name, &file)?;
        }
        None => take_away(cx, directory, name, id)?,
    }
    own_name.map_or(Ok(()), |line| add_own_name(cx, &line))
}

/// A reproducible build gives every version of a file the same time. What the program has derived from the old one,
/// as Python does its `.pyc`, would then seem up to date. Such a version gets the time of the update.
fn distinct_time(cx: &mut Call, id: InodeId, path: &[u8], new: i64) -> i64 {
    let seconds = |nanos| Timestamp::from_nanos(nanos).seconds;
    let shown = cx.kernel.fs.tree.inodes[id].modified.seconds;
    let in_base = cx.host.base().entry(path).ok().flatten().map(|entry| seconds(entry.modified));
    // A `.pyc` may be that of any earlier version.
    let looks_old = path.ends_with(b".py") || seconds(new) == shown || Some(seconds(new)) == in_base;
    if !looks_old {
        return new;
    }
    (cx.wall_time().as_secs() as i64).max(shown.saturating_add(1)).saturating_mul(1_000_000_000)
}

/// A new version of a file, with the mode, owner and group that the program has given the old one, if it has.
/// Leaving the old version instead would let one `chown -R` stop all updates.
fn with_own_rights(cx: &mut Call, id: InodeId, path: &[u8], new: &File) -> File {
    let (mut file, entry) = (new.clone(), cx.host.base().entry(path));
    let own = &cx.kernel.fs.tree.inodes[id];
    if let Ok(Some(old)) = entry
        && let (Kind::Regular(_), Content::File { .. }) | (Kind::Directory { .. }, Content::Directory) =
            (&own.kind, &new.content)
    {
        let pick = |own: u32, old: u32, new: u32| if own == old { new } else { own };
        file.mode = pick(own.permissions, old.permissions, new.mode);
        (file.uid, file.gid) = (pick(own.uid, old.uid, new.uid), pick(own.gid, old.gid, new.gid));
    }
    file
}

/// Whether a file holds what the old base has at its path. One that was never written may still be
/// another: it may have been renamed, linked or copied in.
pub(super) fn is_as_in_base(cx: &mut Call, id: InodeId, path: &[u8]) -> bool {
    let base = cx.host.base();
    let Ok(Some(BaseEntry { kind, .. })) = base.entry(path) else { return false };
    match (&cx.kernel.fs.tree.inodes[id].kind, kind) {
        (Kind::Directory { .. }, BaseKind::Directory) => true,
        (Kind::Symlink(own), BaseKind::Symlink { target }) => *own == target,
        (Kind::Regular(regular), BaseKind::File { size }) => match &regular.data {
            Data::Unpinned(origin) => origin == path,
            Data::Blob(hash) => regular.size == size && base.pin(path).is_ok_and(|blob| blob.hash == *hash),
            Data::Zeros | Data::Object(_) => false,
        },
        _ => false,
    }
}

/// Files of the base that were renamed, or whose folders were, still name their old paths in it.
/// This changes nothing that a program sees, and leaves `spare` bytes of room.
fn fix_moved_files(cx: &mut Call, spare: u64) -> Result<(), String> {
    let failed = |errno: Errno| errno.to_string();
    let mut remaining = vec![(b"/".to_vec(), InodeId::ROOT)];
    while let Some((path, id)) = remaining.pop() {
        let tree = &mut cx.kernel.fs.tree;
        match &tree.inodes[id].kind {
            Kind::Directory { origin: Some(origin) } if *origin != path => {
                let needed = tree.footprint_to_come(cx.host.base(), id).map_err(failed)?;
                require_room(cx, needed + spare)?;
                cx.kernel.fs.tree.complete(cx.host.base(), id).map_err(failed)?
            }
            Kind::Regular(file) if matches!(&file.data, Data::Unpinned(origin) if *origin != path) => {
                tree.pin(cx.host.base(), id).map_err(failed)?
            }
            _ => {}
        }
        let entries = cx.kernel.fs.tree.entries_from(id, 0);
        remaining.extend(entries.map(|(_, entry)| (join(&path, &entry.name), entry.inode)));
    }
    Ok(())
}

/// Puts a file in the place of whatever has its name, which must have been looked up. Whoever has the old one open keeps it.
fn put(cx: &mut Call, directory: InodeId, name: &[u8], file: &File) -> Result<InodeId, Errno> {
    let (kind, base_kind) = match &file.content {
        Content::Directory => (Kind::EMPTY_DIRECTORY, BaseKind::Directory),
        Content::Symlink { target } => (Kind::Symlink(target.clone().into()), BaseKind::Directory),
        &Content::File { size, .. } => (Kind::empty_file(), BaseKind::File { size }),
    };
    let File { mode, uid, gid, modified, .. } = *file;
    let model =
        Inode::from_base(Vec::new(), BaseEntry { kind: base_kind, permissions: mode, uid, gid, modified });
    let id = put_new(cx, directory, name, kind, mode)?;
    let inode = &mut cx.kernel.fs.tree.inodes[id];
    (inode.permissions, inode.uid, inode.gid, inode.modified) = (mode & 0o7777, uid, gid, model.modified);
    if let Content::File { hash, .. } = file.content {
        inode.kind = model.kind;
        inode.regular_mut().data = Data::Blob(hash);
        report(cx, id, IN_CLOSE_WRITE);
    }
    Ok(id)
}

fn take_away(cx: &mut Call, directory: InodeId, name: &[u8], id: InodeId) -> Result<(), Errno> {
    let is_directory = cx.kernel.fs.tree.inodes[id].is_directory();
    let (directory, node) = (Node::Inode(directory), Some(Node::Inode(id)));
    remove(cx, &Target { directory, name: name.to_vec(), ends_in_slash: false, node }, is_directory)
}

/// It follows no link.
pub(super) fn find(cx: &mut Call, path: &str) -> Option<InodeId> {
    let mut names = path.split('/').filter(|name| !name.is_empty());
    names.try_fold(InodeId::ROOT, |id, name| is_name(name).then(|| child(cx, id, name.as_bytes()).ok()?)?)
}

fn child(cx: &mut Call, directory: InodeId, name: &[u8]) -> Result<Option<InodeId>, Errno> {
    require(cx.kernel.fs.tree.inodes[directory].is_directory(), Errno::ENOTDIR)?;
    cx.kernel.fs.tree.child(cx.host.base(), directory, name)
}

fn is_name(name: &str) -> bool {
    !matches!(name, "" | "." | "..") && name.len() <= super::NAME_MAX && !name.contains(['/', '\0'])
}

fn read(cx: &mut Call, Listing { hash, size }: Listing) -> Result<Vec<Change>, String> {
    let mut bytes = vec![0; size.min(LARGEST_LISTING) as usize];
    cx.host.read_blob(hash, 0, &mut bytes).map_err(|errno| errno.to_string())?;
    postcard::from_bytes(&bytes).map_err(|_| "the list of files is damaged".to_owned())
}
