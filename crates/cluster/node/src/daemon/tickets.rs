//! The node's one session with each gateway, and the tickets that its replicas get from those.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Instant;

use hosting::channel::Order;
use parking_lot::Mutex;
use wire::tunnel::ticket::{self, Holder, Master, MasterId};
use wire::tunnel::{self, KEY_LIFETIME};
use wire::{GatewayId, ServiceId};

use super::hosted::Line;
use crate::{Assignment, GatewayAddress};

/// Gateways looked at in one tick, so that handshakes never keep heartbeats waiting for long.
const GATEWAYS_A_TICK: usize = 8;

/// One lock covers both who is there and what is new, so that each process gets each ticket exactly once.
#[derive(Default)]
pub(super) struct Tickets(Mutex<State>);

#[derive(Default)]
struct State {
    latest: BTreeMap<GatewayId, Master>,
    /// Those whose latest master a replica has found to be forgotten.
    stale: BTreeSet<GatewayId>,
    holders: BTreeMap<ServiceId, (Holder, Weak<Line>)>,
    processes: u32,
    /// The place in the list of gateways that is looked at next.
    turn: usize,
}

impl Tickets {
    /// Gives a new process its tickets, now and whenever there are new ones.
    pub fn enrol(&self, assignment: &Assignment, line: &Arc<Line>) {
        let mut state = self.0.lock();
        state.processes += 1;
        let (service, lane) = (assignment.service, ticket::lane(assignment.address));
        let holder = Holder { service, lane, number: state.processes };
        state.holders.retain(|_, (_, line)| line.strong_count() > 0);
        state.holders.insert(service, (holder, Arc::downgrade(line)));
        issue(state.latest.values(), holder, line);
    }

    pub fn note_stale(&self, master: MasterId) {
        let mut state = self.0.lock();
        let gateway =
            state.latest.iter().find(|(_, latest)| latest.id == master).map(|(gateway, _)| *gateway);
        state.stale.extend(gateway);
    }

    /// Passes on the sessions that the socket has made, and has it make those that are missing or old.
    /// It waits for no lock, since the heartbeats' thread calls it.
    pub fn tend(&self, now: Instant, socket: &mut tunnel::Socket, gateways: &Mutex<Vec<GatewayAddress>>) {
        let Some(mut guard) = self.0.try_lock() else { return };
        let state = &mut *guard;
        let new = Vec::from_iter(std::iter::from_fn(|| socket.poll_master()));
        for (holder, line) in state.holders.values().filter(|_| !new.is_empty()) {
            line.upgrade().inspect(|line| issue(new.iter(), *holder, line));
        }
        for master in new {
            let Some(gateway) = master.peer.identity.gateway() else { continue };
            state.stale.remove(&gateway);
            state.latest.insert(gateway, master);
            state.latest.retain(|_, master| now < master.made + KEY_LIFETIME);
        }
        state.stale.retain(|gateway| state.latest.contains_key(gateway));
        for gateway in state.stale.iter().take(GATEWAYS_A_TICK) {
            socket.renew(now, state.latest[gateway].peer.address);
        }
        if let Some(gateways) = gateways.try_lock() {
            for _ in 0..gateways.len().min(GATEWAYS_A_TICK) {
                state.turn = (state.turn + 1) % gateways.len();
                socket.prepare(now, gateways[state.turn].address);
            }
        }
    }
}

fn issue<'a>(masters: impl Iterator<Item = &'a Master>, holder: Holder, line: &Line) {
    let tickets = Vec::from_iter(masters.filter_map(|master| {
        let gateway =
            GatewayAddress { gateway: master.peer.identity.gateway()?, address: master.peer.address };
        Some((gateway, master.ticket(holder)))
    }));
    if !tickets.is_empty() {
        line.tell(&Order::Tickets(tickets));
    }
}
