use model::{Breakdown, Stage};
use state::Progress::{self, Answered, Queued, Read, Void, Written};

use super::*;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn at(millis: u64) -> Moment {
    Moment(0) + ms(millis)
}

#[derive(Default)]
struct Rig {
    waits: Waits,
    counted: model::Waits,
    index: u64,
}

impl Rig {
    fn ask(&mut self, millis: u64) -> Option<RequestNumber> {
        let number = self.waits.pick(at(millis), &Journey::default())?;
        self.hear(millis, number, &[Queued]);
        Some(number)
    }

    fn hear(&mut self, millis: u64, number: RequestNumber, news: &[Progress]) {
        news.iter().for_each(|it| self.waits.requests.hear(at(millis), number, *it, at(millis)));
    }

    fn cut(&mut self, millis: u64) {
        self.index += 1;
        self.waits.note_cut(self.index, at(millis));
    }

    fn commit(&mut self, millis: u64) {
        self.waits.note_commit(at(millis), self.index);
    }

    fn end_window(&mut self, millis: u64) -> &Felt {
        self.waits.end_window(at(millis), Contention::default(), Path::default(), &mut self.counted);
        self.waits.show(at(millis), &mut self.counted);
        &self.waits.felt
    }
}

fn in_millis(stages: &ByStage<Duration>) -> [u128; 7] {
    stages.into_array().map(|it| it.as_millis())
}

#[test]
fn the_stages_of_a_request_add_up_to_its_wait() {
    let mut rig = Rig::default();
    rig.waits.gathering_since = at(97);
    let replayed = Journey { waited: ms(80), elapsed: ms(85), is_repeat: true, ..Journey::default() };
    let number = rig.waits.pick(at(100), &replayed).unwrap();
    rig.hear(104, number, &[Queued, Read]);
    rig.hear(109, number, &[Written, Answered]);
    rig.cut(115);
    rig.commit(122);
    let felt = rig.end_window(150);
    assert_eq!((in_millis(&felt.stages), felt.wait, felt.requests), ([80, 2, 3, 4, 5, 6, 7], ms(107), 1));
    assert_eq!(felt.causes.values().sum::<Duration>(), felt.wait);
    assert_eq!(rig.waits.deadline(), None, "nothing is under way");
}

#[test]
fn only_a_gateway_that_has_stood_still_is_blamed_for_the_time_since_its_last_look() {
    for (since_look, blamed) in [(Journey::LOOK_EVERY, ms(0)), (ms(400), ms(400))] {
        let mut rig = Rig::default();
        let fresh =
            Journey { waited: since_look, doubt: since_look, elapsed: since_look, ..Journey::default() };
        let number = rig.waits.pick(at(500), &fresh).unwrap();
        rig.hear(501, number, &[Queued, Read, Written, Answered]);
        rig.cut(502);
        rig.commit(503);
        assert_eq!(rig.end_window(550).causes[Cause::Outage], blamed);
    }
}

#[test]
fn a_wait_is_felt_while_it_lasts_unless_it_may_be_a_long_poll() {
    let mut rig = Rig::default();
    let number = rig.ask(0).unwrap();
    assert_eq!(rig.waits.deadline(), Some(Moment(0) + WINDOW));
    assert_eq!(rig.end_window(300).stages[Stage::Unread], ms(300));
    rig.hear(300, number, &[Read]);
    assert_eq!(rig.end_window(2000).wait, Duration::ZERO);
    assert_eq!(rig.waits.deadline(), None);
    let shown = rig.counted.waiting.clone().unwrap();
    assert_eq!((shown.stage, shown.oldest.whole()), (Stage::Program, ms(2000)));
    rig.hear(2000, number, &[Written, Answered]);
    rig.cut(2000);
    assert_eq!(rig.end_window(2500).stages[Stage::Commit], ms(500));
    assert!(rig.waits.deadline().is_some());
}

#[test]
fn the_last_write_is_the_answer_and_is_timed_to_its_own_release() {
    for is_told in [true, false] {
        let mut rig = Rig::default();
        let number = rig.ask(0).unwrap();
        rig.hear(0, number, &[Read]);
        for millis in [10, 20] {
            rig.hear(millis, number, &[Written]);
            rig.cut(millis + 1);
            rig.commit(millis + 3);
        }
        assert_eq!(rig.end_window(50).wait, Duration::ZERO, "nothing is held");
        rig.hear(400, number, if is_told { &[Answered] } else { &[] });
        assert_eq!(in_millis(&rig.end_window(500).stages), [0, 0, 0, 0, 20, 1, 2]);
    }
}

#[test]
fn what_was_no_request_or_never_reached_the_kernel_is_not_counted() {
    let mut rig = Rig::default();
    rig.waits.pick(at(0), &Journey::default()).unwrap();
    let next = rig.waits.pick(at(1), &Journey::default()).unwrap();
    rig.hear(1, next, &[Void]);
    assert_eq!(rig.end_window(900).wait, Duration::ZERO);
    assert_eq!((rig.counted.recent, rig.counted.waiting), (None, None));
}

