//! Keeps a node's copies to its budget for rebuilds, and lets them have all of it that live epochs can spare.
//!
//! The node has one time for each direction, up to which its budget is booked. A favoured copy books each chunk, and
//! goes on when that has come up. Any other goes only while nothing is booked, or often enough to stay alive. So
//! what one copy can't use, because its other end is slow, goes to the rest.
//!
//! A copy that has had to wait for a core books more, since primaries on this machine have had to wait too.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use budget::settings::copies::{
    CREDIT, FREE_BYTES, LEAD, LEAST_RATE, LEAST_REPAIR_RATE, LONGEST_WAIT, QUEUE_FACTOR, RECHECK,
};
use hosting::run_queue::RunQueue;
use hosting::shared_times::SharedInstant;
use image::store::Urgency;

/// What a replica's copies in one direction may use.
pub(super) struct Allowance {
    booked_until: SharedInstant,
    bytes_per_second: f64,
    is_favoured: AtomicBool,
    /// The bytes a second that a want of cores leaves it.
    least_rate: AtomicU64,
    users: AtomicU64,
    /// The size of the largest whole copy since it was last out of use.
    largest: AtomicU64,
}

impl Allowance {
    pub fn new(booked_until: SharedInstant, bytes_per_second: u64) -> Self {
        let ((is_favoured, users, largest), least_rate) = (Default::default(), u64::MAX.into());
        let bytes_per_second = bytes_per_second.max(1) as f64;
        Self { booked_until, bytes_per_second, is_favoured, least_rate, users, largest }
    }

    pub fn set_favoured(&self, is_favoured: bool) {
        self.is_favoured.store(is_favoured, Ordering::Relaxed);
    }

    pub fn set_urgency(&self, urgency: Urgency) {
        let least_rate = match urgency {
            Urgency::Protected => LEAST_RATE,
            Urgency::Exposed => LEAST_REPAIR_RATE,
            Urgency::Awaited => f64::INFINITY,
        };
        self.least_rate.store(least_rate as u64, Ordering::Relaxed);
    }

    /// How long these take at the whole budget.
    pub fn time_for(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_per_second)
    }

    pub fn note_size(&self, bytes: u64) {
        self.largest.fetch_max(bytes, Ordering::Relaxed);
    }

    pub fn largest(&self) -> u64 {
        if self.is_in_use() { self.largest.load(Ordering::Relaxed) } else { 0 }
    }

    pub fn is_in_use(&self) -> bool {
        self.users.load(Ordering::Relaxed) > 0
    }

    /// How much longer a chunk that has been ready since `since` should wait before it is booked.
    fn wait_for_room(&self, since: Instant, now: Instant) -> Duration {
        if self.is_favoured.load(Ordering::Relaxed) {
            return Duration::ZERO;
        }
        self.booked_until.get().min(since + LONGEST_WAIT).saturating_duration_since(now)
    }

    /// Books a chunk whose thread has waited `queued` for a core, and returns when the next may follow.
    fn book(&self, now: Instant, bytes: usize, queued: Duration) -> Instant {
        let longest = Duration::from_secs_f64(bytes as f64 / self.least_rate.load(Ordering::Relaxed) as f64);
        let length = (queued * QUEUE_FACTOR).min(longest).max(self.time_for(bytes as u64));
        // Any replica can write this time, so it is believed only so far.
        self.booked_until.update(|booked| booked.clamp(now - CREDIT, now + LONGEST_WAIT) + length) - LEAD
    }
}

/// One copy's use of an [`Allowance`].
pub(super) struct Throttle {
    allowance: Arc<Allowance>,
    free_bytes: usize,
    /// An increment is for a replica that the group may soon need, so it doesn't yield its core.
    is_whole: bool,
    /// Of the thread that spends.
    run_queue: Option<RunQueue>,
}

impl Throttle {
    pub fn new(allowance: Arc<Allowance>, is_whole: bool) -> Self {
        if allowance.users.fetch_add(1, Ordering::Relaxed) == 0 {
            allowance.largest.store(0, Ordering::Relaxed);
        }
        Self { allowance, free_bytes: FREE_BYTES, is_whole, run_queue: None }
    }

