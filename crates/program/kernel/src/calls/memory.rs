//! Calls on the memory map.

use std::ops::Range;

use abi::{Errno, GuestAddr, PAGE_SIZE, Protection, UserPtr};
use linux_raw_sys::general::*;

use super::calls;
use crate::call::{Call, Outcome, Stop, fail, require};
use crate::file::{Body, Contents, Fd, OpenFile, OpenFlags};
use crate::fs::Node;
use crate::memory::{Area, Backing, Mark, OnFork, Placement, SharedMemory, Sharing, View, page_range};

calls![
    brk, munmap, mprotect, pkey_mprotect, msync, mlock, mlock2, munlock, mlockall, munlockall,
    pkey_free,
    mmap: "no huge pages; only the program's own touches grow a MAP_GROWSDOWN area; a file's time changes when it is mapped for writing, and at msync; a private mapping of a file is copied whole once it is writable, and then shows no later write to the file, nor a truncation within one of its pages",
    mremap: "no MREMAP_DONTUNMAP; a writable private mapping of a file grows by at most 256 MiB at a time",
    madvise: "no guard regions",
    mincore: "every mapped page counts as resident",
    pkey_alloc: "there are no protection keys to give",
    get_mempolicy: "there is one NUMA node",
    set_mempolicy: "there is one NUMA node",
    mbind: "there is one NUMA node",
];

const EVERYWHERE: Range<GuestAddr> = GuestAddr(0)..abi::USER_TOP;

fn brk(cx: &mut Call, wanted: GuestAddr) -> Outcome {
    let heap = cx.kernel.memory.spaces[cx.space].heap.clone();
    if wanted < heap.start || wanted > abi::USER_TOP || wanted - heap.start > cx.limit(RLIMIT_DATA) {
        return Ok(heap.end.0);
    }
    let (old_top, new_top) = (heap.end.page_ceil(), wanted.page_ceil());
    if new_top > old_top {
        // brk(2) reports failure by returning the old end.
        let len = new_top - old_top;
        let Ok(added) = cx.check_commit(len).and_then(|()| cx.place(Placement::Only(old_top), len)) else {
            return Ok(heap.end.0);
        };
        cx.map(Area::anonymous(added, cx.granted(Protection::READ | Protection::WRITE)))?;
    } else {
        cx.note_peak_before_freeing(old_top - new_top);
        cx.make_way(&(new_top..old_top))?;
        cx.unmap(&(new_top..old_top));
    }
    cx.kernel.memory.spaces[cx.space].heap.end = wanted;
    Ok(wanted.0)
}

