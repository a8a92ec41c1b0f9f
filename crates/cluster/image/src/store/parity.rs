//! The *parity* of a batch of the [`log`](super::log): two more blocks, just before or after it. Any two blocks of the
//! batch and its parity can be mended from the others.
//!
//! The nearer one is the batch's *sum*, which for a single block is its double. The other is its *weighted sum*, in which
//! block `i` counts `2^i` times. Both are taken byte by byte, in the field with 256 elements, where adding is XOR.
//!
//! Neither has a header, so a release that knows nothing of them reads the log all the same.

use std::ops::Range;

use bytes::Bytes;

use super::batch::Salt;
use super::disk::BLOCK;

/// No larger batch has a parity.
pub const MOST_BLOCKS: usize = 64;
pub const BLOCKS: usize = 2;
/// In a header, these are zero: the upper bytes of the length.
const ZERO_BYTES: Range<usize> = 11..16;

pub type Block = [u8; BLOCK];
type Header = [u8; Salt::HEADER];

const fn doubled(byte: u8) -> u8 {
    byte << 1 ^ (byte.cast_signed() >> 7).cast_unsigned() & 0x1d
}

/// The powers of 2, and each byte's place among them.
const TABLES: ([u8; 255], [u8; 256]) = {
    let (mut powers, mut logs, mut at) = ([1; 255], [0; 256], 1);
    while at < powers.len() {
        powers[at] = doubled(powers[at - 1]);
        logs[powers[at] as usize] = at as u8;
        at += 1;
    }
    (powers, logs)
};

fn power(exponent: usize) -> u8 {
    TABLES.0[exponent % 255]
}

fn log(byte: u8) -> usize {
    TABLES.1[usize::from(byte)].into()
}

/// `bytes` times `2^up`, over `2^down`.
fn scaled<const N: usize>(bytes: &[u8; N], up: usize, down: usize) -> [u8; N] {
    bytes.map(|byte| if byte == 0 { 0 } else { power(log(byte) + up + 255 - down) })
}

fn added<const N: usize>(one: &[u8; N], other: &[u8; N]) -> [u8; N] {
    std::array::from_fn(|at| one[at] ^ other[at])
}

/// Of blocks, or of their first bytes.
#[derive(Clone, Copy)]
struct Sums<const N: usize> {
    plain: [u8; N],
    weighted: [u8; N],
}

impl<const N: usize> Sums<N> {
    const ZERO: Self = Self { plain: [0; N], weighted: [0; N] };

    fn prepend(&mut self, block: &[u8; N]) {
        for ((plain, weighted), byte) in self.plain.iter_mut().zip(&mut self.weighted).zip(block) {
            (*plain, *weighted) = (*plain ^ byte, doubled(*weighted) ^ byte);
        }
    }

    /// As they are stored, and back. The weighted one is inverted, or a single block would be there three times.
    fn stored(self) -> [[u8; N]; BLOCKS] {
        [self.plain, self.weighted.map(|it| !it)]
    }

    /// By how much they differ from those that are stored.
    fn errors(self, [plain, weighted]: [&[u8; N]; BLOCKS]) -> Self {
        let [own, own_weighted] = self.stored();
        Self { plain: added(&own, plain), weighted: added(&own_weighted, weighted) }
    }

    /// Of such errors: that of block `one`, if `other` has the rest.
    fn share(&self, one: usize, other: usize) -> [u8; N] {
        scaled(&added(&self.weighted, &scaled(&self.plain, other, 0)), 0, log(power(one) ^ power(other)))
    }
}

fn sums(blocks: &[Block]) -> Sums<BLOCK> {
    let mut sums = Sums::ZERO;
    blocks.iter().rev().for_each(|block| sums.prepend(block));
    sums
}

/// The nearer block first.
pub fn of(blocks: &[Block]) -> [Block; BLOCKS] {
    sums(blocks).stored()
}

