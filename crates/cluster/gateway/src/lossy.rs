//! The nodes to which this gateway's way loses packets of full size, and whose ways are to be tried for that.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use state::Moment;

use crate::Service;

/// A service that takes a detour has the trial repeated well within this.
const VERDICT_LASTS: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct LossyWays {
    /// By the addresses of their daemons.
    until: BTreeMap<SocketAddr, Moment>,
    doubted: BTreeSet<Vec<SocketAddr>>,
}

impl LossyWays {
    pub fn doubt(&mut self, service: &Service) {
        self.doubted.insert(service.nodes.values().copied().collect());
    }

    pub fn poll_doubted(&mut self) -> Option<Vec<SocketAddr>> {
        self.doubted.pop_first()
    }

    pub fn note_trial(&mut self, at: Moment, verdicts: &[(SocketAddr, bool)]) {
        self.until.retain(|node, until| at < *until && !verdicts.contains(&(*node, false)));
        self.until.extend(verdicts.iter().filter(|it| it.1).map(|(node, _)| (*node, at + VERDICT_LASTS)));
    }

    pub fn has(&self, now: Moment, node: SocketAddr) -> bool {
        self.until.get(&node).is_some_and(|until| now < *until)
    }
}
