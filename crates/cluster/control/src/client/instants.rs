//! Reading a service as it was at one instant. A backup gives that, which spares the primary's machine.

use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use axum::body::Body;
use axum::http::Method;
use sabotage::stops::{self, Point};
use tokio::time::{Instant, sleep};
use wire::witness::Position;
use wire::{NodeId, ServiceName};

use super::replicas::MOST_TRIES;
use super::{CALL_TIMEOUT, Cluster, POLL, Source, within};
use crate::fleet::{Fleet, Service};
use crate::https::Failure;

/// A current backup is nearer than this to its primary. After it, the primary is asked too.
const CATCH_UP: Duration = Duration::from_secs(3);

/// What a replica is asked for.
pub(super) struct Request {
    /// What follows the replica's own route.
    pub route: &'static str,
    pub body: serde_json::Value,
    pub timeout: Duration,
}

pub(super) struct Opened {
    pub service: Service,
    pub source: Source,
    pub node: NodeId,
    pub body: Body,
}

impl Cluster {
    /// The instant lies between two commits of one primary. The first has all that clients have been told, and
    /// the second has a witness, so that the service never goes on without what is read.
    ///
    /// `request` is given the first, or nothing if there is no majority, and the best copy is to give all that it has.
    pub(super) async fn open_instant(
        &self,
        name: ServiceName,
        request: impl Fn(Option<Position>) -> Result<Request>,
    ) -> Result<Opened> {
        let mut trouble = anyhow!("its primary keeps changing");
        for _ in 0..MOST_TRIES {
            let (survey, source) = self.source_to_read(name).await?;
            let (fleet, service) = (&survey.fleet, survey.service(name)?);
            let Source::Primary(primary) = source else {
                return self.open_copy(fleet, service, source, request(None)?).await;
            };
            match self.commit(fleet, service, primary).await {
                Ok(before) => {
                    stops::pass(Point::InstantChosen);
                    let opened = self.open_copy(fleet, service, source, request(Some(before))?).await?;
                    match self.commit(fleet, service, primary).await {
                        Ok(after) if after.term == before.term => return Ok(opened),
                        Ok(_) => {}
                        Err(failure) => trouble = failure,
                    }
                }
                Err(failure) => trouble = failure,
            }
            sleep(POLL).await;
        }
        Err(unreadable(name, trouble))
    }

    pub(super) async fn commit(&self, fleet: &Fleet, service: &Service, primary: NodeId) -> Result<Position> {
        let route = format!("/v1/replicas/{}/export", service.id);
        let ask = async { self.agent(fleet, primary).await?.get(&route).await };
        tokio::select! {
            position = within(CALL_TIMEOUT, ask) => Ok(position?),
            () = self.await_another_primary(service, primary) => bail!("{primary} has stopped answering"),
        }
    }

    async fn open_copy(
        &self,
        fleet: &Fleet,
        service: &Service,
        source: Source,
        request: Request,
    ) -> Result<Opened> {
        let route = format!("/v1/replicas/{}/{}", service.id, request.route);
        let open = async |node| {
            let mut agent = self.agent(fleet, node).await?;
            within(request.timeout, agent.send(Method::POST, &route, request.body.to_string().into())).await
        };
        let (mut nodes, spared) = match source {
            Source::Primary(primary) => {
                (service.holders().filter(|it| fleet.is_alive(*it)).collect(), Some(primary))
            }
            Source::BestCopy { node, .. } => (vec![node], None),
        };
        nodes.sort_by_key(|node| Some(*node) == spared);
        let (began, mut trouble) = (Instant::now(), anyhow!("none of its nodes answers"));
        loop {
            let waited = began.elapsed();
            for node in nodes.clone() {
                if Some(node) == spared && nodes.len() > 1 && waited < CATCH_UP {
                    continue;
                }
                match open(node).await {
                    Ok(body) => return Ok(Opened { service: service.clone(), source, node, body }),
                    Err(Failure::Unavailable(cause)) => trouble = cause,
                    Err(refusal) => {
                        nodes.retain(|other| *other != node);
                        trouble = refusal.into();
                    }
                }
            }
            if nodes.is_empty() {
                return Err(trouble);
            } else if waited > 2 * CATCH_UP {
                return Err(unreadable(service.name, trouble));
            }
            sleep(POLL).await;
        }
    }
}

fn unreadable(name: ServiceName, trouble: anyhow::Error) -> anyhow::Error {
    anyhow!("can't read {name} ({trouble:#}): see `understudy status {name}`")
}
