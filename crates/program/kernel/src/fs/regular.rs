//! An open regular file.

use abi::{Errno, GuestAddr};
use linux_raw_sys::general::*;
use linux_raw_sys::ioctl::FIONREAD;
use serde::{Deserialize, Serialize};

use super::claims::{Claim, await_position, await_writers};
use super::contents::{self, CHUNK, LARGEST_FILE, LARGEST_SMALL_FILE, STEP};
use super::inode::Data;
use super::{InodeId, Node, Via};
use crate::Kernel;
use crate::call::{Call, Outcome, fail, require};
use crate::file::{Buffer, Contents, FileOps, OpenFile, OpenFlags, Stat, Transfer};
use crate::memory::Sharing;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RegularFile(pub InodeId);

impl RegularFile {
    fn size(self, kernel: &Kernel) -> u64 {
        kernel.fs.tree.inodes[self.0].regular().size
    }

    fn add_seals(self, cx: &mut Call, file: &OpenFile, added: u32) -> Result<(), Errno> {
        const ALL: u32 =
            F_SEAL_SEAL | F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_WRITE | F_SEAL_FUTURE_WRITE | F_SEAL_EXEC;
        require(file.flags.writable(), Errno::EPERM)?;
        let regular = cx.kernel.fs.tree.inodes[self.0].regular();
        let seals = regular.seals.filter(|_| added & !ALL == 0).ok_or(Errno::EINVAL)?;
        require(seals & F_SEAL_SEAL == 0, Errno::EPERM)?;
        if let (&Data::Object(object), F_SEAL_WRITE) = (&regular.data, added & !seals & F_SEAL_WRITE) {
            let mut views =
                contents::mappings_of(cx.kernel, object).into_iter().filter_map(|(_, area)| area.view);
            require(views.all(|view| view.sharing != Sharing::Shared { may_write: true }), Errno::EBUSY)?;
        }
        cx.kernel.fs.tree.inodes[self.0].regular_mut().seals = Some(seals | added);
        Ok(())
    }
}

/// For a change through an open file. `O_DIRECT` promises less, but is enough on many disks, and programs count on that.
pub(crate) fn sync_if_asked(cx: &mut Call, file: &OpenFile) {
    if file.flags.intersects(OpenFlags::DATA_SYNC | OpenFlags::FILE_SYNC | OpenFlags::DIRECT) {
        cx.host.require_disk();
    }
}

/// Moves up to `len` bytes at `start`, a chunk at a time. `copy` returns how much of a chunk it moved.
fn transfer(
    cx: &mut Call,
    start: u64,
    len: u64,
    mut copy: impl FnMut(&mut Call, u64, &mut [u8]) -> Result<usize, Errno>,
) -> Result<u64, Errno> {
    let len = len.min(STEP);
    let (mut chunk, mut moved) = (vec![0; CHUNK.min(len as usize)], 0);
    while moved < len {
        chunk.truncate((len - moved) as usize);
        let count = match copy(cx, start + moved, &mut chunk) {
            Err(errno) if moved + cx.progress.done == 0 => return Err(errno),
            outcome => outcome.unwrap_or(0),
        };
        moved += count as u64;
        if count < chunk.len() {
            break;
        }
    }
    Ok(moved)
}

/// Ends a step that moved `moved` bytes at `start`, and with it the call, unless there is more to do.
fn finish_step(
    cx: &mut Call,
    file: &OpenFile,
    how: Transfer,
    start: u64,
    moved: u64,
    buffer: &Buffer,
    claim: Claim,
) -> Outcome {
    if how.offset.is_none() && moved > 0 {
        cx.kernel.files.open[file.id].position = start + moved;
    }
    let done = cx.progress.done + moved;
    if moved < STEP || buffer.remaining() == 0 { Ok(done) } else { claim.pause(cx, done) }
}

impl FileOps for RegularFile {
    fn name(&self, kernel: &Kernel, file: &OpenFile) -> Vec<u8> {
        kernel.fs.describe(self.0, Some(file.id))
    }

    fn read(&self, cx: &mut Call, file: &OpenFile, buffer: &mut Buffer, how: Transfer) -> Outcome {
        let claim = Claim::for_reading(file, how).await_others(cx, buffer.remaining())?;
        buffer.skip(cx.progress.done as usize);
        buffer.go_up_to_fault();
        let start = how.offset.map_or(file.position, |offset| offset + cx.progress.done);
        let len = self.size(cx.kernel).saturating_sub(start).min(buffer.remaining() as u64);
        let moved = transfer(cx, start, len, |cx, offset, chunk| {
            contents::read_at(cx, self.0, offset, chunk)?;
            buffer.put(&mut cx.guest(), chunk)
        })?;
        if moved > 0 {
            super::note_access(cx, file, self.0);
        }
        finish_step(cx, file, how, start, moved, buffer, claim)
    }

