//! Turns on the machine's disk, for heavy replicas.
//!
//! Each books a multiple of the time that its last write took, and makes the next when that booking has
//! come up. So all of them together keep the disk busy for only a share of the time, however fast it is,
//! and a light replica's flush seldom finds another write ahead of it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use budget::settings::sharing::{LONGEST_DISK_WAIT, SHARE_OF_DISK};
use hosting::shared_times::SharedInstant;

pub(super) struct DiskTurns {
    booked_until: SharedInstant,
    are_taken: AtomicBool,
}

impl DiskTurns {
    pub fn new(booked_until: SharedInstant) -> Self {
        Self { booked_until, are_taken: AtomicBool::new(false) }
    }

    pub fn set_taken(&self, are_taken: bool) {
        self.are_taken.store(are_taken, Ordering::Relaxed);
    }

    /// When the next write may begin, after one that has just taken this long.
    pub fn book(&self, now: Instant, took: Duration) -> Instant {
        if !self.are_taken.load(Ordering::Relaxed) {
            return now;
        }
        let end = |booked: Instant| booked.max(now - took) + took.div_f64(SHARE_OF_DISK);
        self.booked_until.update(|booked| end(booked).min(now + LONGEST_DISK_WAIT))
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use super::*;
    use hosting::shared_times::SharedTimes;

    #[test]
    fn only_heavy_writers_wait_and_they_share_one_part_of_the_time() {
        let shared_times = SharedTimes::open(SharedTimes::create().unwrap().as_fd()).unwrap();
        let [first, second, light] = [(); 3].map(|()| DiskTurns::new(shared_times.disk_booked_until()));
        [&first, &second].into_iter().for_each(|heavy| heavy.set_taken(true));
        let (now, took) = (Instant::now(), Duration::from_millis(1));
        let waits = [&first, &second, &light].map(|writer| writer.book(now, took) - now);
        assert_eq!(waits, [3 * took, 7 * took, Duration::ZERO]);
        assert_eq!(first.book(now, 1000 * took), now + LONGEST_DISK_WAIT);
    }
}
