//! Where each service was when a command on this machine last heard of it from the control plane.
//!
//! Nodes that have left a service still have a signed placement for it, and look like its survivors.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use files::Mirrored;
use records::{Claim, Verdict, merge};
use serde::{Deserialize, Serialize};
use wire::{NodeId, ServiceId, ServiceName};

use crate::fleet::{Bearers, Fleet, Members, Service};
use crate::kept_file::JsonFile;
use crate::time::Time;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct LastSeen(BTreeMap<ServiceName, Seen>);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Seen {
    id: ServiceId,
    generation: u64,
    members: Members,
    #[serde(default)]
    address: Option<Ipv4Addr>,
    #[serde(default)]
    created: Time,
    /// Release 0.1 kept none.
    #[serde(default)]
    claim: Option<Claim>,
    /// The ids that it had before its recoveries.
    #[serde(default)]
    earlier_ids: BTreeSet<ServiceId>,
}

impl Seen {
    fn is_later_than(&self, other: &Self) -> bool {
        match self.claim.as_ref().zip(other.claim.as_ref()).map(|(own, other)| merge(own, other)) {
            Some(Verdict::Keep) => true,
            Some(Verdict::Take) => false,
            _ => self.created > other.created,
        }
    }
}

impl LastSeen {
    pub fn claims(&self) -> impl Iterator<Item = &Claim> {
        self.0.values().filter_map(|seen| seen.claim.as_ref())
    }

    /// A home that has lost both copies knows as little as a new operator's.
    pub fn load(file: &Mirrored) -> Self {
        file.load().ok().flatten().unwrap_or_default()
    }

    /// `fleet` is as etcd has it.
    pub fn update(file: &Mirrored, fleet: &Fleet) {
        let (mut all, mut has_changed) = (Self::load(file), false);
        for service @ Service { id, name, address, history, placement, .. } in fleet.services.values() {
            let same = all.0.get(name).filter(|it| it.id == *id || it.created == history.created);
            let known_ids = same.into_iter().flat_map(|it| it.earlier_ids.iter().copied().chain([it.id]));
            let seen = Seen {
                earlier_ids: known_ids.filter(|it| placement.standing.replaces.contains_key(it)).collect(),
                id: *id,
                claim: Some(service.record().claim()),
                created: history.created,
                generation: placement.generation,
                members: placement.members,
                address: Some(*address),
            };
            // A backup of etcd may list one whose name has gone to another.
            let is_outlived = all.0.get(name).is_some_and(|it| it.id != *id && it.is_later_than(&seen));
            if !fleet.is_behind_on(*id) && !is_outlived && all.0.get(name) != Some(&seen) {
                all.0.insert(*name, seen);
                has_changed = true;
            }
        }
        if has_changed {
            // A home that is read-only loses nothing but this check.
            let _ = file.save(&all);
        }
    }

    pub fn bearer_of(&self, name: ServiceName) -> Option<(ServiceId, Members)> {
        self.0.get(&name).map(|seen| (seen.id, seen.members))
    }

    /// The other services that had the names of the fleet's.
    pub fn namesakes(&self, fleet: &Fleet) -> BTreeMap<ServiceName, Bearers> {
        let namesake = |service: &Service| {
            let seen = self
                .0
                .get(&service.name)
                .filter(|it| it.id != service.id && !self.has_moved_on(fleet, service.id))?;
            (service.placement.standing.replaces.get(&seen.id) < Some(&seen.generation)).then_some(())?;
            Some((service.name, [(seen.id, seen.members)].into()))
        };
        fleet.services.values().filter_map(namesake).collect()
    }

    /// Whether only nodes that a recovery has left behind tell of a service. It is then shown where its successor is.
    pub fn has_moved_on(&self, fleet: &Fleet, id: ServiceId) -> bool {
        let seen = fleet.services.get(&id).and_then(|service| self.0.get(&service.name));
        fleet.unconfirmed.contains(&id)
            && seen.is_some_and(|it| it.earlier_ids.contains(&id) && !fleet.services.contains_key(&it.id))
    }

    pub fn addresses(&self) -> Vec<(ServiceId, Ipv4Addr)> {
        self.0.values().filter_map(|seen| Some((seen.id, seen.address?))).collect()
    }

    /// For a service whose record is the nodes' word. It can't have moved on without most of its members, so unless
    /// those answer, it is marked as unconfirmed, and shown where it is last known to have been.
    pub fn check(&self, fleet: &mut Fleet, id: ServiceId, trusted: &[NodeId]) {
        let Some(service) = fleet.services.get(&id) else { return };
        let answers = |node: &NodeId| fleet.has_replica(*node, id);
        let do_most_answer = |members: Members| {
            members.is_majority(BTreeSet::from_iter(members.into_iter().filter(answers)).len())
        };
        if trusted.iter().any(|node| service.is_held_by(*node) && answers(node)) {
            return;
        }
        let mut service = service.clone();
        let placement = &mut service.placement;
        let successor = self.0.get(&service.name).filter(|it| it.earlier_ids.contains(&id));
        let later =
            self.0.get(&service.name).filter(|it| it.id == id && it.generation > placement.generation);
        // Its nodes may just have missed the last change.
        if let Some(later) = later.filter(|it| !do_most_answer(it.members)).or(successor) {
            (placement.generation, placement.members) = (later.generation, later.members);
            placement.leaving.clear();
        }
        if successor.is_some() || !do_most_answer(service.placement.members) {
            fleet.unconfirmed.insert(id);
        } else if !service.placement.members.iter().all(answers) {
            fleet.partly_heard.insert(id);
        }
        fleet.services.insert(id, service);
    }
}
