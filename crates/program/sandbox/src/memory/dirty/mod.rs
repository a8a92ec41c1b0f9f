//! Which pages may differ from the image. This is only the record: `collecting` reads the host's logs, and compares.
//!
//! Every page that differs is one of these, unless a fault log has yet to be read, or a scan to find it:
//! - a *suspect* of a space, by its address: it has faulted there, or the kernel has written it;
//! - a *hot* page of a space, which is left unprotected;
//! - a *dirty* live page, by its name, since it may be mapped no more;
//! - a page of a *doubted* stretch that the witness lacks.

mod hot_pages;
mod page_set;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use image::PAGE;
use kernel::SpaceId;
use platform::CarrierId;
use rustc_hash::{FxHashMap, FxHashSet};
use state::ObjectId;

pub use self::hot_pages::HotPages;
use self::page_set::PageSet;
use super::mappings::{HostMapping, Mappings, PageName, intersection};
use super::policy::Tuning;
use super::stretches::{STRETCH, stretch_start};

#[derive(Default)]
struct Space {
    suspects: PageSet,
    /// How many more there are, whose addresses a log has lost. While there are any, every page is a suspect.
    lost: u64,
    /// Each is in a writable mapping.
    hot: HotPages,
}

impl Space {
    fn count(&self) -> u64 {
        self.suspects.len() + self.lost
    }
}

pub struct DirtyTracker {
    /// Just those that have a process.
    spaces: FxHashMap<SpaceId, Space>,
    /// The sum of their counts, and what that was when the image was last charged for them.
    suspects: u64,
    charged_suspects: u64,
    /// Of all spaces, but one that is being collected.
    hot_pages: usize,
    dirty: BTreeSet<PageName>,
    /// By their first pages. A process that has a wide mapping there may have had faults that no log shows.
    doubted: BTreeSet<PageName>,
    /// The carriers that have run since the last cut. The queue has the same, in the order of their next glance.
    have_run: FxHashSet<CarrierId>,
    to_glance_at: VecDeque<CarrierId>,
    /// How much a thread may be able to write without a fault, which an epoch must have room for.
    most_unwatched: u64,
}

/// Adds to one space's suspects.
pub struct Suspects<'a> {
    space: &'a mut Space,
    total: &'a mut u64,
}

impl Suspects<'_> {
    pub fn count(&self) -> u64 {
        self.space.count()
    }

    pub fn insert(&mut self, page: u64) {
        *self.total += u64::from(self.space.suspects.insert(page));
    }

    pub fn add_lost(&mut self, count: u64) {
        self.space.lost += count;
        *self.total += count;
    }
}

/// What a space had, for a collection. Its hot pages must be given back.
pub struct Taken {
    /// In order.
    pub suspects: Vec<u64>,
    pub has_lost_some: bool,
    pub hot: HotPages,
}

impl DirtyTracker {
    pub fn new() -> Self {
        Self {
            spaces: FxHashMap::default(),
            suspects: 0,
            charged_suspects: 0,
            hot_pages: 0,
            dirty: BTreeSet::new(),
            doubted: BTreeSet::new(),
            have_run: FxHashSet::default(),
            to_glance_at: VecDeque::new(),
            most_unwatched: u64::MAX,
        }
    }

    pub fn add_space(&mut self, id: SpaceId) {
        let old = self.spaces.insert(id, Space::default());
        debug_assert!(old.is_none());
    }

    pub fn remove_space(&mut self, id: SpaceId) {
        if let Some(space) = self.spaces.remove(&id) {
            self.suspects -= space.count();
            self.hot_pages -= space.hot.len();
        }
    }

    pub fn most_unwatched(&self) -> u64 {
        self.most_unwatched
    }

    /// For the space that is being collected. No epoch's size counts them, so all spaces together have a bound too.
    pub fn most_hot_pages(&self, tuning: &Tuning) -> usize {
        let left = tuning.most_hot_pages_in_all().saturating_sub(self.hot_pages);
        ((self.most_unwatched / PAGE) as usize).min(tuning.most_hot_pages).min(left)
    }

