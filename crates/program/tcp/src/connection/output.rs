//! The segments that a connection has to send.

use std::ops::Range;

use super::{AckDue, Stream, WINDOW_SHIFT};
use crate::packet::{Control, Segment};
use crate::{Mark, State};

/// Enough for a peer without SACK to count three duplicates.
const MAX_REPEATED_ACKS: usize = 4;

type Emit<'a> = &'a mut dyn FnMut(&Segment);

impl Stream<'_> {
    pub fn has_output(&self) -> bool {
        self.owes_ack()
            || self.unsaved.retries.probe_is_due()
            || self.unsaved.flight.can_resend()
            || self.next_new().is_some()
    }

    fn owes_ack(&self) -> bool {
        self.unsaved.ack_due == AckDue::Now && !self.connection.state.is_opening()
    }

    /// Returns whether any of the segments calls for an answer, so that its release matters.
    pub fn output(&mut self, mark: Mark, emit: Emit) -> bool {
        if !self.has_output() {
            return false;
        }
        let (was_closed, window) = (self.is_window_closed(), self.offer_window());
        let mut asked = false;
        let mut from = 0;
        while let Some(range) = self.unsaved.flight.resend(from, mark) {
            from = range.end;
            self.unsaved.history.resent = self.unsaved.history.resent.wrapping_add(1);
            self.emit_range(range, window, emit);
            asked = true;
        }
        while let Some(range) = self.next_new() {
            if range.start < self.written() {
                self.unsaved.history.data_sent = self.now;
            }
            self.connection.sent = range.end;
            self.unsaved.flight.send(range.clone(), mark);
            self.emit_range(range, window, emit);
            asked = true;
        }
        if self.owes_ack() {
            self.emit_acks(window, asked, emit);
        }
        let is_probing = self.unsaved.retries.send_probe(mark);
        if std::mem::take(&mut self.unsaved.is_challenged) || is_probing {
            // An old sequence number draws an ACK, with the peer's present window.
            emit(&self.segment(Control::None, self.place_of_bare(self.connection.acked - 1), window));
            asked |= is_probing;
        } else if !asked {
            self.remind_later();
        }
        if asked {
            self.unsaved.reminder = None;
        } else if was_closed && !self.is_window_closed() {
            self.remind_in(super::stale::PROBE_EVERY);
        }
        self.connection.announced = self.connection.received;
        self.connection.last_active = self.now;
        (self.unsaved.ack_due, self.unsaved.arrivals) = (AckDue::Never, 0);
        asked
    }

    /// A segment that draws an ACK, and that no timer takes notice of.
    pub(super) fn probe(&mut self) -> Segment<'static> {
        let window = self.offer_window();
        self.segment(Control::None, self.place_of_bare(self.connection.acked - 1), window)
    }

    /// The offset after all that there is to send, with the SYN and the FIN.
    pub(super) fn stream_end(&self) -> i64 {
        match self.connection.state {
            State::FinWait2 | State::TimeWait => self.connection.sent,
            state => self.written() + i64::from(state.is_finishing()),
        }
    }

    /// The next segment that has never been sent, if the windows allow one.
    pub(super) fn next_new(&self) -> Option<Range<i64>> {
        let (connection, flight) = (&self.connection, &self.unsaved.flight);
        let full = connection.sent + i64::from(connection.segment_size);
        let stream_end = self.sendable_end();
        let end = full.min(stream_end).min(connection.peer_edge);
        let corked = self.socket.options.cork && self.unsaved.corked_until.is_some();
        let worthwhile = match end {
            _ if end == full => true,
            _ if end == stream_end => !corked || connection.state.is_finishing(),
            // A sliver of window: more of it will come with the next ACK, if one is coming.
            _ => flight.is_empty(),
        };
        (end > connection.sent && worthwhile && flight.has_room()).then_some(connection.sent..end)
    }

    fn segment(&self, control: Control, offset: i64, window: u16) -> Segment<'static> {
        let connection = &self.connection;
        let ack = (connection.state != State::SynSent).then(|| connection.next_ack());
        Segment {
            window,
            timestamps: self.timestamps(),
            ..Segment::bare(control, connection.seq(offset), ack)
        }
    }

    fn emit_range(&self, range: Range<i64>, window: u16, emit: Emit) {
        let connection = &self.connection;
        if range.start == 0 {
            return emit(&connection.syn(self.timestamps()));
        }
        let control = match range.end - self.written() {
            1.. => Control::Fin,
            0 => Control::Psh,
            _ => Control::None,
        };
        let urgent = u16::try_from(connection.urgent_end - range.start).ok().filter(|&pointer| pointer > 0);
        let header = Segment { urgent, ..self.segment(control, range.start, window) };
        let (skipped, length) = (range.start - connection.buffer_start(), range.end - range.start);
        match self.buffers.outgoing(self.id).slices(skipped as usize, length as usize) {
            [payload, []] | [[], payload] => emit(&Segment { payload, ..header }),
            pieces => emit(&Segment { payload: &pieces.concat(), ..header }),
        }
    }

    fn emit_acks(&mut self, window: u16, already_acked: bool, emit: Emit) {
        let blocks = self.early_blocks();
        let connection = &self.connection;
        let ack = self.segment(Control::None, self.place_of_bare(connection.sent), window);
        let mut count = usize::from(already_acked);
        for some in blocks.chunks(ack.sacks.len()).filter(|_| connection.sack) {
            let numbered =
                |block: &Range<i64>| (connection.peer_seq(block.start), connection.peer_seq(block.end));
            emit(&Segment { sacks: std::array::from_fn(|index| some.get(index).map(numbered)), ..ack });
            count += 1;
        }
        // One ACK stands for an epoch's arrivals, and losing it would leave the peer to its timer.
        let most = if !connection.sack && self.unsaved.reassembly.has_gap() { MAX_REPEATED_ACKS } else { 2 };
        let wanted = if connection.route.is_internal() { 1 } else { self.unsaved.arrivals.clamp(1, most) };
        (count..wanted).for_each(|_| emit(&ack));
    }

    /// What has come ahead of a gap. A FIN counts: it may be all that the peer's tail probe brings.
    fn early_blocks(&mut self) -> Vec<Range<i64>> {
        let mut blocks = self.unsaved.reassembly.blocks();
        if let Some(fin) = self.connection.peer_fin.filter(|fin| *fin > self.connection.received) {
            match blocks.iter_mut().find(|block| block.end == fin) {
                Some(block) => block.end += 1,
                None => blocks.push(fin..fin + 1),
            }
        }
        blocks
    }

    /// The window that the buffer has room for, unless that is too small to be worth offering.
    fn free_window(&self) -> i64 {
        let limit = self.receive_limit();
        let free = limit.saturating_sub(self.buffers.incoming(self.id).len());
        let worthwhile = free >= usize::from(self.connection.segment_size).min(limit / 2);
        if worthwhile { (free as i64).min(i64::from(u16::MAX) << self.window_shift()) } else { 0 }
    }

    pub(super) fn is_window_closed(&self) -> bool {
        self.connection.edge - self.connection.received < i64::from(self.connection.segment_size)
    }

    fn window_shift(&self) -> u8 {
        let scaled = self.connection.peer_shift.is_some() && !self.connection.state.is_opening();
        if scaled { WINDOW_SHIFT } else { 0 }
    }

    /// Moves our window's edge as far as it can go, and returns the header's field for it.
    fn offer_window(&mut self) -> u16 {
        let (free, shift) = (self.free_window(), self.window_shift());
        let connection = &mut self.connection;
        connection.edge = connection.edge.max(connection.received + free);
        ((connection.edge - connection.received) >> shift).min(u16::MAX.into()) as u16
    }

    /// After a read: tells the peer, if that at least doubles its window, or if it has had no ACK for those bytes.
    pub fn reconsider_window(&mut self) {
        if self.unsaved.arrivals > 0 {
            self.ack_soon();
        }
        let connection = &self.connection;
        let offered = connection.edge - connection.received;
        let expects_data = !connection.state.is_opening() && !connection.state.peer_has_finished();
        if !expects_data || self.free_window() <= 2 * offered {
            return;
        }
        if offered < 2 * i64::from(connection.segment_size) {
            self.ack_now();
        } else if connection.received > 1 {
            self.ack_soon();
        }
    }
}
