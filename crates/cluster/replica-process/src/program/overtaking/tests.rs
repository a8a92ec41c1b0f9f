//! Scripts for a primary with two gateways.

use std::collections::VecDeque;

use state::MemoryRecords;

use super::*;

/// Times are milliseconds by a clock that no machine has.
struct Bench {
    zero: Instant,
    primary: Overtaking,
    records: MemoryRecords,
    seen_by_backup: PrimaryClock,
    admitted: Vec<Journey>,
    /// How much of each packet's time on its way its journey takes for the length of the path.
    forgotten: u64,
    /// Of each packet's date.
    doubt: u64,
}

/// Its gateway, when it came there, and when it was passed on.
type Way = (u64, u64, u64);

/// TCP's flags.
const REQUEST: u8 = 0x10;
const RESET: u8 = 0x14;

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
            seen_by_backup: PrimaryClock::default(),
            admitted: Vec::new(),
            forgotten: 0,
            doubt: 0,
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
            let doubt = millis(self.doubt);
            let journey =
                Journey { waited, doubt, elapsed, age: Duration::MAX, postmark, ..Journey::default() };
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

    /// A new primary gathers segments, each with its doubt and its flags, of one connection for each gateway.
    /// Returns their gateways as they go in, and which are stale.
    fn replay(&mut self, now: u64, segments: &[(Way, u64, u8)]) -> Vec<(u64, bool)> {
        self.fail_over(now, 0);
        let now = self.zero + millis(now);
        let mut intake = crate::intake::Intake::new(now);
        intake.promote(now, now, Duration::ZERO);
        for &((session, came, sent), doubt, flags) in segments {
            let postmark = Postmark { session, at: Moment(session << 50) + millis(sent) };
            self.primary.note_message(now, postmark);
            let (waited, doubt, postmark) = (millis(sent - came), millis(doubt), Some(postmark));
            let journey = Journey {
                waited,
                doubt,
                elapsed: waited,
                age: Duration::MAX,
                postmark,
                ..Journey::default()
            };
            let ip = [0x45, 0, 0, 41, 0, 0, 0, 0, 64, 6, 0, 0, 10, 1, 0, 1, 10, 200, 0, 1];
            let tcp = [0, session as u8, 0, 80, 0, 0, 0, 1, 0, 0, 0, 1, 0x50, flags, 0, 0, 0, 0, 0, 0];
            assert!(intake.admit(now, [&ip[..], &tcp, b"x"].concat().into(), journey).is_none());
        }
        let gathered = intake.take_gathered(now, |it| self.primary.elapsed(now, it));
        let admitted = self.primary.admit(now, gathered);
        admitted.iter().map(|(_, it)| (it.postmark.unwrap().session, it.is_stale)).collect()
    }

    /// An epoch that takes `delay` to reach the backup.
    fn replicate(&mut self, now: u64, delay: u64) {
        self.primary.save(self.zero + millis(now), &mut self.records);
        self.seen_by_backup.note_image(self.zero + millis(now + delay), &self.records);
    }

    fn fail_over(&mut self, now: u64, epoch_age: u64) {
        self.primary.save(self.zero + millis(now), &mut self.records);
        self.primary = Overtaking::load(self.zero + millis(now), &self.records);
        self.primary.note_last_epoch(self.zero + millis(now), millis(epoch_age));
        self.primary.note_last_primary(self.zero + millis(now), &self.seen_by_backup);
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
    assert!(is_noticed, "late input went in as new");
}

#[test]
fn a_queue_is_still_noticed_after_terms_too_short_to_hear_its_gateway() {
    for terms in 1..4 {
        let mut bench = Bench::new();
        for now in (0..terms).map(|it| 5000 + 200 * it) {
            bench.fail_over(now, 0);
            bench.is_stale((2, now + 100, now + 100));
        }
        bench.fail_over(6000, 0);
        bench.is_stale((2, 6400, 6400));
        bench.forgotten = 1000;
        assert_eq!(bench.bring(7000, b"x", [(1, 6000, 6000)]), [true]);
        assert_eq!(bench.bring(7500, b"x", [(1, 6500, 6500)]), [false]);
    }
}

