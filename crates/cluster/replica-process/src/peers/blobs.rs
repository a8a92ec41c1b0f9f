//! A replica acknowledges nothing whose base files it lacks, so epochs wait here while those are fetched.

use std::collections::{BTreeMap, VecDeque};

use anyhow::Result;
use hosting::channel::MAX_BLOBS;
use image::BlobStore;
use replica::Message;
use state::ContentHash;
use wire::NodeId;

/// Messages beyond this many from one peer are dropped. It sends them again.
const MAX_WAITING: usize = 4096;

pub(super) struct BlobGate {
    store: BlobStore,
    /// At most one fetch from each node.
    fetching: BTreeMap<NodeId, Vec<ContentHash>>,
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
        self.fetching.insert(source, missing.clone());
        self.to_fetch.push((source, missing));
        false
    }

    /// Ends a fetch, and says whether it brought everything. If not, what waited for it is dropped.
    pub fn fetched(&mut self, source: NodeId) -> bool {
        let asked = self.fetching.remove(&source).unwrap_or_default();
        let complete = asked.into_iter().all(|blob| self.store.contains(blob));
        if !complete {
            self.waiting.remove(&source);
        }
        complete
    }
}
