//! Copying from a file to another descriptor, without a buffer of the program's.

use abi::{Errno, FileOffset, UserPtr};
use linux_raw_sys::general::{IN_ACCESS, IN_MODIFY};

use super::calls;
use crate::call::{Call, Outcome, Stop, fail, require};
use crate::file::{Body, Buffer, Fd, FileId, OpenFile, OpenFlags, Ready, Transfer};
use crate::fs::{CHUNK, LARGEST_SMALL_FILE, STEP, pause_writing, report_transfer};

calls![sendfile, copy_file_range];

const LONGEST_COPY: u64 = 0x7fff_f000;
/// A read and a write, and clearing the room for them however little they move.
const CHUNK_COST: u64 = 4 * crate::turn::cost::TRANSFER;

/// One end of a copy. Its offset is kept in the program's memory, or else is the file's position.
#[derive(Clone, Copy)]
struct End {
    file: FileId,
    offset: UserPtr<FileOffset>,
}

impl End {
    fn position(self, cx: &mut Call) -> Result<u64, Errno> {
        Ok(read_offset(cx, self.offset)?.unwrap_or(cx.kernel.files.open[self.file].position))
    }
}

pub(super) fn read_offset(cx: &mut Call, from: UserPtr<FileOffset>) -> Result<Option<u64>, Errno> {
    cx.read_unless_null(from)?
        .map(|offset| u64::try_from(offset.bytes))
        .transpose()
        .map_err(|_| Errno::EINVAL)
}

fn sendfile(cx: &mut Call, to: Fd, from: Fd, offset: UserPtr<FileOffset>, count: u64) -> Outcome {
    let (source, sink) = source_and_sink(cx, from, to)?;
    require(offset.is_null() || source.body.can_seek(), Errno::ESPIPE)?;
    let is_file = source.body.can_seek() && !matches!(source.body, Body::Directory(_));
    require(is_file && !is_refused_for_appending(cx, &sink) && count as i64 >= 0, Errno::EINVAL)?;
    copy(cx, End { file: source.id, offset }, End { file: sink.id, offset: abi::GuestAddr(0).cast() }, count)
}

fn copy_file_range(
    cx: &mut Call,
    from: Fd,
    from_offset: UserPtr<FileOffset>,
    to: Fd,
    to_offset: UserPtr<FileOffset>,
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
    require(!is_refused_for_appending(cx, &sink), Errno::EBADF)?;
    let (from, to) = (End { file: source.id, offset: from_offset }, End { file: sink.id, offset: to_offset });
    let (start, destination) = (from.position(cx)?, to.position(cx)?);
    if read == written {
        // One step at most, since the file may grow beneath the copy.
        let count = count.min(source.body.stat(cx.kernel, &source).size.saturating_sub(start));
        require(start.abs_diff(destination) >= count, Errno::EINVAL)?;
        return copy(cx, from, to, count.min(STEP));
    }
    copy(cx, from, to, count)
}

/// A call that has moved something must say so.
fn is_refused_for_appending(cx: &Call, sink: &OpenFile) -> bool {
    cx.progress.done == 0 && sink.flags.contains(OpenFlags::APPEND)
}

pub(super) fn source_and_sink(cx: &Call, from: Fd, to: Fd) -> Result<(OpenFile, OpenFile), Errno> {
    let (source, sink) = (cx.file(from)?, cx.file(to)?);
    require(source.flags.readable() && sink.flags.writable(), Errno::EBADF)?;
    Ok((source, sink))
}

fn copy(cx: &mut Call, from: End, to: End, count: u64) -> Outcome {
    let [source, sink] = [from, to].map(|end| cx.kernel.files.open[end.file]);
    let outcome = copy_in_chunks(cx, from, to, count);
    report_transfer(cx, &outcome, &[(&source, IN_ACCESS), (&sink, IN_MODIFY)]);
    outcome
}

fn copy_in_chunks(cx: &mut Call, from: End, to: End, count: u64) -> Outcome {
    let count = count.min(LONGEST_COPY);
    let sink = cx.kernel.files.open[to.file];
    // The call's note is one more than where it began to read. Others may move that position while it waits.
    // One that has only waited for another writer of a file begins after it.
    if cx.progress.note == 0 || cx.progress.done == 0 && matches!(sink.body, Body::Regular(_)) {
        cx.progress.note = from.position(cx)?.saturating_sub(cx.progress.done).saturating_add(1);
    }
    while cx.progress.done < count {
        if cx.is_turn_over() {
            let Body::Regular(regular) = sink.body else { return cx.pause(cx.progress.done) };
            let how = Transfer { offset: (!to.offset.is_null()).then_some(0), nonblocking: true };
            return pause_writing(cx, regular.0, &sink, how);
        }
        // An error is given only once, so it is left for a call that can report it.
        if cx.progress.done > 0 && sink.body.readiness(cx.kernel, &sink, cx.tid).contains(Ready::ERROR) {
            break;
        }
        // The read and the write are calls of their own, with no progress yet.
        let progress = std::mem::take(&mut cx.progress);
        let start = (progress.note - 1).saturating_add(progress.done).min(i64::MAX as u64);
        let outcome = copy_chunk(cx, from, start, to, (count - progress.done).min(CHUNK as u64));
        cx.progress = progress;
        let outcome = match outcome {
            // As on Linux, a pipe gets only what fits, since the caller may be its reader.
            Err(Stop::Fail(Errno::EAGAIN)) if progress.done > 0 && sink.body.as_pipe().is_some() => break,
            Err(Stop::Fail(Errno::EAGAIN)) => sink.wait_for(cx, Ready::WRITE),
            outcome => outcome,
        };
        match outcome {
            Ok(0) => break,
            Ok(moved) => {
                // As on Linux, a timeout counts from the last progress.
                (cx.progress.done, cx.progress.deadline) = (progress.done + moved, None);
                cx.spend(moved + CHUNK_COST);
            }
            Err(stop) => return cx.stop_after(progress.done, stop),
        }
    }
    Ok(cx.progress.done)
}

/// Moves what the sink will take without blocking, and advances both ends by that much.
fn copy_chunk(cx: &mut Call, from: End, start: u64, to: End, len: u64) -> Outcome {
    let (source, sink) = (cx.kernel.files.open[from.file], cx.kernel.files.open[to.file]);
    let destination = read_offset(cx, to.offset)?;
    // Nothing may be sent that the offset can't then account for.
    let is_short = cx.dialect.contains(abi::Dialect::SHORT_SIZES) && !from.offset.is_null();
    let len = if is_short { len.min(LARGEST_SMALL_FILE.saturating_sub(start)) } else { len };
    require(len > 0, Errno::EOVERFLOW)?;
    let mut chunk = Buffer::kernel(vec![0; len as usize]);
    if source.body.read(cx, &source, &mut chunk, Transfer { offset: Some(start), nonblocking: true })? == 0 {
        return Ok(0);
    }
    let mut chunk = Buffer::kernel(chunk.into_bytes());
    let moved =
        sink.body.write(cx, &sink, &mut chunk, Transfer { offset: destination, nonblocking: true })?;
    if let Some(destination) = destination {
        cx.write(to.offset, &FileOffset { bytes: (destination + moved) as i64 })?;
    }
    let end = start.saturating_add(moved).min(i64::MAX as u64);
    if from.offset.is_null() {
        cx.kernel.files.open[source.id].position = end;
    }
    cx.write_unless_null(from.offset, &FileOffset { bytes: end as i64 })?;
    Ok(moved)
}
