//! Routes to services that etcd has lost, for gateways that don't remember them either.
//!
//! The controller takes them from what nodes remember. A gateway uses one only while etcd lists it, and never in
//! place of what it knows itself.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use serde::{Deserialize, Serialize};
use wire::{Destination, Placement, ServiceId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Provisional {
    pub id: ServiceId,
    pub placement: Placement,
    pub connect_to: Vec<Destination>,
    /// The service that etcd lists at this address. It was removed after the backup: no node has a copy, or
    /// this route is certain.
    pub instead_of: Option<ServiceId>,
    /// Every gateway has had this route at the same time, or those that had it knew it for the later service.
    #[serde(default, rename = "is_unanimous")]
    pub is_certain: bool,
}

pub type ProvisionalRoutes = BTreeMap<Ipv4Addr, Provisional>;

pub fn add_to(routes: &mut Vec<gateway::Service>, provisional: &ProvisionalRoutes) {
    let known = BTreeSet::from_iter(routes.iter().map(|it| it.id));
    let mut added = provisional.clone();
    added.retain(|_, it| !known.contains(&it.id));
    routes.retain(|route| added.get(&route.address).is_none_or(|it| it.instead_of != Some(route.id)));
    routes.iter().for_each(|route| drop(added.remove(&route.address)));
    routes.extend(added.into_iter().map(|(address, Provisional { id, placement, connect_to, .. })| {
        let nodes = placement.nodes().map(|it| (it.node, it.address)).collect();
        gateway::Service { id, address, nodes, connect_to, is_removed: false }
    }));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_provisional_route_displaces_only_the_service_that_it_names() {
        let (address, id) = (Ipv4Addr::new(10, 200, 0, 9), ServiceId(2));
        let routed = |known: Option<u64>, instead_of: Option<u64>| {
            let route = |id| gateway::Service {
                id,
                address,
                nodes: Default::default(),
                connect_to: Vec::new(),
                is_removed: false,
            };
            let mut routes = Vec::from_iter(known.map(ServiceId).map(route));
            let (placement, connect_to) = Default::default();
            let provisional = Provisional {
                id,
                placement,
                connect_to,
                instead_of: instead_of.map(ServiceId),
                is_certain: false,
            };
            add_to(&mut routes, &[(address, provisional)].into());
            Vec::from_iter(routes.iter().map(|it| it.id.0))
        };
        assert_eq!([routed(None, None), routed(Some(1), Some(1)), routed(Some(2), Some(1))], [[2]; 3]);
        assert_eq!([routed(Some(3), None), routed(Some(3), Some(1))], [[3]; 2]);
    }
}
