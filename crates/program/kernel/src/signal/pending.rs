//! The signals that have been sent and not yet taken, each a record of its own.

use std::ops::RangeInclusive;

use abi::{SigInfo, SigSet, Signal};
use state::Table;

use super::{ANY_THREAD, Recipient};
use crate::{Pid, Tid};

/// A place in line has the signal's number above a serial number.
const SERIAL_BITS: u32 = 56;

/// A process above a thread, and a place in their line.
type Key = (u64, u64);

state::saved! {
    #[derive(Default)]
    pub(crate) struct Pending {
        rows: Table<Key, SigInfo, 20>,
        /// For a signal to a whole process: the thread that it was addressed to, unless that is the first.
        addressees: Table<Key, Tid, 192>,
    }
}

fn line((pid, tid): Recipient) -> u64 {
    (pid.0 as u64) << 32 | u64::from(tid.0 as u32)
}

fn keys_of(recipient: Recipient, signal: Signal) -> RangeInclusive<Key> {
    let first = (signal.number() as u64) << SERIAL_BITS;
    (line(recipient), first)..=(line(recipient), first + (1 << SERIAL_BITS) - 1)
}

impl Pending {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// The oldest first.
    pub fn of(&self, recipient: Recipient, signal: Signal) -> impl Iterator<Item = &SigInfo> {
        self.rows.range(keys_of(recipient, signal)).map(|(_, info)| info)
    }

    /// It costs by how many kinds of signal wait, and not how many of each.
    pub fn signals(&self, recipient: Recipient) -> SigSet {
        let (mut signals, mut from) = (SigSet::EMPTY, (line(recipient), 0));
        while let Some((_, info)) = self.rows.range(from..=(from.0, u64::MAX)).next() {
            signals = signals | info.signal().into();
            from.1 = keys_of(recipient, info.signal()).end().1 + 1;
        }
        signals
    }

    pub fn push(&mut self, recipient: Recipient, addressee: Option<Tid>, info: SigInfo) {
        let keys = keys_of(recipient, info.signal());
        let last = self.rows.range(keys.clone()).next_back();
        let key = last.map_or(*keys.start(), |(&(line, place), _)| (line, place + 1));
        self.rows.insert(key, info);
        addressee.map(|tid| self.addressees.insert(key, tid));
    }

    /// Of the oldest of this kind that waits for the whole process.
    pub fn addressee(&self, pid: Pid, signal: Signal) -> Option<Tid> {
        let (key, _) = self.rows.range(keys_of((pid, ANY_THREAD), signal)).next()?;
        self.addressees.get(key).copied()
    }

    pub fn take(&mut self, recipient: Recipient, signal: Signal) -> Option<SigInfo> {
        let (&key, _) = self.rows.range(keys_of(recipient, signal)).next()?;
        self.remove(key)
    }

    fn remove(&mut self, key: Key) -> Option<SigInfo> {
        self.addressees.remove(&key);
        self.rows.remove(&key)
    }

    /// Drops these signals from all of a process's lines.
    pub fn discard(&mut self, pid: Pid, signals: SigSet) {
        self.discard_where(pid, |info| signals.contains(info.signal()));
    }

    pub fn discard_where(&mut self, pid: Pid, holds: impl Fn(&SigInfo) -> bool) {
        let keys = Vec::from_iter(self.all_of(pid).filter(|(_, info)| holds(info)).map(|(key, _)| *key));
        keys.iter().for_each(|&key| _ = self.remove(key));
    }

    pub fn all_of(&self, pid: Pid) -> impl Iterator<Item = (&Key, &SigInfo)> {
        self.rows.range((line((pid, Tid(0))), 0)..=(line((pid, Tid(i32::MAX))), u64::MAX))
    }

    /// Gives these of a whole process's signals another addressee.
    pub fn readdress(&mut self, pid: Pid, signals: SigSet, to: Tid) {
        let shared = line((pid, ANY_THREAD));
        for (&key, info) in self.rows.range((shared, 0)..=(shared, u64::MAX)) {
            if signals.contains(info.signal()) {
                self.addressees.insert(key, to);
            }
        }
    }

    /// A thread takes another id, for which nothing waits.
    pub fn rename(&mut self, recipient @ (pid, _): Recipient, new: Tid) {
        for ((_, place), info) in self.rows.remove_range((line(recipient), 0)..=(line(recipient), u64::MAX)) {
            self.rows.insert((line((pid, new)), place), info);
        }
    }

    pub fn forget(&mut self, recipient: Recipient) {
        self.rows.remove_range((line(recipient), 0)..=(line(recipient), u64::MAX));
    }
}
