//! Sending the contents of files to nodes, and fetching them back.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use axum::http::Method;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use image::BlobStore;
use state::ContentHash;
use tokio::time::{Instant, timeout_at};
use wire::NodeId;

use super::replicas::from_best_replica;
use super::{CALL_TIMEOUT, Cluster, within};
use crate::fleet::{Fleet, Service};
use crate::https::{Connection, Failure, body_from};

/// The slowest upload that is taken for progress, in bytes a second.
pub(super) const SLOWEST_UPLOAD: u64 = 1 << 20;
/// For one blob to reach a disk.
const SLOWEST_SYNC: Duration = Duration::from_millis(100);
/// Once most nodes have the blobs, the others get as long again, and at least this. A disk may hang.
const LEAST_WAIT_FOR_THE_REST: Duration = Duration::from_secs(1);

/// Blobs that a command needs on a service's primary, and the nodes that have them.
pub struct Stock<'a> {
    pub(super) needed: &'a BTreeSet<ContentHash>,
    pub(super) blobs: &'a BlobStore,
    pub(super) nodes: BTreeSet<NodeId>,
}

impl Cluster {
    /// Gives a service's nodes some blobs ahead of need, so that no client waits while they are passed on.
    /// Those that the service has already need not be in `blobs`. Returns the nodes that have them, a majority.
    pub async fn stock<'a>(
        &self,
        fleet: &Fleet,
        service: &Service,
        needed: &'a BTreeSet<ContentHash>,
        blobs: &'a BlobStore,
    ) -> Result<Stock<'a>> {
        let stock = async |node| self.stock_node(fleet, service, node, needed, blobs).await.map(|()| node);
        let mut uploads =
            FuturesUnordered::from_iter(service.holders().filter(|node| fleet.is_alive(*node)).map(stock));
        let (members, copies, began) =
            (service.placement.members, fleet.health(service).copies(), Instant::now());
        let (mut nodes, mut cause, mut end) = (BTreeSet::new(), None, None);
        while let Some(outcome) = match end {
            Some(end) => timeout_at(end, uploads.next()).await.unwrap_or_default(),
            None => uploads.next().await,
        } {
            match outcome {
                Ok(node) => _ = nodes.insert(node),
                Err(failure) => cause = cause.or(Some(failure)),
            }
            // These can commit without the others, which fetch what they lack.
            if members.are_most(|node| nodes.contains(&node) && copies.contains(&node))
                && fleet.health(service).primary().is_some_and(|it| nodes.contains(&it))
            {
                end.get_or_insert_with(|| Instant::now() + began.elapsed().max(LEAST_WAIT_FOR_THE_REST));
            }
        }
        if members.is_majority(nodes.len()) {
            return Ok(Stock { needed, blobs, nodes });
        }
        let name = service.name;
        let cause = cause.map_or("too few of its nodes are up".to_owned(), |cause| cause.to_string());
        bail!("can't send files to {name} ({cause}), and nothing has changed: see `understudy status {name}`")
    }

    /// Sends them to a primary that was away, or is new, as far as that can be done now.
    pub(super) async fn restock(&self, fleet: &Fleet, service: &Service, stock: &mut Stock<'_>) {
        if let Some(primary) = fleet.health(service).primary().filter(|node| !stock.nodes.contains(node))
            && self.stock_node(fleet, service, primary, stock.needed, stock.blobs).await.is_ok()
        {
            stock.nodes.insert(primary);
        }
    }

    async fn stock_node(
        &self,
        fleet: &Fleet,
        service: &Service,
        node: NodeId,
        needed: &BTreeSet<ContentHash>,
        blobs: &BlobStore,
    ) -> Result<(), Failure> {
        let mut agent = self.agent(fleet, node).await?;
        let sent = upload_missing(&mut agent, needed, blobs).await?;
        let path = format!("/v1/replicas/{}/blobs", service.id);
        let limit = CALL_TIMEOUT + sent + SLOWEST_SYNC * needed.len() as u32;
        within(limit, agent.call(Method::POST, &path, needed)).await
    }

    /// Puts one of a service's small blobs in `blobs`.
    pub async fn fetch_blob(
        &self,
        fleet: &Fleet,
        service: &Service,
        blob: ContentHash,
        blobs: &BlobStore,
    ) -> Result<()> {
        let fetch = async |node| {
            let mut agent = self.agent(fleet, node).await?;
            within(CALL_TIMEOUT, agent.download("/v1/blobs/contents", &blob)).await
        };
        if !blobs.contains(blob) {
            blobs.ingest(&from_best_replica(fleet, service, fetch).await?[..], Some(blob))?;
        }
        Ok(())
    }
}

/// Returns how long that could have taken.
pub(super) async fn upload_missing(
    agent: &mut Connection,
    needed: &BTreeSet<ContentHash>,
    blobs: &BlobStore,
) -> Result<Duration, Failure> {
    let missing: Vec<ContentHash> =
        within(CALL_TIMEOUT, agent.call(Method::POST, "/v1/blobs/missing", needed)).await?;
    let mut total = Duration::ZERO;
    for blob in missing {
        let file = blobs.open_blob(blob).context("can't read a copied file").map_err(Failure::refused)?;
        let allowance = Duration::from_secs(file.size() / SLOWEST_UPLOAD);
        within(CALL_TIMEOUT + allowance, agent.upload::<ContentHash>("/v1/blobs", body_from(file))).await?;
        total += allowance;
    }
    Ok(total)
}
