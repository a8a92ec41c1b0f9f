//! The stack's tables, and the one way in which anything acts on a connection: [`Stack::drive`].

use std::collections::{BTreeSet, VecDeque};
use std::net::Ipv4Addr;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use state::{Deadlines, LoadError, Map, Moment, Queues, RecordSink, RecordSource, Saved, Single};

use crate::aborted_calls::AbortedCalls;
use crate::buffers::Buffers;
use crate::complaints::{COMPLAINT_BYTES, Complaints};
use crate::connection::{Connection, Ending, Histories, Stream, Unsaved};
use crate::cookies::Cookies;
use crate::events::Events;
use crate::fragments::Fragments;
use crate::network::Outbox;
use crate::opening::Backlog;
use crate::packet::Route;
use crate::path_mtus::PathMtus;
use crate::provenance::Provenance;
use crate::socket::{Owner, Socket};
use crate::time_wait::{Ended, TimeWait};
use crate::timing::Timing;
use crate::{Counters, Error, IpOptions, Mark, Protocol, Ready, SocketId, State};

/// The least that every IPv4 host takes.
pub(crate) const LEAST_MTU: u16 = 576;
/// What each takes with its entries in the indexes, in trees that are half full.
const SOCKET_BYTES: usize = 2 * size_of::<Socket>() + 64;
const CONNECTION_BYTES: usize = 2 * (size_of::<Connection>() + size_of::<Unsaved>() + size_of::<Route>());
/// The same for an ended connection or a cookie.
const MEMORY_BYTES: usize = 128;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Config {
    pub address: Ipv4Addr,
    /// The largest IP packet that `transmit` makes.
    pub mtu: u16,
    /// Random bytes, from which sequence numbers and ports derive.
    pub secret: [u8; 32],
}

state::saved! {
    pub(crate) struct Tables {
        pub config: Single<Config, 96>,
        last_id: Single<SocketId, 97>,
        pub sockets: Map<SocketId, Socket, 98>,
        /// Apart from their sockets, since they change with every packet.
        pub connections: Map<SocketId, Connection, 99>,
        /// Sockets whose connection failed after the peer's FIN. That is news only to a writer.
        pub finished_by_peer: Map<SocketId, (), 110>,
        histories: Histories,
        /// The connections that have timestamps, each with [its first echo](Unsaved::first_echo).
        pub timestamps: Map<SocketId, u32, 155>,
        pub ip_options: Map<SocketId, IpOptions, 117>,
        pub arrivals: Queues<SocketId, 118>,
        pub complaints: Complaints,
        pub buffers: Buffers,
        pub time_wait: TimeWait,
        pub cookies: Cookies,
        pub provenance: Provenance,
    }
}

/// All of a service's TCP and UDP.
pub struct Stack {
    pub(crate) saved: Tables,

    pub(crate) unsaved: FxHashMap<SocketId, Unsaved>,
    pub(crate) routes: FxHashMap<Route, SocketId>,
    /// Sockets with a port of their own, which accepted connections don't have.
    pub(crate) ports: BTreeSet<(Protocol, u16, SocketId)>,
    pub(crate) local_ports: std::ops::RangeInclusive<u16>,
    pub(crate) backlogs: FxHashMap<SocketId, Backlog>,
    pub(crate) orphans: usize,
    pub(crate) timers: Deadlines<SocketId>,
    pub(crate) events: Events,

