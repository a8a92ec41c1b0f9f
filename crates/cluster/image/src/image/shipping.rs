//! Shipping pages that have been written elsewhere.
//!
//! Most of a page's cost is in fetching its two versions from memory. So while they are in the processor's cache it is
//! compared, encoded, kept for undo and patched, all at once. Granules share nothing, so threads can share them out.

use std::cell::RefCell;
use std::io;
use std::sync::{Arc, Mutex};

use sabotage::Bug;
use smallvec::SmallVec;
use state::ObjectId;

use super::Image;
use super::outbox::Outbox;
use crate::arena::{Arena, Frame};
use crate::diff::{self, Runs};
use crate::epoch::{Encoding, Op};
use crate::granule::Granule;
use crate::undo::Undo;
use crate::{Error, GRANULE, OBJECT_LIMIT, PAGE, Page, ZERO_PAGE, envelope, on_cores};

/// As many pages as are read at once, and are still in the processor's cache when they are compared.
const BATCH: usize = 16;
/// Shipping this many takes several times as long as waking a thread.
const WORTH_A_THREAD: usize = 192;
/// A thread hands in its operations when it has this many bytes of them, which are then still in its cache.
const HANDED_IN_AT: usize = 96 << 10;

thread_local! {
    static SCRATCH: RefCell<Scratch> = RefCell::default();
}

/// A thread keeps these, so that it neither asks the allocator nor faults on them.
#[derive(Default)]
struct Scratch {
    /// Pages as they were read. All else is made from these, so it agrees whatever is written meanwhile.
    copies: Vec<Page>,
    encoded: Encoded,
}

#[derive(Default)]
struct Encoded {
    ops: Vec<u8>,
    /// The way back: patches, and the pages that were zeros.
    undo: Vec<u8>,
    new_pages: Vec<u64>,
    /// Of one page.
    runs: Vec<u8>,
    old_runs: Vec<u8>,
}

/// Some pages, by their offsets, and the granules that they are in, by their first pages.
struct Task<'a, 'image> {
    offsets: &'a [u64],
    have_changed: &'a mut [bool],
    granules: &'a mut [(u64, &'image mut Granule)],
}

/// One thread's part of the work.
struct Shipper<'a, 'outbox> {
    object: ObjectId,
    arena: &'a Arc<Arena>,
    stamp: u64,
    encoding: Encoding,
    outbox: &'a Mutex<&'outbox mut Outbox>,
    encoded: &'a mut Encoded,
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
        self.require(object)?;
        let (Some(first), Some(last)) = (offsets.first(), offsets.last()) else { return Ok(Ok(Vec::new())) };
        if *last >= OBJECT_LIMIT || !offsets.is_sorted_by(|offset, next| offset / PAGE < next / PAGE) {
            return Err(Error::BadRange);
        }
        self.close_pages(object, &(first / PAGE..last / PAGE + 1));

        let (arena, stamp, encoding) =
            (Arc::clone(&self.contents.arena), self.contents.stamp, self.outbox.encoding);
        let mut have_changed = vec![false; offsets.len()];
        let firsts = Vec::from_iter(by_granule(offsets).map(|offsets| first_page(offsets[0])));
        let outbox = Mutex::new(&mut self.outbox);
        let outcomes = self.contents.with_granules(object, &firsts, |granules| {
            let threads = (offsets.len() / WORTH_A_THREAD).min(granules.len());
            on_cores(threads, tasks(offsets, &mut have_changed, granules), |mut tasks| {
                SCRATCH.with_borrow_mut(|Scratch { copies, encoded }| {
                    copies.resize(copies.len().max(offsets.len().min(BATCH)), ZERO_PAGE);
                    let mut shipper =
                        Shipper { object, arena: &arena, stamp, encoding, outbox: &outbox, encoded };
                    let outcome = (&mut tasks).try_for_each(|task| shipper.work(task, &read, copies));
                    shipper.hand_in();
                    outcome
                })
            })
        });
        Ok(outcomes.into_iter().collect::<io::Result<()>>().map(|()| have_changed))
    }
}

fn first_page(offset: u64) -> u64 {
    (offset - offset % GRANULE) / PAGE
}

fn position(offset: u64) -> usize {
    (offset % GRANULE / PAGE) as usize
}

fn by_granule(offsets: &[u64]) -> impl Iterator<Item = &[u64]> {
    offsets.chunk_by(|offset, next| offset / GRANULE == next / GRANULE)
}

