//! A table for millions of rows, which costs a restore only the rows that are then used.
//!
//! Neighbouring rows share a record, their *bucket*, which is named by the least key that it may hold.
//! Loading lists the buckets, and each is fetched and decoded when it is first looked into.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Sampler;
use crate::record::{self, Fetch, Key, Kind, LoadError, RecordKey, RecordSink, RecordSource, Saved};
use crate::table::Changed;

/// More rows make fewer records for a restore to list, and more bytes for a change to encode and ship.
const MOST_ROWS: usize = 32;

/// Keys must be ordered as their packed forms are. The owner counts the rows, since they are not all here.
pub struct Buckets<K, V, const KIND: u8> {
    buckets: BTreeMap<K, OnceCell<Vec<(K, V)>>>,
    stored: Option<Box<dyn Fetch>>,
    changed: Changed<K>,
    buffer: Vec<u8>,
    /// Where in its bucket the last row was found. A call asks for the same many times.
    last_found: Cell<usize>,
}

impl<K, V, const KIND: u8> Default for Buckets<K, V, KIND> {
    fn default() -> Self {
        Self {
            buckets: BTreeMap::new(),
            stored: None,
            changed: Changed::default(),
            buffer: Vec::new(),
            last_found: Cell::new(0),
        }
    }
}

fn position<K: Key, V>(rows: &[(K, V)], key: &K) -> Result<usize, usize> {
    rows.binary_search_by(|(other, _)| other.cmp(key))
}

fn encode<K: Key, V: Serialize>(rows: &[(K, V)], mut buffer: Vec<u8>) -> Vec<u8> {
    buffer.clear();
    rows.iter().for_each(|(key, row)| record::append(&(key.pack(), row), &mut buffer));
    buffer
}

impl<K: Key, V: DeserializeOwned, const KIND: u8> Buckets<K, V, KIND> {
    pub fn is_empty(&self) -> bool {
        self.buckets.is_empty()
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        let (&first, bucket) = self.buckets.range(..=key).next_back()?;
        let rows = Self::rows(&self.stored, first, bucket);
        if rows.get(self.last_found.get()).is_none_or(|(other, _)| other != key) {
            self.last_found.set(position(rows, key).ok()?);
        }
        Some(&rows[self.last_found.get()].1)
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    /// The rows from one key to another, both included. Only the buckets that it gets to are fetched.
    pub fn between(&self, from: K, to: K) -> impl Iterator<Item = (K, &V)> {
        let start = self.buckets.range(..=from).next_back().map_or(from, |(&first, _)| first);
        let buckets = self.buckets.range(start..).take_while(move |(first, _)| **first <= to);
        let rows = buckets.flat_map(move |(&first, bucket)| {
            let rows = Self::rows(&self.stored, first, bucket);
            &rows[rows.partition_point(|(key, _)| *key < from)..]
        });
        rows.take_while(move |(key, _)| *key <= to).map(|(key, row)| (*key, row))
    }

    /// Looks at every row, and keeps no bucket for it. So the source must be able to give a record twice, as an image is.
    pub fn keys_where(&self, mut is_wanted: impl FnMut(&V) -> bool) -> Vec<K> {
        let mut keys = Vec::new();
        for (&first, bucket) in &self.buckets {
            let passing = OnceCell::new();
            let rows =
                Self::rows(&self.stored, first, if bucket.get().is_some() { bucket } else { &passing });
            keys.extend(rows.iter().filter(|(_, row)| is_wanted(row)).map(|(key, _)| *key));
        }
        keys
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let (first, rows) = Self::bucket_for(&mut self.buckets, &self.stored, key)?;
        let at = position(rows, key).ok()?;
        self.changed.insert(first);
        Some(&mut rows[at].1)
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        if self.buckets.first_key_value().is_none_or(|(first, _)| key < *first) {
            self.buckets.insert(K::unpack(0, 0).min(key), Vec::new().into());
        }
        let (first, rows) = Self::bucket_for(&mut self.buckets, &self.stored, &key)?;
        self.changed.insert(first);
        let at = match position(rows, &key) {
            Ok(at) => return Some(std::mem::replace(&mut rows[at].1, value)),
            Err(at) => at,
        };
        if rows.len() < MOST_ROWS {
            rows.insert(at, (key, value));
            return None;
        }
        // Keys that only ever grow leave full buckets behind them.
        let split = if at == MOST_ROWS { at } else { MOST_ROWS / 2 };
        let mut upper = rows.split_off(split);
        match at.checked_sub(split) {
            Some(at) => upper.insert(at, (key, value)),
            None => rows.insert(at, (key, value)),
        }
        self.changed.insert(upper[0].0);
        self.buckets.insert(upper[0].0, upper.into());
        None
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let (first, rows) = Self::bucket_for(&mut self.buckets, &self.stored, key)?;
        let (_, row) = rows.remove(position(rows, key).ok()?);
        self.changed.insert(first);
        if rows.is_empty() {
            self.buckets.remove(&first);
        } else if rows.len() <= rows.capacity() / 4 {
            rows.shrink_to_fit();
        }
        Some(row)
    }

    fn bucket_for<'a>(
        buckets: &'a mut BTreeMap<K, OnceCell<Vec<(K, V)>>>,
        stored: &Option<Box<dyn Fetch>>,
        key: &K,
    ) -> Option<(K, &'a mut Vec<(K, V)>)> {
        let (&first, bucket) = buckets.range_mut(..=key).next_back()?;
        Self::rows(stored, first, bucket);
        Some((first, bucket.get_mut()?))
    }

