//! What routers and firewalls say of datagrams, and what their sockets hear of it.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::time::Duration;

use smoltcp::wire::{Icmpv4Packet, IpProtocol, Ipv4Packet};
use tcp::{Arrival, Complaint, Error, Family, IpOptions, Link, Notice, Oversize, Protocol, Ready, SocketId};

use crate::script::{Script, ip_packet};
use crate::{CLIENT, SERVICE, reload};

const ROUTER: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);
const PEER: SocketAddr = SocketAddr::V4(SocketAddrV4::new(CLIENT, 9));

fn socket_with(choose: impl FnOnce(&mut IpOptions)) -> (Script, SocketId) {
    let mut script = Script::listening();
    let id = script.stack.open(Protocol::Udp, Family::V4);
    let mut options = script.stack.ip_options(id).clone();
    choose(&mut options);
    script.stack.set_ip_options(script.now, id, options);
    (script, id)
}

fn send(script: &mut Script, id: SocketId, payload: &[u8]) -> tcp::Result<Vec<Vec<u8>>> {
    script.stack.send(script.now, id, payload, Some(PEER))?;
    let mut packets = Vec::new();
    script.stack.transmit(script.now, &mut |packet| packets.push(packet.to_vec()));
    Ok(packets)
}

fn reject(script: &mut Script, packet: &[u8], [kind, code]: [u8; 2], mtu: u16) {
    let mut icmp = [&[kind, code, 0, 0, 0, 0], &mtu.to_be_bytes()[..], packet].concat();
    Icmpv4Packet::new_unchecked(&mut icmp).fill_checksum();
    script.stack.receive(script.now, &ip_packet(ROUTER, SERVICE, IpProtocol::Icmp, &icmp));
}

#[test]
fn a_connected_socket_hears_of_hard_errors_and_keeps_them_through_a_takeover() {
    let cases = [
        ([3, 0], None),
        ([3, 1], None),
        ([3, 2], Some(Error::NoProtocol)),
        ([3, 3], Some(Error::ConnectionRefused)),
        ([3, 7], Some(Error::HostDown)),
        ([3, 9], Some(Error::NetworkUnreachable)),
        ([3, 13], Some(Error::HostUnreachable)),
        ([11, 0], None),
        ([12, 0], Some(Error::Protocol)),
    ];
    for (notice, error) in cases {
        for is_connected in [true, false] {
            let (mut script, id) = socket_with(|_| {});
            if is_connected {
                script.stack.connect(script.now, id, PEER).unwrap();
            }
            let sent = send(&mut script, id, b"x").unwrap();
            reject(&mut script, &sent[0], notice, 0);
            reload(&mut script.stack, &mut script.records);
            assert_eq!(script.stack.take_error(id), error.filter(|_| is_connected), "{notice:?}");
            assert_eq!((script.stack.take_error(id), script.stack.take_complaint(id)), (None, None));
        }
    }
}

#[test]
fn the_queue_of_errors_names_the_router_and_the_datagram_and_is_bounded() {
    let (mut script, id) = socket_with(|it| it.queues_v4_errors = true);
    let sent = send(&mut script, id, b"query").unwrap();
    (0..1000).for_each(|_| reject(&mut script, &sent[0], [11, 0], 0));
    reload(&mut script.stack, &mut script.records);

    let (at, to) = (script.now, script.stack.address().into());
    let arrival = Arrival { at, to, link: Link::Outside, hop_limit: 64, class: 0 };
    let notice = Some(Notice { from: ROUTER.into(), kind: 11, code: 0, arrival });
    let expected =
        Complaint { error: Error::HostUnreachable, notice, detail: 0, to: PEER, quote: b"query".into() };
    assert_eq!(Vec::from_iter(std::iter::from_fn(|| script.stack.take_complaint(id))), vec![expected; 128]);
    assert!(!script.stack.readiness(id).contains(Ready::ERROR));
}

#[test]
fn a_socket_that_forbids_splitting_learns_its_paths_mtu_for_ten_minutes() {
    let (mut script, id) = socket_with(|it| it.oversize = Oversize::RefusedByPath);
    assert_eq!(send(&mut script, id, &[0; 1373]), Err(Error::MessageTooLong));
    let sent = send(&mut script, id, &[0; 1372]).unwrap();
    assert!(Ipv4Packet::new_checked(&sent[0]).unwrap().dont_frag());

    reject(&mut script, &sent[0][..28], [3, 4], 1000);
    assert_eq!(send(&mut script, id, &[0; 973]), Err(Error::MessageTooLong));
    assert_eq!(send(&mut script, id, &[0; 972]).unwrap().len(), 1);
    script.now = script.now + Duration::from_secs(600);
    assert_eq!(send(&mut script, id, &[0; 1372]).unwrap().len(), 1);
}

#[test]
fn a_probe_leaves_whole_whatever_is_known_of_its_path() {
    let (mut script, id) = socket_with(|it| (it.oversize, it.queues_v4_errors) = (Oversize::Probes, true));
    let sent = send(&mut script, id, &[0; 1200]).unwrap();
    reject(&mut script, &sent[0][..28], [3, 4], 1000);
    assert_eq!(
        script.stack.take_complaint(id).map(|it| (it.error, it.detail)),
        Some((Error::MessageTooLong, 1000))
    );
    assert_eq!(send(&mut script, id, &[0; 1200]).unwrap(), sent);

    assert_eq!(send(&mut script, id, &[0; 1400]), Err(Error::MessageTooLong));
    assert_eq!(script.stack.take_complaint(id).map(|it| (it.notice, it.detail)), Some((None, 1400)));
}
