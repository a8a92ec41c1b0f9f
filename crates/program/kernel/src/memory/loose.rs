//! Long maps, which `fork` copies and a space's end drops a step at a time.
//!
//! Each area is a record, and a million new or deleted ones would hold up an epoch for seconds. So for a while, areas may
//! lie *loose*: under the id of a space that doesn't exist, where nothing looks, and with no reference to their files.
//! Those of a fork's *draft* are only a guess, which its last step puts right. So other threads may go on meanwhile.

use std::time::Duration;

use abi::GuestAddr;
use serde::{Deserialize, Serialize};
use state::{Moment, Saved as _};

use super::{Area, Memory, OnFork, SpaceId};
use crate::Tid;
use crate::call::{Call, Outcome};

/// So many take a few milliseconds, until every replica has them. A map that has no more is never loose.
const STEP: usize = 2048;
const BETWEEN_STEPS: Duration = Duration::from_millis(2);
/// Bounds the areas of all spaces together, since each fork copies a map. As many again may wait to be dropped.
const MAX_AREAS_IN_ALL: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Loose {
    /// The thread whose draft they are. Without one, they are to be dropped.
    forker: Option<Tid>,
    count: u64,
}

impl Memory {
    fn loose_of(&self, forker: Option<Tid>) -> Option<SpaceId> {
        self.loose.iter().find(|(_, it)| it.forker == forker).map(|(space, _)| *space)
    }

    fn count_loose(&self, forker: Option<Tid>) -> u64 {
        self.loose.values().filter(|it| it.forker == forker).map(|it| it.count).sum()
    }

    /// The part of its footprint that the program has freed already.
    pub fn freed_bytes(&self) -> u64 {
        match self.count_loose(None) {
            0 => 0,
            count => self.areas.footprint() / self.areas.len() as u64 * count,
        }
    }

    pub fn has_room_to_fork(&self, forker: Tid) -> bool {
        self.areas.len() as u64 - self.count_loose(None) - self.count_loose(Some(forker)) < MAX_AREAS_IN_ALL
    }

    pub fn next_drop(&self) -> Option<Moment> {
        self.loose_of(None).map(|_| self.next_drop)
    }

    /// Drops a step of those that are of no more use. Says whether there were any.
    pub fn drop_loose_areas(&mut self, now: Moment) -> bool {
        let Some(space) = self.loose_of(None) else { return false };
        let last = self.areas_from(space, GuestAddr(0)).nth(STEP - 1).map_or(u64::MAX, |area| area.end.0);
        self.loose[space].count -= self.areas.remove_range((space, 0)..=(space, last)).len() as u64;
        if last == u64::MAX {
            let emptied = self.loose.remove(&space);
            debug_assert!(emptied.is_some_and(|it| it.count == 0));
        }
        self.next_drop = now + BETWEEN_STEPS;
        true
    }

    /// The thread's call has ended, or the thread has.
    pub fn abandon_draft(&mut self, tid: Tid) {
        self.loose_of(Some(tid)).into_iter().for_each(|space| self.loose[space].forker = None);
    }

    /// Gives a new space these areas and no others.
    pub(super) fn finish_draft(&mut self, space: SpaceId, areas: &[Area]) {
        self.loose.remove(&space);
        if self.areas_from(space, GuestAddr(0)).eq(areas) {
            return;
        }
        let is_wanted = |it: &Area| areas.binary_search_by_key(&it.end, |area| area.end).is_ok();
        let stale = self.areas_from(space, GuestAddr(0)).filter(|it| !is_wanted(it)).map(|it| it.end.0);
        Vec::from_iter(stale).into_iter().for_each(|end| _ = self.areas.remove(&(space, end)));
        for area in areas {
            if self.areas.get(&(space, area.end.0)) != Some(area) {
                self.areas.insert((space, area.end.0), *area);
            }
        }
    }
}

impl Call<'_> {
    /// For a fork, which is made again from its start. Pauses until little of the caller's map is left to copy.
    pub fn draft_space(&mut self) -> Outcome<()> {
        if !self.is_long(self.kernel.memory.spaces[self.space].areas) {
            return Ok(());
        }
        // Or else forks could leave areas behind faster than they go.
        if self.kernel.memory.drop_loose_areas(self.now()) {
            return self.pause(0);
        }
        let draft = self.space_for_a_child();
        let memory = &mut self.kernel.memory;
        let reached = memory.areas_from(draft, GuestAddr(0)).next_back().map_or(GuestAddr(0), |it| it.end);
        let inherited = memory.areas_from(self.space, reached).filter(|it| it.on_fork != OnFork::Omit);
        let step = Vec::from_iter(inherited.take(STEP).copied());
        if step.len() < STEP {
            return Ok(());
        }
        step.into_iter().for_each(|area| _ = memory.areas.insert((draft, area.end.0), area));
        let count = memory.loose.get(&draft).map_or(0, |it| it.count) + STEP as u64;
        memory.loose.insert(draft, Loose { forker: Some(self.tid), count });
        self.pause(0)
    }

    /// The caller's draft, if it has one.
    pub(super) fn space_for_a_child(&mut self) -> SpaceId {
        self.kernel.memory.loose_of(Some(self.tid)).unwrap_or_else(|| SpaceId(self.kernel.fresh_id()))
    }

    /// For a space that has ended with so many.
    pub(super) fn drop_areas(&mut self, space: SpaceId, count: u32) {
        match self.is_long(count) && self.kernel.memory.count_loose(None) < MAX_AREAS_IN_ALL {
            true => _ = self.kernel.memory.loose.insert(space, Loose { forker: None, count: count.into() }),
            false => _ = self.kernel.memory.areas.remove_range((space, 0)..=(space, u64::MAX)),
        }
    }

    fn is_long(&self, areas: u32) -> bool {
        areas as usize > STEP && self.may_change_maps_in_steps()
    }
}
