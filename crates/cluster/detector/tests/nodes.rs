//! Three detectors with clocks of their own, around one service whose primary is on the first.

use std::time::Duration;

use detector::settings::pulses::{IN_AN_INTERVAL, PULSE};
use detector::{
    Activity, Cause, Detector, Health, Heartbeat, Incarnation, Reading, Sample, Shortage, ThreadState,
    Verdict, Waiting, Watchdog,
};
use model::{NodeId, ServiceId};
use state::Moment;

const SERVICE: ServiceId = ServiceId(1);
const ALIVE: Verdict = Verdict::Alive(Incarnation(1));

struct Nodes {
    now: Moment,
    detectors: [Detector; 3],
    /// What each clock showed at first, and how fast it runs.
    clocks: [(Duration, f64); 3],
    /// By sender and receiver. `None` is a cut.
    delays: [[Option<Duration>; 3]; 3],
    /// Without a heartbeat it is a pulse.
    on_the_way: Vec<(Moment, usize, usize, Option<Heartbeat>)>,
    pressed: Option<usize>,
    loses_large_packets: fn(usize, usize) -> bool,
    /// The share of each one's time that is taken from it.
    withheld: [f32; 3],
    /// Those whose heartbeats are cut down to what release 0.3 sends and reads.
    old: [bool; 3],
    /// The last word of the primary's clients.
    waiting: Option<Waiting>,
    /// When that came, by the primary's clock, if it is not repeated.
    last_word: Option<Moment>,
    primary: Health,
    /// Further services, with primaries like that one.
    others: Vec<ServiceId>,
    /// A node that the primary's takes to have no seat in the first of them. The others are then not brisk.
    unseated: Option<usize>,
    /// How often the primary has been found late.
    late: usize,
    steps: u32,
}

fn node(index: usize) -> NodeId {
    format!("n{index}").parse().unwrap()
}

impl Nodes {
    fn new(rates: [f64; 3]) -> Self {
        let mut nodes = Self {
            now: Moment(0),
            detectors: [(); 3].map(|()| Detector::new(1200)),
            clocks: rates.map(|rate| (Duration::from_secs(1000), rate)),
            delays: [[Some(Duration::from_micros(100)); 3]; 3],
            on_the_way: Vec::new(),
            pressed: None,
            loses_large_packets: |_, _| false,
            withheld: [0.0; 3],
            old: [false; 3],
            waiting: None,
            last_word: None,
            primary: Health::new(ALIVE, true),
            others: Vec::new(),
            unseated: None,
            late: 0,
            steps: 0,
        };
        assert_eq!(nodes.suspicions_within(5000), []);
        nodes
    }

    fn read(&self, index: usize, at: Moment) -> Moment {
        Moment(0) + self.clocks[index].0 + (at - Moment(0)).mul_f64(self.clocks[index].1)
    }

    /// Each is who suspects whom, and why.
    fn suspicions_within(&mut self, milliseconds: u64) -> Vec<(usize, NodeId, Cause)> {
        let (end, mut suspicions) = (self.now + Duration::from_millis(milliseconds), Vec::new());
        while self.now < end {
            (self.now, self.steps) = (self.now + PULSE, self.steps + 1);
            let arrived = Vec::from_iter(self.on_the_way.extract_if(.., |(at, ..)| *at <= self.now));
            for (at, from, to, heartbeat) in arrived {
                let at = self.read(to, at);
                match heartbeat {
                    Some(heartbeat) => self.detectors[to].hear(node(from), Some(at), heartbeat),
                    None => self.detectors[to].hear_pulse(node(from), Some(at)),
                }
            }
            (0..3).for_each(|index| suspicions.extend(self.tick(index)));
        }
        suspicions.sort_by_key(|(observer, suspect, _)| (*observer, *suspect));
        suspicions
    }

