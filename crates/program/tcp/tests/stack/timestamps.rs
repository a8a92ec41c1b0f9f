//! Timestamps: who gets them, that ours never goes back, and what is echoed.

use std::time::Duration;

use state::{Journey, Saved};
use tcp::{Error, Family, Protocol, SocketId, Stack};

use crate::CLIENT;
use crate::floods::{answers, flood_with_syns};
use crate::script::Script;

fn connected_at(clock: u32) -> (Script, SocketId) {
    let mut script = Script::listening();
    script.peer_clock = Some(clock);
    let id = script.handshake();
    (script, id)
}

fn bring(script: &mut Script, text: &str, clock: u32, waited_ms: u64) {
    script.peer_clock = Some(clock);
    let waited = Duration::from_millis(waited_ms);
    let journey = Journey { waited, elapsed: waited, ..Journey::default() };
    script.stack.receive_after(script.now, &script.packet(text), journey);
}

#[test]
fn a_client_that_offers_timestamps_gets_them_and_they_take_room_from_each_segment() {
    let (mut script, id) = connected_at(7);
    assert_eq!(script.own_timestamps, Some((1, 0)));
    script.write(id, 1500);
    script.expect(&[". 1:989 ack 1", ". 989:1501 ack 1"]);
    assert_eq!(script.own_timestamps, Some((1, 0)));

    let (script, _) = Script::connected();
    assert_eq!(script.own_timestamps, None);
}

#[test]
fn none_are_agreed_while_an_older_release_may_take_over_nor_on_its_connections_afterwards() {
    let mut script = Script::listening();
    script.stack.save_changes(&mut script.records);
    (script.stack, script.peer_clock) = (Stack::load(&script.records).unwrap(), Some(7));
    let id = script.handshake();
    assert_eq!(script.own_timestamps, None);
    script.take_over();
    script.inject(". 1:3 ack 1");
    script.write(id, 1500);
    script.expect(&[". 1:1001 ack 3", ". 1001:1501 ack 3"]);
    assert_eq!(script.own_timestamps, None);
}

/// Any of these may be held, and Linux would take that time for a round trip.
#[test]
fn each_primary_sends_the_same_timestamp_and_echoes_none_of_a_clients() {
    let (mut script, id) = connected_at(7);
    bring(&mut script, ". 1:3 ack 1", 9, 0);
    script.write(id, 5);
    script.expect(&[". 1:6 ack 3"]);
    assert_eq!(script.own_timestamps, Some((1, 0)));
    script.wait_ms(50);
    script.take_over();
    script.expect(&[". 1:6 ack 3"]);
    assert_eq!(script.own_timestamps, Some((1, 0)));
    bring(&mut script, ". 3:5 ack 6", 70, 0);
    script.write(id, 1);
    script.expect(&[". 6:7 ack 5"]);
    assert_eq!(script.own_timestamps, Some((1, 0)));
}

#[test]
fn a_replayed_segment_is_taken_however_old_its_timestamp_and_is_not_timed() {
    let (mut script, id) = connected_at(7);
    bring(&mut script, ". 1:3 ack 1", 10, 900);
    script.write(id, 1);
    script.expect(&[". 1:2 ack 3"]);
    assert_eq!(script.own_timestamps, Some((1, 0)));

    bring(&mut script, ". 5 ack 2", 5000, 0);
    bring(&mut script, ". 3:5 ack 1", 11, 900);
    script.peer_clock = None;
    script.inject(". 5:6 ack 2");
    assert_eq!(script.read(id), Ok(vec![1, 2, 3, 4, 5]));
    script.write(id, 1);
    script.expect(&[". 2:3 ack 6"]);
    assert_eq!(script.own_timestamps, Some((1, 0)));
}

#[test]
fn the_end_of_a_handshake_says_whether_there_are_timestamps_also_with_a_cookie_and_after_a_takeover() {
    for (is_flooded, clock) in [false, true].into_iter().flat_map(|it| [(it, Some(8)), (it, None)]) {
        let mut script = Script::listening();
        is_flooded.then(|| flood_with_syns(&mut script));
        bring(&mut script, "S 0", 7, 0);
        assert_eq!((answers(&mut script), script.own_timestamps), (vec!["S. 0 ack 1".into()], Some((1, 0))));
        script.take_over();
        script.peer_clock = clock;
        script.inject(". 1 ack 1");
        let (id, _) = script.stack.accept(script.listener).unwrap();
        script.take_over();
        script.write(id, 1);
        assert_eq!(answers(&mut script), [". 1:2 ack 1"]);
        assert_eq!(script.own_timestamps.is_some(), clock.is_some(), "{is_flooded}");
    }
}

/// A server that gives a SYN cookie keeps the connection's options in its first timestamp.
#[test]
fn a_call_offers_timestamps_and_echoes_the_servers_first_also_after_a_takeover() {
    for clock in [Some(77), None] {
        let mut script = Script::listening();
        let (id, to) = (script.stack.open(Protocol::Tcp, Family::V4), (CLIENT, script.peer_port).into());
        assert_eq!(script.stack.connect(script.now, id, to), Err(Error::InProgress));
        script.expect(&["S 0"]);
        assert_eq!(script.own_timestamps, Some((1, 0)));
        script.peer_clock = clock;
        script.inject("S. 0 ack 1");
        script.take_over();
        script.expect(&[". 1 ack 1"]);
        assert_eq!(script.own_timestamps, clock.map(|it| (1, it)));
        script.inject(". 1:3 ack 1");
        script.write(id, 1);
        script.expect(&[". 1:2 ack 3"]);
        assert_eq!(script.own_timestamps, clock.and(Some((1, 0))));
    }
}
