//! What a service may send, and to whom. Its sandbox makes the packets, so nothing about them is taken on trust.
//!
//! `--connect-to` is the primary's to enforce. In case that was taken over, a SYN is judged here too. The rest of a
//! connection is not, and nor is a datagram: a gateway that has restarted can't tell them from answers.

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

pub(crate) fn judge(service: &Service, daemons: &Daemons, headers: &Headers, packet: &[u8]) -> Verdict {
    let (ip, host) = (Ipv4Packet::new_unchecked(packet), *headers.destination.ip());
    if *headers.source.ip() != service.address || ip.header_len() != PLAIN_HEADER {
        return Verdict::Forged;
    }
    let spares_daemons = |port| {
        let address = SocketAddrV4::new(host, port);
        !daemons.contain(address)
            || service.connect_to.iter().any(|it| it.contains(address) && it.is_one_machine())
    };
    let to = headers.destination;
    let is_allowed = match (ip.next_header(), headers.tcp, ip.payload()) {
        (IpProtocol::Tcp, Some(segment), _) => {
            !segment.opens() || spares_daemons(to.port()) && Destination::admit(&service.connect_to, to)
        }
        // Without its first fragment, which has the port, the rest is never delivered.
        (IpProtocol::Udp | IpProtocol::Icmp, ..) if ip.frag_offset() != 0 => true,
        (IpProtocol::Udp, _, [_, _, high, low, ..]) => spares_daemons(u16::from_be_bytes([*high, *low])),
        (IpProtocol::Icmp, _, [kind, ..]) => {
            use Icmpv4Message::*;
            matches!((*kind).into(), EchoRequest | EchoReply | DstUnreachable)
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
