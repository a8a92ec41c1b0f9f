//! What holds back the bytes of a connection that the program has opened.
//!
//! A server that gives SYN cookies has no connection until the next segment comes, and takes that one's number for the
//! start of the stream. If it is any other, the server resets the call, or even goes on without the first bytes. Our
//! segments may take several gateways, so no second one leaves until the server has shown that it has the connection.

use super::Stream;
use crate::aborted_calls::AbortedCalls;

impl Stream<'_> {
    /// Whether the first byte is on its way, to a server that has said nothing since its SYN-ACK.
    pub(super) fn awaits_first_ack(&self) -> bool {
        let connection = &self.connection;
        connection.acked == 1
            && connection.sent > 1
            && connection.received == 1
            && self.socket.holds_port
            && !connection.route.is_internal()
    }

    /// The number for a segment with no data, if that would otherwise be `usual`.
    pub(super) fn place_of_bare(&self, usual: i64) -> i64 {
        if self.awaits_first_ack() { 1 } else { usual }
    }

    /// The offset before which bytes may be sent for the first time.
    pub(super) fn sendable_end(&self) -> i64 {
        match self.unsaved.barriers.first() {
            _ if self.awaits_first_ack() => self.connection.sent,
            Some((offset, _)) => self.stream_end().min(*offset),
            None => self.stream_end(),
        }
    }

    /// Follows every event, before which the program had written up to `end`. See [`AbortedCalls`].
    pub fn wait_for_aborted_calls(&mut self, calls: &mut AbortedCalls, end: i64) {
        let (peer, has_written) = (self.connection.route.peer, self.written() > end);
        // An aborted request can undo nothing that was confirmed, and goes at once or never.
        if self.is_taken_back() {
            return self.unsaved.barriers.clear();
        }
        let barriers = &mut self.unsaved.barriers;
        if has_written && let Some(last) = calls.ahead_of_newer(peer) {
            barriers.extend(barriers.last().is_none_or(|it| it.1 < last).then_some((end, last)));
        }
        let passed = barriers.iter().take_while(|(_, last)| !calls.holds_back(peer, self.id, *last)).count();
        barriers.drain(..passed);
    }
}
