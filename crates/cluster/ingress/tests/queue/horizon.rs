//! No request goes in unasked behind one that has reached a gateway over 0.1 s later.

use super::*;

/// All of them have lain in a relay. They show no round trip, or only one that has lain there too.
#[test]
fn a_gateways_first_messages_vouch_for_no_later_ones_until_a_round_trip_has_followed_them() {
    for (later_by, knows_term) in [(70, false), (1500, false), (70, true), (1500, true)] {
        let mut bench = Bench::new();
        let made_after = knows_term.then_some(bench.now.earlier_by(600 * MS));
        (bench.sessions[1], bench.paths[1]) = (3, 550 * MS);
        bench.hear(1, made_after);
        bench.wait(later_by);
        bench.send(0, (1, 'n'));
        bench.send(1, (2, 'o'));
        bench.wait(500);
        assert_eq!(bench.take(), "nO", "{later_by} {knows_term}");
    }
}

#[test]
fn a_new_gateways_first_request_waits_for_a_round_trip_and_is_then_not_stale() {
    let mut bench = Bench::new();
    bench.send(0, (1, 'n'));
    bench.sessions[1] = 3;
    ['a', RESET].into_iter().for_each(|name| bench.send(1, (2, name)));
    assert_eq!((bench.take(), Vec::from_iter(bench.asked.keys())), ("n".into(), vec![&gateway(1)]));
    bench.wait(1);
    bench.answer_replay(1);
    bench.wait(1);
    bench.send(1, (3, 'b'));
    assert_eq!(bench.take(), "a!b");
}

#[test]
fn a_held_request_is_stale_exactly_if_newer_input_has_gone_in() {
    for held in [frozen, repeat] {
        for (newer_by, expected) in [(-300, "nx"), (0, "nx"), (101, "nX"), (400, "nX")] {
            let mut bench = Bench::new();
            bench.send(0, (1, 'n'));
            bench.wait(500);
            bench.bring(1, (2, 'x'), held((500 + newer_by) as u32));
            assert_eq!(bench.take(), expected, "{newer_by}");
        }
    }
}

#[test]
fn a_repeat_is_stale_behind_newer_input_of_its_own_gateway_but_a_backlog_keeps_its_order() {
    let mut bench = Bench::new();
    bench.bring(0, (1, 'a'), frozen(900));
    bench.bring(0, (2, 'b'), frozen(900));
    bench.send(0, (3, 'c'));
    bench.bring(0, (4, 'x'), repeat(200));
    assert_eq!(bench.take(), "abcX");
}

#[test]
fn a_frozen_gateways_backlog_keeps_its_order_when_it_is_repeated_and_through_failovers() {
    for failovers in 0..3 {
        let mut bench = Bench::new();
        let read = bench.now;
        bench.bring(1, (2, 'b'), from_backlog(&bench, read, 2, false));
        for _ in 0..failovers {
            bench.cut(&[]);
            bench.pass(100, true);
            bench.fail_over(100);
            // The gateway is still out of reach.
            bench.wait(500);
        }
        for (name, rank) in [('x', 1), ('c', 3), ('d', 4)] {
            bench.bring(1, (rank as u8, name), from_backlog(&bench, read, rank, true));
        }
        bench.wait(500);
        assert_eq!(bench.take(), "bXcd", "{failovers}");
    }
}

#[test]
fn a_first_copy_that_has_lain_here_is_stale_only_behind_input_that_may_be_a_tenth_of_a_second_newer() {
    for (waited, expected) in [(90, "na"), (101, "nA")] {
        let mut bench = Bench::new();
        bench.paths = [400 * MS; 2];
        bench.send(0, (1, 'n'));
        bench.bring(1, (2, 'a'), frozen(waited));
        assert_eq!(bench.take(), expected);
    }
}

#[test]
fn after_a_standstill_what_a_backup_has_passed_on_waits_for_older_input_in_the_socket() {
    let mut bench = Bench::new();
    bench.send(1, (1, ACK));
    bench.now = bench.now + 900 * MS;
    bench.push(1, (1, 'd'), Journey::default());
    for (name, lain, has_more) in [('a', 800, true), ('b', 500, true), ('c', 200, false)] {
        bench.paths = [lain * MS; 2];
        bench.push(usize::from(name == 'b'), (2, name), Journey::default());
        bench.ingress.note_unread(has_more);
        bench.poll();
    }
    assert_eq!(bench.take(), ".abcd");
}

