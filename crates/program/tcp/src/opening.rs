//! How TCP connections begin: `listen`, a SYN and `accept`, or `connect`.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use state::{Journey, Moment};

use crate::connection::{Connection, Ending};
use crate::packet::{HEADERS, NO_ECHO, Route, Segment};
use crate::socket::{Owner, Role, Socket};
use crate::time_wait::Ended;
use crate::{Error, Protocol, Ready, Result, SocketId, Stack, State};

const LONGEST_BACKLOG: u32 = 65535;
/// Held SYN-ACKs keep handshakes open for longer than programs expect, so this is not their backlog.
/// Beyond it SYNs get cookies. Evicting instead could reset a client that has had its SYN-ACK.
const MAX_HALF_OPEN: usize = 1024;
/// How many connections may finish their handshakes beyond a full backlog.
const MAX_OVERDRAFT: usize = 8192;
/// A backlog is *stale* if its first connection has waited this long, and clients have reset so many of the first so many.
const STALE_AFTER: Duration = Duration::from_millis(250);
const GIVEN_UP: (usize, usize) = (32, 64);
/// How many free ports `connect` passes over for having been used lately.
const FRESH_PORT_TRIES: u32 = 64;
const INTERNAL_SEGMENT: u16 = u16::MAX - HEADERS;

/// A listener's connections that the program has not yet accepted.
#[derive(Debug, Default)]
pub(crate) struct Backlog {
    half_open: BTreeSet<SocketId>,
    /// Each with the time since when.
    ready: BTreeMap<SocketId, Moment>,
}

impl Backlog {
    pub fn insert_half_open(&mut self, id: SocketId) {
        self.half_open.insert(id);
    }

    pub fn insert_ready(&mut self, id: SocketId, since: Moment) {
        self.half_open.remove(&id);
        self.ready.entry(id).or_insert(since);
    }

    pub fn remove(&mut self, id: SocketId) {
        self.half_open.remove(&id);
        self.ready.remove(&id);
    }

    /// Connections that are kept waiting for data count as half open, and must not pile up beyond that bound.
    pub fn may_defer(&self) -> bool {
        self.half_open.len() <= MAX_HALF_OPEN
    }

    pub fn ready_count(&self) -> usize {
        self.ready.len()
    }

    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    /// Whether its clients give up before their turn. One that joined it would too, and would then come back. So a
    /// program that accepts more slowly than they do that would serve only those that have left, for good. They can't be
    /// dropped or passed over, since they may have sent requests. Instead it counts as full until they are gone.
    fn is_stale(&self, now: Moment, is_reset: impl Fn(SocketId) -> bool) -> bool {
        self.ready.first_key_value().is_some_and(|(_, since)| now >= *since + STALE_AFTER)
            && self.ready.keys().take(GIVEN_UP.1).filter(|id| is_reset(**id)).count() >= GIVEN_UP.0
    }
}

impl Stack {
    pub fn listen(&mut self, id: SocketId, backlog: u32) -> Result<()> {
        let socket = &self.saved.sockets[id];
        match (socket.protocol, socket.role) {
            (Protocol::Udp, _) => return Err(Error::NotSupported),
            (_, Role::Connecting | Role::Connected) => return Err(Error::Invalid),
            (_, Role::Unused) if self.is_taken(id, socket) => return Err(Error::AddressInUse),
            _ => {}
        }
        self.ensure_port(id).ok_or(Error::AddressInUse)?;
        self.saved.sockets[id].role = Role::Listening { backlog: backlog.min(LONGEST_BACKLOG) };
        Ok(())
    }

    /// Returns whether anything listens there.
    pub(crate) fn receive_syn(
        &mut self,
        now: Moment,
        route: Route,
        syn: &Segment,
        earlier: Option<Ended>,
    ) -> bool {
        let Some((listener, backlog)) = self.listener_of(route) else { return false };
        let waiting = self.backlogs.entry(listener).or_default();
        let (ready, half_open) = (waiting.ready.len(), waiting.half_open.len());
        // The service's own connections are not kept out by a flood, and need no cookies.
        let is_full = half_open >= MAX_HALF_OPEN && !route.is_internal();
        let is_reset = |id| !self.saved.connections.contains_key(&id);
        if ready > backlog || !route.is_internal() && waiting.is_stale(now, is_reset) {
            // The client will send its SYN again.
        } else if !route.is_internal() && self.saved.cookies.are_given(now, is_full, self.last_mark) {
            let (cookie, agreed) = self.saved.cookies.make(now, &self.saved.config.secret, route, syn);
            let agreed = Segment { timestamps: syn.timestamps, ..agreed };
            let connection = self.connection_from_cookie(now, listener, route, cookie, &agreed);
            self.outbox.push_segment(route, &connection.syn(syn.own_timestamps()));
        } else {
            let id = self.add_child(listener, route);
            let mut connection = self.new_connection(id, now, route, earlier);
            connection.synchronize(syn);
            self.add_connection(id, now, connection, syn.timestamps.and(Some(NO_ECHO)));
        }
        true
    }

