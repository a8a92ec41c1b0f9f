//! Page faults: mapping the image and blobs on demand, and opening pages for writing.
//!
//! Private memory is written in `drafts`, and traps only where the memfd has a hole. Memory that processes
//! share is mapped shared, with every page write-protected: the first write to a page traps, and the image
//! *opens* it, keeping a twin to compare with at the next cut. The image later revokes that access, and the
//! page is protected again. On a host that can't have drafts, all memory is treated so.

use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;

use abi::{GuestAddr, Protection, Signal, USER_TOP};
use image::{GRANULE, PAGE, Revocation};
use kernel::{Backing, Mapping, SpaceId};
use platform::{Access, Fault, LentFile};
use rustc_hash::FxHashMap;
use state::{ContentHash, ObjectId};

use super::Host;
use super::drafts::Drafts;
use crate::Error;
use crate::priority::Rank;
use crate::windows::{Window, Windows};

/// Half of what the host allows one process by default.
const MAX_WINDOWS: usize = 32_000;
const MAX_LENT_BLOBS: usize = 256;
/// The most that one fault prepares, when the program is going through memory in order.
const LONGEST_STRIDE: u64 = 64 * PAGE;
/// What one read gives a background thread, which is probably a child that reads all of the heap, in no order.
const READ_AROUND: u64 = 64 * PAGE;
pub(super) const EVERYWHERE: Range<u64> = 0..USER_TOP.0;

#[derive(Default)]
pub(crate) struct Paging {
    pub(super) windows: Windows,
    pub(super) drafts: Drafts,
    lent_image: Option<LentFile>,
    lent_blobs: FxHashMap<ContentHash, LentFile>,
    sweeps: Sweeps,
    /// Whether new windows trap writes though they could have drafts, and whether that is wanted.
    traps_writes: bool,
    pub should_trap_writes: bool,
}

/// What came of a page fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Resolution {
    /// The thread can try again.
    Resolved,
    /// The program's memory map forbids the access.
    Forbidden,
    OutOfMemory,
}

/// The pages that the last few faults prepared. A fault just beside them gets twice as many.
#[derive(Default)]
struct Sweeps {
    recent: [Range<u64>; 8],
    oldest: usize,
    /// Set while epochs have to be small.
    shorter_stride: Option<u64>,
}

impl Paging {
    /// Keeps one fault from opening more than a small part of an epoch of this size.
    pub fn suit_epochs_of(&mut self, bytes: u64) {
        self.sweeps.shorter_stride = Some((bytes / 4 / PAGE).max(1) * PAGE).filter(|it| *it < LONGEST_STRIDE);
    }
}

impl Sweeps {
    fn pages_for(&mut self, page: u64, window: &Range<u64>) -> Range<u64> {
        let beside = self.recent.iter().position(|last| last.end == page || last.start == page + PAGE);
        let Some(index) = beside else {
            self.recent[self.oldest] = page..page + PAGE;
            self.oldest = (self.oldest + 1) % self.recent.len();
            return page..page + PAGE;
        };
        let last = &mut self.recent[index];
        let stride = (2 * (last.end - last.start)).clamp(PAGE, self.shorter_stride.unwrap_or(LONGEST_STRIDE));
        *last = match last.end == page {
            true => page..window.end.min(page + stride),
            false => window.start.max(last.start.saturating_sub(stride))..last.start,
        };
        last.clone()
    }
}

impl Host {
    /// `mapping` is what the program has at the fault's address.
    pub fn resolve(
        &mut self,
        space: SpaceId,
        rank: Rank,
        fault: &Fault,
        mapping: &Mapping,
    ) -> Result<Resolution, Error> {
        let needed = match (fault.is_write(), fault.is_instruction_fetch()) {
            (true, _) => Protection::WRITE,
            (_, true) => Protection::EXECUTE,
            _ => Protection::all(),
        };
        if !mapping.protection.intersects(needed) {
            return Ok(Resolution::Forbidden);
        }
        let page = GuestAddr(fault.address).page_floor().0;
        let window = match self.paging.windows.at(space, page) {
            Some(window) => window.clone(),
            None => match self.open_window(space, page, mapping) {
                // The shortage is ours, and so is a second failure: another machine may have room.
                Err(Error::Image(image::Error::Full)) => {
                    self.close_all_windows()?;
                    self.image.forget_mappings();
                    self.open_window(space, page, mapping)?
                }
                opened => opened?,
            },
        };
        match (window.shows, mapping.backing) {
            (Some((object, offset)), _) => {
                let pages = self.paging.sweeps.pages_for(page, &window.range);
                let in_object = |pages: &Range<u64>| {
                    let start = offset + (pages.start - window.range.start);
                    start..start + (pages.end - pages.start)
                };
                if !fault.is_write() {
                    self.image.populate(object, in_object(&pages))?;
                    if rank == Rank::Background {
                        let block = page - page % READ_AROUND;
                        let around = block.max(window.range.start)..window.range.end.min(block + READ_AROUND);
                        self.image.populate_held(object, in_object(&around))?;
                    }
                    return Ok(Resolution::Resolved);
                }
                let fits = |pages: &Range<u64>| self.check_room(object, in_object(pages)).is_ok();
                let Some(pages) = [pages, page..page + PAGE].into_iter().find(fits) else {
                    return Ok(Resolution::OutOfMemory);
                };
                if window.is_drafted {
                    self.image.charge_pages(object, in_object(&pages))?;
                } else {
                    self.image.open_pages(object, in_object(&pages))?;
                    self.platform.unprotect(self.spaces[&space].process, pages)?;
                }
            }
            (None, Backing::Blob(blob)) if fault.signal == Signal::SIGBUS.number() => {
                // The disk may have failed, or the file been cut short, which a read will tell.
                let offset = mapping.offset + (page - mapping.range.start.0);
                let read = self.base.blob_file(blob).and_then(|file| file.read_exact_at(&mut [0], offset));
                read.map_err(|cause| Error::Blob(blob, cause))?;
            }
            (None, _) => {}
        }
        Ok(Resolution::Resolved)
    }

