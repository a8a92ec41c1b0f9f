//! Linux's own asynchronous I/O. Files are in memory, so each request is carried out as it is submitted.

use abi::{Errno, GuestAddr, PAGE_SIZE, Protection, TimeSpec, UserPtr};
use zerocopy::IntoBytes;

use super::{calls, descriptor, storage};
use crate::call::{Call, Outcome, Stop, fail, require};
use crate::file::{Body, Buffer, Fd, Ready, Transfer};
use crate::memory::aio::{Completion, Context};
use crate::memory::{Area, Placement};
use crate::wait::{Channel, OnSignal, Wait};

calls![io_setup, io_destroy, io_getevents, io_cancel, io_submit: "only reads, writes and syncs of regular files"];

const SIGNALS_EVENT_FILE: u32 = 1;

abi::user_struct! {
    /// `struct iocb`.
    struct Request {
        data: u64,
        key: u32,
        transfer_flags: u32,
        operation: u16,
        priority: u16,
        fd: i32,
        buffer: GuestAddr,
        len: u64,
        offset: i64,
        reserved: u64,
        flags: u32,
        event_file: i32,
    }
}

abi::on_i386! { Request; }

/// A context is named by an address. libaio looks there for a ring, and makes the call when it finds zeros.
fn io_setup(cx: &mut Call, capacity: u32, to: UserPtr<GuestAddr>) -> Outcome {
    require(cx.read(to)?.is_null() && capacity > 0, Errno::EINVAL)?;
    let wanted = cx.kernel.memory.aio.total_capacity() + u64::from(capacity);
    require(wanted <= cx.kernel.sysctl(model::Sysctl::MostAsynchronousRequests), Errno::EAGAIN)?;
    let page = cx.place(Placement::Near(GuestAddr(0)), PAGE_SIZE)?;
    require(context(cx, page.start).is_err(), Errno::EAGAIN)?;
    cx.write(to, &page.start)?;
    cx.map(Area::anonymous(page.clone(), Protection::READ | Protection::WRITE))?;
    let context = Context { id: cx.kernel.fresh_id(), capacity, completed: 0 };
    cx.kernel.memory.aio.contexts.insert((cx.space, page.start.0), context);
    Ok(0)
}

fn context(cx: &Call, name: GuestAddr) -> Result<Context, Errno> {
    cx.kernel.memory.aio.contexts.get(&(cx.space, name.0)).copied().ok_or(Errno::EINVAL)
}

fn io_destroy(cx: &mut Call, name: GuestAddr) -> Outcome {
    let id = context(cx, name)?.id;
    cx.kernel.memory.aio.destroy(cx.space, name.0..=name.0);
    cx.unmap(&(name..name + PAGE_SIZE));
    cx.kernel.notify(Channel::Object(id), Ready::HANG_UP);
    Ok(0)
}

/// It pauses within a large request and between many, so the call's note counts the requests that are done.
fn io_submit(cx: &mut Call, name: GuestAddr, count: i64, requests: UserPtr<GuestAddr>) -> Outcome {
    require(count >= 0, Errno::EINVAL)?;
    context(cx, name)?;
    while cx.progress.note < count as u64 {
        if cx.is_turn_over() {
            return cx.pause(0);
        }
        match submit(cx, name, requests.at(cx.progress.note as usize, cx.dialect)) {
            Ok(bytes) => {
                crate::fs::release_claim(cx);
                cx.forget_arguments();
                cx.spend(bytes + crate::turn::cost::TRANSFER);
                (cx.progress.note, cx.progress.done) = (cx.progress.note + 1, 0);
            }
            Err(Stop::Fail(_)) if cx.progress.note > 0 => break,
            Err(stop) => return Err(stop),
        }
    }
    Ok(cx.progress.note)
}

