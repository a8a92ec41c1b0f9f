//! Changing a file's mode, owner and times.

use abi::{Errno, GuestAddr, TimeSpec, TimeVal, UserPtr};
use linux_raw_sys::general::*;

use super::calls;
use crate::call::{Call, Outcome, require};
use crate::file::Body;
use crate::file::Fd;
use crate::fs::{self, Access, Identity, Inode, Node, Timestamp, Via};
use crate::net::Socket;
use crate::task::CapabilitySet;

calls![
    chmod, fchmod, fchmodat, fchmodat2, chown, lchown, fchown, fchownat, utime, utimes, futimesat, utimensat
];

const UNCHANGED: u32 = u32::MAX;

fn chmod(cx: &mut Call, path: GuestAddr, mode: u32) -> Outcome {
    fchmodat2(cx, Fd::WORKING_DIRECTORY, path, mode, 0)
}

fn fchmod(cx: &mut Call, fd: Fd, mode: u32) -> Outcome {
    if let Body::Socket(Socket::Unix(socket)) = cx.file(fd)?.body {
        socket.set_permissions(cx.kernel, mode & 0o7777);
        return Ok(0);
    }
    change_mode(cx, cx.reach_open(fd)?, mode)
}

fn fchmodat(cx: &mut Call, from: Fd, path: GuestAddr, mode: u32) -> Outcome {
    fchmodat2(cx, from, path, mode, 0)
}

fn fchmodat2(cx: &mut Call, from: Fd, path: GuestAddr, mode: u32, flags: u32) -> Outcome {
    let node = find(cx, from, path, flags)?;
    change_mode(cx, node, mode)
}

fn change_mode(cx: &mut Call, (node, via): (Node, Via), mode: u32) -> Outcome {
    let (identity, status) = (Identity::effective(cx), node.stat(cx.kernel));
    require(status.mode & S_IFMT != S_IFLNK, Errno::EOPNOTSUPP)?;
    require(identity.acts_as_owner(&status), Errno::EPERM)?;
    let allowed = if identity.has(CapabilitySet::FSETID) || identity.is_member(cx, status.gid) {
        0o7777
    } else {
        0o7777 & !S_ISGID
    };
    change(cx, node, &via, IN_ATTRIB, |inode| inode.permissions = mode & allowed)
}

fn chown(cx: &mut Call, path: GuestAddr, uid: u32, gid: u32) -> Outcome {
    fchownat(cx, Fd::WORKING_DIRECTORY, path, uid, gid, 0)
}

fn lchown(cx: &mut Call, path: GuestAddr, uid: u32, gid: u32) -> Outcome {
    fchownat(cx, Fd::WORKING_DIRECTORY, path, uid, gid, AT_SYMLINK_NOFOLLOW)
}

fn fchown(cx: &mut Call, fd: Fd, uid: u32, gid: u32) -> Outcome {
    change_owner(cx, cx.reach_open(fd)?, uid, gid)
}

fn fchownat(cx: &mut Call, from: Fd, path: GuestAddr, uid: u32, gid: u32, flags: u32) -> Outcome {
    let node = find(cx, from, path, flags)?;
    change_owner(cx, node, uid, gid)
}

fn change_owner(cx: &mut Call, (node, via): (Node, Via), uid: u32, gid: u32) -> Outcome {
    let (identity, status) = (Identity::effective(cx), node.stat(cx.kernel));
    let is_owner = identity.acts_as_owner(&status);
    require(
        uid == UNCHANGED || identity.has(CapabilitySet::CHOWN) || is_owner && uid == status.uid,
        Errno::EPERM,
    )?;
    require(
        gid == UNCHANGED
            || identity.has(CapabilitySet::CHOWN)
            || is_owner && (gid == status.gid || identity.is_member(cx, gid)),
        Errno::EPERM,
    )?;
    let loses_powers = |inode: &Inode| !inode.is_directory() && inode.powers() != 0;
    let changes_nothing = [uid, gid] == [UNCHANGED; 2]
        && !matches!(node, Node::Inode(id) if loses_powers(&cx.kernel.fs.tree.inodes[id]));
    change(cx, node, &via, if changes_nothing { 0 } else { IN_ATTRIB }, |inode| {
        inode.uid = if uid == UNCHANGED { inode.uid } else { uid };
        inode.gid = if gid == UNCHANGED { inode.gid } else { gid };
        // chown(2): a program loses the powers that it had from its old owner.
        if loses_powers(inode) {
            inode.permissions &= !inode.powers();
        }
    })
}

