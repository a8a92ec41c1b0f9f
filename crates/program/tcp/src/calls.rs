//! The program's side of the stack. No call blocks: on `WouldBlock`, wait for an event and call again.
//!
//! `bind` is in `ports`, and `listen` and `accept` are in `opening`.

use std::net::{Shutdown, SocketAddr};
use std::time::Duration;

use state::{Moment, Rows as _};

use crate::buffers::has_room_to_write;
use crate::packet::HEADERS;
use crate::socket::{Owner, Role, Socket};
use crate::stack::Tables;
use crate::timing::Intake;
use crate::{Error, Family, Info, Options, Protocol, Ready, Received, Result, SocketId, Stack, State, udp};

/// With this many closed sockets still ending their connections, `close` resets instead.
const MAX_ORPHANS: usize = 65_536;

impl Stack {
    pub fn open(&mut self, protocol: Protocol, family: Family) -> SocketId {
        self.open_with(protocol, family, Options::default())
    }

    pub fn open_with(&mut self, protocol: Protocol, family: Family, options: Options) -> SocketId {
        self.add_socket(Socket { options, ..Socket::new(protocol, family) })
    }

    /// Gives up the id. The connection goes on alone until it has ended in order, or its reset is due.
    pub fn close(&mut self, now: Moment, id: SocketId) {
        if self.saved.sockets[id].is_listening() {
            self.stop_listening(now, id);
        }
        self.timing.note_end(id, !self.unsaved.contains_key(&id));
        let socket = &mut self.saved.sockets[id];
        (socket.owner, socket.read_shut, socket.write_shut) = (Owner::Nobody, true, true);
        self.orphans += 1;
        let is_crowded = self.orphans > MAX_ORPHANS;
        let connected = self.drive(id, now, |stream, _| {
            if is_crowded || stream.connection.state.is_opening() {
                stream.abort(Error::ConnectionAborted);
            } else if stream.owes_reset() {
                stream.close_abruptly();
            } else {
                stream.connection.last_active = now;
                stream.finish();
            }
        });
        if connected.is_none() {
            self.remove_socket(id);
        }
        self.loop_back(now);
    }

    /// For a stack that is about to go: whether a peer outside has yet to get all of a stream, and is still taking it.
    pub fn has_readers(&self) -> bool {
        let Tables { connections, sockets, buffers, .. } = &self.saved;
        connections.iter().any(|(&id, connection)| {
            !connection.route.is_internal()
                && (connection.is_held_up() || !buffers.outgoing(id).is_empty())
                && (!sockets[id].owes_reset(id, buffers) || sockets[id].finishes_answer(id, buffers))
                && self.unsaved.get(&id).is_some_and(|unsaved| !unsaved.has_stalled())
        })
    }

    /// For a stack whose sockets are all closed: whether a peer outside has yet to acknowledge its connection's end,
    /// or has lately been reset, which nothing acknowledges.
    pub fn has_untold_peers(&self) -> bool {
        self.wants_to_transmit()
            || self.has_recent_resets
            || self
                .saved
                .connections
                .values()
                .any(|it| !it.route.is_internal() && it.state != State::FinWait2)
    }

    /// For a stack that is about to go: sends the resets that wait for peers' ACKs, resets the peers that would
    /// wait for the rest of a stream, and repeats recent resets.
    pub fn send_owed_resets(&mut self, now: Moment) {
        if self.saved.time_wait.has_recent_resets(now, self.resumed) {
            self.saved.time_wait.repeat_resets(now, Moment(0));
        }
        for id in Vec::from_iter(self.saved.connections.keys().copied()) {
            self.send_owed_reset(now, id);
            self.drive(id, now, |stream, _| {
                if stream.has_more_to_send() {
                    stream.abort(Error::ConnectionAborted);
                }
            });
        }
        self.has_recent_resets = self.saved.time_wait.has_recent_resets(now, self.resumed);
    }

    pub(crate) fn send_owed_reset(&mut self, now: Moment, id: SocketId) {
        self.drive(id, now, |stream, _| {
            if stream.owes_reset() {
                stream.abort(Error::ConnectionAborted);
            }
        });
    }

    /// After `close`: whether written data is still unacknowledged. A `HANGUP` event tells when that ends.
    pub fn lingers(&self, id: SocketId) -> bool {
        self.saved.connections.get(&id).is_some_and(|connection| connection.state.is_finishing())
    }

