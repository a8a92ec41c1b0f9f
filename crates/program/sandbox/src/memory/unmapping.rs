//! Dropping host mappings and live pages without losing a write: because the kernel asks, or to make room.

use std::ops::Range;

use image::{GRANULE, PAGE};
use kernel::SpaceId;
use platform::{Access, Tracking};
use runtime::protocol::Writes;
use state::ObjectId;

use super::accounting::Usage;
use super::comparing::Occasion;
use super::live::granule_start;
use super::mappings::{HostMapping, runs_of};
use super::{EVERYWHERE, Memory, now};
use crate::Error;

const READ_ONLY: Access = Access { write: false, execute: false };
/// Room is made at each fault, and few of those add as many granules.
const EMPTIED_AT_ONCE: usize = 4;

impl Memory {
    /// Ships the private copies in a range that is about to be unmapped. Threads may be running, and can write there no more.
    pub fn save_private_copies(&mut self, space: SpaceId, range: &Range<u64>) -> Result<(), Error> {
        let mappings = self.mappings.within(space, range, HostMapping::is_private_and_writable);
        if mappings.is_empty() {
            return Ok(());
        }
        let process = self.mappings.process_of(space)?;
        let whole = Vec::from_iter(mappings.iter().filter(|it| !it.is_demand_filled()).cloned());
        let demand_filled = self.mappings.demand_filled().within(space, range, |it| it.is_writable);
        for run in runs_of(&whole).chain(runs_of(&demand_filled)) {
            self.platform.set_access(process, &run, READ_ONLY)?;
        }
        self.gather_suspects(space, &mappings)?;
        if self.dirty.has_lost_some(space) || self.has_unlogged_faults(space)? {
            let written = self.scan(space, runs_of(&mappings))?;
            self.dirty.suspect(space, written);
        }
        let pages =
            Vec::from_iter(mappings.iter().flat_map(|mapping| self.dirty.suspects_in(space, mapping)));
        self.ship(pages, Some(space), Occasion::BetweenCuts)
    }

    /// Threads may be running in the space. Private copies that have not been saved are lost.
    pub(super) fn unmap(&mut self, space: SpaceId, range: Range<u64>) -> Result<(), Error> {
        self.unmap_with(space, range, Writes::Kept)
    }

    /// As `unmap`, which is quicker if what was written to the space's own memory is of no more use.
    pub fn unmap_with(&mut self, space: SpaceId, range: Range<u64>, own_writes: Writes) -> Result<(), Error> {
        let range = range.start..range.end.min(EVERYWHERE.end);
        if !range.start.is_multiple_of(PAGE) || !range.end.is_multiple_of(PAGE) {
            return Err(Error::lie("it unmapped part of a page"));
        }
        if range == EVERYWHERE {
            self.page_tables.forget(self.mappings.process_of(space)?);
        }
        if !range.is_empty() && self.mappings.has_any(space, &range) {
            self.suspect_ahead_of_logs(space, &range, own_writes)?;
            self.platform.unmap(self.mappings.process_of(space)?, range.clone())?;
            self.forget_mappings(space, range)?;
        }
        Ok(())
    }

    /// For live pages that are about to be unmapped. The host may log a thread's fault on one only after the mapping
    /// is gone, though another thread has meanwhile written that page without a fault. So only a scan finds them all.
    /// And in a wide mapping, nothing else finds what the logs have lost.
    fn suspect_ahead_of_logs(
        &mut self,
        space: SpaceId,
        range: &Range<u64>,
        own_writes: Writes,
    ) -> Result<(), Error> {
        let process = self.mappings.process_of(space)?;
        let has_company = self.platform.carriers_of(process).count() > 1;
        if self.platform.tracking() == Tracking::Trapped {
            return Ok(());
        }
        let is_kept = |(object, _)| own_writes == Writes::Kept || object != space.object();
        let mappings = self.mappings.within(space, range, |it| {
            it.is_writable && (has_company || it.is_wide) && it.first_live_page().is_some_and(is_kept)
        });
        runs_of(&mappings).try_for_each(|run| self.platform.set_access(process, &run, READ_ONLY))?;
        let written = self.scan(space, runs_of(&mappings))?;
        self.dirty.suspect(space, written);
        mappings.iter().for_each(|mapping| self.dirty.doubt(mapping));
        Ok(())
    }

    /// For mappings through which nothing more will be written. No scan can tell any more what was, so each suspect
    /// among their live pages counts as dirty. Wide ones must have been scanned.
    pub(super) fn forget_mappings(&mut self, space: SpaceId, range: Range<u64>) -> Result<(), Error> {
        let mut gone = self.mappings.remove(space, &range);
        gone.retain(|mapping| mapping.is_writable);
        if gone.is_empty() {
            return Ok(());
        }
        self.gather_suspects(space, &gone)?;
        gone.retain(|mapping| !mapping.is_private());
        let suspects_all =
            !gone.is_empty() && (self.dirty.has_lost_some(space) || self.has_unlogged_faults(space)?);
        for mapping in gone {
            let pages = match mapping.live_bytes().filter(|_| suspects_all && !mapping.is_wide) {
                Some((object, bytes)) => self.live.pages_with_memory(object, bytes)?,
                None => self.dirty.suspects_in(space, &mapping).collect(),
            };
            self.dirty.mark_dirty(pages);
        }
        Ok(())
    }

