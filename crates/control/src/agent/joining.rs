//! Whether a node's release may join the cluster. The control daemons' release sets the standard.

use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;

use super::Agent;
use crate::store::{Session, keys};
use crate::versions::Versions;

const ASK_EVERY: Duration = Duration::from_millis(100);

/// Why this node must not join, if it must not. Waits until a control daemon has said what the cluster runs.
pub async fn objection(agent: &Agent, session: &Session) -> Result<Option<String>> {
    let cluster: Versions = loop {
        match session.get(keys::VERSIONS).await? {
            Some(versions) => break versions,
            None => sleep(ASK_EVERY).await,
        }
    };
    let (name, own) = (agent.name, Versions::of_this_build());
    if own.works_with(&cluster) {
        return Ok(None);
    }
    let clash = format!("it runs {own} and the control plane {cluster}: upgrade one release at a time");
    if agent.ask(|node| Ok(node.reports().is_empty())).await? {
        return Ok(Some(format!("{name} is turned away, because {clash}")));
    }
    // Or one wrong control daemon would stop every service.
    tracing::error!("{name} stays only for the replicas that it has, because {clash}");
    Ok(None)
}
