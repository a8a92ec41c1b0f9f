//! A budget between model clients, a model program and backups that take a set time.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use budget::settings::rounds::{
    LEAST_PATIENCE, LONGEST, LONGEST_FOR_MANY, MOST_PATIENCE, SHORTEST, SILENT, WORTH_SHIPPING,
};
use budget::{Budget, Cut, Group, Open, Plan, Reading, Room};
use state::Moment;

const US: Duration = Duration::from_micros(1);
const MS: Duration = Duration::from_millis(1);
const STEP: Duration = Duration::from_micros(10);
const WILLING: Group = Group { takes_epochs: true, interval: Duration::ZERO };
const ASLEEP: Reading = Reading { is_awake: false, read: 0, received: 0 };
const ANSWERED: Open =
    Open { has_output: true, dirty_bytes: 0, is_busy: false, is_behind: false, reading: ASLEEP };

#[derive(Clone, Copy)]
enum Clients {
    /// One of 64 sends a request this often.
    Open(Duration),
    /// Each of this many asks again when it has its answer.
    Closed(u16),
}

#[derive(Debug, Default)]
struct Second {
    epochs: u64,
    /// The times that input was found.
    batches: u32,
    /// Cuts that left requests in hand.
    unfinished: u32,
    answers: u32,
    slowest: Duration,
}

fn client(number: u16) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::new(10, 1, 0, 1), 40_000 + 2 * number)
}

fn serve(clients: Clients, commit_time: Duration) -> Second {
    serve_with_idle_share(0.0, clients, commit_time)
}

/// The second second of a program that takes one step over each request.
fn serve_with_idle_share(idle_share: f64, clients: Clients, commit_time: Duration) -> Second {
    let (mut now, mut budget, mut second) = (Moment(0), Budget::new(Moment(0), None), Second::default());
    (budget.path.idle_share, budget.path.room) = (idle_share, Room(idle_share));
    let (mut arrived, mut unanswered, mut answered) = (Vec::new(), VecDeque::new(), Vec::new());
    let (mut in_flight, mut index) = (VecDeque::<(Moment, u64, Vec<(u16, Moment)>)>::new(), 0);
    if let Clients::Closed(count) = clients {
        arrived.extend((0..count).map(|number| (number, now)));
    }
    while now < Moment(0) + 2000 * MS {
        if now == Moment(0) + 1000 * MS {
            second = Second::default();
        }
        if let Clients::Open(gap) = clients
            && now.0.is_multiple_of(gap.as_nanos() as u64)
        {
            arrived.push(((now.0 / gap.as_nanos() as u64 % 64) as u16, now));
        }
        while let Some((_, index, requests)) = in_flight.pop_front_if(|(done, ..)| *done <= now) {
            budget.note_commit(now, index);
            for (number, sent) in requests {
                (second.answers, second.slowest) = (second.answers + 1, second.slowest.max(now - sent));
                arrived.extend(matches!(clients, Clients::Closed(_)).then_some((number, now)));
            }
        }
        answered.extend(unanswered.pop_front());
        let open = Open { has_output: !answered.is_empty(), is_busy: !unanswered.is_empty(), ..ANSWERED };
        let plan = budget.plan(now, open, WILLING);
        if plan.cuts {
            (index, second.epochs) = (index + 1, second.epochs + 1);
            second.unfinished += u32::from(open.is_busy);
            budget.note_cut(Cut { index, began: now, was_serving: open.is_busy, ..Cut::default() });
            in_flight.push_back((now + commit_time, index, std::mem::take(&mut answered)));
        } else if plan.takes_input {
            second.batches += u32::from(!arrived.is_empty());
            budget.note_intake(now);
            arrived.iter().for_each(|(number, _)| budget.note_request(now, client(*number)));
            unanswered.extend(arrived.drain(..));
        }
        now = now + STEP;
    }
    second
}

#[test]
fn requests_that_keep_coming_share_an_epoch_and_a_wake_up() {
    let second = serve_with_idle_share(0.6, Clients::Open(250 * US), 400 * US);
    assert!(second.epochs < 700 && second.batches < 700, "{second:?}");
    assert!(second.slowest < 2500 * US, "{second:?}");
}

#[test]
fn a_slow_commit_adds_nothing_to_a_full_machines_gathering() {
    let crawling = serve(Clients::Open(250 * US), 20 * MS);
    assert!(crawling.slowest < 20 * MS + LONGEST_FOR_MANY + MS, "{crawling:?}");
}

#[test]
fn slow_commits_make_rounds_longer_though_cores_are_idle() {
    let [quick, slow] = [1, 12].map(|ms| serve_with_idle_share(0.9, Clients::Open(250 * US), ms * MS));
    assert!(quick.epochs > 900 && slow.epochs < quick.epochs / 3, "{quick:?} {slow:?}");
    assert!(slow.slowest < 12 * MS + LONGEST, "{slow:?}");
}

#[test]
fn idle_cores_are_spent_on_shorter_waits() {
    let [full, busy, empty] =
        [0.0, 0.5, 0.95].map(|idle| serve_with_idle_share(idle, Clients::Open(250 * US), 1200 * US));
    assert!(full.epochs < busy.epochs && busy.epochs < empty.epochs / 3);
    assert!(empty.slowest < SHORTEST + 1300 * US, "{empty:?}");
}

