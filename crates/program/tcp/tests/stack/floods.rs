//! Peers that try to make the stack keep much, or keep others out.

use tcp::{Error, Ready, SocketId};

use crate::script::Script;

pub fn flood_with_syns(script: &mut Script) {
    let port = script.peer_port;
    for port in 1..20_000 {
        script.peer_port = port;
        script.inject("S 0");
    }
    script.cut();
    script.release();
    (script.peer_port, script.own_isn) = (port, 0);
}

/// Lets the flood's half-open connections expire.
fn outwait_flood(script: &mut Script) {
    while script.stack.next_deadline().is_some() {
        script.wait_for_timer();
        script.mark = script.stack.transmit(script.now, &mut |_| {});
        script.release();
    }
}

/// What a cut has for the script's own connection.
pub fn answers(script: &mut Script) -> Vec<String> {
    let answers = script.cut_for_port();
    script.release();
    answers
}

#[test]
fn a_client_gets_in_during_a_syn_flood_though_a_long_outage_splits_its_handshake() {
    let mut script = Script::listening();
    flood_with_syns(&mut script);
    script.inject("S 0");
    assert_eq!(answers(&mut script), ["S. 0 ack 1"]);
    script.now = script.now + std::time::Duration::from_secs(3600);
    script.take_over();
    script.inject("S 0");
    assert_eq!(answers(&mut script), ["S. 0 ack 1"]);

    // The first two segments are lost, and the third alone proves nothing.
    script.inject(". 4:6 ack 1");
    assert_eq!(answers(&mut script), [""; 0]);
    script.inject(". 1:4 ack 1");
    let (id, _) = script.stack.accept(script.listener).unwrap();
    assert_eq!(script.read(id), Ok(vec![1, 2, 3]));
    script.write(id, 1500);
    assert_eq!(answers(&mut script), [". 1:1001 ack 4", ". 1001:1501 ack 4"]);
}

#[test]
fn a_cookies_connection_is_not_taken_for_one_that_was_reset_between_its_ports() {
    let (mut script, id) = Script::connected();
    script.inject(". 1:3 ack 1");
    script.stack.close(script.now, id);
    assert_eq!(answers(&mut script).last().unwrap(), "R. 1 ack 3");
    flood_with_syns(&mut script);
    script.peer_isn = 1 << 20;
    script.inject("S 0");
    assert_eq!(answers(&mut script), ["S. 0 ack 1"]);

    script.inject(". 4:6 ack 1");
    assert_eq!(answers(&mut script), [""; 0]);
    script.inject(". 1:4 ack 1");
    script.stack.accept(script.listener).unwrap();
}

#[test]
fn a_cookie_lasts_while_it_is_held_and_is_given_again_though_there_is_room() {
    let mut script = Script::listening();
    flood_with_syns(&mut script);
    outwait_flood(&mut script);
    flood_with_syns(&mut script);
    script.inject("S 0");
    assert_eq!(script.cut_for_port(), ["S. 0 ack 1"]);
    // A reset from one of the flood's ports makes room.
    let port = std::mem::replace(&mut script.peer_port, 1);
    script.inject("R 1");
    script.peer_port = port;
    script.wait_ms(600_000);
    script.inject("S 0");
    assert_eq!(answers(&mut script), ["S. 0 ack 1"]);
    script.inject(". 1 ack 1");
    script.stack.accept(script.listener).unwrap();
}

#[test]
fn a_cookies_client_is_greeted_though_its_last_ack_is_lost() {
    let mut script = Script::listening();
    flood_with_syns(&mut script);
    script.inject("S 0");
    assert_eq!(answers(&mut script), ["S. 0 ack 1"]);
    script.wait_ms(3000);
    assert_eq!(answers(&mut script), ["S. 0 ack 1"]);
    script.inject(". 1 ack 1");
    script.stack.accept(script.listener).unwrap();
    script.wait_ms(3000);
    assert_eq!(answers(&mut script), [""; 0]);
}

#[test]
fn a_cookies_client_is_greeted_though_its_last_ack_is_lost_with_the_primary() {
    let mut script = Script::listening();
    flood_with_syns(&mut script);
    script.inject("S 0");
    assert_eq!(answers(&mut script), ["S. 0 ack 1"]);
    script.take_over();
    script.wait_ms(3000);
    let is_asked_again = !answers(&mut script).is_empty();
    assert!(is_asked_again, "it is left waiting");
}

