//! What an image does with file objects, in any role. Its general methods pass such objects on to here.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use state::{ContentHash, ObjectId};

use super::{Image, pieces};
use crate::checksum;
use crate::diff::{self, Runs};
use crate::epoch::Op;
use crate::files::{Base, Files, PageFile, padded, trimmed};
use crate::{ALL_PAGES, BlobStore, Error, PAGE, Page, Pages, ZERO_PAGE};

/// A program is paused long before this. One that writes on all the same fails, rather than exhaust its machine.
const MOST_DIRTY: u64 = 768 << 20;
/// Dropping more blocks than this is left to another thread.
const MANY_BLOCKS: u64 = 2048;
/// What the index takes of memory, for each block and each file.
const BLOCK_COST: u64 = 72;
const FILE_COST: u64 = 200;

/// The files as they are, and as each epoch that may yet be gone back to left them.
pub(super) struct FileVersions {
    pub page_file: Arc<PageFile>,
    pub live: Files,
    unsettled: VecDeque<(u64, Files)>,
    pub settled: Files,
    /// The pages that were written in the open epoch, and have yet to be shipped.
    written: BTreeMap<(ObjectId, u64), Written>,
}

/// It holds the bytes themselves, so that a cut never waits for the disk.
struct Written {
    /// As last shipped, if that was still in memory. It then is on the backups too, most likely. Otherwise the
    /// page is shipped whole, or each of them would have to read it.
    before: Option<Arc<Page>>,
    now: Arc<Page>,
}

impl FileVersions {
    pub fn new(page_file: Arc<PageFile>) -> Self {
        let (live, unsettled, settled, written) = Default::default();
        Self { page_file, live, unsettled, settled, written }
    }

    pub fn written_bytes(&self) -> u64 {
        self.written.len() as u64 * PAGE
    }

    pub fn cut(&mut self, index: u64) {
        self.unsettled.push_back((index, self.live.clone()));
    }

    pub fn settle(&mut self, index: u64) {
        while let Some((_, files)) = self.unsettled.pop_front_if(|(epoch, _)| *epoch <= index) {
            self.adopt(files);
        }
    }

    /// On a backup, whatever is whole is settled.
    pub fn settle_live(&mut self) {
        self.adopt(self.live.clone());
    }

    pub fn roll_back(&mut self) {
        self.written.clear();
        self.unsettled.clear();
        let abandoned = std::mem::replace(&mut self.live, self.settled.clone());
        self.retire(abandoned);
    }

    fn adopt(&mut self, files: Files) {
        self.page_file.note_live(files.blocks());
        let old = std::mem::replace(&mut self.settled, files);
        self.retire(old);
    }

    fn retire(&self, old: Files) {
        if old.blocks() > self.settled.blocks() + MANY_BLOCKS {
            self.page_file.dispose(old);
        }
    }

    pub fn page(&self, file: ObjectId, page: u64) -> Result<Arc<Page>, Error> {
        let mut bytes = Arc::new(ZERO_PAGE);
        self.live.read(&self.page_file, file, page, std::slice::from_mut(Arc::make_mut(&mut bytes)))?;
        Ok(bytes)
    }

    pub fn read(&self, file: ObjectId, offset: u64, into: &mut [u8]) -> Result<(), Error> {
        let (first, skipped) = (offset / PAGE, (offset % PAGE) as usize);
        if let (0, (pages, [])) = (skipped, into.as_chunks_mut()) {
            return self.live.read(&self.page_file, file, first, pages);
        }
        let mut pages = vec![ZERO_PAGE; (skipped + into.len()).div_ceil(PAGE as usize)];
        self.live.read(&self.page_file, file, first, &mut pages)?;
        into.copy_from_slice(&pages.as_flattened()[skipped..][..into.len()]);
        Ok(())
    }

    pub fn put(&mut self, file: ObjectId, page: u64, bytes: Arc<Page>, stamp: u64) {
        self.live.put(&self.page_file, file, page, bytes, stamp);
    }

    /// Says whether the page has changed.
    fn write(
        &mut self,
        (file, page): (ObjectId, u64),
        at: usize,
        bytes: &[u8],
        stamp: u64,
    ) -> Result<bool, Error> {
        let block = self.live.block(file, page);
        let cached = block.and_then(|block| block.cached());
        // A page that is overwritten whole with other bytes isn't fetched from the disk.
        let is_replaced =
            || bytes.len() == PAGE as usize && block.is_some_and(|it| it.checksum() != checksum::of(bytes));
        let old = match cached.is_some() || is_replaced() {
            true => cached.clone(),
            false => Some(self.page(file, page)?),
        };
        if old.as_ref().is_some_and(|old| old[at..][..bytes.len()] == *bytes) {
            return Ok(false);
        }
        let mut new = old.unwrap_or_else(|| Arc::new(ZERO_PAGE));
        Arc::make_mut(&mut new)[at..][..bytes.len()].copy_from_slice(bytes);
        let before = self.written.remove(&(file, page)).map_or(cached, |earlier| earlier.before);
        self.written.insert((file, page), Written { before, now: Arc::clone(&new) });
        self.put(file, page, new, stamp);
        Ok(true)
    }

    fn forsake(&mut self, file: ObjectId, pages: &Pages) {
        self.written.extract_if((file, pages.start)..(file, pages.end), |_, _| true).for_each(drop);
    }
}

