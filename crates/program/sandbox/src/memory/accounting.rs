//! What the program's memory takes, who is to blame for it, and what must go when that is too much.
//!
//! The image's pages count against the service's limit, or their tables if those are larger. Three kinds of memory don't, and each has an allowance:
//! private copies that equal the image, live pages, and holes of the image that reading has filled.

use kernel::SpaceId;
use rustc_hash::FxHashMap;
use state::ObjectId;

use super::live::{GranuleName, Live};
use super::mappings::{Index, Mappings};
use super::policy::Tuning;

/// In bytes.
#[derive(Clone, Copy)]
pub struct Usage {
    /// The image's pages, with all that may have been written since the last cut.
    pub pages: u64,
    /// What relatives map in place of a private copy each.
    pub shared_copies: u64,
}

/// Whether slots of the image that are mostly holes are mapped. A hole takes memory once it is read there.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SparseSlots {
    Unmapped,
    Mapped,
    /// The program has read too many holes. This is final.
    Forbidden,
}

pub struct Accounting {
    /// What the image's pages may take.
    page_limit: u64,
    /// The spaces whose pages were charged while the service was past that limit, and for how much.
    over_limit: FxHashMap<SpaceId, u64>,
    /// At most how much each space's private copies take that the image doesn't count. Only spaces that have a
    /// process are here, and `all_uncharged` is the sum.
    uncharged: FxHashMap<SpaceId, u64>,
    all_uncharged: u64,
    sparse_slots: SparseSlots,
    /// At most how much the live pages have grown since they were last measured.
    unmeasured: u64,
    /// Granules are evicted in turn.
    last_evicted: Option<GranuleName>,
}

impl Accounting {
    pub fn new(page_limit: u64) -> Self {
        Self {
            page_limit,
            over_limit: FxHashMap::default(),
            uncharged: FxHashMap::default(),
            all_uncharged: 0,
            sparse_slots: SparseSlots::Unmapped,
            unmeasured: 0,
            last_evicted: None,
        }
    }

    pub fn page_limit(&self) -> u64 {
        self.page_limit
    }

    pub fn set_page_limit(&mut self, bytes: u64) {
        self.page_limit = bytes;
    }

    /// For writes that have made the image's pages grow from `before` to `after`.
    pub fn blame(&mut self, writer: SpaceId, before: u64, after: u64) {
        if let excess @ 1.. = after.saturating_sub(before.max(self.page_limit)) {
            *self.over_limit.entry(writer).or_default() += excess;
        }
    }

    pub fn has_blamed(&self) -> bool {
        !self.over_limit.is_empty()
    }

    pub fn forget_blame(&mut self, space: SpaceId) {
        self.over_limit.remove(&space);
    }

    /// If the image's pages are past the limit: the space that has done most to take them there since the last call.
    pub fn take_greediest(&mut self, pages: u64) -> Option<SpaceId> {
        let greediest = self.over_limit.drain().max_by_key(|(_, charged)| *charged);
        greediest.filter(|_| pages > self.page_limit).map(|(space, _)| space)
    }

    pub fn uncharged(&self) -> u64 {
        self.all_uncharged
    }

    pub fn uncharged_in(&self, space: SpaceId) -> u64 {
        self.uncharged.get(&space).copied().unwrap_or(0)
    }

    /// For private copies that the image has no page of its own for.
    pub fn add_uncharged(&mut self, space: SpaceId, bytes: u64) {
        if bytes > 0 {
            *self.uncharged.entry(space).or_default() += bytes;
            self.all_uncharged += bytes;
        }
    }

    /// For a space that has lost all of its host mappings.
    pub fn clear_uncharged(&mut self, space: SpaceId) {
        self.all_uncharged -= self.uncharged.remove(&space).unwrap_or(0);
    }

    /// The space to unmap, if there are too many host mappings.
    pub fn space_with_too_many_mappings(&self, mappings: &Mappings, tuning: &Tuning) -> Option<SpaceId> {
        let fullest = |all: &Index, most, most_in_all| {
            let (space, count) = (all.len() >= most).then(|| all.fullest())??;
            (count >= most || all.len() >= most_in_all).then_some(space)
        };
        fullest(mappings, tuning.most_mappings, tuning.most_mappings_in_all(self.page_limit))
            .or_else(|| fullest(mappings.demand_filled(), tuning.most_mappings / 2, usize::MAX))
    }

