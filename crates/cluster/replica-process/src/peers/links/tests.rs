//! A replica's links, with a bare end on loopback for a peer, and a clock that the test moves.

use std::net::Ipv4Addr;
use std::os::fd::AsFd;

use hosting::Config;
use hosting::shared_times::SharedTimes;
use wire::{Authority, Identity, Protocol};

use super::*;

#[test]
fn the_link_that_a_failover_needs_carries_a_backlog_before_its_first_acknowledgement() -> Result<()> {
    let [own, other, primary] = ["n1", "n2", "n3"].map(|name| name.parse::<NodeId>().unwrap());
    let (authority, poll, mut now) = (Authority::generate()?, mio::Poll::new()?, Instant::now());
    let loopback = |port| SocketAddr::from((Ipv4Addr::LOCALHOST, port));
    let (service, incarnation) = (ServiceId::default(), Incarnation(1));
    let introduce = |peer: NodeId, port| quic::Introduction {
        address: loopback(port),
        peer: Identity::from(peer),
        route: Route::Replica(service),
        protocol: Protocol::newest(),
        mtu: 1500,
    };
    let config = Config::new(Default::default(), Default::default(), loopback(0));
    let (sockets, mut socket) =
        (Sockets::bind(&config, poll.registry(), Token(0))?, quic::Socket::bind(loopback(0))?);
    let credentials = authority.issue(own.into(), &[])?;
    let near_end = quic::Link::connect(now, &credentials, introduce(other, socket.port()?))?;
    let mut far_end =
        quic::Link::accept(&authority.issue(other.into(), &[])?, introduce(own, sockets.port(Side::Usual)?))?;
    let uplink = Uplink::new(SharedTimes::open(SharedTimes::create()?.as_fd())?, config.link_mbit);
    let mut links =
        Links::new(Own { node: own, incarnation, service, credentials, uplink }, sockets, poll.registry())?;
    links.peers.extend([other, primary].map(|node| (node, Peer::new(now, loopback(0), false))));
    links.peers.get_mut(&other).unwrap().link =
        Some(Link::new(now, near_end, Side::Usual, incarnation, uplink));

    let mut received = 0;
    let mut step = |links: &mut Links, answers: bool| {
        now += Duration::from_millis(1);
        links.mark_readable(Token(0));
        links.receive(now);
        links.finish_turn(now);
        while socket.receive(|datagrams| far_end.handle(now, datagrams)) {}
        far_end.receive(|frame| received += frame.len()).unwrap();
        if answers {
            far_end.transmit(now, &socket, false);
        }
    };
    (0..200).for_each(|_| step(&mut links, true));
    links.judge(Instant::now(), primary, Verdict::Suspected);
    for _ in 0..128 {
        links.send_parts(other, Lane::Bulk, vec![vec![7; 32 << 10].into()]);
        step(&mut links, false);
    }
    assert!(received > 2 << 20, "{received}");
    Ok(())
}
