//! Which clients wait for the program. It is worked out when asked for, so no packet or call pays for it.

use std::net::SocketAddr;

use state::Moment;

use crate::socket::Owner;
use crate::{Protocol, Ready, SocketId, Stack};

/// A connection that was opened from outside, or a UDP port at which datagrams wait.
#[derive(Clone, Copy, Debug, Default)]
pub struct Caller {
    pub id: SocketId,
    pub is_udp: bool,
    pub awaits_accept: bool,
    /// The socket that a process has: this one, or the listener in whose queue it waits.
    pub held_as: SocketId,
    pub unread: usize,
    /// The program has taken some of its bytes, and may be at work on those.
    pub was_read: bool,
    /// Its FIN has come, and the program has not read that far.
    pub has_unread_end: bool,
    /// Nothing has been sent to it since its last bytes came.
    pub is_unanswered: bool,
    /// A takeover keeps only one time for both directions, if they were close.
    pub may_be_unanswered: bool,
    /// It changes whenever the program reads.
    pub position: u64,
}

impl Stack {
    /// Only connections that were opened, or have brought bytes, at `since` or later. With no such limit, one
    /// that may be unanswered counts as that.
    pub fn callers(&self, since: Moment) -> impl Iterator<Item = Caller> {
        let recent = self.unsaved.iter().filter(move |(_, unsaved)| unsaved.history.data_received >= since);
        let connections = recent.filter_map(move |(&id, unsaved)| {
            let (socket, connection) = (&self.saved.sockets[id], self.saved.connections.get(&id)?);
            let unread = self.saved.buffers.incoming(id).len();
            let has_finished = connection.state.peer_has_finished();
            let (came, went) = (unsaved.history.data_received, unsaved.history.data_sent);
            let may_be_unanswered = came >= went && !socket.write_shut;
            let is_inbound = !socket.holds_port && !connection.route.is_internal();
            (is_inbound && !connection.state.is_opening() && !socket.read_shut).then(|| Caller {
                id,
                is_udp: false,
                awaits_accept: matches!(socket.owner, Owner::Listener(_)),
                held_as: if let Owner::Listener(listener) = socket.owner { listener } else { id },
                unread,
                was_read: connection.bytes_received() > unread as u64,
                has_unread_end: has_finished && !unsaved.was_read_to_end,
                is_unanswered: may_be_unanswered && (came > went || since == Moment(0)),
                may_be_unanswered,
                position: connection.next_ack().wrapping_sub(unread as u32 + u32::from(has_finished)).into(),
            })
        });
        // One that chose no port is only for sending, and may never be read.
        let ports = self.ports.iter().filter_map(|&(protocol, _, id)| {
            let (unread, position) = (self.saved.buffers.incoming(id).len(), self.input_progress().start);
            (protocol == Protocol::Udp && unread > 0 && self.saved.sockets[id].requested.port() != 0)
                .then(|| Caller { id, held_as: id, is_udp: true, unread, position, ..Caller::default() })
        });
        connections.chain(ports)
    }

    /// The peer of a socket with which the program has called it.
    pub fn server_of(&self, id: SocketId) -> Option<SocketAddr> {
        self.saved.sockets.get(&id).filter(|it| it.holds_port)?.peer
    }

    /// The program's own connections that are opening, or have had no answer to what they sent at `since` or later.
    pub fn open_calls(&self, since: Moment) -> impl Iterator<Item = (SocketId, SocketAddr)> {
        self.ports.iter().filter_map(move |&(_, _, id)| {
            let history = self.unsaved.get(&id)?.history;
            let has_asked = history.data_sent > history.data_received && history.data_sent >= since;
            Some((id, self.server_of(id).filter(|_| has_asked || self.state(id).is_opening())?))
        })
    }

    /// No client has been sent data later than this.
    pub fn latest_answer(&self) -> Moment {
        let inbound = self.unsaved.iter().filter(|(id, _)| !self.saved.sockets[**id].holds_port);
        inbound
            .map(|(_, unsaved)| unsaved.history.data_sent)
            .fold(self.saved.time_wait.latest_end(), Moment::max)
    }

    /// Those that clients can reach.
    pub fn listeners(&self) -> impl Iterator<Item = (SocketId, u16)> {
        self.ports.iter().map(|&(_, port, id)| (id, port)).filter(|&(id, _)| {
            let socket = &self.saved.sockets[id];
            socket.is_listening() && !socket.local.ip().is_loopback()
        })
    }

    /// Those that any client can reach, and whose numbers the program has chosen.
    pub fn named_ports(&self, protocol: Protocol) -> impl Iterator<Item = (SocketId, u16)> {
        self.ports.iter().filter(move |it| it.0 == protocol).filter_map(move |&(_, port, id)| {
            let socket = &self.saved.sockets[id];
            let serves = socket.is_listening() || protocol == Protocol::Udp && socket.peer.is_none();
            (serves && socket.requested.port() != 0 && !socket.local.ip().is_loopback()).then_some((id, port))
        })
    }

    /// Whether it has a UDP port whose number the program has chosen.
    pub fn is_named_for_udp(&self, id: SocketId) -> bool {
        let socket = &self.saved.sockets[id];
        socket.protocol == Protocol::Udp && socket.requested.port() != 0
    }

    /// The connections with the outside that take no more output.
    pub fn congested(&self) -> impl Iterator<Item = SocketId> {
        let outside =
            self.saved.connections.iter().filter(|(_, it)| !it.route.is_internal() && !it.state.is_opening());
        outside.map(|(id, _)| *id).filter(|id| !self.readiness(*id).contains(Ready::WRITE))
    }

    /// Whether its connection has failed, and the program has yet to find out.
    pub fn has_unseen_error(&self, id: SocketId) -> bool {
        self.saved.sockets.get(&id).is_some_and(|socket| socket.error.is_some())
    }

    /// For a connection to this stack itself: whether its other end has yet to be accepted.
    pub fn awaits_accept(&self, id: SocketId) -> bool {
        let other = self.saved.connections.get(&id).and_then(|it| self.routes.get(&it.route.reversed()));
        other.is_some_and(|other| matches!(self.saved.sockets[*other].owner, Owner::Listener(_)))
    }
}
