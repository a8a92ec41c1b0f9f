//! The pages of a private copy that its file didn't fill, and may yet grow into.
//!
//! They are [`Mark::Uncopied`], and show the file itself until their first write.

use std::ops::Range;

use abi::{Errno, GuestAddr, PAGE_SIZE, Protection};
use state::ObjectId;

use super::{Area, Guest, Mark, Memory, Sharing, SpaceId, View};
use crate::call::Call;
use crate::{Host, Kernel};

const MOST_AHEAD: u64 = 256 << 10;

impl Memory {
    /// The part of an area around `addr` whose bytes are in one place. If that is uncopied, it is `Sharing::Private`.
    pub fn run_at(&self, space: SpaceId, addr: GuestAddr) -> Option<Area> {
        let mut area = *self.area_at(space, addr)?;
        if let Some(view) = area.view.as_mut().filter(|view| view.sharing == Sharing::Copied) {
            let (run, is_uncopied) = self.marks.around((space, Mark::Uncopied), addr);
            if is_uncopied {
                view.sharing = Sharing::Private;
            }
            area = area.part(&run);
        }
        Some(area)
    }

    /// Splits an area, or a part of one, where its runs meet.
    pub fn split_at_runs(&self, space: SpaceId, area: Area) -> impl Iterator<Item = Area> {
        let from = move |start| {
            let run = self.run_at(space, start).filter(|_| start < area.end)?;
            Some(area.part(&(start..run.end)))
        };
        std::iter::successors(from(area.start), move |last| from(last.end))
    }
}

impl Guest<'_> {
    /// Some bytes of a writable run, within its file, are about to be written. Gives the run that then holds them.
    pub(super) fn copy_for_write(&mut self, run: Area, bytes: Range<GuestAddr>) -> Result<Area, Errno> {
        if !run.needs_copy_for(Protection::WRITE) {
            return Ok(run);
        }
        let pages = bytes.start.page_floor()..bytes.end.page_ceil();
        self.host.unmap(self.space, pages.clone());
        let mut page = [0; PAGE_SIZE as usize];
        for at in (pages.start.0..pages.end.0).step_by(page.len()) {
            let (backing, offset) = run.locate(self.space, GuestAddr(at));
            backing.read(self.host, offset, &mut page)?;
            self.host.write_object(self.space.object(), at, &page).map_err(|_| Errno::ENOMEM)?;
        }
        self.memory.marks.remove((self.space, Mark::Uncopied), &pages);
        self.memory.run_at(self.space, bytes.start).ok_or(Errno::EFAULT)
    }
}

impl Kernel {
    /// Whether the program may store at an address, though the host may have to ask for a copy first.
    pub fn is_writable(&self, space: SpaceId, addr: GuestAddr) -> bool {
        self.memory.area_at(space, addr).is_some_and(|area| area.protection.contains(Protection::WRITE))
    }

    /// For a store that [`Kernel::mapping_at`] didn't allow. If the page only lacked its copy, it is now allowed.
    pub fn copy_for_store(
        &mut self,
        host: &mut dyn Host,
        space: SpaceId,
        addr: GuestAddr,
    ) -> Result<(), Errno> {
        let run = self.mapping_at(space, addr).and(self.memory.run_at(space, addr));
        let run = run.filter(|run| run.needs_copy_for(run.protection)).ok_or(Errno::EFAULT)?;
        // A program that fills them in order gets more at once, of those that the file has whole.
        let before = self
            .memory
            .run_at(space, addr.page_floor() - 1)
            .filter(|it| it.is_private_memory() && it.view.is_some());
        let ahead = before.map_or(0, |it| (it.len() / 8).min(MOST_AHEAD));
        let in_file = run.view.map_or(0, |view| self.file_size(view.file).saturating_sub(view.offset));
        let end = (addr + ahead).min(run.start + in_file.min(run.len())).page_floor().max(addr + 1);
        self.guest(host, space).copy_for_write(run, addr..end).map(drop)
    }
}

impl Call<'_> {
    /// Copies what a store to each page of a range would, as far as its files reach.
    pub fn populate(&mut self, range: &Range<GuestAddr>) -> Result<(), Errno> {
        for uncopied in self.kernel.memory.marks.within((self.space, Mark::Uncopied), range) {
            for part in self.kernel.memory.parts(self.space, &uncopied) {
                let pages = part.start..(part.start + self.file_bytes(&part)).page_ceil();
                let run = self.kernel.memory.run_at(self.space, part.start);
                if let Some(run) = run.filter(|it| it.needs_copy_for(it.protection) && !pages.is_empty()) {
                    self.guest().copy_for_write(run, pages)?;
                }
            }
        }
        Ok(())
    }

    /// For a range that has just become writable, or been mapped. As on Linux, a lack of memory shows only later.
    pub fn populate_locked(&mut self, range: &Range<GuestAddr>) {
        for locked in self.kernel.memory.marks.within((self.space, Mark::Populated), range) {
            _ = self.populate(&locked);
        }
    }

    /// A file is about to end at `size`, and its later pages are gone, even those that the program has changed.
    /// No thread can reach them. The page in which it ends keeps its copy: a store may have left that equal to the
    /// file's bytes, so nothing tells whether the program wrote it.
    pub fn cut_copies(&mut self, object: ObjectId, size: u64) {
        for (space, area) in crate::fs::mappings_of(self.kernel, object) {
            let Some(View { sharing: Sharing::Copied, offset, .. }) = area.view else { continue };
            let kept = size.next_multiple_of(PAGE_SIZE).saturating_sub(offset);
            if kept < area.len() {
                let gone = area.start + kept..area.end;
                self.host.discard(space, gone.clone());
                self.host.zero_object(space.object(), gone.start.0..gone.end.0);
                self.kernel.memory.marks.add((space, Mark::Uncopied), &gone);
            }
        }
    }
}