/// Gives the bytes that it moved.
fn submit(cx: &mut Call, name: GuestAddr, entry: UserPtr<GuestAddr>) -> Outcome {
    let address = cx.once(|cx| cx.read(entry))?;
    let request = cx.once(|cx| cx.read(address.cast::<Request>()))?;
    let fds = [Fd(request.fd), Fd(request.event_file)];
    let used = if request.flags & SIGNALS_EVENT_FILE != 0 { &fds } else { &fds[..1] };
    cx.keeping(used, |cx| complete(cx, name, address, &request))
}

fn complete(cx: &mut Call, name: GuestAddr, address: GuestAddr, request: &Request) -> Outcome {
    let context = context(cx, name)?;
    require(context.completed < context.capacity, Errno::EAGAIN)?;
    let event_file =
        (request.flags & SIGNALS_EVENT_FILE != 0).then(|| cx.file(Fd(request.event_file))).transpose()?;
    require(event_file.is_none_or(|file| matches!(file.body, Body::Counter(_))), Errno::EINVAL)?;

    let (result, moved) = match carry_out(cx, request) {
        Ok(count) => (count, count),
        Err(Stop::Fail(errno)) if errno != Errno::EBADF && errno != Errno::EINVAL => (errno.to_register(), 0),
        Err(stop) => return Err(stop),
    };
    let completion = Completion { data: request.data, request: address.0, result, unused: 0 };
    let serial = cx.kernel.fresh_id();
    cx.kernel.memory.aio.complete((cx.space, name.0), serial, completion);
    cx.kernel.notify(Channel::Object(context.id), Ready::READ);
    if let Some(file) = event_file {
        let (mut one, how) =
            (Buffer::kernel(1u64.as_bytes().into()), Transfer { offset: None, nonblocking: true });
        // A counter that is full wakes its reader anyway.
        let _ = file.body.write(cx, &file, &mut one, how);
    }
    Ok(moved)
}

fn carry_out(cx: &mut Call, request: &Request) -> Outcome {
    const READ: u16 = 0;
    const WRITE: u16 = 1;
    const SYNC: u16 = 2;
    const SYNC_DATA: u16 = 3;
    const READ_PIECES: u16 = 7;
    const WRITE_PIECES: u16 = 8;
    let (fd, offset, flags) = (Fd(request.fd), Some(request.offset), request.transfer_flags);
    require(matches!(cx.file(fd)?.body, Body::Regular(_)), Errno::EINVAL)?;
    let buffer = match request.operation {
        READ_PIECES | WRITE_PIECES => Buffer::vectored(cx, request.buffer.cast(), request.len)?,
        _ => Buffer::user(request.buffer, request.len),
    };
    match request.operation {
        READ | READ_PIECES => descriptor::receive(cx, fd, buffer, offset, flags),
        WRITE | WRITE_PIECES => descriptor::send(cx, fd, buffer, offset, flags),
        SYNC | SYNC_DATA => storage::fsync(cx, fd),
        _ => fail(Errno::EINVAL),
    }
}

fn io_getevents(
    cx: &mut Call,
    name: GuestAddr,
    least: i64,
    most: i64,
    to: UserPtr<Completion>,
    timeout: UserPtr<TimeSpec>,
) -> Outcome {
    require((0..=most).contains(&least), Errno::EINVAL)?;
    let timeout = cx.read_timeout(timeout)?;
    let (context, deadline) = (context(cx, name)?, timeout.map(|timeout| cx.deadline_after(timeout)));
    let takes_less =
        deadline.is_some_and(|deadline| deadline <= cx.now()) || context.completed > 0 && cx.is_interrupted();
    if i64::from(context.completed) < least && !takes_less {
        return Wait::on(Channel::Object(context.id)).until(deadline).on_signal(OnSignal::Interrupt).block();
    }
    let completions = cx.kernel.memory.aio.take((cx.space, name.0), most as usize);
    cx.write_bytes(to.addr, completions.as_bytes())?;
    Ok(completions.len() as u64)
}

/// It is always too late.
fn io_cancel(_: &mut Call) -> Outcome {
    fail(Errno::EINVAL)
}
