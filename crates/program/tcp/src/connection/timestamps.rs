//! Timestamps (RFC 7323). Linux uses a port again during its TIME-WAIT only after a connection that had them.
//!
//! A peer silently drops a segment whose timestamp is older than one that it has seen. Ours are sent again as they were
//! committed, by any primary and through any gateway, so [ours](crate::packet::OWN_TIMESTAMP) never changes. Nor do we
//! drop a segment for the peer's: gateways replay old ones, and [`provenance`](crate::provenance) knows which are too old.
//!
//! Nor do we echo the peer's. Any segment may be held through an outage after it was made, and by its echo the peer would
//! take that for a round trip. Only the end of a call's handshake has one, since a SYN cookie keeps options there.

use super::Stream;
use crate::State;
use crate::packet::{NO_ECHO, Segment, Timestamps};

impl Stream<'_> {
    pub(super) fn timestamps(&self) -> Option<Timestamps> {
        let is_new = self.connection.received <= 1 && self.connection.acked <= 1;
        self.unsaved.first_echo.map(|first| Timestamps::echoing(if is_new { first } else { NO_ECHO }))
    }

    /// The segment is acceptable, and no SYN. The peer may take its offer back with it.
    pub(super) fn note_timestamps(&mut self, segment: &Segment) {
        if segment.timestamps.is_none() && self.connection.state == State::SynReceived {
            self.unsaved.first_echo = None;
        }
    }
}
