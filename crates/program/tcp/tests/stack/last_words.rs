//! What a program wrote before an abrupt close reaches its peer before the reset, and is not sent later.

use std::net::Shutdown;
use std::time::Duration;

use tcp::{Error, Family, Protocol, SocketId};

use crate::script::Script;
use crate::{CLIENT, SERVICE};

/// It has had a request of two bytes, and written an answer of three.
fn answered(leaves_unread: bool) -> (Script, SocketId) {
    let (mut script, id) = Script::connected();
    script.inject(". 1:3 ack 1");
    if !leaves_unread {
        script.read(id).unwrap();
    }
    script.write(id, 3);
    (script, id)
}

fn closed_with_no_linger() -> Script {
    let (mut script, id) = answered(false);
    abort(&mut script, id);
    script
}

fn abort(script: &mut Script, id: SocketId) {
    script.set(id, |options| options.linger = Some(Duration::ZERO));
    script.stack.close(script.now, id);
}

fn assert_is_reset_after(script: &mut Script, segment: &str, reset: &str) {
    script.inject(segment);
    script.expect(&[reset]);
    assert_eq!(script.stack.sockets().count(), 1);
}

#[test]
fn an_answer_before_an_abrupt_close_survives_takeovers() {
    let (mut with_unread, id) = answered(true);
    with_unread.stack.close(with_unread.now, id);
    for mut script in [with_unread, closed_with_no_linger()] {
        for _ in 0..3 {
            assert_eq!(script.cut(), [". 1:4 ack 3"]);
            script.wait_ms(100_000);
            script.take_over();
        }
        script.expect(&[". 1:4 ack 3"]);
        assert_is_reset_after(&mut script, ". 3 ack 4", "R. 4 ack 3");
    }
}

#[test]
fn an_abrupt_close_after_a_shutdown_waits_for_the_answer_too() {
    let (mut script, id) = answered(true);
    script.stack.shutdown(script.now, id, Shutdown::Write).unwrap();
    script.stack.close(script.now, id);
    assert_eq!(script.cut(), ["F. 1:4 ack 3"]);
    script.take_over();
    script.expect(&["F. 1:4 ack 3"]);
    assert_is_reset_after(&mut script, ". 3 ack 5", "R. 5 ack 3");
}

#[test]
fn data_that_comes_after_a_close_is_refused_only_once_the_answer_has_arrived() {
    let (mut script, id) = answered(false);
    script.stack.close(script.now, id);
    script.inject(". 3:5 ack 1");
    assert_eq!(script.cut(), ["F. 1:4 ack 3"]);
    script.take_over();
    script.inject(". 3:5 ack 1");
    script.expect(&["F. 1:4 ack 3"]);
    assert_is_reset_after(&mut script, ". 3:5 ack 5", "R. 5 ack 3");
}

#[test]
fn a_reset_waits_for_no_peer_that_does_not_read() {
    let (mut script, id) = Script::connected();
    script.set(id, |options| options.linger = Some(Duration::ZERO));
    script.write(id, 70_000);
    script.stack.close(script.now, id);
    script.peer_window = 0;
    // It takes what it had offered to.
    loop {
        let sent = script.cut();
        script.release();
        let last = sent.last().expect("it is stuck");
        if last.starts_with('R') {
            return assert_eq!(last, "R. 60001 ack 1");
        }
        script.inject(&format!(". 1 ack {}", last.split([':', ' ']).nth(2).unwrap()));
    }
}

/// The steps are the same whether its client has dropped it or a gateway has lost it.
#[test]
fn an_answer_is_sent_again_for_three_seconds_from_when_it_has_left() {
    let mut script = closed_with_no_linger();
    assert_eq!(script.cut(), [". 1:4 ack 3"]);
    script.wait_ms(5000);
    script.expect(&[]);
    let left = script.now;
    script.wait_for_timer();
    while script.now - left < Duration::from_secs(3) {
        script.expect(&[". 1:4 ack 3"]);
        script.wait_for_timer();
    }
    assert_eq!(script.now - left, Duration::from_secs(3));
    script.expect(&["R. 4 ack 3"]);
}

