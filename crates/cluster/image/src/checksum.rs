//! XXH3, from a library that finds the processor's widest vectors as it runs. A byte of an epoch is summed several times.

use twox_hash::XxHash3_64;

pub fn of(bytes: &[u8]) -> u64 {
    XxHash3_64::oneshot(bytes)
}

pub fn seeded(bytes: &[u8], seed: u64) -> u64 {
    XxHash3_64::oneshot_with_seed(seed, bytes)
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

    #[test]
    fn stored_sums_are_those_of_any_other_implementation() {
        let bytes = Vec::from_iter((0..5000u32).map(|number| (number * number / 7) as u8));
        for bytes in (0..bytes.len()).map(|len| &bytes[..len]) {
            assert_eq!(super::of(bytes), xxh3_64(bytes));
            assert_eq!(super::seeded(bytes, u64::MAX / 3), xxh3_64_with_seed(bytes, u64::MAX / 3));
        }
    }
}
