//! How much of a program's changes may be on their way to the backups.
//!
//! Output waits behind everything that was cut before it. So the limit is a time, [`COMMIT_TIME`], and the
//! *window* is as many bytes as have lately been committed in that time, whether the link, a disk or a
//! backup's processor is what limits them. A program that has filled its window waits. Its epochs are a
//! fraction of the window, so it waits often and briefly.

use std::collections::VecDeque;
use std::time::Duration;

use state::Moment;

use crate::settings::merging;
use crate::settings::window::{
    COMMIT_TIME, EPOCHS, LARGEST, LEAST_DENSITY, LONGEST_UNLOADED, MAX_IN_FLIGHT, SLOWEST_FLUSH, SMALLEST,
    UNLOADED, UNLOADED_TRUSTED_FOR, USUAL,
};
use crate::{Bottleneck, Cut, Path};

/// An epoch on its way.
struct Flight {
    index: u64,
    cut_at: Moment,
    weight: u64,
    /// With the epochs ahead of it.
    queued: u64,
}

pub(crate) struct Window {
    size: u64,
    flights: VecDeque<Flight>,
    in_flight: u64,
    /// Until the first commit, the size is a guess.
    adjusted_at: Option<Moment>,
    has_slow_disk: bool,
    /// The most bytes a second that a commit has shown since then. A slow disk commits many epochs at once, and
    /// only the last of them shows what it can take.
    best_rate: f64,
    /// When the last unloaded commit was, and how long it took.
    unloaded: (Moment, Duration),
    /// What part of the dirty bytes has lately been shipped. It rises at once, and falls slowly.
    density: f64,
    still_dirty: u64,
    /// What can be committed in [`merging::COMMIT_TIME`].
    merged: u64,
}

impl Window {
    pub fn new(now: Moment) -> Self {
        Self {
            size: USUAL,
            flights: VecDeque::new(),
            in_flight: 0,
            adjusted_at: None,
            has_slow_disk: false,
            best_rate: 0.0,
            unloaded: (now, Duration::ZERO),
            density: 1.0,
            still_dirty: 0,
            merged: 0,
        }
    }

    pub fn epochs_in_flight(&self) -> usize {
        self.flights.len()
    }

    /// From the cut of the first epoch in flight to that of the last.
    pub fn span(&self) -> Duration {
        let ends = self.flights.front().zip(self.flights.back());
        ends.map_or(Duration::ZERO, |(first, last)| last.cut_at - first.cut_at)
    }

    pub fn note_path(&mut self, path: Path) {
        let first = first_size(path.round_trip + wait_for_disks(path), path);
        let had_slow_disk = std::mem::replace(&mut self.has_slow_disk, path.has_slow_disk());
        if self.adjusted_at.is_none() {
            self.size = first;
        } else if self.has_slow_disk && !had_slow_disk && bottleneck(path) == Bottleneck::Backups {
            // Each step would now take two flushes.
            self.size = self.size.max(first);
        }
    }

    pub fn has_room(&self) -> bool {
        self.in_flight < self.size && self.flights.len() < MAX_IN_FLIGHT
    }

    /// The dirty bytes at which the open epoch is full.
    pub fn full_epoch(&self) -> u64 {
        let weight = self.size / EPOCHS;
        ((weight as f64 / self.density) as u64).min(self.still_dirty + weight * LEAST_DENSITY)
    }

    /// The same while changes merge. Each page is taken to change entirely.
    pub fn merged_epoch(&self) -> u64 {
        self.merged.max(self.full_epoch())
    }

    /// How many of an open epoch's dirty bytes did not stay so from the last.
    pub fn newly_dirty(&self, dirty_bytes: u64) -> u64 {
        dirty_bytes.saturating_sub(self.still_dirty)
    }

    pub fn note_cut(&mut self, cut: &Cut) {
        let weight = cut.shipped_bytes.max(self.newly_dirty(cut.dirty_bytes) / LEAST_DENSITY);
        let density = cut.shipped_bytes as f64 / cut.dirty_bytes.max(1) as f64;
        self.density = density.max(self.density * 0.75).clamp(1e-6, 1.0);
        self.still_dirty = cut.still_dirty_bytes;
        self.in_flight += weight;
        self.flights.push_back(Flight {
            index: cut.index,
            cut_at: cut.began,
            weight,
            queued: self.in_flight,
        });
    }

