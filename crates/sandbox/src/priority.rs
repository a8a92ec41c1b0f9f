//! Which threads come first for the supervisor's time.
//!
//! Every trap of every thread goes through one supervisor. A thread that traps without end, as a child
//! that saves the heap does, would take half of it from the threads that answer clients.

use std::time::Duration;

use kernel::Tid;
use rustc_hash::FxHashMap;
use state::Moment;

/// A thread is judged by this many of its latest traps.
const HISTORY: u32 = 1000;
/// However busy the others are, background threads run for this long in each period.
const ALLOWANCE: Duration = Duration::from_micros(500);
const PERIOD: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rank {
    /// It has used the network lately.
    Serving,
    Ordinary,
    /// It has neither done that nor blocked, for many traps.
    Background,
}

/// Traps since a thread last did each thing.
#[derive(Clone, Copy)]
struct Record {
    since_network: u32,
    since_blocking: u32,
}

#[derive(Default)]
pub(crate) struct Ranks(FxHashMap<Tid, Record>);

impl Ranks {
    pub fn of(&self, tid: Tid) -> Rank {
        match self.0.get(&tid) {
            Some(record) if record.since_network < HISTORY => Rank::Serving,
            Some(record) if record.since_blocking >= HISTORY => Rank::Background,
            _ => Rank::Ordinary,
        }
    }

    pub fn note_trap(&mut self, tid: Tid) {
        let record = self.0.entry(tid).or_insert(Record { since_network: HISTORY, since_blocking: 0 });
        record.since_network = record.since_network.saturating_add(1);
        record.since_blocking = record.since_blocking.saturating_add(1);
    }

    pub fn note_network(&mut self, tid: Tid) {
        self.0.entry(tid).and_modify(|record| record.since_network = 0);
    }

    pub fn note_blocking(&mut self, tid: Tid) {
        self.0.entry(tid).and_modify(|record| record.since_blocking = 0);
    }

    pub fn forget(&mut self, tid: Tid) {
        self.0.remove(&tid);
    }
}

/// The first moment from `now` on at which background threads may run beside serving ones.
pub(crate) fn next_allowance(now: Moment) -> Moment {
    let into_period = Duration::from_nanos(now.0 % PERIOD.as_nanos() as u64);
    if into_period < ALLOWANCE { now } else { now + (PERIOD - into_period) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_sinks_as_it_traps_and_rises_when_it_blocks_or_serves() {
        let (mut ranks, tid) = (Ranks::default(), Tid(2));
        (0..HISTORY).for_each(|_| ranks.note_trap(tid));
        assert_eq!(ranks.of(tid), Rank::Background);
        ranks.note_blocking(tid);
        assert_eq!(ranks.of(tid), Rank::Ordinary);
        ranks.note_network(tid);
        assert_eq!(ranks.of(tid), Rank::Serving);
        (0..HISTORY).for_each(|_| ranks.note_trap(tid));
        assert_eq!(ranks.of(tid), Rank::Background);
    }
}
