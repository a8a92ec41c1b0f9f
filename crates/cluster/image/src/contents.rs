//! Objects and records, and the few changes from which all operations on them are made.
//!
//! Nothing here checks its arguments, tracks writes or keeps undo: that is the image's work.

use std::collections::btree_map::{BTreeMap, Entry};
use std::ops::Range;
use std::sync::Arc;

use state::ObjectId;

use crate::arena::{Arena, Frame};
use crate::diff::Runs;
use crate::granule::Granule;
use crate::lines::Lines;
use crate::records::Records;
use crate::table::Table;
use crate::{ALL_PAGES, GRANULE_PAGES, Page, Pages, ZERO_PAGE};

/// A share in the frames of a range of pages: the first page of each granule, and its table.
pub struct Span {
    arena: Arc<Arena>,
    start: u64,
    tables: Vec<(u64, Arc<Table>)>,
}

impl Drop for Span {
    fn drop(&mut self) {
        // This may be the last share in gigabytes of frames.
        if self.tables.len() > 4 {
            self.arena.dispose(std::mem::take(&mut self.tables));
        }
    }
}

/// Whether contents are the image itself, or a view of it. A view has no homes and is charged nothing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Live,
    View,
}

impl Role {
    fn account(self, arena: &Arc<Arena>) -> Option<&Arc<Arena>> {
        (self == Self::Live).then_some(arena)
    }
}

pub struct Contents {
    pub arena: Arc<Arena>,
    role: Role,
    /// Each object's *family*: the object at the root of the clones that led to it.
    pub objects: BTreeMap<ObjectId, ObjectId>,
    /// By their first page. In the live image each has a frame, so all that is kept for pages goes with the last of them.
    pub granules: BTreeMap<(ObjectId, u64), Granule>,
    pub records: Records,
    /// What changes are marked with: above the index of any image that lacks them.
    pub stamp: u64,
}

/// The first page of a page's granule, and the page's position in it.
pub fn locate(page: u64) -> (u64, usize) {
    (page - page % GRANULE_PAGES, (page % GRANULE_PAGES) as usize)
}

/// The keys of the granules that overlap some pages.
fn overlapping(object: ObjectId, pages: &Pages) -> Range<(ObjectId, u64)> {
    (object, locate(pages.start).0)..(object, pages.end)
}

/// The part of some pages that is in the granule that starts at `first`.
fn within(pages: &Pages, first: u64) -> Range<usize> {
    pages.start.saturating_sub(first) as usize..(pages.end - first).min(GRANULE_PAGES) as usize
}

fn is_whole(part: &Range<usize>) -> bool {
    part.len() == GRANULE_PAGES as usize
}

impl Contents {
    pub fn new(arena: Arc<Arena>, role: Role) -> Self {
        Self {
            arena,
            role,
            objects: BTreeMap::new(),
            granules: BTreeMap::new(),
            records: Records::default(),
            stamp: 1,
        }
    }

    /// A copy that shares every table. It costs by granules and records, not by pages.
    pub fn share(&self, role: Role) -> Self {
        let account = role.account(&self.arena);
        Self {
            objects: self.objects.clone(),
            granules: self.granules.iter().map(|(key, granule)| (*key, granule.share(account))).collect(),
            records: self.records.clone(),
            stamp: self.stamp,
            ..Self::new(Arc::clone(&self.arena), role)
        }
    }

    pub fn frame(&self, object: ObjectId, page: u64) -> Option<&Frame> {
        let (first, page) = locate(page);
        self.granules.get(&(object, first))?.table().frame(page).map(Arc::as_ref)
    }

    /// Fills `into` from a position in a page.
    pub fn read(&self, object: ObjectId, page: u64, at: usize, into: &mut [u8]) {
        match (self.frame(object, page), self.role) {
            (None, _) => into.fill(0),
            (Some(frame), Role::Live) => into.copy_from_slice(&frame.bytes()[at..][..into.len()]),
            // Any thread may have a view, while the image moves the frames that it shares.
            (Some(frame), Role::View) => {
                let mut bytes = ZERO_PAGE;
                frame.read_from_afar(Lines::ALL, &mut bytes);
                into.copy_from_slice(&bytes[at..][..into.len()]);
            }
        }
    }

    /// The pages in a range that have frames, in order.
    pub fn frames(&self, object: ObjectId, pages: Pages) -> impl Iterator<Item = (u64, &Frame)> {
        self.granules.range(overlapping(object, &pages)).flat_map(move |(&(_, first), granule)| {
            let frames = granule.table().frames_in(within(&pages, first));
            frames.map(move |(page, frame)| (first + page as u64, &**frame))
        })
    }

    /// Marks pages as changed, so that increments have them.
    pub fn stamp_pages(&mut self, object: ObjectId, pages: Pages) {
        for page in Vec::from_iter(self.frames(object, pages).map(|(page, _)| page)) {
            let stamp = self.stamp;
            let (granule, page, _) = self.granule(object, page);
            granule.stamp(page, stamp);
        }
    }

    /// The page's granule, made if need be, and its position there.
    pub fn granule(&mut self, object: ObjectId, page: u64) -> (&mut Granule, usize, &Arc<Arena>) {
        let (first, page) = locate(page);
        let empty = || Granule::new(Arc::default(), self.stamp, self.role.account(&self.arena));
        (self.granules.entry((object, first)).or_insert_with(empty), page, &self.arena)
    }

