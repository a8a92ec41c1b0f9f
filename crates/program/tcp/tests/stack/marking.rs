//! `IP_TTL` and `IP_TOS` in packets to the outside.

use smoltcp::wire::Ipv4Packet;
use tcp::{Family, IpOptions, Protocol, SocketId};

use crate::CLIENT;
use crate::script::Script;

fn choose(script: &mut Script, id: SocketId) {
    let options = IpOptions { hop_limit: 1, class: 0x12, ..script.stack.ip_options(id).clone() };
    script.stack.set_ip_options(script.now, id, options);
}

/// Each packet's hop limit and class.
fn markings_after_a_write(script: &mut Script, id: SocketId) -> Vec<(u8, u8)> {
    script.stack.send(script.now, id, b"x", None).unwrap();
    let mut markings = Vec::new();
    script.stack.transmit(script.now, &mut |packet| {
        let ip = Ipv4Packet::new_checked(packet).unwrap();
        assert!(ip.verify_checksum());
        markings.push((ip.hop_limit(), ip.dscp() << 2 | ip.ecn()));
    });
    markings
}

#[test]
fn a_connection_marks_its_packets_as_its_listener_has_chosen() {
    let script = &mut Script::listening();
    choose(script, script.listener);
    let id = script.handshake();
    assert_eq!(markings_after_a_write(script, id), [(2, 0x10)]);
}

#[test]
fn a_datagram_is_marked_as_its_socket_has_chosen() {
    let script = &mut Script::listening();
    let id = script.stack.open(Protocol::Udp, Family::V4);
    choose(script, id);
    script.stack.connect(script.now, id, (CLIENT, 53).into()).unwrap();
    assert_eq!(markings_after_a_write(script, id), [(2, 0x12)]);
}
