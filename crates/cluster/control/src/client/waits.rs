//! Asks a service's primary how long its clients wait.

use anyhow::{Context, Result, bail};
use model::{Usage, Waits};
use wire::{NodeId, ServiceName};

use super::{CALL_TIMEOUT, Cluster, within};
use crate::fleet::Scope;
use crate::https::cut_to_size;
use crate::status::ServiceStatus;

impl Cluster {
    /// With the service's status, and the primary that has said so. It is up to a second old.
    pub async fn waits(&self, name: ServiceName) -> Result<(ServiceStatus, NodeId, Waits)> {
        let survey = self.survey(Scope::Service(name)).await?;
        let (fleet, service) = (&survey.fleet, survey.service(name)?);
        let status = ServiceStatus::of(fleet, service);
        let Some(primary) = status.primary else {
            bail!("{name} has no primary, so no request is answered: see `understudy status {name}`");
        };
        let ask = async { self.agent(fleet, primary).await?.get::<Usage>("/v1/usage").await };
        let usage = cut_to_size(primary, within(CALL_TIMEOUT, ask).await?);
        let counters = usage.replicas.into_iter().find(|(id, _)| *id == service.id);
        let (_, counters) = counters.with_context(|| format!("{name} has just left {primary}: try again"))?;
        match counters.waits {
            Some(waits) => Ok((status, primary, *waits)),
            None if usage.times_requests => Ok((status, primary, Waits::default())),
            None => bail!(
                "{name}'s primary is on {primary}, whose release times no requests: upgrade that node, or drain it"
            ),
        }
    }
}
