//! A sum that notices a stray write to bytes that the kernel keeps. It is no defence against a program that aims.

use std::num::Wrapping;

const WORD: usize = size_of::<u64>();

/// Of bytes that lie at `offset` in something larger, whose sum is that of its parts. It differs after any
/// change within eight bytes, and after nearly any other.
pub fn sum_at(offset: u64, bytes: &[u8]) -> Wrapping<u64> {
    let lane = offset as usize % WORD;
    let (head, rest) = bytes.split_at(bytes.len().min((WORD - lane) % WORD));
    let (words, tail) = rest.as_chunks::<WORD>();
    let whole: Wrapping<u64> = words.iter().map(|word| Wrapping(u64::from_le_bytes(*word))).sum();
    let [head, tail] = match bytes.first_chunk().zip(bytes.last_chunk()) {
        // Each end is part of a word that can be read whole.
        Some((first, last)) => {
            let [before, after] = [head, tail].map(|end| 8 * (WORD - end.len()) as u32);
            [u64::from_le_bytes(*first).unbounded_shl(before), u64::from_le_bytes(*last).unbounded_shr(after)]
        }
        None => {
            let part = |bytes: &[u8]| bytes.iter().rev().fold(0, |word, byte| word << 8 | u64::from(*byte));
            [part(head) << (8 * lane), part(tail)]
        }
    };
    Wrapping(head) + whole + Wrapping(tail)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sum_is_that_of_any_parts_and_changes_with_any_byte() {
        let bytes: [u8; 40] = std::array::from_fn(|at| 255 - at as u8);
        for offset in 0..16 {
            let whole = sum_at(offset, &bytes);
            for at in 0..bytes.len() {
                assert_eq!(sum_at(offset, &bytes[..at]) + sum_at(offset + at as u64, &bytes[at..]), whole);
                let mut changed = bytes;
                changed[at] ^= 0x80;
                assert_ne!(sum_at(offset, &changed), whole);
            }
        }
    }
}
