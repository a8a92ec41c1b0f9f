//! Links between machines and gateways. In fair weather they are quick and keep order.

use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use state::Moment;
use wire::{GatewayId, ServiceId};

use crate::edge::GATEWAYS;
use crate::machine::MACHINES;
use crate::world::{Event, World};

/// Machines, and then gateways.
pub const HOSTS: usize = MACHINES + GATEWAYS;

#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub loss: f64,
    pub duplication: f64,
    /// The share of messages that are late, each by up to `delay`.
    pub lateness: f64,
    pub delay: Duration,
}

#[derive(Default)]
pub struct Network {
    /// By sender and receiver.
    pub cut: [[bool; HOSTS]; HOSTS],
    pub weather: Weather,
    /// What each gateway's place adds to every message between it and a machine.
    pub distances: [Duration; GATEWAYS],
    /// What a queue adds to every message from it.
    pub queues: [Duration; GATEWAYS],
    busy_until: [[Moment; HOSTS]; HOSTS],
    pub messages: u64,
}

impl Network {
    /// What any message from that gateway takes beyond a usual hop.
    pub fn way_from(&self, gateway: usize) -> Duration {
        self.distances[gateway] + self.queues[gateway]
    }
}

#[derive(Clone)]
pub struct Datagram {
    pub service: ServiceId,
    pub from: usize,
    pub to: usize,
    /// The gateway that it is sealed for. One that takes that one's place can't open it.
    pub gateway: Option<GatewayId>,
    pub bytes: Bytes,
}

impl World {
    pub fn transmit(&mut self, service: ServiceId, from: usize, to: usize, bytes: Vec<u8>) {
        self.network.messages += 1;
        let weather = self.network.weather;
        if self.network.cut[from][to] || self.random.random_bool(weather.loss) {
            return;
        }
        for _ in 0..=usize::from(self.random.random_bool(weather.duplication)) {
            let gateway = from.checked_sub(MACHINES);
            let way = match (gateway, to.checked_sub(MACHINES)) {
                (Some(from), _) => self.network.way_from(from),
                (_, Some(to)) => self.network.distances[to],
                _ => Duration::ZERO,
            };
            let latency = way + self.setup.latency + self.up_to(self.setup.latency);
            let busy_until = &mut self.network.busy_until[from][to];
            *busy_until = (self.now + latency).max(*busy_until);
            let mut delay = *busy_until - self.now;
            if self.random.random_bool(weather.lateness) {
                delay += self.up_to(weather.delay);
            }
            if delay > 2 * self.setup.latency && to < MACHINES {
                self.requests.note_delay(self.now, gateway, delay);
            }
            let bytes = self.perhaps_garbled(bytes.clone()).into();
            let gateway = to.checked_sub(MACHINES).map(|it| self.edges[it].id);
            self.after(delay, Event::Arrival(Datagram { service, from, to, gateway, bytes }));
        }
    }

    pub fn arrive(&mut self, datagram: Datagram) {
        // A host that is paused was in the middle of sending these, and finishes when it wakes.
        if let Some(backlog) = &mut self.backlogs[datagram.from] {
            return backlog.push(Event::Arrival(datagram));
        }
        match datagram.to.checked_sub(MACHINES) {
            None => self.in_group(datagram.service, |it| it.machine_receives(datagram)),
            Some(gateway) => self.gateway_receives(gateway, datagram),
        }
    }

    fn perhaps_garbled(&mut self, mut bytes: Vec<u8>) -> Vec<u8> {
        if self.options.garble && self.random.random_bool(0.02) {
            let at = self.random.random_range(0..bytes.len());
            match self.random.random_range(0..5) {
                0 => bytes.truncate(at),
                1 => {
                    drop(bytes.splice(at..=at, [0xff; 9].into_iter().chain([self.random.random_range(0..2)])))
                }
                2 => bytes[at] = self.random.random(),
                _ => bytes[at] = bytes[at].wrapping_add_signed(self.random.random_range(-3..=3)),
            }
        }
        bytes
    }
}
