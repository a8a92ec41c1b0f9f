//! How far an import had come when it lost its source, so that another source need not send that part again.
//!
//! What has arrived is the service's state at the first export's index. So for those pages the next export is
//! an increment since that index, and for the rest it is what it would have been.

use serde::{Deserialize, Serialize};
use state::ObjectId;

/// A page, in the order in which exports go through them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Reach {
    Memory(ObjectId, u64),
    File(ObjectId, u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResumePoint {
    /// The last page that arrived.
    reach: Reach,
    /// Each page up to there is as it was at some index from this one on.
    oldest: u64,
    /// Nothing is later than this.
    newest: u64,
}

impl ResumePoint {
    /// After an export of `index`, which went on from `earlier`, has come as far as `reach`.
    pub(crate) fn after(earlier: Option<Self>, index: u64, reach: Option<Reach>) -> Option<Self> {
        match earlier.filter(|earlier| Some(earlier.reach) > reach) {
            Some(earlier) => Some(Self { newest: index, ..earlier }),
            None => Some(Self { reach: reach?, oldest: index, newest: index }),
        }
    }

    /// The index since which a source must know what has changed, for this to save anything.
    pub fn oldest(self) -> u64 {
        self.oldest
    }

    /// An increment can't take a page back to an earlier state.
    pub fn leads_to(self, index: u64) -> bool {
        self.newest <= index
    }
}

/// What the receiver of an export has already.
#[derive(Clone, Copy)]
pub(crate) struct Basis {
    pub since: u64,
    pub resumed: Option<ResumePoint>,
}

impl Basis {
    pub const NONE: Self = Self { since: 0, resumed: None };

    /// It has this page, and those before it, unless they changed after the index that is returned.
    pub fn through(self, page: Reach) -> u64 {
        self.resumed.filter(|point| page <= point.reach).map_or(self.since, |point| point.oldest)
    }
}
