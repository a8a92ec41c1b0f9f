//! Which pages are left unwatched, because most epochs write them.
//!
//! Watching a page costs a fault, a scan and a comparison in each epoch that writes it. Leaving it *open* costs a
//! comparison in every epoch, which is nearly half of that. Busy stacks, and a server's own counters, are cheaper open.

use std::collections::BTreeMap;
use std::ops::Range;

use rustc_hash::FxHashMap;

/// A page opens when it has been written in this many of the last eight epochs, and is watched again at this few.
const HOT: u32 = 4;
const COLD: u32 = 1;
/// These don't count towards the size of an epoch.
const MAX_OPEN: usize = 1024;
const MAX_REMEMBERED: usize = 4096;

/// A bit for each of the last eight epochs in which a page was written, the latest lowest.
type History = u8;

/// One address space's. Pages are named by their addresses.
#[derive(Default)]
pub(super) struct HotPages {
    cuts: u32,
    most_open: usize,
    open: BTreeMap<u64, History>,
    /// Pages that were written lately, each as of the cut at which it last was.
    written: FxHashMap<u64, (u32, History)>,
}

fn aged(history: History, cuts: u32) -> History {
    history.checked_shl(cuts).unwrap_or(0)
}

impl HotPages {
    /// Opens the suspects that are often written, and takes all open pages out of the list.
    pub fn begin_cut(&mut self, suspects: &mut Vec<u64>, most_open: usize, may_open: impl Fn(u64) -> bool) {
        self.most_open = most_open.min(MAX_OPEN);
        self.cuts = self.cuts.wrapping_add(1);
        if self.written.len() >= MAX_REMEMBERED {
            self.written
                .retain(|_, (cut, history)| aged(*history, self.cuts.wrapping_sub(*cut)).count_ones() > COLD);
        }
        suspects.retain(|&page| {
            if self.open.contains_key(&page) {
                return false;
            }
            if self.written.len() >= MAX_REMEMBERED {
                return true;
            }
            let (cut, history) = self.written.entry(page).or_default();
            *history = aged(*history, self.cuts.wrapping_sub(std::mem::replace(cut, self.cuts))) | 1;
            let opens = history.count_ones() >= HOT && self.open.len() < self.most_open && may_open(page);
            self.open.extend(opens.then_some((page, *history >> 1)));
            !opens
        });
    }

    pub fn is_open(&self, page: u64) -> bool {
        self.open.contains_key(&page)
    }

    pub fn has_open_between(&self, low: u64, high: u64) -> bool {
        self.open.range(low..high).next().is_some()
    }

    /// Gives every page that the cut must compare, in order.
    pub fn with_written(&self, written: impl Iterator<Item = u64>) -> Vec<u64> {
        let mut pages = Vec::from_iter(written.chain(self.open.keys().copied()));
        pages.sort();
        pages.dedup();
        pages
    }

    /// Takes the result of a comparison, and says whether the page must now be watched again.
    pub fn cools(&mut self, page: u64, has_changed: bool) -> bool {
        let Some(history) = self.open.get_mut(&page) else { return false };
        *history = aged(*history, 1) | History::from(has_changed);
        (history.count_ones() <= COLD || self.open.len() > self.most_open)
            && self.open.remove(&page).is_some()
    }

    /// For a range that has been unmapped. Gives the pages that were open.
    pub fn forget(&mut self, range: &Range<u64>) -> Vec<u64> {
        self.open.extract_if(range.clone(), |_, _| true).map(|(page, _)| page).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives the pages that are compared, of which only those that were written have changed.
    fn cut(hot: &mut HotPages, written: &[u64]) -> Vec<u64> {
        let mut suspects = written.to_vec();
        hot.begin_cut(&mut suspects, MAX_OPEN, |_| true);
        let compared = hot.with_written(suspects.into_iter());
        compared.iter().for_each(|page| _ = hot.cools(*page, written.contains(page)));
        compared
    }

    #[test]
    fn a_page_that_most_epochs_write_is_compared_in_all_until_it_cools() {
        let mut hot = HotPages::default();
        for epoch in 0..24 {
            let written = if epoch % 4 == 0 { &[1, 2][..] } else { &[2] };
            assert_eq!(cut(&mut hot, written), written);
        }
        assert!(hot.is_open(2) && !hot.is_open(1));
        (COLD..History::BITS).for_each(|_| assert_eq!(cut(&mut hot, &[]), [2]));
        assert!(cut(&mut hot, &[]).is_empty());
    }
}