    /// Takes out the oldest epoch, if it is committed with `index`, and says how long that took.
    pub fn commit_next(&mut self, now: Moment, index: u64, path: Path) -> Option<Duration> {
        let flight = self.flights.pop_front_if(|flight| flight.index <= index)?;
        self.in_flight -= flight.weight;
        let took = (now - flight.cut_at).max(Duration::from_micros(1));
        if flight.queued <= UNLOADED {
            self.unloaded = (now, took.min(LONGEST_UNLOADED));
        }
        if flight.queued * merging::GROWTH >= self.merged || took > merging::COMMIT_TIME {
            let growth = merging::COMMIT_TIME.div_duration_f64(took).min(merging::GROWTH as f64);
            self.merged = ((flight.queued as f64 * growth) as u64).min(merging::LARGEST);
        }
        self.best_rate = self.best_rate.max(flight.queued as f64 / took.as_secs_f64());
        let is_last = self.flights.front().is_none_or(|next| next.index > index);
        if is_last && self.adjusted_at.is_none_or(|at| flight.cut_at >= at) {
            let is_first = self.adjusted_at.is_none();
            self.adjust(now, flight.queued, took, path);
            // A larger commit may have been slow for its bytes.
            if is_first && flight.queued <= UNLOADED {
                self.size = self.size.max(first_size(took.min(LONGEST_UNLOADED), path));
            }
        }
        Some(took)
    }

    /// The size changes once in a round trip, and by at most a factor of two, so one hiccup costs little.
    fn adjust(&mut self, now: Moment, queued: u64, took: Duration, path: Path) {
        // A busy service has no unloaded commit. But no smaller window would be tried, so this one will do.
        if path.bottleneck == Bottleneck::Backups && self.size <= USUAL && took > self.aim(now, path) {
            self.unloaded = (now, took.min(LONGEST_UNLOADED));
        }
        let aim = self.aim(now, path);
        let best_rate = std::mem::take(&mut self.best_rate);
        // A commit that is in time says nothing against the first size, which a backlog may be about to fill.
        let kept = match bottleneck(path) {
            Bottleneck::Backups => self.size.min(first_size(path.round_trip + wait_for_disks(path), path)),
            Bottleneck::Link | Bottleneck::Neighbours => 0,
        };
        let (rate, least) = match took > aim {
            true => (queued as f64 / took.as_secs_f64(), self.size / 2),
            false => (best_rate, (self.size / 16 * 15).max(kept)),
        };
        let fitting = (rate * aim.as_secs_f64()) as u64;
        let (smallest, largest) = match bottleneck(path) {
            Bottleneck::Link => (SMALLEST, LARGEST),
            Bottleneck::Backups => (USUAL, LARGEST),
            Bottleneck::Neighbours => (SMALLEST, USUAL),
        };
        self.size = fitting.clamp(least, self.size * 2).clamp(smallest, largest);
        self.adjusted_at = Some(now);
    }

    fn aim(&self, now: Moment, path: Path) -> Duration {
        COMMIT_TIME + 2 * self.least_commit(now, path)
    }

    fn least_commit(&self, now: Moment, path: Path) -> Duration {
        let (at, took) = self.unloaded;
        let is_telling = path.bottleneck == Bottleneck::Backups && now < at + UNLOADED_TRUSTED_FOR;
        let known = path.round_trip + path.repair + wait_for_disks(path);
        if is_telling { took.max(known) } else { known }
    }
}

/// A heavy service's window is meant for commits of a few ms. Behind a slow disk it would all but stop the program,
/// which could then never show that it is light again.
fn bottleneck(path: Path) -> Bottleneck {
    match path.bottleneck {
        Bottleneck::Neighbours if path.has_slow_disk() => Bottleneck::Backups,
        other => other,
    }
}

/// An epoch waits for the rest of the flush that is under way, and then for its own.
fn wait_for_disks(path: Path) -> Duration {
    path.slow_flush.min(SLOWEST_FLUSH) * 3 / 2
}

