//! ICMP: answers to pings, and errors in both directions.

use std::net::Ipv4Addr;
use std::time::Duration;

use smoltcp::wire::{
    Icmpv4DstUnreachable as Unreachable, Icmpv4Message, Icmpv4Packet, IpProtocol, Ipv4Packet,
};
use state::Moment;

use crate::connection::{Ending, LEAST_SEGMENT};
use crate::ip_options::Marking;
use crate::packet::{HEADERS, IP_HEADER, Malformed, Route, start_packet};
use crate::stack::LEAST_MTU;
use crate::udp::UDP_HEADER;
use crate::{Arrival, Complaint, Error, Link, Notice, Oversize, Protocol, Stack, State};

const ICMP_HEADER: usize = 8;
/// An error quotes the offending packet's IP header and this much after it.
const QUOTED: usize = 8;

/// Refusals of datagrams are rationed, as on Linux, so that a flood draws no flood. This is when the ration is whole again.
#[derive(Default)]
pub(crate) struct Refusals(Moment);

impl Refusals {
    const EVERY: Duration = Duration::from_millis(1);
    const BURST: u32 = 50;

    fn take_one(&mut self, now: Moment) -> bool {
        let whole_at = self.0.max(now) + Self::EVERY;
        let is_allowed = whole_at <= now + Self::EVERY * Self::BURST;
        if is_allowed {
            self.0 = whole_at;
        }
        is_allowed
    }
}

/// What Linux makes of an ICMP error, and whether it takes that for lasting.
fn meaning(Notice { kind, code, .. }: Notice) -> (Error, bool) {
    match (Icmpv4Message::from(kind), code) {
        (Icmpv4Message::ParamProblem, _) => (Error::Protocol, true),
        (Icmpv4Message::TimeExceeded, _) => (Error::HostUnreachable, false),
        (_, 0 | 11) => (Error::NetworkUnreachable, false),
        (_, 2) => (Error::NoProtocol, true),
        (_, 3) => (Error::ConnectionRefused, true),
        (_, 4) => (Error::MessageTooLong, true),
        (_, 5) => (Error::NotSupported, false),
        (_, 6 | 9) => (Error::NetworkUnreachable, true),
        (_, 7) => (Error::HostDown, true),
        (_, 8) => (Error::NoNetwork, true),
        (_, 10 | 13..=15) => (Error::HostUnreachable, true),
        _ => (Error::HostUnreachable, false),
    }
}

/// This stack's own word that nothing listens at one of its addresses.
pub(crate) fn closed_port(now: Moment, route: Route, payload: &[u8]) -> Complaint {
    let (to, Marking { hop_limit, class }) = (route.peer, Marking::USUAL);
    let arrival = Arrival { at: now, to: route.local.ip(), link: Link::of(to.ip()), hop_limit, class };
    let (kind, code) = if to.is_ipv4() { (3, 3) } else { (1, 4) };
    let notice = Some(Notice { from: to.ip(), kind, code, arrival });
    Complaint { error: Error::ConnectionRefused, notice, detail: 0, to, quote: payload.to_vec() }
}

impl Stack {
    pub(crate) fn receive_icmp(
        &mut self,
        arrival: Arrival,
        from: Ipv4Addr,
        body: &[u8],
    ) -> Result<(), Malformed> {
        let (now, icmp) = (arrival.at, Icmpv4Packet::new_checked(body)?);
        if !icmp.verify_checksum() {
            return Err(Malformed);
        }
        match icmp.msg_type() {
            Icmpv4Message::EchoRequest => self.send_icmp(now, from, Icmpv4Message::EchoReply, 0, body),
            Icmpv4Message::DstUnreachable | Icmpv4Message::TimeExceeded | Icmpv4Message::ParamProblem => {
                let notice = Notice {
                    from: from.into(),
                    kind: icmp.msg_type().into(),
                    code: icmp.msg_code(),
                    arrival,
                };
                self.receive_error(now, notice, body)?;
            }
            _ => {}
        }
        Ok(())
    }

