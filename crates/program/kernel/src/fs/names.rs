//! Adding, removing and moving names, under Linux's rules.

use abi::Errno;
use linux_raw_sys::general::*;

use super::inotify::{deliver, report_entry, report_self};
use super::node::{free_if_unused, free_or_outlast};
use super::via::note_loss;
use super::{Access, Follow, Identity, Inode, InodeId, Kind, Node, Target, Walk};
use crate::call::{Call, require};
use crate::file::Fd;
use crate::task::CapabilitySet;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Renaming {
    Replace,
    NoReplace,
    Exchange,
}

/// Makes a new file at `target`. The umask is applied to `permissions`.
pub(crate) fn create(cx: &mut Call, target: &Target, kind: Kind, permissions: u32) -> Result<InodeId, Errno> {
    let directory = vacancy(cx, target, matches!(kind, Kind::Directory { .. }))?;
    require_room(cx)?;
    put_new(cx, directory, &target.name, kind, permissions)
}

/// Makes a new file, in the place of any known one of that name. The caller has seen to rights and room.
/// No name goes away, so the directory needn't be complete.
pub(super) fn put_new(
    cx: &mut Call,
    directory: InodeId,
    name: &[u8],
    kind: Kind,
    permissions: u32,
) -> Result<InodeId, Errno> {
    put(cx, directory, name, |cx| new_inode(cx, directory, kind, permissions))
}

/// As [`put_new`], with an inode that has no name yet.
pub(super) fn put(
    cx: &mut Call,
    directory: InodeId,
    name: &[u8],
    inode: impl FnOnce(&mut Call) -> InodeId,
) -> Result<InodeId, Errno> {
    if let Some(old) = cx.kernel.fs.tree.known_child(directory, name) {
        let is_directory = cx.kernel.fs.tree.inodes[old].is_directory();
        unname(cx, directory, name, old, is_directory)?;
    }
    let id = inode(cx);
    attach(cx, directory, name, id);
    report_entry(cx, directory, name, id, IN_CREATE, 0);
    Ok(id)
}

/// Has a name that leads to the file `old` lead to `new`.
pub(super) fn put_link(
    cx: &mut Call,
    directory: InodeId,
    name: &[u8],
    old: InodeId,
    new: InodeId,
) -> Result<(), Errno> {
    let Inode { modified, changed, .. } = cx.kernel.fs.tree.inodes[directory];
    unname(cx, directory, name, old, false)?;
    attach(cx, directory, name, new);
    let directory = &mut cx.kernel.fs.tree.inodes[directory];
    (directory.modified, directory.changed) = (modified, changed);
    Ok(())
}

/// Makes an inode with the owner that it would have in `directory`. The caller must name or hold it.
pub(super) fn create_nameless(
    cx: &mut Call,
    directory: InodeId,
    kind: Kind,
    permissions: u32,
) -> Result<InodeId, Errno> {
    require_room(cx).map(|()| new_inode(cx, directory, kind, permissions))
}

fn new_inode(cx: &mut Call, directory: InodeId, kind: Kind, permissions: u32) -> InodeId {
    let identity @ Identity { uid, gid, .. } = Identity::effective(cx);
    let runs_as_group = permissions & (S_ISGID | S_IXGRP) == S_ISGID | S_IXGRP;
    let permissions =
        if matches!(kind, Kind::Symlink(_)) { 0o777 } else { permissions & 0o7777 & !cx.context().umask };
    let mut inode =
        Inode { uid, gid, parent: directory, ..Inode::new(kind, permissions, cx.wall_time().into()) };
    let parent = &cx.kernel.fs.tree.inodes[directory];
    if parent.permissions & S_ISGID != 0 {
        inode.gid = parent.gid;
        if inode.is_directory() {
            inode.permissions |= S_ISGID;
        } else if runs_as_group && !identity.is_member(cx, inode.gid) && !identity.has(CapabilitySet::FSETID)
        {
            inode.permissions &= !S_ISGID;
        }
    }
    cx.kernel.fs.tree.add(inode)
}

pub(crate) fn link(cx: &mut Call, existing: Node, target: &Target) -> Result<(), Errno> {
    let directory = vacancy(cx, target, false)?;
    let Node::Inode(id) = existing else { return Err(Errno::EXDEV) };
    let device = |node: Node| node.shown_stat(cx.kernel).device;
    require(device(existing) == device(target.directory), Errno::EXDEV)?;
    require_room(cx)?;
    let inode = &mut cx.kernel.fs.tree.inodes[id];
    require(!inode.is_directory(), Errno::EPERM)?;
    let awaited = matches!(&mut inode.kind, Kind::Regular(file) if file.awaits_name);
    require(inode.links > 0 || awaited, Errno::ENOENT)?;
    if awaited {
        inode.regular_mut().awaits_name = false;
    }
    let origin = inode.parent;
    attach(cx, directory, &target.name, id);
    if awaited && cx.kernel.fs.outlasting.remove(&(origin, id)).is_some() {
        free_if_unused(cx, origin);
    }
    report_self(cx, id, IN_ATTRIB);
    report_entry(cx, directory, &target.name, id, IN_CREATE, 0);
    Ok(())
}

