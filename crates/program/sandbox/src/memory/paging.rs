//! Page faults: opening windows on demand, and bringing live pages from the image.

use std::ops::Range;
use std::os::fd::AsFd;

use abi::{Protection, USER_TOP};
use image::{GRANULE, OBJECT_LIMIT, PAGE};
use kernel::{Backing, SpaceId};
use platform::{Access, LentFile, Tracking};
use runtime::protocol::{PageIn, Writes};
use state::ObjectId;

use super::live::{OVERLAYS, granule_start, position};
use super::private::SparseSlots;
use super::windows::{Shows, Window, Windows};
use super::{EVERYWHERE, Memory};
use crate::Error;
use crate::base::BaseFiles;

/// Half of what the host allows one process by default.
const MAX_WINDOWS: usize = 32_000;
pub(super) const MAX_WINDOWS_IN_ALL: usize = 16 * MAX_WINDOWS;
pub(super) const MAX_GRANULES: usize = 4 * MAX_WINDOWS;
/// A fault costs about as much as copying the first of these, so a small program gets that much at once. A large
/// one gets only the page, since its neighbours may never be used. One that goes through memory in order gets
/// up to the second.
const SMALL_FILL: u64 = 8 * PAGE;
const GREATEST_FILL: u64 = 64 * PAGE;
const FEW_GRANULES: usize = 32;
/// A granule of a file with fewer live pages may have no others that are wanted.
const WANTED_PAGES: usize = 4;
/// Live pages that are only read, and drafts that are as they were, take memory but don't count against the limit.
/// Each kind may take what the image does, and this much more.
pub(super) const ALLOWANCE: u64 = 256 << 20;

/// The pages that the last few faults brought. A fault just beside them gets twice as many.
#[derive(Default)]
pub(super) struct Sweeps {
    recent: [Range<u64>; 8],
    oldest: usize,
}

impl Sweeps {
    fn pages_for(&mut self, page: u64, least: u64) -> Range<u64> {
        let beside = self.recent.iter().position(|last| last.end == page || last.start == page + PAGE);
        let Some(index) = beside else {
            let (start, index) = (page - page % least, self.oldest);
            (self.recent[index], self.oldest) = (start..start + least, (index + 1) % self.recent.len());
            return start..start + least;
        };
        let last = &mut self.recent[index];
        let stride = (2 * (last.end - last.start)).clamp(least, GREATEST_FILL);
        *last = if last.end == page {
            page..page + stride
        } else {
            last.start.saturating_sub(stride)..last.start
        };
        last.clone()
    }
}

impl Memory {
    /// Lets a thread make an access that has faulted. Says whether that is within the memory limit.
    pub fn page_in(&mut self, fault: &PageIn, base: &mut BaseFiles) -> Result<bool, Error> {
        let PageIn { space, address, is_write, ref mapping, .. } = *fault;
        let (page, range) = (address - address % PAGE, mapping.range.start.0..mapping.range.end.0);
        let is_aligned = [range.start, range.end, mapping.offset].iter().all(|it| it.is_multiple_of(PAGE));
        if !is_aligned || !range.contains(&page) || range.end > USER_TOP.0 || mapping.offset > OBJECT_LIMIT {
            return Err(Error::lie("it gave an impossible mapping"));
        }
        let offset = mapping.offset + (page - range.start);
        let object = match mapping.backing {
            Backing::Object(object) if offset < OBJECT_LIMIT && self.image.contains(object) => object,
            Backing::Object(_) => return Err(Error::lie("it mapped an object that doesn't exist")),
            Backing::Blob(blob) => return self.page_in_blob(fault, blob, offset, base).map(|()| true),
        };
        if is_write && !self.fits(object, offset..offset + PAGE)? {
            return Ok(false);
        }
        self.make_room()?;
        if object == space.object() {
            (offset == page).then_some(()).ok_or(Error::lie("it mapped private memory out of its place"))?;
            if !self.is_adopted(fault)? {
                return self.page_in_private(fault).map(|()| true);
            }
        }
        if is_write {
            self.close_run_for_reading(fault, object, offset)?;
        } else {
            self.open_runs_for_reading(fault, object)?;
        }
        // Once a window has nothing more to get from the image, the host can fill its holes without us.
        // And a hole in a file is mapped read-only until it is first written, as is data among many holes.
        if let Some(window) = self
            .windows
            .at(space, page)
            .filter(|it| it.traps_holes && !self.must_trap_holes(it) || is_write && !it.is_writable)
        {
            self.unmap(space, window.range.start.max(range.start)..window.range.end.min(range.end))?;
        }
        let window = match self.windows.at(space, page) {
            Some(window) => window.clone(),
            None => self.open_window(fault, object, offset)?,
        };
        if window.traps_holes {
            self.fill_around(space, &window, page, is_write)?;
        }
        Ok(true)
    }

