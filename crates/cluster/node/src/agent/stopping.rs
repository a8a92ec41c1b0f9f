//! What a node does between being told to stop and stopping.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Error, Result, anyhow};
use model::{ReplicaRole, Report};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::Agent;

/// After this the remaining services fail over, as if the machine had crashed.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(10);
/// Gateways may still be sending here, and the replicas pass that on to their successors.
const LINGER: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(20);
const FOLDER_LOOK_EVERY: Duration = Duration::from_millis(500);

/// Tells when the path of the node's folder leads to another, as after a late mount. Replicas would go on
/// saving in the hidden one, where no later boot looks.
pub fn watch_folder(folder: PathBuf) -> Result<oneshot::Receiver<Error>> {
    let identity = |folder: &PathBuf| fs::metadata(folder).map(|found| (found.dev(), found.ino()));
    let (first, (tell, told)) = (identity(&folder)?, oneshot::channel());
    // On a thread of its own, since the disk may hang.
    thread::Builder::new().name("folder".into()).spawn(move || {
        while identity(&folder).unwrap_or(first) == first {
            thread::sleep(FOLDER_LOOK_EVERY);
        }
        let advice = "start the node again, and in future only once that is mounted";
        tell.send(anyhow!("{} is no longer the folder that it was: {advice}", folder.display()))
    })?;
    Ok(told)
}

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
