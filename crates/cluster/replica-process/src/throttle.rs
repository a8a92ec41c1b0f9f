//! Keeps copies to the rate that the daemon has granted.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use budget::settings::copies::{FREE_BYTES, RECHECK};

/// What all of a replica's copies in one direction may use together.
#[derive(Default)]
pub(super) struct Allowance {
    bytes_per_second: AtomicU64,
    users: AtomicU64,
}

impl Allowance {
    pub fn set(&self, bytes_per_second: u64) {
        self.bytes_per_second.store(bytes_per_second, Ordering::Relaxed);
    }

    pub fn is_in_use(&self) -> bool {
        self.users.load(Ordering::Relaxed) > 0
    }
}

/// One copy's use of an [`Allowance`].
pub(super) struct Throttle {
    allowance: Arc<Allowance>,
    credit: f64,
    accrued_at: Instant,
}

impl Throttle {
    pub fn new(allowance: Arc<Allowance>) -> Self {
        allowance.users.fetch_add(1, Ordering::Relaxed);
        Self { allowance, credit: FREE_BYTES, accrued_at: Instant::now() }
    }

    /// Sleeps until these bytes are within the rate.
    pub fn spend(&mut self, bytes: usize) {
        self.credit -= bytes as f64;
        loop {
            let Allowance { bytes_per_second, users } = &*self.allowance;
            let rate =
                (bytes_per_second.load(Ordering::Relaxed) / users.load(Ordering::Relaxed)).max(1) as f64;
            let since = std::mem::replace(&mut self.accrued_at, Instant::now()).elapsed();
            self.credit = (self.credit + rate * since.as_secs_f64()).min(FREE_BYTES);
            if self.credit >= 0.0 {
                return;
            }
            thread::sleep(Duration::from_secs_f64(-self.credit / rate).min(RECHECK));
        }
    }
}

impl Drop for Throttle {
    fn drop(&mut self) {
        self.allowance.users.fetch_sub(1, Ordering::Relaxed);
    }
}
