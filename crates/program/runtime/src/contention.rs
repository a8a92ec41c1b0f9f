//! Whether carriers mostly wait for each other.
//!
//! Threads that do little between calls need the kernel's lock most of the time. Several carriers then get less
//! done than one, and as they wait, their threads seem to run for longer and to need still more of them.

use std::time::Duration;

use state::Moment;

/// The share of entries that wait is averaged over about this many.
const ENTRIES: u32 = 256;
const ALL: u32 = 1 << 16;
const TOO_MANY: u32 = ALL / 2;
/// After this long, more carriers are tried again.
const BELIEVED_FOR: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Contention {
    share: u32,
    high_until: Moment,
}

impl Contention {
    /// While several carriers are awake.
    pub fn note_entry(&mut self, has_waited: bool) {
        self.share = self.share - self.share / ENTRIES + u32::from(has_waited) * (ALL / ENTRIES);
    }

    pub fn review(&mut self, now: Moment) {
        if self.share > TOO_MANY {
            (self.high_until, self.share) = (now + BELIEVED_FOR, TOO_MANY * 3 / 4);
        }
    }

    pub fn is_high(&self, now: Moment) -> bool {
        now < self.high_until
    }
}
