//! Records as an image keeps them. The blobs that it needs are records too, of a reserved kind.

use std::collections::btree_map::{BTreeMap, Entry};
use std::hash::BuildHasher;
use std::ops::{Range, RangeBounds};
use std::sync::Arc;

use rustc_hash::FxBuildHasher;
use state::{ContentHash, Kind, RecordKey};

const BLOB: Kind = Kind(255);

/// Most records that change with each request are no longer than this.
const SHORT: usize = 102;
/// Values change in length a little all the time, so each gets a multiple of this.
const ROOM: usize = 16;
const MAX_HINTS: usize = 1 << 16;
/// What a record takes, whatever its length.
pub const SLOT_BYTES: usize = size_of::<(RecordKey, Record)>() + size_of::<RecordKey>();

#[derive(Clone)]
enum Value {
    Short {
        len: u8,
        bytes: [u8; SHORT],
    },
    /// The buffer starts with the value, and is written in place unless an export shares it.
    Long {
        len: usize,
        buffer: Arc<[u8]>,
    },
}

#[derive(Clone)]
pub struct Record {
    value: Value,
    /// An image at a lower index than this may have another value.
    pub changed: u64,
}

impl AsRef<[u8]> for Record {
    fn as_ref(&self) -> &[u8] {
        match &self.value {
            Value::Short { len, bytes } => &bytes[..usize::from(*len)],
            Value::Long { len, buffer } => &buffer[..*len],
        }
    }
}

impl Record {
    const EMPTY: Self = Self { value: Value::Short { len: 0, bytes: [0; SHORT] }, changed: 0 };

    /// Cuts the value or pads it with zeros, and gives it for changing.
    fn resize(&mut self, new: usize, stamp: u64) -> &mut [u8] {
        let (room, kept) = (new.next_multiple_of(ROOM), new.min(self.as_ref().len()));
        let fits = match &self.value {
            Value::Short { .. } => new <= SHORT,
            Value::Long { buffer, .. } => (new..=2 * room).contains(&buffer.len()),
        };
        if !fits {
            let old = std::mem::replace(self, Self::EMPTY);
            if new > SHORT {
                self.value = Value::Long { len: 0, buffer: std::iter::repeat_n(0, room).collect() };
            }
            self.with_len(kept).copy_from_slice(&old.as_ref()[..kept]);
        }
        self.changed = stamp;
        let value = self.with_len(new);
        value[kept..].fill(0);
        value
    }

    /// There must be room.
    fn with_len(&mut self, new: usize) -> &mut [u8] {
        match &mut self.value {
            Value::Short { len, bytes } => {
                *len = new as u8;
                &mut bytes[..new]
            }
            Value::Long { len, buffer } => {
                *len = new;
                &mut Arc::make_mut(buffer)[..new]
            }
        }
    }

    fn set(&mut self, value: &[u8], stamp: u64) {
        if self.as_ref().is_empty() && value.len() > SHORT {
            *self = Self { value: Value::Long { len: value.len(), buffer: value.into() }, changed: stamp };
        } else {
            self.resize(value.len(), stamp).copy_from_slice(value);
        }
    }
}

/// A request changes about ten records, which each replica must find with cold caches. So those that were
/// lately changed are found without a search, and a short value lies beside its key.
#[derive(Clone, Default)]
pub struct Records {
    /// In no order.
    slots: Vec<(RecordKey, Record)>,
    places: BTreeMap<RecordKey, usize>,
    /// By a key's hash, the place where it may be. Keys that were chosen to collide cost only the search.
    hints: Vec<u32>,
    bytes: u64,
}

impl Records {
    pub fn get(&self, key: RecordKey) -> Option<&[u8]> {
        self.places.get(&key).map(|place| self.slots[*place].1.as_ref())
    }

    /// Reads records that are about to change, so that they wait for memory together and not in turn.
    pub fn fetch(&self, keys: impl Iterator<Item = RecordKey>) {
        let mask = self.hints.len().wrapping_sub(1);
        let hints = keys.filter_map(|key| self.hints.get(FxBuildHasher.hash_one(key) as usize & mask));
        let slots = hints.filter_map(|&hint| self.slots.get(hint as usize));
        let touch = |(key, record): &(RecordKey, Record)| {
            key.id ^ record.changed ^ u64::from(record.as_ref().last().copied().unwrap_or(0))
        };
        std::hint::black_box(slots.map(touch).fold(0, |all, bits| all ^ bits));
    }

    /// Returns its place, and whether it was there already. If not, it is now, and empty.
    fn find_or_add(&mut self, key: RecordKey) -> (usize, bool) {
        let wanted = (4 * self.slots.len()).next_power_of_two().min(MAX_HINTS);
        self.hints.resize(wanted.max(self.hints.len()), 0);
        let mask = self.hints.len() - 1;
        let hint = &mut self.hints[FxBuildHasher.hash_one(key) as usize & mask];
        if self.slots.get(*hint as usize).is_some_and(|(there, _)| *there == key) {
            return (*hint as usize, true);
        }
        let found = match self.places.entry(key) {
            Entry::Occupied(place) => (*place.get(), true),
            Entry::Vacant(place) => {
                self.slots.push((key, Record::EMPTY));
                (*place.insert(self.slots.len() - 1), false)
            }
        };
        *hint = found.0 as u32;
        found
    }

