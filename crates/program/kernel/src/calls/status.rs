//! Asking about a file, or about the file system.

use abi::{Converter, Dialect, Errno, GuestAddr, PAGE_SIZE, TimeSpec, UserData, UserPtr};
use linux_raw_sys::general::{
    AT_EACCESS, AT_EMPTY_PATH, AT_NO_AUTOMOUNT, AT_STATX_SYNC_TYPE, AT_SYMLINK_NOFOLLOW, STATX__RESERVED,
    STATX_BASIC_STATS, SYSFS_MAGIC, TMPFS_MAGIC,
};

use super::calls;
use crate::call::{Call, Outcome, require};
use crate::file::{Fd, Stat};
use crate::fs::{self, Access, Identity, NAME_MAX, Node, Walk};

calls![
    stat, lstat, fstat, newfstatat, statx: "only the basic fields", access, faccessat, faccessat2, readlink,
    readlinkat, statfs, fstatfs,
];

const STAT_FLAGS: u32 = AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH | AT_NO_AUTOMOUNT | AT_STATX_SYNC_TYPE;

abi::user_struct! {
    struct ExtendedStat {
        mask: u32,
        block_size: u32,
        attributes: u64,
        links: u32,
        uid: u32,
        gid: u32,
        mode: u32,
        inode: u64,
        size: u64,
        blocks: u64,
        attributes_mask: u64,
        accessed: TimeSpec,
        born: TimeSpec,
        changed: TimeSpec,
        modified: TimeSpec,
        special_device: [u32; 2],
        device: [u32; 2],
        newer_fields: [u64; 14],
    }

    struct FileSystemStat {
        magic: u64,
        block_size: u64,
        blocks: u64,
        free_blocks: u64,
        available_blocks: u64,
        inodes: u64,
        free_inodes: u64,
        id: u64,
        longest_name: u64,
        fragment_size: u64,
        flags: u64,
        spare: [u64; 4],
    }
}

abi::on_i386! { ExtendedStat; }

impl UserData for FileSystemStat {
    fn convert(&mut self, with: &mut Converter) {
        let Self { magic, block_size, blocks, free_blocks, available_blocks, inodes, free_inodes, .. } = self;
        [magic, block_size].into_iter().for_each(|field| with.word(field));
        for count in [blocks, free_blocks, available_blocks, inodes, free_inodes] {
            if with.has(Dialect::SHORT_SIZES) { with.bound(count) } else { with.same(count) }
        }
        let Self { id, longest_name, fragment_size, flags, spare, .. } = self;
        with.same(id);
        [longest_name, fragment_size, flags].into_iter().chain(spare).for_each(|field| with.word(field));
    }
}

/// `struct stat`, or `struct stat64`.
impl UserData for Stat {
    fn convert(&mut self, with: &mut Converter) {
        let Self { device, inode, links, mode, uid, gid, special_device, size, block_size, blocks, .. } =
            self;
        let is_small = with.has(Dialect::SHORT_SIZES);
        let wide = |with: &mut Converter, field: &mut u64| {
            if is_small { with.word(field) } else { with.same(field) }
        };
        let padding = if is_small { 0 } else { 4 };
        wide(with, device);
        with.gap(padding);
        with.word(inode);
        if is_small {
            with.short(mode);
            with.short(links);
        } else {
            with.same(mode);
            with.word(links);
        }
        [uid, gid].into_iter().for_each(|id| with.id(id));
        wide(with, special_device);
        with.gap(padding);
        with.size(size);
        with.word(block_size);
        wide(with, blocks);
        [&mut self.accessed, &mut self.modified, &mut self.changed]
            .into_iter()
            .for_each(|time| with.nested(time));
        if is_small { with.gap(8) } else { with.same(inode) }
    }
}

fn shown_stat(cx: &Call, node: Node) -> Stat {
    let status = match node {
        Node::Proc(node) => node.full_stat(cx),
        _ => node.shown_stat(cx.kernel),
    };
    Stat { inode: shown_inode(cx.dialect, status.inode), ..status }
}

/// Without large-file support, a 32-bit program's C library refuses any file whose number is larger.
pub(super) fn shown_inode(dialect: Dialect, inode: u64) -> u64 {
    if dialect.is_i386() { (inode as u32).into() } else { inode }
}

fn stat(cx: &mut Call, path: GuestAddr, to: UserPtr<Stat>) -> Outcome {
    newfstatat(cx, Fd::WORKING_DIRECTORY, path, to, 0)
}

fn lstat(cx: &mut Call, path: GuestAddr, to: UserPtr<Stat>) -> Outcome {
    newfstatat(cx, Fd::WORKING_DIRECTORY, path, to, AT_SYMLINK_NOFOLLOW)
}

fn fstat(cx: &mut Call, fd: Fd, to: UserPtr<Stat>) -> Outcome {
    cx.write(to, &shown_stat(cx, Node::of(cx.kernel, &cx.file_or_path(fd)?)))?;
    Ok(0)
}

fn newfstatat(cx: &mut Call, from: Fd, path: GuestAddr, to: UserPtr<Stat>, flags: u32) -> Outcome {
    require(flags & !STAT_FLAGS == 0, Errno::EINVAL)?;
    let node = cx.find(from, path, flags)?;
    cx.write(to, &shown_stat(cx, node))?;
    Ok(0)
}