fn mmap(
    cx: &mut Call,
    addr: GuestAddr,
    len: u64,
    protection: u32,
    flags: u32,
    fd: Fd,
    offset: u64,
) -> Outcome {
    let protection = cx.granted(Protection::from_bits_truncate(protection as u8));
    if cx.progress.note != 0 {
        return finish_private_mapping(cx, page_range(GuestAddr(cx.progress.note), len)?, protection, flags);
    }
    require(offset.is_multiple_of(PAGE_SIZE), Errno::EINVAL)?;
    let file = (flags & MAP_ANONYMOUS == 0).then(|| cx.file(fd)).transpose()?;
    let shared = match flags & MAP_TYPE {
        MAP_SHARED | MAP_SHARED_VALIDATE => true,
        MAP_PRIVATE => false,
        _ => return fail(Errno::EINVAL),
    };
    // A program that is granted `MAP_SYNC` never syncs its stores.
    const NEWER_FLAGS: u32 = MAP_SYNC | 0x3e0_0600;
    require(flags & MAP_TYPE != MAP_SHARED_VALIDATE || flags & NEWER_FLAGS == 0, Errno::EOPNOTSUPP)?;
    let is_on_disk =
        |file: OpenFile| matches!(file.body, Body::Regular(it) if Node::Inode(it.0).is_on_disk(cx.kernel));
    require(flags & MAP_SYNC == 0 || !file.is_some_and(is_on_disk), Errno::EOPNOTSUPP)?;
    require(len > 0, Errno::EINVAL)?;
    require(flags & MAP_HUGETLB == 0, Errno::ENOMEM)?;
    let placement = match flags {
        _ if flags & MAP_FIXED_NOREPLACE != 0 => Placement::Only(addr),
        _ if flags & MAP_FIXED != 0 => Placement::Over(addr),
        _ if flags & MAP_32BIT != 0 && !cx.dialect.is_i386() => Placement::Low,
        // Dynamic linkers give this flag, which has long meant nothing else.
        _ if flags & MAP_DENYWRITE != 0 && addr.is_null() => Placement::Apart,
        _ => Placement::Near(addr),
    };
    let grows_down = flags & MAP_GROWSDOWN != 0;
    require(!grows_down || file.is_none() && !shared, Errno::EINVAL)?;
    let area = Area { grows_down, ..Area::anonymous(cx.place(placement, len)?, protection) };

    let mut view = None;
    if let Some(file) = file {
        require(offset.checked_add(area.len()).is_some_and(|end| end as i64 >= 0), Errno::EOVERFLOW)?;
        let writes = shared && area.protection.contains(Protection::WRITE);
        require(file.flags.readable() && (!writes || file.flags.writable()), Errno::EACCES)?;
        let mut may_write = shared && file.flags.writable();
        let mut contents = file.body.map(cx, &file, may_write);
        // A file that is sealed against writing can still be mapped for reading.
        if contents == Err(Errno::EPERM) && may_write && !writes {
            may_write = false;
            contents = file.body.map(cx, &file, false);
        }
        if let Body::Regular(regular) = file.body {
            crate::fs::note_access(cx, &file, regular.0);
        }
        let sharing = if shared { Sharing::Shared { may_write } } else { Sharing::Private };
        view = Some(View { file: file.id, contents: contents?, offset, sharing });
    }
    let area = Area { view: view.filter(|view| view.contents != Contents::Zeros), ..area };
    let commits = if shared { area.view.is_none() } else { protection.contains(Protection::WRITE) };
    if commits && flags & MAP_NORESERVE == 0 {
        cx.check_commit(area.len())?;
    }
    if matches!(placement, Placement::Over(_)) {
        cx.make_way(&(area.start..area.end))?;
    }
    match area.view {
        None if shared => map_shared_memory(cx, area)?,
        _ if area.needs_copy_for(protection) => {
            let replaced = cx.kernel.memory.parts(cx.space, &(area.start..area.end));
            cx.map(Area { protection: Protection::empty(), ..area })?;
            mark_as_asked(cx, &area, flags);
            cx.progress.note = area.start.0;
            let outcome = finish_private_mapping(cx, area.start..area.end, protection, flags);
            if matches!(outcome, Err(Stop::Pause)) && replaced.iter().any(|part| !part.protection.is_empty())
            {
                cx.begin_replacing();
            }
            return outcome;
        }
        _ => cx.map(area)?,
    }
    mark_as_asked(cx, &area, flags);
    note_stores(cx, &area);
    Ok(area.start.0)
}

fn mark_as_asked(cx: &mut Call, area: &Area, flags: u32) {
    let range = area.start..area.end;
    if flags & MAP_NORESERVE != 0 {
        cx.kernel.memory.marks.add((cx.space, Mark::Unreserved), &range);
    }
    if flags & MAP_LOCKED != 0 && !is_locked_on_fault_once_mapped(cx, &range) {
        for mark in [Mark::Locked, Mark::Populated] {
            cx.kernel.memory.marks.add((cx.space, mark), &range);
        }
    }
}

/// After `MCL_FUTURE | MCL_ONFAULT`, no flag of `mmap` populates anything.
fn is_locked_on_fault_once_mapped(cx: &Call, range: &Range<GuestAddr>) -> bool {
    let has = |mark| !cx.kernel.memory.marks.within((cx.space, mark), range).is_empty();
    has(Mark::LockedOnceMapped) && !has(Mark::PopulatedOnceMapped)
}

/// Stores are not seen as they happen. So a file counts as changed when they become possible, and when they are synced.
fn note_stores(cx: &mut Call, area: &Area) {
    let written = area.view.filter(|_| area.is_shared() && area.protection.contains(Protection::WRITE));
    if let Some(Body::Regular(file)) = written.map(|view| cx.kernel.files.open[view.file].body) {
        let now = cx.wall_time().into();
        cx.kernel.fs.tree.inodes[file.0].mark_modified(now);
    }
}