    pub fn set_most_unwatched(&mut self, bytes: u64) {
        self.most_unwatched = bytes;
    }

    /// At most how much the image would change if it were brought up to date, as of the last look at the logs.
    pub fn unshipped_bytes(&self) -> u64 {
        (self.suspects + self.dirty.len() as u64) * PAGE
    }

    /// The part of that which the image has not been charged for.
    pub fn uncharged_bytes(&self) -> u64 {
        (self.suspects.saturating_sub(self.charged_suspects) + self.dirty.len() as u64) * PAGE
    }

    pub fn are_suspects_charged(&self) -> bool {
        self.charged_suspects == self.suspects
    }

    /// The image has seen every suspect that there still is.
    pub fn note_suspects_charged(&mut self) {
        self.charged_suspects = self.suspects;
    }

    /// Says whether that is the carrier's first run since the last cut.
    pub fn note_running(&mut self, carrier: CarrierId) -> bool {
        let is_first = self.have_run.insert(carrier);
        if is_first {
            self.to_glance_at.push_back(carrier);
        }
        is_first
    }

    pub fn carriers_that_ran(&self) -> impl ExactSizeIterator<Item = CarrierId> {
        self.to_glance_at.iter().copied()
    }

    /// Goes round those.
    pub fn next_to_glance_at(&mut self) -> Option<CarrierId> {
        let next = *self.to_glance_at.front()?;
        self.to_glance_at.rotate_left(1);
        Some(next)
    }

    /// For a cut.
    pub fn take_carriers_that_ran(&mut self) -> impl Iterator<Item = CarrierId> {
        self.have_run.clear();
        self.to_glance_at.drain(..)
    }