    fn must_trap_holes(&self, window: &Window) -> bool {
        let Shows::Shared(object, start) = window.shows else { return false };
        // Only granules that lack nothing are in a run.
        let length = (window.range.end - window.range.start).min(GRANULE - start % GRANULE);
        let pages = position(start)..position(start) + (length / PAGE) as usize;
        self.platform.tracking() == Tracking::Trapped
            || self
                .live
                .get(object, start)
                .is_some_and(|it| pages.into_iter().any(|page| it.absent.get(page)))
    }

    /// As much around a fault as is in its mapping, in the granule of `offset`, and in no window yet.
    pub(super) fn room_for_window(&self, fault: &PageIn, offset: u64) -> Range<u64> {
        let (range, page) = (&fault.mapping.range, fault.address - fault.address % PAGE);
        let into_granule = position(offset) as u64 * PAGE;
        let around = range.start.0.max(page.saturating_sub(into_granule))
            ..range.end.0.min(page + GRANULE - into_granule);
        self.windows.gap(fault.space, page, around)
    }

    pub(super) fn open_window(
        &mut self,
        fault: &PageIn,
        object: ObjectId,
        offset: u64,
    ) -> Result<Window, Error> {
        let (protection, page) = (fault.mapping.protection, fault.address - fault.address % PAGE);
        self.live.get_or_add(&self.image, object, offset)?;
        let room = self.room_for_window(fault, offset);
        let range = self.shared_run(fault, room.clone(), object, offset - (page - room.start));
        let start = offset - (page - range.start);
        let place = self.live.get(object, start).expect("all of a run is live").place(start);
        self.unmeasured += range.end - range.start;
        let is_writable = protection.contains(Protection::WRITE);
        let mut window = Window::new(range, Shows::Shared(object, start), is_writable);
        window.traps_holes = self.must_trap_holes(&window);
        let (file, execute) = (self.lent_live()?, protection.contains(Protection::EXECUTE));
        self.map(fault.space, window, (file, place), execute, fault.has_company)?;
        Ok(self.windows.at(fault.space, page).expect("it was just opened").clone())
    }

    pub(super) fn map(
        &mut self,
        space: SpaceId,
        window: Window,
        (file, offset): (LentFile, u64),
        execute: bool,
        has_company: bool,
    ) -> Result<(), Error> {
        let Window { ref range, is_writable, traps_holes, .. } = window;
        let access = Access { write: is_writable, execute };
        let on_host = platform::Mapping { range: range.clone(), file, offset, access, traps_holes };
        self.platform.map(self.process_of(space)?, &on_host, has_company)?;
        self.forget_windows(space, range.clone())?;
        window.by_granule().for_each(|part| self.windows.insert(space, part));
        Ok(())
    }

