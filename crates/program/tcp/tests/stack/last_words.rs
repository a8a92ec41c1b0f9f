//! What a program wrote before an abrupt close reaches its peer before the reset.

use std::net::Shutdown;
use std::time::Duration;

use tcp::SocketId;

use crate::script::Script;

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
    script.set(id, |options| options.linger = Some(Duration::ZERO));
    script.stack.close(script.now, id);
    script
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

#[test]
fn a_reset_waits_two_minutes_for_a_silent_peer() {
    let mut script = closed_with_no_linger();
    let began = script.now;
    while script.cut().last().is_none_or(|last| last != "R. 4 ack 3") {
        script.release();
        script.wait_for_timer();
    }
    assert!((120..125).contains(&(script.now - began).as_secs()));
}

#[test]
fn a_stack_that_is_about_to_go_sends_the_resets_that_it_owes() {
    let mut script = closed_with_no_linger();
    script.stack.send_owed_resets(script.now);
    script.expect(&[". 1:4 ack 3", "R. 4 ack 3"]);
}
