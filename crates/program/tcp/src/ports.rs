//! Addresses and ports: who may bind what, which socket a packet is for, and where one comes from.

use std::hash::BuildHasher;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::RangeInclusive;

use rustc_hash::FxBuildHasher;
use state::Moment;

use crate::multicast::is_for_many;
use crate::packet::Route;
use crate::socket::{Role, Socket};
use crate::{Error, Link, Protocol, Result, SocketId, Stack};

/// The IPv6 address of the link to the outside. Nothing that is sent from it leaves this stack, so all may have the same.
pub const LINK_LOCAL: Ipv6Addr = Ipv6Addr::new(0xfe80, 0, 0, 0, 0, 0xff, 0xfe00, 1);
pub(crate) const USUAL_LOCAL_PORTS: RangeInclusive<u16> = 32768..=60999;

/// Whether two sockets can't have the same port (socket(7), on `SO_REUSEADDR` and `SO_REUSEPORT`).
fn conflict(new: &Socket, old: &Socket) -> bool {
    let overlap = new.covers(old.local.ip()) || old.covers(new.local.ip());
    let reuse_address = new.options.reuse_address && old.options.reuse_address && !old.is_listening();
    let reuse_port = new.options.reuse_port && old.options.reuse_port;
    overlap && !reuse_address && !reuse_port
}

/// Whether the socket needs its port only towards one peer, so that connections to others may have it too.
fn shares_port(socket: &Socket) -> bool {
    let is_connection = matches!(socket.role, Role::Connecting | Role::Connected);
    socket.protocol == Protocol::Tcp && is_connection && socket.requested.port() == 0
}

fn loopback_like(address: IpAddr) -> IpAddr {
    if address.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() }
}

impl Stack {
    pub fn bind(&mut self, id: SocketId, address: SocketAddr) -> Result<()> {
        let socket = &self.saved.sockets[id];
        let address = socket.canonical(address)?;
        let ip = address.ip();
        if socket.local.port() != 0 || (ip.is_ipv4() && socket.is_v6_only()) {
            return Err(Error::Invalid);
        }
        let is_own = ip.is_unspecified() || self.owns(ip);
        if !is_own && !is_for_many(ip) && !self.ip_options(id).binds_freely {
            return Err(Error::AddressNotAvailable);
        }
        let port = match address.port() {
            0 => self.find_port(id, |port| self.is_unheld(id, port)).ok_or(Error::AddressInUse)?,
            _ if self.is_taken(id, &Socket { local: address, ..socket.clone() }) => {
                return Err(Error::AddressInUse);
            }
            port => port,
        };
        let socket = &mut self.saved.sockets[id];
        (socket.requested, socket.local) = (address, address);
        self.hold_port(id, port);
        Ok(())
    }

    /// A socket that was closed abruptly is in nobody's way.
    pub(crate) fn holders(
        &self,
        protocol: Protocol,
        port: u16,
    ) -> impl Iterator<Item = (SocketId, &Socket)> + Clone {
        let holders = self.ports.range((protocol, port, SocketId(0))..=(protocol, port, SocketId(u64::MAX)));
        let holders = holders.map(|&(_, _, id)| (id, &self.saved.sockets[id]));
        holders.filter(|(id, socket)| !socket.owes_reset(*id, &self.saved.buffers))
    }

    /// Whether another socket stands in the way of `id` being as `socket`.
    pub(crate) fn is_taken(&self, id: SocketId, socket: &Socket) -> bool {
        self.holders(socket.protocol, socket.local.port())
            .any(|(other, old)| other != id && conflict(socket, old))
    }

    fn is_unheld(&self, id: SocketId, port: u16) -> bool {
        self.holders(self.saved.sockets[id].protocol, port).next().is_none()
    }

    /// Those from which a socket is given one. The range is not saved, and must not be empty.
    pub fn set_local_ports(&mut self, ports: RangeInclusive<u16>) {
        self.local_ports = ports;
    }

    /// The usual ports come first, since only those are known outside as not being the program's choice.
    fn find_port(&self, id: SocketId, suits: impl Fn(u16) -> bool) -> Option<u16> {
        let (all, drawn) = (self.local_ports.clone(), self.unguessable(id, Moment(0)) as usize);
        let usual = *all.start().max(USUAL_LOCAL_PORTS.start())..=*all.end().min(USUAL_LOCAL_PORTS.end());
        let among = |ports: &RangeInclusive<u16>| {
            let first = ports.start() + drawn.checked_rem(ports.len())? as u16;
            (first..=*ports.end()).chain(*ports.start()..first).find(|port| suits(*port))
        };
        among(&usual).or_else(|| (usual != all).then(|| among(&all))?)
    }

    /// Gives a socket a port of its own, unless it has one. Returns the port.
    pub(crate) fn ensure_port(&mut self, id: SocketId) -> Option<u16> {
        self.ensure_port_that(id, |stack, port| stack.is_unheld(id, port))
    }

    /// The same for a TCP socket that is about to connect, whose port need only suit its peer.
    pub(crate) fn ensure_shared_port(
        &mut self,
        id: SocketId,
        suits: impl Fn(&Self, u16) -> bool,
    ) -> Option<u16> {
        self.ensure_port_that(id, |stack, port| {
            stack.holders(Protocol::Tcp, port).all(|(_, socket)| shares_port(socket)) && suits(stack, port)
        })
    }

