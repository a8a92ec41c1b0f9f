//! When a backup applies what it has heard to be committed.
//!
//! Between two epochs a backup's caches go cold, and most of what an epoch changes, the next changes again. So while
//! epochs keep coming they are applied in batches, each just after an acknowledgement, when no commit waits for it.

use budget::settings::applying::{FULL, LATEST, OVERFULL, SOONEST};
use state::Moment;

use crate::local::Local;

#[derive(Default)]
pub(crate) struct Unapplied {
    /// The primary has committed its log up to here.
    pub through: u64,
    last_batch: Option<Moment>,
}

impl Unapplied {
    /// Whether the next batch should begin now. If there is one that should not, the replica wakes for it.
    pub fn is_due(&mut self, now: Moment, local: &mut Local, matched: u64, owes_ack: bool) -> bool {
        let (log, committed) = (local.log(), local.consensus.committed());
        let through = self.through.min(matched);
        if through <= committed {
            return false;
        }
        let (wait, most) = if owes_ack { (LATEST, OVERFULL) } else { (SOONEST, FULL) };
        match self.last_batch {
            Some(last)
                if now < last + wait
                    && log.bytes_between(committed, through) < most
                    && log.membership_index() <= committed =>
            {
                local.wake_at(last + LATEST);
                false
            }
            _ => {
                self.last_batch = Some(now);
                true
            }
        }
    }
}
