//! Local segments in state versions 2 and 3, whose registers can hold only selectors of the global table.
//!
//! There a thread that has loaded a local segment has a copy of it in one of its three global entries, and that
//! **alias** in its register. A program may have read an alias under such a release, so each stays valid.

use abi::i386::{IS_LOCAL, SegmentDescriptor, Segments, THREADS_ENTRIES};
use state::Table;

use crate::task::SegmentTables;
use crate::{Kernel, SpaceId, Tid};

/// An alias's descriptor names its entry of the local table, plus this.
const IS_ALIAS: u32 = 1 << 16;
const PRIVILEGE: u16 = 3;

state::saved! {
    #[derive(Default)]
    pub(crate) struct Aliases {
        /// For each of the three entries, the local one whose alias it first was, in any thread of a space.
        first: Table<(SpaceId, i32), u16, 242>,
    }
}

impl Aliases {
    pub fn forget_space(&mut self, space: SpaceId) {
        self.first.remove_range((space, 0)..=(space, i32::MAX));
    }

    fn first(&self, space: SpaceId, entry: u32) -> Option<u16> {
        self.first.get(&(space, entry as i32)).copied()
    }
}

impl SegmentTables {
    /// The entry of the local table whose alias one of a thread's is.
    fn aliased(&self, tid: Tid, entry: u32) -> Option<u16> {
        Some(self.of_threads.get(&(tid, entry as i32))?.entry.checked_sub(IS_ALIAS)? as u16)
    }

    /// In the same space a new thread gets only the aliases that are `loaded`, or generations of threads would fill its entries.
    pub fn inherit_aliases(
        &mut self,
        (parent, old): (Tid, SpaceId),
        (child, new): (Tid, SpaceId),
        loaded: Segments,
    ) {
        for entry in THREADS_ENTRIES {
            let is_loaded = loaded.selectors().iter().any(|&it| u32::from(it & !PRIVILEGE) == entry << 3);
            if let Some(local) = self.aliased(parent, entry).filter(|_| is_loaded || old != new) {
                self.put_alias((new, local), (child, entry));
            }
            if let Some(local) = self.aliases.first(old, entry).filter(|_| old != new) {
                self.aliases.first.insert((new, entry as i32), local);
            }
        }
    }

    fn put_alias(&mut self, (space, local): (SpaceId, u16), (tid, entry): (Tid, u32)) {
        let descriptor = self.local.get(&(space, local)).copied().unwrap_or_default();
        let alias = SegmentDescriptor { entry: IS_ALIAS + u32::from(local), ..descriptor };
        if self.of_threads.get(&(tid, entry as i32)) != Some(&alias) {
            self.of_threads.insert((tid, entry as i32), alias);
        }
    }

    /// Makes one if need be, in an entry that means nothing else in the space if there is one.
    fn alias_for(&mut self, tid: Tid, (space, local): (SpaceId, u16)) -> Option<u32> {
        let free = || self.free_entries(tid).rev();
        let first_for = |meaning| free().find(|&entry| self.aliases.first(space, entry) == meaning);
        let entry = THREADS_ENTRIES.into_iter().find(|&entry| self.aliased(tid, entry) == Some(local));
        let entry =
            entry.or_else(|| first_for(Some(local))).or_else(|| first_for(None)).or_else(|| free().next())?;
        self.put_alias((space, local), (tid, entry));
        if self.aliases.first(space, entry).is_none() {
            self.aliases.first.insert((space, entry as i32), local);
        }
        Some(entry)
    }
}

impl Kernel {
    /// What one of a thread's entries names that the program has not set.
    pub(crate) fn aliased_segment(&self, tid: Tid, entry: u32) -> Option<SegmentDescriptor> {
        let tables = &self.tasks.segments;
        let space = (!tables.local.is_empty()).then(|| self.space_of(tid))?;
        self.local_segment(space, tables.aliased(tid, entry).or_else(|| tables.aliases.first(space, entry))?)
    }

    /// Lets `save` see the threads as state version 3 has them. No thread may be running.
    ///
    /// A thread that has no entry left keeps its selector. The older release could not have run it either.
    pub fn as_of_version_3(&mut self, save: impl FnOnce(&mut Kernel)) {
        let tables = &self.tasks.segments;
        let may_have_any = !tables.local.is_empty() || !tables.aliases.first.is_empty();
        let threads = may_have_any.then(|| Vec::from_iter(self.tasks.threads.keys().copied()));
        let mut changed = Vec::new();
        for tid in threads.unwrap_or_default() {
            let (space, own, tables) =
                (self.space_of(tid), self.registers(tid).segments, &mut self.tasks.segments);
            for entry in THREADS_ENTRIES {
                tables.aliased(tid, entry).inspect(|&local| tables.put_alias((space, local), (tid, entry)));
            }
            let selectors = own.selectors().map(|selector| {
                let entry = selector >> 3;
                let local = match selector & IS_LOCAL {
                    0 => tables
                        .aliases
                        .first(space, entry.into())
                        .filter(|_| tables.free_entries(tid).any(|it| it == entry.into())),
                    _ if !tables.local.contains_key(&(space, entry)) => return 0,
                    _ => Some(entry),
                };
                let alias = local.and_then(|local| tables.alias_for(tid, (space, local)));
                alias.map_or(selector, |entry| (entry as u16) << 3 | selector & PRIVILEGE)
            });
            if selectors != own.selectors() {
                self.tasks.registers[tid].segments = Segments::of(selectors);
                changed.push((tid, own));
            }
        }
        save(self);
        changed.into_iter().for_each(|(tid, own)| self.tasks.registers[tid].segments = own);
    }

    /// Puts the local selectors back where a restored register has an alias.
    pub(crate) fn resolve_aliases(&mut self) {
        let tables = &self.tasks.segments;
        for (tid, entry) in Vec::from_iter(tables.of_threads.keys().map(|&(tid, entry)| (tid, entry as u32)))
        {
            let Some(local) = self.tasks.segments.aliased(tid, entry) else { continue };
            let is_alias = |selector: u16| u32::from(selector & !PRIVILEGE) == entry << 3;
            let selectors = self.registers(tid).segments.selectors();
            if selectors.into_iter().any(is_alias) {
                let resolve = |it| if is_alias(it) { local << 3 | IS_LOCAL | it & PRIVILEGE } else { it };
                self.tasks.registers[tid].segments = Segments::of(selectors.map(resolve));
            }
        }
    }
}
