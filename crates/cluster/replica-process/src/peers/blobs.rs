//! A replica acknowledges nothing whose base files it lacks, so epochs wait here while those are fetched.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use anyhow::Result;
use hosting::channel::MAX_BLOBS;
use image::BlobStore;
use replica::Message;
use state::ContentHash;
use wire::NodeId;

/// Messages beyond this many from one peer are dropped. It sends them again.
const MAX_WAITING: usize = 4096;

/// A fetch that has not brought everything.
pub(super) struct Failure {
    pub missing: Vec<ContentHash>,
    pub took: Duration,
    /// Whether messages waited for it. They have been dropped.
    pub was_awaited: bool,
}

pub(super) struct BlobGate {
    store: BlobStore,
    /// At most one fetch from each node, with its start.
    fetching: BTreeMap<NodeId, (Vec<ContentHash>, Instant)>,
    /// Fetches that the daemon has yet to be asked for.
    pub to_fetch: Vec<(NodeId, Vec<ContentHash>)>,
    waiting: BTreeMap<NodeId, VecDeque<(Message, Vec<ContentHash>)>>,
}

impl BlobGate {
    pub fn new(store: BlobStore) -> Self {
        Self { store, fetching: BTreeMap::new(), to_fetch: Vec::new(), waiting: BTreeMap::new() }
    }

    /// Returns the message if it can be handled now, and otherwise keeps it for [`next_ready`](Self::next_ready).
    pub fn admit(&mut self, from: NodeId, message: Message) -> Result<Option<Message>> {
        if !message.is_append() {
            return Ok(Some(message));
        }
        let mut needed = Vec::new();
        for epoch in message.epochs() {
            image::check_epoch(&epoch)?;
            needed.extend(image::blobs_needed(&epoch)?);
        }
        let queue = self.waiting.entry(from).or_default();
        if queue.len() < MAX_WAITING {
            queue.push_back((message, needed));
        }
        Ok(self.next_ready(from))
    }

    pub fn next_ready(&mut self, from: NodeId) -> Option<Message> {
        let (message, needed) = self.waiting.get_mut(&from)?.pop_front()?;
        if self.has_all(from, &needed) {
            return Some(message);
        }
        self.waiting.entry(from).or_default().push_front((message, needed));
        None
    }

    /// If not, a fetch from `source` is under way.
    pub fn has_all(&mut self, source: NodeId, blobs: &[ContentHash]) -> bool {
        if self.fetching.contains_key(&source) {
            return blobs.is_empty();
        }
        let missing: Vec<_> =
            blobs.iter().copied().filter(|blob| !self.store.contains(*blob)).take(MAX_BLOBS).collect();
        if missing.is_empty() {
            return true;
        }
        self.fetching.insert(source, (missing.clone(), Instant::now()));
        self.to_fetch.push((source, missing));
        false
    }

    /// Ends a fetch.
    pub fn fetched(&mut self, source: NodeId) -> Option<Failure> {
        let (mut missing, began) = self.fetching.remove(&source)?;
        missing.retain(|blob| !self.store.contains(*blob));
        (!missing.is_empty()).then(|| {
            let was_awaited = self.waiting.remove(&source).is_some_and(|messages| !messages.is_empty());
            Failure { missing, took: began.elapsed(), was_awaited }
        })
    }
}
