//! Records as an image keeps them. The blobs that it needs are records too, of a reserved kind.

use std::collections::btree_map::{BTreeMap, Entry};
use std::ops::{Range, RangeBounds};
use std::sync::Arc;

use state::{ContentHash, Kind, RecordKey};

const BLOB: Kind = Kind(255);

/// Values change in length a little all the time, so each gets a multiple of this.
const ROOM: usize = 16;

#[derive(Clone, Default)]
pub struct Record {
    /// It starts with the value, and is written in place unless an export shares it.
    buffer: Arc<[u8]>,
    len: usize,
    /// An image at a lower index than this may have another value.
    pub changed: u64,
}

impl AsRef<[u8]> for Record {
    fn as_ref(&self) -> &[u8] {
        &self.buffer[..self.len]
    }
}

impl Record {
    /// Cuts the value or pads it with zeros, and gives it for changing. Keeps the `total` of all lengths.
    fn resize(&mut self, len: usize, stamp: u64, total: &mut u64) -> &mut [u8] {
        let (room, kept) = (len.next_multiple_of(ROOM), len.min(self.len));
        if !(len..=2 * room).contains(&self.buffer.len()) {
            let old = std::mem::replace(&mut self.buffer, std::iter::repeat_n(0, room).collect());
            Arc::make_mut(&mut self.buffer)[..kept].copy_from_slice(&old[..kept]);
        }
        *total = *total + len as u64 - self.len as u64;
        (self.len, self.changed) = (len, stamp);
        let value = &mut Arc::make_mut(&mut self.buffer)[..len];
        value[kept..].fill(0);
        value
    }
}

#[derive(Clone, Default)]
pub struct Records(pub BTreeMap<RecordKey, Record>, u64);

impl Records {
    pub fn get(&self, key: RecordKey) -> Option<&[u8]> {
        self.0.get(&key).map(Record::as_ref)
    }

    pub fn put(&mut self, key: RecordKey, value: &[u8], stamp: u64) {
        self.resize(key, value.len(), stamp).copy_from_slice(value);
    }

    /// Makes the record if need be, cuts it or pads it with zeros, and gives it for changing.
    pub fn resize(&mut self, key: RecordKey, len: usize, stamp: u64) -> &mut [u8] {
        self.0.entry(key).or_default().resize(len, stamp, &mut self.1)
    }

    /// As `put`, if that changes anything. Then `note` is first shown what the record was.
    pub fn change(&mut self, key: RecordKey, value: &[u8], stamp: u64, note: impl FnOnce(Option<&[u8]>)) {
        let entry = self.0.entry(key);
        match &entry {
            Entry::Occupied(before) if before.get().as_ref() == value => return,
            Entry::Occupied(before) => note(Some(before.get().as_ref())),
            Entry::Vacant(_) => note(None),
        }
        entry.or_default().resize(value.len(), stamp, &mut self.1).copy_from_slice(value);
    }

    pub fn remove(&mut self, key: RecordKey) -> Option<Record> {
        self.0.remove(&key).inspect(|record| self.1 -= record.len as u64)
    }

    /// The length of all values together.
    pub fn bytes(&self) -> u64 {
        self.1
    }

    /// The values are shared, not copied.
    pub fn shares_of_kind(&self, kind: Kind) -> Vec<(RecordKey, Record)> {
        self.0.range(keys_of(kind)).map(|(key, record)| (*key, record.clone())).collect()
    }

    pub fn delete(&mut self, keys: impl RangeBounds<RecordKey>) {
        self.1 -= self.0.extract_if(keys, |_, _| true).map(|(_, record)| record.len as u64).sum::<u64>();
    }

    /// Marks records as changed, so that increments have them.
    pub fn stamp(&mut self, keys: Range<RecordKey>, stamp: u64) {
        self.0.range_mut(keys).for_each(|(_, record)| record.changed = stamp);
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn range(&self, keys: impl RangeBounds<RecordKey>) -> impl Iterator<Item = (RecordKey, &[u8])> {
        self.0.range(keys).map(|(key, record)| (*key, record.as_ref()))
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
