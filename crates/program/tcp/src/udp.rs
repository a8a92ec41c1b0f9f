//! UDP. A socket's datagrams wait in its incoming buffer, each after a header with its sender.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use serde::{Deserialize, Serialize};
use smoltcp::phy::ChecksumCapabilities;
use smoltcp::wire::{IpProtocol, UdpPacket, UdpRepr};
use state::Moment;

use crate::icmp::closed_port;
use crate::ip_options::Marking;
use crate::multicast::is_for_many;
use crate::packet::{IP_HEADER, Malformed, Route, start_packet};
use crate::timing::Intake;
use crate::{Arrival, Complaint, Error, Link, Oversize, Protocol, Ready, Received, Result, SocketId, Stack};

pub(crate) const LONGEST_DATAGRAM: usize = 65_507;
/// The datagram's length, then the sender's port and its address as IPv6.
const QUEUED_HEADER: usize = 2 + 2 + 16;

pub(crate) const UDP_HEADER: usize = 8;

/// What a program may choose for one datagram, in place of its socket's choice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub from: Option<IpAddr>,
    pub v4: Fields,
    pub v6: Fields,
}

/// Those that hold only if the datagram is of one family.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fields {
    pub hop_limit: Option<u8>,
    pub class: Option<u8>,
}

pub(crate) fn as_v6(address: IpAddr) -> Ipv6Addr {
    match address {
        IpAddr::V4(address) => address.to_ipv6_mapped(),
        IpAddr::V6(address) => address,
    }
}

impl Stack {
    pub(crate) fn connect_udp(&mut self, id: SocketId, to: SocketAddr) -> Result<()> {
        let route = self.route_to(id, to)?;
        self.ensure_port(id).ok_or(Error::WouldBlock)?;
        let socket = &mut self.saved.sockets[id];
        if !is_for_many(socket.local.ip()) {
            socket.local.set_ip(route.local.ip());
        }
        socket.peer = Some(route.peer);
        Ok(())
    }

    pub fn send_datagram(
        &mut self,
        now: Moment,
        id: SocketId,
        bytes: &[u8],
        to: Option<SocketAddr>,
        header: Header,
    ) -> Result<usize> {
        self.take_error(id).map_or(Ok(()), Err)?;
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
        let mut route = self.route_from(id, header.from, to)?;
        route.local.set_port(self.ensure_port(id).ok_or(Error::WouldBlock)?);
        let (to, options) = (route.peer.ip(), self.ip_options(id));
        let link = if is_for_many(to) { self.link_to_many(id, to) } else { Link::of(to) };
        let hop_limit = if to.is_multicast() { options.multicast_hop_limit } else { options.hop_limit };
        let chosen = if to.is_ipv4() { header.v4 } else { header.v6 };
        let (hop_limit, class) =
            (chosen.hop_limit.unwrap_or(hop_limit), chosen.class.unwrap_or(options.class));
        let arrival = Arrival { at: now, to, link, hop_limit, class };
        if is_for_many(to) {
            let comes_back = options.multicast_loops || link == Link::Loopback || !to.is_multicast();
            for receiver in self.audience(route.reversed(), link).into_iter().filter(|_| comes_back) {
                self.queue_datagram(receiver, route.local, arrival, bytes);
            }
        } else if !route.is_internal() {
            self.send_udp_packet(now, id, route, Marking { hop_limit, class }, bytes)?;
            self.timing.note_write(id, Some(route.peer));
        } else if !self.deliver_datagram(route.reversed(), arrival, bytes) {
            self.complain(route, closed_port(now, route, bytes), true);
        }
        Ok(bytes.len())
    }

    fn send_udp_packet(
        &mut self,
        now: Moment,
        id: SocketId,
        route: Route,
        marking: Marking,
        bytes: &[u8],
    ) -> Result<()> {
        let oversize = self.ip_options(id).oversize;
        let mtu = if oversize == Oversize::RefusedByPath {
            self.path_mtu(now, route.peer.ip())
        } else {
            self.mtu()
        };
        if oversize != Oversize::Split && IP_HEADER + UDP_HEADER + bytes.len() > mtu.into() {
            let (error, detail) = (Error::MessageTooLong, mtu.into());
            self.queue_complaint(
                id,
                Complaint { error, notice: None, detail, to: route.peer, quote: Vec::new() },
            );
            return Err(error);
        }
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
        marking.apply(&mut packet);
        match oversize {
            Oversize::Split | Oversize::RefusedByLink => self.send_in_fragments(now, packet),
            Oversize::Probes | Oversize::RefusedByPath => self.outbox.push_packet(packet),
        }
        Ok(())
    }

