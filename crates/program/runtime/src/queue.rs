//! The woken threads of one space, in the order in which they will run.
//!
//! Threads whose sleep has only timed out have a line of their own, which moves more slowly. Hundreds that poll a
//! lock can keep it long for ever. The thread that has the lock must not wait for them all, and they must not join
//! the lock's own waiters as fast as those leave.

use std::collections::VecDeque;
use std::time::Duration;

use kernel::Tid;
use state::Moment;

/// A thread that has timed out lets at most so many others go first.
const MOST_PASSING: u32 = 8;

/// Where a thread joins.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Place {
    First,
    Last,
    AmongTimedOut,
}

/// Each thread with how long it is expected to run.
#[derive(Default)]
pub(crate) struct Queue {
    threads: VecDeque<(Tid, Duration)>,
    timed_out: VecDeque<(Tid, Duration)>,
    /// How many have passed the first of those.
    passed: u32,
    backlog: Duration,
    /// When it last moved.
    pub since: Moment,
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.threads.is_empty() && self.timed_out.is_empty()
    }

    pub fn push(&mut self, tid: Tid, expected: Duration, place: Place) {
        self.backlog += expected;
        match place {
            Place::First => self.threads.push_front((tid, expected)),
            Place::Last => self.threads.push_back((tid, expected)),
            Place::AmongTimedOut => self.timed_out.push_back((tid, expected)),
        }
    }

    pub fn first(&self) -> Option<Tid> {
        self.threads.front().or(self.timed_out.front()).map(|&(tid, _)| tid)
    }

    /// Takes out the next of the threads that are wanted.
    pub fn take(&mut self, wanted: impl Fn(Tid) -> bool) -> Option<Tid> {
        let is_overdue = self.passed >= MOST_PASSING;
        [is_overdue, !is_overdue].into_iter().find_map(|has_timed_out| {
            let line = if has_timed_out { &mut self.timed_out } else { &mut self.threads };
            let (tid, expected) = line.remove(line.iter().position(|&(tid, _)| wanted(tid))?)?;
            self.backlog -= expected;
            self.passed = if has_timed_out || self.timed_out.is_empty() { 0 } else { self.passed + 1 };
            Some(tid)
        })
    }

    /// How long the threads before the last one are expected to run.
    pub fn before_last(&self) -> Duration {
        self.backlog - self.threads.back().or(self.timed_out.back()).map_or(Duration::ZERO, |last| last.1)
    }
}