    /// Connections with output for the next cut.
    pub(crate) due: BTreeSet<SocketId>,
    /// Connections with output for this stack itself.
    pub(crate) due_internally: BTreeSet<SocketId>,
    pub(crate) outbox: Outbox,
    /// See [`Stack::wants_cut`].
    pub(crate) has_silent_change: bool,
    pub(crate) last_mark: Mark,
    /// Connections whose timers wait for a release.
    pub(crate) held: VecDeque<(Mark, SocketId)>,
    pub(crate) fragments: Fragments,
    pub(crate) path_mtus: PathMtus,
    pub(crate) refusals: crate::icmp::Refusals,
    /// When this machine took over, or was last cut off.
    pub(crate) resumed: Moment,
    pub(crate) is_cut_off: bool,
    pub(crate) is_input_delayed: bool,
    pub(crate) allows_timestamps: bool,
    /// As of the last [`Stack::send_owed_resets`].
    pub(crate) has_recent_resets: bool,
    aborted_calls: AbortedCalls,
    pub(crate) counters: Counters,
    pub(crate) timing: Timing,
}

/// It has no footprint, since peers decide much of its size: see [`Stack::bytes_held`].
impl Saved for Stack {
    fn save_changes(&mut self, sink: &mut dyn RecordSink) {
        self.saved.save_changes(sink);
    }

    fn sample(&self, sampler: &mut state::Sampler) {
        self.saved.sample(sampler);
    }

    fn load(source: &dyn RecordSource) -> Result<Self, LoadError> {
        let mut stack = Self::around(Tables::load(source)?);
        stack.saved.time_wait.rebuild();
        stack.saved.cookies.rebuild();
        if !stack.saved.connections.keys().all(|id| stack.saved.sockets.contains_key(id)) {
            return Err(LoadError::Inconsistent("a connection has no socket"));
        }
        stack.unsaved.reserve(stack.saved.connections.len());
        stack.routes.reserve(stack.saved.connections.len());
        for id in stack.saved.sockets.keys().copied().collect::<Vec<_>>() {
            stack.index(id);
        }
        Ok(stack)
    }

    fn unsaved_bytes(&self) -> u64 {
        self.saved.unsaved_bytes()
    }
}

impl Stack {
    pub fn new(config: Config) -> Self {
        Self::around(Tables {
            config: Single::new(Config { mtu: config.mtu.max(LEAST_MTU), ..config }),
            last_id: Single::default(),
            sockets: Map::default(),
            connections: Map::default(),
            finished_by_peer: Map::default(),
            histories: Map::default(),
            timestamps: Map::default(),
            ip_options: Map::default(),
            arrivals: Queues::default(),
            complaints: Complaints::default(),
            buffers: Buffers::default(),
            time_wait: TimeWait::default(),
            cookies: Cookies::default(),
            provenance: Provenance::default(),
        })
    }

    fn around(saved: Tables) -> Self {
        Self {
            saved,
            unsaved: FxHashMap::default(),
            routes: FxHashMap::default(),
            ports: BTreeSet::new(),
            local_ports: crate::ports::USUAL_LOCAL_PORTS,
            backlogs: FxHashMap::default(),
            orphans: 0,
            timers: Deadlines::default(),
            events: Events::default(),
            due: BTreeSet::new(),
            due_internally: BTreeSet::new(),
            outbox: Outbox::default(),
            last_mark: Mark(0),
            held: VecDeque::new(),
            fragments: Fragments::default(),
            path_mtus: PathMtus::default(),
            refusals: Default::default(),
            has_silent_change: false,
            aborted_calls: AbortedCalls::default(),
            resumed: Moment(0),
            is_cut_off: false,
            is_input_delayed: false,
            allows_timestamps: false,
            has_recent_resets: false,
            counters: Counters::default(),
            timing: Timing::default(),
        }
    }

    /// New connections with the outside may have timestamps from now on. Call it, also after each load, once no release
    /// can take over that would send their segments without: a peer may drop those.
    pub fn allow_timestamps(&mut self) {
        self.allows_timestamps = true;
    }

    pub fn address(&self) -> Ipv4Addr {
        self.saved.config.address
    }

    pub fn mtu(&self) -> u16 {
        self.saved.config.mtu
    }

    /// How many bytes all sockets' readers have taken, and how many have come for them.
    pub fn input_progress(&self) -> std::ops::Range<u64> {
        self.saved.buffers.input_progress()
    }

