//! What a primary does to its image. Each change goes into the open epoch, and can be undone until that is settled.
//!
//! The program may write exactly those pages that [`Image::open_pages`] named and no revocation has named
//! since. Its mapping of every other page must be write-protected, whether that page is present or not.

use std::ops::Range;

use state::{ContentHash, ObjectId, RecordKey, RecordSink};

use super::{Image, pieces};
use crate::arena::{Frame, Home};
use crate::epoch::{self, Op};
use crate::open::Keep;
use crate::undo::Undo;
use crate::{
    ALL_PAGES, Encoding, Error, GRANULE, OBJECT_LIMIT, PAGE, Page, Pages, Revocation, ZERO_PAGE, records,
};

/// Where part of an object is in the memfd: from the offset asked for to the end of its granule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub file_offset: u64,
    pub len: u64,
}

/// Who is about to write a page.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Writer {
    Kernel,
    Program,
}

/// Objects.
impl Image {
    pub fn create(&mut self, object: ObjectId) -> Result<(), Error> {
        self.require_unused(object)?;
        self.outbox.push(Op::Create { object });
        self.outbox.undo.push(Undo::Drop { object });
        self.contents.objects.insert(object, object);
        Ok(())
    }

    /// Threads that can write `parent` must be stopped until the revocations are carried out.
    pub fn clone_object(&mut self, parent: ObjectId, child: ObjectId) -> Result<(), Error> {
        self.require(parent)?;
        self.require_unused(child)?;
        self.close_pages(parent, &ALL_PAGES);
        self.outbox.push(Op::Clone { parent, child });
        self.outbox.undo.push(Undo::Drop { object: child });
        self.contents.clone_object(parent, child);
        Ok(())
    }

    pub fn drop_object(&mut self, object: ObjectId) -> Result<(), Error> {
        if self.is_file(object) {
            self.drop_file(object);
            return Ok(());
        }
        self.require(object)?;
        self.forsake_pages(object, ALL_PAGES);
        self.outbox.push(Op::Drop { object });
        self.outbox.undo.push(Undo::Create { object, family: self.contents.objects[&object] });
        self.contents.drop_object(object);
        Ok(())
    }

    /// Any byte range; its end may be past [`OBJECT_LIMIT`]. The program may be running.
    pub fn zero(&mut self, object: ObjectId, range: Range<u64>) -> Result<(), Error> {
        self.contains(object).then_some(()).ok_or(Error::NoObject(object))?;
        let (start, end) = (range.start, range.end.min(OBJECT_LIMIT));
        if start >= end {
            return Ok(());
        }
        let pages = start.div_ceil(PAGE)..end / PAGE;
        let head_end = end.min(pages.start * PAGE);
        let edges = [start..head_end, head_end.max(pages.end * PAGE)..end];
        if self.is_file(object) {
            return self.zero_file(object, edges, pages);
        }
        for edge in edges {
            if !edge.is_empty() && self.contents.frame(object, edge.start / PAGE).is_some() {
                self.write(object, edge.start, &ZERO_PAGE[..(edge.end - edge.start) as usize])?;
            }
        }
        if !pages.is_empty() {
            self.forsake_pages(object, pages.clone());
            self.outbox.push(Op::Zero { object, pages: pages.clone() });
            self.contents.clear(object, pages);
        }
        Ok(())
    }

    /// Whole pages; what is left of `from` reads as zeros. Writers must be stopped, as for a clone.
    pub fn move_range(&mut self, object: ObjectId, from: Range<u64>, to: u64) -> Result<(), Error> {
        self.require(object)?;
        if from.is_empty() {
            return Ok(());
        }
        let aligned = [from.start, from.end, to].iter().all(|offset| offset.is_multiple_of(PAGE));
        let from = from.start / PAGE..from.end / PAGE;
        let onto = to / PAGE..to / PAGE + (from.end - from.start);
        if !aligned || !epoch::is_valid(&from) || !epoch::is_valid(&onto) {
            return Err(Error::BadRange);
        }
        self.close_pages(object, &from);
        self.forsake_pages(object, onto.clone());
        self.outbox.keep(&self.contents, object, from.clone());
        self.outbox.push(Op::Move { object, from: from.clone(), to: onto.start });
        self.contents.move_pages(object, from, onto.start);
        Ok(())
    }

