//! Host mappings that outlive their space.
//!
//! The children of one parent mostly use the same mappings, and making those is most of what a `fork` costs. So when
//! a space ends, its process keeps them, without their private copies. The next space there takes over each that is
//! exactly what it would have got by a fault, and the others are unmapped before it runs.
//!
//! What a backup has mapped [beforehand](super::warm) is taken over in the same way.

use std::ops::Range;

use abi::GuestAddr;
use kernel::{Backing, Mapping, SpaceId};
use platform::Tracking;
use runtime::protocol::MAX_LEFTOVERS;

use super::faults::access_of;
use super::mappings::{Cache, CachedMapping, HostMapping, Origin};
use super::{EVERYWHERE, Memory};
use crate::Error;

impl Memory {
    /// Takes all mappings from a space that has ended. The last one has no parent to come back.
    pub(super) fn cache_mappings(&mut self, space: SpaceId) -> Result<(), Error> {
        let is_last = self.mappings.spaces().len() == 1;
        if is_last
            || self.mappings.demand_filled().count(space) > 0
            || self.mappings.count(space) > MAX_LEFTOVERS
            || self.platform.tracking() != Tracking::Logged
        {
            return self.unmap(space, EVERYWHERE);
        }
        let process = self.mappings.process_of(space)?;
        let all = Vec::from_iter(self.mappings.overlapping(space, &EVERYWHERE).cloned());
        for span in spans(&all, |mapping| mapping.origin.is_none().then_some(&mapping.range)) {
            self.unmap(space, span)?;
        }
        for span in spans(&all, |mapping| mapping.is_private().then_some(&mapping.range)) {
            self.platform.discard_any(process, &span)?;
        }
        let cached = all.into_iter().filter_map(|HostMapping { range, origin, is_writable, .. }| {
            Some(CachedMapping { range, origin: origin?, is_writable })
        });
        self.mappings.set_cache(process, Cache { mappings: cached.collect(), is_unused: false });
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
        if cache.is_unused && self.platform.tracking() == Tracking::Logged {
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
        let (CachedMapping { range, origin, is_writable }, access) = (cached, access_of(area));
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
            _ => return Ok(false),
        };
        self.mappings.insert(space, mapping);
        Ok(true)
    }
}

/// The ranges from the first to the last of each run of chosen items. They may have gaps.
fn spans<T>(items: &[T], chosen: impl Fn(&T) -> Option<&Range<u64>>) -> Vec<Range<u64>> {
    let runs = items.chunk_by(|item, next| chosen(item).is_some() == chosen(next).is_some());
    runs.filter_map(|run| Some(chosen(run.first()?)?.start..chosen(run.last()?)?.end)).collect()
}
