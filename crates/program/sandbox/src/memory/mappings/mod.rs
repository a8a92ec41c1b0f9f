//! Which host process each address space has, and what is mapped there. This is only the record: it makes no host call.
//!
//! The kernel's *areas* say what a program may touch. *Host mappings* are made within them when it faults, and any
//! may be dropped at any time, once its private copies have been saved.

mod host_mapping;
mod index;

use std::ops::{Deref, Range};

use image::PAGE;
use kernel::SpaceId;
use platform::ProcessId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

pub use self::host_mapping::{
    Beneath, HostMapping, Kind, LiveOrigin, Origin, PageName, intersection, runs_of,
};
pub use self::index::Index;
use crate::Error;

/// A host mapping in a process that has no space. Nothing may touch it, since its pages may be anyone's by now.
/// Footprints store it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct CachedMapping {
    pub range: Range<u64>,
    pub origin: Origin,
    pub is_writable: bool,
    #[serde(skip)]
    pub is_wide: bool,
}

/// Those of one process.
#[derive(Default)]
pub struct Cache {
    /// In the order of their addresses.
    pub mappings: Vec<CachedMapping>,
    /// No thread has ever run in the process. They were made for the space that will, and are still protected.
    pub is_unused: bool,
}

/// It reads as the [`Index`] of all that threads can touch without a fault.
#[derive(Default)]
pub struct Mappings {
    /// Each is the other's inverse. Only these spaces have host mappings.
    processes: FxHashMap<SpaceId, ProcessId>,
    spaces: FxHashMap<ProcessId, SpaceId>,
    index: Index,
    /// The demand-filled mappings, whole. `index` has each of their filled pages, and nothing else within them.
    demand_filled: Index,
    /// Only of processes that have no space.
    caches: FxHashMap<ProcessId, Cache>,
    /// Each place below `overlay_bytes` is either free, or in one overlay.
    free_overlays: Vec<u64>,
    overlay_bytes: u64,
}

impl Deref for Mappings {
    type Target = Index;

    fn deref(&self) -> &Index {
        &self.index
    }
}

impl Mappings {
    /// Gives what the process had cached.
    pub fn bind(&mut self, process: ProcessId, space: SpaceId) -> Result<Cache, Error> {
        if self.spaces.contains_key(&process) || self.processes.contains_key(&space) {
            return Err(Error::lie("it bound a space or a process twice"));
        }
        self.spaces.insert(process, space);
        self.processes.insert(space, process);
        Ok(self.take_cache(process))
    }

    pub fn unbind(&mut self, space: SpaceId) {
        debug_assert_eq!(self.index.count(space) + self.demand_filled.count(space), 0);
        if let Some(process) = self.processes.remove(&space) {
            self.spaces.remove(&process);
        }
    }

    pub fn process_of(&self, space: SpaceId) -> Result<ProcessId, Error> {
        self.processes.get(&space).copied().ok_or(Error::lie("it named a space that has no process"))
    }

    pub fn space_in(&self, process: ProcessId) -> Option<SpaceId> {
        self.spaces.get(&process).copied()
    }

    /// Those that have a process.
    pub fn spaces(&self) -> impl ExactSizeIterator<Item = SpaceId> {
        self.processes.keys().copied()
    }

    pub fn demand_filled(&self) -> &Index {
        &self.demand_filled
    }

    /// Records a mapping, or a filled page, where the index has none.
    pub fn insert(&mut self, space: SpaceId, mapping: HostMapping) {
        debug_assert!(self.processes.contains_key(&space));
        if !mapping.is_demand_filled() {
            self.demand_filled.remove(space, &mapping.range);
        }
        mapping.by_granule().for_each(|part| self.index.insert(space, part));
    }

    /// Records one that has no page yet, in place of any other such.
    pub fn insert_demand_filled(&mut self, space: SpaceId, mapping: HostMapping) {
        debug_assert!(mapping.is_demand_filled() && self.overlapping(space, &mapping.range).next().is_none());
        self.demand_filled.remove(space, &mapping.range);
        self.demand_filled.insert(space, mapping);
    }

    pub fn has_any(&self, space: SpaceId, range: &Range<u64>) -> bool {
        [&self.index, &self.demand_filled].iter().any(|all| all.overlapping(space, range).next().is_some())
    }

    /// For a range of whole pages that has been unmapped. Gives the parts that the index had there.
    pub fn remove(&mut self, space: SpaceId, range: &Range<u64>) -> Vec<HostMapping> {
        self.demand_filled.remove(space, range);
        let removed = self.index.remove(space, range);
        self.free_overlays.extend(removed.iter().filter_map(HostMapping::overlay));
        removed
    }

    pub fn overlay_bytes_in_use(&self) -> u64 {
        self.overlay_bytes - self.free_overlays.len() as u64 * PAGE
    }

    /// For an overlay that is about to be inserted.
    pub fn take_overlay_place(&mut self) -> u64 {
        let place = self.free_overlays.pop().unwrap_or(self.overlay_bytes);
        self.overlay_bytes = self.overlay_bytes.max(place + PAGE);
        place
    }

    /// For a process that has no space, or is about to lose it.
    pub fn set_cache(&mut self, process: ProcessId, cache: Cache) {
        debug_assert!(cache.mappings.is_sorted_by(|one, next| one.range.end <= next.range.start));
        self.caches.insert(process, cache);
    }

    pub fn take_cache(&mut self, process: ProcessId) -> Cache {
        self.caches.remove(&process).unwrap_or_default()
    }

    pub fn take_all_caches(&mut self) -> impl Iterator<Item = (ProcessId, Cache)> + use<> {
        std::mem::take(&mut self.caches).into_iter()
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.spaces.len(), self.processes.len());
        assert!(self.processes.iter().all(|(space, process)| self.spaces.get(process) == Some(space)));
        assert!(self.caches.keys().all(|process| !self.spaces.contains_key(process)));
        for all in [&self.index, &self.demand_filled] {
            all.check_invariants();
            assert!(all.all().all(|(space, _)| self.processes.contains_key(&space)));
        }
        for (space, mapping) in self.index.all() {
            let around = self.demand_filled.overlapping(space, &mapping.range).next();
            let expected = mapping.is_demand_filled().then_some(mapping.is_writable);
            assert_eq!(around.map(|it| it.is_writable), expected, "around {:x?}", mapping.range);
        }
        let in_use = self.index.all().filter_map(|(_, mapping)| mapping.overlay());
        let mut places = Vec::from_iter(in_use.chain(self.free_overlays.iter().copied()));
        places.sort_unstable();
        assert!(places.into_iter().eq((0..self.overlay_bytes).step_by(PAGE as usize)));
    }
}
