//! Two services with one name.
//!
//! One was removed while its nodes were away, or after a backup of etcd. The later one's record says so, unless etcd had
//! lost the removal by then. In such a conflict, a name leads to one only if the nodes of each other one say that it is gone.

use std::collections::BTreeMap;

use records::{Claim, Dispute};
use wire::{NodeId, ServiceId, ServiceName};

use crate::fleet::{Bearers, Fleet, Members};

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
    // Its nodes have told etcd of it, and may have missed only this command's question.
    for (id, ahead) in fleet.ahead.iter().filter(|(id, _)| !fleet.services.contains_key(id)) {
        for name in ahead.values().filter(|held| !held.is_pending).map(|held| held.name) {
            let nodes = Vec::from_iter(ahead.iter().filter(|(_, it)| it.name == name).map(|(node, _)| *node));
            if nodes.len() > 1 {
                let guess = Members::Three(std::array::from_fn(|seat| nodes[seat % nodes.len()]));
                by_name.entry(name).or_default().insert(*id, nodes.try_into().unwrap_or(guess));
            }
        }
    }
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
    let place = |(id, members): (&ServiceId, &Members)| {
        format!("{id} on {}", members.map(|node| node.to_string()).join(", "))
    };
    if let [later] = &Vec::from_iter(bearers.iter().map(place))[..] {
        return format!(
            "can't tell which service {name} is: it was last seen as {later}, and only an earlier one answers. Bring back \
             those nodes. To read the earlier one, `cp`, `export` and `logs` take `--trust NODE`"
        );
    }
    format!(
        "can't tell which service {name} is: {}. One was removed, and no record of that is in reach. `cp`, `export` \
         and `logs` take `--trust NODE`, for a node that has only the right one. `understudy reclaim --keep ID` \
         keeps one, and deletes the other",
        Vec::from_iter(bearers.iter().map(place)).join(", or ")
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fleet::{Scope, Service};
    use crate::health::Held;
    use crate::health::Report;
    use crate::health::tests::node;

    #[test]
    fn a_namesake_counts_though_its_nodes_have_only_reported_and_have_yet_to_load_it() {
        let listed = serde_json::json!({
            "id": 1, "name": "kv", "address": "10.200.0.9", "spec": "", "reserve": 0, "cpu": "", "started": true,
            "placement": { "generation": 2, "members": ["n1", "n2", "n3"], "leaving": [], "state_version": 1, "addresses": {} },
        });
        let listed @ Service { id, name, address, .. } = serde_json::from_value(listed).unwrap();
        let (mut fleet, other) =
            (Fleet { services: [(id, listed)].into(), ..Fleet::default() }, ServiceId(2));
        let held = Held { name, address, generation: 2, revision: 0, digest: None, is_pending: false };
        for node in [4, 5, 6].map(node) {
            fleet.reports.insert(node, [(other, Report { held: Some(held), ..Report::default() })].into());
            fleet.compare_reports(node, &BTreeMap::new());
        }
        let mut fleet = fleet.narrowed_to(Scope::Service(name));
        assert!(!fleet.lacks_copy(node(4), other));
        settle(&mut fleet, BTreeMap::new(), &[]);
        assert!(fleet.contested.contains_key(&name));
    }
}
