//! A connection's deadlines.
//!
//! The wait for an answer starts when the question is released, and it stops when the timer fires,
//! until the next attempt is released in turn. So however long output is held, that time is not
//! taken for loss and doesn't count towards giving up. Nor does any time in which the stack is cut off.
//! And nobody is given up while its answer may be among the input that the primary delays.

use std::time::Duration;

use state::Moment;

use super::{AckDue, Ending, Stream};
use crate::socket::Owner;
use crate::{Error, Mark, Options, State};

pub(super) const ACK_DELAY: Duration = Duration::from_millis(5);
/// A program that has yet to read a request is only behind, and a packet more would put the machine further behind.
pub(super) const UNREAD_ACK_DELAY: Duration = Duration::from_millis(20);
pub(super) const CORK_LIMIT: Duration = Duration::from_millis(200);

const TAIL_PROBES: u8 = 2;
const LEAST_PROBE_WAIT: Duration = Duration::from_millis(5);
/// A peer may sit on the ACK of a lone segment: Linux does for 40 ms, and a gateway for 20 more.
const PEER_ACK_DELAY: Duration = Duration::from_millis(70);
const REORDERING_SLACK: Duration = Duration::from_millis(1);

/// Timeouts back off only after this many, so that a gateway's failure costs no more than it lasts.
const BRISK_TIMEOUTS: u8 = 8;
const BRISK_WAIT: Duration = Duration::from_millis(400);
const LONGEST_WAIT: Duration = Duration::from_secs(30);
/// Until a peer has been silent for this long, data and probes are sent often enough for the promised stall.
const LONGEST_OUTAGE: Duration = Duration::from_secs(120);
const OUTAGE_WAIT: Duration = Duration::from_secs(2);

const HANDSHAKE_LIMIT: Duration = Duration::from_secs(120);
const SILENCE_LIMIT: Duration = Duration::from_secs(15 * 60);
/// The first tries may go to a gateway that has just failed. Another has been found within this time.
const LEAST_LIMIT: Duration = Duration::from_secs(1);
/// For the same reason: only a repeat is tried through other gateways.
const LEAST_KEEP_ALIVES: u8 = 2;
/// How long a closed socket waits for the peer's FIN.
const ORPHAN_LIMIT: Duration = Duration::from_secs(60);

/// A segment without data that asks whether the peer is there, and what its window is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Probe {
    #[default]
    None,
    Due,
    Held(Mark),
}

/// How long, and how often, the peer has failed to answer.
#[derive(Debug, Default)]
pub(super) struct Retries {
    waiting_since: Option<Moment>,
    tail_probes: u8,
    timeouts: u8,
    silence: Duration,
    /// How long its window has been closed, up to the last time that it said so.
    refusal: Duration,
    keep_alives: u8,
    probe: Probe,
}

impl Retries {
    /// Whether the peer has taken nothing for a whole timeout.
    pub fn is_overdue(&self) -> bool {
        self.timeouts > 0
    }

    /// Whether it has taken nothing for longer than a gateway's failure may last, which is about 3 s.
    pub fn has_stalled(&self) -> bool {
        self.timeouts >= BRISK_TIMEOUTS
    }

    pub fn has_repeated(&self) -> bool {
        self.tail_probes > 0 || self.is_overdue()
    }

    /// When the next keep-alive is due. On Linux a user timeout takes the place of their count (`tcp(7)`).
    /// Here it only lengthens the wait, or the one answer that a dying gateway loses would end a sound connection.
    fn is_peer_dead(&self, options: &Options) -> bool {
        let silence = Duration::from_secs(options.keep_idle_seconds.into()) + self.silence;
        self.keep_alives >= options.keep_count.max(LEAST_KEEP_ALIVES)
            && options.user_timeout.is_none_or(|it| silence >= it)
    }

    /// The silence since its last word doesn't count: it may have made room, and said so to a dying gateway.
    fn has_refused_too_long(&self, options: &Options) -> bool {
        options.user_timeout.is_some_and(|limit| self.refusal >= limit)
    }

    /// How many timeouts there have been, and how many keep-alives.
    pub fn unanswered(&self) -> [u8; 2] {
        [self.timeouts, self.keep_alives]
    }

    pub fn probe_is_due(&self) -> bool {
        self.probe == Probe::Due
    }

    /// Returns whether a probe goes out with this cut.
    pub fn send_probe(&mut self, mark: Mark) -> bool {
        let due = self.probe_is_due();
        if due {
            self.probe = Probe::Held(mark);
        }
        due
    }
}

#[derive(Clone, Copy, Debug)]
enum Timer {
    Reordering,
    TailProbe,
    Retransmission,
    ClosedWindow,
    KeepAlive,
    Orphan,
}

