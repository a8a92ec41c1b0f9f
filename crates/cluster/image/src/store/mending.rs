//! Mending a batch of the [`log`](super::log) that has no whole copy.
//!
//! A small batch of `n` blocks is written as one copy, a block of *parity*, which is the XOR of those, and another copy.
//! So it survives any damage that spares one copy, any run of up to `n + 1` bad blocks, and any two bad blocks.
//!
//! The parity has no header, so a release that knows only of the copies reads the log all the same.

use std::ops::Range;

use bytes::Bytes;

use super::batch::Salt;
use super::disk::BLOCK;

/// A larger batch would take too long to mend, and has no parity.
pub const MOST_BLOCKS: usize = 64;

type Block = [u8; BLOCK];
type Header = [u8; Salt::HEADER];

fn xor<const N: usize>(mut sum: [u8; N], other: &[u8; N]) -> [u8; N] {
    sum.iter_mut().zip(other).for_each(|(byte, other)| *byte ^= other);
    sum
}

pub fn parity(blocks: &[Block]) -> Block {
    blocks.iter().fold([0; BLOCK], xor)
}

pub struct Mended {
    pub number: u64,
    pub body: Bytes,
    /// In the segment: both copies and the parity.
    pub blocks: Range<usize>,
}

/// The batches that can be mended in a segment. Both headers may be lost, so each block is tried as a parity.
pub fn search(salt: Salt, blocks: &[Block], is_wanted: impl Fn(u64) -> bool) -> Vec<Mended> {
    let headers = Vec::<Header>::from_iter(blocks.iter().map(|it| *it.first_chunk().expect("it fits")));
    let begins = |header: &Header, size: usize| {
        let header @ [number, len, ..] = Salt::fields(header).expect("it fits");
        len < (MOST_BLOCKS * BLOCK) as u64
            && Salt::room(len as usize) == size * BLOCK
            && is_wanted(number)
            && salt.is_sound(header)
    };
    let mut mended = Vec::new();
    for middle in 0..blocks.len() {
        let mut by_parity = headers[middle];
        for size in 1..=MOST_BLOCKS.min(middle).min(blocks.len() - middle - 1) {
            let place = middle - size..middle + size + 1;
            if [&headers[place.start], &headers[middle + 1], &by_parity].iter().any(|it| begins(it, size)) {
                let found = mend(salt, &blocks[place.clone()]).filter(|(number, _)| is_wanted(*number));
                mended.extend(found.map(|(number, body)| Mended { number, body, blocks: place.clone() }));
            }
            by_parity = xor(by_parity, &headers[place.start]);
        }
    }
    mended
}

/// Only the checksum can tell which blocks are wrong.
fn mend(salt: Salt, written: &[Block]) -> Option<(u64, Bytes)> {
    let size = written.len() / 2;
    let (first, second) = (&written[..size], &written[size + 1..]);
    let error = parity(&written[..=size]);
    let guesses = (0..size).flat_map(|at| {
        [
            [&first[..at], &second[at..]].concat(),
            [&second[..at], &first[at..]].concat(),
            [&first[..at], &[xor(error, &first[at])], &first[at + 1..]].concat(),
        ]
    });
    guesses.into_iter().find_map(|guess| {
        let (number, body) = salt.unseal(guess.as_flattened())?;
        Some((number, Bytes::copy_from_slice(body?)))
    })
}
