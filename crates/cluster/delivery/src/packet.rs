//! What is routed.

use bytes::Bytes;
use wire::packet::Headers;

/// A service's packet. The router can make none, so all that it sends was given to it.
pub trait Packet: Clone {
    fn bytes(&self) -> &Bytes;

    fn headers(&self) -> &Headers;

    /// A ping to the same host, which tells nothing of the service's state.
    fn ping(&self) -> Option<Self>;
}

/// Whether it is the reset of a request that the program has given up, and may since have replaced.
pub(crate) fn takes_back(packet: &impl Packet) -> bool {
    // Of the IP header and TCP's, which our stack makes with no options.
    const WINDOW: std::ops::Range<usize> = 34..36;
    packet.headers().tcp.is_some_and(|segment| segment.reset)
        && packet.bytes().get(WINDOW) == Some(&state::TAKES_BACK.to_be_bytes())
}
