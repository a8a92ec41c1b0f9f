//! Calls that work on a descriptor of any kind.

use abi::{Errno, GuestAddr, IoVec, Signal, UserPtr};
use linux_raw_sys::general::*;
use linux_raw_sys::ioctl::{
    FICLONE, FICLONERANGE, FIOASYNC, FIOCLEX, FIONBIO, FIONCLEX, SIOCGIFNAME, TCGETS,
};

use super::calls;
use crate::call::{Call, Outcome, Stop, fail, require};
use crate::file::{Body, Buffer, Descriptor, Fd, OpenFile, OpenFlags, Target, Transfer};
use crate::fs::{report_transfer, report_use};
use crate::{Pid, Tid};

calls![
    read, write, pread64, pwrite64, readv, writev, preadv, pwritev, preadv2, pwritev2, lseek, close,
    close_range, dup, dup2, dup3, fcntl: "no leases",
    ioctl: "only for descriptors, pseudo-terminals, sockets and interfaces; `status` names any other",
];

fn read(cx: &mut Call, fd: Fd, to: GuestAddr, len: u64) -> Outcome {
    receive(cx, fd, Buffer::user(to, len), None, 0)
}

fn write(cx: &mut Call, fd: Fd, from: GuestAddr, len: u64) -> Outcome {
    send(cx, fd, Buffer::user(from, len), None, 0)
}

fn pread64(cx: &mut Call, fd: Fd, to: GuestAddr, len: u64, offset: i64) -> Outcome {
    receive(cx, fd, Buffer::user(to, len), Some(offset), 0)
}

fn pwrite64(cx: &mut Call, fd: Fd, from: GuestAddr, len: u64, offset: i64) -> Outcome {
    send(cx, fd, Buffer::user(from, len), Some(offset), 0)
}

fn readv(cx: &mut Call, fd: Fd, vector: UserPtr<IoVec>, count: u64) -> Outcome {
    preadv2(cx, fd, vector, count, -1, 0, 0)
}

fn writev(cx: &mut Call, fd: Fd, vector: UserPtr<IoVec>, count: u64) -> Outcome {
    pwritev2(cx, fd, vector, count, -1, 0, 0)
}

fn preadv(cx: &mut Call, fd: Fd, vector: UserPtr<IoVec>, count: u64, offset: i64) -> Outcome {
    require(offset >= 0, Errno::EINVAL)?;
    preadv2(cx, fd, vector, count, offset, 0, 0)
}

fn pwritev(cx: &mut Call, fd: Fd, vector: UserPtr<IoVec>, count: u64, offset: i64) -> Outcome {
    require(offset >= 0, Errno::EINVAL)?;
    pwritev2(cx, fd, vector, count, offset, 0, 0)
}

fn preadv2(
    cx: &mut Call,
    fd: Fd,
    vector: UserPtr<IoVec>,
    count: u64,
    offset: i64,
    _high: u64,
    flags: u32,
) -> Outcome {
    let buffer = Buffer::vectored(cx, vector, count)?;
    let count = receive(cx, fd, buffer, (offset != -1).then_some(offset), flags)?;
    // Unlike `read`, it is reported though it gives nothing.
    if count == 0
        && let Ok(file) = cx.file(fd)
    {
        report_use(cx, &file, IN_ACCESS);
    }
    Ok(count)
}

fn pwritev2(
    cx: &mut Call,
    fd: Fd,
    vector: UserPtr<IoVec>,
    count: u64,
    offset: i64,
    _high: u64,
    flags: u32,
) -> Outcome {
    let buffer = Buffer::vectored(cx, vector, count)?;
    send(cx, fd, buffer, (offset != -1).then_some(offset), flags)
}

pub(super) fn receive(cx: &mut Call, fd: Fd, mut buffer: Buffer, offset: Option<i64>, flags: u32) -> Outcome {
    let (file, how) = prepare(cx, fd, offset, flags)?;
    require(file.flags.readable(), Errno::EBADF)?;
    let outcome = file.body.read(cx, &file, &mut buffer, how);
    report_transfer(cx, &outcome, &[(&file, IN_ACCESS)]);
    outcome.inspect(|&count| cx.kernel.tasks.traffic[cx.pid].read.count(count))
}

pub(super) fn send(cx: &mut Call, fd: Fd, mut buffer: Buffer, offset: Option<i64>, flags: u32) -> Outcome {
    let (file, how) = prepare(cx, fd, offset, flags)?;
    require(file.flags.writable(), Errno::EBADF)?;
    let outcome = file.body.write(cx, &file, &mut buffer, how);
    report_transfer(cx, &outcome, &[(&file, IN_MODIFY)]);
    outcome.inspect(|&count| cx.kernel.tasks.traffic[cx.pid].written.count(count))
}

