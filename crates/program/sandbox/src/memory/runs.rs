//! A promoted program soon touches all of its heap, and waits for each window. So granules that follow each other
//! in the image as they do in the heap, as most do, are opened in *runs*, with one host mapping. So are those
//! of a shared heap, which each of many processes must map.

use std::ops::Range;

use abi::Protection;
use image::{GRANULE, Layout, PAGE};
use platform::{Access, PrivateMapping, Tracking};
use runtime::protocol::PageIn;
use state::ObjectId;

use super::Memory;
use super::paging::MAX_WINDOWS_IN_ALL;
use super::private::runs_of;
use super::windows::{Shows, Window};
use crate::Error;

pub(super) const LONGEST_RUN: u64 = 16 * GRANULE;
const FEW_WINDOWS: usize = 2;
const FEW_SPACES: usize = 8;
const WINDOWS_IN_A_RUN: usize = (LONGEST_RUN / GRANULE) as usize;
const MOST_WINDOWS_AT_ONCE: usize = 32 * WINDOWS_IN_A_RUN;

/// The addresses in a fault's mapping that a run may cover, if it has this one, which shows that offset.
fn block_around(fault: &PageIn, address: u64, offset: u64) -> Range<u64> {
    let (whole, into_block) = (&fault.mapping.range, offset % LONGEST_RUN);
    address.saturating_sub(into_block).max(whole.start.0)
        ..(address + LONGEST_RUN - into_block).min(whole.end.0)
}

impl Memory {
    /// Says whether the fault is in a run, which is then open.
    pub(super) fn open_run(&mut self, fault: &PageIn) -> Result<bool, Error> {
        let (space, object, whole) = (fault.space, fault.space.object(), &fault.mapping.range);
        let block = fault.address - fault.address % LONGEST_RUN;
        let room = whole.start.0.max(block)..whole.end.0.min(block + LONGEST_RUN);
        let room = self.windows.gap(space, fault.address, room);
        let place_of = |start: u64| {
            (room.start <= start && start + GRANULE <= room.end).then_some(())?;
            self.live.get(object, start).is_none().then_some(())?;
            let Layout { offset, to_copy, pin, .. } = self.image.lay_out(object, start..start + GRANULE);
            offset.filter(|_| to_copy.count() == 0 && pin.is_none())
        };
        let own = fault.address - fault.address % GRANULE;
        let Some(place) = place_of(own) else { return Ok(false) };
        let follows = |start: &u64| place_of(*start) == Some(place.wrapping_add(*start).wrapping_sub(own));
        let granules = Vec::from_iter((block..block + LONGEST_RUN).step_by(GRANULE as usize));
        let (below, above) = granules.split_at(((own - block) / GRANULE) as usize);
        let first = below.iter().rev().copied().take_while(follows).last().unwrap_or(own);
        let last = above[1..].iter().copied().take_while(follows).last().unwrap_or(own);

        let (range, protection) = (first..last + GRANULE, fault.mapping.protection);
        let [write, execute] = [Protection::WRITE, Protection::EXECUTE].map(|it| protection.contains(it));
        let access = Access { write, execute };
        let source = Some((self.lent_image()?, place - (own - first)));
        let mapping =
            PrivateMapping { range: range.clone(), source, copies: Vec::new(), access, is_read_ahead: false };
        self.platform.map_private(self.process_of(space)?, &mapping, fault.has_company)?;
        for start in range.step_by(GRANULE as usize) {
            let shows = Shows::Private { object, over_zeros: false };
            self.windows.insert(space, Window::new(start..start + GRANULE, shows, access.write));
        }
        Ok(true)
    }