    /// The space must have a process, here and below.
    pub fn suspects_mut(&mut self, id: SpaceId) -> Suspects<'_> {
        Suspects { space: self.spaces.get_mut(&id).expect("it has a process"), total: &mut self.suspects }
    }

    pub fn suspect(&mut self, id: SpaceId, pages: impl IntoIterator<Item = u64>) {
        let mut suspects = self.suspects_mut(id);
        pages.into_iter().for_each(|page| suspects.insert(page));
    }

    /// For a range that can be written no more. Its hot pages become ordinary suspects.
    pub fn suspect_hot_pages(&mut self, id: SpaceId, range: &Range<u64>) {
        let hot = self.suspects_mut(id).space.hot.forget(range);
        self.hot_pages -= hot.len();
        self.suspect(id, hot);
    }

    /// Has the next cut scan every space whole, and so protect all of their pages again.
    pub fn suspect_everything(&mut self) {
        self.spaces.values_mut().for_each(|space| space.lost += 1);
        self.suspects += self.spaces.len() as u64;
    }

    pub fn spaces_with_suspects(&self) -> Vec<SpaceId> {
        let spaces = self.spaces.iter().take_while(|_| self.suspects > 0);
        spaces.filter(|(_, space)| space.count() > 0).map(|(id, _)| *id).collect()
    }

    /// The addresses that are known, in any order, and how many more were lost. Any space may be asked for.
    pub fn suspects_of(&self, id: SpaceId) -> (impl Iterator<Item = u64>, u64) {
        let space = self.spaces.get(&id);
        (space.into_iter().flat_map(|it| it.suspects.iter()), space.map_or(0, |it| it.lost))
    }

    pub fn has_lost_some(&self, id: SpaceId) -> bool {
        self.spaces[&id].lost > 0
    }

    /// The known suspects that may have been written through a mapping. Those that were lost are not among them.
    pub fn suspects_in(&self, id: SpaceId, mapping: &HostMapping) -> impl Iterator<Item = PageName> {
        let space = &self.spaces[&id];
        let pages = mapping
            .range
            .clone()
            .step_by(PAGE as usize)
            .take_while(|_| mapping.is_writable && !mapping.is_wide);
        let in_narrow = pages.filter(|page| space.suspects.contains(*page));
        let in_wide =
            space.suspects.iter().take_while(|_| mapping.is_wide).filter(|it| mapping.range.contains(it));
        in_narrow.chain(in_wide).filter_map(|page| mapping.writable_page(page))
    }

    pub fn take_space(&mut self, id: SpaceId) -> Taken {
        self.hot_pages -= self.spaces[&id].hot.len();
        let Suspects { space, total } = self.suspects_mut(id);
        *total -= space.count();
        Taken {
            suspects: space.suspects.take(),
            has_lost_some: std::mem::take(&mut space.lost) > 0,
            hot: std::mem::take(&mut space.hot),
        }
    }

    pub fn give_back(&mut self, id: SpaceId, hot: HotPages) {
        self.hot_pages += hot.len();
        let old = std::mem::replace(&mut self.suspects_mut(id).space.hot, hot);
        debug_assert_eq!(old.len(), 0);
    }

    pub fn mark_dirty(&mut self, live_pages: impl IntoIterator<Item = PageName>) {
        self.dirty.extend(live_pages);
    }

    pub fn take_dirty(&mut self, object: ObjectId, bytes: Range<u64>) -> Vec<PageName> {
        let names = (object, bytes.start)..(object, bytes.end.max(bytes.start));
        self.dirty.extract_if(names, |_| true).collect()
    }

    /// Does nothing but for a wide mapping of live pages that can be written.
    pub fn doubt(&mut self, mapping: &HostMapping) {
        let page = mapping.first_live_page().filter(|_| mapping.is_wide && mapping.is_writable);
        self.doubted.extend(page.map(|(object, offset)| (object, stretch_start(offset))));
    }

    /// The parts of some bytes that are in doubted stretches.
    pub fn doubted_in(&self, object: ObjectId, bytes: &Range<u64>) -> Vec<Range<u64>> {
        let names = (object, stretch_start(bytes.start))..(object, bytes.end.max(bytes.start));
        self.doubted.range(names).map(|&(_, start)| intersection(bytes, &(start..start + STRETCH))).collect()
    }

    pub fn take_doubted(&mut self) -> BTreeSet<PageName> {
        std::mem::take(&mut self.doubted)
    }

    pub fn take_all_dirty(&mut self) -> Vec<PageName> {
        Vec::from_iter(std::mem::take(&mut self.dirty))
    }

    pub fn check_invariants(&self, mappings: &Mappings) {
        assert_eq!(self.suspects, self.spaces.values().map(Space::count).sum::<u64>());
        assert_eq!(self.hot_pages, self.spaces.values().map(|it| it.hot.len()).sum::<usize>());
        assert_eq!(self.have_run, self.carriers_that_ran().collect());
        assert_eq!(self.have_run.len(), self.to_glance_at.len());
        assert_eq!(self.spaces.len(), mappings.spaces().len());
        for id in mappings.spaces() {
            let hot = Vec::from_iter(self.spaces[&id].hot.pages());
            assert!(hot.is_sorted_by(|page, next| page < next));
            assert!(hot.iter().all(|&page| mappings.is_writable(id, page)), "{hot:x?} can't all be written");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_hot_pages_of_many_spaces_have_one_bound() {
        let (mut dirty, tuning) = (DirtyTracker::new(), Tuning::DEFAULT);
        let spaces = (0..100).map(SpaceId);
        spaces.clone().for_each(|id| dirty.add_space(id));
        for id in (0..tuning.hot_epochs).flat_map(|_| spaces.clone()) {
            dirty.suspect(id, (0..tuning.most_hot_pages as u64).map(|page| page * PAGE));
            let Taken { mut suspects, mut hot, .. } = dirty.take_space(id);
            hot.begin_cut(&mut suspects, dirty.most_hot_pages(&tuning), &tuning, |_| true);
            dirty.give_back(id, hot);
        }
        let hot_pages = dirty.spaces.values().map(|it| it.hot.len());
        assert_eq!(hot_pages.sum::<usize>(), tuning.most_hot_pages_in_all());
        dirty.remove_space(SpaceId(0));
        assert_eq!(dirty.most_hot_pages(&tuning), tuning.most_hot_pages);
    }
}
