//! Which pages are left unwatched, because most epochs write them.
//!
//! Watching a page costs a fault and a scan in each epoch that writes it. Leaving it *open* costs a comparison
//! in every epoch, which is about a third of that. Stacks, and a server's own counters, are cheaper open.

use std::collections::BTreeMap;
use std::ops::Range;

use rustc_hash::FxHashMap;

/// A page opens when it is written twice within this many cuts, and is watched again after as many without a change.
const BREAK_EVEN: u32 = 3;
/// These don't count towards the size of an epoch.
const MAX_OPEN: usize = 1024;
const MAX_REMEMBERED: usize = 8192;

/// One address space's. Pages are named by their addresses.
#[derive(Default)]
pub(super) struct Heat {
    cuts: u32,
    most_open: usize,
    /// Each open page, with the cut at which it last changed.
    open: BTreeMap<u64, u32>,
    /// Pages that were written lately, and at which cut.
    written: FxHashMap<u64, u32>,
}

impl Heat {
    /// Opens the suspects that have been written lately, and takes all open pages out of the list.
    pub fn begin_cut(&mut self, suspects: &mut Vec<u64>, most_open: usize, may_open: impl Fn(u64) -> bool) {
        self.most_open = most_open.min(MAX_OPEN);
        self.cuts = self.cuts.wrapping_add(1);
        suspects.retain(|&page| {
            let is_hot =
                self.written.get(&page).is_some_and(|&cut| self.cuts.wrapping_sub(cut) <= BREAK_EVEN);
            if is_hot && self.open.len() < self.most_open && may_open(page) {
                self.open.insert(page, self.cuts);
            }
            !self.open.contains_key(&page)
        });
    }

    pub fn is_open(&self, page: u64) -> bool {
        self.open.contains_key(&page)
    }

    pub fn has_open_between(&self, low: u64, high: u64) -> bool {
        self.open.range(low..high).next().is_some()
    }

    /// Gives every page that the cut must compare.
    pub fn with_written(&mut self, written: impl Iterator<Item = u64>) -> Vec<u64> {
        let mut all = Vec::from_iter(written.filter(|page| !self.open.contains_key(page)));
        if self.written.len() + all.len() > MAX_REMEMBERED {
            self.written.retain(|_, cut| self.cuts.wrapping_sub(*cut) <= BREAK_EVEN);
        }
        self.written
            .extend(all.iter().take(MAX_REMEMBERED / 2 / BREAK_EVEN as usize).map(|&page| (page, self.cuts)));
        all.extend(self.open.keys());
        all
    }

    /// Takes the result of a comparison, and says whether the page must now be watched again.
    pub fn cools(&mut self, page: u64, has_changed: bool) -> bool {
        let Some(changed) = self.open.get_mut(&page) else { return false };
        if has_changed {
            *changed = self.cuts;
        }
        let is_cold = self.cuts.wrapping_sub(*changed) >= BREAK_EVEN;
        (is_cold || self.open.len() > self.most_open) && self.open.remove(&page).is_some()
    }

    /// For a range that has been unmapped. Gives the pages that were open.
    pub fn forget(&mut self, range: &Range<u64>) -> Vec<u64> {
        self.open.extract_if(range.clone(), |_, _| true).map(|(page, _)| page).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cut(heat: &mut Heat, mut suspects: Vec<u64>) -> Vec<u64> {
        heat.begin_cut(&mut suspects, MAX_OPEN, |_| true);
        heat.with_written(suspects.into_iter())
    }

    #[test]
    fn a_page_opens_when_it_is_written_again_soon_and_is_compared_until_it_cools() {
        let mut heat = Heat::default();
        assert_eq!(cut(&mut heat, vec![1, 2]), [1, 2]);
        assert_eq!(cut(&mut heat, vec![2, 3]), [3, 2]);
        for unchanged in 1..=BREAK_EVEN {
            assert_eq!(cut(&mut heat, vec![]), [2]);
            assert_eq!(heat.cools(2, false), unchanged == BREAK_EVEN);
        }
        assert_eq!(cut(&mut heat, vec![1]), [1]);
        assert!(cut(&mut heat, vec![]).is_empty());
    }
}
