//! Private memory, which the program writes without trapping.
//!
//! It is mapped privately over the image, so the host keeps each written page as a *draft*, and the image
//! still holds what was last shipped. A cut *collects* the drafts that were written since the last one.
//! Wherever there may be a draft, the kernel reaches memory through the host process, and not the image.

use std::collections::BTreeMap;
use std::ops::Range;

use image::{GRANULE, PAGE};
use kernel::SpaceId;
use platform::Tracking;
use rustc_hash::FxHashMap;
use sabotage::Bug;
use smallvec::SmallVec;
use state::ObjectId;

use super::Host;
use super::heat::Heat;
use super::paging::EVERYWHERE;
use crate::Error;

/// Drafts are kept after they are collected, since writing to one costs half as much as making it.
/// They may take this much, or this part of the image.
const ALLOWANCE: u64 = 16 << 20;
const PART_OF_IMAGE: u64 = 4;
/// As many pages as are read at once, and then still in the cache when they are compared.
const BATCH: usize = 16;

type PageBits = [u64; (GRANULE / PAGE / 64) as usize];

/// Which pages have drafts that have been collected, by the address of their granule.
#[derive(Default)]
pub(super) struct Drafts {
    granules: BTreeMap<(SpaceId, u64), PageBits>,
    bytes: u64,
    /// Granules are discarded in turn, from here.
    next_to_go: Option<(SpaceId, u64)>,
    /// Whether the next cut is to keep no more than the part of the image, however little that is.
    is_sparing: bool,
    heat: FxHashMap<SpaceId, Heat>,
    buffer: Vec<u8>,
}

impl Drafts {
    fn note(&mut self, space: SpaceId, page: u64) {
        let (word, bit) = place_in_granule(page);
        let bits = self.granules.entry((space, page - page % GRANULE)).or_default();
        self.bytes += if bits[word] & bit == 0 { PAGE } else { 0 };
        bits[word] |= bit;
    }

    pub fn forget(&mut self, space: SpaceId, range: &Range<u64>) {
        self.heat.entry(space).and_modify(|heat| heat.forget(range));
        let overlapping = (space, range.start - range.start % GRANULE)..(space, range.end);
        let emptied = self.granules.extract_if(overlapping, |&(_, start), bits| {
            for page in (range.start.max(start)..range.end.min(start + GRANULE)).step_by(PAGE as usize) {
                let (word, bit) = place_in_granule(page);
                self.bytes -= if bits[word] & bit == 0 { 0 } else { PAGE };
                bits[word] &= !bit;
            }
            *bits == PageBits::default()
        });
        emptied.for_each(drop);
    }

    pub fn forget_space(&mut self, space: SpaceId) {
        self.forget(space, &EVERYWHERE);
        self.heat.remove(&space);
    }

    fn take_turn(&mut self) -> Option<(SpaceId, Range<u64>)> {
        let later = self.next_to_go.and_then(|from| self.granules.range(from..).next());
        let (&(space, start), _) = later.or(self.granules.first_key_value())?;
        self.next_to_go = Some((space, start + GRANULE));
        Some((space, start..start + GRANULE))
    }
}

fn place_in_granule(address: u64) -> (usize, u64) {
    let page = address % GRANULE / PAGE;
    (page as usize / 64, 1 << (page % 64))
}

fn pages_in(ranges: &[Range<u64>]) -> impl Iterator<Item = u64> {
    ranges.iter().flat_map(|range| range.clone().step_by(PAGE as usize))
}

impl Host {
    /// Brings the image up to date, just before a cut. No thread may be running.
    pub fn collect_drafts(&mut self) -> Result<(), Error> {
        while let Some(process) = self.platform.suspected_process() {
            let space = self.space_in(process);
            let mut heat = self.paging.drafts.heat.remove(&space).unwrap_or_default();
            heat.begin_cut(self.platform.suspects_in(process));
            let written = self.platform.take_written(process, heat.open_pages())?;
            self.collect(space, &heat.with_written(pages_in(&written)), |host, page, bytes| {
                // Any sooner, the bug would end most programs as they start.
                let is_missed = host.image.index() > 200 && sabotage::strikes_now_and_then(Bug::MissWrite);
                if heat.cools(page, !is_missed && host.image.ship(space.object(), page, bytes)?) {
                    host.platform.protect(process, page..page + PAGE, Tracking::Drafted)?;
                }
                Ok(())
            })?;
            self.paging.drafts.heat.insert(space, heat);
        }
        let least = if std::mem::take(&mut self.paging.drafts.is_sparing) { 0 } else { ALLOWANCE };
        while self.paging.drafts.bytes > least.max(self.image.touched_bytes() / PART_OF_IMAGE)
            && let Some((space, granule)) = self.paging.drafts.take_turn()
        {
            self.discard_drafts(space, granule)?;
        }
        Ok(())
    }

