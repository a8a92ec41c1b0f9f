//! Which thread has a service. Linux works that out too, for each packet, so it is written as steps that BPF has.
//!
//! It goes by the last seven bits of the service's address. Their remainder would give one thread all of a set of
//! addresses that are two, four or ten apart. Multiples of the golden ratio lie evenly for any such distance.

use crate::bpf::Operation::{self, And, Multiply, ShiftRight};

pub const LANES: u32 = 128;
const GOLDEN: u32 = 79;

/// `lane` may have further bits.
pub fn thread_of(lane: u8, threads: usize) -> usize {
    (u32::from(lane) * GOLDEN % LANES * threads as u32 / LANES) as usize
}

/// The same for BPF, whose two kinds number these operations alike.
pub fn steps_to_thread(threads: usize) -> [(Operation, u32); 4] {
    [(Multiply, GOLDEN), (And, LANES - 1), (Multiply, threads as u32), (ShiftRight, LANES.ilog2())]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_at_any_small_distance_are_shared_among_the_threads() {
        for (distance, threads) in (1..=10).flat_map(|distance| [2, 3, 4].map(|it| (distance, it))) {
            let mut shares = vec![0; threads];
            (0..12).for_each(|service| shares[thread_of(3 + service * distance, threads)] += 1);
            assert!(shares.iter().all(|share| *share < 2 * 12 / threads), "{distance}: {shares:?}");
        }
    }
}
