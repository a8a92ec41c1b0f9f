//! Whom a gateway can deliver to, and which connections really pass through it.

use std::net::Ipv4Addr;

use wire::packet::{Flow, Headers, TcpSeqNumber};
use wire::traffic::{Position, Sought};
use wire::{Recent, ServiceId};

/// Forgetting a connection costs it a guess after the next failover. This is more than a fleet has.
const FLOWS: usize = 200_000;
const HOSTS: usize = 100_000;
const TAKEN: usize = 1024;

pub(crate) struct Clients {
    /// Where each client's latest segment said that its connection stood.
    flows: Recent<(ServiceId, Flow), Position, FLOWS>,
    hosts: Recent<Ipv4Addr, (), HOSTS>,
    /// Who has sent a service anything but TCP.
    writers: Recent<(ServiceId, Ipv4Addr), (), HOSTS>,
    /// SYNs between the ports of a connection that another gateway carries.
    taken: Recent<(ServiceId, Flow), TcpSeqNumber, TAKEN>,
    is_own: Box<dyn Fn(Ipv4Addr) -> bool + Send>,
}

impl Clients {
    pub fn new(is_own: Box<dyn Fn(Ipv4Addr) -> bool + Send>) -> Self {
        let (flows, hosts, writers, taken) = Default::default();
        Self { flows, hosts, writers, taken, is_own }
    }

    pub fn hear(&mut self, service: ServiceId, headers: &Headers) {
        self.hosts.entry(*headers.source.ip(), || ());
        if let Some(position) = Position::of_inbound(headers) {
            *self.flows.entry((service, headers.inbound_flow()), || position) = position;
        } else if headers.tcp.is_none() {
            self.writers.entry((service, *headers.source.ip()), || ());
        }
    }

    pub fn has_written(&self, service: ServiceId, client: Ipv4Addr) -> bool {
        self.writers.get(&(service, client)).is_some()
    }

    /// The position tells a connection from an earlier one between the same ports, whose end may not have been seen.
    pub fn can_claim(&self, service: ServiceId, Sought { flow, position }: Sought) -> bool {
        match position {
            Some(position) => self.flows.get(&(service, flow)).is_some_and(|known| known.is_near(position)),
            None => self.hosts.get(flow.client.ip()).is_some() || (self.is_own)(*flow.client.ip()),
        }
    }

    pub fn note_taken(&mut self, service: ServiceId, flow: Flow, syn: TcpSeqNumber) {
        *self.taken.entry((service, flow), || syn) = syn;
    }

    /// The earlier connection was only ending.
    pub fn note_accepted(&mut self, service: ServiceId, flow: Flow) {
        self.taken.remove(&(service, flow));
    }

    /// Whether a client repeats a SYN that the service has left unanswered for that reason.
    pub fn is_taken(&self, service: ServiceId, headers: &Headers) -> bool {
        let syn = headers.tcp.filter(|segment| segment.opens());
        syn.is_some_and(|syn| self.taken.get(&(service, headers.inbound_flow())) == Some(&syn.start))
    }
}
