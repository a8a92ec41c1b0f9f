//! Asks the nodes for their counters, while somebody is looking. They change too often to go through etcd.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use futures::future::join_all;
use node::{Counters, Usage};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};
use wire::{Credentials, Identity, NodeId, ServiceId};

use crate::https::{Connection, Failure};
use crate::overview::{Activities, Activity};

/// However many are looking, the nodes are asked no more often than this.
const SHORTEST_SPAN: Duration = Duration::from_secs(1);
/// Counts that are older than this say too little about the present.
const LONGEST_SPAN: Duration = Duration::from_secs(15);
const ANSWER_TIMEOUT: Duration = Duration::from_millis(700);

pub struct Meter {
    credentials: Credentials,
    readings: Mutex<Readings>,
}

#[derive(Default)]
struct Readings {
    taken_at: Option<Instant>,
    connections: BTreeMap<NodeId, Connection>,
    counters: BTreeMap<(NodeId, ServiceId), Counters>,
    activities: Activities,
}

impl Meter {
    pub fn new(credentials: Credentials) -> Self {
        Self { credentials, readings: Mutex::default() }
    }

    pub async fn activities(&self, agents: &[(NodeId, SocketAddr)]) -> Activities {
        let mut readings = self.readings.lock().await;
        if readings.taken_at.is_none_or(|at| at.elapsed() > LONGEST_SPAN) {
            self.read(&mut readings, agents).await;
            sleep(SHORTEST_SPAN).await;
        }
        if readings.taken_at.is_none_or(|at| at.elapsed() >= SHORTEST_SPAN) {
            self.read(&mut readings, agents).await;
        }
        readings.activities.clone()
    }

    async fn read(&self, readings: &mut Readings, agents: &[(NodeId, SocketAddr)]) {
        let earlier = std::mem::take(readings);
        let mut connections = earlier.connections;
        let answers = agents.iter().map(|&(node, address)| {
            timeout(ANSWER_TIMEOUT, self.ask(node, address, connections.remove(&node)))
        });
        for (node, connection, usage) in join_all(answers).await.into_iter().flatten().flatten() {
            readings.connections.insert(node, connection);
            for (service, counters) in usage.replicas {
                let key = (node, service);
                let activity =
                    earlier.counters.get(&key).and_then(|before| Activity::between(before, &counters));
                readings.activities.extend(activity.map(|activity| (key, activity)));
                readings.counters.insert(key, counters);
            }
        }
        readings.taken_at = Some(Instant::now());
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
        let usage = connection.get("/v1/usage").await?;
        Ok((node, connection, usage))
    }
}
