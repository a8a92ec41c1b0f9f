//! The pages of one granule: its [table](crate::table), and where their frames lie.
//!
//! Tables are shared copy-on-write, and so are the frames in them. A frame that sits in a home always
//! belongs to that home's page; when the page is to change while others share the frame, the *frame*
//! moves out. So hundreds of children cost their parent one copy of a page, not one each. Only while a
//! child sees the frame where it lies does the page move instead, until it is next written.

use std::ops::Range;
use std::sync::Arc;

use crate::arena::{Arena, Frame, Home, Writers};
use crate::changes::Changes;
use crate::diff::Runs;
use crate::lines::Lines;
use crate::table::{Entry, PIECE_PAGES, Piece, Table};
use crate::{Page, ZERO_PAGE};

/// What a granule takes in a map that is half full.
const BYTES: i64 = 2 * (size_of::<Granule>() + size_of::<[u64; 2]>()) as i64;

pub struct Granule {
    table: Arc<Table>,
    /// When the table came here. No page counts as older.
    placed: u64,
    /// What it is charged to, if it is the live image's. Only such a one has a home.
    account: Option<Arc<Arena>>,
    home: Option<Home>,
    /// How many of its frames lie there, each in its page's place.
    at_home: u16,
}

impl Granule {
    pub fn new(table: Arc<Table>, placed: u64, account: Option<&Arc<Arena>>) -> Self {
        if let Some(arena) = account {
            arena.add_table_bytes(BYTES);
            table.charge(arena);
        }
        Self { table, placed, account: account.cloned(), home: None, at_home: 0 }
    }

    pub fn share(&self, account: Option<&Arc<Arena>>) -> Self {
        Self::new(Arc::clone(&self.table), self.placed, account)
    }

    pub fn table(&self) -> &Arc<Table> {
        &self.table
    }

    pub fn is_at_home_in(&self, slot: usize) -> bool {
        self.home.as_ref().is_some_and(|home| home.slot() == slot)
    }

    /// The slot of its home if it has one, or else of a relative's, if all of its frames lie there.
    pub fn only_slot(&self, arena: &Arena) -> Option<usize> {
        match &self.home {
            Some(home) => (usize::from(self.at_home) == self.table.frame_count()).then(|| home.slot()),
            None => self.table.only_slot(arena),
        }
    }

    fn is_at_home(&self, page: usize, frame: Option<&Frame>) -> bool {
        self.home.as_ref().zip(frame).is_some_and(|(home, frame)| frame.place() == home.place(page))
    }

    /// Starts to fetch what the table says of a page, and a byte of it if it is at home. Neither waits for the other.
    pub fn prefetch(&self, page: usize, offset: usize) {
        self.table.prefetch(page);
        self.home.iter().for_each(|home| home.prefetch(page, offset));
    }

    /// An image at a lower index than this may have other bytes in the page.
    pub fn changed(&self, page: usize) -> u64 {
        self.table.entry(page).map_or(0, |entry| entry.changes.latest()).max(self.placed)
    }

    /// Where the page may differ from what it was at `since`, or at any later index.
    pub fn lines_changed(&self, page: usize, since: u64) -> Lines {
        match self.table.entry(page) {
            _ if self.placed > since => Lines::ALL,
            Some(entry) => entry.changes.since(since),
            None => Lines::NONE,
        }
    }

    pub fn stamp(&mut self, page: usize, stamp: u64) {
        self.entry_mut(page).changes = Changes::of_whole_page(stamp);
    }

    /// Returns the frame that the page had. The home is left as it is.
    pub fn set(&mut self, page: usize, frame: Option<Arc<Frame>>, stamp: u64) -> Option<Arc<Frame>> {
        self.at_home += u16::from(self.is_at_home(page, frame.as_deref()));
        let (table, account) = self.table_mut();
        let old = table.replace(page, Entry { frame, changes: Changes::of_whole_page(stamp) }, account);
        self.at_home -= u16::from(self.is_at_home(page, old.as_deref()));
        old
    }

    /// As `set` for each frame of a piece, which it shares whole. Says whether it can: the piece keeps the stamps of
    /// where it comes from, so all of the granule must count as new.
    pub fn adopt(&mut self, first: usize, piece: &Arc<Piece>, stamp: u64) -> bool {
        let can =
            self.placed >= stamp && first.is_multiple_of(PIECE_PAGES) && self.table.piece(first).is_none();
        if can {
            let at_home = piece.frames().filter(|(at, frame)| self.is_at_home(first + at, Some(frame)));
            self.at_home += at_home.count() as u16;
            let (table, account) = self.table_mut();
            table.adopt(first, Arc::clone(piece), account);
        }
        can
    }

