//! Making an update, in one instant of the program's. It changes all that it should, or nothing.

use std::collections::{BTreeMap, BTreeSet};

use abi::Errno;
use model::path_text;
use operations::{Change, Content, File, FileUpdate, Listing, MAX_LISTED, Outcome, Retimed};

use super::caches::{distinct_time, time_of_addition};
use super::files::Files;
use super::kept::keep_behind_links;
use super::rule::Rule;
use super::{abridged, folders_above, shown};
use crate::call::{Call, require};
use crate::fs::import::{child, footprint, is_name, put, read, require_room};
use crate::fs::inode::Data;
use crate::fs::names::put_new;
use crate::fs::start::{HOSTS, add_own_name, own_name, standard_link};
use crate::fs::tree::{file_footprint, join};
use crate::fs::{InodeId, Kind, Node, Target, Timestamp, is_standard_directory, remove};

pub(crate) fn rebase(cx: &mut Call, listing: Listing) -> Result<Outcome, String> {
    let (mut update, _): (FileUpdate, _) = read(cx, listing)?;
    Files::of(cx, |files| keep_behind_links(files, &mut update.rules));
    let failed = |errno: Errno| errno.to_string();
    let needed = footprint_of_rebase(cx, &update.changes).map_err(failed)?;
    require_room(cx, needed)?;
    // Before any file is put in, which would look like the program's own.
    let rule = Files::of(cx, |files| Rule::new(files, &update));
    let mut objections = Files::of(cx, |files| rule.objections(files));
    objections.extend(cx.kernel.files_being_written(&update));
    if !objections.is_empty() {
        return Ok(Outcome::Objections(abridged(objections)));
    }
    // A server may tell by their times which of its files is the latest.
    let (retimed, frozen): (Vec<_>, Vec<_>) = update.retimed.iter().partition(|Retimed { path, .. }| {
        // The archive that Java has, which it may have made itself, records a jar's old one.
        match operations::is_jar(path.as_bytes()) {
            true => update.dated.contains(path) && !update.rules.keeps(path),
            false => rule.allows(path),
        }
    });
    let unknown = frozen.iter().filter(|it| known(cx, &it.path).is_none());
    let needed = needed + unknown.map(|it| file_footprint(it.path.as_bytes(), b"")).sum::<u64>();
    require_room(cx, needed)?;
    fix_moved_files(cx, needed)?;

    let (kept, mut made): (Vec<_>, Vec<_>) =
        update.changes.iter().partition(|it| update.rules.keeps(&it.path));
    Files::of(cx, |files| made.retain(|change| !is_moot(files, change)));
    for path in kept.iter().map(|it| &it.path).chain(frozen.iter().map(|it| &it.path)) {
        freeze(cx, &path_text::to_bytes(path)).map_err(failed)?;
    }
    retimed.iter().for_each(|it| retime(cx, it, update.dated.contains(&it.path)));
    // A folder must be there before its files, and empty before it can go.
    let (folders, others): (Vec<_>, Vec<_>) =
        made.into_iter().partition(|it| it.file.as_ref().is_some_and(|it| it.content == Content::Directory));
    let whiteouts =
        BTreeMap::from_iter(cx.kernel.fs.whiteouts.iter().map(|(key, path)| (path.clone(), *key)));
    let mut left = kept;
    for change in folders.into_iter().chain(others.into_iter().rev()) {
        whiteouts.get(&change.path).and_then(|key| cx.kernel.fs.whiteouts.remove(key));
        // A system file takes its tree's time when it is opened.
        let is_dated = update.dated.contains(&change.path) || update.left_in_store(change).is_some();
        if make(cx, change, is_dated).is_err() {
            left.push(change);
        } else if let Some((hash, _)) = update.left_in_store(change) {
            leave_unpinned(cx, &change.path, hash);
        }
    }
    for names in &update.hard_links {
        let paths =
            Files::of(cx, |files| names.iter().filter_map(|name| put_in(files, &update, name)).collect());
        super::join_hard_links(cx, paths);
    }
    Ok(Outcome::Kept(left.iter().take(MAX_LISTED).map(|it| shown(&path_text::to_bytes(&it.path))).collect()))
}

/// That of the new files, and of all that the old base has beside any changed one.
fn footprint_of_rebase(cx: &mut Call, changes: &[Change]) -> Result<u64, Errno> {
    let mut needed = changes.iter().filter(|it| !it.existed).map(footprint).sum();
    let above = BTreeSet::from_iter(changes.iter().map(|it| it.path.rsplit_once('/').unwrap_or_default().0));
    for path in above {
        if let Some(id) = Files::of(cx, |files| files.find(path.as_bytes())) {
            needed += cx.kernel.fs.tree.footprint_to_come(cx.host.base(), id)?;
        }
    }
    Ok(needed)
}

