//! The ranges that `MADV_DONTDUMP` keeps out of cores. They go with their pages: to a child, and through `mremap`.

use std::ops::Range;

use abi::GuestAddr;
use state::Table;

use super::{Area, SpaceId};

/// For each space. Beyond that the nearest two are joined, so a core then lacks more than it must.
const MOST_RANGES: usize = 1024;

state::saved! {
    #[derive(Default)]
    pub(crate) struct Undumped {
        /// Where each starts, by where it ends.
        ranges: Table<(SpaceId, u64), u64, 230>,
    }
}

impl Undumped {
    /// Those that end above `address`, in order.
    fn above(&self, space: SpaceId, address: u64) -> impl Iterator<Item = Range<u64>> {
        let rows = self.ranges.range((space, address.saturating_add(1))..=(space, u64::MAX));
        rows.map(|(&(_, end), &start)| start..end)
    }

    /// The parts of them that lie in `range`.
    fn within(&self, space: SpaceId, range: &Range<GuestAddr>) -> Vec<Range<GuestAddr>> {
        let touched = self.above(space, range.start.0).take_while(|it| it.start < range.end.0);
        touched.map(|it| GuestAddr(it.start).max(range.start)..GuestAddr(it.end).min(range.end)).collect()
    }

    pub fn add(&mut self, space: SpaceId, range: &Range<GuestAddr>) {
        self.insert(space, range.start.0..range.end.0);
    }

    pub fn remove(&mut self, space: SpaceId, range: &Range<GuestAddr>) {
        let touched =
            Vec::from_iter(self.above(space, range.start.0).take_while(|it| it.start < range.end.0));
        if let Some((first, last)) = touched.first().zip(touched.last()).filter(|_| !range.is_empty()) {
            self.ranges.remove_range((space, first.end)..=(space, last.end));
            let rest = [first.start..range.start.0, range.end.0..last.end];
            rest.into_iter()
                .filter(|it| !it.is_empty())
                .for_each(|it| _ = self.ranges.insert((space, it.end), it.start));
            self.keep_few(space);
        }
    }

    fn insert(&mut self, space: SpaceId, mut new: Range<u64>) {
        if new.is_empty() {
            return;
        }
        let touched = self.above(space, new.start.saturating_sub(1)).take_while(|it| it.start <= new.end);
        for old in Vec::from_iter(touched) {
            self.ranges.remove(&(space, old.end));
            new = new.start.min(old.start)..new.end.max(old.end);
        }
        self.ranges.insert((space, new.end), new.start);
        self.keep_few(space);
    }

    fn keep_few(&mut self, space: SpaceId) {
        if self.above(space, 0).nth(MOST_RANGES).is_some() {
            let gaps =
                self.above(space, 0).zip(self.above(space, 0).skip(1)).map(|(low, high)| low.end..high.start);
            if let Some(shortest) = gaps.min_by_key(|gap| gap.end - gap.start) {
                self.insert(space, shortest);
            }
        }
    }

    /// The pages of `from` are now at the start of `to`. Any more are like the last of those.
    pub fn remap(&mut self, space: SpaceId, from: &Range<GuestAddr>, to: &Range<GuestAddr>) {
        let moved = self.within(space, from);
        self.remove(space, from);
        for Range { start, end } in moved {
            let end = if end == from.end { to.end } else { to.start + (end - from.start) };
            self.add(space, &(to.start + (start - from.start)..end));
        }
    }

    pub fn inherit(&mut self, parent: SpaceId, child: SpaceId, area: &Area) {
        self.within(parent, &(area.start..area.end)).iter().for_each(|range| self.add(child, range));
    }

    pub fn forget(&mut self, space: SpaceId) {
        self.ranges.remove_range((space, 0)..=(space, u64::MAX));
    }

    /// An area's parts in order, each with whether it goes into a core.
    pub fn split(&self, space: SpaceId, area: &Area) -> Vec<(Area, bool)> {
        let (mut parts, mut next) = (Vec::new(), area.start);
        for range in self.within(space, &(area.start..area.end)) {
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
