//! The program's life, from the operator's revisions to what is committed.

mod bench;
mod fake;

use std::collections::BTreeSet;
use std::time::Duration;

use model::{Assignment, Condition, Intent, ProgramState, RestartPolicy, ServiceSpec};
use operations::{Operation, OperationId, Outcome};
use state::{ContentHash, Kind, RecordKey};

use self::bench::Bench;
use self::fake::{CRASHING, DEAF, FAILING, MISSING, WRITER};
use crate::{Contention, Life, Purpose};

const SECOND: Duration = Duration::from_secs(1);
/// No change takes as many.
const MOST_TURNS: usize = 100;
const GRACE: Duration = Duration::from_millis(400);

fn spec(command: &str) -> ServiceSpec {
    let mut spec = ServiceSpec::default();
    spec.program.command = vec![command.to_owned()];
    spec
}

fn revise(assignment: &mut Assignment) -> &mut Intent {
    (assignment.intent.revision, assignment.intent.grace) = (assignment.intent.revision + 1, GRACE);
    &mut assignment.intent
}

fn stop(bench: &mut Bench) {
    revise(&mut bench.assignment).stopped = true;
}

fn start(bench: &mut Bench) {
    let intent = revise(&mut bench.assignment);
    (intent.stopped, intent.run) = (false, intent.run + 1);
}

/// To another command, with other files.
fn update(bench: &mut Bench) {
    start(bench);
    bench.assignment.spec = spec("new");
    bench.assignment.spec.program.listing = Some(ContentHash([1; 32]));
}

fn remove(bench: &mut Bench) {
    stop(bench);
    bench.assignment.intent.is_removal = true;
}

fn with_client(command: &str) -> Bench {
    let mut bench = Bench::new(spec(command));
    bench.primary().sandbox_mut().kernel.as_mut().unwrap().has_client = true;
    bench.primary().want_epoch();
    bench.pass(SECOND);
    bench
}

/// What has happened to the program, and how the committed revision has left it.
fn outcome(bench: &mut Bench) -> String {
    let (committed, history) = (bench.primary().committed().clone(), bench.history());
    assert_eq!(committed.revision, bench.assignment.intent.revision, "after {history}");
    let state = match committed.state {
        ProgramState::Exited(exit) => exit.reason,
        state => format!("{state:?}"),
    };
    let failure = committed.failed_stop.map(|it| format!(" (script {} for {})", it.what, it.revision));
    let failure = failure.or(committed.refused_files.map(|reason| format!(" ({reason})")));
    format!("{history}: {state}{}", failure.unwrap_or_default())
}

/// Makes a change with a failover after each number of turns in turn. All must have the `expected` outcome. Returns
/// the steps of life at which those failovers came.
fn fail_over_at_each_step(command: &str, change: fn(&mut Bench), expected: &str) -> BTreeSet<&'static str> {
    let mut steps = BTreeSet::new();
    for turns in 0..MOST_TURNS {
        let mut bench = with_client(command);
        change(&mut bench);
        (0..turns).for_each(|_| bench.step(bench.now + SECOND));
        let is_last = bench.primary().committed().revision == bench.assignment.intent.revision;
        let step = bench.primary().life().name();
        bench.fail_over();
        bench.pass(5 * SECOND);
        assert_eq!(outcome(&mut bench), expected, "with a failover after {turns} turns, while it was {step}");
        steps.insert(step);
        if is_last {
            return steps;
        }
    }
    panic!("the change is never complete without a failover")
}

#[test]
fn a_stop_signals_the_program_once_wherever_a_failover_comes() {
    let steps = fail_over_at_each_step("old", stop, "start old, terminate: was stopped");
    assert_eq!(steps, ["running", "stopping", "stopped", "exited"].into());
}

#[test]
fn a_program_that_ignores_its_signal_is_killed_once_wherever_a_failover_comes() {
    let expected = "start deaf, terminate, widen, kill: was stopped by SIGKILL, when its grace ran out";
    fail_over_at_each_step(DEAF, stop, expected);
}

/// It takes effect at once, with no restart.
fn name_script(bench: &mut Bench, line: &str) {
    revise(&mut bench.assignment);
    bench.assignment.spec.stop_command = Some(line.to_owned());
    bench.pass(SECOND);
}

#[test]
fn the_old_programs_stop_command_runs_once_and_its_failure_is_told_wherever_a_failover_comes() {
    let updating = |bench: &mut Bench| {
        name_script(bench, "sound");
        update(bench)
    };
    fail_over_at_each_step("old", updating, "start old, script, rebase, start new: Running { restarts: 0 }");
    let stopping = |bench: &mut Bench| {
        name_script(bench, FAILING);
        stop(bench)
    };
    let killed = "was stopped by SIGKILL, when its grace ran out";
    fail_over_at_each_step(
        DEAF,
        stopping,
        &format!("start deaf, script, widen, kill: {killed} (script failed for 2)"),
    );
}

