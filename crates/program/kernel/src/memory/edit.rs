//! Changing the caller's memory map. Every range here is of whole pages.

use std::ops::Range;

use abi::{Errno, GuestAddr, PAGE_SIZE, Protection, USER_BOTTOM, USER_TOP};
use linux_raw_sys::general::RLIMIT_AS;
use model::Sysctl;

use super::{Area, Mark, Memory, Sharing, SpaceId, View};
use crate::call::{Call, require};

/// Kept free below the stack, so that an overflow faults.
const STACK_GUARD: u64 = 128 << 20;
/// The addresses that `MAP_32BIT` gives.
const LOW_MEMORY: Range<GuestAddr> = GuestAddr(0x4000_0000)..GuestAddr(0x8000_0000);
const COPY_STEP: usize = 64 << 10;
/// What is copied from a file at once goes into one epoch, which must be sendable. Most calls copy in steps.
const LARGEST_PRIVATE_COPY: u64 = 256 << 20;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Placement {
    /// At this address if it is free, and else anywhere.
    Near(GuestAddr),
    Low,
    /// For code: anywhere, and if possible with much that is free around it.
    Apart,
    /// At this address, in place of what is there.
    Over(GuestAddr),
    /// At this address if it is free, and else not at all.
    Only(GuestAddr),
}

/// The pages that `len` bytes from an aligned `start` cover. `ENOMEM` if they leave the program's addresses.
pub(crate) fn page_range(start: GuestAddr, len: u64) -> Result<Range<GuestAddr>, Errno> {
    require(start.is_page_aligned(), Errno::EINVAL)?;
    require(start <= USER_TOP && len <= USER_TOP - start, Errno::ENOMEM)?;
    Ok(start..(start + len).page_ceil())
}

impl Area {
    /// The part of it that lies in `range`.
    pub fn part(&self, range: &Range<GuestAddr>) -> Area {
        let (start, end) = (self.start.max(range.start), self.end.min(range.end));
        let view = self.view.map(|view| View { offset: view.offset + (start - self.start), ..view });
        Area { start, end, view, ..*self }
    }

    pub fn is_private_memory(&self) -> bool {
        self.view.is_none_or(|view| view.sharing == Sharing::Copied)
    }

    /// Whether it shows a file, and needs its own copy of that to be given this protection.
    pub fn needs_copy_for(&self, protection: Protection) -> bool {
        protection.contains(Protection::WRITE)
            && self.view.is_some_and(|view| view.sharing == Sharing::Private)
    }

    /// The one area that this and the next make, if they differ only in place.
    fn joined(&self, next: &Area) -> Option<Area> {
        let whole = Area { end: next.end, ..*self };
        (self.end == next.start && whole.part(&(next.start..next.end)) == *next).then_some(whole)
    }
}

impl Memory {
    pub fn parts(&self, space: SpaceId, range: &Range<GuestAddr>) -> Vec<Area> {
        self.parts_in(space, range).collect()
    }

    /// The parts of areas that lie in a range.
    pub fn parts_in(&self, space: SpaceId, range: &Range<GuestAddr>) -> impl Iterator<Item = Area> {
        let areas =
            self.areas_from(space, range.start).take_while(|area| area.start.max(range.start) < range.end);
        areas.map(|area| area.part(range))
    }

    /// Like [`Memory::parts`], but `ENOMEM` if some of the range is not mapped.
    pub fn covering(&self, space: SpaceId, range: &Range<GuestAddr>) -> Result<Vec<Area>, Errno> {
        let parts = self.parts(space, range);
        require(parts.iter().map(Area::len).sum::<u64>() == range.end - range.start, Errno::ENOMEM)?;
        Ok(parts)
    }

    /// A range, as far as it is mapped without a gap.
    pub fn before_gap(&self, space: SpaceId, range: &Range<GuestAddr>) -> Range<GuestAddr> {
        let reach = |end, part: &Area| if part.start == end { part.end } else { end };
        range.start..self.parts(space, range).iter().fold(range.start, reach)
    }

    pub fn is_free(&self, space: SpaceId, range: &Range<GuestAddr>) -> bool {
        self.areas_from(space, range.start).next().is_none_or(|area| area.start >= range.end)
    }
}

