//! The records that replicas show to a gateway, by which it follows services while it has no etcd.

use std::collections::BTreeMap;
use std::convert::Infallible;

use anyhow::Result;
use records::{Outcome, Record};
use wire::showing::{Assembly, Shown};

use super::{BETWEEN_UPDATES, Routes};

/// Records of which some pieces have come. Any node can leave any number unfinished.
const MOST_UNFINISHED: usize = 1024;

pub(super) async fn follow(routes: &Routes) -> Result<Infallible> {
    let (mut forgeries, mut unfinished) = (0u64, BTreeMap::<_, Assembly>::new());
    loop {
        let gateway = routes.gateway.clone();
        for ((node, id, _), piece) in tokio::task::spawn_blocking(move || gateway.await_shown()).await? {
            let mut assembly = unfinished.remove(&(node, id)).unwrap_or_default();
            let Some(Shown { name, address, placement }) = assembly.add(piece) else {
                if unfinished.len() >= MOST_UNFINISHED {
                    unfinished.clear();
                }
                unfinished.insert((node, id), assembly);
                continue;
            };
            let record = Record { id, name, address, placement };
            if !routes.is_news(&record.claim()) {
                continue;
            } else if routes.config.credentials.can_trace_as(id, (name, address), &record.placement) {
                if take(routes, record).await {
                    tracing::info!(service = %name, "{node} has shown a later record");
                }
            } else {
                routes.gateway.count_rejection();
                forgeries += 1;
                if forgeries.is_power_of_two() {
                    tracing::warn!(service = %id, forgeries, "{node} has shown a record that no control daemon signed");
                }
            }
            // The same thread renews the lease, and answers routers.
            tokio::task::yield_now().await;
        }
        tokio::time::sleep(BETWEEN_UPDATES / 2).await;
    }
}

/// A gateway with a new disk takes nothing: it has yet to learn which services were removed.
async fn take(routes: &Routes, mut record: Record) -> bool {
    if !wire::covers_whole_record(record.placement.signature.as_ref()) {
        let Some(held) = routes.read(|table| table.get(record.id).cloned()) else { return false };
        record.placement.standing.connect_to = held.placement.standing.connect_to;
    }
    // Only etcd can tell that an address whose release this gateway has acknowledged was not given out again.
    let is_released = || routes.read(|table| table.has_released_address_of(&record.claim()));
    if is_released() && !routes.contact.is_there().await {
        return false;
    }
    routes.table.send_if_modified(|table| table.as_mut().is_some_and(|it| it.merge(record) == Outcome::Taken))
}
