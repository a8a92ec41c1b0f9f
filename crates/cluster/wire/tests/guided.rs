//! Tunnel openings from a coverage-guided fuzzer.

use std::time::Instant;

use wire::traffic::{Inbound, Outbound};
use wire::tunnel::Tunnel;
use wire::{Authority, Identity, Revoked, Role, ServiceId};

#[test]
fn fuzz_tunnel_openings() {
    let (authority, other) = (Authority::generate().unwrap(), Authority::generate().unwrap());
    let node =
        |authority: &Authority| authority.issue(Identity::new(Role::Node, "n1").unwrap(), &[]).unwrap();
    let replica = node(&other).delegate(ServiceId(1)).unwrap().into_credentials(Revoked::default()).unwrap();
    let (address, mut now) = ("192.0.2.1:1".parse().unwrap(), Instant::now());
    let examples = [node(&authority), node(&other), replica].map(|credentials| {
        let mut opener = Tunnel::new(credentials, &Role::ALL).unwrap();
        opener.prepare(now, address);
        opener.poll_transmit().unwrap().1
    });
    let mut tunnel = Tunnel::new(node(&authority), &Role::ALL).unwrap();
    fuzzing::fuzz("tunnel_openings", &examples, |input| {
        // Openings that come faster need a cookie, so some of them do.
        now += std::time::Duration::from_millis(input.len() as u64 % 2 * 200);
        tunnel.handle(now, address, input, |_, _| panic!("a stranger was heard"));
        while tunnel.poll_transmit().is_some() {}
        let _ = (Inbound::decode(input), Outbound::decode(input));
    });
}
