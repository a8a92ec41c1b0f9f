//! Asking a service's replicas for what they hold.

use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use axum::body::Body;
use axum::http::Method;
use futures::TryStreamExt;
use futures::future::join_all;
use model::{Details, ServiceSpec, Surviving, Trust};
use wire::{NodeId, ServiceName};

use super::resuming::resume;
use super::survey::FAILOVER;
use super::{CALL_TIMEOUT, Cluster, POLL, Survey, within};
use crate::fleet::{CommandId, Fleet, Scope, Service};
use crate::https::{Failure, cut_to_size};
use crate::status::ServiceDescription;

const DETAILS_TIMEOUT: Duration = Duration::from_millis(300);
pub(super) const LOGS_TIMEOUT: Duration = Duration::from_secs(3);
/// For calls that may read a whole image from disk.
pub(super) const SLOW_TIMEOUT: Duration = Duration::from_secs(120);
pub(super) const MOST_TRIES: usize = 8;

/// The copy that a service's state is read from.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Source {
    /// It has a majority, and so all that clients have been told.
    Primary(NodeId),
    /// With no majority, the one that goes furthest of `among` that answer. It is read to the end of its log.
    BestCopy { node: NodeId, among: usize },
}

impl Source {
    pub fn warning(self, name: ServiceName) -> Option<String> {
        let Self::BestCopy { node, among } = self else { return None };
        Some(format!(
            "{name} has no majority, so this is from {node}, the best copy of {among} that answered. It may lack its \
             last answers, or have changes that no client was told of: see `understudy recover {name}`"
        ))
    }
}

impl Cluster {
    pub async fn details(&self, fleet: &Fleet, service: &Service) -> Result<(ServiceSpec, Details)> {
        from_best_replica(fleet, service, async |node| self.details_from(fleet, service, node).await).await
    }

    /// A backup's may be behind.
    pub async fn primarys_details(&self, fleet: &Fleet, service: &Service) -> Option<Details> {
        let primary = fleet.health(service).primary()?;
        self.details_from(fleet, service, primary).await.ok().map(|(_, details)| details)
    }

    /// False also if that node doesn't tell.
    pub async fn ends_in_broken_write(&self, fleet: &Fleet, service: &Service, node: NodeId) -> bool {
        self.details_from(fleet, service, node).await.is_ok_and(|(_, details)| details.ends_in_broken_write)
    }

    pub(super) async fn details_from(
        &self,
        fleet: &Fleet,
        service: &Service,
        node: NodeId,
    ) -> Result<(ServiceSpec, Details), Failure> {
        let mut agent = self.agent(fleet, node).await?;
        let path = format!("/v1/replicas/{}/details", service.id);
        let (spec, details) = within(LOGS_TIMEOUT, agent.get(&path)).await?;
        Ok((spec, cut_to_size(node, details)))
    }

    /// Waits only briefly for what a replica adds, since it is wanted most when they are in trouble.
    pub async fn describe(&self, fleet: &Fleet, service: &Service) -> ServiceDescription {
        let known = tokio::time::timeout(DETAILS_TIMEOUT, self.details(fleet, service)).await;
        ServiceDescription::of(fleet, service, known.ok().and_then(Result::ok))
    }

    /// Writes a tar archive of a file or folder of the service.
    pub async fn read_files(&self, name: ServiceName, path: &str, into: &mut impl Write) -> Result<Source> {
        resume(into, async |into| self.read_files_once(name, path, into).await).await
    }

    async fn read_files_once(&self, name: ServiceName, path: &str, into: &mut impl Write) -> Result<Source> {
        let (source, archive) = self.open_files(name, path).await?;
        let mut archive = archive.into_data_stream();
        let broken = "the copy broke off: try again";
        while let Some(piece) =
            tokio::time::timeout(CALL_TIMEOUT, archive.try_next()).await.context(broken)?.context(broken)?
        {
            into.write_all(&piece)?;
        }
        Ok(source)
    }

    /// Any other replica than the source could only give an older answer. So after a failure this looks
    /// again, and gives up only once the same source has failed twice: it may just have been between majorities.
    async fn open_files(&self, name: ServiceName, path: &str) -> Result<(Source, Body)> {
        let (mut failed, mut last_failure) = (Vec::new(), None);
        for _ in 0..MOST_TRIES {
            let (survey, source) = self.source_to_read(name).await?;
            let (fleet, service) = (&survey.fleet, survey.service(name)?);
            let (node, files) = match source {
                _ if failed.ends_with(&[source, source]) => break,
                Source::Primary(node) => (node, "files"),
                Source::BestCopy { node, .. } => (node, "surviving/files"),
            };
            let (route, request) =
                (format!("/v1/replicas/{}/{files}", service.id), serde_json::to_vec(path)?);
            let open =
                async { self.agent(fleet, node).await?.send(Method::POST, &route, request.into()).await };
            let opened = tokio::select! {
                opened = within(SLOW_TIMEOUT, open) => opened,
                () = self.await_another_primary(service, node) => Err(anyhow!("{node} has stopped answering").into()),
            };
            match opened {
                Ok(archive) => return Ok((source, archive)),
                Err(failure) => last_failure = Some(failure),
            }
            failed.push(source);
            tokio::time::sleep(POLL).await;
        }
        Err(last_failure.expect("each try has failed").into())
    }