    /// Gives the page a frame of its own, at home if there is room for one, and returns it.
    pub fn own(&mut self, arena: &Arc<Arena>, page: usize, stamp: u64) -> &mut Frame {
        self.own_for(arena, page, Changes::of_whole_page(stamp))
    }

    /// Cheaper for later exports than a write to the page's [`own`](Self::own) frame.
    pub fn patch(&mut self, arena: &Arc<Arena>, page: usize, stamp: u64, runs: Runs) {
        let at_home = self.home.as_ref().map(|home| home.place(page));
        let entry = self.entry_mut(page);
        match entry.frame {
            None => entry.changes = Changes::of_whole_page(stamp),
            Some(_) => entry.changes.note(stamp, Lines::of(runs), arena.horizons()),
        }
        match entry.frame.as_mut().and_then(Arc::get_mut).filter(|frame| Some(frame.place()) == at_home) {
            Some(frame) => frame.patch(runs),
            None => {
                let changes = entry.changes;
                self.own_for(arena, page, changes).patch(runs)
            }
        }
    }

    fn own_for(&mut self, arena: &Arc<Arena>, page: usize, changes: Changes) -> &mut Frame {
        let stamp = changes.latest();
        if self.home.is_none() && self.account.is_some() {
            self.home = Home::new(arena);
        }
        let is_own = self.entry_mut(page).frame.as_mut().and_then(Arc::get_mut).is_some();
        let old = self.table.frame(page).map(Arc::as_ref);
        let is_settled = |home: &Home| is_own && old.is_some_and(|old| old.place() == home.place(page));
        let goes_home = self.home.as_ref().is_some_and(|home| !is_settled(home) && home.has_room(page, old));
        if goes_home || !is_own {
            let old = self.set(page, None, stamp);
            let frame = match self.home.as_mut().filter(|_| goes_home) {
                Some(home) => home.take_in(page, old),
                None => Frame::spilled(arena, old.as_deref().map_or(&ZERO_PAGE, Frame::bytes)),
            };
            self.set(page, Some(Arc::new(frame)), stamp);
        }
        let entry = self.entry_mut(page);
        entry.changes = changes;
        entry.frame.as_mut().and_then(Arc::get_mut).expect("the page has just got a frame of its own")
    }

    /// Writes whole pages in a row, in the live image.
    pub fn write_pages_among(
        &mut self,
        writers: Writers,
        arena: &Arc<Arena>,
        first: usize,
        pages: &[&Page],
        stamp: u64,
    ) {
        match self.claim(arena, first..first + pages.len()) {
            Some(mut frames) => {
                Frame::fill_run(&mut frames, pages, writers);
                self.set_run(first, frames, stamp);
            }
            None => {
                (first..).zip(pages).for_each(|(page, bytes)| self.own(arena, page, stamp).write(0, *bytes))
            }
        }
    }

    /// In the live image: frames at home for some pages in a row, if all are new. See [`Home::claim`].
    pub fn claim(&mut self, arena: &Arc<Arena>, pages: Range<usize>) -> Option<Vec<Frame>> {
        if self.home.is_none() {
            self.home = Home::new(arena);
        }
        let are_new = !pages.is_empty() && self.table.frames_in(pages.clone()).next().is_none();
        self.home.as_mut().filter(|_| are_new)?.claim(pages)
    }

    pub fn set_run(&mut self, first: usize, frames: Vec<Frame>, stamp: u64) {
        (first..).zip(frames).for_each(|(page, frame)| _ = self.set(page, Some(Arc::new(frame)), stamp));
    }

    /// Zeroes pages.
    pub fn clear(&mut self, pages: Range<usize>) {
        for page in pages.clone() {
            if self.table.frame(page).is_some() {
                let old = self.set(page, None, 0);
                if let Some(home) = &self.home {
                    home.release(page, old);
                }
            }
        }
        if self.table.has_empty_pieces(&pages) {
            let (table, account) = self.table_mut();
            table.drop_empty_pieces(&pages, account);
        }
        if let Some(home) = &mut self.home {
            home.punch(pages);
        }
    }

    fn entry_mut(&mut self, page: usize) -> &mut Entry {
        let (table, account) = self.table_mut();
        table.entry_mut(page, account)
    }

    /// Stops sharing the table first.
    fn table_mut(&mut self) -> (&mut Table, Option<&Arena>) {
        let account = self.account.as_deref();
        if Arc::strong_count(&self.table) > 1 {
            let copy = Arc::new(self.table.copy());
            if let Some(arena) = account {
                copy.charge(arena);
                self.table.discharge(arena);
            }
            self.table = copy;
        }
        (Arc::get_mut(&mut self.table).expect("only this thread shares tables out"), account)
    }
}

impl Drop for Granule {
    fn drop(&mut self) {
        if let Some(arena) = &self.account {
            arena.add_table_bytes(-BYTES);
            self.table.discharge(arena);
        }
    }
}
