//! The record of a run, and the check that what it was told is saved has survived a recovery.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::sync::mpsc::{Receiver, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use dispatch::protocol::Operation;
use serde::{Deserialize, Serialize};

use super::checker::stamp_of;
use super::codec::{Reply, Request, journal_line, redis_key};
use super::connection::Asked;
use super::prepare::Client;
use super::report::unix_time;
use super::{Protocol, Target};

const BATCH: usize = 256;
const KEYS_IN_FLIGHT: usize = 1000;

/// One request that was answered or given up. Times are since 1970.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub target: Target,
    pub connection: usize,
    /// The client's.
    #[serde(default)]
    pub port: u16,
    #[serde(flatten)]
    pub request: Request,
    pub intended_us: u64,
    pub answered_us: u64,
    /// Its client reset the connection. Then `answered_us` is when the next connection got its first answer.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_given_up: bool,
    /// The stamp of the value that a `get` or `set` found.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub found: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub link: Option<Link>,
}

/// The fields of an answer from `dispatch`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Link {
    pub sequence: u64,
    pub random: u64,
    pub monotonic_ns: u64,
    pub wall_ns: u64,
    pub previous: u64,
    pub hash: u64,
}

/// Hands one service's entries to the writer's thread, so that the disk can't delay the load.
pub(super) struct Recorder {
    target: Target,
    writer: Option<Sender<Vec<Entry>>>,
    batch: Vec<Entry>,
}

impl Recorder {
    pub fn new(target: Target, writer: Option<Sender<Vec<Entry>>>) -> Self {
        Self { target, writer, batch: Vec::new() }
    }

    /// With no `reply`, it was given up.
    pub fn add(&mut self, connection: usize, asked: &Asked, reply: Option<&Reply>, now: Instant) {
        if self.writer.is_none() {
            return;
        }
        self.batch.push(Entry {
            target: self.target,
            connection,
            port: asked.port,
            request: asked.request,
            intended_us: unix_time(asked.intended).as_micros() as u64,
            answered_us: unix_time(now).as_micros() as u64,
            is_given_up: reply.is_none(),
            found: match (asked.request, reply.map(|reply| reply.payload)) {
                (Request::Get { key } | Request::Set { key, .. }, Some(Ok(value))) => {
                    stamp_of(key, value).ok()
                }
                _ => None,
            },
            link: reply.and_then(|reply| reply.link).map(|answer| Link {
                sequence: answer.sequence.get(),
                random: answer.random.get(),
                monotonic_ns: answer.monotonic_ns.get(),
                wall_ns: answer.wall_ns.get(),
                previous: answer.previous.get(),
                hash: answer.hash.get(),
            }),
        });
        if self.batch.len() >= BATCH {
            self.flush();
        }
    }

    pub fn flush(&mut self) {
        // A writer that has failed says so when it is joined.
        self.writer.take_if(|writer| writer.send(std::mem::take(&mut self.batch)).is_err());
    }
}

pub(super) fn record(path: &Path, batches: Receiver<Vec<Entry>>) -> Result<JoinHandle<Result<()>>> {
    let mut file =
        BufWriter::new(File::create(path).with_context(|| format!("can't create {}", path.display()))?);
    Ok(thread::spawn(move || {
        for entry in batches.into_iter().flatten() {
            serde_json::to_writer(&mut file, &entry)?;
            writeln!(file)?;
        }
        Ok(file.flush()?)
    }))
}

pub fn read_history(path: &Path) -> Result<impl Iterator<Item = Result<Entry>> + use<>> {
    let file = File::open(path).with_context(|| format!("can't read {}", path.display()))?;
    Ok(BufReader::new(file).lines().map(|line| Ok(serde_json::from_str(&line?)?)))
}

/// Checks, on new connections, that the services still have all that the history says they confirmed:
/// `dispatch` each `save`, and Redis (with `appendfsync always`) each write or a later one to its key.
/// Returns how many records and keys that was.
pub fn check_saved(history: &Path, patience: Duration) -> Result<usize> {
    // For each target, the stamp of each key's last write, or of each save under itself.
    let mut confirmed: BTreeMap<Target, BTreeMap<u64, u64>> = BTreeMap::new();
    for entry in read_history(history)? {
        let Entry { target, request, found, is_given_up, .. } = entry?;
        let (name, stamp) = match (target.protocol, request) {
            _ if is_given_up => continue,
            (Protocol::Dispatch, Request::Save { stamp }) => (stamp, stamp),
            (Protocol::Redis, Request::Set { key, stamp }) if found.is_some() => (key, stamp),
            _ => continue,
        };
        confirmed.entry(target).or_default().insert(name, stamp);
    }
    ensure!(!confirmed.is_empty(), "the history confirms nothing; run dispatch's load with --saves");
    for (target, stamps) in &confirmed {
        let check = if target.protocol == Protocol::Redis { check_keys } else { check_journal };
        Client::connect(*target, patience)
            .and_then(|mut client| check(&mut client, stamps))
            .context(*target)?;
    }
    Ok(confirmed.values().map(BTreeMap::len).sum())
}

fn check_journal(client: &mut Client, stamps: &BTreeMap<u64, u64>) -> Result<()> {
    let journal = client.ask_dispatch(Operation::ReadJournal)?.payload?;
    let mut lines = BTreeSet::new();
    for line in journal.split_inclusive(|byte| *byte == b'\n') {
        ensure!(lines.insert(line), "the journal has {} twice", line.escape_ascii());
    }
    let lost = stamps.values().filter(|stamp| !lines.contains(journal_line(**stamp).as_bytes())).count();
    ensure!(lost == 0, "{lost} of {} confirmed records are missing from the journal", stamps.len());
    Ok(())
}

fn check_keys(client: &mut Client, stamps: &BTreeMap<u64, u64>) -> Result<()> {
    client.await_redis()?;
    for batch in stamps.iter().collect::<Vec<_>>().chunks(KEYS_IN_FLIGHT) {
        batch.iter().try_for_each(|(key, _)| client.tell_redis(&[b"GET", &redis_key(**key)]))?;
        for (key, stamp) in batch {
            let value = client.reply()?.payload.with_context(|| format!("key {key} is missing"))?;
            let found = stamp_of(**key, &value).map_err(anyhow::Error::msg)?;
            ensure!(found >= **stamp, "key {key} has stamp {found}, though {stamp} was confirmed");
        }
    }
    Ok(())
}
