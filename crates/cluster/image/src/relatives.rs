//! Which pages of an export need not be sent, since an earlier object of their family has the same frames.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use state::{ObjectId, StateVersion};

use crate::GRANULE_PAGES;
use crate::contents::{Contents, locate};
use crate::open::PageName;
use crate::table::{PIECE_PAGES, Table};

/// Those who read only earlier versions know no [`ShareFrom`](crate::export::Item::ShareFrom).
const SHARES_MOVED_PAGES: StateVersion = StateVersion(3);

pub struct Relatives {
    /// How many objects of each family have yet to start.
    remaining: BTreeMap<ObjectId, usize>,
    family: ObjectId,
    sent: BTreeMap<ObjectId, Holders>,
    /// Whether a frame is also found at another page than its first holder's.
    finds_moved: bool,
}

/// Who was first to have each frame, piece and table, in one family. A clone may share a page with any relative, whatever those
/// between them have written.
#[derive(Default)]
struct Holders {
    first: FxHashMap<Key, PageName>,
    /// They keep those addresses from being used again.
    tables: Vec<Arc<Table>>,
}

/// An address, and the page at which it is unless that makes no difference.
type Key = (usize, u64);

fn key<T>(held: &Arc<T>, page: u64, finds_moved: bool) -> Key {
    (Arc::as_ptr(held).addr(), if finds_moved { 0 } else { page })
}

impl Relatives {
    pub fn new(view: &Contents) -> Self {
        let mut remaining = BTreeMap::new();
        view.objects.values().for_each(|family| *remaining.entry(*family).or_default() += 1);
        let finds_moved = StateVersion::stamped(|key| view.records.get(key)) >= Some(SHARES_MOVED_PAGES);
        Self { remaining, family: ObjectId::default(), sent: BTreeMap::new(), finds_moved }
    }

    /// Says whether the object has earlier relatives, and all that it shares with them will be found.
    pub fn enter(&mut self, family: ObjectId) -> bool {
        self.family = family;
        self.remaining.entry(family).and_modify(|count| *count -= 1);
        self.finds_moved && self.sent.contains_key(&family)
    }

    pub fn leave(&mut self) {
        if self.remaining[&self.family] == 0 {
            self.sent.remove(&self.family);
        }
    }

    /// Of a frame at this page, or of a piece or a table that begins there.
    pub fn first_holder<T>(&self, page: u64, held: &Arc<T>) -> Option<PageName> {
        self.sent.get(&self.family)?.first.get(&key(held, page, self.finds_moved)).copied()
    }

    /// Who was first to have the table or else the piece that begins at this page, and how many pages that has.
    pub fn holder_from(&self, page: u64, table: &Arc<Table>) -> Option<(PageName, u64)> {
        let at = locate(page).1;
        let whole = (at == 0).then(|| self.first_holder(page, table)).flatten();
        let piece = || Some((self.first_holder(page, table.piece(at)?)?, PIECE_PAGES as u64));
        whole.map(|holder| (holder, GRANULE_PAGES)).or_else(piece)
    }

    /// For a granule that has been sent, which begins at the page `first`.
    pub fn remember(&mut self, object: ObjectId, first: u64, table: &Arc<Table>) {
        if self.remaining[&self.family] == 0 {
            return;
        }
        let (holders, finds_moved) = (self.sent.entry(self.family).or_default(), self.finds_moved);
        let mut is_new = |key: Key, page: u64| {
            let known = holders.first.len();
            holders.first.entry(key).or_insert((object, page));
            holders.first.len() > known
        };
        if !is_new(key(table, first, finds_moved), first) {
            return;
        }
        for (start, piece) in table.pieces().map(|(at, piece)| (first + at as u64, piece)) {
            if is_new(key(piece, start, finds_moved), start) {
                for (page, frame) in piece.frames().map(|(at, frame)| (start + at as u64, frame)) {
                    is_new(key(frame, page, finds_moved), page);
                }
            }
        }
        holders.tables.push(Arc::clone(table));
    }
}
