//! What an archive asks of the cluster: its duties, and points from backups.
//!
//! It needs the control plane only to learn where replicas are. Which of them is the primary, it finds out by asking.

use std::collections::BTreeMap;
use std::io::Read;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use axum::http::Method;
use futures::future::join;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::Serialize;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use wire::witness::Position;
use wire::{Credentials, Identity, NodeId};

use super::exports::reader;
use super::primary::first_answer;
use super::{CALL_TIMEOUT, Cluster, within};
use crate::archiving::{Duties, Report};
use crate::fleet::{Fleet, Service};
use crate::home::{ClusterConfig, Home};
use crate::https::{Connection, Failure};

/// For each call, and for a backup to learn of a commit, unless the service is known to take longer. A failover is over
/// by then, so another try does better.
const PATIENCE: Duration = Duration::from_secs(2);
const CATCH_UP_POLL: Duration = Duration::from_millis(20);
const IDLE_AFTER: Duration = Duration::from_millis(50);

/// A point whose instant lies between two commits of one primary, as an [export's](Cluster::open_instant) does.
pub struct OpenedPoint {
    pub backup: NodeId,
    /// When that had chosen its instant.
    pub opened: Instant,
    /// The second commit. It has a witness, so the service never goes on without what precedes it.
    pub witnessed: Position,
    /// Another thread must read it.
    pub contents: Box<dyn Read + Send>,
}

impl Cluster {
    pub fn of_archive(home: &Home, config: ClusterConfig, credentials: Credentials) -> Self {
        Self::with(home, config, credentials)
    }

    pub async fn report_archive(&self, report: &Report) -> Result<Duties> {
        let duties: Duties = self.call(Method::POST, "/v1/archives", report).await?;
        let revoked = duties.revoked.iter().filter_map(|name| Identity::from_dns_name(name));
        let news = revoked.filter(|it| !self.credentials.revoked().contains(*it)).map(|it| (it, None));
        crate::membership::remember_revoked(&self.credentials, news.collect())?;
        Ok(duties)
    }

    /// `requests` is given the first commit. It gives one to ask with at first, one for when no backup has taken that, and for
    /// how long the contents may pause.
    /// The backup that is `preferred` is asked first: it knows best what has changed. Commits get `extra` time.
    pub async fn open_point<R: Serialize>(
        &self,
        (fleet, service): (&Fleet, &Service),
        (preferred, extra): (Option<NodeId>, Duration),
        requests: impl FnOnce(Position) -> ([R; 2], Duration),
    ) -> Result<OpenedPoint> {
        let (route, patience) = (format!("/v1/replicas/{}/point", service.id), PATIENCE + extra);
        let commit = async |node| {
            let mut agent = self.agent(fleet, node).await?;
            let position: Position = within(patience, agent.get(&route)).await?;
            Ok((node, agent, position))
        };
        let asks = service.holders().map(|node| commit(node).map(move |answer| (node, answer)));
        let (primary, mut agent, before) = first_answer(asks.collect(), None)
            .await
            .map_err(|one| anyhow!("it has no primary that commits ({one})"))?;
        let ([first, second], pause) = requests(before);
        let requests = [serde_json::to_vec(&first)?, serde_json::to_vec(&second)?];

        let mut backups = Vec::from_iter(service.holders().filter(|node| *node != primary));
        backups.sort_by_cached_key(|node| (Some(*node) != preferred, rand::random::<u8>()));
        let mut sending = pin!(self.first_to_send(fleet, backups, &route, requests, patience));
        let (backup, body) = match timeout(IDLE_AFTER, &mut sending).await {
            Ok(sent) => sent,
            // A backup learns of a commit from the next epoch, which an idle service doesn't cut.
            Err(_) => join(sending, within(patience, agent.get::<Position>(&route))).await.0,
        }?;
        let opened = Instant::now();
        let witnessed: Position = within(patience, agent.get(&route)).await?;
        ensure!(witnessed.term == before.term, "its primary keeps changing");
        Ok(OpenedPoint { backup, opened, witnessed, contents: Box::new(reader(backup, body, pause)) })
    }

    /// One that can't be reached holds up no other, and one that is behind is asked again.
    async fn first_to_send(
        &self,
        fleet: &Fleet,
        backups: Vec<NodeId>,
        route: &str,
        requests: [Vec<u8>; 2],
        patience: Duration,
    ) -> Result<(NodeId, axum::body::Body), Failure> {
        let connect = async |(rank, node)| (rank, node, self.agent(fleet, node).await);
        let mut connecting = FuturesUnordered::from_iter(backups.into_iter().enumerate().map(connect));
        let (began, mut agents) = (Instant::now(), BTreeMap::new());
        let mut trouble = Failure::refused("it has no backup");
        while agents.len() + connecting.len() > 0 && began.elapsed() < patience {
            let next_try = Instant::now() + CATCH_UP_POLL;
            while let Ok(Some((rank, node, agent))) = timeout_at(next_try, connecting.next()).await {
                agents.extend(agent.map(|agent| (rank, (node, agent))).map_err(|failure| trouble = failure));
            }
            let request = &requests[usize::from(began.elapsed() > patience / 4)];
            for (node, agent) in agents.values_mut() {
                match within(PATIENCE, agent.send(Method::POST, route, request.clone().into())).await {
                    Ok(body) => return Ok((*node, body)),
                    Err(failure) => trouble = failure,
                }
            }
            sleep_until(next_try).await;
        }
        Err(trouble)
    }

    /// Base files that a point from that node needs, as its `route` gives those that are `wanted`. Another thread must read
    /// them, before the next.
    pub async fn open_for_point<T: Serialize>(
        &self,
        (fleet, service): (&Fleet, &Service),
        (node, agent): (NodeId, &mut Option<Connection>),
        (route, wanted): (&str, T),
    ) -> Result<impl Read + Send + use<T>> {
        let (route, request) =
            (format!("/v1/replicas/{}/point/{route}", service.id), serde_json::to_vec(&wanted)?);
        let agent = match agent {
            Some(agent) => agent,
            None => agent.insert(self.agent(fleet, node).await?),
        };
        let body = within(CALL_TIMEOUT, agent.send(Method::POST, &route, request.into())).await?;
        Ok(reader(node, body, CALL_TIMEOUT))
    }
}