fn utime(cx: &mut Call, path: GuestAddr, times: UserPtr<[isize; 2]>) -> Outcome {
    let times = cx
        .read_unless_null(times)?
        .map(|times| times.map(|seconds| TimeSpec { seconds: seconds as i64, nanos: 0 }));
    change_times(cx, Fd::WORKING_DIRECTORY, path, times, 0)
}

fn utimes(cx: &mut Call, path: GuestAddr, times: UserPtr<[TimeVal; 2]>) -> Outcome {
    futimesat(cx, Fd::WORKING_DIRECTORY, path, times)
}

fn futimesat(cx: &mut Call, from: Fd, path: GuestAddr, times: UserPtr<[TimeVal; 2]>) -> Outcome {
    let widen = |TimeVal { seconds, micros }| TimeSpec { seconds, nanos: micros.saturating_mul(1000) };
    let times = cx.read_unless_null(times)?.map(|times| times.map(widen));
    change_times(cx, from, path, times, 0)
}

fn utimensat(cx: &mut Call, from: Fd, path: GuestAddr, times: UserPtr<[TimeSpec; 2]>, flags: u32) -> Outcome {
    let times = cx.read_unless_null(times)?;
    change_times(cx, from, path, times, flags)
}

fn change_times(
    cx: &mut Call,
    from: Fd,
    path: GuestAddr,
    times: Option<[TimeSpec; 2]>,
    flags: u32,
) -> Outcome {
    const NOW: i64 = UTIME_NOW as i64;
    const OMIT: i64 = UTIME_OMIT as i64;
    let times = times.unwrap_or([TimeSpec { seconds: 0, nanos: NOW }; 2]);
    if times.iter().all(|time| time.nanos == OMIT) {
        return Ok(0);
    }
    let (node, via) = if path.is_null() && from != Fd::WORKING_DIRECTORY {
        require(flags == 0, Errno::EINVAL)?;
        cx.reach_open(from)?
    } else {
        find(cx, from, path, flags)?
    };
    let [accessed, modified] = times.map(|TimeSpec { seconds, nanos }| match nanos {
        OMIT => Ok(None),
        NOW => Ok(Some(cx.wall_time().into())),
        0..1_000_000_000 => Ok(Some(Timestamp { seconds, nanos: nanos as u32 })),
        _ => Err(Errno::EINVAL),
    });
    let (accessed, modified) = (accessed?, modified?);
    let (identity, status) = (Identity::effective(cx), node.stat(cx.kernel));
    if !identity.acts_as_owner(&status) {
        require(times.iter().all(|time| time.nanos == NOW), Errno::EPERM)?;
        identity.check(cx, &status, Access::WRITE)?;
    }
    // Else the base's time would replace this one when the file is first opened.
    if let (Node::Inode(id), S_IFREG, Some(_)) = (node, node.file_type(cx.kernel), modified) {
        if cx.kernel.fs.tree.is_preparing(cx.host.base(), id) {
            return fs::wait_for_base_file(cx);
        }
        cx.kernel.fs.tree.pin(cx.host.base(), id)?;
    }
    let event = match (accessed, modified) {
        (_, None) => IN_ACCESS,
        (None, _) => IN_MODIFY,
        _ => IN_ATTRIB,
    };
    change(cx, node, &via, event, |inode| {
        inode.accessed = accessed.unwrap_or(inode.accessed);
        inode.modified = modified.unwrap_or(inode.modified);
    })
}

fn find(cx: &mut Call, from: Fd, path: GuestAddr, flags: u32) -> Result<(Node, Via), Errno> {
    require(flags & !(AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH) == 0, Errno::EINVAL)?;
    cx.reach(from, path, flags)
}

/// Pipes and most sockets accept a change and forget it, since no path leads to them.
pub(super) fn change(
    cx: &mut Call,
    node: Node,
    via: &Via,
    event: u32,
    apply: impl FnOnce(&mut Inode),
) -> Outcome {
    require(!matches!(node, Node::Proc(_)), Errno::EPERM)?;
    if let Node::Inode(id) = node {
        let now = cx.wall_time().into();
        let inode = &mut cx.kernel.fs.tree.inodes[id];
        apply(inode);
        inode.changed = now;
        fs::report_attribute(cx, id, via, event);
    }
    Ok(0)
}
