//! What becomes of the bytes that were written just before an abrupt close.
//!
//! On Linux they have left by then, and seldom go missing. Ours may still be held, and nothing could send them after
//! a failover if their connection were gone. So it stays until they have left, and its reset comes after them.
//!
//! But a program may close so in order to take them back. So nothing more is sent than the windows allowed at the
//! close, and nothing at all is kept for a peer that has stopped taking it. An answer is sent again for as long as the
//! loss of a gateway may take, and a request that was aborted only by a new primary.
//!
//! A program that only leaves some input unread takes nothing back. Linux would have sent on while it wrote,
//! where ours was held. So all that it wrote goes, for as long as its peer keeps taking it.

use std::time::Duration;

use super::Stream;
use super::flight::Flight;
use crate::Error;
use crate::buffers::Buffers;
use crate::packet::Segment;
use crate::socket::{Owner, Socket, SocketId};

/// How long a reset waits for the ACK of an answer that has left: the promised stall.
const ANSWER_WAIT: Duration = Duration::from_secs(3);
/// The same for an aborted request. What is released may yet be dropped in a handover, on its way to a gateway.
const REQUEST_WAIT: Duration = Duration::from_secs(1);
/// A program that aborts a request this long after it was sent has been waiting for the answer.
const LEAST_TIMEOUT: Duration = Duration::from_millis(100);

impl Socket {
    /// Whether it was closed with a linger of zero, or with data unread (RFC 2525, 2.17).
    pub fn owes_reset(&self, id: SocketId, buffers: &Buffers) -> bool {
        self.owner == Owner::Nobody
            && (self.options.linger == Some(Duration::ZERO) || !buffers.incoming(id).is_empty())
    }

    /// Whether it owes a reset only for unread input.
    pub fn finishes_answer(&self, id: SocketId, buffers: &Buffers) -> bool {
        self.owes_reset(id, buffers) && self.options.linger != Some(Duration::ZERO)
    }

    /// Whether the program opened it, and has closed it with a linger of zero.
    pub fn has_aborted_call(&self) -> bool {
        self.owner == Owner::Nobody && self.holds_port && self.options.linger == Some(Duration::ZERO)
    }
}

impl Stream<'_> {
    pub fn owes_reset(&self) -> bool {
        self.socket.owes_reset(self.id, self.buffers)
    }

    pub(super) fn finishes_answer(&self) -> bool {
        self.socket.finishes_answer(self.id, self.buffers)
    }

    /// Whether bytes are on their way out. Those that the peer has no room for are lost with a reset, as on Linux.
    /// So are all when memory is tight, since a program may close so in order to be rid of them.
    pub(super) fn has_last_words(&self) -> bool {
        let connection = &self.connection;
        let is_sending = connection.acked < connection.sent || self.next_new().is_some();
        (is_sending && !self.unsaved.is_peer_full || self.finishes_answer())
            && !self.buffers.outgoing(self.id).is_empty()
            && !connection.route.is_internal()
            && !self.buffers.is_outgoing_tight()
    }

    /// Whether the peer would wait for more, even if all that is on its way arrived. A full one drops that.
    pub fn has_more_to_send(&self) -> bool {
        let connection = &self.connection;
        self.stream_end() > if self.unsaved.is_peer_full { connection.acked } else { connection.sent }
    }

    /// Whether they are a request that the program has aborted. A late one could undo a newer.
    pub(super) fn is_taken_back(&self) -> bool {
        self.socket.has_aborted_call()
    }

    /// At the close. A program that has waited out a timeout, and sets no time to linger, has given up what it wrote.
    pub fn close_abruptly(&mut self) {
        let has_sent_all = self.let_rest_follow() || self.next_new().is_none();
        // A repeat is tried through other gateways until a reset follows it.
        let retries = &self.unsaved.retries;
        // Nothing is repeated while output is held, but the program's own timeout runs on.
        let has_waited = has_sent_all && self.now >= self.connection.last_active + LEAST_TIMEOUT;
        let is_given_up =
            if self.is_taken_back() { retries.has_repeated() || has_waited } else { retries.is_overdue() };
        // Linux too would drop the rest of a request that its server has stopped taking, or that doesn't get there.
        let is_stuck_call = self.socket.holds_port && self.unsaved.is_peer_full;
        if self.socket.holds_port && (retries.is_overdue() || has_waited && retries.has_repeated()) {
            self.abort(Error::TimedOut);
        } else if is_stuck_call || is_given_up && self.socket.options.linger == Some(Duration::ZERO) {
            self.abort(Error::ConnectionAborted);
        }
    }

    /// Follows every event of a connection that owes a reset.
    pub fn wind_up(&mut self) {
        if !self.has_last_words() {
            return self.abort(Error::ConnectionAborted);
        }
        if self.finishes_answer() {
            self.await_reader();
        } else if self.unsaved.reset_at.is_none() {
            // What may go now goes in one cut, so that no ACK is needed to let it out.
            let (connection, flight) = (&mut self.connection, &mut self.unsaved.flight);
            connection.peer_edge = connection.peer_edge.min(connection.sent + flight.room());
            flight.lift_window();
            if self.has_all_left() {
                let wait = if self.is_taken_back() { REQUEST_WAIT } else { ANSWER_WAIT };
                self.unsaved.reset_at = Some(self.now + wait);
            }
        }
        if self.unsaved.reset_at.is_some_and(|at| at <= self.now) {
            self.abort(Error::ConnectionAborted);
        }
    }

    /// The client's time starts once all has left that it has room for, and again whenever it takes some.
    fn await_reader(&mut self) {
        if self.unsaved.reset_at.is_some_and(|at| self.was_cut_off_since(at.earlier_by(ANSWER_WAIT))) {
            self.unsaved.reset_at = None;
        }
        if self.has_all_left() {
            self.unsaved.reset_at.get_or_insert(self.now + ANSWER_WAIT);
        }
    }

    fn has_all_left(&self) -> bool {
        !self.unsaved.flight.can_resend() && !self.unsaved.flight.is_held() && self.next_new().is_none()
    }

    /// For what was taken back, only the ACK of everything matters. News of a gap, or of more room, must bring nothing out.
    pub(super) fn input_after_abort(&mut self, segment: &Segment) {
        if segment.ack == Some(self.connection.next_seq()) && self.next_new().is_none() {
            self.give_up_beyond(self.connection.sent);
            self.abort(Error::ConnectionAborted);
        }
    }

    /// Leaves nothing to be sent but a reset, at `end`.
    pub(super) fn give_up_beyond(&mut self, end: i64) {
        (self.connection.sent, self.connection.peer_edge) = (end, end);
        self.unsaved.flight = Flight::presuming_lost(end..end, self.connection.segment_size);
    }
}