    fn tick(&mut self, index: usize) -> Vec<(usize, NodeId, Cause)> {
        let (now, detector) = (self.read(index, self.now), &mut self.detectors[index]);
        let health = if index == 0 { self.primary } else { Health::new(ALIVE, false) };
        for service in self.others.iter().chain([&SERVICE]) {
            let unseated = self.unseated.filter(|_| index == 0 && *service == SERVICE);
            let activity = if unseated == self.unseated { health.activity } else { Activity::Usual };
            let peers = (0..3).filter(|other| *other != index && Some(*other) != unseated);
            detector.host(*service, Some(Health { activity, ..health }), peers.map(node));
            let told = self.last_word.unwrap_or(now);
            detector.note_waiting(*service, self.waiting.clone().map(|it| (told, it)).as_ref());
        }
        if self.pressed == Some(index) {
            detector.note_pressure(now);
        }
        if detector.wants_readings() && self.steps.is_multiple_of(IN_AN_INTERVAL) {
            let withheld = self.withheld[index];
            let share = detector.wants_trial().then_some(1.0 - withheld);
            detector.note_reading(Reading { idle: 1.0, usually_idle: 1.0, withheld, cores: 1, share });
        }
        let sent = match self.steps % IN_AN_INTERVAL {
            0 => Vec::from_iter(detector.tick(now, false).into_iter().map(|(to, it)| (to, Some(it)))),
            _ => Vec::from_iter(detector.pulse(now).into_iter().map(|to| (to, None))),
        };
        for (to, heartbeat) in sent {
            let to = (0..3).find(|other| node(*other) == to).unwrap();
            let as_of_old = |it| Heartbeat::decode(&postcard::to_stdvec(&it).unwrap()).unwrap();
            let heartbeat =
                if self.old[index] || self.old[to] { heartbeat.map(as_of_old) } else { heartbeat };
            if !heartbeat.as_ref().is_some_and(|it| it.is_large && (self.loses_large_packets)(index, to)) {
                self.on_the_way
                    .extend(self.delays[index][to].map(|it| (self.now + it, index, to, heartbeat)));
            }
        }
        let changes = detector.changes();
        self.late += changes.iter().filter(|(_, verdict)| matches!(verdict, Verdict::Late(_))).count();
        let suspected = changes.into_iter().filter(|(_, verdict)| verdict.is_suspicion());
        suspected.map(|(peer, _)| (index, peer.1, detector.cause(peer).unwrap())).collect()
    }
}

#[test]
fn clocks_that_drift_apart_or_start_again_make_no_link_slow() {
    for rates in [[0.995, 1.005, 1.005], [1.005, 0.995, 0.995]] {
        let mut nodes = Nodes::new(rates);
        assert_eq!(nodes.suspicions_within(60_000), []);
        for first_reading in [999_500, 1_000_000, 0, 9_000_000] {
            nodes.clocks[0].0 = Duration::from_millis(first_reading);
            nodes.detectors[0] = Detector::new(1200);
            assert_eq!(nodes.suspicions_within(5000), []);
        }
    }
}

#[test]
fn a_primary_whose_packets_turn_late_either_way_is_suspected_whatever_the_clocks_do() {
    for links in [[(0, 1), (0, 2)], [(1, 0), (2, 0)]] {
        let mut nodes = Nodes::new([0.995, 1.005, 1.0]);
        links.into_iter().for_each(|(from, to)| nodes.delays[from][to] = Some(Duration::from_millis(20)));
        assert_eq!(nodes.suspicions_within(1200), [(1, node(0), Cause::Slow), (2, node(0), Cause::Slow)]);
    }
}

#[test]
fn a_primary_whose_own_work_may_have_made_a_short_queue_is_suspected_only_if_that_outlasts_the_work() {
    let mut nodes = Nodes::new([1.0; 3]);
    nodes.pressed = Some(0);
    nodes.delays[0] = [Some(Duration::from_millis(100)); 3];
    assert_eq!(nodes.suspicions_within(20_000), []);
    nodes.pressed = None;
    assert_eq!(nodes.suspicions_within(4500), [(1, node(0), Cause::Slow), (2, node(0), Cause::Slow)]);
}