pub(crate) fn remove(cx: &mut Call, target: &Target, as_directory: bool) -> Result<(), Errno> {
    match (&target.name[..], as_directory) {
        (b"" | b"." | b"..", false) => return Err(Errno::EISDIR),
        (b"", true) => return Err(Errno::EBUSY),
        (b".", true) => return Err(Errno::EINVAL),
        (b"..", true) => return Err(Errno::ENOTEMPTY),
        _ => {}
    }
    let (directory, id) = removable(cx, target)?;
    cx.kernel.note_removal(cx.host, &target.name);
    unname(cx, directory, &target.name, id, as_directory)
}

fn unname(
    cx: &mut Call,
    directory: InodeId,
    name: &[u8],
    id: InodeId,
    as_directory: bool,
) -> Result<(), Errno> {
    require_replaceable(cx, id, as_directory)?;
    note_loss(cx.kernel, id, directory, name);
    detach(cx, directory, name, id);
    if !as_directory {
        report_self(cx, id, IN_ATTRIB);
    }
    // The file's own watchers hear of its end first.
    free_or_outlast(cx, id, directory);
    deliver(cx, directory, IN_DELETE | if as_directory { IN_ISDIR } else { 0 }, 0, name);
    Ok(())
}

pub(crate) fn rename(cx: &mut Call, from: &Target, to: &Target, how: Renaming) -> Result<(), Errno> {
    let device = |target: &Target| target.directory.shown_stat(cx.kernel).device;
    require(device(from) == device(to), Errno::EXDEV)?;
    require(from.is_ordinary(), Errno::EBUSY)?;
    require(from.node.is_some() && (to.node.is_some() || how != Renaming::Exchange), Errno::ENOENT)?;
    require(to.node.is_none() || how != Renaming::NoReplace, Errno::EEXIST)?;
    require(to.is_ordinary(), Errno::EBUSY)?;
    if from.node == to.node {
        let is_directory = from.node.is_some_and(|node| node.is_directory(cx.kernel));
        return require(is_directory || !from.ends_in_slash && !to.ends_in_slash, Errno::ENOTDIR);
    }
    let (from_directory, moved) = removable(cx, from)?;
    let moves_directory = cx.kernel.fs.tree.inodes[moved].is_directory();
    let is_upwards = cx.kernel.fs.tree.ancestry(from_directory).any(|id| to.node == Some(Node::Inode(id)));
    require(moves_directory || !to.ends_in_slash || how == Renaming::Exchange || is_upwards, Errno::ENOTDIR)?;
    let (to_directory, displaced) = match to.node {
        Some(_) => removable(cx, to).map(|(directory, id)| (directory, Some(id)))?,
        None => (vacancy(cx, to, moves_directory)?, None),
    };
    let is_within = |inner, outer| cx.kernel.fs.tree.ancestry(inner).any(|above| above == outer);
    require(!is_within(to_directory, moved), Errno::EINVAL)?;
    if let Some(displaced) = displaced {
        let errno = if how == Renaming::Exchange { Errno::EINVAL } else { Errno::ENOTEMPTY };
        require(!is_upwards, errno)?;
        if how != Renaming::Exchange {
            require_replaceable(cx, displaced, moves_directory)?;
            note_loss(cx.kernel, displaced, to_directory, &to.name);
        }
        detach(cx, to_directory, &to.name, displaced);
    }

    let (source, destination) = ((from_directory, &from.name[..]), (to_directory, &to.name[..]));
    detach(cx, from_directory, &from.name, moved);
    arrive(cx, moved, source, destination, displaced.filter(|_| how != Renaming::Exchange));
    match displaced {
        Some(displaced) if how == Renaming::Exchange => arrive(cx, displaced, destination, source, None),
        Some(displaced) => free_or_outlast(cx, displaced, to_directory),
        None => {}
    }
    Ok(())
}

/// Makes the file that a unix socket is bound to, and returns its inode number.
pub(crate) fn make_socket(cx: &mut Call, path: &[u8], permissions: u32) -> Result<u64, Errno> {
    let target = Walk::new(cx, Fd::WORKING_DIRECTORY).target(path, Follow::No)?;
    create(cx, &target, Kind::Socket, permissions).map(|id| id.0)
}

