//! One TCP connection: what is saved of it, what is not, and the [`Stream`] that works on both.
//!
//! Positions in either direction are *offsets* from the initial sequence number, so they never wrap.
//! The SYN is at 0 and the first byte at 1.

mod attendance;
mod autotuning;
mod calling;
mod congestion;
mod flight;
mod input;
mod last_words;
mod output;
mod reassembly;
mod reminders;
mod stale;
mod statistics;
mod timers;
mod timestamps;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use state::{Leaf, Moment};

pub use self::attendance::Absentee;
use self::autotuning::Autotuning;
use self::flight::Flight;
use self::reassembly::Reassembly;
use self::reminders::Reminder;
use self::stale::{KeptBack, Presence};
pub use self::statistics::Statistics;
pub(crate) use self::statistics::{Histories, History};
use self::timers::Retries;
use crate::buffers::Buffers;
use crate::packet::{Control, Route, Segment, TIMESTAMPS, Timestamps};
use crate::socket::Socket;
use crate::{Error, Ready, SocketId, State};

/// Our window scale, which is enough for the largest buffer.
const WINDOW_SHIFT: u8 = 7;
/// What a peer takes that names no segment size (RFC 9293, 3.7.1).
pub(crate) const DEFAULT_SEGMENT: u16 = 536;
/// A peer may not make us send more headers than data.
pub(crate) const LEAST_SEGMENT: u16 = 64;

/// All that a peer may rely on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Connection {
    pub state: State,
    pub route: Route,
    /// The most data in one of ours, beside any timestamps.
    pub segment_size: u16,
    sack: bool,
    /// `None` if the peer doesn't scale windows, in which case neither do we.
    peer_shift: Option<u8>,
    /// When a segment last came or went.
    pub last_active: Moment,

    isn: u32,
    acked: i64,
    sent: i64,
    /// The end of the peer's window. It never moves back, so old ACKs can't close it.
    peer_edge: i64,
    largest_peer_window: i64,
    /// The end of the last urgent byte that we were given to send.
    urgent_end: i64,

    pub peer_isn: u32,
    received: i64,
    /// What our latest ACK said.
    announced: i64,
    /// The end of the window that we have offered.
    edge: i64,
    /// Where the peer's FIN is, once seen.
    peer_fin: Option<i64>,
}

impl Connection {
    pub fn connecting(route: Route, isn: u32, segment_size: u16, now: Moment) -> Self {
        Self {
            state: State::SynSent,
            route,
            segment_size,
            sack: true,
            peer_shift: Some(0),
            last_active: now,
            isn,
            acked: 0,
            sent: 0,
            peer_edge: 1,
            largest_peer_window: 0,
            urgent_end: 0,
            peer_isn: 0,
            received: 0,
            announced: 0,
            edge: 0,
            peer_fin: None,
        }
    }

    /// Takes the peer's SYN and its options.
    pub fn synchronize(&mut self, syn: &Segment) {
        self.state = State::SynReceived;
        self.segment_size =
            self.segment_size.min(syn.max_segment.unwrap_or(DEFAULT_SEGMENT).max(LEAST_SEGMENT));
        self.segment_size -= if syn.timestamps.is_some() { TIMESTAMPS } else { 0 };
        self.sack = syn.sack_permitted;
        self.peer_shift = syn.window_shift;
        self.largest_peer_window = syn.window.into();
        self.peer_edge = 1 + self.largest_peer_window;
        self.peer_isn = syn.seq;
        self.received = 1;
        self.edge += 1;
    }

    /// For a SYN-ACK that was sent with no connection behind it, from a socket that buffers `room` bytes.
    pub fn note_syn_sent(&mut self, room: usize) {
        (self.sent, self.announced) = (1, self.received);
        self.edge = self.received + room.min(u16::MAX.into()) as i64;
    }

