//! Which datagrams of a session have been seen, so that each is accepted once, in any order.

/// Enough for a whole window of epochs that is sent at once, and arrives in any order.
const WORDS: usize = 128;
/// How far behind the newest a datagram may arrive. One word of the ring is always being reused.
const REACH: u64 = (WORDS as u64 - 1) * 64;

pub(super) struct ReplayWindow {
    newest: u64,
    seen: [u64; WORDS],
}

impl Default for ReplayWindow {
    fn default() -> Self {
        Self { newest: 0, seen: [0; WORDS] }
    }
}

impl ReplayWindow {
    /// Notes an authenticated datagram's counter, and says whether it is new.
    pub fn admit(&mut self, counter: u64) -> bool {
        if self.newest.saturating_sub(counter) > REACH {
            return false;
        }
        for word in (self.newest / 64 + 1..=counter / 64).take(WORDS) {
            self.seen[word as usize % WORDS] = 0;
        }
        self.newest = self.newest.max(counter);
        let (word, bit) = (&mut self.seen[(counter / 64) as usize % WORDS], 1 << (counter % 64));
        let new = *word & bit == 0;
        *word |= bit;
        new
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn admits_exactly_the_unseen_counters_within_reach() {
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        let (mut window, mut seen, mut newest) = (ReplayWindow::default(), HashSet::new(), 0u64);
        for step in 0..200_000 {
            let ahead = if step % 1000 == 0 { 3 * REACH } else { 20 };
            let counter = random.random_range(newest.saturating_sub(REACH + 500)..newest + ahead);
            assert_eq!(window.admit(counter), counter + REACH >= newest && seen.insert(counter));
            newest = newest.max(counter);
        }
    }
}
