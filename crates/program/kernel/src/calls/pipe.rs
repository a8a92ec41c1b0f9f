//! Making pipes, and moving bytes through them on the program's behalf. Where Linux lends pages, we copy.

use abi::{Errno, FileOffset, IoVec, UserPtr};
use linux_raw_sys::general::{
    IN_ACCESS, IN_MODIFY, SPLICE_F_GIFT, SPLICE_F_MORE, SPLICE_F_MOVE, SPLICE_F_NONBLOCK,
};

use super::calls;
use super::copying::{read_offset, source_and_sink};
use crate::call::{Call, Outcome, Stop, fail, require};
use crate::file::{Body, Buffer, Fd, OpenFile, OpenFlags, Ready, Transfer};
use crate::fs::report_transfer;
use crate::net::{Kind, Socket};
use crate::pipe::Pipe;

calls![pipe, pipe2: "no packet mode (O_DIRECT)", splice, tee, vmsplice];

/// The most that one call moves.
const STEP: usize = crate::turn::TURN as usize;

fn pipe(cx: &mut Call, ends: UserPtr<[i32; 2]>) -> Outcome {
    pipe2(cx, ends, OpenFlags::empty())
}

fn pipe2(cx: &mut Call, ends: UserPtr<[i32; 2]>, flags: OpenFlags) -> Outcome {
    require((OpenFlags::CLOSE_ON_EXEC | OpenFlags::NONBLOCK).contains(flags), Errno::EINVAL)?;
    let writing = flags | OpenFlags::WRITE_ONLY;
    let pipe = Pipe::create(cx, flags).reopen(cx, writing);
    cx.install_pair(ends, [(Body::Pipe(pipe), flags), (Body::Pipe(pipe), writing)])?;
    Ok(0)
}

fn splice(
    cx: &mut Call,
    from: Fd,
    from_offset: UserPtr<FileOffset>,
    to: Fd,
    to_offset: UserPtr<FileOffset>,
    len: usize,
    flags: u32,
) -> Outcome {
    if len == 0 {
        return Ok(0);
    }
    let nonblocking = is_nonblocking(flags)?;
    let (source, sink) = source_and_sink(cx, from, to)?;
    require(source.body.as_pipe().is_none() || from_offset.is_null(), Errno::ESPIPE)?;
    require(sink.body.as_pipe().is_none() || to_offset.is_null(), Errno::ESPIPE)?;
    // If a pipe is not to be waited for, neither is what stands for one at the other end.
    let nonblocking =
        nonblocking || [&source, &sink].iter().any(|it| is_pipe_to_program(it) && it.is_nonblocking());
    let count = match (source.body.as_pipe(), sink.body.as_pipe()) {
        (Some(pipe), Some(_)) => {
            let count = duplicate(cx, &source, &sink, len, nonblocking)?;
            pipe.consume(cx.kernel, count as usize);
            count
        }
        (Some(pipe), None) => {
            require(can_splice(&sink) && !sink.flags.contains(OpenFlags::APPEND), Errno::EINVAL)?;
            if pipe.await_bytes(cx, nonblocking)? == 0 {
                return Ok(0);
            }
            let mut buffer = Buffer::kernel(pipe.peek(cx.kernel, len.min(STEP)));
            let count = transfer(cx, &sink, to_offset, Ready::WRITE, &mut buffer, false)?;
            pipe.consume(cx.kernel, count as usize);
            count
        }
        (None, Some(pipe)) => {
            require(can_splice(&source), Errno::EINVAL)?;
            let room = pipe.await_room(cx, 1, nonblocking)?;
            let mut buffer = Buffer::kernel(vec![0; len.min(room).min(STEP)]);
            let nonblocking = nonblocking && heeds_flag_of_splice(&source);
            let count = transfer(cx, &source, from_offset, Ready::READ, &mut buffer, nonblocking)?;
            pipe.push(cx.kernel, &buffer.into_bytes());
            count
        }
        (None, None) => return fail(Errno::EINVAL),
    };
    report_transfer(cx, &Ok(count), &[(&sink, IN_MODIFY), (&source, IN_ACCESS)]);
    Ok(count)
}

fn is_pipe_to_program(file: &OpenFile) -> bool {
    matches!(file.body, Body::Pipe(_) | Body::Console(_))
}

