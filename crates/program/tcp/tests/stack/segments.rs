//! TCP's behaviour on the wire.

use std::net::Shutdown;
use std::time::Duration;

use state::{MemoryRecords, Saved};
use tcp::{Error, Family, Protocol, Ready, SocketId, State};

use crate::CLIENT;
use crate::script::{SEGMENT, Script};

#[test]
fn a_request_and_its_answer_need_one_cut() {
    let (mut script, id) = Script::connected();
    script.inject(". 1:4 ack 1");
    assert_eq!(script.read(id), Ok(vec![1, 2, 3]));
    script.expect(&[]);
    script.write(id, 4);
    script.write(id, 6);
    script.expect(&[". 1:11 ack 4"]);
    script.inject(". 4 ack 11");
    script.expect(&[]);
    assert_eq!(script.stack.next_deadline(), None);
}

#[test]
fn an_unanswered_request_is_acknowledged_after_a_short_delay() {
    let (mut script, id) = Script::connected();
    script.inject(". 1:4 ack 1");
    script.read(id).unwrap();
    assert!(script.wait_for_timer() <= Duration::from_millis(5));
    script.expect(&[". 1 ack 4"]);
}

#[test]
fn a_request_that_the_program_has_yet_to_read_waits_longer_for_its_answer() {
    let (mut script, _) = Script::connected();
    script.inject(". 1:4 ack 1");
    assert_eq!(script.wait_for_timer(), Duration::from_millis(20));
    script.expect(&[". 1 ack 4"]);
}

#[test]
fn only_the_active_connection_is_saved_again() {
    let mut script = Script::listening();
    let mut last = script.listener;
    for port in 1..=100 {
        (script.peer_port, script.own_isn) = (port, 0);
        last = script.handshake();
    }
    script.write(last, 10);
    script.cut();
    script.stack.save_changes(&mut script.records);
    script.release();
    let mut changes = MemoryRecords::default();
    script.stack.save_changes(&mut changes);
    assert_eq!(changes.0.len(), 0);
    script.inject(". 1 ack 11");
    script.stack.save_changes(&mut changes);
    assert_eq!(changes.0.len(), 1);
}

#[test]
fn early_data_is_reported_and_read_in_order() {
    let (mut script, id) = Script::connected();
    script.inject(". 11:21 ack 1");
    script.expect(&[". 1 ack 1 sack 11:21"]);
    script.inject("F. 31:41 ack 1");
    script.expect(&[". 1 ack 1 sack 11:21 31:42"]);
    assert_eq!(script.read(id), Err(Error::WouldBlock));
    script.inject(". 15:35 ack 1");
    script.expect(&[". 1 ack 1 sack 11:42"]);
    script.inject(". 1:13 ack 1");
    script.expect(&[". 1 ack 42"]);
    assert_eq!(script.read(id), Ok((1..41).collect()));
    assert_eq!(script.read(id), Ok(vec![]));
}

#[test]
fn an_overtaken_segment_is_resent_without_a_timeout() {
    let (mut script, id) = Script::connected();
    script.write(id, 5 * SEGMENT);
    assert_eq!(script.cut().len(), 5);
    script.release();
    script.inject(". 1 ack 1001 sack 2001:5001");
    script.expect(&[". 1001:2001 ack 1"]);
}

#[test]
fn three_duplicate_acks_and_then_a_partial_one_resend_for_a_peer_without_sack() {
    let mut script = Script::listening();
    script.peer_has_sack = false;
    let id = script.handshake();
    script.write(id, 6 * SEGMENT);
    script.cut();
    script.release();
    for _ in 0..3 {
        script.expect(&[]);
        script.inject(". 1 ack 1");
    }
    script.expect(&[". 1:1001 ack 1"]);
    script.inject(". 1 ack 3001");
    script.expect(&[". 3001:4001 ack 1"]);
}

#[test]
fn a_lost_tail_is_probed_and_then_resent_from_the_start_with_a_small_window() {
    let (mut script, id) = Script::connected();
    script.write(id, 4 * SEGMENT);
    script.cut();
    script.release();
    for _ in 0..2 {
        assert!(script.wait_for_timer() < Duration::from_millis(10));
        script.expect(&[". 3001:4001 ack 1"]);
    }
    assert!(script.wait_for_timer() >= Duration::from_millis(200));
    script.expect(&[". 1:1001 ack 1", ". 1001:2001 ack 1"]);
}

