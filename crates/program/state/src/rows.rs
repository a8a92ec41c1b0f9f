//! The two maps that a table can keep its rows in.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use rustc_hash::FxHashMap;

use crate::Key;

pub trait Rows<K, V>: Default {
    fn with_room_for(_rows: usize) -> Self {
        Self::default()
    }

    fn count(&self) -> usize;
    fn row(&self, key: &K) -> Option<&V>;
    fn row_mut(&mut self, key: &K) -> Option<&mut V>;
    fn put(&mut self, key: K, value: V) -> Option<V>;
    fn take(&mut self, key: &K) -> Option<V>;
    fn in_order_from<'a>(&'a self, first: K) -> impl Iterator<Item = (K, &'a V)>
    where
        V: 'a;
    /// Gives back room that a burst has left.
    fn shrink(&mut self) {}
}

/// What both maps do alike.
macro_rules! by_key {
    () => {
        fn count(&self) -> usize {
            self.len()
        }

        fn row(&self, key: &K) -> Option<&V> {
            self.get(key)
        }

        fn row_mut(&mut self, key: &K) -> Option<&mut V> {
            self.get_mut(key)
        }

        fn put(&mut self, key: K, value: V) -> Option<V> {
            self.insert(key, value)
        }

        fn take(&mut self, key: &K) -> Option<V> {
            if self.is_empty() { None } else { self.remove(key) }
        }
    };
}

impl<K: Key, V> Rows<K, V> for BTreeMap<K, V> {
    by_key!();

    fn in_order_from<'a>(&'a self, first: K) -> impl Iterator<Item = (K, &'a V)>
    where
        V: 'a,
    {
        self.range(first..).map(|(key, row)| (*key, row))
    }
}

impl<K: Key, V> Rows<K, V> for FxHashMap<K, V> {
    by_key!();

    fn with_room_for(rows: usize) -> Self {
        Self::with_capacity_and_hasher(rows, Default::default())
    }

    /// It sorts only as far as it is read.
    fn in_order_from<'a>(&'a self, first: K) -> impl Iterator<Item = (K, &'a V)>
    where
        V: 'a,
    {
        let mut keys: BinaryHeap<_> = self.keys().copied().filter(|key| *key >= first).map(Reverse).collect();
        std::iter::from_fn(move || keys.pop().map(|Reverse(key)| (key, &self[&key])))
    }

    fn shrink(&mut self) {
        if self.capacity() > 64.max(self.len() * 8) {
            self.shrink_to(self.len() * 2);
        }
    }
}
