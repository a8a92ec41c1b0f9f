//! Taking a service's record back from its nodes, when etcd is [behind](crate::fleet::ahead) them.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use axum::http::Method;
use futures::future::join_all;
use wire::{NodeId, ServiceId};

use super::claims::of_own_nodes;
use super::{CALL_TIMEOUT, Cluster, within};
use crate::agent::Founding;
use crate::api::Reclaimed;
use crate::fleet::{Fleet, Service};
use crate::health::Held;
use crate::https::cut_to_size;

impl Cluster {
    /// Of two that etcd lacks and that share a name or an address, one was removed. Gateways would be sent to the one
    /// that is reclaimed. A single node's claim counts only if this machine has seen that service.
    fn require_no_rival(&self, fleet: &Fleet, service: &Service, trusted: &[NodeId]) -> Result<()> {
        let (id, replaces) = (service.id, &service.placement.standing.replaces);
        let Some(own) = fleet.ahead.get(&id).filter(|_| !fleet.services.contains_key(&id)) else {
            return Ok(());
        };
        let (last_seen, mut rivals) = (self.last_seen(), BTreeMap::<_, Vec<NodeId>>::new());
        let clashes = |it: &&Held| own.values().any(|own| own.name == it.name || own.address == it.address);
        for (rival, theirs) in &fleet.ahead {
            let claims = Vec::from_iter(theirs.values().filter(clashes).filter(|it| !it.is_pending));
            let is_seen = |it: &&Held| last_seen.bearer_of(it.name).is_some_and(|(seen, _)| seen == *rival);
            if claims.len() > 1 || claims.iter().any(is_seen) {
                rivals.insert(*rival, theirs.keys().copied().collect());
            }
        }
        // Its nodes may all be away.
        for (rival, members) in own.values().filter_map(|held| last_seen.bearer_of(held.name)) {
            if !fleet.is_disowned(rival, &members) && !replaces.contains_key(&rival) {
                rivals.entry(rival).or_insert_with(|| members.into());
            }
        }
        for (rival, theirs) in rivals
            .iter()
            .filter(|(it, _)| **it != id && !fleet.services.contains_key(it) && !fleet.was_removed(**it))
        {
            ensure!(
                trusted.iter().any(|node| own.contains_key(node) && !theirs.contains(node)),
                "{id} on {} has the name or the address of {rival} on {}, so one of them was removed: \
                 `understudy reclaim --keep ID` keeps one, and deletes the other",
                Vec::from_iter(own.keys().map(NodeId::to_string)).join(", "),
                Vec::from_iter(theirs.iter().map(NodeId::to_string)).join(", ")
            );
        }
        Ok(())
    }

    /// With `keep`, it wins against every other service with its name or address, and those are deleted.
    pub async fn reclaim(&self, fleet: &Fleet, id: ServiceId, trusted: &[NodeId], keep: bool) -> Result<()> {
        let mut held = None;
        if fleet.ahead.contains_key(&id) {
            let record = self.latest_record(fleet, id, trusted).await?;
            if !keep && record.service.predecessor().is_none() {
                self.require_no_rival(fleet, &record.service, trusted)?;
            }
            held = Some(record);
        }
        self.decide(Method::POST, "/v1/reclaimed", &Reclaimed { id, held, keep }).await
    }

    /// Says that there is no more to hear, so that an etcd which was empty gives out addresses again.
    pub async fn finish_reclaiming(&self) -> Result<()> {
        self.decide(Method::POST, "/v1/reclaimed/all", &()).await
    }

    /// The latest placement, and the latest intent and spec, each need the word of two nodes or of a `trusted`
    /// one. A single node may be lying, or may have been away when its service was removed. A signature that
    /// doesn't hold is as good as none: its signer may have expired.
    async fn latest_record(&self, fleet: &Fleet, id: ServiceId, trusted: &[NodeId]) -> Result<Founding> {
        let ask = async |&node: &NodeId| {
            let path = format!("/v1/replicas/{id}/record");
            let record =
                within(CALL_TIMEOUT, async { self.agent(fleet, node).await?.get(&path).await }).await;
            let record: Founding = cut_to_size(node, record.with_context(|| format!("can't ask {node}"))?);
            ensure!(record.service.id == id, "{node} has answered for another service");
            Ok((node, record))
        };
        let answers = join_all(fleet.ahead.get(&id).into_iter().flat_map(|it| it.keys()).map(ask)).await;
        let mut records = answers.into_iter().collect::<Result<Vec<_>>>()?;
        let claims = Vec::from_iter(records.iter().map(|(node, record)| (*node, &record.service)));
        let own = of_own_nodes(&self.credentials, fleet.services.get(&id), &claims);
        let own = Vec::from_iter(own.into_iter().map(|(node, _)| node));
        if let Some((node, _)) = records.first().filter(|_| own.is_empty()) {
            bail!(
                "{node} claims a later record, but no signed placement bears that out: bring back the service's \
                 other nodes, or if they are all up, run `understudy revoke node {node}`"
            );
        }
        records.retain(|(node, _)| own.contains(node));
        let placed = latest(
            fleet,
            &records,
            trusted,
            |it| it.service.placement.generation,
            |one, other| {
                let (one, other) = (&one.service, &other.service);
                one.is_placed_like(other)
            },
        )?;
        let intended = latest(
            fleet,
            &records,
            trusted,
            |it| it.service.intent.revision,
            |one, other| (one.service.intent, &one.spec) == (other.service.intent, &other.spec),
        )?;
        let mut record = Founding { service: placed.service.clone(), spec: intended.spec.clone() };
        record.service.intent = intended.service.intent;
        Ok(record)
    }
}

fn latest<'a>(
    fleet: &Fleet,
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
        "only {node} has its latest record: {}",
        advice(fleet, *node, &record.service)
    );
    Ok(record)
}

fn advice(fleet: &Fleet, only: NodeId, service: &Service) -> String {
    let away = Vec::from_iter(service.holders().filter(|it| !fleet.is_alive(*it)).map(|it| it.to_string()));
    let trust = format!("`understudy reclaim --trust {only}`");
    match away.is_empty() {
        false => format!("bring back {}, or take that one's word with {trust}", away.join(" or ")),
        true => format!(
            "its other nodes are up, so etcd was probably lost in the middle of a removal or a change. Take that one's \
             word with {trust}. If it was being removed, then run `understudy rm {}`",
            service.name
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::health::tests::node;

    #[test]
    fn only_a_node_that_is_down_is_to_be_brought_back() {
        let service = serde_json::json!({
            "id": 1, "name": "kv", "address": "10.200.0.9", "spec": "", "reserve": 0, "cpu": "", "started": true,
            "placement": { "generation": 2, "members": ["n1", "n2", "n3"], "leaving": [], "state_version": 1, "addresses": {} },
        });
        let service: Service = serde_json::from_value(service).unwrap();
        let with_nodes_up = |count| {
            let reports = (1..=count).map(|number| (node(number), Default::default())).collect();
            advice(&Fleet { reports, ..Fleet::default() }, node(1), &service)
        };
        assert!(with_nodes_up(2).starts_with("bring back n3,"));
        assert!(!with_nodes_up(3).contains("bring back") && with_nodes_up(3).ends_with("`understudy rm kv`"));
    }
}
