//! Finding the pages that have been written, from fault logs and scans, and bringing the image up to date with them.

use std::ops::Range;

use image::PAGE;
use kernel::SpaceId;
use platform::{CarrierId, ProcessId, Tracking, ticks_in_a_signal};
use state::ObjectId;

use super::comparing::Occasion;
use super::dirty::{HotPages, Taken};
use super::mappings::{HostMapping, PageName, runs_of};
use super::{EVERYWHERE, Memory, pages_of};
use crate::Error;

/// How many logs of carriers that have stopped are read at a glance.
const GLANCED: usize = 16;

impl Memory {
    /// The carrier may write pages from now until the next cut.
    pub fn note_running(&mut self, carrier: CarrierId) {
        if let Some(space) = self.mappings.space_in(carrier.process())
            && self.dirty.note_running(carrier)
        {
            self.survey.note_running(space);
        }
    }

    /// At most how much the image would change if it were brought up to date, as of the last look at the logs.
    pub fn unshipped_bytes(&self) -> u64 {
        self.dirty.unshipped_bytes()
    }

    /// Whether the program has written much more than it would have taken to fill its memory.
    pub fn rewrites_much(&self) -> bool {
        const MUCH: u64 = 64 << 20;
        self.collected_bytes > self.image.touched_bytes() / 8 * 9 + MUCH
    }

    /// Only a cut can tell. A program that is just within its limit must not be cut for every page.
    pub fn may_be_over_limit(&self) -> bool {
        const SLACK: u64 = 1 << 20;
        self.unshipped_bytes()
            > self.accounting.page_limit().saturating_sub(self.image.touched_bytes()) + SLACK
            || self.accounting.has_blamed() && self.image.table_bytes() > self.accounting.page_limit()
    }

    /// While the service is past its memory limit: the space that has done most to take it there.
    pub fn take_greediest(&mut self) -> Option<SpaceId> {
        self.accounting.take_greediest(self.image.counted_bytes())
    }

    /// Reads the logs of the carriers that are awake, and in turn those of some that have been.
    pub fn glance(&mut self, cpus: usize) {
        for carrier in self.platform.awake_carriers(cpus) {
            self.note_running(carrier);
            self.read_fault_log(carrier);
        }
        let glances = self.dirty.carriers_that_ran().len().min(GLANCED);
        for _ in 0..glances {
            self.dirty.next_to_glance_at().into_iter().for_each(|carrier| self.read_fault_log(carrier));
        }
    }

    pub(super) fn read_fault_logs(&mut self, process: ProcessId) {
        self.platform.carriers_of(process).for_each(|carrier| self.read_fault_log(carrier));
    }

    fn read_fault_log(&mut self, carrier: CarrierId) {
        let Some(space) = self.mappings.space_in(carrier.process()) else { return };
        let mut suspects = self.dirty.suspects_mut(space);
        let before = suspects.count();
        // Faults on code are logged too. All others count: a mapping may have gone since, or may be writable by the
        // time that the host resolves the fault.
        let lost = self.platform.read_faults(carrier, |page| {
            if !self.mappings.is_code(space, page) {
                suspects.insert(page);
            }
        });
        suspects.add_lost(lost);
        if suspects.count() > before {
            self.platform.set_ticks_in_a_signal(carrier, ticks_in_a_signal(self.dirty.most_unwatched()));
        }
    }

    /// Ships all that has changed, just before a cut. No thread may be running.
    /// The image's pages are then of no use until [`patch_shipped`](image::Image::patch_shipped).
    pub fn collect(&mut self) -> Result<(), Error> {
        self.collected_bytes += self.dirty.unshipped_bytes();
        let carriers = self.dirty.take_carriers_that_ran();
        let mut spaces = Vec::from_iter(carriers.filter_map(|it| self.mappings.space_in(it.process())));
        spaces.sort_unstable();
        spaces.dedup();
        spaces.into_iter().try_for_each(|space| self.collect_from(space, Occasion::Cut))?;
        // The kernel has written to these, and no thread ran.
        self.dirty
            .spaces_with_suspects()
            .into_iter()
            .try_for_each(|space| self.collect_from(space, Occasion::Cut))?;
        self.dirty.note_suspects_charged();
        self.settle_doubts()?;
        let dirty = self.dirty.take_all_dirty();
        self.ship(dirty, None, Occasion::Cut)?;
        debug_assert_eq!(self.dirty.unshipped_bytes(), 0);
        if self.policy.draws_plans() {
            self.check_invariants();
        }
        Ok(())
    }

