//! A stretch of live state, encoded afresh, for comparison with the records that were saved of it.
//!
//! It asks nothing of the sets of changed keys, and so shows a change that they missed.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Kind, RecordKey};

/// What encoding and comparing a record costs besides its bytes, in bytes.
const RECORD_COST: u64 = 256;

/// Every record that there should be in a range of keys, in order.
#[derive(Debug, Serialize, Deserialize)]
pub struct Sample {
    pub keys: Range<RecordKey>,
    pub records: Vec<(RecordKey, Vec<u8>)>,
    /// Those that have not been loaded, and so can only be as they were saved.
    pub unloaded: Vec<RecordKey>,
    /// Whether there is no live state after it.
    pub is_last: bool,
}

/// Goes to each container, which adds its records if it is their turn.
pub struct Sampler {
    sample: Sample,
    budget: u64,
    /// The lowest kind after the one whose turn it is.
    next_kind: Option<Kind>,
    is_full: bool,
}

impl Sample {
    /// Takes records from `from` on, until they cost `budget` bytes. `visit` shows the sampler all the state.
    pub fn take(from: RecordKey, budget: u64, visit: impl Fn(&mut Sampler)) -> Self {
        let sample = Self { keys: from..from, records: Vec::new(), unloaded: Vec::new(), is_last: false };
        let mut sampler = Sampler { sample, budget: budget.max(1), next_kind: None, is_full: false };
        loop {
            visit(&mut sampler);
            if sampler.is_full {
                return sampler.sample;
            }
            let (next, end) = (sampler.next_kind.take(), &mut sampler.sample.keys.end);
            *end = RecordKey::first(next.unwrap_or(Kind(end.kind.0 + 1)));
            if next.is_none() {
                return Self { is_last: true, ..sampler.sample };
            }
        }
    }
}

impl Sampler {
    /// Offers the records of one kind. `from` gives them in order, starting at a key or before it.
    /// One that isn't loaded has no value.
    pub fn offer<I, V>(&mut self, kind: Kind, from: impl FnOnce(RecordKey) -> I)
    where
        I: IntoIterator<Item = (RecordKey, V)>,
        V: Into<Option<Vec<u8>>>,
    {
        let start = self.sample.keys.end;
        if kind > start.kind {
            self.next_kind = Some(self.next_kind.map_or(kind, |next| next.min(kind)));
        }
        if kind != start.kind {
            return;
        }
        let mut last = None;
        for (key, value) in from(start).into_iter().skip_while(|(key, _)| *key < start) {
            // A record that seemed to be missing would be deleted from the image.
            assert!(last.replace(key) < Some(key), "{key:?} is out of order");
            if self.budget == 0 {
                (self.sample.keys.end, self.is_full) = (key, true);
                return;
            }
            let value = value.into();
            self.budget = self.budget.saturating_sub(value.as_ref().map_or(0, Vec::len) as u64 + RECORD_COST);
            match value {
                Some(value) => self.sample.records.push((key, value)),
                None => self.sample.unloaded.push(key),
            }
        }
    }
}
