//! What a segment does to its connection (RFC 9293, 3.10.7, with the checks of RFC 5961).
//!
//! After a takeover, gateways replay what clients sent lately. So any segment may be old, even from
//! an earlier connection between the same ports, and an old one must change nothing.

use super::flight::Flight;
use super::{Ending, Stream};
use crate::buffers::{TIGHT_BUFFER, has_room_to_write};
use crate::packet::{Control, Segment};
use crate::socket::Owner;
use crate::{Error, Ready, State};

impl Stream<'_> {
    /// Returns whether the segment should be refused with a reset.
    pub fn input(&mut self, segment: &Segment) -> bool {
        match (self.connection.state, segment.control) {
            (State::SynSent, _) => return self.input_while_connecting(segment),
            (_, Control::Rst) => self.input_reset(segment),
            (State::SynReceived, Control::Syn) => self.input_second_syn(segment),
            (_, Control::Syn) => {
                // It may be another machine's. A probe shows the primary whether the first is still there.
                self.unsaved.is_challenged |= segment.seq != self.connection.peer_isn;
                self.ack_now();
            }
            _ if self.is_taken_back() => self.input_after_abort(segment),
            _ => self.input_ordinary(segment),
        }
        false
    }

    fn input_while_connecting(&mut self, segment: &Segment) -> bool {
        let answers_our_syn = self.acknowledges_syn(segment);
        if segment.ack.is_some() && !answers_our_syn {
            return !segment.is_reset();
        }
        if segment.is_reset() && answers_our_syn {
            self.ending = Some(Ending::Abandoned(Error::ConnectionRefused));
        } else if segment.control == Control::Syn {
            let timestamps = self.unsaved.first_echo.and(segment.timestamps);
            self.connection.synchronize(&Segment { timestamps, ..*segment });
            self.unsaved.first_echo = timestamps.map(|it| it.value);
            if answers_our_syn {
                self.establish();
                self.ack_now();
            } else {
                // Both ends opened at once: our SYN goes again, now with an ACK.
                self.unsaved.flight =
                    Flight::presuming_lost(0..self.connection.sent, self.connection.segment_size);
            }
        }
        false
    }

    /// A SYN with another sequence number never replaces a half-open connection, which its client
    /// may think established. If the client has really moved on, it resets our SYN-ACK.
    fn input_second_syn(&mut self, segment: &Segment) {
        if segment.seq == self.connection.peer_isn && self.acknowledges_syn(segment) {
            self.establish();
            self.ack_now();
        } else {
            self.unsaved.flight.probe_tail();
        }
    }

    fn acknowledges_syn(&self, segment: &Segment) -> bool {
        self.connection.sent == 1 && segment.ack == Some(self.connection.seq(1))
    }

    fn establish(&mut self) {
        let connection = &mut self.connection;
        (connection.state, connection.acked) = (State::Established, 1);
        let flight = &mut self.unsaved.flight;
        flight.acknowledge(1, std::iter::empty(), self.now);
        // The window starts from the agreed segment size, whatever the handshake went through.
        let round_trip = std::mem::take(&mut flight.round_trip);
        *flight = Flight::presuming_lost(1..1, connection.segment_size);
        flight.round_trip = round_trip;
        self.heard_progress();
        self.news |= Ready::WRITE;
    }

    fn input_reset(&mut self, segment: &Segment) {
        let connection = &self.connection;
        let offset = connection.peer_offset(segment.seq);
        if offset == connection.received || self.unsaved.kept_back.as_ref().is_some_and(|it| it.end == offset)
        {
            self.ending = Some(Ending::ResetByPeer(match connection.state {
                State::SynReceived => Error::ConnectionRefused,
                State::CloseWait => Error::BrokenPipe,
                _ => Error::ConnectionReset,
            }));
        } else if (connection.announced - 1..=connection.edge).contains(&offset) {
            // A peer that meant it answers this with a reset at the exact place.
            self.ack_soon();
        }
    }

    fn input_ordinary(&mut self, segment: &Segment) {
        let connection = &self.connection;
        let Some(ack) = segment.ack.map(|ack| connection.offset(ack)) else { return };
        let start = connection.peer_offset(segment.seq);
        let end = start + segment.length() as i64;
        if !connection.may_be_acknowledged(ack) {
            // A client that sends such a thing again and again is told where we stand.
            if segment.length() > 0 {
                self.ack_soon();
            }
            return;
        }
        if !connection.is_in_reach(segment) {
            return self.ack_soon();
        }
        let is_old = start < connection.received && end <= connection.received;

        (self.connection.last_active, self.unsaved.history.ack_received) = (self.now, self.now);
        self.unsaved.reminder = None;
        if self.connection.state == State::SynReceived {
            self.establish();
        }
        self.input_ack(ack, segment);
        self.note_attendance(start);
        if is_old {
            self.input_duplicate(start, end);
        } else if segment.length() > 0 && self.ending.is_none() && !self.connection.state.peer_has_finished()
        {
            if let Some(pointer @ 1..) = segment.urgent {
                self.input_urgent(start + i64::from(pointer) - 1);
            }
            self.input_data(start, segment);
        }
    }

    /// Only a byte that has not yet arrived can become urgent.
    fn input_urgent(&mut self, offset: i64) {
        let Ok(missing) = usize::try_from(offset - self.connection.received) else { return };
        if self.buffers.advance_mark(self.id, missing, &self.socket.options) {
            self.news |= Ready::MARKED;
        }
    }

    fn input_ack(&mut self, ack: i64, segment: &Segment) {
        let fin_acknowledged = self.connection.state.is_finishing() && ack > self.written();
        let may_send_more = !self.owes_reset() || self.finishes_answer();
        let connection = &mut self.connection;
        let window = i64::from(segment.window) << connection.peer_shift.unwrap_or(0);
        let opens_window = ack + window > connection.peer_edge;
        if may_send_more {
            connection.peer_edge = connection.peer_edge.max(ack + window);
        }
        connection.largest_peer_window = connection.largest_peer_window.max(window);

        if ack >= connection.acked {
            self.unsaved.is_peer_full = window == 0;
        }

        let newly_acked = (ack - connection.acked).max(0);
        connection.acked += newly_acked;
        let blocks = segment.sacks.iter().flatten();
        let blocks = blocks.map(|(start, end)| connection.offset(*start)..connection.offset(*end));
        let progress = self.unsaved.flight.acknowledge(connection.acked, blocks, self.now) || newly_acked > 0;
        let is_duplicate_ack = ack == connection.acked && segment.length() == 0 && !opens_window;
        if !connection.sack && (progress || is_duplicate_ack) {
            self.unsaved.flight.infer_without_sack(progress);
        }

        if progress || (opens_window && self.unsaved.flight.is_empty()) {
            self.heard_progress();
        } else if window == 0 || self.unsaved.flight.is_empty() {
            self.heard_peer(window != 0);
        }
        self.free_outgoing(newly_acked as usize);
        if fin_acknowledged {
            self.input_ack_of_fin();
        }
    }

    fn free_outgoing(&mut self, count: usize) {
        // The limit may have been tight when the writer was turned away.
        let least_limit = self.buffers.outgoing_limit(self.socket.options.send_buffer).min(TIGHT_BUFFER);
        let writer_may_wait = !has_room_to_write(self.buffers.outgoing(self.id).len(), least_limit);
        self.buffers.consume_outgoing(self.id, count);
        let limit = self.buffers.outgoing_limit(self.socket.options.send_buffer);
        if count > 0 && writer_may_wait && has_room_to_write(self.buffers.outgoing(self.id).len(), limit) {
            self.news |= Ready::WRITE;
        }
    }

    fn input_ack_of_fin(&mut self) {
        if self.connection.state == State::FinWait1 {
            self.connection.state = State::FinWait2;
            if self.socket.owner == Owner::Nobody {
                self.news |= Ready::HANGUP;
            }
        } else {
            self.connection.state = State::TimeWait;
            self.ending = Some(Ending::Orderly);
        }
    }

    /// A probe, or data that we already have.
    fn input_duplicate(&mut self, start: i64, end: i64) {
        if start == end {
            return self.ack_soon();
        }
        self.unsaved.reassembly.duplicate = Some(start..end);
        self.ack_now();
    }

    fn input_data(&mut self, start: i64, segment: &Segment) {
        let end = start + segment.payload.len() as i64;
        let nobody_reads = self.socket.read_shut && self.connection.state != State::Established
            || self.socket.owner == Owner::Nobody;
        if nobody_reads && end > start.max(self.connection.received) {
            // Otherwise it gets no ACK, and so comes again.
            if !self.has_last_words() {
                self.abort(Error::ConnectionReset);
            }
            return;
        }
        let connection = &mut self.connection;
        if segment.control == Control::Fin && end <= connection.edge {
            connection.peer_fin = Some(end);
        }
        let wanted = start.max(connection.received)..end.min(connection.edge);
        self.unsaved.arrivals += 1;
        if wanted.is_empty() || !self.has_memory_for(wanted.start) {
            self.ack_now();
        } else {
            let bytes = &segment.payload[(wanted.start - start) as usize..(wanted.end - start) as usize];
            self.unsaved.history.data_received = self.now;
            if wanted.start == self.connection.received {
                self.input_in_order(bytes);
            } else {
                self.input_early(wanted.start, bytes);
            }
        }
        if self.connection.peer_fin == Some(self.connection.received) {
            self.input_fin();
        }
    }

    /// A window once offered can't be taken back, so when memory is tight, data is dropped instead.
    fn has_memory_for(&self, offset: i64) -> bool {
        let ahead = (offset - self.connection.received) as usize;
        self.buffers.honours_window(self.id) || self.buffers.incoming(self.id).len() + ahead < TIGHT_BUFFER
    }

    fn input_in_order(&mut self, bytes: &[u8]) {
        self.buffers.push_incoming(self.id, bytes);
        self.connection.received += bytes.len() as i64;
        if self.unsaved.reassembly.has_gap() {
            self.join_early();
            self.ack_now();
        }
        let connection = &self.connection;
        let segment_size = i64::from(connection.segment_size);
        if connection.received - connection.announced >= 2 * segment_size || self.is_window_closed() {
            self.ack_now();
        }
        self.ack_in(super::timers::UNREAD_ACK_DELAY);
        if self.buffers.is_readable(self.id, &self.socket.options) {
            self.news |= Ready::READ;
        }
        if self.buffers.urgent_byte(self.id).is_ok() {
            self.news |= Ready::URGENT;
        }
    }

    fn join_early(&mut self) {
        let end = self.unsaved.reassembly.join(self.connection.received);
        let pieces = self.buffers.take_early(self.id, end);
        self.unsaved.reassembly.forget_pieces(pieces.len());
        for (offset, bytes) in pieces {
            let new = bytes.get((self.connection.received - offset) as usize..).unwrap_or_default();
            self.buffers.push_incoming(self.id, new);
            self.connection.received += new.len() as i64;
        }
    }

    fn input_early(&mut self, offset: i64, bytes: &[u8]) {
        self.ack_now();
        if self.unsaved.reassembly.is_full(self.buffers.has_room_for_early()) {
            return;
        }
        for part in self.unsaved.reassembly.insert(offset..offset + bytes.len() as i64) {
            let new = &bytes[(part.start - offset) as usize..(part.end - offset) as usize];
            self.buffers.insert_early(self.id, part.start, new);
        }
    }

    fn input_fin(&mut self) {
        self.connection.received += 1;
        self.news |= Ready::READ | Ready::READ_HANGUP;
        self.ack_now();
        match self.connection.state {
            State::Established => self.connection.state = State::CloseWait,
            State::FinWait1 => {
                self.connection.state = State::Closing;
                self.news |= Ready::HANGUP;
            }
            _ => self.ending = Some(Ending::Orderly),
        }
    }
}
