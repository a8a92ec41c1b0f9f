//! Finding free addresses, from the top down, without passing every mapping each time.

use std::ops::Range;

use abi::GuestAddr;
use rustc_hash::FxHashMap;

use super::{Memory, SpaceId};

/// Above the program, and among the addresses that Linux could have given that. Sanitizers claim most others.
const LIBRARIES: Range<GuestAddr> = GuestAddr(0x5600_0000_0000)..GuestAddr(0x5680_0000_0000);
const MARGIN: u64 = 32 << 20;

const REMEMBERED_SEARCHES: usize = 8;

/// What a search in a space found out: that there is no gap of `len` bytes above `end`.
#[derive(Clone, Copy)]
struct Searched {
    len: u64,
    end: GuestAddr,
}

/// The last search for each of a few lengths: a new thread asks for several in turn.
#[derive(Default)]
pub(super) struct Gaps(FxHashMap<SpaceId, Vec<Searched>>);

impl Gaps {
    pub fn forget(&mut self, space: SpaceId) {
        self.0.remove(&space);
    }

    /// Addresses up to `end` have become free, and may have joined a gap above them that was too short.
    pub fn note_freed(&mut self, space: SpaceId, end: GuestAddr) {
        for searched in self.0.get_mut(&space).into_iter().flatten() {
            searched.end = searched.end.max(end + searched.len);
        }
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
        let shorter = self.gaps.0.get(&space).into_iter().flatten().filter(|searched| searched.len <= len);
        let top = shorter.fold(bounds.end, |top, searched| top.min(searched.end));
        let start = self.highest_gap(space, bounds.start..top, len)?;
        let searches = self.gaps.0.entry(space).or_default();
        searches.retain(|searched| searched.len != len);
        searches.truncate(REMEMBERED_SEARCHES - 1);
        searches.insert(0, Searched { len, end: start + len });
        Some(start)
    }
}