#[test]
fn time_spent_held_is_not_loss() {
    let (mut script, id) = Script::connected();
    script.write(id, 10);
    assert_eq!(script.cut(), [". 1:11 ack 1"]);
    assert_eq!(script.stack.next_deadline(), None);
    script.wait_ms(3_600_000);
    script.expect(&[]);
    assert!(script.wait_for_timer() < Duration::from_millis(100));
    script.expect(&[". 1:11 ack 1"]);
}

#[test]
fn a_silent_peer_is_given_up_after_a_quarter_of_an_hour() {
    let (mut script, id) = Script::connected();
    script.write(id, 10);
    let mut waited = Duration::ZERO;
    while script.stack.info(id).state == State::Established {
        script.expect(&[". 1:11 ack 1"]);
        waited += script.wait_for_timer();
    }
    assert_eq!(waited.as_secs() / 60, 15);
    assert_eq!(script.read(id), Err(Error::TimedOut));
}

#[test]
fn a_peer_that_is_back_within_two_minutes_has_its_data_in_two_seconds() {
    let (mut script, id) = Script::connected();
    script.write(id, 10);
    let mut waited = Duration::ZERO;
    while waited < Duration::from_secs(120) {
        script.expect(&[". 1:11 ack 1"]);
        let wait = script.wait_for_timer();
        assert!(wait <= Duration::from_secs(2));
        waited += wait;
    }
}

#[test]
fn a_closed_window_is_probed_for_as_long_as_the_peer_answers() {
    let mut script = Script::listening();
    script.peer_window = 10;
    let id = script.handshake();
    script.write(id, 15);
    script.expect(&[". 1:11 ack 1"]);
    script.peer_window = 0;
    for _ in 0..100 {
        script.inject(". 1 ack 11");
        script.wait_for_timer();
        script.expect(&[". 10 ack 1"]);
    }
    script.peer_window = 10;
    script.inject(". 1 ack 11");
    script.expect(&[". 11:16 ack 1"]);
}

#[test]
fn a_full_buffer_closes_our_window_and_a_read_opens_it() {
    let mut script = Script::listening();
    script.set(script.listener, |options| options.receive_buffer = 4096);
    let id = script.handshake();
    script.inject(". 1:5001 ack 1");
    script.expect(&[". 1 ack 4097"]);
    assert_eq!(script.own_window, 0);
    assert_eq!(script.read(id).unwrap().len(), 4096);
    script.expect(&[". 1 ack 4097"]);
    assert_eq!(script.own_window, 4096 >> 7);
}

/// Sends all that the window takes, and returns how much that was.
fn fill_window(script: &mut Script, sent: &mut usize) -> usize {
    script.inject(". 0 ack 1");
    script.wait_ms(5);
    script.cut();
    let window = usize::from(script.own_window) << 7;
    for start in (*sent..*sent + window).step_by(32_000) {
        script.inject(&format!(". {}:{} ack 1", start + 1, (start + 32_000).min(*sent + window) + 1));
    }
    *sent += window;
    window
}

#[test]
fn the_receive_buffer_grows_for_a_reader_that_keeps_up_and_a_takeover_keeps_its_size() {
    let ((mut script, id), mut sent) = (Script::connected(), 0);
    let mut round = |script: &mut Script| {
        let window = fill_window(script, &mut sent);
        while script.read(id).is_ok() {}
        window >> 10
    };
    assert_eq!([(); 6].map(|()| round(&mut script)), [128, 256, 768, 2304, 4096, 4096]);
    script.cut();
    script.take_over();
    assert_eq!([(); 2].map(|()| round(&mut script)), [4096, 4096]);
}