#[test]
fn a_write_that_was_given_up_is_not_sent_again_even_by_a_new_primary() {
    let (mut script, id) = Script::connected();
    script.write(id, 3);
    // Two probes, and a timeout.
    for _ in 0..3 {
        script.expect(&[". 1:4 ack 1"]);
        script.wait_for_timer();
    }
    script.expect(&[". 1:4 ack 1"]);
    abort(&mut script, id);
    assert_eq!(script.cut(), ["R. 4 ack 1"]);
    script.take_over();
    script.expect(&["R. 4 ack 1"]);
}

#[test]
fn an_answer_that_is_overdue_is_not_given_up_by_an_ordinary_close() {
    let (mut script, id) = answered(true);
    for _ in 0..3 {
        script.expect(&[". 1:4 ack 3"]);
        script.wait_for_timer();
    }
    script.expect(&[". 1:4 ack 3"]);
    script.stack.close(script.now, id);
    script.expect(&[]);
    script.wait_for_timer();
    script.expect(&[". 1:4 ack 3"]);
    assert_is_reset_after(&mut script, ". 3 ack 4", "R. 4 ack 3");
}

#[test]
fn a_gap_in_an_answer_is_filled_and_news_of_room_brings_nothing_out() {
    let (mut script, id) = Script::connected();
    script.write(id, 70_000);
    abort(&mut script, id);
    assert_eq!(script.cut().last().unwrap(), ". 59001:60001 ack 1");
    script.release();
    script.inject(". 1 ack 30001 sack 31001:60001");
    script.expect(&[". 30001:31001 ack 1"]);
    script.inject(". 1 ack 60001");
    script.expect(&["R. 60001 ack 1"]);
}

#[test]
fn neither_a_gap_nor_a_timer_brings_out_an_aborted_request_again() {
    let (mut script, id) = called();
    script.write(id, 6000);
    script.expect(&[". 1:1001 ack 1"]);
    script.inject(". 1 ack 1001");
    assert_eq!(script.cut().len(), 5);
    script.release();
    script.write(id, 1);
    abort(&mut script, id);
    assert_eq!(script.cut(), [". 6001:6002 ack 1"]);
    script.inject(". 1 ack 1001 sack 2001:6001");
    script.wait_ms(5000);
    script.expect(&[]);
    assert_eq!(script.wait_for_timer(), Duration::from_secs(1));
    script.expect(&["R. 6002 ack 1"]);
}

#[test]
fn a_request_that_has_been_repeated_is_reset_as_soon_as_it_is_aborted() {
    let (mut script, id) = called();
    script.write(id, 3);
    script.expect(&[". 1:4 ack 1"]);
    script.wait_for_timer();
    script.expect(&[". 1:4 ack 1"]);
    abort(&mut script, id);
    script.expect(&["R. 4 ack 1"]);
}

#[test]
fn only_the_reset_of_a_request_that_was_given_up_takes_it_back() {
    let window_of_reset = |mut script: Script| loop {
        if script.cut().last().is_some_and(|it| it.starts_with('R')) {
            return script.own_window;
        }
        script.release();
        script.wait_for_timer();
    };
    let (mut timed_out, id) = called();
    timed_out.set(id, |options| options.user_timeout = Some(Duration::from_secs(1)));
    timed_out.write(id, 3);
    let (mut with_unread, id) = called();
    with_unread.inject(". 1:3 ack 1");
    with_unread.write(id, 3);
    with_unread.stack.close(with_unread.now, id);
    assert_eq!([aborted_call(), timed_out].map(window_of_reset), [state::TAKES_BACK; 2]);
    assert_eq!([closed_with_no_linger(), with_unread].map(window_of_reset), [0; 2]);
}