impl Call<'_> {
    /// Chooses the pages for a new mapping of `len` bytes, and checks the limits.
    pub fn place(&mut self, placement: Placement, len: u64) -> Result<Range<GuestAddr>, Errno> {
        let len = page_range(GuestAddr(0), len)?.end.0;
        let memory = &mut self.kernel.memory;
        let space = &memory.spaces[self.space];
        let (stack, top, mapped_bytes) = (space.stack.start, space.top(), space.mapped_bytes);
        let is_free = |memory: &Memory, start| {
            page_range(start, len).is_ok_and(|range| range.end <= top && memory.is_free(self.space, &range))
        };
        let start = match placement {
            Placement::Over(start) | Placement::Only(start) => Some(start),
            Placement::Near(hint) if hint >= USER_BOTTOM && is_free(memory, hint.page_floor()) => {
                Some(hint.page_floor())
            }
            Placement::Apart
                if let Some(start) = memory.lonely_gap(self.space, len).filter(|&it| it < top) =>
            {
                Some(start)
            }
            Placement::Near(_) | Placement::Apart => {
                memory.next_gap(self.space, USER_BOTTOM..stack - STACK_GUARD, len)
            }
            Placement::Low => memory.highest_gap(self.space, LOW_MEMORY, len),
        };
        let range = page_range(start.ok_or(Errno::ENOMEM)?, len)?;
        require(range.end <= top, Errno::ENOMEM)?;
        require(range.start >= USER_BOTTOM, Errno::EPERM)?;
        require(!matches!(placement, Placement::Only(_)) || is_free(memory, range.start), Errno::EEXIST)?;
        if let excess @ 1.. = (mapped_bytes + len).saturating_sub(self.limit(RLIMIT_AS)) {
            let mut replaced = self.kernel.memory.parts_in(self.space, &range).scan(0, |sum, part| {
                *sum += part.len();
                Some(*sum)
            });
            require(replaced.any(|sum| sum >= excess), Errno::ENOMEM)?;
        }
        self.check_area_count()?;
        self.host.claim(self.space, range.clone());
        Ok(range)
    }

    pub fn check_area_count(&self) -> Result<(), Errno> {
        let areas = self.kernel.memory.spaces[self.space].areas;
        require(u64::from(areas) < self.kernel.sysctl(Sysctl::MostMappings), Errno::ENOMEM)?;
        self.require_memory(Errno::ENOMEM)
    }

    /// Maps an area in place of whatever is there.
    pub fn map(&mut self, area: Area) -> Result<(), Errno> {
        let range = area.start..area.end;
        self.holding_file_of(area, |cx| {
            cx.unmap(&range);
            cx.copy_if_written(area).map(|area| cx.add_area(cx.space, area))
        })?;
        self.kernel.memory.marks.map(self.space, &range);
        Ok(())
    }

    /// Keeps an area's file open while the map is briefly without the areas that refer to it.
    fn holding_file_of<T>(&mut self, area: Area, work: impl FnOnce(&mut Self) -> T) -> T {
        area.view.inspect(|view| self.retain_file(view.file));
        let result = work(self);
        area.view.inspect(|view| self.release_file(view.file));
        result
    }

    pub fn unmap(&mut self, range: &Range<GuestAddr>) {
        let parts = self.kernel.memory.parts(self.space, range);
        if !parts.is_empty() {
            self.host.discard(self.space, range.clone());
            self.kernel.memory.marks.unmap(self.space, range);
        }
        // What lies between them is zero already, and the image frees a whole granule without looking at its pages.
        let private = || parts.iter().filter(|part| part.is_private_memory());
        if let Some((first, last)) = private().next().zip(private().next_back()) {
            self.host.zero_object(self.space.object(), first.start.0..last.end.0);
        }
        parts.iter().for_each(|part| self.replace_part(part, None));
    }

    pub fn protect(&mut self, range: &Range<GuestAddr>, protection: Protection) -> Result<(), Errno> {
        // What lies before the first gap or refusal is changed, though the call fails.
        let mapped = self.kernel.memory.before_gap(self.space, range);
        let parts = self.kernel.memory.parts(self.space, &mapped);
        for part in parts.into_iter().filter(|part| part.protection != protection) {
            let is_read_only = part.view.is_some_and(|it| it.sharing == Sharing::Shared { may_write: false });
            require(!protection.contains(Protection::WRITE) || !is_read_only, Errno::EACCES)?;
            self.check_area_count()?;
            let changed = self.copy_if_written(Area { protection, ..part })?;
            // The host maps nothing that can't be touched.
            if !part.protection.is_empty() {
                self.host.unmap(self.space, part.start..part.end);
            }
            self.replace_part(&part, Some(changed));
            self.populate_locked(&(part.start..part.end));
        }
        require(mapped.end == range.end, Errno::ENOMEM)
    }

    /// How much of an area lies before the end of its file.
    pub(super) fn file_bytes(&self, area: &Area) -> u64 {
        area.view
            .map_or(0, |view| area.len().min(self.kernel.file_size(view.file).saturating_sub(view.offset)))
    }

    /// Forgets what was written to the private pages of a part, as `MADV_DONTNEED` does.
    pub fn discard_pages(&mut self, part: &Area) -> Result<(), Errno> {
        if part.is_private_memory() {
            // Other threads must not see the zeros.
            if part.view.is_some() {
                self.host.discard(self.space, part.start..part.end);
            }
            self.host.zero_object(self.space.object(), part.start.0..part.end.0);
            self.copy_from_file(part)?;
        }
        Ok(())
    }

    /// Gives a private view of a file its own pages, if it is about to become writable.
    fn copy_if_written(&mut self, area: Area) -> Result<Area, Errno> {
        match area.view {
            Some(view) if area.needs_copy_for(area.protection) => {
                self.copy_from_file(&area)?;
                Ok(Area { view: Some(View { sharing: Sharing::Copied, ..view }), ..area })
            }
            _ => Ok(area),
        }
    }

    /// Fills the private pages under an area, which are zero, from its file if it has one.
    pub(super) fn copy_from_file(&mut self, area: &Area) -> Result<(), Errno> {
        let Some(view) = area.view else { return Ok(()) };
        let original = Area { view: Some(View { sharing: Sharing::Private, ..view }), ..*area };
        let (backing, offset) = original.locate(self.space, area.start);
        let len = self.file_bytes(area);
        require(len <= LARGEST_PRIVATE_COPY, Errno::ENOMEM)?;
        let mut buffer = vec![0; COPY_STEP.min(len as usize)];
        let copied = (0..len).step_by(COPY_STEP).try_for_each(|done| {
            let bytes = &mut buffer[..COPY_STEP.min((len - done) as usize)];
            backing.read(self.host, offset + done, bytes)?;
            let pages =
                bytes.chunks(PAGE_SIZE as usize).zip((area.start.0 + done..).step_by(PAGE_SIZE as usize));
            pages.filter(|(page, _)| page.iter().any(|&byte| byte != 0)).try_for_each(|(page, at)| {
                self.host.write_object(self.space.object(), at, page).map_err(|_| Errno::ENOMEM)
            })
        });
        copied.inspect_err(|_| self.host.zero_object(self.space.object(), area.start.0..area.end.0))?;
        // The page in which the file ends is both copied and marked, since state version 2 keeps no marks.
        self.kernel
            .memory
            .marks
            .add((self.space, Mark::Uncopied), &((area.start + len).page_floor()..area.end));
        Ok(())
    }

    /// Takes a part out of the area that holds it, and puts `new`, which may lie anywhere free, in the map.
    pub fn replace_part(&mut self, part: &Area, new: Option<Area>) {
        let whole = *self.kernel.memory.area_at(self.space, part.start).expect("the part is mapped");
        if new.is_none_or(|new| new.start != part.start) {
            self.kernel.memory.gaps.note_freed(self.space, part.end);
        }
        let rest = [whole.part(&(whole.start..part.start)), whole.part(&(part.end..whole.end))];
        self.holding_file_of(whole, |cx| {
            cx.remove_area(cx.space, &whole);
            for area in rest.into_iter().filter(|area| area.start < area.end).chain(new) {
                cx.add_area(cx.space, area);
            }
        });
    }

    /// Records an area in a free range, joined to its neighbours where it can be.
    pub(super) fn add_area(&mut self, space: SpaceId, mut area: Area) {
        area.view.inspect(|view| self.retain_file(view.file));
        let before = self.kernel.memory.area_at(space, area.start - 1).copied();
        if let Some((before, whole)) = before.and_then(|before| Some((before, before.joined(&area)?))) {
            self.remove_area(space, &before);
            area = whole;
        }
        let after = self.kernel.memory.area_at(space, area.end).copied();
        if let Some((after, whole)) = after.and_then(|after| Some((after, area.joined(&after)?))) {
            self.remove_area(space, &after);
            area = whole;
        }
        self.kernel.memory.areas.insert((space, area.end.0), area);
        let totals = &mut self.kernel.memory.spaces[space];
        totals.areas += 1;
        totals.mapped_bytes += area.len();
    }

    fn remove_area(&mut self, space: SpaceId, area: &Area) {
        self.kernel.memory.areas.remove(&(space, area.end.0));
        let totals = &mut self.kernel.memory.spaces[space];
        totals.areas -= 1;
        totals.mapped_bytes -= area.len();
        area.view.inspect(|view| self.release_file(view.file));
    }
}
