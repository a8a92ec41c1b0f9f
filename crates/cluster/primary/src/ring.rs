//! The latest entries of a map, saved as a ring of records. Each has a service, a number, a key and a value.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::Hash;

use model::ServiceId;
use serde::Serialize;
use serde::de::DeserializeOwned;
use state::{Kind, RecordKey, RecordSink, RecordSource};

/// A key is remembered until at least half of `SIZE` others have come since it was last noted.
pub(crate) struct Ring<K, V, const SIZE: u64> {
    kind: Kind,
    service: ServiceId,
    numbers: HashMap<K, u64>,
    /// An earlier release has saved no values.
    entries: BTreeMap<u64, (K, Option<V>)>,
    unsaved: BTreeSet<u64>,
}

impl<K, V, const SIZE: u64> Ring<K, V, SIZE>
where
    K: Copy + Eq + Hash + Serialize + DeserializeOwned,
    V: Copy + Eq + Serialize + DeserializeOwned,
{
    /// Another service's records, as an import has them, are left out.
    pub fn load(records: &dyn RecordSource, kind: Kind, service: ServiceId) -> Self {
        let entry = |(_, bytes)| {
            let ((owner, number, key), rest) =
                postcard::take_from_bytes::<(ServiceId, u64, K)>(bytes).ok()?;
            (owner == service).then(|| (number, (key, postcard::from_bytes(rest).ok())))
        };
        let entries = BTreeMap::from_iter(records.records(kind).filter_map(entry));
        let numbers = entries.iter().map(|(number, (key, _))| (*key, *number)).collect();
        Self { kind, service, numbers, entries, unsaved: BTreeSet::new() }
    }

    pub fn contains(&self, key: &K) -> bool {
        self.numbers.contains_key(key)
    }

    pub fn get(&self, key: &K) -> Option<V> {
        self.entries.get(self.numbers.get(key)?)?.1
    }

    pub fn is_of_earlier_release(&self, key: &K) -> bool {
        self.numbers.get(key).and_then(|number| self.entries.get(number)).is_some_and(|it| it.1.is_none())
    }

    pub fn iter(&self) -> impl Iterator<Item = (K, V)> {
        self.numbers.iter().filter_map(|(key, number)| Some((*key, self.entries.get(number)?.1?)))
    }

    pub fn note(&mut self, key: K, value: V) {
        let next = self.entries.last_key_value().map_or(0, |(number, _)| number.saturating_add(1));
        let number = self.numbers.get(&key).copied().filter(|it| next - it <= SIZE / 2).unwrap_or(next);
        if self.entries.insert(number, (key, Some(value))) == Some((key, Some(value))) {
            return;
        }
        self.numbers.insert(key, number);
        self.unsaved.insert(number);
        while let Some(oldest) = self.entries.first_entry().filter(|it| number - it.key() >= SIZE) {
            let (number, (key, _)) = oldest.remove_entry();
            self.unsaved.remove(&number);
            if self.numbers.get(&key) == Some(&number) {
                self.numbers.remove(&key);
            }
        }
    }

    pub fn save(&mut self, records: &mut dyn RecordSink) {
        for number in std::mem::take(&mut self.unsaved) {
            if let Some((key, Some(value))) = self.entries.get(&number) {
                let row =
                    postcard::to_stdvec(&(self.service, number, key, value)).expect("plain data serializes");
                records.put(RecordKey { kind: self.kind, id: number % SIZE, part: 0 }, &row);
            }
        }
    }
}
