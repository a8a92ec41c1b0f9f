//! Segments that a gateway has kept for long, or that come from another machine with the client's address.

use std::time::Duration;

use state::{Journey, Kind, Moment, Postmark, Realm, Saved};
use tcp::{Error, SocketId, State};

use crate::script::Script;

const WRAP: u64 = 1 << 32;
const STEP: u64 = 60_000;
const CARRIER: u64 = 1;

fn inject_after(script: &mut Script, text: &str, journey: Journey) {
    script.stack.receive_after(script.now, &script.packet(text), journey);
}

fn aged(age: Duration) -> Journey {
    Journey { age, ..Journey::default() }
}

/// From a gateway whose clock reads `at`.
fn through(session: u64, at: Moment) -> Journey {
    Journey { postmark: Some(Postmark { session, at }), ..Journey::default() }
}

fn cut_and_release(script: &mut Script) -> u64 {
    let mut sent = 0;
    script.mark = script.stack.transmit(script.now, &mut |packet| sent += packet.len() as u64 - 40);
    script.release();
    sent
}

/// Takes a millisecond for each step. Afterwards the script's numbers are the same as before.
fn upload_until_the_numbers_come_round(script: &mut Script, id: SocketId) {
    let mut room = vec![0; STEP as usize];
    for step in (0..WRAP).step_by(STEP as usize).map(|done| STEP.min(WRAP - done)) {
        script.wait_ms(1);
        inject_after(script, &format!(". 1:{} ack 1", step + 1), through(CARRIER, script.now));
        assert_eq!(script.stack.recv(script.now, id, &mut room).unwrap().copied as u64, step);
        script.peer_isn = script.peer_isn.wrapping_add(step as u32);
        cut_and_release(script);
    }
}

#[test]
fn a_segment_from_before_the_numbers_came_round_is_not_taken_for_new() {
    let (mut script, id) = Script::connected();
    let began = script.now;
    upload_until_the_numbers_come_round(&mut script, id);
    let old = aged(script.now - began);
    let assert_refused = |script: &mut Script, texts: [&str; 2]| {
        texts.into_iter().for_each(|text| inject_after(script, text, old));
        assert_eq!(script.read(id), Err(Error::WouldBlock));
    };
    assert_refused(&mut script, [". 1:101 ack 1", "R. 1 ack 1"]);

    // The new primary's clock is ahead.
    script.wait_ms(30_000);
    script.take_over();
    assert_refused(&mut script, [". 1:101 ack 1", "R. 1 ack 1"]);
    inject_after(&mut script, ". 1:3 ack 1", aged(Duration::from_secs(10)));
    assert_eq!(script.read(id), Ok(vec![1, 2]), "a replay is still taken");

    // State that was saved without milestones.
    script.stack.save_changes(&mut script.records);
    script.records.0.retain(|key, _| key.kind != Kind(107));
    script.take_over();
    assert_refused(&mut script, [". 3:101 ack 1", "R. 3 ack 1"]);
    script.inject(". 3:5 ack 1");
    assert_eq!(script.read(id), Ok(vec![3, 4]));
}

/// Whether a request that a gateway has kept through an outage of a minute is taken, on a connection that had
/// moved its last gigabytes in less than that.
fn is_replay_taken(mut between: impl FnMut(&mut Script)) -> bool {
    let (mut script, id) = Script::connected();
    let began = script.now;
    upload_until_the_numbers_come_round(&mut script, id);
    between(&mut script);
    script.wait_ms(60_000);
    let old = aged(script.now - began);
    for _ in 0..2 {
        script.take_over();
        inject_after(&mut script, ". 1:101 ack 1", old);
        assert_eq!(script.read(id), Err(Error::WouldBlock));
        cut_and_release(&mut script);
    }
    inject_after(&mut script, ". 1:3 ack 1", aged(Duration::from_secs(60)));
    script.read(id).is_ok()
}

#[test]
fn a_replay_is_taken_after_an_outage_if_the_gigabytes_were_moved_long_before() {
    assert!(is_replay_taken(|script| {
        script.wait_ms(60_000);
        script.inject(". 1 ack 1");
    }));
}

#[test]
fn a_replay_is_taken_after_an_outage_that_follows_the_gigabytes_at_once() {
    let verdict = is_replay_taken(|_| ()).then_some(()).ok_or("the replay was dropped".to_owned());
    known_bug::shows("replay-after-gigabytes", verdict);
}

