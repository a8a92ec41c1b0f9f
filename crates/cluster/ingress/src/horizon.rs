//! The horizon: the date of the newest input that has gone in. A segment from before it has been overtaken.
//!
//! A packet is dated by its gateway's clock. It is judged by the earliest that it can have reached that gateway, and
//! moves the horizon by the latest. The horizon is saved as readings of the gateways' clocks, which go on through a
//! failover, so no machine's time of day plays a part.
//!
//! Within one gateway the order is exact, even if that has stood still: each copy of a packet tells its place.

use std::collections::BTreeMap;
use std::time::Duration;

use sabotage::Bug;
use serde::{Deserialize, Serialize};
use state::{Journey, Kind, Moment, Postmark, RecordKey, RecordSink, RecordSource};
use wire::GatewayId;

use crate::HARMLESS;
use crate::clock::{DRIFT, PeerClock};
use crate::compat::v3;
use crate::time::{LONG_AGO, Nanos, moment, nanos, reading, span};

pub(crate) const RECORD: RecordKey = RecordKey { id: 5, ..RecordKey::first(Kind(178)) };
/// A gateway tells dates and places to within this.
pub(crate) const TICK: Nanos = nanos(Duration::from_millis(1));
/// Packets whose dates differ by less may go in either order. One date may be a tick too late, and the other two too early.
pub(crate) const TOGETHER: Nanos = nanos(Journey::PROMPT_WITHIN) - 3 * TICK;
/// Each run of a gateway is a session with a clock of its own. Beyond so many, the longest silent is forgotten.
const MAX_SESSIONS: usize = 256;
/// The horizon is saved by the clocks of so many, in case some fail with the primary.
const SAVED_SESSIONS: usize = 4;

struct Session {
    gateway: GatewayId,
    clock: PeerClock,
    /// Whether it has been asked for a round trip of its own.
    is_timed: bool,
    /// By that clock: the latest date of its input that has gone in, and the latest place.
    newest: Nanos,
    last_place: Nanos,
    /// By our clock: the turn in the queue of its last packet.
    last_turn: Nanos,
}

/// The horizon by one session's clock.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Saved {
    session: u64,
    /// It was no later than this.
    all: Moment,
    /// The date by which that session's packets are judged against all other input.
    others: Moment,
    /// As in [`Session`].
    newest: Moment,
    last_place: Moment,
    /// As in [`PeerClock`].
    trip: Duration,
    reach: Duration,
}

pub(crate) struct Horizon {
    began: Nanos,
    sessions: BTreeMap<u64, Session>,
    /// By our clock: the latest date of all input, with its session, and the latest of all other sessions' and operators'.
    newest: (Nanos, Option<u64>),
    runner_up: Nanos,
    /// Earlier primaries' horizon.
    inherited: Vec<Saved>,
    is_saved: bool,
    has_v3_records: bool,
}

/// What input has gone in ahead of a segment.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Ahead {
    OnlyOlder,
    PerhapsNewer,
    /// Some may be newer by so much that the client has given this one up for it.
    MuchNewer,
}

impl Horizon {
    pub fn load(now: Nanos, records: &dyn RecordSource) -> Self {
        let has_v3_records = v3::has_records(records);
        let saved = records.records(RECORD.kind).find(|(key, _)| *key == RECORD && !has_v3_records);
        Self {
            began: now,
            sessions: BTreeMap::new(),
            newest: (LONG_AGO, None),
            runner_up: LONG_AGO,
            inherited: saved.and_then(|it| postcard::from_bytes(it.1).ok()).unwrap_or_default(),
            is_saved: false,
            has_v3_records,
        }
    }