/// Whether it gives only another mode or owner to what the program has deleted.
fn is_moot(files: &mut Files, Change { path, file, .. }: &Change) -> bool {
    let (path, Some(File { content, .. })) = (&path_text::to_bytes(path), file) else { return false };
    let is_there = matches!(
        (files.find(path).map(|id| files.kind(id)), content),
        (Some(Kind::Directory { .. }), Content::Directory)
            | (Some(Kind::Regular(_)), Content::File { .. })
            | (Some(Kind::Symlink(_)), Content::Symlink { .. })
    );
    !is_there && files.base_has(path, content)
}

fn known(cx: &Call, path: &str) -> Option<InodeId> {
    cx.kernel.fs.tree.known(&path_text::to_bytes(path))
}

/// A path at which the update has just put a file.
fn put_in(files: &mut Files, update: &FileUpdate, name: &str) -> Option<Vec<u8>> {
    let change = &update.changes[update.changes.binary_search_by(|it| it.path.as_str().cmp(name)).ok()?];
    let path = path_text::to_bytes(name);
    let id = files.find(&path).filter(|_| !update.rules.keeps(name))?;
    files.holds(id, &change.file.as_ref()?.content).then_some(path)
}

/// The new base has the file at this path. Most of what a patch brings is never opened.
fn leave_unpinned(cx: &mut Call, path: &str, hash: state::ContentHash) {
    if let Some(id) = known(cx, path)
        && let Kind::Regular(file) = &mut cx.kernel.fs.tree.inodes[id].kind
        && matches!(file.data, Data::Blob(held) if held == hash)
    {
        file.data = Data::Unpinned(path_text::to_bytes(path));
    }
}

/// Has a path stay as it is, also if nothing is there, though the base is about to be another.
fn freeze(cx: &mut Call, path: &[u8]) -> Result<(), Errno> {
    let mut paths = [path].into_iter().chain(folders_above(path));
    let Some(nearest) = Files::of(cx, |files| paths.find_map(|path| files.find(path))) else { return Ok(()) };
    cx.kernel.fs.outdated.remove(&nearest);
    match cx.kernel.fs.tree.inodes[nearest].kind {
        Kind::Directory { .. } => cx.kernel.fs.tree.complete(cx.host.base(), nearest),
        Kind::Regular(_) => pin_unless_lost(cx, nearest),
        _ => Ok(()),
    }
}

/// An import may have come without a file's contents. That must not stop every later update.
fn pin_unless_lost(cx: &mut Call, id: InodeId) -> Result<(), Errno> {
    cx.kernel.fs.tree.pin(cx.host.base(), id).or_else(|errno| require(errno == Errno::ENOENT, errno))
}

/// One that is not in the tree yet will have its time from the new base. A time that the program or an earlier
/// update has given it stays.
fn retime(cx: &mut Call, Retimed { path, from, to }: &Retimed, is_dated: bool) {
    let Some(id) = known(cx, path) else { return };
    let inode = &cx.kernel.fs.tree.inodes[id];
    if matches!(inode.kind, Kind::Regular(_))
        && (is_dated || inode.modified == Timestamp::from_nanos(*from))
        && !Files::of(cx, |files| files.is_own(id, &path_text::to_bytes(path)))
    {
        cx.kernel.fs.tree.inodes[id].modified = Timestamp::from_nanos(*to);
    }
}

