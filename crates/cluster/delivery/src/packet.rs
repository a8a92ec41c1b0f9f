//! What is routed.

use bytes::Bytes;
use rustc_hash::FxHashSet;
use wire::packet::{Flow, Headers};

/// A service's packet. The router can make none, so all that it sends was given to it.
pub trait Packet: Clone {
    fn bytes(&self) -> &Bytes;

    fn headers(&self) -> &Headers;

    /// A ping to the same host, which tells nothing of the service's state.
    fn ping(&self) -> Option<Self>;

    /// A segment with none of this one's data, which a client answers if it has all that came before.
    fn probe(&self) -> Option<Self>;
}

/// The start and the end of a segment or an ACK that neither opens nor resets its connection.
pub(crate) fn place_in_stream(packet: &impl Packet) -> Option<(Flow, u32, u32)> {
    let segment = packet.headers().tcp.filter(|it| !it.syn && !it.reset)?;
    Some((packet.headers().outbound_flow(), segment.start.0 as u32, segment.end.0 as u32))
}

pub(crate) fn has_data(packet: &impl Packet) -> bool {
    packet.headers().tcp.is_some_and(|segment| segment.has_data())
}

pub(crate) fn is_reset(packet: &impl Packet) -> bool {
    packet.headers().tcp.is_some_and(|segment| segment.reset)
}

/// Keeps the last for each place in a stream, which acknowledges the most.
pub(crate) fn without_repeats<P: Packet>(mut packets: Vec<P>) -> Vec<P> {
    let mut places = FxHashSet::default();
    packets.reverse();
    packets.retain(|packet| place_in_stream(packet).is_none_or(|place| places.insert(place)));
    packets.reverse();
    packets
}
