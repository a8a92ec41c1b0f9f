//! The gateways' hosts, and the way from each client to one of them.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::time::Duration;

use bytes::Bytes;
use gateway::{Backlog, Gateway, Service, Update};
use rand::Rng;
use records::{Record, RecordState, Table};
use replica::Role;
use state::{Journey, Moment};
use wire::packet::{Headers, TcpSeqNumber};
use wire::traffic::{Attempt, Inbound, InboundBody, Outbound, OutboundBody};
use wire::witness::Position;
use wire::{GatewayId, ServiceId};

use crate::clients::addressee;
use crate::machine::MACHINES;
use crate::network::Datagram;
use crate::oracle::EpochId;
use crate::packets;
use crate::world::{Clock, Event, MAX_BACKLOG, World};

pub const GATEWAYS: usize = 2;
const CLIENT_LATENCY: Duration = Duration::from_micros(100);
/// How long a shared pair's router takes to notice that a gateway has stopped.
const REROUTE: Duration = Duration::from_millis(700);

/// No connection of a run brings so many bytes.
const LONGEST_STREAM: u32 = 1 << 20;

/// One of the host's queues, and what the gateway's own code knows of the age of its contents.
struct Queue<T> {
    waiting: Vec<T>,
    backlog: Backlog,
}

impl<T> Queue<T> {
    fn new(now: Moment) -> Self {
        Self { waiting: Vec::new(), backlog: Backlog::new(now, MAX_BACKLOG) }
    }

    fn push(&mut self, item: T) {
        self.waiting.extend((self.waiting.len() < MAX_BACKLOG).then_some(item));
    }

    /// All that waits, and the earliest that it can have come. An empty queue is read only now and then.
    fn read(&mut self, now: Moment) -> (Vec<T>, Moment) {
        let since = self.backlog.since();
        if !self.waiting.is_empty() || now >= since + Journey::LOOK_EVERY / 2 {
            self.backlog.note_read(now, self.waiting.len(), true);
        }
        (std::mem::take(&mut self.waiting), since)
    }
}

/// What a gateway's thread has around the gateway. Its times are by that one's clock.
struct Thread {
    device: Queue<Bytes>,
    tunnel: Queue<Datagram>,
    /// When an idle thread takes its next turn. `None` while it stands still.
    next_look: Option<Moment>,
}

impl Thread {
    fn new(now: Moment) -> Self {
        Self { device: Queue::new(now), tunnel: Queue::new(now), next_look: Some(now) }
    }

    /// Takes the turns in which it would have found nothing, so that they need no events.
    fn idle_until(&mut self, now: Moment) {
        while let Some(at) = self.next_look.filter(|at| *at < now) {
            self.device.backlog.note_read(at, 0, true);
            self.tunnel.backlog.note_read(at, 0, true);
            self.next_look = Some(at + Journey::LOOK_EVERY);
        }
    }
}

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
    /// The most that it has let out an acknowledgement of, for each connection that a client has had from that port.
    acknowledged: BTreeMap<SocketAddrV4, Vec<TcpSeqNumber>>,
    /// The latest commit that it has been asked to record since then.
    pub told: Position,
    /// That, when it last had a question from each machine.
    pub knew: [Position; MACHINES],
    /// The last output that reached it.
    last_output: Option<Datagram>,
    thread: Thread,
    clock: Clock,
    wake_at: Option<Moment>,
}

impl Edge {
    /// It has yet to get a table from etcd, and does not say that it is ready.
    fn is_blank(&self) -> bool {
        self.records.iter().next().is_none()
    }

