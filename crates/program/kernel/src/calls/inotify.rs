//! Watching files for changes.

use abi::{Errno, GuestAddr};
use linux_raw_sys::general::*;

use super::calls;
use crate::call::{Call, Outcome, fail, require};
use crate::file::{Body, Fd, OpenFlags};
use crate::fs::{Access, Identity, Inotify, Node};

calls![inotify_init, inotify_init1, inotify_add_watch: "nothing in /proc or /sys", inotify_rm_watch];

const KNOWN_BITS: u32 = IN_ALL_EVENTS
    | IN_UNMOUNT
    | IN_Q_OVERFLOW
    | IN_IGNORED
    | IN_ONLYDIR
    | IN_DONT_FOLLOW
    | IN_EXCL_UNLINK
    | IN_MASK_CREATE
    | IN_MASK_ADD
    | IN_ISDIR
    | IN_ONESHOT;

fn inotify_init(cx: &mut Call) -> Outcome {
    inotify_init1(cx, OpenFlags::empty())
}

fn inotify_init1(cx: &mut Call, flags: OpenFlags) -> Outcome {
    require((OpenFlags::NONBLOCK | OpenFlags::CLOSE_ON_EXEC).contains(flags), Errno::EINVAL)?;
    let instance = Inotify::new(cx)?;
    Ok(cx.install(Body::Inotify(instance), flags)?.into())
}

fn inotify_add_watch(cx: &mut Call, fd: Fd, path: GuestAddr, mask: u32) -> Outcome {
    let contradicts = mask & IN_MASK_ADD != 0 && mask & IN_MASK_CREATE != 0;
    require(mask != 0 && mask & !KNOWN_BITS == 0 && !contradicts, Errno::EINVAL)?;
    let Body::Inotify(instance) = cx.file(fd)?.body else { return fail(Errno::EINVAL) };
    let node = cx.find(
        Fd::WORKING_DIRECTORY,
        path,
        if mask & IN_DONT_FOLLOW != 0 { AT_SYMLINK_NOFOLLOW } else { 0 },
    )?;
    require(mask & IN_ONLYDIR == 0 || node.is_directory(cx.kernel), Errno::ENOTDIR)?;
    Identity::effective(cx).check(cx, &node.stat(cx.kernel), Access::READ)?;
    let Node::Inode(inode) = node else { return fail(Errno::EACCES) };
    Ok(instance.add_watch(cx, inode, mask)? as u64)
}

fn inotify_rm_watch(cx: &mut Call, fd: Fd, watch: i32) -> Outcome {
    let Body::Inotify(instance) = cx.file(fd)?.body else { return fail(Errno::EINVAL) };
    require(instance.remove_watch(cx, watch), Errno::EINVAL)?;
    Ok(0)
}
