//! Each replica's own record, against which a test can check packet captures.
//!
//! A replica adds one [`Line`] of JSON for each event to `SERVICE-NODE.jsonl`. A line is written after what
//! it vouches for and before anything that rests on it: an epoch is `Received` before it is acknowledged.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

use model::Report;
use serde::{Deserialize, Serialize};
use wire::{Durability, GatewayId, NodeId, ServiceName, Term};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Line {
    /// Since 1970.
    pub micros: u64,
    pub event: Event,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// The first line of each process.
    Started {
        service: ServiceName,
        node: NodeId,
        durability: Durability,
    },
    /// The last line of a process that ends itself.
    Failed {
        error: String,
    },
    Reported(Box<Report>),
    /// A primary made an epoch, which holds the packets with these hashes.
    Cut {
        term: Term,
        index: u64,
        synced: bool,
        packets: Vec<u64>,
    },
    /// This entry is in memory here.
    Received {
        term: Term,
        index: u64,
    },
    /// So is everything up to this one.
    Copied {
        term: Term,
        index: u64,
    },
    /// This entry is in the log here, and is the first to need the base files of these names.
    NeedsBaseFiles {
        index: u64,
        names: Vec<String>,
    },
    /// Everything up to this entry is on disk.
    Saved {
        term: Term,
        index: u64,
    },
    /// The packet with this hash is about to be sent to a gateway.
    Released {
        term: Term,
        packet: u64,
    },
    /// This process's first lease for a run of a gateway, which can then vouch for the service.
    Granted {
        gateway: GatewayId,
        session: u64,
    },
}

/// Covers an IPv4 packet from its addresses on, since routers change what comes before.
pub fn packet_hash(packet: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(packet.get(12..).unwrap_or_default())
}

pub struct Trace {
    file: Option<File>,
    /// Since 1970. Not the C library's, which a test may have moved.
    clock: fn() -> Duration,
    granted: BTreeSet<u64>,
}

impl Trace {
    pub fn open(
        folder: Option<&Path>,
        service: ServiceName,
        node: NodeId,
        clock: fn() -> Duration,
    ) -> io::Result<Self> {
        let open = |folder: &Path| {
            fs::create_dir_all(folder)?;
            File::options().create(true).append(true).open(folder.join(format!("{service}-{node}.jsonl")))
        };
        folder.map(open).transpose().map(|file| Self { file, clock, granted: BTreeSet::new() })
    }

    pub fn note_grant(&mut self, gateway: GatewayId, session: u64) -> io::Result<()> {
        let is_first = self.file.is_some() && self.granted.insert(session);
        if is_first { self.write(|| Event::Granted { gateway, session }) } else { Ok(()) }
    }

    /// Costs nothing when there is no trace.
    pub fn write(&mut self, event: impl FnOnce() -> Event) -> io::Result<()> {
        let Some(file) = &mut self.file else { return Ok(()) };
        let micros = (self.clock)().as_micros() as u64;
        let mut line = serde_json::to_vec(&Line { micros, event: event() })?;
        line.push(b'\n');
        while !line.is_empty() {
            line.drain(..shortage::outlast(|| file.write(&line))?);
        }
        Ok(())
    }
}