    pub fn makes_drafts(&self) -> bool {
        self.platform.can_draft() && !self.paging.traps_writes
    }

    /// Just after a cut, when the image has all that was written, every window can be opened afresh.
    pub fn change_tracking_if_wanted(&mut self) -> Result<(), Error> {
        let wanted = self.paging.should_trap_writes;
        if std::mem::replace(&mut self.paging.traps_writes, wanted) != wanted {
            for space in self.spaces.keys().copied().collect::<Vec<_>>() {
                self.unmap_on_host(space, EVERYWHERE)?;
            }
        }
        Ok(())
    }

    fn open_window(&mut self, space: SpaceId, page: u64, mapping: &Mapping) -> Result<Window, Error> {
        self.make_room_for_window()?;
        let mut range = mapping.range.start.0..mapping.range.end.0;
        let offset_of = |address: u64| mapping.offset + (address - mapping.range.start.0);
        if let Backing::Object(object) = mapping.backing {
            self.image.bring_into_memory(object)?;
            let into_granule = offset_of(page) % GRANULE;
            range = range.start.max(page.saturating_sub(into_granule))
                ..range.end.min(page + GRANULE - into_granule);
        }
        let range = self.paging.windows.gap(space, page, range);
        let start = offset_of(range.start);
        let (file, offset, shows) = match mapping.backing {
            Backing::Object(object) => {
                (self.lent_image()?, self.place_in_image(object, start)?, Some((object, start)))
            }
            Backing::Blob(blob) => (self.lent_blob(blob)?, start, None),
        };
        let access = Access {
            write: mapping.protection.contains(Protection::WRITE),
            execute: mapping.protection.contains(Protection::EXECUTE),
        };
        let is_private = mapping.backing == Backing::Object(space.object());
        let window = Window { range, shows, is_drafted: is_private && access.write && self.makes_drafts() };
        let on_host = platform::Mapping {
            range: window.range.clone(),
            file,
            offset,
            access,
            tracking: window.tracking(),
        };
        self.platform.map(self.spaces[&space].process, &on_host)?;
        self.paging.windows.insert(space, window.clone());
        Ok(window)
    }

    fn place_in_image(&mut self, object: ObjectId, offset: u64) -> Result<u64, Error> {
        Ok(self.image.extent(object, offset)?.file_offset)
    }

    fn make_room_for_window(&mut self) -> Result<(), Error> {
        if self.paging.windows.len() >= MAX_WINDOWS { self.close_all_windows() } else { Ok(()) }
    }

    fn close_all_windows(&mut self) -> Result<(), Error> {
        for space in self.spaces.keys().copied().collect::<Vec<_>>() {
            self.collect_drafts_in(space, EVERYWHERE)?;
            self.unmap_on_host(space, EVERYWHERE)?;
        }
        Ok(())
    }

    /// Their drafts are lost.
    pub(super) fn close_windows(&mut self, space: SpaceId, range: Range<u64>) -> Result<(), Error> {
        self.unmap_on_host(space, range)?;
        // Closing the middle of a window makes two of it.
        self.make_room_for_window()
    }

    fn unmap_on_host(&mut self, space: SpaceId, range: Range<u64>) -> Result<(), Error> {
        let range = range.start..range.end.min(EVERYWHERE.end);
        if !range.is_empty() && self.paging.windows.remove(space, &range) {
            self.paging.drafts.forget(space, &range);
            self.platform.unmap(self.spaces[&space].process, range)?;
        }
        Ok(())
    }

    /// Takes from the program the access that the image has withdrawn.
    pub fn revoke(&mut self) -> Result<(), Error> {
        for revocation in self.image.take_revocations() {
            match revocation {
                Revocation::Protect { object, range } => {
                    for (space, pages) in self.paging.windows.showing(object, range) {
                        let window = self.paging.windows.at(space, pages.start);
                        let tracking = window.and_then(Window::tracking).expect("it shows the object");
                        self.platform.protect(self.spaces[&space].process, pages, tracking)?;
                    }
                }
                Revocation::Unmap { object, range } => {
                    for (space, pages) in self.paging.windows.showing(object, range).collect::<Vec<_>>() {
                        self.unmap_on_host(space, pages)?;
                    }
                }
            }
        }
        Ok(())
    }

    fn lent_image(&mut self) -> Result<LentFile, Error> {
        match self.paging.lent_image {
            Some(file) => Ok(file),
            None => Ok(*self.paging.lent_image.insert(self.platform.lend(self.image.memfd())?)),
        }
    }

    fn lent_blob(&mut self, blob: ContentHash) -> Result<LentFile, Error> {
        if let Some(&file) = self.paging.lent_blobs.get(&blob) {
            return Ok(file);
        }
        if self.paging.lent_blobs.len() >= MAX_LENT_BLOBS {
            self.take_back_files()?;
        }
        let file = self.base.blob_file(blob).map_err(|cause| Error::Blob(blob, cause))?;
        let file = self.platform.lend(file.as_fd())?;
        self.paging.lent_blobs.insert(blob, file);
        Ok(file)
    }

    pub(super) fn take_back_files(&mut self) -> Result<(), Error> {
        let blobs = self.paging.lent_blobs.drain().map(|(_, file)| file);
        for file in blobs.chain(self.paging.lent_image.take()) {
            self.platform.take_back(file)?;
        }
        Ok(())
    }
}