    /// Compares what a space's threads have written, and protects those pages again. None of them may be running.
    pub(super) fn collect_from(&mut self, space: SpaceId, occasion: Occasion) -> Result<(), Error> {
        let Ok(process) = self.mappings.process_of(space) else { return Ok(()) };
        self.read_fault_logs(process);
        let Taken { mut suspects, has_lost_some, mut hot } = self.dirty.take_space(space);
        self.count_page_tables(space, process, (!has_lost_some).then_some(&suspects));
        let (most_hot, is_writable) =
            (self.dirty.most_hot_pages(self.policy.tuning()), |page| self.mappings.is_writable(space, page));
        hot.begin_cut(&mut suspects, most_hot, self.policy.tuning(), is_writable);

        let (scanned, unprotected) = match self.platform.tracking() {
            Tracking::Trapped => {
                suspects.retain(|&page| is_writable(page));
                (Vec::new(), suspects)
            }
            Tracking::Logged if self.platform.take_unlogged_faults(process)? || has_lost_some => {
                self.mappings.wide_in(space).for_each(|mapping| self.dirty.doubt(mapping));
                (self.scan(space, [EVERYWHERE].into_iter())?, Vec::new())
            }
            Tracking::Logged => self.find_written(space, suspects, &hot)?,
        };

        let written = hot.with_written(scanned.into_iter().chain(unprotected.iter().copied()));
        let verdicts = self.protect_during(process, &unprotected, |memory| {
            memory.ship_written(space, written, &hot, occasion)
        })?;
        let cooled = hot.cool(&verdicts);
        self.dirty.give_back(space, hot);
        self.protect(process, &cooled)
    }

    /// For a space that has stopped for good: marks what it has written through these mappings of live pages as dirty,
    /// and protects that again.
    pub(super) fn collect_last_writes(
        &mut self,
        space: SpaceId,
        mappings: &[HostMapping],
    ) -> Result<(), Error> {
        let process = self.mappings.process_of(space)?;
        self.gather_suspects(space, mappings)?;
        if self.platform.take_unlogged_faults(process)? {
            self.dirty.suspects_mut(space).add_lost(1);
        }
        let written = if self.dirty.has_lost_some(space) {
            mappings.iter().for_each(|mapping| self.dirty.doubt(mapping));
            self.scan(space, runs_of(mappings))?
        } else {
            Vec::new()
        };
        let is_there = |page: &u64| {
            mappings
                .get(mappings.partition_point(|it| it.range.end <= *page))
                .is_some_and(|it| it.range.start <= *page)
        };
        let mut suspects = Vec::from_iter(self.dirty.suspects_of(space).0.filter(is_there));
        suspects.sort_unstable();
        self.count_page_tables(space, process, (!self.dirty.has_lost_some(space)).then_some(&suspects));
        self.protect(process, &suspects)?;
        suspects.extend(written);
        self.dirty.mark_dirty(self.mappings.writable_pages(space, suspects).map(|(_, page)| page));
        Ok(())
    }

    /// Ships the pages at some rising addresses, as far as they can be written, and says which have changed.
    fn ship_written(
        &mut self,
        space: SpaceId,
        addresses: Vec<u64>,
        hot: &HotPages,
        occasion: Occasion,
    ) -> Result<Vec<(u64, bool)>, Error> {
        let (addresses, pages): (Vec<u64>, Vec<PageName>) =
            self.mappings.writable_pages(space, addresses).unzip();
        let verdicts =
            Vec::from_iter(addresses.into_iter().zip(self.compare(&pages, Some(space), occasion)?));
        for (&(at, has_changed), (object, _)) in verdicts.iter().zip(pages) {
            if !has_changed
                && object == space.object()
                && !hot.is_open(at)
                && self.live.get(object, at).is_none()
            {
                self.accounting.add_uncharged(space, self.image.growth_from_writing(object, at..at + PAGE));
            }
        }
        Ok(verdicts)
    }

    pub(super) fn collect_dirty(&mut self, object: ObjectId, bytes: Range<u64>) -> Result<(), Error> {
        self.mark_doubted(object, &bytes)?;
        let dirty = self.dirty.take_dirty(object, bytes);
        self.ship(dirty, None, Occasion::BetweenCuts)
    }

    /// Those that can be written and have memory. A scan would be exact, but threads may be running.
    fn pages_in_narrow_mappings(&mut self, space: SpaceId) -> Result<Vec<PageName>, Error> {
        let (process, mut pages) = (self.mappings.process_of(space)?, Vec::new());
        for mapping in self.mappings.within(space, &EVERYWHERE, |it| it.is_writable && !it.is_wide) {
            if let Some((object, bytes)) = mapping.live_bytes() {
                pages.extend(self.live.pages_with_memory(object, bytes)?);
            } else {
                let present = self.platform.present_pages(process, mapping.range.clone())?;
                let addresses = pages_of(mapping.range).zip(present).filter(|(_, is_present)| *is_present);
                pages.extend(addresses.map(|(address, _)| (space.object(), address)));
            }
        }
        Ok(pages)
    }

    /// Has the image count all that has been written so far. Threads may be running, so it all stays suspect.
    pub(super) fn charge_suspects(&mut self) -> Result<(), Error> {
        Vec::from_iter(self.dirty.carriers_that_ran())
            .into_iter()
            .for_each(|carrier| self.read_fault_log(carrier));
        if !self.dirty.are_suspects_charged() {
            for space in self.dirty.spaces_with_suspects() {
                let known = self.dirty.suspects_of(space).0;
                let mut pages =
                    Vec::from_iter(known.filter_map(|at| self.mappings.at(space, at)?.writable_page(at)));
                if self.dirty.has_lost_some(space) {
                    pages.extend(self.pages_in_narrow_mappings(space)?);
                }
                self.ship(pages, Some(space), Occasion::BetweenCuts)?;
            }
            self.dirty.note_suspects_charged();
        }
        let dirty = self.dirty.take_all_dirty();
        self.ship(dirty, None, Occasion::BetweenCuts)
    }
}
