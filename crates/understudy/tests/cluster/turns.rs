//! How tests share the machine. Each has cores, memory and a disk of its own, so what it measures does not
//! depend on which others happen to run beside it.
//!
//! Under `make test` each test is a process, to which `run-tests` has granted its share. Under `cargo test` they
//! are threads, and queue here.

use std::cell::RefCell;
use std::io::{self, Write};
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, Condvar, LazyLock, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;
use std::{process, thread};

use lab::dev::TemporaryFolder;
use memory_disk::MemoryDisk;
use runner::{Disk, GRANT, Needs, Room, Share, confine};

use crate::harness::UNDERSTUDY;

pub const CORES_FOR_A_CLUSTER: usize = Needs::CLUSTER.cores;
const LONGEST_TEST: Duration = Duration::from_secs(15 * 60);

/// Read before any thread is confined.
static ALL: LazyLock<Room> = LazyLock::new(Room::of_this_machine);
static QUEUE: LazyLock<Mutex<Queue>> =
    LazyLock::new(|| Mutex::new(Queue { free: ALL.clone(), arrived: 0, served: 0 }));
static CHANGED: Condvar = Condvar::new();

thread_local! {
    /// A test's second cluster shares the first one's cores. To wait for more while holding some could deadlock.
    static HELD: RefCell<Weak<Held>> = RefCell::default();
}

/// First come, first served, or a test that wants many cores would never see them all free.
struct Queue {
    free: Room,
    arrived: u64,
    served: u64,
}

/// A share of the machine. The test's thread is confined to its cores, with every thread and process that it starts.
pub struct Turn(Arc<Held>);

struct Held {
    needs: Needs,
    share: Share,
    _watchdog: Sender<()>,
}

impl Turn {
    /// On four cores, or on fewer if the timetable says that it needs no more.
    pub fn wait() -> Self {
        Self::queue_for(Needs::CLUSTER)
    }

    /// Or on all the cores that there are, if they are fewer.
    pub fn on(cores: usize) -> Self {
        Self::with(Needs { cores, memory_gib: 2 * cores as u64, disk: Disk::Memory })
    }

    /// For a service of gigabytes, which each of its nodes has in memory, and twice or more on its disk.
    pub fn for_gigabytes() -> Self {
        Self::with(Needs { cores: 8, memory_gib: 32, disk: Disk::Memory })
    }

    /// No other test uses that meanwhile.
    pub fn on_the_real_disk(cores: usize) -> Self {
        Self::with(Needs { cores, disk: Disk::Whole, ..Needs::CLUSTER })
    }

    fn with(needs: Needs) -> Self {
        insist_on(needs);
        Self::queue_for(needs)
    }

    fn queue_for(needs: Needs) -> Self {
        let held = HELD.with_borrow(Weak::upgrade).unwrap_or_else(|| Arc::new(Held::wait(needs)));
        HELD.set(Arc::downgrade(&held));
        Self(held)
    }

    /// A new folder for a cluster. It is a disk of its own, if the machine can make one and has the memory.
    pub fn folder(&self) -> TemporaryFolder {
        let Held { needs, share, .. } = &*self.0;
        if needs.disk == Disk::Memory
            && needs.memory_gib <= share.given.memory_gib
            && MemoryDisk::is_possible()
        {
            let server = Path::new(UNDERSTUDY).with_file_name("memory-disk");
            TemporaryFolder(Box::new(MemoryDisk::mount(&server).unwrap()))
        } else {
            TemporaryFolder::new().unwrap()
        }
    }
}

impl Held {
    fn wait(needs: Needs) -> Self {
        let mut queue = queue();
        let place = queue.arrived;
        queue.arrived += 1;
        let must_wait = |queue: &mut Queue| queue.served < place || !queue.free.has(needs);
        let mut queue = CHANGED.wait_while(queue, must_wait).unwrap_or_else(PoisonError::into_inner);
        queue.served += 1;
        let share = queue.free.take(needs).unwrap();
        drop(queue);
        CHANGED.notify_all();
        confine(&share.cores);
        Self { needs, share, _watchdog: watchdog() }
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        queue().free.give_back(&self.share);
        CHANGED.notify_all();
        confine(ALL.free_cores());
    }
}

/// The deadline of whatever has none of its own, such as a command that never returns. A thread can't be
/// stopped alone, so the whole process ends, unless what this returns is dropped in time.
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

/// Has `run-tests` start this test anew, if its timetable has granted less.
pub fn insist_on(needs: Needs) {
    GRANT.inspect(|grant| grant.insist_on(needs));
}

/// Of all tests together.
pub fn cores() -> usize {
    GRANT.map_or(ALL.machine(), |grant| grant.machine).cores
}

fn queue() -> MutexGuard<'static, Queue> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}
