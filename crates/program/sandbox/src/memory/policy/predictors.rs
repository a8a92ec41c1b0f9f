//! What the policy remembers of earlier faults and cuts.

use std::ops::Range;
use std::time::Duration;

use image::PAGE;
use state::Moment;

use super::Tuning;

/// The pages that the last few faults brought. A fault just beside them gets twice as many.
#[derive(Default)]
pub struct Readahead {
    streams: [Range<u64>; 8],
    oldest: usize,
}

impl Readahead {
    fn stream_beside(&self, page: u64) -> Option<usize> {
        self.streams.iter().position(|last| last.end == page || last.start == page + PAGE)
    }

    pub fn pages_for(&self, page: u64, tuning: &Tuning) -> Range<u64> {
        let Some(last) = self.stream_beside(page).map(|index| &self.streams[index]) else {
            return page..page + PAGE;
        };
        let stride = (2 * (last.end - last.start)).min(tuning.most_readahead).max(PAGE);
        if last.end == page { page..page + stride } else { last.start.saturating_sub(stride)..last.start }
    }

    pub fn note(&mut self, page: u64, brought: Range<u64>) {
        let index = self.stream_beside(page).unwrap_or_else(|| {
            let next = (self.oldest + 1) % self.streams.len();
            std::mem::replace(&mut self.oldest, next)
        });
        self.streams[index] = brought;
    }
}

/// Recent faults that have each brought a single page. One of those costs tens of times what its copy does.
#[derive(Clone, Copy, Default)]
pub struct ColdFaults {
    since: Moment,
    count: u64,
}

impl ColdFaults {
    pub fn with_one_more(self, now: Moment, tuning: &Tuning) -> Self {
        let period = if self.are_many(tuning) { tuning.bulk_period } else { tuning.cold_period };
        match self.count == 0 || now > self.since + period {
            true => Self { since: now, count: 1 },
            false => Self { count: self.count + 1, ..self },
        }
    }

    pub fn are_many(self, tuning: &Tuning) -> bool {
        self.count >= tuning.many_cold_faults
    }
}

/// A space's last private mapping, and how many in a row were each near the one before.
#[derive(Default)]
pub struct Scan {
    last: Range<u64>,
    length: u32,
}

impl Scan {
    pub fn length_with(&self, page: u64, tuning: &Tuning) -> u32 {
        let is_near = self.last.start <= page + tuning.scan_gap && page < self.last.end + tuning.scan_gap;
        if is_near { self.length.saturating_add(1) } else { 0 }
    }

    pub fn extend(&mut self, page: u64, mapped: Range<u64>, tuning: &Tuning) {
        *self = Self { last: mapped, length: self.length_with(page, tuning) };
    }
}

/// Keeps some work to a share of the time.
#[derive(Default)]
pub struct Throttle {
    not_before: Moment,
}

impl Throttle {
    pub fn not_before(&self) -> Moment {
        self.not_before
    }

    pub fn note_work(&mut self, worked: Range<Moment>, one_part_in: u32) {
        self.pause(worked.start, (worked.end - worked.start) * one_part_in);
    }

    pub fn pause(&mut self, from: Moment, span: Duration) {
        self.not_before = self.not_before.max(from + span);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TUNING: Tuning = Tuning::DEFAULT;

    #[test]
    fn readahead_doubles_for_each_of_two_streams_that_take_turns_up_to_its_bound() {
        let (mut readahead, mut up, mut down) = (Readahead::default(), 1000 * PAGE, 9000 * PAGE);
        for pages in [1, 2, 4, 8, 16, 32, 64, 64] {
            let [above, below] = [up, down].map(|page| {
                let brought = readahead.pages_for(page, &TUNING);
                readahead.note(page, brought.clone());
                brought
            });
            assert_eq!(
                (&above, &below),
                (&(up..up + pages * PAGE), &(down + PAGE - pages * PAGE..down + PAGE))
            );
            (up, down) = (above.end, below.start - PAGE);
        }
    }

    #[test]
    fn cold_faults_are_many_only_if_they_come_close_together_and_then_stay_so_for_a_while() {
        let after = |faults: ColdFaults, count, apart: Duration| {
            let times = (1..=count).map(|index| faults.since + apart * index);
            times.fold(faults, |faults, now| faults.with_one_more(now, &TUNING))
        };
        let many = TUNING.many_cold_faults as u32;
        assert!(!after(ColdFaults::default(), 10 * many, TUNING.cold_period / 10).are_many(&TUNING));
        let burst = after(ColdFaults::default(), many, Duration::from_micros(50));
        assert!(after(burst, 1, TUNING.bulk_period).are_many(&TUNING));
        assert!(!after(burst, 1, 2 * TUNING.bulk_period).are_many(&TUNING));
    }
}
