//! Clients, which check their answers and time their stalls.
//!
//! Three are patient, and keep one connection for good. The others take part only in some runs, and reset theirs.

mod host;

use std::collections::VecDeque;
use std::net::SocketAddrV4;
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use rand::seq::IteratorRandom;
use state::Moment;
use wire::packet::Headers;

use self::host::{Host, Port};
use crate::edge::{GATEWAYS, home_gateway};
use crate::packets::{self, PUSH, UNTIL_END};
use crate::program::PUSH_INTERVAL;
use crate::requests::RequestId;
use crate::world::{Event, World};

pub const MOST_CLIENTS: usize = 14;
/// This client sends one request, and then only listens.
pub const LISTENER: usize = 2;
const WINDOW: usize = 4;
/// A client that aborts keeps so many connections, so that it can write again while no handshake gets through.
const POOL: usize = 4;
const ENDED: &str = "saw its connection end";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Manner {
    /// It has several requests under way.
    Patient,
    Listening,
    /// It has one. After this long it resets that connection, and writes again on another.
    Impatient(Duration),
    /// It sends a last request and a reset together.
    Parting,
}

pub struct Client {
    number: usize,
    pub manner: Manner,
    /// The longest time between its turns.
    think_time: Duration,
    /// It sends no new request meanwhile.
    pub is_quiet: bool,
    /// Its requests reach the gateways in fragments.
    pub sends_fragments: bool,
    /// It sends a request's bytes as soon as a connection is open, and its FIN when it makes that request.
    pub half_closes: bool,
    begun: VecDeque<(RequestId, Port)>,
    /// Its resets take the other gateway, if the two share their clients.
    pub sprays: bool,
    host: Host,
    ports: Vec<Port>,
    /// The program's, as far as anyone had seen when it opened its first connection.
    phase: u32,
    /// How many requests it has made that wait for a connection to open.
    unsent: usize,
    has_asked: bool,
    /// Each with its connection, and the time when it was sent.
    unanswered: VecDeque<(RequestId, Port, Moment)>,
    /// Since when it has been owed a message.
    waiting_since: Option<Moment>,
    longest_stall: Duration,
    pub last_abort: Moment,
    wake_at: Option<Moment>,
}

impl Client {
    fn new(number: usize, manner: Manner, think_time: Duration, secret: [u8; 32]) -> Self {
        Self {
            number,
            manner,
            think_time,
            is_quiet: false,
            sends_fragments: false,
            half_closes: false,
            begun: VecDeque::new(),
            sprays: false,
            host: Host::new(number, secret),
            ports: Vec::new(),
            phase: 0,
            unsent: 0,
            has_asked: false,
            unanswered: VecDeque::new(),
            waiting_since: None,
            longest_stall: Duration::ZERO,
            last_abort: Moment::default(),
            wake_at: None,
        }
    }

    pub fn stall(&self, now: Moment) -> Duration {
        self.longest_stall.max(self.waiting_since.map_or(Duration::ZERO, |since| now - since))
    }

    /// Counts stalls from now on only.
    pub fn restart_timing(&mut self, now: Moment) {
        self.longest_stall = Duration::ZERO;
        self.waiting_since = self.waiting_since.map(|since| since.max(now));
    }

    pub fn has_waited_since(&self, moment: Moment) -> bool {
        self.waiting_since.is_some_and(|since| since <= moment)
    }

    pub fn is_connected(&self) -> bool {
        self.ports.iter().any(|port| self.host.is_open(*port))
    }

    /// For when the client's own way to a gateway was broken, which no promise covers.
    pub fn stop_backing_off(&mut self, now: Moment) {
        self.host.stop_backing_off(now);
    }

    fn aborts(&self) -> bool {
        matches!(self.manner, Manner::Impatient(_) | Manner::Parting)
    }

    fn abort(&mut self, now: Moment, port: Port) {
        self.ports.retain(|it| *it != port);
        self.begun.retain(|(_, it)| *it != port);
        self.host.abort(now, port);
    }

