//! Socket calls over loopback, and UDP and ICMP between two stacks.

use std::net::{Shutdown, SocketAddr};
use std::time::Duration;

use smoltcp::wire::{Icmpv4Message, Icmpv4Packet, IpProtocol};
use state::{MemoryRecords, Moment};
use tcp::{Error, Family, Options, Protocol, Ready, SocketId, Stack};

use crate::script::ip_packet;
use crate::{CLIENT, SERVICE, new_stack, reload};

const ENDED: Ready = Ready::READ.union(Ready::WRITE).union(Ready::HANGUP).union(Ready::READ_HANGUP);

const NOW: Moment = Moment(1);

fn at(text: &str) -> SocketAddr {
    text.parse().unwrap()
}

fn open_for(stack: &mut Stack, protocol: Protocol, address: &str) -> SocketId {
    stack.open(protocol, if at(address).is_ipv4() { Family::V4 } else { Family::V6 })
}

fn listen(stack: &mut Stack, address: &str, options: Options) -> tcp::Result<SocketId> {
    let id = open_for(stack, Protocol::Tcp, address);
    stack.set_options(NOW, id, options);
    stack.bind(id, at(address))?;
    stack.listen(id, 128).map(|()| id)
}

fn connect(stack: &mut Stack, address: &str) -> tcp::Result<SocketId> {
    let id = open_for(stack, Protocol::Tcp, address);
    assert_eq!(stack.connect(NOW, id, at(address)), Err(Error::InProgress));
    stack.connect(NOW, id, at(address)).map(|()| id)
}

fn pair() -> (Stack, SocketId, SocketId) {
    let mut stack = new_stack(SERVICE, 1400);
    let listener = listen(&mut stack, "0.0.0.0:80", Options::default()).unwrap();
    let client = connect(&mut stack, "10.200.0.1:80").unwrap();
    let (server, _) = stack.accept(listener).unwrap();
    events(&mut stack);
    (stack, client, server)
}

fn events(stack: &mut Stack) -> Vec<(SocketId, Ready)> {
    std::iter::from_fn(|| stack.next_event()).collect()
}

fn carry(from: &mut Stack, to: &mut Stack) {
    let mut packets = Vec::new();
    from.transmit(NOW, &mut |packet| packets.push(packet.to_vec()));
    packets.iter().rev().for_each(|packet| to.receive(NOW, packet));
}

#[test]
fn loopback_fills_drains_and_never_asks_for_a_cut() {
    let (mut stack, client, server) = pair();
    let (mut records, mut buffer) = (MemoryRecords::default(), vec![0; 100_000]);
    let written: usize = std::iter::from_fn(|| stack.send(NOW, client, &buffer, None).ok()).sum();
    assert_eq!(events(&mut stack).last(), Some(&(server, Ready::READ)));
    assert_eq!(stack.readiness(client), Ready::empty());
    reload(&mut stack, &mut records);
    let read: usize =
        std::iter::from_fn(|| stack.recv(NOW, server, &mut buffer).ok()).map(|got| got.copied).sum();
    assert_eq!(read, written);
    assert!(events(&mut stack).contains(&(client, Ready::WRITE)));
    assert!(!stack.wants_to_transmit());
    assert_eq!(stack.next_deadline(), None);
}

#[test]
fn all_buffers_together_are_bounded() {
    let mut stack = new_stack(SERVICE, 1400);
    listen(&mut stack, "0.0.0.0:80", Options::default()).unwrap();
    let (bytes, mut written) = (vec![0; 1 << 20], 0);
    for _ in 0..100 {
        let client = connect(&mut stack, "127.0.0.1:80").unwrap();
        written += std::iter::from_fn(|| stack.send(NOW, client, &bytes, None).ok()).sum::<usize>();
    }
    assert!((200 << 20..300 << 20).contains(&written), "{written}");
}

#[test]
fn writing_to_a_closed_peer_succeeds_once() {
    let (mut stack, client, server) = pair();
    stack.close(NOW, server);
    assert_eq!(stack.send(NOW, client, b"a", None), Ok(1));
    assert_eq!(stack.readiness(client), ENDED | Ready::ERROR);
    assert_eq!(stack.recv(NOW, client, &mut [0]).map(|got| got.copied), Ok(0));
    assert_eq!(stack.send(NOW, client, b"b", None), Err(Error::BrokenPipe));
}

