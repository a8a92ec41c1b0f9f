//! Asking a service's replicas for what they hold.

use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use axum::http::Method;
use futures::TryStreamExt;
use model::{Details, Logs, ServiceSpec, Surviving};
use wire::NodeId;

use super::{CALL_TIMEOUT, Cluster, within};
use crate::fleet::{Fleet, Service};
use crate::https::{Failure, cut_to_size};
use crate::status::ServiceDescription;

const DETAILS_TIMEOUT: Duration = Duration::from_millis(300);
const LOGS_TIMEOUT: Duration = Duration::from_secs(3);
/// For calls that may read a whole image from disk.
const SLOW_TIMEOUT: Duration = Duration::from_secs(120);

impl Cluster {
    /// The program's committed output from an offset on, as far as it goes now.
    pub async fn logs(&self, fleet: &Fleet, service: &Service, from: u64) -> Result<Logs> {
        let read = async |node| {
            let mut agent = self.agent(fleet, node).await?;
            let path = format!("/v1/replicas/{}/logs/{from}", service.id);
            within(LOGS_TIMEOUT, agent.get(&path)).await.map(|logs| cut_to_size(node, logs))
        };
        from_best_replica(fleet, service, read).await
    }

    pub async fn details(&self, fleet: &Fleet, service: &Service) -> Result<(ServiceSpec, Details)> {
        let read = async |node| {
            let mut agent = self.agent(fleet, node).await?;
            let path = format!("/v1/replicas/{}/details", service.id);
            let (spec, details) = within(LOGS_TIMEOUT, agent.get(&path)).await?;
            Ok((spec, cut_to_size(node, details)))
        };
        from_best_replica(fleet, service, read).await
    }

    /// Waits only briefly for what a replica adds, since it is wanted most when they are in trouble.
    pub async fn describe(&self, fleet: &Fleet, service: &Service) -> ServiceDescription {
        let known = tokio::time::timeout(DETAILS_TIMEOUT, self.details(fleet, service)).await;
        ServiceDescription::of(fleet, service, known.ok().and_then(Result::ok))
    }

    /// Writes a tar archive of a file or folder of the service.
    pub async fn read_files(
        &self,
        fleet: &Fleet,
        service: &Service,
        path: &str,
        into: &mut impl Write,
    ) -> Result<()> {
        let request = serde_json::to_vec(path)?;
        let open = async |node| {
            let mut agent = self.agent(fleet, node).await?;
            let path = format!("/v1/replicas/{}/files", service.id);
            within(SLOW_TIMEOUT, agent.send(Method::POST, &path, request.clone().into())).await
        };
        let mut archive = from_best_replica(fleet, service, open).await?.into_data_stream();
        let broken = "the copy broke off: try again";
        while let Some(piece) =
            tokio::time::timeout(CALL_TIMEOUT, archive.try_next()).await.context(broken)?.context(broken)?
        {
            into.write_all(&piece)?;
        }
        Ok(())
    }

    pub async fn surviving(
        &self,
        fleet: &Fleet,
        service: &Service,
        node: NodeId,
    ) -> Result<Option<Surviving>> {
        let mut agent = self.agent(fleet, node).await?;
        Ok(within(SLOW_TIMEOUT, agent.get(&format!("/v1/replicas/{}/surviving", service.id))).await?)
    }

    /// Tells `node` that the operator vouches for the disks of the replicas that it hears.
    pub async fn trust_disks(&self, fleet: &Fleet, service: &Service, node: NodeId) -> Result<()> {
        let mut agent = self.agent(fleet, node).await?;
        let path = format!("/v1/replicas/{}/trust-disks", service.id);
        Ok(within(CALL_TIMEOUT, agent.call(Method::POST, &path, &())).await?)
    }

    /// Goes on from the copy on `node`, and gives up whatever came after it.
    pub async fn recover(&self, fleet: &Fleet, service: &Service, node: NodeId) -> Result<()> {
        let mut agent = self.agent(fleet, node).await?;
        let path = format!("/v1/replicas/{}/recover", service.id);
        Ok(within(SLOW_TIMEOUT, agent.call(Method::POST, &path, &())).await?)
    }
}

/// Tries the primary, then the current backups, then any other replica that is alive.
pub(super) async fn from_best_replica<T>(
    fleet: &Fleet,
    service: &Service,
    ask: impl AsyncFn(NodeId) -> Result<T, Failure>,
) -> Result<T> {
    let health = fleet.health(service);
    let mut nodes: Vec<_> = service.holders().filter(|node| fleet.is_alive(*node)).collect();
    nodes.sort_by_key(|node| (health.primary() != Some(*node), !health.is_vouched_for(*node)));
    let mut first_failure = None;
    for node in nodes {
        match ask(node).await {
            Ok(answer) => return Ok(answer),
            // A replica that is behind could only give an older answer.
            Err(refusal @ Failure::Refused(_)) if health.primary() == Some(node) => {
                return Err(refusal.into());
            }
            Err(failure) => first_failure = first_failure.or(Some(failure)),
        }
    }
    let silence = || anyhow!("no node that holds {} answers: see `understudy nodes`", service.name);
    Err(first_failure.map_or_else(silence, Into::into))
}