/// A writable private mapping of a file is first mapped with no rights, and gets them as it is copied.
fn finish_private_mapping(
    cx: &mut Call,
    range: Range<GuestAddr>,
    protection: Protection,
    flags: u32,
) -> Outcome {
    let outcome = cx.in_steps(
        &range,
        |_, part| part.needs_copy_for(protection),
        |cx, step| {
            cx.protect(step, protection)?;
            if flags & (MAP_POPULATE | MAP_NONBLOCK) == MAP_POPULATE
                && !is_locked_on_fault_once_mapped(cx, step)
            {
                _ = cx.populate(step);
            }
            Ok(())
        },
    );
    if let Err(Stop::Fail(_)) = outcome {
        cx.unmap(&range);
    }
    outcome.map(|_| range.start.0)
}

fn map_shared_memory(cx: &mut Call, area: Area) -> Result<(), Errno> {
    let object = cx.create_object();
    let file =
        cx.open_file(Body::SharedMemory(SharedMemory { object, size: area.len() }), OpenFlags::READ_WRITE);
    let view = View {
        file,
        contents: Contents::Object(object),
        offset: 0,
        sharing: Sharing::Shared { may_write: true },
    };
    let mapped = cx.map(Area { view: Some(view), ..area });
    cx.release_file(file);
    mapped
}

fn munmap(cx: &mut Call, addr: GuestAddr, len: u64) -> Outcome {
    let range = page_range(addr, len).map_err(|_| Errno::EINVAL)?;
    require(len > 0, Errno::EINVAL)?;
    let splits = cx
        .kernel
        .memory
        .area_at(cx.space, addr)
        .is_some_and(|area| area.start < addr && area.end > range.end);
    if splits && !cx.progress.resumed {
        cx.check_area_count()?;
    }
    cx.note_peak_before_freeing(len);
    cx.unmap_in_steps(&range)
}

fn mprotect(cx: &mut Call, addr: GuestAddr, len: u64, protection: u32) -> Outcome {
    let mut range = page_range(addr, len)?;
    let rights = u8::try_from(protection & !(PROT_GROWSDOWN | PROT_SEM)).ok().and_then(Protection::from_bits);
    if protection & PROT_GROWSDOWN != 0 {
        range.start = cx.kernel.memory.area_at(cx.space, addr).ok_or(Errno::ENOMEM)?.start;
    }
    let protection = cx.granted(rights.ok_or(Errno::EINVAL)?);
    if protection.contains(Protection::WRITE) && !cx.progress.resumed {
        cx.check_commit_of_range(&range)?;
    }
    let copies = |cx: &Call, part: &Area| {
        part.needs_copy_for(protection)
            || protection.contains(Protection::WRITE)
                && cx.kernel.memory.marks.has_any((cx.space, Mark::Populated), part)
                && has_uncopied(cx, part)
    };
    cx.in_steps(&range, copies, |cx, step| {
        let outcome = cx.protect(step, protection);
        cx.kernel.memory.parts(cx.space, step).iter().for_each(|part| note_stores(cx, part));
        outcome
    })
}

fn has_uncopied(cx: &Call, part: &Area) -> bool {
    cx.kernel.memory.marks.has_any((cx.space, Mark::Uncopied), part)
}

fn pkey_mprotect(cx: &mut Call, addr: GuestAddr, len: u64, protection: u32, key: i32) -> Outcome {
    require(key == -1, Errno::EINVAL)?;
    mprotect(cx, addr, len, protection)
}

fn pkey_alloc(_: &mut Call) -> Outcome {
    fail(Errno::ENOSPC)
}

fn pkey_free(_: &mut Call) -> Outcome {
    fail(Errno::EINVAL)
}

