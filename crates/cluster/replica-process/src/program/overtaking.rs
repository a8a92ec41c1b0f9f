//! Which of the clients' segments newer input has overtaken. Those are [stale](Journey::is_stale) at any age.
//!
//! Each packet is dated by its gateway's clock, and that clock is tied to ours by its quickest message. The date of the
//! newest input goes into the image with those ties. So the next primary reads it on the gateways' clocks, which have
//! gone on meanwhile, and no machine's time of day plays a part.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use state::{Journey, Kind, Postmark, RecordKey, RecordSink, RecordSource};
use wire::packet::Headers;

use super::stragglers::Stragglers;

const KIND: Kind = Kind(178);
const NEWEST: RecordKey = RecordKey::first(KIND);
const OFFSETS: RecordKey = RecordKey { id: 1, ..NEWEST };

/// Nanoseconds from this primary's start, or between two clocks.
pub(super) type Nanos = i128;

/// Packets whose dates differ by less may have come in either order: a gateway looks at its queues in turn.
const TOGETHER: Nanos = nanos(Duration::from_millis(30));
/// A smaller change is not worth a record in an epoch.
const NOTABLE: Nanos = nanos(Duration::from_millis(3));
/// A tie gives way by one part in this many, which is more than two clocks drift apart.
const DRIFT: Nanos = 1000;
/// Each run of a gateway has a clock of its own. Beyond so many, the one that has been silent longest is forgotten.
const MAX_CLOCKS: usize = 256;

pub(super) const fn nanos(span: Duration) -> Nanos {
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
    /// It has come late, and yet is the newest from its gateway. A repeat is late too, but shows no queue.
    was_queued: bool,
}

impl Dated {
    /// A journey tells only of a delay that has begun in the last few seconds.
    fn is_late(&self, now: Nanos, journey: Journey) -> bool {
        !journey.is_prompt() || now - self.date.likely >= nanos(Journey::PROMPT_WITHIN)
    }
}

