//! Records: how they are named, where they go, and where they come back from.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::hash::Hash;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Sampler, StateVersion};

/// Which table a record belongs to. Stored state depends on these numbers.
///
/// 0 is the version, 1-31 are the kernel's tasks and memory, 32-63 its file system, 64-95 its pipes, pollers and
/// sockets, 96-126 TCP and UDP, 127 vector registers, 128-137 the sandbox, 160-191 the node, and 138-159
/// and 192-254 any part of the kernel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Kind(pub u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RecordKey {
    pub kind: Kind,
    pub id: u64,
    pub part: u64,
}

impl RecordKey {
    pub const fn first(kind: Kind) -> Self {
        Self { kind, id: 0, part: 0 }
    }

    pub(crate) fn of(kind: u8, key: impl Key) -> Self {
        let (id, part) = key.pack();
        Self { kind: Kind(kind), id, part }
    }
}

/// A record travels in one message. Whoever makes a row keeps it shorter than this, whatever a program asks for.
pub const LONGEST_RECORD: usize = 16 << 20;

/// The kinds that are loaded with [`RecordSource::defer`]: inodes, names and extended attributes.
pub const DEFERRED_KINDS: [Kind; 3] = [Kind(32), Kind(33), Kind(35)];

pub const fn is_deferred(kind: Kind) -> bool {
    let [Kind(inodes), Kind(names), Kind(attributes)] = DEFERRED_KINDS;
    kind.0 == inodes || kind.0 == names || kind.0 == attributes
}

/// Takes the records that changed.
pub trait RecordSink {
    fn put(&mut self, key: RecordKey, value: &[u8]);
    /// The record need not exist: it may have come and gone within one epoch.
    fn delete(&mut self, key: RecordKey);
}

/// Gives back all records of a kind, in key order.
pub trait RecordSource {
    fn records(&self, kind: Kind) -> Box<dyn Iterator<Item = (RecordKey, &[u8])> + '_>;

    /// Only the keys of a kind's records, in order, and a way to get each later.
    fn defer(&self, kind: Kind) -> (Vec<RecordKey>, Box<dyn Fetch>) {
        let records: Vec<(_, Vec<u8>)> = self.records(kind).map(|(key, value)| (key, value.into())).collect();
        (records.iter().map(|(key, _)| *key).collect(), Box::new(records))
    }
}

/// Gives a record that was deferred. Each is asked for at most once, and has not been put or deleted
/// since it was listed. So it may be read from the records as they are by then.
pub trait Fetch {
    fn fetch(&self, key: RecordKey) -> Vec<u8>;
}

/// Records in the order of their keys.
impl<Bytes: AsRef<[u8]>> Fetch for Vec<(RecordKey, Bytes)> {
    fn fetch(&self, key: RecordKey) -> Vec<u8> {
        self[self.partition_point(|(other, _)| *other < key)].1.as_ref().to_vec()
    }
}

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error("saved record {0:?} is damaged")]
    Damaged(RecordKey),
    #[error("saved state has no record of {0:?}")]
    Missing(Kind),
    #[error("saved state is inconsistent: {0}")]
    Inconsistent(&'static str),
    #[error("saved state has version {0}, which this release can't read: install the cluster's release")]
    Version(StateVersion),
}

/// State that is saved as records. Structs of such state get it from [`saved!`](crate::saved).
pub trait Saved: Sized {
    /// Hands over what changed since the last call, or since loading.
    fn save_changes(&mut self, sink: &mut dyn RecordSink);
    fn load(source: &dyn RecordSource) -> Result<Self, LoadError>;
    /// Offers every record, changed or not, just after `save_changes`.
    fn sample(&self, sampler: &mut Sampler);

    /// About how much memory it takes with its records, beyond a fixed amount. It follows from the contents
    /// alone, so a restore leaves it the same.
    fn footprint(&self) -> u64 {
        0
    }

    /// About how much `save_changes` has to encode.
    fn unsaved_bytes(&self) -> u64 {
        0
    }
}