    fn ensure_port_that(&mut self, id: SocketId, suits: impl Fn(&Self, u16) -> bool) -> Option<u16> {
        let port = match self.saved.sockets[id].local.port() {
            0 => self.find_port(id, |port| suits(self, port))?,
            port => return Some(port),
        };
        self.hold_port(id, port);
        Some(port)
    }

    fn hold_port(&mut self, id: SocketId, port: u16) {
        let socket = &mut self.saved.sockets[id];
        socket.local.set_port(port);
        socket.holds_port = true;
        self.ports.insert((socket.protocol, port, id));
    }

    pub(crate) fn release_port(&mut self, id: SocketId) {
        let socket = &mut self.saved.sockets[id];
        socket.holds_port = false;
        self.ports.remove(&(socket.protocol, socket.local.port(), id));
    }

    /// Undoes the address and port that were chosen for a socket, and keeps those that it asked for.
    pub(crate) fn return_to_requested(&mut self, id: SocketId) {
        if self.saved.sockets[id].requested.port() == 0 {
            self.release_port(id);
        }
        let socket = &mut self.saved.sockets[id];
        (socket.local, socket.peer) = (socket.requested, None);
    }

    /// The listener or UDP socket for a route: the most specific. Among equals it is the newest, or with
    /// `SO_REUSEPORT` one chosen by the peer.
    pub(crate) fn receiver(&self, protocol: Protocol, route: Route) -> Option<SocketId> {
        let takes = |socket: &Socket| match protocol {
            Protocol::Tcp => socket.is_listening(),
            Protocol::Udp => socket.peer.is_none_or(|peer| peer == route.peer),
        };
        let rank = |socket: &Socket| {
            (socket.peer.is_some(), !socket.local.ip().is_unspecified(), socket.local.is_ipv4())
        };
        let willing = self
            .holders(protocol, route.local.port())
            .filter(|(_, socket)| takes(socket) && socket.covers(route.local.ip()))
            .filter(|&(id, _)| self.may_use(id, Link::of(route.local.ip())));
        let best = willing.clone().map(|(_, socket)| rank(socket)).max()?;
        let mut equals = willing.filter(|(_, socket)| rank(socket) == best).map(|(id, _)| id);
        let newest = equals.clone().last()?;
        if !self.saved.sockets[newest].options.reuse_port {
            return Some(newest);
        }
        let count = equals.clone().count();
        equals.nth((FxBuildHasher.hash_one(route.peer) >> 32) as usize % count)
    }

    fn owns(&self, ip: IpAddr) -> bool {
        let has_outside = !self.address().is_loopback() && !self.address().is_unspecified();
        ip.is_loopback() || ip == self.address() || ip == LINK_LOCAL && has_outside
    }

    /// The address that an unbound socket has for a peer.
    pub(crate) fn own_address_for(&self, peer: IpAddr) -> IpAddr {
        match peer {
            _ if peer.is_loopback() => loopback_like(peer),
            IpAddr::V4(_) => self.address().into(),
            IpAddr::V6(_) => LINK_LOCAL.into(),
        }
    }

    /// The route that a socket takes to an address which the program gave. Its port may still be zero.
    pub(crate) fn route_to(&self, id: SocketId, to: SocketAddr) -> Result<Route> {
        self.route_from(id, None, to)
    }

    /// The same, from the address that the program has chosen for one datagram, if it has.
    pub(crate) fn route_from(&self, id: SocketId, chosen: Option<IpAddr>, to: SocketAddr) -> Result<Route> {
        let socket = &self.saved.sockets[id];
        let mut peer = socket.canonical(to)?;
        if peer.ip().is_unspecified() {
            peer.set_ip(loopback_like(peer.ip()));
        }
        let (to, bound) = (peer.ip(), socket.local.ip());
        let stays_here = is_for_many(to) && socket.protocol == Protocol::Udp;
        // Linux ignores a control message of the other family, so a server may send the same to all its clients.
        let applies = |it: &IpAddr| !it.is_unspecified() && it.is_ipv4() == to.is_ipv4();
        let chosen = chosen.map(|it| it.to_canonical()).filter(applies);
        let lacks_link = to.is_ipv6() && !self.owns(LINK_LOCAL.into());
        let own = match chosen {
            Some(chosen) => chosen,
            None if !bound.is_unspecified() && !is_for_many(bound) => bound,
            None if stays_here && (lacks_link || self.link_to_many(id, to) == Link::Loopback) => {
                loopback_like(to)
            }
            None => self.own_address_for(to),
        };
        let reachable = self.owns(to) || (to.is_ipv4() && !to.is_multicast());
        let reachable = stays_here || reachable && self.may_use(id, Link::of(to));
        let is_usable = self.owns(own) && (socket.covers(own) || is_for_many(bound) || chosen.is_some());
        if !reachable || !is_usable || own.is_ipv4() != to.is_ipv4() || own.is_unspecified() {
            return Err(Error::NetworkUnreachable);
        }
        if own.is_loopback() && !self.owns(to) && !stays_here {
            return Err(Error::Invalid);
        }
        match socket.protocol {
            _ if peer.ip() != Ipv4Addr::BROADCAST => {}
            Protocol::Tcp => return Err(Error::NetworkUnreachable),
            Protocol::Udp if !socket.options.broadcast => return Err(Error::AccessDenied),
            Protocol::Udp => {}
        }
        Ok(Route { local: SocketAddr::new(own, socket.local.port()), peer })
    }
}