/// A new primary begins with its clients' backlog, and can't wait for the window to open step by step. So a path on
/// which any commit takes `least` is at first taken to carry as much in a second as a short one.
fn first_size(least: Duration, path: Path) -> u64 {
    let least = if bottleneck(path) == Bottleneck::Backups { least } else { Duration::ZERO };
    LARGEST.min(USUAL + (USUAL as f64 * least.div_duration_f64(COMMIT_TIME)) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const NEAR: Path = Path {
        round_trip: Duration::ZERO,
        repair: Duration::ZERO,
        slow_flush: Duration::ZERO,
        bottleneck: Bottleneck::Backups,
        idle_share: 0.0,
        room: crate::Room(0.0),
    };

    fn cut(began: Moment, index: u64, dirty_bytes: u64, shipped_bytes: u64, still_dirty_bytes: u64) -> Cut {
        Cut { index, began, dirty_bytes, shipped_bytes, still_dirty_bytes, ..Cut::default() }
    }

    /// A program that always has more to ship, and a pipe that takes one epoch after another.
    struct Pipe {
        window: Window,
        now: Moment,
        free_at: Moment,
        last_index: u64,
        arrivals: VecDeque<(Moment, u64, u64)>,
    }

    impl Pipe {
        fn new() -> Self {
            let now = Moment(0);
            Self { window: Window::new(now), now, free_at: now, last_index: 0, arrivals: VecDeque::new() }
        }

        /// Returns the longest commit, and the bytes a second.
        fn run(&mut self, bytes_per_second: f64, round_trip: Duration, known: Path) -> (Duration, f64) {
            let (start, mut longest, mut bytes) = (self.now, Duration::ZERO, 0);
            while self.now < start + 10_000 * MS {
                while self.window.has_room() {
                    let size = self.window.full_epoch();
                    self.free_at =
                        self.free_at.max(self.now) + Duration::from_secs_f64(size as f64 / bytes_per_second);
                    self.last_index += 1;
                    self.window.note_cut(&cut(self.now, self.last_index, size, size, 0));
                    self.arrivals.push_back((self.free_at + round_trip, self.last_index, size));
                }
                let (arrival, index, size) = self.arrivals.pop_front().unwrap();
                self.now = self.now.max(arrival);
                let took = self.window.commit_next(self.now, index, known).unwrap();
                (longest, bytes) = (longest.max(took), bytes + size);
            }
            (longest, bytes as f64 / (self.now - start).as_secs_f64())
        }
    }

    #[test]
    fn the_path_is_kept_full_and_its_queue_short_whatever_its_speed() {
        let (mut pipe, contended) = (Pipe::new(), Path { bottleneck: Bottleneck::Link, ..NEAR });
        for rate in [100e6, 2e6, 30e6] {
            pipe.run(rate, MS, contended);
            let (longest, achieved) = pipe.run(rate, MS, contended);
            assert!(longest < 150 * MS && achieved > 0.95 * rate, "{rate}: {longest:?}, {achieved}");
        }
    }

    #[test]
    fn a_long_round_trip_is_not_taken_for_a_queue() {
        let (longest, achieved) = Pipe::new().run(10e6, 200 * MS, NEAR);
        assert!(longest < 700 * MS && achieved > 9e6, "{longest:?}, {achieved}");
    }

    #[test]
    fn a_thin_path_is_not_taken_for_a_long_one() {
        let (longest, _) = Pipe::new().run(2e6, 50 * MS, NEAR);
        assert!(longest < 800 * MS, "{longest:?}");
    }

    #[test]
    fn a_backup_that_takes_few_bytes_a_second_is_not_given_ever_more() {
        let mut pipe = Pipe::new();
        for _ in 0..3 {
            let (longest, achieved) = pipe.run(10e6, MS, NEAR);
            assert!(longest < 500 * MS && achieved > 9.5e6, "{longest:?}, {achieved}");
        }
    }

    /// Each flush takes 120 ms, and commits all that was cut before it began.
    #[test]
    fn a_disk_that_commits_in_lumps_is_kept_full_though_no_commit_is_unloaded() {
        let Pipe { mut window, mut now, mut last_index, .. } = Pipe::new();
        let (start, mut flushing, mut bytes) = (now, 0, 0);
        while now < start + 20_000 * MS {
            while window.has_room() {
                let size = window.full_epoch();
                (last_index, bytes) = (last_index + 1, bytes + size);
                window.note_cut(&cut(now, last_index, size, size, 0));
                flushing = flushing.max(1);
            }
            now = now + 120 * MS;
            let flushed = std::mem::replace(&mut flushing, last_index);
            while window.commit_next(now, flushed, NEAR).is_some() {}
        }
        assert!(bytes / 20 > 15_000_000, "{} bytes a second", bytes / 20);
    }

    #[test]
    fn a_disk_that_says_how_slow_it_is_gets_the_whole_window() {
        let Pipe { mut window, mut now, mut last_index, .. } = Pipe::new();
        let (path, mut flushing) = (Path { slow_flush: 400 * MS, ..NEAR }, 0);
        for _ in 0..30 {
            while window.has_room() {
                last_index += 1;
                window.note_cut(&cut(now, last_index, window.full_epoch(), window.full_epoch(), 0));
            }
            now = now + path.slow_flush;
            let flushed = std::mem::replace(&mut flushing, last_index);
            while window.commit_next(now, flushed, path).is_some() {}
        }
        assert_eq!(window.size, LARGEST);
    }

    #[test]
    fn the_window_opens_at_once_when_commits_begin_to_need_a_slow_disk_though_the_service_was_heavy() {
        let (mut pipe, heavy) = (Pipe::new(), Path { bottleneck: Bottleneck::Neighbours, ..NEAR });
        pipe.run(100e6, MS, heavy);
        assert_eq!(pipe.window.size, USUAL);
        let slow = Path { slow_flush: 400 * MS, ..heavy };
        pipe.window.note_path(slow);
        assert_eq!(pipe.window.size, LARGEST);
        let (_, achieved) = pipe.run(100e6, 600 * MS, slow);
        assert!(achieved > 10e6, "{achieved}");
        pipe.run(100e6, MS, heavy);
        assert_eq!(pipe.window.size, USUAL);
    }

    #[test]
    fn a_long_path_whose_round_trip_is_known_is_kept_full() {
        let (longest, achieved) = Pipe::new().run(10e6, 200 * MS, Path { round_trip: 200 * MS, ..NEAR });
        assert!(longest < 800 * MS && achieved > 9e6, "{longest:?}, {achieved}");
    }

    #[test]
    fn the_wait_for_lost_packets_is_not_taken_for_a_queue() {
        let achieved =
            |repair| Pipe::new().run(10e6, 700 * MS, Path { round_trip: 200 * MS, repair, ..NEAR }).1;
        let (unaware, aware) = (achieved(Duration::ZERO), achieved(400 * MS));
        assert!(unaware < 3e6 && aware > 6e6, "{unaware}, {aware}");
    }

    #[test]
    fn a_backlog_is_not_starved_by_a_disk_that_is_slow_over_any_epoch() {
        let Pipe { mut window, mut now, .. } = Pipe::new();
        for size in [1000, 1 << 20, 2 << 20] {
            window.note_cut(&cut(now, 1, size, size, 0));
            now = now + 100 * MS;
            window.commit_next(now, 1, NEAR);
        }
        assert_eq!(window.size, 5 << 20);
    }

    #[test]
    fn the_backlog_that_a_new_primary_begins_with_is_not_starved() {
        let Pipe { mut window, mut now, .. } = Pipe::new();
        for _ in 0..4 {
            window.note_cut(&cut(now, 1, window.size, window.size, 0));
            now = now + 100 * MS;
            window.commit_next(now, 1, NEAR);
        }
        assert!(window.size > 4 * USUAL);
    }

    /// Clients send most of their backlog only when they have had the first ACKs.
    #[test]
    fn a_far_backups_window_is_still_open_when_the_backlog_comes() {
        let Pipe { mut window, mut now, .. } = Pipe::new();
        let far = Path { round_trip: 200 * MS, ..NEAR };
        window.note_path(far);
        let first = window.size;
        for _ in 0..3 {
            window.note_cut(&cut(now, 1, 200_000, 200_000, 0));
            now = now + far.round_trip;
            window.commit_next(now, 1, far);
        }
        assert_eq!(window.size, first);
    }

    #[test]
    fn a_disk_that_is_only_somewhat_slow_opens_the_window_but_not_a_heavy_services() {
        let (mut pipe, path) = (Pipe::new(), Path { slow_flush: 50 * MS, ..NEAR });
        pipe.window.note_path(path);
        assert!(pipe.window.size > 2 * USUAL);
        pipe.run(100e6, 75 * MS, Path { bottleneck: Bottleneck::Neighbours, ..path });
        assert_eq!(pipe.window.size, USUAL);
    }

    #[test]
    fn hot_pages_fill_an_epoch_only_if_they_keep_changing() {
        let (Pipe { mut window, now, .. }, hot) = (Pipe::new(), 8 << 20);
        (0..30).for_each(|index| window.note_cut(&cut(now, index, hot, 2000, hot)));
        assert!(window.full_epoch() > hot);
        window.note_cut(&cut(now, 30, hot, hot, hot));
        assert!(window.full_epoch() < hot);
    }
}