#[test]
fn the_receive_buffer_stays_small_for_a_reader_that_is_behind_or_has_little_to_read() {
    let ((mut script, id), mut sent) = (Script::connected(), 0);
    for _ in 0..20 {
        fill_window(&mut script, &mut sent);
        assert_eq!(script.stack.info(id).unread, 128 << 10);
        script.stack.consume(script.now, id, 16 << 10);
    }
    let (mut script, id) = Script::connected();
    for start in (1..1_000_000).step_by(1000) {
        script.inject(&format!(". {start}:{} ack 1", start + 1000));
        script.read(id).unwrap();
        script.wait_ms(10);
        script.cut();
        assert_eq!(usize::from(script.own_window) << 7, 128 << 10);
    }
}

#[test]
fn a_chosen_size_or_a_low_water_mark_makes_room_before_anything_is_read() {
    let choices: [fn(&mut tcp::Options); 2] =
        [|options| options.receive_buffer = 1 << 20, |options| options.receive_low_water = 512 << 10];
    for choose in choices {
        let (mut script, id) = Script::connected();
        script.set(id, choose);
        assert_eq!(fill_window(&mut script, &mut 0), 1 << 20);
    }
}

#[test]
fn keep_alive_ends_a_connection_only_when_its_probes_go_unanswered() {
    let (mut script, id) = Script::connected();
    script.set(id, |options| {
        (options.keep_alive, options.keep_count) = (true, 2);
        (options.keep_idle_seconds, options.keep_interval_seconds) = (60, 5);
    });
    for (seconds, answered) in [(60, false), (5, true), (60, false), (5, false)] {
        assert_eq!(script.wait_for_timer().as_secs(), seconds);
        script.expect(&[". 0 ack 1"]);
        if answered {
            script.inject(". 1 ack 1");
        }
    }
    script.wait_for_timer();
    script.expect(&["R. 1 ack 1"]);
    assert_eq!(script.read(id), Err(Error::TimedOut));
}

#[test]
fn a_user_timeout_lengthens_the_wait_for_keep_alives_and_never_shortens_it() {
    for (count, seconds, expected) in [(2, 300, 300), (9, 6, 14)] {
        let (mut script, id) = Script::connected();
        script.set(id, |options| {
            (options.keep_alive, options.keep_count) = (true, count);
            (options.keep_idle_seconds, options.keep_interval_seconds) = (5, 1);
            options.user_timeout = Some(Duration::from_secs(seconds));
        });
        let mut waited = script.wait_for_timer();
        while script.stack.info(id).state == State::Established {
            script.expect(&[". 0 ack 1"]);
            waited += script.wait_for_timer();
        }
        assert_eq!(waited.as_secs(), expected);
    }
}

#[test]
fn cork_holds_a_partial_segment_for_a_while() {
    let (mut script, id) = Script::connected();
    script.set(id, |options| options.cork = true);
    script.write(id, SEGMENT + 5);
    script.expect(&[". 1:1001 ack 1"]);
    script.inject(". 1 ack 1001");
    script.expect(&[]);
    script.wait_ms(200);
    script.expect(&[". 1001:1006 ack 1"]);
}

#[test]
fn a_half_closed_connection_still_sends() {
    let (mut script, id) = Script::connected();
    script.inject("F. 1 ack 1");
    assert_eq!(script.stack.readiness(id), Ready::READ | Ready::READ_HANGUP | Ready::WRITE);
    script.write(id, 5);
    script.stack.close(script.now, id);
    script.expect(&["F. 1:6 ack 2"]);
    assert!(script.stack.lingers(id));
    script.inject(". 2 ack 7");
    assert!(!script.stack.lingers(id));
    assert_eq!(script.stack.sockets().count(), 1);
}

#[test]
fn time_wait_acknowledges_a_repeated_fin() {
    let (mut script, id) = Script::connected();
    script.stack.shutdown(script.now, id, Shutdown::Write).unwrap();
    script.expect(&["F. 1 ack 1"]);
    for _ in 0..2 {
        script.inject("F. 1 ack 2");
        script.expect(&[". 2 ack 2"]);
    }
    script.wait_ms(61_000);
    script.inject("F. 1 ack 2");
    script.expect(&["R 2"]);
}

#[test]
fn a_fin_that_comes_alone_ahead_of_a_gap_is_reported() {
    let (mut script, _) = Script::connected();
    script.inject("F. 5 ack 1");
    script.expect(&[". 1 ack 1 sack 5:6"]);
}