/// It is not slower than its backups' machines, so it does not hand over either.
#[test]
fn a_short_delay_is_no_fault_of_the_link_while_a_host_withholds_the_cores() {
    for (withheld, observers) in [(0.0, 2), (0.4, 0)] {
        let mut nodes = Nodes { withheld: [withheld; 3], ..Nodes::new([1.0; 3]) };
        let wait = Duration::from_millis(200);
        nodes.waiting = Some(Waiting { wait, is_for_network: true, ..Waiting::default() });
        assert_eq!(nodes.suspicions_within(200), []);
        nodes.delays[0] = [Some(Duration::from_millis(30)); 3];
        assert_eq!(nodes.suspicions_within(2000).len(), observers);
    }
}

#[test]
fn no_work_excuses_a_long_delay() {
    let mut nodes = Nodes::new([1.0; 3]);
    nodes.pressed = Some(0);
    // In two steps, since one would also be a silence.
    nodes.delays[0] = [Some(Duration::from_millis(120)); 3];
    assert_eq!(nodes.suspicions_within(2000), []);
    nodes.delays[0] = [Some(Duration::from_millis(240)); 3];
    assert_eq!(nodes.suspicions_within(1500), [(1, node(0), Cause::Slow), (2, node(0), Cause::Slow)]);
}

#[test]
fn a_node_that_is_heard_but_hears_nothing_is_suspected() {
    for deaf in [0, 1] {
        let mut nodes = Nodes::new([1.0; 3]);
        (0..3).for_each(|from| nodes.delays[from][deaf] = None);
        let mut suspicions = nodes.suspicions_within(1500);
        suspicions.retain(|(observer, ..)| *observer != deaf);
        assert_eq!(suspicions, [1 - deaf, 2].map(|observer| (observer, node(deaf), Cause::Deaf)));
    }
}

#[test]
fn a_deaf_primary_is_suspected_sooner_than_a_deaf_backup() {
    for (deaf, observers) in [(0, 2), (1, 0)] {
        let mut nodes = Nodes::new([1.0; 3]);
        (0..3).for_each(|from| nodes.delays[from][deaf] = None);
        let suspicions = nodes.suspicions_within(750);
        assert_eq!(suspicions.iter().filter(|(.., cause)| *cause == Cause::Deaf).count(), observers);
    }
}

#[test]
fn a_primary_that_stays_deaf_is_suspected_within_600_ms_and_one_that_is_deaf_for_120_never() {
    for (phase, is_lasting) in (0..5).flat_map(|phase| [(phase, true), (phase, false)]) {
        let mut nodes = Nodes::new([1.0; 3]);
        nodes.suspicions_within(40 * phase);
        let whole = nodes.delays;
        (0..3).for_each(|from| nodes.delays[from][0] = None);
        assert_eq!(nodes.suspicions_within(120), []);
        if is_lasting {
            assert_eq!(nodes.suspicions_within(480), [1, 2].map(|observer| (observer, node(0), Cause::Deaf)));
        } else {
            nodes.delays = whole;
            assert_eq!(nodes.suspicions_within(3000), []);
        }
    }
}

#[test]
fn the_first_heartbeat_after_a_partition_ends_the_suspicion() {
    let mut nodes = Nodes::new([1.0; 3]);
    let whole = std::mem::take(&mut nodes.delays);
    assert_eq!(nodes.suspicions_within(5000).len(), 6);
    nodes.delays = whole;
    nodes.suspicions_within(80);
    assert!(matches!(nodes.detectors[1].cause((SERVICE, node(0))), Some(Cause::Silent(_))));
}

impl Nodes {
    fn with_a_brisk_primary_for(milliseconds: u64) -> Self {
        let mut nodes = Self::new([1.0; 3]);
        nodes.primary.activity = Activity::Brisk;
        assert_eq!((nodes.suspicions_within(milliseconds), nodes.late), (vec![], 0));
        nodes
    }