fn mremap(
    cx: &mut Call,
    old: GuestAddr,
    old_len: u64,
    new_len: u64,
    flags: u32,
    target: GuestAddr,
) -> Outcome {
    require(matches!(flags, 0 | MREMAP_MAYMOVE) || flags == MREMAP_MAYMOVE | MREMAP_FIXED, Errno::EINVAL)?;
    let old = page_range(old, old_len).map_err(|_| Errno::EINVAL)?;
    let new_len = page_range(GuestAddr(0), new_len).map_err(|_| Errno::EINVAL)?.end.0;
    require(new_len > 0, Errno::EINVAL)?;
    cx.note_peak_before_freeing((old.end - old.start).saturating_sub(new_len));
    let kept = old.start..old.end.min(old.start + new_len);
    let dropped = kept.end..old.end;
    let area = *cx.kernel.memory.area_at(cx.space, old.start).ok_or(Errno::EFAULT)?;

    if flags & MREMAP_FIXED == 0 && old.start + new_len <= old.end {
        cx.make_way(&dropped)?;
        cx.unmap(&dropped);
        return Ok(old.start.0);
    }
    require(kept.end <= area.end, Errno::EFAULT)?;
    // An empty old range asks for a second mapping of shared pages.
    require(!old.is_empty() || area.is_shared(), Errno::EINVAL)?;
    let part = area.part(&kept);
    cx.check_commit_of_growth(&part, new_len - part.len())?;

    let to = if flags & MREMAP_FIXED != 0 {
        let to = page_range(target, new_len).map_err(|_| Errno::EINVAL)?;
        require(to.end <= old.start || old.end.max(old.start + 1) <= to.start, Errno::EINVAL)?;
        cx.place(Placement::Over(target), new_len)?;
        cx.make_way(&to)?;
        cx.make_way(&dropped)?;
        cx.unmap(&to);
        cx.unmap(&dropped);
        to
    } else if cx.grow_in_place(&part, new_len).is_ok() {
        return Ok(old.start.0);
    } else {
        require(flags == MREMAP_MAYMOVE, Errno::ENOMEM)?;
        cx.roomy_place(&part, new_len)?
    };
    cx.relocate(&part, to.clone())?;
    Ok(to.start.0)
}

fn madvise(cx: &mut Call, addr: GuestAddr, len: u64, advice: u32) -> Outcome {
    let act: fn(&mut Call, &Area) -> Result<(), Errno> = match advice {
        MADV_DONTNEED | MADV_DONTNEED_LOCKED => |cx, part| cx.discard_pages(part),
        MADV_POPULATE_READ => |cx, part| populate(cx, part, Protection::READ),
        MADV_POPULATE_WRITE => |cx, part| populate(cx, part, Protection::WRITE),
        MADV_FREE => {
            |cx, part| require(part.view.is_none(), Errno::EINVAL).and_then(|()| cx.discard_pages(part))
        }
        MADV_REMOVE => punch_hole,
        MADV_DONTFORK => omit_on_fork,
        MADV_DOFORK => include_on_fork,
        MADV_WIPEONFORK => |cx, part| {
            require(part.view.is_none(), Errno::EINVAL)?;
            if part.on_fork == OnFork::Omit {
                cx.mark(Mark::Wiped, &(part.start..part.end), true)?;
            }
            change_on_fork(cx, part, OnFork::Keep, OnFork::Wipe)
        },
        MADV_KEEPONFORK => |cx, part| {
            cx.mark(Mark::Wiped, &(part.start..part.end), false)?;
            change_on_fork(cx, part, OnFork::Wipe, OnFork::Keep)
        },
        MADV_DONTDUMP => |cx, part| {
            cx.kernel.memory.marks.add((cx.space, Mark::Undumped), &(part.start..part.end));
            Ok(())
        },
        MADV_DODUMP => |cx, part| {
            cx.kernel.memory.marks.remove((cx.space, Mark::Undumped), &(part.start..part.end));
            Ok(())
        },
        MADV_NORMAL..=MADV_WILLNEED | MADV_MERGEABLE..=MADV_NOHUGEPAGE | MADV_COLD | MADV_PAGEOUT => {
            |_, _| Ok(())
        }
        _ => return fail(Errno::EINVAL),
    };
    let range = page_range(addr, len)?;
    cx.note_peak_before_freeing(len);
    let copies = |cx: &Call, part: &Area| match advice {
        MADV_DONTNEED | MADV_DONTNEED_LOCKED => part.is_private_memory(),
        _ => advice == MADV_POPULATE_WRITE && has_uncopied(cx, part),
    };
    let evicts = matches!(advice, MADV_DONTNEED | MADV_FREE | MADV_REMOVE | MADV_COLD | MADV_PAGEOUT);
    let locked = evicts
        .then(|| cx.kernel.memory.marks.within((cx.space, Mark::Locked), &range).into_iter().next())
        .flatten();
    cx.in_steps(&(range.start..locked.as_ref().map_or(range.end, |it| it.start)), copies, |cx, step| {
        let mut parts = cx.kernel.memory.parts(cx.space, step);
        if matches!(advice, MADV_DONTNEED | MADV_DONTNEED_LOCKED | MADV_FREE) {
            // As in `unmap`, anonymous neighbours go together.
            parts.dedup_by(|next, part| {
                let joins = part.view.is_none() && next.view.is_none();
                part.end = if joins { next.end } else { part.end };
                joins
            });
        }
        parts.iter().try_for_each(|part| act(cx, part))
    })?;
    require(locked.is_none(), Errno::EINVAL)?;
    // madvise(2) acts on what is mapped, and reports the gaps afterwards.
    mapped(cx, &range)
}

