//! Finding the pages that have been written, and bringing the image up to date with them.

use std::ops::Range;

use image::PAGE;
use kernel::SpaceId;
use platform::{CarrierId, Tracking, ticks_in_a_signal};
use runtime::protocol::Writes;
use state::ObjectId;

use super::comparing::is_missed;
use super::hot_pages::HotPages;
use super::live::position;
use super::private::{READ_ONLY, runs_of};
use super::windows::{Shows, Window};
use super::{EVERYWHERE, Memory};
use crate::Error;

/// How many logs of carriers that have stopped are read at a glance.
const GLANCED: usize = 16;

/// A page of an object, by its offset.
pub(super) type PageName = (ObjectId, u64);

impl Memory {
    /// The carrier may write pages from now until the next cut.
    pub fn note_running(&mut self, carrier: CarrierId) {
        if let Some(&space) = self.space_in.get(&carrier.process())
            && self.stirred.insert(carrier)
        {
            self.spaces.entry(space).and_modify(|space| space.has_run = true);
            self.to_glance_at.push_back(carrier);
        }
    }

    /// At most how much the image would change if it were brought up to date, as of the last look at the logs.
    pub fn unshipped_bytes(&self) -> u64 {
        (self.suspects + self.dirty.len() as u64) * PAGE
    }

    /// Only a cut can tell. A program that is just within its limit must not be cut for every page.
    pub fn may_be_over_limit(&self) -> bool {
        const SLACK: u64 = 1 << 20;
        self.unshipped_bytes() > self.page_limit.saturating_sub(self.image.touched_bytes()) + SLACK
    }

    /// Reads the logs of the carriers that are awake, and in turn those of some that have been.
    pub fn glance(&mut self, cpus: usize) {
        for carrier in self.platform.awake_carriers(cpus) {
            self.note_running(carrier);
            self.read_fault_log(carrier);
        }
        for _ in 0..self.to_glance_at.len().min(GLANCED) {
            self.read_fault_log(self.to_glance_at[0]);
            self.to_glance_at.rotate_left(1);
        }
    }

    fn read_fault_log(&mut self, carrier: CarrierId) {
        let Some(space) = self.space_in.get(&carrier.process()).and_then(|it| self.spaces.get_mut(it)) else {
            return;
        };
        let (before, windows) = (space.suspects.len(), &self.windows);
        let id = self.space_in[&carrier.process()];
        // Faults on code are logged too. All others count: a window may have closed since, or may be writable by the
        // time that the host resolves the fault.
        let lost = self
            .platform
            .read_faults(carrier, |page| _ = !windows.is_code(id, page) && space.suspects.insert(page));
        space.lost += lost;
        if space.suspects.len() + lost > before {
            self.platform.set_ticks_in_a_signal(carrier, ticks_in_a_signal(self.most_unwatched));
        }
        self.suspects += space.suspects.len() - before + lost;
    }

    pub(super) fn suspect(&mut self, space: SpaceId, page: u64) {
        self.suspects +=
            u64::from(self.spaces.get_mut(&space).is_some_and(|space| space.suspects.insert(page)));
    }

    /// No scan can tell any more what was written through these windows, so every suspect counts.
    pub(super) fn note_closed(&mut self, id: SpaceId, closed: &[Window]) -> Result<(), Error> {
        self.gather_suspects(id, closed)?;
        let shared = || closed.iter().filter(|window| !window.is_private() && window.is_writable);
        if shared().next().is_some()
            && self.platform.tracking() == Tracking::Logged
            && self.platform.has_unlogged_faults(self.process_of(id)?)?
        {
            let pages = |window: &Window| {
                Vec::from_iter(
                    window.range.clone().step_by(PAGE as usize).filter_map(|at| window.writable_page(at)),
                )
            };
            self.dirty.extend(shared().flat_map(pages));
        }
        self.dirty.extend(shared().flat_map(|window| suspects_in(&self.spaces[&id], window)));
        Ok(())
    }

    /// For ranges that are still mapped, and can be written no more: makes suspects of the pages that no log names.
    pub(super) fn suspect_unlogged(
        &mut self,
        id: SpaceId,
        ranges: impl Iterator<Item = Range<u64>>,
    ) -> Result<(), Error> {
        let process = self.process_of(id)?;
        if self.platform.tracking() == Tracking::Logged && self.platform.has_unlogged_faults(process)? {
            self.scan(process, ranges)?.into_iter().for_each(|page| self.suspect(id, page));
        }
        Ok(())
    }

    /// For live pages that are about to be unmapped. The host may log a thread's fault on one only after the mapping
    /// is gone, though another thread has meanwhile written that page without a fault. So only a scan finds them all.
    pub(super) fn suspect_ahead_of_logs(
        &mut self,
        id: SpaceId,
        range: &Range<u64>,
        own_writes: Writes,
    ) -> Result<(), Error> {
        let process = self.process_of(id)?;
        if self.platform.tracking() == Tracking::Trapped || self.platform.carriers_of(process).count() < 2 {
            return Ok(());
        }
        let mut windows = self.windows_within(id, range, |window| window.is_writable && !window.is_private());
        windows.retain(|window| {
            own_writes == Writes::Kept || !matches!(window.shows, Shows::Shared(it, _) if it == id.object())
        });
        runs_of(&windows).try_for_each(|run| self.platform.set_access(process, &run, READ_ONLY))?;
        self.scan(process, runs_of(&windows))?.into_iter().for_each(|page| self.suspect(id, page));
        Ok(())
    }