fn statx(
    cx: &mut Call,
    from: Fd,
    path: GuestAddr,
    flags: u32,
    mask: u32,
    to: UserPtr<ExtendedStat>,
) -> Outcome {
    require(flags & !STAT_FLAGS == 0 && mask & STATX__RESERVED == 0, Errno::EINVAL)?;
    let node = cx.find(from, path, flags)?;
    let Stat {
        device,
        inode,
        links,
        mode,
        uid,
        gid,
        special_device,
        size,
        block_size,
        blocks,
        accessed,
        modified,
        changed,
        ..
    } = shown_stat(cx, node);
    let major_and_minor =
        |number: u64| [number >> 8 & 0xfff, number & 0xff | number >> 12 & 0xfff00].map(|part| part as u32);
    let extended = ExtendedStat {
        mask: STATX_BASIC_STATS,
        block_size: block_size as u32,
        links: links as u32,
        uid,
        gid,
        mode,
        inode,
        size,
        blocks,
        accessed,
        changed,
        modified,
        special_device: major_and_minor(special_device),
        device: major_and_minor(device),
        ..ExtendedStat::default()
    };
    cx.write(to, &extended)?;
    Ok(0)
}

fn access(cx: &mut Call, path: GuestAddr, mode: u32) -> Outcome {
    faccessat2(cx, Fd::WORKING_DIRECTORY, path, mode, 0)
}

fn faccessat(cx: &mut Call, from: Fd, path: GuestAddr, mode: u32) -> Outcome {
    faccessat2(cx, from, path, mode, 0)
}

fn faccessat2(cx: &mut Call, from: Fd, path: GuestAddr, mode: u32, flags: u32) -> Outcome {
    let wanted = Access::from_bits(mode).ok_or(Errno::EINVAL)?;
    require(flags & !(AT_EACCESS | AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH) == 0, Errno::EINVAL)?;
    let identity = if flags & AT_EACCESS != 0 { Identity::effective(cx) } else { Identity::real(cx) };
    let path = cx.read_path(path)?;
    let node = Walk::new(cx, from).acting_as(identity).find(&path, flags)?;
    identity.check(cx, &node.stat(cx.kernel), wanted)?;
    Ok(0)
}

fn readlink(cx: &mut Call, path: GuestAddr, to: GuestAddr, size: i32) -> Outcome {
    readlinkat(cx, Fd::WORKING_DIRECTORY, path, to, size)
}

fn readlinkat(cx: &mut Call, from: Fd, path: GuestAddr, to: GuestAddr, size: i32) -> Outcome {
    require(size > 0, Errno::EINVAL)?;
    let path = cx.read_path(path)?;
    let node = Walk::new(cx, from).find(&path, AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH)?;
    let mut target =
        node.read_link(cx)?.ok_or(if path.is_empty() { Errno::ENOENT } else { Errno::EINVAL })?;
    target.truncate(size as usize);
    cx.write_bytes(to, &target)?;
    Ok(target.len() as u64)
}

fn statfs(cx: &mut Call, path: GuestAddr, to: UserPtr<FileSystemStat>) -> Outcome {
    let node = cx.find(Fd::WORKING_DIRECTORY, path, 0)?;
    describe_file_system(cx, node, to)
}

fn fstatfs(cx: &mut Call, fd: Fd, to: UserPtr<FileSystemStat>) -> Outcome {
    describe_file_system(cx, Node::of(cx.kernel, &cx.file_or_path(fd)?), to)
}

fn describe_file_system(cx: &mut Call, node: Node, to: UserPtr<FileSystemStat>) -> Outcome {
    const DEVPTS_SUPER_MAGIC: u32 = 0x1cd1;
    const FLAGS_ARE_VALID: u64 = 0x20;
    const RELATIVE_ACCESS_TIMES: u64 = 0x1000;
    let magic = match node {
        _ if fs::is_among_terminals(cx, node) => DEVPTS_SUPER_MAGIC,
        _ => match node.mount(cx.kernel) {
            Some(mount) if mount.is_there(cx) => mount.magic,
            Some(_) => SYSFS_MAGIC,
            None => TMPFS_MAGIC,
        },
    };
    let mut status = FileSystemStat {
        magic: magic.into(),
        block_size: PAGE_SIZE,
        id: node.shown_stat(cx.kernel).device,
        longest_name: NAME_MAX as u64,
        fragment_size: PAGE_SIZE,
        flags: FLAGS_ARE_VALID | RELATIVE_ACCESS_TIMES,
        ..FileSystemStat::default()
    };
    if let Node::Inode(_) = node {
        status.blocks = cx.host.machine().disk_limit / PAGE_SIZE;
        status.free_blocks = status.blocks.saturating_sub(cx.kernel.disk_use().bytes / PAGE_SIZE);
        status.available_blocks = status.free_blocks;
        status.free_inodes = fs::free_inodes(cx);
        status.inodes = status.free_inodes + cx.kernel.fs.tree.inode_count();
    }
    cx.write(to, &status)?;
    Ok(0)
}
