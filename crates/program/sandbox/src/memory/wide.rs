//! Wide mappings: one host mapping for a gigabyte of a heap that many processes use, made in the time of a small one.
//!
//! It is not protected beforehand. The first touch of each page is a logged fault all the same, and a cut protects
//! those that may have been written. So an empty entry in the page tables no longer stands for a written page, and a
//! write is found like this:
//!
//! | | While the logs have every fault | Otherwise |
//! |---|---|---|
//! | private | A scan around the suspects finds the private copies | A scan of all finds them |
//! | live | Each suspect counts as written | A scan finds the pages that the process has, and the [witness](platform::Witness) those that the host has taken from it |

use std::ops::Range;

use image::{GRANULE, Layout, PAGE};
use kernel::SpaceId;
use platform::{Access, PrivateMapping, ProcessId, Protected, Witness};
use state::ObjectId;

use super::live::{self, WideRun, granule_start};
use super::mappings::{HostMapping, PageName, intersection};
use super::policy::Fault;
use super::stretches::STRETCH;
use super::{Memory, pages_of};
use crate::Error;

impl Memory {
    pub(super) fn witness(&mut self) -> Result<Witness, Error> {
        if let Some(witness) = self.witness {
            return Ok(witness);
        }
        let file = self.lent_live()?;
        Ok(*self.witness.insert(self.platform.create_witness(file, live::SIZE)?))
    }

    /// Maps the room around a fault in a block of this size, as far as it lies in order. Says whether that is possible.
    pub(super) fn map_wide_live(&mut self, fault: &Fault, block: u64) -> Result<bool, Error> {
        let room = intersection(&self.room_around(fault, block), &fault.block(STRETCH));
        let bytes = fault.offset_of(room.start)..fault.offset_of(room.end);
        let Some(run) = self.wide_live_run((fault.object, fault.offset), &bytes)? else { return Ok(false) };
        let range = room.start + (run.bytes.start - bytes.start)..room.end - (bytes.end - run.bytes.end);
        let (page, file) = ((fault.object, run.bytes.start), self.lent_live()?);
        let mapping = HostMapping::of_live(range, page, run.place, fault.access, run.lacks_pages).widened();
        self.map_shared(fault.space, mapping, (file, run.place), fault.access.execute, fault.has_company)?;
        Ok(true)
    }

    /// As [`Live::widen`](live::Live::widen), and the witness has then got its pages.
    pub(super) fn wide_live_run(
        &mut self,
        page: PageName,
        bytes: &Range<u64>,
    ) -> Result<Option<WideRun>, Error> {
        let Some(mut run) = self.live.widen(&self.image, page, bytes)? else { return Ok(None) };
        self.accounting.add_live_bytes(run.bytes.end - run.bytes.start);
        let witness = self.witness()?;
        self.platform.enter_in(witness, run.to_enter.drain(..))?;
        Ok(Some(run))
    }

    /// For the rising addresses of a space's faults. If some were lost, it may have touched anything.
    pub(super) fn count_page_tables(&mut self, space: SpaceId, process: ProcessId, faults: Option<&[u64]>) {
        for Range { start, end } in self.mappings.wide_in(space).map(|mapping| mapping.range.clone()) {
            let mut note = |address: u64| self.page_tables.note_touched(process, granule_start(address));
            let Some(faults) = faults else {
                (start..end).step_by(GRANULE as usize).for_each(note);
                continue;
            };
            let [from, to] = [start, end].map(|edge| faults.partition_point(|it| *it < edge));
            faults[from..to]
                .chunk_by(|one, next| one / GRANULE == next / GRANULE)
                .for_each(|near| note(near[0]));
        }
    }

    /// Marks the pages as dirty that a process may have written unseen, among some bytes of a doubted stretch.
    /// Gives their places.
    fn mark_unwitnessed(&mut self, object: ObjectId, bytes: Range<u64>) -> Result<Vec<Range<u64>>, Error> {
        let (Some(witness), Some(place)) = (self.witness, self.live.stretches().place(object, bytes.start))
        else {
            return Ok(Vec::new());
        };
        let (place_of, offset_of) = (|at: u64| at + place - bytes.start, |at: u64| at + bytes.start - place);
        let whole_pages = place - place % PAGE..place_of(bytes.end).next_multiple_of(PAGE);
        let mut places = Vec::new();
        for missing in self.platform.missing_from(witness, self.live.memory(), whole_pages)? {
            for part in self.live.overlapping(object, &(offset_of(missing.start)..offset_of(missing.end))) {
                if self.live.is_witnessed(object, part.start) {
                    self.dirty.mark_dirty(pages_of(part.clone()).map(|page| (object, page)));
                    places.push(place_of(part.start)..place_of(part.end));
                }
            }
        }
        Ok(places)
    }

    /// For bytes whose dirty pages are about to be shipped between cuts. Their stretches stay doubted.
    pub(super) fn mark_doubted(&mut self, object: ObjectId, bytes: &Range<u64>) -> Result<(), Error> {
        let doubted = self.dirty.doubted_in(object, bytes);
        doubted.into_iter().try_for_each(|part| self.mark_unwitnessed(object, part).map(drop))
    }

    /// For a cut, when every space has been scanned and the dirty pages are about to be shipped. Only then may the
    /// witness get pages back, since it thereby forgets that it had lost them.
    pub(super) fn settle_doubts(&mut self) -> Result<(), Error> {
        for (object, start) in self.dirty.take_doubted() {
            let places = self.mark_unwitnessed(object, start..start + STRETCH)?;
            self.witness.into_iter().try_for_each(|it| self.platform.enter_in(it, places.iter().cloned()))?;
        }
        Ok(())
    }

    /// As [`Image::lay_out_run`](image::Image::lay_out_run), of the granules in `room` that are not live.
    pub(super) fn private_run(
        &self,
        space: SpaceId,
        address: u64,
        room: &Range<u64>,
        may_pin: bool,
    ) -> Option<(Range<u64>, Layout)> {
        self.image.lay_out_run(space.object(), address, may_pin, |granule| {
            room.start <= granule.start
                && granule.end <= room.end
                && self.live.get(space.object(), granule.start).is_none()
        })
    }

    /// As `prepare_private`, for a [run](Self::private_run).
    pub(super) fn prepare_wide_private(
        &mut self,
        space: SpaceId,
        (range, layout): (Range<u64>, Layout),
        access: Access,
    ) -> Result<(PrivateMapping, HostMapping), Error> {
        let (on_host, mapping) = self.prepare_private(space, range, layout, access, false)?;
        Ok((PrivateMapping { protected: Protected::OnceTouched, ..on_host }, mapping.widened()))
    }
}
