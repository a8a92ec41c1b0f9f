//! Which threads come first for the supervisor's time.
//!
//! Every trap of every thread goes through one supervisor. A thread that traps without end, as a child
//! that saves the heap does, would take half of it from the threads that answer clients. It would also make
//! every epoch large, and each answer waits for its epoch.

use std::time::Duration;

use kernel::Tid;
use rustc_hash::FxHashMap;
use state::Moment;

/// A thread is judged by this many of its latest traps.
const HISTORY: u32 = 1000;
/// While clients are being served, background threads take turns of work and rest. Each epoch that they have a
/// part in pays for all of their scratch memory, so that few should.
const BURST: Duration = Duration::from_millis(1);
const REST: Duration = Duration::from_millis(4);
/// Clients are being served until the network has gone unused for this long.
const LULL: Duration = Duration::from_millis(5);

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

/// When background threads may run. Only a run that ends in a trap uses it up: a thread that is started, and
/// stopped for a cut before it has got anywhere, has not had its turn.
#[derive(Default)]
pub(crate) struct Allowance {
    spent: Duration,
    resumes: Moment,
    lull_from: Moment,
}

impl Allowance {
    pub fn next_turn(&self) -> Moment {
        self.resumes.min(self.lull_from)
    }

    pub fn note_network(&mut self, now: Moment) {
        self.lull_from = now + LULL;
    }

    pub fn spend(&mut self, from: Moment, until: Moment) {
        self.spent += until - from;
        if self.spent >= BURST {
            self.resumes = until + REST;
            self.spent = Duration::ZERO;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn background_threads_rest_after_a_burst_unless_clients_fall_silent() {
        let (mut allowance, now) = (Allowance::default(), Moment(0) + BURST);
        allowance.note_network(now);
        allowance.spend(Moment(0), Moment(0) + BURST / 2);
        assert!(allowance.next_turn() <= now);
        allowance.spend(Moment(0) + BURST / 2, now);
        assert_eq!(allowance.next_turn(), now + REST);
        allowance.spend(now + LULL, now + LULL + BURST);
        assert!(allowance.next_turn() <= now + LULL + BURST);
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
