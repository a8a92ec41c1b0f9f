//! A new primary: restored in each state, and then given the gateways' replay.

use std::net::Shutdown;

use tcp::{Error, Family, Protocol, SocketId, State};

use crate::CLIENT;
use crate::script::Script;

fn take_over_in(script: &mut Script, id: SocketId, state: State) {
    script.take_over();
    assert_eq!(script.stack.info(id).state, state);
}

#[test]
fn a_passive_connection_survives_a_takeover_in_each_state() {
    let mut script = Script::listening();
    let listener = script.listener;
    take_over_in(&mut script, listener, State::Listen);
    script.inject("S 0");
    script.expect(&["S. 0 ack 1"]);
    script.take_over();
    script.expect(&["S. 0 ack 1"]);
    script.inject(". 1:3 ack 1");
    script.take_over();
    script.expect(&[". 1 ack 3"]);
    let (id, _) = script.stack.accept(listener).unwrap();
    script.write(id, 4);
    script.inject("F. 5:7 ack 1");
    script.expect(&[". 1:5 ack 3", ". 5 ack 3 sack 5:8"]);
    take_over_in(&mut script, id, State::Established);
    script.expect(&[". 1:5 ack 3", ". 5 ack 3 sack 5:8"]);
    script.inject(". 3:5 ack 5");
    take_over_in(&mut script, id, State::CloseWait);
    script.expect(&[". 5 ack 8"]);
    assert_eq!(script.read(id), Ok((1..7).collect()));
    script.stack.close(script.now, id);
    script.expect(&["F. 5 ack 8"]);
    take_over_in(&mut script, id, State::LastAck);
    script.expect(&["F. 5 ack 8"]);
    script.inject(". 8 ack 6");
    script.take_over();
    assert_eq!(script.stack.sockets().count(), 1);
}

#[test]
fn an_active_connection_survives_a_takeover_in_each_state() {
    for fins_cross in [false, true] {
        let mut script = Script::listening();
        let id = script.stack.open(Protocol::Tcp, Family::V4);
        script.stack.connect(script.now, id, (CLIENT, script.peer_port).into()).unwrap_err();
        script.expect(&["S 0"]);
        take_over_in(&mut script, id, State::SynSent);
        script.expect(&["S 0"]);
        script.inject("S. 0 ack 1");
        script.stack.shutdown(script.now, id, Shutdown::Write).unwrap();
        script.expect(&["F. 1 ack 1"]);
        take_over_in(&mut script, id, State::FinWait1);
        script.expect(&["F. 1 ack 1"]);
        if fins_cross {
            script.inject("F. 1 ack 1");
            take_over_in(&mut script, id, State::Closing);
            script.expect(&["F. 1 ack 2"]);
            script.inject(". 2 ack 2");
        } else {
            script.inject(". 1 ack 2");
            take_over_in(&mut script, id, State::FinWait2);
            script.inject("F. 1 ack 2");
        }
        take_over_in(&mut script, id, State::Closed);
        script.inject("F. 1 ack 2");
        script.expect(&[". 2 ack 2"]);
        assert_eq!(script.read(id), Ok(vec![]));
    }
}

#[test]
fn replaying_a_live_connection_changes_nothing() {
    let (mut script, id) = Script::connected();
    script.inject(". 1:4 ack 1");
    script.read(id).unwrap();
    script.write(id, 5);
    script.expect(&[". 1:6 ack 4"]);
    script.take_over();
    for old in ["S 0", ". 1 ack 1", ". 1:4 ack 1", ". 4:6 ack 6"] {
        script.inject(old);
    }
    script.expect(&[". 6 ack 6 sack 1:4"]);
    assert_eq!(script.read(id), Ok(vec![4, 5]));
    assert_eq!(script.stack.accept(script.listener), Err(Error::WouldBlock));
}

/// Runs a connection to its end, and returns the packets that the client sent.
fn finished_connection(script: &mut Script) -> [Vec<u8>; 4] {
    let id = script.handshake();
    script.inject("F. 1:4 ack 1");
    script.read(id).unwrap();
    script.stack.close(script.now, id);
    script.expect(&["F. 1 ack 5"]);
    script.inject(". 5 ack 2");
    ["S 0", ". 1 ack 1", "F. 1:4 ack 1", ". 5 ack 2"].map(|text| script.packet(text))
}

