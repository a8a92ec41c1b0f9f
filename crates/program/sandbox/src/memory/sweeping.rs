//! Leaving a granule of a space's own memory to the image, which frees its private copies or live pages.
//!
//! Threads may be running, so the granule is first closed to them, and then what they have written is shipped. A write
//! that tracking had missed would now vanish unreported, so all of its pages are compared once more, as by the scrub.

use std::ops::Range;
use std::time::Duration;

use image::GRANULE;
use kernel::SpaceId;
use state::ObjectId;

use super::comparing::Occasion;
use super::live::position;
use super::mappings::{HostMapping, runs_of};
use super::{Copies, Memory, now, pages_of};
use crate::Error;

impl Memory {
    pub fn set_short_of_memory(&mut self, is_short: bool) {
        self.policy.set_short_of_memory(is_short);
    }

    /// Only in tests, whose sweeps are to meet running threads.
    pub fn draws_plans(&self) -> bool {
        self.policy.draws_plans()
    }

    pub fn copies(&self) -> Copies {
        self.policy.copies()
    }

    /// Drops one granule's copies, if the policy wants that. Gives how many pages differed from the image unnoticed,
    /// which are shipped, and how long to leave until the next call.
    pub fn sweep(&mut self) -> Result<(u64, Duration), Error> {
        let began = now();
        let Some((object, start)) = self.ask_policy(|policy, stats| policy.plan_drop(stats, began)) else {
            return Ok((0, self.policy.pause_of_sweep(None, began)));
        };
        let differences = match self.live.get(object, start) {
            Some(granule) if granule.is_own_memory() => self.drop_live_pages(object, start)?,
            Some(_) => 0,
            None => self.drop_private_copies(SpaceId::owning(object), start..start + GRANULE)?,
        };
        if differences > 0 {
            self.distrust_tracking();
        }
        Ok((differences, self.policy.pause_of_sweep(Some(began), now())))
    }

    fn drop_live_pages(&mut self, object: ObjectId, start: u64) -> Result<u64, Error> {
        self.close_granule(object, start)?;
        let differences = self.count_unnoticed(object, pages_of(start..start + GRANULE), None)?;
        self.live.remove([(object, start)]).map(|()| differences)
    }

    fn drop_private_copies(&mut self, space: SpaceId, granule: Range<u64>) -> Result<u64, Error> {
        let mappings = self.mappings.within(space, &granule, HostMapping::is_private_and_writable);
        if mappings.is_empty() {
            return Ok(0);
        }
        self.save_private_copies(space, &granule)?;
        let present = self.platform.present_pages(self.mappings.process_of(space)?, granule.clone())?;
        let pages = runs_of(&mappings).flat_map(pages_of).filter(|&page| present[position(page)]);
        let differences = self.count_unnoticed(space.object(), pages, Some(space))?;
        // Saving has closed those whole, also where they have no page yet.
        let demand_filled = self.mappings.demand_filled().within(space, &granule, |it| it.is_writable);
        runs_of(&demand_filled).chain(runs_of(&mappings)).try_for_each(|run| self.unmap(space, run))?;
        Ok(differences)
    }

    /// For rising pages that can be written no more, and of which all known changes are shipped.
    fn count_unnoticed(
        &mut self,
        object: ObjectId,
        pages: impl Iterator<Item = u64>,
        writer: Option<SpaceId>,
    ) -> Result<u64, Error> {
        let pages = Vec::from_iter(pages.map(|page| (object, page)));
        Ok(self.compare(&pages, writer, Occasion::Check)?.into_iter().map(u64::from).sum())
    }
}
