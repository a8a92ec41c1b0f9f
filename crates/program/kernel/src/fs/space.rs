//! Which pages of each file are allocated, and what they all take of the disk limit.
//!
//! A file's pages are a set of *extents*. The one that starts the file is in its inode, and most have no other.
//! A base file's own pages cost nothing: only those that are written over them do.

use std::ops::Range;

use abi::{Errno, GuestAddr, PAGE_SIZE, Protection};
use serde::{Deserialize, Serialize};
use state::{Single, Table};

use super::{FileSystem, InodeId};
use crate::Kernel;
use crate::call::require;
use crate::file::Body;
use crate::memory::{Mapping, SpaceId};

/// Space is low from this many tenths of the limit on, and until it falls below that many.
const LOW_TENTHS: u64 = 8;
const AMPLE_TENTHS: u64 = 7;

/// How many pages a write through a mapping allocates at most.
const MOST_AHEAD: u64 = 64;

/// The host allows a process too few mappings for a large file with this many extents in each block of that many pages.
const MANY_EXTENTS: usize = 4;
const BLOCK_PAGES: u64 = 512;

type Pages = Range<u64>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUse {
    pub bytes: u64,
    /// How often space has become low. That comes before the first `ENOSPC`, or with it.
    pub warnings: u32,
    is_low: bool,
}

state::saved! {
    #[derive(Default)]
    pub(super) struct Space {
        used: Single<DiskUse, 48>,
        /// Where each extent starts, by where it ends. None touches another.
        extents: Table<(InodeId, u64), u64, 49>,
    }
}

/// The pages that some bytes touch.
pub(super) fn pages_of(bytes: Range<u64>) -> Pages {
    bytes.start / PAGE_SIZE..bytes.end.div_ceil(PAGE_SIZE)
}

impl Kernel {
    pub fn disk_use(&self) -> DiskUse {
        *self.fs.space.used
    }

    /// Narrows what the host may map around an address, so that a file's holes are never writable: a write there
    /// faults, and comes here to allocate. Gives nothing if that would pass the limit, and the program is to get `SIGBUS`.
    pub fn allocated_part(
        &mut self,
        disk_limit: u64,
        (space, addr): (SpaceId, GuestAddr),
        mapping: Mapping,
        is_write: bool,
    ) -> Option<Mapping> {
        let Some(id) = self.file_written_at(space, addr) else { return Some(mapping) };
        let all = pages_of(mapping.offset..mapping.offset + (mapping.range.end - mapping.range.start));
        let page = all.start + (addr - mapping.range.start) / PAGE_SIZE;
        if is_write && self.fs.unallocated(id, &(page..page + 1)) > 0 {
            // Each fault makes a mapping on the host, so a file that is being filled in order gets more at once.
            let before = self.fs.extents_from(id, page.saturating_sub(1)).next().filter(|it| it.end == page);
            let ahead = before.map_or(1, |it| ((it.end - it.start) / 8).clamp(1, MOST_AHEAD));
            let mut ends = [all.end.min(page + ahead), page + 1].into_iter();
            ends.find(|&end| self.fs.allocate(id, page..end, disk_limit).is_ok())?;
        }
        Some(self.narrowed_to_extent((space, addr), mapping, is_write))
    }

    fn file_written_at(&self, space: SpaceId, addr: GuestAddr) -> Option<InodeId> {
        let area = self
            .memory
            .area_at(space, addr)
            .filter(|it| it.is_shared() && it.protection.contains(Protection::WRITE));
        if let Body::Regular(file) = self.files.open[area?.view?.file].body { Some(file.0) } else { None }
    }

    /// As `allocated_part`, but it allocates nothing.
    pub fn narrowed_to_extent(
        &self,
        (space, addr): (SpaceId, GuestAddr),
        mapping: Mapping,
        is_write: bool,
    ) -> Mapping {
        let Some(id) = self.file_written_at(space, addr) else { return mapping };
        let Mapping { range, protection, backing, offset } = mapping;
        let all = pages_of(offset..offset + (range.end - range.start));
        let page = all.start + (addr - range.start) / PAGE_SIZE;
        let for_reading = protection.difference(Protection::WRITE) | Protection::READ;
        let block = page - page % BLOCK_PAGES..page - page % BLOCK_PAGES + BLOCK_PAGES;
        let (pages, protection) = match self.fs.extents_from(id, page).next() {
            _ if !is_write && self.fs.has_many_extents(id, &block) => (block, for_reading),
            Some(extent) if extent.start <= page => (extent, protection),
            next => (page..next.map_or(all.end, |it| it.start), for_reading),
        };
        let (first, end) = (pages.start.max(all.start), pages.end.min(all.end));
        let address_of = |page: u64| range.start + (page - all.start) * PAGE_SIZE;
        Mapping { range: address_of(first)..address_of(end), protection, backing, offset: first * PAGE_SIZE }
    }
}

