//! Copying from a file to another descriptor, without a buffer of the program's.

use abi::{Errno, UserPtr};

use super::calls;
use crate::call::{Call, Outcome, Stop, fail, require};
use crate::file::{Body, Buffer, Fd, OpenFile, OpenFlags, Ready, Transfer};
use crate::fs::{CHUNK, STEP};
use crate::wait::Wait;

calls![sendfile, copy_file_range];

const LONGEST_COPY: u64 = 0x7fff_f000;
/// A read and a write, and clearing the room for them however little they move.
const CHUNK_COST: u64 = 4 * crate::turn::cost::TRANSFER;

/// One end of a copy. Its offset is kept in the program's memory, or else is the file's position.
#[derive(Clone, Copy)]
struct End {
    fd: Fd,
    offset: UserPtr<i64>,
}

impl End {
    fn position(self, cx: &mut Call) -> Result<u64, Errno> {
        Ok(read_offset(cx, self.offset)?.unwrap_or(cx.file(self.fd)?.position))
    }
}

pub(super) fn read_offset(cx: &mut Call, from: UserPtr<i64>) -> Result<Option<u64>, Errno> {
    cx.read_unless_null(from)?.map(u64::try_from).transpose().map_err(|_| Errno::EINVAL)
}

fn sendfile(cx: &mut Call, to: Fd, from: Fd, offset: UserPtr<i64>, count: u64) -> Outcome {
    let (source, sink) = source_and_sink(cx, from, to)?;
    require(offset.is_null() || source.body.can_seek(), Errno::ESPIPE)?;
    let is_file = source.body.can_seek() && !matches!(source.body, Body::Directory(_));
    require(is_file && !sink.flags.contains(OpenFlags::APPEND) && count as i64 >= 0, Errno::EINVAL)?;
    copy(cx, End { fd: from, offset }, End { fd: to, offset: abi::GuestAddr(0).cast() }, count)
}

fn copy_file_range(
    cx: &mut Call,
    from: Fd,
    from_offset: UserPtr<i64>,
    to: Fd,
    to_offset: UserPtr<i64>,
    count: u64,
    flags: u32,
) -> Outcome {
    let (source, sink) = source_and_sink(cx, from, to)?;
    require(flags == 0, Errno::EINVAL)?;
    let (read, written) = match (source.body, sink.body) {
        (Body::Regular(read), Body::Regular(written)) => (read.0, written.0),
        (Body::Directory(_), _) => return fail(Errno::EISDIR),
        (Body::Proc(_), _) => return fail(Errno::EXDEV),
        _ => return fail(Errno::EINVAL),
    };
    require(!sink.flags.contains(OpenFlags::APPEND), Errno::EBADF)?;
    let (from, to) = (End { fd: from, offset: from_offset }, End { fd: to, offset: to_offset });
    let (start, destination) = (from.position(cx)?, to.position(cx)?);
    if read == written {
        // One step at most, since the file may grow beneath the copy.
        let count = count.min(source.body.stat(cx.kernel, &source).size.saturating_sub(start));
        require(start.abs_diff(destination) >= count, Errno::EINVAL)?;
        return copy(cx, from, to, count.min(STEP));
    }
    copy(cx, from, to, count)
}

pub(super) fn source_and_sink(cx: &Call, from: Fd, to: Fd) -> Result<(OpenFile, OpenFile), Errno> {
    let (source, sink) = (cx.file(from)?, cx.file(to)?);
    require(source.flags.readable() && sink.flags.writable(), Errno::EBADF)?;
    Ok((source, sink))
}

fn copy(cx: &mut Call, from: End, to: End, count: u64) -> Outcome {
    let count = count.min(LONGEST_COPY);
    let sink = cx.file(to.fd)?;
    while cx.progress.done < count {
        if cx.is_turn_over() {
            return cx.pause(cx.progress.done);
        }
        // The read and the write are calls of their own, with no progress yet.
        let progress = std::mem::take(&mut cx.progress);
        let outcome = copy_chunk(cx, from, to, (count - progress.done).min(CHUNK as u64));
        cx.progress = progress;
        match (outcome, sink.body.channel(cx.kernel, cx.tid)) {
            (Ok(0), _) => break,
            (Ok(moved), _) => {
                cx.progress.done += moved;
                cx.spend(moved + CHUNK_COST);
            }
            (Err(Stop::Pause), _) => return Err(Stop::Pause),
            (Err(Stop::Fail(Errno::EAGAIN)), Some(channel)) if !sink.is_nonblocking() => {
                return Wait::default().or(channel, Ready::WRITE).block();
            }
            (Err(_), _) if progress.done > 0 => break,
            (Err(stop), _) => return Err(stop),
        }
    }
    Ok(cx.progress.done)
}

/// Moves what the sink will take without blocking, and advances both ends by that much.
fn copy_chunk(cx: &mut Call, from: End, to: End, len: u64) -> Outcome {
    let (source, sink) = (cx.file(from.fd)?, cx.file(to.fd)?);
    let (start, destination) = (from.position(cx)?, read_offset(cx, to.offset)?);
    let mut chunk = Buffer::kernel(vec![0; len as usize]);
    if source.body.read(cx, &source, &mut chunk, Transfer { offset: Some(start), nonblocking: true })? == 0 {
        return Ok(0);
    }
    let mut chunk = Buffer::kernel(chunk.into_bytes());
    let moved =
        sink.body.write(cx, &sink, &mut chunk, Transfer { offset: destination, nonblocking: true })?;
    if let Some(destination) = destination {
        cx.write(to.offset, &((destination + moved) as i64))?;
    }
    let end = start.saturating_add(moved).min(i64::MAX as u64);
    if from.offset.is_null() {
        cx.kernel.files.open[source.id].position = end;
    }
    cx.write_unless_null(from.offset, &(end as i64))?;
    Ok(moved)
}