#[test]
fn time_wait_acknowledges_repeated_data_from_a_peer_whose_fin_was_sacked() {
    let (mut script, id) = Script::connected();
    script.stack.shutdown(script.now, id, Shutdown::Write).unwrap();
    script.expect(&["F. 1 ack 1"]);
    script.inject("F. 5:9 ack 2");
    script.expect(&[". 2 ack 1 sack 5:10"]);
    for _ in 0..2 {
        script.inject(". 1:5 ack 2");
        script.expect(&[". 2 ack 10"]);
    }
}

#[test]
fn closing_with_unread_data_resets_after_what_was_written() {
    let (mut script, id) = Script::connected();
    script.inject(". 1:4 ack 1");
    script.write(id, 5);
    script.stack.close(script.now, id);
    script.expect(&[". 1:6 ack 4"]);
    script.inject(". 4 ack 6");
    script.expect(&["R. 6 ack 4"]);
}

#[test]
fn an_orphan_resets_new_data_and_does_not_wait_for_ever() {
    for sends_more in [true, false] {
        let (mut script, id) = Script::connected();
        script.stack.close(script.now, id);
        script.expect(&["F. 1 ack 1"]);
        script.inject(". 1 ack 2");
        if sends_more {
            script.inject(". 1:2 ack 2");
            script.expect(&["R. 2 ack 1"]);
        } else {
            assert_eq!(script.wait_for_timer().as_secs(), 60);
        }
        assert_eq!(script.stack.sockets().count(), 1);
    }
}

#[test]
fn blind_resets_syns_and_data_are_challenged() {
    let (mut script, id) = Script::connected();
    for guess in ["R 100", "S 100", ". 1:5 ack 1000", ". 1:5 ack 3000000000"] {
        script.inject(guess);
        script.wait_ms(5);
        // A SYN also draws a probe, which shows whether the first client is still there.
        script.expect(if guess == "S 100" { &[". 1 ack 1", ". 0 ack 1"] } else { &[". 1 ack 1"] });
        assert_eq!(script.read(id), Err(Error::WouldBlock));
    }
    script.inject("R 1");
    assert_eq!(script.read(id), Err(Error::ConnectionReset));
}

#[test]
fn a_full_backlog_drops_syns_and_a_closed_port_refuses_them() {
    let mut script = Script::listening();
    for port in 1..=3 {
        (script.peer_port, script.own_isn) = (port, 0);
        script.inject("S 0");
        script.expect(&["S. 0 ack 1"]);
        script.inject(". 1 ack 1");
    }
    (script.peer_port, script.own_isn) = (4, 0);
    script.inject("S 0");
    script.expect(&[]);
    script.own_port += 1;
    script.inject("S 0");
    script.expect(&["R. 0 ack 1"]);
}

/// A hundred clients have each sent a request that the program has yet to accept. Some of them have given up.
fn with_unaccepted_requests(has_given_up: fn(u16) -> bool) -> Script {
    let mut script = Script::listening();
    script.stack.listen(script.listener, 4096).unwrap();
    for port in 1..=100 {
        assert!(answers_syn(&mut script, port));
        script.inject(". 1:4 ack 1");
        if has_given_up(port) {
            script.inject("R 4");
        }
    }
    script
}

fn answers_syn(script: &mut Script, port: u16) -> bool {
    (script.peer_port, script.own_isn) = (port, 0);
    script.inject("S 0");
    let sent = script.cut();
    script.release();
    sent.iter().any(|it| it == "S. 0 ack 1")
}

#[test]
fn a_backlog_whose_clients_have_given_up_takes_no_more_until_their_requests_are_read() {
    let mut script = with_unaccepted_requests(|_| true);
    assert!(answers_syn(&mut script, 101), "they may only have written and left");
    script.inject("R 1");
    script.wait_ms(1000);
    assert!(!answers_syn(&mut script, 102));
    for port in 1..=100 {
        let (id, peer) = script.stack.accept(script.listener).unwrap();
        assert_eq!((peer.port(), script.read(id)), (port, Ok(vec![1, 2, 3])));
    }
    assert!(answers_syn(&mut script, 102));
}

