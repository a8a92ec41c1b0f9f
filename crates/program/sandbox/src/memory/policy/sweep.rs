//! Which granules of a program's own memory are to be left to the image again.
//!
//! A page that has been written is there twice: in the image, and as a private copy or a live page. Dropping that *copy*
//! frees its memory, and makes its next write about 2 µs dearer. So copies stay while there is memory for them. A
//! *sweep* drops the cold ones after the program has filled much memory, and whenever the node is short of it.

use image::{GRANULE, PAGE};
use rustc_hash::FxHashMap;
use state::{Moment, ObjectId};

use super::Tuning;
use crate::memory::live::{GranuleName, granule_start};

/// What a primary holds beside its image, in bytes, as of the last period.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Copies {
    pub all: u64,
    /// What no sweep could have dropped in any of the last few periods: hot granules, and what processes may share.
    pub needed: u64,
}

#[derive(Default)]
pub struct Sweep {
    pub is_short_of_memory: bool,
    period_ends: Moment,
    /// How many pages of each granule have been compared in this period.
    written: FxHashMap<GranuleName, u64>,
    /// The image's least size since the last fill.
    size: Option<u64>,
    /// What was filled last is still hot at the end of that period, so the next one has a sweep too.
    follows_fill: bool,
    /// With their pages. The last goes first.
    cold: Vec<(GranuleName, u64)>,
    all: u64,
    needed: [u64; 3],
}

impl Sweep {
    /// For rising pages of a space's own memory.
    pub fn note_written(&mut self, object: ObjectId, pages: &[u64], tuning: &Tuning) {
        for near in pages.chunk_by(|page, next| page / GRANULE == next / GRANULE) {
            *self.written.entry((object, granule_start(near[0]))).or_default() += near.len() as u64;
        }
        if self.written.len() > tuning.most_granules {
            self.written.clear();
        }
    }

    pub fn period_ends(&self) -> Moment {
        self.period_ends
    }

    /// `own` are the granules that have copies, with how many. `shared` is all other live pages, and `size` the image's.
    pub fn end_period(
        &mut self,
        now: Moment,
        mut own: Vec<(GranuleName, u64)>,
        (shared, size): (u64, u64),
        tuning: &Tuning,
    ) {
        let bytes = |granules: &[(GranuleName, u64)]| granules.iter().map(|it| it.1 * PAGE).sum::<u64>();
        self.all = shared + bytes(&own);
        own.retain(|&(name, pages)| self.is_cold(name, pages, tuning));
        self.needed.rotate_left(1);
        self.needed[0] = self.all - bytes(&own);

        let least = self.size.unwrap_or(size).min(size);
        let growth =
            if self.follows_fill { tuning.rest_of_a_fill } else { least / tuning.part_that_is_a_fill };
        let has_filled = size >= tuning.large_heap && size - least >= growth;
        self.size = Some(if has_filled { size } else { least });
        let follows_fill = std::mem::replace(&mut self.follows_fill, has_filled);
        if has_filled || follows_fill || self.is_short_of_memory {
            // Those that free most go first, and neighbours together, so that one fault can map them again.
            own.sort_unstable_by_key(|&(name, pages)| (pages.ilog2(), name));
            self.cold = own;
        }
        self.written.clear();
        self.period_ends = now + tuning.sweep_period;
    }

    /// A granule is hot if one period's writes could bring back half of its copies.
    fn is_cold(&self, name: GranuleName, pages: u64, tuning: &Tuning) -> bool {
        pages >= tuning.copies_worth_a_drop && 2 * self.written.get(&name).unwrap_or(&0) < pages
    }

    pub fn take_next(&mut self, tuning: &Tuning) -> Option<GranuleName> {
        loop {
            let (name, pages) = self.cold.pop()?;
            if self.is_cold(name, pages, tuning) {
                return Some(name);
            }
        }
    }

    pub fn copies(&self) -> Copies {
        Copies { all: self.all, needed: self.needed.into_iter().min().unwrap_or(0) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TUNING: Tuning = Tuning::DEFAULT;
    const HEAP: ObjectId = ObjectId(1);
    const GB: u64 = 1 << 30;

    /// Three granules are full of copies. Gives those that are dropped after a period that writes so many pages in each.
    fn period(sweep: &mut Sweep, size: u64, written: [u64; 3]) -> Vec<u64> {
        let starts = [0, GRANULE, 2 * GRANULE];
        for (start, count) in starts.into_iter().zip(written) {
            sweep.note_written(HEAP, &Vec::from_iter((0..count).map(|it| start + it * PAGE)), &TUNING);
        }
        let own = Vec::from(starts.map(|start| ((HEAP, start), GRANULE / PAGE)));
        sweep.end_period(sweep.period_ends(), own, (PAGE, size), &TUNING);
        std::iter::from_fn(|| sweep.take_next(&TUNING)).map(|(_, start)| start / GRANULE).collect()
    }

    #[test]
    fn a_fill_is_swept_to_its_last_granule_and_then_copies_stay() {
        let mut sweep = Sweep::default();
        assert!(period(&mut sweep, 0, [0; 3]).is_empty());
        assert_eq!(period(&mut sweep, GB - GB / 32, [0, 512, 512]), [0]);
        assert_eq!(period(&mut sweep, GB, [0, 0, 512]), [1, 0]);
        assert_eq!(period(&mut sweep, GB, [40, 40, 300]), [1, 0]);
        assert!(period(&mut sweep, GB + GB / 16, [0; 3]).is_empty());
        assert_eq!(period(&mut sweep, GB + GB / 8, [0; 3]), [2, 1, 0]);
    }

    #[test]
    fn a_small_or_restored_heap_is_swept_only_while_its_node_is_short_of_memory() {
        for sizes in [[0, GB / 8], [GB, GB]] {
            let mut sweep = Sweep::default();
            assert!(sizes.iter().all(|size| period(&mut sweep, *size, [0; 3]).is_empty()));
            sweep.is_short_of_memory = true;
            assert_eq!(period(&mut sweep, sizes[1], [0, 512, 0]), [2, 0]);
        }
    }

    #[test]
    fn only_what_stays_hot_or_is_shared_is_needed() {
        let mut sweep = Sweep::default();
        for written in [[512, 0, 0], [512, 512, 0], [0, 512, 512]] {
            period(&mut sweep, GB, written);
        }
        assert_eq!(sweep.copies(), Copies { all: 3 * GRANULE + PAGE, needed: GRANULE + PAGE });
    }
}
