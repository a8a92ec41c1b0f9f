//! A promoted program soon touches all of its heap, and waits for each window. So granules that follow each other
//! in the image as they do in the heap, as most do, are opened in *runs*, with one host mapping. So are those
//! of a shared heap, which each of many processes must map.

use std::ops::Range;

use abi::Protection;
use image::{GRANULE, Layout, PAGE};
use platform::{Access, PrivateMapping};
use runtime::protocol::PageIn;
use state::ObjectId;

use super::Memory;
use super::windows::{Shows, Window};
use crate::Error;

pub(super) const LONGEST_RUN: u64 = 16 * GRANULE;
const FEW_WINDOWS: usize = 2;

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
            let Layout { offset, to_copy, pin } = self.image.lay_out(object, start..start + GRANULE);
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

    /// Widens the room for a window on live pages, which begins at `offset`, over the whole granules beside it that
    /// follow it in the memfd and lack nothing. A process that has none of them near may want only this one.
    pub(super) fn shared_run(
        &self,
        fault: &PageIn,
        room: Range<u64>,
        object: ObjectId,
        offset: u64,
    ) -> Range<u64> {
        let (whole, block) = (&fault.mapping.range, offset - offset % LONGEST_RUN);
        let near = room.start.saturating_sub(offset - block).max(whole.start.0)
            ..(room.start + (block + LONGEST_RUN - offset)).min(whole.end.0);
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
