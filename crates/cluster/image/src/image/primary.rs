//! What a primary does to its image. Each change goes into the open epoch, and can be undone until that is settled.

use std::collections::BTreeSet;
use std::ops::Range;

use state::{ContentHash, ObjectId, RecordKey, RecordSink};

use super::{Image, pieces};
use crate::arena::Frame;
use crate::epoch::{self, Op};
use crate::open::{PageName, Twin};
use crate::undo::Undo;
use crate::{ALL_PAGES, Encoding, Error, OBJECT_LIMIT, PAGE, Pages, ZERO_PAGE, records};

/// Objects.
impl Image {
    pub fn create(&mut self, object: ObjectId) -> Result<(), Error> {
        self.require_unused(object)?;
        self.outbox.push(Op::Create { object });
        self.outbox.undo.push(Undo::Drop { object });
        self.contents.objects.insert(object, object);
        Ok(())
    }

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

    /// Any byte range; its end may be past [`OBJECT_LIMIT`].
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

    /// Whole pages; what is left of `from` reads as zeros.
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

    /// Each page in memory keeps a twin until the next cut, which ships what differs.
    pub fn write(&mut self, object: ObjectId, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        if self.is_file(object) {
            return self.write_file(object, offset, bytes).map(drop);
        }
        self.require(object)?;
        for (page, at, piece) in pieces(offset, bytes.len())? {
            self.open_page(object, page).write(at, &bytes[piece]);
        }
        Ok(())
    }

    pub fn need_blob(&mut self, blob: ContentHash) {
        self.needs.iter_mut().for_each(|needs| _ = needs.insert(blob));
        self.put(records::blob_key(blob), &blob.0);
    }

    /// Notes each blob that is asked for from now on, even one that the image has already.
    pub fn watch_needs(&mut self) {
        self.needs = Some(BTreeSet::new());
    }

    /// Ends that. The image then needs no more those of the `unused` that have not been asked for meanwhile, and show
    /// through no file. Returns them.
    pub fn drop_blobs(&mut self, mut unused: BTreeSet<ContentHash>) -> BTreeSet<ContentHash> {
        let Some(needs) = self.needs.take().filter(|_| !unused.is_empty()) else { return BTreeSet::new() };
        needs.into_iter().chain(self.files.live.shown_blobs()).for_each(|blob| _ = unused.remove(&blob));
        unused.retain(|blob| self.needs_blob(*blob));
        unused.iter().for_each(|blob| self.delete(records::blob_key(*blob)));
        unused
    }

    /// Makes it faster to change these records next.
    pub fn fetch_records(&self, keys: impl Iterator<Item = RecordKey> + Clone) {
        self.contents.records.fetch(keys);
    }

    pub(super) fn require_unused(&self, object: ObjectId) -> Result<(), Error> {
        (!self.contains(object)).then_some(()).ok_or(Error::ObjectExists(object))
    }

    fn open_page(&mut self, object: ObjectId, page: u64) -> &mut Frame {
        let twin = || self.contents.frame(object, page).map(|frame| Box::new(*frame.bytes()));
        self.open.entry((object, page)).or_insert_with(twin);
        self.contents.own(object, page)
    }

    fn take_twins(&mut self, object: ObjectId, pages: &Pages) -> Vec<(PageName, Twin)> {
        self.open.extract_if((object, pages.start)..(object, pages.end), |_, _| true).collect()
    }

    /// Ships and closes open pages, because their frames are about to be shared.
    pub(super) fn close_pages(&mut self, object: ObjectId, pages: &Pages) {
        for (name, twin) in self.take_twins(object, pages) {
            self.outbox.ship_page(&mut self.contents, name, twin);
        }
    }

    /// Prepares pages for being cleared. What was written to them since the last cut is never shipped.
    fn forsake_pages(&mut self, object: ObjectId, pages: Pages) {
        for ((_, page), twin) in self.take_twins(object, &pages) {
            self.contents.substitute(object, page, twin.as_deref());
        }
        self.outbox.keep(&self.contents, object, pages);
    }
}

/// Epochs.
impl Image {
    pub fn set_encoding(&mut self, encoding: Encoding) {
        self.outbox.encoding = encoding;
    }

    /// About how large the next epoch would be, if every open page had changed entirely.
    pub fn dirty_bytes(&self) -> u64 {
        self.outbox.len() as u64 + self.open.len() as u64 * PAGE + self.files.written_bytes()
    }

    /// Ends the open epoch. `index` must be above `self.index()`.
    pub fn cut(&mut self, index: u64) -> Vec<u8> {
        assert!(index > self.index && !self.is_torn(), "cannot cut epoch {index} after {}", self.index);
        self.patch_shipped();
        for (name, twin) in std::mem::take(&mut self.open) {
            self.outbox.ship_page(&mut self.contents, name, twin);
        }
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
        self.contents.records.change(key, value, self.contents.stamp, |before| {
            self.outbox.ship_record(key, before, value);
            let value = before.map(|before| self.outbox.undo.keep(before));
            self.outbox.undo.push(Undo::Record { key, value });
        });
    }

    fn delete(&mut self, key: RecordKey) {
        self.contents.records.remove_noting(key, |before| {
            self.outbox.push(Op::DeleteRecord { key });
            let step = match before.is_large() {
                true => Undo::Restore { key, record: Box::new(before.clone()) },
                false => Undo::Record { key, value: Some(self.outbox.undo.keep(before.as_ref())) },
            };
            self.outbox.undo.push(step);
        });
    }
}
