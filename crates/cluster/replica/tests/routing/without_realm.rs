//! What release 0.3 saved of the clients of a gateway that declared no realm: that gateway's private one.

use super::*;

#[test]
fn a_listener_that_was_saved_with_no_realm_is_reached_once_its_gateway_has_declared_one() {
    for scope in [Scope::SHARED, NAMED, APART] {
        let mut bench = super::twins::with_inherited_listeners(Scope::Private);
        bench.scope = scope;
        assert_eq!(super::twins::answer(&mut bench, 81, 500), [0, 1]);
    }
}

#[test]
fn a_listener_that_was_saved_with_no_realm_and_reached_once_outlasts_its_gateway_and_a_failover() {
    for (scope, without_it) in [(Scope::SHARED, [1, 0]), (NAMED, [1, 0]), (APART, [0, 0])] {
        let (mut old, mut new) = (super::twins::with_inherited_listeners(Scope::Private), Bench::new(scope));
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
    let saved = super::twins::connected(Scope::Private).delivered[0].realm;
    let mut bench = Bench::new(NAMED);
    bench.service_sends(1, 1, b"request", 500);
    assert!(bench.client_sends(0, RESET, 1, 0) && bench.client_sends(1, RESET, 1, 0));
    assert_eq!(
        Vec::from_iter(bench.delivered.iter().map(|it| it.gateways_realm == Some(saved))),
        [true, false]
    );
}
