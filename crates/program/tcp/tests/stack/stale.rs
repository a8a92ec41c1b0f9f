//! Bytes that have waited for long while the service could answer others.

use std::time::Duration;

use smoltcp::wire::IpProtocol;
use state::Journey;
use tcp::{Error, Family, Protocol, SocketId};

use crate::floods::{answers, flood_with_syns};
use crate::script::{Script, ip_packet};
use crate::{CLIENT, PORT, SERVICE};

const PROBE: [&str; 2] = [". 1 ack 1", ". 0 ack 1"];

fn journey(seconds: u64) -> Journey {
    let waited = Duration::from_secs(seconds);
    Journey { waited, elapsed: waited, is_stale: waited > Journey::STALE_AFTER, ..Journey::default() }
}

fn bring(script: &mut Script, seconds: u64, texts: &[&str]) {
    texts
        .iter()
        .for_each(|text| script.stack.receive_after(script.now, &script.packet(text), journey(seconds)));
}

/// A request of two segments has lain in a gateway for 10 s, and its peer has been probed.
fn kept_back() -> (Script, SocketId) {
    let (mut script, id) = Script::connected();
    script.wait_ms(10_000);
    bring(&mut script, 10, &[". 1:3 ack 1", ". 1 ack 1", ". 1:3 ack 1", ". 3:4 ack 1"]);
    assert_eq!(script.read(id), Err(Error::WouldBlock));
    script.expect(&PROBE);
    (script, id)
}

#[test]
fn a_stale_request_goes_in_as_soon_as_its_peer_answers() {
    let (mut script, id) = kept_back();
    script.inject(". 4 ack 1");
    assert_eq!(script.read(id), Ok(vec![1, 2, 3]));
    bring(&mut script, 10, &[". 4:5 ack 1"]);
    assert_eq!(script.read(id), Ok(vec![4]), "it would not answer again so soon");
    script.wait_ms(1000);
    bring(&mut script, 11, &[". 5:6 ack 1"]);
    assert_eq!(script.read(id), Err(Error::WouldBlock));
}

#[test]
fn a_stale_request_is_dropped_at_a_reset() {
    for (seconds, reset) in [(0, "R 1"), (9, "R. 4 ack 1")] {
        let (mut script, id) = kept_back();
        bring(&mut script, seconds, &[reset]);
        assert_eq!(script.read(id), Err(Error::ConnectionReset));
    }
}

#[test]
fn a_stale_fin_ends_the_stream_only_if_its_peer_answers() {
    for (word, end) in [(". 4 ack 1", Ok(vec![])), ("R. 4 ack 1", Err(Error::ConnectionReset))] {
        let (mut script, id) = Script::connected();
        script.inject(". 1:3 ack 1");
        script.wait_ms(10_000);
        script.expect(&[". 1 ack 3"]);
        bring(&mut script, 10, &["F. 3 ack 1"]);
        assert_eq!([script.read(id), script.read(id)], [Ok(vec![1, 2]), Err(Error::WouldBlock)]);
        script.expect(&[". 1 ack 3", ". 0 ack 3"]);
        script.inject(word);
        assert_eq!(script.read(id), end);
    }
}

#[test]
fn what_was_acknowledged_before_a_stale_request_is_read_all_the_same() {
    let (mut script, id) = Script::connected();
    script.inject(". 1:3 ack 1");
    script.wait_ms(10_000);
    script.expect(&[". 1 ack 3"]);
    bring(&mut script, 10, &[". 1:5 ack 1", "R. 5 ack 1"]);
    assert_eq!([script.read(id), script.read(id)], [Ok(vec![1, 2]), Err(Error::ConnectionReset)]);
}

#[test]
fn a_silent_peer_is_asked_again_and_its_stale_request_expires() {
    let (mut script, id) = kept_back();
    let held = script.stack.bytes_held();
    for _ in 1..10 {
        assert!(script.wait_for_timer() > Duration::from_millis(500), "Linux would not answer");
        script.expect(&PROBE);
    }
    script.wait_for_timer();
    assert!(script.stack.next_deadline().is_none() && script.stack.bytes_held() < held);
    script.inject(". 4 ack 1");
    assert_eq!(script.read(id), Err(Error::WouldBlock));
    script.inject(". 1:4 ack 1");
    assert_eq!(script.read(id), Ok(vec![1, 2, 3]));
}

