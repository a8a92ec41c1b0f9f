//! Sparing a program the faults on pages that it is about to write.
//!
//! An allocator goes through its nursery in order, often in a different place for each thread. So where a run of
//! changed pages has *advanced* past the end of one of the last epoch's, the pages ahead of it lose their protection,
//! and are suspects from the start. A right guess saves a fault, which costs about four times what a wrong one does.

use std::ops::Range;

use image::PAGE;
use kernel::SpaceId;
use platform::Tracking;

use super::Memory;
use super::protecting::span;
use crate::Error;

/// A shorter advance may be chance, and would hardly pay for its call.
const LEAST: u64 = 2 * PAGE;

/// One address space's.
#[derive(Default)]
pub(super) struct Advances {
    /// Where the last epoch's runs ended, in order.
    ends: Vec<u64>,
    ahead: Vec<Range<u64>>,
}

impl Advances {
    /// Takes the results of comparing some rising pages.
    pub fn note(&mut self, verdicts: &[(u64, bool)]) {
        let earlier = std::mem::take(&mut self.ends);
        self.ahead.clear();
        let runs = verdicts.chunk_by(|page, next| page.1 && next.1 && page.0 + PAGE == next.0);
        for run in runs.filter(|run| run.len() as u64 * PAGE >= LEAST) {
            let (start, end) = (run[0].0, run[run.len() - 1].0 + PAGE);
            let passed =
                earlier[..earlier.partition_point(|it| *it <= end)].last().filter(|it| **it >= start);
            let advance = passed.map(|it| end - it).filter(|advance| *advance >= LEAST);
            self.ahead.last_mut().into_iter().for_each(|last| last.end = last.end.min(start));
            self.ahead.extend(advance.map(|advance| end..end + (advance * 3 / 2).next_multiple_of(PAGE)));
            self.ends.push(end);
        }
    }

    fn take(&mut self, most_bytes: u64) -> Vec<u64> {
        let pages = self.ahead.drain(..).flat_map(|range| range.step_by(PAGE as usize));
        pages.take((most_bytes / PAGE) as usize).collect()
    }
}

impl Memory {
    /// For a space that has just been collected.
    pub(super) fn open_ahead(&mut self, id: SpaceId) -> Result<(), Error> {
        let room = self.most_unwatched.saturating_sub(self.unshipped_bytes());
        let space = self.spaces.get_mut(&id).filter(|_| self.platform.tracking() == Tracking::Logged);
        let Some((process, mut pages)) = space.map(|it| (it.process, it.advances.take(room))) else {
            return Ok(());
        };
        // Any other page would fault all the same.
        let pages = self.take_filled(id, &mut pages);
        pages.iter().for_each(|&page| self.suspect(id, page));
        let mut runs = pages.chunk_by(|page, next| page + PAGE == *next);
        runs.try_for_each(|run| Ok(self.platform.set_protected(process, span(run), false)?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives the pages to open, by their numbers, after an epoch that compared the first hundred and changed these.
    fn cut(advances: &mut Advances, changed: [Range<u64>; 2]) -> Vec<u64> {
        let verdict = |page| (page * PAGE, changed.iter().any(|run| run.contains(&page)));
        advances.note(&Vec::from_iter((0..100).map(verdict)));
        advances.take(8 * PAGE).into_iter().map(|page| page / PAGE).collect()
    }

    #[test]
    fn pages_open_only_ahead_of_a_run_that_moves_and_only_as_many_as_may() {
        let advances = &mut Advances::default();
        assert!(cut(advances, [0..4, 50..60]).is_empty());
        assert_eq!(cut(advances, [3..6, 50..60]), [6, 7, 8]);
        assert_eq!(cut(advances, [6..30, 70..80]), Vec::from_iter(30..38));
        assert_eq!(cut(advances, [30..78, 80..82]), [78, 79, 82, 83, 84]);
        assert!(cut(advances, [0..0, 0..0]).is_empty());
    }
}
