//! What `backup` asks of a cluster: an export, and the rest of the service's record.

use std::io::Read;
use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::http::Method;
use ipnet::Ipv4Net;
use model::ProgramState;
use serde::{Deserialize, Serialize};
use wire::{NodeId, ServiceId, ServiceName};

use super::Cluster;
use super::exports::{blocking, pieces, request};
use crate::api::{LastBackup, Network};
use crate::fleet::Service;
use crate::home::ClusterId;
use crate::time::Time;

/// All that an operator has chosen for a service, and that its export lacks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Particulars {
    pub id: ServiceId,
    pub address: Ipv4Addr,
    /// The one that was added for that address, if any was.
    pub network: Option<Ipv4Net>,
    pub reserve: u64,
    /// An export has the processor features that were granted in the place of these.
    pub asked_cpu: Option<Vec<String>>,
    pub is_stopped: bool,
    /// Whether its program may have ended by then, by itself or not. Release 0.2 did not say, and a primary may not.
    #[serde(default)]
    pub has_ended: Option<bool>,
    /// How often its policy had restarted the program that ran.
    #[serde(default)]
    pub restarts: u32,
    /// How long that had run.
    #[serde(default)]
    pub age: Duration,
    /// These two tell a service that has had several ids from its namesakes.
    #[serde(default)]
    pub created: Option<Time>,
    #[serde(default)]
    pub restored_from: Option<Time>,
    /// Where it ran. Backups before 0.4 don't say.
    #[serde(default)]
    pub cluster: Option<ClusterId>,
    /// Only a standby's points say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub size: Option<crate::sites::Size>,
    /// The site that could take it over, though it may have had `--standby none`. Release 0.4 did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bond: Option<model::SiteName>,
    /// Whether a point is known to have all that an export would. Those of release 0.4 may lack a database's tables.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_as_export: bool,
}

impl Cluster {
    pub fn id(&self) -> ClusterId {
        ClusterId::of(&self.credentials)
    }

    /// An export with all that clients have been told so far, and whose copy it is. Another thread must read it.
    pub async fn open_backup(
        &self,
        name: ServiceName,
        networks: &[Network],
    ) -> Result<(Particulars, NodeId, impl Read + Send + use<>)> {
        let survey = self.survey_with_record(name).await?;
        let service @ &Service { id, intent, .. } = survey.service(name)?;
        survey.fleet.require_latest(service)?;
        ensure!(service.history.remove_by.is_none(), "it is being removed");
        let asked_cpu = self.spec(&service.spec).await?.program.cpu_features;
        let is_stopped = intent.stopped && survey.fleet.health(service).revision() == intent.revision;

        let no_majority = || {
            format!(
                "it has no majority, so no copy is known to have all its answers. See `understudy status {name}`, or \
                 take the best copy with `understudy export --accept-loss`"
            )
        };
        // It has no way to accept that, and so its own refusal.
        let opened = Self { accepts_loss: true, ..self.clone() }
            .open_instant(name, |at_least| Ok(request(Some(at_least.with_context(no_majority)?))))
            .await?;
        // The instant lies between the two surveys.
        let later = self.survey_with_record(name).await?;
        let is_unchanged = |it: &Service| (it.id, it.intent) == (id, intent);
        ensure!(
            is_unchanged(&opened.service) && is_unchanged(later.service(name)?),
            "it keeps being changed"
        );
        // A staged service's sandbox runs nothing.
        let has_ended = service.is_staged()
            || [&survey, &later]
                .iter()
                .any(|it| !matches!(it.fleet.health(service).program(), ProgramState::Running { .. }));
        let details = if has_ended { None } else { self.primarys_details(&later.fleet, service).await };
        // One that is restarted again and again counts as running.
        let has_ended = if has_ended { Some(true) } else { details.as_ref().map(|it| it.has_just_ended) };
        let restarts = match later.fleet.health(service).program() {
            ProgramState::Running { restarts } => *restarts,
            _ => 0,
        };
        let particulars = Particulars {
            asked_cpu,
            has_ended,
            restarts,
            age: details.unwrap_or_default().age(),
            ..self.particulars(service, networks, is_stopped)
        };
        Ok((particulars, opened.node, blocking(pieces(opened))))
    }

    /// As far as its record has them.
    pub fn particulars(&self, service: &Service, networks: &[Network], is_stopped: bool) -> Particulars {
        let &Service { id, address, reserve, ref history, .. } = service;
        Particulars {
            id,
            address,
            network: networks
                .iter()
                .find(|it| !it.is_default && it.network.contains(&address))
                .map(|it| it.network),
            reserve,
            asked_cpu: service.asked_cpu.clone(),
            is_stopped,
            has_ended: None,
            restarts: 0,
            age: Duration::ZERO,
            // A record that was reclaimed has no time.
            created: Some(history.created).filter(|time| *time != Time::default()),
            restored_from: history.restored_from,
            cluster: Some(self.id()),
            size: None,
            bond: service.bond(),
            is_as_export: false,
        }
    }

    /// For the metric of its age.
    pub async fn note_backup(&self, name: ServiceName, backup: LastBackup) -> Result<()> {
        self.decide(Method::POST, "/v1/backups", &(name, backup)).await
    }

    /// Those that this cluster has had, and has no more.
    pub async fn removed_among(&self, services: &[ServiceId]) -> Result<Vec<ServiceId>> {
        self.decide(Method::POST, "/v1/removed", &services).await
    }
}