/// Fails where the program's own touches would.
fn populate(cx: &mut Call, part: &Area, wanted: Protection) -> Result<(), Errno> {
    require(part.protection.contains(wanted), Errno::EINVAL)?;
    if wanted == Protection::WRITE {
        cx.populate(&(part.start..part.end))?;
    }
    cx.guest().touch_file(part, part.start..part.end, wanted)
}

fn omit_on_fork(cx: &mut Call, part: &Area) -> Result<(), Errno> {
    change_on_fork(cx, part, part.on_fork, OnFork::Omit)?;
    if part.on_fork == OnFork::Wipe {
        cx.kernel.memory.marks.add((cx.space, Mark::Wiped), &(part.start..part.end));
    }
    Ok(())
}

fn include_on_fork(cx: &mut Call, part: &Area) -> Result<(), Errno> {
    change_on_fork(cx, part, OnFork::Omit, OnFork::Keep)?;
    for wiped in cx.kernel.memory.marks.within((cx.space, Mark::Wiped), &(part.start..part.end)) {
        change_on_fork(cx, &part.part(&wiped), OnFork::Omit, OnFork::Wipe)?;
        cx.kernel.memory.marks.remove((cx.space, Mark::Wiped), &wiped);
    }
    Ok(())
}

fn change_on_fork(cx: &mut Call, part: &Area, from: OnFork, to: OnFork) -> Result<(), Errno> {
    if part.on_fork == from && from != to {
        cx.check_area_count()?;
        cx.replace_part(part, Some(Area { on_fork: to, ..*part }));
    }
    Ok(())
}

fn punch_hole(cx: &mut Call, part: &Area) -> Result<(), Errno> {
    let view = part.view.ok_or(Errno::EINVAL)?;
    match (view.sharing, part.locate(cx.space, part.start)) {
        (Sharing::Shared { may_write: true }, (Backing::Object(object), offset)) => {
            if let Body::Regular(file) = cx.kernel.files.open[view.file].body {
                crate::fs::punch_hole(cx, file.0, view.offset..view.offset + part.len())?;
                crate::fs::note_change(cx, file.0, &crate::fs::Via::File(view.file));
                return Ok(());
            }
            cx.host.zero_object(object, offset..offset + part.len());
            Ok(())
        }
        _ => Err(Errno::EACCES),
    }
}

fn msync(cx: &mut Call, addr: GuestAddr, len: u64, flags: u32) -> Outcome {
    let both = MS_ASYNC | MS_SYNC;
    require(flags & !(both | MS_INVALIDATE) == 0 && flags & both != both, Errno::EINVAL)?;
    for part in cx.kernel.memory.covering(cx.space, &page_range(addr, len)?)? {
        note_stores(cx, &part);
    }
    if flags & MS_SYNC != 0 {
        cx.host.require_disk();
    }
    Ok(0)
}

fn mincore(cx: &mut Call, addr: GuestAddr, len: u64, residency: GuestAddr) -> Outcome {
    const STEP: u64 = 4096;
    let range = page_range(addr, len)?;
    mapped(cx, &range)?;
    let pages = (range.end - range.start) / PAGE_SIZE;
    for done in (cx.progress.done..pages).step_by(STEP as usize) {
        if cx.is_turn_over() {
            return cx.pause(done);
        }
        cx.spend(STEP);
        cx.write_bytes(residency + done, &[1; STEP as usize][..(pages - done).min(STEP) as usize])?;
    }
    Ok(0)
}