    /// Has the next cut scan every space whole, and so watch all of their pages again.
    pub(super) fn suspect_everything(&mut self) {
        self.spaces.values_mut().for_each(|space| space.lost += 1);
        self.suspects += self.spaces.len() as u64;
    }

    /// For windows that can be written no more: makes suspects of all pages that were.
    pub(super) fn gather_suspects(&mut self, id: SpaceId, windows: &[Window]) -> Result<(), Error> {
        self.platform.carriers_of(self.process_of(id)?).for_each(|carrier| self.read_fault_log(carrier));
        for window in windows {
            let space = self.spaces.get_mut(&id).expect("it has a process");
            space.hot.forget(&window.range).into_iter().for_each(|page| self.suspect(id, page));
        }
        Ok(())
    }

    /// Ships all that has changed, just before a cut. No thread may be running.
    /// The image's pages are then of no use until [`patch_shipped`](image::Image::patch_shipped).
    pub fn collect(&mut self) -> Result<(), Error> {
        self.is_collecting = true;
        let outcome = self.collect_all();
        self.is_collecting = false;
        outcome
    }

    fn collect_all(&mut self) -> Result<(), Error> {
        let mut spaces =
            Vec::from_iter(self.stirred.drain().filter_map(|it| self.space_in.get(&it.process())).copied());
        self.to_glance_at.clear();
        spaces.sort_unstable();
        spaces.dedup();
        spaces.into_iter().try_for_each(|space| self.collect_from(space))?;
        if self.suspects > 0 {
            // The kernel had them mapped, and no thread ran.
            let rest = self.spaces.iter().filter(|(_, space)| !space.suspects.is_empty() || space.lost > 0);
            Vec::from_iter(rest.map(|(id, _)| *id))
                .into_iter()
                .try_for_each(|space| self.collect_from(space))?;
        }
        self.charged_suspects = 0;
        let dirty = Vec::from_iter(std::mem::take(&mut self.dirty));
        self.ship(&dirty, None)
    }

    /// Compares what a space's threads have written, and watches those pages again. None of them may be running.
    pub(super) fn collect_from(&mut self, id: SpaceId) -> Result<(), Error> {
        let Ok(process) = self.process_of(id) else { return Ok(()) };
        self.platform.carriers_of(process).for_each(|carrier| self.read_fault_log(carrier));
        let space = self.spaces.get_mut(&id).expect("it has a process");
        let (mut suspects, lost) = (space.suspects.take(), std::mem::take(&mut space.lost));
        self.suspects -= suspects.len() as u64 + lost;
        let mut hot = std::mem::take(&mut space.hot);
        hot.begin_cut(&mut suspects, (self.most_unwatched / PAGE) as usize, |page| {
            self.windows.at(id, page).is_some_and(|window| window.is_writable)
        });

        let (scanned, unprotected) = match self.platform.tracking() {
            Tracking::Trapped => {
                suspects.retain(|&page| self.windows.at(id, page).is_some_and(|it| it.is_writable));
                (Vec::new(), suspects)
            }
            Tracking::Logged if self.platform.take_unlogged_faults(process)? || lost > 0 => {
                (self.scan(process, [EVERYWHERE].into_iter())?, Vec::new())
            }
            Tracking::Logged => self.find_written(id, &suspects, &hot)?,
        };

        let written = hot.with_written(scanned.into_iter().chain(unprotected.iter().copied()));
        let verdicts =
            self.protect_during(process, &unprotected, |memory| memory.ship_written(id, written, &hot))?;
        let cooled = hot.cool(&verdicts);
        self.spaces.get_mut(&id).expect("it has a process").hot = hot;
        self.protect(process, &cooled)
    }

    /// Ships the pages at some rising addresses, as far as they can be written, and says which have changed.
    fn ship_written(
        &mut self,
        id: SpaceId,
        addresses: Vec<u64>,
        hot: &HotPages,
    ) -> Result<Vec<(u64, bool)>, Error> {
        let (addresses, pages): (Vec<u64>, Vec<PageName>) =
            self.windows.writable_pages(id, addresses).unzip();
        let verdicts = Vec::from_iter(addresses.into_iter().zip(self.compare(&pages, Some(id))?));
        for (&(at, has_changed), (object, _)) in verdicts.iter().zip(pages) {
            if !has_changed
                && object == id.object()
                && !hot.is_open(at)
                && self.live.get(object, at).is_none()
            {
                self.note_uncharged(id, self.image.growth_from_writing(object, at..at + PAGE));
            }
        }
        Ok(verdicts)
    }