#[test]
fn data_can_be_read_before_the_reset_that_followed_it() {
    let (mut stack, client, server) = pair();
    stack.send(NOW, server, b"bye", None).unwrap();
    stack.set_options(NOW, server, Options { linger: Some(Duration::ZERO), ..Options::default() });
    stack.close(NOW, server);
    assert_eq!(stack.peek(client, &mut [0; 2]).map(|got| got.copied), Ok(2));
    let mut read = || stack.recv(NOW, client, &mut [0; 9]).map(|got| got.copied);
    assert_eq!([read(), read(), read()], [Ok(3), Err(Error::ConnectionReset), Ok(0)]);
}

#[test]
fn shutting_both_directions_is_a_hangup() {
    let (mut stack, client, server) = pair();
    stack.shutdown(NOW, client, Shutdown::Write).unwrap();
    assert!(events(&mut stack).contains(&(server, Ready::READ | Ready::READ_HANGUP)));
    stack.shutdown(NOW, server, Shutdown::Write).unwrap();
    assert_eq!(stack.readiness(client), ENDED);
    assert_eq!(stack.shutdown(NOW, client, Shutdown::Read), Err(Error::NotConnected));
}

#[test]
fn closing_a_listener_resets_those_waiting_and_frees_its_port() {
    let mut stack = new_stack(SERVICE, 1400);
    let listener = listen(&mut stack, "127.0.0.1:80", Options::default()).unwrap();
    let client = connect(&mut stack, "127.0.0.1:80").unwrap();
    assert_eq!(connect(&mut stack, "10.200.0.1:80"), Err(Error::ConnectionRefused));
    stack.close(NOW, listener);
    assert_eq!(stack.take_error(client), Some(Error::ConnectionReset));
    listen(&mut stack, "0.0.0.0:80", Options::default()).unwrap();
}

#[test]
fn an_ipv6_listener_takes_ipv4_unless_it_is_v6_only() {
    let mut stack = new_stack(SERVICE, 1400);
    let dual = listen(&mut stack, "[::]:80", Options::default()).unwrap();
    assert_eq!(listen(&mut stack, "0.0.0.0:80", Options::default()), Err(Error::AddressInUse));
    connect(&mut stack, "127.0.0.1:80").unwrap();
    assert_eq!(stack.accept(dual).unwrap().1.ip(), at("[::ffff:127.0.0.1]:0").ip());

    let v6 = listen(&mut stack, "[::]:81", Options { v6_only: true, ..Options::default() }).unwrap();
    let v4 = listen(&mut stack, "0.0.0.0:81", Options::default()).unwrap();
    for (address, listener) in [("[::1]:81", v6), ("[::ffff:127.0.0.1]:81", v4)] {
        connect(&mut stack, address).unwrap();
        stack.accept(listener).unwrap();
    }
    let id = stack.open(Protocol::Tcp, Family::V6);
    assert_eq!(stack.connect(NOW, id, at("[2001:db8::1]:80")), Err(Error::NetworkUnreachable));
    assert_eq!(stack.bind(id, at("[2001:db8::1]:80")), Err(Error::AddressNotAvailable));
}

#[test]
fn only_reuse_port_shares_a_listening_port_and_it_spreads_connections() {
    let mut stack = new_stack(SERVICE, 1400);
    let reuse_address = Options { reuse_address: true, ..Options::default() };
    listen(&mut stack, "0.0.0.0:81", reuse_address.clone()).unwrap();
    assert_eq!(listen(&mut stack, "0.0.0.0:81", reuse_address), Err(Error::AddressInUse));

    let reuse_port = Options { reuse_port: true, ..Options::default() };
    let listeners = [(); 2].map(|()| listen(&mut stack, "0.0.0.0:80", reuse_port.clone()).unwrap());
    for _ in 0..30 {
        connect(&mut stack, "127.0.0.1:80").unwrap();
    }
    assert_eq!(listeners.map(|id| stack.readiness(id)), [Ready::READ; 2]);
}

#[test]
fn datagrams_cross_in_fragments_and_keep_their_bounds() {
    let (mut service, mut client) = (new_stack(SERVICE, 1400), new_stack(CLIENT, 1400));
    let (receiver, sender) =
        (service.open(Protocol::Udp, Family::V4), client.open(Protocol::Udp, Family::V4));
    service.bind(receiver, at("0.0.0.0:53")).unwrap();
    let long: Vec<u8> = (0..65_507).map(|index| (index % 251) as u8).collect();
    for datagram in [&long[..], b"short", b""] {
        client.send(NOW, sender, datagram, Some(at("10.200.0.1:53"))).unwrap();
        carry(&mut client, &mut service);
    }
    reload(&mut service, &mut MemoryRecords::default());
    let mut buffer = vec![0; long.len()];
    let from = service.recv(NOW, receiver, &mut buffer).unwrap().from;
    assert_eq!(from, Some((CLIENT, client.local_address(sender).port()).into()));
    assert_eq!(buffer, long);
    let mut read = || service.recv(NOW, receiver, &mut [0; 2]).map(|got| (got.copied, got.length));
    assert_eq!([read(), read(), read()], [Ok((2, 5)), Ok((0, 0)), Err(Error::WouldBlock)]);
    assert_eq!(client.send(NOW, sender, &[0; 65_508], from), Err(Error::MessageTooLong));
}