    pub(crate) fn receive_udp(
        &mut self,
        arrival: Arrival,
        from: Ipv4Addr,
        body: &[u8],
    ) -> std::result::Result<(), Malformed> {
        let (to, packet) = (self.address(), UdpPacket::new_checked(body)?);
        let udp = UdpRepr::parse(&packet, &from.into(), &to.into(), &ChecksumCapabilities::default())?;
        let route = Route { local: (to, udp.dst_port).into(), peer: (from, udp.src_port).into() };
        if !self.deliver_datagram(route, arrival, packet.payload()) {
            self.send_port_unreachable(arrival.at, from, body);
        }
        Ok(())
    }

    /// Returns whether any socket is there for it.
    fn deliver_datagram(&mut self, route: Route, arrival: Arrival, bytes: &[u8]) -> bool {
        let Some(id) = self.receiver(Protocol::Udp, route) else { return false };
        self.queue_datagram(id, route.peer, arrival, bytes);
        self.has_silent_change |= !route.is_internal();
        true
    }

    fn queue_datagram(&mut self, id: SocketId, from: SocketAddr, arrival: Arrival, bytes: &[u8]) {
        let buffers = &self.saved.buffers;
        if buffers.incoming(id).len() >= buffers.incoming_limit(self.saved.sockets[id].options.receive_buffer)
        {
            return;
        }
        // What comes to any other port answers the program's own questions.
        if self.is_named_for_udp(id) {
            self.timing.note_request(arrival.at, id, Some(from), (buffers.incoming(id).len(), 0));
        }
        self.push_datagram(id, from, bytes);
        if self.ip_options(id).notes_arrivals {
            self.push_arrival(id, arrival);
        }
        self.notify(id, Ready::READ);
    }

    fn push_datagram(&mut self, id: SocketId, from: SocketAddr, bytes: &[u8]) {
        let (length, sender) = (bytes.len() as u16, as_v6(from.ip()).octets());
        for part in [&length.to_le_bytes(), &from.port().to_le_bytes(), &sender[..], bytes] {
            self.saved.buffers.push_incoming(id, part);
        }
    }

    /// In the datagrams that are queued, so that their answers go to the new address.
    pub(crate) fn rename_sender(&mut self, id: SocketId, old: IpAddr, new: IpAddr) {
        for sender in self.senders(id) {
            let (length, from) = self.header_at(id, 0);
            let mut bytes = vec![0; length];
            self.saved.buffers.incoming(id).peek(QUEUED_HEADER, &mut bytes);
            self.saved.buffers.consume_incoming(id, QUEUED_HEADER + length);
            self.push_datagram(id, (if sender == old { new } else { sender }, from.port()).into(), &bytes);
        }
    }

    /// The length and the sender of the datagram that is queued at an offset.
    fn header_at(&self, id: SocketId, offset: usize) -> (usize, SocketAddr) {
        let mut header = [0; QUEUED_HEADER];
        self.saved.buffers.incoming(id).peek(offset, &mut header);
        let [length_low, length_high, port_low, port_high, sender @ ..] = header;
        let from =
            SocketAddr::new(Ipv6Addr::from(sender).to_canonical(), u16::from_le_bytes([port_low, port_high]));
        (u16::from_le_bytes([length_low, length_high]).into(), from)
    }

    /// Of each datagram that is queued.
    pub(crate) fn senders(&self, id: SocketId) -> Vec<IpAddr> {
        let (mut senders, mut offset) = (Vec::new(), 0);
        while offset < self.saved.buffers.incoming(id).len() {
            let (length, from) = self.header_at(id, offset);
            senders.push(from.ip());
            offset += QUEUED_HEADER + length;
        }
        senders
    }

    /// The socket must have a datagram.
    pub(crate) fn peek_datagram(&self, id: SocketId, into: &mut [u8]) -> Received {
        let (length, from) = self.header_at(id, 0);
        let wanted = length.min(into.len());
        let copied = self.saved.buffers.incoming(id).peek(QUEUED_HEADER, &mut into[..wanted]);
        Received {
            copied,
            length,
            from: Some(self.saved.sockets[id].shown(from)),
            arrival: self.peek_arrival(id),
        }
    }

    /// The socket must have a datagram.
    pub(crate) fn read_datagram(&mut self, now: Moment, id: SocketId) {
        let (length, from) = self.header_at(id, 0);
        self.consume_datagram(id, length);
        let intake = Intake { bytes: QUEUED_HEADER + length, from: Some(from), ..Intake::default() };
        self.timing.note_read(now, id, intake);
    }

    pub(crate) fn consume_datagram(&mut self, id: SocketId, length: usize) {
        self.saved.buffers.consume_incoming(id, QUEUED_HEADER + length);
        self.consume_arrival(id);
    }
}
