//! How much may be in flight, and how long an answer takes.
//!
//! Holding output makes the round trip long while the path stays wide. So the window starts large,
//! and past its threshold grows by a share of itself, as in Scalable TCP, and not by one segment.

use std::time::Duration;

const INITIAL_SEGMENTS: i64 = 64;
const LEAST_SEGMENTS: i64 = 2;
/// In congestion avoidance, a large window grows by one part in this many each round trip.
const GROWTH_DIVISOR: i64 = 32;
/// How many tenths of the window survive a loss.
const TENTHS_KEPT: i64 = 7;

#[derive(Debug)]
pub(super) struct Congestion {
    segment: i64,
    window: i64,
    threshold: i64,
}

impl Congestion {
    pub fn new(segment_size: u16) -> Self {
        let segment = i64::from(segment_size);
        Self { segment, window: INITIAL_SEGMENTS * segment, threshold: i64::MAX }
    }

    pub fn window(&self) -> i64 {
        self.window
    }

    /// The window and the threshold.
    pub fn in_segments(&self) -> [u32; 2] {
        [self.window, self.threshold].map(|bytes| (bytes / self.segment).min(i32::MAX.into()) as u32)
    }

    pub fn is_in_slow_start(&self) -> bool {
        self.window < self.threshold
    }

    /// `outstanding` is the most that was lately in flight: a window that was not used has proved nothing.
    pub fn delivered(&mut self, bytes: i64, outstanding: i64) {
        if self.window >= 2 * outstanding {
            return;
        }
        let divisor =
            if self.is_in_slow_start() { 1 } else { (self.window / self.segment).min(GROWTH_DIVISOR) };
        self.window += bytes / divisor;
    }

    pub fn lost(&mut self) {
        self.threshold = (self.window * TENTHS_KEPT / 10).max(LEAST_SEGMENTS * self.segment);
        self.window = self.threshold;
    }

    /// For a connection that is kept to a few last bytes by other means.
    pub fn lift(&mut self) {
        self.window = i32::MAX.into();
    }

    pub fn timed_out(&mut self) {
        self.window = LEAST_SEGMENTS * self.segment;
    }
}

const LEAST_TIMEOUT: Duration = Duration::from_millis(200);
/// Assumed until there is a measurement.
const GUESS: Duration = Duration::from_millis(100);

/// RFC 6298's estimator, fed with times from release to acknowledgement.
#[derive(Debug, Default)]
pub(super) struct RoundTrip {
    smoothed: Option<Duration>,
    pub variation: Duration,
}

impl RoundTrip {
    pub fn measured(&mut self, sample: Duration) {
        // A much longer one has spanned an outage. A path that is really so slow shows that again.
        let sample = sample.min(2 * self.timeout());
        let Some(smoothed) = self.smoothed else {
            *self = Self { smoothed: Some(sample), variation: sample / 2 };
            return;
        };
        self.variation = (self.variation * 3 + smoothed.abs_diff(sample)) / 4;
        self.smoothed = Some((smoothed * 7 + sample) / 8);
    }

    pub fn smoothed(&self) -> Duration {
        self.smoothed.unwrap_or(GUESS)
    }

    pub fn timeout(&self) -> Duration {
        self.smoothed() + (self.variation * 4).max(LEAST_TIMEOUT)
    }
}
