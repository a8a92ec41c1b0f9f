//! A table whose rows own memory of their own, which counts in its footprint.

use std::collections::BTreeMap;
use std::ops::{Deref, Index, IndexMut, RangeBounds};

use rustc_hash::FxHashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::rows::Rows;
use crate::{Key, LoadError, RecordSink, RecordSource, Sampler, Saved, Table};

pub trait Weight {
    /// The bytes that it owns beyond its own size. They must be the same after a restore, so not capacities.
    fn weight(&self) -> usize;
}

impl<T> Weight for Vec<T> {
    fn weight(&self) -> usize {
        size_of_val(&self[..])
    }
}

/// Its nodes are about half full.
impl<K, V> Weight for BTreeMap<K, V> {
    fn weight(&self) -> usize {
        2 * self.len() * size_of::<(K, V)>()
    }
}

/// Its keys are not negative.
#[derive(Debug)]
pub struct Weighed<K, V, const KIND: u8, R = BTreeMap<K, V>> {
    table: Table<K, V, KIND, R>,
    /// The row that was last handed out for changing, and the weight of all the others.
    lent: Option<K>,
    others: usize,
}

pub type WeighedMap<K, V, const KIND: u8> = Weighed<K, V, KIND, FxHashMap<K, V>>;

impl<K, V, const KIND: u8, R: Default> Default for Weighed<K, V, KIND, R> {
    fn default() -> Self {
        Self { table: Table::default(), lent: None, others: 0 }
    }
}

impl<K, V, const KIND: u8, R> Deref for Weighed<K, V, KIND, R> {
    type Target = Table<K, V, KIND, R>;

    fn deref(&self) -> &Self::Target {
        &self.table
    }
}

impl<K: Key, V: Weight, const KIND: u8, R: Rows<K, V>> Weighed<K, V, KIND, R> {
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.take_back();
        let row = self.table.get_mut(key)?;
        (self.lent, self.others) = (Some(*key), self.others - row.weight());
        Some(row)
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        self.take_back();
        self.others += value.weight();
        self.table.insert(key, value).inspect(|old| self.others -= old.weight())
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.take_back();
        self.table.remove(key).inspect(|old| self.others -= old.weight())
    }

    /// Of all rows together.
    pub fn weight(&self) -> usize {
        self.others + self.lent.map_or(0, |key| self.table[key].weight())
    }

    fn take_back(&mut self) {
        (self.others, self.lent) = (self.weight(), None);
    }
}

impl<K: Key, V: Weight, const KIND: u8> Weighed<K, V, KIND> {
    pub fn remove_range(&mut self, range: impl RangeBounds<K>) -> Vec<(K, V)> {
        self.take_back();
        let removed = self.table.remove_range(range);
        self.others -= removed.iter().map(|(_, row)| row.weight()).sum::<usize>();
        removed
    }
}

impl<K: Key, V, const KIND: u8, R: Rows<K, V>> Index<K> for Weighed<K, V, KIND, R> {
    type Output = V;

    #[track_caller]
    fn index(&self, key: K) -> &V {
        &self.table[key]
    }
}

impl<K: Key, V: Weight, const KIND: u8, R: Rows<K, V>> IndexMut<K> for Weighed<K, V, KIND, R> {
    #[track_caller]
    fn index_mut(&mut self, key: K) -> &mut V {
        crate::record::expect_row(self.get_mut(&key), KIND, key)
    }
}

impl<K: Key, V: Weight + Serialize + DeserializeOwned, const KIND: u8, R: Rows<K, V>> Saved
    for Weighed<K, V, KIND, R>
{
    fn save_changes(&mut self, sink: &mut dyn RecordSink) {
        self.take_back();
        self.table.save_changes(sink);
    }

    fn sample(&self, sampler: &mut Sampler) {
        self.table.sample(sampler);
    }

    fn load(source: &dyn RecordSource) -> Result<Self, LoadError> {
        let table = Table::<K, V, KIND, R>::load(source)?;
        let others = table.in_order_from(K::unpack(0, 0)).map(|(_, row)| row.weight()).sum();
        Ok(Self { others, table, lent: None })
    }

    /// The bytes are in the row and in its record.
    fn footprint(&self) -> u64 {
        self.table.footprint() + 2 * self.weight() as u64
    }

    fn unsaved_bytes(&self) -> u64 {
        self.table.unsaved_bytes()
    }
}