fn reload(bench: &mut Bench) {
    revise(&mut bench.assignment);
    let ServiceSpec { program, reload, .. } = &mut bench.assignment.spec;
    program.files_at_start = Some(program.files_for_restarts().0);
    (program.listing, *reload) = (Some(ContentHash([bench.assignment.intent.revision as u8; 32])), Some(1));
}

#[test]
fn a_reload_is_made_once_or_refused_and_ends_no_program_wherever_a_failover_comes() {
    let steps = fail_over_at_each_step("old", reload, "start old, reload: Running { restarts: 0 }");
    assert_eq!(steps, ["running"].into());
    let refused = "start writer, refuse files: Running { restarts: 0 } (could not take its new files: no)";
    fail_over_at_each_step(WRITER, reload, refused);
}

#[test]
fn a_revision_waits_for_the_reload_before_it_and_brings_its_files_no_second_time() {
    for turns in 1..6 {
        let mut bench = with_client("old");
        reload(&mut bench);
        (0..turns).for_each(|_| bench.step(bench.now + SECOND));
        start(&mut bench);
        bench.pass(5 * SECOND);
        assert_eq!(outcome(&mut bench), "start old, reload, terminate, start old: Running { restarts: 0 }");
    }
}

#[test]
fn an_update_changes_the_files_between_the_two_programs_wherever_a_failover_comes() {
    let expected = "start old, terminate, rebase, start new: Running { restarts: 0 }";
    let steps = fail_over_at_each_step("old", update, expected);
    assert_eq!(steps, ["running", "stopping", "stopped", "rebasing"].into());
}

#[test]
fn an_update_whose_files_are_refused_starts_nothing_wherever_a_failover_comes() {
    let expected = "start writer, terminate, refuse files: could not take its new files: it has written them";
    fail_over_at_each_step(WRITER, update, expected);
}

#[test]
fn a_removal_is_reported_only_with_its_clients_reset_wherever_a_failover_comes() {
    let steps = fail_over_at_each_step("old", remove, "start old, terminate, reset: was stopped");
    assert!(steps.contains("closing"), "{steps:?}");
}

#[test]
fn a_removal_that_is_called_off_while_the_service_closes_leaves_it_stopped() {
    let mut bench = with_client("old");
    remove(&mut bench);
    let closes = (0..MOST_TURNS).any(|_| {
        bench.step(bench.now + SECOND);
        matches!(bench.primary().life(), Life::Closing { .. })
    });
    assert!(closes);
    revise(&mut bench.assignment).is_removal = false;
    bench.step(bench.now);
    assert!(matches!(bench.primary().life(), Life::Exited(_)));
}

#[test]
fn a_new_primary_finishes_a_stop_that_its_node_has_not_heard_of() {
    let mut bench = Bench::new(spec(DEAF));
    let unaware = bench.assignment.clone();
    update(&mut bench);
    bench.pass(GRACE / 4);
    (bench.assignment, bench.has_files) = (unaware, false);
    bench.fail_over();
    bench.pass(5 * SECOND);
    assert_eq!(bench.history(), "start deaf, terminate", "no step is taken without the files to follow");
    bench.has_files = true;
    bench.pass(5 * SECOND);
    let expected = "start deaf, terminate, widen, kill, rebase, start new: Running { restarts: 0 }";
    assert_eq!(outcome(&mut bench), expected);
}

#[test]
fn a_later_revision_replaces_what_follows_a_stop_and_sends_no_second_signal() {
    let mut bench = Bench::new(spec(DEAF));
    stop(&mut bench);
    bench.pass(GRACE / 4);
    start(&mut bench);
    bench.pass(SECOND);
    assert_eq!(
        outcome(&mut bench),
        "start deaf, terminate, widen, kill, start deaf: Running { restarts: 0 }"
    );
    assert_eq!(bench.primary().committed().killed_by, Some(1));
}

#[test]
fn a_stop_with_no_grace_still_lets_the_signal_take_effect() {
    let mut bench = Bench::new(spec("old"));
    stop(&mut bench);
    bench.assignment.intent.grace = Duration::ZERO;
    bench.step(bench.now);
    assert_eq!(bench.primary().sandbox().kernel.as_ref().unwrap().history, ["start old", "terminate"]);
}

