//! The gateways' hosts, and the way from each client to one of them.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use gateway::{Gateway, Service, Update};
use rand::Rng;
use records::{Record, RecordState, Table};
use state::Moment;
use wire::traffic::{Outbound, OutboundBody};
use wire::witness::Position;
use wire::{GatewayId, ServiceId};

use crate::client::CLIENTS;
use crate::machine::MACHINES;
use crate::network::Datagram;
use crate::oracle::EpochId;
use crate::segment::{Segment, client_address};
use crate::world::{Clock, Event, World};

pub const GATEWAYS: usize = 2;
const CLIENT_LATENCY: Duration = Duration::from_micros(100);
/// How long a shared pair's router takes to notice that a gateway has stopped.
const REROUTE: Duration = Duration::from_millis(700);

pub struct Edge {
    pub id: GatewayId,
    /// The name that it last started with.
    pub ran_as: GatewayId,
    /// Whether etcd has it.
    pub is_listed: bool,
    /// Whether a log may list another in its place.
    pub is_replacement: bool,
    pub gateway: Option<Box<Gateway>>,
    pub stopped_since: Option<Moment>,
    /// On its disk.
    pub records: Table<Record>,
    /// The service that it last had at the address.
    routed: Option<ServiceId>,
    pub is_disk_full: bool,
    /// The latest epoch that it has let out since it started.
    pub let_out: EpochId,
    /// The most that it has let out an acknowledgement of, for each client.
    acknowledged: std::collections::BTreeMap<std::net::SocketAddrV4, u32>,
    /// The latest commit that it has been asked to record since then.
    pub told: Position,
    /// That, when it last had a question from each machine.
    pub knew: [Position; MACHINES],
    /// The last output that reached it.
    last_output: Option<Datagram>,
    clock: Clock,
    wake_at: Option<Moment>,
}

impl Edge {
    /// It has yet to get a table from etcd, and does not say that it is ready.
    fn is_blank(&self) -> bool {
        self.records.iter().next().is_none()
    }

    pub fn new(index: usize) -> Self {
        let id = format!("g{index}").parse().expect("a valid name");
        Self {
            id,
            ran_as: id,
            is_listed: true,
            is_replacement: false,
            gateway: None,
            stopped_since: None,
            records: Table::default(),
            routed: None,
            is_disk_full: false,
            let_out: EpochId::default(),
            acknowledged: Default::default(),
            told: Position::default(),
            knew: Default::default(),
            last_output: None,
            clock: Clock::default(),
            wake_at: None,
        }
    }
}

/// A machine's daemon and its replica have addresses that differ in their ports.
pub fn address(machine: usize, port: u16) -> SocketAddr {
    (Ipv4Addr::new(10, 0, 0, machine as u8), port).into()
}

pub fn home_gateway(client: usize) -> usize {
    client % GATEWAYS
}

impl World {
    pub fn start_gateway(&mut self, index: usize) {
        let shared = self.setup.shared_gateways;
        let is_own = move |address| {
            (0..CLIENTS)
                .any(|client| client_address(client) == address && (shared || home_gateway(client) == index))
        };
        let scope = if shared { wire::traffic::Scope::SHARED } else { wire::traffic::Scope::Private };
        let gateway = Gateway::new(self.random.random(), is_own).with_scopes(move |_| scope);
        self.edges[index].gateway = Some(gateway.into());
        self.edges[index].clock = Clock::boot(self.now, &mut self.random);
        self.edges[index].stopped_since = None;
        let edge = &mut self.edges[index];
        edge.ran_as = edge.id;
        (edge.let_out, edge.told, edge.knew) = Default::default();
        self.gateway_started = Some(self.now).filter(|_| self.is_loaded);
        self.route(index, Vec::new());
        self.learn_placement(MACHINES + index);
    }

    /// Saves what is news among these, and obeys what it then holds.
    pub fn route(&mut self, index: usize, heard: Vec<Record>) {
        let edge = &mut self.edges[index];
        for record in heard.into_iter().filter(|it| it.state() != RecordState::Pending && !edge.is_disk_full)
        {
            edge.records.merge(record);
        }
        let latest = edge.records.iter().max_by_key(|it| it.state() != RecordState::Removed);
        let Some((record, gateway)) = latest.zip(edge.gateway.as_mut()) else { return };
        let nodes = record.placement.nodes().map(|it| (it.node, it.address)).collect();
        let Record { id, address, .. } = *record;
        gateway.update(Update::Put(Service {
            id,
            address,
            nodes,
            connect_to: Vec::new(),
            state: record.state(),
        }));
        if edge.routed.replace(id) != Some(id) {
            (edge.let_out, edge.told, edge.knew) = Default::default();
            self.gateway_started = Some(self.now).filter(|_| self.is_loaded);
        }
    }

