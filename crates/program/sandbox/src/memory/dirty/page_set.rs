//! A set of pages, by their addresses. Neighbours share a word, so a large set stays small and is quickly put in order.

use image::PAGE;
use rustc_hash::FxHashMap;

const SPAN: u64 = u64::BITS as u64 * PAGE;
/// Emptying the table takes as long as it is large.
const KEPT_WORDS: usize = 256;

#[derive(Default)]
pub(super) struct PageSet {
    words: FxHashMap<u64, u64>,
    len: u64,
}

fn bit(page: u64) -> u64 {
    1 << (page % SPAN / PAGE)
}

fn pages_in((&span, &word): (&u64, &u64)) -> impl Iterator<Item = u64> + use<> {
    let rests = std::iter::successors(Some(word), |rest| Some(rest & (rest - 1)).filter(|rest| *rest != 0));
    rests.map(move |rest| span * SPAN + u64::from(rest.trailing_zeros()) * PAGE)
}

impl PageSet {
    pub fn len(&self) -> u64 {
        self.len
    }

    /// Says whether the page is new.
    pub fn insert(&mut self, page: u64) -> bool {
        let word = self.words.entry(page / SPAN).or_default();
        let is_new = *word & bit(page) == 0;
        *word |= bit(page);
        self.len += u64::from(is_new);
        is_new
    }

    pub fn contains(&self, page: u64) -> bool {
        self.words.get(&(page / SPAN)).is_some_and(|word| word & bit(page) != 0)
    }

    pub fn iter(&self) -> impl Iterator<Item = u64> {
        self.words.iter().flat_map(pages_in)
    }

    /// Empties the set, and gives its pages in order.
    pub fn take(&mut self) -> Vec<u64> {
        let mut words = Vec::from_iter(self.words.drain());
        self.words.shrink_to(KEPT_WORDS);
        words.sort_unstable();
        let mut pages = Vec::with_capacity(std::mem::take(&mut self.len) as usize);
        pages.extend(words.iter().flat_map(|(span, word)| pages_in((span, word))));
        pages
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_come_out_once_each_and_in_order() {
        let mut set = PageSet::default();
        let are_new = [64, 1 << 30, 0, 63, 64].map(|page| set.insert(page * PAGE));
        assert_eq!((are_new, set.len()), ([true, true, true, true, false], 4));
        assert!(set.contains(63 * PAGE) && !set.contains(62 * PAGE));
        assert_eq!(set.take(), [0, 63, 64, 1 << 30].map(|page| page * PAGE));
        assert!(set.len() == 0 && set.take().is_empty());
    }
}
