//! What all of the daemon's threads have in common.

use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Result;
use control::archiving::Duties;
use control::client::Cluster;
use control::time::Time;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use vault::SealedFiles;

use crate::clock::{Clock, Reading};

/// How many whole states are received at once, which spares the nodes' links.
const BASES_AT_ONCE: usize = 4;
/// Each holds a whole image in memory. As many again may be loaded for operators.
const LOADS_AT_ONCE: usize = 2;

pub struct Shared {
    pub files: Arc<SealedFiles>,
    pub cluster: Cluster,
    pub runtime: Handle,
    pub bases: Semaphore,
    pub checks: Semaphore,
    pub exports: Arc<Semaphore>,
    duties: Mutex<Arc<Duties>>,
    clock: Mutex<Clock>,
}

impl Shared {
    pub fn new(files: SealedFiles, cluster: Cluster) -> Self {
        Self {
            files: Arc::new(files),
            cluster,
            runtime: Handle::current(),
            bases: Semaphore::new(BASES_AT_ONCE),
            checks: Semaphore::new(LOADS_AT_ONCE),
            exports: Arc::new(Semaphore::new(LOADS_AT_ONCE)),
            duties: Mutex::default(),
            clock: Mutex::default(),
        }
    }

    pub fn duties(&self) -> Arc<Duties> {
        lock(&self.duties).clone()
    }

    pub fn now(&self) -> Result<Time> {
        lock(&self.clock).time(Reading::now())
    }

    pub fn is_time_in_doubt(&self) -> bool {
        lock(&self.clock).is_in_doubt
    }

    /// Says whether they agree.
    pub fn compare_clock(&self, control_daemons: Time) -> bool {
        lock(&self.clock).compare(Reading::now(), control_daemons)
    }

    pub fn set_duties(&self, duties: Duties) {
        *lock(&self.duties) = Arc::new(duties);
    }
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while holding it")
}
