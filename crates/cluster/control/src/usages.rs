//! Asking many nodes for their counters, again and again. These change too often to go through etcd.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use futures::future::join_all;
use model::Usage;
use tokio::time::timeout;
use wire::{Credentials, Identity, NodeId};

use crate::https::{Connection, Failure, cut_to_size};

const ANSWER_TIMEOUT: Duration = Duration::from_millis(700);

/// Keeps its connections, since a handshake costs far more than the question.
pub struct Usages {
    credentials: Credentials,
    connections: BTreeMap<NodeId, Connection>,
}

impl Usages {
    pub fn new(credentials: Credentials) -> Self {
        Self { credentials, connections: BTreeMap::new() }
    }

    /// Of those of the agents that answer promptly.
    pub async fn read(&mut self, agents: &[(NodeId, SocketAddr)]) -> Vec<(NodeId, Usage)> {
        let mut open = std::mem::take(&mut self.connections);
        let answers = agents
            .iter()
            .map(|&(node, address)| timeout(ANSWER_TIMEOUT, self.ask(node, address, open.remove(&node))));
        let mut usages = Vec::new();
        for (node, connection, usage) in join_all(answers).await.into_iter().flatten().flatten() {
            self.connections.insert(node, connection);
            usages.push((node, usage));
        }
        usages
    }

    async fn ask(
        &self,
        node: NodeId,
        address: SocketAddr,
        open: Option<Connection>,
    ) -> Result<(NodeId, Connection, Usage), Failure> {
        let mut connection = match open {
            Some(connection) => connection,
            None => Connection::open(&self.credentials, address, Identity::from(node).dns_name()).await?,
        };
        let usage = cut_to_size(node, connection.get("/v1/usage").await?);
        Ok((node, connection, usage))
    }
}
