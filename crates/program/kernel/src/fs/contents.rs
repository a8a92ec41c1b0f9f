//! The bytes of regular files. They are in file objects, which the host keeps on disk. When a file of the base
//! is first changed, it gets one that its blob shows through. Files that Linux keeps in memory are kept so here.

use std::ops::Range;

use abi::{Errno, GuestAddr, PAGE_SIZE, Signal};
use linux_raw_sys::general::*;
use state::ObjectId;

use super::inode::Data;
use super::space::pages_of;
use super::{Blob, InodeId, Regular, Via, report, report_attribute};
use crate::Kernel;
use crate::call::{Call, require};
use crate::file::{Body, Contents};
use crate::memory::{Area, SpaceId, View};
use crate::task::CapabilitySet;

/// Well inside an object, even with a mapping that runs past the end.
pub(super) const LARGEST_FILE: u64 = 1 << 46;
/// The most for a 32-bit program that opens a file without `O_LARGEFILE`.
pub(crate) const LARGEST_SMALL_FILE: u64 = i32::MAX as u64;
/// How much is copied at a time.
pub(crate) const CHUNK: usize = 64 << 10;
/// A longer transfer pauses after each step, so that epochs and other threads go on meanwhile.
pub(crate) const STEP: u64 = crate::turn::TURN;
/// Files in memory leave this fraction of the memory limit free, so that the program lives to see `ENOSPC`.
const RESERVED_SHARE: u64 = 32;

fn regular<'a>(cx: &'a Call, id: InodeId) -> &'a Regular {
    cx.kernel.fs.tree.inodes[id].regular()
}

/// Takes space for some bytes, or fails with `ENOSPC`.
fn reserve(cx: &mut Call, id: InodeId, bytes: Range<u64>) -> Result<(), Errno> {
    let (machine, pages) = (cx.host.machine(), pages_of(bytes));
    let (usable, disk_limit) =
        (machine.memory_limit - machine.memory_limit / RESERVED_SHARE, machine.disk_limit);
    if is_in_memory(cx, id) {
        require(
            cx.kernel.fs.unallocated(id, &pages) <= usable.saturating_sub(cx.memory_used()),
            Errno::ENOSPC,
        )?;
    }
    cx.kernel.fs.allocate(id, pages, disk_limit)
}

/// Memory files and those in `/dev/shm` are. That is settled for good when a file first needs room.
fn is_in_memory(cx: &mut Call, id: InodeId) -> bool {
    let tree = &mut cx.kernel.fs.tree;
    if let Regular { data: Data::Zeros, allocated: 0, is_in_memory: false, seals, .. } =
        tree.inodes[id].regular()
        && (seals.is_some() || tree.is_shared_memory(tree.inodes[id].parent))
    {
        tree.inodes[id].regular_mut().is_in_memory = true;
    }
    tree.inodes[id].regular().is_in_memory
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
    let (end, size) = (offset + bytes.len() as u64, regular(cx, id).size);
    require_unsealed(cx, id, F_SEAL_WRITE | F_SEAL_FUTURE_WRITE | if end > size { F_SEAL_GROW } else { 0 })?;
    if bytes.is_empty() {
        return Ok(());
    }
    reserve(cx, id, offset..end)?;
    let object = object_of(cx, id)?;
    if offset > size && regular(cx, id).was_mapped {
        // A mapping reaches to the end of the last page.
        cx.host.zero_object(object, size..offset);
    }
    if cx.host.write_object(object, offset, bytes).is_err() {
        cx.host.zero_object(object, size..size.max(end));
        return Err(Errno::ENOSPC);
    }
    if end > size {
        cx.kernel.fs.tree.inodes[id].regular_mut().size = end;
    }
    Ok(())
}

pub(crate) fn resize(cx: &mut Call, id: InodeId, size: u64) -> Result<(), Errno> {
    if size == 0 {
        cx.kernel.fs.tree.note_truncation(id);
    }
    if size == 0 && matches!(regular(cx, id).data, Data::Unpinned(_) | Data::Blob(_)) {
        let file = cx.kernel.fs.tree.inodes[id].regular_mut();
        (file.data, file.size) = (Data::Zeros, 0);
        move_mappings_off_blob(cx, id)?;
        if let Data::Object(object) = regular(cx, id).data {
            cx.cut_copies(object, 0);
        }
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
            cx.cut_copies(object, size);
        }
        cx.host.zero_object(object, size.min(old_size)..size.max(old_size).next_multiple_of(PAGE_SIZE));
    }
    if size <= old_size {
        cx.kernel.fs.deallocate(id, size.div_ceil(PAGE_SIZE)..u64::MAX);
    }
    let file = cx.kernel.fs.tree.inodes[id].regular_mut();
    (file.size, file.base_bytes) = (size, file.base_bytes.min(size));
    Ok(())
}

