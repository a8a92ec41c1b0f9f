//! Records as an image keeps them. The blobs that it needs are records too, of a reserved kind.

use std::collections::BTreeMap;
use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::{Range, RangeBounds};
use std::sync::Arc;

use rustc_hash::FxBuildHasher;
use state::{ContentHash, Kind, RecordKey};

const BLOB: Kind = Kind(255);

/// Most records that change with each request are no longer than this.
const SHORT: usize = 94;
/// Values change in length a little all the time, so each gets a multiple of this.
const ROOM: usize = 16;
const MAX_HINTS: usize = 1 << 16;
/// What a record takes, whatever its length.
pub const SLOT_BYTES: usize = size_of::<Slot>() + size_of::<RecordKey>();
/// A buffer of this size is worth keeping for a shorter value, or for none.
const SMALL_BUFFER: usize = 1024;
/// So many deleted records keep their slots.
const MOST_VACANT: usize = if cfg!(test) { 8 } else { 4096 };
const LINE: usize = 64;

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
#[repr(C)]
pub struct Record {
    /// An image at a lower index than this may have another value.
    pub changed: u64,
    value: Value,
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
    /// Whether it is cheaper to share than to copy.
    pub fn is_large(&self) -> bool {
        !self.suits(0)
    }

    const EMPTY: Self = Self { value: Value::Short { len: 0, bytes: [0; SHORT] }, changed: 0 };

