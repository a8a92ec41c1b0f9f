//! A fault's way: check the kernel's request, make room, get a plan, carry it out, and tell the policy what came of it.

use std::ops::Range;

use abi::{Protection, USER_TOP};
use image::{GRANULE, OBJECT_LIMIT, PAGE};
use kernel::{Backing, Mapping, SpaceId};
use platform::{Access, LentFile, Tracking};
use runtime::protocol::{MAX_OPENED, PageIn};

use super::mappings::{HostMapping, Kind, intersection};
use super::policy::{Fault, Plan};
use super::{EVERYWHERE, Memory, now, pages_of};
use crate::Error;
use crate::base::BaseFiles;

pub(super) fn access_of(area: &Mapping) -> Access {
    let [write, execute] = [Protection::WRITE, Protection::EXECUTE].map(|it| area.protection.contains(it));
    Access { write, execute }
}

impl Memory {
    /// Lets a thread make an access that has faulted. Says whether that is within the memory limit.
    pub fn page_in(&mut self, request: &PageIn, base: &mut BaseFiles) -> Result<bool, Error> {
        let PageIn { space, address, is_write, ref mapping, has_company } = *request;
        let (page, area) = (address - address % PAGE, mapping.range.start.0..mapping.range.end.0);
        let is_aligned = [area.start, area.end, mapping.offset].iter().all(|it| it.is_multiple_of(PAGE));
        if !is_aligned || !area.contains(&page) || area.end > USER_TOP.0 || mapping.offset > OBJECT_LIMIT {
            return Err(Error::lie("it gave an impossible mapping"));
        }
        self.mappings.process_of(space)?;
        #[cfg(feature = "test-hooks")]
        self.policy.perhaps_retune();
        let offset = mapping.offset + (page - area.start);
        let object = match mapping.backing {
            Backing::Object(object) if offset < OBJECT_LIMIT && self.image.contains(object) => object,
            Backing::Object(_) => return Err(Error::lie("it mapped an object that doesn't exist")),
            Backing::Blob(blob) => return self.page_in_blob(request, blob, offset, base).map(|()| true),
        };
        if object == space.object() && offset != page {
            return Err(Error::lie("it mapped private memory out of its place"));
        }
        if is_write && !self.fits(object, offset..offset + PAGE)? {
            return Ok(false);
        }
        self.make_room()?;

        let fault =
            Fault { space, page, is_write, area, access: access_of(mapping), object, offset, has_company };
        let began = now();
        let plan = self.ask_policy(|policy, stats| policy.plan(&fault, stats, began));
        debug_assert!(plan.is_legal(&fault, &self.stats()), "{plan:x?} for {fault:x?}");
        let outcome = match &plan {
            Plan::Private(plan) => self.serve_privately(&fault, plan)?,
            Plan::Live(plan) => self.serve_live(&fault, plan)?,
        };
        self.policy.learn(&fault, outcome, began..now());
        Ok(true)
    }

    /// For a restored space, in which no thread may be running. Maps the parts of some private areas that have pages,
    /// the small areas first. Each thread would else fault on its stack and its part of the heap, and stop all others.
    pub fn open_all(
        &mut self,
        space: SpaceId,
        mut areas: Vec<Mapping>,
        base: &mut BaseFiles,
    ) -> Result<(), Error> {
        areas.truncate(MAX_OPENED);
        areas.sort_by_key(|it| it.range.end.0.saturating_sub(it.range.start.0));
        let (tuning, object) = (self.policy.tuning(), space.object());
        let most_mappings = tuning.most_mappings_at_a_restore;
        let most_uncharged = self.accounting.uncharged() + tuning.most_copied_at_a_restore;
        let granules = Vec::from_iter(self.image.granules(object));
        for area in areas {
            let range = area.range.start.0..area.range.end.0.min(EVERYWHERE.end);
            let from = granules.partition_point(|start| start + GRANULE <= range.start);
            for &start in granules[from..].iter().take_while(|start| **start < range.end) {
                if self.mappings.count(space) >= most_mappings
                    || self.accounting.uncharged() >= most_uncharged
                {
                    return Ok(());
                }
                let mut pages = pages_of(intersection(&range, &(start..start + GRANULE)));
                let held = pages.find(|page| self.image.holds_page(object, *page));
                if let Some(address) = held.filter(|page| self.mappings.at(space, *page).is_none()) {
                    let mapping = area.clone();
                    self.page_in(
                        &PageIn { space, address, is_write: false, mapping, has_company: false },
                        base,
                    )?;
                }
            }
        }
        Ok(())
    }

    /// Shows a page of code at an address, in place of what is there, in one step.
    pub fn overlay(&mut self, space: SpaceId, address: u64, code: &[u8]) -> Result<(), Error> {
        if code.len() as u64 != PAGE || !address.is_multiple_of(PAGE) || address >= USER_TOP.0 {
            return Err(Error::lie("it gave an impossible overlay"));
        }
        if self.mappings.overlay_bytes_in_use() >= self.policy.tuning().most_overlay_bytes {
            self.unmap_everything()?;
        }
        self.make_room()?;
        let place = self.mappings.take_overlay_place();
        self.live.memory().write_unmapped(place, code)?;
        let (mapping, file) =
            (HostMapping::new(address..address + PAGE, Kind::Overlay(place), false), self.lent_live()?);
        self.map_shared(space, mapping, (file, place), true, false)
    }

    /// As much around a fault as is in its area and in a block of this size, and is not mapped yet.
    pub(super) fn room_around(&self, fault: &Fault, block: u64) -> Range<u64> {
        self.mappings.gap(fault.space, fault.page, fault.block(block))
    }

    /// Maps part of a memfd, in place of what is there.
    pub(super) fn map_shared(
        &mut self,
        space: SpaceId,
        mapping: HostMapping,
        (file, offset): (LentFile, u64),
        execute: bool,
        has_company: bool,
    ) -> Result<(), Error> {
        let (range, access) = (mapping.range.clone(), Access { write: mapping.is_writable, execute });
        let (traps_holes, protected) = (mapping.traps_holes(), mapping.protected());
        let on_host = platform::Mapping { range, file, offset, access, traps_holes, protected };
        self.platform.map(self.mappings.process_of(space)?, &on_host, has_company)?;
        self.forget_mappings(space, on_host.range)?;
        self.mappings.insert(space, mapping);
        Ok(())
    }

    /// Where writes trap: lets one happen, and lifts the protection of the `wanted` pages too if an epoch has room.
    pub(super) fn unprotect(
        &mut self,
        fault: &Fault,
        mapping: &HostMapping,
        wanted: &Range<u64>,
    ) -> Result<(), Error> {
        if fault.is_write && mapping.is_writable && self.platform.tracking() == Tracking::Trapped {
            let pages = Some(intersection(wanted, &mapping.range));
            let pages = pages.filter(|it| it.end - it.start <= self.dirty.most_unwatched());
            let pages = pages.unwrap_or(fault.page..fault.page + PAGE);
            self.platform.set_protected(self.mappings.process_of(fault.space)?, pages.clone(), false)?;
            self.dirty.suspect(fault.space, pages_of(pages));
        }
        Ok(())
    }
}
