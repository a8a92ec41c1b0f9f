//! Longer epochs for a program that is falling behind.
//!
//! Each cut takes time from the program, and so makes its backlog longer. Once requests wait unread for longer than
//! an epoch, the epoch is no longer what they wait for. So it may last as long as they have waited. That also spares a
//! program which reads nothing for a while, as in a garbage collection. A thread that spins leaves no input unread.

use std::collections::VecDeque;
use std::time::Duration;

use state::Moment;

use crate::Cut;
use crate::settings::backlog::{BATCH, LONGEST, PAUSES};

/// How far a program has got with what the network has brought, in bytes since it started here.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reading {
    /// Whether any thread runs or is ready to, be it only to compute.
    pub is_awake: bool,
    pub read: u64,
    pub received: u64,
}

#[derive(Default)]
pub(crate) struct Backlog {
    /// The cuts whose input has not all been read, and how much had come by each.
    unread: VecDeque<(Moment, u64)>,
    /// What a sleeping program leaves unread, it doesn't want yet.
    unwanted: u64,
    ends: Option<Moment>,
}

impl Backlog {
    /// While the program is behind: until when it had better not be cut.
    pub fn spared_until(&mut self, reading: Reading) -> Option<Moment> {
        let unread = reading.received.saturating_sub(reading.read);
        self.unwanted = if reading.is_awake { self.unwanted.min(unread) } else { unread };
        let done = reading.read.saturating_add(self.unwanted);
        if done >= reading.received {
            self.ends = None;
            self.unread.clear();
        }
        while self.unread.pop_front_if(|(_, received)| *received <= done).is_some() {}
        self.ends
    }

    /// Whether the last cut left input that the program has yet to read, and seems to want.
    pub fn is_there(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Whether it is awake, and has yet to read several requests that it seems to want.
    pub fn has_batch(&self, reading: Reading) -> bool {
        reading.read.saturating_add(self.unwanted).saturating_add(BATCH) <= reading.received
    }

    pub fn note_cut(&mut self, cut: &Cut) {
        self.unread.push_back((cut.began, cut.reading.received));
        self.spared_until(cut.reading);
        while self.unread.get(1).is_some_and(|(at, _)| *at + LONGEST <= cut.began) {
            self.unread.pop_front();
        }
        let waited = self.unread.front().map_or(Duration::ZERO, |(since, _)| cut.began - *since);
        let length = waited.min(cut.pause * PAUSES).min(LONGEST);
        self.ends = (!length.is_zero()).then(|| cut.began + cut.pause + length);
    }
}
