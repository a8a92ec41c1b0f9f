//! How much of a program's changes may be on their way to the backups.
//!
//! Output waits behind everything that was cut before it. So the limit is a time, [`COMMIT_TIME`], and the
//! *window* is as many bytes as have lately been committed in that time, whether the link, a disk or a
//! backup's processor is what limits them. A program that has filled its window waits. Its epochs are a
//! fraction of the window, so it waits often and briefly.

use std::time::{Duration, Instant};

use super::sharing::Bottleneck;

const COMMIT_TIME: Duration = Duration::from_millis(50);
const SMALLEST_WINDOW: u64 = 96 << 10;
/// The least, unless its own machine is the limit. A far backup or a slow disk takes as long over a few
/// bytes as over many, so a smaller window would only starve the program.
const USUAL_WINDOW: u64 = 1 << 20;
/// Bounds memory, and how long output is held when the link's share suddenly falls.
const LARGEST_WINDOW: u64 = 8 << 20;
const LARGE_EPOCH: u64 = 1 << 20;
const EPOCHS_IN_A_WINDOW: u64 = 3;
/// A newly dirtied page counts for at least this fraction of its size, however little of it has changed.
/// It takes memory until it is committed, and the next such page may change entirely.
const LEAST_DENSITY: u64 = 16;

/// With no more than this on its way, a commit takes what a far backup or a slow disk makes any commit take.
const UNLOADED: u64 = 128 << 10;
/// Such a commit may have met a hiccup, and a busy program has no other to correct it.
const UNLOADED_TRUSTED_FOR: Duration = Duration::from_secs(5);
const LONGEST_UNLOADED: Duration = Duration::from_millis(250);

/// An epoch on its way.
#[derive(Clone, Copy)]
pub(super) struct Flight {
    cut_at: Instant,
    weight: u64,
    /// With the epochs ahead of it.
    queued: u64,
}

/// The sizes of an epoch that was just cut.
#[derive(Clone, Copy)]
pub(super) struct Sizes {
    pub dirty: u64,
    pub shipped: u64,
    /// Hot pages stay dirty over a cut.
    pub still_dirty: u64,
}

pub(super) struct Backpressure {
    /// The round trip to the nearest backup. No window makes a commit quicker than that.
    pub delay: Duration,
    /// When the last unloaded commit was, and how long it took.
    unloaded: (Instant, Duration),
    window: u64,
    in_flight: u64,
    adjusted_at: Instant,
    /// What part of the dirty bytes has lately been shipped. It rises at once, and falls slowly.
    density: f64,
    still_dirty: u64,
}

impl Backpressure {
    pub fn new(now: Instant) -> Self {
        Self {
            delay: Duration::ZERO,
            unloaded: (now, Duration::ZERO),
            window: USUAL_WINDOW,
            in_flight: 0,
            adjusted_at: now,
            density: 1.0,
            still_dirty: 0,
        }
    }

    pub fn has_room(&self) -> bool {
        self.in_flight < self.window
    }

    /// The dirty bytes at which the open epoch is full.
    pub fn full_epoch(&self) -> u64 {
        let weight = self.window / EPOCHS_IN_A_WINDOW;
        ((weight as f64 / self.density) as u64).min(self.still_dirty + weight * LEAST_DENSITY)
    }

    /// How many bytes of pages the open epoch has dirtied, if it is full or large. Otherwise zero.
    pub fn bulk(&self, dirty: u64) -> u64 {
        let newly = dirty.saturating_sub(self.still_dirty);
        if newly >= LARGE_EPOCH || dirty >= self.full_epoch() { newly } else { 0 }
    }

    pub fn was_cut(&mut self, now: Instant, Sizes { dirty, shipped, still_dirty }: Sizes) -> Flight {
        let weight = shipped.max(dirty.saturating_sub(self.still_dirty) / LEAST_DENSITY);
        self.density = (shipped as f64 / dirty.max(1) as f64).max(self.density * 0.75).clamp(1e-6, 1.0);
        self.still_dirty = still_dirty;
        self.in_flight += weight;
        Flight { cut_at: now, weight, queued: self.in_flight }
    }

    /// The window changes once in a round trip, and by at most a factor of two, so one hiccup costs little.
    pub fn committed(&mut self, now: Instant, flight: Flight, bottleneck: Bottleneck) {
        self.in_flight -= flight.weight;
        let took = (now - flight.cut_at).max(Duration::from_micros(1));
        if flight.queued <= UNLOADED {
            self.unloaded = (now, took.min(LONGEST_UNLOADED));
        }
        if flight.cut_at < self.adjusted_at {
            return;
        }
        let aim = COMMIT_TIME + 2 * self.least_commit(now, bottleneck);
        let fitting = (flight.queued as f64 * aim.div_duration_f64(took)) as u64;
        let least = if took > aim { self.window / 2 } else { self.window / 16 * 15 };
        let (smallest, largest) = match bottleneck {
            Bottleneck::Link => (SMALLEST_WINDOW, LARGEST_WINDOW),
            Bottleneck::Backups => (USUAL_WINDOW, LARGEST_WINDOW),
            Bottleneck::Neighbours => (SMALLEST_WINDOW, USUAL_WINDOW),
        };
        self.window = fitting.clamp(least, self.window * 2).clamp(smallest, largest);
        self.adjusted_at = now;
    }

