//! Pages that are present only because the program read them: copies of shared frames, and zeros.
//!
//! They are not charged, yet they take the host's memory: a child that saves its parent's heap reads
//! all of it. So the oldest are turned back into holes, and the program faults again if it wants them.

use std::collections::VecDeque;

use state::ObjectId;

use crate::contents::Contents;
use crate::{PAGE, Pages};

/// Copies may take this much, or as much as the pages that are charged: with less, a child that reads
/// the heap in no order would fault for ever.
const ALLOWANCE: u64 = (256 << 20) / PAGE;

#[derive(Default)]
pub struct Copies {
    /// Oldest first. Some have been written or freed since, and are copies no longer.
    runs: VecDeque<(ObjectId, Pages)>,
    pages: u64,
}

impl Copies {
    pub fn note(&mut self, object: ObjectId, page: u64) {
        self.pages += 1;
        match self.runs.back_mut() {
            Some((last, run)) if (*last, run.end) == (object, page) => run.end += 1,
            _ => self.runs.push_back((object, page..page + 1)),
        }
    }

    /// How many pages are over the allowance.
    pub fn excess(&self, contents: &Contents) -> u64 {
        self.pages.saturating_sub(ALLOWANCE.max(contents.arena.charged_frames()))
    }

    pub fn trim(&mut self, contents: &mut Contents) {
        let mut excess = self.excess(contents);
        self.pages -= excess;
        while let Some((object, run)) = self.runs.front_mut().filter(|_| excess > 0) {
            let oldest = run.start..run.end.min(run.start + excess);
            (run.start, excess) = (oldest.end, excess - (oldest.end - oldest.start));
            contents.discard_copies(*object, oldest);
            self.runs.pop_front_if(|(_, run)| run.is_empty());
        }
    }
}