#[test]
fn a_grace_stands_still_while_nothing_commits() {
    let mut bench = Bench::new(spec(DEAF));
    stop(&mut bench);
    (bench.assignment.intent.grace, bench.commits) = (3 * SECOND, false);
    bench.pass(10 * SECOND);
    bench.commits = true;
    bench.pass(SECOND);
    assert_eq!(bench.history(), "start deaf, terminate, widen");
    bench.pass(2 * SECOND);
    assert!(bench.history().ends_with("kill"));
}

#[test]
fn a_stop_sleeps_while_it_waits_for_a_silent_gateways_replay() {
    let mut bench = Bench::new(spec(DEAF));
    stop(&mut bench);
    bench.pass(GRACE / 4);
    bench.primary().set_gateways(["silent".parse().unwrap()].into());
    bench.now = bench.now + ingress::STANDSTILL;
    bench.pass(GRACE);
    assert!(bench.primary().ingress.awaits_replay());
    bench.pass(SECOND);
    assert!(bench.history().ends_with("kill"));
}

#[test]
fn a_new_limit_ends_no_program() {
    let mut bench = Bench::new(spec("old"));
    revise(&mut bench.assignment);
    bench.assignment.spec.program.memory += 1;
    bench.pass(SECOND);
    assert_eq!(outcome(&mut bench), "start old: Running { restarts: 0 }");
}

#[test]
fn a_program_that_keeps_exiting_restarts_ever_later_until_it_is_stopped() {
    let mut bench = Bench::new(ServiceSpec { restart: RestartPolicy::OnFailure, ..spec(CRASHING) });
    bench.pass(SECOND);
    let log = bench.log();
    let delays = Vec::from_iter(log.lines().filter_map(|line| Some(line.split_once("restarts in ")?.1)));
    assert_eq!(delays, ["100ms", "200ms", "400ms", "800ms"]);
    assert!(matches!(bench.primary().life(), Life::AwaitingRestart { restarts: 3, .. }));
    stop(&mut bench);
    bench.pass(60 * SECOND);
    assert_eq!(outcome(&mut bench), format!("{}: was stopped", ["start crashing"; 4].join(", ")));
}

#[test]
fn a_new_primary_makes_the_restart_that_was_awaited() {
    let mut bench = Bench::new(ServiceSpec { restart: RestartPolicy::Always, ..spec(CRASHING) });
    assert!(matches!(bench.primary().life(), Life::AwaitingRestart { restarts: 0, .. }));
    bench.fail_over();
    bench.pass(Duration::from_millis(150));
    assert_eq!(outcome(&mut bench), "start crashing, start crashing: Running { restarts: 1 }");
}

#[test]
fn a_program_that_could_never_start_is_launched_only_when_an_operator_asks() {
    let mut bench = Bench::new(spec(MISSING));
    bench.fail_over();
    bench.pass(SECOND);
    assert_eq!(
        (outcome(&mut bench), bench.log().lines().count()),
        (": could not start: no such file".into(), 1)
    );
    update(&mut bench);
    bench.pass(SECOND);
    assert_eq!(outcome(&mut bench), "start new: Running { restarts: 0 }");
}

#[test]
fn a_program_is_restored_to_end_only_if_it_has_or_a_new_revision_asks_for_that() {
    let purpose = |has_exited: bool, revision, run, stopped| {
        let mut bench = Bench::new(spec("old"));
        bench.assignment.intent = Intent { revision: 4, run: 2, stopped: has_exited, ..Intent::default() };
        bench.pass(SECOND);
        bench.assignment.intent = Intent { revision, run, stopped, ..Intent::default() };
        bench.fail_over();
        bench.primary().sandbox().purpose.unwrap()
    };
    assert_eq!(
        [purpose(true, 4, 2, false), purpose(false, 5, 3, false), purpose(false, 5, 2, true)],
        [Purpose::End; 3]
    );
    assert_eq!([purpose(false, 4, 2, false), purpose(false, 5, 2, false)], [Purpose::GoOn; 2]);
    assert_eq!(
        purpose(false, 3, 1, true),
        Purpose::GoOn,
        "this node has not heard that it was started again"
    );
}

#[test]
fn changes_merge_only_while_the_program_has_said_nothing_and_no_operator_waits() {
    let merges = |change: fn(&mut Bench)| {
        let mut bench = Bench::new(spec(DEAF));
        bench.pass(SECOND);
        bench.commits = false;
        change(&mut bench);
        bench.pass(GRACE / 2);
        bench.primary().budget.may_merge
    };
    assert!(merges(|_| {}));
    assert!(!merges(|bench| bench.primary().ledger.has_spoken = true));
    assert!(!merges(stop));
    assert!(!merges(|bench| {
        let now = bench.now;
        bench.primary().operate(now, 7, OperationId(1), Operation::Signal(0)).unwrap();
    }));
}

