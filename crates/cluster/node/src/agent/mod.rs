//! The control plane's end inside each node daemon. It passes the node its assignments, publishes the
//! node's reports, and answers operators.
//!
//! The node doesn't depend on it: it remembers its assignments, and starts and fails over without etcd.

mod api;
mod assignments;
mod gateways;
mod leave;
mod record;
mod reports;
mod roster;
mod samples;
mod specs;
mod stopping;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use control::fleet;
use control::home::{ClusterConfig, second_port};
use control::https;
use control::membership;
use control::store::{Session, keys};
use control::versions::Versions;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Notify, watch};
use wire::{Credentials, NodeId};

use self::gateways::Gateways;
use self::record::Record;
use self::roster::Roster;

pub struct Config {
    pub cluster: ClusterConfig,
    pub node: crate::Config,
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
    let folder = config.node.data.clone();
    let covered = stopping::watch_folder(folder.clone())?;
    let disk_is_full = &*record::watch_room(folder.clone())?;
    let is_stopping = &watch::Sender::new(false);
    let roster = &Roster::at(hosting::folder::Folder(folder.clone()).roster());
    let node = crate::Node::start(config.node, move |_| notify.notify_one())?;
    let record = fleet::Node {
        rack: config.rack,
        address,
        agent: second_port(address),
        memory: config.memory.unwrap_or_else(|| node.usage().memory_bytes / 8 * 7),
        disk: rustix::fs::statvfs(folder).ok().map(|disk| disk.f_blocks * disk.f_frsize / 8 * 7),
        cores: node.usage().cores,
        cpu: crate::cpu_features()
            .iter()
            .filter(|name| !config.hidden_cpu_features.contains(name))
            .map(String::as_str)
            .collect(),
        hides_cpu: crate::can_hide_cpu_features(),
        zmm_layout: platform::XsaveLayout::of_machine()
            .place_of_zmm16()
            .map(|at| format!("{}{at}", fleet::ZMM_LAYOUT)),
        versions: Versions::of_this_build(),
        unlisted_gateway: None,
        disk_hangs: false,
        disk_is_full: false,
        is_slow: false,
        is_stopping: false,
        expires: None,
        has_expired: false,
        kept: Default::default(),
    };
    let credentials = &node.credentials();
    let control = config.cluster.control.as_slice().into();
    let agent = Agent {
        name: node.name(),
        node,
        credentials: credentials.clone(),
        control,
        reports_changed,
        samples: Arc::default(),
    };

    let (agent, record, is_in_use) = (&agent, &record, || !agent.node.reports().is_empty());
    let follow = membership::take_part(&config.cluster, credentials, is_in_use, |session| async move {
        await_own_name(&session, agent.name, record).await?;
        let mut gateways = Gateways::load(agent, &session).await?;
        let record = &Record::new(&agent.node, disk_is_full, is_stopping, &session, record.clone());
        gateways.register(record).await?;
        let roster = roster.compare(agent, &session).await?;
        tokio::select! {
            outcome = roster.follow(agent, &session) => outcome,
            outcome = reports::publish(agent, &session) => outcome,
            outcome = gateways.follow(agent, record) => outcome,
            outcome = record.follow_disk() => outcome,
            outcome = record.follow_kept_copies() => outcome,
            outcome = assignments::empty_if_drained(agent, &session) => outcome,
            outcome = record.follow_cores() => outcome,
            outcome = record.follow_slowness() => outcome,
            outcome = record.follow_expiry() => outcome,
            outcome = record.follow_stop() => outcome,
            outcome = leave::follow(agent, &session) => outcome,
            outcome = assignments::follow(agent, &session) => outcome,
        }
    });
    tokio::pin!(follow);
    let stop = async {
        let outcome = tokio::select! {
            _ = told_to_stop.recv() => Ok(()),
            dismissal = &mut follow => Err(dismissal),
            Ok(cause) = covered => Err(cause),
        };
        is_stopping.send_replace(true);
        // Reports go on meanwhile, so that the handovers are seen for what they are.
        tokio::select! {
            handed_over = stopping::hand_over(agent) => handed_over.and(outcome),
            dismissal = &mut follow, if outcome.is_ok() => Err(dismissal),
        }
    };
    tokio::select! {
        outcome = stop => outcome,
        Err(error) = roster.keep_saved(agent) => Err(error),
        never = samples::keep(agent, record.memory) => match never {},
        never = https::serve(listener, credentials, api::routes(agent.clone())) => match never {},
    }
}

/// Waits while a daemon at another address reports under this name, so that the two don't take turns.
async fn await_own_name(session: &Session, name: NodeId, own: &fleet::Node) -> Result<()> {
    for seconds in 1u64.. {
        // Its own registration mends a record that can't be read.
        let other = session.get::<fleet::Node>(&keys::NODES.key(name)).await.ok().flatten();
        let Some(other) = other.filter(|it| it.address != own.address) else { break };
        if session.revision_of(&keys::REPORTS.key(name)).await? == 0 {
            break;
        } else if seconds % 60 == 1 {
            tracing::error!(
                "{name} is running at {}, so this daemon takes no part: stop one of the two",
                other.address
            );
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    Ok(())
}

#[derive(Clone)]
struct Agent {
    name: NodeId,
    node: crate::Node,
    credentials: Credentials,
    /// The control daemons.
    control: Arc<[SocketAddr]>,
    reports_changed: Arc<Notify>,
    samples: Arc<samples::Samples>,
}

impl Agent {
    /// The node's calls block, and must not hold up the renewal of its lease.
    async fn ask<T: Send + 'static>(
        &self,
        call: impl FnOnce(&crate::Node) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let node = self.node.clone();
        tokio::task::spawn_blocking(move || call(&node)).await.context("the node failed")?
    }
}