#[test]
fn a_request_before_an_ordinary_close_is_sent_again_though_a_greeting_was_unread() {
    let (mut script, id) = called();
    script.inject(". 1:3 ack 1");
    script.write(id, 3);
    script.stack.close(script.now, id);
    script.expect(&[". 1:4 ack 3"]);
    script.wait_for_timer();
    script.expect(&[". 1:4 ack 3"]);
    assert_is_reset_after(&mut script, ". 3 ack 4", "R. 4 ack 3");
}

/// It has connected from a port of its choice.
fn called() -> (Script, SocketId) {
    let mut script = Script::listening();
    let id = called_from(&mut script, 5000);
    (script, id)
}

fn called_from(script: &mut Script, port: u16) -> SocketId {
    let id = call_from(script, port);
    script.own_isn = 0;
    script.expect(&["S 0"]);
    script.inject("S. 0 ack 1");
    script.expect(&[". 1 ack 1"]);
    id
}

/// Cuts and releases an epoch. Returns the port and the length of each of its segments with data.
fn lengths_by_port(script: &mut Script) -> Vec<(u16, usize)> {
    let mut all = Vec::new();
    script.mark = script.stack.transmit(script.now, &mut |packet| {
        let segment = smoltcp::wire::TcpPacket::new_checked(&packet[20..]).unwrap();
        all.extend(Some((segment.src_port(), segment.payload().len())).filter(|it| it.1 > 0));
    });
    script.release();
    all
}

fn aborted_call() -> Script {
    let (mut script, id) = called();
    script.write(id, 3);
    abort(&mut script, id);
    script
}

fn call(script: &mut Script) -> SocketId {
    call_from(script, 5000)
}

fn call_from(script: &mut Script, port: u16) -> SocketId {
    let id = script.stack.open(Protocol::Tcp, Family::V4);
    script.stack.bind(id, (SERVICE, port).into()).unwrap();
    assert_eq!(
        script.stack.connect(script.now, id, (CLIENT, script.peer_port).into()),
        Err(Error::InProgress)
    );
    id
}

#[test]
fn an_aborted_request_is_kept_for_a_new_primary_until_it_is_acknowledged() {
    let mut script = aborted_call();
    script.expect(&[". 1:4 ack 1"]);
    script.expect(&[]);
    script.take_over();
    script.expect(&[". 1:4 ack 1"]);
    script.inject(". 1 ack 4");
    assert_eq!(script.cut(), ["R. 4 ack 1"]);
    script.take_over();
    script.expect(&["R. 4 ack 1"]);
}

#[test]
fn the_ports_of_an_aborted_call_are_free_at_once() {
    let mut script = aborted_call();
    call(&mut script);
    let sent = script.cut();
    assert!(sent[..2] == [". 1:4 ack 1", "R. 4 ack 1"] && sent[2].starts_with("S "), "{sent:?}");
}

#[test]
fn a_peer_that_has_taken_its_window_back_is_reset_at_once_and_within_that_window() {
    for is_abrupt in [true, false] {
        let (mut script, id) = Script::connected();
        script.write(id, 2000);
        script.expect(&[". 1:1001 ack 1", ". 1001:2001 ack 1"]);
        script.peer_window = 0;
        script.inject(". 1 ack 1001");
        if is_abrupt {
            abort(&mut script, id);
        } else {
            script.stack.close(script.now, id);
            script.inject(". 1:2 ack 1001");
        }
        script.expect(&["R. 1001 ack 1"]);
    }
}

#[test]
fn a_stack_that_is_about_to_go_sends_the_resets_that_it_owes() {
    let mut script = closed_with_no_linger();
    script.stack.send_owed_resets(script.now);
    script.expect(&[". 1:4 ack 3", "R. 4 ack 3"]);
}

/// Its peer has had 1,000 bytes of so many, and then a closed window for that long.
fn closed_behind_a_full_peer(length: usize, milliseconds: u64) -> Script {
    let mut script = Script::listening();
    script.peer_window = 1000;
    let id = script.handshake();
    script.write(id, length);
    script.stack.close(script.now, id);
    script.expect(&[". 1:1001 ack 1"]);
    script.peer_window = 0;
    script.inject(". 1 ack 1001");
    script.wait_ms(milliseconds);
    script.cut();
    script.release();
    script.inject(". 1 ack 1001");
    script
}

