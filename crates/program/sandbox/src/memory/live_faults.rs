//! Faults that are served with live pages: mapping their granules, and bringing absent pages from the image.

use std::ops::Range;

use image::{GRANULE, PAGE, on_cores};
use platform::Tracking;
use state::ObjectId;

use super::live::{Granule, granule_start};
use super::mappings::{HostMapping, Kind, intersection, runs_of};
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
        if is_write {
            self.unmap_read_only_run(fault, plan.run)?;
        } else if let Some(ahead) = plan.read_only_ahead {
            self.map_read_only(fault, ahead, plan.run)?;
        }
        // Once a mapping has nothing more to get from the image, the host can fill its holes without us.
        // And a hole in a file is mapped read-only until it is first written, as is data among many holes.
        let is_outdated =
            |it: &&HostMapping| it.traps_holes() && !self.must_trap_holes(it) || is_write && !it.is_writable;
        if let Some(mapping) = self.mappings.at(space, page).filter(is_outdated) {
            self.unmap(space, intersection(&mapping.range, &fault.area))?;
        }
        if self.mappings.at(space, page).is_none() {
            self.map_live(fault, plan.run)?;
        }
        match self.mappings.at(space, page).filter(|it| it.traps_holes()) {
            Some(mapping) => self.fill_around(fault, &mapping.clone(), plan),
            None => Ok(Outcome::default()),
        }
    }

    fn must_trap_holes(&self, mapping: &HostMapping) -> bool {
        let Some((object, start)) = mapping.first_live_page() else { return false };
        // Only granules that lack nothing are in a run.
        let length = (mapping.range.end - mapping.range.start).min(GRANULE - start % GRANULE);
        self.platform.tracking() == Tracking::Trapped
            || self.live.get(object, start).is_some_and(|it| it.lacks_any(start..start + length))
    }

    fn map_live(&mut self, fault: &Fault, longest_run: u64) -> Result<(), Error> {
        let object = fault.object;
        self.live.get_or_add(&self.image, object, fault.offset)?;
        let range = self.live_run(fault, longest_run);
        let offset = fault.offset_of(range.start);
        let place = self.live.get(object, offset).expect("all of a run is live").place(offset);
        self.accounting.add_live_bytes(range.end - range.start);
        let mut mapping =
            HostMapping::new(range, Kind::Live { object, offset, traps_holes: false }, fault.access.write);
        mapping.kind = Kind::Live { object, offset, traps_holes: self.must_trap_holes(&mapping) };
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

    /// Maps the fault's granule of a shared heap for reading, and those above and then below it, until the space has
    /// about `ahead` more mappings.
    fn map_read_only(&mut self, fault: &Fault, ahead: usize, longest_run: u64) -> Result<(), Error> {
        let (enough, most_looks) =
            (self.mappings.len() + ahead, 2 * self.policy.tuning().most_read_only_at_once);
        let [above, below] =
            [fault.page..fault.area.end, fault.area.start..fault.page].map(|it| it.step_by(GRANULE as usize));
        for page in above.chain(below).take(most_looks) {
            if self.mappings.len() > enough {
                break;
            }
            if self.stats().may_map_read_only(fault, page) {
                let mut read = Fault { page, offset: fault.offset_of(page), ..fault.clone() };
                read.access.write = false;
                self.map_live(&read, longest_run)?;
            }
        }
        Ok(())
    }

    /// For a write there, which then maps the whole run again.
    fn unmap_read_only_run(&mut self, fault: &Fault, longest: u64) -> Result<(), Error> {
        if self.platform.tracking() == Tracking::Trapped
            || self.mappings.at(fault.space, fault.page).is_none_or(|it| it.is_writable)
            || !self.stats().is_shared_heap(fault)
        {
            return Ok(());
        }
        let is_for_reading = |it: &HostMapping| !it.is_writable && it.first_live_page().is_some();
        let mappings = self.mappings.within(fault.space, &fault.block(longest), is_for_reading);
        runs_of(&mappings)
            .find(|run| run.contains(&fault.page))
            .map_or(Ok(()), |run| self.unmap(fault.space, run))
    }

    /// Makes the page that has faulted exist, and some around it.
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
        let was_cold = pages.len() == 1 && is_absent(&page) && is_in_a_shared_heap;
        if was_cold && plan.bulk_granules > 0 {
            self.fill_in_bulk(object, plan.bulk_granules)?;
        }
        Ok(Outcome { read_ahead: Some(plan.fill.clone()), was_cold, ..Outcome::default() })
    }

    /// Completes some granules of a shared heap: first those that the program has touched, which may be all that it needs.
    fn fill_in_bulk(&mut self, object: ObjectId, granules: usize) -> Result<(), Error> {
        let untouched = self.image.granules(object).filter(|&start| self.live.get(object, start).is_none());
        let batch = Vec::from_iter(self.live.incomplete(object).chain(untouched).take(granules));
        // No thread may see a page that is half written.
        for &start in &batch {
            self.unmap_granule(object, start)?;
            self.live.get_or_add(&self.image, object, start)?;
        }
        self.copy_absent_pages(object, &batch)?;
        for start in batch {
            let brought = self.live.get_mut(object, start).expect("it was just found").note_complete();
            self.accounting.add_live_bytes(brought as u64 * PAGE);
        }
        Ok(())
    }

    /// Most of the time goes to the host's finding memory, which it can do on several cores at once.
    fn copy_absent_pages(&self, object: ObjectId, batch: &[u64]) -> Result<(), image::Error> {
        let (image, memory) = (&self.image, self.live.memory());
        let granules = batch.iter().filter_map(|&start| Some((start, self.live.get(object, start)?)));
        let copy = |granules: &mut dyn Iterator<Item = (u64, &Granule)>| {
            let mut bytes = [0; PAGE as usize];
            for (start, granule) in granules {
                for offset in pages_of(start..start + GRANULE).filter(|&offset| granule.is_absent(offset)) {
                    image.read(object, offset, &mut bytes)?;
                    memory.write(granule.place(offset), &bytes);
                }
            }
            Ok(())
        };
        on_cores(batch.len(), Vec::from_iter(granules).into_iter(), copy).into_iter().collect()
    }
}
