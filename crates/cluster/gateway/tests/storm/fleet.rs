//! Real gateways, each behind a path that carries so many datagrams a second, and drops none.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::time::Duration;

use gateway::{Gateway, Service, Update};
use state::Moment;
use wire::traffic::{Inbound, LONGEST_LEASE, Outbound, Scope};
use wire::{GatewayId, NodeId, RecordState, ServiceId};

use crate::client::Client;
use crate::packet::Packet;
use crate::primary::Primary;

const STEP: Duration = Duration::from_millis(2);
const RACKS: usize = 8;
const FAILOVER: Duration = Duration::from_millis(700);
/// From what round trip a daemon tells its gateway that it is choked, or behind, and for how much longer.
const TROUBLES: [(Duration, Duration); 2] =
    [(LONGEST_LEASE, Duration::from_millis(500)), (Duration::from_millis(500), Duration::from_secs(2))];
const FIRST_SERVICE: Ipv4Addr = Ipv4Addr::new(10, 200, 0, 0);

/// With the rack of the replica.
enum Datagram {
    In(usize, Inbound),
    Out(usize, Outbound),
}

struct Edge {
    gateway: Gateway,
    /// Both directions share it, as they do a tunnel's core. Each has when it was sent.
    queue: VecDeque<(Moment, Datagram)>,
    /// How long the last one has taken.
    delay: Duration,
    /// Until when its daemon would take it to be choked, and to be behind.
    troubles: [Moment; 2],
}

struct Group {
    /// The primary's is the first.
    racks: Vec<usize>,
    primary: Primary,
    client: Client,
    due: Moment,
}

pub struct Fleet {
    now: Moment,
    edges: Vec<Edge>,
    names: Vec<GatewayId>,
    nodes: [NodeId; RACKS],
    groups: Vec<Group>,
    lost: Option<(usize, Moment)>,
    /// Of each path, in datagrams a second.
    pub capacity: u32,
    seen: Seen,
}

/// In some stretch of time.
#[derive(Debug, Default)]
pub struct Seen {
    pub answers: usize,
    /// Of those that were answered, or still wait.
    pub longest_wait: Duration,
    pub longest_queue: Duration,
}

fn address(rack: usize) -> SocketAddr {
    ([192, 0, 2, 1], rack as u16).into()
}

impl Fleet {
    /// Each gateway has the clients of so many services, which come one after another in the first seconds.
    pub fn new(gateways: usize, services_each: usize, capacity: u32) -> Self {
        let names = Vec::from_iter((0..gateways).map(|it| format!("g{it}").parse().unwrap()));
        let nodes: [NodeId; RACKS] = std::array::from_fn(|it| format!("n{it}").parse().unwrap());
        let mut edges = Vec::from_iter((0..gateways).map(|it| Edge {
            gateway: Gateway::new(it as u64, |_| false).with_scopes(|_| Scope::SHARED),
            queue: VecDeque::new(),
            delay: Duration::ZERO,
            troubles: Default::default(),
        }));
        let count = gateways * services_each;
        let group = |number: usize| {
            let racks = Vec::from_iter((0..3).map(|it| (number / gateways + it) % RACKS));
            let service = Service {
                id: ServiceId(number as u64),
                address: Ipv4Addr::from_bits(FIRST_SERVICE.to_bits() + number as u32),
                nodes: racks.iter().map(|rack| (nodes[*rack], address(*rack))).collect(),
                connect_to: Vec::new(),
                state: RecordState::Live,
                is_staged: false,
            };
            edges.iter_mut().for_each(|it| it.gateway.update(Update::Put(service.clone())));
            let own = SocketAddrV4::new([10, 1, 0, (number % gateways) as u8].into(), 1024);
            let due = Moment(0) + Duration::from_secs(4) * number as u32 / count as u32;
            let client = Client::new(own, SocketAddrV4::new(service.address, 80), due);
            let primary =
                Primary::new(service.id, names.clone(), racks[1..].iter().map(|it| nodes[*it]).collect());
            Group { racks, primary, client, due }
        };
        let groups = (0..count).map(group).collect();
        let (now, lost, seen) = Default::default();
        Self { now, edges, names, nodes, groups, lost, capacity, seen }
    }

    pub fn lose_rack(&mut self) {
        self.lost = Some((0, self.now));
    }

