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
/// For a successor that can't do without this node yet. To leave would hold its clients for as long as to stay takes.
const LONGEST_STAY: Duration = Duration::from_secs(60);
/// The unit allows 70 s.
const LONGEST_STOP: Duration = Duration::from_secs(68);
/// Gateways may still be sending here, and the replicas pass that on to their successors.
const LINGER: Duration = Duration::from_millis(500);
/// While a replica misses another for a moment, it takes itself to be of no use.
const LINGER_IF_NEEDED: Duration = Duration::from_secs(4);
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

/// Returns once each service that had its primary here has it elsewhere, and can do without this node.
pub async fn hand_over(agent: &Agent) -> Result<()> {
    let began = Instant::now();
    // One that is between two primaries may be either end of a handover.
    let leads = |it: &&Report| it.role == ReplicaRole::Primary || it.changing && it.primary.is_none();
    let look = || agent.ask(|node| Ok(node.reports()));
    // Before they resign, since a primary may step down within a millisecond.
    let mut led = BTreeSet::from_iter(look().await?.iter().filter(leads).map(|it| it.service));
    agent.node.resign();
    let mut leaves_at = LINGER;
    loop {
        let reports = look().await?;
        led.extend(reports.iter().filter(leads).map(|it| it.service));
        // A successor may need this replica's vote, and then its disk, so it is not enough to have stepped down.
        let is_unfinished = |it: &&Report| {
            led.contains(&it.service) && (it.changing || it.primary.is_none_or(|node| node == agent.name))
        };
        let left = Vec::from_iter(reports.iter().filter(is_unfinished));
        let is_needed = left.iter().any(|it| it.primary.is_some_and(|node| node != agent.name));
        let waited = began.elapsed();
        if !left.is_empty() && waited < if is_needed { LONGEST_STAY } else { HANDOVER_TIMEOUT } {
            let linger = if is_needed && waited > 2 * LINGER { LINGER_IF_NEEDED } else { LINGER };
            leaves_at = leaves_at.max(waited + linger);
        } else if waited >= leaves_at {
            tracing::info!(handed_over = led.len() - left.len(), left = left.len(), "stopping");
            return leave(agent, began + LONGEST_STOP).await;
        }
        sleep(LOOK_EVERY).await;
    }
}

/// A service in memory that has no primary elsewhere may have its last epochs only here.
async fn leave(agent: &Agent, latest: Instant) -> Result<()> {
    loop {
        let (told, reports) = agent.ask(|node| Ok((node.leave(), node.reports()))).await?;
        let is_saving = |it: &&Report| {
            let has_vote = matches!(it.role, ReplicaRole::Primary | ReplicaRole::Backup);
            told.contains(&it.service)
                && has_vote
                && !it.has_left
                && it.primary.is_none_or(|node| node == agent.name)
        };
        match reports.iter().filter(is_saving).count() {
            0 => return Ok(()),
            services if Instant::now() >= latest => {
                tracing::warn!(services, "stopping before the disk has all that is in memory");
                return Ok(());
            }
            _ => sleep(LINGER / 5).await,
        }
    }
}