#[test]
fn a_small_sample_gives_the_count_and_the_quantiles_of_uneven_traffic() {
    let (mut rig, mut requests) = (Rig::default(), 0);
    for window in 0..200 {
        // A tenth of the time has half of the requests, and those are slow.
        let (count, wait) = if window % 40 >= 36 { (9000, 40) } else { (1000, 2) };
        let (began, timed) = (window * 50, Vec::from_iter((0..count).filter_map(|_| rig.ask(window * 50))));
        timed.iter().for_each(|it| rig.hear(began + wait, *it, &[Read, Written, Answered]));
        rig.cut(began + wait);
        rig.commit(began + wait);
        rig.end_window(began + 50);
        requests += count;
    }
    let recent = rig.waits.history.summary(at(20_000)).unwrap();
    let share = |count: u64| count as f64 / requests as f64;
    assert!((0.98..1.02).contains(&share(rig.counted.whole.count)));
    assert!((20.0..22.0).contains(&(rig.counted.whole.total.as_secs_f64() * 1e3 / requests as f64)));
    assert!(share(recent.timed) < 0.02 && recent.p99.abs_diff(ms(40)) < ms(1), "{recent:?}");
}

#[test]
fn a_program_that_reads_nothing_has_a_bounded_number_timed() {
    let mut rig = Rig::default();
    for window in 0..5000 {
        (0..100).for_each(|_| _ = rig.ask(window * 50));
        rig.waits.requests.end_window(at(window * 50 + 50), 1.0);
    }
    assert!(rig.waits.requests.under_way.len() <= 2048);
    assert_eq!(rig.waits.waiting(at(250_000), |_| true).unwrap().oldest.whole(), ms(250_000));
}

fn explain(stage: Stage, contention: Contention, path: Path) -> Breakdown {
    let stages = ByStage::from_fn(|it| if it == stage { ms(200) } else { Duration::from_micros(100) });
    let mut conditions = Conditions::default();
    (0..4).for_each(|_| conditions.note_window(contention, path));
    let wait = conditions.explain(stages, Default::default());
    assert!(wait.causes.values().sum::<Duration>().abs_diff(wait.whole()) < Duration::from_micros(1));
    wait
}

#[test]
fn only_time_that_was_really_lost_is_blamed_on_the_cores() {
    let cause = |running, queued, throttled, stolen| {
        let (running, queued, throttled) = (ms(running), ms(queued), ms(throttled));
        let contention =
            Contention { span: WINDOW, running, queued, throttled, stolen, ..Default::default() };
        explain(Stage::Unread, contention, Path::default()).main_cause()
    };
    assert_eq!(cause(48, 2, 0, 0.0), Cause::Program, "it computes");
    assert_eq!(cause(1, 4, 0, 0.0), Cause::Program, "it sleeps, on a crowded machine");
    assert_eq!(cause(10, 40, 0, 0.0), Cause::Cores);
    assert_eq!(cause(10, 0, 0, 0.8), Cause::Cores);
    assert_eq!(cause(5, 80, 45, 0.0), Cause::OwnLimit);
    assert_eq!(cause(5, 80, 1, 0.0), Cause::Cores, "its limit is seldom reached");
}

#[test]
fn a_backlog_is_blamed_on_what_built_it_and_a_limit_is_seen_at_once() {
    let window = |running, queued, throttled| {
        let (running, queued, throttled) = (ms(running), ms(queued), ms(throttled));
        Contention { span: WINDOW, running, queued, throttled, ..Default::default() }
    };
    let mut conditions = Conditions::default();
    (0..18).for_each(|_| conditions.note_window(window(5, 45, 0), Path::default()));
    (0..100).for_each(|_| conditions.note_window(window(0, 0, 0), Path::default()));
    conditions.note_window(window(50, 0, 0), Path::default());
    let stages = ByStage::from_fn(|it| if it == Stage::Unread { ms(950) } else { Duration::ZERO });
    assert_eq!(conditions.explain(stages, Default::default()).main_cause(), Cause::Cores);
    assert!(!conditions.is_at_own_limit());
    conditions.note_window(window(5, 45, 45), Path::default());
    assert!(conditions.is_at_own_limit());
}

#[test]
fn a_slow_commit_is_blamed_on_what_the_path_shows() {
    let cause = |path| explain(Stage::Commit, Contention::default(), path).main_cause();
    assert_eq!(cause(Path { slow_flush: ms(150), ..Path::default() }), Cause::Disk);
    assert_eq!(cause(Path { round_trip: ms(150), ..Path::default() }), Cause::Link);
    assert_eq!(cause(Path::default()), Cause::Backups);
}