    pub(super) fn collect_dirty(&mut self, object: ObjectId, bytes: Range<u64>) -> Result<(), Error> {
        let dirty =
            Vec::from_iter(self.dirty.extract_if((object, bytes.start)..(object, bytes.end), |_| true));
        self.ship(&dirty, None)
    }

    /// Has the image count all that has been written so far. Threads may be running, so it all stays suspect.
    pub(super) fn charge_suspects(&mut self) -> Result<(), Error> {
        self.to_glance_at.clone().into_iter().for_each(|carrier| self.read_fault_log(carrier));
        if self.charged_suspects != self.suspects {
            for id in Vec::from_iter(self.spaces.keys().copied()) {
                let space = &self.spaces[&id];
                let pages: Vec<PageName> = match space.lost {
                    0 => space
                        .suspects
                        .iter()
                        .filter_map(|at| self.windows.at(id, at)?.writable_page(at))
                        .collect(),
                    _ => self
                        .windows
                        .overlapping(id, &EVERYWHERE)
                        .flat_map(|it| suspects_in(space, it))
                        .collect(),
                };
                self.ship(&pages, Some(id))?;
            }
            self.charged_suspects = self.suspects;
        }
        let dirty = Vec::from_iter(std::mem::take(&mut self.dirty));
        self.ship(&dirty, None)
    }

    /// Brings the image up to date with live pages, and with the `writer`'s drafts.
    pub(super) fn ship(&mut self, pages: &[PageName], writer: Option<SpaceId>) -> Result<(), Error> {
        let mut pages = pages.to_vec();
        pages.sort_unstable();
        pages.dedup();
        self.compare(&pages, writer).map(drop)
    }

    /// As `ship`, for drafts that are in order. Says for each page whether it has changed.
    fn compare(&mut self, pages: &[PageName], writer: Option<SpaceId>) -> Result<Vec<bool>, Error> {
        let mut verdicts = Vec::with_capacity(pages.len());
        for run in pages.chunk_by(|page, next| page.0 == next.0 && page.1 < next.1) {
            let object = run[0].0;
            if self.image.is_file(object) {
                for page in run {
                    verdicts.push(self.ship_live(*page, writer.unwrap_or(SpaceId::owning(object)))?);
                }
            } else {
                verdicts.extend(self.ship_in_memory(
                    object,
                    &Vec::from_iter(run.iter().map(|it| it.1)),
                    writer,
                )?);
            }
        }
        Ok(verdicts)
    }

    fn ship_live(&mut self, (object, offset): PageName, writer: SpaceId) -> Result<bool, Error> {
        let (charged, mut bytes) = (self.image.touched_bytes(), [0; PAGE as usize]);
        let has_changed = !is_missed(self)
            && self.read_live(object, offset, &mut bytes)?
            && self.ship_page(object, offset, &bytes)?;
        self.blame(writer, charged);
        Ok(has_changed)
    }

    /// For whatever the image has grown past the limit since it took `charged` bytes.
    pub(super) fn blame(&mut self, writer: SpaceId, charged: u64) {
        if let excess @ 1.. = self.image.touched_bytes().saturating_sub(charged.max(self.page_limit)) {
            *self.over_limit.entry(writer).or_default() += excess;
        }
    }

    /// Says whether the page is live.
    pub(super) fn read_live(
        &self,
        object: ObjectId,
        offset: u64,
        into: &mut [u8; PAGE as usize],
    ) -> Result<bool, Error> {
        let Some(granule) = self.live.get(object, offset).filter(|it| !it.absent.get(position(offset)))
        else {
            return Ok(false);
        };
        match granule.filled.get(position(offset)) {
            true => self.live.memory.read_into(granule.place(offset), into),
            false => self.live.memory.read_sparse(granule.place(offset), into)?,
        }
        Ok(true)
    }

    pub(super) fn ship_page(
        &mut self,
        object: ObjectId,
        offset: u64,
        bytes: &[u8; PAGE as usize],
    ) -> Result<bool, Error> {
        let has_changed = self.image.ship(object, offset, bytes)?;
        if has_changed && let Some(granule) = self.live.get_mut(object, offset) {
            granule.filled.set(position(offset), true);
        }
        Ok(has_changed)
    }

    /// While the service is past its memory limit: the space that has done most to take it there.
    pub fn take_greediest(&mut self) -> Option<SpaceId> {
        let greediest = self.over_limit.drain().max_by_key(|(_, charged)| *charged);
        greediest.filter(|_| self.image.touched_bytes() > self.page_limit).map(|(space, _)| space)
    }
}

/// The pages that may have been written through a window.
pub(super) fn suspects_in(space: &super::Space, window: &Window) -> Vec<PageName> {
    let pages = window.is_writable.then(|| window.range.clone().step_by(PAGE as usize)).into_iter().flatten();
    let suspects = pages.filter(|page| space.lost > 0 || space.suspects.contains(*page));
    suspects.filter_map(|page| window.writable_page(page)).collect()
}
