//! What sets some pages apart from the rest of their area. That goes with them through `mremap`.

use std::ops::Range;

use abi::{Errno, GuestAddr};
use state::Table;

use super::{Area, SpaceId};
use crate::call::Call;

/// For each space. Beyond that a core lacks more than it must. Only the memory limit bounds the other marks.
const MOST_UNDUMPED: usize = 1024;
/// Above these, a key has its mark.
const ADDRESS_BITS: u32 = 56;
const LAST_ADDRESS: u64 = (1 << ADDRESS_BITS) - 1;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Mark {
    /// `MADV_DONTDUMP`.
    Undumped,
    /// `MADV_WIPEONFORK`, while `MADV_DONTFORK` comes before it.
    Wiped,
    Locked,
    /// `MCL_FUTURE`, which marks all addresses, mapped or not.
    LockedOnceMapped,
    /// Pages of a `Sharing::Copied` area that still show the file, whatever the space's object has there.
    Uncopied,
    /// Locked, and not just on fault.
    Populated,
    PopulatedOnceMapped,
    /// `MAP_NORESERVE`.
    Unreserved,
}

const OF_PAGES: [Mark; 6] =
    [Mark::Undumped, Mark::Wiped, Mark::Locked, Mark::Uncopied, Mark::Populated, Mark::Unreserved];

/// A space's ranges with one mark.
type Set = (SpaceId, Mark);

fn key((space, mark): Set, end: u64) -> (SpaceId, u64) {
    (space, (mark as u64) << ADDRESS_BITS | end.min(LAST_ADDRESS))
}

state::saved! {
    #[derive(Default)]
    pub(crate) struct Marks {
        /// Where each starts, by where it ends.
        ranges: Table<(SpaceId, u64), u64, 230>,
    }
}

impl Marks {
    /// Those that end above `address`, in order.
    fn above(&self, set: Set, address: u64) -> impl Iterator<Item = Range<u64>> {
        let rows = self.ranges.range(key(set, address.saturating_add(1))..=key(set, LAST_ADDRESS));
        rows.map(|(&(_, end), &start)| start..end & LAST_ADDRESS)
    }

    /// The parts of them that lie in `range`.
    pub fn within(&self, set: Set, range: &Range<GuestAddr>) -> Vec<Range<GuestAddr>> {
        let touched =
            self.above(set, range.start.0).take_while(|it| it.start.max(range.start.0) < range.end.0);
        touched.map(|it| GuestAddr(it.start).max(range.start)..GuestAddr(it.end).min(range.end)).collect()
    }

    pub fn has_any(&self, set: Set, part: &Area) -> bool {
        self.above(set, part.start.0).next().is_some_and(|it| it.start < part.end.0)
    }

    /// The addresses around one that are marked as it is, and whether it is.
    pub fn around(&self, set: Set, address: GuestAddr) -> (Range<GuestAddr>, bool) {
        let next = self.above(set, address.0).next().unwrap_or(LAST_ADDRESS..LAST_ADDRESS);
        if next.contains(&address.0) {
            return (GuestAddr(next.start)..GuestAddr(next.end), true);
        }
        let before = self.ranges.range(key(set, 0)..=key(set, address.0)).next_back();
        (GuestAddr(before.map_or(0, |(&(_, end), _)| end & LAST_ADDRESS))..GuestAddr(next.start), false)
    }

    pub fn add(&mut self, set: Set, range: &Range<GuestAddr>) {
        self.insert(set, range.start.0..range.end.0);
    }

    pub fn put(&mut self, set: Set, range: &Range<GuestAddr>, is_marked: bool) {
        if is_marked { self.add(set, range) } else { self.remove(set, range) }
    }

    pub fn remove(&mut self, set: Set, range: &Range<GuestAddr>) {
        let touched = Vec::from_iter(self.above(set, range.start.0).take_while(|it| it.start < range.end.0));
        if let Some((first, last)) = touched.first().zip(touched.last()).filter(|_| !range.is_empty()) {
            self.ranges.remove_range(key(set, first.end)..=key(set, last.end));
            let rest = [first.start..range.start.0, range.end.0..last.end];
            rest.into_iter()
                .filter(|it| !it.is_empty())
                .for_each(|it| _ = self.ranges.insert(key(set, it.end), it.start));
            self.keep_few(set);
        }
    }

