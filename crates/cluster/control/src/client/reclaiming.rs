//! Taking a service's record back from its nodes, when etcd is [behind](crate::ahead) them.

use anyhow::{Context, Result, ensure};
use axum::http::Method;
use futures::future::join_all;
use wire::{NodeId, ServiceId};

use super::{CALL_TIMEOUT, Cluster, within};
use crate::agent::Founding;
use crate::fleet::Fleet;
use crate::https::cut_to_size;

impl Cluster {
    /// The latest placement, and the latest intent and spec, each need the word of two nodes or of a `trusted`
    /// one. A single node may be lying, or may have been away when its service was removed.
    pub async fn reclaim(&self, fleet: &Fleet, id: ServiceId, trusted: &[NodeId]) -> Result<()> {
        let ask = async |&node: &NodeId| {
            let path = format!("/v1/replicas/{id}/record");
            let record: Founding = within(CALL_TIMEOUT, self.agent(fleet, node).await?.get(&path)).await?;
            let record = cut_to_size(node, record);
            ensure!(record.service.id == id, "{node} has answered for another service");
            let placement = record.service.placement.located();
            ensure!(
                placement.signature.is_none() || self.credentials.can_trace(id, &placement),
                "{node} has a placement that no control daemon signed: revoke that node"
            );
            Ok((node, record))
        };
        let answers = join_all(fleet.ahead.get(&id).into_iter().flat_map(|it| it.keys()).map(ask)).await;
        let records = answers.into_iter().collect::<Result<Vec<_>>>()?;
        let placed = latest(
            &records,
            trusted,
            |it| it.service.placement.generation,
            |one, other| {
                let (one, other) = (&one.service, &other.service);
                one.is_placed_like(other)
            },
        )?;
        let intended = latest(
            &records,
            trusted,
            |it| it.service.intent.revision,
            |one, other| (one.service.intent, &one.spec) == (other.service.intent, &other.spec),
        )?;
        let mut record = Founding { service: placed.service.clone(), spec: intended.spec.clone() };
        record.service.intent = intended.service.intent;
        self.decide(Method::POST, "/v1/reclaimed", &record).await
    }
}

fn latest<'a>(
    records: &'a [(NodeId, Founding)],
    trusted: &[NodeId],
    version: impl Fn(&Founding) -> u64,
    agree: impl Fn(&Founding, &Founding) -> bool,
) -> Result<&'a Founding> {
    let is_borne_out = |(node, record): &(NodeId, Founding)| {
        trusted.contains(node) || records.iter().any(|(other, it)| other != node && agree(record, it))
    };
    let best = records.iter().max_by_key(|it| (version(&it.1), is_borne_out(it)));
    let best @ (node, record) = best.context("none of its nodes answers")?;
    ensure!(
        is_borne_out(best),
        "only {node} has its latest record: bring back another of its nodes, or take that one's word with \
         `understudy reclaim --trust {node}`"
    );
    Ok(record)
}
