//! A replica's links, with a bare end on loopback for a peer, and a clock that the test moves.

use std::net::Ipv4Addr;
use std::os::fd::AsFd;

use hosting::Config;
use hosting::shared_times::SharedTimes;
use wire::{Authority, Identity, Protocol};

use super::*;

fn nodes() -> [NodeId; 3] {
    ["n1", "n2", "n3"].map(|name| name.parse().unwrap())
}

/// The first node's links, of which that to the second is beginning.
fn linked(now: Instant) -> Result<(Links, quic::Link, quic::Socket, mio::Poll)> {
    let [own, other, primary] = nodes();
    let (authority, poll) = (Authority::generate()?, mio::Poll::new()?);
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
    let (sockets, socket) =
        (Sockets::bind(&config, poll.registry(), Token(0))?, quic::Socket::bind(loopback(0))?);
    let credentials = authority.issue(own.into(), &[])?;
    let near_end = quic::Link::connect(now, &credentials, introduce(other, socket.port()?))?;
    let far_end =
        quic::Link::accept(&authority.issue(other.into(), &[])?, introduce(own, sockets.port(Side::Usual)?))?;
    let uplink = Uplink::new(SharedTimes::open(SharedTimes::create()?.as_fd())?, config.link_mbit);
    let waker = Arc::new(Waker::new(poll.registry(), Token(usize::MAX))?);
    let mut links = Links::new(
        Own { node: own, incarnation, service, credentials, uplink },
        sockets,
        poll.registry(),
        waker,
    )?;
    links.peers.extend([other, primary].map(|node| (node, Peer::new(now, loopback(0), false))));
    links.peers.get_mut(&other).unwrap().link =
        Some(Link::new(now, near_end, Side::Usual, incarnation, uplink));
    Ok((links, far_end, socket, poll))
}

#[test]
fn frames_stay_in_order_both_ways_as_a_link_goes_to_its_thread_and_comes_back() -> Result<()> {
    let ((mut links, mut far_end, mut socket, _poll), other) = (linked(Instant::now())?, nodes()[1]);
    let is_lent = |links: &Links| links.links().any(Link::is_lent);
    let (mut sent, mut echoed, mut was_lent) = (0u8, Vec::new(), false);
    let give_up_at = Instant::now() + Duration::from_secs(60);
    for size in [9, 1 << 20, 9, 3 << 20, 9] {
        for size in [9, size, 9, size] {
            links.send_parts(other, Lane::Bulk, vec![Header::Message.encode(), vec![sent; size].into()]);
            sent += 1;
        }
        while echoed.len() < sent.into() || is_lent(&links) {
            let now = Instant::now();
            assert!(now < give_up_at, "only {echoed:?} came back");
            links.mark_readable(Token(0));
            for arrived in links.receive(now) {
                let Arrived::Message(_, bytes) = arrived else { continue };
                assert!(bytes.iter().all(|byte| *byte == bytes[0]));
                echoed.push(bytes[0]);
            }
            links.finish_turn(now);
            was_lent |= is_lent(&links);
            while socket.receive(|datagrams| far_end.handle(now, datagrams)) {}
            let mut frames = Vec::new();
            far_end.receive(now, |frame| frames.push(frame))?;
            frames.into_iter().for_each(|frame| far_end.send(Lane::Bulk, &[frame]));
            far_end.hand_over(now, usize::MAX)?;
            far_end.transmit(now, &socket, false);
            std::thread::sleep(Duration::from_micros(200));
        }
    }
    assert_eq!(echoed, Vec::from_iter(0..sent));
    assert_eq!(was_lent, image::spare_cores() > 1);
    Ok(())
}

#[test]
fn the_link_that_a_failover_needs_carries_a_backlog_before_its_first_acknowledgement() -> Result<()> {
    let ([_, other, primary], mut now) = (nodes(), Instant::now());
    let (mut links, mut far_end, mut socket, _poll) = linked(now)?;

    let mut received = 0;
    let mut step = |links: &mut Links, answers: bool| {
        now += Duration::from_millis(1);
        links.mark_readable(Token(0));
        links.receive(now);
        links.finish_turn(now);
        while socket.receive(|datagrams| far_end.handle(now, datagrams)) {}
        far_end.receive(now, |frame| received += frame.len()).unwrap();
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

#[test]
fn a_revocation_ends_only_that_nodes_link() -> Result<()> {
    let ([_, other, third], now) = (nodes(), Instant::now());
    let (mut links, ..) = linked(now)?;
    for (revoked, left) in [(third, 1), (other, 0)] {
        links.own.credentials.revoked().extend([(revoked.into(), None)]);
        links.shut_out_revoked(now);
        assert_eq!(links.links().count(), left);
    }
    Ok(())
}

#[test]
fn a_commit_of_five_waits_for_the_third_quickest_disk() -> Result<()> {
    let (now, [_, second, third]) = (Instant::now(), nodes());
    let ((mut links, ..), (mut more, ..)) = (linked(now)?, linked(now)?);
    links.peers.extend(more.peers.remove(&second).map(|peer| (third, peer)));
    let [own, quick, slow] = [0, 50, 400].map(Duration::from_millis);
    for (node, flush) in [(second, slow), (third, quick)] {
        links.peers.get_mut(&node).unwrap().link.as_mut().unwrap().peers_flush = flush;
    }
    assert_eq!([2, 3].map(|majority| links.slow_flush(own, majority)), [quick, slow]);
    Ok(())
}
