//! A record of what a primary commits and releases, against which a test can check packet captures.
//!
//! One JSON object a line, each with `event`, `term` and `nanos` since 1970, in `SERVICE-NODE.jsonl`:
//!
//! - `cut`: `index`, and `packets`, the hashes of the packets that the epoch holds
//! - `commit`: `index`, up to which everything is committed
//! - `release`: `packets`, the hash of one that is about to be sent
//!
//! A hash is the XXH3 of the whole IP packet. Each line is written before what it allows.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::time::SystemTime;

use bytes::Bytes;
use serde_json::json;
use wire::{NodeId, ServiceName, Term};

pub(super) struct Trace(Option<File>);

impl Trace {
    pub fn open(folder: Option<&Path>, service: ServiceName, node: NodeId) -> io::Result<Self> {
        let open = |folder: &Path| {
            fs::create_dir_all(folder)?;
            File::options().create(true).append(true).open(folder.join(format!("{service}-{node}.jsonl")))
        };
        folder.map(open).transpose().map(Self)
    }

    pub fn write(
        &mut self,
        event: &str,
        term: Term,
        index: Option<u64>,
        packets: &[Bytes],
    ) -> io::Result<()> {
        let Some(file) = &mut self.0 else { return Ok(()) };
        let nanos = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        let packets: Vec<_> = packets.iter().map(|packet| xxhash_rust::xxh3::xxh3_64(packet)).collect();
        let line =
            json!({ "event": event, "term": term, "nanos": nanos, "index": index, "packets": packets });
        file.write_all(format!("{line}\n").as_bytes())
    }
}
