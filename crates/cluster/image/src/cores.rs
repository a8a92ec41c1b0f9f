//! Sharing a large piece of work among threads, which are kept for as long as such work keeps coming.
//!
//! The caller works too, and waits only for the threads that have begun. So on a full machine, where none may get a
//! core in time, the work takes no longer than it would alone.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const MOST_THREADS: usize = 8;
/// From one garbage collection to the next.
const KEPT_FOR: Duration = Duration::from_secs(10);

static POOL: Mutex<Pool> = Mutex::new(Pool { offers: Vec::new(), last_number: 0, free_threads: 0 });
static OFFERED: Condvar = Condvar::new();
static LEFT: Condvar = Condvar::new();
static SPARE_CORES: Mutex<Option<CpuSet>> = Mutex::new(None);

struct Pool {
    offers: Vec<Offer>,
    last_number: u64,
    /// Those that are at no work, whether they wait or are still starting.
    free_threads: usize,
}

struct Offer {
    number: u64,
    work: &'static (dyn Fn() + Sync),
    /// How many more threads may join, and how many are at it.
    seats: usize,
    busy: usize,
}

/// For a caller that keeps its own thread to fewer cores than large work may have.
pub fn set_spare_cores(cores: CpuSet) {
    *lock(&SPARE_CORES) = Some(cores);
}

/// Starts a thread for large work. One that inherited its starter's only core could not even leave that until it was free.
pub fn spawn_on_spare_cores(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    let (own, spare) = (sched_getaffinity(None)?, *lock(&SPARE_CORES));
    let has_moved = spare.is_some_and(|spare| spare != own && sched_setaffinity(None, &spare).is_ok());
    let thread = std::thread::Builder::new().name(name.into()).spawn(work);
    if has_moved {
        // Those cores may have been taken away.
        _ = sched_setaffinity(None, &own);
    }
    thread
}

/// How many cores large work may have.
pub fn spare_cores() -> usize {
    lock(&SPARE_CORES).or_else(|| sched_getaffinity(None).ok()).map_or(1, |cores| cores.count() as usize)
}

/// Runs `work` on this thread, and on others up to `wanted` in all, as far as there are cores for them. Each
/// draws on the same `tasks`, so one that starts late only does fewer.
pub fn on_cores<Task, T: Send>(
    wanted: usize,
    mut tasks: impl Iterator<Item = Task> + Send,
    work: impl Fn(&mut dyn Iterator<Item = Task>) -> T + Sync,
) -> Vec<T> {
    if wanted <= 1 {
        return vec![work(&mut tasks)];
    }
    let (tasks, outcomes) = (Mutex::new(tasks), Mutex::new(Vec::new()));
    let take_part = || {
        let mut tasks = std::iter::from_fn(|| tasks.lock().ok()?.next());
        let outcome = catch_unwind(AssertUnwindSafe(|| work(&mut tasks)));
        lock(&outcomes).push(outcome);
    };
    share(wanted.min(spare_cores()).min(MOST_THREADS) - 1, &take_part, take_part);
    let outcomes = std::mem::take(&mut *lock(&outcomes));
    outcomes.into_iter().map(|outcome| outcome.unwrap_or_else(|panic| resume_unwind(panic))).collect()
}

/// Runs `own` on this thread, and `other` on another meanwhile, or else afterwards.
pub fn beside<T: Send, U>(other: impl FnOnce() -> T + Send, own: impl FnOnce() -> U) -> (T, U) {
    let (task, outcome) = (Mutex::new(Some(other)), Mutex::new(None));
    let take_it = || {
        let Some(other) = lock(&task).take() else { return };
        let done = catch_unwind(AssertUnwindSafe(other));
        *lock(&outcome) = Some(done);
    };
    let (own, ()) = share(usize::from(spare_cores() > 1), &take_it, || (own(), take_it()));
    let other = lock(&outcome).take().expect("one of the two has done it");
    (other.unwrap_or_else(|panic| resume_unwind(panic)), own)
}

/// Offers `work`, which must not unwind, for as long as `own` takes.
fn share<T>(seats: usize, work: &(dyn Fn() + Sync), own: impl FnOnce() -> T) -> T {
    // SAFETY: other threads use the reference only while they count as busy, and `Posted` outwaits them.
    let lent = unsafe { std::mem::transmute::<&(dyn Fn() + Sync), &'static (dyn Fn() + Sync)>(work) };
    let mut pool = lock(&POOL);
    pool.last_number += 1;
    let number = pool.last_number;
    pool.offers.push(Offer { number, work: lent, seats, busy: 0 });
    drop(pool);
    let _posted = Posted(number);
    recruit();
    own()
}

/// Calls one more thread, which calls the next. So the caller pays for a single wake-up.
fn recruit() {
    let mut pool = lock(&POOL);
    if pool.offers.iter().all(|offer| offer.seats == 0) {
        return;
    }
    let is_needed = pool.free_threads == 0;
    pool.free_threads += usize::from(is_needed);
    drop(pool);
    if !is_needed {
        OFFERED.notify_one();
    } else if spawn_on_spare_cores("pages", serve).is_err() {
        lock(&POOL).free_threads -= 1;
    }
}

/// Withdraws the offer with this number when it is dropped.
struct Posted(u64);

impl Drop for Posted {
    fn drop(&mut self) {
        let mut pool = lock(&POOL);
        pool.offer(self.0).seats = 0;
        let mut pool = LEFT.wait_while(pool, |pool| pool.offer(self.0).busy > 0).expect(NO_PANIC);
        pool.offers.retain(|offer| offer.number != self.0);
    }
}

impl Pool {
    fn offer(&mut self, number: u64) -> &mut Offer {
        self.offers.iter_mut().find(|offer| offer.number == number).expect("it stays while anyone is at it")
    }
}

fn serve() {
    let mut pool = lock(&POOL);
    loop {
        let has_no_seat = |pool: &mut Pool| pool.offers.iter().all(|offer| offer.seats == 0);
        pool = OFFERED.wait_timeout_while(pool, KEPT_FOR, has_no_seat).expect(NO_PANIC).0;
        pool.free_threads -= 1;
        let Some(offer) = pool.offers.iter_mut().find(|offer| offer.seats > 0) else { return };
        (offer.seats, offer.busy) = (offer.seats - 1, offer.busy + 1);
        let (number, work) = (offer.number, offer.work);
        drop(pool);
        recruit();
        work();
        pool = lock(&POOL);
        pool.free_threads += 1;
        // No task is left for a thread that has yet to begin.
        let offer = pool.offer(number);
        (offer.seats, offer.busy) = (0, offer.busy - 1);
        if offer.busy == 0 {
            LEFT.notify_all();
        }
    }
}

const NO_PANIC: &str = "nothing panics with it locked";

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect(NO_PANIC)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_task_is_done_once_though_several_callers_share_the_threads() {
        let sum_up_to =
            |last: u64| on_cores(4, 1..=last, |tasks| tasks.sum::<u64>()).into_iter().sum::<u64>();
        std::thread::scope(|scope| {
            for _ in 0..3 {
                scope.spawn(|| (0..500).for_each(|n| assert_eq!(sum_up_to(20 * n), 10 * n * (20 * n + 1))));
            }
        });
    }

    #[test]
    fn a_panic_on_any_thread_reaches_the_caller() {
        let failing = || on_cores(4, 0..100_000, |tasks| tasks.for_each(|task| assert!(task != 90_000)));
        assert!(catch_unwind(failing).is_err());
    }
}