impl FileSystem {
    /// The bytes that allocating some pages would add.
    pub(super) fn unallocated(&self, id: InodeId, pages: &Pages) -> u64 {
        let extents = self.extents_from(id, pages.start).take_while(|extent| extent.start < pages.end);
        (pages.end - pages.start - extents.map(|extent| overlap(&extent, pages)).sum::<u64>()) * PAGE_SIZE
    }

    pub(crate) fn allocate_bytes(
        &mut self,
        id: InodeId,
        bytes: Range<u64>,
        disk_limit: u64,
    ) -> Result<(), Errno> {
        self.allocate(id, pages_of(bytes), disk_limit)
    }

    /// All of them or none. A file in memory is the caller's to check.
    pub(super) fn allocate(&mut self, id: InodeId, pages: Pages, disk_limit: u64) -> Result<(), Errno> {
        let more = self.unallocated(id, &pages);
        if more == 0 {
            return Ok(());
        }
        if !self.tree.inodes[id].regular().is_in_memory {
            let used = &mut *self.space.used;
            let wanted = used.bytes + more;
            let is_low = wanted >= disk_limit / 10 * if used.is_low { AMPLE_TENTHS } else { LOW_TENTHS };
            used.warnings += u32::from(is_low && !used.is_low);
            used.is_low = is_low;
            require(wanted <= disk_limit, Errno::ENOSPC)?;
            used.bytes = wanted;
        }
        let touching = self.take_extents(id, pages.start.saturating_sub(1)..pages.end + 1);
        let joined = touching.into_iter().fold(pages, |all, it| all.start.min(it.start)..all.end.max(it.end));
        self.put_extent(id, joined);
        self.tree.inodes[id].regular_mut().allocated += more;
        Ok(())
    }

    pub(super) fn deallocate(&mut self, id: InodeId, pages: Pages) {
        let mut freed = 0;
        for extent in self.take_extents(id, pages.clone()) {
            freed += overlap(&extent, &pages) * PAGE_SIZE;
            self.put_extent(id, extent.start..pages.start);
            self.put_extent(id, pages.end..extent.end);
        }
        if freed > 0 {
            let file = self.tree.inodes[id].regular_mut();
            file.allocated -= freed;
            self.space.used.bytes -= if file.is_in_memory { 0 } else { freed };
        }
    }

    /// Where data, or else a hole, is first found from an offset within a file on. Its end counts as a hole.
    pub(super) fn seek(&self, id: InodeId, offset: u64, wants_data: bool) -> Option<u64> {
        let file = self.tree.inodes[id].regular();
        let solid = file.solid_bytes();
        let from = offset.max(solid);
        let next =
            self.extents_from(id, from / PAGE_SIZE).next().map(|it| it.start * PAGE_SIZE..it.end * PAGE_SIZE);
        match wants_data {
            true if offset < solid => Some(offset),
            true => next.map(|data| data.start.max(offset)).filter(|start| *start < file.size),
            false => {
                Some(next.filter(|data| data.start <= from).map_or(from, |data| data.end).min(file.size))
            }
        }
    }

    /// The extents that end after a page, in order.
    fn extents_from(&self, id: InodeId, page: u64) -> impl Iterator<Item = Pages> {
        let first = Some(0..self.tree.inodes[id].regular().leading_pages).filter(|first| page < first.end);
        let others = self.space.extents.range((id, page + 1)..=(id, u64::MAX));
        first.into_iter().chain(others.map(|(&(_, end), &start)| start..end))
    }

    fn has_many_extents(&self, id: InodeId, pages: &Pages) -> bool {
        self.extents_from(id, pages.start).nth(MANY_EXTENTS - 1).is_some_and(|it| it.start < pages.end)
    }

    /// Removes the extents that overlap some pages, whole.
    fn take_extents(&mut self, id: InodeId, pages: Pages) -> Vec<Pages> {
        let overlapping =
            self.extents_from(id, pages.start).take_while(|it| it.start.max(pages.start) < pages.end);
        let overlapping = Vec::from_iter(overlapping);
        for extent in &overlapping {
            match extent.start {
                0 => self.tree.inodes[id].regular_mut().leading_pages = 0,
                _ => drop(self.space.extents.remove(&(id, extent.end))),
            }
        }
        overlapping
    }

    fn put_extent(&mut self, id: InodeId, extent: Pages) {
        match extent.start {
            _ if extent.is_empty() => {}
            0 => self.tree.inodes[id].regular_mut().leading_pages = extent.end,
            _ => drop(self.space.extents.insert((id, extent.end), extent.start)),
        }
    }
}

fn overlap(one: &Pages, other: &Pages) -> u64 {
    one.end.min(other.end).saturating_sub(one.start.max(other.start))
}