    /// A machine that has lost its power ends no connection.
    pub(super) async fn await_another_primary(&self, service: &Service, node: NodeId) {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let Ok(Survey { fleet, .. }) = self.survey(Scope::Service(service.name)).await else { continue };
            let primary = fleet.services.get(&service.id).and_then(|service| fleet.health(service).primary());
            if !fleet.is_alive(node) && primary.is_some_and(|primary| primary != node) {
                return;
            }
        }
    }

    /// A copy without a majority may lack answers. Unless that is accepted, this waits out a failover, and then fails.
    pub(super) async fn source_to_read(&self, name: ServiceName) -> Result<(Survey, Source)> {
        let began = tokio::time::Instant::now();
        loop {
            let (is_last, survey) = (began.elapsed() > FAILOVER, self.survey_to_read(name).await?);
            match self.source(&survey.fleet, survey.service(name)?).await? {
                Source::BestCopy { node, among } if !self.accepts_loss && self.trusted.is_empty() => {
                    anyhow::ensure!(
                        !is_last,
                        "{name} has no majority, and the best copy of {among} that answered, on {node}, may lack its last \
                     answers: see `understudy recover {name}`. --accept-loss reads that copy all the same"
                    )
                }
                source => return Ok((survey, source)),
            }
            tokio::time::sleep(POLL).await;
        }
    }

    pub(super) async fn source(&self, fleet: &Fleet, service: &Service) -> Result<Source> {
        let health = fleet.health(service);
        if let Some(primary) = health.primary().filter(|_| health.is_serving()) {
            return Ok(Source::Primary(primary));
        }
        // Only `recover` reads what was set aside.
        let ask = async |node| Some((self.copy_in_use(fleet, service, node).await.ok()??, node));
        let copies = join_all(service.holders().filter(|node| fleet.is_alive(*node)).map(ask)).await;
        let copies = Vec::from_iter(copies.into_iter().flatten());
        let (_, node) = copies.iter().max().with_context(|| {
            format!(
                "no node that answers has a usable copy of {0}: see `understudy recover {0}`",
                service.name
            )
        })?;
        Ok(Source::BestCopy { node: *node, among: copies.len() })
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

    /// As [`surviving`](Self::surviving), without the files that were set aside.
    pub async fn copy_in_use(
        &self,
        fleet: &Fleet,
        service: &Service,
        node: NodeId,
    ) -> Result<Option<Surviving>> {
        let path = format!("/v1/replicas/{}/surviving/in-use", service.id);
        Ok(within(SLOW_TIMEOUT, self.agent(fleet, node).await?.get(&path)).await?)
    }

    /// Tells `node` that the operator vouches for the disks of the replicas that it hears.
    pub async fn trust_disks(
        &self,
        fleet: &Fleet,
        service: &Service,
        node: NodeId,
        trust: Trust,
    ) -> Result<()> {
        let mut agent = self.agent(fleet, node).await?;
        let path = format!("/v1/replicas/{}/trust-disks", service.id);
        Ok(within(CALL_TIMEOUT, agent.call(Method::POST, &path, &trust)).await?)
    }

    /// Has the controller replace a service by a successor from its best copy, unless `command` ends first: see
    /// [`attend`](Self::attend).
    pub async fn recover(&self, service: &Service, command: CommandId) -> Result<()> {
        self.decide(Method::POST, "/v1/recoveries", &(service.id, command)).await
    }
}

/// The primary, then the current backups, then any other replica that is alive.
pub(super) fn best_first(fleet: &Fleet, service: &Service) -> Vec<NodeId> {
    let health = fleet.health(service);
    let mut nodes: Vec<_> = service.holders().filter(|node| fleet.is_alive(*node)).collect();
    nodes.sort_by_key(|node| (health.primary() != Some(*node), !health.is_vouched_for(*node)));
    nodes
}

pub(super) async fn from_best_replica<T>(
    fleet: &Fleet,
    service: &Service,
    ask: impl AsyncFn(NodeId) -> Result<T, Failure>,
) -> Result<T> {
    let health = fleet.health(service);
    let mut first_failure = None;
    for node in best_first(fleet, service) {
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
