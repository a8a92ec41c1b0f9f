//! Which of the clients' segments newer input has overtaken. Those are [stale](Journey::is_stale) at any age.
//!
//! Each packet is dated by its gateway's clock, and that clock is tied to ours by its quickest message. The date of the
//! newest input goes into the image with those ties. So the next primary reads it on the gateways' clocks, which have
//! gone on meanwhile, and no machine's time of day plays a part.

mod old_ties;
mod primary_clock;
mod stragglers;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use state::{Journey, Kind, Moment, Postmark, RecordKey, RecordSink, RecordSource};
use wire::packet::Headers;

use self::old_ties::OldTies;
pub(crate) use self::primary_clock::PrimaryClock;
use self::primary_clock::{READING, Reading, SAVE_EVERY};
use self::stragglers::Stragglers;

const KIND: Kind = Kind(178);
/// The [old ties](old_ties) of the gateways that a primary has not heard.
const UNHEARD: RecordKey = RecordKey { id: 3, ..NEWEST };
const NEWEST: RecordKey = RecordKey::first(KIND);
const OFFSETS: RecordKey = RecordKey { id: 1, ..NEWEST };

/// Nanoseconds from this primary's start, or between two clocks.
type Nanos = i128;

/// Packets whose dates differ by less may have come in either order: a gateway looks at its queues in turn.
const TOGETHER: Nanos = nanos(Duration::from_millis(30));
/// A smaller change is not worth a record in an epoch.
const NOTABLE: Nanos = nanos(Duration::from_millis(3));
/// A tie gives way by one part in this many, which is more than two clocks drift apart.
const DRIFT: Nanos = 1000;
/// A message that is so much later than its tie allows has lain in a queue. Neither drift nor another path explains that.
const QUEUED: Nanos = nanos(Duration::from_millis(250));
/// Each run of a gateway has a clock of its own. Beyond so many, the one that has been silent longest is forgotten.
const MAX_CLOCKS: usize = 256;

const fn nanos(span: Duration) -> Nanos {
    span.as_nanos() as Nanos
}

/// When a packet has reached its gateway.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Date {
    earliest: Nanos,
    likely: Nanos,
    /// Of that gateway.
    session: Option<u64>,
}

impl Date {
    fn exactly(at: Nanos) -> Self {
        Self { earliest: at, likely: at, session: None }
    }

    /// All that has lain in one gateway's queue has the same earliest date, so only that can be compared there.
    fn seen_from(self, session: u64) -> Nanos {
        if self.session == Some(session) { self.earliest } else { self.likely }
    }

    fn max(self, other: Self) -> Self {
        let (older, newer) = if self.likely < other.likely { (self, other) } else { (other, self) };
        Self { earliest: newer.earliest.max(older.earliest), ..newer }
    }
}

#[derive(Clone, Copy)]
struct Tie {
    /// The gateway's clock is at least so far ahead of ours.
    offset: Nanos,
    heard: Nanos,
    /// The date of the newest packet that it has brought.
    front: Nanos,
    /// And the newest postmark of any.
    last_postmark: Moment,
    /// The lowest that round trips have shown the offset to be at most.
    ceiling: Nanos,
    /// The postmark of the newest of its datagrams that the program has had.
    last_datagram: Moment,
}

impl Tie {
    fn note_message(&mut self, now: Nanos, offset: Nanos) {
        let drifted = self.offset - (now - self.heard) / DRIFT;
        if drifted < offset + QUEUED {
            self.offset = offset.max(drifted);
        }
        self.heard = now;
    }

    fn limit(&mut self, most: Nanos) {
        (self.offset, self.ceiling) = (self.offset.min(most), self.ceiling.min(most));
    }

    fn inherit(&mut self, offset: Option<Nanos>) {
        let offset = offset.map(|it| it.min(self.ceiling));
        self.offset = offset.filter(|it| *it >= self.offset + QUEUED).unwrap_or(self.offset);
    }
}

struct Arrival {
    packet: Bytes,
    journey: Journey,
    at: Instant,
    /// Unless the primary has made it itself.
    dated: Option<Dated>,
}

#[derive(Clone, Copy)]
struct Dated {
    headers: Headers,
    session: u64,
    date: Date,
    /// If its gateway has stood still, the date is only the start of that. This is then the end.
    latest: Nanos,
    /// It has come late, and yet is the newest from its gateway. A repeat is late too, but shows no queue.
    was_queued: bool,
    /// A later message from its gateway has come first.
    is_reordered: bool,
}

