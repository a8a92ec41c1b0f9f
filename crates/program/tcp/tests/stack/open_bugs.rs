//! Where the stack is known to serve its peers worse than Linux does.

use smoltcp::phy::ChecksumCapabilities;
use smoltcp::wire::{IpProtocol, TcpPacket, TcpRepr, TcpTimestampRepr};

use crate::script::{Script, ip_packet};
use crate::{CLIENT, SERVICE};

fn segment_of(packet: &[u8]) -> TcpRepr<'_> {
    let tcp = TcpPacket::new_checked(&packet[20..]).unwrap();
    TcpRepr::parse(&tcp, &CLIENT.into(), &SERVICE.into(), &ChecksumCapabilities::default()).unwrap()
}

/// Only then does Linux use a port again during its TIME-WAIT.
#[test]
fn a_client_that_offers_timestamps_gets_them() {
    let mut script = Script::listening();
    let plain = script.packet("S 0");
    let syn = TcpRepr { timestamp: Some(TcpTimestampRepr::new(7, 0)), ..segment_of(&plain) };
    let (mut body, checksums) = (vec![0; syn.buffer_len()], ChecksumCapabilities::default());
    syn.emit(&mut TcpPacket::new_unchecked(&mut body), &CLIENT.into(), &SERVICE.into(), &checksums);
    script.stack.receive(script.now, &ip_packet(CLIENT, SERVICE, IpProtocol::Tcp, &body));
    let mut answers = Vec::new();
    script.stack.transmit(script.now, &mut |packet| answers.push(segment_of(packet).timestamp));
    known_bug::shows("no-timestamps", answers[0].map(drop).ok_or("the answer has none".into()));
}
