//! Tells the gateways how much of their input is committed. No ACK does that for bytes before a reset.

use std::collections::BTreeMap;
use std::time::Duration;

use state::Moment;
use wire::GatewayId;
use wire::traffic::Stamp;

/// A receipt only frees memory, so it goes with an epoch that is cut anyway, and no more often than this.
const EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Receipts {
    /// Of each gateway's latest packet.
    heard: BTreeMap<GatewayId, Stamp>,
    /// The same, as it was at the cut of an epoch.
    in_epoch: Option<(u64, BTreeMap<GatewayId, Stamp>)>,
    next: Option<Moment>,
}

impl Receipts {
    pub fn note_packet(&mut self, gateway: GatewayId, stamp: Stamp) {
        self.heard.insert(gateway, stamp);
    }

    pub fn note_cut(&mut self, now: Moment, index: u64) {
        if self.in_epoch.is_none() && self.next <= Some(now) {
            (self.in_epoch, self.next) = (Some((index, std::mem::take(&mut self.heard))), Some(now + EVERY));
        }
    }

    /// Every epoch up to `index` is committed.
    pub fn take_due(&mut self, index: u64) -> BTreeMap<GatewayId, Stamp> {
        self.in_epoch.take_if(|(cut, _)| *cut <= index).map(|(_, stamps)| stamps).unwrap_or_default()
    }
}