/// The file as this one transfer is to see it.
fn prepare(cx: &Call, fd: Fd, offset: Option<i64>, flags: u32) -> Result<(OpenFile, Transfer), Errno> {
    let offset = offset.map(u64::try_from).transpose().map_err(|_| Errno::EINVAL)?;
    let mut file = cx.file(fd)?;
    require(offset.is_none() || file.body.can_seek(), Errno::ESPIPE)?;
    require(flags & !(RWF_HIPRI | RWF_DSYNC | RWF_SYNC | RWF_NOWAIT | RWF_APPEND) == 0, Errno::EOPNOTSUPP)?;
    if flags & (RWF_DSYNC | RWF_SYNC) != 0 {
        file.flags |= OpenFlags::DATA_SYNC;
    }
    if flags & RWF_APPEND != 0 {
        file.flags |= OpenFlags::APPEND;
    }
    Ok((file, Transfer { offset, nonblocking: file.is_nonblocking() || flags & RWF_NOWAIT != 0 }))
}

pub(super) fn lseek(cx: &mut Call, fd: Fd, offset: i64, whence: u32) -> Outcome {
    let file = cx.file(fd)?;
    require(whence <= SEEK_HOLE, Errno::EINVAL)?;
    file.body.seek(cx, &file, offset, whence)
}

fn close(cx: &mut Call, fd: Fd) -> Outcome {
    crate::net::close_and_linger(cx, fd)?;
    Ok(0)
}

fn close_range(cx: &mut Call, first: u32, last: u32, flags: u32) -> Outcome {
    const UNSHARE: u32 = 2;
    const ONLY_ON_EXEC: u32 = 4;
    require(first <= last && flags & !(UNSHARE | ONLY_ON_EXEC) == 0, Errno::EINVAL)?;
    if flags & UNSHARE != 0 {
        cx.unshare_table();
    }
    let [first, last] = [first, last].map(|fd| Fd(fd.try_into().unwrap_or(i32::MAX)));
    if flags & ONLY_ON_EXEC == 0 {
        return cx.in_turns(first..=last, |cx, fds| cx.close_range(fds, false));
    }
    cx.in_turns(first..=last, |cx, fds| {
        for (fd, _) in cx.descriptors(fds) {
            cx.spend(crate::turn::cost::POLL);
            let _ = cx.set_close_on_exec(fd, true);
        }
    })
}

fn dup(cx: &mut Call, fd: Fd) -> Outcome {
    let file = cx.descriptor(fd)?.file;
    Ok(cx.add_descriptor(Fd(0), Descriptor { file, close_on_exec: false })?.into())
}

fn dup2(cx: &mut Call, old: Fd, new: Fd) -> Outcome {
    cx.descriptor(old)?;
    if old == new { Ok(new.into()) } else { dup3(cx, old, new, OpenFlags::empty()) }
}

fn dup3(cx: &mut Call, old: Fd, new: Fd, flags: OpenFlags) -> Outcome {
    require(old != new && OpenFlags::CLOSE_ON_EXEC.contains(flags), Errno::EINVAL)?;
    require(u64::from(new) < cx.limit(RLIMIT_NOFILE), Errno::EBADF)?;
    let file = cx.descriptor(old)?.file;
    require(!cx.is_reserved(new), Errno::EBUSY)?;
    cx.descriptor(new).map(drop).or_else(|_| cx.require_memory(Errno::ENOMEM))?;
    cx.set_descriptor(new, Descriptor { file, close_on_exec: !flags.is_empty() });
    Ok(new.into())
}

