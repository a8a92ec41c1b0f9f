//! The gateways' hosts, and the way from each client to one of them.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use gateway::{Gateway, Recovery, Service, Update};
use rand::Rng;
use state::Moment;
use wire::traffic::{Outbound, OutboundBody};
use wire::witness::Position;
use wire::{GatewayId, ServiceId};

use crate::client::CLIENTS;
use crate::machine::MACHINES;
use crate::network::Datagram;
use crate::oracle::EpochId;
use crate::segment::{SERVICE, Segment, client_address};
use crate::world::{Clock, Event, World};

pub const GATEWAYS: usize = 2;
pub const SERVICE_ID: ServiceId = ServiceId(7);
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
    pub gateway: Option<Gateway>,
    pub stopped_since: Option<Moment>,
    /// The machines in its table, which survives a restart.
    pub table: Vec<usize>,
    /// On its disk.
    pub saved: BTreeMap<ServiceId, Recovery>,
    /// What it is writing there, and when that is done.
    saving: Option<(Moment, BTreeMap<ServiceId, Recovery>)>,
    pub is_disk_full: bool,
    /// The latest epoch that it has let out since it started.
    pub let_out: EpochId,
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
    pub fn new(index: usize) -> Self {
        let id = format!("g{index}").parse().expect("a valid name");
        Self {
            id,
            ran_as: id,
            is_listed: true,
            is_replacement: false,
            gateway: None,
            stopped_since: None,
            table: Vec::new(),
            saved: BTreeMap::new(),
            saving: None,
            is_disk_full: false,
            let_out: EpochId::default(),
            told: Position::default(),
            knew: Default::default(),
            last_output: None,
            clock: Clock::default(),
            wake_at: None,
        }
    }
}

/// A machine's daemon and its replica have addresses that differ in their ports.
fn address(machine: usize, port: u16) -> SocketAddr {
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
        let scope = if shared { wire::traffic::Scope::Unique } else { wire::traffic::Scope::Private };
        let mut gateway = Gateway::new(self.random.random(), is_own).with_scopes(move |_| scope);
        gateway.update(Update::Saved(self.edges[index].saved.clone()));
        self.edges[index].gateway = Some(gateway);
        self.edges[index].clock = Clock::boot(self.now, &mut self.random);
        self.edges[index].stopped_since = None;
        let edge = &mut self.edges[index];
        edge.ran_as = edge.id;
        (edge.let_out, edge.told, edge.knew, edge.saving) = Default::default();
        self.gateway_started = Some(self.now).filter(|_| self.is_loaded);
        self.set_table(index, self.edges[index].table.clone());
    }

    pub fn set_table(&mut self, index: usize, machines: Vec<usize>) {
        let nodes =
            machines.iter().map(|&machine| (self.machines[machine].node, address(machine, 1))).collect();
        self.edges[index].table = machines;
        if let Some(gateway) = &mut self.edges[index].gateway {
            gateway.update(Update::Put(Service {
                id: SERVICE_ID,
                address: *SERVICE.ip(),
                nodes,
                connect_to: Vec::new(),
                state: wire::RecordState::Live,
            }));
        }
    }

    /// A gateway that has been questioned asks etcd whether it is listed. One that is cut off from all has no etcd.
    pub fn confirm_listings(&mut self) {
        for (edge, host) in self.edges.iter_mut().zip(MACHINES..) {
            let has_etcd =
                !self.etcd_is_down && edge.stopped_since.is_none() && self.network.cut[host].contains(&false);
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
        let is_dropped = self.edges[home].stopped_since.is_some_and(|since| self.now >= since + REROUTE);
        let gateway = if self.setup.shared_gateways && is_dropped { (home + 1) % GATEWAYS } else { home };
        self.after(CLIENT_LATENCY, Event::FromClient(gateway, segment));
    }

    pub fn gateway_hears_client(&mut self, index: usize, segment: Segment) {
        self.drive_gateway(index, |gateway, now| gateway.handle_client(now, segment.to_service()));
    }

    pub fn gateway_receives(&mut self, index: usize, datagram: Datagram) {
        if let Some(message) = Outbound::decode(&datagram.bytes) {
            self.trace_traffic(datagram.from, datagram.to, &message);
            if matches!(message.body, OutboundBody::Packet { .. }) {
                self.edges[index].last_output = Some(datagram.clone());
            }
            let edge = &mut self.edges[index];
            match message.body {
                _ if !edge.table.contains(&datagram.from) => {}
                OutboundBody::Question(_) => edge.knew[datagram.from] = edge.told,
                OutboundBody::Record { .. } if message.committed > 0 => {
                    edge.told = edge.told.max(message.statement().0)
                }
                _ => {}
            }
            let node = self.machines[datagram.from].node;
            self.drive_gateway(index, |gateway, now| {
                gateway.handle_replica(now, node, address(datagram.from, 2), message)
            });
            // Its signed placement came with the message, which was dropped while that was being checked.
            if self.machines[datagram.from].is_assigned && !self.edges[index].table.contains(&datagram.from) {
                self.set_table(index, [&self.edges[index].table[..], &[datagram.from]].concat());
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

    /// A write that has had its time is done at the gateway's next input, and lost if that is killed first.
    fn save_recoveries(&mut self, index: usize, gateway: &mut Gateway) {
        let edge = &mut self.edges[index];
        if let Some((_, done)) = edge.saving.take_if(|(at, _)| self.now >= *at && !edge.is_disk_full) {
            edge.saved.extend(&done);
            gateway.update(Update::Saved(done));
        }
        if edge.saving.is_none() {
            let news = Some(gateway.take_unsaved()).filter(|it| !it.is_empty());
            edge.saving = news.map(|it| (self.now + self.setup.sync_time, it));
        }
    }

    fn drive_gateway(&mut self, index: usize, input: impl FnOnce(&mut Gateway, Moment)) {
        let Some(mut gateway) = self.edges[index].gateway.take() else { return };
        let clock = self.edges[index].clock;
        let now = clock.read(self.now);
        self.save_recoveries(index, &mut gateway);
        input(&mut gateway, now);
        self.save_recoveries(index, &mut gateway);
        gateway.advance(now);
        while let Some(packet) = gateway.admit(now) {
            let Some(segment) = Segment::decode(&packet) else { continue };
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
            self.transmit(MACHINES + index, to.ip().octets()[3].into(), bytes);
        }
        let (deadline, wake_at) = (gateway.deadline().map(|at| clock.when(at)), self.edges[index].wake_at);
        self.edges[index].wake_at = self.wake_earlier(wake_at, deadline, Event::WakeGateway(index));
        self.edges[index].gateway = Some(gateway);
    }
}
