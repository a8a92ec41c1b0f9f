//! Placements that replicas have shown, on their way to being checked. No forwarding thread has time for that.

use std::collections::BTreeMap;
use std::sync::{Condvar, Mutex, PoisonError};

use wire::{NodeId, Placement, ServiceId};

/// Only the latest that each node has shown for each service, so that no flood crowds out another's.
pub type Unchecked = BTreeMap<(NodeId, ServiceId), Placement>;

#[derive(Default)]
pub(super) struct Tray {
    unchecked: Mutex<Unchecked>,
    filled: Condvar,
}

impl Tray {
    pub fn put(&self, node: NodeId, service: ServiceId, placement: Placement) {
        self.unchecked.lock().unwrap_or_else(PoisonError::into_inner).insert((node, service), placement);
        self.filled.notify_one();
    }

    pub fn await_all(&self) -> Unchecked {
        let unchecked = self.unchecked.lock().unwrap_or_else(PoisonError::into_inner);
        let filled = self.filled.wait_while(unchecked, |unchecked| unchecked.is_empty());
        std::mem::take(&mut filled.unwrap_or_else(PoisonError::into_inner))
    }
}