    pub(crate) fn repeat_cookies(&mut self, now: Moment) {
        while let Some((route, cookie, syn)) =
            self.saved.cookies.take_repeat(now, &self.saved.config.secret, self.is_cut_off)
        {
            if let Some((listener, _)) = self.listener_of(route).filter(|_| !self.routes.contains_key(&route))
            {
                let connection = self.connection_from_cookie(now, listener, route, cookie, &syn);
                self.outbox.push_segment(route, &connection.syn(None));
            }
        }
    }

    /// Returns whether the segment has opened a connection, or `None` if no cookie for its port can be about.
    pub(crate) fn receive_cookie(
        &mut self,
        now: Moment,
        route: Route,
        segment: &Segment,
        journey: Journey,
    ) -> Option<bool> {
        if route.is_internal() || !self.saved.cookies.are_taken(now) {
            return None;
        }
        let (listener, backlog) = self.listener_of(route)?;
        let has_room = self.backlogs.entry(listener).or_default().ready.len() <= backlog + MAX_OVERDRAFT;
        let (cookies, secret) = (&mut self.saved.cookies, &self.saved.config.secret);
        let Some((cookie, syn)) = has_room.then(|| cookies.spend(secret, route, segment)).flatten() else {
            return Some(false);
        };
        if let Some(&half_open) = self.routes.get(&route) {
            self.drive(half_open, now, |stream, _| {
                stream.ending = Some(Ending::Abandoned(Error::ConnectionAborted))
            });
        }
        // A cookie needs no bit for timestamps: its client sends them just if the SYN-ACK that it took had them.
        let syn = Segment { timestamps: segment.timestamps, ..syn };
        let (id, connection) = (
            self.add_child(listener, route),
            self.connection_from_cookie(now, listener, route, cookie, &syn),
        );
        self.add_connection(id, now, connection, syn.timestamps.and(Some(NO_ECHO)));
        self.drive(id, now, |stream, _| stream.input_after(segment, journey));
        Some(true)
    }

    fn listener_of(&self, route: Route) -> Option<(SocketId, usize)> {
        let listener = self.receiver(Protocol::Tcp, route)?;
        let Role::Listening { backlog } = self.saved.sockets[listener].role else { return None };
        Some((listener, backlog as usize))
    }

    fn add_child(&mut self, listener: SocketId, route: Route) -> SocketId {
        let parent = &self.saved.sockets[listener];
        let id = self.add_socket(Socket {
            owner: Owner::Listener(listener),
            role: Role::Connected,
            local: route.local,
            peer: Some(route.peer),
            options: parent.options.clone(),
            ..Socket::new(Protocol::Tcp, parent.family)
        });
        self.backlogs.entry(listener).or_default().insert_half_open(id);
        id
    }

    /// A half-open connection as it stands once its SYN-ACK has been sent.
    fn connection_from_cookie(
        &self,
        now: Moment,
        listener: SocketId,
        route: Route,
        cookie: u32,
        syn: &Segment,
    ) -> Connection {
        let mut connection =
            Connection::connecting(route, cookie, self.largest_segment(listener, route), now);
        connection.synchronize(syn);
        connection.note_syn_sent(
            self.saved.buffers.incoming_limit(self.saved.sockets[listener].options.receive_buffer),
        );
        connection
    }

    /// How many connections are ready to be accepted, on all listeners.
    pub fn unaccepted(&self) -> usize {
        self.backlogs.values().map(|backlog| backlog.ready.len()).sum()
    }

    pub fn accept(&mut self, id: SocketId) -> Result<(SocketId, SocketAddr)> {
        match &self.saved.sockets[id] {
            Socket { protocol: Protocol::Udp, .. } => return Err(Error::NotSupported),
            socket if !socket.is_listening() => return Err(Error::Invalid),
            _ => {}
        }
        let child = self.backlogs.get_mut(&id).and_then(|backlog| backlog.ready.pop_first());
        let (child, _) = child.ok_or(Error::WouldBlock)?;
        self.inherit_marking(id, child);
        let socket = &mut self.saved.sockets[child];
        socket.owner = Owner::Program;
        // Both ends of the service's own connections are in every state.
        self.has_silent_change |=
            socket.peer.is_none_or(|peer| !Route { local: socket.local, peer }.is_internal());
        Ok((child, socket.shown(socket.peer.ok_or(Error::ConnectionAborted)?)))
    }