    /// A gateway that has been questioned asks etcd whether it is listed. One that is cut off from all has no etcd.
    pub fn confirm_listings(&mut self) {
        for (edge, host) in self.edges.iter_mut().zip(MACHINES..) {
            let has_etcd = !self.etcd_is_down
                && !self.lacks_etcd[host]
                && edge.stopped_since.is_none()
                && self.network.cut[host].contains(&false);
            let Some(gateway) = edge.gateway.as_mut().filter(|_| has_etcd) else { continue };
            if !edge.is_listed {
                gateway.update(Update::Forgotten);
            } else if gateway.take_questioned() {
                gateway.update(Update::Listed(edge.clock.read(self.now)));
            }
        }
    }

    pub fn send_from_client(&mut self, segment: Segment) {
        let home = home_gateway(segment.client);
        let is_dropped = self.edges[home].stopped_since.is_some_and(|since| self.now >= since + REROUTE)
            || self.edges[home].is_blank();
        let gateway = if self.setup.shared_gateways && is_dropped { (home + 1) % GATEWAYS } else { home };
        self.after(CLIENT_LATENCY, Event::FromClient(gateway, segment));
    }

    pub fn gateway_hears_client(&mut self, index: usize, segment: Segment) {
        self.drive_gateway(index, |gateway, now| gateway.handle_client(now, segment.to_service()));
    }

    pub fn gateway_receives(&mut self, index: usize, datagram: Datagram) {
        if let Some(message) = Outbound::decode(&datagram.bytes) {
            self.trace_traffic(datagram.from, datagram.to, &message);
            if message.body.packets().next().is_some() {
                self.edges[index].last_output = Some(datagram.clone());
            }
            let edge = &mut self.edges[index];
            let (node, held) = (self.machines[datagram.from].node, edge.records.get(datagram.service));
            let is_holder = held.iter().flat_map(|it| it.placement.nodes()).any(|it| it.node == node);
            let wants_record = !is_holder || held.is_some_and(|it| it.state() != RecordState::Live);
            match message.body {
                _ if !is_holder => {}
                OutboundBody::Question(_) => edge.knew[datagram.from] = edge.told,
                OutboundBody::Record { .. } if message.committed > 0 => {
                    edge.told = edge.told.max(message.statement().0)
                }
                _ => {}
            }
            self.drive_gateway(index, |gateway, now| {
                gateway.handle_replica(now, node, address(datagram.from, 2), message)
            });
            // Its signed record came with the message.
            if wants_record && !self.edges[index].is_blank() {
                let shown = self.machines[datagram.from].records.get(datagram.service).cloned();
                self.route(index, Vec::from_iter(shown));
            }
        }
    }

    /// A new primary has begun to release: the worst moment for an old one's packet to turn up.
    pub fn haunt_gateways(&mut self) {
        for index in 0..GATEWAYS {
            if let Some(datagram) = self.edges[index].last_output.take() {
                self.after(Duration::ZERO, Event::Arrival(datagram));
            }
        }
    }

    pub fn wake_gateway(&mut self, index: usize) {
        if self.edges[index].wake_at.take_if(|at| self.now >= *at).is_some() {
            self.drive_gateway(index, |_, _| {});
        }
    }

    pub fn drive_gateway(&mut self, index: usize, input: impl FnOnce(&mut Gateway, Moment)) {
        let Some(mut gateway) = self.edges[index].gateway.take() else { return };
        let clock = self.edges[index].clock;
        let now = clock.read(self.now);
        input(&mut gateway, now);
        gateway.advance(now);
        while let Some(packet) = gateway.admit(now) {
            let Some(segment) = Segment::decode(&packet) else { continue };
            let acknowledged = self.edges[index].acknowledged.entry(segment.client_endpoint()).or_default();
            if Segment::is_keep_alive(&packet) {
                self.oracle
                    .require(segment.received <= *acknowledged, "a keep-alive acknowledged something new");
                continue;
            }
            *acknowledged = segment.received.max(*acknowledged);
            self.oracle.check_admission(EpochId(segment.epoch));
            self.edges[index].let_out = EpochId(segment.epoch.max(self.edges[index].let_out.0));
            if self.setup.shared_gateways || home_gateway(segment.client) == index {
                self.after(CLIENT_LATENCY, Event::ToClient(segment));
            }
        }
        while let Some((to, message)) = gateway.poll_tunnel() {
            let SocketAddr::V4(to) = to else { unreachable!("machines have IPv4 addresses") };
            let mut bytes = Vec::new();
            message.encode(&mut bytes);
            self.transmit(message.service, MACHINES + index, to.ip().octets()[3].into(), bytes);
        }
        let (deadline, wake_at) = (gateway.deadline().map(|at| clock.when(at)), self.edges[index].wake_at);
        self.edges[index].wake_at = self.wake_earlier(wake_at, deadline, Event::WakeGateway(index));
        self.edges[index].gateway = Some(gateway);
    }
}
