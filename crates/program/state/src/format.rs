//! The versions of saved state that this build can read and write.
//!
//! Records are positional, so any change to a saved type makes a new version. A release knows its own
//! format and its predecessor's, and keeps an image in the older one until it is told that every machine
//! reads the newer. So during an upgrade, any replica can take over from any other.
//!
//! Version 1 is the exception: it is only read, and an image is migrated when its program is next restored.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Fetch, Kind, LoadError, MemoryRecords, RecordKey, RecordSink, RecordSource, compat};

/// Oldest first. The last is how the saved types encode themselves, and so has no translation.
const FORMATS: &[Format] = &[
    Format {
        version: StateVersion(1),
        translation: Some(Translation { read: compat::v1::read, write: None }),
        later_kinds: compat::ADDED_SINCE_2,
    },
    Format { version: StateVersion(2), translation: None, later_kinds: compat::ADDED_SINCE_2 },
    Format { version: StateVersion(3), translation: None, later_kinds: compat::ADDED_SINCE_3 },
    Format { version: StateVersion(4), translation: None, later_kinds: compat::ADDED_SINCE_4 },
    Format { version: StateVersion(5), translation: None, later_kinds: &[] },
];

/// The one record whose encoding never changes.
const STAMP: RecordKey = RecordKey { kind: Kind(0), id: 0, part: 0 };

/// All but the node's. Backups read those too, whatever their release, so they never change.
fn versioned_kinds() -> impl Iterator<Item = u8> {
    (1..160).chain(192..255)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StateVersion(pub u32);

impl StateVersion {
    /// That of an image whose records are found by `record`, even if this build doesn't know it.
    pub fn stamped<'a>(record: impl FnOnce(RecordKey) -> Option<&'a [u8]>) -> Option<Self> {
        Some(Self(u32::from_le_bytes(record(STAMP)?.try_into().ok()?)))
    }
}

impl std::fmt::Display for StateVersion {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.fmt(out)
    }
}

#[derive(Clone, Copy)]
pub struct Format {
    pub version: StateVersion,
    translation: Option<Translation>,
    /// A primary of this version's release carries their records along, and doesn't keep them true. So they are
    /// saved, to be there when the image is upgraded, but never loaded.
    later_kinds: &'static [Range<u8>],
}

/// Turns a stored record into what this build's types expect, and back.
#[derive(Clone, Copy)]
struct Translation {
    read: Translate,
    /// `None` for a format that is only read.
    write: Option<Translate>,
}

type Translate = fn(RecordKey, &[u8]) -> Vec<u8>;

impl Format {
    pub fn oldest() -> Self {
        known()[0]
    }

    /// What a new image begins in, where every machine reads `version`.
    pub fn to_begin_with(version: StateVersion) -> Self {
        Self::numbered(version).filter(|format| format.is_written()).unwrap_or_else(Self::oldest_written)
    }

    fn oldest_written() -> Self {
        known().iter().copied().find(|format| format.is_written()).expect("the newest is written")
    }

    fn is_written(self) -> bool {
        self.translation.is_none_or(|translation| translation.write.is_some())
    }

    /// The format in which to go on saving `stored`. Records of one that is only read are migrated first.
    pub fn to_go_on_with(stored: &mut (impl RecordSource + RecordSink)) -> Result<Self, LoadError> {
        let found = Self::of(stored)?;
        let later = found.later_kinds.iter().cloned().flatten().flat_map(|kind| stored.records(Kind(kind)));
        Vec::from_iter(later.map(|(key, _)| key)).into_iter().for_each(|key| stored.delete(key));
        if found.is_written() {
            return Ok(found);
        }
        let kinds = versioned_kinds().filter(|kind| compat::v1::changes(Kind(*kind)));
        found.convert_kinds(kinds, stored, Self::oldest_written());
        Ok(Self::oldest_written())
    }

    pub fn newest() -> Self {
        known()[known().len() - 1]
    }

    pub fn numbered(version: StateVersion) -> Option<Self> {
        known().iter().copied().find(|format| format.version == version)
    }

    /// The one that `stored` is stamped with.
    pub fn of(stored: &dyn RecordSource) -> Result<Self, LoadError> {
        let (_, stamp) = stored.records(STAMP.kind).next().ok_or(LoadError::Missing(STAMP.kind))?;
        let version =
            StateVersion(u32::from_le_bytes(stamp.try_into().map_err(|_| LoadError::Damaged(STAMP))?));
        Self::numbered(version).ok_or(LoadError::Version(version))
    }

    pub fn is_stamped(stored: &dyn RecordSource) -> bool {
        stored.records(STAMP.kind).next().is_some()
    }

    pub fn stamp(self, stored: &mut dyn RecordSink) {
        stored.put(STAMP, &self.version.0.to_le_bytes());
    }

    /// Lets `load` see records of this format as this build's own.
    pub fn read<T>(self, stored: &dyn RecordSource, load: impl FnOnce(&dyn RecordSource) -> T) -> T {
        match self.translation {
            None => load(&Without { kinds: self.later_kinds, stored }),
            Some(_) => load(&self.read_kinds(versioned_kinds(), stored)),
        }
    }

    /// One stored record, as this build's own.
    pub fn read_record(self, key: RecordKey, value: &[u8]) -> Vec<u8> {
        self.translation.map_or_else(|| value.to_vec(), |translation| (translation.read)(key, value))
    }