/// Each has whole granules, and as many as fill a few batches.
fn tasks<'a, 'image>(
    mut offsets: &'a [u64],
    mut have_changed: &'a mut [bool],
    mut granules: &'a mut [(u64, &'image mut Granule)],
) -> impl Iterator<Item = Task<'a, 'image>> {
    std::iter::from_fn(move || {
        let (mut pages, mut count) = (0, 0);
        for granule in by_granule(offsets) {
            (pages, count) = (pages + granule.len(), count + 1);
            if pages >= 3 * BATCH {
                break;
            }
        }
        Some(Task {
            offsets: offsets.split_off(..pages).filter(|_| pages > 0)?,
            have_changed: have_changed.split_off_mut(..pages)?,
            granules: granules.split_off_mut(..count)?,
        })
    })
}

impl Shipper<'_, '_> {
    fn hand_in(&mut self) {
        let (object, Encoded { ops, undo, new_pages, .. }) = (self.object, &mut *self.encoded);
        let patches = undo.clone();
        let mut outbox = self.outbox.lock().expect("nothing panics with the outbox locked");
        outbox.append(ops);
        for run in new_pages.chunk_by(|page, next| page + 1 == *next) {
            outbox.undo.push(Undo::Zero { object, pages: run[0]..run[run.len() - 1] + 1 });
        }
        outbox.undo.push_patches(patches);
        ops.clear();
        undo.clear();
        new_pages.clear();
    }

    fn work(
        &mut self,
        Task { offsets, have_changed, granules }: Task,
        read: impl Fn(&[u64], &mut [Page]) -> io::Result<()>,
        copies: &mut [Page],
    ) -> io::Result<()> {
        for (batch, have_changed) in offsets.chunks(BATCH).zip(have_changed.chunks_mut(BATCH)) {
            let place = |offset: &u64| granules.partition_point(|(first, _)| *first < first_page(*offset));
            let places = SmallVec::<[_; BATCH]>::from_iter(batch.iter().map(place));
            // Finding a cold page takes several misses of the cache, which overlap if all are found at once.
            let frames = batch
                .iter()
                .zip(&places)
                .filter_map(|(at, &place)| granules[place].1.table().frame(position(*at)));
            SmallVec::<[_; BATCH]>::from_iter(frames).into_iter().for_each(|frame| frame.prefetch(0));
            read(batch, &mut copies[..batch.len()])?;
            let known = self.encoded.new_pages.len();
            for (index, has_changed) in have_changed.iter_mut().enumerate() {
                for ahead in index + usize::from(index > 0)..batch.len().min(index + 2) {
                    let frame = granules[places[ahead]].1.table().frame(position(batch[ahead]));
                    frame.inspect(|frame| frame.prefetch_all());
                }
                *has_changed = self.ship(granules[places[index]].1, batch[index], &copies[index]);
            }
            let new_pages = &self.encoded.new_pages[known..];
            for run in new_pages.chunk_by(|page, next| page + 1 == *next && position(next * PAGE) > 0) {
                let index = batch.partition_point(|offset| offset / PAGE < run[0]);
                let pages = SmallVec::<[_; BATCH]>::from_iter(&copies[index..index + run.len()]);
                granules[places[index]].1.write_pages(self.arena, position(batch[index]), &pages, self.stamp);
            }
            if self.encoded.ops.len() >= HANDED_IN_AT {
                self.hand_in();
            }
        }
        Ok(())
    }

    /// A new page is left for the caller to write, together with its neighbours.
    fn ship(&mut self, granule: &mut Granule, offset: u64, bytes: &Page) -> bool {
        let (object, page) = (self.object, offset / PAGE);
        let Encoded { ops, undo, new_pages, runs, old_runs } = &mut *self.encoded;
        let before = granule.table().frame(position(offset)).map(|frame| Frame::bytes(frame));
        runs.clear();
        old_runs.clear();
        diff::changes(before.unwrap_or(&ZERO_PAGE), bytes, |range| {
            before.inspect(|before| diff::push_run(old_runs, *before, range.clone()));
            diff::push_run(runs, bytes, range);
        });
        if runs.is_empty() {
            return false;
        }
        if before.is_some() {
            envelope::push(undo, &Op::Patch { object, page, runs: Runs(old_runs) });
            granule.patch(self.arena, position(offset), self.stamp, Runs(runs));
        } else {
            new_pages.push(page);
        }
        if self.encoding == Encoding::WholePages {
            runs.clear();
            diff::push_run(runs, bytes, 0..bytes.len());
        }
        if !sabotage::strikes_now_and_then(Bug::SkipDirtyPage) {
            envelope::push(ops, &Op::Patch { object, page, runs: Runs(runs) });
        }
        true
    }
}