    pub fn freeze(&mut self, now: Moment) {
        self.stopped_since.get_or_insert(now);
        self.thread.idle_until(self.clock.read(now));
        self.thread.next_look = None;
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
            thread: Thread::new(Moment::default()),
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
        let is_own =
            move |address| packets::client_at(address).is_some_and(|it| shared || home_gateway(it) == index);
        let scope = if shared { wire::traffic::Scope::SHARED } else { wire::traffic::Scope::Private };
        let gateway = Gateway::new(self.random.random(), is_own).with_scopes(move |_| scope);
        self.edges[index].gateway = Some(gateway.into());
        self.edges[index].clock = Clock::boot(self.now, self.options.mix, &mut self.random);
        self.edges[index].stopped_since = None;
        let edge = &mut self.edges[index];
        (edge.ran_as, edge.thread) = (edge.id, Thread::new(edge.clock.read(self.now)));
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
            is_staged: record.placement.standing.is_staged,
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

    pub fn send_from_client(&mut self, route: usize, packet: Bytes) {
        let is_dropped = self.edges[route].stopped_since.is_some_and(|since| self.now >= since + REROUTE)
            || self.edges[route].is_blank();
        let gateway = if self.setup.shared_gateways && is_dropped { (route + 1) % GATEWAYS } else { route };
        self.after(CLIENT_LATENCY, Event::FromClient(gateway, packet));
    }

    pub fn gateway_hears_client(&mut self, index: usize, packet: Bytes) {
        if self.edges[index].gateway.is_some() {
            self.trace(format_args!("g{index} gets {}", packets::Shown(&packet)));
            let way = self.network.way_from(index);
            let headers = Headers::of(&packet).expect("clients make sound packets");
            let ended =
                self.requests.ended_by(headers.source).filter(|_| headers.tcp.is_some_and(|it| it.fin));
            for request in packets::requests_in(&packet).chain(ended) {
                self.requests.note_reached(request, self.now, index, way);
                self.requests.note_source(request, headers.source);
            }
            if headers.tcp.is_some_and(|it| it.has_data()) && packets::requests_in(&packet).next().is_none() {
                self.requests.beginnings.push((index, self.now));
            }
            if headers.tcp.is_some_and(|it| it.reset) {
                self.requests.note_reset(self.now, headers.source, way);
            }
            let sender = packets::client_at(*headers.source.ip()).and_then(|it| self.clients.get(it));
            let is_split =
                sender.is_some_and(|it| it.sends_fragments) && headers.tcp.is_some_and(|it| it.has_data());
            let device = &mut self.edges[index].thread.device;
            match is_split {
                true => {
                    packets::split(&packet, self.random.random()).into_iter().for_each(|it| device.push(it))
                }
                false => device.push(packet),
            }
            self.drive_gateway(index, |_, _| {});
        }
    }

    pub fn gateway_receives(&mut self, index: usize, datagram: Datagram) {
        if datagram.gateway == Some(self.edges[index].ran_as) {
            self.edges[index].thread.tunnel.push(datagram);
            self.drive_gateway(index, |_, _| {});
        }
    }

    fn read_tunnel(&mut self, index: usize, now: Moment, since: Moment, datagram: Datagram) {
        let Some(message) = Outbound::decode(&datagram.bytes) else { return };
        self.trace_traffic(datagram.from, datagram.to, &message);
        let edge = &mut self.edges[index];
        if message.body.packets().next().is_some() {
            edge.last_output = Some(datagram.clone());
        }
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
        if let Some(gateway) = &mut edge.gateway {
            gateway.note_queued_since(since);
            gateway.handle_replica(now, node, address(datagram.from, 2), message);
        }
        // Its signed record came with the message.
        if wants_record && !edge.is_blank() {
            let shown = self.machines[datagram.from].records.get(datagram.service).cloned();
            self.route(index, Vec::from_iter(shown));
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

    /// One turn of its thread, unless that stands still.
    pub fn drive_gateway(&mut self, index: usize, input: impl FnOnce(&mut Gateway, Moment)) {
        let Edge { gateway, thread, clock, .. } = &mut self.edges[index];
        if gateway.is_none() || self.backlogs[MACHINES + index].is_some() {
            return;
        }
        let (clock, now) = (*clock, clock.read(self.now));
        thread.idle_until(now);
        thread.next_look = Some(now + Journey::LOOK_EVERY);
        let ((datagrams, since), (packets, came)) = (thread.tunnel.read(now), thread.device.read(now));
        datagrams.into_iter().for_each(|it| self.read_tunnel(index, now, since, it));
        let mut gateway = self.edges[index].gateway.take().expect("it runs");
        packets
            .into_iter()
            .for_each(|packet| gateway.handle_queued_client(now, came, gateway::Queue::Device, packet));
        input(&mut gateway, now);
        gateway.advance(now);
        while let Some(packet) = gateway.admit(now) {
            self.let_out(index, packet);
        }
        while let Some((to, message)) = gateway.poll_tunnel() {
            let SocketAddr::V4(to) = to else { unreachable!("machines have IPv4 addresses") };
            let (to, mut bytes) = (usize::from(to.ip().octets()[3]), Vec::new());
            self.note_relayed(to, &message);
            message.encode(&mut bytes);
            self.transmit(message.service, MACHINES + index, to, bytes);
        }
        let (deadline, wake_at) = (gateway.deadline().map(|at| clock.when(at)), self.edges[index].wake_at);
        self.edges[index].wake_at = self.wake_earlier(wake_at, deadline, Event::WakeGateway(index));
        self.edges[index].gateway = Some(gateway);
    }

    fn note_relayed(&mut self, to: usize, message: &Inbound) {
        let packets = match &message.body {
            _ if message.source.attempt != Attempt::First => return,
            InboundBody::Packet(packet) => vec![&packet[..]],
            InboundBody::Packets(packets) => packets.packets().collect(),
            _ => return,
        };
        let mut requests = packets.into_iter().flat_map(packets::requests_in).peekable();
        if requests.peek().is_some() && self.machines[to].status().is_some_and(|it| it.role == Role::Backup) {
            requests.for_each(|it| self.requests.note_relayed(it));
        }
    }

    fn let_out(&mut self, index: usize, packet: Bytes) {
        let Some((headers, client)) = Headers::of(&packet).and_then(|it| Some((it, addressee(&it)?))) else {
            return;
        };
        self.trace(format_args!("g{index} lets out {}", packets::Shown(&packet)));
        let (edge, ack) = (&mut self.edges[index], headers.tcp.and_then(|it| it.ack));
        let connections = edge.acknowledged.entry(headers.destination).or_default();
        let is_near =
            |ack: TcpSeqNumber, it: TcpSeqNumber| ack.0.wrapping_sub(it.0).unsigned_abs() < LONGEST_STREAM;
        let is_news = ack.filter(|ack| !connections.iter().any(|it| is_near(*ack, *it) && ack <= it));
        if let Some(epoch) = packets::epoch_of(&packet) {
            if let Some(ack) = is_news {
                connections.retain(|it| !is_near(ack, *it));
                connections.push(ack);
            }
            edge.let_out = edge.let_out.max(epoch);
            self.oracle.check_admission(epoch);
        } else if ack.is_some() {
            // Its client has forgotten that connection with the recovery.
            return self.oracle.require(is_news.is_none(), "a keep-alive acknowledged something new");
        }
        if self.setup.shared_gateways || home_gateway(client) == index {
            self.after(CLIENT_LATENCY, Event::ToClient(client, packet));
        }
    }
}