#[test]
fn a_trickle_gathers_for_longer_than_a_stream() {
    let [trickle, stream] = [2000, 250].map(|gap| serve_with_idle_share(0.8, Clients::Open(gap * US), MS));
    assert!(trickle.epochs < 170 && stream.epochs > 600, "{trickle:?} {stream:?}");
}

#[test]
fn what_comes_during_a_long_run_is_in_its_epoch_and_nothing_is_left_unfinished() {
    let second = serve_with_idle_share(0.435, Clients::Open(20 * US), MS);
    let (period, run) = (LONGEST / 2, LONGEST / 4);
    assert!(second.unfinished == 0 && second.slowest < period + run / 2 + MS, "{second:?}");
}

#[test]
fn clients_that_wait_for_each_answer_do_not_wait_for_the_period() {
    for count in [1, 2, 8, 64] {
        let second = serve(Clients::Closed(count), 400 * US);
        let round = 400 * US + STEP * (u32::from(count) + 3);
        assert!(second.slowest <= round, "{count}: {second:?}");
    }
}

#[test]
fn a_round_that_has_much_of_a_crowd_leaves_the_rest_to_the_next() {
    let (at, busy) = (|ms: u32| Moment(0) + ms * MS, Open { is_busy: true, ..ANSWERED });
    let takes_more = |crowd: u16, in_round: u16| {
        let mut budget = Budget::new(at(0), None);
        (0..crowd).for_each(|number| budget.note_request(at(90), client(number)));
        budget.plan(at(98), ANSWERED, WILLING);
        budget.note_cut(Cut { began: at(98), ..Cut::default() });
        (0..in_round).for_each(|number| budget.note_request(at(200), client(number)));
        budget.plan(at(200), busy, WILLING).expects_more_input
    };
    assert_eq!([takes_more(256, 60), takes_more(256, 100), takes_more(64, 60)], [true, false, true]);
}

#[test]
fn a_program_that_never_finishes_is_soon_not_waited_for() {
    let (mut budget, busy) = (Budget::new(Moment(0), None), Open { is_busy: true, ..ANSWERED });
    let mut now = Moment(0);
    let waits = Vec::from_iter((0..12).map(|index| {
        budget.note_request(now, client(0));
        let wait = budget.plan(now, busy, WILLING).review_at.unwrap() - now;
        now = now + wait;
        assert!(budget.plan(now, busy, WILLING).cuts);
        budget.note_cut(Cut { index, began: now, was_serving: true, ..Cut::default() });
        wait
    }));
    assert_eq!([waits[0], waits[11]], [MOST_PATIENCE, LEAST_PATIENCE]);
}

#[test]
fn a_lone_request_is_cut_as_soon_as_the_program_is_idle() {
    let second = serve(Clients::Open(10 * MS), 400 * US);
    assert!(second.slowest < 450 * US, "{second:?}");
}

#[test]
fn fixed_epochs_end_on_a_grid_however_late_the_last_was_cut() {
    let at = |ms: u32| Moment(0) + ms * MS;
    let mut budget = Budget::new(at(0), Some(10 * MS));
    assert_eq!(budget.plan(at(3), ANSWERED, WILLING).review_at, Some(at(10)));
    assert!(budget.plan(at(12), ANSWERED, WILLING).cuts);
    budget.note_cut(Cut { began: at(12), ..Cut::default() });
    assert_eq!(budget.plan(at(13), ANSWERED, WILLING).review_at, Some(at(20)));
}

/// The plan for a program that was given a request as soon as it could be.
fn plan_after_request(budget: &mut Budget, now: Moment, open: Open) -> Plan {
    budget.note_request(Moment(0), client(0));
    budget.plan(now, open, WILLING)
}

#[test]
fn slow_cuts_take_at_most_a_quarter_of_a_busy_programs_time_but_one_alone_delays_nothing() {
    let at = |ms: u32| Moment(0) + ms * MS;
    let (mut budget, busy) = (Budget::new(at(0), None), Open { is_busy: true, ..ANSWERED });
    budget.note_cut(Cut { began: at(0), pause: 10 * MS, ..Cut::default() });
    assert!(plan_after_request(&mut budget, at(10), busy).cuts);
    budget.note_cut(Cut { began: at(11), pause: 10 * MS, ..Cut::default() });
    assert_eq!(plan_after_request(&mut budget, at(21), busy).review_at, Some(at(51)));
    assert!(budget.plan(at(22), ANSWERED, WILLING).cuts);
}

#[test]
fn a_program_that_is_behind_is_cut_seldom_unless_its_epoch_is_full() {
    let at = |ms: u32| Moment(0) + ms * MS;
    let (mut budget, behind) = (Budget::new(at(0), None), Open { is_behind: true, ..ANSWERED });
    assert!(plan_after_request(&mut budget, at(10), ANSWERED).cuts);
    let plan = budget.plan(at(10), behind, WILLING);
    assert!(!plan.cuts && !plan.pauses && plan.takes_input && plan.review_at == Some(at(60)), "{plan:?}");
    assert!(budget.plan(at(10), Open { dirty_bytes: 1 << 30, ..behind }, WILLING).cuts);
    assert!(budget.plan(at(60), behind, WILLING).cuts);
}

