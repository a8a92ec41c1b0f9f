//! Clients' histories, against one copy of the program that never failed.
//!
//! The load has checked each answer as it came. This goes over the record again without it.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::IpAddr;

use anyhow::Result;

use super::{Findings, Promise};
use crate::campaign::Record;
use crate::load::{Entry, Request, read_history};

/// By service, each in the order in which the answers came.
pub fn read_all(record: &Record) -> Result<BTreeMap<IpAddr, Vec<Entry>>> {
    let mut all: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for path in record.files(Record::HISTORIES)? {
        for entry in read_history(&path)? {
            let entry = entry?;
            all.entry(entry.target.address.ip()).or_default().push(entry);
        }
    }
    Ok(all)
}

/// `is_complete` says whether every request that was sent got its answer, or was given up.
pub fn check(history: &[Entry], is_complete: bool, findings: &mut Findings) {
    check_keys(history, findings);
    check_chain(history, is_complete, findings);
}

/// A key is used on one connection, so its answers came in the order of its requests. Stamps grow.
/// A write that was given up may take effect once.
fn check_keys(history: &[Entry], findings: &mut Findings) {
    let (mut stamps, mut in_doubt) = (HashMap::new(), HashSet::new());
    for entry in history {
        let (key, written) = match entry.request {
            Request::Get { key } => (key, None),
            Request::Set { key, stamp } => (key, Some(stamp)),
            Request::Echo { .. } | Request::Save { .. } => continue,
        };
        if entry.is_given_up {
            in_doubt.extend(written.map(|stamp| (key, stamp)));
            continue;
        }
        let mut note =
            |promise, detail| findings.add(promise, entry.answered_us, format!("key {key} {detail}"));
        match (entry.found, stamps.get(&key).copied()) {
            (None, _) => note(Promise::NoForgottenAnswer, "had no value, or a damaged one".into()),
            (Some(found), _) if in_doubt.remove(&(key, found)) => {}
            (Some(found), Some(due)) if found < due => {
                note(Promise::NoForgottenAnswer, format!("had stamp {found}, after {due} was confirmed"));
            }
            (Some(found), due) if due.is_some_and(|due| found > due) || Some(found) == written => {
                note(Promise::NoDuplicateEffect, format!("had stamp {found} before that write was due"));
            }
            _ => {}
        }
        stamps.extend(written.or(entry.found).map(|stamp| (key, stamp)));
    }
}

/// `dispatch` numbers its answers, and names in each the one before.
fn check_chain(history: &[Entry], is_complete: bool, findings: &mut Findings) {
    let mut links: Vec<_> = history.iter().filter_map(|entry| Some((entry.link.as_ref()?, entry))).collect();
    links.sort_by_key(|(link, _)| link.sequence);
    let (given_up, mut missing) = (history.iter().filter(|entry| entry.is_given_up).count() as u64, 0);
    for [(earlier, _), (later, entry)] in links.array_windows() {
        let step = later.sequence - earlier.sequence;
        missing += step.saturating_sub(1);
        let (promise, fault) = match step {
            0 => (Promise::NoForgottenAnswer, "the same number was given twice"),
            1 if later.previous != earlier.hash => (Promise::NoForgottenAnswer, "the history forked"),
            2.. if is_complete && missing > given_up => {
                (Promise::NoDuplicateEffect, "it answered what nobody had asked")
            }
            _ if later.monotonic_ns < earlier.monotonic_ns => (Promise::ClocksGoForward, "uptime went back"),
            _ if later.wall_ns < earlier.wall_ns => (Promise::ClocksGoForward, "the wall clock went back"),
            _ => continue,
        };
        let detail = format!("{fault}, between answers {} and {}", earlier.sequence, later.sequence);
        findings.add(promise, entry.answered_us, detail);
    }
}