    pub fn save(&mut self, records: &mut dyn RecordSink) {
        if std::mem::replace(&mut self.is_saved, true) {
            return;
        }
        if std::mem::take(&mut self.has_v3_records) {
            v3::delete_records(records);
        }
        let mut sessions = Vec::from_iter(self.sessions.iter().filter(|(_, it)| it.clock.has_round_trip()));
        sessions.sort_by_key(|(_, it)| -it.clock.heard);
        let by_its_clock = |(&id, session): (&u64, &Session)| {
            let Session { clock, newest, last_place, .. } = session;
            let (before, trip) = (self.inherited_by(id), self.trip(id, clock));
            let with = |inherited: Option<Moment>, allowance: Nanos| {
                let by_ours = |date| clock.at_most(date) - allowance;
                let inherited = by_ours(self.inheritance()).min(inherited.map_or(-LONG_AGO, reading));
                by_ours(self.newest_except(id)).max(inherited)
            };
            Saved {
                session: id,
                all: moment(with(before.map(|it| it.all), 0).max(*newest)),
                others: moment(with(before.map(|it| it.others), trip / 2)),
                newest: moment(*newest),
                last_place: moment(*last_place),
                trip: span(trip),
                reach: span(clock.reach().max(trip)),
            }
        };
        let heard = sessions.into_iter().map(by_its_clock);
        // While nothing has gone in, what is known of a gateway that has yet to speak stays true.
        let unheard = self.inherited.iter().filter(|it| {
            self.newest.0 == LONG_AGO
                && self.sessions.get(&it.session).is_none_or(|it| !it.clock.has_round_trip())
        });
        let saved = Vec::from_iter(heard.chain(unheard.copied()).take(SAVED_SESSIONS));
        records.put(RECORD, &postcard::to_stdvec(&saved).expect("plain data serializes"));
    }

    pub fn note_message(
        &mut self,
        now: Nanos,
        gateway: GatewayId,
        postmark: Postmark,
        made_after: Option<Nanos>,
    ) {
        if self.sessions.len() > MAX_SESSIONS
            && let Some((&silent, _)) = self.sessions.iter().min_by_key(|(_, it)| it.clock.heard)
        {
            self.sessions.remove(&silent);
            self.runner_up = self.newest.0;
        }
        let Session { clock, .. } = self.sessions.entry(postmark.session).or_insert_with(|| {
            let saved = self.inherited.iter().find(|it| it.session == postmark.session);
            let [newest, last_place] =
                saved.map_or([LONG_AGO; 2], |it| [it.newest, it.last_place].map(reading));
            Session {
                gateway,
                clock: PeerClock::new(now),
                is_timed: false,
                newest,
                last_place,
                last_turn: LONG_AGO,
            }
        });
        let known = (clock.has_round_trip(), clock.trip(0) / TICK);
        clock.note_message(now, reading(postmark.at), made_after);
        self.is_saved &= known == (clock.has_round_trip(), clock.trip(0) / TICK);
    }

    pub fn note_round_trip(&mut self, postmark: Postmark, asked: Nanos) {
        if let Some(session) = self.sessions.get_mut(&postmark.session) {
            session.clock.note_round_trip(reading(postmark.at), asked);
        }
    }

    pub fn gateway(&self, postmark: Postmark) -> Option<GatewayId> {
        Some(self.sessions.get(&postmark.session)?.gateway)
    }

    /// Until it has, its packets may be of any age.
    pub fn has_round_trip(&self, postmark: Postmark) -> bool {
        self.sessions.get(&postmark.session).is_some_and(|it| it.clock.has_round_trip())
    }

    /// Says once of a session that its dates are too wide, and that a round trip which begins now would narrow them.
    pub fn take_need_of_round_trip(&mut self, Postmark { session: id, .. }: Postmark) -> bool {
        let is_wide = self.sessions.get(&id).is_some_and(|it| self.unexplained(id, &it.clock) > HARMLESS);
        is_wide && self.sessions.get_mut(&id).is_some_and(|it| !std::mem::replace(&mut it.is_timed, true))
    }

