//! How long the disk takes. These are the figures of a healthy virtual disk that eight clusters were using.

use std::time::{Duration, Instant};

/// The share of small synced writes that took at most so many milliseconds.
const SYNCED_WRITES: [(f64, f64); 11] = [
    (0.0, 0.2),
    (0.1, 0.4),
    (0.25, 0.6),
    (0.5, 1.2),
    (0.75, 2.6),
    (0.9, 4.8),
    (0.95, 6.9),
    (0.99, 15.3),
    (0.997, 31.1),
    (0.999, 88.1),
    (1.0, 205.5),
];
const BYTES_A_SECOND: f64 = 1.4e9;
/// The pause between two of the measured writes. What held one of them up held up all users of that disk.
const BETWEEN_STALLS: Duration = Duration::from_millis(10);
/// A loop device does nothing else during a flush. So a flush costs only this, and the writes before it the rest.
pub const FLUSH: Duration = Duration::from_micros(100);

/// Requests wait side by side, but their bytes pass one after another, and none passes during a stall.
pub struct Costs {
    free_at: Instant,
    next_stall: Instant,
}

impl Costs {
    pub fn new(now: Instant) -> Self {
        Self { free_at: now, next_stall: now }
    }

    /// When a request that is made now ends.
    pub fn end_of(&mut self, now: Instant, bytes: usize) -> Instant {
        let (wait, passage) =
            (synced_write(rand::random()), Duration::from_secs_f64(bytes as f64 / BYTES_A_SECOND));
        if now >= self.next_stall {
            self.free_at = self.free_at.max(now + wait);
            self.next_stall = now + wait + BETWEEN_STALLS;
        }
        self.free_at = self.free_at.max(now) + passage;
        // A synced write is two requests: its bytes and its inode.
        self.free_at.max(now + wait / 2 + passage)
    }
}

/// `rank` is from 0, for the quickest, to 1.
fn synced_write(rank: f64) -> Duration {
    let above = SYNCED_WRITES.partition_point(|(share, _)| *share < rank).max(1);
    let [(from, least), (to, most)] = [SYNCED_WRITES[above - 1], SYNCED_WRITES[above]];
    Duration::from_secs_f64((least + (most - least) * (rank - from) / (to - from)) / 1000.0)
}
