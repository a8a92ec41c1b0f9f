//! The primary's own check of `--connect-to`, since a gateway without etcd keeps the rule from before an update.
//!
//! It judges only connections. A datagram may also be an answer, and only the gateway that heard its client knows.

use std::time::Instant;

use bytes::Bytes;
use wire::Destination;
use wire::packet::Headers;
use wire::refusal::{self, Reason};

use super::Program;

impl Program {
    pub fn connect_to(&self) -> &[Destination] {
        &self.ledger.spec.connect_to
    }

    /// Takes out the SYNs that may not leave, and refuses them as a gateway does.
    pub(super) fn refuse_forbidden(&mut self, now: Instant, output: &mut Vec<Bytes>) {
        // No gateway can have another rule for a service that was never changed.
        if self.ledger.record.revision == 0 || self.connect_to().is_empty() {
            return;
        }
        output.retain(|packet| {
            let syn = Headers::of(packet).filter(|it| it.tcp.is_some_and(|segment| segment.opens()));
            let Some(syn) = syn.filter(|it| !Destination::admit(self.connect_to(), it.destination)) else {
                return true;
            };
            self.forbidden += 1;
            if self.forbidden.is_power_of_two() {
                let (from, to) = (syn.source.ip(), syn.destination);
                tracing::warn!("{from} may not connect to {to}: allow that with --connect-to");
            }
            self.deliver(now, &refusal::of(&syn, packet, Reason::CommProhibited), Default::default());
            false
        });
    }
}