#[test]
fn a_request_that_was_on_its_way_to_a_failed_primary_is_judged_by_when_it_reached_its_gateway() {
    for (older_by, expected) in [(85, "a"), (101, "A")] {
        let mut bench = Bench::with_both_ways(80);
        bench.send(0, (1, 'n'));
        bench.cut(&[]);
        bench.input.clear();
        bench.pass(100, true);
        bench.fail_over(100);
        bench.answer_replay(0);
        bench.wait(160);
        bench.bring(1, (2, 'a'), repeat(older_by + 100 + 80));
        bench.answer_replay(1);
        bench.poll();
        assert_eq!(bench.take(), expected);
    }
}

/// Or it would pass for a path, and half of it for the network's delay.
#[test]
fn a_standstill_in_a_new_primarys_first_round_trip_excuses_nothing() {
    let mut bench = after_a_failover(|_| {});
    bench.bring(0, (1, 'n'), repeat(500));
    bench.answer_replay(0);
    bench.wait(400);
    bench.paths[1] = 400 * MS;
    bench.bring(1, (2, 'a'), repeat(601));
    bench.answer_replay(1);
    bench.wait(500);
    assert_eq!(bench.take(), "nA");
}

#[test]
fn what_one_frozen_gateway_has_brought_may_be_newer_than_all_that_lies_in_another() {
    let mut bench = Bench::new();
    bench.bring(0, (1, 'n'), frozen(600));
    bench.wait(300);
    bench.bring(1, (2, 'x'), frozen(900));
    assert_eq!(bench.take(), "nX");
}

#[test]
fn an_operators_command_overtakes_as_a_request_does() {
    let mut bench = Bench::new();
    bench.ingress.push_command(bench.now, 'c').unwrap();
    bench.bring(1, (1, 'x'), frozen(200));
    assert_eq!(bench.take(), "cX");
}

#[test]
fn only_requests_move_the_horizon() {
    let mut bench = Bench::new();
    [ACK, RESET].into_iter().for_each(|name| bench.send(0, (1, name)));
    bench.bring(1, (2, 'a'), repeat(900));
    bench.send(0, (0, 'd'));
    bench.bring(1, (3, 'x'), frozen(500));
    assert_eq!(bench.take(), ".!adX");
}

#[test]
fn a_far_gateways_first_copies_pass_as_on_any_network_but_its_path_does_not_shorten_a_repeats_delay() {
    let mut bench = Bench::with_path(300);
    bench.send(0, (1, 'n'));
    bench.bring(1, (2, 'x'), repeat(0));
    bench.send(1, (3, 'a'));
    assert_eq!(bench.take(), "nXa");
}

#[test]
fn a_new_queue_is_known_for_15_s_at_least_and_after_30_s_counts_as_the_path() {
    for idle in [0, 4000, 14_000] {
        let mut bench = Bench::new();
        bench.wait(idle);
        bench.hear(1, None);
        bench.paths[1] = 900 * MS;
        let seen = Vec::from_iter((0..40).map(|_| {
            bench.wait(1000);
            bench.send(0, (1, 'n'));
            bench.send(1, (2, 'x'));
            bench.take()
        }));
        assert!(seen[..15].iter().all(|it| it == "nX") && seen[31..].iter().all(|it| it == "nx"), "{seen:?}");
    }
}

#[test]
fn a_first_copy_that_its_own_gateways_later_messages_have_passed_is_stale() {
    let mut bench = Bench::new();
    bench.send(1, (1, 'n'));
    bench.paths[1] = 300 * MS;
    bench.send(1, (2, 'x'));
    assert_eq!(bench.take(), "nX");
}

/// It may have stood still between making that message and sending it.
#[test]
fn the_first_that_is_heard_of_a_gateway_is_judged_by_a_round_trip() {
    let mut bench = Bench::new();
    let before = bench.now;
    bench.wait(1000);
    bench.send(0, (1, 'n'));
    (bench.sessions[1], bench.paths[1]) = (9, 900 * MS);
    bench.hear(1, Some(before));
    bench.send(1, (2, 'x'));
    bench.wait(500);
    assert_eq!(bench.take(), "nX");
}

#[test]
fn a_packets_age_is_not_understated_by_a_clock_that_runs_2_percent_fast() {
    let mut bench = Bench::new();
    bench.hear(0, Some(bench.now));
    bench.wait(100_000);
    bench.leads[0] += 1900 * MS;
    bench.paths[0] = 5000 * MS;
    bench.send(0, (1, 'a'));
    assert!(bench.last().age >= 5000 * MS);
}

/// The first gateway has brought a request 1 s ago, and the primary has then failed.
fn after_a_failover(change: impl FnOnce(&mut Bench)) -> Bench {
    let mut bench = Bench::new();
    bench.send(0, (1, 'n'));
    bench.cut(&[]);
    bench.pass(1000, true);
    change(&mut bench);
    bench.fail_over(1000);
    bench.input.clear();
    bench
}

