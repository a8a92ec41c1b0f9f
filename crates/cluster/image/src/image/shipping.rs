//! Shipping pages that have been written elsewhere.
//!
//! Their writer stands still only while they are compared and encoded, which only reads the image, so threads share
//! that out in small batches. The image is patched from what was encoded, and that can wait until the writer has gone on.

use std::cell::RefCell;
use std::io;

use sabotage::Bug;
use smallvec::SmallVec;
use state::ObjectId;

use super::Image;
use super::outbox::Piece;
use crate::contents::locate;
use crate::granule::Granule;
use crate::page_diff::Version;
use crate::patching::{BATCH, fetch};
use crate::{Bitmap, Error, OBJECT_LIMIT, PAGE, Page, SharedPage, ZERO_PAGE, on_cores};

/// Comparing this many takes several times as long as waking a thread.
const WORTH_A_THREAD: usize = 320;
/// A thread begins another piece after this many bytes, so that none is ever moved for want of room.
const FULL_PIECE: usize = 96 << 10;

thread_local! {
    static SCRATCH: RefCell<Scratch> = RefCell::default();
}

/// A thread keeps these, so that it neither asks the allocator nor faults on them.
#[derive(Default)]
struct Scratch {
    /// Those of a batch's pages that had to be read.
    copies: Vec<Page>,
    ops: Vec<u8>,
}

/// Some pages, by their offsets.
struct Batch<'a> {
    offsets: &'a [u64],
    shown: &'a [Option<&'a SharedPage>],
    granules: &'a [Option<&'a Granule>],
    have_changed: &'a mut [bool],
}

/// One thread's part of the work.
struct Shipper {
    piece: Piece,
    done: Vec<Piece>,
}

impl Image {
    /// Gives a page new bytes, just before a cut. That costs less than `write`, which has to keep a twin.
    /// Says whether they differ from the old ones.
    pub fn ship(&mut self, object: ObjectId, offset: u64, bytes: &Page) -> Result<bool, Error> {
        if self.is_file(object) {
            return self.write_file(object, offset, bytes);
        }
        let read = |_: &[u64], into: &mut [Page]| {
            into[0] = *bytes;
            Ok(())
        };
        Ok(self.ship_pages(object, &[offset - offset % PAGE], read)??[0])
    }

    /// As `ship`, for pages of an object in memory, by their offsets, which must rise. `read` gives the bytes of a few
    /// at a time, on any thread. If it fails, some of them have been shipped.
    pub fn ship_pages(
        &mut self,
        object: ObjectId,
        offsets: &[u64],
        read: impl Fn(&[u64], &mut [Page]) -> io::Result<()> + Sync,
    ) -> Result<io::Result<Vec<bool>>, Error> {
        let outcome = self.ship_in_place(object, offsets, &vec![None; offsets.len()], read);
        self.patch_shipped();
        outcome
    }

    /// As `ship_pages`, but those that are `shown` are compared where they lie, and only the others are read.
    /// They keep their old bytes here until [`patch_shipped`](Self::patch_shipped), before which no page may be used
    /// but to ship more.
    pub fn ship_in_place(
        &mut self,
        object: ObjectId,
        offsets: &[u64],
        shown: &[Option<&SharedPage>],
        read: impl Fn(&[u64], &mut [Page]) -> io::Result<()> + Sync,
    ) -> Result<io::Result<Vec<bool>>, Error> {
        assert_eq!(offsets.len(), shown.len());
        self.require(object)?;
        let (Some(first), Some(last)) = (offsets.first(), offsets.last()) else { return Ok(Ok(Vec::new())) };
        if *last >= OBJECT_LIMIT || !offsets.is_sorted_by(|offset, next| offset / PAGE < next / PAGE) {
            return Err(Error::BadRange);
        }
        if self.outbox.has_patches_for(object) {
            self.patch_shipped();
        }
        self.close_pages(object, &(first / PAGE..last / PAGE + 1));

        let granules = self.contents.granules_of(object, offsets.iter().map(|offset| offset / PAGE));
        let mut have_changed = vec![false; offsets.len()];
        let batches =
            (0..).step_by(BATCH).zip(have_changed.chunks_mut(BATCH)).map(|(first, have_changed)| {
                let part = || first..first + have_changed.len();
                Batch {
                    offsets: &offsets[part()],
                    shown: &shown[part()],
                    granules: &granules[part()],
                    have_changed,
                }
            });
        // A page that changes entirely costs as much as three others. The last epoch tells how many will.
        let work = offsets.len() + 2 * offsets.len().min(self.outbox.last_size / PAGE as usize);
        let parts = on_cores(work / WORTH_A_THREAD, batches, |mut batches| {
            SCRATCH.with_borrow_mut(|Scratch { copies, ops }| {
                let piece = Piece::new(object, std::mem::take(ops));
                let mut shipper = Shipper { piece, done: Vec::new() };
                let outcome = (&mut batches).try_for_each(|batch| shipper.work(batch, &read, copies));
                (shipper.finish(ops), outcome)
            })
        });
        let mut outcome = Ok(());
        for (pieces, read) in parts {
            pieces.into_iter().for_each(|piece| self.outbox.add_piece(piece));
            outcome = outcome.and(read);
        }
        Ok(outcome.map(|()| have_changed))
    }

