//! Opening files, and moving about the tree.

use abi::{Errno, GuestAddr, PAGE_SIZE};
use linux_raw_sys::general::{
    F_SEAL_EXEC, F_SEAL_SEAL, MFD_ALLOW_SEALING, MFD_CLOEXEC, MFD_EXEC, MFD_NOEXEC_SEAL,
};

use super::calls;
use crate::call::{Call, Outcome, require};
use crate::file::{Fd, OpenFlags};
use crate::fs::{self, Node, Restrictions};

calls![open, creat, openat, openat2, memfd_create: "no huge pages", getcwd, chdir, fchdir, chroot, umask];

abi::user_struct! {
    struct OpenHow {
        flags: u64,
        mode: u64,
        resolve: u64,
    }
}

abi::on_i386! { OpenHow; }

fn open(cx: &mut Call, path: GuestAddr, flags: OpenFlags, mode: u32) -> Outcome {
    openat(cx, Fd::WORKING_DIRECTORY, path, flags, mode)
}

fn creat(cx: &mut Call, path: GuestAddr, mode: u32) -> Outcome {
    open(cx, path, OpenFlags::CREATE | OpenFlags::WRITE_ONLY | OpenFlags::TRUNCATE, mode)
}

fn openat(cx: &mut Call, from: Fd, path: GuestAddr, flags: OpenFlags, mode: u32) -> Outcome {
    let path = cx.read_path(path)?;
    Ok(fs::open(cx, from, &path, flags, mode, Restrictions::empty())?.into())
}

fn openat2(cx: &mut Call, from: Fd, path: GuestAddr, how: GuestAddr, size: usize) -> Outcome {
    require(size <= PAGE_SIZE as usize, Errno::E2BIG)?;
    let excess = size.checked_sub(size_of::<OpenHow>()).ok_or(Errno::EINVAL)?;
    let newer_fields = cx.read_array((how + size_of::<OpenHow>() as u64).cast::<u8>(), excess)?;
    require(newer_fields.iter().all(|byte| *byte == 0), Errno::E2BIG)?;
    let how: OpenHow = cx.read(how.cast())?;
    let flags = u32::try_from(how.flags).ok().and_then(OpenFlags::from_bits).ok_or(Errno::EINVAL)?;
    let restrictions = Restrictions::from_bits(how.resolve).ok_or(Errno::EINVAL)?;
    require(!restrictions.contains(Restrictions::BENEATH | Restrictions::IN_ROOT), Errno::EINVAL)?;
    let creates = flags.intersects(OpenFlags::CREATE | OpenFlags::TEMPORARY);
    require(how.mode <= if creates { 0o7777 } else { 0 }, Errno::EINVAL)?;
    let path = cx.read_path(path)?;
    Ok(fs::open(cx, from, &path, flags, how.mode as u32, restrictions)?.into())
}

fn memfd_create(cx: &mut Call, name: GuestAddr, flags: u32) -> Outcome {
    const NAME_LIMIT: usize = 250;
    require(flags & !(MFD_CLOEXEC | MFD_ALLOW_SEALING | MFD_NOEXEC_SEAL | MFD_EXEC) == 0, Errno::EINVAL)?;
    let too_long = |errno| if errno == Errno::ENAMETOOLONG { Errno::EINVAL } else { errno };
    let name = cx.read_string(name, NAME_LIMIT).map_err(too_long)?;
    let seals = match flags & (MFD_ALLOW_SEALING | MFD_NOEXEC_SEAL) {
        0 => F_SEAL_SEAL,
        MFD_ALLOW_SEALING => 0,
        _ => F_SEAL_EXEC,
    };
    let flags = if flags & MFD_CLOEXEC != 0 { OpenFlags::CLOSE_ON_EXEC } else { OpenFlags::empty() };
    Ok(fs::open_memory_file(cx, &name, seals, flags)?.into())
}

fn getcwd(cx: &mut Call, to: GuestAddr, size: usize) -> Outcome {
    let mut path = cx.working_path()?;
    path.push(0);
    require(path.len() <= size, Errno::ERANGE)?;
    cx.write_bytes(to, &path)?;
    Ok(path.len() as u64)
}

fn chdir(cx: &mut Call, path: GuestAddr) -> Outcome {
    let directory = cx.find(Fd::WORKING_DIRECTORY, path, 0)?;
    cx.change_working_directory(directory)?;
    Ok(0)
}

fn fchdir(cx: &mut Call, fd: Fd) -> Outcome {
    cx.change_working_directory(Node::of(cx.kernel, &cx.file_or_path(fd)?))?;
    Ok(0)
}

fn chroot(cx: &mut Call, path: GuestAddr) -> Outcome {
    let directory = cx.find(Fd::WORKING_DIRECTORY, path, 0)?;
    cx.change_root(directory)?;
    Ok(0)
}

fn umask(cx: &mut Call, mask: u32) -> Outcome {
    Ok(cx.replace_umask(mask).into())
}
