//! The bytes of regular files. A file of the base is copied into the image when it is first changed.

use std::ops::Range;

use abi::{Errno, GuestAddr, PAGE_SIZE, Signal};
use linux_raw_sys::general::*;
use state::ObjectId;

use super::inode::Data;
use super::{InodeId, Regular, report};
use crate::Kernel;
use crate::call::{Call, Outcome, require};
use crate::file::{Body, Contents};
use crate::memory::{Area, SpaceId, View};

/// Well inside an object, even with a mapping that runs past the end.
pub(super) const LARGEST_FILE: u64 = 1 << 46;
/// How much is copied at a time.
pub(crate) const CHUNK: usize = 64 << 10;
/// A longer transfer pauses after each step, so that epochs and other threads go on meanwhile.
pub(crate) const STEP: u64 = crate::turn::TURN;
/// Files leave this fraction of the memory limit free, so that the program lives to see `ENOSPC`.
const RESERVED_SHARE: u64 = 32;

fn regular<'a>(cx: &'a Call, id: InodeId) -> &'a Regular {
    cx.kernel.fs.tree.inodes[id].regular()
}

pub(crate) fn free_space(cx: &Call) -> u64 {
    let limit = cx.host.machine().memory_limit;
    (limit - limit / RESERVED_SHARE).saturating_sub(cx.memory_used())
}

/// Fills `into` from a range within an open file.
pub(super) fn read_at(cx: &mut Call, id: InodeId, offset: u64, into: &mut [u8]) -> Result<(), Errno> {
    match regular(cx, id).data {
        Data::Object(object) => cx.host.read_object(object, offset, into),
        Data::Blob(blob) => cx.host.read_blob(blob, offset, into)?,
        Data::Zeros => into.fill(0),
        Data::Unpinned(_) => unreachable!("opening a file pins it"),
    }
    Ok(())
}

pub(super) fn write_at(cx: &mut Call, id: InodeId, offset: u64, bytes: &[u8]) -> Result<(), Errno> {
    let (len, &Regular { size, allocated, .. }) = (bytes.len() as u64, regular(cx, id));
    let new_size = size.max(offset + len);
    require_unsealed(
        cx,
        id,
        F_SEAL_WRITE | F_SEAL_FUTURE_WRITE | if new_size > size { F_SEAL_GROW } else { 0 },
    )?;
    let new_allocated = new_size.min(allocated + len.next_multiple_of(PAGE_SIZE));
    require(new_allocated.saturating_sub(allocated) <= free_space(cx), Errno::ENOSPC)?;
    let object = object_of(cx, id)?;
    if cx.host.write_object(object, offset, bytes).is_err() {
        cx.host.zero_object(object, size..new_size);
        return Err(Errno::ENOSPC);
    }
    let file = cx.kernel.fs.tree.inodes[id].regular_mut();
    (file.size, file.allocated) = (new_size, new_allocated);
    Ok(())
}

pub(crate) fn resize(cx: &mut Call, id: InodeId, size: u64) -> Result<(), Errno> {
    if size == 0 && matches!(regular(cx, id).data, Data::Unpinned(_) | Data::Blob(_)) {
        let old = std::mem::take(cx.kernel.fs.tree.inodes[id].regular_mut());
        old.copying.into_iter().for_each(|(object, _)| cx.host.drop_object(object));
        move_mappings_off_blob(cx, id)?;
    }
    cx.kernel.fs.tree.pin(cx.host.base(), id)?;
    let old_size = regular(cx, id).size;
    if size > old_size {
        require_unsealed(cx, id, F_SEAL_GROW)?;
        room_from(cx, size - 1)?;
    } else if size < old_size {
        require_unsealed(cx, id, F_SEAL_SHRINK)?;
    }
    if size != old_size && !matches!(regular(cx, id).data, Data::Zeros) {
        let object = object_of(cx, id)?;
        if size < old_size && regular(cx, id).was_mapped {
            // What is past the new end must fault again, and then get SIGBUS.
            for (space, area) in mappings_of(cx.kernel, object) {
                cx.host.unmap(space, area.start..area.end);
            }
        }
        cx.host.zero_object(object, size.min(old_size)..old_size.next_multiple_of(PAGE_SIZE));
    }
    let file = cx.kernel.fs.tree.inodes[id].regular_mut();
    (file.size, file.allocated) = (size, if file.was_mapped { size } else { file.allocated.min(size) });
    note_change(cx, id);
    Ok(())
}

/// Checks that there is space for a range, and counts it as allocated. Its pages are taken when written.
pub(crate) fn allocate(cx: &mut Call, id: InodeId, bytes: Range<u64>, keep_size: bool) -> Result<(), Errno> {
    let &Regular { size, allocated, .. } = regular(cx, id);
    require(bytes.end <= LARGEST_FILE, Errno::EFBIG)?;
    let new_allocated = size.max(bytes.end).min(allocated + (bytes.end - bytes.start));
    require(new_allocated.saturating_sub(allocated) <= free_space(cx), Errno::ENOSPC)?;
    if bytes.end > size && !keep_size {
        resize(cx, id, bytes.end)?;
    }
    let file = cx.kernel.fs.tree.inodes[id].regular_mut();
    file.allocated = new_allocated.min(file.size);
    Ok(())
}