    fn write(&self, cx: &mut Call, file: &OpenFile, buffer: &mut Buffer, how: Transfer) -> Outcome {
        buffer.skip(cx.progress.done as usize);
        buffer.go_up_to_fault();
        if buffer.remaining() == 0 {
            return Ok(0);
        }
        let claim = Claim::for_writing(self.0, file, how).await_others(cx, buffer.remaining())?;
        let start = match how.offset {
            _ if file.flags.contains(OpenFlags::APPEND) => self.size(cx.kernel),
            Some(offset) => offset + cx.progress.done,
            None => file.position,
        };
        let largest =
            if file.flags.contains(OpenFlags::LARGE_FILE) { LARGEST_FILE } else { LARGEST_SMALL_FILE };
        if cx.progress.done > 0 && start >= cx.limit(RLIMIT_FSIZE).min(largest) {
            return Ok(cx.progress.done);
        }
        let room = contents::room_from(cx, start)?.min(largest.saturating_sub(start));
        crate::call::require(room > 0, Errno::EFBIG)?;
        let len = room.min(buffer.remaining() as u64);
        let moved = transfer(cx, start, len, |cx, offset, chunk| {
            let count = buffer.take(&mut cx.guest(), chunk)?;
            contents::write_at(cx, self.0, offset, &chunk[..count]).map(|()| count)
        })?;
        contents::note_write(cx, self.0, &Via::File(file.id));
        sync_if_asked(cx, file);
        finish_step(cx, file, how, start, moved, buffer, claim)
    }

    fn can_seek(&self) -> bool {
        true
    }

    fn seek(&self, cx: &mut Call, file: &OpenFile, offset: i64, whence: u32) -> Outcome {
        await_position(cx, file)?;
        let size = self.size(cx.kernel);
        let position = match whence {
            SEEK_CUR => file.position.checked_add_signed(offset),
            SEEK_END => size.checked_add_signed(offset),
            SEEK_DATA | SEEK_HOLE if offset as u64 >= size => return fail(Errno::ENXIO),
            SEEK_DATA | SEEK_HOLE => {
                Some(cx.kernel.fs.seek(self.0, offset as u64, whence == SEEK_DATA).ok_or(Errno::ENXIO)?)
            }
            _ => u64::try_from(offset).ok(),
        };
        let position = position.filter(|position| *position <= LARGEST_FILE).ok_or(Errno::EINVAL)?;
        if position != file.position {
            cx.kernel.files.open[file.id].position = position;
        }
        Ok(position)
    }

    fn stat(&self, kernel: &Kernel, _: &OpenFile) -> Stat {
        Node::Inode(self.0).stat(kernel)
    }

    fn ioctl(&self, cx: &mut Call, file: &OpenFile, request: u32, argument: GuestAddr) -> Outcome {
        require(request == FIONREAD, Errno::ENOTTY)?;
        cx.write(argument.cast(), &(self.size(cx.kernel).wrapping_sub(file.position) as i32))?;
        Ok(0)
    }

    fn control(&self, cx: &mut Call, file: &OpenFile, command: u32, argument: u64) -> Outcome {
        match command {
            F_GET_SEALS => Ok(cx.kernel.fs.tree.inodes[self.0].regular().seals.ok_or(Errno::EINVAL)?.into()),
            F_ADD_SEALS => {
                await_writers(cx, self.0)?;
                Ok(self.add_seals(cx, file, argument as u32).map(|()| 0)?)
            }
            _ => fail(Errno::EINVAL),
        }
    }

    /// A file that is open for writing leaves the base, so that the mapping shows what is written later.
    fn map(&self, cx: &mut Call, file: &OpenFile, may_write: bool) -> Result<Contents, Errno> {
        if let (&Data::Blob(blob), false) =
            (&cx.kernel.fs.tree.inodes[self.0].regular().data, file.flags.writable())
        {
            return Ok(Contents::Blob(blob));
        }
        if may_write {
            contents::require_unsealed(cx, self.0, F_SEAL_WRITE | F_SEAL_FUTURE_WRITE)?;
        }
        let object = contents::object_of(cx, self.0)?;
        cx.kernel.fs.tree.inodes[self.0].regular_mut().was_mapped = true;
        Ok(Contents::Object(object))
    }
}
