//! How many services' questions may be on their way at once, and whose turn is next.
//!
//! Each service asks by its own timer. Thousands together would fill any path, so that the answers came too late to be
//! used, and the asking went on. So answers clock the questions, as ACKs do TCP's segments. The path is shared: a grant
//! for any service shows that all earlier questions have left it, so dead services take no room from the living.
//! To a service, a wait for its turn is no more than a delay on the path. Its timers run on.
//!
//! After a jam, each turn also brings a service's backlog. The window then starts small, and grows only while the path
//! has no queue to speak of.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use state::Moment;
use wire::ServiceId;
use wire::traffic::LONGEST_LEASE;

/// A gateway with no more services than this never keeps a question back.
const SIZE: usize = 64;
const SIZE_AFTER_A_JAM: f32 = 2.0;
/// A queue this long is a jam, if questions wait too.
const JAM: Duration = Duration::from_millis(500);
/// Well short of the 100 ms from which both ends send more because of it.
const HARMLESS: Duration = Duration::from_millis(40);
/// With no later grant, a question counts as lost after twice the queue's length, and at least this.
const LEAST_TIMEOUT: Duration = Duration::from_millis(100);
/// A silence may be a queue that has yet to show, so it lengthens that time too, up to this.
const TIMEOUT_IN_SILENCE: Duration = Duration::from_millis(400);
/// The path's own round trip is the shortest of the last one or two such periods.
const PERIOD: Duration = Duration::from_secs(30);

/// The lowest goes first: a virtual time, as in fair queueing, and then the real one.
type Rank = (Duration, Moment);

pub(crate) struct Window {
    /// When each was sent, in order.
    open: VecDeque<(Moment, ServiceId)>,
    /// The services that wait.
    line: BTreeSet<(Rank, ServiceId)>,
    ranks: FxHashMap<ServiceId, Rank>,
    /// That of the last which has had its turn.
    virtual_time: Duration,
    /// When the latest stamp was made that has come back.
    passed: Moment,
    /// Of this period, and of the one before.
    shortest: [Duration; 2],
    period_ends: Moment,
    /// As of the last answer.
    queue: Duration,
    /// From a jam until no service waits.
    reduced_size: Option<f32>,
}

impl Default for Window {
    fn default() -> Self {
        let (open, line, ranks, virtual_time, passed, period_ends, queue, reduced_size) = Default::default();
        Self {
            open,
            line,
            ranks,
            virtual_time,
            passed,
            shortest: [Duration::MAX; 2],
            period_ends,
            queue,
            reduced_size,
        }
    }
}

impl Window {
    /// Whether the service may ask at once. If not, it waits: the longer, the greater its `handicap` beside the others'.
    pub fn request(&mut self, now: Moment, service: ServiceId, handicap: Duration) -> bool {
        if self.line.is_empty() {
            self.open.retain(|(_, asker)| *asker != service);
            if self.make_room(now) {
                return true;
            }
        }
        let new = (self.virtual_time.saturating_add(handicap), now);
        let rank = self.ranks.entry(service).or_insert(new);
        self.line.remove(&(*rank, service));
        *rank = (*rank).min(new);
        self.line.insert((*rank, service));
        false
    }

    /// The service that may ask next.
    pub fn take_turn(&mut self, now: Moment) -> Option<ServiceId> {
        if self.line.is_empty() || !self.make_room(now) {
            return None;
        }
        let ((virtual_time, _), service) = self.line.pop_first()?;
        self.virtual_time = virtual_time;
        self.ranks.remove(&service);
        self.reduced_size.take_if(|_| self.line.is_empty());
        Some(service)
    }

    pub fn note_question(&mut self, now: Moment, service: ServiceId) {
        debug_assert!(self.open.len() < SIZE);
        self.open.push_back((now, service));
    }

    /// A stamp that was made at `made` has come back, in time or not. Only an answer brings it back without delay.
    pub fn note_grant(&mut self, now: Moment, made: Moment, is_answer: bool) {
        if now >= self.period_ends {
            (self.shortest, self.period_ends) = ([Duration::MAX, self.shortest[0]], now + PERIOD);
        }
        self.shortest[0] = self.shortest[0].min(now - made);
        self.passed = self.passed.max(made);
        // Those that a path of this length has on the way are in no queue.
        let clear_until = self.passed + self.shortest[0].min(self.shortest[1]).min(JAM);
        // A backlog follows its answer, so in a reduced window each question keeps its place until its timeout.
        while !self.is_reduced() && self.open.pop_front_if(|(sent, _)| *sent <= clear_until).is_some() {}
        if is_answer {
            self.queue = now - clear_until;
            self.reduced_size = match self.reduced_size {
                _ if self.queue >= JAM && !self.line.is_empty() => Some(SIZE_AFTER_A_JAM),
                Some(size) if self.queue >= HARMLESS => Some((size - 0.5).max(SIZE_AFTER_A_JAM)),
                size => size.map(|size| (size + size.recip()).min(SIZE as f32)),
            };
        }
    }

    /// Whether it is still getting over a jam.
    pub fn is_reduced(&self) -> bool {
        self.reduced_size.is_some()
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.line.first().map(|_| self.room_from())
    }

    fn room_from(&self) -> Moment {
        let size = self.reduced_size.map_or(SIZE, |size| size as usize);
        let in_the_way = self.open.len().checked_sub(size).map(|place| self.open[place].0);
        in_the_way.map_or(self.passed, |sent| {
            let least = ((sent - self.passed) / 2).clamp(LEAST_TIMEOUT, TIMEOUT_IN_SILENCE);
            sent + (2 * self.queue).clamp(least, LONGEST_LEASE)
        })
    }

    fn make_room(&mut self, now: Moment) -> bool {
        let has_room = now >= self.room_from();
        if has_room && self.open.len() == SIZE {
            self.open.pop_front();
        }
        has_room
    }
}