    fn receive_error(&mut self, now: Moment, notice: Notice, body: &[u8]) -> Result<(), Malformed> {
        let (&[.., pointer, _, mtu_high, mtu_low], quote) =
            body.split_first_chunk::<ICMP_HEADER>().ok_or(Malformed)?;
        let mtu = u16::from_be_bytes([mtu_high, mtu_low]);
        let ip = Ipv4Packet::new_unchecked(quote.get(..IP_HEADER).ok_or(Malformed)?);
        let transport = quote.get(ip.header_len().into()..).and_then(<[u8]>::first_chunk::<QUOTED>);
        let [from_high, from_low, to_high, to_low, seq @ ..] = *transport.ok_or(Malformed)?;
        let route = Route {
            local: (ip.src_addr(), u16::from_be_bytes([from_high, from_low])).into(),
            peer: (ip.dst_addr(), u16::from_be_bytes([to_high, to_low])).into(),
        };
        if route.is_internal() {
            return Err(Malformed);
        }
        let (error, is_hard) = meaning(notice);
        if ip.next_header() == IpProtocol::Udp {
            let detail = match error {
                Error::MessageTooLong => mtu.into(),
                Error::Protocol => pointer.into(),
                _ => 0,
            };
            let quote = quote[usize::from(ip.header_len()) + UDP_HEADER..].to_vec();
            self.receive_complaint(
                now,
                route,
                Complaint { error, notice: Some(notice), detail, to: route.peer, quote },
                is_hard,
            );
            return Ok(());
        }
        let is_for_tcp = ip.next_header() == IpProtocol::Tcp
            && Icmpv4Message::from(notice.kind) == Icmpv4Message::DstUnreachable;
        let Some(&id) = self.routes.get(&route).filter(|_| is_for_tcp) else { return Ok(()) };
        let reason = Unreachable::from(notice.code);
        self.drive(id, now, |stream, _| match reason {
            _ if !stream.connection.is_unacknowledged(u32::from_be_bytes(seq)) => {}
            Unreachable::FragRequired => {
                // An old router names no size (RFC 1191, 5). Nothing that we send may be fragmented.
                let mtu = Some(mtu).filter(|mtu| *mtu > 0);
                stream.shrink_segments(mtu.unwrap_or(LEAST_MTU).saturating_sub(HEADERS).max(LEAST_SEGMENT));
            }
            // An open connection outlasts a passing fault in the network (RFC 5927).
            _ if stream.connection.state != State::SynSent => {}
            Unreachable::NetUnreachable => stream.ending = Some(Ending::Abandoned(Error::NetworkUnreachable)),
            Unreachable::PortUnreachable => stream.ending = Some(Ending::Abandoned(Error::ConnectionRefused)),
            _ => stream.ending = Some(Ending::Abandoned(Error::HostUnreachable)),
        });
        Ok(())
    }

    fn receive_complaint(&mut self, now: Moment, route: Route, complaint: Complaint, is_hard: bool) {
        if complaint.error == Error::MessageTooLong {
            // Only a datagram that forbade splitting can have drawn it.
            let forbids_splitting =
                |id| matches!(self.ip_options(id).oversize, Oversize::Probes | Oversize::RefusedByPath);
            if !self.receiver(Protocol::Udp, route).is_some_and(forbids_splitting) {
                return;
            }
            self.learn_path_mtu(now, route.peer.ip(), complaint.detail as u16);
        }
        // Linux would itself know that it has no way to a name server, and refuse the query.
        self.complain(route, complaint, is_hard || route.peer.port() == 53);
    }

    /// `datagram` starts with its UDP header.
    pub(crate) fn send_port_unreachable(&mut self, now: Moment, to: Ipv4Addr, datagram: &[u8]) {
        if !self.refusals.take_one(now) {
            return;
        }
        let mut original = Vec::new();
        start_packet(&mut original, to, self.address(), IpProtocol::Udp, datagram.len());
        let message = [&[0; ICMP_HEADER], &original[..IP_HEADER], &datagram[..QUOTED]].concat();
        self.send_icmp(now, to, Icmpv4Message::DstUnreachable, Unreachable::PortUnreachable.into(), &message);
    }

    /// Sends `message` with its type, code and checksum replaced.
    fn send_icmp(&mut self, now: Moment, to: Ipv4Addr, kind: Icmpv4Message, code: u8, message: &[u8]) {
        let mut packet = Vec::new();
        let body = start_packet(&mut packet, self.address(), to, IpProtocol::Icmp, message.len());
        body.copy_from_slice(message);
        let mut icmp = Icmpv4Packet::new_unchecked(body);
        icmp.set_msg_type(kind);
        icmp.set_msg_code(code);
        icmp.fill_checksum();
        self.send_in_fragments(now, packet);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_draws_a_thousand_refusals_a_second() {
        let mut refusals = Refusals::default();
        let sent = (1..=100_000).filter(|step| refusals.take_one(Moment(step * 10_000))).count();
        assert!((1000..=1050).contains(&sent), "{sent}");
    }
}