#[test]
fn a_backlog_in_which_most_clients_still_wait_takes_more() {
    let mut script = with_unaccepted_requests(|port| port % 3 == 1);
    script.wait_ms(1000);
    assert!(answers_syn(&mut script, 101));
}

#[test]
fn a_syn_flood_is_bounded_and_passes() {
    let mut script = Script::listening();
    for port in 1..20_000 {
        script.peer_port = port;
        script.inject("S 0");
    }
    assert!(script.stack.sockets().count() < 10_000);
    while !script.cut().is_empty() {
        script.release();
        script.wait_for_timer();
    }
    assert_eq!(script.stack.sockets().count(), 1);
}

#[test]
fn connect_retries_and_survives_a_simultaneous_open() {
    let mut script = Script::listening();
    let (id, to) = (script.stack.open(Protocol::Tcp, Family::V4), (CLIENT, script.peer_port).into());
    assert_eq!(script.stack.connect(script.now, id, to), Err(Error::InProgress));
    script.expect(&["S 0"]);
    script.wait_for_timer();
    script.expect(&["S 0"]);
    script.inject("S 0");
    script.expect(&["S. 0 ack 1"]);
    assert_eq!(script.stack.connect(script.now, id, to), Err(Error::Already));
    script.inject("S. 0 ack 1");
    script.expect(&[". 1 ack 1"]);
    assert_eq!(script.stack.connect(script.now, id, to), Ok(()));
    assert_eq!(script.stack.connect(script.now, id, to), Err(Error::IsConnected));
}

#[test]
fn a_window_that_has_long_been_closed_is_probed_often_and_by_the_clock() {
    let mut script = Script::listening();
    script.peer_window = 10;
    let id = script.handshake();
    script.write(id, 15);
    script.expect(&[". 1:11 ack 1"]);
    script.peer_window = 0;
    for round in 0..50 {
        script.wait_ms(7);
        script.inject(". 1 ack 11");
        assert!(script.wait_for_timer().as_millis() <= 2000);
        assert!(round < 20 || script.now.0.is_multiple_of(1_000_000_000));
        script.expect(&[". 10 ack 1"]);
    }
}

#[test]
fn a_path_that_takes_only_small_packets_gets_them() {
    let (mut script, id) = Script::connected();
    script.write(id, 600);
    let mut quoted = Vec::new();
    script.stack.transmit(script.now, &mut |packet| quoted = packet[..28].to_vec());
    let mut icmp = [&[3, 4, 0, 0, 0, 0], &552u16.to_be_bytes()[..], &quoted].concat();
    smoltcp::wire::Icmpv4Packet::new_unchecked(&mut icmp).fill_checksum();
    let protocol = smoltcp::wire::IpProtocol::Icmp;
    script
        .stack
        .receive(script.now, &crate::script::ip_packet(crate::CLIENT, crate::SERVICE, protocol, &icmp));
    script.expect(&[". 1:513 ack 1", ". 513:601 ack 1"]);
}

#[test]
fn connections_to_one_server_do_not_run_out_of_ports() {
    let mut script = Script::listening();
    for _ in 0..30_000 {
        let id = script.stack.open(tcp::Protocol::Tcp, tcp::Family::V4);
        let server = (crate::CLIENT, script.peer_port).into();
        assert_eq!(script.stack.connect(script.now, id, server), Err(tcp::Error::InProgress));
        script.own_isn = 0;
        script.expect(&["S 0"]);
        ["S. 0 ack 1", "F. 1 ack 1"].into_iter().for_each(|text| script.inject(text));
        script.stack.close(script.now, id);
        script.cut();
        script.inject(". 2 ack 2");
    }
}

#[test]
fn connections_to_different_servers_share_ports_but_not_with_a_listener() {
    let mut script = Script::listening();
    let mut open = || script.stack.open(tcp::Protocol::Tcp, tcp::Family::V4);
    let (listener, ids) = (open(), Vec::from_iter((0..40_000).map(|_| open())));
    script.stack.listen(listener, 1).unwrap();
    let mut routes = std::collections::BTreeSet::new();
    for (id, port) in ids.into_iter().zip((1..5).cycle()) {
        let server = (crate::CLIENT, port).into();
        assert_eq!(script.stack.connect(script.now, id, server), Err(tcp::Error::InProgress));
        let own = script.stack.local_address(id).port();
        assert!(routes.insert((own, port)) && own != script.stack.local_address(listener).port());
    }
}

