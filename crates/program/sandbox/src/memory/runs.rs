//! A promoted program soon touches all of its heap, and waits for each window. So granules that follow each other
//! in the image as they do in the heap, as most do, are opened in *runs*, with one host mapping.

use abi::Protection;
use image::{GRANULE, Layout};
use platform::{Access, PrivateMapping};
use runtime::protocol::PageIn;

use super::Memory;
use super::windows::{Shows, Window};
use crate::Error;

const LONGEST_RUN: u64 = 16 * GRANULE;

impl Memory {
    /// Says whether the fault is in a run, which is then open.
    pub(super) fn open_run(&mut self, fault: &PageIn) -> Result<bool, Error> {
        let (space, object, whole) = (fault.space, fault.space.object(), &fault.mapping.range);
        let block = fault.address - fault.address % LONGEST_RUN;
        let room = whole.start.0.max(block)..whole.end.0.min(block + LONGEST_RUN);
        let room = self.windows.gap(space, fault.address, room);
        let place_of = |start: u64| {
            (room.start <= start && start + GRANULE <= room.end).then_some(())?;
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
}
