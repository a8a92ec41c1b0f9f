//! Changing a service's files from outside, as `understudy cp` does, and [an update](super::update) too.
//!
//! Contents arrive as blobs, so a change of any size is a few records, and happens within one epoch.
//! The memory that it takes is reckoned beforehand, so that it never stops halfway.

use std::collections::BTreeMap;

use abi::Errno;
use linux_raw_sys::general::IN_CLOSE_WRITE;
use model::path_text;
use operations::{Change, Content, File, Listing};
use serde::de::DeserializeOwned;

use super::inode::Data;
use super::names::put_new;
use super::staging::is_meant_in_place;
use super::tree::{file_footprint, join};
use super::update::{Replaced, check_copy, forget_compiled, join_hard_links, time_of_copy};
use super::{BaseEntry, BaseKind, Follow, Inode, InodeId, Kind, Node, Walk, report};
use crate::call::{Call, require};
use crate::file::Fd;

const LARGEST_LISTING: u64 = 256 << 20;

/// Checks everything before it changes anything.
pub(crate) fn copy_in(
    cx: &mut Call,
    listing: Listing,
    name: Option<&str>,
    destination: &str,
) -> Result<(), String> {
    let (changes, rest): (Vec<Change>, _) = read(cx, listing)?;
    // Earlier releases send less.
    let (hard_links, rest): (Vec<Vec<String>>, _) = postcard::take_from_bytes(&rest).unwrap_or_default();
    let rules: model::FileRules = postcard::from_bytes(rest).unwrap_or_default();
    // One that takes the place of a file of the base is counted too, which the first round brings in.
    require_room(cx, changes.iter().map(footprint).sum())?;
    let is_folder = |file: &File| file.content == Content::Directory;
    let top_is_folder = changes.first().and_then(|top| top.file.as_ref()).is_some_and(is_folder);
    let is_in_place = top_is_folder && name.is_some() && is_meant_in_place(cx, destination, &changes)?;
    let (directory, name) = find_top(cx, destination, name.filter(|_| !is_in_place), top_is_folder)
        .map_err(|errno| format!("{destination}: {errno}"))?;
    for is_for_real in [false, true] {
        // Where each folder of the listing is, if it exists.
        let (mut folders, mut replaced) = (BTreeMap::new(), Vec::new());
        for Change { path, file, existed } in &changes {
            let Some(file) = file else { continue };
            let (above, last) = path.rsplit_once('/').unwrap_or(("", path));
            let own_name = path_text::to_bytes(last);
            let (directory, name) = match folders.get(above) {
                _ if path.is_empty() => (Some(directory), &name[..]),
                Some(&directory) if is_name(last) => (directory, &own_name[..]),
                _ => return Err("the list of files is damaged".to_owned()),
            };
            let failed = |errno| format!("{}: {errno}", [destination, path].join("/").trim_end_matches('/'));
            let id = match directory {
                Some(directory) => copy_one(cx, directory, name, file, is_for_real).map_err(failed)?,
                None => None,
            };
            if is_folder(file) {
                folders.insert(path.as_str(), id);
            } else if let (Some(directory), Some(id), false) = (directory, id, is_for_real || *existed) {
                replaced.push(Replaced { path: path_in(cx, directory, name), id, by: &file.content });
            }
        }
        check_copy(cx, &replaced, &rules)?;
    }
    let top = if name == b"." {
        cx.kernel.fs.tree.path(directory, InodeId::ROOT)
    } else {
        path_in(cx, directory, &name)
    };
    for paths in hard_links {
        join_hard_links(cx, paths.iter().map(|path| join(&top, &path_text::to_bytes(path))).collect());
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
        Some(node) if node.is_directory(cx.kernel) => (node, path_text::to_bytes(name.unwrap_or("."))),
        None if target.ends_in_slash && !is_folder => return Err(Errno::ENOENT),
        _ => (target.directory, target.name),
    };
    let Node::Inode(directory) = directory else { return Err(Errno::EROFS) };
    require(name == b"." || is_name(&path_text::from_bytes(&name)), Errno::EINVAL)?;
    Ok((directory, name))
}

