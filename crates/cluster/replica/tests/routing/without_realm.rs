//! Gateways of protocol 6 that declare no realm. The client is behind the first, and the second may reach another machine.

use super::*;

fn connected() -> Bench {
    super::twins::connected(Scope::Undeclared)
}

#[test]
fn a_machine_that_has_no_such_connection_gets_none_of_its_bytes_and_cannot_end_it() {
    for is_dead in [false, true] {
        let mut bench = connected();
        bench.edges[0].is_dead = is_dead;
        let asked: usize = (0..10).map(|_| bench.service_sends(1, 1, b"secret", 1000)[1]).sum();
        assert!(asked > 0, "the client may be there");
        assert_eq!(bench.edges[1].bytes, 0);
        assert!(!bench.client_sends(1, RESET, 1, 0));
    }
}

#[test]
fn a_client_that_answers_through_another_gateway_gets_its_bytes_at_once_and_before_a_reset() {
    for is_new_primary in [false, true] {
        let mut bench = if is_new_primary { Bench::new(Scope::Undeclared) } else { connected() };
        bench.edges[0].is_dead = true;
        let last_words = [(ACK, 1, &b"answer"[..]), (RESET | ACK, 7, b"")];
        let output = last_words.map(|(flags, start, data)| segment(SERVICE, CLIENT, flags, start, 1, data));
        assert!(bench.service_cuts(output.into(), 1500)[1] > 1, "Linux may leave a probe unanswered");
        assert_eq!(bench.edges[1].bytes, 0);
        bench.client_sends(1, ACK, 1, 1);
        assert_eq!((bench.edges[1].packets, bench.edges[1].bytes), (2, 6));
    }
}

#[test]
fn a_client_that_is_cut_off_keeps_its_port() {
    for is_dead in [false, true] {
        let mut bench = connected();
        bench.edges[0].is_dead = is_dead;
        assert!(!is_ended_by_other_machine(&mut bench, |_| false));
    }
}

#[test]
fn if_no_gateway_remembers_a_connection_tcp_can_tell_whose_reset_it_gets() {
    let own = connected().delivered[0].realm;
    let mut bench = Bench::after_ms(Scope::Undeclared, 6000);
    bench.service_sends(1, 1, b"secret", 500);
    assert!(bench.client_sends(0, RESET, 1, 0) && bench.client_sends(1, RESET, 1, 0));
    assert_eq!(Vec::from_iter(bench.delivered.iter().map(|it| it.realm == own)), [true, false]);
}

#[test]
fn a_port_is_not_called_taken_before_its_client_has_had_time_to_answer() {
    for answers in [false, true] {
        let mut bench = connected();
        bench.client_sends(1, SYN, FAR, 0);
        bench.service_sends(0, 1, b"", if answers { 50 } else { 1000 });
        assert!(!bench.edges[1].was_told_taken);
        if answers {
            bench.client_sends(0, ACK, 1, 1);
        }
        bench.service_sends(0, 1, b"", 50);
        assert!(bench.edges[1].was_told_taken);
    }
}

#[test]
fn a_listener_is_found_between_a_gateway_that_has_declared_its_realm_and_one_that_has_not() {
    for declared in [Scope::SHARED, NAMED] {
        for [first, second] in [[declared, Scope::Undeclared], [Scope::Undeclared, declared]] {
            let mut bench = super::twins::connected(first);
            (bench.edges[0].is_dead, bench.scope) = (true, second);
            assert_eq!((bench.service_sends(1, 1, b"news", 600)[1], bench.edges[1].bytes), (1, 0));
            bench.client_sends(1, ACK, 1, 1);
            assert_eq!(bench.edges[1].bytes, 4);
        }
    }
}

#[test]
fn a_listener_that_was_saved_with_no_realm_is_reached_once_its_gateway_has_declared_one() {
    for scope in [Scope::SHARED, NAMED, APART] {
        let mut bench = super::twins::with_inherited_listeners(Scope::Undeclared);
        bench.scope = scope;
        assert_eq!(super::twins::answer(&mut bench, 81, 500), [0, 1]);
    }
}

#[test]
fn a_listener_that_was_saved_with_no_realm_and_reached_once_outlasts_its_gateway_and_a_failover() {
    for (scope, without_it) in [(Scope::SHARED, [1, 0]), (NAMED, [1, 0]), (APART, [0, 0])] {
        let (mut old, mut new) =
            (super::twins::with_inherited_listeners(Scope::Undeclared), Bench::new(scope));
        old.scope = scope;
        super::twins::answer(&mut old, 81, 500);
        assert_eq!(old.resettled.len(), 1);
        new.replicas[0].handle(new.now, Input::Writers(old.resettled));
        new.edges[1].is_dead = true;
        assert_eq!(super::twins::answer(&mut new, 81, 1000), without_it);
    }
}

#[test]
fn tcp_can_tell_the_reset_of_a_connection_that_was_saved_with_no_realm_once_its_gateway_has_declared_one() {
    let saved = connected().delivered[0].realm;
    let mut bench = Bench::new(NAMED);
    bench.service_sends(1, 1, b"request", 500);
    assert!(bench.client_sends(0, RESET, 1, 0) && bench.client_sends(1, RESET, 1, 0));
    assert_eq!(
        Vec::from_iter(bench.delivered.iter().map(|it| it.gateways_realm == Some(saved))),
        [true, false]
    );
}
