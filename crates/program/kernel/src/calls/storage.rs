//! A file's length, its space, its durability and its whole-file lock.

use abi::{Errno, GuestAddr};
use linux_raw_sys::general::*;

use super::calls;
use crate::call::{Call, Outcome, fail, require};
use crate::file::{Body, Fd};
use crate::fs::{self, Access, Identity, Node, Via};

calls![
    truncate, ftruncate, fallocate: "no collapsing or inserting",
    fsync, fdatasync = fsync, sync, syncfs, sync_file_range, fadvise64, readahead, flock,
];

fn truncate(cx: &mut Call, path: GuestAddr, size: i64) -> Outcome {
    require(size >= 0, Errno::EINVAL)?;
    let (node, via) = cx.reach(Fd::WORKING_DIRECTORY, path, 0)?;
    let id = match (node, node.file_type(cx.kernel)) {
        (Node::Inode(id), S_IFREG) => id,
        (_, S_IFDIR) => return fail(Errno::EISDIR),
        _ => return fail(Errno::EINVAL),
    };
    Identity::effective(cx).check(cx, &node.stat(cx.kernel), Access::WRITE)?;
    require(!fs::is_running(cx.kernel, id), Errno::ETXTBSY)?;
    fs::await_writers(cx, id)?;
    fs::resize(cx, id, size as u64)?;
    fs::note_resize(cx, id, &via);
    Ok(0)
}

fn ftruncate(cx: &mut Call, fd: Fd, size: i64) -> Outcome {
    require(size >= 0, Errno::EINVAL)?;
    let file = cx.file(fd)?;
    let (Body::Regular(regular), true) = (file.body, file.flags.writable()) else {
        return fail(Errno::EINVAL);
    };
    fs::await_writers(cx, regular.0)?;
    fs::resize(cx, regular.0, size as u64)?;
    fs::note_resize(cx, regular.0, &Via::File(file.id));
    Ok(0)
}

fn fallocate(cx: &mut Call, fd: Fd, mode: u32, offset: i64, len: i64) -> Outcome {
    let file = cx.file(fd)?;
    require(offset >= 0 && len > 0, Errno::EINVAL)?;
    let keep_size = mode & FALLOC_FL_KEEP_SIZE != 0;
    let (allocates, zeroes) = match mode & !FALLOC_FL_KEEP_SIZE {
        0 => (true, false),
        FALLOC_FL_ZERO_RANGE => (true, true),
        FALLOC_FL_PUNCH_HOLE if keep_size => (false, true),
        _ => return fail(Errno::EOPNOTSUPP),
    };
    require(file.flags.writable(), Errno::EBADF)?;
    let Body::Regular(regular) = file.body else {
        return fail(if cx.node(fd)?.file_type(cx.kernel) == S_IFIFO {
            Errno::ESPIPE
        } else {
            Errno::ENODEV
        });
    };
    let bytes = offset as u64..offset.checked_add(len).ok_or(Errno::EFBIG)? as u64;
    fs::await_writers(cx, regular.0)?;
    if allocates {
        fs::allocate(cx, regular.0, bytes.clone(), keep_size)?;
    }
    match (zeroes, allocates) {
        (true, true) => fs::zero_range(cx, regular.0, bytes)?,
        (true, false) => fs::punch_hole(cx, regular.0, bytes)?,
        (false, _) => {}
    }
    fs::note_change(cx, regular.0, &Via::File(file.id));
    fs::sync_if_asked(cx, &file);
    Ok(0)
}

/// The call returns at once. What the program says next is held until the disks have its epoch, so
/// no one outside can tell that it didn't wait.
pub(super) fn fsync(cx: &mut Call, fd: Fd) -> Outcome {
    require(matches!(cx.file(fd)?.body, Body::Regular(_) | Body::Directory(_)), Errno::EINVAL)?;
    sync(cx)
}

fn sync(cx: &mut Call) -> Outcome {
    cx.host.require_disk();
    Ok(0)
}

fn syncfs(cx: &mut Call, fd: Fd) -> Outcome {
    cx.file(fd)?;
    sync(cx)
}

/// It promises no durability, but a program that has waited for it may believe in that.
fn sync_file_range(cx: &mut Call, fd: Fd, offset: i64, len: i64, flags: u32) -> Outcome {
    const KNOWN_FLAGS: u32 = 0x7;
    const WAITS_BEFORE_OR_AFTER: u32 = 0x5;
    let file = cx.file(fd)?;
    require(flags & !KNOWN_FLAGS == 0 && offset >= 0 && len >= 0, Errno::EINVAL)?;
    require(matches!(file.body, Body::Regular(_) | Body::Directory(_)), Errno::ESPIPE)?;
    if flags & WAITS_BEFORE_OR_AFTER != 0 { sync(cx) } else { Ok(0) }
}

fn fadvise64(cx: &mut Call, fd: Fd, _offset: i64, len: i64, advice: u32) -> Outcome {
    require(cx.node(fd)?.file_type(cx.kernel) != S_IFIFO, Errno::ESPIPE)?;
    require(len >= 0 && advice <= POSIX_FADV_NOREUSE, Errno::EINVAL)?;
    Ok(0)
}

fn readahead(cx: &mut Call, fd: Fd) -> Outcome {
    let file = cx.file(fd)?;
    require(file.flags.readable(), Errno::EBADF)?;
    require(matches!(file.body, Body::Regular(_)), Errno::EINVAL)?;
    Ok(0)
}

fn flock(cx: &mut Call, fd: Fd, operation: u32) -> Outcome {
    let exclusive = match operation & !LOCK_NB {
        LOCK_SH => Some(false),
        LOCK_EX => Some(true),
        LOCK_UN => None,
        _ => return fail(Errno::EINVAL),
    };
    fs::lock_whole_file(cx, &cx.file(fd)?, exclusive, operation & LOCK_NB == 0)
}
