//! What a node does between being told to stop and stopping.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use model::{ReplicaRole, Report};
use tokio::time::{Instant, sleep};

use super::Agent;

/// After this the remaining services fail over, as if the machine had crashed.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(10);
/// Gateways may still be sending here, and the replicas pass that on to their successors.
const LINGER: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// Returns once each service that had its primary here has it elsewhere.
pub async fn hand_over(agent: &Agent) -> Result<()> {
    let deadline = Instant::now() + HANDOVER_TIMEOUT;
    let mut led = BTreeSet::new();
    agent.node.resign();
    loop {
        let reports = agent.ask(|node| Ok(node.reports())).await?;
        led.extend(reports.iter().filter(|it| it.role == ReplicaRole::Primary).map(|it| it.service));
        // A successor may need this replica's vote, so it is not enough to have stepped down.
        let is_unfinished =
            |it: &&Report| led.contains(&it.service) && it.primary.is_none_or(|node| node == agent.name);
        let left = reports.iter().filter(is_unfinished).count();
        if left == 0 || Instant::now() >= deadline {
            tracing::info!(handed_over = led.len() - left, left, "stopping");
            sleep(LINGER).await;
            return Ok(());
        }
        sleep(LOOK_EVERY).await;
    }
}
