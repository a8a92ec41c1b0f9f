//! Gives memory back when a replica has gone quiet. The allocator would keep all that the largest epoch took.

use std::time::{Duration, Instant};

const FIRST_PERIOD: Duration = Duration::from_secs(3);
/// Periods double while it stays quiet: each request takes back some of what was given, at a fault a page.
const LONGEST_PERIOD: Duration = Duration::from_secs(48);
/// A replica with more turns a second than this will soon need the memory again.
const QUIET_TURNS: u64 = 100;

/// It has no timer: the daemon's pings bring a turn every second.
pub(super) struct HeapTrim {
    since: Instant,
    period: Duration,
    turns: u64,
}

impl HeapTrim {
    pub fn new(now: Instant) -> Self {
        Self { since: now, period: FIRST_PERIOD, turns: 0 }
    }

    pub fn trim_if_quiet(&mut self, now: Instant) {
        self.turns += 1;
        if now < self.since + self.period {
            return;
        }
        let Self { period, turns, .. } = std::mem::replace(self, Self::new(now));
        if turns <= QUIET_TURNS * period.as_secs() {
            self.period = (2 * period).min(LONGEST_PERIOD);
            sandbox::Heap::release_free_memory();
        }
    }
}
