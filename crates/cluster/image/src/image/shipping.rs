//! Shipping pages that have been written elsewhere.
//!
//! Most of a page's cost is in fetching its two versions from memory. So while they are in the processor's cache it is
//! compared, encoded, kept for undo and patched, all at once. Granules share nothing, so threads can share them out.

use std::cell::RefCell;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use sabotage::Bug;
use smallvec::SmallVec;
use state::ObjectId;

use super::Image;
use super::outbox::Outbox;
use crate::arena::Arena;
use crate::contents::locate;
use crate::diff::Runs;
use crate::epoch::Encoding;
use crate::page_diff::Version;
use crate::patching::{BATCH, Granules, first_pages};
use crate::undo::Undo;
use crate::{Bitmap, Error, OBJECT_LIMIT, PAGE, Page, SharedPage, ZERO_PAGE, on_cores};

/// Shipping this many takes several times as long as waking a thread.
const WORTH_A_THREAD: usize = 320;
/// A thread hands in its operations when it has this many bytes of them, which are then still in its cache.
const HANDED_IN_AT: usize = 96 << 10;

thread_local! {
    static SCRATCH: RefCell<Scratch> = RefCell::default();
}

/// A thread keeps these, so that it neither asks the allocator nor faults on them.
#[derive(Default)]
struct Scratch {
    /// Those of a batch's pages that had to be read.
    copies: Vec<Page>,
    encoded: Encoded,
}

#[derive(Default)]
struct Encoded {
    /// The image is patched from these, so it agrees with the epoch whatever is written meanwhile.
    ops: Vec<u8>,
    undo: Vec<u8>,
    new_pages: Vec<NewPage>,
}

/// A page that was zeros, and where its runs are among some operations.
type NewPage = (u64, Range<usize>);

/// Some pages, by their offsets, and the granules that they are in.
struct Task<'a, 'image> {
    offsets: &'a [u64],
    shown: &'a [Option<&'a SharedPage>],
    have_changed: &'a mut [bool],
    granules: Granules<'a, 'image>,
}

/// One thread's part of the work.
struct Shipper<'a, 'outbox> {
    object: ObjectId,
    arena: &'a Arc<Arena>,
    stamp: u64,
    encoding: Encoding,
    handed_in: &'a Mutex<(&'outbox mut Outbox, Vec<NewPage>)>,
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
        self.ship_in_place(object, offsets, &vec![None; offsets.len()], read)
    }

    /// As `ship_pages`, but those that are `shown` are compared where they lie, and only the others are read.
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
        self.close_pages(object, &(first / PAGE..last / PAGE + 1));

        let (arena, stamp, encoding) =
            (Arc::clone(&self.contents.arena), self.contents.stamp, self.outbox.encoding);
        let mut have_changed = vec![false; offsets.len()];
        let firsts = first_pages(offsets.iter().map(|offset| offset / PAGE));
        // A page that changes entirely costs as much as three others. The last epoch tells how many will.
        let work = offsets.len() + 2 * offsets.len().min(self.outbox.last_size / PAGE as usize);
        let handed_in = Mutex::new((&mut self.outbox, Vec::new()));
        let outcomes = self.contents.with_granules(object, &firsts, |granules| {
            let threads = (work / WORTH_A_THREAD).min(granules.len());
            let (mut shown, mut have_changed) = (shown, &mut have_changed[..]);
            let tasks =
                Granules(granules).deal(offsets, |offset| offset / PAGE).map_while(|(offsets, granules)| {
                    let part = ..offsets.len();
                    Some(Task {
                        offsets,
                        shown: shown.split_off(part)?,
                        have_changed: have_changed.split_off_mut(part)?,
                        granules,
                    })
                });
            on_cores(threads, tasks, |mut tasks| {
                SCRATCH.with_borrow_mut(|Scratch { copies, encoded }| {
                    let mut shipper =
                        Shipper { object, arena: &arena, stamp, encoding, handed_in: &handed_in, encoded };
                    let outcome = (&mut tasks).try_for_each(|task| shipper.work(task, &read, copies));
                    shipper.hand_in();
                    outcome
                })
            })
        });
        let (outbox, new_pages) = handed_in.into_inner().expect(NO_PANIC);
        for run in new_pages.chunk_by(|(page, _), (next, _)| page + 1 == *next) {
            outbox.undo.push(Undo::Zero { object, pages: run[0].0..run[0].0 + run.len() as u64 });
        }
        let patches = new_pages.into_iter().map(|(page, runs)| (page, Runs(&outbox.ops()[runs])));
        self.contents.add_pages(object, patches.collect());
        Ok(outcomes.into_iter().collect::<io::Result<()>>().map(|()| have_changed))
    }
}

const NO_PANIC: &str = "nothing panics with the outbox locked";

impl Shipper<'_, '_> {
    fn hand_in(&mut self) {
        let Encoded { ops, undo, new_pages } = &mut *self.encoded;
        let patches = undo.clone();
        let (outbox, all_new_pages) = &mut *self.handed_in.lock().expect(NO_PANIC);
        let before = outbox.len();
        all_new_pages
            .extend(new_pages.drain(..).map(|(page, runs)| (page, before + runs.start..before + runs.end)));
        outbox.append(ops);
        outbox.undo.push_patches(patches);
        ops.clear();
        undo.clear();
    }

    fn work(
        &mut self,
        Task { offsets, shown, have_changed, mut granules }: Task,
        read: impl Fn(&[u64], &mut [Page]) -> io::Result<()>,
        copies: &mut Vec<Page>,
    ) -> io::Result<()> {
        let batches = offsets.chunks(BATCH).zip(shown.chunks(BATCH));
        for ((batch, shown), have_changed) in batches.zip(have_changed.chunks_mut(BATCH)) {
            // Each page is a miss of the TLB too, and these overlap.
            shown.iter().flatten().for_each(|&page| Version::from(page).prefetch(0));
            granules.fetch(batch.iter().map(|offset| (offset / PAGE, 0)));
            let new = new_versions(batch, shown, &read, copies)?;
            for (index, has_changed) in have_changed.iter_mut().enumerate() {
                let (page, next) = (batch[index] / PAGE, (index + 1).min(batch.len() - 1));
                let [old, next_old] =
                    [page, batch[next] / PAGE].map(|it| granules.bytes(it).unwrap_or(&ZERO_PAGE));
                let words = new[index].differing_words(old.into(), [new[next], next_old.into()]);
                *has_changed = !words.is_empty();
                if *has_changed {
                    self.ship(&mut granules, page, new[index], words);
                }
            }
            if self.encoded.ops.len() >= HANDED_IN_AT {
                self.hand_in();
            }
        }
        Ok(())
    }

    /// A new page is left for the caller to add, together with all the others.
    fn ship(&mut self, granules: &mut Granules, page: u64, new: Version, words: Bitmap) {
        let (name, Encoded { ops, undo, new_pages }) = ((self.object, page), &mut *self.encoded);
        let words = if self.encoding == Encoding::WholePages { Bitmap::FULL } else { words };
        let (before, runs) = (ops.len(), new.push_patch(ops, name, &words));
        let Some(old) = granules.bytes(page) else { return new_pages.push((page, runs)) };
        Version::from(old).push_patch(undo, name, &words);
        granules.of(page).patch(self.arena, locate(page).1, self.stamp, Runs(&ops[runs]));
        if sabotage::strikes_now_and_then(Bug::SkipDirtyPage) {
            ops.truncate(before);
        }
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
