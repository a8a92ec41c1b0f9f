//! Reading a program's committed output from its replicas.

use anyhow::Result;
use futures::future::join_all;
use model::Logs;
use wire::NodeId;

use super::replicas::{LOGS_TIMEOUT, from_best_replica};
use super::{Cluster, within};
use crate::fleet::{Fleet, Service};
use crate::https::{Connection, Failure, cut_to_size};

/// Reads from one node, over a connection that it keeps.
pub struct LogReader {
    node: NodeId,
    connection: Option<Connection>,
}

impl LogReader {
    pub fn new(node: NodeId) -> Self {
        Self { node, connection: None }
    }

    /// One page from an offset on, or from where the log begins by now.
    pub async fn read(
        &mut self,
        cluster: &Cluster,
        fleet: &Fleet,
        service: &Service,
        from: u64,
    ) -> Result<Logs, Failure> {
        let mut agent = match self.connection.take() {
            Some(agent) => agent,
            None => cluster.agent(fleet, self.node).await?,
        };
        let logs =
            within(LOGS_TIMEOUT, agent.get(&format!("/v1/replicas/{}/logs/{from}", service.id))).await?;
        self.connection = Some(agent);
        Ok(cut_to_size(self.node, logs))
    }
}

impl Cluster {
    /// As [`LogReader::read`], from the best replica.
    pub async fn log_page(&self, fleet: &Fleet, service: &Service, from: u64) -> Result<Logs> {
        let read = async |node| LogReader::new(node).read(self, fleet, service, from).await;
        if fleet.health(service).primary().is_none() {
            let answers = join_all(service.holders().filter(|node| fleet.is_alive(*node)).map(&read)).await;
            if let Some(longest) = answers.into_iter().flatten().max_by_key(|logs: &Logs| logs.end) {
                return Ok(longest);
            }
        }
        from_best_replica(fleet, service, read).await
    }

    /// The last page of what follows an offset.
    pub async fn logs(&self, fleet: &Fleet, service: &Service, from: u64) -> Result<Logs> {
        match self.log_page(fleet, service, from).await? {
            Logs { next, end, .. } if next < end => {
                self.log_page(fleet, service, from.max(end.saturating_sub(Logs::PAGE))).await
            }
            all => Ok(all),
        }
    }
}
