//! Each packet is sent only a few times in all, whichever gateways it goes to.
//!
//! A gateway behind a queue of seconds confirms nothing in time, and yet claims its clients. Copies for it would breed
//! further copies, and keep that queue full for good. With this bound they die out as TCP backs off.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use bytes::Bytes;
use wire::packet::Headers;

use crate::Packet;

/// Twice through its carrier, and then through two others.
const IF_TCP_REPEATS_IT: u32 = 4;
/// Nothing else brings a reset or a datagram again.
const OTHERWISE: u32 = 16;
/// A [spent](crate::spent) segment outlasts the tries of several resets.
const AHEAD_OF_RESETS: u32 = 4 * OTHERWISE;

/// Its clones share the count.
#[derive(Clone)]
pub(crate) struct Tried<P> {
    pub packet: P,
    /// Its place among all that the router was given, from 1.
    pub order: u64,
    times: Arc<AtomicU32>,
    is_revived: bool,
}

impl<P: Packet> Tried<P> {
    pub fn new(packet: P, order: u64) -> Self {
        Self { packet, order, times: Arc::default(), is_revived: false }
    }

    /// A copy of a spent segment with one try, for when its way has mended. It gives only one, and that gives none.
    pub fn revive(&mut self) -> Option<Self> {
        let is_first = !std::mem::replace(&mut self.is_revived, true);
        is_first.then(|| Self { times: Arc::new((IF_TCP_REPEATS_IT - 1).into()), ..self.clone() })
    }

    pub fn count(&self) {
        self.times.fetch_add(1, Ordering::Relaxed);
    }

    pub fn has_tries_left(&self) -> bool {
        let is_repeated = self.headers().tcp.is_some_and(|it| it.start != it.end && !it.reset);
        self.times.load(Ordering::Relaxed) < if is_repeated { IF_TCP_REPEATS_IT } else { OTHERWISE }
    }

    pub fn may_go_with_reset(&self) -> bool {
        self.times.load(Ordering::Relaxed) < AHEAD_OF_RESETS
    }

    pub fn is_reset(&self) -> bool {
        crate::packet::is_reset(self)
    }
}

impl<P: Packet> Packet for Tried<P> {
    fn bytes(&self) -> &Bytes {
        self.packet.bytes()
    }

    fn headers(&self) -> &Headers {
        self.packet.headers()
    }

    fn ping(&self) -> Option<Self> {
        self.packet.ping().map(|ping| Self::new(ping, self.order))
    }

    fn probe(&self) -> Option<Self> {
        self.packet.probe().map(|probe| Self::new(probe, self.order))
    }
}
