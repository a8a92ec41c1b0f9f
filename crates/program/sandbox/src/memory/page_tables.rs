//! The host's page tables under [wide](super::wide) mappings. Any other mapping takes one page of them at most.
//!
//! A process takes such a page for each granule that it has touched, so a thousand that share a heap can take twice what
//! that does. The host frees them only with their mapping.

use image::PAGE;
use platform::ProcessId;
use rustc_hash::{FxHashMap, FxHashSet};

/// Invariant: `granules` is the sum of the sets' sizes, and no set is empty.
#[derive(Default)]
pub struct PageTables {
    /// By their addresses. Some may have been unmapped since.
    touched: FxHashMap<ProcessId, FxHashSet<u64>>,
    granules: usize,
}

impl PageTables {
    pub fn note_touched(&mut self, process: ProcessId, granule: u64) {
        self.granules += usize::from(self.touched.entry(process).or_default().insert(granule));
    }

    /// For a process that has lost all of its mappings.
    pub fn forget(&mut self, process: ProcessId) {
        self.granules -= self.touched.remove(&process).map_or(0, |granules| granules.len());
    }

    /// If all take more than `allowed` bytes: the process that has most.
    pub fn fullest_beyond(&self, allowed: u64) -> Option<ProcessId> {
        (self.granules as u64 * PAGE > allowed).then_some(())?;
        debug_assert_eq!(self.granules, self.touched.values().map(FxHashSet::len).sum::<usize>());
        self.touched.iter().max_by_key(|(_, granules)| granules.len()).map(|(process, _)| *process)
    }
}