/// No path's MTU is learnt for datagrams, so a router has to be free to split them.
#[test]
fn a_whole_datagram_may_be_split_on_its_way() {
    let mut stack = new_stack(SERVICE, 1400);
    let sender = stack.open(Protocol::Udp, Family::V4);
    let mut idents = std::collections::BTreeSet::new();
    for length in [1300, 1372] {
        stack.send(NOW, sender, &vec![0; length], Some((CLIENT, 53).into())).unwrap();
    }
    stack.transmit(NOW, &mut |packet| {
        let ip = smoltcp::wire::Ipv4Packet::new_checked(packet).unwrap();
        assert!(!ip.dont_frag() && !ip.more_frags() && ip.verify_checksum());
        idents.insert(ip.ident());
    });
    assert_eq!(idents.len(), 2);
}

#[test]
fn a_connected_udp_socket_learns_that_nobody_listens() {
    let (mut service, mut client) = (new_stack(SERVICE, 1400), new_stack(CLIENT, 1400));
    for address in ["10.200.0.1:53", "127.0.0.1:53"] {
        let id = client.open(Protocol::Udp, Family::V4);
        client.connect(NOW, id, at(address)).unwrap();
        client.send(NOW, id, b"anyone?", None).unwrap();
        carry(&mut client, &mut service);
        carry(&mut service, &mut client);
        assert_eq!(client.recv(NOW, id, &mut [0]), Err(Error::ConnectionRefused));
    }
}

#[test]
fn a_ping_is_answered_unless_it_claims_to_come_from_inside() {
    let mut stack = new_stack(SERVICE, 1400);
    let mut request = Icmpv4Packet::new_unchecked(*b"\0\0\0\0name and data");
    request.set_msg_type(Icmpv4Message::EchoRequest);
    request.fill_checksum();
    for from in [CLIENT, SERVICE, [127, 0, 0, 1].into()] {
        stack.receive(NOW, &ip_packet(from, SERVICE, IpProtocol::Icmp, request.as_ref()));
    }
    let mut replies = Vec::new();
    stack.transmit(NOW, &mut |packet| replies.push((packet[20], packet[24..].to_vec())));
    assert_eq!(replies, [(Icmpv4Message::EchoReply.into(), b"name and data".to_vec())]);
    assert_eq!(stack.counters().malformed, 2);
}

#[test]
fn the_link_local_address_takes_connections_and_names_its_multicast() {
    let (stack, own) = (&mut new_stack(SERVICE, 1400), SocketAddr::from((tcp::LINK_LOCAL, 80)));
    let listener = listen(stack, &own.to_string(), Options::default()).unwrap();
    let _ = connect(stack, &own.to_string());
    assert_eq!(stack.accept(listener).unwrap().1.ip(), own.ip());

    let member = stack.open(Protocol::Udp, Family::V6);
    let groups = vec![(at("[ff02::fb]:0").ip(), tcp::Link::Outside)];
    stack.set_ip_options(NOW, member, tcp::IpOptions { groups, ..stack.ip_options(member).clone() });
    stack.bind(member, at("[::]:80")).unwrap();
    stack.send(NOW, member, b"x", Some(at("[ff02::fb]:80"))).unwrap();
    assert_eq!(stack.recv(NOW, member, &mut [0]).unwrap().from, Some(own));
    assert!(!stack.wants_to_transmit());
}

#[test]
fn a_source_of_the_other_family_is_ignored() {
    let stack = &mut new_stack(SERVICE, 1400);
    let id = stack.open(Protocol::Udp, Family::V6);
    stack.bind(id, at("[::]:80")).unwrap();
    for (to, other) in [("[::1]:80", "127.0.0.5:0"), ("[::ffff:127.0.0.1]:80", "[::1]:0")] {
        let header = tcp::Header { from: Some(at(other).ip()), ..Default::default() };
        assert_eq!(stack.send_datagram(NOW, id, b"x", Some(at(to)), header), Ok(1));
        assert_eq!(stack.recv(NOW, id, &mut [0]).unwrap().from, Some(at(to)));
    }
}