    /// Whether both backups find the primary late when it falls silent for so long.
    fn is_late_after(&mut self, milliseconds: u64) -> bool {
        let whole = std::mem::take(&mut self.delays[0]);
        self.suspicions_within(milliseconds);
        self.delays[0] = whole;
        self.suspicions_within(3000);
        std::mem::take(&mut self.late) == 2
    }
}

#[test]
fn a_primary_stays_brisk_when_its_load_makes_its_epochs_long() {
    let loads = [(150.0, 4000.0), (16.0, 4000.0), (16.0, 40.0), (1.0, 4000.0)];
    let activities = loads.map(|(epochs, packets)| Activity::of(24, epochs, packets));
    assert_eq!(activities, [Activity::Brisk, Activity::Brisk, Activity::Usual, Activity::Quiet]);
}

#[test]
fn a_brisk_primary_is_late_after_50_ms_once_it_has_a_record() {
    assert!(Nodes::with_a_brisk_primary_for(2200).is_late_after(50));
    assert!(!Nodes::with_a_brisk_primary_for(2200).is_late_after(40));
    assert!(!Nodes::with_a_brisk_primary_for(1000).is_late_after(150));
    assert!(!Nodes::new([1.0; 3]).is_late_after(150));
}

#[test]
fn a_steady_machine_is_late_sooner_unless_it_or_its_observer_is_pressed() {
    assert!(Nodes::with_a_brisk_primary_for(5200).is_late_after(20));
    assert!(!Nodes::with_a_brisk_primary_for(5200).is_late_after(10));
    assert!(!Nodes::with_a_brisk_primary_for(4000).is_late_after(30));
    for (pressed, calm) in [(0, 0), (1, 0), (0, 7000)] {
        let mut nodes = Nodes { pressed: Some(pressed), ..Nodes::with_a_brisk_primary_for(5200) };
        nodes.suspicions_within(100);
        nodes.pressed = None;
        nodes.suspicions_within(calm);
        assert_eq!(nodes.is_late_after(30), calm > 0, "{pressed} {calm}");
    }
}

#[test]
fn a_machine_that_has_paused_gets_longer_for_minutes_and_one_that_has_failed_does_not() {
    for (silence, calm, is_late) in
        [(30, 0, false), (30, 200_000, false), (30, 300_000, true), (5000, 0, true)]
    {
        let mut nodes = Nodes::with_a_brisk_primary_for(3000);
        nodes.is_late_after(silence);
        nodes.suspicions_within(calm);
        assert_eq!(nodes.is_late_after(100), is_late, "{silence} {calm}");
    }
}

#[test]
fn a_machine_that_says_that_it_has_paused_gets_longer_and_so_do_all_if_two_say_so() {
    for (paused, pause, calm, is_late) in [
        (&[0][..], 30, 0, false),
        (&[0], 30, 200_000, false),
        (&[0], 30, 300_000, true),
        (&[0], 1000, 0, true),
        (&[1], 30, 0, true),
        (&[1, 2], 30, 0, false),
    ] {
        let mut nodes = Nodes::new([1.0; 3]);
        let wake = |nodes: &mut Nodes, late| {
            for &index in paused {
                let now = nodes.read(index, nodes.now);
                nodes.detectors[index].note_own_pause(now, Duration::from_millis(late));
            }
        };
        wake(&mut nodes, pause);
        nodes.suspicions_within(calm);
        wake(&mut nodes, 0);
        nodes.primary.activity = Activity::Brisk;
        nodes.suspicions_within(6000);
        assert_eq!(nodes.is_late_after(100), is_late, "{paused:?} {pause} {calm}");
    }
}

#[test]
fn a_machine_that_has_paused_for_150_ms_is_not_suspected_after_250_and_is_after_400() {
    let mut nodes = Nodes::new([1.0; 3]);
    let now = nodes.read(0, nodes.now);
    nodes.detectors[0].note_own_pause(now, Duration::from_millis(150));
    nodes.suspicions_within(60_000);
    nodes.delays[0] = [None; 3];
    assert_eq!(nodes.suspicions_within(280), []);
    assert_eq!(nodes.suspicions_within(120).len(), 2);
}

