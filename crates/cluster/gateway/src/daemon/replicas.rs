//! One forwarding thread's sessions with replicas, whose keys it derives from their nodes' masters.

use std::net::SocketAddr;
use std::sync::{Arc, Weak};

use rustc_hash::{FxHashMap, FxHashSet};
use wire::traffic::Outbound;
use wire::tunnel::Receiver;
use wire::tunnel::ticket::{self, Holder, Master, MasterId, Session};
use wire::{Identity, NodeId, Role, ServiceId};

use super::handshakes::Masters;

/// More than a service has replicas, even while it moves.
const ADDRESSES_PER_SERVICE: usize = 8;

type Key = (MasterId, Holder);

struct Replica {
    session: Session,
    master: Weak<Master>,
    node: Identity,
}

/// Where a replica's process was last heard.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Way {
    address: SocketAddr,
    key: Key,
    node: NodeId,
}

/// What a datagram turned out to be.
pub(super) enum Heard {
    Message(NodeId, Outbound),
    /// For another service than its ticket's.
    Trespass,
    Rejected,
}

#[derive(Default)]
pub(super) struct Replicas {
    /// Each stays for as long as its master does: made anew, it would take recordings, and use nonces twice.
    sessions: FxHashMap<Key, Replica>,
    /// By service, since a replica of another may come to have the port. The one heard last is at the end.
    addresses: FxHashMap<ServiceId, Vec<Way>>,
    queued: Vec<(Key, SocketAddr)>,
    /// Answers to datagrams under masters that this gateway doesn't know.
    unknown: Vec<(MasterId, SocketAddr)>,
    after_sweep: usize,
}

fn derive(master: &Arc<Master>, holder: Holder) -> Replica {
    let session = Session::new(&master.ticket(holder), Role::Gateway);
    Replica { session, master: Arc::downgrade(master), node: master.peer.identity }
}

fn note_way(ways: &mut Vec<Way>, new: Way) {
    if ways.last() == Some(&new) {
        return;
    }
    // Each node numbers its own processes, so another node's may have the same holder.
    ways.retain(|way| way.address != new.address && (way.node, way.key.1) != (new.node, new.key.1));
    ways.push(new);
    if ways.len() > ADDRESSES_PER_SERVICE {
        // An idle primary is silent, and must outlast any number of another node's processes.
        let is_replaced = |at: &usize| ways[at + 1..].iter().any(|later| later.node == ways[*at].node);
        let oldest = (0..ways.len()).find(is_replaced).unwrap_or(0);
        ways.remove(oldest);
    }
}

impl Replicas {
    /// `is_own` says whether this thread has a lane. No two may ever derive one session.
    pub fn open(
        &mut self,
        masters: &Masters,
        is_own: impl Fn(u8) -> bool,
        (from, datagram): (SocketAddr, &mut [u8]),
        mut hear: impl FnMut(Heard),
    ) {
        let Some(key @ (master, holder)) = ticket::named_by(datagram).filter(|(_, it)| is_own(it.lane))
        else {
            return hear(Heard::Rejected);
        };
        let mut new = None;
        let replica = match self.sessions.get_mut(&key) {
            Some(known) => Some(known).filter(|known| known.master.strong_count() > 0),
            None => masters.get(master).map(|master| new.insert(derive(&master, holder))),
        };
        let Some((node, replica)) = replica.and_then(|replica| Some((replica.node.node()?, replica))) else {
            self.unknown.extend(Some((master, from)).filter(|it| self.unknown.last() != Some(it)));
            return hear(Heard::Rejected);
        };
        let opened = replica.session.open(datagram, |bytes| {
            hear(match Outbound::decode(bytes) {
                Some(message) if message.service == holder.service => Heard::Message(node, message),
                Some(_) => Heard::Trespass,
                None => Heard::Rejected,
            })
        });
        if opened.is_none() {
            return hear(Heard::Rejected);
        }
        note_way(self.addresses.entry(holder.service).or_default(), Way { address: from, key, node });
        if let Some(new) = new {
            self.insert(key, new);
        }
    }

    fn insert(&mut self, key: Key, replica: Replica) {
        self.sessions.insert(key, replica);
        if self.sessions.len() > 2 * self.after_sweep {
            // One that is still the way to an address stays, to be renewed.
            let ways = FxHashSet::from_iter(self.addresses.values().flatten().map(|way| way.key));
            self.sessions.retain(|key, replica| replica.master.strong_count() > 0 || ways.contains(key));
            self.after_sweep = self.sessions.len();
        }
    }

    /// Returns `false` if no replica of the service was ever heard at that address.
    pub fn queue(&mut self, masters: &Masters, service: ServiceId, to: SocketAddr, message: &[u8]) -> bool {
        let mut addresses = self.addresses.get_mut(&service).into_iter().flatten();
        let Some(Way { key, .. }) = addresses.rfind(|way| way.address == to) else { return false };
        let Some(replica) = self.sessions.get(key) else { return false };
        if replica.master.strong_count() == 0 {
            // The replica has been silent for a master's life. It has a ticket from the latest all the same.
            let Some(master) = masters.latest(replica.node) else { return true };
            *key = (master.id, key.1);
            self.sessions.entry(*key).or_insert_with(|| derive(&master, key.1));
        }
        if let Some(Replica { session, .. }) = self.sessions.get_mut(key) {
            self.queued.extend((!session.has_queued()).then_some((*key, to)));
            session.queue(message);
        }
        true
    }

    pub fn retain_services(&mut self, is_there: impl Fn(ServiceId) -> bool) {
        self.addresses.retain(|service, _| is_there(*service));
    }

    pub fn flush(&mut self, mut send: impl FnMut(Receiver, &[u8])) {
        for (key, to) in self.queued.drain(..) {
            if let Some(it) = self.sessions.get_mut(&key) {
                let to = it.session.receiver(to);
                it.session.seal(|train| send(to, train));
            }
        }
        self.unknown.drain(..).for_each(|(master, address)| {
            send(Receiver { address, joins_halves: false }, &ticket::unknown(master))
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_restarts_of_one_replica_do_not_push_out_the_address_of_another() {
        let way = |node: u8, number: u16| Way {
            address: ([10, 0, 0, node], number).into(),
            key: (node.into(), Holder { service: ServiceId(1), lane: 0, number: number.into() }),
            node: format!("n{node}").parse().unwrap(),
        };
        let mut ways = vec![way(1, 1)];
        (1..=20).for_each(|number| note_way(&mut ways, way(2, number)));
        assert!(ways.contains(&way(1, 1)) && ways.contains(&way(2, 20)));
        assert_eq!(ways.len(), ADDRESSES_PER_SERVICE);
    }
}
