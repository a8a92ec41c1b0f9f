//! Clients, which back off as Linux does, and time their stalls.

use std::collections::BTreeMap;
use std::time::Duration;

use state::Moment;

use crate::program::PUSH_INTERVAL;
use crate::segment::Segment;
use crate::world::{Event, World};

pub const CLIENTS: usize = 3;
/// This client sends one request, and then only listens.
pub const LISTENER: usize = 2;
const WINDOW: u32 = 4;
const FIRST_TIMEOUT: Duration = Duration::from_millis(230);

#[derive(Default)]
pub struct Client {
    port: u16,
    sent: u32,
    acknowledged: u32,
    received: u32,
    messages: BTreeMap<u32, u64>,
    timeout: Option<(Moment, Duration)>,
    /// Since when it has been owed a message.
    waiting_since: Option<Moment>,
    longest_stall: Duration,
}

impl Client {
    pub fn reconnect(&mut self) {
        *self = Self { port: self.port + 1, ..Self::default() };
    }

    pub fn stall(&self, now: Moment) -> Duration {
        self.longest_stall.max(self.waiting_since.map_or(Duration::ZERO, |since| now - since))
    }

    /// Counts stalls from now on only.
    pub fn restart_timing(&mut self, now: Moment) {
        self.longest_stall = Duration::ZERO;
        self.waiting_since = self.waiting_since.map(|since| since.max(now));
    }

    /// For when the client's own way to a gateway was broken, which no promise covers.
    pub fn stop_backing_off(&mut self, now: Moment) {
        self.timeout = self.timeout.map(|_| (now, FIRST_TIMEOUT));
    }

    fn segment(&self, client: usize, request: Option<u32>) -> Segment {
        let (number, message) = (request.unwrap_or(self.sent), request.map(u64::from));
        Segment { client, port: self.port, number, message, received: self.received, epoch: 0 }
    }
}

impl World {
    pub fn client_turn(&mut self, index: usize) {
        let (now, client) = (self.now, &mut self.clients[index]);
        let mut requests = 0..0;
        if let Some((_, wait)) = client.timeout.filter(|(at, _)| now >= *at) {
            client.timeout = Some((now + wait * 2, wait * 2));
            requests = client.acknowledged..client.sent;
        } else if self.is_loaded && client.sent < if index == LISTENER { 1 } else { client.received + WINDOW }
        {
            requests = client.sent..client.sent + 1;
            client.sent += 1;
            client.timeout.get_or_insert((now + FIRST_TIMEOUT, FIRST_TIMEOUT));
            client.waiting_since.get_or_insert(now);
        }
        for request in requests {
            self.send_from_client(self.clients[index].segment(index, Some(request)));
        }
        let longest = self.setup.think_time * if index == 0 { 1 } else { 4 };
        let pause = self.up_to(longest);
        self.after(pause, Event::ClientTurn(index));
    }

    pub fn client_receives(&mut self, segment: Segment) {
        let (now, client) = (self.now, &mut self.clients[segment.client]);
        if segment.port != client.port {
            return;
        }
        if segment.received > client.acknowledged {
            client.acknowledged = segment.received.min(client.sent);
            client.timeout =
                (client.acknowledged < client.sent).then_some((now + FIRST_TIMEOUT, FIRST_TIMEOUT));
        }
        let Some(message) = segment.message else { return };
        let is_contradicted = *client.messages.entry(segment.number).or_insert(message) != message;
        while client.messages.contains_key(&client.received) {
            client.received += 1;
            client.longest_stall = client.stall(now);
            client.waiting_since = match segment.client {
                LISTENER => Some(now + PUSH_INTERVAL),
                _ => (client.received < client.sent).then_some(now),
            };
            self.summary.answers += 1;
        }
        let acknowledgement = client.segment(segment.client, None);
        self.send_from_client(acknowledgement);
        if is_contradicted {
            self.oracle.fail(format!("client {} got two different answers", segment.client));
        }
    }
}
