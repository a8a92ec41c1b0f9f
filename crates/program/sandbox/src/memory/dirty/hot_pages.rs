//! Which pages are left unwatched, because most epochs write them.
//!
//! Watching a page costs a fault, a scan and a comparison in each epoch that writes it. Leaving it *open* costs a
//! comparison in every epoch, which is nearly half of that. Busy stacks, and a server's own counters, are cheaper open.

use std::ops::Range;

use crate::memory::policy::Tuning;

/// A page is watched again when this few of the last eight epochs have written it.
const COLD: u32 = 1;
const MAX_REMEMBERED: usize = 4096;

/// A bit for each of the last eight epochs in which a page was written, the latest lowest.
type History = u8;

/// One address space's. Pages are named by their addresses.
#[derive(Default)]
pub struct HotPages {
    most_open: usize,
    /// These lists are in order, so a cut goes through each just once.
    open: Vec<(u64, History)>,
    /// The other pages that were written lately, and room for the next such list.
    written: Vec<(u64, History)>,
    spare: Vec<(u64, History)>,
}

impl HotPages {
    /// Opens those of some rising suspects that are often written, and takes all open pages out of the list.
    pub fn begin_cut(
        &mut self,
        suspects: &mut Vec<u64>,
        most_open: usize,
        tuning: &Tuning,
        may_open: impl Fn(u64) -> bool,
    ) {
        self.most_open = most_open;
        std::mem::swap(&mut self.written, &mut self.spare);
        let Self { open, written, spare, .. } = self;
        let mut room = MAX_REMEMBERED.saturating_sub(spare.len());
        let mut earlier =
            spare.drain(..).map(|(page, history)| (page, history << 1)).filter(|it| it.1 != 0).peekable();
        let (mut still_open, mut opened) = (open.iter().map(|(page, _)| *page).peekable(), Vec::new());
        suspects.retain(|&page| {
            while still_open.next_if(|other| *other < page).is_some() {}
            if still_open.peek() == Some(&page) {
                return false;
            }
            written.extend(std::iter::from_fn(|| earlier.next_if(|(other, _)| *other < page)));
            let history = match earlier.next_if(|(other, _)| *other == page) {
                Some((_, history)) => history | 1,
                None if room == 0 => return true,
                None => {
                    room -= 1;
                    1
                }
            };
            let has_room = open.len() + opened.len() < self.most_open;
            let opens = history.count_ones() >= tuning.hot_epochs && has_room && may_open(page);
            if opens {
                opened.push((page, history >> 1))
            } else {
                written.push((page, history))
            }
            !opens
        });
        written.extend(earlier);
        if !opened.is_empty() {
            open.append(&mut opened);
            open.sort();
        }
    }

    /// How many are open.
    pub fn len(&self) -> usize {
        self.open.len()
    }

    fn place_of(&self, page: u64) -> usize {
        self.open.partition_point(|(other, _)| *other < page)
    }

    /// Those that are open, in order.
    pub fn pages(&self) -> impl Iterator<Item = u64> {
        self.open.iter().map(|(page, _)| *page)
    }

    pub fn is_open(&self, page: u64) -> bool {
        self.has_open_between(page, page + 1)
    }

    pub fn has_open_between(&self, low: u64, high: u64) -> bool {
        self.open.get(self.place_of(low)).is_some_and(|(page, _)| *page < high)
    }

    /// Gives every page that the cut must compare, in order.
    pub fn with_written(&self, written: impl Iterator<Item = u64>) -> Vec<u64> {
        let mut pages = Vec::from_iter(written.chain(self.pages()));
        pages.sort();
        pages.dedup();
        pages
    }

    /// Takes the results of comparing some rising pages, and gives those that must now be watched again.
    pub fn cool(&mut self, verdicts: &[(u64, bool)]) -> Vec<u64> {
        let (mut verdicts, mut excess) =
            (verdicts.iter().peekable(), self.open.len().saturating_sub(self.most_open));
        let cooled = self.open.extract_if(.., |(page, history)| {
            while verdicts.next_if(|(other, _)| other < page).is_some() {}
            let Some((_, has_changed)) = verdicts.next_if(|(other, _)| other == page) else { return false };
            *history = *history << 1 | History::from(*has_changed);
            let cools = history.count_ones() <= COLD || excess > 0;
            excess = excess.saturating_sub(cools.into());
            cools
        });
        cooled.map(|(page, _)| page).collect()
    }

    /// For a range that has been unmapped. Gives the pages that were open.
    pub fn forget(&mut self, range: &Range<u64>) -> Vec<u64> {
        self.open.drain(self.place_of(range.start)..self.place_of(range.end)).map(|(page, _)| page).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives the pages that are compared, of which only those that were written have changed.
    fn cut(hot: &mut HotPages, written: &[u64]) -> Vec<u64> {
        let mut suspects = written.to_vec();
        hot.begin_cut(&mut suspects, usize::MAX, &Tuning::DEFAULT, |_| true);
        let compared = hot.with_written(suspects.into_iter());
        hot.cool(&Vec::from_iter(compared.iter().map(|page| (*page, written.contains(page)))));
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