#[test]
fn replaying_a_finished_connection_after_a_long_outage_neither_opens_nor_resets_it() {
    let mut script = Script::listening();
    let old = finished_connection(&mut script);
    script.wait_ms(600_000);
    script.take_over();
    old.iter().for_each(|packet| script.stack.receive(script.now, packet));
    script.expect(&[". 2 ack 5"]);
    assert_eq!(script.stack.sockets().count(), 1);
}

#[test]
fn replaying_an_earlier_connection_does_not_disturb_a_later_one_on_the_same_ports() {
    let mut script = Script::listening();
    let old = finished_connection(&mut script);
    (script.peer_isn, script.own_isn) = (script.peer_isn.wrapping_sub(2), 0);
    script.inject("S 0");
    script.expect(&["S. 0 ack 1"]);
    script.take_over();
    old.iter().for_each(|packet| script.stack.receive(script.now, packet));
    script.expect(&["S. 0 ack 1"]);
    script.inject(". 1 ack 1");
    old.iter().for_each(|packet| script.stack.receive(script.now, packet));
    script.expect(&[". 1 ack 1", ". 0 ack 1"]);
    let (id, _) = script.stack.accept(script.listener).unwrap();
    assert_eq!(script.read(id), Err(Error::WouldBlock));
}

#[test]
fn an_outage_of_an_hour_ends_no_connection() {
    let (mut script, id) = Script::connected();
    script.stack.close(script.now, id);
    script.expect(&["F. 1 ack 1"]);
    script.inject(". 1 ack 2");
    script.now = script.now + std::time::Duration::from_secs(3600);
    script.take_over();
    script.wait_ms(1000);
    assert_eq!(script.stack.info(id).state, State::FinWait2);
}

#[test]
fn aborting_resets_connections_and_keeps_listeners() {
    let (mut script, id) = Script::connected();
    script.write(id, 5);
    script.stack.abort_all(script.now);
    script.expect(&["R. 1 ack 1"]);
    assert_eq!(script.read(id), Err(Error::ConnectionReset));
    script.inject(". 1:2 ack 900");
    script.expect(&["R 900"]);
    script.own_isn = 0;
    script.handshake();
}

#[test]
fn unread_input_outlasts_an_abort_unless_it_is_dropped() {
    for is_dropped in [false, true] {
        let (mut script, id) = Script::connected();
        script.inject("F. 1:6 ack 1");
        script.stack.abort_all(script.now);
        if is_dropped {
            script.stack.drop_unread_input();
        }
        assert_eq!(script.stack.info(id).unread, if is_dropped { 0 } else { 5 });
        assert_eq!(script.read(id).err(), is_dropped.then_some(Error::ConnectionReset));
    }
}

#[test]
fn a_takeover_repeats_no_datagram() {
    let mut script = Script::listening();
    let id = script.stack.open(Protocol::Udp, Family::V4);
    let transmit = |script: &mut Script| {
        let mut count = 0;
        script.stack.transmit(script.now, &mut |_| count += 1);
        count
    };
    script.stack.send(script.now, id, b"once", Some((CLIENT, 9).into())).unwrap();
    assert_eq!(transmit(&mut script), 1);
    script.take_over();
    script.wait_ms(60_000);
    assert_eq!(transmit(&mut script), 0);
}

#[test]
fn in_a_crowd_idle_connections_get_their_acks_after_the_busy_ones() {
    let mut script = Script::listening();
    for port in 1..=1101 {
        script.wait_ms(if port == 1101 { 3000 } else { 0 });
        (script.peer_port, script.own_isn) = (port, 0);
        script.handshake();
    }
    script.take_over();
    assert_eq!(script.cut(), [". 1 ack 1"]);
    script.wait_ms(700);
    assert_eq!(script.cut().len(), 1100);
}

#[test]
fn a_reset_that_may_not_have_been_released_is_sent_again() {
    let (mut script, id) = Script::connected();
    script.inject(". 1:3 ack 1");
    script.write(id, 3);
    // With data unread, that is a reset.
    script.stack.close(script.now, id);
    script.expect(&[". 1:4 ack 3"]);
    script.inject(". 3 ack 4");
    assert_eq!(script.cut(), ["R. 4 ack 3"]);
    for _ in 0..2 {
        script.wait_ms(100_000);
        script.take_over();
        script.expect(&["R. 4 ack 3"]);
    }
    // Whatever else comes from that client is refused.
    script.inject(". 3 ack 1");
    script.expect(&["R 1"]);
}