/// Whatever is in the way goes: the rule has seen that it is not the program's, or that the operator has named it.
fn make(cx: &mut Call, Change { path, file, .. }: &Change, is_dated: bool) -> Result<(), Errno> {
    let stay_deleted = |cx: &mut Call| {
        let key = cx.kernel.fresh_id();
        cx.kernel.fs.whiteouts.insert(key, path.clone());
        Ok(())
    };
    let mut names = path.split('/').filter(|name| is_name(name)).map(path_text::to_bytes);
    let Some(name) = &names.next_back() else { return Ok(()) };
    let (mut directory, mut above) = (InodeId::ROOT, b"/".to_vec());
    for name in names {
        above = join(&above, &name);
        directory = match child(cx, directory, &name)? {
            Some(id) if cx.kernel.fs.tree.inodes[id].is_directory() => id,
            _ if file.is_none() => return stay_deleted(cx),
            Some(id) if Files::of(cx, |files| files.is_own(id, &above)) => return Err(Errno::ENOTDIR),
            _ => put_new(cx, directory, &name, Kind::EMPTY_DIRECTORY, 0o755)?,
        };
    }
    // The old base may be asked once more, for the last time: the new one would bring its own names.
    cx.kernel.fs.tree.complete(cx.host.base(), directory)?;
    let present = child(cx, directory, name)?;
    let line_in_hosts = present
        .filter(|_| path.as_bytes() == HOSTS)
        .map(|id| Files::of(cx, |files| files.own_name_alone(id)).unwrap_or_else(|| own_name(cx)));
    match (present, file) {
        (None, None) => stay_deleted(cx)?,
        (None, Some(file)) if is_dated => put(cx, directory, name, file).map(drop)?,
        (None, Some(file)) => {
            let modified = time_of_addition(cx, path.as_bytes(), file.modified);
            put(cx, directory, name, &File { modified, ..file.clone() })?;
        }
        (Some(id), Some(file)) => {
            replace(cx, (directory, name, id), &path_text::to_bytes(path), file, is_dated)?
        }
        (Some(id), None) => {
            cx.kernel.fs.tree.complete(cx.host.base(), id)?;
            if !is_standard_directory(path) && cx.kernel.fs.tree.entries_from(id, 0).next().is_none() {
                take_away(cx, directory, name, id)?;
                if let Some(target) = standard_link(path.as_bytes()) {
                    put_new(cx, directory, name, Kind::Symlink(target.into()), 0o777)?;
                }
            }
        }
    }
    match line_in_hosts {
        Some(line) if child(cx, directory, name)? != present => add_own_name(cx, &line),
        _ => Ok(()),
    }
}

fn replace(
    cx: &mut Call,
    (directory, name, id): (InodeId, &[u8], InodeId),
    path: &[u8],
    new: &File,
    is_dated: bool,
) -> Result<(), Errno> {
    let (mut file, has_same_content) =
        Files::of(cx, |files| (files.with_own_rights(path, new), files.base_has(path, &new.content)));
    let stays_a_folder = cx.kernel.fs.tree.inodes[id].is_directory() && new.content == Content::Directory;
    let is_own = Files::of(cx, |files| files.is_own(id, path));
    if has_same_content && (is_own || cx.kernel.fs.tree.inodes[id].is_directory()) {
        // A seed that has another mode or owner is no reason to give up what was written to it.
        let inode = &mut cx.kernel.fs.tree.inodes[id];
        (inode.permissions, inode.uid, inode.gid) = (file.mode & 0o7777, file.uid, file.gid);
    } else if !stays_a_folder {
        if !is_dated && (!has_same_content || path.ends_with(b".py")) {
            file.modified = distinct_time(cx, id, path, file.modified);
        }
        empty(cx, id)?;
        put(cx, directory, name, &file)?;
    }
    Ok(())
}

/// For a folder that makes way. What the base had in it has gone already.
fn empty(cx: &mut Call, top: InodeId) -> Result<(), Errno> {
    let (mut remaining, mut found) = (vec![top], Vec::new());
    while let Some(folder) = remaining.pop() {
        if cx.kernel.fs.tree.inodes[folder].is_directory() {
            cx.kernel.fs.tree.inodes[folder].kind = Kind::EMPTY_DIRECTORY;
        }
        for (_, entry) in cx.kernel.fs.tree.entries_from(folder, 0) {
            found.push((folder, entry.name.clone(), entry.inode));
            remaining.push(entry.inode);
        }
    }
    found.into_iter().rev().try_for_each(|(folder, name, id)| take_away(cx, folder, &name, id))
}

pub(super) fn take_away(cx: &mut Call, directory: InodeId, name: &[u8], id: InodeId) -> Result<(), Errno> {
    let is_directory = cx.kernel.fs.tree.inodes[id].is_directory();
    let (directory, node) = (Node::Inode(directory), Some(Node::Inode(id)));
    remove(
        cx,
        &Target { directory, name: name.to_vec(), ends_in_slash: false, node, through: None },
        is_directory,
    )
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
                pin_unless_lost(cx, id).map_err(failed)?
            }
            _ => {}
        }
        let entries = cx.kernel.fs.tree.entries_from(id, 0);
        remaining.extend(entries.map(|(_, entry)| (join(&path, &entry.name), entry.inode)));
    }
    Ok(())
}