#[test]
fn neither_an_earlier_repeat_nor_another_connections_segment_speaks_for_the_peer() {
    let (mut script, id) = kept_back();
    bring(&mut script, 1, &[". 1:4 ack 1", ". 4 ack 1"]);
    [". 4 ack 5000", ". 900000000 ack 1", "S 5000"].into_iter().for_each(|text| script.inject(text));
    assert_eq!(script.read(id), Err(Error::WouldBlock));
}

#[test]
fn an_answer_counts_though_its_gateway_is_far_behind() {
    let (mut script, id) = kept_back();
    script.wait_ms(5000);
    bring(&mut script, 4, &[". 4 ack 1"]);
    assert_eq!(script.read(id), Ok(vec![1, 2, 3]));
}

#[test]
fn a_new_primary_keeps_a_stale_request_back_too() {
    let (mut script, id) = kept_back();
    script.wait_ms(3000);
    script.take_over();
    bring(&mut script, 13, &[". 1:4 ack 1"]);
    assert_eq!(script.read(id), Err(Error::WouldBlock));
    script.inject(". 4 ack 1");
    assert_eq!(script.read(id), Ok(vec![1, 2, 3]));
}

#[test]
fn a_request_that_has_only_waited_for_a_hold_is_taken_at_once_even_before_a_reset() {
    let (mut script, id) = Script::connected();
    script.wait_ms(10_000);
    for text in [". 1:4 ack 1", "R. 4 ack 1"] {
        script.stack.receive_after(
            script.now,
            &script.packet(text),
            Journey { is_stale: false, ..journey(10) },
        );
    }
    assert_eq!(script.read(id), Ok(vec![1, 2, 3]));
}

#[test]
fn a_stale_request_that_ends_a_handshake_is_kept_back_with_a_cookie_too() {
    for has_cookie in [false, true] {
        let mut script = Script::listening();
        if has_cookie {
            flood_with_syns(&mut script);
        }
        script.inject("S 0");
        assert_eq!(answers(&mut script), ["S. 0 ack 1"]);
        script.now = script.now + Duration::from_secs(10);
        bring(&mut script, 10, &["F. 1:4 ack 1"]);
        let (id, _) = script.stack.accept(script.listener).unwrap();
        assert_eq!(script.read(id), Err(Error::WouldBlock));
        assert_eq!(answers(&mut script), PROBE);
        script.inject(". 5 ack 1");
        assert_eq!([script.read(id), script.read(id)], [Ok(vec![1, 2, 3]), Ok(vec![])]);
    }
}

#[test]
fn a_crowds_stale_requests_need_no_second_copy_from_their_gateway() {
    let mut script = Script::listening();
    let crowd = Vec::from_iter((1..=8000).map(|port| {
        (script.peer_port, script.own_isn) = (port, 0);
        (script.handshake(), (port, script.own_isn))
    }));
    script.wait_ms(16_000);
    for (seconds, text, read) in [(16, ". 1:4 ack 1", Err(Error::WouldBlock)), (0, ". 4 ack 1", Ok(3))] {
        for (id, peer) in &crowd {
            (script.peer_port, script.own_isn) = *peer;
            bring(&mut script, seconds, &[text]);
            assert_eq!(script.stack.recv(script.now, *id, &mut [0; 9]).map(|it| it.copied), read);
        }
    }
}

#[test]
fn a_stale_datagram_is_dropped_and_another_is_committed_though_nothing_answers_it() {
    let mut script = Script::listening();
    let id = script.stack.open(Protocol::Udp, Family::V4);
    script.stack.bind(id, (SERVICE, PORT).into()).unwrap();
    let datagram = ip_packet(CLIENT, SERVICE, IpProtocol::Udp, &[0, 9, 0, PORT as u8, 0, 9, 0, 0, 7]);
    for (seconds, read) in [(4, Err(Error::WouldBlock)), (2, Ok(vec![7]))] {
        script.stack.receive_after(script.now, &datagram, journey(seconds));
        assert_eq!((script.stack.wants_cut(), script.read(id)), (read.is_ok(), read));
    }
}

