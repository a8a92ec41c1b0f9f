//! Time counts against a peer only while it could have acted, and it gets as much as Linux would let it have.

use std::time::Duration;

use tcp::{Error, SocketId, State};

use crate::floods::{answers, flood_with_syns};
use crate::script::Script;

/// Releases all output for so long, and returns it.
fn pass(script: &mut Script, seconds: u64) -> Vec<String> {
    let step = |_| {
        script.wait_ms(100);
        let sent = script.cut_for_port();
        script.release();
        sent
    };
    (0..10 * seconds).flat_map(step).collect()
}

fn with_keep_alive(count: u8) -> (Script, SocketId) {
    let (mut script, id) = Script::connected();
    script.set(id, |options| {
        (options.keep_alive, options.keep_count) = (true, count);
        (options.keep_idle_seconds, options.keep_interval_seconds) = (10, 5);
    });
    (script, id)
}

fn with_user_timeout(milliseconds: u64) -> (Script, SocketId) {
    let (mut script, id) = Script::connected();
    script.set(id, |options| options.user_timeout = Some(Duration::from_millis(milliseconds)));
    script.write(id, 3);
    (script, id)
}

#[test]
fn a_lone_keep_alive_is_repeated_within_its_interval() {
    let (mut script, id) = with_keep_alive(1);
    assert_eq!(pass(&mut script, 14), [". 0 ack 1"; 2]);
    assert_eq!(pass(&mut script, 1), ["R. 1 ack 1"]);
    assert_eq!(script.read(id), Err(Error::TimedOut));
}

#[test]
fn a_user_timeout_leaves_time_to_find_another_gateway() {
    let (mut script, id) = with_user_timeout(100);
    for state in [State::Established, State::Closed] {
        pass(&mut script, 1);
        assert_eq!(script.stack.info(id).state, state);
    }
}

#[test]
fn no_peer_is_given_up_while_its_answer_may_be_among_delayed_input() {
    for has_answered in [true, false] {
        for ((mut script, id), answer) in
            [(with_keep_alive(2), ". 1 ack 1"), (with_user_timeout(1000), ". 1 ack 4")]
        {
            script.stack.set_input_delayed(true);
            pass(&mut script, 30);
            has_answered.then(|| script.inject(answer));
            script.stack.set_input_delayed(false);
            pass(&mut script, 6);
            assert_eq!(script.read(id), Err(if has_answered { Error::WouldBlock } else { Error::TimedOut }));
        }
    }
}

/// Longer than any of the stack's own limits.
fn pass_outage(script: &mut Script) {
    script.stack.set_cut_off(script.now, true);
    assert!(pass(script, 1000).iter().all(|it| !it.starts_with('R')));
    script.stack.set_cut_off(script.now, false);
}

#[test]
fn a_peer_has_its_whole_time_again_after_an_outage() {
    let mut usual = Script::connected();
    usual.0.write(usual.1, 3);
    for ((mut script, id), seconds) in [(with_keep_alive(2), 10), (with_user_timeout(5000), 5), (usual, 900)]
    {
        pass_outage(&mut script);
        pass(&mut script, seconds - 1);
        assert_eq!(script.stack.info(id).state, State::Established);
        pass(&mut script, 7 + seconds / 20);
        assert_eq!(script.read(id), Err(Error::TimedOut));
    }
}

#[test]
fn a_handshake_outlasts_an_outage() {
    for has_cookie in [false, true] {
        let mut script = Script::listening();
        if has_cookie {
            flood_with_syns(&mut script);
        }
        script.inject("S 0");
        assert_eq!(answers(&mut script), ["S. 0 ack 1"]);
        script.release();
        pass_outage(&mut script);
        script.inject(". 1:4 ack 1");
        let id = script.stack.accept(script.listener).unwrap().0;
        assert_eq!(script.read(id), Ok(vec![1, 2, 3]));
    }
}

