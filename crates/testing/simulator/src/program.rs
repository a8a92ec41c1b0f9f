//! The service's program. It answers each request with a random number, so no two histories look alike.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rand::Rng;
use state::Moment;

use crate::client::{CLIENTS, LISTENER};
use crate::segment::Segment;

pub const TICK: Duration = Duration::from_millis(100);
/// How often the listener is sent a message that it didn't ask for.
pub const PUSH_INTERVAL: Duration = Duration::from_millis(400);
const FIRST_TIMEOUT: Duration = Duration::from_millis(200);
const LAST_TIMEOUT: Duration = Duration::from_secs(60);

/// What an epoch saves.
#[derive(Clone, Default)]
pub struct State([Connection; CLIENTS]);

#[derive(Clone, Default)]
struct Connection {
    port: u16,
    is_open: bool,
    received: u32,
    out_of_order: BTreeSet<u32>,
    acknowledged: u32,
    unacknowledged: VecDeque<u64>,
}

pub struct Program {
    pub state: State,
    pub is_dirty: bool,
    pub output: Vec<Segment>,
    /// When each connection's messages are sent again, and the wait before that.
    timeouts: [Option<(Moment, Duration)>; CLIENTS],
    next_push: Moment,
}

impl Program {
    /// Like the real kernel, a restored program sends again at once whatever may have been lost.
    pub fn restore(now: Moment, mut state: State, reset: bool) -> Self {
        state.0.iter_mut().for_each(|connection| connection.is_open &= !reset);
        let mut program =
            Self { state, is_dirty: true, output: Vec::new(), timeouts: Default::default(), next_push: now };
        (0..CLIENTS).for_each(|client| program.send_again(now, client, FIRST_TIMEOUT));
        program
    }

    pub fn deliver(&mut self, now: Moment, segment: Segment, random: &mut impl Rng) {
        let client = segment.client;
        let connection = &mut self.state.0[client];
        if segment.port > connection.port {
            *connection = Connection { port: segment.port, is_open: true, ..Connection::default() };
        }
        if segment.port != connection.port || !connection.is_open {
            return;
        }
        while connection.acknowledged < segment.received && connection.unacknowledged.pop_front().is_some() {
            connection.acknowledged += 1;
            self.timeouts[client] = Some((now + FIRST_TIMEOUT, FIRST_TIMEOUT));
        }
        if segment.message.is_none() {
            return;
        }
        connection.out_of_order.extend(Some(segment.number).filter(|number| *number >= connection.received));
        let before = connection.received;
        while connection.out_of_order.remove(&connection.received) {
            connection.received += 1;
        }
        match connection.received - before {
            0 => self.emit(client, None),
            requests => (0..requests).for_each(|_| self.send(now, client, random.random())),
        }
    }

    /// As in the real kernel, a timer runs only from the release of what it times.
    pub fn note_held(&mut self, now: Moment) {
        self.timeouts.iter_mut().flatten().for_each(|(at, wait)| *at = now + *wait);
    }

    pub fn tick(&mut self, now: Moment, pushes: bool, random: &mut impl Rng) {
        for client in 0..CLIENTS {
            if let Some((_, wait)) = self.timeouts[client].take_if(|(at, _)| now >= *at)
                && !self.state.0[client].unacknowledged.is_empty()
            {
                self.send_again(now, client, (wait * 2).min(LAST_TIMEOUT));
            }
        }
        let listener = &self.state.0[LISTENER];
        if pushes && listener.is_open && listener.unacknowledged.is_empty() && now >= self.next_push {
            self.next_push = now + (PUSH_INTERVAL - TICK);
            self.send(now, LISTENER, random.random());
        }
    }

    fn send(&mut self, now: Moment, client: usize, message: u64) {
        let connection = &mut self.state.0[client];
        connection.unacknowledged.push_back(message);
        let newest = connection.unacknowledged.len() - 1;
        self.timeouts[client].get_or_insert((now + FIRST_TIMEOUT, FIRST_TIMEOUT));
        self.emit(client, Some(newest));
    }

    fn send_again(&mut self, now: Moment, client: usize, wait: Duration) {
        let connection = &self.state.0[client];
        if connection.is_open {
            (0..connection.unacknowledged.len())
                .map(Some)
                .chain([None])
                .for_each(|nth| self.emit(client, nth));
            self.timeouts[client] = Some((now + wait, wait));
        }
    }

    /// Sends the `nth` unacknowledged message, or a bare acknowledgement.
    fn emit(&mut self, client: usize, nth: Option<usize>) {
        let connection = &self.state.0[client];
        self.is_dirty = true;
        self.output.push(Segment {
            client,
            port: connection.port,
            number: connection.acknowledged + nth.unwrap_or(connection.unacknowledged.len()) as u32,
            message: nth.map(|nth| connection.unacknowledged[nth]),
            received: connection.received,
            epoch: 0,
        });
    }
}
