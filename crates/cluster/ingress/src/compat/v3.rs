//! Release 0.3 saved the date of its newest input in records of its own, and leaves the horizon's record as it finds it.
//!
//! So while those records exist, the horizon's is outdated or missing, and the newest input counts as just before the
//! promotion. They are deleted when the horizon is saved, so that a later primary of 0.3 doesn't believe them either.
//!
//! Its gateways [date packets roughly](Journey::is_roughly_dated). What they have kept may have come earlier than they say,
//! or as late as its message. Only within one replay are their dates taken as told, or all but its first would be stale.

use std::time::Duration;

use state::{Journey, RecordKey, RecordSink, RecordSource};

use crate::horizon::RECORD;

/// Its gateways date what came before a reset by when they read it, but no more than so much after their last look.
const LATE_BY: Duration = Duration::from_millis(50);

/// For a packet that may have been kept from before a reset.
pub(crate) fn at_its_earliest(journey: Journey) -> Journey {
    let late = if journey.is_roughly_dated { LATE_BY } else { Duration::ZERO };
    Journey { waited: journey.waited.saturating_add(late), ..journey }
}

pub(crate) fn has_records(records: &dyn RecordSource) -> bool {
    records.records(RECORD.kind).any(|(key, _)| key.id < RECORD.id)
}

pub(crate) fn delete_records(records: &mut dyn RecordSink) {
    (0..RECORD.id).for_each(|id| records.delete(RecordKey { id, ..RECORD }));
}
