//! The leases that may still run. A new primary releases nothing until each has ended, or its holder has shown the new term.

use std::time::Duration;

use state::Moment;
use wire::GatewayId;
use wire::traffic::LONGEST_LEASE;

use crate::message::Leases;

#[derive(Clone, Default)]
pub(crate) struct Fence {
    known: Vec<(GatewayId, Moment)>,
    /// Until then any gateway may have one.
    unknown: Moment,
}

impl Fence {
    pub fn note(&mut self, now: Moment, leases: &Leases) {
        self.note_unknown(now, leases.unknown);
        for (holder, remaining) in &leases.known {
            self.note_holder(now, *holder, *remaining);
        }
    }

    pub fn note_unknown(&mut self, now: Moment, remaining: Duration) {
        self.unknown = self.unknown.max(now + remaining.min(LONGEST_LEASE));
    }

    pub fn note_holder(&mut self, now: Moment, holder: GatewayId, remaining: Duration) {
        if self.hold_until(holder, now + remaining.min(LONGEST_LEASE)) {
            self.known.retain(|(_, end)| now < *end);
        }
    }

    /// Returns whether the holder is a new one.
    fn hold_until(&mut self, holder: GatewayId, end: Moment) -> bool {
        let known = self.known.iter_mut().find(|(it, _)| *it == holder);
        let is_new = known.map(|(_, known)| *known = end.max(*known)).is_none();
        self.known.extend(is_new.then_some((holder, end)));
        is_new
    }

    /// Both are by this replica's clock.
    pub fn include(&mut self, other: &Self) {
        self.unknown = self.unknown.max(other.unknown);
        for (holder, end) in &other.known {
            self.hold_until(*holder, *end);
        }
    }

    pub fn passes_at(&self) -> Moment {
        self.known.iter().map(|(_, end)| *end).fold(self.unknown, Moment::max)
    }

    /// The gateway has shown a later term than that of any of these leases.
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
