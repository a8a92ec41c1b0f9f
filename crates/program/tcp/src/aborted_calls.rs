//! Keeps a request that the program has aborted ahead of the one that replaces it.
//!
//! An aborted request is still delivered if that can be done at once (`connection/last_words.rs`), since the program
//! may only have written and left. But it may have given up, and write something newer on a new connection, which can
//! find a gateway sooner. So that connection's SYN waits until the earlier one is acknowledged or taken back.
//!
//! A write on a pooled connection can't wait so: it would time out in its turn, and be passed by the next. It takes the
//! aborted requests back, which have then had their one try.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use crate::SocketId;

/// Each by its peer. Sockets are numbered in the order of their making, so a loaded stack finds the same order.
#[derive(Default)]
pub(crate) struct AbortedCalls {
    aborted: BTreeSet<(SocketAddr, SocketId)>,
    waiting: BTreeSet<(SocketAddr, SocketId)>,
}

impl AbortedCalls {
    pub fn insert(&mut self, peer: SocketAddr, id: SocketId) {
        self.aborted.insert((peer, id));
    }

    pub fn is_empty(&self) -> bool {
        self.aborted.is_empty()
    }

    pub fn first(&self, peer: SocketAddr) -> Option<SocketId> {
        self.aborted.range((peer, SocketId(0))..).next().filter(|it| it.0 == peer).map(|it| it.1)
    }

    /// Whether this connection's SYN has to wait. If so, [`remove`](Self::remove) will name it.
    pub fn holds_back(&mut self, peer: SocketAddr, id: SocketId) -> bool {
        let must_wait = self.first(peer).is_some_and(|first| first < id);
        self.waiting.extend(must_wait.then_some((peer, id)));
        must_wait
    }

    /// A connection has ended. Returns those that need wait no longer.
    pub fn remove(&mut self, peer: SocketAddr, id: SocketId) -> Vec<SocketId> {
        self.waiting.remove(&(peer, id));
        if !self.aborted.remove(&(peer, id)) {
            return Vec::new();
        }
        let free = (peer, SocketId(0))..(peer, self.first(peer).unwrap_or(SocketId(u64::MAX)));
        self.waiting.extract_if(free, |_| true).map(|(_, id)| id).collect()
    }
}
