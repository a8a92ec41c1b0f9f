//! The segments by which 32-bit threads find their own data.
//!
//! The host has a thread's three entries of the global table for as long as the thread runs, and a space's local
//! table in the process that the space runs in. So a selector means what it does on Linux.

use abi::Errno;
use abi::i386::{IS_LOCAL, LOCAL_ENTRIES, SegmentDescriptor, Segments, THREADS_ENTRIES, ThreadsSegments};
use state::Table;

use super::Tid;
use crate::Kernel;
use crate::call::{Call, require};
use crate::compat::v3;
use crate::memory::SpaceId;

const USERS_PRIVILEGE: u16 = 3;
/// That of the records of [`SegmentTables::local`].
pub const LOCAL_SEGMENTS: state::Kind = state::Kind(95);

state::saved! {
    #[derive(Default)]
    pub(crate) struct SegmentTables {
        pub of_threads: Table<(Tid, i32), SegmentDescriptor, 94>,
        pub local: Table<(SpaceId, u16), SegmentDescriptor, 95>,
        pub aliases: v3::Aliases,
    }
}

impl SegmentTables {
    pub fn free_entries(&self, tid: Tid) -> impl DoubleEndedIterator<Item = u32> {
        THREADS_ENTRIES.filter(move |&entry| !self.of_threads.contains_key(&(tid, entry as i32)))
    }

    /// As the program has set it.
    fn own(&self, tid: Tid, entry: u32) -> Option<SegmentDescriptor> {
        self.of_threads.get(&(tid, entry as i32)).copied().filter(|it| it.entry == entry)
    }

    pub fn of_thread(&self, tid: Tid, entry: u32) -> Result<SegmentDescriptor, Errno> {
        require(THREADS_ENTRIES.contains(&entry), Errno::EINVAL)?;
        Ok(self.own(tid, entry).unwrap_or(SegmentDescriptor::unused(entry)))
    }

    pub fn all_of_thread(&self, tid: Tid) -> Vec<SegmentDescriptor> {
        THREADS_ENTRIES.filter_map(|entry| self.of_thread(tid, entry).ok()).collect()
    }

    fn of_space(&self, space: SpaceId) -> impl Iterator<Item = SegmentDescriptor> {
        self.local.range((space, 0)..=(space, u16::MAX)).map(|(_, &it)| it)
    }

    /// Gives a new thread its parent's segments, and its space too, if that is new.
    pub(super) fn inherit(
        &mut self,
        (parent, old): (Tid, SpaceId),
        (child, new): (Tid, SpaceId),
        loaded: Segments,
    ) {
        for descriptor in Vec::from_iter(THREADS_ENTRIES.filter_map(|entry| self.own(parent, entry))) {
            self.of_threads.insert((child, descriptor.entry as i32), descriptor);
        }
        if old != new {
            for descriptor in Vec::from_iter(self.of_space(old)) {
                self.local.insert((new, descriptor.entry as u16), descriptor);
            }
        }
        self.inherit_aliases((parent, old), (child, new), loaded);
    }

    pub(super) fn forget_thread(&mut self, tid: Tid) {
        self.of_threads.remove_range((tid, 0)..=(tid, i32::MAX));
    }

    pub fn forget_space(&mut self, space: SpaceId) {
        self.local.remove_range((space, 0)..=(space, u16::MAX));
        self.aliases.forget_space(space);
    }
}

impl Kernel {
    /// What the host must have in the global table while a 32-bit thread runs.
    pub fn segments_of(&self, tid: Tid) -> ThreadsSegments {
        let tables = &self.tasks.segments;
        std::array::from_fn(|index| {
            let entry = THREADS_ENTRIES.start + index as u32;
            let found = tables.own(tid, entry).or_else(|| self.aliased_segment(tid, entry));
            found.map(|it| SegmentDescriptor { entry, ..it }).unwrap_or_default()
        })
    }

    /// What the host must have in the local table of a process before that runs the space.
    pub fn local_segments(&self, space: SpaceId) -> impl Iterator<Item = SegmentDescriptor> {
        self.tasks.segments.of_space(space)
    }

    pub fn local_segment(&self, space: SpaceId, entry: u16) -> Option<SegmentDescriptor> {
        self.tasks.segments.local.get(&(space, entry)).copied()
    }

    /// The descriptor has been [checked](Call::check_thread_segment).
    pub(crate) fn set_thread_segment(&mut self, tid: Tid, descriptor: SegmentDescriptor) {
        let (table, key) = (&mut self.tasks.segments.of_threads, (tid, descriptor.entry as i32));
        match descriptor.clears() {
            true => table.remove(&key),
            false => table.insert(key, descriptor),
        };
    }

    /// Loads what a signal's frame has. As on Linux, a selector that names nothing becomes null.
    pub(crate) fn restore_selectors(&mut self, tid: Tid, selectors: [u16; 5]) {
        let selectors = selectors.map(|selector| match selector {
            0..=USERS_PRIVILEGE => selector,
            _ if selector & IS_LOCAL == 0 && u32::from(selector >> 3) >= THREADS_ENTRIES.end => 0,
            _ => selector | USERS_PRIVILEGE,
        });
        self.tasks.registers[tid].segments = Segments::of(selectors);
    }
}

impl Call<'_> {
    /// Checks that the thread, or a child of it, may have this.
    pub fn check_thread_segment(&self, it: SegmentDescriptor) -> Result<SegmentDescriptor, Errno> {
        require(THREADS_ENTRIES.contains(&it.entry) && (it.clears() || it.is_plain_data()), Errno::EINVAL)?;
        Ok(SegmentDescriptor { flags: it.flags & SegmentDescriptor::ALL_FLAGS, ..it })
    }

    pub fn set_local_segment(&mut self, descriptor: SegmentDescriptor) -> Result<(), Errno> {
        let SegmentDescriptor { entry, base, limit, flags } = descriptor;
        require(entry < LOCAL_ENTRIES, Errno::EINVAL)?;
        let key = (self.space, entry as u16);
        if base == 0 && limit == 0 || flags & SegmentDescriptor::IS_ABSENT != 0 {
            self.kernel.tasks.segments.local.remove(&key);
        } else if descriptor.is_plain_data() {
            self.require_memory(Errno::ENOMEM)?;
            let flags = flags & SegmentDescriptor::ALL_FLAGS;
            self.kernel.tasks.segments.local.insert(key, SegmentDescriptor { flags, ..descriptor });
        } else {
            self.kernel.tasks.note_unsupported("modify_ldt for code or 16-bit data".into());
            return Err(Errno::EINVAL);
        }
        let now = self.kernel.local_segment(self.space, key.1);
        self.host.set_local_segment(self.space, now.unwrap_or(SegmentDescriptor::unused(entry)));
        Ok(())
    }
}
