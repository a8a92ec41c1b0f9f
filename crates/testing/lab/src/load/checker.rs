//! What each answer of one service must be.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::SystemTime;

use dispatch::protocol::{Answer, stamped_value};

use super::chain::Chain;
use super::codec::{Reply, Request, echoed_bytes};

/// The stamp of a value that some run wrote, or that was preloaded.
pub(super) fn stamp_of(key: u64, value: &[u8]) -> Result<u64, String> {
    let stamp = value.first_chunk().map(|bytes| u64::from_le_bytes(*bytes));
    stamp
        .filter(|stamp| stamped_value(key, *stamp) == value)
        .ok_or_else(|| format!("key {key} has a value that nobody wrote"))
}

pub(super) struct Checker {
    /// The stamps that this run has used. They start at the time, so a later run's are greater.
    stamps: Range<u64>,
    /// The stamp that each key had at its last answer. A hash map would stall the load when it grows.
    values: BTreeMap<u64, u64>,
    chain: Option<Chain>,
    given_up: u64,
    /// The keys and stamps of writes that were given up, and have not shown yet. Each may take effect once.
    in_doubt: BTreeSet<(u64, u64)>,
    /// How many of those have replaced a newer write.
    pub late_writes: u64,
}

impl Checker {
    /// `last_answer` is `dispatch`'s, from before the run.
    pub fn new(last_answer: Option<Answer>) -> Self {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        let (values, given_up, in_doubt, late_writes) = Default::default();
        Self {
            stamps: now..now,
            values,
            chain: last_answer.map(Chain::after),
            given_up,
            in_doubt,
            late_writes,
        }
    }

    pub fn give_up(&mut self, request: Request) {
        self.given_up += 1;
        if let Request::Set { key, stamp } = request {
            self.in_doubt.insert((key, stamp));
        }
    }

    pub fn fresh_stamp(&mut self) -> u64 {
        self.stamps.end += 1;
        self.stamps.end - 1
    }

    pub fn written_keys(&self) -> impl Iterator<Item = u64> {
        self.values.iter().filter(|(_, stamp)| self.stamps.contains(stamp)).map(|(key, _)| *key)
    }

    pub fn check(&mut self, request: Request, digest: u64, reply: &Reply) -> Result<(), String> {
        let payload = reply.payload.map_err(|line| format!("{request:?} got {}", line.escape_ascii()))?;
        let chained = match (&mut self.chain, reply.link) {
            (Some(_), Some(link)) if link.hash != link.due_hash(digest, payload) => {
                Err(format!("answer {} is damaged, or not for {request:?}", link.sequence))
            }
            (Some(chain), Some(link)) => chain.add(link),
            _ => Ok(()),
        };
        let right = match request {
            Request::Get { key } => self.check_value(key, payload, None),
            Request::Set { key, stamp } => self.check_value(key, payload, Some(stamp)),
            Request::Echo { stamp, length } if payload == echoed_bytes(stamp, length) => Ok(()),
            Request::Save { .. } if payload.is_empty() => Ok(()),
            _ => Err(format!("{request:?} got other bytes")),
        };
        right.and(chained)
    }

    fn check_value(&mut self, key: u64, value: &[u8], written: Option<u64>) -> Result<(), String> {
        let found = stamp_of(key, value)?;
        match self.values.insert(key, written.unwrap_or(found)) {
            Some(expected) if found == expected => Ok(()),
            expected if self.in_doubt.remove(&(key, found)) => {
                self.late_writes += u64::from(expected.is_some_and(|newer| found < newer));
                Ok(())
            }
            None if !self.stamps.contains(&found) => Ok(()),
            Some(expected) if found < expected => {
                Err(format!("lost update: key {key} has stamp {found}, not {expected}"))
            }
            _ => Err(format!("repeated effect: key {key} had stamp {found} before that write was answered")),
        }
    }

    pub fn finish(&self) -> Result<(), String> {
        self.chain.as_ref().map_or(Ok(()), |chain| chain.finish(self.given_up))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: u64 = 7;

    fn finds(checker: &mut Checker, found: u64, written: Option<u64>) -> Result<(), String> {
        checker.check_value(KEY, &stamped_value(KEY, found), written)
    }

    #[test]
    fn a_write_that_was_given_up_may_take_effect_once_and_counts_if_it_follows_a_newer_one() {
        let mut checker = Checker::new(None);
        let [old, new, newest] = [(); 3].map(|()| checker.fresh_stamp());
        checker.give_up(Request::Set { key: KEY, stamp: old });
        finds(&mut checker, 0, Some(new)).unwrap();
        finds(&mut checker, old, Some(newest)).unwrap();
        assert_eq!(checker.late_writes, 1);
        assert!(finds(&mut checker, old, None).unwrap_err().contains("lost update"));
    }

    #[test]
    fn a_write_that_was_given_up_excuses_no_loss_of_a_confirmed_one() {
        let mut checker = Checker::new(None);
        let [confirmed, given_up] = [(); 2].map(|()| checker.fresh_stamp());
        finds(&mut checker, 0, Some(confirmed)).unwrap();
        checker.give_up(Request::Set { key: KEY, stamp: given_up });
        assert!(finds(&mut checker, 0, None).unwrap_err().contains("lost update"));
    }
}
