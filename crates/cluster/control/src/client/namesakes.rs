//! Two services with one name.
//!
//! One was removed while its nodes were away, or after a backup of etcd. The later one's record says so, unless etcd had
//! lost the removal by then. In such a conflict, a name leads to one only if the nodes of each other one say that it is gone.

use std::collections::BTreeMap;

use records::{Claim, Dispute};
use wire::{NodeId, ServiceId, ServiceName};

use crate::fleet::{COPIES, Fleet};

pub type Bearers = BTreeMap<ServiceId, [NodeId; COPIES]>;

/// Finds the services that another replaces: one of the fleet's, or one that this machine has `seen`.
pub(super) fn note_replaced<'a>(fleet: &mut Fleet, seen: impl Iterator<Item = &'a Claim>) {
    let claims = BTreeMap::from_iter(fleet.services.values().map(|it| (it.id, it.record().claim())));
    for later in seen.cloned().chain(claims.values().cloned()) {
        for own in later.replaces.keys().filter_map(|id| claims.get(id)) {
            if let Some(removal @ Dispute::Removed(_)) = Dispute::between(own, &later) {
                fleet.disputes.insert(own.id, removal);
            }
        }
    }
}

/// Fills in [`Fleet::contested`]. `remembered` has bearers that may be missing from the fleet.
pub(super) fn settle(fleet: &mut Fleet, remembered: BTreeMap<ServiceName, Bearers>, trusted: &[NodeId]) {
    let mut by_name = remembered.clone();
    for service in fleet.services.values().filter(|it| it.predecessor().is_none()) {
        by_name.entry(service.name).or_default().insert(service.id, service.placement.members);
    }
    for (name, mut bearers) in by_name.into_iter().filter(|(_, bearers)| bearers.len() > 1) {
        let is_trusted = |id: &&ServiceId| {
            trusted.iter().any(|node| fleet.is_alive(*node) && !fleet.lacks_copy(*node, **id))
        };
        if let [&chosen] = Vec::from_iter(bearers.keys().filter(is_trusted))[..] {
            fleet.services.retain(|id, service| service.name != name || *id == chosen);
            continue;
        }
        // The one that was seen last may only have lost two disks.
        let is_favoured = |id| remembered.get(&name).is_some_and(|it| it.contains_key(&id));
        let has_copy = |node, id| fleet.is_alive(node) && !fleet.lacks_copy(node, id);
        bearers.retain(|id, members| {
            !fleet.was_removed(*id)
                && (!fleet.is_disowned(*id, members)
                    || is_favoured(*id) && members.iter().any(|node| has_copy(*node, *id)))
        });
        if bearers.len() > 1 || bearers.keys().any(|id| !fleet.services.contains_key(id)) {
            fleet.contested.insert(name, bearers);
        }
    }
}

pub(super) fn explain(name: ServiceName, bearers: &Bearers) -> String {
    let place = |(id, members): (&ServiceId, &[NodeId; COPIES])| {
        format!("{id} on {}", members.map(|node| node.to_string()).join(", "))
    };
    format!(
        "can't tell which service {name} is: {}. One was removed, and no record of that is in reach. `cp`, `export` \
         and `logs` take `--trust NODE`, for a node that has only the right one. `understudy reclaim --keep ID` \
         keeps one, and deletes the other",
        Vec::from_iter(bearers.iter().map(place)).join(", or ")
    )
}
