//! Making a space's own memory live where it is written much, so that a cut compares it where it lies.
//!
//! Reading a draft out of its process costs twice what comparing it does. But private mappings are what lets a
//! promotion and a `fork` copy nothing. So a granule is *adopted* only once its drafts have cost about as much as
//! copying it would, and a space that has written much gets its new memory live from the start.
//!
//! No private window is ever opened in a live granule, and an adopted one has no absent pages. Eviction is the way back.

use std::time::Instant;

use image::{Bitmap, GRANULE, PAGE};
use kernel::SpaceId;
use platform::Tracking;
use runtime::protocol::PageIn;
use rustc_hash::FxHashMap;

use super::Memory;
use super::comparing::read_pages;
use super::live::{granule_start, position};
use super::paging::MAX_GRANULES;
use super::runs::LONGEST_RUN;
use super::scrub::BATCH;
use super::windows::Window;
use crate::Error;

/// What adopting a granule costs, in drafts read: for its windows, and for each of its pages.
const FOR_WINDOWS: u64 = 64;
const FOR_A_PAGE: u64 = 2;
/// A space that has had this many drafts read is no brief child.
const MUCH: u64 = 2048;
/// Pages that a parent or child has too would take memory again.
const MOST_SHARED: u64 = 8;
/// The program stands still for adoptions, but only for one part in this many of its time.
const PACE: u32 = 32;

/// How many of a space's drafts have been read, in all and by granule.
#[derive(Default)]
pub(super) struct Heat {
    total: u64,
    granules: FxHashMap<u64, u64>,
}

#[derive(Default)]
pub(super) struct Adoptions {
    next: Option<(SpaceId, u64)>,
    not_before: Option<Instant>,
}

impl Memory {
    /// For drafts that have just been read, in order.
    pub(super) fn note_drafts_read(&mut self, id: SpaceId, pages: &[u64]) {
        let Some(Heat { total, granules }) = self.spaces.get_mut(&id).map(|space| &mut space.heat) else {
            return;
        };
        *total += pages.len() as u64;
        for near in pages.chunk_by(|page, next| page / GRANULE == next / GRANULE) {
            let start = granule_start(near[0]);
            let heat = granules.entry(start).or_default();
            *heat += near.len() as u64;
            if self.adoptions.next.is_none()
                && *heat >= FOR_WINDOWS
                && *heat >= FOR_WINDOWS + FOR_A_PAGE * self.image.count_pages(id.object(), start)
            {
                self.adoptions.next = Some((id, start));
            }
        }
        if granules.len() > MAX_GRANULES {
            granules.clear();
        }
    }

    /// Whether a fault in a space's own memory is served with live pages.
    pub(super) fn is_adopted(&mut self, fault: &PageIn) -> Result<bool, Error> {
        let (object, start) = (fault.space.object(), granule_start(fault.address));
        if fault.is_write && self.spaces.get(&fault.space).is_some_and(|space| space.heat.total >= MUCH) {
            let end = fault.mapping.range.end.0.min(start + GRANULE + self.filled_below(fault.space, start));
            for start in (start..end).step_by(GRANULE as usize) {
                if !self.is_new(fault.space, start) {
                    break;
                }
                self.live.adopt(object, start)?;
            }
        }
        Ok(self.live.get(object, start).is_some())
    }

    /// How much of the memory just below a granule is adopted and mostly in use. A program that is filling its heap
    /// gets as much ahead of it in one mapping, since it waits for each while an epoch is sent.
    fn filled_below(&self, space: SpaceId, start: u64) -> u64 {
        let below = (start.saturating_sub(LONGEST_RUN)..start).step_by(GRANULE as usize);
        let filled =
            below.filter_map(|start| self.live.get(space.object(), start)).map(|it| it.filled.count());
        filled.filter(|pages| *pages as u64 * PAGE > GRANULE / 2).count() as u64 * GRANULE
    }

    fn is_new(&self, space: SpaceId, start: u64) -> bool {
        self.may_adopt(space, start)
            && self.image.count_pages(space.object(), start) == 0
            && !self.windows.overlapping(space, &(start..start + GRANULE)).any(Window::is_private)
    }