    /// The granule of each of some rising pages.
    pub fn granules_of(&self, object: ObjectId, pages: impl Iterator<Item = u64>) -> Vec<Option<&Granule>> {
        let mut keys = pages.map(|page| (object, locate(page).0)).peekable();
        let Some(&first) = keys.peek() else { return Vec::new() };
        let mut all = self.granules.range(first..).peekable();
        Vec::from_iter(keys.map(|key| {
            while all.next_if(|(other, _)| **other < key).is_some() {}
            all.peek().filter(|(other, _)| **other == key).map(|(_, granule)| *granule)
        }))
    }

    /// Lends the granules with these first pages, which must rise. One that is new stays only if it gains a frame.
    pub fn with_granules<T>(
        &mut self,
        object: ObjectId,
        firsts: &[u64],
        work: impl FnOnce(&mut [(u64, &mut Granule)]) -> T,
    ) -> T {
        let account = self.role.account(&self.arena);
        let span = firsts.first().zip(firsts.last()).map_or(0..0, |(first, last)| *first..last + 1);
        let mut all = self.granules.range_mut(overlapping(object, &span)).peekable();
        let (mut lent, mut new) = (Vec::with_capacity(firsts.len()), Vec::new());
        for &first in firsts {
            while all.next_if(|((_, other), _)| *other < first).is_some() {}
            match all.next_if(|((_, other), _)| *other == first) {
                Some((_, granule)) => lent.push((first, granule)),
                None => new.push((first, Granule::new(Arc::default(), self.stamp, account))),
            }
        }
        lent.extend(new.iter_mut().map(|(first, granule)| (*first, granule)));
        lent.sort_by_key(|(first, _)| *first);
        let outcome = work(&mut lent);
        new.retain(|(_, granule)| granule.table().frame_count() > 0);
        self.granules.extend(new.into_iter().map(|(first, granule)| ((object, first), granule)));
        outcome
    }

    /// A frame for the page that nothing else shares.
    pub fn own(&mut self, object: ObjectId, page: u64) -> &mut Frame {
        let stamp = self.stamp;
        let (granule, page, arena) = self.granule(object, page);
        granule.own(arena, page, stamp)
    }

    pub fn patch(&mut self, object: ObjectId, page: u64, runs: Runs) {
        let stamp = self.stamp;
        let (granule, page, arena) = self.granule(object, page);
        granule.patch(arena, page, stamp, runs);
    }

    /// Gives a page other bytes, in a frame at no home. In the live image the page must be cleared next.
    pub fn substitute(&mut self, object: ObjectId, page: u64, bytes: Option<&Page>) {
        let stamp = self.stamp;
        let (granule, page, arena) = self.granule(object, page);
        granule.set(page, bytes.map(|bytes| Arc::new(Frame::spilled(arena, bytes))), stamp);
    }

    pub fn span(&self, object: ObjectId, pages: Pages) -> Span {
        let tables = self.granules.range(overlapping(object, &pages)).map(|(&(_, first), granule)| {
            let (part, table) = (within(&pages, first), granule.table());
            (first, if is_whole(&part) { Arc::clone(table) } else { Arc::new(table.part(part)) })
        });
        Span { arena: Arc::clone(&self.arena), start: pages.start, tables: tables.collect() }
    }

    /// A process may still map the rest of a granule that goes. Its [lease](crate::arena::Lease) keeps that zeros.
    pub fn clear(&mut self, object: ObjectId, pages: Pages) {
        let mut removed = Span { arena: Arc::clone(&self.arena), start: pages.start, tables: Vec::new() };
        let covered = self.granules.extract_if(overlapping(object, &pages), |&(_, first), granule| {
            let part = within(&pages, first);
            if is_whole(&part) || !granule.table().has_frames_outside(&part) {
                return true;
            }
            granule.clear(part);
            false
        });
        removed.tables.extend(covered.map(|((_, first), granule)| (first, Arc::clone(granule.table()))));
    }

    /// Makes `pages` hold what `span`, which is as long, holds. Nothing is copied until it is used.
    pub fn replace(&mut self, object: ObjectId, pages: Pages, span: &Span) {
        self.clear(object, pages.clone());
        let stamp = self.stamp;
        for (first, table) in span.tables.iter().filter(|(_, table)| table.frame_count() > 0) {
            let moved = |page: usize| first + page as u64 - span.start + pages.start;
            if span.start % GRANULE_PAGES == pages.start % GRANULE_PAGES {
                let key = (object, first + pages.start - span.start);
                if let Entry::Vacant(vacant) = self.granules.entry(key) {
                    vacant.insert(Granule::new(Arc::clone(table), stamp, self.role.account(&self.arena)));
                    continue;
                }
            }
            for (start, piece) in table.pieces() {
                let Some((at, _)) = piece.frames().next() else { continue };
                let (granule, page, _) = self.granule(object, moved(start + at));
                if page.checked_sub(at).is_some_and(|first| granule.adopt(first, piece, stamp)) {
                    continue;
                }
                for (at, frame) in piece.frames() {
                    let (granule, page, _) = self.granule(object, moved(start + at));
                    granule.set(page, Some(Arc::clone(frame)), stamp);
                }
            }
        }
    }

    pub fn clone_object(&mut self, parent: ObjectId, child: ObjectId) {
        self.objects.insert(child, self.objects[&parent]);
        self.replace(child, ALL_PAGES, &self.span(parent, ALL_PAGES));
    }

    pub fn drop_object(&mut self, object: ObjectId) {
        self.clear(object, ALL_PAGES);
        self.objects.remove(&object);
    }

    pub fn move_pages(&mut self, object: ObjectId, from: Pages, to: u64) {
        let span = self.span(object, from.clone());
        self.clear(object, from.clone());
        self.replace(object, to..to + (from.end - from.start), &span);
    }
}