pub(crate) struct Overtaking {
    began: Instant,
    /// By the gateway's session, as are the other maps.
    ties: BTreeMap<u64, Tie>,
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
        let record = |key| records.records(KIND).find(|it| it.0 == key).map_or(&[][..], |it| it.1);
        let newest = postcard::from_bytes::<Date>(record(NEWEST)).ok();
        let offsets: BTreeMap<u64, Nanos> = postcard::from_bytes(record(OFFSETS)).unwrap_or_default();
        let on_its_clock = |(session, offset): (u64, Nanos)| {
            let reading = newest?.seen_from(session).checked_add(offset)?;
            Some((session, i64::try_from(reading).ok()?.into()))
        };
        let inherited = offsets.into_iter().filter_map(on_its_clock).collect();
        let (ties, stragglers) = (BTreeMap::new(), Stragglers::new());
        Self { began: now, ties, inherited, last_epoch: 0, newest: None, saved: None, stragglers }
    }

    pub fn note_last_epoch(&mut self, now: Instant, age: Duration) {
        self.last_epoch = self.reading(now) - nanos(age);
    }

    fn reading(&self, now: Instant) -> Nanos {
        nanos(now.saturating_duration_since(self.began))
    }

    /// Any message of a gateway's may tie its clock more closely.
    pub fn note_message(&mut self, now: Instant, Postmark { session, at }: Postmark) {
        let now = self.reading(now);
        let new = Tie { offset: Nanos::from(at.0) - now, heard: now, front: Nanos::MIN };
        let tie = self.ties.entry(session).or_insert(new);
        *tie = Tie { offset: new.offset.max(tie.offset - (now - tie.heard) / DRIFT), heard: now, ..*tie };
        if self.ties.len() > MAX_CLOCKS
            && let Some((&silent, _)) = self.ties.iter().min_by_key(|(_, tie)| tie.heard)
        {
            self.ties.remove(&silent);
        }
    }

    /// An operator's command is input too. Returns what has been waiting, which must go in ahead of it.
    pub fn note_command(&mut self, now: Instant) -> Vec<(Bytes, Journey)> {
        self.stragglers.give_up();
        let earlier = self.admit(now, []);
        self.note_input(Date::exactly(self.reading(now)));
        earlier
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

    /// When `admit` next has something to return, if any input waits.
    pub fn deadline(&self) -> Option<Instant> {
        self.stragglers.deadline().map(|due| self.began + Duration::from_nanos(due.max(0) as u64))
    }

    fn arrive(&mut self, now: Instant, packet: Bytes, journey: Journey) -> Option<Arrival> {
        let dated = Headers::of(&packet).zip(journey.postmark).map(|(headers, postmark)| {
            let (session, date) = (postmark.session, self.date(now, postmark, &journey));
            let dated = Dated { headers, session, date, was_queued: false };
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
        let is_bare_ack = headers.tcp.is_some_and(|it| it.start == it.end && !it.reset);
        if is_bare_ack { Some(arrival) } else { self.stragglers.admit(session, date.likely, arrival) }
    }

    fn judge(&mut self, now: Instant, before: Option<Date>, arrival: Arrival) -> (Bytes, Journey) {
        let mut journey = arrival.journey.after(now.saturating_duration_since(arrival.at));
        if let Some(dated @ Dated { headers, session, date, .. }) = arrival.dated {
            // A datagram's sender can't be asked, and must expect any order.
            if headers.tcp.is_some() && dated.is_late(self.reading(now), journey) {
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
                self.note_input(date);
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
            tie.offset = tie.offset.min(Nanos::from(postmark.at.0) - earliest);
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

    pub fn save(&mut self, records: &mut dyn RecordSink) {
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
        let (date, offsets) = self.saved.get_or_insert((newest, BTreeMap::new()));
        *date = newest;
        if !are_ties_saved {
            *offsets = self.ties.iter().map(|(session, tie)| (*session, tie.offset)).collect();
            put(records, OFFSETS, offsets);
        }
    }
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

#[cfg(test)]
mod tests {
    use state::{MemoryRecords, Moment};

    use super::*;

    /// Times are milliseconds by a clock that no machine has.
    struct Bench {
        zero: Instant,
        primary: Overtaking,
        records: MemoryRecords,
        admitted: Vec<Journey>,
        /// How much of each packet's time on its way its journey takes for the length of the path.
        forgotten: u64,
    }

    /// Its gateway, when it came there, and when it was passed on.
    type Way = (u64, u64, u64);

    fn millis(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    impl Bench {
        /// Both gateways have brought something at 1000.
        fn new() -> Self {
            let (zero, records) = (Instant::now(), MemoryRecords::default());
            let mut bench = Self {
                zero,
                primary: Overtaking::load(zero, &records),
                records,
                admitted: Vec::new(),
                forgotten: 0,
            };
            bench.bring(1000, b"x", [(1, 1000, 1000), (2, 1000, 1000)]);
            bench
        }

        /// Returns which are stale.
        fn bring<const N: usize>(&mut self, now: u64, data: &[u8], ways: [Way; N]) -> Vec<bool> {
            let ip = [0x45, 0, 0, 40 + data.len() as u8, 0, 0, 0, 0, 64, 6, 0, 0, 10, 1, 0, 1, 10, 200, 0, 1];
            let tcp = [0, 9, 0, 80, 0, 0, 0, 1, 0, 0, 0, 1, 0x50, 0x10, 0, 0, 0, 0, 0, 0];
            let packets = ways.map(|(session, came, sent)| {
                let postmark = Postmark { session, at: Moment(session << 50) + millis(sent) };
                self.primary.note_message(self.zero + millis(now), postmark);
                let (waited, elapsed, postmark) =
                    (millis(sent - came), millis(now - came - self.forgotten), Some(postmark));
                let journey = Journey { waited, elapsed, age: Duration::MAX, postmark, ..Journey::default() };
                (Bytes::from([&ip[..], &tcp, data].concat()), journey)
            });
            let admitted = self.primary.admit(self.zero + millis(now), packets);
            self.admitted.extend(admitted.iter().map(|(_, journey)| *journey));
            admitted.iter().map(|(_, journey)| journey.is_stale).collect()
        }

        fn is_stale(&mut self, way: Way) -> bool {
            self.bring(way.2, b"x", [way])[0]
        }

        /// Both gateways are busy, and the first's way here takes `queue`. Returns how many of its segments were
        /// stale, and the longest that one of the second's has waited.
        fn run(&mut self, times: std::ops::Range<u64>, queue: u64) -> (usize, u128) {
            self.admitted.clear();
            for now in times.step_by(50) {
                self.bring(now, b"x", [(2, now, now)]);
                self.bring(now, b"x", [(1, now - queue, now - queue)]);
            }
            let of = |session| self.admitted.iter().filter(move |it| it.postmark.unwrap().session == session);
            assert!(of(2).all(|it| !it.is_stale));
            (of(1).filter(|it| it.is_stale).count(), of(2).map(|it| it.elapsed.as_millis()).max().unwrap())
        }

        fn fail_over(&mut self, now: u64, epoch_age: u64) {
            self.primary.save(&mut self.records);
            self.primary = Overtaking::load(self.zero + millis(now), &self.records);
            self.primary.note_last_epoch(self.zero + millis(now), millis(epoch_age));
        }
    }

    #[test]
    fn a_delayed_segment_is_stale_only_if_newer_data_has_gone_ahead() {
        for (data, is_stale) in [(&b"x"[..], true), (b"", false)] {
            let mut bench = Bench::new();
            bench.bring(2060, data, [(2, 2020, 2060)]);
            assert_eq!(bench.is_stale((1, 2000, 2200)), is_stale);
        }
    }

    #[test]
    fn so_is_one_that_has_lain_between_its_gateway_and_the_primary() {
        let mut bench = Bench::new();
        bench.is_stale((2, 2060, 2060));
        assert_eq!(bench.bring(2500, b"x", [(1, 2000, 2000)]), [true]);
    }

    #[test]
    fn nothing_is_overtaken_in_a_queue_that_keeps_its_order() {
        let mut bench = Bench::new();
        assert!((2000..2500).step_by(10).all(|sent| !bench.is_stale((1, 2000, sent))), "a gateway's");
        for way in [(1, 3000, 3000), (2, 2960, 3005), (1, 3100, 3100), (2, 3200, 3200)] {
            assert_eq!(bench.bring(4000, b"x", [way]), [false], "the primary's");
        }
    }

    #[test]
    fn later_primaries_know_what_was_overtaken_whatever_their_clocks_show() {
        for (epoch_age, failovers) in [(0, 1), (400, 1), (3_600_000, 1), (0, 3), (3_600_000, 3)] {
            let mut bench = Bench::new();
            bench.is_stale((2, 2060, 2060));
            for now in (1..=failovers).map(|it| 2000 + 500 * it) {
                bench.fail_over(now, epoch_age);
                assert!(bench.is_stale((1, 2000, now)));
            }
            assert_eq!(bench.bring(4000, b"x", [(1, 3000, 4000), (1, 2055, 4000)]), [false; 2]);
        }
    }

    #[test]
    fn a_gateway_that_the_last_primary_never_heard_is_judged_by_anothers_clock() {
        for epoch_age in [0, 3_600_000] {
            let mut bench = Bench::new();
            bench.is_stale((2, 2060, 2060));
            bench.fail_over(2500, epoch_age);
            bench.bring(2500, b"", [(2, 2500, 2500)]);
            assert_eq!(bench.bring(2500, b"x", [(3, 2000, 2500), (3, 2070, 2500)]), [true, false]);
        }
    }

    #[test]
    fn others_wait_for_a_gateway_that_steadily_runs_late_until_its_queue_is_gone() {
        let mut bench = Bench::new();
        assert!(bench.run(5000..7000, 1000).0 > 0);
        assert_eq!(bench.run(7000..30_000, 1000), (0, 1000));
        bench.run(30_000..30_050, 0);
        assert_eq!((bench.run(30_050..31_000, 0), bench.primary.deadline()), ((0, 0), None));
    }

    #[test]
    fn a_queue_that_is_older_than_the_primary_is_noticed() {
        let mut bench = Bench::new();
        bench.run(5000..7000, 1000);
        bench.fail_over(7000, 0);
        let is_noticed = bench.run(9000..12_000, 1000) != (0, 0);
        known_bug::shows(
            "overtaken-request",
            is_noticed.then_some(()).ok_or("late input went in as new".into()),
        );
    }

    #[test]
    fn nothing_seems_prompt_behind_a_queue_that_journeys_have_got_used_to() {
        let mut bench = Bench { forgotten: 500, ..Bench::new() };
        bench.bring(9000, b"", [(1, 8500, 8500)]);
        assert!(!bench.admitted.last().unwrap().is_prompt());
    }

    #[test]
    fn the_clients_of_a_gateway_that_is_seconds_late_are_served_while_others_write() {
        let (stale, _) = Bench::new().run(5000..10_000, 2400);
        known_bug::shows("overtaken-request", (stale < 100).then_some(()).ok_or("all was kept back".into()));
    }

    #[test]
    fn a_command_overtakes_nothing_that_waits_for_a_late_gateway() {
        let mut bench = Bench::new();
        bench.run(5000..7000, 1000);
        let earlier = bench.primary.note_command(bench.zero + millis(7000));
        assert!(earlier.len() >= 19 && earlier.iter().all(|(_, journey)| !journey.is_stale));
        assert_eq!(bench.primary.deadline(), None);
    }

    #[test]
    fn a_gateway_that_only_repeats_what_it_has_brought_is_not_waited_for() {
        let mut bench = Bench::new();
        for (session, now) in [(1, 5000), (1, 5200), (1, 5400), (2, 5500)] {
            bench.bring(now, b"x", [(session, now, now)]);
        }
        for came in [5000, 5200, 5400] {
            bench.bring(came + 600, b"x", [(1, came, came + 600)]);
        }
        assert_eq!(bench.bring(6010, b"x", [(2, 6010, 6010)]), [false]);
    }

    #[test]
    fn nobody_waits_for_one_that_is_seconds_late_nor_long_for_one_that_has_died() {
        assert_eq!(Bench::new().run(5000..10_000, 2500), (100, 0));
        let mut bench = Bench::new();
        bench.run(5000..7000, 1000);
        assert!(bench.primary.deadline().is_some());
        bench.bring(8100, b"", []);
        assert_eq!(bench.primary.deadline(), None);
        assert_eq!(bench.bring(10_000, b"x", [(2, 10_000, 10_000)]), [false]);
    }
}