    /// Returns how many answers it has read, or what was wrong with one.
    fn read(&mut self, now: Moment, port: Port) -> Result<u64, &'static str> {
        let mut count = 0;
        while let Some(request) = self.host.read(now, port).map_err(|_| ENDED)? {
            if request != PUSH && self.unanswered.pop_front().is_none_or(|(asked, ..)| asked != request) {
                return Err("got an answer out of turn");
            }
            (self.longest_stall, count) = (self.stall(now), count + 1);
            self.waiting_since = match self.manner {
                Manner::Listening => Some(now + PUSH_INTERVAL),
                _ => (!self.unanswered.is_empty()).then_some(now),
            };
            if self.half_closes {
                self.abort(now, port);
                break;
            }
        }
        Ok(count)
    }
}

impl World {
    pub fn add_client(&mut self, manner: Manner, think_time: Duration) {
        let number = self.clients.len();
        self.clients.push(Client::new(number, manner, think_time, self.random.random()));
        self.after(Duration::ZERO, Event::ClientTurn(number));
    }

    /// They forget their connections, as they must when those are not to go on.
    pub fn reconnect_clients(&mut self) {
        (0..self.clients.len()).for_each(|index| self.reconnect(index));
    }

    fn reconnect(&mut self, index: usize) {
        let Client { number, manner, think_time, is_quiet, .. } = self.clients[index];
        self.clients[index] =
            Client { is_quiet, ..Client::new(number, manner, think_time, self.random.random()) };
    }

    /// It resets its connections, and sends nothing more.
    pub fn dismiss_client(&mut self, index: usize) {
        let client = &mut self.clients[index];
        client.ports.clone().into_iter().for_each(|port| client.abort(self.now, port));
        (client.is_quiet, client.unsent, client.waiting_since) = (true, 0, None);
        self.flush_client(index);
    }

    pub fn client_turn(&mut self, index: usize) {
        let (now, client) = (self.now, &mut self.clients[index]);
        if let Manner::Impatient(timeout) = client.manner
            && let Some((request, port, _)) =
                client.unanswered.pop_front_if(|(.., sent)| now >= *sent + timeout)
        {
            client.abort(now, port);
            client.last_abort = now;
            self.requests.note_aborted(request, now);
            self.trace(format_args!("client {index} aborts request {}", request.0));
            // It may write again only at its next turn.
            if self.random.random() {
                self.ask(index);
            }
        } else if !client.host.repeat(now) || client.aborts() {
            self.ask(index);
        }
        self.flush_client(index);
        // Scripts change the setup's time.
        let longest = match self.clients[index].manner {
            Manner::Patient | Manner::Listening => self.setup.think_time * if index == 0 { 1 } else { 4 },
            _ => self.clients[index].think_time,
        };
        let pause = self.up_to(longest);
        self.after(pause, Event::ClientTurn(index));
    }

    /// Makes a request, if the client has room for one.
    fn ask(&mut self, index: usize) {
        let (now, client) = (self.now, &mut self.clients[index]);
        let under_way = client.unanswered.len() + client.unsent;
        if !self.is_loaded || client.is_quiet {
            client.waiting_since = client.waiting_since.filter(|_| !client.aborts() || under_way > 0);
            return;
        }
        if client.ports.is_empty() {
            client.phase = self.oracle.phase();
        }
        while client.ports.len() < if client.aborts() { POOL } else { 1 } {
            let may_choose = client.aborts() && self.setup.shared_gateways;
            let gateway =
                if may_choose { self.random.random_range(0..GATEWAYS) } else { home_gateway(index) };
            client.ports.push(client.host.connect(now, gateway));
        }
        let has_room = match client.manner {
            Manner::Patient => under_way < WINDOW,
            Manner::Listening => !client.has_asked,
            Manner::Impatient(_) | Manner::Parting => under_way == 0,
        };
        if has_room {
            (client.unsent, client.has_asked) = (client.unsent + 1, true);
            client.waiting_since.get_or_insert(now);
            self.send_requests(index);
        }
    }

