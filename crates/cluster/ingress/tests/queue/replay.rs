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

#[test]
fn after_a_brief_hold_only_stops_wait_for_a_gateway_that_has_said_nothing() {
    for (epoch_age, is_second_heard, opens) in [(100, false, true), (100, true, false), (2000, false, false)]
    {
        let mut bench = Bench::new();
        bench.fail_over(epoch_age);
        bench.send(0, (1, 'a'));
        is_second_heard.then(|| bench.hear(1, None));
        bench.answer_replay(0);
        bench.wait(5);
        assert_eq!(bench.take(), "", "it may have had a lease");

        bench.ingress.note_fence_passed(bench.now);
        bench.wait(3);
        bench.send(0, (1, 'b'));
        assert_eq!((bench.take(), bench.ingress.may_cut()), (if opens { "ab" } else { "" }.into(), opens));
        assert!(bench.ingress.awaits_replay());
        bench.wait(42);
        assert_eq!(bench.take(), if opens { "" } else { "ab" });
        assert!(!bench.ingress.awaits_replay());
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
