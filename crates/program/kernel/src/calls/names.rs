//! Making, removing, moving and listing names.

use abi::{Errno, GuestAddr};
use linux_raw_sys::general::*;

use super::calls;
use crate::call::{Call, Outcome, fail, require};
use crate::file::{Body, Fd};
use crate::fs::{self, Kind, Listed, Renaming};
use crate::task::CapabilitySet;

calls![
    mkdir, mkdirat, mknod, mknodat, symlink, symlinkat, link, linkat, unlink, rmdir, unlinkat, rename, renameat,
    renameat2: "no RENAME_WHITEOUT", getdents, getdents64,
];

/// The most that one call lists, however large the program's buffer.
const LONGEST_LISTING: usize = 32 << 10;

fn mkdir(cx: &mut Call, path: GuestAddr, mode: u32) -> Outcome {
    mkdirat(cx, Fd::WORKING_DIRECTORY, path, mode)
}

fn mkdirat(cx: &mut Call, from: Fd, path: GuestAddr, mode: u32) -> Outcome {
    make(cx, from, path, Kind::EMPTY_DIRECTORY, mode & (0o777 | S_ISVTX))
}

fn mknod(cx: &mut Call, path: GuestAddr, mode: u32, device: u32) -> Outcome {
    mknodat(cx, Fd::WORKING_DIRECTORY, path, mode, device)
}

fn mknodat(cx: &mut Call, from: Fd, path: GuestAddr, mode: u32, device: u32) -> Outcome {
    let kind = match mode & S_IFMT {
        0 | S_IFREG => Kind::empty_file(),
        S_IFIFO => Kind::Fifo(cx.kernel.fresh_id()),
        S_IFSOCK => Kind::Socket,
        S_IFCHR if cx.credentials().has(CapabilitySet::MKNOD) => Kind::CharacterDevice(device.into()),
        S_IFBLK if cx.credentials().has(CapabilitySet::MKNOD) => Kind::BlockDevice(device.into()),
        S_IFCHR | S_IFBLK | S_IFDIR => return fail(Errno::EPERM),
        _ => return fail(Errno::EINVAL),
    };
    make(cx, from, path, kind, mode)
}

fn symlink(cx: &mut Call, target: GuestAddr, path: GuestAddr) -> Outcome {
    symlinkat(cx, target, Fd::WORKING_DIRECTORY, path)
}

fn symlinkat(cx: &mut Call, target: GuestAddr, from: Fd, path: GuestAddr) -> Outcome {
    let target = cx.read_path(target)?;
    require(!target.is_empty(), Errno::ENOENT)?;
    make(cx, from, path, Kind::Symlink(target), 0o777)
}

fn make(cx: &mut Call, from: Fd, path: GuestAddr, kind: Kind, permissions: u32) -> Outcome {
    let target = cx.find_entry(from, path)?;
    fs::create(cx, &target, kind, permissions)?;
    Ok(0)
}

fn link(cx: &mut Call, old: GuestAddr, new: GuestAddr) -> Outcome {
    linkat(cx, Fd::WORKING_DIRECTORY, old, Fd::WORKING_DIRECTORY, new, 0)
}

fn linkat(cx: &mut Call, old_from: Fd, old: GuestAddr, new_from: Fd, new: GuestAddr, flags: u32) -> Outcome {
    require(flags & !(AT_SYMLINK_FOLLOW | AT_EMPTY_PATH) == 0, Errno::EINVAL)?;
    let no_follow = if flags & AT_SYMLINK_FOLLOW == 0 { AT_SYMLINK_NOFOLLOW } else { 0 };
    let existing = cx.find(old_from, old, flags | no_follow)?;
    let target = cx.find_entry(new_from, new)?;
    fs::link(cx, existing, &target)?;
    Ok(0)
}

fn unlink(cx: &mut Call, path: GuestAddr) -> Outcome {
    unlinkat(cx, Fd::WORKING_DIRECTORY, path, 0)
}

fn rmdir(cx: &mut Call, path: GuestAddr) -> Outcome {
    unlinkat(cx, Fd::WORKING_DIRECTORY, path, AT_REMOVEDIR)
}