/// Its process hardly runs, so it neither tells of its clients nor hands over. On a sound machine that is long work.
#[test]
fn a_busy_primary_that_stops_telling_of_its_clients_is_given_up_only_on_a_slow_machine() {
    for (withheld, has_many_clients, observers) in [(0.9, true, 2), (0.0, true, 0), (0.9, false, 0)] {
        let mut nodes = Nodes { withheld: [withheld, 0.0, 0.0], ..Nodes::new([1.0; 3]) };
        let (heirs, next_within) =
            (vec![node(1), node(2)], has_many_clients.then_some(Duration::from_millis(50)));
        nodes.waiting =
            Some(Waiting { used: 0.5, used_by_all: Some(0.5), heirs, next_within, ..Waiting::default() });
        assert_eq!(nodes.suspicions_within(1000), []);
        nodes.last_word = Some(nodes.read(0, nodes.now));
        assert_eq!(nodes.suspicions_within(if observers == 0 { 20_000 } else { 600 }).len(), observers);
    }
}

#[test]
fn a_node_that_loses_its_seat_does_not_take_the_end_of_its_pulses_for_a_pause() {
    let mut nodes = Nodes::with_a_brisk_primary_for(3000);
    (nodes.others, nodes.unseated) = (vec![ServiceId(2)], Some(2));
    nodes.suspicions_within(2000);
    nodes.others.clear();
    nodes.detectors.iter_mut().for_each(|it| it.host_only(|service| service == SERVICE));
    nodes.unseated = None;
    nodes.suspicions_within(15_000);
    nodes.late = 0;
    assert!(nodes.is_late_after(50));
}

#[test]
fn pulses_end_with_the_load_and_nobody_is_late() {
    let mut nodes = Nodes::with_a_brisk_primary_for(3000);
    nodes.primary.activity = Activity::Usual;
    assert_eq!((nodes.suspicions_within(1000), nodes.late), (vec![], 0));
    assert!(!nodes.detectors.iter().any(Detector::has_pulses));
}

#[test]
fn a_primary_whose_large_packets_are_lost_either_way_is_suspected() {
    let ways: [fn(usize, usize) -> bool; 2] = [|from, _| from == 0, |_, to| to == 0];
    for loses_large_packets in ways {
        let mut nodes = Nodes { loses_large_packets, ..Nodes::new([1.0; 3]) };
        assert_eq!(nodes.suspicions_within(1200), [1, 2].map(|observer| (observer, node(0), Cause::Lossy)));
    }
}

#[test]
fn an_overloaded_backup_suspects_a_lossy_link_only_once_that_has_lasted() {
    let mut nodes =
        Nodes { pressed: Some(1), loses_large_packets: |from, _| from == 0, ..Nodes::new([1.0; 3]) };
    assert_eq!(nodes.suspicions_within(1000), [(2, node(0), Cause::Lossy)]);
    assert_eq!(nodes.suspicions_within(500), [(1, node(0), Cause::Lossy)]);
}

/// No backup welcomes a primary across releases, so it is deposed as it was then.
#[test]
fn beside_the_last_release_a_starved_primary_is_suspected_only_if_other_machines_would_do_much_better() {
    let cases = [([0.9, 0.0, 0.5], 2), ([0.9, 0.75, 0.75], 0), ([0.0; 3], 0), ([0.99; 3], 0)];
    for old in [[true, false, false], [false, true, true], [true, true, false]] {
        for (withheld, observers) in cases {
            let mut nodes = Nodes { withheld, old, ..Nodes::new([1.0; 3]) };
            nodes.waiting = Some(Waiting { wait: Duration::from_secs(1), used: 0.1, ..Waiting::default() });
            assert_eq!(nodes.suspicions_within(400), []);
            assert_eq!(nodes.suspicions_within(700).len(), observers, "{old:?} {withheld:?}");
            assert_eq!(nodes.suspicions_within(20_000), []);
        }
    }
}