#[test]
fn a_cookies_client_is_greeted_though_its_last_ack_is_lost_in_a_far_larger_flood() {
    let mut script = Script::listening();
    flood_with_syns(&mut script);
    script.inject("S 0");
    assert_eq!(answers(&mut script), ["S. 0 ack 1"]);
    for isn in 1..=4 {
        script.peer_isn = isn << 20;
        flood_with_syns(&mut script);
    }
    script.wait_ms(3000);
    let verdict = answers(&mut script).pop().map(drop).ok_or("it is left waiting".into());
    known_bug::shows("crowd-is-never-greeted", verdict);
}

#[test]
fn each_of_a_crowd_is_asked_again_by_a_new_primary_a_few_at_a_time_and_then_forgotten() {
    let mut script = Script::listening();
    flood_with_syns(&mut script);
    script.inject("S 0");
    answers(&mut script);
    script.take_over();
    let mut asked = std::collections::BTreeSet::new();
    for _ in 0..150 {
        script.wait_ms(10);
        let before = asked.len();
        script.mark = script.stack.transmit(script.now, &mut |it| _ = asked.insert([it[22], it[23]]));
        script.release();
        assert!(asked.len() - before <= 2048);
    }
    assert_eq!(asked.len(), 20_000);
    script.inject(". 1 ack 1");
    script.stack.accept(script.listener).unwrap();
    outwait_flood(&mut script);
    script.take_over();
    assert_eq!(state::RecordSource::records(&script.records, state::Kind(240)).count(), 0);
}

#[test]
fn a_cookie_opens_one_connection_only() {
    let mut script = Script::listening();
    flood_with_syns(&mut script);
    script.inject("S 0");
    answers(&mut script);
    script.inject(". 1:4 ack 1");
    let (id, _) = script.stack.accept(script.listener).unwrap();
    // With data unread this resets the connection, whose TIME-WAIT does not stop a cookie.
    script.stack.close(script.now, id);
    for wait in [0, 200_000] {
        script.take_over();
        script.wait_ms(wait);
        script.inject(". 1:4 ack 1");
        assert_eq!(script.stack.accept(script.listener), Err(Error::WouldBlock));
    }
}

#[test]
fn a_guessed_cookie_opens_nothing() {
    let mut script = Script::listening();
    flood_with_syns(&mut script);
    (1..100_000).for_each(|ack| script.inject(&format!(". 1 ack {ack}")));
    assert_eq!(script.stack.accept(script.listener), Err(Error::WouldBlock));
}

#[test]
fn crumbs_beyond_a_gap_are_bounded_and_leave_room_for_others() {
    let mut script = Script::listening();
    for port in 1..=100 {
        (script.peer_port, script.own_isn) = (port, 0);
        script.handshake();
        (2..8194).for_each(|offset| script.inject(&format!(". {offset}:{} ack 1", offset + 1)));
        answers(&mut script);
    }
    script.take_over();
    answers(&mut script);
    let records = state::RecordSource::records(&script.records, state::Kind(102)).count();
    assert!(records < 150_000, "{records} pieces are kept");
    assert!((records * 200..40 << 20).contains(&script.stack.bytes_held()));

    (script.peer_port, script.own_isn) = (101, 0);
    script.handshake();
    script.inject(". 1001:2001 ack 1");
    script.expect(&[". 1 ack 1 sack 1001:2001"]);
}

#[test]
fn peers_that_do_not_read_leave_room_for_what_others_send() {
    assert_room_beside_stuck_peers(0);
}

/// A server that can't write stops reading too.
#[test]
fn peers_that_have_filled_both_their_buffers_leave_room_for_what_others_send() {
    assert_room_beside_stuck_peers(1 << 20);
}

fn assert_room_beside_stuck_peers(unread: usize) {
    let (mut script, id) = Script::connected();
    let (port, isn, bytes) = (script.peer_port, script.own_isn, vec![0; 1 << 20]);
    for port in 1..=100 {
        (script.peer_port, script.own_isn) = (port, 0);
        let stuck = script.handshake();
        script.set(stuck, |options| options.receive_buffer = 2 << 20);
        for start in (1..unread).step_by(50_000) {
            script.inject(&format!(". {start}:{} ack 1", start + 50_000));
            script.cut();
        }
        while script.stack.send(script.now, stuck, &bytes, None).is_ok() {}
        script.cut();
    }
    (script.peer_port, script.own_isn) = (port, isn);
    (1..60_000).step_by(1000).for_each(|start| script.inject(&format!(". {start}:{} ack 1", start + 1000)));
    assert_eq!(script.read(id).unwrap().len(), 60_000);
}

