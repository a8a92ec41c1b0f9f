//! Linux's own asynchronous I/O. Only a poll ends later than it is submitted. Files are in memory, and a transfer on
//! a pipe or a socket waits within `io_submit`, as on Linux.

use abi::{Errno, GuestAddr, TimeSpec, UserPtr};
use model::Sysctl;

use super::poll::MaskArgument;
use super::{calls, descriptor, storage};
use crate::call::{Call, Outcome, Stop, fail, require};
use crate::file::{Body, Buffer, Fd, OpenFile, Ready};
use crate::memory::aio::{Context, Receipt};
use crate::wait::{OnSignal, Wait};

calls![io_setup, io_destroy, io_submit, io_getevents, io_pgetevents, io_cancel];

const LARGEST_CAPACITY: u32 = 1 << 22;
const SIGNALS_EVENT_FILE: u32 = 1;

const READ: u16 = 0;
const WRITE: u16 = 1;
const SYNC: u16 = 2;
const SYNC_DATA: u16 = 3;
const POLL: u16 = 5;
const READ_PIECES: u16 = 7;
const WRITE_PIECES: u16 = 8;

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

impl Request {
    /// A request that has been submitted has zero there.
    fn key_of(request: GuestAddr) -> UserPtr<u32> {
        (request + std::mem::offset_of!(Request, key) as u64).cast()
    }

    fn has_range(&self) -> bool {
        (self.len, self.offset, self.transfer_flags) != (0, 0, 0)
    }
}

fn io_setup(cx: &mut Call, capacity: u32, to: UserPtr<GuestAddr>) -> Outcome {
    require(cx.read(to)?.is_null() && (1..=LARGEST_CAPACITY).contains(&capacity), Errno::EINVAL)?;
    let wanted = cx.kernel.memory.aio.total_capacity() + u64::from(capacity);
    require(wanted <= cx.kernel.sysctl(Sysctl::MostAsynchronousRequests), Errno::EAGAIN)?;
    Context::create(cx, capacity, to)?;
    Ok(0)
}

fn io_destroy(cx: &mut Call, name: GuestAddr) -> Outcome {
    Context::named(cx, name)?.destroy(cx);
    Ok(0)
}

/// It pauses within a large request and between many. The lower half of its note counts the requests that are
/// done, and the upper half is the note of the one that is under way.
fn io_submit(cx: &mut Call, name: GuestAddr, count: i64, requests: UserPtr<GuestAddr>) -> Outcome {
    require(count >= 0, Errno::EINVAL)?;
    let mut submitted = cx.progress.note & u64::from(u32::MAX);
    let context = match Context::named(cx, name) {
        Err(_) if submitted > 0 => return Ok(submitted),
        found => found?,
    };
    while submitted < count.min(i32::MAX.into()) as u64 {
        if cx.is_turn_over() {
            return cx.pause(0);
        }
        cx.progress.note >>= 32;
        match submit(cx, context, requests.at(submitted as usize, cx.dialect)) {
            Ok(bytes) => {
                crate::fs::release_claim(cx);
                cx.kernel.end_terminal_write(cx.tid);
                cx.forget_arguments();
                cx.spend(bytes + crate::turn::cost::TRANSFER);
                submitted += 1;
                (cx.progress.note, cx.progress.done, cx.progress.deadline) = (submitted, 0, None);
            }
            Err(Stop::Fail(_)) if submitted > 0 => break,
            Err(stop) => {
                cx.progress.note = cx.progress.note << 32 | submitted;
                return Err(stop);
            }
        }
    }
    Ok(submitted)
}

/// Gives the bytes that it moved.
fn submit(cx: &mut Call, context: Context, entry: UserPtr<GuestAddr>) -> Outcome {
    let address = cx.once(|cx| cx.read(entry))?;
    let request = cx.once(|cx| cx.read(address.cast::<Request>()))?;
    require(request.reserved == 0 && request.len as i64 >= 0, Errno::EINVAL)?;
    let fds = [Fd(request.fd), Fd(request.event_file)];
    let used = if request.flags & SIGNALS_EVENT_FILE != 0 { &fds } else { &fds[..1] };
    cx.keeping(used, |cx| carry_out(cx, context, address, &request))
}

fn carry_out(cx: &mut Call, context: Context, address: GuestAddr, request: &Request) -> Outcome {
    // A transfer that has begun has its result in any case.
    require(cx.progress.done > 0 || context.has_room(cx), Errno::EAGAIN)?;
    let file = cx.file(Fd(request.fd))?;
    let counter =
        (request.flags & SIGNALS_EVENT_FILE != 0).then(|| cx.file(Fd(request.event_file))).transpose()?;
    require(counter.is_none_or(|file| matches!(file.body, Body::Counter(_))), Errno::EINVAL)?;
    if request.key != 0 {
        cx.write(Request::key_of(address), &0)?;
    }
    let is_regular = matches!(file.body, Body::Regular(_));
    if context.is_old(cx) && (request.operation == POLL || !is_regular) {
        cx.kernel
            .tasks
            .note_unsupported("io_submit of this kind, in a context from before the upgrade".into());
        return fail(Errno::EINVAL);
    }
    let receipt = Receipt { data: request.data, request: address, counter: counter.map(|file| file.id) };
    let outcome = match request.operation {
        POLL => return poll(cx, context, &file, request, receipt),
        SYNC | SYNC_DATA => {
            require(request.buffer.is_null() && !request.has_range(), Errno::EINVAL)?;
            Ok(storage::fsync(cx, Fd(request.fd))?)
        }
        READ | WRITE => transfer(cx, &file, request, Buffer::user(request.buffer, request.len))?,
        READ_PIECES | WRITE_PIECES => {
            let buffer = Buffer::vectored(cx, request.buffer.cast(), request.len)?;
            transfer(cx, &file, request, buffer)?
        }
        _ => return fail(Errno::EINVAL),
    };
    context.complete(cx, receipt, outcome.unwrap_or_else(Errno::to_register));
    Ok(outcome.unwrap_or(0))
}