    /// Makes the pages present in the memfd, but does not let the program write them.
    pub fn write(&mut self, object: ObjectId, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        if self.is_file(object) {
            return self.write_file(object, offset, bytes).map(drop);
        }
        self.require(object)?;
        for (page, at, piece) in pieces(offset, bytes.len())? {
            self.open_page(object, page, Writer::Kernel).write(at, &bytes[piece]);
        }
        Ok(())
    }

    pub fn need_blob(&mut self, blob: ContentHash) {
        self.put(records::blob_key(blob), &blob.0);
    }

    pub(super) fn require_unused(&self, object: ObjectId) -> Result<(), Error> {
        (!self.contains(object)).then_some(()).ok_or(Error::ObjectExists(object))
    }
}

/// The program's mappings.
impl Image {
    /// Holds until a [`Revocation::Unmap`] names it (when `zero`, `move_range` or `drop_object` covers
    /// the whole granule), or until `forget_mappings` or `roll_back`.
    pub fn extent(&mut self, object: ObjectId, offset: u64) -> Result<Extent, Error> {
        self.require(object)?;
        if offset >= OBJECT_LIMIT {
            return Err(Error::BadRange);
        }
        let start = self.home(object, offset / PAGE)?.place(0).file_offset();
        Ok(Extent { file_offset: start + offset % GRANULE, len: GRANULE - offset % GRANULE })
    }

    /// The program maps nothing any more, so every extent may go to another granule. This cures [`Error::Full`].
    pub fn forget_mappings(&mut self) {
        self.contents.vacated.clear();
        let homes = self.contents.granules.values_mut().filter_map(|granule| granule.home.as_mut());
        homes.for_each(|home| home.mapped = false);
    }

    /// Makes the pages that overlap `range` present in the memfd, for reading. That is neither shipped nor charged.
    pub fn populate(&mut self, object: ObjectId, range: Range<u64>) -> Result<(), Error> {
        for page in self.pages(object, range)? {
            self.home(object, page)?;
            let (granule, position, arena) = self.contents.granule(object, page);
            if granule.populate(arena, position) {
                self.copies.note(object, page);
            }
        }
        Ok(())
    }

    /// As [`populate`](Self::populate), but pages that are all zeros stay holes.
    pub fn populate_held(&mut self, object: ObjectId, range: Range<u64>) -> Result<(), Error> {
        for page in self.pages(object, range)? {
            if self.contents.frame(object, page).is_some() {
                self.populate(object, page * PAGE..(page + 1) * PAGE)?;
            }
        }
        Ok(())
    }

    /// Makes the pages present, and lets the program write them until a revocation names them.
    pub fn open_pages(&mut self, object: ObjectId, range: Range<u64>) -> Result<(), Error> {
        for page in self.pages(object, range)? {
            self.home(object, page)?;
            self.open_page(object, page, Writer::Program);
        }
        Ok(())
    }

    /// Makes the pages present and charges them, because the program is about to write its drafts of them.
    pub fn charge_pages(&mut self, object: ObjectId, range: Range<u64>) -> Result<(), Error> {
        for page in self.pages(object, range)? {
            self.home(object, page)?;
            self.open_page(object, page, Writer::Kernel);
        }
        Ok(())
    }

    /// Call after `cut`, `clone_object`, `zero`, `move_range` and `drop_object`, and carry them out
    /// before anything else changes the image, and before stopped threads resume.
    pub fn take_revocations(&mut self) -> Vec<Revocation> {
        std::mem::take(&mut self.contents.revocations.0)
    }

    fn pages(&self, object: ObjectId, range: Range<u64>) -> Result<Pages, Error> {
        self.require(object)?;
        if range.end > OBJECT_LIMIT {
            return Err(Error::BadRange);
        }
        Ok(if range.is_empty() { 0..0 } else { range.start / PAGE..range.end.div_ceil(PAGE) })
    }

    fn home(&mut self, object: ObjectId, page: u64) -> Result<&Home, Error> {
        let home = self.contents.home(object, page).ok_or(Error::Full)?;
        home.mapped = true;
        Ok(home)
    }

    fn open_page(&mut self, object: ObjectId, page: u64, writer: Writer) -> &mut Frame {
        let twin = || self.contents.frame(object, page).map(|frame| Box::new(*frame.bytes()));
        self.open.open((object, page), twin).writable |= writer == Writer::Program;
        self.contents.own(object, page)
    }

