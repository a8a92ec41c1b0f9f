//! Asking whether the program's peers are in touch.

use std::time::Duration;

use crate::script::Script;

/// For how many seconds the peer has been asked, and has been silent, if it is absent.
fn ask(script: &mut Script) -> Option<[u64; 2]> {
    script.wait_ms(1000);
    let absent = script.stack.ask_peers(script.now).pop();
    script.expect(&[". 0 ack 1"]);
    absent.map(|it| [it.asked_for.as_secs(), it.silent_for.as_secs()])
}

#[test]
fn a_peer_is_absent_until_it_has_answered_and_nothing_of_its_is_missing() {
    let (mut script, _) = Script::connected();
    assert_eq!([ask(&mut script), ask(&mut script)], [None, Some([1, 1])]);
    script.inject(". 9 ack 1");
    assert_eq!(ask(&mut script), Some([2, 1]));
    script.inject(". 1 ack 1");
    assert_eq!(ask(&mut script), None);
}

#[test]
fn asking_puts_off_no_keep_alive() {
    let (mut script, id) = Script::connected();
    script.set(id, |options| (options.keep_alive, options.keep_idle_seconds) = (true, 10));
    ask(&mut script);
    assert_eq!(script.wait_for_timer(), Duration::from_secs(9));
}