#[test]
fn the_end_of_an_orderly_close_outlasts_an_outage() {
    for last_word in [". 1 ack 2", "F. 1 ack 2"] {
        let (mut script, id) = Script::connected();
        script.stack.close(script.now, id);
        script.expect(&["F. 1 ack 1"]);
        script.inject(last_word);
        pass_outage(&mut script);
        script.inject("F. 1 ack 2");
        script.expect(&[". 2 ack 2"]);
    }
}

/// It has written more than its peer's window, and closed with a request unread.
fn closed_with_a_long_answer() -> Script {
    let (mut script, id) = Script::connected();
    script.inject(". 1:3 ack 1");
    script.write(id, 200_000);
    script.stack.close(script.now, id);
    script
}

/// Acknowledges all that comes, and returns the reset.
fn read_to_reset(script: &mut Script) -> String {
    loop {
        let last = pass(script, 1).pop().expect("it is stuck");
        if last.starts_with('R') {
            return last;
        }
        script.inject(&format!(". 3 ack {}", last.split([':', ' ']).nth(2).unwrap()));
    }
}

#[test]
fn an_answer_before_a_close_with_input_unread_follows_its_clients_window() {
    assert_eq!(read_to_reset(&mut closed_with_a_long_answer()), "R. 200001 ack 3");
}

#[test]
fn such_an_answer_outlasts_an_outage() {
    let mut script = closed_with_a_long_answer();
    pass_outage(&mut script);
    script.inject(". 3 ack 60001");
    assert_eq!(read_to_reset(&mut script), "R. 200001 ack 3");
}

#[test]
fn such_an_answer_waits_for_three_seconds_for_a_client_that_takes_nothing() {
    let mut script = closed_with_a_long_answer();
    pass(&mut script, 1);
    script.peer_window = 0;
    script.inject(". 3 ack 1001");
    assert!(pass(&mut script, 2).iter().all(|it| !it.starts_with('R')));
    script.inject(". 3 ack 1001");
    assert_eq!(pass(&mut script, 2).last().unwrap(), "R. 1001 ack 3");
}

#[test]
fn a_new_connection_buffers_a_message_of_100_000_bytes_unread() {
    let (mut script, id) = Script::connected();
    for start in (1..100_000).step_by(1000) {
        script.inject(&format!(". {start}:{} ack 1", start + 1000));
        script.cut();
    }
    assert_eq!(script.read(id).unwrap().len(), 100_000);
}

#[test]
fn a_client_whose_connection_somebody_has_reset_in_its_name_is_told_so() {
    let (mut script, _) = Script::connected();
    script.inject("R 1");
    script.wait_ms(1000);
    script.inject(". 1:4 ack 1");
    script.expect(&["R 1"]);
}

#[test]
fn a_client_whose_connection_a_late_copy_of_its_syn_has_replaced_is_told_so() {
    let (mut script, id) = Script::connected();
    script.set(id, |options| options.linger = Some(Duration::ZERO));
    script.stack.close(script.now, id);
    script.inject("S 0");
    pass(&mut script, 1);
    script.inject(". 1:4 ack 1");
    script.expect(&["R 1"]);
}

/// Whether a peer that only listens is sent its news in time, after all output has been lost for so long.
fn is_listener_served_after(seconds: u64, is_cut_off: bool) -> bool {
    let (mut script, id) = Script::connected();
    script.write(id, 10);
    script.stack.set_cut_off(script.now, is_cut_off);
    pass(&mut script, seconds);
    script.stack.set_cut_off(script.now, false);
    !pass(&mut script, 2).is_empty()
}

#[test]
fn a_listener_waits_for_two_seconds_at_most_after_minutes_of_loss_or_any_time_with_no_gateway() {
    assert!((1..120).all(|seconds| is_listener_served_after(seconds, false)));
    assert!((1000..1030).all(|seconds| is_listener_served_after(seconds, true)));
}

#[test]
fn a_listener_is_served_in_time_after_a_longer_loss_beside_a_gateway_that_answers() {
    let is_served = (150..180).all(|seconds| is_listener_served_after(seconds, false));
    known_bug::shows("tries-spent-without-a-lease", is_served.then_some(()).ok_or("it waits on".into()));
}
