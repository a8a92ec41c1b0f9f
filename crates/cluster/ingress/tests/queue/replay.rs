//! After a hold, input waits for the gateways' replay, and then goes in as it has come to them.

use super::*;

fn after_a_hold() -> Bench {
    let mut bench = Bench::new();
    bench.pass(20_000, true);
    bench.wait(0);
    bench
}

#[test]
fn requests_go_in_as_they_came_with_commands_behind_them() {
    let mut bench = after_a_hold();
    bench.ingress.push_command(bench.now, 'e').unwrap();
    for (port, name, seconds) in [(1, 'd', 1), (2, 'c', 5), (3, 'a', 9), (4, 'b', 7), (3, ACK, 0)] {
        bench.bring(usize::from(port % 2), (port, name), repeat(1000 * seconds));
    }
    assert!(bench.input.is_empty() && !bench.ingress.may_cut());
    bench.finish_replay();
    assert_eq!(bench.take(), "abcde.");
}

#[test]
fn a_repeat_pulls_neither_its_connections_newer_request_nor_its_reset_ahead_of_others() {
    let mut bench = after_a_hold();
    for (port, name, seconds) in [(2, RESET, 4), (1, 'c', 1), (1, 'a', 9), (2, 'b', 5)] {
        bench.bring(0, (port, name), repeat(1000 * seconds));
    }
    bench.finish_replay();
    bench.wait(1);
    assert_eq!(bench.take(), "abc!");
}

/// The other request's client is still there, and can be asked.
#[test]
fn a_request_before_a_reset_goes_in_whichever_gateway_was_frozen() {
    let in_doubt = |millis| Journey { doubt: 800 * MS, ..repeat(millis) };
    for (own, other) in
        [(in_doubt(1000), repeat(700)), (repeat(700), in_doubt(1000)), (in_doubt(990), in_doubt(1000))]
    {
        let mut bench = after_a_hold();
        bench.bring(0, (1, 'x'), other);
        ['a', RESET].into_iter().for_each(|name| bench.bring(1, (2, name), own));
        bench.finish_replay();
        bench.wait(1);
        assert_eq!(bench.take().replace(RESET, ""), "aX");
    }
}

#[test]
fn what_was_reset_in_a_frozen_gateway_does_not_cost_another_gateway_its_last_requests() {
    let mut bench = after_a_hold();
    let in_doubt = Journey { doubt: 800 * MS, ..repeat(1000) };
    for (port, name, journey) in [(1, 'x', in_doubt), (2, 'a', repeat(700)), (4, 'b', repeat(500))] {
        [name, RESET].into_iter().for_each(|name| bench.bring(usize::from(port % 2), (port, name), journey));
    }
    bench.finish_replay();
    bench.wait(1);
    assert_eq!(bench.take().replace(RESET, ""), "abX");
}

/// After a long hold, the allowance for drift decides whether it is overtaken.
#[test]
fn a_last_request_goes_ahead_of_a_frozen_gateways_backlog_however_narrowly_that_would_overtake_it() {
    for before_thaw in 60..110 {
        let mut bench = after_a_hold();
        for (port, name, index, journey) in [
            (1, 'x', 0, Journey { doubt: 800 * MS, ..repeat(15_800) }),
            (2, 'a', 1, repeat(15_000 + before_thaw)),
        ] {
            [name, RESET].into_iter().for_each(|name| bench.bring(index, (port, name), journey));
        }
        bench.finish_replay();
        bench.wait(1);
        assert!(bench.take().contains('a'), "{before_thaw}");
    }
}

#[test]
fn a_last_request_whose_path_has_just_grown_goes_ahead_of_a_frozen_gateways_backlog() {
    let mut bench = after_a_crash(Bench::new(), 2000);
    bench.paths[1] = 80 * MS;
    bench.hear(1, Some(bench.now.earlier_by(160 * MS)));
    bench.bring(0, (1, 'x'), frozen(1200));
    ['a', RESET].into_iter().for_each(|name| bench.bring(1, (2, name), repeat(700)));
    bench.finish_far_replay();
    bench.wait(1);
    let taken = bench.take();
    assert!(taken.starts_with('a'), "{taken}");
}

#[test]
fn a_reset_goes_ahead_of_the_next_connections_syn_but_not_of_its_own_bytes_for_a_late_copy_of_its_own() {
    for (age_of_syn, expected) in [(480, "a!^"), (530, "^a!")] {
        let mut bench = after_a_hold();
        for (name, age) in [('a', 505), (RESET, 500), (SYN, age_of_syn)] {
            bench.bring(0, (1, name), repeat(age));
        }
        bench.finish_replay();
        bench.wait(100);
        assert_eq!(bench.take(), expected);
    }
}

