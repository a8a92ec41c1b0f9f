//! Containers that note each mutable access, so that no change can miss an epoch.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut, Index, IndexMut, RangeBounds};

use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Sampler;
use crate::record::{self, Key, Kind, LoadError, RecordKey, RecordSink, RecordSource, Saved};
use crate::rows::Rows;

/// What an image spends on keeping a small record.
const RECORD_OVERHEAD: usize = 160;

/// An ordered map with one record for each row. Keep rows small: a changed row is saved whole.
#[derive(Debug)]
pub struct Table<K, V, const KIND: u8, R = BTreeMap<K, V>> {
    rows: R,
    changed: Changed<K>,
    buffer: Vec<u8>,
    row: PhantomData<V>,
}

/// A table in no order, which finds a row several times as fast. Its keys must not be ones that a client chooses.
pub type Map<K, V, const KIND: u8> = Table<K, V, KIND, FxHashMap<K, V>>;

/// The keys of the rows that have changed since the last save.
#[derive(Debug)]
pub(crate) struct Changed<K> {
    keys: FxHashSet<K>,
    /// Most changes are to the row that changed last.
    last: Option<K>,
}

impl<K> Default for Changed<K> {
    fn default() -> Self {
        Self { keys: FxHashSet::default(), last: None }
    }
}

impl<K: Key> Changed<K> {
    pub fn insert(&mut self, key: K) {
        if self.last != Some(key) {
            self.last = Some(key);
            self.keys.insert(key);
        }
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    /// Draining costs by capacity, so one burst must not tax every later epoch.
    pub fn drain(&mut self) -> impl Iterator<Item = K> + '_ {
        if self.keys.capacity() > 64.max(self.keys.len() * 8) {
            self.keys.shrink_to_fit();
        }
        self.last.take().map(|_| self.keys.drain()).into_iter().flatten()
    }
}

impl<K, V, const KIND: u8, R: Default> Default for Table<K, V, KIND, R> {
    fn default() -> Self {
        Self { rows: R::default(), changed: Changed::default(), buffer: Vec::new(), row: PhantomData }
    }
}

/// Reading goes straight to the map.
impl<K, V, const KIND: u8, R> Deref for Table<K, V, KIND, R> {
    type Target = R;

    fn deref(&self) -> &R {
        &self.rows
    }
}

impl<K: Key, V, const KIND: u8, R: Rows<K, V>> Table<K, V, KIND, R> {
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let row = self.rows.row_mut(key)?;
        self.changed.insert(*key);
        Some(row)
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        self.changed.insert(key);
        self.rows.put(key, value)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let row = self.rows.take(key)?;
        self.changed.insert(*key);
        Some(row)
    }
}

impl<K: Key, V, const KIND: u8> Table<K, V, KIND> {
    /// Removes the rows in a range, and returns them in order.
    pub fn remove_range(&mut self, range: impl RangeBounds<K>) -> Vec<(K, V)> {
        let removed: Vec<_> = self.rows.extract_if(range, |_, _| true).collect();
        removed.iter().for_each(|(key, _)| self.changed.insert(*key));
        removed
    }
}

/// For keys that the owner's invariants guarantee; a key from outside goes through `get`.
impl<K: Key, V, const KIND: u8, R: Rows<K, V>> Index<K> for Table<K, V, KIND, R> {
    type Output = V;

    #[track_caller]
    fn index(&self, key: K) -> &V {
        record::expect_row(self.rows.row(&key), KIND, key)
    }
}

impl<K: Key, V, const KIND: u8, R: Rows<K, V>> IndexMut<K> for Table<K, V, KIND, R> {
    #[track_caller]
    fn index_mut(&mut self, key: K) -> &mut V {
        record::expect_row(self.get_mut(&key), KIND, key)
    }
}

impl<K: Key, V: Serialize, const KIND: u8, R: Rows<K, V>> Table<K, V, KIND, R> {
    /// A save passes a hundred tables that have no changes, and should not fetch this code for them.
    #[inline(never)]
    fn save_changed_rows(&mut self, sink: &mut dyn RecordSink) {
        self.rows.shrink();
        for key in self.changed.drain() {
            let name = RecordKey::of(KIND, key);
            match self.rows.row(&key) {
                Some(row) => record::put(sink, name, row, &mut self.buffer),
                None => sink.delete(name),
            }
        }
    }
}

impl<K: Key, V: Serialize + DeserializeOwned, const KIND: u8, R: Rows<K, V>> Saved for Table<K, V, KIND, R> {
    #[inline]
    fn save_changes(&mut self, sink: &mut dyn RecordSink) {
        if self.changed.len() > 0 {
            self.save_changed_rows(sink);
        }
    }

    fn sample(&self, sampler: &mut Sampler) {
        sampler.offer(Kind(KIND), |from| {
            let rows = self.rows.in_order_from(K::unpack(from.id, from.part));
            rows.map(|(key, row)| (RecordKey::of(KIND, key), record::encode(row)))
        });
    }

    fn load(source: &dyn RecordSource) -> Result<Self, LoadError> {
        let mut rows = R::with_room_for(source.records(Kind(KIND)).count());
        for (key, bytes) in source.records(Kind(KIND)) {
            rows.put(K::unpack(key.id, key.part), record::decode(key, bytes)?);
        }
        Ok(Self { rows, ..Self::default() })
    }

    /// Either map is about half full.
    fn footprint(&self) -> u64 {
        (self.rows.count() * (2 * size_of::<(K, V)>() + RECORD_OVERHEAD)) as u64
    }

    fn unsaved_bytes(&self) -> u64 {
        (self.changed.len() * size_of::<(RecordKey, V)>()) as u64
    }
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
