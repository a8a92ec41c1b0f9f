//! A set of a page's 64-byte lines.

use std::ops::{BitOr, Range};

use crate::diff::Runs;

pub const LINE: usize = 64;

/// Starts to bring a line into the processor's cache.
pub fn prefetch<T>(address: *const T) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: a prefetch has no effect that a program can see.
    unsafe { _mm_prefetch(address.cast(), _MM_HINT_T0) }
}

/// As `prefetch`, for about a page. The processor's own guesses begin anew, and late, in each.
pub fn prefetch_all(bytes: &[u8]) {
    bytes.chunks(LINE).for_each(|line| prefetch(line.as_ptr()));
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lines(u64);

impl Lines {
    pub const ALL: Self = Self(u64::MAX);
    pub const NONE: Self = Self(0);

    /// Those that the runs touch, which must fit a page.
    pub fn of(runs: Runs) -> Self {
        let touched = |(offset, bytes): (usize, &[u8])| {
            let (first, last) = (offset / LINE, (offset + bytes.len() - 1) / LINE);
            u64::MAX << first & u64::MAX >> (63 - last)
        };
        Self(runs.iter().filter(|(_, bytes)| !bytes.is_empty()).map(touched).fold(0, BitOr::bitor))
    }

    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn bytes(self) -> u64 {
        u64::from(self.0.count_ones()) * LINE as u64
    }

    /// The bytes of each run of lines.
    pub fn ranges(mut self) -> impl Iterator<Item = Range<usize>> {
        std::iter::from_fn(move || {
            let first = (self.0 != 0).then(|| self.0.trailing_zeros())?;
            let end = first + (self.0 >> first).trailing_ones();
            self.0 &= u64::MAX.unbounded_shl(end);
            Some(first as usize * LINE..end as usize * LINE)
        })
    }
}

impl BitOr for Lines {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ZERO_PAGE, diff};

    #[test]
    fn lines_cover_their_runs_to_both_ends_of_a_page() {
        let mut runs = Vec::new();
        [0..1, 7..7, 191..193, 256..320, 4095..4096]
            .into_iter()
            .for_each(|range| diff::push_run(&mut runs, &ZERO_PAGE, range));
        assert_eq!(Vec::from_iter(Lines::of(Runs(&runs)).ranges()), [0..64, 128..320, 4032..4096]);
        assert!(Lines::ALL.ranges().eq(std::iter::once(0..4096)));
    }
}
