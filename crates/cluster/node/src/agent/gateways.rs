//! Keeping a node's list of gateways in line with etcd.
//!
//! A gateway that etcd merely lacks is still out there, with its clients: etcd may have been wiped or
//! restored. It goes when its record is deleted, or when etcd says that it was forgotten.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::net::SocketAddr;

use anyhow::Result;
use control::store::{Change, Session, Watch, keys};
use model::GatewayAddress;
use tokio::time::sleep;
use wire::GatewayId;

use super::Agent;
use super::assignments::RETRY_AFTER;
use super::record::Record;

pub struct Gateways {
    node: crate::Node,
    records: Watch,
    tombstones: Watch,
    known: BTreeMap<GatewayId, SocketAddr>,
    unlisted: BTreeSet<GatewayId>,
    forgotten: BTreeSet<GatewayId>,
}

impl Gateways {
    pub async fn load(agent: &Agent, session: &Session) -> Result<Self> {
        let (mut records, mut tombstones) =
            (session.watch(keys::GATEWAYS.0).await?, session.watch(keys::FORGOTTEN.0).await?);
        let mut changes = records.next().await?;
        changes.extend(tombstones.next().await?);
        let remembered = agent.ask(|node| Ok(node.gateways())).await?;
        let known = BTreeMap::from_iter(remembered.iter().map(|it| (it.gateway, it.address)));
        let (node, unlisted) = (agent.node.clone(), known.keys().copied().collect());
        let mut gateways = Self { node, records, tombstones, known, unlisted, forgotten: BTreeSet::new() };
        gateways.take_in(&changes);
        Ok(gateways)
    }

    /// Writes the node's record, which says whether etcd has lost a gateway.
    pub async fn register(&self, record: &Record<'_>) -> Result<()> {
        record.write(|record| record.unlisted_gateway = self.unlisted.first().copied()).await
    }

    pub async fn follow(&mut self, agent: &Agent, record: &Record<'_>) -> Result<Infallible> {
        loop {
            let list = Vec::from_iter(
                self.known.iter().map(|(&gateway, &address)| GatewayAddress { gateway, address }),
            );
            let outcome =
                agent.ask(|node| if list.is_empty() { Ok(()) } else { node.set_gateways(list) }).await;
            self.node.set_forgotten_gateways(self.forgotten.iter().copied().collect());
            if let Err(error) = &outcome {
                tracing::warn!("can't follow the gateways, and will try again: {error:#}");
            }
            let changes = tokio::select! {
                changes = self.records.next() => changes?,
                changes = self.tombstones.next() => changes?,
                () = sleep(RETRY_AFTER), if outcome.is_err() => Vec::new(),
            };
            let told = self.unlisted.first().copied();
            self.take_in(&changes);
            if self.unlisted.first() != told.as_ref() {
                self.register(record).await?;
            }
        }
    }

    fn take_in(&mut self, changes: &[Change]) {
        for change in changes {
            change.apply_claim(keys::GATEWAYS.0, &mut self.known);
            if let Some(listed) = change.name::<GatewayId>(keys::GATEWAYS.0) {
                self.unlisted.remove(&listed);
            } else if let Some(forgotten) = change.name(keys::FORGOTTEN.0) {
                self.forgotten.insert(forgotten);
                if self.unlisted.remove(&forgotten) {
                    self.known.remove(&forgotten);
                }
            }
        }
    }
}

impl Drop for Gateways {
    fn drop(&mut self) {
        self.node.set_forgotten_gateways(Vec::new());
    }
}
