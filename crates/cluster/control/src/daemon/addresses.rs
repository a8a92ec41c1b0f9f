//! Which addresses may be those of services that etcd has lost.
//!
//! Such a service's nodes say so, but they may all be out of touch. So the gateways are asked too, and every other
//! node's roster, and no address is picked while enough of them are silent to hide a service.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use wire::{Credentials, GatewayId, NodeId, ServiceId, ServiceName};

use crate::ahead::{ADVICE, Tombstones};
use crate::fleet::{COPIES, Fleet};
use crate::store::{Change, Revision, keys};
use crate::unlisted::Unlisted;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claimant {
    Gateway(GatewayId),
    Node(NodeId),
}

/// Those who say that one address belongs to a service which etcd lacks.
#[derive(Default)]
pub struct Claims<'a> {
    by: BTreeMap<Claimant, Option<&'a Unlisted>>,
    replica: Option<(NodeId, ServiceName)>,
}

impl Claims<'_> {
    /// One holder's bare word would let any stolen key stop `run`.
    pub fn are_believed(&self, credentials: &Credentials) -> bool {
        self.by.len() > 1 || self.by.values().flatten().any(|it| it.is_proven(credentials))
    }

    pub fn are_only_rosters(&self) -> bool {
        self.replica.is_none()
            && self.last_holder().is_none()
            && self.by.keys().all(|it| matches!(it, Claimant::Node(_)))
    }

    /// A node that had a replica when it was last in touch. Striking the service off the rosters leaves its claim.
    fn last_holder(&self) -> Option<NodeId> {
        self.by.iter().find_map(|claim| match claim {
            (Claimant::Node(node), Some(Unlisted(_, _, 1.., _))) => Some(*node),
            _ => None,
        })
    }

    pub fn explain(&self, address: Ipv4Addr) -> String {
        match (self.replica, self.last_holder()) {
            (Some((node, name)), _) => format!("{name} has it, as {node} says, and {ADVICE}"),
            (_, Some(node)) => format!(
                "{node} has a replica of a service there which etcd has lost. Bring that node back, or if it is gone \
                 for good: `understudy forget node {node}`"
            ),
            _ if self.are_only_rosters() => format!(
                "nodes remember it as that of a service which etcd has lost. Bring back that service's nodes, or if it \
                 is gone for good: `understudy forget address {address}`"
            ),
            _ => format!("a gateway routes it to another service, for which {ADVICE}"),
        }
    }
}

#[derive(Default)]
pub struct Addresses {
    /// Of the services that this daemon knew before etcd went back.
    pub earlier: BTreeSet<Ipv4Addr>,
    unlisted: BTreeMap<Claimant, Vec<Unlisted>>,
    /// An answer from before this may have come out of a backup.
    roll_call: Revision,
    heard: BTreeSet<GatewayId>,
}

impl Addresses {
    pub fn new(roll_call: Revision) -> Self {
        Self { roll_call, ..Self::default() }
    }

    pub fn apply(&mut self, change: &Change) {
        let gateway = change.name(keys::UNLISTED.0).map(Claimant::Gateway);
        if let Some(claimant) = gateway.or(change.name(keys::REMEMBERED.0).map(Claimant::Node)) {
            self.unlisted.insert(claimant, change.value().ok().flatten().unwrap_or_default());
        } else if change.lease().is_some() && change.revision() > self.roll_call {
            self.heard.extend(change.name::<GatewayId>(keys::PRESENT.0));
        }
    }

    /// Takes over what this daemon's last view knew, which was of `lost` if etcd has gone back since.
    pub fn succeed(&mut self, earlier: &Self, lost: Option<&Fleet>) {
        self.earlier.clone_from(&earlier.earlier);
        match lost {
            Some(lost) => self.earlier.extend(lost.services.values().map(|service| service.address)),
            None => self.heard.extend(&earlier.heard),
        }
    }