    /// As Linux's non-blocking `connect`: for TCP, `InProgress` first, `Already` while it lasts, then
    /// `Ok` or the failure once, then `IsConnected`. A blocking `connect` waits for `WRITE` and calls again.
    pub fn connect(&mut self, now: Moment, id: SocketId, to: SocketAddr) -> Result<()> {
        match self.saved.sockets[id].protocol {
            Protocol::Tcp => self.connect_tcp(now, id, to),
            Protocol::Udp => self.connect_udp(id, to),
        }
    }

    /// `connect` with `AF_UNSPEC`.
    pub fn disconnect(&mut self, now: Moment, id: SocketId) {
        if self.saved.sockets[id].is_listening() {
            self.stop_listening(now, id);
        }
        self.drive(id, now, |stream, _| stream.abort(Error::ConnectionReset));
        self.timing.note_end(id, false);
        self.return_to_requested(id);
        self.saved.finished_by_peer.remove(&id);
        let socket = &mut self.saved.sockets[id];
        if socket.protocol == Protocol::Tcp {
            (socket.role, socket.read_shut, socket.write_shut) = (Role::Unused, false, false);
            self.saved.buffers.consume_incoming(id, usize::MAX);
        }
        self.loop_back(now);
    }

    /// Takes as many bytes as fit, or one whole datagram. TCP ignores `to`.
    pub fn send(&mut self, now: Moment, id: SocketId, bytes: &[u8], to: Option<SocketAddr>) -> Result<usize> {
        if self.saved.sockets[id].protocol == Protocol::Udp {
            return self.send_datagram(now, id, bytes, to, udp::Header::default());
        }
        let sent = self.take_error(id).map_or_else(|| self.send_stream(now, id, bytes, false), Err);
        if sent.is_err() && !self.unsaved.contains_key(&id) {
            self.timing.note_failed_write(id);
        }
        sent
    }

    /// As `send` on a TCP socket, and the last byte that it takes is urgent.
    pub fn send_urgent(&mut self, now: Moment, id: SocketId, bytes: &[u8]) -> Result<usize> {
        self.take_error(id).map_or(Ok(()), Err)?;
        self.send_stream(now, id, bytes, true)
    }

    fn send_stream(&mut self, now: Moment, id: SocketId, bytes: &[u8], is_urgent: bool) -> Result<usize> {
        match self.state(id) {
            State::Established | State::CloseWait => {}
            State::SynSent | State::SynReceived => return Err(Error::WouldBlock),
            _ => return Err(Error::BrokenPipe),
        }
        let taken = bytes.len().min(self.send_room(id));
        if taken > 0 {
            self.take_back_aborted_calls(now, id);
            self.drive(id, now, |stream, _| {
                stream.write(&bytes[..taken]);
                stream.unsaved.exchange.note_write(now);
                if is_urgent {
                    stream.mark_urgent();
                }
            });
            self.timing.note_write(id, None);
        }
        if self.saved.buffers.room_owed(id, self.options(id)) > 0 {
            self.drive(id, now, |stream, _| stream.reconsider_window());
        }
        self.loop_back(now);
        if taken == 0 && !bytes.is_empty() { Err(Error::WouldBlock) } else { Ok(taken) }
    }

    /// The most that `send` would take now, so that the caller need not gather more.
    pub fn send_room(&self, id: SocketId) -> usize {
        let (socket, buffers) = (&self.saved.sockets[id], &self.saved.buffers);
        match socket.protocol {
            Protocol::Tcp => {
                buffers.outgoing_limit(socket.options.send_buffer).saturating_sub(buffers.outgoing(id).len())
            }
            // One more than fits, so that a datagram cut to this length is still refused.
            Protocol::Udp => udp::LONGEST_DATAGRAM + 1,
        }
    }

    pub fn recv(&mut self, now: Moment, id: SocketId, into: &mut [u8]) -> Result<Received> {
        let received = self.peek(id, into)?;
        if received.from.is_some() {
            self.read_datagram(now, id);
        } else {
            self.consume(now, id, received.copied);
        }
        Ok(received)
    }

    /// Up to `most` of what a TCP socket has to read, in place. If there is nothing, `peek` tells why.
    pub fn unread(&self, id: SocketId, most: usize) -> [&[u8]; 2] {
        let buffers = &self.saved.buffers;
        buffers.incoming(id).slices(buffers.passed_over(id, self.options(id)), self.unread_len(id).min(most))
    }

