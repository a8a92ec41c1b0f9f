//! Containers that note each mutable access, so that no change can miss an epoch.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut, Index, IndexMut, RangeBounds};

use rustc_hash::FxHashSet;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Sampler;
use crate::record::{self, Key, Kind, LoadError, RecordKey, RecordSink, RecordSource, Saved};

/// What an image spends on keeping a small record.
const RECORD_OVERHEAD: usize = 160;

/// An ordered map with one record for each row. Keep rows small: a changed row is saved whole.
#[derive(Debug)]
pub struct Table<K, V, const KIND: u8> {
    rows: BTreeMap<K, V>,
    changed: FxHashSet<K>,
    buffer: Vec<u8>,
}

impl<K, V, const KIND: u8> Default for Table<K, V, KIND> {
    fn default() -> Self {
        Self { rows: BTreeMap::new(), changed: FxHashSet::default(), buffer: Vec::new() }
    }
}

/// Reading goes straight to the map.
impl<K, V, const KIND: u8> Deref for Table<K, V, KIND> {
    type Target = BTreeMap<K, V>;

    fn deref(&self) -> &Self::Target {
        &self.rows
    }
}

impl<K: Key, V, const KIND: u8> Table<K, V, KIND> {
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let row = self.rows.get_mut(key)?;
        self.changed.insert(*key);
        Some(row)
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        self.changed.insert(key);
        self.rows.insert(key, value)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let row = self.rows.remove(key)?;
        self.changed.insert(*key);
        Some(row)
    }

    /// Removes the rows in a range, and returns them in order.
    pub fn remove_range(&mut self, range: impl RangeBounds<K>) -> Vec<(K, V)> {
        let removed: Vec<_> = self.rows.extract_if(range, |_, _| true).collect();
        self.changed.extend(removed.iter().map(|(key, _)| *key));
        removed
    }
}

/// For keys that the owner's invariants guarantee; a key from outside goes through `get`.
impl<K: Key, V, const KIND: u8> Index<K> for Table<K, V, KIND> {
    type Output = V;

    #[track_caller]
    fn index(&self, key: K) -> &V {
        record::expect_row(self.rows.get(&key), KIND, key)
    }
}

impl<K: Key, V, const KIND: u8> IndexMut<K> for Table<K, V, KIND> {
    #[track_caller]
    fn index_mut(&mut self, key: K) -> &mut V {
        record::expect_row(self.get_mut(&key), KIND, key)
    }
}

impl<K: Key, V: Serialize + DeserializeOwned, const KIND: u8> Saved for Table<K, V, KIND> {
    fn save_changes(&mut self, sink: &mut dyn RecordSink) {
        for key in drain_changed(&mut self.changed) {
            let name = RecordKey::of(KIND, key);
            match self.rows.get(&key) {
                Some(row) => record::put(sink, name, row, &mut self.buffer),
                None => sink.delete(name),
            }
        }
    }

    fn sample(&self, sampler: &mut Sampler) {
        sampler.offer(Kind(KIND), |from| {
            let rows = self.rows.range(K::unpack(from.id, from.part)..);
            rows.map(|(key, row)| (RecordKey::of(KIND, *key), record::encode(row)))
        });
    }

    fn load(source: &dyn RecordSource) -> Result<Self, LoadError> {
        let rows = source
            .records(Kind(KIND))
            .map(|(key, bytes)| Ok((K::unpack(key.id, key.part), record::decode(key, bytes)?)))
            .collect::<Result<_, LoadError>>()?;
        Ok(Self { rows, ..Self::default() })
    }

    /// A tree's nodes are about half full.
    fn footprint(&self) -> u64 {
        (self.rows.len() * (2 * size_of::<(K, V)>() + RECORD_OVERHEAD)) as u64
    }

    fn unsaved_bytes(&self) -> u64 {
        (self.changed.len() * size_of::<(RecordKey, V)>()) as u64
    }
}

/// Empties a set of changed keys. Draining costs by capacity, so one burst must not tax every later epoch.
pub(crate) fn drain_changed<K: Key>(changed: &mut FxHashSet<K>) -> impl Iterator<Item = K> + '_ {
    if changed.capacity() > 64.max(changed.len() * 8) {
        changed.shrink_to_fit();
    }
    changed.drain()
}

/// One value with a record of its own.
#[derive(Debug)]
pub struct Single<V, const KIND: u8> {
    value: V,
    changed: bool,
    buffer: Vec<u8>,
}

impl<V, const KIND: u8> Single<V, KIND> {
    const KEY: RecordKey = RecordKey { kind: Kind(KIND), id: 0, part: 0 };

    pub fn new(value: V) -> Self {
        Self { value, changed: true, buffer: Vec::new() }
    }
}

impl<V: Default, const KIND: u8> Default for Single<V, KIND> {
    fn default() -> Self {
        Self::new(V::default())
    }
}

impl<V, const KIND: u8> Deref for Single<V, KIND> {
    type Target = V;

    fn deref(&self) -> &V {
        &self.value
    }
}

impl<V, const KIND: u8> DerefMut for Single<V, KIND> {
    fn deref_mut(&mut self) -> &mut V {
        self.changed = true;
        &mut self.value
    }
}

impl<V: Serialize + DeserializeOwned, const KIND: u8> Saved for Single<V, KIND> {
    fn save_changes(&mut self, sink: &mut dyn RecordSink) {
        if std::mem::take(&mut self.changed) {
            record::put(sink, Self::KEY, &self.value, &mut self.buffer);
        }
    }

    fn sample(&self, sampler: &mut Sampler) {
        sampler.offer(Kind(KIND), |_| [(Self::KEY, record::encode(&self.value))]);
    }

    fn load(source: &dyn RecordSource) -> Result<Self, LoadError> {
        let (key, bytes) = source.records(Kind(KIND)).next().ok_or(LoadError::Missing(Kind(KIND)))?;
        Ok(Self { value: record::decode(key, bytes)?, changed: false, buffer: Vec::new() })
    }
}
