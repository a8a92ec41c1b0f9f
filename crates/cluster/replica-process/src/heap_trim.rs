//! Fits the heap to a replica's load: huge pages while it is busy, and no free memory once it has gone quiet.

use std::time::{Duration, Instant};

use sandbox::Heap;

const PERIOD: Duration = Duration::from_secs(3);
/// Either step is repeated ever more seldom, until it is this many periods apart. Each request takes back some of
/// what was given, at a fault a page, and a heap that has been busy for long has stopped growing.
const RAREST: u32 = 16;
/// A replica with more turns a second than this will soon need the memory again.
const QUIET_TURNS: u64 = 100;

/// It has no timer: the daemon's pings bring a turn every second.
pub(super) struct HeapTrim {
    since: Instant,
    turns: u64,
    /// Whether the last period was quiet, and how many in a row were like it.
    was_quiet: bool,
    periods: u32,
}

impl HeapTrim {
    pub fn new(now: Instant) -> Self {
        Self { since: now, turns: 0, was_quiet: true, periods: 0 }
    }

    pub fn trim_if_quiet(&mut self, now: Instant) {
        self.turns += 1;
        if now < self.since + PERIOD {
            return;
        }
        let is_quiet = self.turns <= QUIET_TURNS * PERIOD.as_secs();
        let periods = if is_quiet == self.was_quiet { self.periods.wrapping_add(1) } else { 1 };
        *self = Self { was_quiet: is_quiet, periods, ..Self::new(now) };
        if !periods.is_power_of_two() && !periods.is_multiple_of(RAREST) {
            return;
        }
        // One busy period may be only a program's start.
        if is_quiet {
            Heap::release_free_memory();
        } else if periods > 1 {
            // It does without them if there is no thread to be had.
            let _ = std::thread::Builder::new().name("huge-pages".into()).spawn(|| {
                image::move_to_spare_cores();
                Heap::gather_in_huge_pages();
            });
        }
    }
}