    /// Our SYN or SYN-ACK.
    pub fn syn(&self, timestamps: Option<Timestamps>) -> Segment<'static> {
        let are_agreed = timestamps.is_some() && self.state != State::SynSent;
        Segment {
            timestamps,
            window: (self.edge - self.received).clamp(0, u16::MAX.into()) as u16,
            max_segment: Some(self.segment_size + if are_agreed { TIMESTAMPS } else { 0 }),
            window_shift: self.peer_shift.map(|_| WINDOW_SHIFT),
            sack_permitted: self.sack,
            ..Segment::bare(Control::Syn, self.isn, (self.state != State::SynSent).then(|| self.next_ack()))
        }
    }

    /// Whether the handshake is done, and the peer has sent nothing since.
    pub fn is_silent(&self) -> bool {
        self.state == State::Established && self.received == 1
    }

    /// Whether our FIN has yet to leave, and nothing is on its way: the peer's window is closed.
    pub fn is_held_up(&self) -> bool {
        self.state.is_finishing() && self.acked == self.sent
    }

    /// The sequence number of our next new byte.
    pub fn next_seq(&self) -> u32 {
        self.seq(self.sent)
    }

    /// It lies before the peer's window, however far that has gone on without this state.
    pub fn keep_alive_of_orphan(&self) -> Segment<'static> {
        Segment { window: 1, ..Segment::bare(Control::None, self.seq(self.acked - 1), Some(self.next_ack())) }
    }

    /// The sequence number that we expect next.
    pub fn next_ack(&self) -> u32 {
        self.peer_seq(self.received)
    }

    /// Whether bytes have come since our last ACK.
    pub fn has_unannounced(&self) -> bool {
        self.announced < self.received
    }

    /// Whether the peer has acknowledged any of our bytes.
    pub fn has_been_used(&self) -> bool {
        self.acked > 1
    }

    /// Without the SYN and the FIN.
    pub fn bytes_received(&self) -> u64 {
        (self.received - 1 - i64::from(self.state.peer_has_finished())).max(0) as u64
    }

    /// How far both directions have come together.
    pub fn progress(&self) -> u64 {
        (self.received + self.acked) as u64
    }

    /// Whether an ordinary segment's numbers are this connection's.
    fn is_acceptable(&self, segment: &Segment) -> bool {
        segment.ack.is_some_and(|ack| self.may_be_acknowledged(self.offset(ack))) && self.is_in_reach(segment)
    }

    /// Whether the segment's sender has taken another SYN-ACK than ours, for the same SYN.
    pub fn is_mistaken_about(&self, segment: &Segment) -> bool {
        let is_ordinary = !matches!(segment.control, Control::Syn | Control::Rst) && segment.ack.is_some();
        self.state == State::SynReceived
            && is_ordinary
            && self.peer_offset(segment.seq) == 1
            && !self.is_acceptable(segment)
    }

    fn may_be_acknowledged(&self, offset: i64) -> bool {
        ((self.acked - self.largest_peer_window).max(1)..=self.sent).contains(&offset)
    }

    /// Whether a segment lies between the peer's SYN and the end of our window.
    fn is_in_reach(&self, segment: &Segment) -> bool {
        let start = self.peer_offset(segment.seq);
        start <= self.edge.max(self.received) && start + segment.length() as i64 >= 1
    }

    pub fn is_unacknowledged(&self, seq: u32) -> bool {
        (self.acked..self.sent).contains(&self.offset(seq))
    }

    fn seq(&self, offset: i64) -> u32 {
        self.isn.wrapping_add(offset as u32)
    }

    fn peer_seq(&self, offset: i64) -> u32 {
        self.peer_isn.wrapping_add(offset as u32)
    }

    /// The nearest offset in our stream with this sequence number.
    fn offset(&self, seq: u32) -> i64 {
        self.acked + i64::from(seq.wrapping_sub(self.seq(self.acked)) as i32)
    }

    fn peer_offset(&self, seq: u32) -> i64 {
        self.received + i64::from(seq.wrapping_sub(self.next_ack()) as i32)
    }

    /// The offset of the first byte in the outgoing buffer.
    fn buffer_start(&self) -> i64 {
        self.acked.max(1)
    }
}

/// When the peer is owed an ACK.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum AckDue {
    Now,
    By(Moment),
    Never,
}

/// What a connection can do without: after loading, it starts afresh from cautious guesses.
#[derive(Debug)]
pub(crate) struct Unsaved {
    flight: Flight,
    reassembly: Reassembly,
    retries: Retries,
    autotuning: Autotuning,
    ack_due: AckDue,
    /// Segments with data since our last ACK.
    arrivals: usize,
    /// Whether another connection's SYN has come since then, or bytes that the peer may have given up.
    is_challenged: bool,
    presence: Presence,
    reminder: Option<Reminder>,
    /// How much had been received and sent at the last one.
    reminded_at: Option<(i64, i64)>,
    kept_back: Option<Box<KeptBack>>,
    /// Whether the peer's last window was zero. It may have offered more before, and dropped what came.
    is_peer_full: bool,
    /// When a reset that is owed goes, whatever is still unacknowledged.
    reset_at: Option<Moment>,
    /// Until when `TCP_CORK` may hold back a partial segment.
    corked_until: Option<Moment>,
    /// This connection's entry in the stack's timers.
    pub deadline: Option<Moment>,
    pub timer: Leaf,
    /// Whether the stack has it among those with output.
    pub is_due: bool,
    pub history: History,
    pub was_read_to_end: bool,
    /// When [`Stack::ask_peers`](crate::Stack::ask_peers) first probed the peer, until that has caught up.
    asked_at: Option<Moment>,
    pub exchange: crate::timing::Exchange,
    /// If it has timestamps, or offers them: what it echoes until its handshake is surely over.
    pub first_echo: Option<u32>,
}

