//! When each line of a page last changed, in a few words.
//!
//! Checkpoints, returning replicas and the archive all ask the same: which lines have changed since some index? A page
//! remembers its last few changes. When there is no room for another, two neighbours are joined under the later stamp.
//! So any index may be asked for, and the answer may have lines too many, but never lacks one.

use crate::lines::Lines;

/// With these, a page's entry fills one line of the processor's cache.
const REMEMBERED: usize = 3;

/// Indexes that are sure to be asked for. Changes on two sides of one are never joined, so its answer is exact.
pub type Horizons = [u64; REMEMBERED - 1];

#[derive(Clone, Copy, Debug, Default)]
struct Change {
    /// An image at a lower index may have other bytes in these lines.
    stamp: u64,
    lines: Lines,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Changes {
    /// The latest first, and unused ones last. No line is in two.
    recent: [Change; REMEMBERED],
    /// The stamp of all other lines.
    rest: u64,
}

impl Changes {
    pub fn of_whole_page(stamp: u64) -> Self {
        Self { rest: stamp, ..Self::default() }
    }

    pub fn latest(&self) -> u64 {
        self.recent[0].stamp.max(self.rest)
    }

    pub fn since(&self, index: u64) -> Lines {
        let later = self.recent.iter().filter(|change| change.stamp > index);
        later.fold(if self.rest > index { Lines::ALL } else { Lines::NONE }, |all, change| all | change.lines)
    }

    /// After a roll-back, `stamp` may be below that of changes which were taken back. Those then get it too.
    pub fn note(&mut self, stamp: u64, lines: Lines, horizons: Horizons) {
        let (mut all, mut count) = ([Change { stamp, lines }; REMEMBERED + 1], 1);
        for earlier in self.recent {
            let left = earlier.lines.without(lines);
            if earlier.stamp >= stamp {
                all[0].lines = all[0].lines | left;
            } else if left != Lines::NONE {
                all[count] = Change { lines: left, ..earlier };
                count += 1;
            }
        }
        self.rest = self.rest.min(stamp);
        if count > REMEMBERED {
            self.join_cheapest(&mut all, horizons);
        }
        self.recent = std::array::from_fn(|at| if at < count { all[at] } else { Change::default() });
    }

    /// Leaves the last of `all` unused. A join costs the lines that it makes look younger, by how much younger.
    fn join_cheapest(&mut self, all: &mut [Change; REMEMBERED + 1], horizons: Horizons) {
        let rest = all.iter().fold(Lines::ALL, |rest, change| rest.without(change.lines));
        let before = |at: usize| all.get(at + 1).copied().unwrap_or(Change { stamp: self.rest, lines: rest });
        let cost = |at: &usize| {
            let (Change { stamp, lines }, later) = (before(*at), all[*at].stamp);
            let share_of_age = (later - stamp) as f32 / (all[0].stamp - stamp + 1) as f32;
            let crosses_horizon = horizons.iter().any(|horizon| (stamp..later).contains(horizon));
            (crosses_horizon, (lines.bytes() as f32 * share_of_age) as u32)
        };
        match (0..=REMEMBERED).min_by_key(cost) {
            Some(at @ ..REMEMBERED) => {
                all[at].lines = all[at].lines | all[at + 1].lines;
                all[at + 1..].rotate_left(1);
            }
            _ => self.rest = all[REMEMBERED].stamp,
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::diff::{self, Runs};
    use crate::lines::LINE;
    use crate::{PAGE, ZERO_PAGE};

    const LINES: usize = PAGE as usize / LINE;

    fn lines(numbers: impl Iterator<Item = usize>) -> Lines {
        let mut runs = Vec::new();
        numbers.for_each(|line| diff::push_run(&mut runs, &ZERO_PAGE, line * LINE..line * LINE + 1));
        Lines::of(Runs(&runs))
    }

    #[test]
    fn no_changed_line_is_ever_left_out_and_none_is_added_since_a_horizon() {
        for seed in 0..200 {
            let (random, mut changes) = (&mut StdRng::seed_from_u64(seed), Changes::of_whole_page(1));
            let (mut stamps, mut horizons, mut now) = ([1; LINES], [0; 2], 1);
            for _ in 0..100 {
                if random.random_ratio(1, 8) {
                    horizons[random.random_range(0..2)] = now;
                    now += 1;
                }
                now += random.random_range(0..3);
                let first = random.random_range(0..LINES);
                let written = first..LINES.min(first + random.random_range(1..6));
                changes.note(now, lines(written.clone()), horizons);
                stamps[written].fill(now);
                let exact = |index| lines((0..LINES).filter(|line| stamps[*line] > index));
                assert!((0..=now).all(|index| exact(index).without(changes.since(index)) == Lines::NONE));
                assert!(
                    horizons.into_iter().all(|index| changes.since(index) == exact(index)),
                    "seed {seed}"
                );
                assert_eq!(changes.latest(), now);
            }
        }
    }

    #[test]
    fn a_line_that_keeps_changing_does_not_make_a_page_forget_its_others() {
        let mut changes = Changes::of_whole_page(1);
        changes.note(100, lines(7..9), [0; 2]);
        (101..1000).for_each(|stamp| changes.note(stamp, lines(0..1), [stamp - 1; 2]));
        assert_eq!([50, 100].map(|index| changes.since(index)), [lines([0, 7, 8].into_iter()), lines(0..1)]);
    }

    #[test]
    fn changes_that_were_taken_back_count_as_made_just_after_the_settled_state() {
        let mut changes = Changes::of_whole_page(1);
        for (stamp, line) in [(5, 0), (8, 1), (9, 2), (6, 2)] {
            changes.note(stamp, lines(line..line + 1), [0; 2]);
        }
        assert_eq!((changes.latest(), changes.since(5)), (6, lines(1..3)));
    }
}