#[test]
fn with_no_word_of_clients_a_primary_is_suspected_only_if_it_gets_no_core_and_others_have_some() {
    let cases = [
        (Shortage::Total, [0.0; 3], 2),
        (Shortage::Total, [0.975, 0.0, 0.0], 2),
        (Shortage::Total, [0.975; 3], 0),
        (Shortage::None, [0.9, 0.0, 0.0], 0),
    ];
    for old in [[false; 3], [true, false, false], [false, true, true], [true, true, false]] {
        for (shortage, withheld, observers) in cases {
            let mut nodes = Nodes { withheld, old, ..Nodes::new([1.0; 3]) };
            nodes.primary.shortage = shortage;
            assert_eq!(nodes.suspicions_within(300), []);
            let within = if observers == 0 { 20_000 } else { 700 };
            assert_eq!(nodes.suspicions_within(within).len(), observers, "{old:?} {shortage:?} {withheld:?}");
        }
    }
}

#[test]
fn a_link_that_turns_slow_is_left_sooner_if_clients_feel_that_and_others_are_well() {
    let felt = Waiting { wait: Duration::from_millis(200), is_for_network: true, ..Waiting::default() };
    let cases = [
        (felt.clone(), 1, 2),
        (felt.clone(), 3, 0),
        (Waiting { is_bulky: true, ..felt.clone() }, 1, 0),
        (Waiting { is_for_network: false, ..felt }, 1, 0),
    ];
    for ((waiting, slow_links, observers), phase) in
        cases.iter().flat_map(|it| (0..5).map(move |at| (it, at)))
    {
        let mut nodes = Nodes::new([1.0; 3]);
        nodes.suspicions_within(40 * phase);
        nodes.delays[..*slow_links].fill([Some(Duration::from_millis(100)); 3]);
        nodes.waiting = Some(waiting.clone());
        assert_eq!(nodes.suspicions_within(320).len(), *observers, "{waiting:?} {slow_links} {phase}");
    }
}

#[test]
fn a_process_that_gets_no_core_is_given_up_within_the_promised_stall() {
    let (mut nodes, mut watchdog) = (Nodes::new([1.0; 3]), Watchdog::default());
    watchdog.note_answer(nodes.now, Incarnation(1), true);
    let suspicions = (0..25).flat_map(|_| {
        watchdog.advance(nodes.now, Some(Sample { state: ThreadState::Runnable, has_run: Duration::ZERO }));
        nodes.primary.shortage = watchdog.shortage();
        nodes.suspicions_within(100)
    });
    assert_eq!(Vec::from_iter(suspicions), [1, 2].map(|observer| (observer, node(0), Cause::Starved)));
}

/// How many seconds pass until both backups suspect a primary that has led for so many, and then works without answering.
fn seconds_of_work_allowed_after(has_led: u64) -> Option<u64> {
    let (mut nodes, mut watchdog) = (Nodes::new([1.0; 3]), Watchdog::default());
    watchdog.note_role(nodes.now, true);
    nodes.suspicions_within(1000 * has_led);
    let (began, mut suspicions) = (nodes.now, 0);
    watchdog.note_role(began, true);
    watchdog.note_answer(began, Incarnation(1), true);
    (0..590).find_map(|_| {
        watchdog
            .advance(nodes.now, Some(Sample { state: ThreadState::Runnable, has_run: nodes.now - began }));
        nodes.primary.verdict = watchdog.verdict(nodes.now).unwrap();
        suspicions += nodes.suspicions_within(100).len();
        (suspicions == 2).then(|| (nodes.now - began).as_secs())
    })
}

#[test]
fn a_primary_that_works_without_answering_is_given_up_and_a_successor_with_the_same_work_is_not() {
    assert_eq!([60, 0, 30].map(seconds_of_work_allowed_after), [Some(10), None, None]);
}

#[test]
fn a_primary_that_works_without_answering_is_given_up_within_the_promised_stall() {
    let seconds = seconds_of_work_allowed_after(60).unwrap();
    known_bug::shows(
        "busy-replica-is-kept",
        (seconds < 3).then_some(()).ok_or(format!("it took {seconds} s")),
    );
}
