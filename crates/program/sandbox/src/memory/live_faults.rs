//! Faults that are served with live pages: mapping their granules, and bringing absent pages from the image.

use std::io;
use std::ops::Range;

use image::{GRANULE, PAGE, on_cores};
use platform::Tracking;
use state::ObjectId;

use super::live::{Granule, granule_start};
use super::mappings::{HostMapping, intersection};
use super::policy::{Fault, LivePlan, Outcome};
use super::{Memory, pages_of};
use crate::Error;

impl Memory {
    pub(super) fn serve_live(&mut self, fault: &Fault, plan: &LivePlan) -> Result<Outcome, Error> {
        let Fault { space, page, is_write, object, .. } = *fault;
        for start in
            (granule_start(page)..fault.area.end).step_by(GRANULE as usize).take(plan.new_granules as usize)
        {
            if !self.stats().is_unused(space, start) {
                break;
            }
            self.live.add_own(object, start)?;
        }
        // Once a mapping has nothing more to get from the image, the host can fill its holes without us.
        // And a hole in a file is mapped read-only until it is first written, as is data among many holes.
        let is_outdated = |it: &&HostMapping| {
            it.traps_holes()
                && it.live_bytes().is_some_and(|(object, pages)| !self.must_trap_holes(object, &pages))
                || is_write && !it.is_writable
        };
        if let Some(mapping) = self.mappings.at(space, page).filter(is_outdated) {
            self.unmap(space, intersection(&mapping.range, &fault.area))?;
        }
        if self.mappings.at(space, page).is_none() {
            self.map_live(fault, plan)?;
        }
        match self.mappings.at(space, page).filter(|it| it.traps_holes()) {
            Some(mapping) => self.fill_around(fault, &mapping.granule_at(page), plan),
            None => Ok(Outcome::default()),
        }
    }

    fn must_trap_holes(&self, object: ObjectId, pages: &Range<u64>) -> bool {
        self.platform.tracking() == Tracking::Trapped || self.live.lacks_any(object, pages)
    }

    fn map_live(&mut self, fault: &Fault, plan: &LivePlan) -> Result<(), Error> {
        let object = fault.object;
        if plan.takes_a_stretch && !fault.is_in_own_memory() {
            self.live.reserve_stretch(object, fault.offset, Some(fault.space));
        }
        let may_be_wide = plan.wide > 0 && self.platform.tracking() == Tracking::Logged;
        if may_be_wide && !fault.is_in_own_memory() && self.map_wide_live(fault, plan.wide)? {
            return Ok(());
        }
        self.live.get_or_add(&self.image, object, fault.offset)?;
        let range = self.live_run(fault, plan.run);
        let pages = fault.offset_of(range.start)..fault.offset_of(range.end);
        let place = self.live.get(object, pages.start).expect("all of a run is live").place(pages.start);
        self.accounting.add_live_bytes(range.end - range.start);
        let traps_holes = self.must_trap_holes(object, &pages);
        let mapping = HostMapping::of_live(range, (object, pages.start), place, fault.access, traps_holes);
        let file = self.lent_live()?;
        self.map_shared(fault.space, mapping, (file, place), fault.access.execute, fault.has_company)
    }

    /// The room in a fault's granule, with the granules beside it that follow it in the memfd, if none lacks a page.
    fn live_run(&self, fault: &Fault, longest: u64) -> Range<u64> {
        let mut run = self.room_around(fault, GRANULE);
        let place_of = |address| self.live.complete_place(fault.object, fault.offset_of(address));
        let Some(place) = place_of(fault.page).filter(|_| longest > GRANULE) else { return run };
        let follows =
            |address: u64| place_of(address) == Some(place.wrapping_add(address).wrapping_sub(fault.page));
        let room = self.room_around(fault, longest);
        while run.start > room.start && follows(run.start - PAGE) {
            run.start = run.start.saturating_sub(GRANULE).max(room.start);
        }
        while run.end < room.end && follows(run.end) {
            run.end = (run.end + GRANULE).min(room.end);
        }
        run
    }