fn replay_one_older_and_one_newer(mut bench: Bench) -> String {
    bench.bring(1, (2, 'x'), repeat(1200));
    bench.bring(1, (3, 'a'), repeat(800));
    bench.finish_replay();
    bench.take()
}

#[test]
fn a_new_primary_knows_the_horizon_even_if_the_gateway_of_that_input_has_restarted() {
    assert_eq!(replay_one_older_and_one_newer(after_a_failover(|_| {})), "Xa");
    assert_eq!(replay_one_older_and_one_newer(after_a_failover(|it| it.sessions[0] = 9)), "Xa");
}

#[test]
fn a_gateway_that_the_last_primary_never_heard_is_judged_by_anothers_clock() {
    assert_eq!(replay_one_older_and_one_newer(after_a_failover(|it| it.sessions[1] = 9)), "Xa");
}

/// A service's clients often use only one gateway.
#[test]
fn the_horizon_is_not_understated_by_a_long_silent_gateway_whose_clock_runs_a_little_fast() {
    let mut bench = Bench::new();
    bench.wait(36_000_000);
    bench.leads[1] += 1800 * MS;
    bench.hear(0, Some(bench.now));
    bench.send(0, (1, 'n'));
    bench.cut(&[]);
    bench.pass(1000, true);
    bench.fail_over(1000);
    bench.input.clear();
    bench.bring(0, (2, 'x'), repeat(1200));
    bench.bring(0, (3, 'a'), repeat(800));
    bench.finish_replay();
    assert_eq!(bench.take(), "Xa");
}

#[test]
fn the_horizon_outlasts_a_primary_that_has_had_no_input() {
    let mut bench = after_a_failover(|_| {});
    bench.finish_replay();
    bench.cut(&[]);
    bench.fail_over(1000);
    assert_eq!(replay_one_older_and_one_newer(bench), "Xa");
}

#[test]
fn with_no_clock_to_read_the_horizon_by_it_is_the_promotion() {
    assert_eq!(replay_one_older_and_one_newer(after_a_failover(|it| it.sessions = [8, 9])), "XA");
    assert_eq!(replay_one_older_and_one_newer(after_a_failover(|it| it.records.0.clear())), "XA");
}

#[test]
fn a_horizon_that_a_primary_of_release_0_3_has_left_behind_is_not_believed() {
    let old = RecordKey::first(Kind(178));
    assert_eq!(replay_one_older_and_one_newer(after_a_failover(|it| it.records.put(old, &[0]))), "XA");
    let mut bench = after_a_failover(|it| it.records.put(old, &[0]));
    bench.finish_replay();
    bench.cut(&[]);
    assert!(!bench.records.0.contains_key(&old));
}

#[test]
fn a_packets_age_counts_the_time_that_its_message_was_under_way_or_has_waited_here() {
    let mut bench = Bench::new();
    bench.hear(0, Some(bench.now));
    bench.send(0, (1, 'a'));
    assert!(bench.last().age < 50 * MS);
    bench.paths[0] = 5000 * MS;
    bench.bring(0, (1, 'b'), repeat(3000));
    let Journey { waited, elapsed, age, .. } = bench.last();
    assert_eq!([waited, elapsed + 50 * MS, age].map(|it| it.as_secs()), [3, 8, 8]);

    bench.push(1, (1, 'c'), Journey::default());
    bench.now = bench.now + 5000 * MS;
    bench.paths[0] = Duration::ZERO;
    bench.finish_replay();
    assert_eq!(bench.last().age.as_secs(), 5);
}

#[test]
fn nothing_bounds_the_age_of_a_message_until_its_gateway_has_made_a_round_trip() {
    let mut bench = Bench::new();
    bench.sessions[0] = 9;
    bench.send(0, (1, 'a'));
    bench.wait(500);
    assert_eq!(bench.last().age, Duration::MAX);
}

#[test]
fn one_round_trip_sets_right_a_clock_that_has_stood_still_on_either_side() {
    for lead in [60_000, 80_000] {
        let mut bench = Bench::new();
        bench.leads[1] = MS * lead;
        bench.hear(1, Some(bench.now));
        bench.send(1, (1, 'a'));
        let Journey { elapsed, age, is_stale, .. } = bench.last();
        assert_eq!((elapsed, age, is_stale), (Duration::ZERO, Duration::ZERO, false));
        bench.paths[1] = 1000 * MS;
        bench.send(1, (1, 'b'));
        assert_eq!(bench.last().age, 1000 * MS);
    }
}