#[test]
fn a_replay_is_put_in_order_across_a_queue_that_is_older_than_the_primary() {
    let (old, new) = (((1, 4100, 4100), 0, REQUEST), ((2, 4300, 5000), 0, REQUEST));
    for replay in [[old, new], [new, old]] {
        assert_eq!(Bench::new().replay(5000, &replay), [(1, false), (2, false)]);
    }
}

#[test]
fn in_a_replay_no_request_follows_unasked_one_that_may_be_newer() {
    let (frozen, exact) = (((1, 4000, 5000), 800, REQUEST), ((2, 4300, 5000), 0, REQUEST));
    assert_eq!(Bench::new().replay(5000, &[frozen, exact]), [(2, false), (1, true)]);
    let later = ((2, 4900, 5000), 0, REQUEST);
    assert_eq!(Bench::new().replay(5000, &[later, frozen]), [(1, false), (2, false)]);
}

#[test]
fn in_a_replay_a_request_before_a_reset_arrives_whichever_gateway_was_frozen() {
    for (own, other) in [((4000, 800), (4300, 0)), ((4300, 0), (4000, 800)), ((4000, 800), (4010, 800))] {
        let [request, reset] = [REQUEST, RESET].map(|flags| ((1, own.0, 5000), own.1, flags));
        let admitted = Bench::new().replay(5000, &[((2, other.0, 5000), other.1, REQUEST), request, reset]);
        assert_eq!(admitted[0], (1, false));
    }
}

#[test]
fn what_a_frozen_gateway_brings_has_overtaken_all_from_before_it_woke() {
    for fails_over in [false, true] {
        let mut bench = Bench { doubt: 600, ..Bench::new() };
        assert_eq!(bench.bring(2600, b"x", [(2, 2000, 2600); 2]), [false; 2]);
        assert!(!bench.is_stale((2, 2000, 2610)), "its own queue keeps its order");
        bench.doubt = 0;
        if fails_over {
            bench.fail_over(3000, 0);
        }
        assert_eq!(bench.bring(3200, b"x", [(1, 2300, 3200), (1, 2700, 3200)]), [true, false]);
    }
}

#[test]
fn it_waits_for_a_late_gateway_as_if_it_had_come_last() {
    let mut bench = Bench::new();
    bench.run(5000..7000, 1000);
    bench.admitted.clear();
    for now in (7000..9000).step_by(50) {
        if now == 7600 {
            bench.doubt = 600;
            bench.bring(now, b"x", [(2, 7000, now)]);
            bench.doubt = 0;
        }
        bench.bring(now, b"x", [(1, now - 1000, now - 1000)]);
    }
    let place = bench.admitted.iter().position(|it| !it.doubt.is_zero()).unwrap();
    let (ahead, own, behind) =
        (&bench.admitted[..place], bench.admitted[place], &bench.admitted[place + 1..]);
    assert!(own.is_stale && ahead.iter().chain(behind).all(|it| !it.is_stale));
    assert!(behind.iter().all(|it| it.postmark.unwrap().at >= Moment(1 << 50) + millis(7600)));
}

#[test]
fn so_it_is_by_each_later_primary_and_if_the_late_gateway_speaks_first() {
    let mut bench = Bench::new();
    for now in [5000, 9000, 13_000] {
        bench.fail_over(now, 0);
        bench.bring(now, b"", [(1, now - 1000, now - 1000)]);
        bench.is_stale((2, now + 400, now + 400));
        assert_eq!(bench.bring(now + 1000, b"x", [(1, now, now)]), [true]);
    }
}

#[test]
fn so_it_is_if_the_prompt_gateway_fails_with_the_primary() {
    for last_delay in [1, 900] {
        let mut bench = Bench::new();
        bench.replicate(1000, 1);
        bench.run(5000..7000, 1000);
        bench.replicate(7000, last_delay);
        bench.forgotten = 1000;
        for now in [8000, 12_000] {
            bench.fail_over(now, 0);
            bench.bring(now, b"", [(1, now - 1000, now - 1000)]);
            bench.primary.note_command(bench.zero + millis(now + 400));
            assert_eq!(bench.bring(now + 1000, b"x", [(1, now, now)]), [true]);
            assert_eq!(bench.bring(now + 1500, b"x", [(1, now + 500, now + 500)]), [false]);
            bench.replicate(now + 1500, 1);
        }
    }
}

