//! The difference between two versions of a page or a record, as runs of changed bytes.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Runs can't reach past this.
pub const LONGEST: usize = u16::MAX as usize;
const WORD: usize = 8;
const BLOCK: usize = 128;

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

/// Appends the run that holds `from[range]`.
pub fn push_run(runs: &mut Vec<u8>, from: &[u8], range: Range<usize>) {
    runs.extend_from_slice([range.start, range.len()].map(|it| (it as u16).to_le_bytes()).as_flattened());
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
    let mut compare_words = |start: usize, old: &[u8], new: &[u8]| {
        let words = old.as_chunks::<WORD>().0.iter().zip(new.as_chunks().0).enumerate();
        let mut differing = words.fold(0u32, |bits, (word, (old, new))| bits | u32::from(old != new) << word);
        while differing != 0 {
            let first = differing.trailing_zeros();
            let end = first + (differing >> first).trailing_ones();
            changed(start + first as usize * WORD..start + end as usize * WORD);
            differing &= u32::MAX << end;
        }
    };
    let (old_blocks, old_rest) = old[..common].as_chunks();
    let (new_blocks, new_rest) = new[..common].as_chunks();
    for (block, (old, new)) in old_blocks.iter().zip(new_blocks).enumerate() {
        if differ(old, new) {
            compare_words(block * BLOCK, old, new);
        }
    }
    compare_words(old_blocks.len() * BLOCK, old_rest, new_rest);

    if common < new.len() && old.get(common..new.len()) != Some(&new[common..]) {
        changed(common..new.len());
    }
    if !run.is_empty() {
        report(run);
    }
}

/// Has no branch, so that it compiles to a few vector instructions.
fn differ(old: &[u8; BLOCK], new: &[u8; BLOCK]) -> bool {
    let words = old.as_chunks().0.iter().zip(new.as_chunks().0);
    words.fold(0, |bits, (old, new)| bits | (u64::from_ne_bytes(*old) ^ u64::from_ne_bytes(*new))) != 0
}
