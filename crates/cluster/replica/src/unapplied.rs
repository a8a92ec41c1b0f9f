//! When a backup applies what it has heard to be committed.
//!
//! Between two epochs a backup's caches go cold, and most of what an epoch changes, the next changes again. So while
//! epochs keep coming they are applied in batches, each just after an acknowledgement, when no commit waits for it.
//! A batch can take longer than the next epoch does to come, so the host gets a turn after each slice of it.

use std::time::Duration;

use budget::settings::applying::{FULL, LATEST, OVERFULL, SLICE, SOONEST};
use state::Moment;

use crate::local::Local;

/// It is over before any slice has been applied.
const BETWEEN_SLICES: Duration = Duration::from_micros(5);

#[derive(Default)]
pub(crate) struct Unapplied {
    /// The primary has committed its log up to here.
    pub through: u64,
    last_batch: Option<Moment>,
    /// The last entry of that batch.
    batch_end: u64,
}

impl Unapplied {
    /// How far to apply now. If more is left for later, the replica wakes for it.
    pub fn take_due(&mut self, now: Moment, local: &mut Local, matched: u64, owes_ack: bool) -> Option<u64> {
        let (log, committed) = (local.log(), local.consensus.committed());
        let through = Some(self.through.min(matched)).filter(|through| *through > committed)?;
        let exceeds = |wait, most| {
            self.last_batch.is_none_or(|last| now >= last + wait)
                || log.bytes_between(committed, through) >= most
        };
        if exceeds(LATEST, OVERFULL) || log.membership_index() > committed {
            self.last_batch = Some(now);
            return Some(through);
        }
        if !owes_ack && self.batch_end <= committed && exceeds(SOONEST, FULL) {
            (self.last_batch, self.batch_end) = (Some(now), through);
        }
        if owes_ack || self.batch_end <= committed {
            local.wake_at(self.last_batch? + LATEST);
            return None;
        }
        let end = self.batch_end.min(through);
        let end =
            (committed + 1..end).find(|index| log.bytes_between(committed, *index) >= SLICE).unwrap_or(end);
        if end < through {
            local.wake_at(now + BETWEEN_SLICES);
        }
        Some(end)
    }
}
