//! How the primary's clock stands to a backup's, which that learns from the epochs.
//!
//! The [old ties](super::old_ties) are by that clock. With this, a new primary can read them though every prompt
//! gateway has failed with the last.

use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};
use state::{RecordKey, RecordSource};

use super::{DRIFT, NEWEST, Nanos, nanos, record};

pub(super) const READING: RecordKey = RecordKey { id: 4, ..NEWEST };
/// While there is input. A backup that joins has only the last reading, which may be old.
pub(super) const SAVE_EVERY: Nanos = nanos(Duration::from_millis(250));

/// Of the primary that has saved the ties.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Reading {
    /// Each primary's clock starts anew.
    pub clock: u64,
    pub at: i64,
}

impl Reading {
    /// The time of day only serves as a name.
    pub fn new_clock() -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64
    }

    pub fn load(records: &dyn RecordSource) -> Option<Self> {
        postcard::from_bytes(record(records, READING)).ok()
    }
}

#[derive(Default)]
pub(crate) struct PrimaryClock {
    /// The reading that has come here quickest, and when.
    best: Option<(Reading, Instant)>,
}

impl PrimaryClock {
    /// The image has had these records by `now`.
    pub fn note_image(&mut self, now: Instant, records: &dyn RecordSource) {
        if let Some(new) = Reading::load(records)
            && self.at_least(now, new.clock) < Some(new.at.into())
        {
            self.best = Some((new, now));
        }
    }

    /// What that clock must read by now.
    pub(super) fn at_least(&self, now: Instant, clock: u64) -> Option<Nanos> {
        let (reading, came) = self.best.filter(|(it, _)| it.clock == clock)?;
        let since = nanos(now.saturating_duration_since(came));
        Some(Nanos::from(reading.at) + since - since / DRIFT)
    }
}