    /// Ships and closes open pages, because their frames are about to be shared.
    fn close_pages(&mut self, object: ObjectId, pages: &Pages) {
        for (name @ (_, page), mut open) in self.open.take(object, pages) {
            self.outbox.ship_page(&mut self.contents, name, &mut open, Keep::Nothing);
            if open.writable {
                self.contents.revocations.protect(object, page..page + 1);
            }
        }
    }

    /// Prepares pages for being cleared. What was written to them since the last cut is never shipped.
    fn forsake_pages(&mut self, object: ObjectId, pages: Pages) {
        for ((_, page), open) in self.open.take(object, &pages) {
            self.contents.substitute(object, page, open.twin.as_deref());
        }
        self.outbox.keep(&self.contents, object, pages);
    }
}

/// Epochs.
impl Image {
    pub fn set_encoding(&mut self, encoding: Encoding) {
        self.outbox.encoding = encoding;
    }

    /// About how large the next epoch would be, if every open page had changed entirely. Also counts the
    /// memory that only a cut can give back, so that a program which only reads is cut too.
    pub fn dirty_bytes(&self) -> u64 {
        let pages = self.open.len() as u64 + self.copies.excess(&self.contents);
        self.outbox.len() as u64 + pages * PAGE + self.files.written_bytes()
    }

    /// Gives a page new bytes, just before a cut. That costs less than `write`, which has to keep a twin.
    /// Says whether they may differ from the old ones.
    pub fn ship(&mut self, object: ObjectId, offset: u64, bytes: &Page) -> Result<bool, Error> {
        if self.is_file(object) {
            return self.write_file(object, offset, bytes);
        }
        let name = (object, self.pages(object, offset..offset + PAGE)?.start);
        if self.open.contains(name) {
            return self.write(object, offset, bytes).map(|()| true);
        }
        let before = self.contents.frame(object, name.1).map(Frame::bytes);
        let changes = self.outbox.ship_changes(name, before, bytes);
        Ok(changes.map(|changes| self.contents.patch(object, name.1, changes)).is_some())
    }

    /// Starts fetching the pages at these offsets. Finding a cold page takes four misses of the cache, one
    /// after another, which overlap if each step is taken for all pages at once.
    pub fn prefetch(&self, pages: &[(ObjectId, u64)]) {
        let frames: Vec<_> =
            pages.iter().filter_map(|(object, at)| self.contents.frame(*object, at / PAGE)).collect();
        let pages: Vec<_> = frames.into_iter().map(Frame::bytes).collect();
        std::hint::black_box(pages.into_iter().fold(0, |all, bytes| all | bytes[0]));
    }

    /// Ends the open epoch, with the program stopped. `index` must be above `self.index()`.
    pub fn cut(&mut self, index: u64) -> Vec<u8> {
        assert!(index > self.index && !self.is_torn(), "cannot cut epoch {index} after {}", self.index);
        let mut revocations = std::mem::take(&mut self.contents.revocations);
        self.open.cut(
            |name, open, keep| self.outbox.ship_page(&mut self.contents, name, open, keep),
            |(object, page)| revocations.protect(object, page..page + 1),
        );
        self.contents.revocations = revocations;
        self.contents.vacated.clear();
        self.copies.trim(&mut self.contents);
        self.ship_files();
        self.ship_scrub();
        self.files.cut(index);
        let epoch = self.outbox.cut(self.index, index);
        self.reach_by_epoch(index);
        epoch
    }

    /// Every epoch up to `index`, which need not be an epoch's, is committed.
    pub fn settle(&mut self, index: u64) {
        self.settled = self.outbox.undo.settle(index).unwrap_or(self.settled);
        self.files.settle(index);
    }
}

impl RecordSink for Image {
    fn put(&mut self, key: RecordKey, value: &[u8]) {
        let before = self.contents.records.get(key);
        if before != Some(value) {
            self.outbox.ship_record(key, before, value);
            let value = self.contents.records.set(key, Some(value.into()), self.contents.stamp);
            self.outbox.undo.push(Undo::Record { key, value });
        }
    }

    fn delete(&mut self, key: RecordKey) {
        if let value @ Some(_) = self.contents.records.set(key, None, self.contents.stamp) {
            self.outbox.push(Op::DeleteRecord { key });
            self.outbox.undo.push(Undo::Record { key, value });
        }
    }
}
