//! Comparing a page where it lies, and encoding what differs straight into an epoch.
//!
//! A core reads cold memory at about 9 GB/s whatever it does with it. So each version is read just once, and the
//! next page's two are fetched line by line meanwhile.

use std::marker::PhantomData;
use std::ops::Range;
use std::sync::atomic::AtomicU64;

use state::ObjectId;

use crate::diff::{self, BLOCK, Runs, WORD};
use crate::epoch::Op;
use crate::lines::{LINE, prefetch};
use crate::{Bitmap, PAGE, Page, envelope};

/// A page that another process may be writing.
pub type SharedPage = [AtomicU64; PAGE as usize / WORD];

/// A version of a page. It may be shared, so two readings of a word need not agree.
#[derive(Clone, Copy)]
pub struct Version<'a>(*const u8, PhantomData<&'a SharedPage>);

impl<'a> From<&'a Page> for Version<'a> {
    fn from(page: &'a Page) -> Self {
        Self(page.as_ptr(), PhantomData)
    }
}

impl<'a> From<&'a SharedPage> for Version<'a> {
    fn from(page: &'a SharedPage) -> Self {
        Self(page.as_ptr().cast(), PhantomData)
    }
}

impl Version<'_> {
    pub fn prefetch(self, offset: usize) {
        prefetch(self.0.wrapping_add(offset));
    }

    /// A bit for each word that differs. `next` will be compared after this.
    pub fn differing_words(self, other: Self, next: [Self; 2]) -> Bitmap {
        Bitmap::from_words(std::array::from_fn(|block| {
            let start = block * BLOCK;
            for line in 0..BLOCK / LINE {
                next.iter().for_each(|version| version.prefetch(start + line * LINE));
            }
            // SAFETY: each is a whole page, so it has this block.
            unsafe { diff::differing_in_block(self.0.add(start).cast(), other.0.add(start).cast()) }
        }))
    }

    /// Appends the operation that gives a page some words of this version. Says where in `ops` its runs are.
    pub fn push_patch(self, ops: &mut Vec<u8>, name: (ObjectId, u64), words: &Bitmap) -> Range<usize> {
        let length = words.count() * WORD + words.count_runs() * diff::RUN_HEADER;
        begin_patch(ops, name, length);
        for run in words.set_runs().map(|run| run.start * WORD..run.end * WORD) {
            ops.extend_from_slice(&diff::run_header(&run));
            let room = &mut ops.spare_capacity_mut()[..run.len()];
            // SAFETY: the run is within the page, and fills the room, which is no part of any page.
            unsafe {
                self.0.add(run.start).copy_to_nonoverlapping(room.as_mut_ptr().cast(), run.len());
                ops.set_len(ops.len() + run.len());
            }
        }
        ops.len() - length..ops.len()
    }
}

/// Appends the operation that takes back some runs which the page is about to get.
pub fn push_reverse(ops: &mut Vec<u8>, name: (ObjectId, u64), old: &Page, runs: Runs) {
    begin_patch(ops, name, runs.0.len());
    runs.iter().for_each(|(at, bytes)| diff::push_run(ops, old, at..at + bytes.len()));
}

/// The runs come last, after their length.
fn begin_patch(ops: &mut Vec<u8>, (object, page): (ObjectId, u64), length: usize) {
    envelope::push(ops, &Op::Patch { object, page, runs: Runs(&[]) });
    ops.pop();
    envelope::push(ops, &length);
    ops.reserve(length);
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn a_patch_is_encoded_just_as_the_runs_of_any_other_difference() {
        let (random, name) = (&mut StdRng::seed_from_u64(1), (ObjectId(7), 300));
        for changes in 0..3000 {
            let old: Page = std::array::from_fn(|at| at as u8);
            let mut new = old;
            (0..changes).for_each(|_| new[random.random_range(0..old.len())] ^= 1);
            let (mut runs, mut expected, mut ops) = (Vec::new(), vec![9], vec![9]);
            diff::changes(&old, &new, |range| diff::push_run(&mut runs, &new, range));
            envelope::push(&mut expected, &Op::Patch { object: name.0, page: name.1, runs: Runs(&runs) });

            let both @ [old, new] = [&old, &new].map(Version::from);
            let place = new.push_patch(&mut ops, name, &new.differing_words(old, both));
            assert!(ops == expected && ops[place] == runs, "with {changes} changes");
        }
    }
}