impl Dated {
    /// A journey tells only of a delay that has begun in the last few seconds.
    fn is_late(&self, now: Nanos, journey: Journey) -> bool {
        !journey.is_prompt() || now - self.date.likely >= nanos(Journey::PROMPT_WITHIN)
    }
}

pub(crate) struct Overtaking {
    began: Instant,
    /// The names of that clock and of the last primary's.
    clock: u64,
    last_clock: Option<u64>,
    reading_due: Nanos,
    /// By the gateway's session, as are the other maps.
    ties: BTreeMap<u64, Tie>,
    old_ties: OldTies,
    /// When the gateways were first asked for an answer.
    asked: Option<Nanos>,
    /// When the newest input of earlier primaries came, by the gateways' clocks.
    inherited: BTreeMap<u64, Nanos>,
    /// Stands in for that until one of those gateways has spoken. Only the time of day tells it.
    last_epoch: Nanos,
    newest: Option<Date>,
    saved: Option<(Date, BTreeMap<u64, Nanos>)>,
    stragglers: Stragglers<Arrival>,
}

impl Overtaking {
    pub fn load(now: Instant, records: &dyn RecordSource) -> Self {
        let record = |key| record(records, key);
        let newest = postcard::from_bytes::<Date>(record(NEWEST)).ok();
        let offsets: BTreeMap<u64, Nanos> = postcard::from_bytes(record(OFFSETS)).unwrap_or_default();
        let on_its_clock = |(session, offset): (u64, Nanos)| {
            let reading = newest?.seen_from(session).checked_add(offset)?;
            Some((session, i64::try_from(reading).ok()?.into()))
        };
        let unheard = postcard::from_bytes(record(UNHEARD)).unwrap_or_default();
        let old_ties = OldTies::new(&offsets, newest.map_or(0, |it| it.likely), unheard);
        let inherited = offsets.into_iter().filter_map(on_its_clock).collect();
        let (ties, stragglers) = (BTreeMap::new(), Stragglers::new());
        Self {
            began: now,
            clock: Reading::new_clock(),
            last_clock: Reading::load(records).map(|it| it.clock),
            reading_due: 0,
            ties,
            old_ties,
            asked: None,
            inherited,
            last_epoch: 0,
            newest: None,
            saved: None,
            stragglers,
        }
    }

    pub fn note_last_epoch(&mut self, now: Instant, age: Duration) {
        self.last_epoch = self.reading(now) - nanos(age);
    }

    /// As this replica has seen it while it was a backup. It comes before any gateway's message.
    pub fn note_last_primary(&mut self, now: Instant, seen: &PrimaryClock) {
        let lead = self.last_clock.and_then(|it| seen.at_least(now, it)).map(|it| it - self.reading(now));
        self.old_ties.note_lead(lead);
    }

    fn reading(&self, now: Instant) -> Nanos {
        nanos(now.saturating_duration_since(self.began))
    }

    fn instant(&self, reading: Nanos) -> Instant {
        self.began + Duration::from_nanos(reading.max(0) as u64)
    }

    /// Any message of a gateway's may tie its clock more closely.
    pub fn note_message(&mut self, now: Instant, Postmark { session, at }: Postmark) {
        let now = self.reading(now);
        let offset = Nanos::from(at.0) - now;
        let new = Tie {
            offset,
            heard: now,
            front: Nanos::MIN,
            last_postmark: Moment(0),
            ceiling: Nanos::MAX,
            last_datagram: Moment(0),
        };
        let known = self.ties.len();
        self.ties.entry(session).or_insert(new).note_message(now, offset);
        if self.old_ties.note(session, offset) || self.ties.len() > known {
            self.ties.iter_mut().for_each(|(session, tie)| tie.inherit(self.old_ties.offset(now, *session)));
        }
        if self.ties.len() > MAX_CLOCKS
            && let Some((&silent, _)) = self.ties.iter().min_by_key(|(_, tie)| tie.heard)
        {
            self.ties.remove(&silent);
        }
    }

    pub fn note_question(&mut self, now: Instant) {
        self.asked.get_or_insert(self.reading(now));
    }

