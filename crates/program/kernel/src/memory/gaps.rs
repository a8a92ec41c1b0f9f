//! Finding free addresses, from the top down, without passing every mapping each time.

use std::ops::Range;

use abi::GuestAddr;
use rustc_hash::FxHashMap;

use super::{Memory, SpaceId};

/// Between the program and the mappings that come down from the stack.
const LIBRARIES: Range<GuestAddr> = GuestAddr(0x6000_0000_0000)..GuestAddr(0x6100_0000_0000);
const MARGIN: u64 = 32 << 20;

/// What the last search in a space found out: that there is no gap of `len` bytes above `end`.
#[derive(Clone, Copy)]
struct Searched {
    len: u64,
    end: GuestAddr,
}

#[derive(Default)]
pub(super) struct Gaps(FxHashMap<SpaceId, Searched>);

impl Gaps {
    /// For when addresses have become free.
    pub fn forget(&mut self, space: SpaceId) {
        self.0.remove(&space);
    }
}

impl Memory {
    /// The highest free `len` bytes within `bounds`.
    pub(super) fn highest_gap(
        &self,
        space: SpaceId,
        bounds: Range<GuestAddr>,
        len: u64,
    ) -> Option<GuestAddr> {
        let mut top = bounds.end;
        let at_top = self.area_at(space, top - 1).filter(|area| area.end > top);
        let below = self.areas.range((space, bounds.start.0 + 1)..=(space, top.0.max(bounds.start.0 + 1)));
        for area in at_top.into_iter().chain(below.rev().map(|(_, area)| area)) {
            if top.0.saturating_sub(area.end.0) >= len {
                break;
            }
            top = area.start;
        }
        top.0.checked_sub(len).map(GuestAddr).filter(|&start| start >= bounds.start)
    }

    /// A place for a library. The host may want to put code of its own within reach of a jump from there.
    pub(super) fn lonely_gap(&self, space: SpaceId, len: u64) -> Option<GuestAddr> {
        Some(self.highest_gap(space, LIBRARIES, len + 2 * MARGIN)? + MARGIN)
    }

    /// As [`Memory::highest_gap`], for bounds that never widen in one space.
    pub(super) fn next_gap(
        &mut self,
        space: SpaceId,
        bounds: Range<GuestAddr>,
        len: u64,
    ) -> Option<GuestAddr> {
        let last = self.gaps.0.get(&space).filter(|last| last.len <= len);
        let start = self.highest_gap(
            space,
            bounds.start..last.map_or(bounds.end, |last| last.end.min(bounds.end)),
            len,
        )?;
        self.gaps.0.insert(space, Searched { len, end: start + len });
        Some(start)
    }
}
