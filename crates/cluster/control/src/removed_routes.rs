//! The routes that a gateway has dropped last. A record out of a backup may have been removed while its service,
//! which has moved on since, was out of touch. Its nodes can prove that with a later placement.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use wire::ServiceId;

use crate::fleet::Service;

const MOST: usize = 256;

/// The latest first, each with the generation up to which it is removed.
#[derive(Default, Serialize, Deserialize)]
pub struct RemovedRoutes(VecDeque<(Service, u64)>);

impl RemovedRoutes {
    pub fn insert(&mut self, service: Service, generation: u64) {
        self.0.retain(|(known, _)| known.address != service.address);
        self.0.truncate(MOST - 1);
        self.0.push_front((service, generation));
    }

    /// For one that is back, or whose address is another's now. Returns whether there was any.
    pub fn forget_at(&mut self, service: &Service) -> bool {
        let before = self.0.len();
        self.0.retain(|(known, _)| known.address != service.address);
        self.0.len() < before
    }

    pub fn get(&self, id: ServiceId) -> Option<&(Service, u64)> {
        self.0.iter().find(|(service, _)| service.id == id)
    }

    /// They give way to any other route.
    pub fn add_to(&self, routes: &mut Vec<gateway::Service>) {
        let (ids, addresses): (BTreeSet<_>, BTreeSet<_>) =
            routes.iter().map(|it| (it.id, it.address)).unzip();
        let free = self.0.iter().filter(|(it, _)| !ids.contains(&it.id) && !addresses.contains(&it.address));
        routes.extend(free.map(|(it, _)| gateway::Service {
            id: it.id,
            address: it.address,
            nodes: it.placement.addresses.clone(),
            connect_to: Vec::new(),
            is_removed: true,
        }));
    }
}
