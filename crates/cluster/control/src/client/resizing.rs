//! Watching a service get more replicas, or fewer.

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep};

use super::{Cluster, POLL};
use crate::fleet::{Scope, Service};
use crate::status::ServiceStatus;

impl Cluster {
    /// Returns once all of its members have current copies, and no other node has one. Meanwhile it calls `tell`
    /// with what it waits for.
    pub async fn await_members(&self, service: &Service, mut tell: impl FnMut(&str)) -> Result<()> {
        let (name, mut copied, mut last_progress) = (service.name, 0, Instant::now());
        loop {
            let survey = self.survey(Scope::Service(name)).await?;
            let (fleet, service) = (&survey.fleet, survey.same_service(service)?);
            if fleet.health(service).has_all_copies() && service.placement.leaving.is_empty() {
                return Ok(());
            } else if fleet.copied_percent(service) != copied {
                (copied, last_progress) = (fleet.copied_percent(service), Instant::now());
            }
            let reason =
                ServiceStatus::of(fleet, service).reason.unwrap_or_else(|| format!("{copied}% copied"));
            ensure!(
                last_progress.elapsed() < self.patience,
                "the change is recorded, and {name} will have {} replicas when it can ({reason}): see `understudy status {name}`",
                service.placement.members.replicas().in_words(),
            );
            tell(&reason);
            sleep(POLL).await;
        }
    }
}