    /// Makes the page that has faulted exist, and some around it.
    fn fill_around(
        &mut self,
        space: SpaceId,
        window: &Window,
        page: u64,
        is_write: bool,
    ) -> Result<(), Error> {
        let Shows::Shared(object, start) = window.shows else { return Ok(()) };
        let least = if self.live.len() > FEW_GRANULES { PAGE } else { SMALL_FILL };
        let around = self.sweeps.pages_for(page, least);
        let mut around = around.start.max(window.range.start)..around.end.min(window.range.end);
        let sweep = Some(around.clone()).filter(|it| it.end - it.start > least);
        let (process, offset_of) =
            (self.process_of(space)?, |address| start + (address - window.range.start));
        let granule = self.live.get(object, start).expect("a window's granule is live");
        let (absent, slot) = (granule.absent, granule.slot);
        // A file can't be brought in bulk, since it may be far larger than memory, and scattered on a slow disk.
        if self.image.is_file(object) && granule.filled.count() >= WANTED_PAGES && !self.has_overflowed {
            let block = page - page % GREATEST_FILL;
            let (first, end) = (block.max(window.range.start), window.range.end.min(block + GREATEST_FILL));
            let row = self.image.in_one_read(object, offset_of(page), offset_of(first)..offset_of(end));
            let address_of = |offset| window.range.start + (offset - start);
            around = around.start.min(address_of(row.start))..around.end.max(address_of(row.end));
        }
        let is_absent = |address: &u64| absent.get(position(offset_of(*address)));
        let pages = Vec::from_iter(around.clone().step_by(PAGE as usize));
        for run in pages.chunk_by(|page, next| is_absent(page) == is_absent(next)) {
            let (offset, length) = (offset_of(run[0]), run.len() * PAGE as usize);
            if is_absent(&run[0]) {
                self.buffer.resize(self.buffer.len().max(length), 0);
                self.image.read(object, offset, &mut self.buffer[..length])?;
                self.platform.fill(process, run[0], &self.buffer[..length], window.is_writable)?;
            } else if run.contains(&page) {
                run.iter().for_each(|&it| self.live.memory.touch(slot + offset_of(it) % GRANULE));
            } else {
                continue;
            }
            let granule = self.live.get_mut(object, start).expect("it was just found");
            for page in position(offset)..position(offset) + run.len() {
                granule.absent.set(page, false);
                granule.filled.set(page, true);
            }
            self.unmeasured += length as u64;
        }
        if is_write {
            self.open_for_writing(space, window, page, sweep)?;
        }
        if pages.len() == 1 && is_absent(&page) && !self.image.is_file(object) {
            self.warm_up(object)?;
        }
        Ok(())
    }

    /// Where writes trap: lets one happen in a private window.
    pub(super) fn let_write(&mut self, space: SpaceId, window: &Window, page: u64) -> Result<(), Error> {
        let around = self.sweeps.pages_for(page, PAGE);
        let around = around.start.max(window.range.start)..around.end.min(window.range.end);
        self.open_for_writing(space, window, page, Some(around))
    }

    /// Where writes trap: lifts the protection of a page, or of the `sweep` that it is part of.
    fn open_for_writing(
        &mut self,
        space: SpaceId,
        window: &Window,
        page: u64,
        sweep: Option<Range<u64>>,
    ) -> Result<(), Error> {
        if window.is_writable && self.platform.tracking() == Tracking::Trapped {
            let opened =
                sweep.filter(|it| it.end - it.start <= self.most_unwatched).unwrap_or(page..page + PAGE);
            self.platform.set_protected(self.process_of(space)?, opened.clone(), false)?;
            opened.step_by(PAGE as usize).for_each(|page| self.suspect(space, page));
        }
        Ok(())
    }

    /// Shows a page of code at an address, in place of what is there, in one step.
    pub fn overlay(&mut self, space: SpaceId, address: u64, code: &[u8]) -> Result<(), Error> {
        if code.len() as u64 != PAGE || !address.is_multiple_of(PAGE) || address >= USER_TOP.0 {
            return Err(Error::lie("it gave an impossible overlay"));
        }
        if self.free_overlays.is_empty() && self.overlays_made == OVERLAYS.end {
            self.unmap_everything()?;
        }
        self.make_room()?;
        let place = self.free_overlays.pop().unwrap_or(self.overlays_made);
        self.overlays_made = self.overlays_made.max(place + PAGE);
        self.live.memory.write_unmapped(place, code)?;
        let (range, file) = (address..address + PAGE, self.lent_live()?);
        let window = Window::new(range, Shows::Overlay(place), false);
        self.map(space, window, (file, place), true, false)
    }

    /// Threads may be running in the space. Drafts that have not been saved are lost.
    pub fn unmap(&mut self, space: SpaceId, range: Range<u64>) -> Result<(), Error> {
        self.unmap_with(space, range, Writes::Kept)
    }

    /// As `unmap`, which is quicker if what was written to the space's own memory is of no more use.
    pub fn unmap_with(&mut self, space: SpaceId, range: Range<u64>, own_writes: Writes) -> Result<(), Error> {
        let range = range.start..range.end.min(EVERYWHERE.end);
        if !range.start.is_multiple_of(PAGE) || !range.end.is_multiple_of(PAGE) {
            return Err(Error::lie("it unmapped part of a page"));
        }
        let has_some = |all: &Windows| all.overlapping(space, &range).next().is_some();
        if !range.is_empty() && (has_some(&self.windows) || has_some(&self.blanks)) {
            self.suspect_ahead_of_logs(space, &range, own_writes)?;
            self.platform.unmap(self.process_of(space)?, range.clone())?;
            self.forget_windows(space, range)?;
        }
        Ok(())
    }