fn fcntl(cx: &mut Call, fd: Fd, command: u32, argument: u64) -> Outcome {
    let file = cx.file_or_path(fd)?;
    match command {
        F_DUPFD | F_DUPFD_CLOEXEC => {
            require(u64::from(argument as u32) < cx.limit(RLIMIT_NOFILE), Errno::EINVAL)?;
            let copy = Descriptor { file: file.id, close_on_exec: command == F_DUPFD_CLOEXEC };
            return Ok(cx.add_descriptor(Fd(argument as i32), copy)?.into());
        }
        F_GETFD => return Ok(cx.descriptor(fd)?.close_on_exec.into()),
        F_SETFD => cx.set_close_on_exec(fd, argument as u32 & FD_CLOEXEC != 0)?,
        F_GETFL => return Ok(file.flags.bits().into()),
        _ if file.flags.contains(OpenFlags::PATH) => return fail(Errno::EBADF),
        F_SETFL => {
            let changeable = OpenFlags::APPEND
                | OpenFlags::NONBLOCK
                | OpenFlags::ASYNC
                | OpenFlags::DIRECT
                | OpenFlags::NO_ACCESS_TIME;
            let wanted = OpenFlags::from_bits_truncate(argument as u32) & changeable;
            // A write asks at each of its turns whether it appends.
            if let Body::Regular(regular) = file.body
                && (wanted ^ file.flags).contains(OpenFlags::APPEND)
            {
                crate::fs::await_writers(cx, regular.0)?;
            }
            cx.kernel.change_file(file.id, |file| file.flags = (file.flags - changeable) | wanted);
            if (wanted - file.flags).contains(OpenFlags::ASYNC) {
                cx.kernel.name_in_signals(file.id, fd);
            }
        }
        F_GETOWN => return Ok(file.owner.target.number() as u64),
        F_SETOWN => {
            cx.kernel.change_file(file.id, |file| file.owner.target = Target::numbered(argument as i32))
        }
        F_GETOWN_EX => cx.write(GuestAddr(argument).cast(), &TypedOwner::from(file.owner.target))?,
        F_SETOWN_EX => {
            let target = cx.read(GuestAddr(argument).cast::<TypedOwner>())?.try_into()?;
            cx.kernel.change_file(file.id, |file| file.owner.target = target);
        }
        F_GETSIG => return Ok(file.owner.signal.map_or(0, |(signal, _)| signal.number() as u64)),
        F_SETSIG => {
            let signal = (argument as i32 != 0).then(|| Signal::new(argument as i32)).transpose()?;
            cx.kernel.change_file(file.id, |file| file.owner.signal = signal.map(|signal| (signal, fd)));
        }
        // Closing a descriptor ends its process's locks, so nothing would end this one.
        F_SETLKW if cx.descriptor(fd)?.file != file.id => return fail(Errno::EBADF),
        F_GETLK | F_SETLK | F_SETLKW | F_OFD_GETLK | F_OFD_SETLK | F_OFD_SETLKW => {
            return crate::fs::lock_records(cx, &file, command, argument);
        }
        F_NOTIFY => {
            crate::fs::watch_directory(cx, &file, argument as u32)?;
            cx.kernel.name_in_signals(file.id, fd);
        }
        _ => return file.body.control(cx, &file, command, argument),
    }
    Ok(0)
}

abi::user_struct! {
    /// `struct f_owner_ex`.
    struct TypedOwner {
        kind: u32,
        id: i32,
    }
}

abi::on_i386! { TypedOwner; }

impl From<Target> for TypedOwner {
    fn from(target: Target) -> Self {
        match target {
            Target::Nobody | Target::Thread(_) => Self { kind: F_OWNER_TID, id: target.number() },
            Target::Process(pid) => Self { kind: F_OWNER_PID, id: pid.0 },
            Target::Group(group) => Self { kind: F_OWNER_PGRP, id: group.0 },
        }
    }
}

impl TryFrom<TypedOwner> for Target {
    type Error = Errno;

    fn try_from(TypedOwner { kind, id }: TypedOwner) -> Result<Self, Errno> {
        match kind {
            F_OWNER_TID | F_OWNER_PID | F_OWNER_PGRP if id == 0 => Ok(Target::Nobody),
            F_OWNER_TID => Ok(Target::Thread(Tid(id))),
            F_OWNER_PID => Ok(Target::Process(Pid(id))),
            F_OWNER_PGRP => Ok(Target::Group(Pid(id))),
            _ => Err(Errno::EINVAL),
        }
    }
}

fn ioctl(cx: &mut Call, fd: Fd, request: u32, argument: GuestAddr) -> Outcome {
    let file = cx.file(fd)?;
    match request {
        FIOCLEX | FIONCLEX => cx.set_close_on_exec(fd, request == FIOCLEX)?,
        FIONBIO | FIOASYNC => {
            let on = cx.read(argument.cast::<i32>())? != 0;
            let flag = if request == FIONBIO { OpenFlags::NONBLOCK } else { OpenFlags::ASYNC };
            cx.kernel.change_file(file.id, |file| file.flags.set(flag, on));
            if on && (flag - file.flags).contains(OpenFlags::ASYNC) {
                cx.kernel.name_in_signals(file.id, fd);
            }
        }
        // As on ext4. `cp` tries this first.
        FICLONE | FICLONERANGE => return fail(Errno::EOPNOTSUPP),
        _ => {
            // Programs try the requests of terminals and sockets on any file, to find out what it is.
            let is_a_probe = [TCGETS >> 8, SIOCGIFNAME >> 8].contains(&(request >> 8 & 0xff));
            return match file.body.ioctl(cx, &file, request, argument) {
                Err(Stop::Fail(Errno::ENOTTY)) if !is_a_probe => fail(cx.refuse_ioctl(request)),
                outcome => outcome,
            };
        }
    }
    Ok(0)
}