#[test]
fn a_commands_answer_waits_for_the_commit_of_its_epoch() {
    let mut bench = Bench::new(spec("old"));
    let now = bench.now;
    bench.commits = false;
    bench.primary().operate(now, 7, OperationId(1), Operation::Signal(1)).unwrap();
    bench.pass(SECOND);
    assert_eq!(bench.primary().sandbox().kernel.as_ref().unwrap().history, ["start old", "command"]);
    assert_eq!(bench.answers, []);
    bench.commits = true;
    bench.pass(SECOND);
    assert_eq!(bench.answers, [(7, Outcome::Done)]);
}

#[test]
fn a_stop_is_saved_with_the_fields_that_release_0_3_reads() {
    let mut bench = Bench::new(spec(DEAF));
    stop(&mut bench);
    bench.pass(GRACE / 4);
    let saved = &bench.primary().sandbox().committed.0[&RecordKey::first(Kind(170))];
    let saved: serde_json::Map<_, _> = serde_json::from_slice(saved).unwrap();
    let fields = ["begun_by", "ended", "has_rebased", "intent", "service", "spec", "was_killed"];
    assert_eq!(BTreeSet::from_iter(saved.keys().map(String::as_str)), fields.into());
}

/// Lets so many seconds pass, in which the program has that share of the core that it wants.
fn starve(bench: &mut Bench, seconds: u32, share: f64, is_by_own_limit: bool) {
    let span = SECOND / 4;
    let (running, queued) = (span.mul_f64(share), span.mul_f64(1.0 - share));
    let throttled = if is_by_own_limit { queued } else { Duration::ZERO };
    for _ in 0..4 * seconds {
        bench.pass(span);
        let now = bench.now;
        let contention =
            Contention { span, running, queued, longest_queued: queued, throttled, ..Default::default() };
        bench.primary().note_contention(now, contention);
    }
}

#[test]
fn a_verdict_waits_for_a_starved_program_and_only_so_long_for_one_at_its_own_limit() {
    for (share, is_by_own_limit, least, most) in
        [(1.0, false, 18, 22), (0.1, false, 190, 210), (0.1, true, 57, 63)]
    {
        let mut bench = Bench::new(spec(DEAF));
        let health = &mut bench.primary().ledger.health;
        [&[7][..], &[]].into_iter().for_each(|ports| health.note_ports(ports));
        starve(&mut bench, least, share, is_by_own_limit);
        assert_eq!(bench.primary().condition(), Condition::Doubtful, "{share}");
        starve(&mut bench, most - least, share, is_by_own_limit);
        assert!(matches!(bench.primary().condition(), Condition::Unhealthy(_)), "{share}");
    }
}

#[test]
fn a_grace_lasts_for_as_long_as_a_starved_machine_makes_it() {
    let mut bench = Bench::new(spec(DEAF));
    stop(&mut bench);
    bench.assignment.intent.grace = 2 * SECOND;
    starve(&mut bench, 60, 0.02, false);
    assert!(!bench.history().ends_with("kill"));
    starve(&mut bench, 45, 0.02, false);
    assert!(bench.history().ends_with("kill"));
}

#[test]
fn tcp_is_told_for_as_long_as_input_waits_in_the_queue() {
    let mut bench = Bench::new(spec("server"));
    bench.pass(SECOND);
    let now = bench.now;
    let primary = bench.primary();
    primary.set_gateways(["g1".parse().unwrap()].into());
    primary.ingress.note_missed(now, Duration::ZERO);
    primary.ingress.push_packet(now, bytes::Bytes::new(), Default::default());
    for (time, is_delayed) in [(SECOND / 100, true), (SECOND, false)] {
        bench.pass(time);
        assert_eq!(bench.primary().sandbox().is_input_delayed, is_delayed);
    }
}

#[test]
fn the_image_remembers_the_last_revision_that_had_a_standby() {
    let mut bench = Bench::new(spec(DEAF));
    for (standby, remembered) in [(None, None), (Some("west"), Some(2)), (None, Some(2)), (None, Some(2))] {
        bench.assignment.spec.standby = standby.map(|it| it.parse().unwrap());
        bench.assignment.intent.revision += 1;
        bench.pass(SECOND);
        bench.fail_over();
        let (service, image) = (bench.assignment.service, &bench.primary().sandbox().committed);
        assert_eq!(crate::records::last_bound(image, service), remembered);
        assert_eq!(
            crate::records::last_bound(image, model::ServiceId(9)).unwrap_or(0),
            0,
            "an import begins anew"
        );
    }
}