/// What a stack that is about to go says to a peer whose window has been closed for that long.
fn farewell_after(milliseconds: u64) -> Vec<String> {
    let mut script = closed_behind_a_full_peer(5000, milliseconds);
    script.stack.send_owed_resets(script.now);
    script.cut()
}

#[test]
fn a_stack_that_is_about_to_go_resets_a_peer_that_has_stopped_reading() {
    assert_eq!(farewell_after(1000), ["R. 1001 ack 1"]);
}

#[test]
fn a_peer_that_reads_slowly_hears_that_the_stack_has_gone() {
    assert_eq!(farewell_after(10), ["R. 1001 ack 1"]);
}

#[test]
fn a_peer_that_reads_slowly_is_waited_for_until_it_has_all() {
    for (length, rest) in [(1500, "F. 1001:1501 ack 1"), (1000, "F. 1001 ack 1")] {
        let mut script = closed_behind_a_full_peer(length, 10);
        assert!(script.stack.has_readers(), "this one may yet get all in time");
        script.peer_window = 1000;
        script.inject(". 1 ack 1001");
        script.expect(&[rest]);
        assert_eq!(script.stack.has_readers(), length > 1000, "bytes are waited for, and a FIN is not");
        script.stack.send_owed_resets(script.now);
        script.expect(&[]);
        script.inject(&format!(". 1 ack {}", length + 1));
        assert!(!script.stack.has_readers());
    }
}

#[test]
fn a_peer_that_takes_nothing_for_three_seconds_is_not_waited_for() {
    for is_alive in [true, false] {
        let mut script = closed_behind_a_full_peer(5000, 0);
        for waited in (0..3500).step_by(10) {
            assert!(script.stack.has_readers() || waited > 2900, "after {waited} ms");
            script.wait_ms(10);
            script.cut();
            script.release();
            if is_alive {
                script.inject(". 1 ack 1001");
            }
        }
        assert!(!script.stack.has_readers());
    }
}

#[test]
fn a_request_that_is_aborted_after_a_long_hold_is_reset_at_once() {
    let (mut script, id) = called();
    script.write(id, 3);
    assert_eq!(script.cut(), [". 1:4 ack 1"]);
    script.wait_ms(1000);
    abort(&mut script, id);
    assert_eq!(script.cut(), ["R. 4 ack 1"]);
}

#[test]
fn a_request_that_is_aborted_just_after_a_failover_stays_ahead_of_its_successor() {
    for is_acknowledged in [true, false] {
        let (mut script, id) = called();
        script.write(id, 3);
        script.expect(&[". 1:4 ack 1"]);
        script.now = script.now + Duration::from_millis(300);
        script.take_over();
        script.cut();
        abort(&mut script, id);
        for (port, syns) in [(script.peer_port, 0), (script.peer_port + 1, 1)] {
            let next = script.stack.open(Protocol::Tcp, Family::V4);
            assert_eq!(script.stack.connect(script.now, next, (CLIENT, port).into()), Err(Error::InProgress));
            assert_eq!(script.cut().len(), syns, "only a call to the same server waits");
        }
        script.take_over();
        assert_eq!(script.cut_for_port(), [". 1:4 ack 1"]);
        script.release();

        if is_acknowledged {
            script.inject(". 1 ack 4")
        } else {
            script.wait_ms(1000)
        }
        let sent = script.cut_for_port();
        assert!(sent.len() == 2 && sent[0] == "R. 4 ack 1" && sent[1].starts_with("S "), "{sent:?}");
    }
}

