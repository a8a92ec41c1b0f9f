//! Output commit: a packet can be sent only as a [`Released`], and only a commit makes one.

use std::collections::VecDeque;

use bytes::Bytes;
use sabotage::Bug;
use wire::packet::Headers;
use wire::traffic::MTU;

use crate::consensus::Consensus;

/// A packet from an epoch that two machines have.
#[derive(Clone)]
pub(super) struct Released {
    bytes: Bytes,
    headers: Headers,
}

impl Released {
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn headers(&self) -> &Headers {
        &self.headers
    }
}

/// Packets in order, each with the index of its epoch.
#[derive(Default)]
pub(super) struct Held {
    packets: VecDeque<(u64, Bytes)>,
    bytes: u64,
}

impl Held {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn hold(&mut self, index: u64, packet: Bytes) {
        self.bytes += packet.len() as u64;
        if sabotage::is(Bug::EarlyAck) && Headers::of(&packet).is_some_and(|headers| !headers.matters()) {
            return self.packets.push_front((0, packet));
        }
        self.packets.push_back((index, packet));
    }

    /// The next committed packet. What no gateway could carry is dropped, as a link would drop it.
    pub fn release(&mut self, consensus: &Consensus) -> Option<Released> {
        let committed = if sabotage::is(Bug::ReleaseBeforeCommit) { u64::MAX } else { consensus.committed() };
        loop {
            let (_, bytes) = self.packets.pop_front_if(|(index, _)| *index <= committed)?;
            self.bytes -= bytes.len() as u64;
            if let Some(headers) = Headers::of(&bytes).filter(|_| bytes.len() <= MTU.into()) {
                return Some(Released { bytes, headers });
            }
        }
    }
}
