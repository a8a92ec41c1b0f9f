//! Release 0.3 saved the date of its newest input in records of its own, and leaves the horizon's record as it finds it.
//!
//! So while those records exist, the horizon's is outdated or missing, and the newest input counts as just before the
//! promotion. They are deleted when the horizon is saved, so that a later primary of 0.3 doesn't believe them either.

use state::{RecordKey, RecordSink, RecordSource};

use crate::horizon::RECORD;

pub(crate) fn has_records(records: &dyn RecordSource) -> bool {
    records.records(RECORD.kind).any(|(key, _)| key.id < RECORD.id)
}

pub(crate) fn delete_records(records: &mut dyn RecordSink) {
    (0..RECORD.id).for_each(|id| records.delete(RecordKey { id, ..RECORD }));
}
