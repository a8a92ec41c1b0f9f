//! Output commit: a packet can be sent only as a [`Released`], and only a commit makes one.

use std::collections::VecDeque;

use bytes::Bytes;
use sabotage::Bug;
use wire::packet::{Headers, is_later_fragment};
use wire::traffic::MTU;

use crate::consensus::Consensus;

/// A packet from an epoch that two machines have.
#[derive(Clone)]
pub(super) struct Released {
    bytes: Bytes,
    headers: Headers,
}

impl delivery::Packet for Released {
    fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    fn headers(&self) -> &Headers {
        &self.headers
    }

    fn ping(&self) -> Option<Self> {
        Self::derived(wire::ping::beside(&self.headers))
    }

    fn probe(&self) -> Option<Self> {
        Self::derived(wire::ping::in_place_of(&self.bytes)?)
    }
}

impl Released {
    /// A packet that tells no more than the released one that it was made from.
    fn derived(bytes: Bytes) -> Option<Self> {
        Some(Self { headers: Headers::of(&bytes)?, bytes })
    }
}

/// Packets in order, each with the index of its epoch.
#[derive(Default)]
pub(super) struct Held {
    packets: VecDeque<(u64, Bytes, Headers)>,
    bytes: u64,
}

impl Held {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// A sandbox may give anything. What no gateway could carry is dropped, as a link would drop it.
    pub fn hold(&mut self, index: u64, packet: Bytes) {
        let Some(mut headers) = Headers::of(&packet).filter(|_| packet.len() <= MTU.into()) else { return };
        // A later fragment has no ports, and must go the way of its first.
        if let Some((_, _, before)) = self.packets.back().filter(|_| is_later_fragment(&packet))
            && before.tcp.is_none()
            && before.destination.ip() == headers.destination.ip()
        {
            headers = *before;
        }
        self.bytes += packet.len() as u64;
        if sabotage::is(Bug::EarlyAck) && !headers.matters() {
            return self.packets.push_front((0, packet, headers));
        }
        self.packets.push_back((index, packet, headers));
    }

    /// The next committed packet.
    pub fn release(&mut self, consensus: &Consensus) -> Option<Released> {
        let committed = if sabotage::is(Bug::ReleaseBeforeCommit) { u64::MAX } else { consensus.committed() };
        let (_, bytes, headers) = self.packets.pop_front_if(|(index, ..)| *index <= committed)?;
        self.bytes -= bytes.len() as u64;
        Some(Released { bytes, headers })
    }
}