    /// Sleeps until these bytes are within the budget.
    pub fn spend(&mut self, bytes: usize) {
        if let Some(left) = self.free_bytes.checked_sub(bytes) {
            return self.free_bytes = left;
        }
        self.free_bytes = 0;
        let since = Instant::now();
        while let Some(wait) =
            Some(self.allowance.wait_for_room(since, Instant::now())).filter(|it| !it.is_zero())
        {
            thread::sleep(wait.min(RECHECK));
        }
        let queued =
            self.is_whole.then(|| self.run_queue.get_or_insert_with(RunQueue::of_this_thread).take_waited());
        let next = self.allowance.book(Instant::now(), bytes, queued.unwrap_or_default());
        thread::sleep(next.saturating_duration_since(Instant::now()));
    }
}

impl Drop for Throttle {
    fn drop(&mut self) {
        self.allowance.users.fetch_sub(1, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use hosting::shared_times::SharedTimes;

    use super::*;

    const RATE: u64 = 250_000_000;
    const CHUNK: usize = 250_000;
    const MS: Duration = Duration::from_millis(1);

    /// A favoured copy, and another on the same node.
    fn pair() -> [Allowance; 2] {
        let times = SharedTimes::open(SharedTimes::create().unwrap().as_fd()).unwrap();
        let pair = [(); 2].map(|()| Allowance::new(times.copies_booked_until()[0], RATE));
        pair[0].set_favoured(true);
        pair
    }

    /// How many chunks each gets in two seconds, if the favoured one's other end takes one in each `gap`.
    fn chunks_with(gap: Duration) -> [u32; 2] {
        let (pair, start) = (pair(), Instant::now());
        let (mut ready, mut counts) = ([start; 2], [0; 2]);
        for now in (0..20_000).map(|step| start + MS / 10 * step) {
            for (index, gap) in [gap, Duration::ZERO].into_iter().enumerate() {
                if now >= ready[index] && pair[index].wait_for_room(ready[index], now).is_zero() {
                    ready[index] = pair[index].book(now, CHUNK, Duration::ZERO).max(now + gap);
                    counts[index] += 1;
                }
            }
        }
        counts
    }

    #[test]
    fn a_copy_that_is_not_favoured_gets_just_what_the_favoured_ones_leave() {
        let [favoured, other] = chunks_with(Duration::ZERO);
        assert!((2010..2050).contains(&favoured) && other < 30, "{favoured}, {other}");
        let [favoured, other] = chunks_with(4 * MS);
        assert!(favoured == 500 && (1530..1550).contains(&other), "{favoured}, {other}");
    }

    #[test]
    fn a_copy_slows_while_cores_are_short_but_less_for_a_repair_and_not_while_clients_wait_for_it() {
        let booked = |urgency, queued| {
            let ([copy, _], now) = (pair(), Instant::now());
            copy.set_urgency(urgency);
            copy.book(now, CHUNK, queued) + LEAD + CREDIT - now
        };
        let at = |rate| Duration::from_secs_f64(CHUNK as f64 / rate);
        assert_eq!(booked(Urgency::Protected, MS / 2), MS / 2 * QUEUE_FACTOR);
        assert_eq!(booked(Urgency::Protected, 1000 * MS), at(LEAST_RATE));
        assert_eq!(booked(Urgency::Exposed, 1000 * MS), at(LEAST_REPAIR_RATE));
        assert_eq!([booked(Urgency::Protected, MS / 100), booked(Urgency::Awaited, 1000 * MS)], [MS; 2]);
    }

    #[test]
    fn a_copy_that_is_held_up_now_and_then_still_has_its_whole_budget() {
        let ([copy, _], start) = (pair(), Instant::now());
        let mut now = start;
        for chunk in 1..=2000 {
            let held_up = if chunk % 40 == 0 { 30 * MS } else { Duration::ZERO };
            now = copy.book(now, CHUNK, Duration::ZERO).max(now) + held_up;
        }
        assert!((1950 * MS..2050 * MS).contains(&(now - start)), "{:?}", now - start);
    }
}