    /// Watching a run for writes takes an entry for each page in each process, which stalls a crowd for seconds. So one
    /// of a crowd that mostly reads a shared heap gets it read-only, and at each fault as much again as it has.
    pub(super) fn open_runs_for_reading(&mut self, fault: &PageIn, object: ObjectId) -> Result<(), Error> {
        let (space, whole) = (fault.space, fault.mapping.range.start.0..fault.mapping.range.end.0);
        let offset_of = |address: u64| fault.mapping.offset + (address - whole.start);
        let is_wanted = |memory: &Self, address| {
            memory.windows.at(space, address).is_none()
                && memory.live.complete_place(object, offset_of(address)).is_some()
        };
        let page = fault.address - fault.address % PAGE;
        if self.spaces.len() <= FEW_SPACES || !self.is_shared_heap(fault, object) || !is_wanted(self, page) {
            return Ok(());
        }
        let windows = || self.windows.overlapping(space, &whole).take(MOST_WINDOWS_AT_ONCE);
        let (all, writable) = (windows().count(), windows().filter(|it| it.is_writable).count());
        if all <= FEW_WINDOWS || 2 * writable > all + WINDOWS_IN_A_RUN {
            return Ok(());
        }
        let mut mapping = fault.mapping.clone();
        mapping.protection.remove(Protection::WRITE);
        let enough = self.windows.len() + if self.windows.len() < MAX_WINDOWS_IN_ALL / 2 { all } else { 0 };
        let [above, below] = [page..whole.end, whole.start..page].map(|it| it.step_by(GRANULE as usize));
        for address in above.chain(below).take(2 * MOST_WINDOWS_AT_ONCE) {
            if is_wanted(self, address) && self.windows.len() <= enough {
                let read = PageIn { address, mapping: mapping.clone(), ..*fault };
                self.open_window(&read, object, offset_of(address))?;
            }
        }
        Ok(())
    }

    /// For a write there, which then opens the whole run again.
    pub(super) fn close_run_for_reading(
        &mut self,
        fault: &PageIn,
        object: ObjectId,
        offset: u64,
    ) -> Result<(), Error> {
        let (space, page) = (fault.space, fault.address - fault.address % PAGE);
        if !self.is_shared_heap(fault, object) || self.windows.at(space, page).is_none_or(|it| it.is_writable)
        {
            return Ok(());
        }
        let is_for_reading = |it: &Window| !it.is_writable && matches!(it.shows, Shows::Shared(..));
        let windows = self.windows_within(space, &block_around(fault, page, offset), is_for_reading);
        runs_of(&windows).find(|run| run.contains(&page)).map_or(Ok(()), |run| self.unmap(space, run))
    }

    fn is_shared_heap(&self, fault: &PageIn, object: ObjectId) -> bool {
        self.platform.tracking() == Tracking::Logged
            && object != fault.space.object()
            && !self.image.is_file(object)
    }

    /// Widens the room for a window on live pages, which begins at `offset`, over the whole granules beside it that
    /// follow it in the memfd and lack nothing. A process that has none of them near may want only this one.
    pub(super) fn shared_run(
        &self,
        fault: &PageIn,
        room: Range<u64>,
        object: ObjectId,
        offset: u64,
    ) -> Range<u64> {
        let (whole, near) = (&fault.mapping.range, block_around(fault, room.start, offset));
        let mapping = whole.start.0..whole.end.0;
        let (Some(place), true) = (
            self.live.complete_place(object, offset),
            self.windows.overlapping(fault.space, &mapping).nth(FEW_WINDOWS).is_some(),
        ) else {
            return room;
        };
        let free = self.windows.gap(fault.space, room.start, near);
        let follows = |address: u64| {
            let away = address.wrapping_sub(room.start);
            self.live.complete_place(object, offset.wrapping_add(away)) == Some(place.wrapping_add(away))
        };
        let mut run = room.clone();
        while run.start > free.start && follows(run.start - PAGE) {
            run.start = run.start.saturating_sub(GRANULE).max(free.start);
        }
        while run.end < free.end && follows(run.end) {
            run.end = (run.end + GRANULE).min(free.end);
        }
        run
    }
}