/// Where a batch's parity lies, the nearer block first. Before a segment's start, that is nowhere.
pub fn places(batch: &Range<usize>, is_after: bool) -> [usize; BLOCKS] {
    [0, 1].map(|step| if is_after { batch.end + step } else { batch.start.wrapping_sub(step + 1) })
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
    /// How far the parity of a whole batch reaches into the `gap` beside it, and whether all of that is there.
    pub fn guard(&self, batch: &Range<usize>, is_after: bool, gap: &Range<usize>) -> (usize, bool) {
        let Some(blocks) =
            self.blocks.get(batch.clone()).filter(|it| it.len() <= MOST_BLOCKS && !gap.is_empty())
        else {
            return (0, false);
        };
        let ([plain, weighted], [near, far]) = (of(blocks), places(batch, is_after));
        let has = |at, block| gap.contains(&at) && self.blocks.get(at) == Some(block);
        match has(far, &weighted) {
            true => (BLOCKS, has(near, &plain)),
            // A double passes for a batch of its own, with the weighted sum next to it.
            false => (usize::from(has(near, &plain) || has(near, &weighted)), false),
        }
    }

    /// The batches that can be mended with blocks of `gap` alone. Each may have lost its header, so all places are tried.
    pub fn mend_within(&self, gap: Range<usize>) -> Vec<Mended> {
        let gap = gap.start..gap.end.min(self.blocks.len());
        let headers: Vec<Header> =
            gap.clone().map(|at| *self.blocks[at].first_chunk().expect("it fits")).collect();
        let mut mended = Vec::new();
        for end in 1..=headers.len() {
            let mut sums = Sums::ZERO;
            for start in (end.saturating_sub(MOST_BLOCKS)..end).rev() {
                sums.prepend(&headers[start]);
                for is_after in [true, false] {
                    let [Some(near), Some(far)] = places(&(start..end), is_after).map(|at| headers.get(at))
                    else {
                        continue;
                    };
                    if self.may_begin(&headers[start], &sums.errors([near, far]), end - start) {
                        mended.extend(self.mend(gap.start + start..gap.start + end, is_after));
                    }
                }
            }
        }
        mended
    }

    /// Whether this is the header of a batch of so many blocks, or would be once it is mended.
    fn may_begin(&self, header: &Header, errors: &Sums<{ Salt::HEADER }>, blocks: usize) -> bool {
        let [by_plain, by_weighted] = [&errors.plain, &errors.weighted].map(|it| added(header, it));
        // What is left in the zero bytes is another block's error, with and without its weight, which tells the block.
        let others = match ZERO_BYTES.map(|at| (by_plain[at], by_weighted[at])).find(|it| *it != (0, 0)) {
            None => 1..blocks,
            Some((0, _) | (_, 0)) => 0..0,
            Some((plain, weighted)) => {
                let other = (log(weighted) + 255 - log(plain)) % 255;
                other.max(1)..blocks.min(other + 1)
            }
        };
        [header, &by_plain, &by_weighted].into_iter().any(|it| self.begins(it, blocks))
            || others.into_iter().any(|other| self.begins(&added(header, &errors.share(0, other)), blocks))
    }

    fn begins(&self, header: &Header, blocks: usize) -> bool {
        let header @ [number, len, ..] = Salt::fields(header).expect("it fits");
        len < (MOST_BLOCKS * BLOCK) as u64
            && Salt::room(len as usize) == blocks * BLOCK
            && number >= self.first
            && self.salt.is_sound(header)
    }

    /// Only the checksum can tell which blocks are wrong.
    fn mend(&self, batch: Range<usize>, is_after: bool) -> Option<Mended> {
        let (mut blocks, [near, far]) = (self.blocks[batch.clone()].to_vec(), places(&batch, is_after));
        let errors = sums(&blocks).errors([&self.blocks[near], &self.blocks[far]]);
        let mut try_with = |changes: &[(usize, Block)]| {
            changes.iter().for_each(|(at, error)| blocks[*at] = added(&blocks[*at], error));
            let found = self.salt.unseal(blocks.as_flattened());
            let found = found.and_then(|(number, body)| Some((number, Bytes::copy_from_slice(body?))));
            changes.iter().for_each(|(at, _)| blocks[*at] = self.blocks[batch.start + at]);
            found
        };
        let (number, body) = (0..batch.len()).find_map(|one| {
            let with_other = |other| {
                let share = errors.share(one, other);
                [(one, share), (other, added(&errors.plain, &share))]
            };
            try_with(&[(one, errors.plain)])
                .or_else(|| try_with(&[(one, scaled(&errors.weighted, 0, one))]))
                .or_else(|| (0..one).find_map(|other| try_with(&with_other(other))))
        })?;
        Some(Mended { number, body, blocks: batch.start.min(far)..batch.end.max(far + 1) })
    }
}