    fn begin_requests(&mut self, index: usize) {
        let Client { host, ports, begun, unanswered, .. } = &mut self.clients[index];
        for &port in &*ports {
            let is_used = begun.iter().any(|it| it.1 == port) || unanswered.iter().any(|it| it.1 == port);
            if host.is_open(port) && !is_used {
                let request = self.requests.add(self.now);
                host.send(self.now, port, RequestId(request.0 | UNTIL_END));
                begun.push_back((request, port));
            }
        }
    }

    /// Returns it, with the connection that it has taken, unless none is open.
    fn send_request(&mut self, index: usize) -> Option<(RequestId, Port)> {
        let (now, client) = (self.now, &mut self.clients[index]);
        if client.half_closes {
            let (request, port) = client.begun.pop_front()?;
            client.host.end(now, port);
            self.requests.note_ended(request, now, SocketAddrV4::new(packets::client_address(index), port));
            return Some((request, port));
        }
        let port =
            *client.ports.iter().filter(|port| client.host.is_open(**port)).choose(&mut self.random)?;
        let request = self.requests.add(now);
        client.host.send(now, port, request);
        Some((request, port))
    }

    fn send_requests(&mut self, index: usize) {
        if self.clients[index].half_closes {
            self.begin_requests(index);
        }
        while self.clients[index].unsent > 0
            && let Some((request, port)) = self.send_request(index)
        {
            let (now, client) = (self.now, &mut self.clients[index]);
            client.unsent -= 1;
            if client.manner == Manner::Parting {
                client.abort(now, port);
                (client.longest_stall, client.waiting_since) = (client.stall(now), None);
                self.requests.note_aborted(request, now);
                self.last_requests.push(request);
            } else {
                client.unanswered.push_back((request, port, now));
            }
            self.trace(format_args!("client {index} sends request {} from port {port}", request.0));
        }
    }

    pub fn client_receives(&mut self, index: usize, packet: Bytes) {
        let (Some(headers), Some(client)) = (Headers::of(&packet), self.clients.get_mut(index)) else {
            return;
        };
        let port = headers.destination.port();
        let outcome = match client.host.receive(self.now, &packet, headers) {
            false => Err("got two different answers"),
            true if client.ports.contains(&port) => client.read(self.now, port),
            true => Ok(0),
        };
        match outcome {
            Ok(count) => self.summary.answers += count,
            // The program has ended since, or had not yet started again.
            Err(ENDED)
                if self.oracle.phase() > client.phase.max(1)
                    || client.phase > 0 && client.phase.is_multiple_of(2) =>
            {
                self.reconnect(index)
            }
            Err(wrong) => {
                self.oracle.fail(format!("client {index} {wrong}"));
                self.reconnect(index);
            }
        }
        self.send_requests(index);
        self.flush_client(index);
    }

    pub fn wake_client(&mut self, index: usize) {
        if self.clients[index].wake_at.take_if(|at| self.now >= *at).is_some() {
            self.flush_client(index);
        }
    }

    fn flush_client(&mut self, index: usize) {
        let host = &mut self.clients[index].host;
        host.advance(self.now);
        for (port, packet) in std::mem::take(&mut host.output) {
            let route = self.clients[index].host.routes.get(&port).copied();
            let is_reset = || Headers::of(&packet).and_then(|it| it.tcp).is_some_and(|it| it.reset);
            let strays = self.clients[index].sprays && self.setup.shared_gateways && is_reset();
            self.send_from_client(
                (route.unwrap_or(home_gateway(index)) + usize::from(strays)) % GATEWAYS,
                packet,
            );
        }
        let Client { host, wake_at, .. } = &self.clients[index];
        self.clients[index].wake_at = self.wake_earlier(*wake_at, host.deadline(), Event::WakeClient(index));
    }
}

/// Whom a packet from the service is for.
pub fn addressee(headers: &Headers) -> Option<usize> {
    packets::client_at(*headers.destination.ip())
}
