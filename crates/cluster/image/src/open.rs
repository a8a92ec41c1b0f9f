//! Open pages: those that may differ from what was last shipped, each with a *twin* that doesn't.
//!
//! Opening a page for the program costs a fault and closing it a system call, while comparing it with
//! its twin costs far less. So a page that is opened again soon after it closed stays open for a while.

use std::collections::BTreeMap;

use state::ObjectId;

use crate::{Page, Pages};

/// A hot page closes after this many cuts without a change, and is hot again if it reopens within as many.
const PATIENCE: u32 = 8;
/// How many pages may stay open over a cut.
const MAX_HOT: usize = 2048;
const REMEMBERED: usize = 2048;

pub type PageName = (ObjectId, u64);

pub struct OpenPage {
    /// None stands for zeros.
    pub twin: Option<Box<Page>>,
    /// Whether the program may write it. If not, only the kernel has.
    pub writable: bool,
    hot: bool,
    unchanged_cuts: u32,
}

#[derive(Default)]
pub struct OpenPages {
    pages: BTreeMap<PageName, OpenPage>,
    cuts: u32,
    /// A lossy table of the pages that closed lately: part of the name's hash, and at which cut.
    closed: Vec<(u32, u32)>,
}

/// A row of the table of closed pages, and the tag that tells this page from others there.
fn row_and_tag((object, page): PageName) -> (usize, u32) {
    let hash = (page ^ object.0.rotate_left(35)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((hash >> 48) as usize % REMEMBERED, (hash >> 16) as u32 | 1)
}

impl OpenPages {
    pub fn len(&self) -> usize {
        self.pages.len()
    }

    pub fn contains(&self, name: PageName) -> bool {
        self.pages.contains_key(&name)
    }

    pub fn iter(&self) -> impl Iterator<Item = (PageName, &OpenPage)> {
        self.pages.iter().map(|(name, open)| (*name, open))
    }

    /// Returns the page's entry, saving its twin if it wasn't open.
    pub fn open(&mut self, name: PageName, twin: impl FnOnce() -> Option<Box<Page>>) -> &mut OpenPage {
        self.pages.entry(name).or_insert_with(|| {
            let (row, tag) = row_and_tag(name);
            let lately =
                |&(closed, cut): &(u32, u32)| closed == tag && self.cuts.wrapping_sub(cut) <= PATIENCE;
            let hot = self.closed.get(row).is_some_and(lately);
            OpenPage { twin: twin(), writable: false, hot, unchanged_cuts: 0 }
        })
    }

    pub fn take(&mut self, object: ObjectId, pages: &Pages) -> Vec<(PageName, OpenPage)> {
        self.pages.extract_if((object, pages.start)..(object, pages.end), |_, _| true).collect()
    }

    /// Has `ship` bring every page up to date and say whether it changed, and closes those that aren't hot.
    pub fn cut(
        &mut self,
        mut ship: impl FnMut(PageName, &mut OpenPage, Keep) -> bool,
        mut protect: impl FnMut(PageName),
    ) {
        self.cuts = self.cuts.wrapping_add(1);
        let mut kept = 0;
        self.pages.retain(|&name, open| {
            let may_stay = open.writable && open.hot && kept < MAX_HOT;
            let changed = ship(name, open, if may_stay { Keep::Twin } else { Keep::Nothing });
            open.unchanged_cuts = if changed { 0 } else { open.unchanged_cuts + 1 };
            if may_stay && open.unchanged_cuts < PATIENCE {
                kept += 1;
                return true;
            }
            if open.writable {
                let (row, tag) = row_and_tag(name);
                self.closed.resize(REMEMBERED, (0, 0));
                self.closed[row] = (tag, self.cuts);
                protect(name);
            }
            false
        });
    }
}

/// Whether a page's twin is still needed after its changes are shipped.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Keep {
    Twin,
    Nothing,
}