#[test]
fn an_outage_is_not_taken_for_the_length_of_a_round_trip() {
    let (mut script, id) = Script::connected();
    script.write(id, 8000);
    script.cut();
    script.release();
    script.inject(". 1 ack 1001");
    // The next segment is timed, and is neither the first in flight nor the last. So it is not sent again.
    script.write(id, 2000);
    let back = script.now + Duration::from_secs(40);
    while script.now < back {
        script.cut();
        script.release();
        script.wait_for_timer();
    }
    script.inject(". 1 ack 10001");

    script.write(id, 5);
    for _ in 0..8 {
        script.expect(&[". 10001:10006 ack 1"]);
        let waited = script.wait_for_timer();
        assert!(waited < Duration::from_secs(1), "{waited:?}");
    }
}

#[test]
fn a_write_has_its_whole_user_timeout_though_keep_alives_went_unanswered() {
    let (mut script, id) = Script::connected();
    script.set(id, |options| {
        (options.keep_alive, options.keep_count) = (true, 2);
        (options.keep_idle_seconds, options.keep_interval_seconds) = (2, 1);
        options.user_timeout = Some(Duration::from_secs(10));
    });
    for _ in 0..7 {
        script.wait_for_timer();
        script.expect(&[". 0 ack 1"]);
    }
    script.write(id, 3);
    let mut waited = Duration::ZERO;
    while script.stack.info(id).state == State::Established {
        script.expect(&[". 1:4 ack 1"]);
        waited += script.wait_for_timer();
    }
    assert!((10..=12).contains(&waited.as_secs()), "{waited:?}");
}

#[test]
fn a_listeners_user_timeout_ends_no_handshake() {
    let mut script = Script::listening();
    script.set(script.listener, |options| options.user_timeout = Some(Duration::from_secs(2)));
    script.inject("S 0");
    let mut waited = Duration::ZERO;
    while waited < Duration::from_secs(6) {
        script.expect(&["S. 0 ack 1"]);
        waited += script.wait_for_timer();
    }
    script.inject(". 1:4 ack 1");
    let id = script.stack.accept(script.listener).unwrap().0;
    assert_eq!(script.read(id), Ok(vec![1, 2, 3]));
}

/// A writer with a user timeout of 5 s, whose peer has no room.
fn impatient_writer() -> (Script, SocketId) {
    let mut script = Script::listening();
    script.peer_window = 0;
    let id = script.handshake();
    script.set(id, |options| options.user_timeout = Some(Duration::from_secs(5)));
    script.write(id, 3);
    (script, id)
}

/// Lets at least so many seconds pass, unless the connection ends, and says how long that took.
fn probe_for(script: &mut Script, id: SocketId, seconds: u64, is_answered: bool) -> Duration {
    let mut waited = Duration::ZERO;
    while script.stack.info(id).state == State::Established && waited.as_secs() < seconds {
        waited += script.wait_for_timer();
        script.cut();
        script.release();
        if is_answered {
            script.inject(". 1 ack 1");
        }
    }
    waited
}

#[test]
fn a_user_timeout_ends_a_connection_whose_peer_never_reads() {
    let (mut script, id) = impatient_writer();
    let waited = probe_for(&mut script, id, 30, true);
    assert!((5..7).contains(&waited.as_secs()), "{waited:?}");
    assert_eq!(script.read(id), Err(Error::TimedOut));
}

#[test]
fn a_user_timeout_spares_a_slow_reader_whose_word_of_room_is_lost() {
    let (mut script, id) = impatient_writer();
    probe_for(&mut script, id, 3, true);
    probe_for(&mut script, id, 3, false);
    script.peer_window = 1000;
    script.inject(". 1 ack 1");
    script.cut();
    script.release();
    script.inject(". 1 ack 4");
    assert_eq!(script.stack.info(id).state, State::Established);
}
