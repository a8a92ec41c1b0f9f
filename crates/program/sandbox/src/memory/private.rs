//! A space's own memory. Its process maps the image privately, so reading costs no copy, even after a promotion
//! or a `fork`. The host copies a page when it is first written. That *draft* is kept for the next write,
//! and is compared with the image whenever it has been written.

use std::ops::Range;
use std::os::fd::AsFd;
use std::time::Instant;

use abi::Protection;
use image::{GRANULE, Layout, PAGE};
use kernel::SpaceId;
use platform::{Access, LentFile, PrivateMapping, Tracking};
use runtime::protocol::PageIn;
use state::ObjectId;

use super::Memory;
use super::live::position;
use super::narrowing::FEW_COPIES;
use super::paging::ALLOWANCE;
use super::tracking::suspects_in;
use super::windows::{Origin, Shows, Window};
use crate::Error;

const MANY_WINDOWS: usize = 48;
pub(super) const READ_ONLY: Access = Access { write: false, execute: false };

/// Whether slots of the image that are mostly holes are mapped. A hole takes memory once it is read there.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SparseSlots {
    Unmapped,
    Mapped,
    /// The program has read too many holes.
    Shunned,
}

impl Memory {
    pub(super) fn page_in_private(&mut self, fault: &PageIn) -> Result<(), Error> {
        let (space, page) = (fault.space, fault.address - fault.address % PAGE);
        match self.windows.at(space, page) {
            Some(window) if fault.is_write && !window.is_writable => {
                self.unmap(space, window.range.clone())?
            }
            Some(_) => {}
            None => {
                if !self.open_run(fault)? {
                    self.open_private(fault)?
                }
                if let Some((it, window)) = self.spaces.get_mut(&space).zip(self.windows.at(space, page)) {
                    it.trail.extend(page, window.range.clone());
                }
            }
        }
        if let Some(window) = self.windows.at(space, page).filter(|_| fault.is_write) {
            self.let_write(space, &window.clone(), page)?;
        }
        Ok(())
    }

    fn open_private(&mut self, fault: &PageIn) -> Result<(), Error> {
        let (space, protection) = (fault.space, fault.mapping.protection);
        let (process, range) = (self.process_of(space)?, self.room_for_window(fault, fault.address));
        let access = Access {
            write: protection.contains(Protection::WRITE),
            execute: protection.contains(Protection::EXECUTE),
        };
        let (began, assembled) = (Instant::now(), self.image.assembled_bytes());
        let may_copy = self.may_copy_much(space, fault.address, began);
        let layout = self.lay_out(space, range.clone(), may_copy);
        let copies_much = layout.to_copy.count() > FEW_COPIES || self.image.assembled_bytes() > assembled;
        if copies_much && !may_copy {
            return self.open_narrow(fault, range, access);
        }
        let (mapping, window) = self.plan_private(space, range, layout, access)?;
        self.platform.map_private(process, &mapping, fault.has_company)?;
        self.windows.insert(space, window);
        if copies_much {
            self.pace.note_copying(began);
        }
        Ok(())
    }

    /// Once copies take much memory, sparse pages are mapped where they lie, and relatives share their copies of others.
    fn lay_out(&mut self, space: SpaceId, range: Range<u64>, may_copy: bool) -> Layout {
        // Only a fault log has us look at what reading holes has taken, however the program goes on. And if that
        // log overruns, we may read all of a space's holes at once.
        if self.has_many_copies()
            && self.sparse_slots != SparseSlots::Shunned
            && self.platform.tracking() == Tracking::Logged
            && let Some(layout) = self.image.lay_out_sparse(space.object(), range.clone())
            && self.image.granules(space.object()).nth((self.page_limit / GRANULE) as usize).is_none()
        {
            self.sparse_slots = SparseSlots::Mapped;
            return layout;
        }
        let allowed =
            if may_copy && self.has_many_copies() { self.image.touched_bytes() + ALLOWANCE / 2 } else { 0 };
        self.image.lay_out_to_share(space.object(), range, allowed)
    }

    pub(super) fn has_many_copies(&self) -> bool {
        self.uncharged + self.image.assembled_bytes() > ALLOWANCE / 8
    }