#[test]
fn a_frozen_gateways_last_requests_go_in_their_order_and_behind_only_those_that_they_would_overtake() {
    for (age, expected) in [(350, "abcd"), (800, "dABC"), (1150, "dabc")] {
        let mut bench = after_a_hold();
        let read = bench.now.earlier_by(300 * MS);
        for (name, rank) in [('c', 3), ('a', 1), ('b', 2)] {
            bench.bring(1, (rank as u8, name), from_backlog(&bench, read, rank, true));
        }
        bench.bring(0, (4, 'd'), repeat(age));
        [2, 3, 4].into_iter().for_each(|port| bench.bring(1, (port, RESET), repeat(0)));
        bench.finish_replay();
        bench.wait(1);
        assert_eq!(bench.take().replace(RESET, ""), expected);
    }
}

/// The older one's reset may be on its way through another gateway.
#[test]
fn a_frozen_gateways_first_copies_keep_their_order_in_a_replay() {
    let mut bench = after_a_hold();
    [(1, 'a'), (2, 'b'), (2, RESET)].into_iter().for_each(|packet| bench.bring(0, packet, frozen(900)));
    bench.finish_replay();
    assert_eq!(bench.take(), "ab!");
}

#[test]
fn a_primary_that_was_cut_off_lets_nothing_ahead_of_the_replay_though_it_still_holds() {
    let mut bench = Bench::new();
    bench.pass(20_000, true);
    bench.send(0, (1, 'a'));
    assert_eq!(bench.take(), "");
    bench.finish_replay();
    bench.send(0, (1, 'b'));
    assert_eq!(bench.take(), "ab");
}

#[test]
fn what_a_gateway_has_missed_is_asked_for_only_as_far_back_as_the_last_input() {
    let mut bench = Bench::new();
    bench.send(0, (1, 'a'));
    bench.wait(2000);
    bench.ingress.note_missed(bench.now, 2000 * MS);
    assert!(bench.ingress.is_idle());
    bench.ingress.note_missed(bench.now, 1000 * MS);
    bench.send(0, (2, 'b'));
    assert_eq!((bench.take(), bench.asked[&gateway(0)].1), ("a".into(), Some(2000 * MS)));
    bench.finish_replay();

    bench.wait(20_000);
    bench.ingress.note_missed(bench.now, 1000 * MS);
    bench.pass(10, true);
    bench.wait(0);
    bench.poll();
    assert_eq!(bench.asked[&gateway(0)].1, None);
}

/// The first gateway has brought a request, and so much later a backup has taken over.
fn after_a_crash(mut bench: Bench, millis: u32) -> Bench {
    bench.send(0, (1, 'n'));
    bench.cut(&[]);
    bench.wait(millis);
    bench.fail_over(millis);
    bench.input.clear();
    bench
}

#[test]
fn after_a_brief_hold_a_gateway_that_has_said_nothing_delays_only_stops_and_what_could_overtake_its_input() {
    for (hold, is_second_heard, opens) in [(100, false, true), (100, true, false), (2000, false, false)] {
        let mut bench = after_a_crash(Bench::new(), hold);
        bench.bring(0, (1, 'a'), repeat(hold - 40));
        bench.bring(0, (2, 'b'), repeat(hold - 60));
        is_second_heard.then(|| bench.hear(1, None));
        bench.answer_replay(0);
        bench.wait(5);
        assert_eq!(bench.take(), "", "it may have had a lease");

        bench.ingress.note_fence_passed(bench.now);
        bench.wait(3);
        bench.send(0, (1, 'c'));
        assert_eq!((bench.take(), bench.ingress.may_cut()), (if opens { "a" } else { "" }.into(), opens));
        assert!(bench.ingress.awaits_replay());
        bench.wait(42);
        assert_eq!(bench.take(), if opens { "bc" } else { "abc" });
        assert!(!bench.ingress.awaits_replay());
    }
}

#[test]
fn a_last_request_is_not_lost_because_its_gateway_has_no_lease_and_answers_late() {
    for (bench, answers_after) in [(Bench::new(), 40), (Bench::with_both_ways(80), 200)] {
        let mut bench = after_a_crash(bench, 300);
        bench.send(0, (1, 'b'));
        bench.answer_replay(0);
        bench.ingress.note_fence_passed(bench.now);
        bench.wait(answers_after);
        ['a', RESET].into_iter().for_each(|name| bench.bring(1, (2, name), repeat(290)));
        bench.answer_replay(1);
        bench.poll();
        bench.wait(1);
        assert_eq!(bench.take(), "ab!");
    }
}

#[test]
fn a_reset_waits_for_a_last_request_that_another_gateway_has_yet_to_replay() {
    let mut bench = after_a_crash(Bench::new(), 100);
    bench.bring(0, (2, RESET), repeat(95));
    bench.answer_replay(0);
    bench.ingress.note_fence_passed(bench.now);
    bench.wait(20);
    bench.bring(1, (2, 'a'), repeat(115));
    bench.answer_replay(1);
    bench.wait(1);
    assert_eq!(bench.take(), "a!");
}