    /// Stores in this format what `save` puts.
    pub fn write(self, stored: &mut dyn RecordSink, save: impl FnOnce(&mut dyn RecordSink)) {
        match self.translation.map(|it| it.write.expect("such an image is migrated when it is restored")) {
            None => save(stored),
            Some(write) => save(&mut Translating { write, stored }),
        }
    }

    /// Rewrites every record of this format in another.
    pub fn convert(self, stored: &mut (impl RecordSource + RecordSink), into: Self) {
        match self.translation.or(into.translation) {
            Some(_) => self.convert_kinds(versioned_kinds(), stored, into),
            None => into.stamp(stored),
        }
    }

    fn convert_kinds(
        self,
        kinds: impl Iterator<Item = u8>,
        stored: &mut (impl RecordSource + RecordSink),
        into: Self,
    ) {
        let records = self.read_kinds(kinds, stored);
        into.write(stored, |sink| records.0.iter().for_each(|(key, value)| sink.put(*key, value)));
        into.stamp(stored);
    }

    fn read_kinds(self, kinds: impl Iterator<Item = u8>, stored: &dyn RecordSource) -> MemoryRecords {
        let records = kinds.flat_map(|kind| stored.records(Kind(kind)));
        MemoryRecords(records.map(|(key, value)| (key, self.read_record(key, value))).collect())
    }
}

struct Without<'a> {
    kinds: &'static [Range<u8>],
    stored: &'a dyn RecordSource,
}

impl RecordSource for Without<'_> {
    fn records(&self, kind: Kind) -> Box<dyn Iterator<Item = (RecordKey, &[u8])> + '_> {
        match self.kinds.iter().any(|kinds| kinds.contains(&kind.0)) {
            true => Box::new(std::iter::empty()),
            false => self.stored.records(kind),
        }
    }

    fn defer(&self, kind: Kind) -> (Vec<RecordKey>, Box<dyn Fetch>) {
        self.stored.defer(kind)
    }
}

struct Translating<'a> {
    write: Translate,
    stored: &'a mut dyn RecordSink,
}

impl RecordSink for Translating<'_> {
    fn put(&mut self, key: RecordKey, value: &[u8]) {
        self.stored.put(key, &(self.write)(key, value));
    }

    fn delete(&mut self, key: RecordKey) {
        self.stored.delete(key);
    }
}

#[cfg(not(feature = "rehearsal"))]
fn known() -> &'static [Format] {
    FORMATS
}

/// Each rehearsed release scrambles records in a way of its own, so an earlier one really can't read them.
#[cfg(feature = "rehearsal")]
fn known() -> &'static [Format] {
    const fn later<const AHEAD: u8>() -> Format {
        let scramble = |_, value: &[u8]| value.iter().map(|byte| !byte ^ AHEAD).collect();
        let version = StateVersion(FORMATS[FORMATS.len() - 1].version.0 + AHEAD as u32);
        let translation = Some(Translation { read: scramble, write: Some(scramble) });
        Format { version, translation, later_kinds: &[] }
    }
    static FUTURE: [Format; 3] = [FORMATS[FORMATS.len() - 1], later::<1>(), later::<2>()];
    rehearsed(FORMATS, &FUTURE)
}

/// A test build plays a later release if `UNDERSTUDY_RELEASES_AHEAD` says how much later. These are the
/// versions that it then knows, where `future` is the newest real one and the next two.
// Lets the upgrade tests run two releases from one build; there is nothing to measure. Off because the later
// release only scrambles its records and messages. Only those tests should use it. See journal/decisions/upgrades.md.
#[cfg(feature = "rehearsal")]
pub fn rehearsed<T>(real: &'static [T], future: &'static [T; 3]) -> &'static [T] {
    match std::env::var("UNDERSTUDY_RELEASES_AHEAD").as_deref() {
        Ok("1") => &future[..2],
        Ok("2") => &future[1..],
        _ => real,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEYS: [RecordKey; 2] = [RecordKey::first(Kind(1)), RecordKey::first(Kind(192))];

    fn stored_in(version: u32) -> (Format, MemoryRecords) {
        let (format, mut stored) = (Format::to_begin_with(StateVersion(version)), MemoryRecords::default());
        format.stamp(&mut stored);
        format.write(&mut stored, |sink| KEYS.into_iter().for_each(|key| sink.put(key, b"value")));
        (format, stored)
    }

    fn loaded(stored: &MemoryRecords) -> [usize; 2] {
        Format::of(stored).unwrap().read(stored, |source| KEYS.map(|key| source.records(key.kind).count()))
    }

    #[test]
    fn records_that_an_older_primary_may_have_left_stale_are_never_loaded() {
        let (format, mut stored) = stored_in(2);
        assert_eq!(loaded(&stored), [1, 0]);
        Format::to_go_on_with(&mut stored).unwrap();
        format.convert(&mut stored, Format::newest());
        assert_eq!(loaded(&stored), [1, 0]);
    }

    #[test]
    fn those_of_the_running_program_count_from_the_upgrade_on() {
        let (format, mut stored) = stored_in(2);
        format.convert(&mut stored, Format::newest());
        Format::to_go_on_with(&mut stored).unwrap();
        assert_eq!(loaded(&stored), [1, 1]);
    }
}