    /// Resets every connection that was not accepted.
    pub(crate) fn stop_listening(&mut self, now: Moment, id: SocketId) {
        self.saved.sockets[id].role = Role::Unused;
        let backlog = self.backlogs.remove(&id).unwrap_or_default();
        for child in backlog.half_open.into_iter().chain(backlog.ready.into_keys()) {
            self.drive(child, now, |stream, _| stream.abort(Error::ConnectionAborted));
            if self.saved.sockets.contains_key(&child) {
                self.remove_socket(child);
            }
        }
        self.backlogs.remove(&id);
        self.notify(id, Ready::READ | Ready::HANGUP);
    }

    pub(crate) fn connect_tcp(&mut self, now: Moment, id: SocketId, to: SocketAddr) -> Result<()> {
        match (self.saved.sockets[id].role, self.state(id)) {
            (Role::Listening { .. } | Role::Connected, _) => Err(Error::IsConnected),
            (Role::Connecting, State::SynSent | State::SynReceived) => Err(Error::Already),
            (Role::Connecting, State::Closed) => {
                let error = self.take_error(id).unwrap_or(Error::ConnectionAborted);
                self.disconnect(now, id);
                Err(error)
            }
            (Role::Connecting, _) => {
                self.saved.sockets[id].role = Role::Connected;
                Ok(())
            }
            (Role::Unused, _) => {
                self.start_connecting(now, id, to)?;
                Err(Error::InProgress)
            }
        }
    }

    fn start_connecting(&mut self, now: Moment, id: SocketId, to: SocketAddr) -> Result<()> {
        let route = self.route_to(id, to)?;
        let from_port = |port| Route { local: SocketAddr::new(route.local.ip(), port), ..route };
        let is_free =
            |stack: &Self, route: Route| route.local != route.peer && !stack.routes.contains_key(&route);
        let is_fresh = |stack: &Self, route| stack.saved.time_wait.get(route, now, stack.resumed).is_none();
        // A route that was used lately will do, since the new connection starts ahead of the old one's numbers.
        let tries = Cell::new(0);
        let port = self.ensure_shared_port(id, |stack, port| {
            let route = from_port(port);
            is_free(stack, route)
                && (tries.replace(tries.get() + 1) >= FRESH_PORT_TRIES || is_fresh(stack, route))
        });
        let port =
            port.or_else(|| self.ensure_shared_port(id, |stack, port| is_free(stack, from_port(port))));
        let route = port.map(from_port).ok_or(Error::AddressNotAvailable)?;
        if let Some(&earlier) = self.routes.get(&route) {
            self.send_owed_reset(now, earlier);
        }
        if self.routes.contains_key(&route) {
            return Err(Error::AddressNotAvailable);
        }

        let socket = &mut self.saved.sockets[id];
        (socket.role, socket.local, socket.peer, socket.error) =
            (Role::Connecting, route.local, Some(route.peer), None);
        let earlier = self.saved.time_wait.get(route, now, self.resumed);
        let offer = (self.allows_timestamps && !route.is_internal()).then_some(NO_ECHO);
        self.add_connection(id, now, self.new_connection(id, now, route, earlier), offer);
        self.loop_back(now);
        Ok(())
    }

    fn new_connection(&self, id: SocketId, now: Moment, route: Route, earlier: Option<Ended>) -> Connection {
        let random = self.unguessable(id, now);
        // Ahead of an earlier connection on this route, so that none of its ACKs can pass for new.
        let isn = earlier.map_or(random, |earlier| earlier.next_seq.wrapping_add(random >> 2));
        Connection::connecting(route, isn, self.largest_segment(id, route), now)
    }

    fn largest_segment(&self, id: SocketId, route: Route) -> u16 {
        let fits = if route.is_internal() { INTERNAL_SEGMENT } else { self.saved.config.mtu - HEADERS };
        fits.min(self.saved.sockets[id].options.max_segment.unwrap_or(fits))
    }

    fn add_connection(&mut self, id: SocketId, now: Moment, connection: Connection, echo: Option<u32>) {
        if let Some(first) = echo {
            self.saved.timestamps.insert(id, first);
        }
        self.saved.time_wait.remove(connection.route);
        self.saved.connections.insert(id, connection);
        self.index_connection(id, now);
    }
}
