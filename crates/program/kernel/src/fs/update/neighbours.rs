//! What is code, and what may belong with a written file, where no operator has said: as in an import onto other system
//! files. That changes what it is told to, so this can only hold back more.

use std::collections::VecDeque;

use super::caches::is_cached_by_time;
use super::files::{Bytes, Files};
use super::folders_above;
use super::view::View;
use super::written::Written;
use crate::Backing;
use crate::fs::tree::join;
use crate::fs::{BaseEntry, BaseKind, Blob, is_standard_directory};

/// Whether a folder may be one program's, unlike `/tmp`, `/opt` or `/etc/ssl`, which Linux's layout shares among all.
pub(super) fn may_be_one_programs(folder: &[u8]) -> bool {
    let is_shared =
        |it| matches!(it, "/" | "/dev" | "/etc" | "/opt" | "/usr" | "/var") || is_standard_directory(it);
    !(folder.starts_with(b"/etc/") || str::from_utf8(folder).is_ok_and(is_shared))
}

/// Whether the program has written in the folder of `path`, or anywhere in a folder of its own above that.
pub(super) fn is_near_written(files: &mut Files, written: &mut Written, path: &[u8]) -> bool {
    let (own, top) =
        (folders_above(path).next(), folders_above(path).filter(|it| may_be_one_programs(it)).last());
    match top.or(own).and_then(|folder| Some((folder, files.find(folder)?))) {
        Some((folder, id)) if top.is_some() => written.beneath(files, folder, id).is_some(),
        Some((folder, id)) => written.directly_in(files, folder, id).is_some(),
        None => false,
    }
}

/// Whether a path leads to an executable or a library.
pub(super) fn is_code(files: &mut Files, path: &[u8]) -> bool {
    let Ok((end, entry)) = View::default().resolve(files, path) else { return false };
    entry.bytes(files).is_ok_and(|bytes| is_cached_by_time(&end) || begins_as_executable(files, bytes))
}

fn begins_as_executable(files: &mut Files, bytes: Bytes) -> bool {
    files.read(bytes, 0, 4).is_ok_and(|head| head == b"\x7fELF" || head.starts_with(b"#!"))
}

/// Whether the base has any in a folder, or beneath it. This brings no name into the tree.
pub(super) fn has_code(files: &mut Files, folder: &[u8]) -> bool {
    find_in_base(files, folder, |files, path, entry| is_code_in_base(files, &path, entry))
}

/// Shows `is_wanted` all but the folders, the nearest first, until it says yes.
pub(super) fn find_in_base(
    files: &mut Files,
    folder: &[u8],
    mut is_wanted: impl FnMut(&mut Files, Vec<u8>, &BaseEntry) -> bool,
) -> bool {
    let mut remaining = VecDeque::from([folder.to_vec()]);
    while let Some(folder) = remaining.pop_front() {
        for (name, entry) in files.source.base().list(&folder).unwrap_or_default() {
            if matches!(entry.kind, BaseKind::Directory) {
                remaining.push_back(join(&folder, &name));
            } else if is_wanted(files, join(&folder, &name), &entry) {
                return true;
            }
        }
    }
    false
}

pub(super) fn is_code_in_base(files: &mut Files, path: &[u8], entry: &BaseEntry) -> bool {
    matches!(entry.kind, BaseKind::File { .. })
        && (is_named_as_code(path) || entry.permissions & 0o111 != 0 && may_run(files, path))
}

pub(super) fn is_named_as_code(path: &[u8]) -> bool {
    let name = path.rsplit(|byte| *byte == b'/').next().unwrap_or_default();
    is_cached_by_time(path) || name.split(|byte| *byte == b'.').skip(1).any(|part| part == b"so")
}

/// After an import there may be nothing to go by but its mode.
fn may_run(files: &mut Files, path: &[u8]) -> bool {
    let Ok(Blob { hash, size }) = files.source.base().pin(path) else { return true };
    begins_as_executable(files, Bytes { backing: Some(Backing::Blob(hash)), size })
}
