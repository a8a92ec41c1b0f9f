//! Keeping a node's list of gateways in line with etcd.
//!
//! A gateway that etcd merely lacks is still out there, with its clients: etcd may have been wiped or
//! restored. It goes when its record is deleted, or when etcd says that it was forgotten.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use anyhow::Result;
use control::store::{Session, keys};
use model::GatewayAddress;
use tokio::time::sleep;
use wire::GatewayId;

use super::Agent;
use super::assignments::RETRY_AFTER;

pub async fn follow(agent: &Agent, session: &Session) -> Result<Infallible> {
    let (mut records, mut tombstones) =
        (session.watch(keys::GATEWAYS.0).await?, session.watch(keys::FORGOTTEN.0).await?);
    let remembered = agent.ask(|node| Ok(node.gateways())).await?;
    let mut gateways = BTreeMap::from_iter(remembered.iter().map(|it| (it.gateway, it.address)));
    let mut unlisted = BTreeSet::from_iter(gateways.keys().copied());
    let mut changes = records.next().await?;
    changes.extend(tombstones.next().await?);
    loop {
        for change in &changes {
            change.apply_claim(keys::GATEWAYS.0, &mut gateways);
            if let Some(listed) = change.name::<GatewayId>(keys::GATEWAYS.0) {
                unlisted.remove(&listed);
            } else if let Some(forgotten) =
                change.name(keys::FORGOTTEN.0).filter(|name| unlisted.remove(name))
            {
                gateways.remove(&forgotten);
            }
        }
        let list =
            Vec::from_iter(gateways.iter().map(|(&gateway, &address)| GatewayAddress { gateway, address }));
        let outcome = agent.ask(|node| if list.is_empty() { Ok(()) } else { node.set_gateways(list) }).await;
        if let Err(error) = &outcome {
            tracing::warn!("can't follow the gateways, and will try again: {error:#}");
        }
        changes = tokio::select! {
            changes = records.next() => changes?,
            changes = tombstones.next() => changes?,
            () = sleep(RETRY_AFTER), if outcome.is_err() => Vec::new(),
        };
    }
}