    /// For windows through which nothing more will be written.
    pub(super) fn forget_windows(&mut self, space: SpaceId, range: Range<u64>) -> Result<(), Error> {
        self.blanks.remove(space, &range);
        let closed = self.windows.remove(space, &range);
        self.free_overlays.extend(closed.iter().filter_map(|window| window.shows.overlay()));
        if closed.iter().any(|window| window.is_writable) {
            self.note_closed(space, &closed)?;
        }
        Ok(())
    }

    fn unmap_everything(&mut self) -> Result<(), Error> {
        Vec::from_iter(self.spaces.keys().copied()).into_iter().try_for_each(|space| self.empty(space))
    }

    /// Closes all of a space's windows, and loses nothing.
    fn empty(&mut self, space: SpaceId) -> Result<(), Error> {
        self.save_drafts(space, &EVERYWHERE)?;
        self.uncharged -= self.spaces.get_mut(&space).map_or(0, |it| std::mem::take(&mut it.uncharged));
        self.unmap(space, EVERYWHERE)
    }

    /// Keeps windows, drafts and live pages within their bounds. Whatever is dropped is faulted in again.
    pub fn make_room(&mut self) -> Result<(), Error> {
        if self.windows.len() >= MAX_WINDOWS
            && let Some((space, count)) = self.windows.fullest()
            && (count >= MAX_WINDOWS || self.windows.len() >= MAX_WINDOWS_IN_ALL)
        {
            self.empty(space)?;
        }
        if self.blanks.len() >= MAX_WINDOWS / 2
            && let Some((space, _)) = self.blanks.fullest().filter(|(_, count)| *count >= MAX_WINDOWS / 2)
        {
            self.empty(space)?;
        }
        let allowed = |memory: &Self| memory.image.touched_bytes() + memory.unshipped_bytes() + ALLOWANCE;
        let for_drafts =
            |memory: &Self| allowed(memory).saturating_sub(memory.image.assembled_bytes()).max(ALLOWANCE / 2);
        while self.uncharged > for_drafts(self)
            && let Some((&space, _)) = self.spaces.iter().max_by_key(|(_, space)| space.uncharged)
        {
            self.empty(space)?;
            self.pace.note_eviction();
        }
        // Holes that are read all the time would come back at once, so they may have what drafts leave.
        let for_holes = ALLOWANCE.max(for_drafts(self).saturating_sub(self.uncharged));
        if self.sparse_slots == SparseSlots::Mapped
            && self.image.filled_holes().map_err(image::Error::from)? > for_holes
        {
            self.sparse_slots = SparseSlots::Shunned;
            self.unmap_everything()?;
        }
        self.image.free_filled_holes(for_holes).map_err(image::Error::from)?;
        if self.unmeasured < ALLOWANCE / 8 && self.live.len() < MAX_GRANULES {
            return Ok(());
        }
        self.unmeasured = 0;
        let mut excess = self.live.memory.bytes_held()?.saturating_sub(allowed(self).max(self.page_limit));
        while (excess > 0 || self.live.len() >= MAX_GRANULES)
            && let Some(name) =
                self.live.first_from(self.next_to_evict).or(self.live.first_from((ObjectId(0), 0)))
        {
            self.evict(name.0, name.1)?;
            self.has_overflowed = true;
            (self.next_to_evict, excess) = (name, excess.saturating_sub(GRANULE));
        }
        Ok(())
    }

    pub(super) fn unmap_granule(&mut self, object: ObjectId, start: u64) -> Result<(), Error> {
        let places = Vec::from_iter(self.windows.showing(object, start..start + GRANULE));
        places.into_iter().try_for_each(|(space, addresses)| self.unmap(space, addresses))
    }

    pub(super) fn evict(&mut self, object: ObjectId, offset: u64) -> Result<(), Error> {
        let bytes = granule_start(offset)..granule_start(offset) + GRANULE;
        self.unmap_granule(object, bytes.start)?;
        self.collect_dirty(object, bytes.clone())?;
        self.live.remove([(object, bytes.start)])
    }

    fn lent_live(&mut self) -> Result<LentFile, Error> {
        match self.lent_live {
            Some(file) => Ok(file),
            None => Ok(*self.lent_live.insert(self.platform.lend(self.live.memory.as_fd())?)),
        }
    }
}