impl Stream<'_> {
    /// The peer has taken more of our data, or made room for it.
    pub(super) fn heard_progress(&mut self) {
        let waiting_since = self.unsaved.flight.awaits_ack().then_some(self.now);
        self.unsaved.retries = Retries { waiting_since, ..Retries::default() };
        if self.unsaved.reset_at.is_some() && self.finishes_answer() {
            self.unsaved.reset_at = None;
        }
    }

    /// The peer is alive, though it takes nothing.
    pub(super) fn heard_peer(&mut self, has_room: bool) {
        let retries = &mut self.unsaved.retries;
        let silence = std::mem::take(&mut retries.silence);
        retries.refusal = if has_room { Duration::ZERO } else { retries.refusal + silence };
        if retries.keep_alives > 0 {
            *retries = Retries::default();
        }
    }

    pub fn release(&mut self, mark: Mark) {
        let (flight, retries) = (&mut self.unsaved.flight, &mut self.unsaved.retries);
        flight.release(mark, self.now);
        if matches!(retries.probe, Probe::Held(held) if held <= mark) {
            retries.probe = Probe::None;
            retries.waiting_since = Some(self.now);
        } else if retries.waiting_since.is_none() && flight.awaits_ack() {
            retries.waiting_since = Some(self.now);
        }
    }

    /// Brings the timers in line with what has happened, and returns the first deadline.
    pub fn next_deadline(&mut self) -> Option<Moment> {
        let blocked = self.is_blocked();
        let (flight, retries) = (&self.unsaved.flight, &mut self.unsaved.retries);
        if blocked && retries.probe == Probe::None {
            retries.waiting_since.get_or_insert(self.now);
        } else if !flight.is_empty() && !flight.awaits_ack() {
            retries.waiting_since = None;
        }
        let ack = match self.unsaved.ack_due {
            AckDue::By(deadline) => Some(deadline),
            AckDue::Now | AckDue::Never => None,
        };
        let probe = self.unsaved.kept_back.as_ref().map(|kept| kept.next_probe);
        [
            ack,
            probe,
            self.unsaved.reminder.map(|it| it.due),
            self.unsaved.corked_until,
            self.unsaved.reset_at,
            self.timer().map(|(deadline, _)| deadline),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Whether there is more to send, and no ACK on its way that could open the peer's window.
    fn is_blocked(&self) -> bool {
        let connection = &self.connection;
        self.unsaved.flight.is_empty()
            && connection.sent >= connection.peer_edge
            && self.stream_end() > connection.sent
    }

    fn timer(&self) -> Option<(Moment, Timer)> {
        let (flight, retries) = (&self.unsaved.flight, &self.unsaved.retries);
        if self.is_taken_back() {
            return None;
        }
        if flight.is_empty() && !self.is_blocked() {
            return self.idle_timer();
        }
        let since = retries.waiting_since?;
        let round_trip = flight.round_trip.smoothed();
        let may_probe = retries.tail_probes < TAIL_PROBES && retries.timeouts == 0;
        if retries.has_refused_too_long(&self.socket.options) {
            return Some((since, Timer::ClosedWindow));
        } else if flight.is_empty() {
            return Some((self.next_window_probe(since), Timer::ClosedWindow));
        }
        let (wait, timer) = if flight.is_overtaken() {
            (round_trip / 2 + REORDERING_SLACK, Timer::Reordering)
        } else if may_probe && !self.connection.state.is_opening() {
            let lone = flight.travelling_bytes() < 2 * i64::from(self.connection.segment_size);
            let slack = if lone && retries.tail_probes == 0 { PEER_ACK_DELAY } else { LEAST_PROBE_WAIT };
            (round_trip * 2 + slack, Timer::TailProbe)
        } else {
            (self.backoff(), Timer::Retransmission)
        };
        Some((since + wait, timer))
    }

    /// A reader that stays stuck is probed at the clock's ticks, so that a crowd of them shares its epochs.
    fn next_window_probe(&self, since: Moment) -> Moment {
        let (wait, tick) = (self.backoff(), OUTAGE_WAIT.as_nanos() as u64 / 2);
        let due = since + wait;
        if wait < OUTAGE_WAIT { due } else { Moment(due.0 - due.0 % tick) }
    }

    fn idle_timer(&self) -> Option<(Moment, Timer)> {
        let (options, retries) = (&self.socket.options, &self.unsaved.retries);
        let last_active = self.connection.last_active;
        if self.socket.owner == Owner::Nobody && self.connection.state == State::FinWait2 {
            return Some((last_active.max(self.resumed) + ORPHAN_LIMIT, Timer::Orphan));
        }
        if !options.keep_alive || self.connection.state.is_opening() {
            return None;
        }
        let interval = Duration::from_secs(options.keep_interval_seconds.into());
        let (since, wait) = match retries.keep_alives {
            0 => (last_active, Duration::from_secs(options.keep_idle_seconds.into())),
            _ if options.keep_count >= LEAST_KEEP_ALIVES => (retries.waiting_since?, interval),
            _ => (retries.waiting_since?, interval / LEAST_KEEP_ALIVES.into()),
        };
        Some((since + wait.max(LEAST_LIMIT), Timer::KeepAlive))
    }

    /// Whether the peer could not have answered for some of the time since then. The program's own `connect` is no
    /// peer's connection yet, and must fail in the end.
    pub(super) fn was_cut_off_since(&self, since: Moment) -> bool {
        since < self.resumed
            && !self.connection.route.is_internal()
            && self.connection.state != State::SynSent
    }

    fn backoff(&self) -> Duration {
        let Retries { timeouts, silence, .. } = self.unsaved.retries;
        let is_open = !self.connection.state.is_opening();
        let first = self.unsaved.flight.round_trip.timeout();
        let wait = if timeouts == 0 { first } else { first.max(BRISK_WAIT) };
        let longest = if is_open && silence < LONGEST_OUTAGE { wait.max(OUTAGE_WAIT) } else { LONGEST_WAIT };
        wait.saturating_mul(1 << timeouts.saturating_sub(BRISK_TIMEOUTS).min(16))
            .min(longest.min(LONGEST_WAIT))
    }

    /// Runs the timers that are due.
    pub fn expire(&mut self) {
        let now = self.now;
        if self.unsaved.ack_due <= AckDue::By(now) {
            self.ack_now();
        }
        self.probe_for_kept_back();
        self.remind_if_due();
        self.unsaved.corked_until.take_if(|until| *until <= now);
        let Some((deadline, timer)) = self.timer().filter(|(deadline, _)| *deadline <= now) else { return };

        let is_excused = self.unsaved.retries.waiting_since.is_some_and(|it| self.was_cut_off_since(it));
        let may_have_answered = self.may_have_answered();
        let (flight, retries) = (&mut self.unsaved.flight, &mut self.unsaved.retries);
        if retries.keep_alives > 0 && !matches!(timer, Timer::KeepAlive) {
            // The program has written since, and that has a wait of its own.
            (retries.keep_alives, retries.silence) = (0, Duration::ZERO);
        }
        // Up to the deadline and not up to now: this machine may have been paused meanwhile.
        retries.silence += retries.waiting_since.take().map_or(Duration::ZERO, |since| deadline - since);
        if is_excused {
            // An outage is noticed only after a while, so the waits before this one may have been in vain too.
            (retries.keep_alives, retries.silence) = (0, Duration::ZERO);
        }
        match timer {
            Timer::Reordering => {
                flight.find_losses(1);
                retries.waiting_since = (!flight.can_resend()).then_some(now);
            }
            Timer::TailProbe => {
                retries.tail_probes += 1;
                flight.probe_tail();
            }
            Timer::Retransmission => {
                flight.time_out();
                self.count_timeout();
            }
            Timer::ClosedWindow => {
                retries.probe = Probe::Due;
                self.count_timeout();
            }
            Timer::KeepAlive if retries.is_peer_dead(&self.socket.options) && !may_have_answered => {
                self.abort(Error::TimedOut);
            }
            Timer::KeepAlive => {
                retries.keep_alives = retries.keep_alives.saturating_add(1);
                retries.probe = Probe::Due;
            }
            Timer::Orphan => self.ending = Some(Ending::Abandoned(Error::TimedOut)),
        }
    }

    fn may_have_answered(&self) -> bool {
        self.is_input_delayed && !self.connection.route.is_internal()
    }

    fn count_timeout(&mut self) {
        let may_have_answered = self.may_have_answered();
        let retries = &mut self.unsaved.retries;
        retries.timeouts = retries.timeouts.saturating_add(1);
        let usual = if self.connection.state.is_opening() { HANDSHAKE_LIMIT } else { SILENCE_LIMIT };
        // Its client may think it open, and Linux applies a listener's timeout only once it is.
        let is_half_open =
            self.connection.state.is_opening() && matches!(self.socket.owner, Owner::Listener(_));
        let limit = self.socket.options.user_timeout.filter(|_| !is_half_open).unwrap_or(usual);
        let may_lack_gateway = !self.connection.route.is_internal() && !self.connection.state.is_opening();
        let limit = if may_lack_gateway { limit.max(LEAST_LIMIT) } else { limit };
        if retries.silence >= limit && !may_have_answered
            || retries.has_refused_too_long(&self.socket.options)
        {
            self.ending = Some(Ending::Abandoned(Error::TimedOut));
            // Linux says nothing. But only a reset keeps the primary from delivering a request after all.
            let has_request = self.socket.holds_port && !self.connection.state.is_opening();
            if has_request {
                self.give_up_beyond(self.connection.sent);
            }
            if has_request || self.owes_reset() {
                self.abort(Error::TimedOut);
            }
        }
    }
}
