//! The placements that replicas show to a gateway, by which it follows a service while it has no etcd.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use gateway::Handle;
use tokio::sync::watch;
use wire::{Credentials, Placement, ServiceId};

use crate::contact::Contact;
use crate::fleet::Service;
use crate::removed_routes::RemovedRoutes;

/// Bounds the share of a core that forgeries can take.
const BETWEEN_CHECKS: Duration = Duration::from_millis(10);

/// Those that a control daemon has signed. Each counts while it is later than its service's record.
pub type Shown = BTreeMap<ServiceId, Placement>;

pub fn latest(service: &Service, shown: &Shown) -> Placement {
    let later = shown.get(&service.id).filter(|it| it.generation > service.placement.generation);
    later.cloned().unwrap_or_else(|| service.placement.located())
}

pub async fn follow(
    gateway: &Handle,
    credentials: &Credentials,
    table: &watch::Sender<BTreeMap<ServiceId, Service>>,
    shown: &watch::Sender<Shown>,
    removed: &watch::Sender<RemovedRoutes>,
    contact: &Contact,
) -> Result<Infallible> {
    let mut forgeries = 0u64;
    loop {
        let waiting = gateway.clone();
        for ((node, id), placement) in tokio::task::spawn_blocking(move || waiting.await_shown()).await? {
            let known = table.borrow().get(&id).map(|service| latest(service, &shown.borrow()).generation);
            let dropped = removed.borrow().get(id).cloned().filter(|_| known.is_none());
            let known = known.or(dropped.as_ref().map(|(_, generation)| *generation));
            if known.is_none_or(|known| placement.generation <= known) {
                continue;
            }
            if credentials.can_trace(id, &placement) {
                // Only etcd can tell that a removed service's address has not been given out again.
                if dropped.is_some() && !(contact.is_there().await && removed.borrow().get(id).is_some()) {
                    continue;
                }
                tracing::info!(service = %id, placement.generation, "{node} has shown a later placement");
                shown.send_modify(|shown| {
                    let table = table.borrow();
                    shown.retain(|id, it| {
                        table.get(id).is_some_and(|own| own.placement.generation < it.generation)
                    });
                    shown.insert(id, placement);
                });
                if let Some((service, _)) = dropped {
                    removed.send_if_modified(|removed| removed.forget_at(&service));
                    if table.borrow().values().all(|other| other.address != service.address) {
                        table.send_modify(|table| drop(table.insert(id, service)));
                    }
                }
            } else {
                gateway.count_rejection();
                forgeries += 1;
                if forgeries.is_power_of_two() {
                    tracing::warn!(service = %id, forgeries, "{node} has shown a placement that no control daemon signed");
                }
            }
            // The same thread renews the lease, and answers routers.
            tokio::task::yield_now().await;
        }
        tokio::time::sleep(BETWEEN_CHECKS).await;
    }
}
