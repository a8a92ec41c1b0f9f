//! Work that no forwarding thread has time for, on its way to one that has: a check of a signature.

use std::collections::BTreeMap;
use std::sync::{Condvar, Mutex, PoisonError};

/// Keeps only the latest for each key, so that no flood crowds out another's.
pub(super) struct Tray<Key, Item> {
    waiting: Mutex<BTreeMap<Key, Item>>,
    filled: Condvar,
}

impl<Key: Ord, Item> Tray<Key, Item> {
    pub fn new() -> Self {
        Self { waiting: Mutex::default(), filled: Condvar::new() }
    }

    pub fn put(&self, key: Key, item: Item) {
        self.waiting.lock().unwrap_or_else(PoisonError::into_inner).insert(key, item);
        self.filled.notify_one();
    }

    pub fn await_all(&self) -> BTreeMap<Key, Item> {
        let waiting = self.waiting.lock().unwrap_or_else(PoisonError::into_inner);
        let filled = self.filled.wait_while(waiting, |waiting| waiting.is_empty());
        std::mem::take(&mut filled.unwrap_or_else(PoisonError::into_inner))
    }
}