    /// The space to unmap, if private copies have passed their allowance.
    pub fn space_with_too_many_copies(&self, usage: Usage, tuning: &Tuning) -> Option<SpaceId> {
        (self.all_uncharged > allowed_copies(usage, tuning)).then_some(())?;
        self.uncharged.iter().max_by_key(|(_, bytes)| **bytes).map(|(space, _)| *space)
    }

    /// Holes that are read all the time would come back at once, so they may have what private copies leave.
    pub fn allowed_holes(&self, usage: Usage, tuning: &Tuning) -> u64 {
        tuning.allowance.max(allowed_copies(usage, tuning).saturating_sub(self.all_uncharged))
    }

    pub fn may_map_sparse_slots(&self) -> bool {
        self.sparse_slots != SparseSlots::Forbidden
    }

    pub fn has_mapped_sparse_slots(&self) -> bool {
        self.sparse_slots == SparseSlots::Mapped
    }

    pub fn note_sparse_slot(&mut self) {
        debug_assert!(self.may_map_sparse_slots());
        self.sparse_slots = SparseSlots::Mapped;
    }

    pub fn forbid_sparse_slots(&mut self) {
        self.sparse_slots = SparseSlots::Forbidden;
    }

    pub fn add_live_bytes(&mut self, at_most: u64) {
        self.unmeasured += at_most;
    }

    /// If live pages may have passed their allowance: that allowance. The caller must then measure them.
    pub fn take_live_allowance(&mut self, live: &Live, usage: Usage, tuning: &Tuning) -> Option<u64> {
        (self.unmeasured >= tuning.allowance / 8 || live.len() >= tuning.most_granules).then(|| {
            self.unmeasured = 0;
            (usage.pages + tuning.allowance).max(self.page_limit)
        })
    }

    pub fn take_next_to_evict(&mut self, live: &Live) -> Option<GranuleName> {
        let next = self.last_evicted.and_then(|last| live.first_from(last));
        let next = next.or(live.first_from((ObjectId(0), 0)))?;
        Some(*self.last_evicted.insert(next))
    }

    pub fn has_evicted_live_pages(&self) -> bool {
        self.last_evicted.is_some()
    }

    pub fn check_invariants(&self, mappings: &Mappings) {
        assert_eq!(self.all_uncharged, self.uncharged.values().sum::<u64>());
        assert!(self.uncharged.keys().all(|&space| mappings.process_of(space).is_ok()));
    }
}

fn allowed_copies(usage: Usage, tuning: &Tuning) -> u64 {
    (usage.pages + tuning.allowance).saturating_sub(usage.shared_copies).max(tuning.allowance / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1 << 20;

    #[test]
    fn only_growth_past_the_limit_is_blamed_and_only_while_the_service_is_past_it() {
        let mut accounting = Accounting::new(100 * MB);
        let blame_three = |accounting: &mut Accounting| {
            for (space, before, after) in [(1, 0, 101), (2, 101, 104), (3, 104, 106)] {
                accounting.blame(SpaceId(space), before * MB, after * MB);
            }
        };
        blame_three(&mut accounting);
        assert_eq!(accounting.take_greediest(106 * MB), Some(SpaceId(2)));
        blame_three(&mut accounting);
        assert_eq!(accounting.take_greediest(100 * MB), None);
    }

    #[test]
    fn the_space_with_most_private_copies_goes_first_once_all_pass_their_allowance() {
        let (mut accounting, tuning) = (Accounting::new(0), Tuning::DEFAULT);
        let usage = Usage { pages: 100 * MB, shared_copies: 0 };
        accounting.add_uncharged(SpaceId(1), 100 * MB);
        accounting.add_uncharged(SpaceId(2), tuning.allowance);
        assert_eq!(accounting.space_with_too_many_copies(usage, &tuning), None);
        let usage = Usage { shared_copies: MB, ..usage };
        assert_eq!(accounting.space_with_too_many_copies(usage, &tuning), Some(SpaceId(2)));
        accounting.clear_uncharged(SpaceId(2));
        assert_eq!(accounting.space_with_too_many_copies(usage, &tuning), None);
    }
}
