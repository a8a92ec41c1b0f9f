//! A probe's answer counts only if nothing has overtaken it, and other input waits to give it that chance.

use super::*;

/// The second gateway is 80 ms away. TCP has kept its request back, and has answered with this.
fn with_stale_request(acknowledges: bool) -> Bench {
    let mut bench = Bench::with_path(80);
    bench.send(0, (1, 'n'));
    bench.bring(1, (2, 'x'), repeat(300));
    assert_eq!(bench.take(), "nX");
    bench.cut(&[answer(2, acknowledges)]);
    bench
}

#[test]
fn an_answer_is_overtaken_by_a_request_that_is_newer_by_however_little() {
    for (sent_after, is_overtaken) in [(79, true), (120, false)] {
        let mut bench = with_stale_request(true);
        bench.send(0, (3, 'y'));
        bench.wait(sent_after);
        bench.send(1, (2, ACK));
        assert_eq!(bench.last().is_overtaken, is_overtaken);
    }
}

#[test]
fn requests_and_commands_wait_for_an_answer_that_may_be_on_its_way_and_no_longer() {
    let mut bench = with_stale_request(false);
    let probed = bench.now;
    bench.wait(10);
    bench.send(0, (3, 'y'));
    bench.ingress.push_command(bench.now, 'c').unwrap();
    bench.wait(75);
    assert!(bench.ingress.may_cut());
    bench.hear(1, Some(probed));
    bench.send(1, (2, ACK));
    assert!(!bench.input[0].1.is_overtaken);
    bench.wait(5);
    assert_eq!(bench.take(), ".yc");
    bench.wait(80);
    bench.send(0, (3, 'z'));
    assert_eq!(bench.take(), "z");
}

/// Or a server could find both ready, and read the newer first, as if the older is in a connection that it has yet to accept.
#[test]
fn requests_that_have_waited_for_an_answer_keep_half_of_their_distance() {
    let mut bench = with_stale_request(false);
    bench.wait(10);
    bench.send(0, (3, 'a'));
    bench.wait(120);
    bench.send(0, (4, 'b'));
    bench.bring(1, (2, RESET), Journey::default());
    let turns = [5, 59, 1].map(|millis| {
        bench.wait(millis);
        bench.take()
    });
    assert_eq!(turns, ["!a", "", "b"]);
}

#[test]
fn the_delay_covers_the_lag_of_a_gateway_that_says_nothing_until_the_answer() {
    let mut bench = Bench::with_path(900);
    bench.send(0, (1, 'n'));
    bench.bring(1, (2, 'x'), repeat(300));
    bench.cut(&[answer(2, false)]);
    let probed = bench.now;
    bench.wait(60);
    bench.send(0, (3, 'y'));
    bench.wait(850);
    bench.hear(1, Some(probed));
    bench.send(1, (2, ACK));
    assert_eq!(bench.input.last().map(|it| (it.0, it.1.is_overtaken)), Some((ACK, false)));
}

#[test]
fn older_requests_from_behind_a_queue_go_ahead_of_those_that_wait_but_no_reset_does() {
    let mut bench = with_stale_request(false);
    bench.wait(50);
    bench.send(0, (3, 'b'));
    bench.wait(20);
    bench.paths[1] += 40 * MS;
    bench.send(1, (4, 'a'));
    bench.send(1, (3, RESET));
    bench.wait(400);
    assert_eq!(bench.take(), "ab!");
}

#[test]
fn a_client_that_never_answers_delays_others_only_by_the_gateways_lag_and_only_for_a_while() {
    let mut bench = with_stale_request(false);
    bench.send(0, (3, 'y'));
    bench.wait(195);
    assert_eq!(bench.take(), "y");
    bench.wait(4000);
    bench.send(0, (3, 'z'));
    assert_eq!(bench.take(), "z");
}

