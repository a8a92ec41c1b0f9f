//! The pages of one granule: which frame each has, and where that lies.
//!
//! Tables are shared copy-on-write, and so are the frames in them. A frame that sits in a home always
//! belongs to that home's page; when the page is to change while others share the frame, the *frame*
//! moves out. So hundreds of children cost their parent one copy of a page, not one each. Only while a
//! child sees the frame where it lies does the page move instead, until it is next written.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use crate::arena::{Arena, Frame, Home, Writers};
use crate::changes::Changes;
use crate::diff::Runs;
use crate::lines::{Lines, prefetch};
use crate::{Page, ZERO_PAGE};

#[derive(Clone, Default)]
struct Entry {
    /// A page without one is all zeros.
    frame: Option<Arc<Frame>>,
    changes: Changes,
}

#[derive(Default)]
pub struct Table {
    /// Only as long as need be, since most files are a page or two.
    entries: Vec<Entry>,
    frame_count: usize,
    /// How many granules of the live image have this table.
    charges: AtomicU32,
    /// What [`only_slot`](Self::only_slot) last found, or zero: that slot's departures, and one more than its number.
    found_in: AtomicU64,
}

impl Table {
    fn new(entries: Vec<Entry>) -> Self {
        let frame_count = entries.iter().filter(|entry| entry.frame.is_some()).count();
        Self { entries, frame_count, charges: 0.into(), found_in: 0.into() }
    }

    pub fn frame_count(&self) -> usize {
        self.frame_count
    }

    pub fn frame(&self, page: usize) -> Option<&Arc<Frame>> {
        self.entries.get(page)?.frame.as_ref()
    }

    pub fn frames(&self) -> impl Iterator<Item = (usize, &Arc<Frame>)> {
        self.frames_in(0..self.entries.len())
    }

    pub fn frames_in(&self, pages: Range<usize>) -> impl Iterator<Item = (usize, &Arc<Frame>)> {
        self.held(pages).filter_map(|page| Some((page, self.frame(page)?)))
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

    /// A table with only these of the pages.
    pub fn part(&self, pages: Range<usize>) -> Self {
        let pages = self.held(pages);
        let mut entries = vec![Entry::default(); pages.start];
        entries.extend_from_slice(&self.entries[pages]);
        Self::new(entries)
    }

    fn held(&self, pages: Range<usize>) -> Range<usize> {
        pages.start.min(self.entries.len())..pages.end.min(self.entries.len())
    }

    fn entry(&mut self, page: usize) -> &mut Entry {
        if page >= self.entries.len() {
            self.entries.reserve_exact((page + 1).next_power_of_two() - self.entries.len());
            self.entries.resize(page + 1, Entry::default());
        }
        &mut self.entries[page]
    }

    fn replace(&mut self, page: usize, entry: Entry) -> Option<Arc<Frame>> {
        self.frame_count += usize::from(entry.frame.is_some());
        *self.found_in.get_mut() = 0;
        let old = std::mem::replace(self.entry(page), entry).frame;
        self.frame_count -= usize::from(old.is_some());
        old
    }

    fn charge(&self) {
        if self.charges.fetch_add(1, Ordering::Relaxed) == 0 {
            self.frames().for_each(|(_, frame)| frame.charge());
        }
    }

    fn discharge(&self) {
        if self.charges.fetch_sub(1, Ordering::Relaxed) == 1 {
            self.frames().for_each(|(_, frame)| frame.discharge());
        }
    }
}

/// Whether contents are the image itself, or a view of it. A view has no homes and is charged nothing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Live,
    View,
}

pub struct Granule {
    table: Arc<Table>,
    /// When the table came here. No page counts as older.
    placed: u64,
    role: Role,
    home: Option<Home>,
    /// How many of its frames lie there, each in its page's place.
    at_home: u16,
}

impl Granule {
    pub fn new(table: Arc<Table>, placed: u64, role: Role) -> Self {
        if role == Role::Live {
            table.charge();
        }
        Self { table, placed, role, home: None, at_home: 0 }
    }

