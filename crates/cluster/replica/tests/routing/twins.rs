//! The client is behind the first gateway, and the second may reach another machine with its address.

use super::*;

/// Each gateway is then a realm by itself.
const TWO_REALMS: [Scope; 2] = [APART, Scope::Private];
const ONE_REALM: [Scope; 2] = [Scope::SHARED, NAMED];

pub fn connected(scope: Scope) -> Bench {
    let mut bench = Bench::after_ms(scope, 6000);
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

pub fn answer(bench: &mut Bench, port: u8, then_ms: u64) -> [usize; 2] {
    let mut answer = datagram(SERVICE, CLIENT).to_vec();
    answer[23] = port;
    bench.service_cuts(vec![answer.into()], then_ms)
}

#[test]
fn datagrams_go_to_the_machine_that_has_written_from_their_port() {
    for mut bench in TWO_REALMS.map(connected) {
        assert!(asks(&mut bench, 0, 80));
        for _ in 0..10 {
            assert!(asks(&mut bench, 1, 81));
            assert_eq!([80, 81].map(|port| answer(&mut bench, port, 500)), [[1, 0], [0, 1]]);
        }
    }
}

/// A new primary, whose predecessor has heard two listeners, each through a gateway of its own.
pub fn with_inherited_listeners(scope: Scope) -> Bench {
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
    for scope in TWO_REALMS {
        let mut bench = with_inherited_listeners(scope);
        for _ in 0..10 {
            assert_eq!([80, 81].map(|port| answer(&mut bench, port, 500)), [[1, 0], [0, 1]]);
        }
    }
}

#[test]
fn a_listener_whose_gateway_is_away_is_sought_in_no_other_realm_and_found_when_that_is_back() {
    for scope in TWO_REALMS {
        let mut bench = with_inherited_listeners(scope);
        for _ in 0..2 {
            bench.edges[1].is_dead = true;
            assert_eq!(answer(&mut bench, 81, 2000), [0, 0]);
            bench.edges[1].is_dead = false;
            bench.edge_says(1, InboundBody::Claim(Vec::new()));
            assert!(matches!(answer(&mut bench, 81, 1000), [0, (1..)]));
        }
    }
}

#[test]
fn machines_that_ask_from_the_same_port_take_turns() {
    for scope in TWO_REALMS {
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
    let mut bench = Bench::new(APART);
    assert_eq!([0, 1].map(|through| asks(&mut bench, through, 80)), [true, false]);
    bench.edges[0].is_dead = true;
    assert_eq!(answer(&mut bench, 80, 3000), [0, 0]);
}

#[test]
fn datagrams_that_nothing_answers_all_arrive_when_their_route_moves() {
    let mut bench = Bench::new(APART);
    (0..100).for_each(|number| _ = asks(&mut bench, usize::from(number >= 50), 80));
    bench.wait_ms(1000);
    assert_eq!(bench.delivered.len(), 100);
    assert!(asks(&mut bench, 1, 80));
}

#[test]
fn later_fragments_wait_for_their_turn_with_the_first() {
    let mut bench = Bench::new(APART);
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
fn datagrams_leave_a_dead_gateway_for_another_of_its_realm_and_return_if_that_dies() {
    for mut bench in ONE_REALM.map(connected) {
        asks(&mut bench, 0, 80);
        bench.edges[0].is_dead = true;
        assert_eq!(answer(&mut bench, 80, 1000), [0, 1]);
        (bench.edges[0].is_dead, bench.edges[1].is_dead) = (false, true);
        assert_eq!(answer(&mut bench, 80, 1000), [1, 0]);
    }
}

#[test]
fn a_rebooted_peer_is_believed_though_its_gateway_is_gone() {
    for mut bench in ONE_REALM.map(connected) {
        bench.edges[0].is_dead = true;
        assert_eq!(bench.service_sends(1, 1, b"request", 1000)[1], 1);
        assert!(bench.client_sends(1, RESET, 1, 0) && bench.delivered.last().unwrap().is_from_peer);
    }
}

#[test]
fn no_other_machine_gets_datagrams_while_their_gateway_is_away() {
    let beside_shared = TWO_REALMS.map(|it| [Scope::SHARED, it]);
    for [first, second] in TWO_REALMS.map(|it| [it; 2]).into_iter().chain(beside_shared) {
        let mut bench = connected(first);
        assert!(asks(&mut bench, 0, 80));
        bench.scope = second;
        assert!(asks(&mut bench, 1, 81));
        bench.edges[0].is_dead = true;
        assert_eq!([(); 5].map(|()| answer(&mut bench, 80, 1000)), [[0, 0]; 5]);
        (bench.edges[0].is_dead, bench.scope) = (false, first);
        bench.edge_says(0, InboundBody::Claim(Vec::new()));
        assert!(matches!(answer(&mut bench, 80, 10), [(1..), 0]));
    }
}

#[test]
fn no_other_machine_gets_the_datagrams_of_a_host_that_answers_no_ping() {
    for mut bench in TWO_REALMS.map(connected) {
        assert!(asks(&mut bench, 0, 80));
        assert_eq!(datagrams_beside_a_lost_link(&mut bench), [[1, 0]; 10]);
    }
}

#[test]
fn a_new_primary_shows_no_other_machine_the_bytes_of_a_connection_whose_gateway_is_away() {
    for scope in TWO_REALMS {
        let mut bench = Bench::new(scope);
        bench.edges[0].is_dead = true;
        bench.service_sends(1, 1, b"secret", 1000);
        assert_eq!(bench.edges[1].bytes, 0);
    }
}

/// The first gateway brings a client's segment. One that has waited for a second is a replay.
fn bring(bench: &mut Bench, flags: u8, waited_ms: u64) {
    let packet = InboundBody::Packet(segment(CLIENT, SERVICE, flags, 1, 1, b""));
    let mut input = bench.message(0, Duration::from_millis(waited_ms), packet);
    if let Input::Gateway { message, .. } = &mut input
        && waited_ms >= 1000
    {
        message.source.attempt = wire::traffic::Attempt::Repeat;
    }
    bench.replicas[0].handle(bench.now, input);
}

#[test]
fn only_what_a_living_connection_sends_after_a_syn_shows_a_second_machine() {
    let (prompt, replayed, late, reset) = ((ACK, 0), (ACK, 1000), (ACK, 90), (RESET | ACK, 0));
    let harmless = [&[replayed][..], &[late], &[reset], &[reset, prompt], &[prompt, reset]];
    for (segments, is_refused) in harmless.map(|it| (it, false)).into_iter().chain([(&[prompt][..], true)]) {
        for mut bench in ONE_REALM.map(connected) {
            bench.client_sends(1, SYN, FAR, 0);
            bench.wait_ms(50);
            bench.service_sends(0, 1, b"", 10);
            segments.iter().for_each(|&(flags, waited)| bring(&mut bench, flags, waited));
            // The client's reset may be on its way, behind segments that its next SYN has overtaken.
            bench.service_sends(0, 1, b"", 850);
            assert!(!bench.edges[1].was_told_taken, "{segments:?}");
            bench.service_sends(0, 1, b"", 10);
            assert_eq!(bench.edges[1].was_told_taken, is_refused, "{segments:?}");
        }
    }
}

#[test]
fn what_a_far_gateway_has_sent_before_the_syn_shows_no_second_machine() {
    let mut bench = connected(Scope::SHARED);
    bench.client_sends(1, SYN, FAR, 0);
    bench.edges[0].is_slow = true;
    bench.service_sends(0, 1, b"", 80);
    bring(&mut bench, ACK, 0);
    bench.edges[0].is_slow = false;
    bench.wait_ms(900);
    bench.service_sends(0, 1, b"", 10);
    assert!(!bench.edges[1].was_told_taken);
}

#[test]
fn a_replayed_syn_shows_no_second_machine() {
    let mut bench = connected(Scope::SHARED);
    bench.client_sends(1, ACK, 1, 1);
    bring(&mut bench, SYN, 1000);
    bench.service_sends(0, 1, b"", 1000);
    bench.client_sends(1, ACK, 1, 1);
    bench.service_sends(0, 1, b"", 10);
    assert!(!bench.edges[0].was_told_taken);
}

#[test]
fn a_client_that_wants_its_port_again_may_reset_the_old_connection_through_any_gateway_of_its_realm() {
    for (scope, is_believed) in
        [(Scope::SHARED, true), (NAMED, true), (APART, false), (Scope::Private, false)]
    {
        let mut bench = connected(scope);
        bench.client_sends(0, SYN, FAR, 0);
        assert_eq!(bench.service_sends(0, 1, b"", 10), [1, 0]);
        assert_eq!(bench.client_sends(1, RESET, 1, 0), is_believed, "{scope:?}");
    }
}

#[test]
fn a_late_copy_of_a_syn_keeps_nobody_from_resetting_its_connection_later() {
    for mut bench in ONE_REALM.map(connected) {
        bench.service_sends(1, 1, b"answer", 10);
        bench.client_sends(0, SYN, 0, 0);
        bench.service_sends(7, 5, b"", 10);
        bench.client_sends(0, ACK, 5, 7);
        bench.service_sends(7, 5, b"more", 10);
        bench.client_sends(0, ACK, 5, 11);
        bench.service_sends(11, 5, b"news", 2000);
        assert!(bench.client_sends(1, RESET, 5, 0));
    }
}
