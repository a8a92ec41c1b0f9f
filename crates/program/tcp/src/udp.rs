//! UDP. A socket's datagrams wait in its incoming buffer, each after a header with its sender.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use smoltcp::phy::ChecksumCapabilities;
use smoltcp::wire::{IpProtocol, UdpPacket, UdpRepr};
use state::Moment;

use crate::packet::{Malformed, Route, start_packet};
use crate::{Error, Protocol, Ready, Received, Result, SocketId, Stack};

pub(crate) const LONGEST_DATAGRAM: usize = 65_507;
/// The datagram's length, then the sender's port and its address as IPv6.
const QUEUED_HEADER: usize = 2 + 2 + 16;

impl Stack {
    pub(crate) fn connect_udp(&mut self, id: SocketId, to: SocketAddr) -> Result<()> {
        let route = self.route_to(id, to)?;
        self.ensure_port(id).ok_or(Error::WouldBlock)?;
        let socket = &mut self.saved.sockets[id];
        socket.local.set_ip(route.local.ip());
        socket.peer = Some(route.peer);
        Ok(())
    }

    pub(crate) fn send_datagram(
        &mut self,
        now: Moment,
        id: SocketId,
        bytes: &[u8],
        to: Option<SocketAddr>,
    ) -> Result<usize> {
        let socket = &self.saved.sockets[id];
        let to = match to {
            Some(to) if to.port() == 0 => return Err(Error::Invalid),
            _ => to.or(socket.peer).ok_or(Error::DestinationRequired)?,
        };
        if bytes.len() > LONGEST_DATAGRAM {
            return Err(Error::MessageTooLong);
        }
        if socket.write_shut {
            return Err(Error::BrokenPipe);
        }
        let mut route = self.route_to(id, to)?;
        route.local.set_port(self.ensure_port(id).ok_or(Error::WouldBlock)?);
        if !route.is_internal() {
            self.send_udp_packet(now, route, bytes);
        } else if !self.deliver_datagram(route.reversed(), bytes) {
            self.refuse_datagram(route);
        }
        Ok(bytes.len())
    }

    fn send_udp_packet(&mut self, now: Moment, route: Route, bytes: &[u8]) {
        let (from, to) = route.ipv4();
        let udp = UdpRepr { src_port: route.local.port(), dst_port: route.peer.port() };
        let mut packet = Vec::new();
        let body = start_packet(&mut packet, from, to, IpProtocol::Udp, udp.header_len() + bytes.len());
        let fill = |payload: &mut [u8]| payload.copy_from_slice(bytes);
        let checksums = ChecksumCapabilities::default();
        udp.emit(
            &mut UdpPacket::new_unchecked(body),
            &from.into(),
            &to.into(),
            bytes.len(),
            fill,
            &checksums,
        );
        self.send_in_fragments(now, packet);
    }

    pub(crate) fn receive_udp(
        &mut self,
        now: Moment,
        from: Ipv4Addr,
        body: &[u8],
    ) -> std::result::Result<(), Malformed> {
        let (to, packet) = (self.address(), UdpPacket::new_checked(body)?);
        let udp = UdpRepr::parse(&packet, &from.into(), &to.into(), &ChecksumCapabilities::default())?;
        let route = Route { local: (to, udp.dst_port).into(), peer: (from, udp.src_port).into() };
        if !self.deliver_datagram(route, packet.payload()) {
            self.send_port_unreachable(now, from, body);
        }
        Ok(())
    }

    /// Returns whether any socket is there for it.
    fn deliver_datagram(&mut self, route: Route, bytes: &[u8]) -> bool {
        let Some(id) = self.receiver(Protocol::Udp, route) else { return false };
        let buffers = &mut self.saved.buffers;
        if buffers.incoming(id).len() >= buffers.incoming_limit(self.saved.sockets[id].options.receive_buffer)
        {
            self.counters.overflowed += 1;
            return true;
        }
        let sender = match route.peer.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        for part in [
            &(bytes.len() as u16).to_le_bytes(),
            &route.peer.port().to_le_bytes(),
            &sender.octets()[..],
            bytes,
        ] {
            buffers.push_incoming(id, part);
        }
        self.notify(id, Ready::READ);
        true
    }

    /// Nothing listens at the far end of a route. Only a connected socket is told.
    pub(crate) fn refuse_datagram(&mut self, route: Route) {
        if let Some(id) =
            self.receiver(Protocol::Udp, route).filter(|id| self.saved.sockets[*id].peer.is_some())
        {
            self.saved.sockets[id].error = Some(Error::ConnectionRefused);
            self.notify(id, Ready::ERROR);
        }
    }

    /// The socket must have a datagram.
    pub(crate) fn peek_datagram(&self, id: SocketId, into: &mut [u8]) -> Received {
        let incoming = self.saved.buffers.incoming(id);
        let mut header = [0; QUEUED_HEADER];
        incoming.peek(0, &mut header);
        let [length_low, length_high, port_low, port_high, sender @ ..] = header;
        let length = usize::from(u16::from_le_bytes([length_low, length_high]));
        let from =
            SocketAddr::new(Ipv6Addr::from(sender).to_canonical(), u16::from_le_bytes([port_low, port_high]));
        let wanted = length.min(into.len());
        let copied = incoming.peek(QUEUED_HEADER, &mut into[..wanted]);
        Received { copied, length, from: Some(self.saved.sockets[id].shown(from)) }
    }

    pub(crate) fn consume_datagram(&mut self, id: SocketId, length: usize) {
        self.saved.buffers.consume_incoming(id, QUEUED_HEADER + length);
    }
}
