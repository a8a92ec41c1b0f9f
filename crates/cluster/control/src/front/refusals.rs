//! The count and the log of what the front has turned away.

use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

/// Beyond this, refusals show only in the count of a later line.
const MOST_LINES_IN_A_SECOND: u32 = 100;

#[derive(Default)]
pub struct Refusals(Mutex<Tally>);

#[derive(Default)]
struct Tally {
    rejected: u64,
    second_began: Option<Instant>,
    lines: u32,
}

impl Refusals {
    pub fn note(&self, what: &str, from: SocketAddr, why: impl Display) {
        let tally = &mut *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        tally.rejected += 1;
        if tally.second_began.is_none_or(|began| began.elapsed() >= Duration::from_secs(1)) {
            (tally.second_began, tally.lines) = (Some(Instant::now()), 0);
        }
        if tally.lines < MOST_LINES_IN_A_SECOND {
            tally.lines += 1;
            tracing::warn!(%from, rejected = tally.rejected, "rejected {what}: {why}");
        }
    }
}