    /// Those that the program has not closed, accepted or not.
    pub fn open_connections(&self) -> usize {
        self.routes.len().saturating_sub(self.orphans)
    }

    /// If a socket has been read since the last call: whether the last has a large part of all that is unread.
    pub fn take_last_read(&mut self) -> Option<bool> {
        self.saved.buffers.take_last_read()
    }

    /// About how much memory the stack takes, whoever made it do so. This costs a few additions.
    pub fn bytes_held(&self) -> usize {
        let saved = &self.saved;
        let sockets = saved.sockets.len() * SOCKET_BYTES + saved.connections.len() * CONNECTION_BYTES;
        let memories = (saved.time_wait.len() + saved.cookies.len()) * MEMORY_BYTES;
        let complaints = saved.complaints.len() * COMPLAINT_BYTES;
        sockets + memories + complaints + saved.buffers.bytes_held() + self.outbox.bytes_held()
    }

    /// A number that no outsider can predict, and that differs with the inputs.
    pub(crate) fn unguessable(&self, id: SocketId, now: Moment) -> u32 {
        let input = [id.0.to_le_bytes(), now.0.to_le_bytes()];
        let [a, b, c, d, ..] =
            *blake3::keyed_hash(&self.saved.config.secret, input.as_flattened()).as_bytes();
        u32::from_le_bytes([a, b, c, d])
    }

    pub(crate) fn add_socket(&mut self, socket: Socket) -> SocketId {
        self.saved.last_id.0 += 1;
        let id = *self.saved.last_id;
        self.saved.sockets.insert(id, socket);
        id
    }

    /// Enters a loaded socket in the indexes.
    fn index(&mut self, id: SocketId) {
        self.saved.buffers.count(id);
        let socket = &self.saved.sockets[id];
        if socket.holds_port {
            self.ports.insert((socket.protocol, socket.local.port(), id));
        }
        match socket.owner {
            Owner::Program => {}
            Owner::Listener(listener) => {
                let half_open =
                    self.state(id) == State::SynReceived || socket.options.defer_accept_seconds > 0;
                let backlog = self.backlogs.entry(listener).or_default();
                if half_open { backlog.insert_half_open(id) } else { backlog.insert_ready(id, Moment(0)) }
            }
            Owner::Nobody => self.orphans += 1,
        }
        if self.saved.connections.contains_key(&id) {
            self.index_connection(id, Moment(0));
        }
    }

    pub(crate) fn index_connection(&mut self, id: SocketId, now: Moment) {
        let connection = &self.saved.connections[id];
        self.routes.insert(connection.route, id);
        let mut unsaved = Unsaved::new(id, connection, &self.saved.buffers);
        unsaved.history = self.saved.histories.get(&id).copied().unwrap_or(unsaved.history);
        unsaved.first_echo = self.saved.timestamps.get(&id).copied();
        self.unsaved.insert(id, unsaved);
        self.drive(id, now, |stream, _| stream.reconsider_window());
    }

    /// Removes a socket that has no connection.
    pub(crate) fn remove_socket(&mut self, id: SocketId) {
        self.timing.note_end(id, true);
        self.release_port(id);
        self.saved.finished_by_peer.remove(&id);
        self.saved.complaints.clear(id);
        self.saved.complaints.take_exact(id);
        if self.saved.ip_options.remove(&id).is_some() {
            self.saved.arrivals.clear(id);
        }
        self.saved.buffers.consume_incoming(id, usize::MAX);
        match self.saved.sockets.remove(&id).map(|socket| socket.owner) {
            Some(Owner::Listener(listener)) => self.backlogs.entry(listener).or_default().remove(id),
            Some(Owner::Nobody) => self.orphans -= 1,
            Some(Owner::Program) | None => {}
        }
    }