    fn may_adopt(&self, space: SpaceId, start: u64) -> bool {
        self.platform.tracking() == Tracking::Logged
            && self.live.len() < MAX_GRANULES / 2
            && self.image.contains(space.object())
            && !self.image.is_file(space.object())
            && self.live.get(space.object(), start).is_none()
    }

    /// Adopts a granule, if one is due. Call it just after `collect`, while no thread runs.
    pub fn adopt_if_due(&mut self) -> Result<(), Error> {
        let Some((id, start)) = self.adoptions.next else { return Ok(()) };
        let began = Instant::now();
        if self.adoptions.not_before.is_some_and(|at| began < at) {
            return Ok(());
        }
        self.adoptions.next = None;
        self.image.patch_shipped();
        let heat = self.spaces.get_mut(&id).and_then(|space| space.heat.granules.remove(&start));
        let holes = GRANULE - self.image.count_pages(id.object(), start) * PAGE;
        let shared =
            self.image.growth_from_writing(id.object(), start..start + GRANULE).saturating_sub(holes);
        if heat.is_some() && shared <= MOST_SHARED * PAGE && self.may_adopt(id, start) {
            self.adopt(id, start)?;
            self.adoptions.not_before = Some(began + began.elapsed() * PACE);
        }
        Ok(())
    }

    fn adopt(&mut self, space: SpaceId, start: u64) -> Result<(), Error> {
        let (object, whole) = (space.object(), start..start + GRANULE);
        let held = self.pages_in_use(space, start)?;
        let pages =
            Vec::from_iter(whole.clone().step_by(PAGE as usize).filter(|&page| held.get(position(page))));
        let slot = self.live.adopt(object, start)?;
        // From the process, so that the scrub can still find a write that tracking has missed.
        let mut bytes = Vec::new();
        for run in pages.chunk_by(|page, next| page + PAGE == *next).flat_map(|run| run.chunks(BATCH)) {
            bytes.resize(run.len() * PAGE as usize, 0);
            self.image.read(object, run[0], &mut bytes)?;
            for window in
                self.windows_within(space, &(run[0]..run[0] + bytes.len() as u64), Window::may_have_drafts)
            {
                let part = (window.range.start - run[0]) as usize..(window.range.end - run[0]) as usize;
                self.platform.read_memory(self.process_of(space)?, &[window.range], &mut bytes[part])?;
            }
            self.live.memory.write_unmapped(slot + (run[0] - start), &bytes)?;
        }
        self.live.get_mut(object, start).expect("it was just added").filled = held;
        self.unmeasured += pages.len() as u64 * PAGE;
        let windows = self.windows_within(space, &whole, Window::is_private);
        windows.into_iter().try_for_each(|window| self.unmap(space, window.range))
    }

    /// A granule's pages that the image holds, and any other that is not zeros in the process. Tracking has missed
    /// such a page's first write. Without it the program would go on with zeros, and the scrub see no difference.
    fn pages_in_use(&mut self, space: SpaceId, start: u64) -> Result<Bitmap, Error> {
        let (mut used, process) = (self.image.pages_held(space.object(), start), self.process_of(space)?);
        let present = self.platform.present_pages(process, start..start + GRANULE)?;
        let windows = self.windows_within(space, &(start..start + GRANULE), Window::may_have_drafts);
        let pages = windows.into_iter().flat_map(|window| window.range.step_by(PAGE as usize));
        let others = Vec::from_iter(pages.filter(|&it| present[position(it)] && !used.get(position(it))));
        for batch in others.chunks(BATCH) {
            let mut copies = vec![[0; PAGE as usize]; batch.len()];
            self.platform.with_reader(process, |reader| read_pages(reader, batch, &mut copies))?;
            batch
                .iter()
                .zip(&copies)
                .for_each(|(&page, it)| used.set(position(page), *it != [0; PAGE as usize]));
        }
        Ok(used)
    }
}
