//! A new primary releases nothing while a gateway might still admit an old one's packets.

use std::time::Duration;

use state::Moment;
use wire::GatewayId;
use wire::traffic::LONGEST_LEASE;

use crate::message::Leases;

pub(super) struct Fence {
    /// Leases of earlier terms whose holders are known. Each ends early if its holder shows this term.
    known: Vec<(GatewayId, Moment)>,
    unknown: Moment,
}

impl Fence {
    pub fn new(now: Moment, leases: Leases) -> Self {
        let end = |remaining: Duration| now + remaining.min(LONGEST_LEASE);
        let known = leases.known.into_iter().map(|(gateway, remaining)| (gateway, end(remaining))).collect();
        Self { known, unknown: end(leases.unknown) }
    }

    pub fn passes_at(&self) -> Moment {
        self.known.iter().map(|(_, end)| *end).fold(self.unknown, Moment::max)
    }

    pub fn note_current(&mut self, gateway: GatewayId) {
        self.known.retain(|(holder, _)| *holder != gateway);
    }

    pub fn leases(&self, now: Moment) -> Leases {
        let running = self.known.iter().filter(|(_, end)| now < *end);
        Leases {
            known: running.map(|(gateway, end)| (*gateway, *end - now)).collect(),
            unknown: self.unknown - now,
        }
    }
}