    /// It was made after the question. That soon sets right an old tie that is wrong, as when a clock has stood still.
    pub fn note_answer(&mut self, Postmark { session, at }: Postmark) {
        if let Some((tie, asked)) = self.ties.get_mut(&session).zip(self.asked) {
            tie.limit(Nanos::from(at.0) - asked);
        }
    }

    /// An operator's command is input too, and waits as long.
    pub fn command_due(&self, came: Instant) -> Instant {
        self.stragglers.awaited_until(self.reading(came)).map_or(came, |due| self.instant(due))
    }

    /// It goes in, behind all that `admit` has had for it.
    pub fn note_command(&mut self, came: Instant) {
        self.note_input(Date::exactly(self.reading(came)));
    }

    /// For each gateway, a postmark after which none of its datagrams has gone to the program.
    pub fn last_datagrams(&self) -> Vec<Postmark> {
        self.ties.iter().map(|(&session, tie)| Postmark { session, at: tie.last_datagram }).collect()
    }

    fn note_input(&mut self, date: Date) {
        self.newest = Some(self.newest.map_or(date, |it| it.max(date)));
    }

    /// Returns what goes to the program now, together and in order, so that none of it overtakes the rest.
    pub fn admit(
        &mut self,
        now: Instant,
        packets: impl IntoIterator<Item = (Bytes, Journey)>,
    ) -> Vec<(Bytes, Journey)> {
        let (reading, before, mut admitted) = (self.reading(now), self.newest, Vec::new());
        for (packet, journey) in packets {
            let arrival = self.arrive(now, packet, journey);
            admitted.extend(arrival.map(|it| self.judge(now, before, it)));
        }
        while let Some(arrival) = self.stragglers.take_due(reading) {
            admitted.push(self.judge(now, before, arrival));
        }
        admitted
    }

    /// About how long ago a packet has reached its gateway, with any queue that its journey takes for a path.
    pub fn elapsed(&mut self, now: Instant, journey: &Journey) -> Duration {
        let Some(postmark) = journey.postmark else { return journey.elapsed };
        let by_tie = self.reading(now) - self.date(now, postmark, journey).earliest;
        journey.elapsed.max(Duration::from_nanos(by_tie.max(0) as u64))
    }

    /// When `admit` next has something to return, if any input waits.
    pub fn deadline(&self) -> Option<Instant> {
        self.stragglers.deadline().map(|due| self.instant(due))
    }

    fn arrive(&mut self, now: Instant, packet: Bytes, journey: Journey) -> Option<Arrival> {
        let dated = Headers::of(&packet).zip(journey.postmark).map(|(headers, postmark)| {
            let (session, date) = (postmark.session, self.date(now, postmark, &journey));
            let is_reordered = self.ties.get_mut(&session).is_some_and(|tie| {
                tie.last_postmark = tie.last_postmark.max(postmark.at);
                postmark.at < tie.last_postmark
            });
            let latest = date.likely.max((date.earliest + nanos(journey.doubt)).min(self.reading(now)));
            let dated = Dated { headers, session, date, latest, was_queued: false, is_reordered };
            let is_newest = self.ties.get_mut(&session).is_some_and(|tie| {
                let before = tie.front;
                tie.front = before.max(date.likely);
                date.likely > before
            });
            Dated { was_queued: is_newest && dated.is_late(self.reading(now), journey), ..dated }
        });
        let (arrival, now) = (Arrival { packet, journey, at: now, dated }, self.reading(now));
        let Some(dated @ Dated { headers, session, date, .. }) = dated else { return Some(arrival) };
        self.stragglers.note_packet(now, session, date.likely, dated.is_late(now, journey));
        // A repeat's date is that of its first copy.
        if dated.is_reordered && journey.waited < Journey::PROMPT_WITHIN {
            self.stragglers.note_reordered(now, session, date.likely);
        }
        let is_bare_ack = headers.tcp.is_some_and(|it| it.start == it.end && !it.reset);
        if is_bare_ack {
            Some(arrival)
        } else {
            self.stragglers.admit(session, dated.latest, dated.is_reordered, arrival)
        }
    }

