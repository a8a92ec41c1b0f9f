//! How tests share the machine. Each has cores of its own, so what it measures does not depend on which
//! others happen to run beside it.

use std::cell::RefCell;
use std::io::{self, Write};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, Condvar, LazyLock, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;
use std::{process, thread};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

pub const CORES_FOR_A_CLUSTER: usize = 4;
const LONGEST_TEST: Duration = Duration::from_secs(15 * 60);

/// Read before any thread is confined.
static CORES: LazyLock<Vec<usize>> = LazyLock::new(|| {
    let allowed = sched_getaffinity(None).unwrap();
    (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).collect()
});
static QUEUE: LazyLock<Mutex<Queue>> =
    LazyLock::new(|| Mutex::new(Queue { free: CORES.clone(), arrived: 0, served: 0 }));
static CHANGED: Condvar = Condvar::new();

thread_local! {
    /// A test's second cluster shares the first one's cores. To wait for more while holding some could deadlock.
    static HELD: RefCell<Weak<Share>> = RefCell::default();
}

/// First come, first served, or a test that wants many cores would never see them all free.
struct Queue {
    free: Vec<usize>,
    arrived: u64,
    served: u64,
}

/// Cores to which the test's thread is confined, with every thread and process that it starts.
pub struct Turn {
    _share: Arc<Share>,
}

struct Share {
    cores: Vec<usize>,
    _watchdog: Sender<()>,
}

impl Turn {
    pub fn wait() -> Self {
        Self::on(CORES_FOR_A_CLUSTER)
    }

    /// For a test that keeps the disk so busy that others' flushes would wait.
    pub fn alone() -> Self {
        Self::on(cores())
    }

    /// For a test whose limit leaves no room for the flushes of others. It gets no more cores than they do.
    pub fn with_the_disk_to_itself() -> Self {
        let turn = Self::alone();
        confine(&CORES[..CORES_FOR_A_CLUSTER.min(cores())]);
        turn
    }

    /// Or on all the cores that there are, if they are fewer.
    pub fn on(count: usize) -> Self {
        let share = HELD.with_borrow(Weak::upgrade).unwrap_or_else(|| Arc::new(Share::wait(count)));
        HELD.set(Arc::downgrade(&share));
        Self { _share: share }
    }
}

impl Share {
    fn wait(count: usize) -> Self {
        let (count, mut queue) = (count.min(cores()), queue());
        let place = queue.arrived;
        queue.arrived += 1;
        let must_wait = |queue: &mut Queue| queue.served < place || queue.free.len() < count;
        let mut queue = CHANGED.wait_while(queue, must_wait).unwrap_or_else(PoisonError::into_inner);
        queue.served += 1;
        let share = Self { cores: queue.free.drain(..count).collect(), _watchdog: watchdog() };
        drop(queue);
        CHANGED.notify_all();
        confine(&share.cores);
        share
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        queue().free.append(&mut self.cores);
        CHANGED.notify_all();
        confine(&CORES);
    }
}

/// The deadline of whatever has none of its own, such as a command that never returns. A thread can't be
/// stopped alone, so the whole run ends, unless what this returns is dropped in time.
fn watchdog() -> Sender<()> {
    let (test, (alive, dropped)) = (thread::current(), mpsc::channel());
    thread::spawn(move || {
        if dropped.recv_timeout(LONGEST_TEST) == Err(RecvTimeoutError::Timeout) {
            // What `eprintln!` prints would be kept for the test's end.
            _ = writeln!(io::stderr(), "\n{} has hung for {LONGEST_TEST:?}", test.name().unwrap_or_default());
            process::exit(101);
        }
    });
    alive
}

/// Of all tests together.
pub fn cores() -> usize {
    CORES.len()
}

fn queue() -> MutexGuard<'static, Queue> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}

fn confine(cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|core| set.set(*core));
    sched_setaffinity(None, &set).unwrap();
}