    /// Compares drafts with the image from `cursor` on, just after they were collected, and ships those that
    /// differ. Returns how many did, and leaves no cursor at the end. All other memory *is* the image.
    pub fn scrub_drafts(
        &mut self,
        cursor: &mut Option<(SpaceId, u64)>,
        budget: &mut u64,
    ) -> Result<u64, Error> {
        let mut differences = 0;
        while *budget > 0 && cursor.is_some() {
            let Some((space, window)) = cursor.take().and_then(|from| self.paging.windows.next_drafted(from))
            else {
                break;
            };
            let range =
                window.start..window.end.min(window.start.saturating_add((*budget / PAGE).max(1) * PAGE));
            let pages = self.platform.drafts_in(self.spaces[&space].process, range.clone())?;
            self.collect(space, &pages, |host, page, bytes| {
                let mut held = [0; PAGE as usize];
                host.image.read(space.object(), page, &mut held)?;
                if held != *bytes {
                    differences += 1;
                    host.image.ship(space.object(), page, bytes)?;
                }
                Ok(())
            })?;
            // Asking which pages have drafts costs about as much as comparing one in eight.
            let cost = (pages.len() as u64 * PAGE).max((range.end - range.start) / 8).max(4 * PAGE);
            (*cursor, *budget) = (Some((space, range.end)), budget.saturating_sub(cost));
        }
        Ok(differences)
    }

    /// While the service is past its memory limit: the space that has done most to take it there.
    pub fn take_greediest(&mut self) -> Option<SpaceId> {
        if self.image.touched_bytes() <= self.page_limit {
            self.over_limit.clear();
        }
        let (&space, _) = self.over_limit.iter().max_by_key(|(_, charged)| **charged)?;
        self.over_limit.remove(&space);
        Some(space)
    }

    pub fn spare_drafts(&mut self) {
        self.paging.drafts.is_sparing = true;
    }

    /// Brings the image up to date with part of a space. If that has drafts, its threads stop until the
    /// scheduler next runs.
    pub(super) fn collect_drafts_in(&mut self, space: SpaceId, range: Range<u64>) -> Result<(), Error> {
        if self.paging.windows.drafted(space, range.clone()).next().is_some() {
            let process = self.spaces[&space].process;
            self.platform.halt(process)?;
            let written = self.platform.take_written_in(process, &[range])?;
            // Written and not shipped, since they may yet be unmapped in this epoch.
            self.collect(space, &Vec::from_iter(pages_in(&written)), |host, page, bytes| {
                Ok(host.image.write(space.object(), page, bytes)?)
            })?;
        }
        Ok(())
    }

    /// Has the program see the image again, whatever it wrote.
    pub(super) fn discard_drafts(&mut self, space: SpaceId, range: Range<u64>) -> Result<(), Error> {
        for part in self.paging.windows.drafted(space, range.clone()) {
            self.platform.discard_drafts(self.spaces[&space].process, part)?;
        }
        self.paging.drafts.forget(space, &range);
        Ok(())
    }

