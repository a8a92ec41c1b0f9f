//! Random choices that come from a seed, or from a fuzzer's input. So one generator serves both kinds of test.

use std::collections::VecDeque;

use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};

pub enum Dice {
    Seeded(Box<StdRng>),
    /// Each choice takes two bytes, so a small change of the input is a small change of the run.
    Given(VecDeque<u8>),
}

impl Dice {
    pub fn seeded(seed: u64) -> Self {
        Self::Seeded(Box::new(StdRng::seed_from_u64(seed)))
    }

    pub fn given(input: &[u8]) -> Self {
        Self::Given(input.iter().copied().collect())
    }

    /// From then on it gives zeros.
    pub fn is_used_up(&self) -> bool {
        matches!(self, Self::Given(left) if left.is_empty())
    }
}

impl RngCore for Dice {
    fn next_u32(&mut self) -> u32 {
        match self {
            Self::Seeded(random) => random.next_u32(),
            Self::Given(_) => self.next_u64() as u32,
        }
    }

    fn next_u64(&mut self) -> u64 {
        if let Self::Seeded(random) = self {
            return random.next_u64();
        }
        let mut choice = [0; 2];
        self.fill_bytes(&mut choice);
        u64::from(u16::from_be_bytes(choice)) * 0x0001_0001_0001_0001
    }

    fn fill_bytes(&mut self, into: &mut [u8]) {
        match self {
            Self::Seeded(random) => random.fill_bytes(into),
            Self::Given(left) => into.fill_with(|| left.pop_front().unwrap_or(0)),
        }
    }
}
