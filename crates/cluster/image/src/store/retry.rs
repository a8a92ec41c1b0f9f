//! A disk that is full or failing is treated as one that is slow: each step is tried until it succeeds.
//!
//! Giving up would cost the replica its memory, which may be one of only two copies. A sync is never just
//! repeated, since Linux forgets what a failed one did not write. Its data is written again, and read back.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::thread::{self, ThreadId};
use std::time::Duration;

use super::StoreError;

const PAUSE: Duration = Duration::from_millis(100);

pub struct Retries {
    /// The latest error of each thread that is trying again.
    errors: Mutex<HashMap<ThreadId, StoreError>>,
    /// Whether there are any, for the event loop, which asks at every turn.
    any: AtomicBool,
    closing: AtomicBool,
    on_change: Box<dyn Fn() + Send + Sync>,
}

impl Retries {
    pub fn new(on_change: impl Fn() + Send + Sync + 'static) -> Self {
        let (errors, any, closing) = Default::default();
        Self { errors, any, closing, on_change: Box::new(on_change) }
    }

    /// Fails only once the store is closing, or if a file is gone, which waiting would not bring back.
    pub fn until_done<T>(&self, mut step: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        let mut outcome = step();
        let is_final = |error: &io::Error| {
            error.kind() == io::ErrorKind::NotFound || self.closing.load(Ordering::Relaxed)
        };
        if outcome.as_ref().err().is_none_or(is_final) {
            return outcome;
        }
        while let Some(error) = outcome.as_ref().err().filter(|error| !is_final(error)) {
            self.note(Some(error.into()));
            thread::sleep(PAUSE);
            outcome = step();
        }
        self.note(None);
        outcome
    }

    /// Waits between two tries of the caller's own, and says whether there is to be another.
    pub fn pause(&self) -> bool {
        thread::sleep(PAUSE);
        !self.closing.load(Ordering::Relaxed)
    }

    pub fn error(&self) -> Option<StoreError> {
        self.any.load(Ordering::Acquire).then(|| self.errors().values().next().cloned())?
    }

    pub fn give_up(&self) {
        self.closing.store(true, Ordering::Relaxed);
    }

    fn note(&self, error: Option<StoreError>) {
        let (mut errors, thread) = (self.errors(), thread::current().id());
        match error {
            Some(error) => errors.insert(thread, error),
            None => errors.remove(&thread),
        };
        if self.any.swap(!errors.is_empty(), Ordering::Release) == errors.is_empty() {
            (self.on_change)();
        }
    }

    fn errors(&self) -> MutexGuard<'_, HashMap<ThreadId, StoreError>> {
        self.errors.lock().expect("nothing panics with this lock")
    }
}
