//! Which drafts are left unwatched, because nearly every epoch writes them.
//!
//! Watching a page costs a scan and a fault in each epoch that writes it. Leaving it *open* costs a
//! comparison in each epoch that doesn't. A stack, and a server's own counters, are cheaper open.

use std::ops::Range;

/// An open page is watched again after this many cuts without a change.
const PATIENCE: u8 = 2;
/// These don't count towards the size of an epoch.
const MAX_OPEN: usize = 64;

/// One address space's. Pages are named by their addresses, and kept in order.
#[derive(Default)]
pub(super) struct Heat {
    open: Vec<u64>,
    /// For each open page.
    unchanged_cuts: Vec<u8>,
    /// What the last cut's scans found.
    written: Vec<u64>,
}

impl Heat {
    pub fn open_pages(&self) -> &[u64] {
        &self.open
    }

    /// Opens the suspects that the last epoch wrote too.
    pub fn begin_cut<'a>(&mut self, suspects: impl IntoIterator<Item = &'a u64>) {
        for page in suspects.into_iter().filter(|page| self.written.binary_search(page).is_ok()) {
            if let Err(place) = self.open.binary_search(page)
                && self.open.len() < MAX_OPEN
            {
                self.open.insert(place, *page);
                self.unchanged_cuts.insert(place, 0);
            }
        }
    }

    /// Gives every page that the cut must compare.
    pub fn with_written(&mut self, written: impl Iterator<Item = u64>) -> Vec<u64> {
        self.written.clear();
        self.written.extend(written.filter(|page| self.open.binary_search(page).is_err()));
        let mut all = [&self.open[..], &self.written].concat();
        all.sort();
        all
    }

    /// Takes the result of a comparison, and says whether the page must now be watched again.
    pub fn cools(&mut self, page: u64, has_changed: bool) -> bool {
        let Ok(place) = self.open.binary_search(&page) else { return false };
        self.unchanged_cuts[place] = if has_changed { 0 } else { self.unchanged_cuts[place] + 1 };
        let is_cold = self.unchanged_cuts[place] == PATIENCE;
        if is_cold {
            self.open.remove(place);
            self.unchanged_cuts.remove(place);
        }
        is_cold
    }

    /// The drafts in this range are gone.
    pub fn forget(&mut self, range: &Range<u64>) {
        let places = |pages: &[u64]| {
            pages.partition_point(|page| *page < range.start)..pages.partition_point(|page| *page < range.end)
        };
        self.unchanged_cuts.drain(places(&self.open));
        self.open.drain(places(&self.open));
        self.written.drain(places(&self.written));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_opens_when_two_epochs_in_a_row_write_it_and_is_compared_until_it_cools() {
        let mut heat = Heat::default();
        assert_eq!(heat.with_written([1, 2].into_iter()), [1, 2]);
        heat.begin_cut(&[3, 2]);
        assert_eq!(heat.with_written([3].into_iter()), [2, 3]);
        assert_eq!([true, false, false].map(|has_changed| heat.cools(2, has_changed)), [false, false, true]);
        assert!(heat.with_written([].into_iter()).is_empty());
    }
}