/// Gives the request's result, unless it is to be refused or has yet to end.
fn transfer(
    cx: &mut Call,
    file: &OpenFile,
    request: &Request,
    buffer: Buffer,
) -> Outcome<Result<u64, Errno>> {
    let has_bytes =
        !matches!(file.body, Body::Directory(_) | Body::Epoll(_) | Body::Process(_) | Body::PosixQueue(_));
    require(has_bytes && request.offset >= 0, Errno::EINVAL)?;
    let direction =
        if matches!(request.operation, READ | READ_PIECES) { descriptor::receive } else { descriptor::send };
    let offset = file.body.can_seek().then_some(request.offset);
    match direction(cx, Fd(request.fd), buffer, offset, request.transfer_flags) {
        Ok(count) => Ok(Ok(count)),
        Err(Stop::Fail(errno @ (Errno::EBADF | Errno::EOPNOTSUPP))) => fail(errno),
        Err(Stop::Fail(Errno::EINVAL)) if offset.is_some() => fail(Errno::EINVAL),
        Err(Stop::Fail(errno)) => Ok(Err(errno)),
        // The call as a whole is never made anew, since the requests before this one have been carried out.
        Err(Stop::Block(wait)) if wait.on_signal != OnSignal::Defer && cx.is_interrupted() => {
            Ok(Some(cx.progress.done).filter(|&done| done > 0).ok_or(Errno::EINTR))
        }
        Err(stop) => Err(stop),
    }
}

fn poll(cx: &mut Call, context: Context, file: &OpenFile, request: &Request, receipt: Receipt) -> Outcome {
    let events =
        u16::try_from(request.buffer.0).ok().filter(|_| !request.has_range()).ok_or(Errno::EINVAL)?;
    let wanted = Ready::from_bits_truncate(events.into()) | Ready::ERROR | Ready::HANG_UP;
    let ready = file.body.readiness(cx.kernel, file, cx.tid) & wanted;
    if ready.is_empty() {
        let channel = file.body.channel(cx.kernel, cx.tid).ok_or(Errno::EINVAL)?;
        cx.require_memory(Errno::EAGAIN)?;
        context.add_poll(cx, (file, channel), wanted, receipt);
    } else {
        context.complete(cx, receipt, ready.bits().into());
    }
    Ok(0)
}

fn io_getevents(
    cx: &mut Call,
    name: GuestAddr,
    least: i64,
    most: i64,
    to: GuestAddr,
    timeout: UserPtr<TimeSpec>,
) -> Outcome {
    require((0..=most).contains(&least), Errno::EINVAL)?;
    let timeout = cx.read_timeout(timeout)?;
    let (context, deadline) = (Context::named(cx, name)?, timeout.map(|timeout| cx.deadline_after(timeout)));
    let (waiting, is_interrupted) = (context.waiting(cx), cx.is_interrupted());
    let is_over = deadline.is_some_and(|deadline| deadline <= cx.now()) || is_interrupted;
    if i64::from(waiting) < least && !is_over {
        return Wait::on(context.changes()).until(deadline).on_signal(OnSignal::Interrupt).block();
    }
    let count = context.take(cx, most as usize, to)?;
    require(count > 0 || !is_interrupted, Errno::EINTR)?;
    Ok(count as u64)
}

fn io_pgetevents(
    cx: &mut Call,
    name: GuestAddr,
    least: i64,
    most: i64,
    to: GuestAddr,
    timeout: UserPtr<TimeSpec>,
    mask: UserPtr<MaskArgument>,
) -> Outcome {
    cx.require_upgrade("io_pgetevents", Errno::ENOSYS)?;
    if !cx.progress.resumed {
        let MaskArgument { mask, size } = cx.read_unless_null(mask)?.unwrap_or_default();
        cx.mask_signals_for_call(mask.cast(), size)?;
    }
    io_getevents(cx, name, least, most, to, timeout)
}

/// Only a poll can still be pending. Its result comes like any other.
fn io_cancel(cx: &mut Call, name: GuestAddr, request: GuestAddr) -> Outcome {
    require(cx.read(Request::key_of(request))? == 0, Errno::EINVAL)?;
    fail(if Context::named(cx, name)?.cancel_poll(cx, request) { Errno::EINPROGRESS } else { Errno::EINVAL })
}