#[test]
fn a_gateway_that_wakes_just_before_the_wait_for_it_ends_has_time_to_date_its_last_request() {
    let mut bench = after_a_crash(Bench::new(), 1700);
    bench.answer_replay(0);
    bench.wait(30);
    // It has stood still with this message, and has yet to read the question.
    bench.paths[1] = 1700 * MS;
    ['a', RESET].into_iter().for_each(|name| bench.send(1, (2, name)));
    bench.paths[1] = Duration::ZERO;
    for _ in 0..2 {
        bench.wait(30);
        assert_eq!(bench.take(), "");
        bench.answer_replay(1);
    }
    bench.wait(1);
    assert_eq!(bench.take(), "a!");
}

/// The second gateway's client has been idle, and sends a last request just as the primary fails.
fn last_request_comes_late(mut bench: Bench, answers_after: u32) -> String {
    bench.cut(&[]);
    let mut bench = after_a_crash(bench, 60);
    let (began, here) = (bench.now, bench.paths[1].as_millis() as u32);
    bench.answer_replay(0);
    bench.ingress.note_fence_passed(bench.now);
    for elapsed in 1..=1000 {
        bench.wait(1);
        bench.send(0, (1, 'b'));
        if elapsed == answers_after {
            let copy = repeat(60 + answers_after - here);
            ['a', RESET].into_iter().for_each(|name| bench.bring(1, (2, name), copy));
            bench.answer_replay(1);
        }
        // Any further question takes just the path.
        let is_due = |it: &(u64, _)| Moment(it.0) > began && bench.now >= Moment(it.0) + 2 * here * MS;
        if bench.asked.get(&gateway(1)).is_some_and(is_due) {
            bench.answer_replay(1);
        }
    }
    bench.take().replace(['b', RESET], "")
}

fn with_idle_client() -> Bench {
    let mut bench = Bench::new();
    bench.send(1, (2, ACK));
    bench.wait(10_000);
    bench
}

#[test]
fn a_gateway_that_carries_a_connection_is_waited_for_as_long_as_a_lease_though_it_has_none() {
    for (answers_after, expected) in [(70, "a"), (290, "a"), (310, "A")] {
        assert_eq!(last_request_comes_late(with_idle_client(), answers_after), expected, "{answers_after}");
    }
}

#[test]
fn a_last_request_is_not_lost_because_its_gateways_path_has_just_grown() {
    for (one_way, is_heard) in [45, 60, 80].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut bench = with_idle_client();
        bench.paths[1] = one_way * MS;
        for _ in 0..100 * usize::from(is_heard) {
            bench.wait(10);
            bench.hear(1, Some(bench.now.earlier_by(2 * one_way * MS)));
        }
        assert_eq!(last_request_comes_late(bench, 2 * one_way), "a", "{one_way} {is_heard}");
    }
}

#[test]
fn a_gateway_that_has_been_given_up_or_has_missed_a_replay_delays_the_next_one_only_briefly() {
    for is_given_up in [true, false] {
        let mut bench = with_idle_client();
        if is_given_up {
            bench.ingress.note_given_up(|it| it == gateway(1));
        } else {
            bench = after_a_crash(bench, 60);
            bench.answer_replay(0);
            bench.wait(310);
        }
        let mut bench = after_a_crash(bench, 60);
        bench.send(0, (1, 'a'));
        bench.answer_replay(0);
        bench.wait(55);
        assert_eq!(bench.take(), "a");
    }
}

#[test]
fn a_silent_gateway_is_asked_again_and_waited_for_only_briefly() {
    for (hold, wait) in [(0, 50), (200, 200), (20_000, 500)] {
        let mut bench = Bench::new();
        bench.pass(hold, true);
        bench.fail_over(60_000);
        bench.send(0, (1, 'a'));
        bench.answer_replay(0);
        let (number, _) = bench.asked.remove(&gateway(1)).unwrap();
        let postmark = bench.hear(1, None);
        bench.ingress.note_replayed(gateway(1), postmark, number - 1);
        bench.wait(wait - 1);
        assert_eq!((bench.take(), Vec::from_iter(bench.asked.keys())), ("".into(), vec![&gateway(1)]));
        bench.wait(1);
        assert_eq!(bench.take(), "a");
    }
}

#[test]
fn a_command_is_refused_while_too_many_wait() {
    let mut bench = after_a_hold();
    let taken = (0..1000).take_while(|_| bench.ingress.push_command(bench.now, 'c').is_ok()).count();
    bench.finish_replay();
    assert_eq!((taken, bench.take().len()), (256, 256));
    assert!(bench.ingress.push_command(bench.now, 'c').is_ok());
}
