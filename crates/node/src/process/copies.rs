//! Copies of the image, for replicas that are new or far behind.
//!
//! Each copy has its own connection, and a thread of low priority at both ends that keeps to the rate
//! that the daemon has granted. So a live epoch never queues behind a copy.
//!
//! On the wire: the heading with an [`Offer`], the chunks, and an empty frame.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use wire::tls::{Connection, Route};
use wire::{Credentials, ServiceId};

use super::links::Heading;
use crate::NodeAddress;

/// Heartbeats end a copy to a failed peer much sooner. This one may be at the back of a long queue.
const PATIENCE: Duration = Duration::from_secs(60);
/// Goes at full speed, so that a replica that was only briefly away is not kept waiting.
const FREE_BYTES: u64 = 4 << 20;
/// How often a waiting thread looks at its rate, and at whether it is still wanted.
const RECHECK: Duration = Duration::from_millis(20);
const CHUNKS_AHEAD: usize = 8;
const NICENESS: i32 = 10;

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
}

/// One copy's use of an [`Allowance`].
struct Throttle {
    allowance: Arc<Allowance>,
    abandoned: Arc<AtomicBool>,
    credit: f64,
    accrued_at: Instant,
}

impl Throttle {
    fn new(allowance: Arc<Allowance>, abandoned: Arc<AtomicBool>) -> Self {
        allowance.users.fetch_add(1, Ordering::Relaxed);
        Self { allowance, abandoned, credit: FREE_BYTES as f64, accrued_at: Instant::now() }
    }

    fn spend(&mut self, bytes: usize) -> Result<()> {
        self.credit -= bytes as f64;
        loop {
            ensure!(!self.abandoned.load(Ordering::Relaxed), "the copy was abandoned");
            let Allowance { bytes_per_second, users } = &*self.allowance;
            let rate = (bytes_per_second.load(Ordering::Relaxed) / users.load(Ordering::Relaxed)).max(1) as f64;
            let since = std::mem::replace(&mut self.accrued_at, Instant::now()).elapsed();
            self.credit = (self.credit + rate * since.as_secs_f64()).min(FREE_BYTES as f64);
            if self.credit >= 0.0 {
                return Ok(());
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