#[test]
fn all_resets_of_a_crowd_are_sent_again() {
    const CROWD: u16 = 30_000;
    let mut script = Script::listening();
    for port in 1..=CROWD {
        (script.peer_port, script.own_isn) = (port, 0);
        let id = script.handshake();
        script.inject(". 1:3 ack 1");
        script.stack.close(script.now, id);
        script.cut();
    }
    script.take_over();
    let (began, mut ports) = (script.now, Vec::new());
    while script.stack.wants_to_transmit() {
        let mut note = |packet: &[u8]| ports.push(u16::from_be_bytes([packet[22], packet[23]]));
        let mark = script.stack.transmit(script.now, &mut note);
        assert_eq!(script.stack.next_deadline(), None, "no more pile up behind those that are held");
        script.stack.released(mark, script.now);
        script.now = script.stack.next_deadline().unwrap_or(script.now);
        script.stack.advance(script.now);
    }
    assert!(ports.iter().copied().eq((1..=CROWD).rev()), "{} of them got one", ports.len());
    assert!((script.now - began).as_millis() < 500);
}

/// After a long outage, a client that has closed no longer remembers its connection.
#[test]
fn a_stream_that_the_peer_has_finished_ends_cleanly_whatever_follows() {
    for error in [Error::ConnectionReset, Error::TimedOut] {
        let (mut script, id) = Script::connected();
        script.inject("F 1:4 ack 1");
        script.stack.shutdown(script.now, id, Shutdown::Write).unwrap();
        if error == Error::ConnectionReset {
            script.inject("R 5");
        }
        while script.stack.info(id).state != State::Closed {
            script.cut();
            script.release();
            script.wait_for_timer();
        }
        script.take_over();
        assert_eq!([script.read(id), script.read(id)], [Ok(vec![1, 2, 3]), Ok(vec![])]);
        assert_eq!(script.stack.take_error(id), Some(error));
    }
}

#[test]
fn an_accept_is_committed_though_its_connection_has_carried_nothing() {
    let (mut script, _) = Script::connected();
    assert!(script.stack.wants_cut());
    script.expect(&[]);
    assert!(!script.stack.wants_cut());
}

#[test]
fn what_a_peer_sent_before_its_reset_is_committed_though_nothing_answers_it() {
    let (mut script, _) = Script::connected();
    script.expect(&[]);
    script.inject(". 1:4 ack 1");
    script.inject("R. 4 ack 1");
    assert!(script.stack.wants_cut());
    script.expect(&[]);
    assert!(!script.stack.wants_cut());
}

#[test]
fn a_peers_reset_is_committed_once_and_no_other_reset_asks_for_a_cut() {
    let (mut script, id) = Script::connected();
    script.expect(&[]);
    script.inject("R 1");
    assert!(script.stack.wants_cut());
    script.expect(&[]);
    script.take_over();
    assert_eq!(script.read(id), Err(Error::ConnectionReset));
    script.inject("R 1");
    assert!(!script.stack.wants_cut(), "replayed");

    let mut script = Script::listening();
    script.inject("R 1");
    assert!(!script.stack.wants_cut(), "without a connection");
    script.inject("S 0");
    script.expect(&["S. 0 ack 1"]);
    script.inject("R 1");
    assert!(!script.stack.wants_cut(), "in a handshake");
}

#[test]
fn datagrams_between_a_programs_own_sockets_stay_with_it_when_it_takes_another_address() {
    let Script { mut stack, now, .. } = Script::listening();
    let [server, worker] = [(); 2].map(|()| stack.open(tcp::Protocol::Udp, tcp::Family::V4));
    stack.bind(worker, (crate::SERVICE, 9).into()).unwrap();
    stack.connect(now, server, (crate::SERVICE, 9).into()).unwrap();
    stack.send(now, server, b"1", None).unwrap();
    stack.move_to(now, [10, 200, 0, 2].into());
    stack.send(now, server, b"2", None).unwrap();
    for sent in [b"1", b"2"] {
        let mut word = [0];
        let from = stack.recv(now, worker, &mut word).unwrap().from;
        stack.send(now, worker, &word, from).unwrap();
        assert!(stack.recv(now, server, &mut word).is_ok() && word == *sent);
    }
    assert!(!stack.wants_to_transmit());
}
