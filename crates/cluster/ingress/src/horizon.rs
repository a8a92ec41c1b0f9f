//! The horizon: the date of the newest input that has gone in. A segment from before it has been overtaken.
//!
//! A packet is dated by its gateway's clock. It is judged by the earliest that it can have reached that gateway, and
//! moves the horizon by the latest. The horizon is saved as readings of the gateways' clocks, which go on through a
//! failover, so no machine's time of day plays a part.

use std::collections::BTreeMap;

use sabotage::Bug;
use state::{Journey, Kind, Postmark, RecordKey, RecordSink, RecordSource};

use crate::clock::PeerClock;
use crate::compat::v3;
use crate::time::{LONG_AGO, Nanos, nanos, reading, span};

pub(crate) const RECORD: RecordKey = RecordKey { id: 5, ..RecordKey::first(Kind(178)) };
/// Packets whose dates differ by less may go in either order.
const TOGETHER: Nanos = nanos(Journey::LOOK_EVERY);
/// Each run of a gateway is a session with a clock of its own. Beyond so many, the longest silent is forgotten.
const MAX_SESSIONS: usize = 256;
/// The horizon is saved by the clocks of so many, in case some fail with the primary.
const SAVED_SESSIONS: usize = 4;

struct Session {
    clock: PeerClock,
    /// By our clock. Its gateway may have stood still with all that came just then, which no earlier message can show.
    first_heard: Nanos,
    /// By that clock: the latest date of its input that has gone in, and the latest postmark.
    newest: Nanos,
    last_postmark: Nanos,
    /// By our clock: the place in the queue of its last packet.
    last_turn: Nanos,
}

pub(crate) struct Horizon {
    began: Nanos,
    sessions: BTreeMap<u64, Session>,
    /// By our clock: the latest date of all input, with its session, and the latest of all other sessions' and operators'.
    newest: (Nanos, Option<u64>),
    runner_up: Nanos,
    /// Earlier primaries' horizon was no later than any of these readings of a session's clock.
    inherited: Vec<(u64, u64)>,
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
        let saved = records.records(RECORD.kind).next().filter(|_| !has_v3_records);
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
            let inherited = session.clock.at_most(self.inheritance()).min(self.inherited_by(id));
            let at = session.newest.max(session.clock.at_most(self.newest_except(id))).max(inherited);
            (id, crate::time::moment(at).0)
        };
        let readings = Vec::from_iter(sessions.into_iter().take(SAVED_SESSIONS).map(by_its_clock));
        records.put(RECORD, &postcard::to_stdvec(&readings).expect("plain data serializes"));
    }

    pub fn note_message(&mut self, now: Nanos, postmark: Postmark, made_after: Option<Nanos>) {
        if self.sessions.len() > MAX_SESSIONS
            && let Some((&silent, _)) = self.sessions.iter().min_by_key(|(_, it)| it.clock.heard)
        {
            self.sessions.remove(&silent);
            self.runner_up = self.newest.0;
        }
        let session = self.sessions.entry(postmark.session).or_insert_with(|| Session {
            clock: PeerClock::new(now),
            first_heard: now,
            newest: LONG_AGO,
            last_postmark: LONG_AGO,
            last_turn: LONG_AGO,
        });
        let had_round_trip = session.clock.has_round_trip();
        session.clock.note_message(now, reading(postmark.at), made_after);
        self.is_saved &= had_round_trip == session.clock.has_round_trip();
    }

    pub fn note_round_trip(&mut self, postmark: Postmark, asked: Nanos) {
        if let Some(session) = self.sessions.get_mut(&postmark.session) {
            session.clock.note_round_trip(reading(postmark.at), asked);
        }
    }

    /// Adds the time that a packet's message has taken.
    pub fn complete(&self, now: Nanos, journey: Journey) -> Journey {
        let Some((at, Session { clock, .. })) = self.session_of(&journey) else { return journey };
        let age = span(now - clock.earliest_at_worst(at - nanos(journey.waited), at));
        Journey { age, elapsed: journey.waited.saturating_add(span(now - clock.latest(at))), ..journey }
    }

    /// By our clock: about when a packet has reached its gateway, if that can be told.
    pub fn date(&self, journey: &Journey) -> Option<Nanos> {
        self.session_of(journey).map(|(at, session)| session.clock.latest(dates(at, journey).0))
    }

    /// By our clock: the latest that its gateway has passed a packet on. It never falls within one session.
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

    /// `journey` is as of when the segment `arrived` here.
    pub fn judge(&self, arrived: Nanos, journey: &Journey, is_replayed: bool) -> Ahead {
        let (Some((at, session)), Some(Postmark { session: id, .. })) =
            (self.session_of(journey), journey.postmark)
        else {
            return Ahead::OnlyOlder;
        };
        // A gateway passes first copies on in their order.
        let is_out_of_turn = journey.is_repeat || at < session.last_postmark;
        let own = if is_out_of_turn { session.newest } else { LONG_AGO };
        let lead = |by_its_clock: Nanos, by_ours: Nanos| {
            let inherited = (self.inherited_by(id) - by_its_clock).min(self.inheritance() - by_ours);
            (own - by_its_clock).max(self.newest_except(id) - by_ours).max(inherited)
        };
        let (came, looked) = (dates(at, journey).0, at - nanos(journey.waited));
        // The length of a path is the network's, as on Linux. But it must not shorten a delay that we have added.
        let is_held = is_replayed
            || journey.is_repeat
            || !journey.doubt.is_zero()
            || arrived < session.first_heard + TOGETHER;
        let by_ours = if is_held { session.clock.earliest(came) } else { session.clock.latest(looked) };
        if (is_held || !journey.is_prompt()) && lead(came, by_ours) > TOGETHER {
            Ahead::MuchNewer
        } else if lead(came, session.clock.earliest(looked)) > 0 {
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
        (session.newest, session.last_postmark) = (session.newest.max(latest), session.last_postmark.max(at));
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
    fn inheritance(&self) -> Nanos {
        let by_ours = |(id, at): &(u64, u64)| Some(self.sessions.get(id)?.clock.latest((*at).into()));
        self.inherited.iter().filter_map(by_ours).fold(self.began, Nanos::min)
    }

    fn inherited_by(&self, session: u64) -> Nanos {
        self.inherited.iter().find(|it| it.0 == session).map_or(-LONG_AGO, |it| it.1.into())
    }

    /// With the packet's postmark.
    fn session_of(&self, journey: &Journey) -> Option<(Nanos, &Session)> {
        journey.postmark.and_then(|it| Some((reading(it.at), self.sessions.get(&it.session)?)))
    }
}

/// By its gateway's clock: the earliest and the latest date of a packet that was passed on `at`.
fn dates(at: Nanos, journey: &Journey) -> (Nanos, Nanos) {
    let is_fresh = !journey.is_repeat && journey.doubt.is_zero();
    let came = if is_fresh { at } else { at - nanos(journey.waited) };
    (
        came,
        if sabotage::is(Bug::FrozenInputCountsAsEarly) { came } else { at.min(came + nanos(journey.doubt)) },
    )
}