#[test]
fn an_upload_before_a_close_with_a_greeting_unread_goes_on_unless_its_server_had_stopped_reading() {
    for (window, next) in [(1000, ". 60001:61001 ack 3"), (0, "R. 60001 ack 3")] {
        let (mut script, id) = called();
        script.inject(". 1:3 ack 1");
        script.write(id, 70_000);
        assert_eq!(script.cut().last().unwrap(), ". 59001:60001 ack 3");
        script.release();
        script.peer_window = window;
        if window == 0 {
            script.inject(". 3 ack 60001");
        }
        script.stack.close(script.now, id);
        if window > 0 {
            script.inject(". 3 ack 60001");
        }
        script.expect(&[next]);
    }
}

#[test]
fn a_request_that_is_stuck_when_its_call_is_closed_with_input_unread_is_taken_back() {
    for timeout in [200, 700] {
        let (mut script, id) = called();
        script.inject(". 1:3 ack 1");
        script.write(id, 3);
        for _ in 0..timeout {
            script.cut();
            script.release();
            script.wait_ms(1);
        }
        script.stack.close(script.now, id);
        script.expect(&["R. 4 ack 3"]);
        assert_eq!(script.own_window, state::TAKES_BACK);
    }
}

#[test]
fn a_write_on_a_pooled_call_takes_an_aborted_request_back_and_waits_for_nothing() {
    for is_pooled in [true, false] {
        let mut script = Script::listening();
        // The script plays the server of the last.
        let [old, other] = [5001, 5002].map(|port| called_from(&mut script, port));
        if is_pooled {
            script.write(other, 1);
            script.expect(&[". 1:2 ack 1"]);
            script.inject(". 1 ack 2");
        }
        script.write(old, 3);
        abort(&mut script, old);
        script.write(other, 5);
        assert_eq!(lengths_by_port(&mut script), [(5001, 3), (5002, 5)]);
        script.take_over();
        assert_eq!(lengths_by_port(&mut script).contains(&(5001, 3)), !is_pooled);
    }
}

#[test]
fn nothing_goes_ahead_of_a_calls_first_byte_until_the_server_has_shown_that_it_has_the_connection() {
    for (first, sent) in [(1, ". 1:2 ack 1"), (4000, ". 1:1001 ack 1")] {
        let (mut script, id) = called();
        script.write(id, first);
        script.expect(&[sent]);
        script.write(id, 3);
        script.expect(&[]);
        for _ in 0..4 {
            script.wait_for_timer();
            script.expect(&[sent]);
        }
        script.inject("S. 0 ack 1");
        assert!(script.cut().iter().all(|it| it == ". 1 ack 1"));
        script.take_over();
        assert!(script.cut().iter().all(|it| it == sent || it == ". 1 ack 1"));
        script.release();
        let end = 1 + first.min(1000);
        script.inject(&format!(". 1 ack {end}"));
        assert!(script.cut()[0].starts_with(&format!(". {end}:")));
    }
}

#[test]
fn the_rest_of_an_aborted_call_waits_for_no_ack_and_cannot_pass_for_its_start() {
    let rests =
        [(1000, [". 1001:2001 ack 1", ". 2001:2501 ack 1"]), (1, [". 1:1001 ack 1", ". 1001:1502 ack 1"])];
    for ((first, rest), waited_ms) in rests.into_iter().flat_map(|it| [(it, 0), (it, 120)]) {
        let (mut script, id) = called();
        script.write(id, first);
        assert_eq!(script.cut().len(), 1);
        script.write(id, 1500);
        script.wait_ms(waited_ms);
        abort(&mut script, id);
        let sent = script.cut();
        assert_eq!(sent[..2], rest);
        assert_eq!(
            sent.len(),
            if waited_ms == 0 { 2 } else { 3 },
            "only one that was given up is reset at once"
        );
    }
}

#[test]
fn the_rest_of_an_aborted_call_goes_though_its_first_segment_is_overdue() {
    let (mut script, id) = called();
    script.write(id, 2500);
    assert_eq!(script.cut(), [". 1:1001 ack 1"]);
    script.wait_ms(1500);
    script.cut();
    abort(&mut script, id);
    let sent = script.cut();
    assert!(sent.iter().any(|it| it == ". 2001:2501 ack 1"), "{sent:?}");
}
