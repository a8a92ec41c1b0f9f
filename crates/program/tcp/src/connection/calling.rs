//! The start of a connection that the program has opened.
//!
//! A server that gives SYN cookies has no connection until the next segment comes, and takes that one's number for the
//! start of the stream. If it is any other, the server resets the call, or even goes on without the first bytes. Our
//! segments may take several gateways, so no second one leaves until the server has shown that it has the connection.
//!
//! A call that the program has aborted can't wait for that, and a reset does it no harm.

use super::Stream;
use super::flight::Flight;

/// Linux adds the choice of a segment size to its cookie, so a segment that begins less far in may pass for the first.
const COOKIE_SLACK: i64 = 8;

impl Stream<'_> {
    /// Whether the first byte is on its way, to a server that has said nothing since its SYN-ACK.
    fn lacks_first_ack(&self) -> bool {
        let connection = &self.connection;
        connection.acked == 1
            && connection.sent > 1
            && connection.received == 1
            && self.socket.holds_port
            && !connection.route.is_internal()
    }

    /// The number for a segment with no data, if that would otherwise be `usual`.
    pub(super) fn place_of_bare(&self, usual: i64) -> i64 {
        if self.lacks_first_ack() { 1 } else { usual }
    }

    /// The offset before which bytes may be sent for the first time.
    pub(super) fn sendable_end(&self) -> i64 {
        if self.lacks_first_ack() && !self.is_taken_back() { self.connection.sent } else { self.stream_end() }
    }

    /// At an abort. Says whether the rest of the request has waited only for the first ACK, and so goes now.
    pub(super) fn let_rest_follow(&mut self) -> bool {
        let has_waited = self.is_taken_back() && self.lacks_first_ack() && self.next_new().is_some();
        if has_waited && self.connection.sent <= COOKIE_SLACK {
            self.connection.sent = 1;
            self.unsaved.flight = Flight::presuming_lost(1..1, self.connection.segment_size);
        }
        has_waited
    }
}
