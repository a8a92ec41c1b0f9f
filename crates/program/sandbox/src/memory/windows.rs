//! Which parts of the program's memory map are mapped on the host.
//!
//! A *window* is one host mapping. Windows are made when the program faults, and any of them may be
//! dropped at any time, once their drafts are saved. A window on an object lies within one granule.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use abi::Protection;
use image::{GRANULE, Hold, Layout, PAGE};
use kernel::{Mapping, SpaceId};
use platform::Access;
use serde::{Deserialize, Serialize};
use state::{ContentHash, ObjectId};

#[derive(Clone)]
pub(super) struct Window {
    pub range: Range<u64>,
    pub shows: Shows,
    pub is_writable: bool,
    pub traps_holes: bool,
    /// Whether it is [one page of a blank](super::narrowing), and no mapping of its own.
    pub is_narrow: bool,
    pub _holds: [Option<Hold>; 2],
    /// Only those that have one can be left over for another space.
    pub origin: Option<Origin>,
}

/// What the host has mapped. Every part of a window has the same.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Origin {
    /// Without one it is the image, or zeros.
    pub blob: Option<ContentHash>,
    /// An offset in the file less its address, wrapping. Zeros have none.
    pub shift: Option<u64>,
    pub is_executable: bool,
}

impl Origin {
    pub fn in_blob(blob: ContentHash, mapping: &Mapping) -> Self {
        let shift = Some(mapping.offset.wrapping_sub(mapping.range.start.0));
        Self { blob: Some(blob), shift, is_executable: mapping.protection.contains(Protection::EXECUTE) }
    }

    pub fn in_image(layout: &Layout, range: &Range<u64>, access: Access) -> Self {
        let shift = layout.offset.map(|offset| offset.wrapping_sub(range.start));
        Self { blob: None, shift, is_executable: access.execute }
    }

