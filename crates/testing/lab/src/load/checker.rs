//! What each answer of one service must be.

use std::collections::BTreeMap;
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
}

impl Checker {
    /// `last_answer` is `dispatch`'s, from before the run.
    pub fn new(last_answer: Option<Answer>) -> Self {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        Self { stamps: now..now, values: BTreeMap::new(), chain: last_answer.map(Chain::after) }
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
            None if !self.stamps.contains(&found) => Ok(()),
            Some(expected) if found < expected => {
                Err(format!("lost update: key {key} has stamp {found}, not {expected}"))
            }
            _ => Err(format!("repeated effect: key {key} had stamp {found} before that write was answered")),
        }
    }

    pub fn finish(&self) -> Result<(), String> {
        self.chain.as_ref().map_or(Ok(()), Chain::finish)
    }
}
