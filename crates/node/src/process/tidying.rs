//! Gives memory back when a replica has gone quiet. The allocator would keep all that the largest epoch took.

use std::time::{Duration, Instant};

const EVERY: Duration = Duration::from_secs(3);
/// A replica with more turns than this in that time will soon need the memory again.
const QUIET_TURNS: u32 = 300;

/// It has no timer: the daemon's pings bring a turn every second.
pub(super) struct Tidying {
    since: Instant,
    turns: u32,
}

impl Tidying {
    pub fn new(now: Instant) -> Self {
        Self { since: now, turns: 0 }
    }

    pub fn note_turn(&mut self, now: Instant) {
        self.turns += 1;
        if now >= self.since + EVERY && std::mem::replace(self, Self::new(now)).turns <= QUIET_TURNS {
            sandbox::release_free_memory();
        }
    }
}
