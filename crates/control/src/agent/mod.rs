//! The control plane's end inside each node daemon. It passes the node its assignments, publishes the
//! node's reports, and answers operators.
//!
//! The node doesn't depend on it: it remembers its assignments, and starts and fails over without etcd.

mod api;
mod assignments;
mod joining;
mod reports;
mod stopping;

use std::sync::Arc;

use anyhow::{Context, Result, bail};
pub use api::{Founding, Holdings};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Notify, mpsc};
use wire::{Credentials, NodeId};

use crate::fleet;
use crate::home::{ClusterConfig, second_port};
use crate::https;
use crate::store::{Store, keys};
use crate::versions::Versions;

pub struct Config {
    pub cluster: ClusterConfig,
    pub credentials: Credentials,
    pub node: node::Config,
    pub rack: String,
    /// What to offer to replicas, in bytes. By default, all but an eighth of the machine's memory.
    pub memory: Option<u64>,
    /// CPU features to offer to no service.
    pub hidden_cpu_features: Vec<String>,
}

/// Starts the node, and looks after it until it is told to stop and has handed its primaries over.
pub async fn run(config: Config) -> Result<()> {
    let mut told_to_stop = signal(SignalKind::terminate())?;
    let address = config.node.listen;
    let listener = https::bind(second_port(address)).await?;
    let reports_changed = Arc::new(Notify::new());
    let notify = reports_changed.clone();
    let node = node::Node::start(config.node, move |_| notify.notify_one())?;
    let record = fleet::Node {
        rack: config.rack,
        address,
        agent: second_port(address),
        memory: config.memory.unwrap_or_else(|| node.usage().memory_bytes / 8 * 7),
        cpu: node::cpu_features()
            .iter()
            .filter(|name| !config.hidden_cpu_features.contains(name))
            .map(String::as_str)
            .collect(),
        hides_cpu: node::can_hide_cpu_features(),
        versions: Versions::of_this_build(),
    };
    let credentials = config.credentials.clone();
    let agent = Agent { name: node.name(), node, credentials, reports_changed, founded: Arc::default() };

    let store = Store::new(&config.cluster.etcd, &config.credentials);
    let (object, mut objections) = mpsc::channel(1);
    let (agent, record, object) = (&agent, &record, &object);
    let follow = store.while_connected(|session| async move {
        if let Some(objection) = joining::objection(agent, &session).await? {
            object.send(objection).await?;
            return std::future::pending().await;
        }
        session.register(&keys::NODES.key(agent.name), record).await?;
        tokio::select! {
            outcome = reports::publish(agent, &session) => outcome,
            outcome = assignments::follow(agent, &session) => outcome,
        }
    });
    let stop = async {
        told_to_stop.recv().await;
        stopping::hand_over(agent).await
    };
    tokio::select! {
        outcome = stop => outcome,
        Some(objection) = objections.recv() => bail!(objection),
        never = follow => match never {},
        never = https::serve(listener, &config.credentials, api::routes(agent.clone())) => match never {},
    }
}

#[derive(Clone)]
struct Agent {
    name: NodeId,
    node: node::Node,
    credentials: Credentials,
    reports_changed: Arc<Notify>,
    /// An operator has started a service here, behind the back of [`assignments::follow`].
    founded: Arc<Notify>,
}

impl Agent {
    /// The node's calls block, and must not hold up the renewal of its lease.
    async fn ask<T: Send + 'static>(
        &self,
        call: impl FnOnce(&node::Node) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let node = self.node.clone();
        tokio::task::spawn_blocking(move || call(&node)).await.context("the node failed")?
    }
}
