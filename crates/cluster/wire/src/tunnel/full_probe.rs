//! A probe of the greatest length, or its answer.

use std::num::NonZeroU64;

use super::{MAX_BATCH, PROBE};

/// Earlier versions know a probe only if all of it is zeros.
const NUMBERED_SINCE: u32 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct FullProbe {
    pub is_answer: bool,
    pub number: Option<NonZeroU64>,
}

impl FullProbe {
    pub fn question(number: NonZeroU64, version: u32) -> Self {
        Self { is_answer: false, number: (version >= NUMBERED_SINCE).then_some(number) }
    }

    pub fn batch(self) -> [u8; MAX_BATCH] {
        let (mut batch, number) = ([0; MAX_BATCH], self.number.map_or(0, u64::from).to_le_bytes());
        batch[PROBE.len()] = self.is_answer.into();
        batch[PROBE.len() + 1..][..number.len()].copy_from_slice(&number);
        batch
    }

    pub fn read(batch: &[u8]) -> Option<Self> {
        let (kind, rest) = batch.strip_prefix(&PROBE)?.split_first()?;
        let number = NonZeroU64::new(u64::from_le_bytes(*rest.first_chunk()?));
        Some(Self { is_answer: *kind != 0, number }).filter(|it| it.batch() == batch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_peer_that_knows_of_numbers_is_sent_one() {
        let [old, new] = [5, 6].map(|version| FullProbe::question(NonZeroU64::MAX, version).batch());
        assert_eq!(old, [0; MAX_BATCH]);
        assert_eq!(FullProbe::read(&old), Some(FullProbe { is_answer: false, number: None }));
        assert_eq!(
            FullProbe::read(&new),
            Some(FullProbe { is_answer: false, number: Some(NonZeroU64::MAX) })
        );
    }
}