    /// Makes the page that has faulted exist, and some around it. The mapping lies within a granule.
    fn fill_around(
        &mut self,
        fault: &Fault,
        mapping: &HostMapping,
        plan: &LivePlan,
    ) -> Result<Outcome, Error> {
        let ((object, start), page) = (mapping.first_live_page().expect("it traps holes"), fault.page);
        let process = self.mappings.process_of(fault.space)?;
        let offset_of = |address| start + (address - mapping.range.start);
        let mut around = intersection(&plan.fill, &mapping.range);
        if plan.file_block > PAGE && self.image.is_file(object) {
            let block = page - page % plan.file_block;
            let block = intersection(&(block..block + plan.file_block), &mapping.range);
            let row =
                self.image.in_one_read(object, offset_of(page), offset_of(block.start)..offset_of(block.end));
            let address_of = |offset| mapping.range.start + (offset - start);
            around = around.start.min(address_of(row.start))..around.end.max(address_of(row.end));
        }
        let before = self.live.get(object, start).expect("what is mapped is live").clone();
        let is_absent = |address: &u64| before.is_absent(offset_of(*address));
        let (pages, mut bytes) = (Vec::from_iter(pages_of(around)), Vec::new());
        for run in pages.chunk_by(|page, next| is_absent(page) == is_absent(next)) {
            let (offset, length) = (offset_of(run[0]), run.len() as u64 * PAGE);
            if is_absent(&run[0]) {
                bytes.resize(length as usize, 0);
                self.image.read(object, offset, &mut bytes)?;
                self.platform.fill(process, run[0], &bytes, mapping.is_writable)?;
            } else if run.contains(&page) {
                run.iter().for_each(|&it| self.live.memory().touch(before.place(offset_of(it))));
            } else {
                continue;
            }
            self.live.get_mut(object, start).expect("it was just found").note_filled(offset..offset + length);
            self.accounting.add_live_bytes(length);
        }
        self.unprotect(fault, mapping, &plan.fill)?;
        let is_in_a_shared_heap = object == fault.object && self.stats().is_shared_heap(fault);
        // A wide mapping traps all of its holes for as long as one page is absent.
        let was_cold = (pages.len() == 1 && is_absent(&page) || mapping.is_wide) && is_in_a_shared_heap;
        if was_cold && plan.bulk_granules > 0 {
            self.fill_in_bulk(fault, plan)?;
        }
        Ok(Outcome { read_ahead: Some(plan.fill.clone()), was_cold, ..Outcome::default() })
    }

    /// Completes some granules of a shared heap: first those that the program has touched, which may be all that it needs.
    fn fill_in_bulk(&mut self, fault: &Fault, plan: &LivePlan) -> Result<(), Error> {
        let object = fault.object;
        let untouched = self.image.granules(object).filter(|&start| self.live.get(object, start).is_none());
        let batch = Vec::from_iter(self.live.incomplete(object).chain(untouched).take(plan.bulk_granules));
        for &start in &batch {
            if plan.takes_a_stretch {
                self.live.reserve_stretch(object, start, Some(fault.space));
            }
            self.live.get_or_add(&self.image, object, start)?;
        }
        self.copy_absent_pages(object, &batch)?;
        for start in batch {
            let brought = self.live.get_mut(object, start).expect("it was just found").note_complete();
            self.accounting.add_live_bytes(brought as u64 * PAGE);
        }
        Ok(())
    }

    /// Threads may be running. Most of the time goes to the host's finding memory, which it can do on several cores.
    fn copy_absent_pages(&mut self, object: ObjectId, batch: &[u64]) -> Result<(), Error> {
        /// So much stays in a core's cache.
        const AT_ONCE: u64 = 64 * PAGE;
        let (witness, image, live) = (self.witness()?, &self.image, &self.live);
        let granules =
            Vec::from_iter(batch.iter().filter_map(|&start| Some((start, live.get(object, start)?))));
        Ok(self.platform.with_filler(witness, |filler| {
            let copy = |granules: &mut dyn Iterator<Item = (u64, &Granule)>| {
                let mut buffer = vec![0; AT_ONCE as usize];
                for (start, granule) in granules {
                    for run in granule.absent_runs(start) {
                        for offset in run.clone().step_by(AT_ONCE as usize) {
                            let bytes = &mut buffer[..AT_ONCE.min(run.end - offset) as usize];
                            image.read(object, offset, bytes).map_err(io::Error::other)?;
                            filler.fill(granule.place(offset), bytes)?;
                        }
                    }
                }
                Ok(())
            };
            on_cores(batch.len(), granules.into_iter(), copy).into_iter().collect()
        })?)
    }
}
