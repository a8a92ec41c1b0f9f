//! Records as an image keeps them. The blobs that it needs are records too, of a reserved kind.

use std::collections::BTreeMap;
use std::ops::{Range, RangeBounds};
use std::sync::Arc;

use state::{ContentHash, Kind, RecordKey};

const BLOB: Kind = Kind(255);

#[derive(Clone)]
pub struct Record {
    pub value: Arc<[u8]>,
    /// An image at a lower index than this may have another value.
    pub changed: u64,
}

#[derive(Clone, Default)]
pub struct Records(pub BTreeMap<RecordKey, Record>, u64);

impl Records {
    pub fn get(&self, key: RecordKey) -> Option<&[u8]> {
        self.0.get(&key).map(|record| &*record.value)
    }

    /// Sets or deletes a record, and returns what it was.
    pub fn set(&mut self, key: RecordKey, value: Option<Arc<[u8]>>, stamp: u64) -> Option<Arc<[u8]>> {
        self.1 += value.as_ref().map_or(0, |value| value.len() as u64);
        let old = match value {
            Some(value) => self.0.insert(key, Record { value, changed: stamp }),
            None => self.0.remove(&key),
        };
        self.1 -= old.as_ref().map_or(0, |record| record.value.len() as u64);
        old.map(|record| record.value)
    }

    /// The length of all values together.
    pub fn bytes(&self) -> u64 {
        self.1
    }

    /// The values are shared, not copied.
    pub fn shares_of_kind(&self, kind: Kind) -> Vec<(RecordKey, Arc<[u8]>)> {
        self.0.range(keys_of(kind)).map(|(key, record)| (*key, Arc::clone(&record.value))).collect()
    }

    pub fn delete(&mut self, keys: impl RangeBounds<RecordKey>) {
        self.0.extract_if(keys, |_, _| true).for_each(drop);
    }

    /// Marks records as changed, so that increments have them.
    pub fn stamp(&mut self, keys: Range<RecordKey>, stamp: u64) {
        self.0.range_mut(keys).for_each(|(_, record)| record.changed = stamp);
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn range(&self, keys: impl RangeBounds<RecordKey>) -> impl Iterator<Item = (RecordKey, &[u8])> {
        self.0.range(keys).map(|(key, record)| (*key, &*record.value))
    }

    pub fn of_kind(&self, kind: Kind) -> impl Iterator<Item = (RecordKey, &[u8])> {
        self.range(keys_of(kind))
    }

    pub fn blobs(&self) -> impl Iterator<Item = ContentHash> {
        self.of_kind(BLOB).filter_map(|(key, value)| as_blob(key, value))
    }
}

fn keys_of(kind: Kind) -> std::ops::RangeInclusive<RecordKey> {
    RecordKey { kind, id: 0, part: 0 }..=RecordKey { kind, id: u64::MAX, part: u64::MAX }
}

/// The key of the record that says that a blob is needed. Its value is the whole hash.
pub fn blob_key(blob: ContentHash) -> RecordKey {
    let (words, _) = blob.0.as_chunks();
    RecordKey { kind: BLOB, id: u64::from_be_bytes(words[0]), part: u64::from_be_bytes(words[1]) }
}

pub fn as_blob(key: RecordKey, value: &[u8]) -> Option<ContentHash> {
    value.try_into().ok().filter(|_| key.kind == BLOB).map(ContentHash)
}
