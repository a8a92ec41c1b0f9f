//! A recovery's first entry commits only once the old group can get nothing out.
//!
//! Those who have stored it may yet go back to that group. So every gateway in touch must have the entry on its
//! disk, and at least one. A quorum must then still follow, or the founder would commit alone long after they had left.

use std::collections::{BTreeMap, BTreeSet};

use wire::GatewayId;
use wire::traffic::Stamp;

use crate::Position;

pub(super) struct Fencing {
    pub opening: Position,
    /// Those in touch when the first was asked. If one falls silent, the trial fails, and the next does without it.
    awaited: BTreeSet<GatewayId>,
    /// A request returns the gateway's latest, to show that it has not lain in a queue.
    stamps: BTreeMap<GatewayId, Stamp>,
    is_recorded: bool,
    /// The first round after the last record.
    round: Option<u64>,
}

impl Fencing {
    pub fn new(opening: Position) -> Self {
        Self { opening, awaited: BTreeSet::new(), stamps: BTreeMap::new(), is_recorded: false, round: None }
    }

    pub fn note_in_touch(&mut self, stamps: BTreeMap<GatewayId, Stamp>) {
        (self.awaited, self.stamps) = (stamps.keys().copied().collect(), stamps);
    }

    pub fn first_awaited(&self) -> Option<GatewayId> {
        self.awaited.first().copied()
    }

    pub fn stamp_of(&self, gateway: GatewayId) -> Option<Stamp> {
        self.stamps.get(&gateway).copied()
    }

    /// Returns whether that was the last that was needed, so that `round` must begin.
    pub fn on_record(&mut self, gateway: GatewayId, stamp: Stamp, committed: Position, round: u64) -> bool {
        self.stamps.insert(gateway, stamp);
        if committed >= self.opening {
            self.awaited.remove(&gateway);
        }
        self.is_recorded |= committed == self.opening;
        let is_last = self.round.is_none() && self.is_recorded && self.awaited.is_empty();
        if is_last {
            self.round = Some(round);
        }
        is_last
    }

    /// `confirmed` is the round that a quorum has repeated.
    pub fn is_done(&self, confirmed: u64) -> bool {
        self.round.is_some_and(|round| round <= confirmed)
    }
}
