//! What an image knows of its checkpoints: enough to say what has changed since the last.

use std::sync::atomic::{AtomicU64, Ordering};

use super::Image;
use crate::Export;
use crate::export::size_of_names;

/// One image, from its making or an import until its next import. Within that, an index names one state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Lineage(u64);

impl Lineage {
    pub fn new() -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Self(NEXT.fetch_add(1, Ordering::Relaxed))
    }
}

/// The state that an image had at a checkpoint or at the end of an import.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Horizon {
    lineage: Lineage,
    pub index: u64,
}

/// An image's settled state, on its way to the disk.
pub(crate) struct Unsaved {
    pub export: Export,
    /// The export can be given [in lines](Export::in_lines) to one who has this state, and to no other.
    pub follows: Horizon,
    pub reaches: Horizon,
    pub whole_size: u64,
}

impl Image {
    pub(crate) fn horizon(&self) -> Horizon {
        Horizon { lineage: self.lineage, index: self.contents.arena.horizon() }
    }

    /// As `export`. From here on, changes are counted from that state.
    pub(crate) fn export_for_disk(&self, since: u64) -> Unsaved {
        let (export, follows) = (self.export(since), self.horizon());
        self.contents.arena.set_horizon(self.settled);
        Unsaved { export, follows, reaches: self.horizon(), whole_size: self.checkpoint_size() }
    }

    /// About what a whole checkpoint would take.
    pub(crate) fn checkpoint_size(&self) -> u64 {
        self.touched_bytes()
            + self.contents.records.bytes()
            + size_of_names(&self.contents, &self.files.settled)
    }
}