    pub fn is_private(self) -> bool {
        self.blob.is_none()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Shows {
    /// The space's own object, whose offsets are the addresses. Beneath its drafts are zeros, or else the image.
    Private {
        object: ObjectId,
        over_zeros: bool,
    },
    /// Live pages, with the offset at the window's start.
    Shared(ObjectId, u64),
    Blob,
    /// One page, at this place among the live ones.
    Overlay(u64),
}

impl Shows {
    fn shared(self) -> Option<(ObjectId, u64)> {
        if let Shows::Shared(object, offset) = self { Some((object, offset)) } else { None }
    }

    pub fn overlay(self) -> Option<u64> {
        if let Shows::Overlay(place) = self { Some(place) } else { None }
    }
}

impl Window {
    pub fn new(range: Range<u64>, shows: Shows, is_writable: bool) -> Self {
        Self {
            range,
            shows,
            is_writable,
            traps_holes: false,
            is_narrow: false,
            _holds: [None, None],
            origin: None,
        }
    }

    pub fn is_private(&self) -> bool {
        matches!(self.shows, Shows::Private { .. })
    }

    pub fn may_have_drafts(&self) -> bool {
        self.is_private() && self.is_writable
    }

    /// The object and offset that a write at an address would change.
    pub fn writable_page(&self, address: u64) -> Option<(ObjectId, u64)> {
        match self.shows {
            Shows::Private { object, .. } if self.is_writable => Some((object, address)),
            Shows::Shared(object, offset) if self.is_writable => {
                Some((object, offset + (address - self.range.start)))
            }
            _ => None,
        }
    }

    /// Cuts one that shows a run of live granules into a window for each.
    pub fn by_granule(&self) -> impl Iterator<Item = Window> {
        let Range { start, end } = self.range;
        let first = self.shows.shared().map_or(end, |(_, offset)| start + GRANULE - offset % GRANULE);
        let starts = std::iter::once(start).chain((first..end).step_by(GRANULE as usize));
        let ends = (first..end).step_by(GRANULE as usize).chain([end]);
        starts.zip(ends).map(|(start, end)| self.part(start..end))
    }

    pub fn part(&self, range: Range<u64>) -> Window {
        let further = |(object, offset)| Shows::Shared(object, offset + (range.start - self.range.start));
        Window { shows: self.shows.shared().map_or(self.shows, further), range, ..self.clone() }
    }
}

#[derive(Default)]
pub(super) struct Windows {
    /// By where they end, so that the first key above an address finds its window.
    by_address: BTreeMap<(SpaceId, u64), Window>,
    by_object: BTreeSet<((ObjectId, u64), (SpaceId, u64))>,
    /// Where those on code start, by where they end. They are few, and every fault is looked for among them.
    code: BTreeMap<(SpaceId, u64), u64>,
    /// How many each space has, of those that have any.
    counts: BTreeMap<SpaceId, usize>,
}

impl Windows {
    pub fn len(&self) -> usize {
        self.by_address.len()
    }

    pub fn count(&self, space: SpaceId) -> usize {
        self.counts.get(&space).copied().unwrap_or(0)
    }

    /// The space that has the most, and how many.
    pub fn fullest(&self) -> Option<(SpaceId, usize)> {
        self.counts.iter().map(|(&space, &count)| (space, count)).max_by_key(|&(_, count)| count)
    }

    fn ending_above(&self, space: SpaceId, address: u64) -> impl Iterator<Item = &Window> {
        self.by_address.range((space, address + 1)..=(space, u64::MAX)).map(|(_, window)| window)
    }

    pub fn at(&self, space: SpaceId, address: u64) -> Option<&Window> {
        self.ending_above(space, address).next().filter(|window| window.range.start <= address)
    }

    pub fn is_code(&self, space: SpaceId, address: u64) -> bool {
        self.code
            .range((space, address + 1)..)
            .next()
            .is_some_and(|(key, &start)| key.0 == space && start <= address)
    }

    /// Those of some rising addresses that can be written, each with the object and offset that this would change.
    pub fn writable_pages(
        &self,
        space: SpaceId,
        addresses: Vec<u64>,
    ) -> impl Iterator<Item = (u64, (ObjectId, u64))> {
        let mut last: Option<&Window> = None;
        addresses.into_iter().filter_map(move |at| {
            last = last.filter(|window| window.range.contains(&at)).or_else(|| self.at(space, at));
            Some((at, last?.writable_page(at)?))
        })
    }

    pub fn overlapping(&self, space: SpaceId, range: &Range<u64>) -> impl Iterator<Item = &Window> {
        self.ending_above(space, range.start).take_while(|window| window.range.start < range.end)
    }

    /// The parts of some of them that lie in a range.
    pub fn within(&self, space: SpaceId, range: &Range<u64>, wanted: fn(&Window) -> bool) -> Vec<Window> {
        let pages =
            range.start - range.start % PAGE..range.end.min(image::OBJECT_LIMIT).next_multiple_of(PAGE);
        let windows = self.overlapping(space, &pages).filter(|window| !range.is_empty() && wanted(window));
        windows.map(|it| it.part(it.range.start.max(pages.start)..it.range.end.min(pages.end))).collect()
    }

    /// The first private window that ends after this place, in this space or a later one.
    pub fn next_private(&self, (space, address): (SpaceId, u64)) -> Option<(SpaceId, &Window)> {
        let mut later = self.by_address.range((space, address + 1)..);
        later.find(|(_, window)| window.is_private()).map(|(&(space, _), window)| (space, window))
    }

    /// The most of `range` around `address`, which is in no window, that is in no window.
    pub fn gap(&self, space: SpaceId, address: u64, range: Range<u64>) -> Range<u64> {
        let below = self.by_address.range((space, range.start)..=(space, address)).next_back();
        let above = self.ending_above(space, address).next();
        let start = below.map_or(range.start, |(_, window)| window.range.end);
        start..above.map_or(range.end, |window| window.range.start.min(range.end))
    }

    pub fn insert(&mut self, space: SpaceId, window: Window) {
        let key = (space, window.range.end);
        self.by_object.extend(window.shows.shared().map(|shows| (shows, key)));
        if matches!(window.shows, Shows::Blob | Shows::Overlay(_)) {
            self.code.insert(key, window.range.start);
        }
        self.by_address.insert(key, window);
        *self.counts.entry(space).or_default() += 1;
    }

    /// Cuts a range of whole pages out of a space's windows, and gives the parts that were there.
    pub fn remove(&mut self, space: SpaceId, range: &Range<u64>) -> Vec<Window> {
        let mut removed: Vec<Window> = self.overlapping(space, range).cloned().collect();
        for window in &mut removed {
            let key = (space, window.range.end);
            self.by_address.remove(&key);
            self.code.remove(&key);
            self.counts.entry(space).and_modify(|count| *count -= 1);
            if let Some(shows) = window.shows.shared() {
                self.by_object.remove(&(shows, key));
            }
            for rest in [window.range.start..range.start, range.end..window.range.end] {
                if !rest.is_empty() {
                    self.insert(space, window.part(rest));
                }
            }
            *window = window.part(window.range.start.max(range.start)..window.range.end.min(range.end));
        }
        if self.counts.get(&space) == Some(&0) {
            self.counts.remove(&space);
        }
        removed
    }

    /// Every place where some of these bytes of an object are shared. Each lies within one window.
    pub fn showing(
        &self,
        object: ObjectId,
        bytes: Range<u64>,
    ) -> impl Iterator<Item = (SpaceId, Range<u64>)> {
        let first = ((object, bytes.start - bytes.start % GRANULE), (SpaceId(0), 0));
        let last = ((object, bytes.end.max(bytes.start)), (SpaceId(0), 0));
        self.by_object.range(first..last).filter_map(move |&((_, offset), key)| {
            let window = &self.by_address[&key].range;
            let (start, end) = (bytes.start.max(offset), bytes.end.min(offset + (window.end - window.start)));
            (start < end).then(|| (key.0, window.start + (start - offset)..window.start + (end - offset)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OBJECT: ObjectId = ObjectId(9);

    #[test]
    fn an_object_is_found_in_every_space_that_maps_it_after_a_window_is_split() {
        let mut windows = Windows::default();
        let window = |range, offset| Window::new(range, Shows::Shared(OBJECT, offset), false);
        windows.insert(SpaceId(1), window(0x10000..0x18000, 0x1000));
        windows.insert(SpaceId(2), window(0x40000..0x42000, 0x3000));
        let removed =
            windows.remove(SpaceId(1), &(0x12000..0x13000)).into_iter().map(|it| (it.range, it.shows));
        assert_eq!(Vec::from_iter(removed), [(0x12000..0x13000, Shows::Shared(OBJECT, 0x3000))]);

        let places: Vec<_> = windows.showing(OBJECT, 0x2000..0x6000).collect();
        let expected = [(1, 0x11000..0x12000), (2, 0x40000..0x42000), (1, 0x13000..0x15000)];
        assert_eq!(places, expected.map(|(space, range)| (SpaceId(space), range)));
        assert_eq!(windows.gap(SpaceId(1), 0x12345, 0..0x100000), 0x12000..0x13000);
    }
}
