//! Asking a service's program for something, through failovers.

use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use axum::http::Method;
use futures::future::select_ok;
use operations::{Operation, OperationId, Outcome};
use tokio::time::{Instant, sleep};
use wire::NodeId;

use super::{Cluster, POLL, within};
use crate::fleet::{Fleet, Scope, Service};
use crate::https::{Connection, Failure, cut_to_size};

/// A primary that is well answers sooner, even with nothing to say.
const FIRST_TIMEOUT: Duration = Duration::from_secs(1);
/// Less than the time for which a service keeps the session of an operator who is out of touch.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(60);

/// Whichever replica is a service's primary.
pub struct Primary {
    cluster: Cluster,
    fleet: Fleet,
    service: Service,
    /// To the node that answered last.
    connection: Option<Connection>,
}

impl Cluster {
    pub fn primary(&self, fleet: &Fleet, service: &Service) -> Primary {
        Primary { cluster: self.clone(), fleet: fleet.clone(), service: service.clone(), connection: None }
    }
}

impl Primary {
    /// Repeats the operation until it has an outcome. It is carried out only once.
    pub async fn operate(&mut self, id: OperationId, operation: &Operation) -> Result<Outcome> {
        let (name, began) = (self.service.name, Instant::now());
        loop {
            let limit = FIRST_TIMEOUT + began.elapsed() / 2;
            match self.attempt(limit, id, operation).await {
                Ok(Outcome::Refused(reason)) | Err(Failure::Refused(reason)) => bail!("{name}: {reason}"),
                Ok(outcome) => return Ok(outcome),
                Err(cause) if began.elapsed() > OPERATION_TIMEOUT => bail!(
                    "{name} has not answered for {OPERATION_TIMEOUT:?} ({cause}). What was asked of it has happened once \
                     or not at all: see `understudy status {name}`"
                ),
                Err(_) => sleep(POLL).await,
            }
            // Its replicas may have moved. Without the control plane, they can't have.
            let scope = Scope::Service(name);
            let look = self.cluster.call::<Fleet>(Method::POST, "/v1/fleet", &scope);
            if let Ok(fleet) = within(FIRST_TIMEOUT, look).await
                && !fleet.is_behind_on(self.service.id)
            {
                let service = fleet.services.get(&self.service.id).cloned();
                (self.service, self.fleet) =
                    (service.ok_or_else(|| anyhow!("{name} has been removed"))?, fleet);
            }
        }
    }

    /// Asking every replica finds a new primary before any report could.
    async fn attempt(
        &mut self,
        limit: Duration,
        id: OperationId,
        operation: &Operation,
    ) -> Result<Outcome, Failure> {
        let path = format!("/v1/replicas/{}/operations", self.service.id);
        let ask = async |mut agent: Connection| {
            let outcome = within(limit, agent.call(Method::POST, &path, &(id, operation))).await?;
            Ok::<(Connection, Outcome), Failure>((agent, cut_to_size(self.service.name, outcome)))
        };
        let ask_anew = async |node: NodeId| ask(self.cluster.agent(&self.fleet, node).await?).await;
        let (agent, outcome) = match self.connection.take() {
            Some(agent) => ask(agent).await?,
            None => select_ok(self.service.holders().map(|node| Box::pin(ask_anew(node)))).await?.0,
        };
        self.connection = Some(agent);
        Ok(outcome)
    }
}