    fn is_lost(&self, rack: usize) -> bool {
        self.lost.is_some_and(|it| it.0 == rack)
    }

    pub fn run(&mut self, seconds: u64) -> Seen {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            self.step();
        }
        let waits = self.groups.iter().filter_map(|it| Some(self.now - it.client.waits_since?));
        self.seen.longest_wait = waits.fold(self.seen.longest_wait, Duration::max);
        std::mem::take(&mut self.seen)
    }

    fn step(&mut self) {
        self.now = self.now + STEP;
        let now = self.now;
        let orphaned = self.lost.filter(|(_, at)| now == *at + FAILOVER).map(|it| it.0);
        for number in 0..self.groups.len() {
            let group = &mut self.groups[number];
            if orphaned.is_some_and(|rack| group.racks[0] == rack) {
                group.racks.remove(0);
                group.primary.fail_over(now);
                group.due = now;
            }
            if now >= group.due {
                self.attend(number);
            }
        }
        let carried = |until: Moment| (until - Moment(0)).as_millis() * u128::from(self.capacity) / 1000;
        let room = carried(now + STEP) - carried(now);
        for edge in 0..self.edges.len() {
            for _ in 0..room {
                let Some((sent, datagram)) = self.edges[edge].queue.pop_front_if(|it| it.0 < now) else {
                    break;
                };
                self.edges[edge].delay = now - sent;
                self.deliver(edge, datagram);
            }
            let Edge { gateway, delay, troubles, .. } = &mut self.edges[edge];
            self.seen.longest_queue = self.seen.longest_queue.max(*delay);
            for (until, (round_trip, aftermath)) in troubles.iter_mut().zip(TROUBLES) {
                *until = if *delay * 2 >= round_trip { now + aftermath } else { *until };
            }
            gateway.set_choked(now < troubles[0]);
            if now < troubles[1] {
                gateway.note_behind(now);
            }
            gateway.advance(now);
            self.drain(edge);
        }
    }

    fn deliver(&mut self, edge: usize, datagram: Datagram) {
        match datagram {
            Datagram::Out(rack, message) => {
                self.edges[edge].gateway.handle_replica(self.now, self.nodes[rack], address(rack), message);
                self.drain(edge);
            }
            Datagram::In(rack, message) => {
                let number = message.service.0 as usize;
                let leader = self.groups[number].racks[0];
                if !self.is_lost(rack) && !self.is_lost(leader) {
                    let way = (rack != leader).then_some(self.nodes[rack]);
                    self.groups[number].primary.receive(self.now, self.names[edge], way, message);
                    self.attend(number);
                }
            }
        }
    }

    /// Lets a service's primary and its client act, and sends what they have to say.
    fn attend(&mut self, number: usize) {
        let (now, leader, own_edge) = (self.now, self.groups[number].racks[0], number % self.edges.len());
        if !self.is_lost(leader) {
            self.groups[number].primary.advance(now);
        }
        for (gateway, way, message) in std::mem::take(&mut self.groups[number].primary.sent) {
            let rack = self.nodes.iter().position(|it| Some(*it) == way).unwrap_or(leader);
            let edge = self.names.iter().position(|it| *it == gateway).unwrap();
            if !self.is_lost(rack) {
                self.edges[edge].queue.push_back((now, Datagram::Out(rack, message)));
            }
        }
        let Group { primary, client, due, .. } = &mut self.groups[number];
        client.advance(now);
        client.sent.drain(..).for_each(|it| self.edges[own_edge].gateway.handle_client(now, it.bytes));
        *due = primary.deadline().map_or(client.due, |it| it.min(client.due));
    }

    fn drain(&mut self, edge: usize) {
        while let Some(packet) = self.edges[edge].gateway.admit(self.now).map(Packet::of) {
            let group =
                &mut self.groups[(packet.headers.source.ip().to_bits() - FIRST_SERVICE.to_bits()) as usize];
            group.due = self.now;
            if let Some(wait) = group.client.receive(self.now, &packet) {
                (self.seen.answers, self.seen.longest_wait) =
                    (self.seen.answers + 1, self.seen.longest_wait.max(wait));
            }
        }
        let Edge { gateway, queue, .. } = &mut self.edges[edge];
        while let Some((to, message)) = gateway.poll_tunnel() {
            queue.push_back((self.now, Datagram::In(to.port().into(), message)));
        }
    }
}