/// Declares a struct whose every field is [`Saved`], so that none can be left out of an epoch.
///
/// Fields in the `derived` block are indexes. They load as `Default`, and their owner rebuilds them.
#[macro_export]
macro_rules! saved {
    (
        $(#[$meta:meta])* $vis:vis struct $name:ident {
            $($(#[$field_meta:meta])* $field_vis:vis $field:ident: $type:ty,)*
        }
        $(derived { $($(#[$index_meta:meta])* $index_vis:vis $index:ident: $index_type:ty,)* })?
    ) => {
        $(#[$meta])* $vis struct $name {
            $($(#[$field_meta])* $field_vis $field: $type,)*
            $($($(#[$index_meta])* $index_vis $index: $index_type,)*)?
        }

        impl $crate::Saved for $name {
            fn save_changes(&mut self, sink: &mut dyn $crate::RecordSink) {
                $($crate::Saved::save_changes(&mut self.$field, sink);)*
            }

            fn sample(&self, sampler: &mut $crate::Sampler) {
                $($crate::Saved::sample(&self.$field, sampler);)*
            }

            fn load(source: &dyn $crate::RecordSource) -> ::std::result::Result<Self, $crate::LoadError> {
                Ok(Self { $($field: $crate::Saved::load(source)?,)* $($($index: Default::default(),)*)? })
            }

            fn footprint(&self) -> u64 {
                0 $(+ $crate::Saved::footprint(&self.$field))*
            }

            fn unsaved_bytes(&self) -> u64 {
                0 $(+ $crate::Saved::unsaved_bytes(&self.$field))*
            }
        }
    };
}

/// A table's key: an id, or a pair of ids. Packing keeps the order of keys.
pub trait Key: Copy + Ord + Hash + Debug {
    fn pack(self) -> (u64, u64);
    fn unpack(id: u64, part: u64) -> Self;
}

macro_rules! integer_keys {
    ($($integer:ty)*) => {$(
        impl Key for $integer {
            fn pack(self) -> (u64, u64) {
                (self as u64, 0)
            }

            fn unpack(id: u64, _: u64) -> Self {
                id as Self
            }
        }
    )*};
}
integer_keys!(u8 u16 u32 u64);

impl Key for i32 {
    fn pack(self) -> (u64, u64) {
        ((self ^ i32::MIN).cast_unsigned().into(), 0)
    }

    fn unpack(id: u64, _: u64) -> Self {
        id as i32 ^ i32::MIN
    }
}

/// Pairs don't nest: each half must be a single id.
impl<A: Key, B: Key> Key for (A, B) {
    fn pack(self) -> (u64, u64) {
        (self.0.pack().0, self.1.pack().0)
    }

    fn unpack(id: u64, part: u64) -> Self {
        (A::unpack(id, 0), B::unpack(part, 0))
    }
}

/// Declares an integer id that can key a table.
#[macro_export]
macro_rules! id {
    ($($(#[$meta:meta])* $vis:vis struct $name:ident($integer:ty);)*) => {$(
        $(#[$meta])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(serde::Serialize, serde::Deserialize)]
        $vis struct $name(pub $integer);

        impl $crate::Key for $name {
            fn pack(self) -> (u64, u64) {
                $crate::Key::pack(self.0)
            }

            fn unpack(id: u64, part: u64) -> Self {
                Self($crate::Key::unpack(id, part))
            }
        }
    )*};
}

pub(crate) fn put(sink: &mut dyn RecordSink, key: RecordKey, value: &impl Serialize, buffer: &mut Vec<u8>) {
    buffer.clear();
    append(value, buffer);
    debug_assert!(buffer.len() <= LONGEST_RECORD, "{key:?} has {} bytes", buffer.len());
    sink.put(key, buffer);
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::new()).expect("plain data always serializes")
}

pub(crate) fn append(value: &impl Serialize, buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appender(buffer)).expect("plain data always serializes");
}

const LONGEST_NUMBER: usize = 10;

struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// Most are numbers of a few bytes, for which a call of `memcpy` costs more than the copy.
    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            _ if bytes.len() <= LONGEST_NUMBER => bytes.iter().for_each(|&byte| self.0.push(byte)),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

#[track_caller]
pub(crate) fn expect_row<Row>(row: Option<Row>, kind: u8, key: impl Debug) -> Row {
    let Some(row) = row else { panic!("table {kind} has no row {key:?}") };
    row
}

pub(crate) fn decode<T: DeserializeOwned>(key: RecordKey, bytes: &[u8]) -> Result<T, LoadError> {
    postcard::from_bytes(bytes).map_err(|_| LoadError::Damaged(key))
}

/// Records in a plain map, for tests of anything that saves.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct MemoryRecords(pub BTreeMap<RecordKey, Vec<u8>>);

impl RecordSink for MemoryRecords {
    fn put(&mut self, key: RecordKey, value: &[u8]) {
        self.0.insert(key, value.to_vec());
    }

    fn delete(&mut self, key: RecordKey) {
        self.0.remove(&key);
    }
}

impl RecordSource for MemoryRecords {
    fn records(&self, kind: Kind) -> Box<dyn Iterator<Item = (RecordKey, &[u8])> + '_> {
        let from = self.0.range(RecordKey { kind, id: 0, part: 0 }..);
        Box::new(from.take_while(move |(key, _)| key.kind == kind).map(|(key, value)| (*key, &value[..])))
    }
}
