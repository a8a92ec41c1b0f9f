//! Patching many pages at once. Granules share nothing, so threads can share them out, and so can runs of new pages.

use std::borrow::Cow;
use std::sync::Arc;

use smallvec::SmallVec;
use state::ObjectId;

use crate::arena::{Arena, Frame, Writers};
use crate::contents::{Contents, locate};
use crate::diff::Runs;
use crate::granule::Granule;
use crate::lines::{prefetch, prefetch_all};
use crate::page_diff::push_reverse;
use crate::undo::{Undo, UndoLog};
use crate::{PAGE, Page, on_cores};

/// Patching this many pages, or adding this many, takes several times as long as waking a thread.
const PATCHES_FOR_A_THREAD: usize = 320;
const NEW_PAGES_FOR_A_THREAD: usize = 96;
/// As many pages as are found at once. Each takes several misses of the cache, which then overlap.
pub const BATCH: usize = 32;
/// What an operation takes besides its runs.
const LONGEST_NAME: usize = 20;

/// A page, and what is to change in it.
pub type Patch<'a> = (u64, Runs<'a>);

/// Granules by their first pages, which rise.
struct Granules<'a, 'image>(&'a mut [(u64, &'image mut Granule)]);

impl Granules<'_, '_> {
    fn index(&self, page: u64) -> usize {
        self.0.partition_point(|(first, _)| *first < locate(page).0)
    }

    fn of(&mut self, page: u64) -> &mut Granule {
        self.0[self.index(page)].1
    }

    /// Deals out some patches in these granules, by their rising pages. Each share has whole granules.
    fn deal<'a, 'runs>(
        mut self,
        mut items: &'a [Patch<'runs>],
    ) -> impl Iterator<Item = (&'a [Patch<'runs>], Self)> {
        std::iter::from_fn(move || {
            let last = items.get(2 * BATCH).or(items.last())?.0;
            let count = items.partition_point(|item| locate(item.0).0 <= last);
            let granules = ..=self.index(last);
            Some((items.split_off(..count)?, Self(self.0.split_off_mut(granules)?)))
        })
    }
}

/// The first pages of the granules that some rising pages are in.
fn first_pages(pages: impl Iterator<Item = u64>) -> Vec<u64> {
    let mut firsts = Vec::from_iter(pages.map(|page| locate(page).0));
    firsts.dedup();
    firsts
}

/// Starts to fetch the frames of a batch of pages, by their places in their granules, and one byte of each.
pub fn fetch<'a>(bytes: impl Iterator<Item = (&'a Granule, usize, usize)>) {
    let pages: SmallVec<[_; BATCH]> = bytes.collect();
    pages.iter().for_each(|&(granule, page, at)| granule.prefetch(page, at));
    let frames = pages.iter().filter_map(|&(granule, page, _)| granule.table().frame(page));
    frames.for_each(|frame| prefetch(Arc::as_ptr(frame)));
}

/// One thread's part of the work.
struct Patcher<'a, 'runs> {
    object: ObjectId,
    arena: &'a Arc<Arena>,
    stamp: u64,
    /// Operations that take each batch back, if those are wanted.
    undo: Option<Vec<Vec<u8>>>,
    /// These are left for the caller to add, all together.
    new_pages: Vec<Patch<'runs>>,
}

impl<'runs> Patcher<'_, 'runs> {
    fn patch(&mut self, granules: &mut Granules, batch: &[Patch<'runs>]) {
        let start = |runs: Runs| runs.iter().next().map_or(0, |(offset, _)| offset);
        fetch(
            batch
                .iter()
                .map(|&(page, runs)| (&*granules.0[granules.index(page)].1, locate(page).1, start(runs))),
        );
        let size = || batch.iter().map(|(_, runs)| runs.0.len() + LONGEST_NAME).sum();
        let mut undo = self.undo.is_some().then(|| Vec::with_capacity(size()));
        for (at, &(page, runs)) in batch.iter().enumerate() {
            batch.get(at + 1).into_iter().for_each(|(_, next)| prefetch_all(next.0));
            let (granule, position) = (granules.of(page), locate(page).1);
            let Some(old) = granule.table().frame(position) else {
                self.new_pages.push((page, runs));
                continue;
            };
            undo.iter_mut().for_each(|ops| push_reverse(ops, (self.object, page), old.bytes(), runs));
            granule.patch(self.arena, position, self.stamp, runs);
        }
        self.undo.iter_mut().for_each(|all| all.extend(undo.take()));
    }
}