    pub(crate) fn state(&self, id: SocketId) -> State {
        if let Some(connection) = self.saved.connections.get(&id) {
            return connection.state;
        }
        match &self.saved.sockets[id] {
            socket if socket.is_listening() => State::Listen,
            Socket { protocol: Protocol::Udp, peer: Some(_), .. } => State::Established,
            _ => State::Closed,
        }
    }

    pub(crate) fn notify(&mut self, id: SocketId, news: Ready) {
        self.events.add(id, news);
    }

    /// Reads a connection's rows, so that they wait for memory together and not in turn.
    pub(crate) fn fetch(&self, id: SocketId) {
        std::hint::black_box((
            self.saved.connections.get(&id).copied(),
            self.saved.sockets.get(&id).map(|it| (it.owner, it.options.defer_accept_seconds)),
            self.unsaved.get(&id).map(|it| (it.deadline, it.history, it.round_trip())),
            self.saved.buffers.outgoing(id).len(),
        ));
    }

    /// Acts on a socket's connection, if it has one, and then sees to what follows: its record, its
    /// timer, its output, news for the program, and its end.
    pub(crate) fn drive<T>(
        &mut self,
        id: SocketId,
        now: Moment,
        act: impl FnOnce(&mut Stream, &mut Outbox) -> T,
    ) -> Option<T> {
        let before = self.saved.connections.get(&id)?;
        let was_opening = before.state.is_opening();
        let socket = &self.saved.sockets[id];
        let (owner, deferral) = (socket.owner, socket.options.defer_accept_seconds);
        let mut stream = Stream {
            id,
            now,
            resumed: self.resumed,
            is_input_delayed: self.is_input_delayed,
            socket,
            connection: *before,
            unsaved: self.unsaved.get_mut(&id)?,
            buffers: &mut self.saved.buffers,
            news: Ready::empty(),
            ending: None,
        };
        let result = act(&mut stream, &mut self.outbox);
        if stream.ending.is_none() && stream.owes_reset() {
            stream.wind_up();
        }
        if stream.ending.is_some() {
            stream.take_kept_back();
        } else if socket.has_aborted_call() {
            self.aborted_calls.insert(before.route.peer, id);
        }
        if matches!(stream.ending, Some(Ending::Orderly | Ending::Aborted(_))) {
            // The last ACK, or data that Linux would have sent before the reset.
            stream.output(self.last_mark, &mut |segment| self.outbox.push_segment(before.route, segment));
        }

        let deadline = if stream.ending.is_none() { stream.next_deadline() } else { None };
        let (after, news, ending) = (&stream.connection, stream.news, stream.ending);
        let deferred_until = match owner {
            Owner::Listener(listener) if deferral > 0 && ending.is_none() && after.is_silent() => {
                let until = after.last_active + Duration::from_secs(deferral.into());
                Some(until)
                    .filter(|_| now < until && self.backlogs.get(&listener).is_some_and(Backlog::may_defer))
            }
            _ => None,
        };
        let deadline = deadline.into_iter().chain(deferred_until).min();
        let is_held_back =
            after.state == State::SynSent && self.aborted_calls.holds_back(after.route.peer, id);
        let is_due = ending.is_none() && stream.has_output() && !is_held_back;
        if std::mem::replace(&mut stream.unsaved.is_due, is_due) != is_due {
            let due = if after.route.is_internal() { &mut self.due_internally } else { &mut self.due };
            if is_due {
                due.insert(id)
            } else {
                due.remove(&id)
            };
        }
        if std::mem::replace(&mut stream.unsaved.deadline, deadline) != deadline {
            self.timers.set(id, &mut stream.unsaved.timer, deadline);
        }
        let first = stream.unsaved.first_echo;
        if was_opening && self.saved.timestamps.get(&id) != first.as_ref() {
            match first {
                Some(first) => drop(self.saved.timestamps.insert(id, first)),
                None => drop(self.saved.timestamps.remove(&id)),
            }
        }
        if after != before {
            self.saved.connections[id] = *after;
            stream.unsaved.history.save(id, after, &mut self.saved.histories);
        }

        match owner {
            Owner::Listener(_) if after.state.is_opening() || deferred_until.is_some() => {}
            Owner::Listener(listener) if was_opening || deferral > 0 => {
                if deferral > 0 {
                    self.saved.sockets[id].options.defer_accept_seconds = 0;
                }
                self.backlogs.entry(listener).or_default().insert_ready(id, now);
                self.notify(listener, Ready::READ);
            }
            Owner::Program | Owner::Nobody if !news.is_empty() => self.notify(id, news),
            _ => {}
        }
        if let Some(ending) = ending {
            self.end_connection(id, now, ending);
        }
        if self.saved.buffers.take_relief() {
            self.wake_writers();
        }
        Some(result)
    }

