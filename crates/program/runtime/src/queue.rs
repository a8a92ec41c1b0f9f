//! The woken threads of one space, in the order in which they will run.
//!
//! Threads whose sleep has only timed out have a line of their own, which moves more slowly. Hundreds that poll a
//! lock can keep it long for ever. The thread that has the lock must not wait for them all, and they must not join
//! the lock's own waiters as fast as those leave. Those that work off the largest backlogs have one that moves faster.
//! So have those that have made way for a lock's heir.

use std::collections::VecDeque;
use std::time::Duration;

use kernel::Tid;
use state::Moment;

/// The first of a line lets at most so many from faster ones go first.
const MOST_PASSING: u32 = 8;

/// Where a thread joins.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Place {
    First,
    /// Last in the line that moves fastest.
    Soon,
    Last,
    AmongTimedOut,
}

/// Each thread with how long it is expected to run.
#[derive(Default)]
pub(crate) struct Queue {
    /// The slowest first.
    lines: [VecDeque<(Tid, Duration)>; 3],
    /// How many have passed the first of each.
    passed: [u32; 3],
    backlog: Duration,
    /// When it last moved.
    pub since: Moment,
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.lines.iter().all(VecDeque::is_empty)
    }

    pub fn push(&mut self, tid: Tid, expected: Duration, place: Place) {
        let [timed_out, usual, fast] = &mut self.lines;
        self.backlog += expected;
        match place {
            Place::First => fast.push_front((tid, expected)),
            Place::Soon => fast.push_back((tid, expected)),
            Place::Last => usual.push_back((tid, expected)),
            Place::AmongTimedOut => timed_out.push_back((tid, expected)),
        }
    }

    pub fn first(&self) -> Option<Tid> {
        self.lines.iter().rev().find_map(VecDeque::front).map(|&(tid, _)| tid)
    }

    /// Takes out the next of the threads that are wanted.
    pub fn take(&mut self, wanted: impl Fn(Tid) -> bool) -> Option<Tid> {
        let Self { lines, passed, backlog, .. } = self;
        let overdue = (0..lines.len()).filter(|&line| passed[line] >= MOST_PASSING);
        let find = |line: usize| Some((line, lines[line].iter().position(|&(tid, _)| wanted(tid))?));
        let (line, place) = overdue.chain((0..lines.len()).rev()).find_map(find)?;
        let (tid, expected) = lines[line].remove(place)?;
        (*backlog, passed[line]) = (*backlog - expected, 0);
        for slower in 0..line {
            passed[slower] = if lines[slower].is_empty() { 0 } else { passed[slower] + 1 };
        }
        Some(tid)
    }

    /// How long the threads before the last one are expected to run.
    pub fn before_last(&self) -> Duration {
        self.backlog - self.lines.iter().find_map(VecDeque::back).map_or(Duration::ZERO, |last| last.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_line_moves_and_that_for_backlogs_fastest() {
        let (places, mut queue, mut turns) =
            ([Place::AmongTimedOut, Place::Last, Place::Soon], Queue::default(), [0; 3]);
        (0..).zip(places).for_each(|(number, place)| queue.push(Tid(number), Duration::ZERO, place));
        for _ in 0..901 {
            let tid = queue.take(|_| true).unwrap();
            turns[tid.0 as usize] += 1;
            queue.push(tid, Duration::ZERO, places[tid.0 as usize]);
        }
        assert_eq!(turns, [100, 89, 712]);
    }
}
