//! Which fetch brings which blob. Replicas of one program have their primaries all over the fleet, and each asks
//! its own for the same files. A blob has one carrier at a time, and the other fetches lend it their sources.

use std::collections::{BTreeMap, BTreeSet};

use state::ContentHash;
use wire::ServiceId;

use crate::NodeAddress;

/// A node sends only the blobs of a service that the asker has too.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Source {
    pub service: ServiceId,
    pub from: NodeAddress,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FetchId(u64);

#[derive(Default)]
pub struct Fetches {
    all: BTreeMap<FetchId, Fetch>,
    carriers: BTreeMap<ContentHash, FetchId>,
    last: FetchId,
}

struct Fetch {
    source: Source,
    lacking: BTreeSet<ContentHash>,
    /// The first of those that it carries.
    arriving: Option<ContentHash>,
}

impl Fetches {
    pub fn begin(&mut self, source: Source, lacking: BTreeSet<ContentHash>) -> FetchId {
        self.last.0 += 1;
        self.all.insert(self.last, Fetch { source, lacking, arriving: None });
        self.last
    }

    pub fn end(&mut self, id: FetchId) {
        self.release(id);
        self.all.remove(&id);
    }

    pub fn keep_only(&mut self, id: FetchId, absent: &BTreeSet<ContentHash>) {
        self.of(id).lacking.retain(|blob| absent.contains(blob));
    }

    pub fn is_done(&self, id: FetchId) -> bool {
        self.all[&id].lacking.is_empty()
    }

    /// Makes it the carrier of those that have none. Failing that, it takes those that are queued behind a blob
    /// which it doesn't need, since a commit may be waiting for them.
    pub fn claim(&mut self, id: FetchId) -> Vec<ContentHash> {
        let lacking = &self.all[&id].lacking;
        let is_held_up =
            |blob: &_| self.all[&self.carriers[blob]].arriving.is_some_and(|first| !lacking.contains(&first));
        let mut claimed =
            Vec::from_iter(lacking.iter().copied().filter(|it| !self.carriers.contains_key(it)));
        if claimed.is_empty() {
            claimed.extend(lacking.iter().copied().filter(is_held_up));
        }
        self.carriers.extend(claimed.iter().map(|blob| (*blob, id)));
        self.of(id).arriving = claimed.first().copied();
        claimed
    }

    /// Turns to the next blob that it has claimed, unless another has taken that since.
    pub fn turn_to(&mut self, id: FetchId, blob: ContentHash) -> bool {
        let is_own = self.carriers.get(&blob) == Some(&id);
        self.of(id).arriving = is_own.then_some(blob);
        is_own
    }

    /// Says whether some fetch has all that it lacked.
    pub fn note_arrival(&mut self, id: FetchId, blob: ContentHash) -> bool {
        self.of(id).arriving = None;
        self.carriers.remove(&blob);
        let ends = self.all.values_mut().map(|it| it.lacking.remove(&blob) && it.lacking.is_empty());
        ends.filter(|has_ended| *has_ended).count() > 0
    }

    pub fn release(&mut self, id: FetchId) {
        self.of(id).arriving = None;
        self.release_queued(id);
    }

    pub fn release_queued(&mut self, id: FetchId) {
        let arriving = self.of(id).arriving;
        self.carriers.retain(|blob, carrier| *carrier != id || Some(*blob) == arriving);
    }

    /// Those of all the fetches that lack it.
    pub fn sources_of(&self, blob: ContentHash) -> impl Iterator<Item = Source> {
        self.all.values().filter(move |it| it.lacking.contains(&blob)).map(|it| it.source)
    }

    fn of(&mut self, id: FetchId) -> &mut Fetch {
        self.all.get_mut(&id).expect("only its own thread ends a fetch")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOBS: [ContentHash; 3] = [ContentHash([1; 32]), ContentHash([2; 32]), ContentHash([3; 32])];

    fn begin(fetches: &mut Fetches, blobs: &[ContentHash]) -> FetchId {
        let from = NodeAddress { node: "n1".parse().unwrap(), address: ([127, 0, 0, 1], 1).into() };
        fetches.begin(Source { service: ServiceId(1), from }, blobs.iter().copied().collect())
    }

    #[test]
    fn a_blob_that_is_arriving_keeps_its_carrier_whatever_else_the_others_need() {
        let ([shared, ours, theirs], fetches) = (BLOBS, &mut Fetches::default());
        let (one, other) = (begin(fetches, &[shared, ours]), begin(fetches, &[shared, theirs]));
        assert_eq!([fetches.claim(one), fetches.claim(other)], [vec![shared, ours], vec![theirs]]);
        assert!(!fetches.note_arrival(other, theirs));
        assert_eq!(fetches.claim(other), []);
        assert!(fetches.note_arrival(one, shared) && fetches.is_done(other));
    }

    #[test]
    fn nobody_waits_behind_a_blob_that_it_does_not_need() {
        let ([large, urgent, _], fetches) = (BLOBS, &mut Fetches::default());
        let (one, other) = (begin(fetches, &[large, urgent]), begin(fetches, &[urgent]));
        assert_eq!([fetches.claim(one), fetches.claim(other)], [vec![large, urgent], vec![urgent]]);
        fetches.note_arrival(one, large);
        assert!(!fetches.turn_to(one, urgent));
        assert_eq!(fetches.claim(one), []);
        fetches.end(other);
        assert_eq!(fetches.claim(one), [urgent]);
    }
}