    pub fn claims(&self, fleet: &Fleet, removed: &Tombstones) -> BTreeMap<Ipv4Addr, Claims<'_>> {
        let mut all = BTreeMap::<_, Claims>::new();
        for (node, held) in fleet.unrecorded().flatten() {
            let claims = all.entry(held.address).or_default();
            claims.by.insert(Claimant::Node(*node), None);
            claims.replica = Some((*node, held.name));
        }
        for (claimant, unlisted) in self.lost(fleet, removed) {
            all.entry(unlisted.1).or_default().by.insert(claimant, Some(unlisted));
        }
        all
    }

    /// The services that are said to have an address, though etcd has no trace of them.
    pub fn lost_at(&self, address: Ipv4Addr, fleet: &Fleet, removed: &Tombstones) -> BTreeSet<ServiceId> {
        let there = self.lost(fleet, removed).filter(|(_, it)| it.1 == address);
        there.map(|(_, it)| it.0).filter(|id| !removed.contains_key(id)).collect()
    }

    /// Whether a signed placement shows that etcd has lost a service of that name.
    pub fn has_lost(
        &self,
        name: ServiceName,
        fleet: &Fleet,
        removed: &Tombstones,
        judge: &Credentials,
    ) -> bool {
        self.lost(fleet, removed)
            .any(|(_, it)| it.3.as_ref().is_some_and(|it| it.name == name) && it.is_proven(judge))
    }

    /// Whether no machine can be hiding that a service has outlived its removal.
    pub fn is_gone(&self, id: ServiceId, fleet: &Fleet, removed: &Tombstones) -> bool {
        removed.get(&id).is_some_and(|it| it.covers(1))
            && !fleet.ahead.contains_key(&id)
            && self.lost(fleet, removed).all(|(_, it)| it.0 != id)
            && fleet.nodes.keys().all(|node| fleet.is_alive(*node))
            && fleet.gateways.keys().all(|gateway| self.heard.contains(gateway))
    }

    /// All that is said of services which etcd neither lists nor has removed.
    pub fn lost(&self, fleet: &Fleet, removed: &Tombstones) -> std::vec::IntoIter<(Claimant, &Unlisted)> {
        let is_known = |Unlisted(id, _, generation, ..): &Unlisted| {
            fleet.services.contains_key(id) || removed.get(id).is_some_and(|it| it.covers(*generation))
        };
        let all = self.unlisted.iter().flat_map(|(claimant, all)| all.iter().map(|it| (*claimant, it)));
        Vec::from_iter(all.filter(|(_, it)| !is_known(it))).into_iter()
    }

    /// A gateway that may route to a service which nobody in touch knows of.
    pub fn awaited(&self, fleet: &Fleet, has_only_fresh_reports: bool) -> Option<GatewayId> {
        // etcd has lost it, and so perhaps nodes too. It takes two nodes' word, as all such news does.
        let mut lost = fleet.reports.keys().filter_map(|node| fleet.nodes.get(node)?.unlisted_gateway);
        lost.nth(1).or_else(|| {
            let is_heard = |gateway: &&GatewayId| self.heard.contains(gateway);
            let down = fleet.nodes.keys().filter(|node| !fleet.is_alive(**node)).count();
            // Otherwise one dead gateway would stop `run` after each start of a control daemon.
            let others_would_know = has_only_fresh_reports
                && down < COPIES
                && fleet.ahead.is_empty()
                && fleet.gateways.keys().any(|it| is_heard(&it));
            fleet.gateways.keys().find(|it| !is_heard(it) && !others_would_know).copied()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::health::tests::node;

    #[test]
    fn an_address_that_a_dead_nodes_replica_claims_is_not_said_to_be_only_on_rosters() {
        let (id, address, mut addresses) = (ServiceId(1), Ipv4Addr::new(10, 200, 0, 9), Addresses::default());
        addresses.unlisted.insert(Claimant::Node(node(1)), vec![Unlisted::on_roster(id, address)]);
        addresses.unlisted.insert(Claimant::Node(node(2)), vec![Unlisted(id, address, 2, None)]);
        let claims = &addresses.claims(&Fleet::default(), &Tombstones::new())[&address];
        assert!(!claims.are_only_rosters() && claims.explain(address).contains("forget node n2"));
    }
}
