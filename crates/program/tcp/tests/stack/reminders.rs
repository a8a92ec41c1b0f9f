//! A bare ACK draws no answer, so a probe follows one that may have done harm, or been lost.

use crate::script::Script;

#[test]
fn a_window_that_opens_is_announced_until_its_peer_answers() {
    let mut script = Script::listening();
    script.set(script.listener, |options| options.receive_buffer = 4096);
    let id = script.handshake();
    script.inject(". 1:4097 ack 1");
    script.expect(&[". 1 ack 4097"]);
    script.read(id).unwrap();
    script.expect(&[". 1 ack 4097"]);
    for _ in 0..2 {
        script.wait_ms(600);
        script.expect(&[". 1 ack 4097", ". 0 ack 4097"]);
    }
    script.inject(". 4097 ack 1");
    assert_eq!(script.stack.next_deadline(), None);
}

#[test]
fn a_silent_peer_is_probed_before_a_nat_would_forget_it() {
    for takeovers in [0, 4] {
        let (mut script, _) = Script::connected();
        script.inject(". 1:2001 ack 1");
        script.expect(&[". 1 ack 2001"]);
        for _ in 0..takeovers {
            script.take_over();
            script.expect(&[". 1 ack 2001"]);
        }
        assert!((100..200).contains(&script.wait_for_timer().as_secs()));
        script.expect(&[". 1 ack 2001", ". 0 ack 2001"]);
        script.inject(". 2001 ack 1");
        assert_eq!(script.stack.next_deadline(), None);
    }
}

#[test]
fn a_peer_that_has_finished_is_sent_nothing_unasked() {
    let (mut script, id) = Script::connected();
    script.inject("F. 1:50001 ack 1");
    script.wait_ms(100);
    script.expect(&[". 1 ack 50002"]);
    script.wait_ms(70_000);
    script.read(id).unwrap();
    for _ in 0..2 {
        script.wait_ms(200_000);
        script.expect(&[]);
        script.take_over();
        let replayed = state::Journey { waited: std::time::Duration::from_secs(270), ..Default::default() };
        script.stack.receive_after(script.now, &script.packet(". 1 ack 1"), replayed);
    }
    // That ACK may never have left.
    script.inject("F. 50001 ack 1");
    script.wait_ms(100);
    script.expect(&[". 1 ack 50002 sack 50001:50002"]);
}

#[test]
fn two_services_do_not_probe_each_other_for_ever() {
    let (mut script, _) = Script::connected();
    script.inject(". 1:2001 ack 1");
    script.expect(&[". 1 ack 2001"]);
    script.wait_for_timer();
    script.expect(&[". 1 ack 2001", ". 0 ack 2001"]);
    script.inject(". 2001 ack 1");
    script.wait_ms(150_000);
    script.inject(". 2000 ack 1");
    script.wait_ms(100);
    script.expect(&[". 1 ack 2001"]);
    assert_eq!(script.stack.next_deadline(), None);
}