    fn judge(&mut self, now: Instant, before: Option<Date>, arrival: Arrival) -> (Bytes, Journey) {
        let mut journey = arrival.journey.after(now.saturating_duration_since(arrival.at));
        if let Some(dated @ Dated { headers, session, date, .. }) = arrival.dated {
            // A datagram's sender can't be asked, and must expect any order.
            if headers.tcp.is_some() && dated.is_late(self.reading(now), journey) {
                // What is in doubt has been put behind input that may be newer.
                let before = if journey.doubt.is_zero() { before } else { self.newest };
                let newest =
                    before.map(|it| it.seen_from(session)).max(Some(self.inheritance(Some(session))));
                journey.is_overtaken = Some(date.likely + TOGETHER) < newest;
                // Or it would vouch for its client as if it had just been sent.
                let elapsed = Duration::from_nanos((self.reading(now) - date.likely).max(0) as u64);
                journey.elapsed = journey.elapsed.max(elapsed);
            }
            if journey.is_overtaken {
                journey.is_stale = true;
            }
            if journey.is_overtaken && dated.was_queued {
                self.stragglers.note_overtaken(self.reading(arrival.at), session, date.likely);
            }
            if has_data(&headers) {
                self.note_input(Date { likely: dated.latest, ..date });
            }
            if headers.tcp.is_none()
                && let Some((tie, postmark)) = self.ties.get_mut(&session).zip(journey.postmark)
            {
                tie.last_datagram = tie.last_datagram.max(postmark.at);
            }
        }
        (arrival.packet, journey)
    }

    fn date(&mut self, now: Instant, postmark: Postmark, journey: &Journey) -> Date {
        let now = self.reading(now);
        let tie = self.ties.get_mut(&postmark.session);
        let sent = tie.map_or(now, |tie| {
            // The bound on its age shows if that clock has stood still.
            let earliest = now - nanos(journey.age.saturating_sub(journey.waited));
            tie.limit(Nanos::from(postmark.at.0) - earliest);
            Nanos::from(postmark.at.0) - tie.offset
        });
        let earliest = sent - nanos(journey.waited);
        // An idle gateway wakes as soon as a packet comes.
        let was_idle = journey.waited <= Journey::LOOK_EVERY + Journey::LOOK_EVERY / 10;
        Date { earliest, likely: if was_idle { sent } else { earliest }, session: Some(postmark.session) }
    }

    /// When the newest input of earlier primaries came. A gateway's own clock tells best what it has had before that.
    fn inheritance(&self, session: Option<u64>) -> Nanos {
        let by = |session: &u64| Some(self.inherited.get(session)? - self.ties.get(session)?.offset);
        let known = session.as_ref().and_then(by).or_else(|| self.inherited.keys().filter_map(by).min());
        known.unwrap_or(self.last_epoch).min(0)
    }

    pub fn save(&mut self, now: Instant, records: &mut dyn RecordSink) {
        let saved = self.saved.as_ref();
        let has_moved = |new: &Date| {
            saved.is_none_or(|(old, _)| {
                new.likely > old.likely + NOTABLE || new.earliest > old.earliest + NOTABLE
            })
        };
        let Some(own) = self.newest else { return };
        let is_saved = |(session, tie): (&u64, &Tie)| {
            saved.and_then(|it| it.1.get(session)).is_some_and(|old| (tie.offset - old).abs() <= NOTABLE)
        };
        let are_ties_saved = saved.is_some() && self.ties.iter().all(is_saved);
        if are_ties_saved && !has_moved(&own) {
            return;
        }
        let newest = own.max(Date::exactly(self.inheritance(None)));
        put(records, NEWEST, &newest);
        let now = self.reading(now);
        if now >= self.reading_due {
            self.reading_due = now + SAVE_EVERY;
            put(records, READING, &Reading { clock: self.clock, at: now as i64 });
        }
        let (date, offsets) = self.saved.get_or_insert((newest, BTreeMap::new()));
        *date = newest;
        if !are_ties_saved {
            *offsets = self.ties.iter().map(|(session, tie)| (*session, tie.offset)).collect();
            put(records, OFFSETS, offsets);
            put(records, UNHEARD, &self.old_ties.pass_on(|session| !offsets.contains_key(session)));
        }
    }
}

fn record(records: &dyn RecordSource, key: RecordKey) -> &[u8] {
    records.records(KIND).find(|it| it.0 == key).map_or(&[], |it| it.1)
}

fn put(records: &mut dyn RecordSink, key: RecordKey, value: &impl Serialize) {
    records.put(key, &postcard::to_stdvec(value).expect("plain data serializes"));
}

fn has_data(headers: &Headers) -> bool {
    match headers.tcp {
        Some(segment) => segment.has_data(),
        None => headers.destination.port() != 0,
    }
}
