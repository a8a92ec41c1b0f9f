//! The kernel's operations on objects. Each page is changed where its bytes are: in a process, live, or else in the image.

use std::ops::Range;

use image::{GRANULE, Image, OBJECT_LIMIT, PAGE};
use kernel::SpaceId;
use platform::Tracking;
use state::ObjectId;

use super::comparing::Occasion;
use super::live::granule_start;
use super::mappings::{Beneath, HostMapping, Kind, runs_of};
use super::{Memory, pages_of};
use crate::Error;

const ALL: Range<u64> = 0..OBJECT_LIMIT;

/// Where the latest bytes of a page are.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Place {
    Image,
    /// At this offset in their memfd.
    Live(u64),
    /// In a private mapping that may have copies.
    Process,
}

impl Place {
    fn after(self, bytes: usize) -> Self {
        if let Self::Live(offset) = self { Self::Live(offset + bytes as u64) } else { self }
    }
}

impl Memory {
    /// No thread that can write the original is running.
    pub fn clone_object(&mut self, original: ObjectId, copy: ObjectId) -> Result<(), Error> {
        self.collect_from(SpaceId::owning(original), Occasion::BetweenCuts)?;
        self.collect_dirty(original, ALL)?;
        self.change_image(original, |image| image.clone_object(original, copy))
    }

    /// For a change that may add to the image's tables, which is the doing of the object's space.
    fn change_image(
        &mut self,
        object: ObjectId,
        change: impl FnOnce(&mut Image) -> Result<(), image::Error>,
    ) -> Result<(), Error> {
        let before = self.image.counted_bytes();
        change(&mut self.image)?;
        self.accounting.blame(SpaceId::owning(object), before, self.image.counted_bytes());
        Ok(())
    }

    /// As of its space's last `clone_object` or cut, if not later.
    pub fn written_ranges(&mut self, object: ObjectId) -> Result<Vec<Range<u64>>, Error> {
        const MOST_IN_AN_ANSWER: usize = 1 << 20;
        self.collect_dirty(object, ALL)?;
        Ok(self.image.written_ranges(object).into_iter().take(MOST_IN_AN_ANSWER).collect())
    }

    pub fn drop_object(&mut self, object: ObjectId) -> Result<(), Error> {
        self.discard_live(object, ALL)?;
        self.accounting.forget_blame(SpaceId::owning(object));
        Ok(self.image.drop_object(object)?)
    }

    pub fn zero(&mut self, object: ObjectId, bytes: Range<u64>) -> Result<(), Error> {
        let within = bytes.start.min(OBJECT_LIMIT)..bytes.end.min(OBJECT_LIMIT);
        self.discard_private_copies(object, &within)?;
        self.discard_live(object, within)?;
        self.change_image(object, |image| image.zero(object, bytes))
    }

    pub fn move_pages(&mut self, object: ObjectId, from: Range<u64>, to: u64) -> Result<(), Error> {
        let length =
            from.end.checked_sub(from.start).filter(|_| from.end <= OBJECT_LIMIT && to <= OBJECT_LIMIT);
        let onto = to..to + length.ok_or(image::Error::BadRange)?;
        let is_mapped = |range: &Range<u64>| {
            self.mappings.showing(object, range.clone()).next().is_some()
                || !self.mappings.within(SpaceId::owning(object), range, HostMapping::is_private).is_empty()
        };
        if is_mapped(&from) || is_mapped(&onto) {
            return Err(Error::lie("it moved pages that are mapped"));
        }
        for part in self.live.overlapping(object, &onto) {
            if self.live.get(object, part.start).is_some_and(|granule| granule.is_own_memory()) {
                self.evict(object, part.start)?;
            }
        }
        self.collect_dirty(object, from.clone())?;
        self.change_image(object, |image| image.move_range(object, from.clone(), to))?;
        self.discard_live(object, from)?;
        self.discard_live(object, onto.clone())?;
        for part in self.live.overlapping(object, &onto) {
            self.live.note_only_in_image(&self.image, object, part);
        }
        Ok(())
    }

    pub fn read(&mut self, object: ObjectId, offset: u64, into: &mut [u8]) -> Result<(), Error> {
        for (place, at, part) in self.runs(object, offset, into.len())? {
            match place {
                Place::Image => self.image.read(object, at, &mut into[part])?,
                Place::Live(place) => self.live.memory().read_sparse(place, &mut into[part])?,
                Place::Process => {
                    let (process, range) =
                        (self.mappings.process_of(SpaceId::owning(object))?, at..at + part.len() as u64);
                    self.platform.read_memory(process, std::slice::from_ref(&range), &mut into[part])?;
                }
            }
        }
        Ok(())
    }

    pub fn write(&mut self, object: ObjectId, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        for (place, at, part) in self.runs(object, offset, bytes.len())? {
            let (space, range) = (SpaceId::owning(object), at..at + part.len() as u64);
            match place {
                Place::Image => {
                    let read_only = self.mappings.within(space, &range, HostMapping::is_private);
                    read_only.into_iter().try_for_each(|mapping| self.unmap(space, mapping.range))?;
                    self.image.write(object, at, &bytes[part])?;
                }
                Place::Live(place) => {
                    self.dirty.mark_dirty(pages_of(at - at % PAGE..range.end).map(|page| (object, page)));
                    self.live.memory().write_unmapped(place, &bytes[part])?;
                }
                Place::Process => self.write_private_copies(space, at, &bytes[part])?,
            }
        }
        Ok(())
    }

