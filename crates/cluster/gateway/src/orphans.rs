//! The connections of a service whose address has gone to another, as in a restore.
//!
//! The successor resets whatever it is sent for those, but doesn't know of them, and a client that waits sends
//! nothing. So each gets a keep-alive. That ends nothing by itself, whichever of the two services is the right one.

use std::collections::{BTreeMap, VecDeque};
use std::net::Ipv4Addr;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use state::Moment;
use wire::packet::Flow;
use wire::traffic::Position;
use wire::{ServiceId, keep_alive};

use crate::clients::Clients;

/// Before each repeat. The keep-alive, its answer and the reset can all be lost, and the successor may yet be loading.
const PAUSES: [Duration; 4] =
    [Duration::from_secs(1), Duration::from_secs(2), Duration::from_secs(7), Duration::from_secs(50)];
const MOST_AT_ONCE: usize = 64;
const BETWEEN_BURSTS: Duration = Duration::from_millis(2);
/// By one forwarding thread.
const MOST_SAVED: usize = 65_536;

/// What a gateway must keep of a connection through a restart, to send it a keep-alive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenFlow {
    service: ServiceId,
    pub(crate) address: Ipv4Addr,
    flow: Flow,
    position: Position,
}

#[derive(Default)]
pub(crate) struct Orphans {
    /// The last service whose packets have passed at each address.
    last_live: BTreeMap<Ipv4Addr, ServiceId>,
    /// From earlier runs, and silent since.
    recalled: BTreeMap<Ipv4Addr, Vec<OpenFlow>>,
    /// Keep-alives and their times, by how often they have been sent.
    rounds: [VecDeque<(Moment, Bytes)>; PAUSES.len() + 1],
    next_burst: Moment,
}

impl Orphans {
    pub fn note_live(&mut self, service: ServiceId, address: Ipv4Addr, clients: &Clients) {
        if self.last_live.get(&address) == Some(&service) {
            return;
        }
        let mut flows = self.recalled.remove(&address).unwrap_or_default();
        self.recalled.insert(address, flows.extract_if(.., |it| it.service == service).collect());
        if let Some(former) = self.last_live.insert(address, service) {
            let own = clients.open_flows().filter(|(service, ..)| *service == former);
            flows.extend(own.map(|(service, flow, position)| OpenFlow { service, address, flow, position }));
        }
        let packets = flows.iter().map(|it| keep_alive::to(it.flow, address, it.position));
        self.rounds[0].extend(packets.map(|packet| (Moment::default(), packet)));
    }

    pub fn recall(&mut self, flows: Vec<OpenFlow>) {
        flows.into_iter().for_each(|it| self.recalled.entry(it.address).or_default().push(it));
    }

    /// Those of earlier runs come last, since they may have ended through another gateway.
    pub fn open_flows(&mut self, clients: &Clients) -> Vec<OpenFlow> {
        for flows in self.recalled.values_mut() {
            flows.retain(|it| !clients.has_seen(it.service, it.flow));
        }
        let addresses = BTreeMap::from_iter(self.last_live.iter().map(|(address, id)| (*id, *address)));
        let seen = clients.open_flows().filter_map(|(service, flow, position)| {
            Some(OpenFlow { service, address: *addresses.get(&service)?, flow, position })
        });
        seen.chain(self.recalled.values().flatten().copied()).take(MOST_SAVED).collect()
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.rounds.iter().filter_map(|round| Some(round.front()?.0.max(self.next_burst))).min()
    }

    pub fn take_due(&mut self, now: Moment) -> Vec<Bytes> {
        let mut due = Vec::new();
        if self.deadline().is_none_or(|at| now < at) {
            return due;
        }
        self.next_burst = now + BETWEEN_BURSTS;
        for round in 0..self.rounds.len() {
            while due.len() < MOST_AT_ONCE
                && let Some((_, packet)) = self.rounds[round].pop_front_if(|(at, _)| *at <= now)
            {
                if let Some(pause) = PAUSES.get(round) {
                    self.rounds[round + 1].push_back((now + *pause, packet.clone()));
                }
                due.push(packet);
            }
        }
        due
    }
}