/// Its gateway goes on repeating its request, and TCP its probe.
#[test]
fn a_client_that_has_vanished_delays_others_for_3_s_and_again_only_once_it_has_spoken() {
    let mut bench = with_stale_request(false);
    let is_delaying = |bench: &mut Bench, waited| {
        bench.bring(1, (2, 'x'), repeat(waited));
        bench.cut(&[answer(2, false)]);
        bench.wait(350);
        bench.send(0, (3, 'y'));
        let is_delayed = !bench.take().contains('y');
        bench.wait(300);
        bench.take();
        is_delayed
    };
    let delays = Vec::from_iter((0..9).map(|round| is_delaying(&mut bench, 300 + 650 * round)));
    assert_eq!(delays, [true, true, true, true, true, false, false, false, false]);

    bench.send(0, (3, 'z'));
    bench.send(1, (2, ACK));
    assert!(bench.last().is_overtaken);
    assert!(is_delaying(&mut bench, 7000));
}

/// The gateway that is 80 ms away is heard after each of these pauses, with a message that has been held for so long.
fn assert_no_lag(messages: &[(u32, u32)]) {
    let mut bench = Bench::with_path(80);
    let path = bench.paths[1];
    for &(pause, held) in messages {
        bench.wait(pause);
        bench.paths[1] = path + held * MS;
        bench.hear(1, None);
    }
    bench.send(0, (1, 'n'));
    bench.bring(1, (2, 'x'), repeat(300));
    assert_eq!(bench.take(), "nX");
    bench.cut(&[answer(2, false)]);
    bench.wait(10);
    bench.send(0, (3, 'y'));
    assert_eq!(bench.take(), "");
    bench.wait(250);
    assert_eq!(bench.take(), "y");
}

#[test]
fn the_time_that_messages_have_lain_here_during_a_standstill_is_no_lag_of_their_gateway() {
    assert_no_lag(&[(1000, 1000), (0, 500), (0, 0)]);
}

#[test]
fn a_message_that_a_gateway_has_stood_still_with_shows_no_lag_once_a_prompt_one_has_followed() {
    assert_no_lag(&[(1000, 1000), (160, 0)]);
}

#[test]
fn messages_that_a_relay_has_stood_still_with_show_no_lag_though_others_have_come_meanwhile() {
    assert_no_lag(&[(1000, 0), (60, 0), (60, 0), (10, 1000), (0, 900), (10, 0)]);
}

#[test]
fn a_path_on_which_only_some_messages_are_late_has_their_lag() {
    let mut bench = Bench::new();
    for late in [300, 0].repeat(10) {
        bench.wait(20);
        bench.paths[1] = late * MS;
        bench.hear(1, None);
    }
    bench.send(0, (1, 'n'));
    bench.bring(1, (2, 'x'), repeat(300));
    bench.cut(&[answer(2, false)]);
    bench.wait(10);
    bench.send(0, (3, 'y'));
    bench.wait(350);
    assert_eq!(bench.take(), "nX");
}

#[test]
fn nothing_waits_for_a_repeat_of_acknowledged_bytes_or_after_a_reset() {
    let mut bench = with_stale_request(true);
    bench.send(0, (3, 'y'));
    assert_eq!(bench.take(), "y");

    let mut bench = with_stale_request(false);
    bench.send(1, (2, RESET));
    bench.send(0, (3, 'y'));
    assert_eq!(bench.take(), "!y");
}

#[test]
fn a_cut_tells_which_datagrams_it_lacks() {
    let mut bench = with_stale_request(false);
    assert_eq!(bench.ingress.datagrams_let_in(), None);
    bench.wait(10);
    bench.send(0, (0, 'd'));
    bench.wait(150);
    bench.send(0, (0, 'e'));
    assert_eq!(bench.ingress.datagrams_let_in(), Some(vec![Postmark { session: 1, at: Moment(0) }]));
    bench.wait(50);
    assert_eq!(bench.ingress.datagrams_let_in(), Some(Vec::from_iter(bench.last().postmark)));
}
