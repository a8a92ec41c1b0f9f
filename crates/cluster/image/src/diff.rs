//! The difference between two versions of a page or a record, as runs of changed bytes.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Runs can't reach past this.
pub const LONGEST: usize = u16::MAX as usize;
pub const RUN_HEADER: usize = 4;
pub const WORD: usize = 8;
pub const BLOCK: usize = 64 * WORD;

/// For each run: its offset and length, in two bytes each, and then its bytes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Runs<'a>(#[serde(with = "serde_bytes")] pub &'a [u8]);

impl<'a> Runs<'a> {
    pub fn iter(mut self) -> impl Iterator<Item = (usize, &'a [u8])> {
        std::iter::from_fn(move || self.take())
    }

    /// Whether these are whole runs, all within `len` bytes.
    pub fn fit(mut self, len: usize) -> bool {
        while let Some((offset, bytes)) = self.take() {
            if offset + bytes.len() > len {
                return false;
            }
        }
        self.0.is_empty()
    }

    pub fn apply(self, to: &mut [u8]) {
        self.iter().for_each(|(offset, bytes)| to[offset..][..bytes.len()].copy_from_slice(bytes));
    }

    fn take(&mut self) -> Option<(usize, &'a [u8])> {
        let (offset, rest) = self.0.split_first_chunk()?;
        let (len, rest) = rest.split_first_chunk()?;
        let (bytes, rest) = rest.split_at_checked(u16::from_le_bytes(*len).into())?;
        self.0 = rest;
        Some((u16::from_le_bytes(*offset).into(), bytes))
    }
}

pub fn run_header(range: &Range<usize>) -> [u8; RUN_HEADER] {
    (range.start as u32 | (range.len() as u32) << 16).to_le_bytes()
}

/// Appends the run that holds `from[range]`.
pub fn push_run(runs: &mut Vec<u8>, from: &[u8], range: Range<usize>) {
    runs.extend_from_slice(&run_header(&range));
    runs.extend_from_slice(&from[range]);
}

/// Reports the ranges of `new` that differ from `old` or lie past its end, to the nearest word.
pub fn changes(old: &[u8], new: &[u8], mut report: impl FnMut(Range<usize>)) {
    let mut run = 0..0;
    let mut changed = |range: Range<usize>| {
        if run.end != range.start {
            if !run.is_empty() {
                report(run.clone());
            }
            run.start = range.start;
        }
        run.end = range.end;
    };

    let common = old.len().min(new.len()) / WORD * WORD;
    let mut report_words = |start: usize, mut differing: u64| {
        while differing != 0 {
            let first = differing.trailing_zeros();
            let end = first + (differing >> first).trailing_ones();
            changed(start + first as usize * WORD..start + end as usize * WORD);
            differing &= u64::MAX.unbounded_shl(end);
        }
    };
    let (old_blocks, old_rest) = old[..common].as_chunks();
    let (new_blocks, new_rest) = new[..common].as_chunks();
    for (block, (old, new)) in old_blocks.iter().zip(new_blocks).enumerate() {
        // SAFETY: they are references.
        report_words(block * BLOCK, unsafe { differing_in_block(old, new) });
    }
    report_words(old_blocks.len() * BLOCK, differing_words(old_rest, new_rest));

    if common < new.len() && old.get(common..new.len()) != Some(&new[common..]) {
        changed(common..new.len());
    }
    if !run.is_empty() {
        report(run);
    }
}

/// A bit for each word, of at most a block.
fn differing_words(old: &[u8], new: &[u8]) -> u64 {
    let words = old.as_chunks::<WORD>().0.iter().zip(new.as_chunks().0).enumerate();
    words.fold(0, |bits, (word, (old, new))| bits | u64::from(old != new) << word)
}

/// # Safety
/// Both must be readable. Another process may be writing them.
pub unsafe fn differing_in_block(old: *const [u8; BLOCK], new: *const [u8; BLOCK]) -> u64 {
    // SAFETY: they are readable, and the processor has what is used.
    unsafe {
        if is_x86_feature_detected!("avx2") {
            differing_by_vectors(old, new)
        } else {
            differing_words(&old.read(), &new.read())
        }
    }
}

#[target_feature(enable = "avx2")]
unsafe fn differing_by_vectors(old: *const [u8; BLOCK], new: *const [u8; BLOCK]) -> u64 {
    use std::arch::x86_64::*;
    let mut equal = 0;
    for vector in 0..BLOCK / size_of::<__m256i>() {
        // SAFETY: it reads 32 bytes of the block, and needs no alignment.
        let load =
            |block: *const [u8; BLOCK]| unsafe { _mm256_loadu_si256(block.cast::<__m256i>().add(vector)) };
        let words = _mm256_movemask_pd(_mm256_castsi256_pd(_mm256_cmpeq_epi64(load(old), load(new))));
        equal |= (words as u64) << (4 * vector);
    }
    !equal
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn vectors_find_the_words_that_plain_instructions_do() {
        let random = &mut StdRng::seed_from_u64(1);
        for changes in 0..600 {
            let old: [u8; BLOCK] = std::array::from_fn(|_| random.random());
            let mut new = old;
            (0..changes).for_each(|_| new[random.random_range(0..BLOCK)] ^= 1 << random.random_range(0..8));
            // SAFETY: they are references.
            assert_eq!(unsafe { differing_in_block(&old, &new) }, differing_words(&old, &new));
        }
    }
}