    pub fn share(&self, role: Role) -> Self {
        Self::new(Arc::clone(&self.table), self.placed, role)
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
            Some(home) => (usize::from(self.at_home) == self.table.frame_count).then(|| home.slot()),
            None => self.table.only_slot(arena),
        }
    }

    fn is_at_home(&self, page: usize, frame: Option<&Frame>) -> bool {
        self.home.as_ref().zip(frame).is_some_and(|(home, frame)| frame.place() == home.place(page))
    }

    /// Starts to fetch what the table says of a page, and a byte of it if it is at home. Neither waits for the other.
    pub fn prefetch(&self, page: usize, offset: usize) {
        prefetch(self.table.entries.as_ptr().wrapping_add(page));
        self.home.iter().for_each(|home| home.prefetch(page, offset));
    }

    /// An image at a lower index than this may have other bytes in the page.
    pub fn changed(&self, page: usize) -> u64 {
        self.table.entries.get(page).map_or(0, |entry| entry.changes.latest()).max(self.placed)
    }

    /// Where the page may differ from what it was at `since`, or at any later index.
    pub fn lines_changed(&self, page: usize, since: u64) -> Lines {
        match self.table.entries.get(page) {
            _ if self.placed > since => Lines::ALL,
            Some(entry) => entry.changes.since(since),
            None => Lines::NONE,
        }
    }

    /// Whether the page has a frame that no other page of the live image shares.
    pub fn is_charged_alone(&self, page: usize) -> bool {
        self.table.charges.load(Ordering::Relaxed) == 1
            && self.table.frame(page).is_some_and(|frame| frame.is_charged_once())
    }

    pub fn stamp(&mut self, page: usize, stamp: u64) {
        self.table_mut().entry(page).changes = Changes::of_whole_page(stamp);
    }

    /// Returns the frame that the page had. The home is left as it is.
    pub fn set(&mut self, page: usize, frame: Option<Arc<Frame>>, stamp: u64) -> Option<Arc<Frame>> {
        let live = self.role == Role::Live;
        frame.iter().filter(|_| live).for_each(|frame| frame.charge());
        self.at_home += u16::from(self.is_at_home(page, frame.as_deref()));
        let old = self.table_mut().replace(page, Entry { frame, changes: Changes::of_whole_page(stamp) });
        self.at_home -= u16::from(self.is_at_home(page, old.as_deref()));
        old.iter().filter(|_| live).for_each(|frame| frame.discharge());
        old
    }

    /// Gives the page a frame of its own, at home if there is room for one, and returns it.
    pub fn own(&mut self, arena: &Arc<Arena>, page: usize, stamp: u64) -> &mut Frame {
        self.own_for(arena, page, Changes::of_whole_page(stamp))
    }

    /// Cheaper for later exports than a write to the page's [`own`](Self::own) frame.
    pub fn patch(&mut self, arena: &Arc<Arena>, page: usize, stamp: u64, runs: Runs) {
        let at_home = self.home.as_ref().map(|home| home.place(page));
        let entry = self.table_mut().entry(page);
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
        if self.home.is_none() && self.role == Role::Live {
            self.home = Home::new(arena);
        }
        let is_own = self.table_mut().entry(page).frame.as_mut().and_then(Arc::get_mut).is_some();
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
        let entry = self.table_mut().entry(page);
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
        for page in self.table.held(pages.clone()) {
            if self.table.frame(page).is_some() {
                let old = self.set(page, None, 0);
                if let Some(home) = &self.home {
                    home.release(page, old);
                }
            }
        }
        if let Some(home) = &mut self.home {
            home.punch(pages);
        }
    }

    /// Stops sharing the table first.
    fn table_mut(&mut self) -> &mut Table {
        if Arc::strong_count(&self.table) > 1 {
            let copy = Arc::new(Table::new(self.table.entries.clone()));
            if self.role == Role::Live {
                copy.charge();
                self.table.discharge();
            }
            self.table = copy;
        }
        Arc::get_mut(&mut self.table).expect("only this thread shares tables out")
    }
}

impl Drop for Granule {
    fn drop(&mut self) {
        if self.role == Role::Live {
            self.table.discharge();
        }
    }
}