    /// Adds the time that a packet's message has taken.
    pub fn complete(&self, now: Nanos, journey: Journey) -> Journey {
        let Some((at, Session { clock, .. })) = self.session_of(&journey) else { return journey };
        let age = span(now - clock.earliest_at_worst(at - nanos(journey.waited), at));
        Journey { age, elapsed: journey.waited.saturating_add(span(now - clock.latest(at))), ..journey }
    }

    /// By our clock: the dates by which a packet that was held is judged, and moves the horizon.
    pub fn dates(&self, journey: &Journey) -> Option<(Nanos, Nanos)> {
        let ((at, Session { clock, .. }), id) = (self.session_of(journey)?, journey.postmark?.session);
        let (came, latest) = dates(at, journey);
        let came = if clock.has_round_trip() { self.if_held(id, clock, came) } else { clock.latest(came) };
        Some((came, clock.latest(latest)))
    }

    /// Within how long the furthest gateway answers, as far as any primary has seen.
    pub fn reach(&self) -> Nanos {
        let own = self.sessions.values().map(|it| it.clock.reach());
        own.chain(self.inherited.iter().map(|it| nanos(it.reach))).fold(0, Nanos::max)
    }

    /// By our clock: the latest that a gateway has made a message.
    pub fn sent(&self, postmark: Postmark) -> Option<Nanos> {
        Some(self.sessions.get(&postmark.session)?.clock.latest(reading(postmark.at)))
    }

    /// The same for a packet's message. It never falls within one session.
    pub fn take_turn(&mut self, journey: &Journey) -> Option<Nanos> {
        let postmark = journey.postmark?;
        let session = self.sessions.get_mut(&postmark.session)?;
        session.last_turn = session.last_turn.max(session.clock.latest(reading(postmark.at)));
        Some(session.last_turn)
    }

    /// For how long input must be delayed, for all that has reached any gateway before it to be here, and known as older.
    pub fn lag(&self, now: Nanos) -> Nanos {
        let clocks = self.sessions.values().map(|it| it.clock);
        let lag = clocks
            .filter(|it| now < it.heard + nanos(Journey::STALE_AFTER))
            .filter_map(|it| it.lag())
            .fold(0, Nanos::max);
        // An answer is dated by its gateway's last look at its queue, and may wait there for company.
        lag + if self.sessions.len() > 1 { nanos(Journey::PROMPT_WITHIN) } else { 0 }
    }

    /// `journey` is as of when the packet `arrived` here. Anything may have overtaken one that has no date.
    pub fn judge(&self, arrived: Nanos, journey: &Journey, is_replayed: bool) -> Ahead {
        let (Some((at, session)), Some(Postmark { session: id, .. })) =
            (self.session_of(journey), journey.postmark)
        else {
            return Ahead::MuchNewer;
        };
        // A gateway that tells no places still passes first copies on in their order.
        let is_in_turn =
            place(at, journey) >= session.last_place && (journey.place.is_some() || !journey.is_repeat);
        let own = if is_in_turn { LONG_AGO } else { session.newest };
        let came = dates(at, journey).0;
        let lead = |by_ours: Nanos| {
            let saved = self.inherited_by(id).map_or(-LONG_AGO, |it| reading(it.others));
            let inherited = (saved - came).min(self.inheritance() - by_ours);
            (own - came).max(self.newest_except(id) - by_ours).max(inherited)
        };
        let clock = &session.clock;
        let is_held = is_replayed || journey.is_repeat || journey.is_in_doubt();
        let by_ours = match is_held {
            true => self.if_held(id, clock, came),
            // A first copy's path is the network's, as on Linux, as far as that is known to be a path and no standstill.
            false => clock.latest(came) - self.unexplained(id, clock),
        };
        let is_prompt = !is_held && journey.is_prompt() && arrived - by_ours < nanos(Journey::PROMPT_WITHIN);
        if !is_prompt && lead(by_ours - drift(journey)) > TOGETHER {
            Ahead::MuchNewer
        } else if lead(clock.earliest(came)) > 0 {
            Ahead::PerhapsNewer
        } else {
            Ahead::OnlyOlder
        }
    }

