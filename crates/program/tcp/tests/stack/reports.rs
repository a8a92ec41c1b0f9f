//! What the stack tells a program about its connections, and which packets it keeps from a socket.

use tcp::{IpOptions, Link};

use crate::script::Script;

#[test]
fn idle_times_outlast_a_takeover() {
    let (mut script, id) = Script::connected();
    script.wait_ms(60_000);
    script.write(id, 10);
    script.cut();
    script.wait_ms(1000);
    for _ in 0..2 {
        script.take_over();
        script.cut();
        let told = script.stack.statistics(script.now, id);
        assert_eq!([told.since_data_received, told.since_data_sent].map(|span| span.as_secs()), [61, 1]);
    }
}

#[test]
fn a_listener_that_is_bound_to_the_loopback_refuses_the_outside() {
    let mut script = Script::listening();
    let options =
        IpOptions { link: Some(Link::Loopback), ..script.stack.ip_options(script.listener).clone() };
    script.stack.set_ip_options(script.now, script.listener, options);
    script.inject("S 0");
    assert!(matches!(&script.cut()[..], [answer] if answer.starts_with('R')));
}