    /// Gives a record that is about to get this length, and keeps the total of all lengths.
    fn touch(&mut self, place: usize, len: usize) -> &mut Record {
        let record = &mut self.slots[place].1;
        self.bytes = self.bytes + len as u64 - record.as_ref().len() as u64;
        record
    }

    pub fn put(&mut self, key: RecordKey, value: &[u8], stamp: u64) {
        let (place, _) = self.find_or_add(key);
        self.touch(place, value.len()).set(value, stamp);
    }

    /// Makes the record if need be, cuts it or pads it with zeros, and gives it for changing.
    pub fn resize(&mut self, key: RecordKey, len: usize, stamp: u64) -> &mut [u8] {
        let (place, _) = self.find_or_add(key);
        self.touch(place, len).resize(len, stamp)
    }

    /// As `put`, if that changes anything. Then `note` is first shown what the record was.
    pub fn change(&mut self, key: RecordKey, value: &[u8], stamp: u64, note: impl FnOnce(Option<&[u8]>)) {
        let (place, was_there) = self.find_or_add(key);
        let before = was_there.then(|| self.slots[place].1.as_ref());
        if before != Some(value) {
            note(before);
            self.touch(place, value.len()).set(value, stamp);
        }
    }

    pub fn remove(&mut self, key: RecordKey) -> Option<Record> {
        let place = self.places.remove(&key)?;
        let (_, record) = self.slots.swap_remove(place);
        self.places.extend(self.slots.get(place).map(|(moved, _)| (*moved, place)));
        if self.slots.capacity() > 4 * self.slots.len() {
            self.slots.shrink_to(2 * self.slots.len());
        }
        self.bytes -= record.as_ref().len() as u64;
        Some(record)
    }

    pub fn pop_first(&mut self) -> Option<(RecordKey, Record)> {
        let key = *self.places.first_key_value()?.0;
        Some((key, self.remove(key)?))
    }

    /// The length of all values together.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn bytes_changed_since(&self, index: u64) -> u64 {
        let changed = self.slots.iter().filter(|(_, record)| record.changed > index);
        changed.map(|(_, record)| record.as_ref().len() as u64).sum()
    }

    /// Long values are shared, not copied.
    pub fn shares_of_kind(&self, kind: Kind) -> Vec<(RecordKey, Record)> {
        self.places.range(keys_of(kind)).map(|(_, place)| self.slots[*place].clone()).collect()
    }

    pub fn delete(&mut self, keys: impl RangeBounds<RecordKey>) {
        for key in Vec::from_iter(self.places.range(keys).map(|(key, _)| *key)) {
            self.remove(key);
        }
    }

    /// Marks records as changed, so that increments have them.
    pub fn stamp(&mut self, keys: Range<RecordKey>, stamp: u64) {
        self.places.range(keys).for_each(|(_, place)| self.slots[*place].1.changed = stamp);
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn range(&self, keys: impl RangeBounds<RecordKey>) -> impl Iterator<Item = (RecordKey, &[u8])> {
        self.places.range(keys).map(|(key, place)| (*key, self.slots[*place].1.as_ref()))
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

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn records_agree_with_a_plain_map_and_a_clone_keeps_what_it_had() {
        let (mut random, mut records) = (StdRng::seed_from_u64(1), Records::default());
        let mut plain = BTreeMap::<RecordKey, Vec<u8>>::new();
        let mut earlier = (records.clone(), plain.clone());
        for stamp in 0..50_000 {
            let key = RecordKey { kind: Kind(1), id: random.random_range(0..40), part: 0 };
            let len = *[0, 5, SHORT, SHORT + 1, 120, 2000].choose(&mut random).unwrap();
            let value = vec![random.random_range(1..4); len];
            match random.random_range(0..20) {
                0 => {
                    let keys = key..RecordKey { id: key.id + 9, ..key };
                    plain.retain(|key, _| !keys.contains(key));
                    records.delete(keys);
                }
                1 => {
                    let (clone, then) = std::mem::replace(&mut earlier, (records.clone(), plain.clone()));
                    assert!(clone.range(..).eq(then.iter().map(|(key, value)| (*key, &value[..]))));
                }
                2..6 => assert_eq!(records.remove(key).map(|it| it.as_ref().to_vec()), plain.remove(&key)),
                6..12 => {
                    plain.entry(key).or_default().resize(len, 0);
                    assert_eq!(records.resize(key, len, stamp), plain[&key]);
                }
                _ => {
                    let (before, mut noted) = (plain.insert(key, value.clone()), None);
                    records.change(key, &value, stamp, |before| noted = Some(before.map(<[u8]>::to_vec)));
                    assert_eq!(noted, Some(before).filter(|before| before.as_ref() != Some(&value)));
                    assert_eq!(records.slots[records.places[&key]].1.changed == stamp, noted.is_some());
                }
            }
            assert_eq!(records.get(key), plain.get(&key).map(Vec::as_slice));
            assert_eq!(records.bytes(), plain.values().map(|value| value.len() as u64).sum::<u64>());
        }
    }
}