    /// A request has gone in.
    pub fn note_request(&mut self, now: Nanos, journey: &Journey) {
        let session = journey.postmark.and_then(|it| Some((it, self.sessions.get_mut(&it.session)?)));
        let Some((postmark, session)) = session else { return self.note_command(now) };
        let (at, latest) = (reading(postmark.at), dates(reading(postmark.at), journey).1);
        session.last_place = session.last_place.max(place(at, journey));
        session.newest = session.newest.max(latest);
        let by_ours = session.clock.latest(latest).min(now);
        self.advance(by_ours, Some(postmark.session));
    }

    /// An operator's command has gone in.
    pub fn note_command(&mut self, came: Nanos) {
        self.advance(came, None);
    }

    fn advance(&mut self, date: Nanos, session: Option<u64>) {
        if session != self.newest.1 {
            self.runner_up = self.runner_up.max(date.min(self.newest.0));
        }
        if date > self.newest.0 {
            self.newest = (date, session);
        }
        self.is_saved = false;
        debug_assert!(self.runner_up <= self.newest.0);
    }

    fn newest_except(&self, session: u64) -> Nanos {
        if self.newest.1 == Some(session) { self.runner_up } else { self.newest.0 }
    }

    /// Earlier primaries' horizon by our clock. Until one of their gateways has spoken, it may be as late as our start.
    pub fn inheritance(&self) -> Nanos {
        let by_ours = |it: &Saved| Some(self.sessions.get(&it.session)?.clock.latest(reading(it.all)));
        self.inherited.iter().filter_map(by_ours).fold(self.began, Nanos::min)
    }

    fn inherited_by(&self, session: u64) -> Option<&Saved> {
        self.inherited.iter().find(|it| it.session == session)
    }

    fn trip(&self, session: u64, clock: &PeerClock) -> Nanos {
        clock.trip(self.inherited_by(session).map_or(0, |it| nanos(it.trip)))
    }

    fn unexplained(&self, session: u64, clock: &PeerClock) -> Nanos {
        clock.unexplained(self.inherited_by(session).map_or(0, |it| nanos(it.trip.max(it.reach / 2))))
    }

    /// By our clock: the date of a packet that came no earlier than `came` by its gateway's, and that we have delayed.
    ///
    /// The length of a path must not shorten that delay. Half of a round trip after the earliest bound is exact if both
    /// ways are alike. If the way here is the longer, it is late by less than that way, which is the network's delay.
    fn if_held(&self, session: u64, clock: &PeerClock, came: Nanos) -> Nanos {
        (clock.earliest(came) + self.trip(session, clock) / 2).min(clock.latest(came))
    }

    /// With the packet's postmark.
    fn session_of(&self, journey: &Journey) -> Option<(Nanos, &Session)> {
        journey.postmark.and_then(|it| Some((reading(it.at), self.sessions.get(&it.session)?)))
    }
}

/// By its gateway's clock: the earliest and the latest date of a packet that was passed on `at`.
fn dates(at: Nanos, journey: &Journey) -> (Nanos, Nanos) {
    let came = at - nanos(journey.waited);
    if journey.is_in_doubt() && sabotage::is(Bug::FrozenInputCountsAsEarly) {
        return (came, came);
    }
    (came, if journey.is_repeat { at.min(came + nanos(journey.doubt)) } else { at })
}

/// The clocks may have drifted apart since a packet came. After a long hold, allowing for all of that would leave no margin.
pub(crate) fn drift(journey: &Journey) -> Nanos {
    (nanos(journey.elapsed) / DRIFT).min(TOGETHER / 2)
}

/// The latest that its place can be.
fn place(at: Nanos, journey: &Journey) -> Nanos {
    journey.place.map_or(at + TICK, reading)
}
