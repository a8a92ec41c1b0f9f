//! A link's congestion window.
//!
//! Replicas keep queues out of the network themselves: they take turns on their machine's link, and a
//! primary's budget bounds how long its epochs wait. So this window only has to answer real loss. It must not
//! take long to open, since the link that a failover needs has been idle, nor close for a path that reorders,
//! or for one that loses a few packets whatever is sent: on a long path the smallest window carries very little.

use std::any::Any;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory};

use super::doubling::Doubling;
use super::fragments::SMALL_PACKET;

const FIRST_WINDOW: u64 = 1 << 20;
/// For a transfer that clients may be waiting for. Growing to this would take five round trips.
const HURRIED_WINDOW: u64 = 8 << 20;
const SMALLEST_WINDOW: u64 = 128 << 10;
const LARGEST_WINDOW: u64 = 16 << 20;
const AFTER_LOSS: f64 = 0.7;
/// After a loss the window stands still for this many round trips. Otherwise it doubles in each.
const CAREFUL_ROUND_TRIPS: u32 = 4;
/// Loss is taken for the path's own while it is less than one part in this many, and no queue shows.
const STRAY_LOSS: u64 = 10;
/// A path is lossy from one part in this many.
const LOSSY: u64 = 200;
/// From one part in this many, a path gets small packets, until it has lost none for this long.
const TOO_LOSSY_FOR_FRAGMENTS: u64 = 500;
pub(super) const SMALL_PACKETS_FOR: Duration = Duration::from_secs(3);
/// So does one that has been silent for this long, beyond two round trips.
const SILENCE: Duration = Duration::from_millis(150);
/// Those parts are of about this many of the latest bytes.
const REMEMBERED: u64 = 2 << 20;
/// A round trip that is this many times the shortest shows a queue.
const QUEUED: f64 = 1.5;
/// The shortest is forgotten after one or two of these, since a path may become longer for good.
const PERIOD: Duration = Duration::from_millis(500);

/// Shared with the link, which so learns what quinn doesn't tell.
#[derive(Clone)]
pub(super) struct Congestion(Arc<Mutex<State>>);

pub(super) struct State {
    window: u64,
    lost_at: Option<Instant>,
    /// Of the latest bytes: how many were acknowledged, and how many lost.
    fates: (u64, u64),
    has_queue: bool,
    /// The size of packets, and that of those which were sent before the link last went back to small ones.
    packet_size: u16,
    earlier_size: Option<(u16, Instant)>,
    small_packets_until: Option<Instant>,
    singly_until: Option<Instant>,
    /// The shortest round trip of the last period and of this one, and when this one began.
    shortest: Option<([Duration; 2], Instant)>,
    pub doubling: Doubling,
    /// Room for probes, until the next acknowledgement.
    pub extra: u64,
    /// Since when the peer has owed an acknowledgement, and given none.
    pub owed_since: Option<Instant>,
    /// Whether there may be something to send: the window has opened, or a packet was lost.
    pub has_work: bool,
    /// When the latest packet was sent that this acknowledgement covers.
    acknowledged: Option<Instant>,
    /// When a silence ended, until a packet that was sent since then has been acknowledged.
    silence_ended: Option<Instant>,
    /// That packet's round trip, for the link to take. Those before it have timed the silence, and not the path.
    pub round_trip_after_silence: Option<Duration>,
}

impl State {
    fn count(&mut self, acknowledged: u64, lost: u64) {
        let (acknowledged, lost) = (self.fates.0 + acknowledged, self.fates.1 + lost);
        self.fates = if acknowledged + lost > REMEMBERED {
            (acknowledged / 2, lost / 2)
        } else {
            (acknowledged, lost)
        };
    }

    fn note_round_trip(&mut self, now: Instant, round_trip: Duration) {
        let ([last, this], began) = self.shortest.get_or_insert(([round_trip; 2], now));
        if now >= *began + PERIOD {
            (*last, *this, *began) = (*this, round_trip, now);
        }
        *this = round_trip.min(*this);
        self.has_queue = round_trip > (*last).min(*this).mul_f64(QUEUED);
    }

    fn note_loss(&mut self, now: Instant, sent: Instant, lost: u64) {
        let size = self.earlier_size.filter(|(_, until)| sent < *until).map_or(self.packet_size, |it| it.0);
        // The path may have lost only one fragment of each.
        let small = u64::from(SMALL_PACKET);
        let lost = (lost * small / u64::from(size)).max(lost.min(small));
        // A path that loses one datagram in ten loses both copies of one in a hundred.
        self.count(0, if self.doubling.was_on(sent) { lost * STRAY_LOSS } else { lost });
        if self.loses_one_in(STRAY_LOSS) {
            self.doubling.give_up(now);
            self.singly_until = Some(now + SMALL_PACKETS_FOR);
        }
        self.doubling.note_loss(now, self.is_lossy());
        if self.loses_one_in(TOO_LOSSY_FOR_FRAGMENTS) {
            self.small_packets_until = Some(now + SMALL_PACKETS_FOR);
        }
    }