#[test]
fn the_gateway_that_carried_the_gigabytes_shows_by_its_own_clock_that_a_replay_is_newer() {
    let (mut script, id) = Script::connected();
    let began = script.now;
    upload_until_the_numbers_come_round(&mut script, id);
    let outage = Duration::from_secs(600);
    let replayed = script.now + outage;
    // The new primary's clock is far ahead.
    script.now = replayed + 10 * outage;
    script.take_over();
    let kept = |session, waited| Journey { waited, age: Duration::MAX, ..through(session, replayed) };
    let lain_on_its_way = Journey { age: Duration::MAX, ..through(CARRIER, began) };
    for doubtful in [kept(CARRIER, replayed - began), kept(CARRIER + 1, outage), lain_on_its_way] {
        inject_after(&mut script, ". 1:101 ack 1", doubtful);
        assert_eq!(script.read(id), Err(Error::WouldBlock));
    }
    inject_after(&mut script, ". 1:3 ack 1", kept(CARRIER, outage));
    assert_eq!(script.read(id), Ok(vec![1, 2]));
}

#[test]
fn an_ack_from_before_the_numbers_came_round_frees_nothing() {
    let (mut script, id) = Script::connected();
    let (began, bytes, mut written, mut acked) = (script.now, vec![0; STEP as usize], 0, 0);
    while acked < WRAP {
        if written == acked {
            let count = STEP.min(WRAP - written) as usize;
            written += script.stack.send(script.now, id, &bytes[..count], None).unwrap() as u64;
        }
        let sent = cut_and_release(&mut script);
        assert!(sent > 0);
        acked += sent;
        script.wait_ms(1);
        script.inject(&format!(". 1 ack {}", (acked + 1) as u32));
    }
    script.write(id, 10);
    script.expect(&[". 1:11 ack 1"]);
    let old = aged(script.now - began);
    inject_after(&mut script, ". 1 ack 11", old);
    cut_and_release(&mut script);
    script.take_over();
    script.expect(&[". 1:11 ack 1"]);
}

#[test]
fn only_the_clients_own_machine_can_reset_its_handshake_even_after_a_takeover() {
    let [own, other] = [1, 2].map(|name| Journey { realm: Realm::Private(name), ..Journey::default() });
    let mut script = Script::listening();
    inject_after(&mut script, "S 0", own);
    script.expect(&["S. 0 ack 1"]);
    script.take_over();
    for stranger in [other, Journey::default()] {
        inject_after(&mut script, "S 5000", stranger);
        script.cut();
        inject_after(&mut script, "R 1", stranger);
    }
    inject_after(&mut script, ". 1 ack 1", own);
    let (id, _) = script.stack.accept(script.listener).unwrap();
    assert_eq!(script.stack.info(id).state, State::Established);
    inject_after(&mut script, "R 1", own);
    assert_eq!(script.read(id), Err(Error::ConnectionReset));
}

#[test]
fn a_late_segment_beyond_a_gap_is_not_reported() {
    let late = Journey { waited: Duration::from_secs(3), ..Journey::default() };
    let (mut script, _) = Script::connected();
    script.inject(". 61:71 ack 1");
    script.expect(&[". 1 ack 1 sack 61:71"]);
    [". 71:81 ack 1", ". 1:11 ack 1"].into_iter().for_each(|text| inject_after(&mut script, text, late));
    script.expect(&[". 1 ack 11 sack 61:71"]);
}

#[test]
fn a_gateway_may_reset_a_connection_that_it_carried_before_it_declared_a_realm() {
    let reset =
        Journey { realm: Realm::Named(7), gateways_realm: Some(Realm::Private(1)), ..Journey::default() };
    let foreign = [Realm::Shared, Realm::Private(2)].map(|it| (it, Error::WouldBlock));
    for (realm, error) in [(Realm::Private(1), Error::ConnectionReset)].into_iter().chain(foreign) {
        let (mut script, id) = Script::connected();
        inject_after(&mut script, ". 1:2 ack 1", Journey { realm, ..Journey::default() });
        assert_eq!(script.read(id), Ok(vec![1]));
        inject_after(&mut script, "R 2", reset);
        assert_eq!(script.read(id), Err(error));
    }
}