impl Unsaved {
    pub fn new(id: SocketId, connection: &Connection, buffers: &Buffers) -> Self {
        let owes_ack = connection.has_unannounced();
        let window = (connection.edge - connection.received).max(0) as usize;
        Self {
            flight: Flight::presuming_lost(connection.acked..connection.sent, connection.segment_size),
            reassembly: Reassembly::of(buffers.early(id)),
            retries: Retries::default(),
            autotuning: Autotuning::new(buffers.incoming(id).len() + window),
            ack_due: if owes_ack { AckDue::Now } else { AckDue::Never },
            arrivals: 0,
            is_challenged: false,
            presence: Presence::default(),
            reminder: None,
            reminded_at: None,
            kept_back: None,
            is_peer_full: false,
            reset_at: None,
            corked_until: None,
            deadline: None,
            timer: Leaf::default(),
            is_due: false,
            history: History::presumed(connection),
            was_read_to_end: false,
            asked_at: None,
            exchange: Default::default(),
            first_echo: None,
        }
    }

    /// Of each segment's headers, beyond the least.
    pub fn options_length(&self) -> u16 {
        self.first_echo.map_or(0, |_| TIMESTAMPS)
    }

    pub fn round_trip(&self) -> Duration {
        self.flight.round_trip.smoothed()
    }

    pub fn has_stalled(&self) -> bool {
        self.retries.has_stalled()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ending {
    /// Both FINs are acknowledged, or will be by one last ACK.
    Orderly,
    ResetByPeer(Error),
    /// We tell the peer with a reset.
    Aborted(Error),
    /// The peer is not there to be told.
    Abandoned(Error),
}

/// A connection with everything that it touches, for the length of one event.
pub(crate) struct Stream<'a> {
    pub id: SocketId,
    pub now: Moment,
    /// Time before this was not ours to count against the peer.
    pub resumed: Moment,
    /// See [`Stack::set_input_delayed`](crate::Stack::set_input_delayed).
    pub is_input_delayed: bool,
    pub socket: &'a Socket,
    pub connection: Connection,
    pub unsaved: &'a mut Unsaved,
    pub buffers: &'a mut Buffers,
    /// What the program's waiters should hear.
    pub news: Ready,
    pub ending: Option<Ending>,
}

impl Stream<'_> {
    /// Queues bytes for which the caller has found room.
    pub fn write(&mut self, bytes: &[u8]) {
        self.buffers.push_outgoing(self.id, bytes);
        if self.socket.options.cork {
            self.unsaved.corked_until.get_or_insert(self.now + timers::CORK_LIMIT);
        }
    }

    /// Makes the last byte that was written urgent.
    pub fn mark_urgent(&mut self) {
        self.connection.urgent_end = self.written();
    }

    /// Queues our FIN.
    pub fn finish(&mut self) {
        self.connection.state = match self.connection.state {
            State::Established => State::FinWait1,
            State::CloseWait => State::LastAck,
            other => other,
        };
    }

    pub fn abort(&mut self, error: Error) {
        if self.unsaved.is_peer_full {
            // It would ignore a reset from beyond its window.
            self.give_up_beyond(self.connection.acked);
        }
        let unknown_to_peer = self.connection.state == State::SynSent;
        self.ending = Some(if unknown_to_peer { Ending::Abandoned(error) } else { Ending::Aborted(error) });
    }

    /// The path takes only smaller segments, so those in flight are lost.
    pub fn shrink_segments(&mut self, size: u16) {
        let (connection, size) = (&mut self.connection, size - self.unsaved.options_length());
        if size < connection.segment_size {
            connection.segment_size = size;
            self.unsaved.flight = Flight::presuming_lost(connection.acked..connection.sent, size);
        }
    }

    pub fn ack_now(&mut self) {
        self.unsaved.ack_due = AckDue::Now;
    }

    /// A bare ACK costs an epoch, so it waits a little for an answer to ride on.
    fn ack_soon(&mut self) {
        self.ack_in(timers::ACK_DELAY);
    }

    fn ack_in(&mut self, delay: Duration) {
        self.ack_within(if self.connection.route.is_internal() { Duration::ZERO } else { delay });
    }

    pub fn ack_within(&mut self, delay: Duration) {
        let due = if delay.is_zero() { AckDue::Now } else { AckDue::By(self.now + delay) };
        self.unsaved.ack_due = self.unsaved.ack_due.min(due);
    }

    /// The offset after the last byte written, which is where a FIN goes.
    fn written(&self) -> i64 {
        self.connection.buffer_start() + self.buffers.outgoing(self.id).len() as i64
    }
}
