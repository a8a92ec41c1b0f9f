//! One bit for each page of a granule, or for each word of a page.

use std::ops::Range;

const BITS: usize = crate::GRANULE_PAGES as usize;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bitmap([u64; BITS / 64]);

impl Bitmap {
    pub(crate) fn from_words(words: [u64; BITS / 64]) -> Self {
        Self(words)
    }

    #[inline]
    pub fn get(&self, bit: usize) -> bool {
        self.0[bit / 64] >> (bit % 64) & 1 == 1
    }

    pub fn set(&mut self, bit: usize, value: bool) {
        let word = &mut self.0[bit / 64];
        *word = *word & !(1 << (bit % 64)) | u64::from(value) << (bit % 64);
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn first_clear(&self) -> Option<usize> {
        self.find(false, 0)
    }

    pub(crate) fn count_runs(&self) -> usize {
        let carries = [0].into_iter().chain(self.0.map(|word| word >> 63));
        self.0
            .iter()
            .zip(carries)
            .map(|(word, carry)| (word & !(word << 1 | carry)).count_ones() as usize)
            .sum()
    }

    pub fn set_runs(&self) -> impl Iterator<Item = Range<usize>> + '_ {
        self.runs_of(true)
    }

    pub fn clear_runs(&self) -> impl Iterator<Item = Range<usize>> + '_ {
        self.runs_of(false)
    }

    fn runs_of(&self, value: bool) -> impl Iterator<Item = Range<usize>> + '_ {
        let mut end = 0;
        std::iter::from_fn(move || {
            let start = self.find(value, end)?;
            end = self.find(!value, start).unwrap_or(BITS);
            Some(start..end)
        })
    }

    fn find(&self, value: bool, mut from: usize) -> Option<usize> {
        loop {
            let word = *self.0.get(from / 64)?;
            match (if value { word } else { !word }) >> (from % 64) {
                0 => from += 64 - from % 64,
                rest => return Some(from + rest.trailing_zeros() as usize),
            }
        }
    }
}