fn bring_overtaken(script: &mut Script, milliseconds: u64, text: &str) {
    bring_stale(script, milliseconds, true, text);
}

fn bring_stale(script: &mut Script, milliseconds: u64, is_overtaken: bool, text: &str) {
    let elapsed = Duration::from_millis(milliseconds);
    let journey = Journey { waited: elapsed, elapsed, is_stale: true, is_overtaken, ..Journey::default() };
    script.stack.receive_after(script.now, &script.packet(text), journey);
}

#[test]
fn an_overtaken_request_is_dropped_at_its_reset_though_its_peer_was_heard_just_before() {
    for milliseconds in [110, 500] {
        let (mut script, id) = Script::connected();
        script.wait_ms(milliseconds);
        for text in [". 1:4 ack 1", "R. 4 ack 1"] {
            bring_overtaken(&mut script, milliseconds, text);
        }
        assert_eq!(script.read(id), Err(Error::ConnectionReset));
    }
}

/// It may have answered, given up, and had a newer request confirmed by a quicker path.
#[test]
fn an_answer_that_anything_has_overtaken_lets_nothing_in_and_the_peer_is_asked_again() {
    let (mut script, id) = kept_back();
    let overtaken = Journey { is_overtaken: true, ..Journey::default() };
    for text in [". 4 ack 1", ". 4:5 ack 1"] {
        script.stack.receive_after(script.now, &script.packet(text), overtaken);
        assert_eq!(script.read(id), Err(Error::WouldBlock));
    }
    script.wait_for_timer();
    script.expect(&PROBE);
    script.inject(". 5 ack 1");
    assert_eq!(script.read(id), Ok(vec![1, 2, 3, 4]));
}

#[test]
fn a_sign_of_life_does_not_speak_for_an_overtaken_request_that_comes_just_after_it() {
    let (mut script, id) = Script::connected();
    script.inject(". 4 ack 1");
    bring_overtaken(&mut script, 300, ". 1:4 ack 1");
    script.inject("R 1");
    assert_eq!(script.read(id), Err(Error::ConnectionReset));
}

#[test]
fn a_peers_own_retransmission_brings_in_its_own_bytes_and_no_others() {
    let (mut script, id) = kept_back();
    let overtaken = Journey { is_overtaken: true, ..Journey::default() };
    for (text, read) in [(". 1:3 ack 1", vec![1, 2]), (". 3:4 ack 1", vec![3]), (". 4:5 ack 1", vec![4])] {
        script.stack.receive_after(script.now, &script.packet(text), overtaken);
        assert_eq!(script.read(id), Ok(read));
    }
}

/// The peer answers the probe, gives up, and has a newer request confirmed, all while that answer lies in a queue.
#[test]
fn no_aborted_request_goes_in_behind_a_gateway_that_runs_late() {
    let (mut script, id) = Script::connected();
    for (after_ms, text) in [(1000, ". 1:4 ack 1"), (1000, ". 4 ack 1"), (300, "R. 4 ack 1")] {
        script.wait_ms(after_ms);
        bring_overtaken(&mut script, 1000, text);
    }
    assert_eq!(script.read(id), Err(Error::ConnectionReset));
}

#[test]
fn a_slow_answer_lets_in_its_own_request_and_no_later_one_that_is_overtaken() {
    let (mut script, id) = Script::connected();
    for (is_overtaken, text, read) in [
        (true, ". 1:2 ack 1", Err(Error::WouldBlock)),
        (false, ". 2 ack 1", Ok(vec![1])),
        (true, ". 2:3 ack 1", Err(Error::WouldBlock)),
    ] {
        script.wait_ms(1000);
        bring_stale(&mut script, 1000, is_overtaken, text);
        assert_eq!(script.read(id), read);
    }
}