/// Finds the file of a unix socket that the caller may connect to.
pub(crate) fn find_socket(cx: &mut Call, path: &[u8]) -> Result<u64, Errno> {
    let node = Walk::new(cx, Fd::WORKING_DIRECTORY).find(path, 0)?;
    Identity::effective(cx).check(cx, &node.stat(cx.kernel), Access::WRITE)?;
    match node {
        Node::Inode(id) if node.file_type(cx.kernel) == S_IFSOCK => Ok(id.0),
        _ => Err(Errno::ECONNREFUSED),
    }
}

/// Inodes and names are kept in memory, so the memory limit decides how many more there can be.
pub(crate) fn free_inodes(cx: &Call) -> u64 {
    cx.room_for_names() / super::tree::FILE_FOOTPRINT
}

fn require_room(cx: &Call) -> Result<(), Errno> {
    require(free_inodes(cx) > 0, Errno::ENOSPC)
}

/// A directory whose names the caller may change.
pub(super) fn writable_directory(cx: &Call, directory: Node, otherwise: Errno) -> Result<InodeId, Errno> {
    let Node::Inode(id) = directory else { return Err(otherwise) };
    require(cx.kernel.fs.tree.inodes[id].links > 0, Errno::ENOENT)?;
    Identity::effective(cx).check(cx, &directory.stat(cx.kernel), Access::WRITE | Access::EXECUTE)?;
    Ok(id)
}

/// The directory of a name that is free, and that the caller may take.
fn vacancy(cx: &Call, target: &Target, for_directory: bool) -> Result<InodeId, Errno> {
    require(target.node.is_none(), Errno::EEXIST)?;
    require(target.is_ordinary() && (for_directory || !target.ends_in_slash), Errno::ENOENT)?;
    writable_directory(cx, target.directory, Errno::ENOENT)
}

/// The directory and inode of a name that the caller may remove.
fn removable(cx: &mut Call, target: &Target) -> Result<(InodeId, InodeId), Errno> {
    let node = target.node.ok_or(Errno::ENOENT)?;
    require(!target.ends_in_slash || node.is_directory(cx.kernel), Errno::ENOTDIR)?;
    let directory = writable_directory(cx, target.directory, Errno::EPERM)?;
    let Node::Inode(id) = node else { return Err(Errno::EBUSY) };
    let (identity, parent) = (Identity::effective(cx), target.directory.stat(cx.kernel));
    let is_owner = identity.acts_as_owner(&parent) || identity.acts_as_owner(&node.stat(cx.kernel));
    require(parent.mode & S_ISVTX == 0 || is_owner, Errno::EPERM)?;
    cx.kernel.fs.tree.complete(cx.host.base(), directory)?;
    Ok((directory, id))
}

/// Only a directory can take the place of a directory, and only of an empty one.
fn require_replaceable(cx: &mut Call, id: InodeId, by_directory: bool) -> Result<(), Errno> {
    let tree = &mut cx.kernel.fs.tree;
    match (tree.inodes[id].is_directory(), by_directory) {
        (true, false) => Err(Errno::EISDIR),
        (false, true) => Err(Errno::ENOTDIR),
        (false, false) => Ok(()),
        (true, true) => {
            tree.complete(cx.host.base(), id)?;
            require(tree.entries_from(id, 0).next().is_none(), Errno::ENOTEMPTY)
        }
    }
}

fn attach(cx: &mut Call, directory: InodeId, name: &[u8], id: InodeId) {
    cx.kernel.fs.tree.attach(directory, name, id);
    stamp(cx, directory, id);
}

fn detach(cx: &mut Call, directory: InodeId, name: &[u8], id: InodeId) {
    let tree = &mut cx.kernel.fs.tree;
    tree.detach(directory, name);
    if !tree.is_at_home(id) && !tree.inodes[id].is_directory() {
        tree.keep_device(id);
    }
    stamp(cx, directory, id);
}

/// Gives a detached inode its new name, and tells the watchers that it moved.
fn arrive(
    cx: &mut Call,
    id: InodeId,
    from: (InodeId, &[u8]),
    to: (InodeId, &[u8]),
    replaced: Option<InodeId>,
) {
    attach(cx, to.0, to.1, id);
    cx.kernel.fs.note_move(id, from, to);
    let cookie = cx.kernel.fresh_id() as u32;
    report_entry(cx, from.0, from.1, id, IN_MOVED_FROM, cookie);
    report_entry(cx, to.0, to.1, id, IN_MOVED_TO, cookie);
    replaced.inspect(|&replaced| report_self(cx, replaced, IN_ATTRIB));
    report_self(cx, id, IN_MOVE_SELF);
}

fn stamp(cx: &mut Call, directory: InodeId, id: InodeId) {
    let now = cx.wall_time().into();
    cx.kernel.fs.tree.inodes[directory].mark_modified(now);
    cx.kernel.fs.tree.inodes[id].changed = now;
}