    fn insert(&mut self, set: Set, mut new: Range<u64>) {
        if new.is_empty() {
            return;
        }
        let touched = self.above(set, new.start.saturating_sub(1)).take_while(|it| it.start <= new.end);
        for old in Vec::from_iter(touched) {
            self.ranges.remove(&key(set, old.end));
            new = new.start.min(old.start)..new.end.max(old.end);
        }
        self.ranges.insert(key(set, new.end), new.start);
        self.keep_few(set);
    }

    fn keep_few(&mut self, set: Set) {
        if set.1 == Mark::Undumped && self.above(set, 0).nth(MOST_UNDUMPED).is_some() {
            let gaps =
                self.above(set, 0).zip(self.above(set, 0).skip(1)).map(|(low, high)| low.end..high.start);
            if let Some(shortest) = gaps.min_by_key(|gap| gap.end - gap.start) {
                self.insert(set, shortest);
            }
        }
    }

    pub fn unmap(&mut self, space: SpaceId, range: &Range<GuestAddr>) {
        OF_PAGES.into_iter().for_each(|mark| self.remove((space, mark), range));
    }

    pub fn map(&mut self, space: SpaceId, range: &Range<GuestAddr>) {
        for (future, mark) in
            [(Mark::LockedOnceMapped, Mark::Locked), (Mark::PopulatedOnceMapped, Mark::Populated)]
        {
            if self.above((space, future), 0).next().is_some() {
                self.add((space, mark), range);
            }
        }
    }

    /// The pages of `from` are now at the start of `to`. Any more are like the last of those.
    pub fn remap(&mut self, space: SpaceId, from: &Range<GuestAddr>, to: &Range<GuestAddr>) {
        for set in OF_PAGES.map(|mark| (space, mark)) {
            let moved = self.within(set, from);
            self.remove(set, from);
            for Range { start, end } in moved {
                let end = if end == from.end { to.end } else { to.start + (end - from.start) };
                self.add(set, &(to.start + (start - from.start)..end));
            }
        }
    }

    /// A child gets no locks.
    pub fn inherit(&mut self, parent: SpaceId, child: SpaceId, area: &Area) {
        for mark in [Mark::Undumped, Mark::Wiped, Mark::Uncopied, Mark::Unreserved] {
            self.within((parent, mark), &(area.start..area.end))
                .iter()
                .for_each(|range| self.add((child, mark), range));
        }
    }

    pub fn forget(&mut self, space: SpaceId) {
        self.ranges.remove_range((space, 0)..=(space, u64::MAX));
    }

    /// An area's parts in order, each with whether it goes into a core.
    pub fn split(&self, space: SpaceId, area: &Area) -> Vec<(Area, bool)> {
        let (mut parts, mut next) = (Vec::new(), area.start);
        for range in self.within((space, Mark::Undumped), &(area.start..area.end)) {
            parts.push((std::mem::replace(&mut next, range.end)..range.start, true));
            parts.push((range, false));
        }
        parts.push((next..area.end, true));
        parts
            .into_iter()
            .filter(|(it, _)| !it.is_empty())
            .map(|(it, is_dumped)| (area.part(&it), is_dumped))
            .collect()
    }
}

impl Call<'_> {
    /// Sets or clears a mark. `ENOMEM` if that makes one more range, and memory is short.
    pub fn mark(&mut self, mark: Mark, range: &Range<GuestAddr>, is_marked: bool) -> Result<(), Errno> {
        let (run, was_marked) = self.kernel.memory.marks.around((self.space, mark), range.start);
        if was_marked != is_marked && run.start < range.start && range.end < run.end && !range.is_empty() {
            self.require_memory(Errno::ENOMEM)?;
        }
        self.kernel.memory.marks.put((self.space, mark), range, is_marked);
        Ok(())
    }
}
