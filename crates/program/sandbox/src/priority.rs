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
/// However busy the others are, background threads get one part in this many of the supervisor's time.
const PARTS: u32 = 8;
/// They can't save up, or owe, more than their part of this.
const PERIOD: Duration = Duration::from_millis(4);
/// What a trap takes before the supervisor sees it.
const SWITCH: Duration = Duration::from_micros(10);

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

    pub fn any_serves(&self) -> bool {
        self.0.values().any(|record| record.since_network < HISTORY)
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

/// When background threads may next run beside serving ones. Only traps that were served use it up: a thread
/// that is started, and stopped for a cut before it has got anywhere, has not had its turn.
#[derive(Default)]
pub(crate) struct Allowance {
    pub resumes: Moment,
}

impl Allowance {
    pub fn spend(&mut self, from: Moment, until: Moment) {
        let long_ago = Moment(from.0.saturating_sub(PERIOD.as_nanos() as u64));
        self.resumes = (self.resumes.max(long_ago) + (until - from + SWITCH) * PARTS).min(until + PERIOD);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn background_threads_get_their_part_of_the_time_whatever_a_trap_costs() {
        for cost in [Duration::from_micros(5), Duration::from_micros(300)] {
            let (mut allowance, mut now, mut spent) = (Allowance::default(), Moment(0), Duration::ZERO);
            while spent < Duration::from_secs(1) {
                allowance.spend(now, now + cost);
                (now, spent) = (allowance.resumes.max(now + cost), spent + cost + SWITCH);
            }
            assert_eq!((now - Moment(0)).as_secs_f64().round(), f64::from(PARTS));
        }
    }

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
