//! Host mappings that outlive their space.
//!
//! The children of one parent mostly use the same mappings, and making those is most of what a `fork` costs. So when
//! a space ends, its process keeps them, without their private copies. The next space there takes over each that is
//! exactly what it would have got by a fault, and the others are unmapped before it runs.
//!
//! What a backup has mapped [beforehand](super::warm) is taken over in the same way.

use std::ops::Range;

use abi::GuestAddr;
use image::{GRANULE, Layout, OBJECT_LIMIT, PAGE};
use kernel::{Backing, Mapping, SpaceId};
use platform::{Access, Tracking};
use runtime::protocol::MAX_LEFTOVERS;
use state::ObjectId;

use super::faults::access_of;
use super::mappings::{Cache, CachedMapping, HostMapping, LiveOrigin, Origin};
use super::stretches::STRETCH;
use super::{EVERYWHERE, Memory};
use crate::Error;

impl Memory {
    /// Takes all mappings from a space that leaves its process. They are cached, unless that process `is_spent`, or
    /// the space is the last and has no parent to come back.
    pub(super) fn leave_process(&mut self, space: SpaceId, is_spent: bool) -> Result<(), Error> {
        let (process, is_logged) =
            (self.mappings.process_of(space)?, self.platform.tracking() == Tracking::Logged);
        let is_shared =
            |it: &HostMapping| it.first_live_page().is_some_and(|(object, _)| object != space.object());
        let is_cached = !is_spent
            && is_logged
            && self.mappings.spaces().len() > 1
            && self.mappings.demand_filled().count(space) == 0
            && self.mappings.count(space) <= MAX_LEFTOVERS;
        if !is_spent && !is_cached {
            return self.unmap(space, EVERYWHERE);
        }
        let all = match is_cached {
            true => Vec::from_iter(self.mappings.overlapping(space, &EVERYWHERE).cloned()),
            false => self.mappings.wide_in(space).cloned().collect(),
        };
        let shared = Vec::from_iter(all.iter().filter(|it| is_shared(it) && it.is_writable).cloned());
        if !shared.is_empty() {
            self.collect_last_writes(space, &shared)?;
            shared.iter().for_each(|mapping| _ = self.mappings.remove(space, &mapping.range));
        }
        if is_cached {
            let origin_of =
                |it: &HostMapping| it.origin.filter(|origin| origin.live.is_none() || is_shared(it));
            for span in spans(&all, |mapping| origin_of(mapping).is_none().then_some(&mapping.range)) {
                self.unmap(space, span)?;
            }
            for span in spans(&all, |mapping| mapping.is_private().then_some(&mapping.range)) {
                self.platform.discard_any(process, &span)?;
            }
            let cached = all.iter().filter_map(|it @ &HostMapping { is_writable, is_wide, .. }| {
                Some(CachedMapping { range: it.range.clone(), origin: origin_of(it)?, is_writable, is_wide })
            });
            self.mappings.set_cache(process, Cache { mappings: cached.collect(), is_unused: false });
        }
        self.forget_mappings(space, EVERYWHERE)
    }

    pub(super) fn drop_caches(&mut self) -> Result<(), Error> {
        for (process, cache) in self.mappings.take_all_caches() {
            for span in spans(&cache.mappings, |cached| Some(&cached.range)) {
                self.platform.unmap(process, span)?;
            }
        }
        Ok(())
    }

    /// For a space that has just got the cache's process, and has these among its areas.
    pub(super) fn reuse_cache(
        &mut self,
        space: SpaceId,
        cache: Cache,
        areas: &[Mapping],
    ) -> Result<(), Error> {
        let process = self.mappings.process_of(space)?;
        if (cache.is_unused || cache.mappings.is_empty()) && self.platform.tracking() == Tracking::Logged {
            // Nothing has been written yet, so the first cut need not scan it all.
            self.platform.take_unlogged_faults(process)?;
        }
        let mut verdicts = Vec::new();
        for cached in cache.mappings {
            let (start, end) = (GuestAddr(cached.range.start), GuestAddr(cached.range.end));
            let area = areas.get(areas.partition_point(|it| it.range.end <= start));
            let is_taken = match area.filter(|it| it.range.start <= start && end <= it.range.end) {
                Some(area) => self.reuse(space, &cached, area, cache.is_unused)?,
                None => false,
            };
            verdicts.push((cached.range, is_taken));
        }
        let unwanted = spans(&verdicts, |(range, is_taken)| (!is_taken).then_some(range));
        unwanted.into_iter().try_for_each(|span| Ok(self.platform.unmap(process, span)?))
    }