/// The milliseconds at which a program is cut, if each cut takes 3 of them and it has read so far at each.
fn cuts_of(reading_at: impl Fn(u64) -> Reading) -> Vec<u64> {
    let (mut budget, mut cuts) = (Budget::new(Moment(0), None), Vec::new());
    for ms in (0..400).step_by(5) {
        let (now, reading) = (Moment(0) + Duration::from_millis(ms), reading_at(ms));
        if plan_after_request(&mut budget, now, Open { reading, ..ANSWERED }).cuts {
            budget.note_cut(Cut { index: ms, began: now, pause: 3 * MS, reading, ..Cut::default() });
            budget.note_commit(now, ms);
            cuts.push(ms);
        }
    }
    cuts
}

#[test]
fn a_program_that_stops_reading_is_cut_seldom_until_it_has_caught_up() {
    let collecting = |ms| Reading { is_awake: true, read: if ms < 200 { 0 } else { ms }, received: ms };
    let cuts = cuts_of(collecting);
    assert!(cuts.iter().filter(|ms| **ms < 200).count() <= 8, "{cuts:?}");
    assert!(cuts.windows(2).all(|pair| pair[1] - pair[0] <= 55), "{cuts:?}");
    assert_eq!(cuts.iter().filter(|ms| **ms >= 200).count(), 40, "{cuts:?}");
}

#[test]
fn neither_a_spinning_thread_nor_input_that_a_program_does_not_want_makes_epochs_longer() {
    let usual = cuts_of(|_| ASLEEP);
    assert_eq!(cuts_of(|ms| Reading { is_awake: true, read: ms, received: ms }), usual);
    assert_eq!(cuts_of(|ms| Reading { is_awake: ms > 0, read: ms, received: ms + 1000 }), usual);
    assert_eq!(cuts_of(|ms| Reading { is_awake: true, read: ms, received: ms + 2 }), usual);
}

#[test]
fn an_event_loop_gets_to_finish_its_batch() {
    let (now, mut budget) = (Moment(0) + 3 * MS, Budget::new(Moment(0), None));
    let having_read = |read| Open { reading: Reading { is_awake: true, read, received: 4000 }, ..ANSWERED };
    assert!(!plan_after_request(&mut budget, now, having_read(2000)).cuts);
    assert!(budget.plan(now, having_read(4000), WILLING).cuts);
}

#[test]
fn a_silent_program_gets_an_epoch_only_when_it_has_dirtied_much() {
    let (now, mut budget) = (Moment(0) + LONGEST, Budget::new(Moment(0), None));
    let silent = |dirty_bytes| Open { dirty_bytes, ..Open::default() };
    // An epoch is full sooner while nothing is known of how little of a page changes.
    (0..9).for_each(|_| budget.note_cut(Cut { dirty_bytes: 4096, ..Cut::default() }));
    assert_eq!(budget.plan(now, silent(4096), WILLING).review_at, None);
    assert_eq!(budget.plan(now, silent(WORTH_SHIPPING), WILLING).review_at, Some(now + SILENT));
    assert!(budget.plan(now, silent(100 * WORTH_SHIPPING), WILLING).cuts);
}

#[test]
fn input_is_taken_though_full_epochs_come_faster_than_the_period() {
    let (mut budget, full) = (Budget::new(Moment(0), None), Open { dirty_bytes: 1 << 30, ..ANSWERED });
    (0..64).for_each(|number| budget.note_request(Moment(0), client(number)));
    let intakes = (1..100).filter(|&index| {
        let now = Moment(0) + index * 500 * US;
        budget.note_cut(Cut { index: index.into(), began: now, ..Cut::default() });
        budget.note_commit(now, index.into());
        let takes_input = budget.plan(now, full, WILLING).takes_input;
        takes_input.then(|| budget.note_intake(now)).is_some()
    });
    assert!(intakes.count() > 20);
}

#[test]
fn a_program_waits_while_its_group_takes_no_epochs_and_its_gateways_are_still_heard() {
    let (now, mut budget) = (Moment(0), Budget::new(Moment(0), None));
    budget.note_request(now, client(0));
    let plan = budget.plan(now, ANSWERED, Group::default());
    assert!(plan.pauses && plan.takes_input && !plan.cuts);
}

#[test]
fn output_is_cut_even_if_the_host_misses_the_moment_to_take_input() {
    let (late, mut budget) = (Moment(0) + 2 * LONGEST, Budget::new(Moment(0), None));
    (0..64).for_each(|number| budget.note_request(Moment(0), client(number)));
    (0..4).for_each(|_| budget.note_cut(Cut::default()));
    let later = budget.plan(late, ANSWERED, WILLING).review_at.unwrap();
    assert!(later <= late + SHORTEST && budget.plan(later, ANSWERED, WILLING).cuts);
}