    /// Cuts the value or pads it with zeros, and gives it for changing.
    fn resize(&mut self, new: usize, stamp: u64) -> &mut [u8] {
        let (room, kept) = (new.next_multiple_of(ROOM), new.min(self.as_ref().len()));
        if !self.suits(new) {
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

    fn suits(&self, len: usize) -> bool {
        match &self.value {
            Value::Short { .. } => len <= SHORT,
            Value::Long { buffer, .. } => (len..=SMALL_BUFFER.max(2 * len)).contains(&buffer.len()),
        }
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
        if self.suits(value.len()) {
            self.changed = stamp;
            self.with_len(value.len()).copy_from_slice(value);
        } else if self.as_ref().is_empty() && value.len() > SHORT {
            *self = Self { value: Value::Long { len: value.len(), buffer: value.into() }, changed: stamp };
        } else {
            self.resize(value.len(), stamp).copy_from_slice(value);
        }
    }
}

/// A record of a few words lies in one cache line with its key.
#[derive(Clone)]
#[repr(C, align(64))]
struct Slot {
    id: u64,
    part: u64,
    kind: Kind,
    /// Its record is deleted, and empty.
    is_vacant: bool,
    /// Whether its key is in [`Records::vacated`].
    is_listed: bool,
    record: Record,
}

const _: () = assert!(size_of::<Slot>() == 2 * LINE);

impl Slot {
    fn key(&self) -> RecordKey {
        RecordKey { kind: self.kind, id: self.id, part: self.part }
    }
}

/// A request changes about ten records, which each replica must find with cold caches. So those that were
/// lately changed are found without a search, and a short value lies beside its key.
///
/// Some come and go with each request, like the answer that waits for its ACK. Those keep their slots meanwhile.
#[derive(Clone, Default)]
pub struct Records {
    /// In no order.
    slots: Vec<Slot>,
    places: BTreeMap<RecordKey, usize>,
    /// By a key's hash, the place where it may be. Keys that were chosen to collide cost only the search.
    hints: Vec<u32>,
    /// Those that may be vacant, the first to be so first, and how many are.
    vacated: VecDeque<RecordKey>,
    vacant: usize,
    bytes: u64,
}

impl Records {
    pub fn get(&self, key: RecordKey) -> Option<&[u8]> {
        let slot = &self.slots[self.find(key)?];
        (!slot.is_vacant).then(|| slot.record.as_ref())
    }

    /// Fetches records that are about to change, so that they wait for memory together and not in turn.
    pub fn fetch(&self, keys: impl Iterator<Item = RecordKey> + Clone) {
        let hints = keys.filter_map(|key| self.hints.get(self.hash(key)));
        hints.clone().for_each(|hint| prefetch(hint, 0));
        let slots = hints.filter_map(|&hint| self.slots.get(hint as usize));
        slots.clone().for_each(|slot| [0, LINE].into_iter().for_each(|offset| prefetch(slot, offset)));
        for slot in slots {
            if let Value::Long { buffer, .. } = &slot.record.value {
                (0..buffer.len().min(SMALL_BUFFER))
                    .step_by(LINE)
                    .for_each(|offset| prefetch(&**buffer, offset));
            }
        }
    }

    fn hash(&self, key: RecordKey) -> usize {
        FxBuildHasher.hash_one(key) as usize & self.hints.len().wrapping_sub(1)
    }

    fn hinted(&self, key: RecordKey) -> Option<usize> {
        let place = *self.hints.get(self.hash(key))? as usize;
        (self.slots.get(place)?.key() == key).then_some(place)
    }

    fn find(&self, key: RecordKey) -> Option<usize> {
        self.hinted(key).or_else(|| self.places.get(&key).copied())
    }

    /// Returns its place, and whether it was there already. If not, it is now, and empty.
    fn find_or_add(&mut self, key: RecordKey) -> (usize, bool) {
        let place = self.hinted(key).unwrap_or_else(|| self.search_or_add(key));
        let was_vacant = std::mem::take(&mut self.slots[place].is_vacant);
        self.vacant -= usize::from(was_vacant);
        (place, !was_vacant)
    }

    fn search_or_add(&mut self, key: RecordKey) -> usize {
        let place = *self.places.entry(key).or_insert_with(|| {
            let RecordKey { kind, id, part } = key;
            self.slots.push(Slot {
                id,
                part,
                kind,
                is_vacant: true,
                is_listed: false,
                record: Record::EMPTY,
            });
            self.vacant += 1;
            self.slots.len() - 1
        });
        let wanted = (8 * self.slots.len()).next_power_of_two().min(MAX_HINTS);
        self.hints.resize(wanted.max(self.hints.len()), 0);
        self.hint(key, place);
        place
    }

    fn hint(&mut self, key: RecordKey, place: usize) {
        let hash = self.hash(key);
        self.hints[hash] = place as u32;
    }

    /// Gives a record that is about to get this length, and keeps the total of all lengths.
    fn touch(&mut self, place: usize, len: usize) -> &mut Record {
        let record = &mut self.slots[place].record;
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
        let before = was_there.then(|| self.slots[place].record.as_ref());
        if before != Some(value) {
            note(before);
            self.touch(place, value.len()).set(value, stamp);
        }
    }

    pub fn remove(&mut self, key: RecordKey) {
        self.remove_noting(key, |_| {});
    }

    /// If there is such a record, `note` is first shown it.
    pub fn remove_noting(&mut self, key: RecordKey, note: impl FnOnce(&Record)) {
        let Some(place) = self.find(key).filter(|&place| !self.slots[place].is_vacant) else { return };
        note(&self.slots[place].record);
        if self.slots[place].record.is_large() {
            return drop(self.take_slot(place));
        }
        self.touch(place, 0).with_len(0);
        let slot = &mut self.slots[place];
        (slot.is_vacant, self.vacant) = (true, self.vacant + 1);
        if !std::mem::replace(&mut slot.is_listed, true) {
            self.vacated.push_back(key);
        }
        if self.vacated.len() > MOST_VACANT
            && let Some(oldest) = self.vacated.pop_front().and_then(|key| self.find(key))
        {
            self.slots[oldest].is_listed = false;
            if self.slots[oldest].is_vacant {
                self.take_slot(oldest);
            }
        }
    }

    fn take_slot(&mut self, place: usize) -> Slot {
        let slot = self.slots.swap_remove(place);
        self.places.remove(&slot.key());
        if let Some(moved) = self.slots.get(place).map(Slot::key) {
            self.places.insert(moved, place);
            self.hint(moved, place);
        }
        if self.slots.capacity() > 4 * self.slots.len() {
            self.slots.shrink_to(2 * self.slots.len());
        }
        self.vacant -= usize::from(slot.is_vacant);
        self.bytes -= slot.record.as_ref().len() as u64;
        slot
    }

    pub fn pop_first(&mut self) -> Option<(RecordKey, Record)> {
        let mut slots = std::iter::from_fn(|| Some(self.take_slot(*self.places.first_key_value()?.1)));
        slots.find(|slot| !slot.is_vacant).map(|slot| (slot.key(), slot.record))
    }

    /// The length of all values together.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn bytes_changed_since(&self, index: u64) -> u64 {
        let changed = self.slots.iter().filter(|slot| slot.record.changed > index);
        changed.map(|slot| slot.record.as_ref().len() as u64).sum()
    }

    /// Long values are shared, not copied.
    pub fn shares_of_kind(&self, kind: Kind) -> Vec<(RecordKey, Record)> {
        self.slots_in(keys_of(kind)).map(|slot| (slot.key(), slot.record.clone())).collect()
    }

    pub fn delete(&mut self, keys: impl RangeBounds<RecordKey>) {
        for key in Vec::from_iter(self.places.range(keys).map(|(key, _)| *key)) {
            self.take_slot(self.places[&key]);
        }
    }

    /// Marks records as changed, so that increments have them.
    pub fn stamp(&mut self, keys: Range<RecordKey>, stamp: u64) {
        self.places.range(keys).for_each(|(_, place)| self.slots[*place].record.changed = stamp);
    }

    pub fn len(&self) -> usize {
        self.slots.len() - self.vacant
    }

    fn slots_in(&self, keys: impl RangeBounds<RecordKey>) -> impl Iterator<Item = &Slot> {
        self.places.range(keys).map(|(_, place)| &self.slots[*place]).filter(|slot| !slot.is_vacant)
    }

    pub fn range(&self, keys: impl RangeBounds<RecordKey>) -> impl Iterator<Item = (RecordKey, &[u8])> {
        self.slots_in(keys).map(|slot| (slot.key(), slot.record.as_ref()))
    }

    pub fn of_kind(&self, kind: Kind) -> impl Iterator<Item = (RecordKey, &[u8])> {
        self.range(keys_of(kind))
    }

    pub fn blobs(&self) -> impl Iterator<Item = ContentHash> {
        self.of_kind(BLOB).filter_map(|(key, value)| as_blob(key, value))
    }
}

fn prefetch<T: ?Sized>(item: &T, offset: usize) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: it never faults, and changes nothing.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(item).cast::<i8>().wrapping_add(offset)) }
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
                    let (mut clone, then) = std::mem::replace(&mut earlier, (records.clone(), plain.clone()));
                    assert!(clone.range(..).eq(then.iter().map(|(key, value)| (*key, &value[..]))));
                    assert!(
                        std::iter::from_fn(|| clone.pop_first()).map(|(key, _)| key).eq(then.into_keys())
                    );
                }
                2..6 => {
                    let mut noted = None;
                    records.remove_noting(key, |record| noted = Some(record.as_ref().to_vec()));
                    assert_eq!(noted, plain.remove(&key));
                }
                6..12 => {
                    plain.entry(key).or_default().resize(len, 0);
                    assert_eq!(records.resize(key, len, stamp), plain[&key]);
                }
                _ => {
                    let (before, mut noted) = (plain.insert(key, value.clone()), None);
                    records.change(key, &value, stamp, |before| noted = Some(before.map(<[u8]>::to_vec)));
                    assert_eq!(noted, Some(before).filter(|before| before.as_ref() != Some(&value)));
                    assert_eq!(records.slots[records.places[&key]].record.changed == stamp, noted.is_some());
                }
            }
            assert!(records.len() == plain.len() && records.vacant <= MOST_VACANT);
            assert_eq!(records.get(key), plain.get(&key).map(Vec::as_slice));
            assert_eq!(records.bytes(), plain.values().map(|value| value.len() as u64).sum::<u64>());
        }
    }
}
