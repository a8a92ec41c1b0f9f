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

/// Its clones share the count.
#[derive(Clone)]
pub(crate) struct Tried<P> {
    pub packet: P,
    times: Arc<AtomicU32>,
}

impl<P: Packet> Tried<P> {
    pub fn new(packet: P) -> Self {
        Self { packet, times: Arc::default() }
    }

    pub fn count(&self) {
        self.times.fetch_add(1, Ordering::Relaxed);
    }

    pub fn has_tries_left(&self) -> bool {
        let is_repeated = self.headers().tcp.is_some_and(|it| it.start != it.end && !it.reset);
        self.times.load(Ordering::Relaxed) < if is_repeated { IF_TCP_REPEATS_IT } else { OTHERWISE }
    }

    pub fn is_reset(&self) -> bool {
        self.headers().tcp.is_some_and(|it| it.reset)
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
        self.packet.ping().map(Self::new)
    }
}
