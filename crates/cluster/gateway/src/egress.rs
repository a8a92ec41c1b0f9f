//! What a service may send, and to whom. Its sandbox makes the packets, so nothing about them is taken on trust.
//!
//! A TCP connection is judged by its SYN alone: a gateway that has restarted must carry the rest unseen.

use std::net::SocketAddrV4;

use ipnet::Ipv4Net;
use smoltcp::wire::{Icmpv4Message, IpProtocol, Ipv4Packet};
use wire::Destination;
use wire::packet::Headers;

use crate::Service;

const PLAIN_HEADER: u8 = 20;

/// The cluster's own daemons, which a service reaches only if its options name their very machine.
#[derive(Clone, Debug, Default)]
pub struct Daemons {
    pub listeners: Vec<Destination>,
    /// None of them is in here, whatever the port.
    pub services: Option<Ipv4Net>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Pass,
    /// It could seem to come from another address: by its own, by source routing, or from inside a tunnel.
    Forged,
    Forbidden,
}

/// Whether a client's packet is one that a service may answer, and if so, from which port it came, if from one.
/// An ICMP error is not: the service itself can draw that.
pub(crate) fn answerable(packet: &[u8]) -> Option<Option<u16>> {
    let ip = Ipv4Packet::new_checked(packet).ok().filter(|ip| ip.frag_offset() == 0)?;
    match (ip.next_header(), ip.payload()) {
        (IpProtocol::Udp, [high, low, ..]) => Some(Some(u16::from_be_bytes([*high, *low]))),
        (IpProtocol::Icmp, [kind, ..]) if Icmpv4Message::EchoRequest == (*kind).into() => Some(None),
        _ => None,
    }
}

/// `has_written` says whether the destination has sent this service something that it may always answer:
/// from the given port, or with none, at all.
pub(crate) fn judge(
    service: &Service,
    daemons: &Daemons,
    (headers, packet): (&Headers, &[u8]),
    has_written: impl Fn(Option<u16>) -> bool,
) -> Verdict {
    let (ip, host) = (Ipv4Packet::new_unchecked(packet), *headers.destination.ip());
    if *headers.source.ip() != service.address || ip.header_len() != PLAIN_HEADER {
        return Verdict::Forged;
    }
    let reaches_host = || {
        let mut allowed = service.connect_to.iter();
        allowed.len() == 0 || allowed.any(|it| it.network.contains(&host)) || has_written(None)
    };
    let reaches = |port, may_answer: bool| {
        let (address, allowed) = (SocketAddrV4::new(host, port), &service.connect_to);
        let mut matching = allowed.iter().filter(|it| it.contains(address));
        if daemons.contain(address) {
            return matching.any(Destination::is_one_machine);
        }
        allowed.is_empty() || matching.next().is_some() || (may_answer && has_written(Some(port)))
    };
    let is_allowed = match (ip.next_header(), headers.tcp, ip.payload()) {
        (IpProtocol::Tcp, Some(segment), _) => !segment.opens() || reaches(headers.destination.port(), false),
        // Without its first fragment, which has the port, the rest is never delivered.
        (IpProtocol::Udp | IpProtocol::Icmp, ..) if ip.frag_offset() != 0 => reaches_host(),
        (IpProtocol::Udp, _, [_, _, high, low, ..]) => reaches(u16::from_be_bytes([*high, *low]), true),
        (IpProtocol::Icmp, _, [kind, ..]) => {
            use Icmpv4Message::*;
            matches!((*kind).into(), EchoRequest | EchoReply | DstUnreachable) && reaches_host()
        }
        _ => return Verdict::Forged,
    };
    if is_allowed { Verdict::Pass } else { Verdict::Forbidden }
}

impl Daemons {
    fn contain(&self, address: SocketAddrV4) -> bool {
        let is_service = self.services.is_some_and(|services| services.contains(address.ip()));
        !is_service && self.listeners.iter().any(|listener| listener.contains(address))
    }
}