    /// Only an acknowledgement shows a loss, and none comes while all packets are too large for the path.
    pub fn note_silence(&mut self, now: Instant) {
        if self.is_silent(now) {
            self.small_packets_until = Some(now + SMALL_PACKETS_FOR);
            self.singly_until = self.small_packets_until;
        }
    }

    fn is_silent(&self, now: Instant) -> bool {
        let round_trip = self.shortest.map_or(Duration::ZERO, |([last, this], _)| last.max(this));
        self.owed_since.is_some_and(|since| now >= since + SILENCE + 2 * round_trip)
    }

    /// A virtual device passes a run of datagrams on as one large packet, which may be what the path loses.
    pub fn wants_no_runs(&self, now: Instant) -> bool {
        self.singly_until.is_some_and(|until| now < until)
    }

    pub fn wants_small_packets(&self, now: Instant) -> bool {
        self.small_packets_until.is_some_and(|until| now < until)
    }

    pub fn note_small_packets(&mut self, now: Instant) {
        self.earlier_size = Some((std::mem::replace(&mut self.packet_size, SMALL_PACKET), now));
    }

    /// Opens the window, unless the path has ever been found full.
    pub fn hurry(&mut self) {
        if self.lost_at.is_none() {
            self.window = self.window.max(HURRIED_WINDOW);
        }
    }

    /// Whether the path loses so much by itself that nearly every large frame, sent once, must wait for a repair.
    pub fn is_lossy(&self) -> bool {
        self.doubling.is_on() || self.loses_one_in(LOSSY) && !self.is_congested()
    }

    fn is_congested(&self) -> bool {
        self.has_queue || self.loses_one_in(STRAY_LOSS)
    }

    fn loses_one_in(&self, parts: u64) -> bool {
        let (acknowledged, lost) = self.fates;
        lost * parts > acknowledged + lost
    }
}

impl Congestion {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(State {
            window: FIRST_WINDOW,
            lost_at: None,
            fates: (FIRST_WINDOW, 0),
            has_queue: false,
            packet_size: SMALL_PACKET,
            earlier_size: None,
            small_packets_until: None,
            singly_until: None,
            shortest: None,
            doubling: Doubling::default(),
            extra: 0,
            owed_since: None,
            has_work: false,
            acknowledged: None,
            silence_ended: None,
            round_trip_after_silence: None,
        })))
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics with the lock")
    }
}

impl Controller for Congestion {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, app_limited: bool, rtt: &RttEstimator) {
        let mut state = self.state();
        state.silence_ended = state.is_silent(now).then_some(now).or(state.silence_ended);
        state.acknowledged = state.acknowledged.max(Some(sent));
        state.note_round_trip(now, rtt.get());
        state.doubling.note_round_trip(now, now.saturating_duration_since(sent));
        state.count(bytes, 0);
        if !app_limited && state.lost_at.is_none_or(|at| now >= at + rtt.get() * CAREFUL_ROUND_TRIPS) {
            state.window = LARGEST_WINDOW.min(state.window + bytes);
        }
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, app_limited: bool, _: Option<u64>) {
        let mut state = self.state();
        if let Some(sent) = state.acknowledged.take() {
            if state.silence_ended.take_if(|at| sent >= *at).is_some() {
                state.round_trip_after_silence = Some(now.saturating_duration_since(sent));
            }
            (state.owed_since, state.extra) = ((in_flight > 0).then_some(now), 0);
            state.has_work |= !app_limited;
        }
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, _: bool, lost: u64) {
        let mut state = self.state();
        state.has_work = true;
        state.owed_since.get_or_insert(now);
        state.note_loss(now, sent, lost);
        if state.is_congested() && state.lost_at.is_none_or(|at| sent > at) {
            state.window = SMALLEST_WINDOW.max((state.window as f64 * AFTER_LOSS) as u64);
            state.lost_at = Some(now);
        }
    }

    fn on_mtu_update(&mut self, size: u16) {
        self.state().packet_size = size;
    }

    fn window(&self) -> u64 {
        let state = self.state();
        state.window + state.extra
    }

    fn initial_window(&self) -> u64 {
        FIRST_WINDOW
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for Congestion {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}