#[test]
fn the_last_cookie_is_good_though_its_syn_comes_again_when_none_are_given() {
    let mut script = Script::listening();
    flood_with_syns(&mut script);
    script.inject("S 0");
    assert_eq!(answers(&mut script), ["S. 0 ack 1"]);
    let own_port = std::mem::replace(&mut script.peer_port, 1);
    script.inject("R 1");
    (script.peer_port, script.now) = (own_port, script.now + std::time::Duration::from_secs(11));
    script.inject("S 0");
    assert_ne!(answers(&mut script), ["S. 0 ack 1"]);
    script.inject(". 1:4 ack 1");
    let id = script.stack.accept(script.listener).unwrap().0;
    assert_eq!(script.read(id), Ok(vec![1, 2, 3]));
}

#[test]
fn peers_that_do_not_read_leave_others_their_send_buffers() {
    let (mut script, id) = Script::connected();
    let bytes = vec![0; 1 << 20];
    for port in 1..=70 {
        (script.peer_port, script.own_isn) = (port, 0);
        let stuck = script.handshake();
        while script.stack.send(script.now, stuck, &bytes, None).is_ok() {}
        script.cut();
    }
    let taken = script.stack.send(script.now, id, &bytes, None).unwrap();
    assert_eq!(taken, bytes.len());
}

/// So many that every send buffer is as small as it gets.
fn add_stuck_readers(script: &mut Script) -> Vec<SocketId> {
    let (own, bytes) = ((script.peer_port, script.own_isn), vec![0; 1 << 20]);
    let stuck = Vec::from_iter((1..=400).map(|port| {
        (script.peer_port, script.own_isn) = (port, 0);
        let stuck = script.handshake();
        while script.stack.send(script.now, stuck, &bytes, None).is_ok() {}
        script.cut();
        stuck
    }));
    (script.peer_port, script.own_isn) = own;
    stuck
}

/// How much a client can write to an echo, within our windows, before it reads.
fn write_to_an_echo(script: &mut Script, id: SocketId) -> usize {
    let (mut written, mut window, mut unechoed) = (0, 50_000, Vec::new());
    while window > 0 {
        script.inject(&format!(". {}:{} ack 1", written + 1, written + window + 1));
        written += window;
        if unechoed.is_empty() {
            unechoed = script.read(id).unwrap();
        }
        let taken = script.stack.send(script.now, id, &unechoed, None).unwrap_or(0);
        unechoed.drain(..taken);
        script.wait_ms(20);
        assert!(script.cut_for_port().last().unwrap().ends_with(&format!("ack {}", written + 1)));
        window = (usize::from(script.own_window) << 7).min(50_000);
    }
    written
}

#[test]
fn a_client_may_write_megabytes_before_it_reads_however_many_others_are_stuck() {
    let (mut script, id) = Script::connected();
    add_stuck_readers(&mut script);
    let written = write_to_an_echo(&mut script, id);
    assert!((4 << 20..5 << 20).contains(&written), "it wrote {written} bytes");
    assert!(script.stack.bytes_held() < 310 << 20);
}

#[test]
fn many_such_clients_leave_others_their_windows() {
    let mut script = Script::listening();
    let writers = Vec::from_iter((1001..=1030).map(|port| {
        (script.peer_port, script.own_isn) = (port, 0);
        (script.handshake(), port, script.own_isn)
    }));
    add_stuck_readers(&mut script);
    for (id, port, isn) in writers {
        (script.peer_port, script.own_isn) = (port, isn);
        assert!(write_to_an_echo(&mut script, id) >= 128 << 10);
    }
}

#[test]
fn a_writer_that_stuck_peers_held_up_is_woken_when_they_leave() {
    let (mut script, id) = Script::connected();
    let stuck = add_stuck_readers(&mut script);
    while script.stack.send(script.now, id, &[0; 10_000], None).is_ok() {}
    script.take_over();
    while script.stack.next_event().is_some() {}
    stuck.into_iter().for_each(|stuck| script.stack.disconnect(script.now, stuck));
    let mut events = std::iter::from_fn(|| script.stack.next_event());
    assert!(events.any(|(socket, news)| socket == id && news.contains(Ready::WRITE)));
}