    /// Reads drafts, and has `store` put each in the image.
    fn collect(
        &mut self,
        space: SpaceId,
        pages: &[u64],
        mut store: impl FnMut(&mut Self, u64, &[u8; PAGE as usize]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let charged = self.image.touched_bytes();
        let mut buffer = std::mem::take(&mut self.paging.drafts.buffer);
        buffer.resize(BATCH * PAGE as usize, 0);
        for batch in pages.chunks(BATCH) {
            let runs = batch.chunk_by(|page, next| page + PAGE == *next);
            let runs: SmallVec<[_; BATCH]> = runs.map(|run| run[0]..run[run.len() - 1] + PAGE).collect();
            let bytes = &mut buffer[..batch.len() * PAGE as usize];
            self.image.prefetch(space.object(), batch);
            if !self.read_through_process(space, &runs, bytes)? {
                break;
            }
            for (&page, bytes) in batch.iter().zip(bytes.as_chunks().0) {
                self.paging.drafts.note(space, page);
                store(self, page, bytes)?;
            }
        }
        self.paging.drafts.buffer = buffer;
        // A page that was only read before, or that a relative shares, is charged no earlier than this.
        if self.image.touched_bytes() > charged.max(self.page_limit) {
            *self.over_limit.entry(space).or_default() += self.image.touched_bytes() - charged;
        }
        Ok(())
    }

    /// Reads what the program would.
    pub(super) fn read_as_drafted(
        &mut self,
        object: ObjectId,
        mut offset: u64,
        mut into: &mut [u8],
    ) -> Result<(), Error> {
        while !into.is_empty() {
            let (space, length) = self.next_piece(object, offset, into.len());
            let piece = into.split_off_mut(..length).expect("it is no longer than the rest");
            let range = offset..offset + length as u64;
            match space {
                Some(space) if self.read_through_process(space, std::slice::from_ref(&range), piece)? => {}
                _ => self.image.read(object, offset, piece)?,
            }
            offset = range.end;
        }
        Ok(())
    }

    /// Writes where the program will see it, even if it is running.
    pub(super) fn write_as_drafted(
        &mut self,
        object: ObjectId,
        mut offset: u64,
        mut bytes: &[u8],
    ) -> Result<(), Error> {
        while !bytes.is_empty() {
            let (space, length) = self.next_piece(object, offset, bytes.len());
            let piece = bytes.split_off(..length).expect("it is no longer than the rest");
            let range = offset..offset + length as u64;
            match space.map(|space| self.spaces[&space].process) {
                Some(process) if self.platform.write_memory(process, offset, piece)? == Some(false) => {
                    self.image.charge_pages(object, range.clone())?;
                    require_whole(self.platform.write_memory(process, offset, piece)?)?;
                }
                Some(_) => {}
                None => self.image.write(object, offset, piece)?,
            }
            offset = range.end;
        }
        Ok(())
    }

    /// How many of these bytes are reached in one way, and through which space if not in the image.
    fn next_piece(&self, object: ObjectId, offset: u64, length: usize) -> (Option<SpaceId>, usize) {
        let Some(space) = self.owner_of(object) else { return (None, length) };
        match self.paging.windows.drafted(space, offset..offset + length as u64).next() {
            Some(part) if part.start == offset => (Some(space), (part.end - offset) as usize),
            Some(part) => (None, (part.start - offset) as usize),
            None => (None, length),
        }
    }

    /// The space whose private memory this is, if that has a host process.
    pub(super) fn owner_of(&self, object: ObjectId) -> Option<SpaceId> {
        Some(SpaceId::owning(object)).filter(|space| self.spaces.contains_key(space))
    }

    /// Says whether it could: not if the process has been wrecked, and its drafts are gone.
    fn read_through_process(
        &mut self,
        space: SpaceId,
        ranges: &[Range<u64>],
        into: &mut [u8],
    ) -> Result<bool, Error> {
        let process = self.spaces[&space].process;
        let mut outcome = self.platform.read_memory(process, ranges, into)?;
        if outcome == Some(false) {
            ranges.iter().try_for_each(|range| self.image.populate(space.object(), range.clone()))?;
            outcome = self.platform.read_memory(process, ranges, into)?;
        }
        require_whole(outcome).map(|()| outcome.is_some())
    }
}

/// With no hole in the way, only the machine can make a transfer fail.
fn require_whole(outcome: Option<bool>) -> Result<(), Error> {
    if outcome == Some(false) { Err(Error::Unreachable) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_draft_counts_once_until_it_is_forgotten() {
        let (mut drafts, space) = (Drafts::default(), SpaceId(1));
        [0, PAGE, PAGE, GRANULE].into_iter().for_each(|page| drafts.note(space, page));
        assert_eq!(drafts.bytes, 3 * PAGE);
        drafts.forget(space, &(PAGE..u64::MAX));
        assert_eq!((drafts.bytes, drafts.take_turn()), (PAGE, Some((space, 0..GRANULE))));
    }
}