impl Contents {
    /// As `patch`, for each in turn. With an `undo` log, no page may come twice.
    pub fn patch_all(&mut self, object: ObjectId, mut patches: Vec<Patch>, undo: Option<&mut UndoLog>) {
        patches.sort_by_key(|(page, _)| *page);
        let (arena, stamp, keeps_undo) = (&Arc::clone(&self.arena), self.stamp, undo.is_some());
        let bytes: usize = patches.iter().map(|(_, runs)| runs.0.len()).sum();
        let work = patches.len() + if keeps_undo { bytes / PAGE as usize } else { 0 };
        let patchers = self.with_granules(object, &first_pages(patches.iter().map(|it| it.0)), |granules| {
            let threads = (work / PATCHES_FOR_A_THREAD).min(granules.len());
            on_cores(threads, Granules(granules).deal(&patches), |shares| {
                let mut patcher =
                    Patcher { object, arena, stamp, undo: keeps_undo.then(Vec::new), new_pages: Vec::new() };
                for (patches, mut granules) in shares {
                    patches.chunks(BATCH).for_each(|batch| patcher.patch(&mut granules, batch));
                }
                patcher
            })
        });
        let new_pages = Vec::from_iter(patchers.iter().flat_map(|it| &it.new_pages).copied());
        if let Some(undo) = undo {
            patchers.into_iter().flat_map(|it| it.undo).flatten().for_each(|ops| undo.push_patches(ops));
            new_pages.iter().for_each(|&(page, _)| undo.push(Undo::Zero { object, pages: page..page + 1 }));
        }
        self.add_pages(object, new_pages);
    }

    /// As `patch_all`, for pages that have no frames. Most of the time goes to the host's finding memory.
    fn add_pages(&mut self, object: ObjectId, mut patches: Vec<Patch>) {
        patches.sort_by_key(|(page, _)| *page);
        let (stamp, mut claimed, mut singly, mut again) = (self.stamp, Vec::new(), Vec::new(), Vec::new());
        patches.dedup_by(|later, first| {
            again.extend((later.0 == first.0).then_some(*later));
            later.0 == first.0
        });
        let runs = patches.chunk_by(|(page, _), (next, _)| page + 1 == *next && next % BATCH as u64 > 0);
        for run in runs {
            let (granule, first, arena) = self.granule(object, run[0].0);
            match granule.claim(arena, first..first + run.len()) {
                Some(frames) => claimed.push((run, frames)),
                None => singly.extend_from_slice(run),
            }
        }
        let threads = patches.len() / NEW_PAGES_FOR_A_THREAD;
        let writers = if threads > 1 { Writers::Several } else { Writers::One };
        on_cores(threads, claimed.iter_mut(), |runs| {
            for (run, frames) in runs {
                let pages = Vec::from_iter(run.iter().map(|(_, runs)| onto_zeros(*runs)));
                let pages = pages.iter().map(|bytes| <&Page>::try_from(&**bytes).expect("it is a page"));
                Frame::fill_run(frames, &Vec::from_iter(pages), writers);
            }
        });
        for (run, frames) in claimed {
            let (granule, first, _) = self.granule(object, run[0].0);
            granule.set_run(first, frames, stamp);
        }
        singly.into_iter().chain(again).for_each(|(page, runs)| self.patch(object, page, runs));
    }
}

fn onto_zeros(runs: Runs<'_>) -> Cow<'_, [u8]> {
    let mut each = runs.iter();
    if let (Some((0, whole)), None) = (each.next(), each.next())
        && whole.len() == PAGE as usize
    {
        return whole.into();
    }
    let mut bytes = vec![0; PAGE as usize];
    runs.apply(&mut bytes);
    bytes.into()
}