/// Gives what has the name afterwards. A folder that is there already stays as it is.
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
        _ if is_for_real => {
            let modified = time_of_copy(cx, present, &path_in(cx, directory, name), file);
            put(cx, directory, name, &File { modified, ..file.clone() }).map(Some)
        }
        _ => Ok(present),
    }
}

fn path_in(cx: &Call, directory: InodeId, name: &[u8]) -> Vec<u8> {
    join(&cx.kernel.fs.tree.path(directory, InodeId::ROOT), name)
}

pub(super) fn footprint(Change { path, file, .. }: &Change) -> u64 {
    let name = path.rsplit('/').next().unwrap_or_default().as_bytes();
    file.as_ref().map_or(0, |file| match &file.content {
        Content::Symlink { target } => file_footprint(name, target.as_bytes()),
        _ => file_footprint(name, b""),
    })
}

pub(super) fn require_room(cx: &Call, bytes: u64) -> Result<(), String> {
    match bytes.saturating_sub(cx.room_for_names()).div_ceil(1 << 20) {
        0 => Ok(()),
        lack => Err(format!("it lacks {lack} MiB for the names of these files: raise its --memory")),
    }
}

/// Puts a file in the place of whatever has its name, which must have been looked up. Whoever has the old one open keeps it.
pub(super) fn put(cx: &mut Call, directory: InodeId, name: &[u8], file: &File) -> Result<InodeId, Errno> {
    let (kind, base_kind) = match &file.content {
        Content::Directory => (Kind::EMPTY_DIRECTORY, BaseKind::Directory),
        Content::Symlink { target } => (Kind::Symlink(path_text::to_bytes(target)), BaseKind::Directory),
        Content::Fifo => (Kind::Fifo(cx.kernel.fresh_id()), BaseKind::Directory),
        &Content::File { size, .. } => (Kind::empty_file(), BaseKind::File { size }),
    };
    let File { mode, uid, gid, modified, .. } = *file;
    let model =
        Inode::from_base(Vec::new(), BaseEntry { kind: base_kind, permissions: mode, uid, gid, modified });
    let id = put_new(cx, directory, name, kind, mode)?;
    forget_compiled(cx, directory, name);
    let inode = &mut cx.kernel.fs.tree.inodes[id];
    (inode.permissions, inode.uid, inode.gid, inode.modified) = (mode & 0o7777, uid, gid, model.modified);
    if let Content::File { hash, .. } = file.content {
        inode.kind = model.kind;
        inode.regular_mut().data = Data::Blob(hash);
        report(cx, id, &super::Via::Home, IN_CLOSE_WRITE);
    }
    Ok(id)
}

pub(super) fn child(cx: &mut Call, directory: InodeId, name: &[u8]) -> Result<Option<InodeId>, Errno> {
    require(cx.kernel.fs.tree.inodes[directory].is_directory(), Errno::ENOTDIR)?;
    cx.kernel.fs.tree.child(cx.host.base(), directory, name)
}

pub(super) fn is_name(name: &str) -> bool {
    !matches!(name, "" | "." | "..")
        && path_text::to_bytes(name).len() <= super::NAME_MAX
        && !name.contains(['/', '\0'])
}

/// Also gives the bytes that follow it.
pub(super) fn read<T: DeserializeOwned>(
    cx: &mut Call,
    Listing { hash, size }: Listing,
) -> Result<(T, Vec<u8>), String> {
    let mut bytes = vec![0; size.min(LARGEST_LISTING) as usize];
    cx.host.read_blob(hash, 0, &mut bytes).map_err(|errno| errno.to_string())?;
    let (list, rest) = postcard::take_from_bytes(&bytes).map_err(|_| "the list of files is damaged")?;
    Ok((list, rest.to_vec()))
}
