//! Turns on the machine's disk, for heavy replicas.
//!
//! Before each large write one books a multiple of the time that it should take, and waits for that booking to
//! come up. If it takes longer, it books the rest too. So they write one at a time, and together keep the disk busy
//! for only a share of the time, however fast it is. A light replica's flush then seldom finds a write ahead of it.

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

    /// When a write of this length may begin.
    pub fn book(&self, now: Instant, length: Duration) -> Instant {
        if !self.are_taken.load(Ordering::Relaxed) {
            return now;
        }
        let booking = length.div_f64(SHARE_OF_DISK);
        self.booked_until.update(|booked| booked.clamp(now, now + LONGEST_DISK_WAIT) + booking) - booking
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
        let (now, length) = (Instant::now(), Duration::from_millis(1));
        let waits = [&first, &second, &light, &first].map(|writer| writer.book(now, length) - now);
        assert_eq!(waits, [Duration::ZERO, 4 * length, Duration::ZERO, 8 * length]);
        first.book(now, 1000 * length);
        assert_eq!(second.book(now, length), now + LONGEST_DISK_WAIT);
    }
}