    /// For mappings that can be written no more: makes suspects of the pages that the logs name, and of the hot ones.
    pub(super) fn gather_suspects(&mut self, space: SpaceId, mappings: &[HostMapping]) -> Result<(), Error> {
        self.read_fault_logs(self.mappings.process_of(space)?);
        mappings.iter().for_each(|mapping| self.dirty.suspect_hot_pages(space, &mapping.range));
        Ok(())
    }

    fn has_unlogged_faults(&mut self, space: SpaceId) -> Result<bool, Error> {
        let process = self.mappings.process_of(space)?;
        Ok(self.platform.tracking() == Tracking::Logged && self.platform.has_unlogged_faults(process)?)
    }

    pub(super) fn unmap_everything(&mut self) -> Result<(), Error> {
        Vec::from_iter(self.mappings.spaces()).into_iter().try_for_each(|space| self.unmap_space(space))
    }

    /// Loses nothing.
    fn unmap_space(&mut self, space: SpaceId) -> Result<(), Error> {
        self.save_private_copies(space, &EVERYWHERE)?;
        self.accounting.clear_uncharged(space);
        self.unmap(space, EVERYWHERE)
    }

    /// A wide mapping goes whole, or else each granule would cost a call in every process.
    fn unmap_granule(&mut self, object: ObjectId, start: u64) -> Result<(), Error> {
        let places = self.mappings.showing(object, start..start + GRANULE).map(|(space, addresses)| {
            let wide = self.mappings.at(space, addresses.start).filter(|it| it.is_wide);
            (space, wide.map_or(addresses, |it| it.range.clone()))
        });
        Vec::from_iter(places).into_iter().try_for_each(|(space, addresses)| self.unmap(space, addresses))
    }

    /// Leaves a granule of live pages to the image.
    pub(super) fn evict(&mut self, object: ObjectId, offset: u64) -> Result<(), Error> {
        let start = granule_start(offset);
        self.close_granule(object, start)?;
        self.live.remove([(object, start)])
    }

    /// Unmaps a granule of live pages everywhere, and ships what was written there.
    pub(super) fn close_granule(&mut self, object: ObjectId, start: u64) -> Result<(), Error> {
        self.unmap_granule(object, start)?;
        self.collect_dirty(object, start..start + GRANULE)
    }

    fn usage(&self) -> Usage {
        let pages = self.image.touched_bytes() + self.dirty.unshipped_bytes();
        Usage { pages, shared_copies: self.image.assembled_bytes() }
    }

    /// Keeps mappings, their page tables, private copies, filled holes and live pages within their bounds. What is dropped faults in again.
    pub fn make_room(&mut self) -> Result<(), Error> {
        while let Some(space) =
            self.accounting.space_with_too_many_mappings(&self.mappings, self.policy.tuning())
        {
            self.unmap_space(space)?;
        }
        while let Some(space) = self.accounting.space_with_too_many_copies(self.usage(), self.policy.tuning())
        {
            self.unmap_space(space)?;
            self.policy.note_eviction(now());
        }

        let allowed = self.accounting.page_limit().saturating_add(self.policy.tuning().allowance);
        while let Some(process) = self.page_tables.fullest_beyond(allowed) {
            match self.mappings.space_in(process) {
                Some(space) => self.unmap_space(space)?,
                None => self.drop_caches()?,
            }
            self.page_tables.forget(process);
        }

        for _ in 0..EMPTIED_AT_ONCE {
            let Some((object, start)) = self.live.take_emptied(self.policy.tuning().most_emptied) else {
                break;
            };
            self.evict(object, start)?;
        }

        let allowed = self.accounting.allowed_holes(self.usage(), self.policy.tuning());
        if self.accounting.has_mapped_sparse_slots()
            && self.image.filled_holes().map_err(image::Error::from)? > allowed
        {
            self.accounting.forbid_sparse_slots();
            self.unmap_everything()?;
        }
        self.image.free_filled_holes(allowed).map_err(image::Error::from)?;

        let usage = self.usage();
        let Some(allowed) = self.accounting.take_live_allowance(&self.live, usage, self.policy.tuning())
        else {
            return Ok(());
        };
        let mut excess = self.live.memory().bytes_held()?.saturating_sub(allowed);
        while (excess > 0 || self.live.len() >= self.policy.tuning().most_granules)
            && let Some((object, start)) = self.accounting.take_next_to_evict(&self.live)
        {
            self.evict(object, start)?;
            excess = excess.saturating_sub(GRANULE);
        }
        Ok(())
    }
}