    /// Precedes a write. See [`AbortedCalls`].
    pub(crate) fn take_back_aborted_calls(&mut self, now: Moment, id: SocketId) {
        if self.aborted_calls.is_empty() {
            return;
        }
        let pooled = self.saved.connections.get(&id).filter(|it| it.has_been_used());
        let Some(peer) = pooled.map(|it| it.route.peer) else { return };
        while let Some(aborted) = self.aborted_calls.first(peer) {
            self.drive(aborted, now, |stream, _| stream.abort(Error::ConnectionAborted));
        }
    }

    /// Their buffers have grown again, and a peer that isn't reading yet sends no ACK that would say so.
    fn wake_writers(&mut self) {
        for id in Vec::from_iter(self.saved.connections.keys().copied()) {
            if !self.saved.buffers.outgoing(id).is_empty() && self.readiness(id).contains(Ready::WRITE) {
                self.notify(id, Ready::WRITE);
            }
        }
    }

    fn end_connection(&mut self, id: SocketId, now: Moment, ending: Ending) {
        let Some(connection) = self.saved.connections.remove(&id) else { return };
        let route = connection.route;
        self.unsaved.remove(&id);
        self.routes.remove(&route);
        self.saved.buffers.end_connection(id);
        self.saved.provenance.remove(id);
        self.saved.histories.remove(&id);
        self.saved.timestamps.remove(&id);
        for next in self.aborted_calls.remove(route.peer, id) {
            self.drive(next, now, |_, _| ());
        }

        let (next_seq, next_ack) = (connection.next_seq(), connection.next_ack());
        let ended = |last_ack| Ended { at: now, peer_isn: connection.peer_isn, next_seq, last_ack };
        let error = match ending {
            Ending::Orderly => {
                self.saved.time_wait.insert(route, ended(Some(next_ack)), self.resumed);
                None
            }
            Ending::ResetByPeer(error) => {
                if !connection.state.is_opening() {
                    self.saved.time_wait.insert(route, ended(None), self.resumed);
                    self.has_silent_change |= !route.is_internal();
                }
                Some(error)
            }
            Ending::Aborted(error) => {
                let socket = &self.saved.sockets[id];
                let takes_back = socket.has_aborted_call() || socket.holds_port && error == Error::TimedOut;
                self.reset_peer(now, &connection, takes_back);
                Some(error)
            }
            Ending::Abandoned(error) => Some(error),
        };

        if error.is_some() && connection.state.peer_has_finished() {
            self.saved.finished_by_peer.insert(id, ());
        }
        let socket = &mut self.saved.sockets[id];
        (socket.read_shut, socket.write_shut, socket.error) = (true, true, error);
        match socket.owner {
            Owner::Program => self.notify(id, self.readiness(id)),
            Owner::Listener(_) if connection.state.is_opening() => self.remove_socket(id),
            // As on Linux, it is still accepted, and the program learns of its end by reading.
            Owner::Listener(_) => {}
            Owner::Nobody => {
                self.remove_socket(id);
                self.notify(id, Ready::HANGUP);
            }
        }
    }
}