/// Counts a range against the limit. The host takes room for its pages only when they are written.
pub(crate) fn allocate(cx: &mut Call, id: InodeId, bytes: Range<u64>, keep_size: bool) -> Result<(), Errno> {
    require(bytes.end <= LARGEST_FILE, Errno::EFBIG)?;
    let grows = bytes.end > regular(cx, id).size && !keep_size;
    if grows {
        require_unsealed(cx, id, F_SEAL_GROW)?;
        room_from(cx, bytes.end - 1)?;
    }
    reserve(cx, id, bytes.clone())?;
    if grows { resize(cx, id, bytes.end) } else { Ok(()) }
}

pub(crate) fn zero_range(cx: &mut Call, id: InodeId, bytes: Range<u64>) -> Result<(), Errno> {
    require_unsealed(cx, id, F_SEAL_WRITE | F_SEAL_FUTURE_WRITE)?;
    let end = bytes.end.min(regular(cx, id).size.next_multiple_of(PAGE_SIZE));
    if bytes.start < end {
        let object = object_of(cx, id)?;
        cx.host.zero_object(object, bytes.start..end);
    }
    Ok(())
}

pub(crate) fn punch_hole(cx: &mut Call, id: InodeId, bytes: Range<u64>) -> Result<(), Errno> {
    zero_range(cx, id, bytes.clone())?;
    cx.kernel.fs.deallocate(id, bytes.start.div_ceil(PAGE_SIZE)..bytes.end / PAGE_SIZE);
    if let Regular { was_mapped: true, data: Data::Object(object), .. } = *regular(cx, id) {
        // A write to the hole must fault again, and allocate.
        mappings_of(cx.kernel, object)
            .into_iter()
            .for_each(|(space, area)| cx.host.unmap(space, area.start..area.end));
    }
    Ok(())
}

/// The object that holds a file's bytes, which is made if there is none.
pub(super) fn object_of(cx: &mut Call, id: InodeId) -> Result<ObjectId, Errno> {
    cx.kernel.fs.tree.pin(cx.host.base(), id)?;
    let base = match *regular(cx, id) {
        Regular { data: Data::Object(object), .. } => return Ok(object),
        Regular { data: Data::Blob(hash), size, .. } => Some(Blob { hash, size }),
        _ => None,
    };
    let object = ObjectId(cx.kernel.fresh_id());
    match is_in_memory(cx, id) {
        true => cx.host.create_object(object),
        false => cx.host.create_file(object, base),
    }
    let file = cx.kernel.fs.tree.inodes[id].regular_mut();
    (file.data, file.base_bytes) = (Data::Object(object), base.map_or(0, |blob| blob.size));
    if base.is_some() {
        move_mappings_off_blob(cx, id)?;
    }
    Ok(object)
}

/// A base file has just left its blob. Whoever mapped it before must see what is written to it from now on.
fn move_mappings_off_blob(cx: &mut Call, id: InodeId) -> Result<(), Errno> {
    let is_this_file = |file| matches!(cx.kernel.files.open[file].body, Body::Regular(open) if open.0 == id);
    let stale =
        mappings(cx.kernel, |view| matches!(view.contents, Contents::Blob(_)) && is_this_file(view.file));
    if stale.is_empty() {
        return Ok(());
    }
    let object = object_of(cx, id)?;
    cx.kernel.fs.tree.inodes[id].regular_mut().was_mapped = true;
    cx.kernel.move_futexes(id, object);
    for (space, area) in stale {
        cx.kernel.memory.set_contents(space, &area, Contents::Object(object));
        cx.host.unmap(space, area.start..area.end);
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

/// Call after a write, which its call [reports](super::report_transfer) as a whole.
pub(super) fn note_write(cx: &mut Call, id: InodeId, via: &Via) {
    if mark_changed(cx, id) != 0 {
        report_attribute(cx, id, via, IN_ATTRIB);
    }
}

/// Call after any other change to a file's bytes.
pub(crate) fn note_change(cx: &mut Call, id: InodeId, via: &Via) {
    note_write(cx, id, via);
    report(cx, id, via, IN_MODIFY);
}

/// The same for a call that sets its length.
pub(crate) fn note_resize(cx: &mut Call, id: InodeId, via: &Via) {
    let event = mark_changed(cx, id) | IN_MODIFY;
    report_attribute(cx, id, via, event);
}

/// Gives `IN_ATTRIB` if that has cost the file its set-user-ID or set-group-ID bit, and else zero.
pub(super) fn mark_changed(cx: &mut Call, id: InodeId) -> u32 {
    let (now, powers) = (cx.wall_time().into(), cx.kernel.fs.tree.inodes[id].powers());
    cx.kernel.fs.tree.inodes[id].mark_modified(now);
    if powers == 0 || cx.credentials().has(CapabilitySet::FSETID) {
        return 0;
    }
    cx.kernel.fs.tree.inodes[id].permissions &= !powers;
    IN_ATTRIB
}

pub(crate) fn mappings_of(kernel: &Kernel, object: ObjectId) -> Vec<(SpaceId, Area)> {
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