    /// For a window that is about to be opened.
    pub(super) fn plan_private(
        &mut self,
        space: SpaceId,
        range: Range<u64>,
        layout: Layout,
        access: Access,
    ) -> Result<(PrivateMapping, Window), Error> {
        let (object, origin) = (space.object(), Some(Origin::in_image(&layout, &range, access)));
        let Layout { offset, to_copy, pin, tally, is_sparse } = layout;
        let pages =
            Vec::from_iter(range.clone().step_by(PAGE as usize).filter(|&it| to_copy.get(position(it))));
        let mut copies = Vec::new();
        for run in pages.chunk_by(|page, next| page + PAGE == *next) {
            let mut bytes = vec![0; run.len() * PAGE as usize];
            self.image.read(object, run[0], &mut bytes)?;
            copies.push((run[0], bytes));
        }
        let source = offset.map(|offset| self.lent_image().map(|file| (file, offset))).transpose()?;
        // A child that has got this far is going through its parent's heap, as a save does.
        let is_read_ahead = pin.is_some() && !is_sparse && self.windows.count(space) > MANY_WINDOWS;
        let mapping = PrivateMapping { range: range.clone(), source, copies, access, is_read_ahead };
        let shows = Shows::Private { object, over_zeros: source.is_none() };
        self.note_uncharged(space, pages.len() as u64 * PAGE);
        Ok((mapping, Window { _holds: [pin, tally], origin, ..Window::new(range, shows, access.write) }))
    }

    /// Ships the drafts in a range that is about to be unmapped. Threads may be running, and can write there no more.
    pub fn save_drafts(&mut self, space: SpaceId, range: &Range<u64>) -> Result<(), Error> {
        let windows = self.windows_within(space, range, Window::may_have_drafts);
        if windows.is_empty() {
            return Ok(());
        }
        let process = self.process_of(space)?;
        let wide = Vec::from_iter(windows.iter().filter(|it| !it.is_narrow).cloned());
        let blanks = self.blanks.within(space, range, Window::may_have_drafts);
        for run in runs_of(&wide).chain(runs_of(&blanks)) {
            self.platform.set_access(process, &run, READ_ONLY)?;
        }
        self.gather_suspects(space, &windows)?;
        self.suspect_unlogged(space, runs_of(&windows))?;
        let pages =
            Vec::from_iter(windows.iter().flat_map(|window| suspects_in(&self.spaces[&space], window)));
        self.ship(&pages, Some(space))
    }

    /// Has a space's threads see zeros in a range, once the image does.
    pub(super) fn discard_drafts(&mut self, object: ObjectId, range: &Range<u64>) -> Result<(), Error> {
        let space = SpaceId::owning(object);
        let windows = self.windows_within(space, range, Window::is_private);
        // Programs free and reuse such pages all the time, and need not pay for a new window.
        let can_stay = |window: &Window| matches!(window.shows, Shows::Private { over_zeros: true, .. });
        if !windows.is_empty() && !(range.start | range.end).is_multiple_of(PAGE) {
            Err(Error::lie("it zeroed part of a private page"))
        } else if self.platform.tracking() == Tracking::Logged && windows.iter().all(can_stay) {
            runs_of(&windows).try_for_each(|run| Ok(self.platform.discard(self.process_of(space)?, &run)?))
        } else {
            runs_of(&windows).try_for_each(|run| self.unmap(space, run))
        }
    }

    /// For the kernel, in a window that may have drafts. The program may be writing the same pages.
    pub(super) fn write_drafts(&mut self, space: SpaceId, address: u64, bytes: &[u8]) -> Result<(), Error> {
        let process = self.process_of(space)?;
        let pages = address - address % PAGE..(address + bytes.len() as u64).next_multiple_of(PAGE);
        if self.platform.tracking() == Tracking::Trapped {
            for window in self.windows_within(space, &pages, Window::may_have_drafts) {
                self.platform.set_protected(process, window.range, false)?;
            }
        }
        pages.step_by(PAGE as usize).for_each(|page| self.suspect(space, page));
        Ok(self.platform.write_memory(process, address, bytes)?)
    }

    /// The parts of some of a space's windows that lie in a range.
    pub(super) fn windows_within(
        &self,
        space: SpaceId,
        range: &Range<u64>,
        wanted: fn(&Window) -> bool,
    ) -> Vec<Window> {
        self.windows.within(space, range, wanted)
    }

    /// For drafts that the image has no page of its own for, and so doesn't count against the limit.
    pub(super) fn note_uncharged(&mut self, space: SpaceId, bytes: u64) {
        if let Some(space) = self.spaces.get_mut(&space) {
            space.uncharged += bytes;
            self.uncharged += bytes;
        }
    }

    pub(super) fn lent_image(&mut self) -> Result<LentFile, Error> {
        if let Some(file) = self.lent_image {
            return Ok(file);
        }
        let file = self.image.pages_file().map_err(image::Error::from)?;
        Ok(*self.lent_image.insert(self.platform.lend(file.as_fd())?))
    }
}

/// The ranges that windows cover without a gap.
pub(super) fn runs_of(windows: &[Window]) -> impl Iterator<Item = Range<u64>> {
    let runs = windows.chunk_by(|window, next| window.range.end == next.range.start);
    runs.map(|run| run[0].range.start..run[run.len() - 1].range.end)
}