    /// Brings the pages that have been shipped up to date. It goes by the epoch, whatever has been written since.
    pub fn patch_shipped(&mut self) {
        self.outbox.patch(&mut self.contents);
    }

    /// At most how much that will add to [`touched_bytes`](Self::touched_bytes).
    pub fn unpatched_bytes(&self) -> u64 {
        self.outbox.unpatched_pages * PAGE
    }
}

impl Shipper {
    fn work(
        &mut self,
        Batch { offsets, shown, granules, have_changed }: Batch,
        read: impl Fn(&[u64], &mut [Page]) -> io::Result<()>,
        copies: &mut Vec<Page>,
    ) -> io::Result<()> {
        let place = |index: usize| Some((granules[index]?, locate(offsets[index] / PAGE).1));
        let old = |index| {
            let frame = place(index).and_then(|(granule, page)| granule.table().frame(page));
            Version::from(frame.map_or(&ZERO_PAGE, |frame| frame.bytes()))
        };
        // Each page is a miss of the TLB too, and these overlap.
        shown.iter().flatten().for_each(|&page| Version::from(page).prefetch(0));
        fetch((0..offsets.len()).filter_map(place).map(|(granule, page)| (granule, page, 0)));
        let new = new_versions(offsets, shown, &read, copies)?;
        for (index, has_changed) in have_changed.iter_mut().enumerate() {
            let next = (index + 1).min(offsets.len() - 1);
            let words = new[index].differing_words(old(index), [new[next], old(next)]);
            *has_changed = !words.is_empty();
            if *has_changed {
                self.ship(offsets[index] / PAGE, new[index], words);
            }
        }
        Ok(())
    }

    fn ship(&mut self, page: u64, new: Version, words: Bitmap) {
        if sabotage::strikes_now_and_then(Bug::SkipDirtyPage) {
            let mut skipped = Piece { is_skipped: true, ..Piece::new(self.piece.object, Vec::new()) };
            skipped.push(page, new, &words);
            return self.done.push(skipped);
        }
        self.piece.push(page, new, &words);
        if self.piece.ops.len() >= FULL_PIECE {
            let next = Piece::new(self.piece.object, Vec::with_capacity(FULL_PIECE + 2 * PAGE as usize));
            self.done.push(std::mem::replace(&mut self.piece, next));
        }
    }

    /// Gives the pieces, and leaves the last one's room for the next time.
    fn finish(mut self, room: &mut Vec<u8>) -> Vec<Piece> {
        let fitting = self.piece.ops.clone();
        *room = std::mem::replace(&mut self.piece.ops, fitting);
        room.clear();
        self.done.extend((!self.piece.ops.is_empty()).then_some(self.piece));
        self.done
    }
}

/// Reads those of a batch's pages that are not shown.
fn new_versions<'a>(
    batch: &[u64],
    shown: &[Option<&'a SharedPage>],
    read: impl Fn(&[u64], &mut [Page]) -> io::Result<()>,
    copies: &'a mut Vec<Page>,
) -> io::Result<SmallVec<[Version<'a>; BATCH]>> {
    let unseen: SmallVec<[u64; BATCH]> =
        batch.iter().zip(shown).filter(|(_, shown)| shown.is_none()).map(|(offset, _)| *offset).collect();
    if !unseen.is_empty() {
        copies.resize(copies.len().max(unseen.len()), ZERO_PAGE);
        read(&unseen, &mut copies[..unseen.len()])?;
    }
    let mut copies = copies.iter().map(Version::from);
    Ok(shown.iter().map_while(|shown| shown.map(Version::from).or_else(|| copies.next())).collect())
}
