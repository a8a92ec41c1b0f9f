//! Which frame each page of a granule has.
//!
//! A table is made of *pieces*, and has only those in which there are frames. Tables, pieces and frames are each shared
//! copy-on-write. So a page that is alone in its granule takes one piece, and so does a child's first write there.
//!
//! Each of the three counts how many *charged* holders it has, and the granules of the live image are the root of that.
//! So the arena knows what the live image takes, with all that is shared counted once.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use crate::GRANULE_PAGES;
use crate::arena::{Arena, Frame};
use crate::changes::Changes;
use crate::lines::prefetch;

pub const PIECE_PAGES: usize = 16;
const PIECES: usize = GRANULE_PAGES as usize / PIECE_PAGES;
/// What an `Arc` and the allocator add.
const OVERHEAD: usize = 32;

#[derive(Clone, Default)]
pub struct Entry {
    /// A page without one is all zeros.
    pub frame: Option<Arc<Frame>>,
    pub changes: Changes,
}

#[derive(Default)]
#[repr(C)]
pub struct Piece {
    /// How many charged tables have it.
    charges: AtomicU32,
    entries: [Entry; PIECE_PAGES],
}

impl Piece {
    const BYTES: i64 = (size_of::<Self>() + OVERHEAD) as i64;

    /// By their positions in it.
    pub fn frames(&self) -> impl Iterator<Item = (usize, &Arc<Frame>)> {
        self.entries.iter().enumerate().filter_map(|(at, entry)| Some((at, entry.frame.as_ref()?)))
    }

    /// A copy with only these positions.
    fn part(&self, positions: Range<usize>) -> Self {
        let mut part = Self::default();
        part.entries[positions.clone()].clone_from_slice(&self.entries[positions]);
        part
    }

    fn charge(&self, arena: &Arena) {
        if self.charges.fetch_add(1, Ordering::Relaxed) == 0 {
            arena.add_table_bytes(Self::BYTES);
            self.frames().for_each(|(_, frame)| frame.charge());
        }
    }

    fn discharge(&self, arena: &Arena) {
        if self.charges.fetch_sub(1, Ordering::Relaxed) == 1 {
            arena.add_table_bytes(-Self::BYTES);
            self.frames().for_each(|(_, frame)| frame.discharge());
        }
    }
}

/// Those of its methods that change it take the arena that it is charged to, if it is.
#[derive(Default)]
#[repr(C)]
pub struct Table {
    frame_count: u32,
    /// How many granules of the live image have this table.
    charges: AtomicU32,
    /// What [`only_slot`](Self::only_slot) last found, or zero: that slot's departures, and one more than its number.
    found_in: AtomicU64,
    pieces: [Option<Arc<Piece>>; PIECES],
}

/// The pieces that have some of these pages.
fn pieces_of(pages: &Range<usize>) -> Range<usize> {
    pages.start / PIECE_PAGES..pages.end.div_ceil(PIECE_PAGES)
}

/// The positions that some pages have in one of their pieces.
fn positions_in(piece: usize, pages: &Range<usize>) -> Range<usize> {
    let first = piece * PIECE_PAGES;
    pages.start.saturating_sub(first)..(pages.end - first).min(PIECE_PAGES)
}

impl Table {
    const BYTES: i64 = (size_of::<Self>() + OVERHEAD) as i64;

    pub fn frame_count(&self) -> usize {
        self.frame_count as usize
    }

    /// The piece that this page is in.
    pub fn piece(&self, page: usize) -> Option<&Arc<Piece>> {
        self.pieces[page / PIECE_PAGES].as_ref()
    }

    /// With their first pages.
    pub fn pieces(&self) -> impl Iterator<Item = (usize, &Arc<Piece>)> {
        (0..).step_by(PIECE_PAGES).zip(&self.pieces).filter_map(|(first, it)| Some((first, it.as_ref()?)))
    }

    pub fn entry(&self, page: usize) -> Option<&Entry> {
        Some(&self.piece(page)?.entries[page % PIECE_PAGES])
    }

    pub fn frame(&self, page: usize) -> Option<&Arc<Frame>> {
        self.entry(page)?.frame.as_ref()
    }

    pub fn frames(&self) -> impl Iterator<Item = (usize, &Arc<Frame>)> {
        self.frames_in(0..GRANULE_PAGES as usize)
    }

    pub fn frames_in(&self, pages: Range<usize>) -> impl Iterator<Item = (usize, &Arc<Frame>)> {
        let pieces = pieces_of(&pages).filter_map(|index| Some((index, self.pieces[index].as_deref()?)));
        pieces.flat_map(move |(index, piece)| {
            let held = move |at: usize| Some((index * PIECE_PAGES + at, piece.entries[at].frame.as_ref()?));
            positions_in(index, &pages).filter_map(held)
        })
    }

    pub fn has_frames_outside(&self, pages: &Range<usize>) -> bool {
        self.frames_in(pages.clone()).count() < self.frame_count()
    }

    /// Starts to fetch a page's entry, and the counts of its piece.
    pub fn prefetch(&self, page: usize) {
        if let Some(piece) = self.piece(page) {
            prefetch(&piece.entries[page % PIECE_PAGES]);
            prefetch(Arc::as_ptr(piece));
        }
    }

