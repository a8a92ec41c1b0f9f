//! Which pages of an export need not be sent, since an earlier object of their family has the same frames.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use state::{ObjectId, StateVersion};

use crate::arena::Frame;
use crate::contents::Contents;
use crate::granule::Table;
use crate::open::PageName;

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

/// Who was first to have each frame, in one family. A clone may share a page with any relative, whatever those
/// between them have written.
#[derive(Default)]
struct Holders {
    first: FxHashMap<Key, PageName>,
    /// They keep those addresses from being used again.
    tables: FxHashMap<Key, Arc<Table>>,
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

    pub fn first_holder(&self, page: u64, frame: &Arc<Frame>) -> Option<PageName> {
        self.sent.get(&self.family)?.first.get(&key(frame, page, self.finds_moved)).copied()
    }

    /// For a granule that has been sent, which begins at the page `first`.
    pub fn remember(&mut self, object: ObjectId, first: u64, table: &Arc<Table>) {
        if self.remaining[&self.family] == 0 {
            return;
        }
        let holders = self.sent.entry(self.family).or_default();
        if holders.tables.insert(key(table, first, self.finds_moved), Arc::clone(table)).is_none() {
            for (page, frame) in table.frames().map(|(at, frame)| (first + at as u64, frame)) {
                holders.first.entry(key(frame, page, self.finds_moved)).or_insert((object, page));
            }
        }
    }
}
