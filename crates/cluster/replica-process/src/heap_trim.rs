//! Fits the heap to a replica's load: huge pages while it serves many requests, and otherwise little free memory.

use std::time::{Duration, Instant};

use sandbox::Heap;

const PERIOD: Duration = Duration::from_secs(3);
/// Large buffers that come and go soon leave three times as much free as is in use.
const HEAVY_PERIOD: Duration = Duration::from_millis(500);
/// Otherwise a step is repeated ever more seldom, until it is this many periods apart. Each request takes back some
/// of what was given, at a fault a page, and a heap that has been busy for long has stopped growing.
const RAREST: u32 = 16;
/// A replica with more turns a second than this will soon need the memory again.
const QUIET_TURNS: u64 = 100;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Load {
    Quiet,
    Busy,
    Heavy,
}

/// It has no timer: the daemon's pings bring a turn every second.
pub(super) struct HeapTrim {
    since: Instant,
    turns: u64,
    /// The last period's, and how many in a row were like it.
    load: Load,
    periods: u32,
}

impl HeapTrim {
    pub fn new(now: Instant) -> Self {
        Self { since: now, turns: 0, load: Load::Quiet, periods: 0 }
    }

    pub fn note_turn(&mut self, now: Instant, is_heavy: bool) {
        self.turns += 1;
        if now < self.since + if is_heavy { HEAVY_PERIOD } else { PERIOD } {
            return;
        }
        let load = match () {
            () if is_heavy => Load::Heavy,
            () if self.turns > QUIET_TURNS * PERIOD.as_secs() => Load::Busy,
            () => Load::Quiet,
        };
        let periods = if load == self.load { self.periods.wrapping_add(1) } else { 1 };
        *self = Self { load, periods, ..Self::new(now) };
        let is_due = periods.is_power_of_two() || periods.is_multiple_of(RAREST);
        match load {
            Load::Heavy => Heap::release_free_memory(),
            Load::Quiet if is_due => Heap::release_free_memory(),
            // One busy period may be only a program's start.
            Load::Busy if is_due && periods > 1 && sandbox::knobs::knob(2) == 0 => {
                // It does without them if there is no thread to be had.
                let _ = std::thread::Builder::new().name("huge-pages".into()).spawn(|| {
                    image::move_to_spare_cores();
                    Heap::gather_in_huge_pages();
                });
            }
            Load::Quiet | Load::Busy => {}
        }
    }
}