    fn least_commit(&self, now: Instant, bottleneck: Bottleneck) -> Duration {
        let (at, took) = self.unloaded;
        let is_telling = bottleneck == Bottleneck::Backups && now < at + UNLOADED_TRUSTED_FOR;
        if is_telling { took.max(self.delay) } else { self.delay }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// A program that always has more to ship, and a path that takes one epoch after another.
    struct Path {
        backpressure: Backpressure,
        now: Instant,
        free_at: Instant,
        flights: VecDeque<(Instant, Flight)>,
    }

    impl Path {
        fn new() -> Self {
            let now = Instant::now();
            Self { backpressure: Backpressure::new(now), now, free_at: now, flights: VecDeque::new() }
        }

        /// Returns the longest commit, and the bytes a second.
        fn run(
            &mut self,
            bytes_per_second: f64,
            round_trip: Duration,
            bottleneck: Bottleneck,
        ) -> (Duration, f64) {
            let (start, mut longest, mut bytes) = (self.now, Duration::ZERO, 0);
            while self.now < start + 10_000 * MS {
                while self.backpressure.has_room() {
                    let dirty = self.backpressure.full_epoch();
                    let sizes = Sizes { dirty, shipped: dirty, still_dirty: 0 };
                    self.free_at =
                        self.free_at.max(self.now) + Duration::from_secs_f64(dirty as f64 / bytes_per_second);
                    let flight = self.backpressure.was_cut(self.now, sizes);
                    self.flights.push_back((self.free_at + round_trip, flight));
                }
                let (arrival, flight) = self.flights.pop_front().unwrap();
                self.now = self.now.max(arrival);
                self.backpressure.committed(self.now, flight, bottleneck);
                (longest, bytes) = (longest.max(self.now - flight.cut_at), bytes + flight.weight);
            }
            (longest, bytes as f64 / (self.now - start).as_secs_f64())
        }
    }

    #[test]
    fn the_path_is_kept_full_and_its_queue_short_whatever_its_speed() {
        let mut path = Path::new();
        for rate in [100e6, 2e6, 30e6] {
            path.run(rate, MS, Bottleneck::Link);
            let (longest, achieved) = path.run(rate, MS, Bottleneck::Link);
            assert!(longest < 150 * MS && achieved > 0.95 * rate, "{rate}: {longest:?}, {achieved}");
        }
    }

    #[test]
    fn a_long_round_trip_is_not_taken_for_a_queue() {
        let mut path = Path::new();
        let (longest, achieved) = path.run(10e6, 200 * MS, Bottleneck::Backups);
        assert!(longest < 350 * MS && achieved > 3e6, "{longest:?}, {achieved}");
    }

    #[test]
    fn a_long_path_whose_round_trip_is_known_is_kept_full() {
        let mut path = Path::new();
        path.backpressure.delay = 200 * MS;
        let (longest, achieved) = path.run(10e6, 200 * MS, Bottleneck::Backups);
        assert!(longest < 800 * MS && achieved > 9e6, "{longest:?}, {achieved}");
    }

    #[test]
    fn a_backlog_is_not_starved_by_a_disk_that_is_slow_over_any_epoch() {
        let Path { mut backpressure, mut now, .. } = Path::new();
        for shipped in [1000, 1 << 20, 2 << 20] {
            let flight = backpressure.was_cut(now, Sizes { dirty: shipped, shipped, still_dirty: 0 });
            now += 100 * MS;
            backpressure.committed(now, flight, Bottleneck::Backups);
        }
        assert_eq!(backpressure.window, 4 << 20);
    }

    #[test]
    fn hot_pages_fill_an_epoch_only_if_they_keep_changing() {
        let (now, hot) = (Instant::now(), 8 << 20);
        let mut backpressure = Backpressure::new(now);
        for _ in 0..30 {
            backpressure.was_cut(now, Sizes { dirty: hot, shipped: 2000, still_dirty: hot });
        }
        assert!(backpressure.full_epoch() > hot);
        backpressure.was_cut(now, Sizes { dirty: hot, shipped: hot, still_dirty: hot });
        assert!(backpressure.full_epoch() < hot);
    }
}