/// From any other source, Linux reads as that file's own `O_NONBLOCK` says.
fn heeds_flag_of_splice(source: &OpenFile) -> bool {
    is_pipe_to_program(source)
        || matches!(source.body, Body::Socket(it @ Socket::Unix(_)) if it.kind() == Kind::Stream)
}

/// Checked before any wait for the pipe.
fn can_splice(file: &OpenFile) -> bool {
    use Body::{Console, Device, Proc, Regular, Socket, Terminal};
    matches!(file.body, Regular(_) | Device(_) | Proc(_) | Console(_) | Socket(_) | Terminal(_))
}

/// Reads or writes the side of a splice that is no pipe. It waits only if nothing could be moved.
fn transfer(
    cx: &mut Call,
    file: &OpenFile,
    at: UserPtr<FileOffset>,
    way: Ready,
    buffer: &mut Buffer,
    nonblocking: bool,
) -> Outcome {
    let offset = read_offset(cx, at)?;
    require(offset.is_none() || file.body.can_seek(), Errno::EINVAL)?;
    let how = Transfer { offset, nonblocking: true };
    let outcome = match way {
        Ready::READ => file.body.read(cx, file, buffer, how),
        _ => file.body.write(cx, file, buffer, how),
    };
    match (outcome, offset) {
        (Err(Stop::Fail(Errno::EAGAIN)), _) if !nonblocking => file.wait_for(cx, way),
        (Ok(count), Some(offset)) => {
            // The bytes have moved, and the caller has to account for them whatever happens here.
            let _ = cx.write(at, &FileOffset { bytes: (offset + count) as i64 });
            Ok(count)
        }
        (outcome, _) => outcome,
    }
}

fn tee(cx: &mut Call, from: Fd, to: Fd, len: usize, flags: u32) -> Outcome {
    let nonblocking = is_nonblocking(flags)?;
    let (source, sink) = source_and_sink(cx, from, to)?;
    let nonblocking = nonblocking || source.is_nonblocking() || sink.is_nonblocking();
    let outcome = duplicate(cx, &source, &sink, len, nonblocking);
    report_transfer(cx, &outcome, &[(&source, IN_ACCESS), (&sink, IN_MODIFY)]);
    outcome
}

fn duplicate(cx: &mut Call, source: &OpenFile, sink: &OpenFile, len: usize, nonblocking: bool) -> Outcome {
    let pipes = source.body.as_pipe().zip(sink.body.as_pipe()).filter(|(source, sink)| source != sink);
    let (source, sink) = pipes.ok_or(Errno::EINVAL)?;
    if len == 0 || source.await_bytes(cx, nonblocking)? == 0 {
        return Ok(0);
    }
    let room = sink.await_room(cx, 1, nonblocking)?;
    let bytes = source.peek(cx.kernel, len.min(room));
    sink.push(cx.kernel, &bytes);
    Ok(bytes.len() as u64)
}

fn vmsplice(cx: &mut Call, fd: Fd, vector: UserPtr<IoVec>, count: u64, flags: u32) -> Outcome {
    let nonblocking = is_nonblocking(flags)?;
    let file = cx.file(fd)?;
    let pipe = file.body.as_pipe().ok_or(Errno::EBADF)?;
    let mut buffer = Buffer::vectored(cx, vector, count)?;
    if buffer.remaining() == 0 {
        return Ok(0);
    }
    if !file.flags.writable() {
        let outcome = file.body.read(cx, &file, &mut buffer, Transfer { offset: None, nonblocking });
        report_transfer(cx, &outcome, &[(&file, IN_ACCESS)]);
        return outcome;
    }
    let mut bytes = vec![0; pipe.await_room(cx, 1, nonblocking)?.min(buffer.remaining())];
    let count = buffer.take(&mut cx.guest(), &mut bytes)?;
    pipe.push(cx.kernel, &bytes[..count]);
    report_transfer(cx, &Ok(count as u64), &[(&file, IN_MODIFY)]);
    Ok(count as u64)
}

fn is_nonblocking(flags: u32) -> Result<bool, Errno> {
    require(
        flags & !(SPLICE_F_MOVE | SPLICE_F_NONBLOCK | SPLICE_F_MORE | SPLICE_F_GIFT) == 0,
        Errno::EINVAL,
    )?;
    Ok(flags & SPLICE_F_NONBLOCK != 0)
}
