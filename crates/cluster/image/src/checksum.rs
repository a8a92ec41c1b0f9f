//! XXH3, from a library that finds the processor's widest vectors as it runs. A byte of an epoch is summed several times.

use std::hash::Hasher;

use twox_hash::XxHash3_64;

use crate::PAGE;
use crate::lines::prefetch_all;

/// So many bytes are not in the core's cache, and waiting for them takes longer than summing them.
const COLD: usize = 512 << 10;

pub fn of(bytes: &[u8]) -> u64 {
    if bytes.len() < COLD { XxHash3_64::oneshot(bytes) } else { seeded(bytes, 0) }
}

pub fn seeded(bytes: &[u8], seed: u64) -> u64 {
    seeded_in_pieces(&[bytes], seed)
}

/// Of all the pieces in a row.
pub fn seeded_in_pieces(pieces: &[&[u8]], seed: u64) -> u64 {
    if let [bytes] = pieces
        && bytes.len() < COLD
    {
        return XxHash3_64::oneshot_with_seed(seed, bytes);
    }
    let pages = || pieces.iter().flat_map(|piece| piece.chunks(PAGE as usize));
    let (mut hasher, mut ahead) = (XxHash3_64::with_seed(seed), pages().skip(2));
    for page in pages() {
        ahead.next().into_iter().for_each(prefetch_all);
        hasher.write(page);
    }
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

    #[test]
    fn stored_sums_are_those_of_any_other_implementation() {
        let bytes = Vec::from_iter((0..2 * super::COLD).map(|number| (number * number / 7) as u8));
        for bytes in (0..5000).chain((5000..bytes.len()).step_by(9973)).map(|len| &bytes[..len]) {
            assert_eq!(super::of(bytes), xxh3_64(bytes));
            assert_eq!(super::seeded(bytes, u64::MAX / 3), xxh3_64_with_seed(bytes, u64::MAX / 3));
        }
    }
}
