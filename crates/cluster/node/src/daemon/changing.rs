//! The lock under which the daemon changes its folder. Whoever holds it for long is waiting for the disk.

use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

/// As long as a primary bears with a sync.
const LONGEST_CHANGE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Changing {
    turn: Mutex<()>,
    began: Mutex<Option<Instant>>,
}

pub(super) struct Change<'a> {
    began: &'a Mutex<Option<Instant>>,
    _turn: MutexGuard<'a, ()>,
}

impl Changing {
    pub fn lock(&self) -> Change<'_> {
        let _turn = self.turn.lock();
        *self.began.lock() = Some(Instant::now());
        Change { began: &self.began, _turn }
    }

    pub fn hangs(&self) -> bool {
        self.began.lock().is_some_and(|began| began.elapsed() >= LONGEST_CHANGE)
    }
}

impl Drop for Change<'_> {
    fn drop(&mut self) {
        *self.began.lock() = None;
    }
}
