//! Pages of base files that the program maps.
//!
//! The host would read a mapped file from the disk again whenever it likes, and check nothing. So what a process
//! maps is a copy in memory, made by a checked read when a page near it is first touched.

use std::ops::Range;
use std::os::fd::AsFd;

use image::PAGE;
use platform::{LentFile, Platform, SharedMemory};
use runtime::protocol::PageIn;
use rustc_hash::FxHashMap;
use state::ContentHash;

use super::Memory;
use super::mappings::{HostMapping, Kind, Origin};
use crate::Error;
use crate::base::BaseFiles;

const SIZE: u64 = 1 << 40;
/// A library is copied in large parts, so that a process needs few mappings on it. A database is read here and there.
const LIBRARY: u64 = 32 << 20;
const LARGE_PART: u64 = 512 << 10;
const SMALL_PART: u64 = 64 << 10;

/// Nothing in it ever changes once it is filled. When it has grown too large, another takes its place.
pub(super) struct BlobPages {
    memory: SharedMemory,
    lent: Option<LentFile>,
    copies: FxHashMap<ContentHash, BlobCopy>,
    unused: u64,
    filled_bytes: u64,
}

struct BlobCopy {
    place: u64,
    /// In whole pages.
    size: u64,
    part: u64,
    filled: Vec<bool>,
}

impl BlobPages {
    pub fn new() -> Result<Self, Error> {
        let memory = SharedMemory::new("understudy-base-files", SIZE)?;
        Ok(Self { memory, lent: None, copies: FxHashMap::default(), unused: 0, filled_bytes: 0 })
    }

    pub fn filled_bytes(&self) -> u64 {
        self.filled_bytes
    }

    pub fn take_back(&mut self, platform: &mut Platform) -> Result<(), Error> {
        Ok(self.lent.take().map_or(Ok(()), |file| platform.take_back(file))?)
    }

    pub fn lend(&mut self, platform: &mut Platform) -> Result<LentFile, Error> {
        match self.lent {
            Some(file) => Ok(file),
            None => Ok(*self.lent.insert(platform.lend(self.memory.as_fd())?)),
        }
    }

    /// Has the page at `offset` filled. Returns the blob's place, and the filled offsets around that page.
    pub fn fill(
        &mut self,
        blob: ContentHash,
        offset: u64,
        base: &mut BaseFiles,
    ) -> Result<(u64, Range<u64>), Error> {
        let unreadable = |cause| Error::Blob(blob, cause);
        if !self.copies.contains_key(&blob) {
            let size = base.size(blob).map_err(unreadable)?.next_multiple_of(PAGE).min(SIZE / 2);
            let part = if size <= LIBRARY { LARGE_PART } else { SMALL_PART };
            let filled = vec![false; size.div_ceil(part) as usize];
            self.copies.insert(blob, BlobCopy { place: self.unused, size, part, filled });
            self.unused += size;
        }
        let BlobCopy { place, size, part, ref mut filled } =
            *self.copies.get_mut(&blob).expect("it was just added");
        if offset >= size {
            return Err(unreadable(std::io::ErrorKind::UnexpectedEof.into()));
        }
        let (number, start) = ((offset / part) as usize, offset - offset % part);
        if !filled[number] {
            let mut bytes = vec![0; part.min(size - start) as usize];
            base.read(blob, start, &mut bytes).map_err(unreadable)?;
            self.memory.write_unmapped(place + start, &bytes)?;
            filled[number] = true;
            self.filled_bytes += bytes.len() as u64;
        }
        let before = filled[..number].iter().rev().take_while(|it| **it).count() as u64;
        let from_here = filled[number..].iter().take_while(|it| **it).count() as u64;
        Ok((place, start - before * part..size.min(start + from_here * part)))
    }
}

impl Memory {
    pub(super) fn page_in_blob(
        &mut self,
        fault: &PageIn,
        blob: ContentHash,
        offset: u64,
        base: &mut BaseFiles,
    ) -> Result<(), Error> {
        let (area, page) = (&fault.mapping, fault.address - fault.address % PAGE);
        if self.mappings.at(fault.space, page).is_some() {
            return Ok(());
        }
        self.make_room()?;
        let tuning = self.policy.tuning();
        if self.blob_pages.filled_bytes >= self.accounting.page_limit().max(tuning.allowance)
            || self.blob_pages.unused > tuning.most_blob_bytes.min(SIZE / 2)
        {
            self.drop_blob_pages()?;
        }
        let (place, filled) = self.blob_pages.fill(blob, offset, base)?;
        let around = area.range.start.0.max(page.saturating_sub(offset - filled.start))
            ..area.range.end.0.min(page + (filled.end - offset));
        let range = self.mappings.gap(fault.space, page, around);
        let part = (self.blob_pages.lend(&mut self.platform)?, place + offset - (page - range.start));
        let origin = Origin::in_blob(blob, area);
        self.map_shared(fault.space, HostMapping::of_blob(range, origin), part, origin.is_executable, false)
    }

    /// The host frees them once nothing maps them.
    fn drop_blob_pages(&mut self) -> Result<(), Error> {
        let mapped = self.mappings.all().filter(|(_, mapping)| mapping.kind == Kind::Blob);
        let mapped = Vec::from_iter(mapped.map(|(space, mapping)| (space, mapping.range.clone())));
        mapped.into_iter().try_for_each(|(space, range)| self.unmap(space, range))?;
        self.drop_caches()?;
        std::mem::replace(&mut self.blob_pages, BlobPages::new()?).take_back(&mut self.platform)
    }
}
