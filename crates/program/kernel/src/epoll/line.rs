//! Each epoll's candidates, in the order of their news. Linux reports in that order, and a server carries out
//! requests in it: one that a client has given up must not come after the one that it sent next.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use rustc_hash::{FxHashMap, FxHashSet};

use super::{Epoll, InterestId};

#[derive(Default)]
pub(super) struct Line {
    /// Each interest's age, by its epoll and its place.
    ages: BTreeMap<(Epoll, u64), u64>,
    places: FxHashMap<InterestId, u64>,
    last_place: u64,
    /// Those that a restore has lined up with nothing to read. Their places are not for input that comes later.
    provisional: FxHashSet<InterestId>,
}

impl Line {
    /// Says whether it was no candidate before.
    pub fn join(&mut self, id: InterestId) -> bool {
        let Entry::Vacant(place) = self.places.entry(id) else { return false };
        self.last_place += 1;
        place.insert(self.last_place);
        self.ages.insert((id.0, self.last_place), id.1);
        true
    }

    /// As `join`.
    pub fn note_news(&mut self, id: InterestId, is_input: bool) -> bool {
        if is_input && self.provisional.contains(&id) {
            self.send_back(id);
        }
        self.join(id)
    }

    pub fn leave(&mut self, id: InterestId) {
        if let Some(place) = self.places.remove(&id) {
            self.ages.remove(&(id.0, place));
            self.provisional.remove(&id);
        }
    }

    pub fn send_back(&mut self, id: InterestId) {
        self.leave(id);
        self.join(id);
    }

    pub fn set_provisional(&mut self, candidates: FxHashSet<InterestId>) {
        self.provisional = candidates;
    }

    pub fn of(&self, epoll: Epoll) -> impl Iterator<Item = InterestId> {
        self.ages.range((epoll, 0)..=(epoll, u64::MAX)).map(move |(_, &age)| (epoll, age))
    }

    pub fn all(&self) -> impl Iterator<Item = InterestId> {
        self.ages.iter().map(|(&(epoll, _), &age)| (epoll, age))
    }
}
