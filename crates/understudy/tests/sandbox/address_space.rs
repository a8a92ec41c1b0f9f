//! Sharing this process's 128 TB of addresses among the tests that embed a sandbox.
//!
//! A sandbox reserves 3 TB, and 4 during a failover, and each further image takes another. So a test on every core of
//! a large machine would be too many.

use std::cell::RefCell;
use std::sync::{Condvar, Mutex};

const MOST_AT_ONCE: usize = 12;

static TAKEN: Mutex<usize> = Mutex::new(0);
static FREED: Condvar = Condvar::new();

thread_local! {
    static HELD: RefCell<Option<Share>> = const { RefCell::new(None) };
}

struct Share;

/// Waits for a share, which this thread keeps until it ends or gives it back.
pub fn take_share() {
    HELD.with_borrow_mut(|held| {
        held.get_or_insert_with(|| {
            *FREED.wait_while(TAKEN.lock().unwrap(), |taken| *taken == MOST_AT_ONCE).unwrap() += 1;
            Share
        });
    });
}

pub fn give_back() {
    HELD.take();
}

impl Drop for Share {
    fn drop(&mut self) {
        *TAKEN.lock().unwrap() -= 1;
        FREED.notify_one();
    }
}
