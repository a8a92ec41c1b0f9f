//! The *parity* of a batch of the [`log`](super::log): one more block, just before or after it, which is the XOR of the
//! batch's own. It mends any one of those. The parity of a single block is its double.
//!
//! It has no header, so a release that knows nothing of it reads the log all the same.

use std::ops::Range;

use bytes::Bytes;

use super::batch::Salt;
use super::disk::BLOCK;

/// No larger batch has a parity.
pub const MOST_BLOCKS: usize = 64;

pub type Block = [u8; BLOCK];

pub fn of(blocks: &[Block]) -> Block {
    let mut sum = [0; BLOCK];
    blocks.iter().for_each(|block| add(&mut sum, block));
    sum
}

fn add(sum: &mut [u8], bytes: &[u8]) {
    sum.iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte);
}

/// A batch that is whole only with its parity.
pub struct Mended {
    pub number: u64,
    pub body: Bytes,
    /// Its blocks in the segment, and the parity's.
    pub blocks: Range<usize>,
}

/// A search among a segment's blocks, for what may lie between its whole batches.
pub struct Search<'a> {
    pub salt: Salt,
    pub blocks: &'a [Block],
    /// Batches before this are of no interest.
    pub first: u64,
}

impl Search<'_> {
    /// Whether the block at `parity` is that of a whole batch.
    pub fn guards(&self, parity: usize, batch: Range<usize>) -> bool {
        batch.len() <= MOST_BLOCKS
            && self.blocks.get(batch).is_some_and(|batch| self.blocks.get(parity) == Some(&of(batch)))
    }

    /// The batches that can be mended with blocks of `gap` alone. Each may have lost its header, so all places are tried.
    pub fn mend_within(&self, gap: Range<usize>) -> Vec<Mended> {
        let gap = gap.start..gap.end.min(self.blocks.len());
        let headers = Vec::from_iter(gap.clone().map(|at| Salt::fields(&self.blocks[at]).expect("it fits")));
        let sum = |one: [u64; 4], other: [u64; 4]| std::array::from_fn(|field| one[field] ^ other[field]);
        let mut mended = Vec::new();
        for start in 0..headers.len() {
            let mut rest = [0; 4];
            for end in start + 2..=headers.len().min(start + MOST_BLOCKS) {
                rest = sum(rest, headers[end - 1]);
                for parity in [start.wrapping_sub(1), end] {
                    let Some(of_parity) = headers.get(parity) else { continue };
                    let fits = |header| self.begins(header, end - start);
                    if fits(headers[start]) || fits(sum(rest, *of_parity)) {
                        mended.extend(self.mend(gap.start + start..gap.start + end, gap.start + parity));
                    }
                }
            }
        }
        mended
    }

    /// Whether this is the header of a batch of so many blocks.
    fn begins(&self, header @ [number, len, ..]: [u64; 4], blocks: usize) -> bool {
        len < (MOST_BLOCKS * BLOCK) as u64
            && Salt::room(len as usize) == blocks * BLOCK
            && number >= self.first
            && self.salt.is_sound(header)
    }

    /// Only the checksum can tell which block is wrong.
    fn mend(&self, batch: Range<usize>, parity: usize) -> Option<Mended> {
        let mut blocks = self.blocks[batch.clone()].to_vec();
        let mut error = of(&blocks);
        add(&mut error, &self.blocks[parity]);
        (0..blocks.len()).find_map(|suspect| {
            add(&mut blocks[suspect], &error);
            let found = self.salt.unseal(blocks.as_flattened());
            let found = found.and_then(|(number, body)| Some((number, Bytes::copy_from_slice(body?))));
            add(&mut blocks[suspect], &error);
            let blocks = batch.start.min(parity)..batch.end.max(parity + 1);
            found.map(|(number, body)| Mended { number, body, blocks })
        })
    }
}
