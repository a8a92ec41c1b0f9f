//! Gateways that declare no realm. The client is behind the first, and the second may reach another machine with its address.

use super::*;

/// Late enough that no reset can be an answer to an earlier primary.
fn connected() -> Bench {
    let mut bench = Bench::after_ms(Scope::default(), 6000);
    bench.client_sends(0, ACK, 1, 1);
    bench
}

/// Returns whether the program gets it at once.
fn asks(bench: &mut Bench, through: usize, port: u8) -> bool {
    let (before, mut request) = (bench.delivered.len(), datagram(CLIENT, SERVICE).to_vec());
    request[21] = port;
    bench.edge_says(through, InboundBody::Packet(request.into()));
    bench.wait_ms(1);
    bench.delivered.len() > before
}

fn answer(bench: &mut Bench, port: u8, then_ms: u64) -> [usize; 2] {
    let mut answer = datagram(SERVICE, CLIENT).to_vec();
    answer[23] = port;
    bench.service_cuts(vec![answer.into()], then_ms)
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
        let mut bench = if is_new_primary { Bench::new(Scope::default()) } else { connected() };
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
    let mut bench = Bench::after_ms(Scope::default(), 6000);
    bench.service_sends(1, 1, b"secret", 500);
    assert!(bench.client_sends(0, RESET, 1, 0) && bench.client_sends(1, RESET, 1, 0));
    assert_eq!(Vec::from_iter(bench.delivered.iter().map(|it| it.realm == own)), [true, false]);
}

#[test]
fn a_reset_counts_through_any_gateway_if_only_the_carrier_can_have_drawn_it() {
    for wants_port in [false, true] {
        let mut bench = connected();
        if wants_port {
            bench.client_sends(1, SYN, FAR, 0);
        }
        assert_eq!(bench.service_sends(0, 1, b"", 50), [1, 0]);
        assert!(bench.client_sends(1, RESET, 1, 0));
    }
}

#[test]
fn a_machine_that_has_moved_one_connection_is_believed_about_its_others() {
    for wants_port in [false, true] {
        let mut bench = connected();
        let mut other = segment(CLIENT, SERVICE, ACK, FAR, FAR, b"").to_vec();
        other[21] = 81;
        (0..2).for_each(|through| bench.edge_says(through, InboundBody::Packet(other.clone().into())));
        bench.edges[0].is_dead = true;
        bench.service_sends(1, 1, b"request", 1000);
        assert!(match wants_port {
            true => is_ended_by_other_machine(&mut bench, |_| false),
            false => bench.client_sends(1, RESET, 1, 0),
        });
    }
}

#[test]
fn datagrams_go_to_the_machine_that_has_written_from_their_port() {
    let mut bench = connected();
    assert!(asks(&mut bench, 0, 80));
    for _ in 0..10 {
        assert!(asks(&mut bench, 1, 81));
        assert_eq!([80, 81].map(|port| answer(&mut bench, port, 500)), [[1, 0], [0, 1]]);
    }
}

#[test]
fn datagrams_leave_a_dead_gateway_and_return_to_it() {
    let mut bench = connected();
    asks(&mut bench, 0, 80);
    bench.edges[0].is_dead = true;
    assert_eq!(answer(&mut bench, 80, 1000), [0, 1]);
    bench.edges[0].is_dead = false;
    bench.edge_says(0, InboundBody::Claim(Vec::new()));
    assert_eq!(answer(&mut bench, 80, 1000), [1, 0]);
}

/// A new primary, whose predecessor has heard two listeners, each through a gateway of its own.
fn with_inherited_listeners(scope: Scope) -> Bench {
    let (mut old, mut new) = (Bench::new(scope), Bench::new(scope));
    assert!(asks(&mut old, 0, 80) && asks(&mut old, 1, 81));
    let writers = (80..)
        .zip(old.delivered)
        .map(|(port, it)| (std::net::SocketAddrV4::new(CLIENT.into(), port), it.realm));
    new.replicas[0].handle(new.now, Input::Writers(writers.collect()));
    new
}

#[test]
fn a_new_primary_finds_each_listener_where_it_has_written() {
    for scope in [Scope::default(), APART, Scope::Private] {
        let mut bench = with_inherited_listeners(scope);
        for _ in 0..10 {
            assert_eq!([80, 81].map(|port| answer(&mut bench, port, 500)), [[1, 0], [0, 1]]);
        }
    }
}

#[test]
fn a_listener_whose_gateway_is_away_is_sought_in_no_other_realm_and_found_when_that_is_back() {
    for (scope, meanwhile) in [(Scope::default(), [1, 0]), (APART, [0, 0])] {
        let mut bench = with_inherited_listeners(scope);
        for _ in 0..2 {
            bench.edges[1].is_dead = true;
            assert_eq!(answer(&mut bench, 81, 2000), meanwhile);
            bench.edges[1].is_dead = false;
            bench.edge_says(1, InboundBody::Claim(Vec::new()));
            assert!(matches!(answer(&mut bench, 81, 1000), [0, (1..)]));
        }
    }
}

#[test]
fn machines_that_ask_from_the_same_port_take_turns() {
    for scope in [Scope::default(), APART, Scope::Private] {
        let mut bench = Bench::new(scope);
        for round in 1..10 {
            assert_eq!([0, 1].map(|through| asks(&mut bench, through, 80)), [true, false]);
            assert_eq!(answer(&mut bench, 80, 20), [1, 0]);
            assert_eq!(bench.delivered.len(), 2 * round);
            assert_eq!(answer(&mut bench, 80, 20), [0, 1]);
        }
    }
}

