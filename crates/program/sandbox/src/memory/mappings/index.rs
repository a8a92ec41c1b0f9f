//! Host mappings, by their addresses and by the live pages that they show.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use image::{GRANULE, PAGE};
use kernel::SpaceId;
use state::ObjectId;

use super::{HostMapping, PageName};

/// A space, and where one of its mappings ends. So the first key above an address finds that address's mapping.
type Key = (SpaceId, u64);

/// Invariants: each mapping is of whole pages, none overlaps another of its space, and one on an object lies within
/// a granule unless it is wide. The other fields follow from `by_address`.
#[derive(Default)]
pub struct Index {
    by_address: BTreeMap<Key, HostMapping>,
    by_object: BTreeSet<(PageName, Key)>,
    /// Wide ones are not in that, but in these.
    wide: BTreeSet<Key>,
    wide_by_object: BTreeSet<(ObjectId, Key)>,
    /// Where those on code start. They are few, and every logged fault is looked for among them.
    code: BTreeMap<Key, u64>,
    /// How many each space has, of those that have any.
    counts: BTreeMap<SpaceId, usize>,
}

impl Index {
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

    pub fn all(&self) -> impl Iterator<Item = (SpaceId, &HostMapping)> {
        self.by_address.iter().map(|(&(space, _), mapping)| (space, mapping))
    }

    fn ending_above(&self, space: SpaceId, address: u64) -> impl Iterator<Item = &HostMapping> {
        self.by_address.range((space, address + 1)..=(space, u64::MAX)).map(|(_, mapping)| mapping)
    }

    pub fn at(&self, space: SpaceId, address: u64) -> Option<&HostMapping> {
        self.ending_above(space, address).next().filter(|mapping| mapping.range.start <= address)
    }

    pub fn is_writable(&self, space: SpaceId, address: u64) -> bool {
        self.at(space, address).is_some_and(|mapping| mapping.is_writable)
    }

    pub fn is_code(&self, space: SpaceId, address: u64) -> bool {
        self.code
            .range((space, address + 1)..)
            .next()
            .is_some_and(|(key, &start)| key.0 == space && start <= address)
    }

    /// Those of some rising addresses that can be written, each with the page that this would change.
    pub fn writable_pages(
        &self,
        space: SpaceId,
        addresses: Vec<u64>,
    ) -> impl Iterator<Item = (u64, PageName)> {
        let mut last: Option<&HostMapping> = None;
        addresses.into_iter().filter_map(move |at| {
            last = last.filter(|mapping| mapping.range.contains(&at)).or_else(|| self.at(space, at));
            Some((at, last?.writable_page(at)?))
        })
    }

    pub fn overlapping(&self, space: SpaceId, range: &Range<u64>) -> impl Iterator<Item = &HostMapping> {
        self.ending_above(space, range.start).take_while(|mapping| mapping.range.start < range.end)
    }

    /// In order.
    pub fn wide_in(&self, space: SpaceId) -> impl Iterator<Item = &HostMapping> {
        self.wide.range((space, 0)..=(space, u64::MAX)).map(|key| &self.by_address[key])
    }

    /// The parts of some of them that lie in the pages of a range.
    pub fn within(
        &self,
        space: SpaceId,
        range: &Range<u64>,
        is_wanted: impl Fn(&HostMapping) -> bool,
    ) -> Vec<HostMapping> {
        let pages =
            range.start - range.start % PAGE..range.end.min(image::OBJECT_LIMIT).next_multiple_of(PAGE);
        let wanted = self.overlapping(space, &pages).filter(|it| !range.is_empty() && is_wanted(it));
        wanted.map(|it| it.part(pages.clone())).collect()
    }

    /// The first private mapping that ends after this place, in this space or a later one.
    pub fn next_private(&self, (space, address): (SpaceId, u64)) -> Option<(SpaceId, &HostMapping)> {
        let mut later = self.by_address.range((space, address + 1)..);
        later.find(|(_, mapping)| mapping.is_private()).map(|(&(space, _), mapping)| (space, mapping))
    }

    /// The most of `range` that is unmapped around `address`, which must be.
    pub fn gap(&self, space: SpaceId, address: u64, range: Range<u64>) -> Range<u64> {
        let below = self.by_address.range((space, range.start)..=(space, address)).next_back();
        let above = self.ending_above(space, address).next();
        let start = below.map_or(range.start, |(_, mapping)| mapping.range.end);
        start..above.map_or(range.end, |mapping| mapping.range.start.min(range.end))
    }