    fn unread_len(&self, id: SocketId) -> usize {
        self.saved.buffers.readable(id, self.options(id))
    }

    /// A read that finds nothing else still goes past an urgent byte.
    pub fn pass_urgent_byte(&mut self, id: SocketId) {
        if self.saved.buffers.passed_over(id, self.options(id)) > 0 {
            self.saved.buffers.consume_incoming(id, 1);
        }
    }

    /// `recv` with `MSG_OOB`, which never waits.
    pub fn recv_urgent(&mut self, id: SocketId, peek: bool) -> Result<u8> {
        match (self.options(id).urgent_inline, peek) {
            (true, _) => Err(Error::Invalid),
            (false, true) => self.saved.buffers.urgent_byte(id),
            (false, false) => self.saved.buffers.take_urgent_byte(id),
        }
    }

    /// `SIOCATMARK`: whether all before the urgent byte has been read.
    pub fn is_at_mark(&self, id: SocketId) -> bool {
        self.saved.buffers.is_at_mark(id)
    }

    /// Whether it is connected to this stack itself.
    pub fn is_internal(&self, id: SocketId) -> bool {
        self.saved.connections.get(&id).is_some_and(|connection| connection.route.is_internal())
    }

    /// Drops bytes that the program has read from a TCP socket.
    pub fn consume(&mut self, now: Moment, id: SocketId, count: usize) {
        if count > 0 {
            let passed_over = self.saved.buffers.passed_over(id, self.options(id));
            self.saved.buffers.consume_incoming(id, passed_over + count);
            let bytes = passed_over + count;
            let intake = self.drive(id, now, |stream, _| {
                stream.note_read(count);
                stream.unsaved.exchange.note_read(bytes, stream.buffers.incoming(id).len())
            });
            self.timing.note_read(now, id, intake.unwrap_or(Intake { bytes, ..Intake::default() }));
            self.loop_back(now);
        }
    }

    /// As `recv`, but leaves the data in place.
    pub fn peek(&mut self, id: SocketId, into: &mut [u8]) -> Result<Received> {
        let of_stream = |copied| Ok(Received { copied, length: copied, from: None, arrival: None });
        let (socket, incoming) = (&self.saved.sockets[id], self.saved.buffers.incoming(id));
        let readable = self.unread_len(id);
        if socket.protocol == Protocol::Tcp && readable > 0 {
            let (passed_over, room) = (self.saved.buffers.passed_over(id, &socket.options), into.len());
            return of_stream(incoming.peek(passed_over, &mut into[..readable.min(room)]));
        }
        let is_for_readers =
            |error| error != Error::BrokenPipe && !self.saved.finished_by_peer.contains_key(&id);
        if socket.error.is_some_and(is_for_readers) {
            return self.take_error(id).map_or(of_stream(0), Err);
        }
        if readable > 0 {
            return Ok(self.peek_datagram(id, into));
        }
        match (socket.protocol, self.state(id)) {
            (_, state) if socket.read_shut || state.peer_has_finished() => {
                self.unsaved.entry(id).and_modify(|unsaved| unsaved.was_read_to_end = true);
                of_stream(0)
            }
            (Protocol::Tcp, State::Closed | State::Listen) => Err(Error::NotConnected),
            _ => Err(Error::WouldBlock),
        }
    }

    pub fn shutdown(&mut self, now: Moment, id: SocketId, how: Shutdown) -> Result<()> {
        let (read, write) = (how != Shutdown::Write, how != Shutdown::Read);
        let state = self.state(id);
        match (self.saved.sockets[id].protocol, state) {
            (_, State::Listen) if !read => {}
            (_, State::Listen | State::SynSent | State::SynReceived) => self.disconnect(now, id),
            (Protocol::Tcp, State::Closed) => {}
            _ => {
                let socket = &mut self.saved.sockets[id];
                socket.read_shut |= read;
                socket.write_shut |= write;
                if write {
                    self.drive(id, now, |stream, _| stream.finish());
                }
                self.loop_back(now);
                self.notify(id, self.readiness(id));
            }
        }
        if state == State::Closed { Err(Error::NotConnected) } else { Ok(()) }
    }

    pub fn local_address(&self, id: SocketId) -> SocketAddr {
        let socket = &self.saved.sockets[id];
        socket.shown(socket.local)
    }