    /// Says whether it has.
    fn reuse(
        &mut self,
        space: SpaceId,
        cached: &CachedMapping,
        area: &Mapping,
        is_unused: bool,
    ) -> Result<bool, Error> {
        let (CachedMapping { range, origin, is_writable, .. }, access) = (cached, access_of(area));
        if area.protection.is_empty() || access.write != *is_writable {
            return Ok(false);
        }
        let mapping = match area.backing {
            Backing::Blob(blob) if *origin == Origin::in_blob(blob, area) => {
                HostMapping::of_blob(range.clone(), *origin)
            }
            Backing::Object(object) if object == space.object() && origin.is_private() => {
                if !self.image.contains(object) || !self.live.overlapping(object, range).is_empty() {
                    return Ok(false);
                }
                if cached.is_wide {
                    return self.reuse_wide_private(space, cached, access);
                }
                let layout = self.image.lay_out(object, range.clone());
                let plan = self.ask_policy(|policy, stats| policy.plan_reuse(space, is_unused, stats));
                if *origin != Origin::in_image(&layout, range, access)
                    || layout.to_copy.count() >= plan.too_many_copies
                {
                    return Ok(false);
                }
                let (on_host, mapping) =
                    self.prepare_private(space, range.clone(), layout, access, plan.populates)?;
                if !is_unused || !on_host.copies.is_empty() {
                    self.platform.renew_private(self.mappings.process_of(space)?, &on_host)?;
                }
                mapping
            }
            Backing::Object(object) if object != space.object() => {
                let Some(mapping) = self.live_like(cached, object, area)? else { return Ok(false) };
                mapping
            }
            _ => return Ok(false),
        };
        self.mappings.insert(space, mapping);
        Ok(true)
    }

    fn reuse_wide_private(
        &mut self,
        space: SpaceId,
        cached: &CachedMapping,
        access: Access,
    ) -> Result<bool, Error> {
        let is_same = |(range, layout): &(Range<u64>, Layout)| {
            *range == cached.range && cached.origin == Origin::in_image(layout, range, access)
        };
        let run = self.private_run(space, cached.range.start, &cached.range, true);
        let Some(run) = run.filter(is_same) else { return Ok(false) };
        // It is still registered, and has no pages.
        let (_, mapping) = self.prepare_wide_private(space, run, access)?;
        self.mappings.insert(space, mapping);
        Ok(true)
    }

    /// The record of a cached mapping, if it shows the live pages that an area has there.
    fn live_like(
        &mut self,
        cached: &CachedMapping,
        object: ObjectId,
        area: &Mapping,
    ) -> Result<Option<HostMapping>, Error> {
        let Some(LiveOrigin { traps_holes }) = cached.origin.live else { return Ok(None) };
        let offset = area.offset.saturating_add(cached.range.start - area.range.start.0);
        let pages = offset..offset.saturating_add(cached.range.end - cached.range.start);
        let block = if cached.is_wide { STRETCH } else { GRANULE };
        let is_possible =
            offset.is_multiple_of(PAGE) && pages.end <= OBJECT_LIMIT && self.image.contains(object);
        if !is_possible || offset / block != (pages.end - 1) / block {
            return Ok(None);
        }
        let place = match cached.is_wide {
            true => self.live.stretches().place(object, offset),
            false => self.live.get(object, offset).map(|granule| granule.place(offset)),
        };
        let mapping = place.map(|place| {
            HostMapping::of_live(cached.range.clone(), (object, offset), place, access_of(area), traps_holes)
        });
        let Some(mapping) = mapping.filter(|it| it.origin == Some(cached.origin)) else { return Ok(None) };
        if !cached.is_wide {
            return Ok((traps_holes || !self.live.lacks_any(object, &pages)).then_some(mapping));
        }
        let run = self.wide_live_run((object, offset), &pages)?;
        Ok(run.filter(|it| it.bytes == pages && (traps_holes || !it.lacks_pages)).map(|_| mapping.widened()))
    }
}

/// The ranges from the first to the last of each run of chosen items. They may have gaps.
fn spans<T>(items: &[T], chosen: impl Fn(&T) -> Option<&Range<u64>>) -> Vec<Range<u64>> {
    let runs = items.chunk_by(|item, next| chosen(item).is_some() == chosen(next).is_some());
    runs.filter_map(|run| Some(chosen(run.first()?)?.start..chosen(run.last()?)?.end)).collect()
}