fn pages_around(addr: GuestAddr, len: u64) -> Result<Range<GuestAddr>, Errno> {
    page_range(addr.page_floor(), len.saturating_add(addr - addr.page_floor()))
}

fn mlock(cx: &mut Call, addr: GuestAddr, len: u64) -> Outcome {
    mlock2(cx, addr, len, 0)
}

/// Nothing is ever swapped out, so a lock only keeps `madvise` from its pages, and copies those of private mappings.
fn mlock2(cx: &mut Call, addr: GuestAddr, len: u64, flags: u32) -> Outcome {
    require(flags & !MLOCK_ONFAULT == 0, Errno::EINVAL)?;
    let (range, populates) = (pages_around(addr, len)?, flags & MLOCK_ONFAULT == 0);
    if !cx.progress.resumed {
        set_locks(cx, &range, true, populates)?;
    }
    if populates {
        cx.in_steps(&range, has_uncopied, Call::populate)?;
        for part in cx.kernel.memory.parts(cx.space, &range) {
            let touched = cx.guest().touch_file(&part, part.start..part.end, Protection::READ);
            require(touched.is_ok() && !part.protection.is_empty(), Errno::ENOMEM)?;
        }
    }
    Ok(0)
}

fn munlock(cx: &mut Call, addr: GuestAddr, len: u64) -> Outcome {
    set_locks(cx, &pages_around(addr, len)?, false, false)
}

/// What lies before the first gap is changed, though the call fails.
fn set_locks(cx: &mut Call, range: &Range<GuestAddr>, is_locked: bool, is_populated: bool) -> Outcome {
    let mapped = cx.kernel.memory.before_gap(cx.space, range);
    cx.mark(Mark::Locked, &mapped, is_locked)?;
    cx.mark(Mark::Populated, &mapped, is_populated)?;
    if mapped.end == range.end { Ok(0) } else { fail(Errno::ENOMEM) }
}

fn mlockall(cx: &mut Call, flags: u32) -> Outcome {
    require(
        flags & (MCL_CURRENT | MCL_FUTURE) != 0 && flags & !(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT) == 0,
        Errno::EINVAL,
    )?;
    let [current, future, on_fault] = [MCL_CURRENT, MCL_FUTURE, MCL_ONFAULT].map(|flag| flags & flag != 0);
    if !cx.progress.resumed {
        let memory = &mut cx.kernel.memory;
        for part in memory.parts(cx.space, &EVERYWHERE).iter().filter(|_| current) {
            memory.marks.add((cx.space, Mark::Locked), &(part.start..part.end));
            memory.marks.put((cx.space, Mark::Populated), &(part.start..part.end), !on_fault);
        }
        memory.marks.put((cx.space, Mark::LockedOnceMapped), &EVERYWHERE, future);
        memory.marks.put((cx.space, Mark::PopulatedOnceMapped), &EVERYWHERE, future && !on_fault);
    }
    if !current || on_fault {
        return Ok(0);
    }
    cx.in_steps(&EVERYWHERE, has_uncopied, |cx, step| {
        cx.populate_locked(step);
        Ok(())
    })
}

fn munlockall(cx: &mut Call) -> Outcome {
    for mark in [Mark::Locked, Mark::LockedOnceMapped, Mark::Populated, Mark::PopulatedOnceMapped] {
        cx.kernel.memory.marks.remove((cx.space, mark), &EVERYWHERE);
    }
    Ok(0)
}

fn mbind(cx: &mut Call, addr: GuestAddr, len: u64) -> Outcome {
    mapped(cx, &pages_around(addr, len)?)
}

fn set_mempolicy(_: &mut Call) -> Outcome {
    Ok(0)
}

fn get_mempolicy(
    cx: &mut Call,
    mode: UserPtr<i32>,
    nodes: UserPtr<usize>,
    _bits: u64,
    _: GuestAddr,
    flags: u32,
) -> Outcome {
    const ALLOWED_NODES: u32 = 4;
    cx.write_unless_null(mode, &0)?;
    cx.write_unless_null(nodes, &(flags & ALLOWED_NODES != 0).into())?;
    Ok(0)
}

fn mapped(cx: &Call, range: &Range<GuestAddr>) -> Outcome {
    cx.kernel.memory.covering(cx.space, range)?;
    Ok(0)
}
