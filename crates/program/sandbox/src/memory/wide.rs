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

use image::{GRANULE, Hold, Layout, PAGE};
use kernel::SpaceId;
use platform::{Access, PrivateMapping, Protected, Witness};
use state::ObjectId;

use super::live::{self, granule_start};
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
        let Some((run, place)) = self.wide_live_run((fault.object, fault.offset), &bytes)? else {
            return Ok(false);
        };
        let range = room.start + (run.start - bytes.start)..room.end - (bytes.end - run.end);
        let traps_holes = self.live.lacks_any(fault.object, &run);
        let mapping =
            HostMapping::of_live(range, (fault.object, run.start), place, fault.access, traps_holes);
        let (mapping, file) = (self.witnessed(mapping.widened())?, self.lent_live()?);
        self.map_shared(fault.space, mapping, (file, place), fault.access.execute, fault.has_company)?;
        Ok(true)
    }

    /// For bytes within a stretch: makes them live, and gives those around a page that lie there, and their place.
    pub(super) fn wide_live_run(
        &mut self,
        (object, offset): PageName,
        bytes: &Range<u64>,
    ) -> Result<Option<(Range<u64>, u64)>, Error> {
        let place = self.live.get_or_add(&self.image, object, offset)?.place(offset);
        if self.live.stretches().place(object, offset) != Some(place) {
            return Ok(None);
        }
        let run = self.live.add_run(&self.image, (object, offset), bytes)?;
        self.accounting.add_live_bytes(run.end - run.start);
        Ok(Some((run.clone(), place - (offset - run.start))))
    }

    /// For a wide mapping of live pages, before any thread can use it.
    pub(super) fn witnessed(&mut self, mapping: HostMapping) -> Result<HostMapping, Error> {
        if let Some((object, bytes)) = mapping.live_bytes().filter(|_| mapping.is_writable) {
            let (witness, places) = (self.witness()?, self.live.begin_witnessing(object, &bytes));
            self.platform.enter_in(witness, places)?;
        }
        Ok(mapping)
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
                if self.live.get(object, part.start).is_some_and(|granule| granule.is_witnessed()) {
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

    /// The whole granules around an address, within `room`, that follow each other in the image as they do in the space.
    /// The layout is that of them all.
    pub(super) fn private_run(
        &self,
        space: SpaceId,
        address: u64,
        room: &Range<u64>,
        may_pin: bool,
    ) -> Option<(Range<u64>, Layout)> {
        let (object, own, mut pins) = (space.object(), granule_start(address), Vec::new());
        let lay_out = |start: u64| {
            (room.start <= start && start + GRANULE <= room.end).then_some(())?;
            self.live.get(object, start).is_none().then_some(())?;
            let Layout { offset, to_copy, pin, .. } = self.image.lay_out(object, start..start + GRANULE);
            (to_copy.is_empty() && (may_pin || pin.is_none())).then_some((offset?.wrapping_sub(start), pin))
        };
        let (shift, pin) = lay_out(own)?;
        pins.extend(pin);
        let mut follows =
            |start: u64| lay_out(start).filter(|it| it.0 == shift).map(|(_, pin)| pins.extend(pin)).is_some();
        let mut range = own..own + GRANULE;
        while range.start.checked_sub(GRANULE).is_some_and(&mut follows) {
            range.start -= GRANULE;
        }
        while follows(range.end) {
            range.end += GRANULE;
        }
        let pin = (!pins.is_empty()).then(|| std::sync::Arc::new(pins) as Hold);
        let layout = Layout { offset: Some(shift.wrapping_add(range.start)), pin, ..Layout::default() };
        Some((range, layout))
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