    /// The slot in which all of its frames lie, each in its page's place. A thousand children have the same table, and
    /// only the first looks at its frames.
    pub fn only_slot(&self, arena: &Arena) -> Option<usize> {
        let proof = |slot: usize| u64::from(arena.departures(slot)) << 32 | (slot as u64 + 1);
        let found_in = self.found_in.load(Ordering::Relaxed);
        if let Some(slot) = (found_in as u32 as usize).checked_sub(1).filter(|slot| proof(*slot) == found_in)
        {
            return Some(slot);
        }
        let slot = self.frames().next()?.1.place().slot();
        self.frames()
            .all(|(page, it)| (it.place().slot(), it.place().page()) == (slot, page))
            .then_some(())?;
        self.found_in.store(proof(slot), Ordering::Relaxed);
        Some(slot)
    }

    /// A table that shares all of its pieces.
    pub fn copy(&self) -> Self {
        Self { pieces: self.pieces.clone(), frame_count: self.frame_count, ..Self::default() }
    }

    /// A table with only these of the pages.
    pub fn part(&self, pages: Range<usize>) -> Self {
        let mut part = Self::default();
        for index in pieces_of(&pages) {
            let (Some(piece), positions) = (&self.pieces[index], positions_in(index, &pages)) else {
                continue;
            };
            let is_whole = positions.len() == PIECE_PAGES;
            let piece = if is_whole { Arc::clone(piece) } else { Arc::new(piece.part(positions)) };
            part.adopt(index * PIECE_PAGES, piece, None);
        }
        part
    }

    /// Shares a piece, where it has none.
    pub fn adopt(&mut self, first: usize, piece: Arc<Piece>, account: Option<&Arena>) {
        debug_assert!(first.is_multiple_of(PIECE_PAGES) && self.piece(first).is_none());
        if let count @ 1.. = piece.frames().count() {
            account.inspect(|arena| piece.charge(arena));
            self.frame_count += count as u32;
            *self.found_in.get_mut() = 0;
            self.pieces[first / PIECE_PAGES] = Some(piece);
        }
    }

    /// Stops sharing its piece first. Only [`replace`](Self::replace) may give it another frame.
    pub fn entry_mut(&mut self, page: usize, account: Option<&Arena>) -> &mut Entry {
        let held = &mut self.pieces[page / PIECE_PAGES];
        if held.as_ref().is_none_or(|piece| Arc::strong_count(piece) > 1) {
            let own = Arc::new(held.as_ref().map_or_else(Piece::default, |it| it.part(0..PIECE_PAGES)));
            account.inspect(|arena| own.charge(arena));
            held.replace(own).zip(account).inspect(|(shared, arena)| shared.discharge(arena));
        }
        let piece = held.as_mut().and_then(Arc::get_mut).expect("only this thread shares pieces out");
        debug_assert_eq!(*piece.charges.get_mut(), u32::from(account.is_some()));
        &mut piece.entries[page % PIECE_PAGES]
    }

    /// Returns the frame that the page had.
    pub fn replace(&mut self, page: usize, entry: Entry, account: Option<&Arena>) -> Option<Arc<Frame>> {
        self.frame_count += u32::from(entry.frame.is_some());
        *self.found_in.get_mut() = 0;
        entry.frame.iter().filter(|_| account.is_some()).for_each(|frame| frame.charge());
        let old = std::mem::replace(self.entry_mut(page, account), entry).frame;
        old.iter().filter(|_| account.is_some()).for_each(|frame| frame.discharge());
        self.frame_count -= u32::from(old.is_some());
        old
    }

    pub fn has_empty_pieces(&self, pages: &Range<usize>) -> bool {
        self.pieces[pieces_of(pages)].iter().flatten().any(|piece| piece.frames().next().is_none())
    }

    pub fn drop_empty_pieces(&mut self, pages: &Range<usize>, account: Option<&Arena>) {
        for held in &mut self.pieces[pieces_of(pages)] {
            let empty = held.take_if(|piece| piece.frames().next().is_none());
            empty.zip(account).inspect(|(piece, arena)| piece.discharge(arena));
        }
    }

    /// Whether the page has a frame that no other page of the live image shares.
    pub fn is_charged_alone(&self, page: usize) -> bool {
        self.charges.load(Ordering::Relaxed) == 1
            && self.piece(page).is_some_and(|piece| piece.charges.load(Ordering::Relaxed) == 1)
            && self.frame(page).is_some_and(|frame| frame.is_charged_once())
    }

    pub fn charge(&self, arena: &Arena) {
        if self.charges.fetch_add(1, Ordering::Relaxed) == 0 {
            arena.add_table_bytes(Self::BYTES);
            self.pieces.iter().flatten().for_each(|piece| piece.charge(arena));
        }
    }

    pub fn discharge(&self, arena: &Arena) {
        if self.charges.fetch_sub(1, Ordering::Relaxed) == 1 {
            arena.add_table_bytes(-Self::BYTES);
            self.pieces.iter().flatten().for_each(|piece| piece.discharge(arena));
        }
    }
}
