//! How fast a primary scrubs.
//!
//! Each cut that has a turn compares a slice of the live program with the image, and carries checksums of a slice
//! of the image for the backups. A service that is too quiet for that gets cuts of its own.

use std::time::Duration;

use state::Moment;

/// Every page and record is compared this often, at least.
const PASS: Duration = Duration::from_secs(300);
/// A slice smaller than this isn't worth setting up. It stops the program for about 0.1 ms.
const SMALL_SLICE: u64 = 128 << 10;
/// A small service gets a small slice this often if it is cut anyway, and so has shorter passes.
const EAGER: Duration = Duration::from_millis(100);
/// A slice of this size gets a cut of its own.
const LARGE_SLICE: u64 = 2 << 20;

pub(crate) struct ScrubPace {
    last_slice: Moment,
}

impl ScrubPace {
    pub fn new(now: Moment) -> Self {
        Self { last_slice: now }
    }

    /// When a cut is wanted for the scrub's sake, if a pass costs `pass` bytes.
    pub fn due(&self, pass: u64) -> Moment {
        self.last_slice + PASS.mul_f64((LARGE_SLICE as f64 / pass as f64).min(1.0))
    }

    /// How many bytes a cut at this moment compares.
    pub fn take_slice(&mut self, now: Moment, pass: u64) -> u64 {
        let waited = now - self.last_slice;
        let owed = (pass as f64 * waited.div_duration_f64(PASS)).ceil() as u64;
        if owed < SMALL_SLICE && waited < EAGER {
            return 0;
        }
        self.last_slice = now;
        // After an outage, what is owed is forgiven rather than paid in one long pause.
        owed.clamp(SMALL_SLICE, (2 * LARGE_SLICE).max(pass / PASS.as_secs()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pass_takes_minutes_and_small_slices_however_often_the_service_is_cut() {
        for (pass, gap_ms) in
            [1 << 20, 200 << 20, 2 << 30].into_iter().flat_map(|it| [(it, 1), (it, 1_000_000)])
        {
            let start = Moment(0);
            let (mut pace, mut now, mut done) = (ScrubPace::new(start), start, 0);
            while done < pass {
                now = pace.due(pass).min(now + Duration::from_millis(gap_ms));
                let slice = pace.take_slice(now, pass);
                assert!(slice <= 2 * LARGE_SLICE);
                done += slice;
            }
            assert!(now - start <= PASS + Duration::from_secs(2), "{pass} bytes took {:?}", now - start);
        }
    }
}
