//! Keeps a request that the program has aborted ahead of the one that replaces it.
//!
//! An aborted request is still delivered if that can be done at once (`connection/last_words.rs`), since the program
//! may only have written and left. But it may have given up, and write something newer on another connection, which can
//! find a gateway sooner. So a new connection's SYN, and what is written on an open one, wait until the requests that
//! were aborted before them are acknowledged or taken back. They don't wait for later ones, which might never end.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::RangeInclusive;

use crate::SocketId;

/// An abort's place in the order of all. Those that a stack is loaded with come first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Abort(u64);

impl Abort {
    pub const BEFORE_LOADING: Self = Self(0);
}

#[derive(Default)]
pub(crate) struct AbortedCalls {
    latest: Abort,
    /// Each by its peer.
    aborted: BTreeMap<(SocketAddr, SocketId), Abort>,
    waiting: BTreeSet<(SocketAddr, SocketId)>,
}

fn calls_to(peer: SocketAddr) -> RangeInclusive<(SocketAddr, SocketId)> {
    (peer, SocketId(0))..=(peer, SocketId(u64::MAX))
}

impl AbortedCalls {
    pub fn insert(&mut self, peer: SocketAddr, id: SocketId) {
        self.aborted.entry((peer, id)).or_insert_with(|| {
            self.latest.0 += 1;
            self.latest
        });
    }

    pub fn insert_loaded(&mut self, peer: SocketAddr, id: SocketId) {
        self.aborted.insert((peer, id), Abort::BEFORE_LOADING);
    }

    /// The last abort that something which is sent to `peer` now has to wait for.
    pub fn ahead_of_newer(&self, peer: SocketAddr) -> Option<Abort> {
        self.aborted.range(calls_to(peer)).next().map(|_| self.latest)
    }

    /// Whether a connection still waits for some abort up to that one. If so, [`remove`](Self::remove) will name it.
    pub fn holds_back(&mut self, peer: SocketAddr, id: SocketId, last: Abort) -> bool {
        let must_wait = self.aborted.range(calls_to(peer)).any(|(_, abort)| *abort <= last);
        self.waiting.extend(must_wait.then_some((peer, id)));
        must_wait
    }

    /// A connection has ended. Returns those that may need wait no longer.
    pub fn remove(&mut self, peer: SocketAddr, id: SocketId) -> Vec<SocketId> {
        self.waiting.remove(&(peer, id));
        if self.aborted.remove(&(peer, id)).is_none() {
            return Vec::new();
        }
        self.waiting.extract_if(calls_to(peer), |_| true).map(|(_, id)| id).collect()
    }
}
