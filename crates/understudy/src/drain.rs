//! `understudy drain` and `understudy undrain`

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use control::client::{Cluster, POLL};
use control::fleet::{Fleet, Scope};
use control::home::Home;
use control::status::ServiceStatus;
use indicatif::{MultiProgress, ProgressBar};
use tokio::time::{Instant, sleep};
use wire::NodeId;

use crate::machines::Machines;
use crate::operator::{progress_bar, with_cluster};

/// How often to say what a drain is waiting for, where there is no terminal to draw on.
pub const REMIND_EVERY: Duration = Duration::from_secs(10);
/// How many times in a row the control plane may be out of reach, each time for several seconds.
const MAX_OUTAGES: u32 = 10;

pub fn main(home: &Home, machines: Machines) -> Result<()> {
    with_cluster(home, async |cluster| {
        let nodes = machines.nodes(cluster).await?;
        cluster.drain(&nodes).await?;
        let bars = MultiProgress::new();
        let follow = async |node: &NodeId| {
            let bar = bars.add(progress_bar(format!("draining {node}"), 0));
            follow(cluster, *node, &bar).await?;
            bar.finish_and_clear();
            bars.suspend(|| say!("{node} is drained"));
            Ok(())
        };
        futures::future::try_join_all(nodes.iter().map(follow)).await.map(drop)
    })
}

pub fn undo(home: &Home, machines: Machines) -> Result<()> {
    with_cluster(home, async |cluster| {
        let nodes = machines.nodes(cluster).await?;
        cluster.undrain(&nodes).await?;
        nodes.iter().for_each(|node| say!("{node} can hold replicas again"));
        Ok(())
    })
}

async fn follow(cluster: &Cluster, node: NodeId, bar: &ProgressBar) -> Result<()> {
    let (mut at_first, mut outages, mut reminded) = (0, 0, Instant::now());
    loop {
        let fleet = match cluster.fleet(Scope::Node(node)).await {
            Ok(fleet) => fleet,
            Err(_) if outages < MAX_OUTAGES => {
                outages += 1;
                continue;
            }
            Err(error) => return Err(error).context("the drain will go on once the control plane is back"),
        };
        outages = 0;
        ensure!(
            fleet.draining.contains(&node),
            "{node} was undrained meanwhile: drain it again if that was a mistake"
        );
        let left = fleet.replicas_on(node).max(fleet.kept_on(node).count().min(1)) as u64;
        if left == 0 {
            if fleet.disk_hangs(node) && fleet.is_alive(node) {
                bar.suspend(|| {
                    tell!("warning: the disk of {node} hangs, so its old copies are not deleted yet")
                });
            }
            return Ok(());
        }

        at_first = at_first.max(left);
        let moving = fleet.services.values().filter(|service| !service.placement.leaving.is_empty());
        let copied: u64 = moving.map(|service| u64::from(fleet.copied_percent(service))).sum();
        bar.set_length(at_first * 100);
        bar.set_position((at_first - left) * 100 + copied);
        bar.set_message(format!("{left} of {at_first} replicas left{}", holdup(&fleet, node)));
        if bar.is_hidden() && reminded.elapsed() >= REMIND_EVERY {
            tell!("draining {node}: {}", bar.message());
            reminded = Instant::now();
        }
        sleep(POLL).await;
    }
}

/// Names a service that is still on the node, and says what it is waiting for.
fn holdup(fleet: &Fleet, node: NodeId) -> String {
    let Some(service) = fleet.services.values().min_by_key(|it| it.placement.leaving.is_empty()) else {
        return match fleet.ahead.values().flat_map(|ahead| ahead.get(&node)).next() {
            Some(held) => format!(" ({}: {})", held.name, control::fleet::ahead::ADVICE),
            None => format!(" (waiting for it to delete them: see the log of {node})"),
        };
    };
    let leads_any = fleet.services.values().any(|it| fleet.health(it).primary() == Some(node));
    let waiting = match service.placement.leaving.contains(&node) {
        _ if leads_any => "handing over",
        true => "moving",
        false => "waiting for a node to go to",
    };
    format!(" ({}: {})", service.name, ServiceStatus::of(fleet, service).reason.unwrap_or(waiting.to_owned()))
}