#[test]
fn an_answer_that_is_lost_with_its_gateway_does_not_go_to_whoever_has_the_next_turn() {
    let mut bench = Bench::new(Scope::default());
    assert_eq!([0, 1].map(|through| asks(&mut bench, through, 80)), [true, false]);
    bench.edges[0].is_dead = true;
    assert_eq!(answer(&mut bench, 80, 3000), [0, 0]);
}

#[test]
fn datagrams_that_nothing_answers_all_arrive_when_their_route_moves() {
    let mut bench = Bench::new(Scope::default());
    (0..100).for_each(|number| _ = asks(&mut bench, usize::from(number >= 50), 80));
    bench.wait_ms(1000);
    assert_eq!(bench.delivered.len(), 100);
    assert!(asks(&mut bench, 1, 80));
}

/// The steps are those by which another machine would end the connection.
#[test]
fn a_rebooted_peer_is_believed_though_its_gateway_is_gone() {
    let mut bench = connected();
    bench.edges[0].is_dead = true;
    assert_eq!(bench.service_sends(1, 1, b"request", 1000)[1], 1);
    let verdict = bench.client_sends(1, RESET, 1, 0).then_some(());
    known_bug::shows("unheard-reset", verdict.ok_or("its reset is dropped".into()));
}

/// The steps are those by which a subscriber outlasts its gateway.
#[test]
fn no_other_machine_gets_datagrams_while_their_gateway_is_away() {
    let mut bench = connected();
    assert!(asks(&mut bench, 0, 80) && asks(&mut bench, 1, 81));
    bench.edges[0].is_dead = true;
    let verdict = (answer(&mut bench, 80, 1000) == [0, 0]).then_some(());
    known_bug::shows("twin-gets-datagrams", verdict.ok_or("they went by address".into()));
}

/// The steps are those by which a subscriber outlasts its gateway's link.
#[test]
fn no_other_machine_gets_the_datagrams_of_a_host_that_answers_no_ping() {
    let mut bench = connected();
    assert!(asks(&mut bench, 0, 80));
    let verdict = (datagrams_beside_a_lost_link(&mut bench) == [[1, 0]; 10]).then_some(());
    known_bug::shows("twin-gets-datagrams", verdict.ok_or("they followed its answer to a ping".into()));
}

#[test]
fn later_fragments_wait_for_their_turn_with_the_first() {
    let mut bench = Bench::new(Scope::default());
    assert!(asks(&mut bench, 0, 80));
    for (name, flags_and_offset) in (0..100).flat_map(|it| [(it, [0x20, 0]), (it, [0, 1])]) {
        let mut fragment = datagram(CLIENT, SERVICE).to_vec();
        fragment[5] = name;
        fragment[6..8].copy_from_slice(&flags_and_offset);
        bench.edge_says(1, InboundBody::Packet(fragment.into()));
    }
    bench.wait_ms(500);
    assert_eq!(bench.delivered.len(), 1);
    bench.wait_ms(600);
    assert_eq!(bench.delivered.len(), 201);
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

/// A machine without the connection answers the last segment that `reached_by` has let out.
fn resets(bench: &mut Bench, reached_by: usize, through: usize) -> Option<Journey> {
    let number = bench.edges[reached_by].last_ack;
    bench.client_sends(through, RESET, number, 0).then(|| *bench.delivered.last().unwrap())
}

/// Both gateways have been tried, and a reset has come through the second.
fn reset_in_doubt(is_carrier_dead: bool) -> Bench {
    let mut bench = connected();
    bench.service_sends(1, 1, b"request", 200);
    assert_eq!(bench.service_sends(1, 1, b"request", 450), [1, 1]);
    bench.edges[0].is_dead = is_carrier_dead;
    assert_eq!(resets(&mut bench, 1, 1), None);
    bench
}

#[test]
fn the_machine_that_the_carrier_reaches_may_reset_through_another_gateway() {
    assert!(resets(&mut reset_in_doubt(false), 0, 1).is_some_and(|it| it.is_from_peer));
}

#[test]
fn what_asks_the_carriers_machine_about_a_reset_goes_no_other_way() {
    let mut bench = reset_in_doubt(true);
    for _ in 0..300 {
        bench.wait_ms(10);
        assert_eq!((bench.edges[1].last_ack, resets(&mut bench, 1, 1)), (1, None));
    }
}

#[test]
fn if_no_gateway_remembers_a_connection_a_reset_counts_for_the_gateway_that_drew_it() {
    let own = connected().delivered[0].realm;
    for reached_by in [0, 1] {
        let mut bench = Bench::new(Scope::default());
        assert_eq!(bench.service_sends(1, 1, b"request", 200), [1, 1]);
        assert_ne!(resets(&mut bench, reached_by, 1).unwrap().realm, own);
        assert_eq!(resets(&mut bench, reached_by, 1).unwrap().realm == own, reached_by == 0);
    }
}

#[test]
fn a_reset_counts_for_an_earlier_releases_default_realm_unless_a_gateway_declares_that() {
    for scope in [Scope::default(), Scope::SHARED] {
        let mut bench = Bench::new(scope);
        bench.service_sends(1, 1, b"request", 50);
        bench.scope = Scope::default();
        assert!(bench.client_sends(1, RESET, 1, 0));
        assert_eq!(bench.delivered[0].may_be_shared, scope != Scope::SHARED);
    }
}