#[test]
fn the_clock_of_an_earlier_primary_is_not_taken_for_that_of_the_last() {
    let mut bench = Bench::new();
    bench.replicate(1000, 1);
    for now in [5000, 9000] {
        bench.fail_over(now, 0);
        bench.primary.note_command(bench.zero + millis(now));
        assert!(!bench.is_stale((1, now + 100, now + 100)));
    }
}

#[test]
fn a_queue_that_never_shortens_does_not_become_a_path() {
    let mut bench = Bench::new();
    (5000..2_000_000).step_by(5000).for_each(|now| _ = bench.bring(now, b"", [(1, now - 1000, now - 1000)]));
    bench.is_stale((2, 2_000_400, 2_000_400));
    assert_eq!(bench.bring(2_001_000, b"x", [(1, 2_000_000, 2_000_000)]), [true]);
}

#[test]
fn a_queue_that_no_primary_has_seen_empty_is_noticed() {
    let mut bench = Bench { forgotten: 1000, ..Bench::new() };
    bench.bring(5000, b"", [(3, 4000, 4000)]);
    bench.primary.note_command(bench.zero + millis(5400));
    let is_noticed = bench.bring(6000, b"x", [(3, 5000, 5000)]) == [true];
    known_bug::shows("overtaken-request", is_noticed.then_some(()).ok_or("late input went in as new".into()));
}

#[test]
fn a_clock_that_has_stood_still_between_two_primaries_passes_for_no_queue() {
    let mut bench = Bench::new();
    bench.fail_over(7000, 0);
    bench.primary.note_question(bench.zero + millis(7000));
    bench.bring(7001, b"", [(2, 7001, 7001), (1, 6001, 6001)]);
    bench.primary.note_answer(Postmark { session: 1, at: Moment(1 << 50) + millis(6001) });
    bench.is_stale((2, 7100, 7100));
    bench.forgotten = 1000;
    assert_eq!(bench.bring(7200, b"x", [(3, 6200, 6200), (1, 6200, 6200)]), [false; 2]);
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
    let due = bench.primary.command_due(bench.zero + millis(7000));
    let earlier = bench.primary.admit(due, []);
    assert!(earlier.len() >= 19 && earlier.iter().all(|(_, journey)| !journey.is_stale));
    assert_eq!(bench.primary.deadline(), None);
}

#[test]
fn frequent_commands_do_not_starve_the_clients_of_a_late_gateway() {
    let (mut bench, mut commands, mut stale) = (Bench::new(), VecDeque::new(), Vec::new());
    for now in (5000..10_000).step_by(50) {
        let at = bench.zero + millis(now);
        commands.extend((now % 100 == 0).then_some(at));
        while let Some(came) = commands.pop_front_if(|came| bench.primary.command_due(*came) <= at) {
            bench.primary.note_command(came);
        }
        stale.extend(bench.bring(now, b"x", [(1, now - 1000, now - 1000)]));
    }
    assert_eq!(stale[25..], [false; 75], "only what was in the queue before that showed is overtaken");
    assert!(commands.len() <= 11);
}

#[test]
fn input_is_put_back_in_order_for_as_long_as_a_way_reorders_it() {
    let mut bench = Bench::new();
    let mut passages = Vec::from_iter((5000..9000).step_by(5).map(|sent| (sent + sent * 37 % 301, sent)));
    passages.sort();
    let mut stale = Vec::new();
    for (now, sent) in passages {
        stale.extend(bench.bring(now, b"x", [(1, sent, sent), (2, now, now)]));
    }
    stale.extend(bench.bring(9700, b"", []));
    assert_eq!(stale[400..], [false; 1200]);
    assert_eq!(bench.bring(10_500, b"x", [(2, 10_500, 10_500)]), [false]);
}

#[test]
fn nothing_waits_for_one_late_packet_in_a_hundred() {
    let mut bench = Bench::new();
    let mut waited = 0;
    for now in (5000..10_000).step_by(5) {
        if now % 500 == 0 && now >= 6000 {
            bench.bring(now, b"x", [(1, now - 900, now - 900)]);
        }
        waited += usize::from(bench.bring(now, b"x", [(1, now, now)]).is_empty());
    }
    assert_eq!(waited, 0);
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