    pub fn peer_address(&self, id: SocketId) -> Result<SocketAddr> {
        let socket = &self.saved.sockets[id];
        let connected = !matches!(self.state(id), State::Closed | State::SynSent);
        socket.peer.filter(|_| connected).map(|peer| socket.shown(peer)).ok_or(Error::NotConnected)
    }

    pub fn options(&self, id: SocketId) -> &Options {
        &self.saved.sockets[id].options
    }

    pub fn set_options(&mut self, now: Moment, id: SocketId, options: Options) {
        let was_ready = self.readiness(id);
        self.saved.sockets[id].options = options;
        self.drive(id, now, |stream, _| stream.reconsider_window());
        self.loop_back(now);
        let news = self.readiness(id) - was_ready;
        if !news.is_empty() {
            self.notify(id, news);
        }
    }

    /// Whether the next call will fail with an error that has come meanwhile.
    pub fn has_error(&self, id: SocketId) -> bool {
        self.saved.sockets[id].error.is_some()
    }

    /// `SO_ERROR`.
    pub fn take_error(&mut self, id: SocketId) -> Option<Error> {
        self.saved.sockets.get(&id)?.error?;
        let error = self.saved.sockets[id].error.take();
        self.saved.complaints.take_exact(id).or(error)
    }

    pub fn info(&self, id: SocketId) -> Info {
        let (socket, buffers) = (&self.saved.sockets[id], &self.saved.buffers);
        let connection = self.saved.connections.get(&id);
        Info {
            protocol: socket.protocol,
            family: socket.family,
            state: self.state(id),
            local: socket.shown(socket.local),
            peer: socket.peer.map(|peer| socket.shown(peer)),
            unread: match socket.protocol {
                Protocol::Udp if !buffers.incoming(id).is_empty() => self.peek_datagram(id, &mut []).length,
                _ => self.unread_len(id),
            },
            unacknowledged: buffers.outgoing(id).len(),
            segment_size: connection.map_or(
                socket.options.max_segment.unwrap_or(self.saved.config.mtu - HEADERS),
                |connection| connection.segment_size,
            ),
            round_trip: self.unsaved.get(&id).map_or(Duration::ZERO, |unsaved| unsaved.round_trip()),
        }
    }

    /// Every socket, with those that no descriptor refers to.
    pub fn sockets(&self) -> impl Iterator<Item = (SocketId, Info)> + '_ {
        self.saved.sockets.keys().map(|id| (*id, self.info(*id)))
    }

    /// In the order of their ids.
    pub fn sockets_from(&self, first: SocketId) -> impl Iterator<Item = (SocketId, Info)> + '_ {
        self.saved.sockets.in_order_from(first).map(|(id, _)| (id, self.info(id)))
    }

    /// What `poll` would say.
    pub fn readiness(&self, id: SocketId) -> Ready {
        let (socket, buffers, state) = (&self.saved.sockets[id], &self.saved.buffers, self.state(id));
        if state == State::Listen {
            let has_ready = self.backlogs.get(&id).is_some_and(|backlog| backlog.has_ready());
            return if has_ready { Ready::READ } else { Ready::empty() };
        }
        let is_tcp = socket.protocol == Protocol::Tcp;
        let read_shut = socket.read_shut || state.peer_has_finished();
        let has_data =
            if is_tcp { buffers.is_readable(id, &socket.options) } else { !buffers.incoming(id).is_empty() };
        let has_room =
            has_room_to_write(buffers.outgoing(id).len(), buffers.outgoing_limit(socket.options.send_buffer));
        let mut ready = Ready::empty();
        ready.set(Ready::READ, read_shut || has_data);
        ready.set(Ready::URGENT, buffers.urgent_byte(id).is_ok());
        ready.set(Ready::READ_HANGUP, read_shut);
        ready.set(Ready::WRITE, !state.is_opening() && (socket.write_shut || has_room));
        ready.set(Ready::HANGUP, (read_shut && socket.write_shut) || (is_tcp && state == State::Closed));
        ready.set(Ready::ERROR, socket.error.is_some() || self.saved.complaints.has_any(id));
        ready
    }

    pub fn has_socket(&self, id: SocketId) -> bool {
        self.saved.sockets.contains_key(&id)
    }

    /// The next socket with news, for wake-ups and edge-triggered polling. Any call that takes `now` may
    /// make events, for any socket, closed ones too. They are not saved: take them all before saving.
    #[inline]
    pub fn next_event(&mut self) -> Option<(SocketId, Ready)> {
        self.events.take()
    }
}
