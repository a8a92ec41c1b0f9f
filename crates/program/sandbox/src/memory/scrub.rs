//! Comparing all that the program's processes map with the image, whether or not they are thought to have been written.

use image::{GRANULE, PAGE};
use kernel::SpaceId;
use platform::Tracking;
use state::ObjectId;

use super::Memory;
use super::comparing::read_pages;
use super::live::{granule_start, position};
use crate::Error;

/// As many pages as are read at once.
pub(super) const BATCH: usize = 16;

/// Live pages come first.
#[derive(Clone, Copy)]
pub(super) enum Cursor {
    Live(ObjectId, u64),
    Private(SpaceId, u64),
}

pub(super) const START: Cursor = Cursor::Live(ObjectId(0), 0);

impl Memory {
    /// Goes on from where the last call stopped. Call it just after `collect`. Gives how many pages differed,
    /// which are shipped, and whether the pass is complete.
    pub fn scrub(&mut self, mut budget: u64) -> Result<(u64, bool), Error> {
        let mut differences = 0;
        while budget > 0 {
            self.image.patch_shipped();
            let (found, next) = match self.next_to_scrub {
                Cursor::Live(object, offset) => self.scrub_live((object, offset), &mut budget)?,
                Cursor::Private(space, address) => match self.scrub_private((space, address), &mut budget)? {
                    Some(outcome) => outcome,
                    None => return Ok((differences, true)),
                },
            };
            (differences, self.next_to_scrub) = (differences + found, next);
            budget = budget.saturating_sub(PAGE);
        }
        Ok((differences, false))
    }

    /// Compares at most the rest of a granule.
    fn scrub_live(&mut self, from: (ObjectId, u64), budget: &mut u64) -> Result<(u64, Cursor), Error> {
        let Some(name) = self.live.first_from((from.0, granule_start(from.1))) else {
            return Ok((0, Cursor::Private(SpaceId(0), 0)));
        };
        let (object, from) = from.max(name);
        let slot = self.live.get(object, from).expect("it was just found").place(name.1);
        let (in_image, mut data) = (self.image.pages_held(object, name.1), 0);
        let (mut differences, mut live) = (0, [0; PAGE as usize]);
        for offset in (from..name.1 + GRANULE).step_by(PAGE as usize) {
            if *budget == 0 {
                return Ok((differences, Cursor::Live(object, offset)));
            }
            // A hole can differ only from a page that the image holds.
            let place = slot + offset % GRANULE;
            if !in_image.get(position(offset)) {
                data = if data < place { self.live.memory().next_data(place)? } else { data };
                if data > place {
                    continue;
                }
            }
            if self.read_live(object, offset, &mut live)? {
                differences += self.repair(object, offset, &live)?;
                *budget = budget.saturating_sub(PAGE);
            }
        }
        Ok((differences, Cursor::Live(object, name.1 + GRANULE)))
    }

    /// Compares at most the rest of a granule. Gives nothing after the last.
    fn scrub_private(
        &mut self,
        from: (SpaceId, u64),
        budget: &mut u64,
    ) -> Result<Option<(u64, Cursor)>, Error> {
        let Some((space, mapping)) = self.mappings.next_private(from) else { return Ok(None) };
        let (object, start, is_wide) =
            (space.object(), from.max((space, mapping.range.start)).1, mapping.is_wide);
        let range = start..mapping.granule_at(start).range.end;
        let process = self.mappings.process_of(space)?;
        let present = self.platform.present_pages(process, range.clone())?;
        let pages = range.clone().step_by(PAGE as usize).zip(present);
        // Reading a hole could fill it. And reading all of a wide mapping would fill its page tables.
        let pages =
            pages.filter(|&(page, is_present)| is_present || !is_wide && self.image.holds_page(object, page));
        let most = budget.div_ceil(PAGE) as usize;
        let pages = Vec::from_iter(pages.map(|(page, _)| page).take(most));
        let (mut differences, mut copies) = (0, vec![[0; PAGE as usize]; pages.len().min(BATCH)]);
        for batch in pages.chunks(BATCH) {
            self.platform
                .with_reader(process, |reader| read_pages(reader, batch, &mut copies[..batch.len()]))?;
            for (&page, bytes) in batch.iter().zip(&copies) {
                differences += self.repair(object, page, bytes)?;
            }
        }
        *budget = budget.saturating_sub(pages.len() as u64 * PAGE);
        let end = pages.last().filter(|_| pages.len() == most).map_or(range.end, |page| page + PAGE);
        Ok(Some((differences, Cursor::Private(space, end))))
    }

    /// Ships a page if it differs, and counts that.
    fn repair(&mut self, object: ObjectId, offset: u64, bytes: &[u8; PAGE as usize]) -> Result<u64, Error> {
        let mut held = [0; PAGE as usize];
        self.image.read(object, offset, &mut held)?;
        let differs = *bytes != held && self.ship_page(object, offset, bytes)?;
        if differs {
            self.distrust_tracking();
        }
        Ok(differs.into())
    }

    /// Whatever has written a page unnoticed may have left it, and others, unprotected.
    pub(super) fn distrust_tracking(&mut self) {
        if self.platform.tracking() == Tracking::Logged {
            self.dirty.suspect_everything();
        }
    }

    pub fn restart_scrub(&mut self) {
        self.next_to_scrub = START;
    }
}
