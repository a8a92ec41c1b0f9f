//! Timestamps (RFC 7323). Linux uses a port again during its TIME-WAIT only after a connection that had them.
//!
//! A peer silently drops a segment whose timestamp is older than one that it has seen. Ours are sent again as they were
//! committed, by any primary and through any gateway, so [ours](crate::packet::OWN_TIMESTAMP) never changes. Nor do we
//! drop a segment for the peer's: gateways replay old ones, and [`provenance`](crate::provenance) knows which are too old.
//!
//! So all that is left is the echo, by which the peer times a segment that it has sent twice.

use state::Journey;

use super::{Connection, Stream};
use crate::State;
use crate::packet::{Control, Segment, Timestamps};

/// Peers take no time from an echo of this.
const NO_ECHO: u32 = 0;

/// Of a connection that has timestamps, or offers them.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Echo {
    /// The peer's first timestamp. Only this is saved, since a SYN cookie of the peer's may need it back.
    pub first: u32,
    latest: u32,
}

impl Echo {
    /// For a SYN of our own.
    pub const OFFER: u32 = NO_ECHO;

    pub fn new(first: u32, connection: &Connection) -> Self {
        let is_new = connection.received <= 1 && connection.acked <= 1;
        Self { first, latest: if is_new { first } else { NO_ECHO } }
    }
}

impl Stream<'_> {
    pub(super) fn timestamps(&self) -> Option<Timestamps> {
        self.unsaved.echo.map(|it| Timestamps::echoing(it.latest))
    }

    /// The segment is acceptable, or repeats the peer's SYN.
    pub(super) fn note_timestamps(&mut self, segment: &Segment, journey: Journey) {
        let is_syn = segment.control == Control::Syn;
        match (&mut self.unsaved.echo, segment.timestamps) {
            (Some(echo), Some(its)) if journey.is_prompt() => echo.latest = its.value,
            // An echo of what has waited out an outage would teach the peer that its round trips take seconds.
            (Some(echo), Some(its)) if !is_syn && its.value.wrapping_sub(echo.latest).cast_signed() > 0 => {
                echo.latest = NO_ECHO
            }
            // The peer has taken its offer back.
            (echo, None) if !is_syn && self.connection.state == State::SynReceived => *echo = None,
            _ => {}
        }
    }
}
