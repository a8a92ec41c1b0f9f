//! Asking a service's program for something, through failovers.

use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use axum::http::Method;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use operations::{Operation, OperationId, Outcome};
use tokio::time::{Instant, sleep, timeout_at};
use wire::NodeId;

use super::{Cluster, POLL, Stock, within};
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
        self.operate_with(id, operation, None).await
    }

    /// The same for one that needs files, which are sent to any primary that has missed them.
    pub async fn operate_with(
        &mut self,
        id: OperationId,
        operation: &Operation,
        mut stock: Option<Stock<'_>>,
    ) -> Result<Outcome> {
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
            if let Some(stock) = &mut stock {
                let restock = self.cluster.restock(&self.fleet, &self.service, stock);
                let _ = timeout_at(began + OPERATION_TIMEOUT, restock).await;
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
            None => {
                let asks =
                    self.service.holders().map(|node| ask_anew(node).map(move |answer| (node, answer)));
                first_answer(asks.collect(), self.fleet.health(&self.service).primary()).await?
            }
        };
        self.connection = Some(agent);
        Ok(outcome)
    }
}

/// If none answers, the `primary`'s failure is the one to tell: the others only say that they are not the primary.
pub(super) async fn first_answer<T>(
    mut asks: FuturesUnordered<impl Future<Output = (NodeId, Result<T, Failure>)>>,
    primary: Option<NodeId>,
) -> Result<T, Failure> {
    let mut failure = None;
    while let Some((node, answer)) = asks.next().await {
        match answer {
            Ok(answer) => return Ok(answer),
            Err(cause) if failure.is_none() || primary == Some(node) => failure = Some(cause),
            Err(_) => {}
        }
    }
    Err(failure.expect("a service has members"))
}