    /// Damage has no caller to be reported to. It is a broken invariant, since records travel with checksums.
    fn rows<'a>(
        stored: &Option<Box<dyn Fetch>>,
        first: K,
        bucket: &'a OnceCell<Vec<(K, V)>>,
    ) -> &'a [(K, V)] {
        bucket.get_or_init(|| {
            let name = RecordKey::of(KIND, first);
            let record = stored.as_ref().expect("only a loaded table has buckets to fetch").fetch(name);
            let (mut rows, mut rest) = (Vec::with_capacity(MOST_ROWS), &record[..]);
            while !rest.is_empty() {
                let Ok((((id, part), row), after)) = postcard::take_from_bytes(rest) else {
                    panic!("{}", LoadError::Damaged(name))
                };
                rows.push((K::unpack(id, part), row));
                rest = after;
            }
            rows
        })
    }
}

/// For keys that the owner's invariants guarantee; a key from outside goes through `get`.
impl<K: Key, V: DeserializeOwned, const KIND: u8> Index<K> for Buckets<K, V, KIND> {
    type Output = V;

    #[track_caller]
    fn index(&self, key: K) -> &V {
        record::expect_row(self.get(&key), KIND, key)
    }
}

impl<K: Key, V: DeserializeOwned, const KIND: u8> IndexMut<K> for Buckets<K, V, KIND> {
    #[track_caller]
    fn index_mut(&mut self, key: K) -> &mut V {
        record::expect_row(self.get_mut(&key), KIND, key)
    }
}

impl<K: Key, V: Serialize + DeserializeOwned, const KIND: u8> Saved for Buckets<K, V, KIND> {
    fn save_changes(&mut self, sink: &mut dyn RecordSink) {
        for first in self.changed.drain() {
            let Some(rows) = self.buckets.get(&first).and_then(OnceCell::get) else {
                sink.delete(RecordKey::of(KIND, first));
                continue;
            };
            self.buffer = encode(rows, std::mem::take(&mut self.buffer));
            sink.put(RecordKey::of(KIND, first), &self.buffer);
        }
    }

    fn sample(&self, sampler: &mut Sampler) {
        sampler.offer(Kind(KIND), |from| {
            self.buckets.range(K::unpack(from.id, from.part)..).map(|(&first, bucket)| {
                (RecordKey::of(KIND, first), bucket.get().map(|rows| encode(rows, Vec::new())))
            })
        });
    }

    fn load(source: &dyn RecordSource) -> Result<Self, LoadError> {
        const { assert!(crate::is_deferred(Kind(KIND)), "a source must know to defer this kind") };
        let (names, stored) = source.defer(Kind(KIND));
        let buckets = names.into_iter().map(|name| (K::unpack(name.id, name.part), OnceCell::new()));
        Ok(Self { buckets: buckets.collect(), stored: Some(stored), ..Self::default() })
    }

    fn unsaved_bytes(&self) -> u64 {
        (self.changed.len() * MOST_ROWS * size_of::<(K, V)>() / 2) as u64
    }
}