fn unlinkat(cx: &mut Call, from: Fd, path: GuestAddr, flags: u32) -> Outcome {
    require(flags & !AT_REMOVEDIR == 0, Errno::EINVAL)?;
    let target = cx.find_entry(from, path)?;
    fs::remove(cx, &target, flags == AT_REMOVEDIR)?;
    Ok(0)
}

fn rename(cx: &mut Call, old: GuestAddr, new: GuestAddr) -> Outcome {
    renameat2(cx, Fd::WORKING_DIRECTORY, old, Fd::WORKING_DIRECTORY, new, 0)
}

fn renameat(cx: &mut Call, old_from: Fd, old: GuestAddr, new_from: Fd, new: GuestAddr) -> Outcome {
    renameat2(cx, old_from, old, new_from, new, 0)
}

fn renameat2(
    cx: &mut Call,
    old_from: Fd,
    old: GuestAddr,
    new_from: Fd,
    new: GuestAddr,
    flags: u32,
) -> Outcome {
    let how = match flags {
        0 => Renaming::Replace,
        RENAME_NOREPLACE => Renaming::NoReplace,
        RENAME_EXCHANGE => Renaming::Exchange,
        _ => return fail(Errno::EINVAL),
    };
    let (from, to) = (cx.find_entry(old_from, old)?, cx.find_entry(new_from, new)?);
    fs::rename(cx, &from, &to, how)?;
    Ok(0)
}

fn getdents(cx: &mut Call, fd: Fd, to: GuestAddr, size: u32) -> Outcome {
    list(cx, fd, (to, size), cx.dialect.word_size(), |record, name, kind| {
        record[..name.len()].copy_from_slice(name);
        record[record.len() - 1] = kind;
    })
}

fn getdents64(cx: &mut Call, fd: Fd, to: GuestAddr, size: u32) -> Outcome {
    list(cx, fd, (to, size), size_of::<u64>(), |record, name, kind| {
        record[0] = kind;
        record[1..][..name.len()].copy_from_slice(name);
    })
}

/// Each record starts with two numbers of `width` bytes, and its length. `fill` lays out the name and type that follow.
fn list(
    cx: &mut Call,
    fd: Fd,
    (to, size): (GuestAddr, u32),
    width: usize,
    fill: fn(&mut [u8], &[u8], u8),
) -> Outcome {
    let (header, dialect, mut last_start) = (2 * width + size_of::<u16>(), cx.dialect, None);
    let file = cx.file(fd)?;
    let Body::Directory(directory) = file.body else { return fail(Errno::ENOTDIR) };
    let (mut records, mut position, mut is_full) = (Vec::<u8>::new(), file.position, false);
    fs::list(cx, directory.0, file.position, |Listed { name, inode, file_type, next }| {
        let (start, len) = (records.len(), (header + name.len() + 2).next_multiple_of(width));
        // Two names may share a short position. One who seeks there had better see the first again than miss the second.
        if let Some(last) = last_start.replace(start).filter(|_| dialect.is_i386()) {
            let own = fs::short_position(next) - 1;
            records[last + width..][..width].copy_from_slice(&own.to_le_bytes()[..width]);
        }
        is_full = start + len > LONGEST_LISTING.min(size as usize);
        if !is_full {
            let shown_next = if dialect.is_i386() { fs::short_position(next) } else { next };
            for number in [super::status::shown_inode(dialect, inode), shown_next] {
                records.extend(&number.to_le_bytes()[..width]);
            }
            records.extend((len as u16).to_le_bytes());
            records.resize(start + len, 0);
            fill(&mut records[start + header..], name, (file_type >> 12) as u8);
            position = next;
        }
        !is_full
    })?;
    require(!(is_full && records.is_empty()), Errno::EINVAL)?;
    cx.write_bytes(to, &records)?;
    cx.kernel.files.open[file.id].position = position;
    if let fs::Node::Inode(id) = directory.0 {
        fs::note_access(cx, &file, id);
        fs::report(cx, id, &fs::Via::Home, IN_ACCESS);
    }
    Ok(records.len() as u64)
}