    /// Every place where some of these bytes of an object are mapped live. Each lies within one mapping.
    pub fn showing(
        &self,
        object: ObjectId,
        bytes: Range<u64>,
    ) -> impl Iterator<Item = (SpaceId, Range<u64>)> {
        let first = ((object, bytes.start - bytes.start % GRANULE), (SpaceId(0), 0));
        let last = ((object, bytes.end.max(bytes.start)), (SpaceId(0), 0));
        let wide =
            self.wide_by_object.range((object, (SpaceId(0), 0))..).take_while(move |it| it.0 == object);
        self.by_object.range(first..last).map(|it| it.1).chain(wide.map(|it| it.1)).filter_map(move |key| {
            let mapping = &self.by_address[&key];
            let (mapped, (_, offset)) = (&mapping.range, mapping.first_live_page()?);
            let (start, end) = (bytes.start.max(offset), bytes.end.min(offset + (mapped.end - mapped.start)));
            (start < end).then(|| (key.0, mapped.start + (start - offset)..mapped.start + (end - offset)))
        })
    }

    pub(super) fn insert(&mut self, space: SpaceId, mapping: HostMapping) {
        let Range { start, end } = mapping.range;
        debug_assert!(start < end && (start | end).is_multiple_of(PAGE), "{start:#x}..{end:#x}");
        debug_assert!(self.overlapping(space, &mapping.range).next().is_none(), "{start:#x} is mapped twice");
        let key = (space, end);
        if mapping.is_wide {
            self.wide.insert(key);
            self.wide_by_object.extend(mapping.first_live_page().map(|(object, _)| (object, key)));
        } else {
            self.by_object.extend(mapping.first_live_page().map(|page| (page, key)));
        }
        if mapping.is_code() {
            self.code.insert(key, start);
        }
        self.by_address.insert(key, mapping);
        *self.counts.entry(space).or_default() += 1;
    }

    /// Cuts a range of whole pages out of a space's mappings, and gives the parts that were there.
    pub(super) fn remove(&mut self, space: SpaceId, range: &Range<u64>) -> Vec<HostMapping> {
        let mut removed: Vec<HostMapping> = self.overlapping(space, range).cloned().collect();
        for mapping in &mut removed {
            let key = (space, mapping.range.end);
            self.by_address.remove(&key);
            self.code.remove(&key);
            self.wide.remove(&key);
            self.counts.entry(space).and_modify(|count| *count -= 1);
            if let Some(page) = mapping.first_live_page() {
                self.by_object.remove(&(page, key));
                self.wide_by_object.remove(&(page.0, key));
            }
            for rest in [mapping.range.start..range.start, range.end..mapping.range.end] {
                if !rest.is_empty() {
                    self.insert(space, mapping.part(rest));
                }
            }
            *mapping = mapping.part(range.clone());
        }
        if self.counts.get(&space) == Some(&0) {
            self.counts.remove(&space);
        }
        removed
    }

    pub(super) fn check_invariants(&self) {
        let mut rebuilt = Self::default();
        for (&(space, end), mapping) in &self.by_address {
            assert_eq!(end, mapping.range.end);
            assert_eq!(mapping.by_granule().count(), 1, "{:x?} is in several granules", mapping.range);
            assert!(!mapping.is_code() || !mapping.is_writable, "{:x?} is writable code", mapping.range);
            assert!(rebuilt.overlapping(space, &mapping.range).next().is_none());
            rebuilt.insert(space, mapping.clone());
        }
        assert_eq!((&self.by_object, &self.code), (&rebuilt.by_object, &rebuilt.code));
        assert_eq!((&self.wide, &self.wide_by_object), (&rebuilt.wide, &rebuilt.wide_by_object));
        assert_eq!(self.counts, rebuilt.counts);
    }
}

#[cfg(test)]
mod tests {
    use super::super::Kind;
    use super::*;

    const OBJECT: ObjectId = ObjectId(9);

    #[test]
    fn an_object_is_found_in_every_space_that_maps_it_after_a_mapping_is_split() {
        let mut index = Index::default();
        let live = |offset| Kind::Live { object: OBJECT, offset, traps_holes: false };
        index.insert(SpaceId(1), HostMapping::new(0x10000..0x18000, live(0x1000), false));
        index.insert(SpaceId(2), HostMapping::new(0x40000..0x42000, live(0x3000), false));
        let removed = index.remove(SpaceId(1), &(0x12000..0x13000)).into_iter().map(|it| (it.range, it.kind));
        assert_eq!(Vec::from_iter(removed), [(0x12000..0x13000, live(0x3000))]);

        let places: Vec<_> = index.showing(OBJECT, 0x2000..0x6000).collect();
        let expected = [(1, 0x11000..0x12000), (2, 0x40000..0x42000), (1, 0x13000..0x15000)];
        assert_eq!(places, expected.map(|(space, range)| (SpaceId(space), range)));
        assert_eq!(index.gap(SpaceId(1), 0x12345, 0..0x100000), 0x12000..0x13000);
        index.check_invariants();
    }
}