impl Image {
    /// Makes a file object: zeros, or what a blob of some size holds. The image must need that blob.
    /// A file can't be cloned, and its pages can't be moved.
    pub fn create_file(&mut self, file: ObjectId, base: Option<(ContentHash, u64)>) -> Result<(), Error> {
        self.require_unused(file)?;
        let base = base.map(|(blob, size)| Base::new(blob, size));
        if !base.iter().all(Base::is_valid) {
            return Err(Error::BadRange);
        }
        self.outbox.push(Op::CreateFile { file, base: base.clone() });
        self.files.live.set_base(file, base);
        Ok(())
    }

    pub fn is_file(&self, object: ObjectId) -> bool {
        self.files.live.contains(object)
    }

    /// As many of some pages of a file, around the one at `offset`, as lie in a row on the disk if they are there at all.
    pub fn in_one_read(&self, file: ObjectId, offset: u64, bytes: Range<u64>) -> Range<u64> {
        let place = |offset: u64| self.files.live.block(file, offset / PAGE).and_then(|block| block.place());
        let mut places = place(offset).map(|it| it..it + 1);
        let mut joins = |offset: u64| {
            match (place(offset), &mut places) {
                (None, _) => {}
                (Some(place), Some(row)) if place == row.end => row.end += 1,
                (Some(place), Some(row)) if place + 1 == row.start => row.start -= 1,
                _ => return false,
            }
            true
        };
        let mut row = offset..offset + PAGE;
        while row.end < bytes.end && joins(row.end) {
            row.end += PAGE;
        }
        while row.start > bytes.start && joins(row.start - PAGE) {
            row.start -= PAGE;
        }
        row
    }

    /// Says where to find the base files that show through file objects.
    pub fn use_blobs(&self, blobs: BlobStore) {
        self.files.page_file.use_blobs(blobs);
    }

    /// Bytes in the written pages of all files. They are not among the [touched](Self::touched_bytes) ones.
    pub fn file_bytes(&self) -> u64 {
        self.files.live.blocks() * PAGE
    }

    /// About how much memory the files take all the same, for their index and their dirty pages.
    pub fn file_overhead(&self) -> u64 {
        let FileVersions { live, page_file, .. } = &self.files;
        live.blocks() * BLOCK_COST + live.len() as u64 * FILE_COST + page_file.dirty_bytes()
    }

    /// Whether files change faster than the disk takes them, so that the program or an import should wait.
    pub fn is_backlogged(&self) -> bool {
        self.files.page_file.is_backlogged()
    }

    /// Waits until it [isn't](Self::is_backlogged).
    pub fn await_disk(&self) -> Result<(), Error> {
        self.files.page_file.await_room()
    }

    fn require_room_for_files(&self) -> Result<(), Error> {
        match self.files.page_file.dirty_bytes() {
            ..MOST_DIRTY => Ok(()),
            dirty => Err(Error::Disk(format!("{} MB of files wait for it", dirty >> 20))),
        }
    }

    /// Says whether anything has changed.
    pub(super) fn write_file(&mut self, file: ObjectId, offset: u64, bytes: &[u8]) -> Result<bool, Error> {
        self.files.page_file.check()?;
        self.require_room_for_files()?;
        pieces(offset, bytes.len())?.try_fold(false, |any, (page, at, piece)| {
            Ok(self.files.write((file, page), at, &bytes[piece], self.contents.stamp)? | any)
        })
    }

    pub(super) fn zero_file(
        &mut self,
        file: ObjectId,
        edges: [Range<u64>; 2],
        pages: Pages,
    ) -> Result<(), Error> {
        for edge in edges.into_iter().filter(|edge| !edge.is_empty()) {
            self.write_file(file, edge.start, &ZERO_PAGE[..(edge.end - edge.start) as usize])?;
        }
        if !pages.is_empty() {
            self.files.forsake(file, &pages);
            self.outbox.push(Op::Zero { object: file, pages: pages.clone() });
            self.files.live.zero(file, pages);
        }
        Ok(())
    }

    pub(super) fn drop_file(&mut self, file: ObjectId) {
        self.files.forsake(file, &ALL_PAGES);
        self.outbox.push(Op::Drop { object: file });
        self.files.live.remove(file);
    }

    /// Puts the written pages in the open epoch.
    pub(super) fn ship_files(&mut self) {
        let mut runs = Vec::new();
        for ((file, page), Written { before, now }) in std::mem::take(&mut self.files.written) {
            runs.clear();
            before
                .iter()
                .for_each(|it| diff::changes(&**it, &*now, |range| diff::push_run(&mut runs, &*now, range)));
            self.outbox.push(match before.is_some() && runs.len() < trimmed(&now).len() {
                true => Op::Patch { object: file, page, runs: Runs(&runs) },
                false => Op::PutFilePage { file, page, trimmed: trimmed(&now) },
            });
        }
    }

    pub(super) fn patch_file(&mut self, file: ObjectId, page: u64, runs: Runs) -> Result<(), Error> {
        let mut bytes = self.files.page(file, page)?;
        runs.apply(Arc::make_mut(&mut bytes).as_mut_slice());
        self.files.put(file, page, bytes, self.contents.stamp);
        Ok(())
    }

    pub(super) fn put_file_page(&mut self, file: ObjectId, page: u64, trimmed: &[u8]) {
        self.files.put(file, page, padded(trimmed), self.contents.stamp);
    }
}
