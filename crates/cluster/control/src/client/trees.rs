//! Having nodes take their machines' trees of system files, and fetch each other's.

use std::time::Instant;

use anyhow::{Context, Result, anyhow, bail};
use axum::http::Method;
use futures::future::join_all;
use image::BlobStore;
use model::{NodeAddress, ServiceSpec};
use serde::Serialize;
use serde::de::DeserializeOwned;
use state::ContentHash;
use tokio::time::sleep;
use wire::NodeId;

use super::blobs::upload_missing;
use super::replicas::best_first;
use super::{CALL_TIMEOUT, Cluster, POLL, within};
use crate::fleet::{Fleet, Service};
use crate::https::Failure;

impl Cluster {
    /// The tree that a node's machine has had at some time `since`.
    pub async fn capture_tree(&self, fleet: &Fleet, node: NodeId, since: Instant) -> Result<ContentHash> {
        let captured = self.call_with_progress(fleet, node, "/v1/trees/capture", &since.elapsed()).await;
        captured.with_context(|| format!("can't take the system files of {node}, and nothing has changed"))
    }

    /// Has a service's nodes gather the tree that an update brings. One that fails lacks the manifest when it is stocked.
    pub(super) async fn spread_tree(
        &self,
        fleet: &Fleet,
        service: &Service,
        old: &ServiceSpec,
        new: &ServiceSpec,
    ) -> Result<()> {
        let Some(tree) = new.program.tree.filter(|tree| Some(*tree) != old.program.tree) else {
            return Ok(());
        };
        let nodes = best_first(fleet, service);
        let outcomes = join_all(nodes.iter().map(|node| self.gather_tree(fleet, *node, tree, &nodes))).await;
        let (gathered, failures): (Vec<_>, Vec<_>) = outcomes.into_iter().partition(Result::is_ok);
        let cause = match failures.into_iter().find_map(Result::err) {
            _ if gathered.iter().flatten().any(|lacking| !lacking.is_empty()) => {
                "no node that is up has them all".into()
            }
            Some(failure) if !service.placement.members.is_majority(gathered.len()) => failure.to_string(),
            _ => return Ok(()),
        };
        bail!(
            "can't bring the system files to the nodes of {} ({cause}), and nothing has changed",
            service.name
        )
    }

    /// As [`gather_tree`](Self::gather_tree), for a manifest that may be in `blobs`. What is there too is not lacking.
    pub async fn bring_tree(
        &self,
        fleet: &Fleet,
        node: NodeId,
        tree: ContentHash,
        blobs: &BlobStore,
    ) -> Result<Vec<ContentHash>, Failure> {
        if blobs.contains(tree) {
            upload_missing(&mut self.agent(fleet, node).await?, &[tree].into(), blobs).await?;
        }
        let lacking = self.gather_tree(fleet, node, tree, &[]).await?;
        Ok(lacking.into_iter().filter(|file| !blobs.contains(*file)).collect())
    }

    /// Returns the tree's files that the node still lacks, since no node that is up has them.
    pub(super) async fn gather_tree(
        &self,
        fleet: &Fleet,
        node: NodeId,
        tree: ContentHash,
        likely_sources: &[NodeId],
    ) -> Result<Vec<ContentHash>, Failure> {
        let alive = fleet.nodes.iter().filter(|(node, _)| fleet.is_alive(**node));
        let mut sources = Vec::from_iter(alive.map(|(&node, it)| NodeAddress { node, address: it.address }));
        sources.sort_by_key(|source| !likely_sources.contains(&source.node));
        self.call_with_progress(fleet, node, "/v1/trees/gather", &(tree, sources)).await
    }

    /// It may take minutes, and is waited for as long as the node answers.
    async fn call_with_progress<T: DeserializeOwned>(
        &self,
        fleet: &Fleet,
        node: NodeId,
        path: &str,
        request: &impl Serialize,
    ) -> Result<T, Failure> {
        let mut agent = self.agent(fleet, node).await?;
        let watch = async {
            loop {
                sleep(5 * POLL).await;
                let ask = async { self.agent(fleet, node).await?.get("/v1/trees/progress").await };
                match within(CALL_TIMEOUT, ask).await {
                    Ok(percent @ Some(_)) => (self.show_system_files)(percent),
                    Ok(None) => {}
                    Err(failure) => return anyhow!("{node} has stopped answering: {failure}"),
                }
            }
        };
        let outcome = tokio::select! {
            outcome = agent.call(Method::POST, path, request) => outcome,
            silence = watch => Err(silence.into()),
        };
        (self.show_system_files)(None);
        outcome
    }
}
