//! Sending the contents of files to nodes, and fetching them back.

use std::collections::BTreeSet;
use std::future::ready;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use axum::http::Method;
use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt, stream};
use image::BlobStore;
use state::ContentHash;
use tokio::time::{Instant, sleep, sleep_until};
use wire::NodeId;

use super::replicas::from_best_replica;
use super::{CALL_TIMEOUT, Cluster, within};
use crate::fleet::{Fleet, Scope, Service};
use crate::https::{Connection, Failure, body_from};

/// The slowest upload that is taken for progress, in bytes a second.
pub(super) const SLOWEST_UPLOAD: u64 = 1 << 20;
/// For one blob to reach a disk.
const SLOWEST_SYNC: Duration = Duration::from_millis(100);
/// Once most nodes have the blobs, the others get as long again, and at least this. A disk may hang.
const LEAST_WAIT_FOR_THE_REST: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Blobs that a command needs on a service's primary, and the nodes that have them.
pub struct Stock<'a> {
    pub(super) needed: &'a BTreeSet<ContentHash>,
    pub(super) blobs: &'a BlobStore,
    pub(super) nodes: BTreeSet<NodeId>,
}

/// A service as it was at one look. Its members and its primary may change during an upload.
#[derive(Clone)]
struct View {
    fleet: Fleet,
    service: Service,
}

impl View {
    fn primary(&self) -> Option<NodeId> {
        self.fleet.health(&self.service).primary()
    }

    fn can_take(&self, node: NodeId) -> bool {
        self.service.is_held_by(node) && self.fleet.is_alive(node)
    }

    fn has_members_of(&self, earlier: &Self) -> bool {
        self.service.placement.members.iter().all(|node| earlier.service.placement.members.contains(node))
    }

    fn is_stocked(&self, stock: &Stock) -> bool {
        let stocked = self.service.holders().filter(|node| stock.nodes.contains(node));
        self.service.placement.members.is_majority(stocked.count())
    }

    /// Without the other nodes, which then fetch what they lack.
    fn can_commit_with(&self, Stock { nodes, .. }: &Stock) -> bool {
        let copies = self.fleet.health(&self.service).copies();
        self.service.placement.members.are_most(|node| nodes.contains(&node) && copies.contains(&node))
            && self.primary().is_some_and(|it| nodes.contains(&it))
    }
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
        let mut stock = Stock { needed, blobs, nodes: BTreeSet::new() };
        let mut view = View { fleet: fleet.clone(), service: service.clone() };
        loop {
            let (mut latest, cause) = self.stock_holders(&view, &mut stock).await;
            if !latest.is_stocked(&stock) && latest.has_members_of(&view) {
                latest = self.look_again(service).await.unwrap_or(latest);
            }
            if latest.is_stocked(&stock) {
                return Ok(stock);
            } else if latest.has_members_of(&view) {
                let name = service.name;
                let cause = cause.map_or("too few of its nodes are up".to_owned(), |cause| cause.to_string());
                bail!(
                    "can't send files to {name} ({cause}), and nothing has changed: see `understudy status {name}`"
                );
            }
            view = latest;
        }
    }

    /// Sends to the nodes of `view`, for as long as that is of use. Returns the latest view, and the first failure.
    async fn stock_holders(&self, view: &View, stock: &mut Stock<'_>) -> (View, Option<Failure>) {
        let (View { fleet, service }, needed, blobs) = (view, stock.needed, stock.blobs);
        let mut awaited = BTreeSet::from_iter(
            service.holders().filter(|it| view.can_take(*it) && !stock.nodes.contains(it)),
        );
        let upload = async |node| (node, self.stock_node(fleet, service, node, needed, blobs).await);
        let mut uploads = FuturesUnordered::from_iter(awaited.iter().copied().map(upload));
        let (mut looks, began) = (pin!(self.looks_at(service)), Instant::now());
        let (mut latest, mut cause, mut end) = (view.clone(), None, None);
        while !awaited.is_empty() {
            tokio::select! {
                Some((node, outcome)) = uploads.next() => {
                    awaited.remove(&node);
                    match outcome {
                        Ok(()) => _ = stock.nodes.insert(node),
                        Err(failure) => cause = cause.or(Some(failure)),
                    }
                }
                Some(look) = looks.next() => latest = look,
                () = sleep_until(end.unwrap_or(began)), if end.is_some() => break,
            }
            if latest.can_commit_with(stock) {
                end.get_or_insert_with(|| Instant::now() + began.elapsed().max(LEAST_WAIT_FOR_THE_REST));
            }
            // A node that is away may come back, so it is given up only when there are others to send to.
            if !latest.has_members_of(view) && !awaited.iter().any(|node| latest.can_take(*node)) {
                break;
            }
        }
        (latest, cause)
    }

    /// Sends them to a primary that was away, or is new, as far as that can be done now.
    pub(super) async fn restock(&self, fleet: &Fleet, service: &Service, stock: &mut Stock<'_>) {
        let Some(primary) = fleet.health(service).primary().filter(|node| !stock.nodes.contains(node)) else {
            return;
        };
        let is_replaced = |it: View| ready(it.primary().is_some_and(|node| node != primary));
        tokio::select! {
            outcome = self.stock_node(fleet, service, primary, stock.needed, stock.blobs) => {
                stock.nodes.extend(outcome.ok().map(|()| primary));
            }
            _ = self.looks_at(service).any(is_replaced) => {}
        }
    }

    /// Never ends. A machine that has lost its power ends no connection, so an upload can't tell that it is in vain.
    fn looks_at(&self, service: &Service) -> impl Stream<Item = View> {
        stream::repeat(()).then(|()| sleep(LOOK_EVERY)).filter_map(|()| self.look_again(service))
    }

    async fn look_again(&self, service: &Service) -> Option<View> {
        let fleet = self.survey(Scope::Service(service.name)).await.ok()?.fleet;
        let service = fleet.services.get(&service.id).filter(|it| !fleet.is_behind_on(it.id))?.clone();
        Some(View { fleet, service })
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