    /// Splits some bytes into runs that lie in one place each, with their offsets and their parts of the whole.
    fn runs(
        &self,
        object: ObjectId,
        offset: u64,
        length: usize,
    ) -> Result<Vec<(Place, u64, Range<usize>)>, Error> {
        let end = offset
            .checked_add(length as u64)
            .filter(|end| *end <= OBJECT_LIMIT)
            .ok_or(image::Error::BadRange)?;
        let mut runs: Vec<(Place, u64, Range<usize>)> = Vec::new();
        for page in (offset - offset % PAGE..end).step_by(PAGE as usize) {
            let (at, until) = (page.max(offset), (end.min(page + PAGE) - offset) as usize);
            let place = match self.mappings.at(SpaceId::owning(object), page) {
                Some(mapping) if mapping.is_private_and_writable() => Place::Process,
                _ => self.live.place(object, at).map_or(Place::Image, Place::Live),
            };
            match runs.last_mut() {
                Some((last, _, part)) if last.after(part.len()) == place => part.end = until,
                _ => runs.push((place, at, (at - offset) as usize..until)),
            }
        }
        Ok(runs)
    }

    /// About how much of an object is in pages that were written, those since the last cut included.
    pub fn object_bytes(&self, object: ObjectId) -> u64 {
        let id = SpaceId::owning(object);
        let is_new = |&page: &u64| {
            self.mappings.at(id, page).and_then(|mapping| mapping.writable_page(page)) == Some((object, page))
                && !self.image.holds_page(object, page)
        };
        let (suspects, lost) = self.dirty.suspects_of(id);
        let new = suspects.filter(is_new).count() as u64 + lost;
        self.image.object_bytes(object) + new * PAGE
    }

    /// Whether writing these bytes keeps the service within its memory limit.
    pub fn fits(&mut self, object: ObjectId, bytes: Range<u64>) -> Result<bool, Error> {
        let length = bytes.end.checked_sub(bytes.start).filter(|_| bytes.end <= OBJECT_LIMIT);
        let length = length.filter(|length| *length <= 64 * GRANULE).ok_or(image::Error::BadRange)?;
        if self.image.is_file(object) {
            return Ok(true);
        }
        let limit = self.accounting.page_limit();
        if self.image.touched_bytes() + self.dirty.uncharged_bytes() + 2 * PAGE + length <= limit {
            return Ok(true);
        }
        self.charge_suspects()?;
        let room = limit.saturating_sub(self.image.touched_bytes());
        Ok(self.image.growth_from_writing(object, bytes) <= room)
    }

    /// For the kernel, in writable private mappings. The program may be writing the same pages.
    fn write_private_copies(&mut self, space: SpaceId, address: u64, bytes: &[u8]) -> Result<(), Error> {
        let process = self.mappings.process_of(space)?;
        let pages = address - address % PAGE..(address + bytes.len() as u64).next_multiple_of(PAGE);
        if self.platform.tracking() == Tracking::Trapped {
            for mapping in self.mappings.within(space, &pages, HostMapping::is_private_and_writable) {
                self.platform.set_protected(process, mapping.range, false)?;
            }
        }
        self.dirty.suspect(space, pages_of(pages));
        Ok(self.platform.write_memory(process, address, bytes)?)
    }

    /// Has a space's threads see zeros in a range, once the image does.
    fn discard_private_copies(&mut self, object: ObjectId, range: &Range<u64>) -> Result<(), Error> {
        let space = SpaceId::owning(object);
        let mappings = self.mappings.within(space, range, HostMapping::is_private);
        // Programs free and reuse such pages all the time, and need not pay for a new mapping.
        let can_stay = |mapping: &HostMapping| matches!(mapping.kind, Kind::Private(_, Beneath::Zeros));
        if !mappings.is_empty() && !(range.start | range.end).is_multiple_of(PAGE) {
            Err(Error::lie("it zeroed part of a private page"))
        } else if self.platform.tracking() == Tracking::Logged && mappings.iter().all(can_stay) {
            runs_of(&mappings)
                .try_for_each(|run| Ok(self.platform.discard(self.mappings.process_of(space)?, &run)?))
        } else {
            runs_of(&mappings).try_for_each(|run| self.unmap(space, run))
        }
    }

    /// Zeroes the live pages of a range, and forgets that they were written.
    fn discard_live(&mut self, object: ObjectId, bytes: Range<u64>) -> Result<(), Error> {
        let whole_pages =
            |bytes: &Range<u64>| bytes.start.next_multiple_of(PAGE)..bytes.end - bytes.end % PAGE;
        self.dirty.take_dirty(object, whole_pages(&bytes));
        let mut unmapped = Vec::new();
        for part in self.live.overlapping(object, &bytes) {
            let start = granule_start(part.start);
            if part.end - part.start == GRANULE
                && self.mappings.showing(object, part.clone()).next().is_none()
            {
                unmapped.push((object, start));
                continue;
            }
            let place = self.live.note_zeroed((object, start), whole_pages(&part)) + (part.start - start);
            self.live.memory().erase(place..place + (part.end - part.start))?;
            if self.platform.tracking() == Tracking::Trapped {
                self.protect_holes(object, whole_pages(&part))?;
            }
        }
        self.live.remove(unmapped)
    }

    /// Linux may forget that a page is protected when it becomes a hole.
    fn protect_holes(&mut self, object: ObjectId, pages: Range<u64>) -> Result<(), Error> {
        for (space, addresses) in self.mappings.showing(object, pages).collect::<Vec<_>>() {
            if self.mappings.is_writable(space, addresses.start) {
                self.platform.set_protected(self.mappings.process_of(space)?, addresses, true)?;
            }
        }
        Ok(())
    }
}