pub(crate) fn zero_range(cx: &mut Call, id: InodeId, bytes: Range<u64>) -> Result<(), Errno> {
    require_unsealed(cx, id, F_SEAL_WRITE | F_SEAL_FUTURE_WRITE)?;
    let end = bytes.end.min(regular(cx, id).size);
    if bytes.start < end {
        let object = object_of(cx, id)?;
        cx.host.zero_object(object, bytes.start..end);
    }
    note_change(cx, id);
    Ok(())
}

/// The object that holds a file's bytes, which is made if there is none.
pub(super) fn object_of(cx: &mut Call, id: InodeId) -> Result<ObjectId, Errno> {
    loop {
        match regular(cx, id).data {
            Data::Object(object) => return Ok(object),
            Data::Zeros => {
                let object = cx.create_object();
                cx.kernel.fs.tree.inodes[id].regular_mut().data = Data::Object(object);
            }
            Data::Blob(_) | Data::Unpinned(_) => copy_step(cx, id)?,
        }
    }
}

/// Copies a large file of the base ahead of a change to it, pausing after each step: all at once, it would
/// make an epoch of its own size. If there is no space, the change will fail for that.
pub(crate) fn copy_ahead(cx: &mut Call, id: InodeId) -> Outcome {
    cx.kernel.fs.tree.pin(cx.host.base(), id)?;
    let is_large_blob = matches!(*regular(cx, id), Regular { data: Data::Blob(_), size, .. } if size > STEP);
    if is_large_blob && copy_step(cx, id).is_ok() { cx.pause(0) } else { Ok(0) }
}

fn copy_step(cx: &mut Call, id: InodeId) -> Result<(), Errno> {
    let size = regular(cx, id).size;
    let begun = cx.kernel.fs.tree.inodes[id].regular_mut().copying.take();
    require(begun.is_some() || size <= free_space(cx), Errno::ENOSPC)?;
    let (object, start) = begun.unwrap_or_else(|| (cx.create_object(), 0));
    let end = size.min(start + STEP);
    copy_range(cx, id, start..end, object).inspect_err(|_| cx.host.drop_object(object))?;
    let file = cx.kernel.fs.tree.inodes[id].regular_mut();
    if end < size {
        file.copying = Some((object, end));
    } else {
        file.data = Data::Object(object);
        move_mappings_off_blob(cx, id)?;
    }
    Ok(())
}

/// A base file has just left its blob. Whoever mapped it before must see what is written to it from now on.
fn move_mappings_off_blob(cx: &mut Call, id: InodeId) -> Result<(), Errno> {
    let is_this_file = |file| matches!(cx.kernel.files.open[file].body, Body::Regular(open) if open.0 == id);
    let stale =
        mappings(cx.kernel, |view| matches!(view.contents, Contents::Blob(_)) && is_this_file(view.file));
    for (space, area) in stale {
        let object = object_of(cx, id)?;
        cx.kernel.fs.tree.inodes[id].regular_mut().was_mapped = true;
        cx.kernel.memory.set_contents(space, &area, Contents::Object(object));
        cx.host.unmap(space, area.start..area.end);
    }
    Ok(())
}

fn copy_range(cx: &mut Call, id: InodeId, bytes: Range<u64>, object: ObjectId) -> Result<(), Errno> {
    let mut chunk = vec![0; CHUNK];
    for offset in bytes.clone().step_by(CHUNK) {
        chunk.truncate((bytes.end - offset) as usize);
        read_at(cx, id, offset, &mut chunk)?;
        if chunk.iter().any(|byte| *byte != 0) {
            cx.host.write_object(object, offset, &chunk).map_err(|_| Errno::ENOSPC)?;
        }
    }
    Ok(())
}

/// How many bytes the caller may write from an offset on, if any.
pub(super) fn room_from(cx: &mut Call, offset: u64) -> Result<u64, Errno> {
    let limit = cx.limit(RLIMIT_FSIZE);
    if offset >= limit {
        cx.raise(Signal::SIGXFSZ);
    }
    limit.min(LARGEST_FILE).checked_sub(offset).filter(|room| *room > 0).ok_or(Errno::EFBIG)
}

pub(super) fn require_unsealed(cx: &Call, id: InodeId, seals: u32) -> Result<(), Errno> {
    require(regular(cx, id).seals.unwrap_or(0) & seals == 0, Errno::EPERM)
}

pub(super) fn note_change(cx: &mut Call, id: InodeId) {
    let now = cx.wall_time().into();
    cx.kernel.fs.tree.inodes[id].mark_modified(now);
    report(cx, id, IN_MODIFY);
}

pub(super) fn mappings_of(kernel: &Kernel, object: ObjectId) -> Vec<(SpaceId, Area)> {
    mappings(kernel, |view| view.contents == Contents::Object(object))
}

fn mappings(kernel: &Kernel, is_wanted: impl Fn(View) -> bool) -> Vec<(SpaceId, Area)> {
    let areas = |&space| kernel.memory.areas_from(space, GuestAddr(0)).map(move |area| (space, *area));
    kernel
        .memory
        .spaces
        .keys()
        .flat_map(areas)
        .filter(|(_, area)| area.view.is_some_and(&is_wanted))
        .collect()
}
